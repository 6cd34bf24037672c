//! The rows of a table's file as JSON, each with its key, so that several files can be merged.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use skysort_core::records::Row;
use skysort_core::table::{FileProfile, Table};

use super::{CHUNK_BYTES, DECODER_BYTES, json};
use crate::{Converter, Decoder, Encoder, Error, File, Rows, align, merge_files};

/// A row's key, and its line of JSON with the end of that line.
pub type KeyedLine = (Vec<u8>, Bytes);

/// The ranges of `file` that can be read by themselves. They cover it.
pub fn stretches(table: &Table, file: &Arc<dyn File>) -> Result<Vec<Range<u64>>, Error> {
    let (mut ranges, mut start) = (Vec::new(), 0);
    while start < file.bytes() {
        let end = align(table, file, start + 1)?;
        ranges.push(start..end);
        start = end;
    }
    Ok(ranges)
}

/// The rows in a stretch of `file` whose keys are `wanted`, which is asked about each key in turn. The file may be
/// older than its table's columns, so the rows take the way of a sort's, which gives them the present names and types.
pub fn keyed_lines(
    table: &Table,
    (file, stretch): (&Arc<dyn File>, Range<u64>),
    mut wanted: impl FnMut(&[u8]) -> bool,
) -> Result<Vec<KeyedLine>, Error> {
    let mut kept = Vec::new();
    let mut deliver = |chunk: &mut Vec<u8>| {
        let rows = Row::all(chunk).filter(|it| wanted(it.key));
        kept.extend(rows.map(|it| (it.key.to_vec(), it.payload.to_vec())));
        chunk.clear();
        Ok(())
    };
    let mut rows = Rows::new(CHUNK_BYTES, &mut deliver);
    let mut decoder = Decoder::new(table, DECODER_BYTES);
    let body = file.read(stretch.clone())?;
    decoder.decode(file, stretch, &mut &body[..], &mut rows)?;
    rows.flush()?;
    let Some(profile) = decoder.take_profile().filter(|_| !kept.is_empty()) else {
        return Ok(Vec::new());
    };
    let name = file.name().to_owned();
    let own = FileProfile {
        file: name.clone(),
        profile,
    };
    let (_, profile) = merge_files(table, vec![own])?;
    let mut converter = Converter::new(table, Some(&profile))?;
    let mut encoder = Encoder::new(table, Some(&profile), DECODER_BYTES, Vec::new())?;
    let mut keys = Vec::new();
    for (key, payload) in kept {
        encoder.push(converter.convert(&payload)?.unwrap_or(&payload))?;
        keys.push(key);
    }
    let converted: Arc<dyn File> = Arc::new((name, Bytes::from(encoder.finish()?)));
    let mut text = Vec::new();
    json::print(&converted, vec![true; keys.len()], &[], &mut text)?;
    let text = Bytes::from(text);
    let lines = text.split_inclusive(|&it| it == b'\n');
    Ok(Vec::from_iter(
        keys.into_iter().zip(lines.map(|it| text.slice_ref(it))),
    ))
}
