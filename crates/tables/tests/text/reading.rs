//! Using the crate as the engine does, on files in memory.

use std::io::BufRead;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use skysort_core::records::Row;
use skysort_core::table::{Dialect, Format, Key, Request, Table};
use skysort_tables::{Decoder, Encoder, Error, File, Inferred, Rows, Sample, align, infer};

/// The least that a decoder or an encoder is given.
pub const MEMORY_BYTES: u64 = 16 << 20;

/// A key and a payload.
pub type OwnedRow = (Vec<u8>, Vec<u8>);

pub fn request(by: &str) -> Request {
    let keys = by.split_terminator(',').map(|key| key.parse().unwrap());
    Request {
        keys: keys.collect(),
        ..Request::default()
    }
}

/// A table whose columns are `a`, `b` and `c`. Each key in `by` must have its type.
pub fn table(format: Format, by: &str) -> Table {
    let separator = match format {
        Format::Csv => Some(','),
        Format::Tsv => Some('\t'),
        _ => None,
    };
    let names = ["a", "b", "c"].map(String::from);
    let keys = request(by).keys.into_iter().map(|key| Key {
        name: key.name,
        key_type: key.key_type.unwrap(),
        descending: key.descending,
    });
    Table::new(format).with(|it| {
        it.dialect = separator.map(|separator| Dialect {
            separator,
            header: Some(names.join(&separator.to_string())),
            names: names.to_vec(),
            ..Dialect::default()
        });
        it.keys = keys.collect();
    })
}

/// What `files`, each a name and all its bytes, show.
pub fn infer_from(request: &Request, files: &[(&str, &[u8])]) -> Result<Inferred, String> {
    let sample = |&(name, bytes): &(&str, &[u8])| Sample {
        name: name.to_owned(),
        file_bytes: bytes.len() as u64,
        head: Bytes::copy_from_slice(bytes),
        tail: Bytes::new(),
    };
    infer(request, &files.iter().map(sample).collect::<Vec<_>>()).map_err(message)
}

pub fn message(error: Error) -> String {
    match error {
        Error::Input(message) => message,
        Error::Memory { error, bytes } => format!("{error}, and needs {} MiB", bytes >> 20),
        Error::Io(error) => panic!("memory does not fail: {error}"),
    }
}

pub fn file(bytes: &[u8]) -> Arc<dyn File> {
    Arc::new(("f".to_owned(), Bytes::copy_from_slice(bytes)))
}

/// Gives `take` the rows in `range` of `file`, whose bytes are in `body`.
pub fn decode_range(
    table: &Table,
    file: &Arc<dyn File>,
    range: Range<u64>,
    mut body: impl BufRead,
    mut take: impl FnMut(Row<'_>),
) -> Result<(), Error> {
    let mut deliver = |chunk: &mut Vec<u8>| {
        Row::all(chunk).for_each(&mut take);
        chunk.clear();
        Ok(())
    };
    let mut rows = Rows::new(1000, &mut deliver);
    Decoder::new(table, MEMORY_BYTES).decode(file, range, &mut body, &mut rows)?;
    assert!(body.fill_buf()?.is_empty(), "the body is read to its end");
    Ok(rows.flush()?)
}

/// The rows of a file that is divided at `offsets`. Every part that fails must say the same.
pub fn decode(table: &Table, bytes: &[u8], offsets: &[usize]) -> Result<Vec<OwnedRow>, String> {
    let file = file(bytes);
    let aligned = offsets
        .iter()
        .map(|&offset| align(table, &file, offset as u64));
    let mut ends = aligned.collect::<Result<Vec<u64>, _>>().map_err(message)?;
    ends.push(file.bytes());
    let (mut rows, mut messages, mut start) = (Vec::new(), Vec::new(), 0);
    for &next in &ends {
        let end = if next < start { file.bytes() } else { next };
        if start < end {
            let body = &bytes[start as usize..end as usize];
            let take = |row: Row<'_>| rows.push((row.key.to_vec(), row.payload.to_vec()));
            messages.extend(
                decode_range(table, &file, start..end, body, take)
                    .map_err(message)
                    .err(),
            );
        }
        start = next;
    }
    messages.dedup();
    assert!(messages.len() <= 1, "the parts disagree: {messages:?}");
    assert!(ends.is_sorted() || !messages.is_empty(), "{ends:?}");
    messages.pop().map_or(Ok(rows), Err)
}

pub fn payloads(rows: &[OwnedRow]) -> Vec<&[u8]> {
    rows.iter().map(|(_, payload)| payload.as_slice()).collect()
}

pub fn encode(table: &Table, payloads: &[&[u8]]) -> Vec<u8> {
    let mut encoder = Encoder::new(table, None, MEMORY_BYTES, Vec::new()).unwrap();
    for payload in payloads {
        encoder.push(payload).unwrap();
    }
    encoder.finish().unwrap()
}
