//! What text costs on one core, in CPU seconds for each GB of it before compression:
//! `cargo bench -p skysort-tables --bench text [-- FILTER]`.
//!
//! Each case works through 50 MB, by two keys. The best of five rounds is shown. The cases that
//! name a library only split records into fields, and make neither keys nor rows.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use serde_json::value::RawValue;
use skysort_core::records::Row;
use skysort_core::table::{Compression, Format, Request, Table};
use skysort_tables::{Decoder, Encoder, File, Rows, Sample, align, infer};

const BYTES: usize = 50_000_000;
const CHUNK_BYTES: usize = 1 << 20;

/// A column's name, its value, and whether that is a string.
type Cell = (String, String, bool);

fn cells(shape: &str, random: &mut SmallRng) -> Vec<Cell> {
    let cell = |name: &str, value, is_string| (name.to_owned(), value, is_string);
    let user = (5e7f64.powf(random.random()) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 31;
    let mut cells = vec![cell("user_id", user.to_string(), false)];
    cells.push(cell(
        "duration_ms",
        random.random_range(0..600_000).to_string(),
        false,
    ));
    if shape == "narrow" {
        return cells;
    }
    let [day, hour, minute, second, milli] =
        [7, 24, 60, 60, 1000].map(|n| random.random_range(0..n));
    let time = format!("2026-12-2{day} {hour:02}:{minute:02}:{second:02}.{milli:03}");
    let event =
        ["page_view", "scroll", "click", "search", "add_to_cart"][random.random_range(0..5)];
    let product = 1e6f64.powf(random.random()) as u64;
    cells.extend([
        cell("ts", time, true),
        cell(
            "event_id",
            format!("e{:015x}", random.random::<u64>() >> 4),
            true,
        ),
        cell("event", event.to_owned(), true),
        cell(
            "url",
            format!("https://shop.example.com/catalogue/products/{product}"),
            true,
        ),
    ]);
    for column in (0..50).filter(|_| shape == "wide") {
        let value = random.random_range(0..10u128.pow(1 + column % 6));
        cells.push(match column {
            ..30 => cell(&format!("measure_{column}"), value.to_string(), false),
            _ => cell(
                &format!("label_{column}"),
                format!("{:032x}", value.wrapping_mul(u128::MAX / 1009)),
                true,
            ),
        });
    }
    cells
}

fn generate(shape: &str, format: Format) -> Bytes {
    let mut random = SmallRng::seed_from_u64(0);
    let mut text = String::new();
    while text.len() < BYTES {
        let cells = cells(shape, &mut random);
        let join =
            |write: &dyn Fn(&Cell) -> String| cells.iter().map(write).collect::<Vec<_>>().join(",");
        let quoted = |(_, value, is_string): &Cell| match is_string {
            true => format!("\"{value}\""),
            false => value.clone(),
        };
        if text.is_empty() && format == Format::Csv {
            text = join(&|cell| cell.0.clone()) + "\n";
        }
        text += &match format {
            Format::Jsonl => format!(
                "{{{}}}",
                join(&|cell| format!("\"{}\":{}", cell.0, quoted(cell)))
            ),
            _ if shape == "quoted" => join(&quoted),
            _ => join(&|cell| cell.1.clone()),
        };
        text.push('\n');
    }
    text.into()
}

fn table(text: &Bytes, format: Format, by: &str) -> Table {
    let keys = by.split(',').map(|key| key.parse().unwrap()).collect();
    let request = Request {
        format: Some(format),
        keys,
        ..Request::default()
    };
    let sample = Sample {
        name: "text".to_owned(),
        file_bytes: text.len() as u64,
        head: text.slice(..100_000),
        tail: Bytes::new(),
    };
    infer(&request, &[sample]).unwrap().table
}

fn decode(table: &Table, stored: &Bytes, mut take: impl FnMut(&[u8])) {
    let file: Arc<dyn File> = Arc::new(("text".to_owned(), stored.clone()));
    let mut deliver = |chunk: &mut Vec<u8>| {
        take(black_box(chunk));
        chunk.clear();
        Ok(())
    };
    let mut rows = Rows::new(CHUNK_BYTES, &mut deliver);
    let mut decoder = Decoder::new(table, 64 << 20);
    decoder
        .decode(&file, 0..file.bytes(), &mut &stored[..], &mut rows)
        .unwrap();
    rows.flush().unwrap();
}

fn encode(table: &Table, rows: &[u8], out: &mut Vec<u8>) {
    out.clear();
    let mut encoder = Encoder::new(table, None, 64 << 20, out).unwrap();
    Row::all(rows).for_each(|row| encoder.push(row.payload).unwrap());
    encoder.finish().unwrap();
}

fn run(shape: &str, format: Format, by: &str, filter: &str) {
    let text = generate(shape, format);
    let measure = |case: &str, work: &mut dyn FnMut() -> Option<usize>| {
        let name = format!("{shape} {format}: {case}");
        let mut round = |_| {
            let start = cpu_time();
            let stored_bytes = work();
            (cpu_time() - start, stored_bytes)
        };
        if name.contains(filter) {
            let (best, stored_bytes) = (0..5).map(&mut round).min().unwrap();
            let ratio =
                stored_bytes.map(|bytes| format!("  {:.2} to 1", text.len() as f64 / bytes as f64));
            let cost = best.as_secs_f64() * 1e9 / text.len() as f64;
            println!("{name:45}{cost:6.2}{}", ratio.unwrap_or_default());
        }
    };
    let table = table(&text, format, by);
    let mut unsorted = Vec::new();
    decode(&table, &text, |chunk| unsorted.extend_from_slice(chunk));
    let mut in_order: Vec<Row<'_>> = Row::all(&unsorted).collect();
    in_order.sort_by_key(|row| row.key);
    let mut sorted = Vec::new();
    in_order.iter().for_each(|row| row.write(&mut sorted));

    let mut out = Vec::new();
    for compression in [Compression::None, Compression::Gzip, Compression::Zstd] {
        let table = table.clone().with(|it| it.compression = compression);
        encode(&table, &unsorted, &mut out);
        let stored = Bytes::copy_from_slice(&out);
        measure(&format!("decode {compression}"), &mut || {
            decode(&table, &stored, |_| {});
            None
        });
        measure(&format!("encode {compression}"), &mut || {
            encode(&table, &sorted, &mut out);
            Some(out.len())
        });
    }
    let keyless = table.with(|it| it.keys = Vec::new());
    measure("decode without keys", &mut || {
        decode(&keyless, &text, |_| {});
        None
    });
    measure("library", &mut || {
        split_with_library(&text, format);
        None
    });
}

fn split_with_library(text: &[u8], format: Format) {
    if format == Format::Jsonl {
        #[derive(serde::Deserialize)]
        struct Keys<'a> {
            #[serde(borrow)]
            user_id: &'a RawValue,
            #[serde(borrow)]
            duration_ms: &'a RawValue,
        }
        for keys in serde_json::Deserializer::from_slice(text).into_iter::<Keys<'_>>() {
            black_box(keys.map(|keys| (keys.user_id, keys.duration_ms)).unwrap());
        }
    } else {
        let (mut reader, mut record) = (csv::Reader::from_reader(text), csv::ByteRecord::new());
        while reader.read_byte_record(black_box(&mut record)).unwrap() {}
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn main() {
    let filter = std::env::args()
        .skip(1)
        .find(|argument| !argument.starts_with('-'));
    let filter = filter.unwrap_or_default();
    if "boundary".contains(&filter) {
        let like_rows = format!("1,\"{}\",3\n", "4,5,6\n".repeat(10_000));
        boundary(
            "no quotes",
            Format::Csv,
            "1234567,page_view,https://example.com/\n",
        );
        boundary(
            "some quotes",
            Format::Csv,
            "1234567,\"view, click\",https://example.com/\n",
        );
        boundary("rows in quotes", Format::Csv, &like_rows);
        boundary("well formed both ways", Format::Csv, ",,\"\n,,\"\n");
        boundary("back to back", Format::Jsonl, "{\"a\":\"}{\"}");
    }
    for (shape, by) in [
        ("clicks", "user_id,ts:desc"),
        ("narrow", "user_id,duration_ms"),
        ("wide", "user_id,ts:desc"),
        ("urls", "url,ts:desc"),
        ("quoted", "user_id,ts:desc"),
    ] {
        run(shape, Format::Csv, by, &filter);
        if shape != "quoted" {
            run(shape, Format::Jsonl, by, &filter);
        }
    }
}

/// Shows what it takes to prove one boundary near the start of a file that repeats `record`.
fn boundary(case: &str, format: Format, record: &str) {
    let header = if format == Format::Csv { "a,b,c\n" } else { "" };
    let text = Bytes::from(header.to_owned() + &record.repeat(BYTES / record.len()));
    let table = table(&text, format, "a:text");
    let file: Arc<dyn File> = Arc::new(("text".to_owned(), text));
    let round = |_| {
        let start = cpu_time();
        black_box(align(&table, &file, 1000).unwrap());
        cpu_time() - start
    };
    let (name, best) = (
        format!("boundary {format}: {case}"),
        (0..5).map(round).min().unwrap(),
    );
    println!("{name:45}{:6.2} ms", best.as_secs_f64() * 1e3);
}
