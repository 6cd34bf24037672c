//! Turning a stretch of a file into rows, whatever its format.

use std::io::BufRead;
use std::ops::Range;
use std::sync::Arc;

use skysort_core::facts::Census;
use skysort_core::table::{Format, Profile, Table};

use crate::census::Counter;
use crate::{Error, File, Rows, parquet, text};

/// The first place at or after `offset` where `file` can be divided, or else its end. `offset`
/// must lie strictly inside the file. The answer depends on nothing but the file's bytes, so the
/// readers on both sides agree on it.
///
/// It never falls as `offset` grows, unless the file is malformed. A range whose ends have crossed
/// must be decoded to the end of the file, so that the fault is found.
pub fn align(table: &Table, file: &Arc<dyn File>, offset: u64) -> Result<u64, Error> {
    match table.format {
        Format::Parquet => parquet::align(file, offset),
        _ => text::align(table, file, offset),
    }
}

/// Reads the files of one table.
pub struct Decoder {
    kind: Kind,
    counter: Counter,
}

enum Kind {
    Text(Box<text::Decoder>),
    Parquet(Box<parquet::Decoder>),
}

impl Decoder {
    /// A decoder that holds at most `memory_bytes`.
    pub fn new(table: &Table, memory_bytes: u64) -> Self {
        let kind = match table.format {
            Format::Parquet => Kind::Parquet(Box::new(parquet::Decoder::new(table, memory_bytes))),
            _ => Kind::Text(Box::new(text::Decoder::new(table, memory_bytes))),
        };
        let counter = Counter::new(table);
        Self { kind, counter }
    }

    /// Gives `rows` the rows in `range` of `file`, whose ends are [aligned](align). `body` has
    /// exactly the bytes of `range`, and is read to its end.
    pub fn decode(
        &mut self,
        file: &Arc<dyn File>,
        range: Range<u64>,
        body: &mut dyn BufRead,
        rows: &mut Rows<'_>,
    ) -> Result<(), Error> {
        let counter = &mut self.counter;
        match &mut self.kind {
            Kind::Text(decoder) => decoder.decode(file, range, body, counter, rows),
            Kind::Parquet(decoder) => decoder.decode(file, range, body, counter, rows),
        }
    }

    /// What to tell the user of the last stretch: the lines that were left out as a title, unless
    /// the plan has named them.
    pub fn notes(&self) -> &[String] {
        match &self.kind {
            Kind::Text(decoder) => decoder.notes(),
            Kind::Parquet(_) => &[],
        }
    }

    /// The census of each key over the rows since the last call. It is empty if no key is guessed to
    /// be text.
    pub fn take_census(&mut self) -> Vec<Census> {
        self.counter.take()
    }

    /// What the rows since the last call have shown, if the result is Parquet.
    pub fn take_profile(&mut self) -> Option<Profile> {
        match &mut self.kind {
            Kind::Text(decoder) => decoder.take_profile(),
            Kind::Parquet(decoder) => decoder.take_profile(),
        }
    }
}
