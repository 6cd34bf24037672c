//! Finding where a file of text can be divided, without reading all that comes before.
//!
//! The answer is a place that no well-formed record can span, so no fault can make it wrong. It is the same
//! whether or not bad rows are set aside, so a job may begin to do that when some splits are stored.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use skysort_core::table::{Compression, Format, Table};

use super::csv::{self, Syntax};
use super::decoder::Decoder;
use super::fault::Stop;
use super::folders::{awaits_rows, needs_start, own_table, top};
use super::{json, lines, source};
use crate::{Error, File, MAX_RECORD_BYTES};

/// The size of the first read, which nearly always has the end of a record.
const FIRST_READ_BYTES: u64 = 16 << 10;
/// The size of later reads. One of them shows that text without quotes is not in a quoted field.
const READ_BYTES: u64 = MAX_RECORD_BYTES as u64;

/// See [`crate::align`].
pub fn align(table: &Table, file: &Arc<dyn File>, offset: u64) -> Result<u64, Error> {
    let head = Lookahead::new(file.as_ref(), 0)?;
    if source::compression(&head.text) != Compression::None {
        return Ok(file.bytes());
    }
    let (own, rows_start) = read_top(table, head)?;
    if offset <= rows_start {
        return Ok(rows_start);
    }
    // The byte before the offset may be the last of a record.
    let ahead = Lookahead::new(file.as_ref(), offset - 1)?;
    prove(&own, ahead)?.ok_or_else(|| {
        let what = "the records after this are malformed or too long";
        Decoder::new(table, 0).diagnose(file.as_ref(), offset, Stop::fault(0, what))
    })
}

/// The [own table](own_table) of a plain `file`, for a reader who does not start at its start.
pub fn own_table_of<'a>(table: &'a Table, file: &dyn File) -> Result<Cow<'a, Table>, Error> {
    match needs_start(table) {
        true => Ok(read_top(table, Lookahead::new(file, 0)?)?.0),
        false => Ok(own_table(table, file.path(), &[], false)),
    }
}

/// The own table of the file that starts with `head`, and where its rows begin.
fn read_top<'a>(table: &'a Table, mut head: Lookahead<'_>) -> Result<(Cow<'a, Table>, u64), Error> {
    loop {
        match top(table, head.file.path(), &head.text, head.is_last()) {
            _ if awaits_rows(table, head.file.path(), &head.text, head.is_last()) => {
                head.advance(0)?
            }
            Ok(Some((own, start))) => return Ok((own, start as u64)),
            Ok(None) => head.advance(0)?,
            Err(stop) => return Err(stop.in_file(head.file.name(), 0, &head.text)),
        }
    }
}

fn prove(table: &Table, mut ahead: Lookahead<'_>) -> io::Result<Option<u64>> {
    let (syntax, names) = match Syntax::of(table).zip(table.dialect.as_ref()) {
        Some((syntax, dialect)) => (syntax, &dialect.names[..]),
        None if table.format == Format::Lines => (lines::SYNTAX, &[][..]),
        None => return json::boundary::next_seam(ahead).map(Some),
    };
    if !ahead.skip_to(|byte| byte == b'\n')? {
        return Ok(ahead.is_last().then(|| ahead.file.bytes()));
    }
    csv::boundary::prove(ahead, syntax, names).map(Some)
}

/// A stretch of a file, which moves towards its end.
pub struct Lookahead<'a> {
    file: &'a dyn File,
    /// Where the stretch starts.
    pub offset: u64,
    /// Its bytes.
    pub text: Vec<u8>,
}

impl<'a> Lookahead<'a> {
    fn new(file: &'a dyn File, offset: u64) -> io::Result<Self> {
        let mut ahead = Self {
            file,
            offset,
            text: Vec::new(),
        };
        ahead.read(FIRST_READ_BYTES)?;
        Ok(ahead)
    }

    fn end(&self) -> u64 {
        self.offset + self.text.len() as u64
    }

    /// Whether it reaches the end of the file.
    pub fn is_last(&self) -> bool {
        self.end() == self.file.bytes()
    }

    /// Lets go of the first `bytes`, and reads on.
    pub fn advance(&mut self, bytes: usize) -> io::Result<()> {
        self.release(bytes);
        self.read(READ_BYTES)
    }

    /// Moves the start to the first byte that `is_wanted`, if one comes within a record's length.
    pub fn skip_to(&mut self, is_wanted: impl Fn(u8) -> bool) -> io::Result<bool> {
        let find = |text: &[u8]| text.iter().position(|&byte| is_wanted(byte));
        if find(&self.text).is_none() {
            self.advance(self.text.len())?;
        }
        Ok(find(&self.text).map(|at| self.release(at)).is_some())
    }

    fn release(&mut self, bytes: usize) {
        self.text.drain(..bytes);
        self.offset += bytes as u64;
    }

    fn read(&mut self, bytes: u64) -> io::Result<()> {
        let range = self.end()..self.file.bytes().min(self.end() + bytes);
        if !range.is_empty() {
            let more = self.file.read(range)?;
            self.text.reserve_exact(more.len());
            self.text.extend_from_slice(&more);
        }
        Ok(())
    }
}
