//! The result has the input's rows and types, however the input is stored, split and read.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow_array::builder::{Int32Builder, MapBuilder, StringBuilder};
use arrow_array::{BinaryArray, Int64Array, NullArray, RecordBatch};
use bytes::Bytes;
use parquet::file::properties::WriterProperties;
use rand::prelude::*;
use skysort_core::table::Compression;
use skysort_tables::{Error, File, Sample, align, infer};

use crate::random;
use crate::support::*;

#[test]
fn any_schema_sorts_as_a_plain_stable_sort_does() {
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (fields, rows) = (
            random::fields(rng, &random::all_types(), 3),
            rng.random_range(0..1_200),
        );
        let input = random::batch(rng, &fields, rows);
        let cut = rng.random_range(0..=rows);
        let parts = [input.slice(0, cut), input.slice(cut, rows - cut)];
        let files = parts.map(|part| write_with(&part, random::properties(rng, &part)));
        let job = Job {
            split_bytes: rng.random_range(1..8) * files[0].len().max(files[1].len()) as u64 / 6,
            ..JOB
        };
        let mut request = request("key");
        request.compression =
            [None, Some(Compression::None), Some(Compression::Gzip)][seed as usize % 3];
        let result = job.sort_as(&request, &files).unwrap();
        assert!(read(&result) == random::sorted(&input), "seed {seed}");
        let columns = |file| footer(file).file_metadata().schema().get_fields().to_vec();
        assert_eq!(columns(&result), columns(&files[0]), "seed {seed}");
    }
}

#[test]
fn maps_and_columns_of_nulls_are_kept() {
    let mut maps = MapBuilder::new(None, StringBuilder::new(), Int32Builder::new());
    for (size, is_valid) in [(2, true), (0, false), (0, true)] {
        for index in 0..size {
            maps.keys().append_value(index.to_string());
            maps.values().append_option((index > 0).then_some(index));
        }
        maps.append(is_valid).unwrap();
    }
    let input = batch([
        ("key", Arc::new(Int64Array::from(vec![3, 1, 2]))),
        ("map", Arc::new(maps.finish())),
        ("none", Arc::new(NullArray::new(3))),
    ]);
    assert_eq!(
        read(&JOB.sort("key", &[write(&input)]).unwrap()),
        random::sorted(&input)
    );
}

/// Rows of `row_bytes` that do not compress.
fn noise(rows: usize, row_bytes: usize) -> RecordBatch {
    let rng = &mut StdRng::seed_from_u64(1);
    let keys = Int64Array::from_iter_values((0..rows).map(|_| rng.random_range(0..1_000)));
    let values = (0..rows).map(|_| rng.random_iter().take(row_bytes).collect::<Vec<u8>>());
    batch([
        ("key", Arc::new(keys)),
        ("noise", Arc::new(BinaryArray::from_iter_values(values))),
    ])
}

fn small_pages(input: &RecordBatch, group_rows: usize) -> Bytes {
    let properties = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_write_batch_size(1)
        .set_data_page_size_limit(20_000)
        .set_max_row_group_row_count(Some(group_rows));
    write_with(input, properties.build())
}

#[test]
fn every_offset_aligns_to_the_next_row_group() {
    let bytes = small_pages(&noise(20, 5), 4);
    let table = table_of(&request("key"), std::slice::from_ref(&bytes)).unwrap();
    let starts = footer(&bytes)
        .row_groups()
        .iter()
        .map(|group| group.column(0).byte_range().0)
        .collect::<Vec<_>>();
    let file: Arc<dyn File> = Arc::new(named(0, &bytes));
    for offset in 1..file.bytes() {
        let expected = starts[1..].iter().find(|&&start| start >= offset);
        assert_eq!(
            align(&table, &file, offset).unwrap(),
            *expected.unwrap_or(&file.bytes())
        );
    }
}

/// A file that counts its reads, and whose unchecked ones see other bytes.
struct Watched {
    bytes: Bytes,
    unchecked: Bytes,
    reads: AtomicUsize,
}

