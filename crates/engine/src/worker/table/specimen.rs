//! Encoding some of a run as the result will be, so that its files get the size that was asked for.

use std::io::{self, Write};

use skysort_core::facts::Specimen;
use skysort_core::records::{Block, Merger, Row};
use skysort_core::table::{Profile, Table};
use skysort_core::task::Stop;
use skysort_tables::{Converter, Encoder};

use crate::worker::stop::table_stop;

/// One split in so many gives a specimen.
pub(super) const SPLITS_PER_SPECIMEN: u32 = 8;
/// A specimen is so many files, from places that are spread over a run's keys.
const FILES: u64 = 2;
/// Each has at most so many bytes of rows, which make about one row group of clicks.
const MAX_ROW_BYTES: u64 = 16 << 20;
/// A file that is smaller than a row group holds about this many times its size in rows.
const USUAL_RATIO: u64 = 6;

/// Counts what is written to it.
struct Counted(u64);

impl Write for Counted {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// That of the `run`, which has so many `bytes` of rows of `table` with this `profile`, for files of
/// `file_bytes`. There is none if an encoder needs more than `memory_bytes`.
pub(super) fn make<S, B>(
    (mut run, bytes): (Merger<S, B>, u64),
    (table, profile): (&Table, &Profile),
    file_bytes: u64,
    memory_bytes: u64,
) -> Result<Option<Specimen>, Stop>
where
    S: Iterator<Item = Result<Block<B>, Stop>>,
    B: AsRef<[u8]>,
{
    let mut converter = Converter::new(table, Some(profile)).map_err(table_stop)?;
    let each_bytes = file_bytes
        .saturating_mul(USUAL_RATIO)
        .min(MAX_ROW_BYTES)
        .min(bytes)
        .max(1);
    let files = (bytes / each_bytes).min(FILES);
    let (mut specimen, mut passed) = (
        Specimen {
            row_bytes: 0,
            file_bytes: 0,
        },
        0,
    );
    for file in 0..files {
        let mut encoder =
            Encoder::new(table, Some(profile), memory_bytes / 2, Counted(0)).map_err(table_stop)?;
        if encoder.overhead_bytes(0) > memory_bytes / 4 {
            return Ok(None);
        }
        let start = (bytes / files) * file + (bytes / files - each_bytes) / 2;
        run.take_while(None, |record| {
            if passed >= start + each_bytes {
                return Ok(false);
            }
            passed += record.len() as u64;
            if passed > start {
                let payload = Row::at(record).payload;
                let converted = converter.convert(payload).map_err(table_stop)?;
                encoder
                    .push(converted.unwrap_or(payload))
                    .map_err(table_stop)?;
                specimen.row_bytes += record.len() as u64;
            }
            Ok(true)
        })?;
        specimen.file_bytes += encoder.finish().map_err(table_stop)?.0;
    }
    Ok((specimen.row_bytes > 0).then_some(specimen))
}
