//! Accounting for the rows that a decoder leaves out.

mod lookout;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;
use skysort_core::facts::Sifted;
use skysort_core::table::Table;

use crate::parquet::projection::Outer;
use crate::{DeletedRows, Error};

/// The way on from a bad row.
pub const SET_ASIDE: &str = "To set such rows aside in OUTPUT/_rejected/, pass --max-bad-rows N";

/// The lines of bad rows may take this share of a decoder's memory.
const MEMORY_SHARE: u64 = 4;

/// A row that cannot be sorted, or the place where a file is cut short.
pub struct BadRow<'a> {
    pub file: &'a str,
    /// Its line, or its row in Parquet, from 1.
    pub line: Option<u64>,
    /// How many bytes of text precede it.
    pub offset: Option<u64>,
    pub reason: &'a str,
    pub bytes: Option<&'a [u8]>,
}

/// A [`BadRow`] as it is stored.
#[derive(Serialize)]
struct Line<'a> {
    file: &'a str,
    line: Option<u64>,
    offset: Option<u64>,
    reason: &'a str,
    text: Option<&'a str>,
    base64: Option<String>,
}

/// What a decoder has left out.
#[derive(Default)]
pub struct Account {
    pub sifted: Sifted,
    /// The rows of the file in hand that are to be left out as deleted.
    pub deleted: DeletedRows,
    /// The kept strings of the Parquet file in hand that must be no objects, with their leaves.
    pub(crate) outers: Vec<(usize, Outer)>,
    /// The paths of the keys and the condition's columns that the stretch in hand has yet to show.
    unmet: Vec<Vec<String>>,
    /// The members of which a record of the file in hand needs one to be read at all, if its folders rule out the others.
    pub(crate) sought: Vec<String>,
    /// A line of JSON for each bad row.
    lines: Vec<u8>,
    /// That of the decoder. Without any, rows are only counted.
    memory_bytes: Option<u64>,
}

impl Account {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            memory_bytes: Some(memory_bytes),
            ..Self::default()
        }
    }

    /// Notes which of the unseen columns of `table` a file or a row `has`, by their paths.
    #[inline]
    pub fn look_for_unseen(&mut self, table: &Table, has: impl Fn(&[String]) -> bool) {
        for (bit, name) in table.schema.unseen.iter().enumerate() {
            if self.sifted.found & 1 << bit == 0 && has(table.path(name)) {
                self.sifted.found |= 1 << bit;
            }
        }
    }

    pub fn reject(&mut self, row: &BadRow<'_>) -> Result<(), Error> {
        self.sifted.rejected.records += 1;
        self.write(row)
    }

    /// Notes that a file is cut short, in or before this `row`.
    pub fn note_cut(&mut self, row: &BadRow<'_>) -> Result<(), Error> {
        self.sifted.rejected.cut_files += 1;
        self.write(row)
    }

    fn write(&mut self, row: &BadRow<'_>) -> Result<(), Error> {
        let Some(memory_bytes) = self.memory_bytes else {
            return Ok(());
        };
        let &BadRow {
            file,
            line,
            offset,
            reason,
            bytes,
        } = row;
        let text = bytes.and_then(|bytes| str::from_utf8(bytes).ok());
        let base64 = bytes
            .filter(|_| text.is_none())
            .map(|it| BASE64_STANDARD.encode(it));
        let line = Line {
            file,
            line,
            offset,
            reason,
            text,
            base64,
        };
        serde_json::to_writer(&mut self.lines, &line).expect("a line is plain data");
        self.lines.push(b'\n');
        if self.lines.len() as u64 <= memory_bytes / MEMORY_SHARE {
            return Ok(());
        }
        let count = self.sifted.rejected.records;
        Err(Error::Memory {
            error: format!(
                "{file}: {reason}; {count} such rows in one split are too many for a worker's memory"
            ),
            bytes: 4 * memory_bytes,
        })
    }

    /// What has been left out since the last call, and the file of the bad rows among that.
    pub fn take(&mut self) -> (Sifted, Vec<u8>) {
        let (mut sifted, lines) = (
            std::mem::take(&mut self.sifted),
            std::mem::take(&mut self.lines),
        );
        sifted.rejected.files = (!lines.is_empty()).into();
        sifted.rejected.bytes = lines.len() as u64;
        sifted.rejected.crc32_sum = crc32fast::hash(&lines).into();
        (sifted, lines)
    }
}
