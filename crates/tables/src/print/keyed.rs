//! The rows of a table's file as JSON, each with its key, so that several files can be merged.

use std::sync::Arc;

use bytes::Bytes;
use skysort_core::dataset::KeyBounds;
use skysort_core::records::Row;
use skysort_core::table::{Compression, FileProfile, Table};

use super::json::Json;
use super::{CHUNK_BYTES, DECODER_BYTES, Reader};
use crate::parquet::{Lookup, Share};
use crate::{Converter, Decoder, DeletedRows, Encoder, Error, File, Rows, Source, merge_files};

/// A row's key, and its line of JSON with the end of that line.
pub type KeyedLine = (Bytes, Bytes);

/// A file of an Iceberg table, and the keys that are wanted of it. It need not be sorted.
pub struct TableFile {
    table: Arc<Table>,
    bounds: KeyBounds,
    lookup: Lookup,
    deleted: DeletedRows,
}

impl TableFile {
    /// Reads the footer of `file`, whose `deleted` rows are left out.
    pub fn open(
        table: Arc<Table>,
        file: Arc<dyn Source>,
        bounds: KeyBounds,
        deleted: DeletedRows,
    ) -> Result<Self, Error> {
        let lookup = Lookup::new(&table, file, &bounds)?;
        Ok(Self {
            table,
            bounds,
            lookup,
            deleted,
        })
    }

    /// The shares that can have a wanted row, in order.
    pub fn shares(&self) -> Vec<Share> {
        self.lookup.shares()
    }

    /// The wanted rows of `share`.
    pub fn lines(&self, share: Share) -> Result<Vec<KeyedLine>, Error> {
        let before = self.lookup.rows_before(&share);
        let Some(stretch) = self.lookup.stretch(share)? else {
            return Ok(Vec::new());
        };
        let deleted = self.deleted.after(before + stretch.rows.start as u64);
        keyed_lines(
            &self.table,
            &self.lookup.excerpt(&stretch)?,
            &self.bounds,
            deleted,
        )
    }
}

/// The rows of `file` that are within `bounds`. The file may be older than its table's columns, so the rows take the way
/// of a sort's, which gives them the present names and types.
fn keyed_lines(
    table: &Table,
    file: &Arc<dyn File>,
    bounds: &KeyBounds,
    deleted: DeletedRows,
) -> Result<Vec<KeyedLine>, Error> {
    let mut kept = Vec::new();
    let mut deliver = |chunk: &mut Vec<u8>| {
        let rows = Row::all(chunk).filter(|it| bounds.are_open() || bounds.contain(it.key));
        rows.for_each(|it| it.write(&mut kept));
        chunk.clear();
        Ok(())
    };
    let mut rows = Rows::new(CHUNK_BYTES, &mut deliver);
    let mut decoder = Decoder::new(table, DECODER_BYTES);
    decoder.leave_out(deleted);
    decoder.decode(file, 0..file.bytes(), &mut Reader::at(file, 0), &mut rows)?;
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
    let mut plain = table.clone();
    plain.compression = Compression::None;
    let mut encoder = Encoder::new(&plain, Some(&profile), DECODER_BYTES, Vec::new())?;
    let kept = Bytes::from(kept);
    for row in Row::all(&kept) {
        encoder.push(converter.convert(row.payload)?.unwrap_or(row.payload))?;
    }
    let converted = Arc::new((name, Bytes::from(encoder.finish()?)));
    let json = Json::new(
        Lookup::new(table, converted, &KeyBounds::default())?,
        Vec::new(),
    )?;
    let mut text = Vec::new();
    for share in json.lookup.shares() {
        json.print(share, &mut text)?;
    }
    let (text, mut start) = (Bytes::from(text), 0);
    let lines = memchr::memchr_iter(b'\n', &text)
        .map(|end| text.slice(std::mem::replace(&mut start, end + 1)..=end));
    Ok(Row::all(&kept)
        .map(|it| kept.slice_ref(it.key))
        .zip(lines)
        .collect())
}
