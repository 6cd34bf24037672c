//! The decoder and the encoder keep within the memory that they are given. What zstd's C code
//! allocates is not counted: under 1 MiB for the encoder, and a little for each column of the
//! decoder.

use std::io;
use std::sync::Arc;

use arrow_array::types::Int64Type;
use arrow_array::{ArrayRef, BinaryArray, Int64Array, ListArray, RecordBatch, StringArray};
use bytes::Bytes;
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use rand::prelude::*;
use skysort_tables::{Decoder, Encoder, Error, File, Rows};

use crate::support::*;

const MEMORY_BYTES: u64 = 16 << 20;

fn stored(columns: Vec<ArrayRef>, page_bytes: usize, has_dictionary: bool) -> Bytes {
    let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(0..columns[0].len() as i64));
    let named = [keys].into_iter().chain(columns).enumerate();
    let input =
        RecordBatch::try_from_iter(named.map(|(index, column)| (format!("c{index}"), column)));
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_dictionary_enabled(has_dictionary)
        .set_write_batch_size(1)
        .set_data_page_size_limit(page_bytes);
    write_with(&input.unwrap(), properties.build())
}

/// The outcome of decoding `bytes`, and the most memory that it took.
fn decoding_peak(bytes: &Bytes) -> (Result<(), Error>, u64) {
    let example = stored(vec![Arc::new(Int64Array::from(vec![1]))], 100, false);
    let table = table_of(&request("c0"), &[example]).unwrap();
    let file: Arc<dyn File> = Arc::new(named(0, bytes));
    let mut outcome = Ok(());
    let counts = allocation_counter::measure(|| {
        let mut discard = |chunk: &mut Vec<u8>| {
            chunk.clear();
            Ok(())
        };
        let mut rows = Rows::new(1 << 10, &mut discard);
        outcome = Decoder::new(&table, MEMORY_BYTES).decode(
            &file,
            0..file.bytes(),
            &mut &bytes[..],
            &mut rows,
        );
    });
    (outcome, counts.bytes_max)
}

fn assert_fits(bytes: &Bytes) {
    let table = table_of(&request("c0"), std::slice::from_ref(bytes)).unwrap();
    let (rows, profiles) = JOB
        .decode(&table, &(Arc::new(named(0, bytes)) as _), bytes)
        .unwrap();
    let encoding = allocation_counter::measure(|| {
        let mut encoder = Encoder::new(&table, profiles.first(), MEMORY_BYTES, io::sink()).unwrap();
        rows.iter()
            .for_each(|(_, payload)| encoder.push(payload).unwrap());
        encoder.finish().unwrap();
    });
    let (outcome, decoding) = decoding_peak(bytes);
    println!(
        "decoding took {decoding} bytes, and encoding {}",
        encoding.bytes_max
    );
    outcome.unwrap();
    assert!(decoding.max(encoding.bytes_max) <= MEMORY_BYTES);
}

fn labels(rng: &mut StdRng, rows: usize, distinct: u64) -> ArrayRef {
    let label = |_| {
        format!(
            "{:016x}",
            rng.random_range(0..distinct)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
        )
    };
    Arc::new(StringArray::from_iter_values((0..rows).map(label)))
}

#[test]
fn with_two_hundred_columns() {
    let rng = &mut StdRng::seed_from_u64(0);
    let columns = (0..200).map(|column| labels(rng, 12_000, 10 << (column % 20)));
    assert_fits(&stored(columns.collect(), 8 << 10, false));
}

#[test]
fn with_a_footer_of_fifty_thousand_column_chunks() {
    let column: ArrayRef = Arc::new(Int64Array::from_iter_values(0..1_000));
    let columns = (0..50).map(|index| (format!("c{index}"), column.clone()));
    let properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(1))
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true);
    let input = RecordBatch::try_from_iter(columns).unwrap();
    let (outcome, peak) = decoding_peak(&write_with(&input, properties.build()));
    outcome.unwrap();
    assert!(peak <= MEMORY_BYTES / 2, "{peak}");
}

#[test]
fn with_large_dictionaries() {
    let rng = &mut StdRng::seed_from_u64(0);
    let columns = (0..10).map(|_| labels(rng, 120_000, 25_000));
    assert_fits(&stored(columns.collect(), 1 << 20, true));
}

/// The pages are small at first, so some rows have been given when the decoder finds that it has no room.
#[test]
fn with_more_pages_and_dictionaries_than_fit_together() {
    const ROWS: usize = 50_000;
    let rng = &mut StdRng::seed_from_u64(0);
    let mut columns = Vec::new();
    for distinct in [5, 9000, u64::MAX].repeat(12) {
        let text = |row| {
            (row > 21_000 && row % 9 > 0).then(|| format!("{:060}", rng.random_range(0..distinct)))
        };
        columns.push(Arc::new(StringArray::from_iter((0..ROWS).map(text))) as ArrayRef);
    }
    let lists = (0..ROWS as i64)
        .map(|row| Some((0..row % 7).map(move |it| (it != 3).then_some(row << it))));
    columns.push(Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(
        lists,
    )));
    for has_dictionary in [false, true] {
        let bytes = stored(columns.clone(), 1 << 20, has_dictionary);
        let (outcome, peak) = decoding_peak(&bytes);
        outcome.unwrap();
        assert!(peak <= MEMORY_BYTES, "{peak}");
        let table = table_of(&request("c0"), std::slice::from_ref(&bytes)).unwrap();
        let [tight, roomy] = [MEMORY_BYTES, 1 << 30].map(|memory_bytes| {
            let job = Job {
                memory_bytes,
                ..JOB
            };
            job.decode(&table, &(Arc::new(named(0, &bytes)) as _), &bytes)
                .unwrap()
                .0
        });
        assert!(tight == roomy && tight.len() == ROWS);
    }
}

