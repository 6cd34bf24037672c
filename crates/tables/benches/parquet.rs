//! What sorting one file into Parquet costs on one core, in nanoseconds a row:
//! `cargo bench -p skysort-tables --bench parquet -- FILE KEYS [FILTER]`.
//!
//! FILE is CSV, JSON Lines or Parquet of up to a few hundred MB. The best of five rounds is shown.
//! The cases that name Arrow only move between Parquet and arrays, and make neither keys nor rows.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use arrow_array::RecordBatch;
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use rustix::time::{ClockId, clock_gettime};
use skysort_core::records::Row;
use skysort_core::table::{Format, Profile, Request, Table};
use skysort_tables::{Converter, Decoder, Encoder, File, Rows, Sample, infer};

const MEMORY_BYTES: u64 = 256 << 20;

fn table(input: &Bytes, by: &str) -> Table {
    let keys = by.split(',').map(|key| key.parse().unwrap()).collect();
    let request = Request {
        keys,
        to_parquet: true,
        ..Request::default()
    };
    let sample = Sample {
        name: "input".to_owned(),
        file_bytes: input.len() as u64,
        head: input.slice(..input.len().min(1 << 18)),
        tail: input.clone(),
    };
    infer(&request, &[sample]).unwrap().table
}

fn decode(table: &Table, input: &Bytes, mut take: impl FnMut(&[u8])) -> Profile {
    let file: Arc<dyn File> = Arc::new(("input".to_owned(), input.clone()));
    let mut deliver = |chunk: &mut Vec<u8>| {
        take(black_box(chunk));
        chunk.clear();
        Ok(())
    };
    let mut rows = Rows::new(1 << 20, &mut deliver);
    let mut decoder = Decoder::new(table, MEMORY_BYTES);
    decoder
        .decode(&file, 0..file.bytes(), &mut &input[..], &mut rows)
        .unwrap();
    rows.flush().unwrap();
    decoder.take_profile().unwrap_or_default()
}

fn convert(table: &Table, profile: &Profile, rows: &[u8], mut take: impl FnMut(Row<'_>)) {
    let mut converter = Converter::new(table, Some(profile)).unwrap();
    for row in Row::all(rows) {
        let payload = converter
            .convert(row.payload)
            .unwrap()
            .unwrap_or(row.payload);
        take(black_box(Row { payload, ..row }));
    }
}

fn encode(table: &Table, profile: &Profile, rows: &[u8], out: &mut Vec<u8>) {
    let mut encoder = Encoder::new(table, Some(profile), MEMORY_BYTES, out).unwrap();
    Row::all(rows).for_each(|row| encoder.push(row.payload).unwrap());
    encoder.finish().unwrap();
}

fn arrow_batches(file: &Bytes) -> impl Iterator<Item = RecordBatch> + use<> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file.clone()).unwrap();
    builder.build().unwrap().map(Result::unwrap)
}

fn arrow_encode(batches: &[RecordBatch], out: &mut Vec<u8>) {
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_max_row_group_row_count(Some(120_000));
    let mut writer =
        ArrowWriter::try_new(out, batches[0].schema(), Some(properties.build())).unwrap();
    batches
        .iter()
        .for_each(|batch| writer.write(batch).unwrap());
    writer.close().unwrap();
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn main() {
    let arguments: Vec<_> = std::env::args()
        .skip(1)
        .filter(|argument| !argument.starts_with('-'))
        .collect();
    let [path, by, filters @ ..] = &arguments[..] else {
        return println!("This benchmark needs a FILE and the KEYS to sort it by.");
    };
    let input = Bytes::from(std::fs::read(path).unwrap());
    let table = table(&input, by);
    let (mut stored, mut sorted, mut converted, mut result) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let profile = decode(&table, &input, |chunk| stored.extend_from_slice(chunk));
    let mut rows: Vec<_> = Row::all(&stored).collect();
    rows.sort_by_key(|row| row.key);
    rows.iter().for_each(|row| row.write(&mut sorted));
    convert(&table, &profile, &sorted, |row| row.write(&mut converted));
    encode(&table, &profile, &converted, &mut result);
    let (result, count) = (Bytes::from(result), rows.len() as f64);
    println!(
        "{count} rows: {:.1} bytes each in the input, {:.1} between the passes",
        input.len() as f64 / count,
        stored.len() as f64 / count
    );

    let mut out = Vec::new();
    let mut measure = |case: &str, work: &dyn Fn(&mut Vec<u8>)| {
        if !filters.iter().all(|filter| case.starts_with(filter)) {
            return;
        }
        let round = |_| {
            out.clear();
            let start = cpu_time();
            work(&mut out);
            cpu_time() - start
        };
        let nanos = (0..5).map(round).min().unwrap().as_nanos() as f64 / count;
        let size = (!out.is_empty()).then(|| format!("{:8.2} bytes", out.len() as f64 / count));
        println!("{case:24}{nanos:8.0} ns{}", size.unwrap_or_default());
    };
    measure("decode", &|_| drop(decode(&table, &input, |_| ())));
    if table.format == Format::Parquet {
        measure("Arrow: decode", &|_| arrow_batches(&input).for_each(drop));
    } else {
        let plain = table.clone().with(|it| it.output = table.format);
        measure("without a profile", &|_| {
            drop(decode(&plain, &input, |_| ()))
        });
        measure("convert", &|_| convert(&table, &profile, &sorted, |_| ()));
    }
    measure("encode", &|out| encode(&table, &profile, &converted, out));
    let batches: Vec<_> = arrow_batches(&result).collect();
    measure("Arrow: encode", &|out| arrow_encode(&batches, out));
}
