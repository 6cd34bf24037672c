//! The short way from JSON to typed rows. Typing a record checks it and finds its keys, so one that needs no
//! editing need not be scanned first.
//!
//! It stops at the first record that is in any way unusual, and the scanner takes over for the rest of that
//! window. Both make the same rows.

use std::io;

use skysort_core::records::{Pen, Row};
use skysort_core::table::{Edits, Format, Table};

use super::fault::Stop;
use super::folders::Completer;
use super::json::{self, grammar::skip_space};
use super::keys::RowMaker;
use super::scanner::find_not_utf8;
use crate::census::Counter;
use crate::parquet::Profiler;
use crate::transform::Account;
use crate::typed::Leads;

pub struct Shortcut {
    /// The [number](Leads::name) of each key's name.
    keys: Vec<u16>,
    /// The record in hand with the values of its folders, and then zeros.
    completed: Vec<u8>,
}

impl Shortcut {
    /// Nothing unless the records of `table` need no editing, and its sample had each key as a member of theirs.
    pub fn new(table: &Table) -> Option<Self> {
        let edits = Edits {
            sets_aside: table.edits.sets_aside && !table.types.is_empty(),
            allows_cut_files: false,
            joins_spellings: false,
            ..*table.edits.clone()
        };
        let is_plain =
            edits.is_empty() && table.schema.unseen.is_empty() && table.nulls_of_parts.is_empty();
        (is_plain && (table.format, table.output) == (Format::Jsonl, Format::Parquet))
            .then_some(())?;
        let leads = Leads::new(table);
        let keys = table.keys.iter().map(|key| match table.path(&key.name) {
            // Only the editor finds a record that has such a name as a nested field.
            [name] if !name.contains('.') => leads.name(name),
            _ => None,
        });
        Some(Self {
            keys: keys.collect::<Option<_>>()?,
            completed: Vec::new(),
        })
    }

    /// Gives `take` the rows of the usual records of `text` from `start` on, and returns where the rest starts.
    /// `place` gives the words for a place in `text`, in a census and in a profile.
    pub fn run(
        &mut self,
        completer: Option<&Completer>,
        (text, mut start): (&[u8], usize),
        (maker, profiler, counter, account): (
            &mut RowMaker,
            &mut Profiler,
            &mut Counter,
            &mut Account,
        ),
        place: impl Fn(usize) -> [String; 2],
        mut take: impl FnMut(Row<'_>) -> io::Result<()>,
    ) -> Result<usize, Stop> {
        let end = find_not_utf8(&text[start..], false).map_or(text.len(), |at| start + at);
        let ending = match completer.map(Completer::ending) {
            Some(None) => return Ok(start),
            ending => ending.flatten(),
        };
        loop {
            let at = skip_space(text, start);
            let (rest, completed) = (&text[at..end], &mut self.completed);
            let found = match &ending {
                None => (profiler.parse_first(rest)).map(|it| (it, &rest[..it.bytes], it.bytes)),
                Some(ending) => complete(rest, ending, completed).and_then(|own_bytes| {
                    let record = &completed[..completed.len() - Pen::SLACK_BYTES];
                    let parsed = profiler
                        .parse_first(completed)
                        .filter(|it| it.bytes == record.len())?;
                    Some((parsed, record, own_bytes))
                }),
            };
            let Some((parsed, record, own_bytes)) = found else {
                return Ok(start);
            };
            let typer = profiler.typer();
            if !parsed.has_usual_names || parsed.may_have_escapes && json::has_half_pair(record) {
                return Ok(start);
            }
            let values = self.keys.iter().map(|&name| typer.member(name));
            let Some(key) = maker.key_of_tokens(record, values, counter) else {
                return Ok(start);
            };
            account.meet(|path| json::find(&rest[..own_bytes], path).is_some());
            counter.locate(|| place(at)[0].clone());
            if !parsed.is_held {
                (profiler.observe_last(|| place(at)[1].clone()))
                    .map_err(|what| Stop::fault(at, what))?;
            }
            take(Row {
                key,
                payload: profiler.typer().payload(record),
            })?;
            start = at + own_bytes;
        }
    }
}

/// Puts in `out` the first line of `text` with this `ending`, and returns its size. It must end with a brace.
fn complete(text: &[u8], ending: &[u8], out: &mut Vec<u8>) -> Option<usize> {
    let line = &text[..memchr::memchr(b'\n', text)?];
    let line = line.strip_suffix(b"\r").unwrap_or(line);
    out.clear();
    out.extend_from_slice(
        line.strip_suffix(b"}")
            .filter(|it| it.last() > Some(&b' '))?,
    );
    out.extend_from_slice(ending);
    out.extend_from_slice(&[0; Pen::SLACK_BYTES]);
    Some(line.len())
}