#[test]
fn with_small_rows_and_then_rows_of_a_mebibyte() {
    let rng = &mut StdRng::seed_from_u64(0);
    let sizes = [1; 5_000].into_iter().chain([1 << 20; 30]);
    let values = sizes.map(|size| rng.random_iter().take(size).collect::<Vec<u8>>());
    assert_fits(&stored(
        vec![Arc::new(BinaryArray::from_iter_values(values))],
        1 << 20,
        false,
    ));
}

#[test]
fn with_long_lists_that_take_almost_nothing_to_store() {
    let lists = (0..60).map(|_| Some(vec![Some(7); 50_000]));
    assert_fits(&stored(
        vec![Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(
            lists,
        ))],
        1 << 20,
        true,
    ));
}

#[test]
fn even_in_refusing_an_endless_list() {
    let list = ListArray::from_iter_primitive::<Int64Type, _, _>([Some(vec![Some(7); 4_000_000])]);
    let (outcome, peak) = decoding_peak(&stored(vec![Arc::new(list)], 1 << 20, true));
    println!("refusing took {peak} bytes");
    assert!(matches!(outcome, Err(Error::Input(message)) if message.contains("5 MiB")));
    assert!(peak <= MEMORY_BYTES);
}

#[test]
fn even_in_refusing_a_page_that_is_far_larger_than_its_header_says() {
    const PLAIN_BYTES: usize = 64 << 20;
    let mut frame = lz4_flex::frame::FrameEncoder::new(Vec::new());
    io::copy(
        &mut io::Read::take(io::repeat(0), PLAIN_BYTES as u64),
        &mut frame,
    )
    .unwrap();
    let frame = frame.finish().unwrap();
    let zeros = Int64Array::from(vec![0; PLAIN_BYTES / 8]);
    let input = RecordBatch::try_from_iter([("c0", Arc::new(zeros) as ArrayRef)]).unwrap();
    for codec in [
        Compression::GZIP(Default::default()),
        Compression::BROTLI(Default::default()),
        Compression::LZ4,
    ] {
        let properties = WriterProperties::builder()
            .set_compression(codec)
            .set_dictionary_enabled(false)
            .set_max_row_group_row_count(None)
            .set_data_page_row_count_limit(usize::MAX)
            .set_data_page_size_limit(usize::MAX);
        let mut bytes = write_with(&input, properties.build()).to_vec();
        // After the magic number, the header has the page's type and then its size, in four bytes.
        assert_eq!(bytes[4..11], [0x15, 0, 0x15, 0x80, 0x80, 0x80, 0x40]);
        bytes[7..11].copy_from_slice(&[0x80, 0x81, 0x80, 0]);
        if codec == Compression::LZ4 {
            // Hadoop's form starts with the same size. Some writers put a frame in its place.
            let size = (PLAIN_BYTES as u32).to_be_bytes();
            let body = bytes.windows(4).position(|it| it == size).unwrap();
            let kept = frame.len().min(200_000);
            bytes[body..body + kept].copy_from_slice(&frame[..kept]);
        }
        let (outcome, peak) = decoding_peak(&bytes.into());
        assert!(matches!(outcome, Err(Error::Input(_))), "{codec}");
        assert!(peak <= MEMORY_BYTES, "{codec}: {peak}");
    }
}

/// A file in which the first unchecked reading from each offset has a wrong byte.
struct Misread(Bytes, std::sync::Mutex<std::collections::HashSet<u64>>);

impl File for Misread {
    fn name(&self) -> &str {
        "misread"
    }

    fn bytes(&self) -> u64 {
        self.0.len() as u64
    }

    fn read(&self, range: std::ops::Range<u64>) -> io::Result<Bytes> {
        Ok(self.0.slice(range.start as usize..range.end as usize))
    }

    fn read_unchecked(&self, range: std::ops::Range<u64>) -> io::Result<Bytes> {
        let mut bytes = self.read(range.clone())?.to_vec();
        bytes[0] ^= u8::from(self.1.lock().unwrap().insert(range.start));
        Ok(bytes.into())
    }
}

#[test]
fn a_row_group_that_does_not_fit_outlasts_misreads() {
    let bytes = stored(
        vec![labels(&mut StdRng::seed_from_u64(0), 300_000, u64::MAX)],
        8 << 10,
        false,
    );
    let table = table_of(&request("c0"), std::slice::from_ref(&bytes)).unwrap();
    let job = Job {
        memory_bytes: 2 << 20,
        ..JOB
    };
    let file = Arc::new(Misread(bytes.clone(), Default::default()));
    let (rows, _) = job.decode(&table, &(file.clone() as _), &bytes).unwrap();
    assert!(!file.1.lock().unwrap().is_empty());
    assert!(
        rows == JOB
            .decode(&table, &(Arc::new(named(0, &bytes)) as _), &bytes)
            .unwrap()
            .0
    );
}
