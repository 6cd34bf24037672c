//! Input that cannot be sorted gets an error that says why.

use std::io::{self, BufReader, Read};
use std::sync::Arc;

use arrow_array::types::Int32Type;
use arrow_array::{BinaryArray, Int64Array, ListArray, StringArray};
use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::WriterProperties;
use rand::prelude::*;
use skysort_tables::{Decoder, Error, File, Rows};

use crate::random;
use crate::support::*;

fn assert_has(message: &str, parts: &[&str]) {
    assert!(parts.iter().all(|part| message.contains(part)), "{message}");
}

fn example() -> Bytes {
    write(&batch([
        ("id", Arc::new(Int64Array::from(vec![1, 2]))),
        ("code", Arc::new(StringArray::from(vec!["7", "n/a"]))),
        (
            "tags",
            Arc::new(ListArray::from_iter_primitive::<Int32Type, [_; 1], _>([
                Some([Some(1)]),
                None,
            ])),
        ),
    ]))
}

#[test]
fn a_key_that_cannot_be_used_says_what_to_pass() {
    let files = [example()];
    assert_has(
        &JOB.refusal("user", &files),
        &[
            "file-0",
            "no column is named `user`",
            "`id`, `code`, `tags`",
        ],
    );
    assert_has(
        &JOB.refusal("tags", &files),
        &["file-0", "`tags`", "no order"],
    );
    assert_has(
        &JOB.refusal("id:timestamp", &files),
        &["file-0", "INT64", "--by id:number"],
    );
    assert_has(
        &JOB.refusal("code:number", &files),
        &["file-0", "row 2", "\"n/a\"", "--by code:text"],
    );
}

#[test]
fn files_outside_the_sample_are_checked_too() {
    let job = Job { sampled: 1, ..JOB };
    let other = write(&batch([("code", Arc::new(Int64Array::from(vec![1])))]));
    assert_has(
        &job.refusal("id", &[example(), other.clone()]),
        &["file-1", "column `code`", "STRING", "INT64"],
    );
    assert_has(
        &job.refusal("code", &[example(), other]),
        &["file-1", "INT64", "`text`"],
    );
    let keyless = write(&batch([("note", Arc::new(Int64Array::from(vec![1])))]));
    let ids = read(&job.sort("id", &[example(), keyless.clone()]).unwrap())["id"].clone();
    assert_eq!((ids.null_count(), ids.is_null(ids.len() - 1)), (1, true));
    assert_has(
        &job.refusal("id", &[keyless.clone(), keyless]),
        &["no column is named `id`"],
    );
    for end in [3, 9, example().len() - 1] {
        assert_has(
            &job.refusal("id", &[example(), example().slice(..end)]),
            &["file-1", "cut short"],
        );
    }
}

fn zeros(rows: usize, row_bytes: usize) -> Bytes {
    let values = BinaryArray::from_iter_values((0..rows).map(|_| vec![0; row_bytes]));
    let input = batch([
        ("id", Arc::new(Int64Array::from(vec![1; rows]))),
        ("zeros", Arc::new(values)),
    ]);
    let properties = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_compression(Compression::ZSTD(Default::default()))
        .set_data_page_size_limit(1 << 30);
    write_with(&input, properties.build())
}

#[test]
fn a_page_larger_than_memory_names_a_memory_that_will_do() {
    let files = [zeros(20, 1 << 20)];
    let small = Job {
        memory_bytes: 16 << 20,
        ..JOB
    };
    let Err(skysort_tables::Error::Memory { error, bytes }) = small.sort("id", &files) else {
        panic!("it does not ask for memory");
    };
    assert_has(&error, &["file-0", "pages are too large"]);
    assert!(bytes <= 64 << 20, "{bytes}");
    Job {
        memory_bytes: bytes,
        ..JOB
    }
    .sort("id", &files)
    .unwrap();
}

#[test]
fn a_row_over_the_limit_is_refused() {
    assert_has(
        &JOB.refusal("id", &[zeros(1, 6 << 20)]),
        &["file-0", "row 1", "5 MiB"],
    );
}

#[test]
fn damaged_bytes_are_refused_or_sorted_but_never_panic() {
    let mut refused = 0;
    for seed in 0..60 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let fields = random::fields(rng, &random::all_types(), 2);
        let input = random::batch(rng, &fields, 150);
        let sound = write_with(&input, random::properties(rng, &input));
        for _ in 0..50 {
            let mut bytes = sound.to_vec();
            for _ in 0..rng.random_range(1..4) {
                let at = rng.random_range(4..bytes.len());
                bytes[at] = [0, 0xff, bytes[at] ^ 1, rng.random()][rng.random_range(0..4)];
            }
            match JOB.sort("key", &[bytes.into()]) {
                Ok(_) => {}
                Err(Error::Input(_)) => refused += 1,
                Err(error) => panic!("seed {seed}: {error}"),
            }
        }
    }
    assert!(refused > 1_000, "{refused}");
}

/// `file` with the bytes of its footer put through `change`.
fn with_footer(file: &[u8], change: impl FnOnce(&[u8]) -> Vec<u8>) -> Bytes {
    let (rest, tail) = file.split_last_chunk::<8>().unwrap();
    let bytes = u32::from_le_bytes(*tail.first_chunk().unwrap());
    let (pages, footer) = rest.split_at(rest.len() - bytes as usize);
    let footer = change(footer);
    let bytes = (footer.len() as u32).to_le_bytes();
    [pages, &footer, &bytes, b"PAR1"].concat().into()
}

