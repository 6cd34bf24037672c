//! Turning a stretch of a file into rows, whatever its format.

use std::io::{self, BufRead};
use std::ops::Range;
use std::sync::Arc;

use skysort_core::facts::{Census, Sifted};
use skysort_core::table::{Format, Profile, Table};

use crate::census::Counter;
use crate::infer::is_parquet;
use crate::partitions::Partitioner;
use crate::transform::{Account, Pruner};
use crate::{Error, File, Naming, OwnValues, Rows, parquet, text};

/// The first place at or after `offset` where `file` can be divided, or else its end. `offset`
/// must lie strictly inside the file. The answer depends on nothing but the file's bytes, so the
/// readers on both sides agree on it.
///
/// It never falls as `offset` grows, unless the file is malformed. A range whose ends have crossed
/// must be decoded to the end of the file, so that the fault is found.
pub fn align(table: &Table, file: &Arc<dyn File>, offset: u64) -> Result<u64, Error> {
    match reads_as_parquet(table, file.as_ref())? {
        true => parquet::align(file, offset),
        false => text::align(table, file, offset),
    }
}

/// Whether `file`, which is of `table`, is Parquet.
fn reads_as_parquet(table: &Table, file: &dyn File) -> Result<bool, Error> {
    const MAGIC_BYTES: u64 = 5;
    Ok(match table.has_parquet {
        true => is_parquet(file.name(), &file.read(0..file.bytes().min(MAGIC_BYTES))?),
        false => table.format == Format::Parquet,
    })
}

/// Reads the files of one table.
pub struct Decoder {
    table: Table,
    /// Nothing if all of them are Parquet.
    text: Option<Box<text::Decoder>>,
    parquet: Box<parquet::Decoder>,
    /// Whether the last one was.
    was_parquet: bool,
    counter: Counter,
    account: Account,
    pruner: Pruner,
    partitioner: Option<Partitioner>,
}

impl Decoder {
    /// A decoder that holds at most `memory_bytes`.
    pub fn new(table: &Table, memory_bytes: u64) -> Self {
        let has_text = table.format != Format::Parquet;
        Self {
            table: table.clone(),
            text: has_text.then(|| Box::new(text::Decoder::new(table, memory_bytes))),
            parquet: Box::new(parquet::Decoder::new(table, memory_bytes)),
            was_parquet: false,
            counter: Counter::new(table),
            pruner: Pruner::new(table),
            partitioner: Partitioner::new(table),
            account: Account::new(memory_bytes),
        }
    }

    /// The same, but the bad rows of a stretch that starts over `bytes` into a file get no number of a line.
    #[must_use]
    pub fn counting_lines_to(mut self, bytes: u64) -> Self {
        if let Some(text) = &mut self.text {
            text.count_lines_to(bytes);
        }
        self
    }

    /// Has it leave out these rows of the next Parquet file, and count them as deleted.
    pub fn leave_out(&mut self, rows: parquet::DeletedRows) {
        self.account.deleted = rows;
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
        let is_ruled_out = self.pruner.skips(file.path());
        let doubted = match is_ruled_out {
            true => self.pruner.columns_in_doubt(file.path()),
            false => Vec::new(),
        };
        // `verify` lists such files, and a job keeps one if it has no other.
        if is_ruled_out
            && (doubted.is_empty()
                || Naming::of_table(&self.table).look_into(file.as_ref(), &doubted)?
                    == OwnValues::None)
        {
            return Ok(io::copy(body, &mut io::sink()).map(drop)?);
        }
        self.was_parquet = reads_as_parquet(&self.table, file.as_ref())?;
        let is_json = self.table.format == Format::Jsonl && !self.was_parquet;
        self.account.sought = if is_json { doubted } else { Vec::new() };
        self.account.begin_stretch(&self.table, file.as_ref());
        let (stretch, count, before) = (range.clone(), rows.count, self.account.sifted);
        let notes = (&mut self.counter, &mut self.account);
        let decode = |rows: &mut Rows<'_>| match self.text.as_mut().filter(|_| !self.was_parquet) {
            Some(text) => text.decode(file, range, body, notes, rows),
            None => self.parquet.decode(file, range, body, notes, rows),
        };
        match &mut self.partitioner {
            Some(partitioner) => partitioner.pass(file.as_ref(), rows, decode),
            None => decode(rows),
        }?;
        if is_ruled_out {
            // Its other rows count no more than those of a file that is not read.
            self.account.sifted.filtered = before.filtered;
            if rows.count == count {
                return Ok(());
            }
        } else if let Some(listed) = file.proof().and_then(|it| it.listed_rows(&self.table)) {
            let sifted = &mut self.account.sifted;
            let found = rows.count - count + sifted.records() - before.records();
            sifted.missed += (listed * u64::from(stretch.start == 0)) as i64 - found as i64;
        }
        let stretch = (file.as_ref(), stretch, is_json);
        (self.account).end_stretch(&self.table, stretch, (rows.count - count, before));
        Ok(())
    }

    /// The rows that were left out since the last call, and the file of those that were set aside.
    pub fn take_sifted(&mut self) -> (Sifted, Vec<u8>) {
        self.account.take()
    }

    /// What to tell the user of the last stretch: the lines that were left out as a title, unless
    /// the plan has named them.
    pub fn notes(&self) -> &[String] {
        (self.text.as_ref().filter(|_| !self.was_parquet)).map_or(&[], |text| text.notes())
    }

    /// The census of each key over the rows since the last call. It is empty if no key is guessed to
    /// be text.
    pub fn take_census(&mut self) -> Vec<Census> {
        self.counter.take()
    }

    /// What the rows since the last call have shown, if the result is Parquet. Where formats are mixed, it
    /// must be called after each file.
    pub fn take_profile(&mut self) -> Option<Profile> {
        match self.text.as_mut().filter(|_| !self.was_parquet) {
            Some(text) => text.take_profile(),
            None => self.parquet.take_profile(),
        }
    }
}