impl File for Watched {
    fn name(&self) -> &str {
        "watched"
    }

    fn bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.reads.fetch_add(1, Ordering::Relaxed);
        named(0, &self.bytes).read(range)
    }

    fn read_unchecked(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.reads.fetch_add(1, Ordering::Relaxed);
        named(0, &self.unchecked).read(range)
    }
}

/// How many reads it takes to decode `bytes`, besides the body.
fn reads(bytes: &Bytes, unchecked: &Bytes, memory_bytes: u64) -> Result<usize, Error> {
    let table = table_of(&request("key"), std::slice::from_ref(bytes))?;
    let file = Arc::new(Watched {
        bytes: bytes.clone(),
        unchecked: unchecked.clone(),
        reads: 0.into(),
    });
    Job {
        memory_bytes,
        ..JOB
    }
    .decode(&table, &(file.clone() as _), bytes)?;
    Ok(file.reads.load(Ordering::Relaxed))
}

#[test]
fn a_small_file_needs_no_read_and_a_larger_one_only_its_footer() {
    let bytes = small_pages(&noise(10_000, 100), 1_000);
    assert_eq!(reads(&bytes, &bytes, 16 << 20).unwrap(), 0);
    assert_eq!(reads(&bytes, &bytes, 1 << 20).unwrap(), 1);
}

#[test]
fn a_row_group_far_larger_than_memory_is_sorted() {
    let input = noise(50_000, 100);
    let job = Job {
        memory_bytes: 1 << 20,
        ..JOB
    };
    assert!(
        read(&job.sort("key", &[small_pages(&input, 50_000)]).unwrap()) == random::sorted(&input)
    );
}

#[test]
fn a_second_reading_that_differs_is_the_stores_fault() {
    let bytes = small_pages(&noise(20_000, 100), 20_000);
    assert!(reads(&bytes, &bytes, 1 << 20).unwrap() > 10);
    let end = footer(&bytes).row_group(0).compressed_size() as usize + 4;
    for at in [4, 30, end / 2, end - 1] {
        let mut damaged = bytes.to_vec();
        damaged[at] ^= 1;
        assert!(
            matches!(reads(&bytes, &damaged.into(), 1 << 20), Err(Error::Io(_))),
            "{at}"
        );
    }
}

#[test]
fn rows_of_a_mebibyte_sort_in_the_least_memory() {
    let input = noise(20, 1 << 20);
    let job = Job {
        memory_bytes: 16 << 20,
        ..JOB
    };
    let result = job.sort("key", &[small_pages(&input, 100)]).unwrap();
    assert!(read(&result) == random::sorted(&input));
    assert!(
        footer(&result)
            .row_groups()
            .iter()
            .all(|group| group.compressed_size() < 8 << 20)
    );
}

#[test]
fn the_footer_alone_gives_a_fair_expansion() {
    let texts =
        (0..50_000).map(|row| format!("https://example.com/a/rather/long/path/{}", row % 7));
    let input = batch([
        ("key", Arc::new(Int64Array::from_iter_values(0..50_000))),
        (
            "url",
            Arc::new(arrow_array::StringArray::from_iter_values(texts)),
        ),
    ]);
    let bytes = write(&input);
    let mut sample = Sample {
        name: "a".into(),
        file_bytes: bytes.len() as u64,
        head: bytes.slice(..100),
        tail: Bytes::new(),
    };
    while sample.wanted_tail_bytes() > sample.tail.len() as u64 {
        sample.tail = bytes.slice(bytes.len() - sample.wanted_tail_bytes() as usize..);
    }
    let inferred = infer(&request("key"), &[sample]).unwrap();
    let (rows, _) = JOB
        .decode(&inferred.table, &(Arc::new(named(0, &bytes)) as _), &bytes)
        .unwrap();
    let row_bytes: usize = rows
        .iter()
        .map(|(key, payload)| 6 + key.len() + payload.len())
        .sum();
    let ratio = inferred.expansion * bytes.len() as f64 / row_bytes as f64;
    assert!((0.9..1.1).contains(&ratio), "{ratio}");
}
