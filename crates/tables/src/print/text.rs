//! Printing a sorted file of text.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::sync::Arc;

use skysort_core::dataset::KeyBounds;
use skysort_core::records::Row;
use skysort_core::table::{Compression, Table};

use super::{CHUNK_BYTES, DECODER_BYTES, Reader};
use crate::{Decoder, Error, File, Rows, align};

const BOM: &[u8] = "\u{feff}".as_bytes();
/// Decoding this much takes about as long as one more step of a bisection.
const SCANNED_BYTES: u64 = 256 << 10;

/// Writes the rows of `file` whose keys are within `bounds`.
pub(super) fn print(
    table: &Table,
    file: &Arc<dyn File>,
    bounds: &KeyBounds,
    out: &mut dyn Write,
) -> Result<(), Error> {
    if bounds.are_open() {
        return Ok(copy_rows(table, file, out)?);
    }
    let start = seek(table, file, bounds)?;
    for_each_row(table, file, start, |row| {
        if bounds.contain(row.key) {
            out.write_all(row.payload)?;
            out.write_all(b"\n")?;
        }
        Ok(!bounds.end_before(row.key))
    })
}

/// Writes all of `file` after its header. An encoder ends each row as it is printed, so none needs to be parsed.
fn copy_rows(table: &Table, file: &Arc<dyn File>, out: &mut dyn Write) -> io::Result<()> {
    let stored = Reader::at(file, 0);
    let expanded: Box<dyn Read> = match table.compression {
        Compression::None => Box::new(stored),
        Compression::Gzip => Box::new(flate2::bufread::MultiGzDecoder::new(stored)),
        Compression::Zstd => Box::new(zstd::Decoder::with_buffer(stored)?),
    };
    let mut text = BufReader::with_capacity(CHUNK_BYTES, expanded);
    let mut start = Vec::new();
    text.by_ref()
        .take(BOM.len() as u64)
        .read_to_end(&mut start)?;
    let mut text = start.strip_prefix(BOM).unwrap_or(&start).chain(text);
    let header = table.dialect.as_ref().and_then(|it| it.header.as_ref());
    let header_bytes = header.map_or(0, |it| it.len() + "\n".len());
    text.read_exact(&mut vec![0; header_bytes])?;
    while let bytes @ [_, ..] = text.fill_buf()? {
        let size = bytes.len();
        out.write_all(bytes)?;
        text.consume(size);
    }
    Ok(())
}

/// A place in `file` where a row starts, and before which none is within `bounds`. A compressed file has only one place.
fn seek(table: &Table, file: &Arc<dyn File>, bounds: &KeyBounds) -> Result<u64, Error> {
    let (mut low, mut high) = (0, file.bytes());
    while high - low > SCANNED_BYTES {
        let middle = low.midpoint(high);
        let (start, mut is_early) = (align(table, file, middle)?, false);
        if start < high {
            for_each_row(table, file, start, |row| {
                is_early = bounds.start_after(row.key);
                Ok(false)
            })?;
        }
        (low, high) = if is_early {
            (start, high)
        } else {
            (low, middle)
        };
    }
    Ok(low)
}

/// Gives `take` the rows of `file` from `start` on, for as long as it asks for more.
fn for_each_row(
    table: &Table,
    file: &Arc<dyn File>,
    start: u64,
    mut take: impl FnMut(Row<'_>) -> io::Result<bool>,
) -> Result<(), Error> {
    const BATCH_BYTES: usize = 8 << 10;
    let mut has_enough = false;
    let mut deliver = |chunk: &mut Vec<u8>| {
        for row in Row::all(chunk) {
            has_enough = !take(row)?;
            if has_enough {
                // Only an error stops a decoder.
                return Err(io::ErrorKind::Other.into());
            }
        }
        chunk.clear();
        Ok(())
    };
    let mut rows = Rows::new(BATCH_BYTES, &mut deliver);
    let mut decoder = Decoder::new(table, DECODER_BYTES);
    let decoded = decoder.decode(
        file,
        start..file.bytes(),
        &mut Reader::at(file, start),
        &mut rows,
    );
    let outcome = decoded.and_then(|()| Ok(rows.flush()?));
    if has_enough { Ok(()) } else { outcome }
}
