//! Long records, bombs, and files that hide their boundaries.

use std::io::{self, BufReader, Read, Write};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use skysort_core::table::{Compression, Format};
use skysort_tables::{File, MAX_RECORD_BYTES, align};

use crate::faults::assert_says;
use crate::reading::{MEMORY_BYTES, decode, decode_range, file, message, table};
use crate::sorting::compress;

/// Runs `work`, which must hold at most half a decoder's memory: the rest is for zstd's window.
fn within_memory(work: impl FnOnce()) {
    let most = allocation_counter::measure(work).bytes_max;
    assert!(most <= MEMORY_BYTES / 2, "{most}");
}

#[test]
fn a_record_may_be_as_long_as_the_limit_and_no_longer() {
    for (format, header, before, after) in [
        (Format::Csv, "a,b,c\n", "\"", "\",,"),
        (Format::Tsv, "a\tb\tc\n", "", "\t\t"),
        (Format::Jsonl, "", "{\"a\":\"", "\"}"),
        (Format::Lines, "", "", ""),
    ] {
        let text = |bytes: usize| {
            let filler = "x".repeat(bytes - before.len() - after.len());
            header.to_owned() + &format!("{before}{filler}{after}\r\n").repeat(2)
        };
        let (table, offsets) = (table(format, "a:text"), [header.len() + 1, 3 << 20]);
        let rows = decode(&table, text(MAX_RECORD_BYTES).as_bytes(), &offsets).unwrap();
        assert!(rows.iter().map(|row| row.1.len()).eq([MAX_RECORD_BYTES; 2]));
        let refused = decode(&table, text(MAX_RECORD_BYTES + 1).as_bytes(), &offsets);
        assert_says(&refused.unwrap_err(), "longer than the limit of 2 MiB");
    }
    let zeros = vec![0; MAX_RECORD_BYTES];
    let refused = decode(&table(Format::Lines, "line:text"), &zeros, &[]);
    assert_says(&refused.unwrap_err(), "a record and its key are longer");
}

#[test]
fn an_endless_record_is_refused_within_memory() {
    for (format, start, byte, expected) in [
        (Format::Lines, "", b'x', "line 1: a record is longer"),
        (Format::Csv, "", b'x', "line 1: the header differs"),
        (
            Format::Csv,
            "a,b,c\n\"",
            b'\n',
            "line 2: a record is longer",
        ),
        (Format::Csv, "a,b,c\n", b',', "line 2: a record is longer"),
        (Format::Jsonl, "{\"b\":", b'[', "line 1: a record is longer"),
    ] {
        within_memory(|| {
            let body = BufReader::new(start.as_bytes().chain(io::repeat(byte)));
            let result = decode_range(&table(format, "a:text"), &file(b"?"), 0..1, body, |_| {});
            assert_says(&message(result.unwrap_err()), expected);
        });
    }
}

#[test]
fn a_bomb_is_read_or_refused_within_memory() {
    for compression in [Compression::Gzip, Compression::Zstd] {
        let bomb = |byte| compress(&vec![byte; 1 << 20], compression, 0).repeat(20);
        let (spaces, zeros) = (bomb(b' '), bomb(0));
        within_memory(|| {
            assert_eq!(
                decode(&table(Format::Jsonl, "a:text"), &spaces, &[]),
                Ok(vec![])
            );
            let refused = decode(&table(Format::Lines, "a:text"), &zeros, &[]);
            assert_says(&refused.unwrap_err(), "a record is longer");
        });
    }
}

#[test]
fn a_zstd_window_that_does_not_fit_is_refused() {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.window_log(27).unwrap();
    encoder.write_all(b"x\n").unwrap();
    let refused = decode(
        &table(Format::Lines, "a:text"),
        &encoder.finish().unwrap(),
        &[],
    );
    assert_says(&refused.unwrap_err(), "window of 128 MiB…needs 256 MiB");
}

/// A file that counts the bytes that are read from it.
struct Counted(Bytes, AtomicU64);

impl File for Counted {
    fn name(&self) -> &str {
        "f"
    }

    fn bytes(&self) -> u64 {
        self.0.len() as u64
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.1.fetch_add(range.end - range.start, Ordering::Relaxed);
        Ok(self.0.slice(range.start as usize..range.end as usize))
    }
}

#[test]
fn fields_that_all_begin_with_a_line_break_hide_no_boundary() {
    // The longer ones put the end of the first read on each side of the closing quote.
    for letters in [1].into_iter().chain(16_365..16_385) {
        let record = format!("1,\"\n4,5,6\n{}\",3\n", "x".repeat(letters));
        let text = "a,b,c\n".to_owned() + &record.repeat(5);
        let file: Arc<dyn File> = Arc::new(Counted(text.into(), AtomicU64::new(0)));
        let proved = align(&table(Format::Csv, ""), &file, 7).unwrap();
        assert_eq!(proved, 6 + record.len() as u64, "{letters}");
    }
}

#[test]
fn a_boundary_is_proved_from_as_much_as_it_takes() {
    const FILE_BYTES: usize = 10 << 20;
    let like_rows = format!("1,\"{}\",3\n", "4,5,6\n".repeat(100_000));
    for (format, record, most_kibibytes) in [
        (Format::Csv, "1,\"x, y\",3\n", 32),
        (Format::Csv, "1,2,3\n", 2080),
        (Format::Csv, like_rows.as_str(), 2080),
        // Inside quotes and outside, this is well formed to its end, so it is not divided.
        (Format::Csv, ",,\"\n,,\"\n", 10_256),
        (Format::Jsonl, "{\"a\":\"}{\"}", 32),
    ] {
        let header = if format == Format::Csv { "a,b,c\n" } else { "" };
        let text = header.to_owned() + &record.repeat(FILE_BYTES / record.len());
        let counted = Arc::new(Counted(text.into(), AtomicU64::new(0)));
        let file: Arc<dyn File> = counted.clone();
        let boundary = header.len() + 10usize.next_multiple_of(record.len()) + record.len();
        let proved = if record.starts_with(',') {
            file.bytes()
        } else {
            boundary as u64
        };
        for offset in [boundary - record.len() + 1, boundary - 1] {
            within_memory(|| {
                assert_eq!(
                    align(&table(format, ""), &file, offset as u64).unwrap(),
                    proved
                );
            });
        }
        let read = counted.1.load(Ordering::Relaxed) >> 10;
        assert!(read / 2 <= most_kibibytes, "{record:.20}: {read} KiB");
    }
}