/// The example, with a field of this Thrift `kind` and `value` first in its footer.
fn with_unknown_field(kind: u8, value: &[u8]) -> Bytes {
    // The version's field no longer comes first, so it has to give its number.
    with_footer(&example(), |footer| {
        [&[kind, 100], value, &[5, 2], &footer[1..]].concat()
    })
}

fn nested_structs(depth: usize) -> Vec<u8> {
    [vec![0x1c; depth - 1], vec![0; depth]].concat()
}

#[test]
fn unknown_fields_of_a_footer_are_passed_over() {
    let values: [(u8, &[u8]); 10] = [
        (1, &[]),
        (3, &[0xff]),
        (7, &[0xff; 8]),
        (8, &[2, 0xff, 0]),
        (9, &[0]),
        (10, &[0x21, 1, 2]),
        (11, &[0]),
        (11, &[2, 0x81, 1, b'a', 1, 0, 2]),
        (12, &nested_structs(64)),
        (13, &[0xff; 16]),
    ];
    for (kind, value) in values {
        let file = with_unknown_field(kind, value);
        assert_eq!(read(&file), read(&example()));
        JOB.sort("id", &[file]).unwrap();
    }
}

#[test]
fn a_footer_that_is_cut_short_or_endless_is_refused() {
    let assert_refused = |file| assert_has(&JOB.refusal("id", &[file]), &["file-0", "footer"]);
    assert_refused(with_unknown_field(12, &nested_structs(100_000)));
    assert_refused(with_unknown_field(9, &[0xf1, 0xff, 0xff, 0xff, 0xff, 0x7f]));
    let file = example();
    let empty = with_footer(&file, |_| Vec::new());
    for kept in 0..file.len() - empty.len() {
        assert_refused(with_footer(&file, |footer| footer[..kept].to_vec()));
    }
}

struct Broken;

impl Read for Broken {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(io::ErrorKind::ConnectionReset.into())
    }
}

#[test]
fn a_body_that_fails_is_not_bad_input() {
    let bytes = example();
    let table = table_of(&request("id"), std::slice::from_ref(&bytes)).unwrap();
    let file: Arc<dyn File> = Arc::new(named(0, &bytes));
    for (end, memory_bytes) in [(10, 1 << 20), (10, 1 << 10), (bytes.len(), 1 << 20)] {
        let (mut body, mut discard) = (
            BufReader::new(bytes[..end].chain(Broken)),
            |_: &mut Vec<u8>| Ok(()),
        );
        let mut rows = Rows::new(1 << 20, &mut discard);
        let outcome =
            Decoder::new(&table, memory_bytes).decode(&file, 0..file.bytes(), &mut body, &mut rows);
        assert!(
            matches!(outcome, Err(Error::Io(error)) if error.kind() == io::ErrorKind::ConnectionReset)
        );
    }
}

#[test]
fn a_page_of_deltas_that_claims_billions_of_strings_is_refused() {
    // Blocks of 128 values in four miniblocks, and three values.
    const HEADER: [u8; 4] = [0x80, 0x01, 0x04, 0x03];
    let strings = StringArray::from(vec!["apple", "apricot", "banana"]);
    let input = batch([("id", Arc::new(strings))]);
    for (encoding, headers) in [
        (Encoding::DELTA_LENGTH_BYTE_ARRAY, 1),
        (Encoding::DELTA_BYTE_ARRAY, 2),
    ] {
        let properties = WriterProperties::builder()
            .set_dictionary_enabled(false)
            .set_encoding(encoding);
        let sound = write_with(&input, properties.build());
        let starts: Vec<_> = memchr::memmem::find_iter(&sound, &HEADER).collect();
        assert_eq!(starts.len(), headers);
        for start in starts {
            let mut bytes = sound.to_vec();
            bytes[start + 3..][..5].copy_from_slice(&[0xff, 0xff, 0xff, 0xff, 0x7f]);
            assert_has(
                &JOB.refusal("id", &[bytes.into()]),
                &["file-0", "count of values"],
            );
        }
    }
}

#[test]
fn a_logical_type_that_is_too_new_is_refused_with_its_column() {
    // The annotations of a string, and a logical type with a number that none has.
    let (string, unknown) = ([0x25, 0, 0x4c, 0x1c, 0, 0], [0x6c, 0x9c, 0, 0]);
    let file = with_footer(&example(), |footer| {
        let at = footer.windows(6).position(|it| it == string).unwrap();
        [&footer[..at], &unknown, &footer[at + 6..]].concat()
    });
    assert_has(&JOB.refusal("id", &[file]), &["`code`", "logical type"]);
}

#[test]
fn files_that_iceberg_wrote_are_refused_wherever_its_log_is() {
    use parquet::file::metadata::KeyValue;
    use parquet::file::properties::WriterProperties;

    let rows = read(&write_column::<parquet::data_type::Int64Type>(
        "int64 x",
        &[1],
    ));
    let sort = |writer: &str, note: &str| {
        let notes = vec![KeyValue::new(note.to_owned(), "{}".to_owned())];
        let properties = WriterProperties::builder()
            .set_created_by(writer.to_owned())
            .set_key_value_metadata(Some(notes));
        let file = write_with(&rows, properties.build());
        JOB.sort("key", &[file.clone(), file])
    };
    let error = sort("parquet-mr version 1.13.1", "iceberg.schema").unwrap_err();
    assert!(error.to_string().contains("Iceberg"), "{error}");
    sort("parquet-mr version 1.13.1", "writer.model.name").unwrap();
    sort("parquet-cpp-arrow version 17.0.0", "iceberg.schema").unwrap();
}
