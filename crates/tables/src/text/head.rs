//! The text that a sampled file starts with.

use std::borrow::Cow;

use bytes::Bytes;
use skysort_core::table::{Compression, Format, Request, Table};

use super::csv::header::line_starts;
use super::csv::{directive, title};
use super::decoder::{after_bom, has_no_title, rows_start};
use super::fault::{Stop, count_lines};
use super::folders::own_table;
use super::lines;
use super::scanner::{Scanner, Visit};
use super::source::{self, StoredText};
use crate::listing::job_of;
use crate::{Error, MAX_RECORD_BYTES, Sample};

/// How much text is looked at: enough for a header and the longest record.
const TEXT_BYTES: usize = MAX_RECORD_BYTES / 4 * 5;
/// What a sample's decompressor may ask for. It touches no more of its window than it has text.
const MEMORY_BYTES: u64 = u64::MAX;

/// The first text of a file, after any lines that the user leaves out.
pub struct Head<'a> {
    sample: &'a Sample,
    /// The file's [path](crate::File::path).
    pub path: &'a str,
    text: Bytes,
    /// The same, with the lines that are left out.
    unskipped: Bytes,
    /// How many lines are left out.
    lines_before: u64,
    /// Whether that is all of it.
    pub is_last: bool,
    /// How many bytes of text a stored byte gave.
    pub ratio: f64,
}

impl<'a> Head<'a> {
    pub fn new(sample: &'a Sample, path: &'a str, request: &Request) -> Result<Self, Error> {
        let is_whole = sample.head.len() as u64 == sample.file_bytes;
        let (text, is_last, ratio) = if source::compression(&sample.head) == Compression::None {
            let text = sample.head.slice(..sample.head.len().min(TEXT_BYTES));
            (text, is_whole && sample.head.len() <= TEXT_BYTES, 1.0)
        } else {
            let mut stored = &sample.head[..];
            let (mut text, mut filled) = (vec![0; TEXT_BYTES], 0);
            let has_ended =
                StoredText::open(&mut stored, MEMORY_BYTES)?.fill(&mut text, &mut filled);
            let has_ended = match has_ended {
                Ok(has_ended) => has_ended && is_whole,
                Err(_) if !is_whole && stored.is_empty() => false,
                Err(Stop::Cut { .. }) if request.edits.allows_cut_files => false,
                Err(stop) => return Err(stop.in_file(&sample.name, 0, &text)),
            };
            text.truncate(filled);
            let ratio = filled as f64 / (sample.head.len() - stored.len()) as f64;
            (text.into(), has_ended, ratio)
        };
        if let Some(what) = source::refusal(&text).or_else(|| source::foreign(path, &text)) {
            return Err(Error::Input(format!("{}: {what}", sample.name)));
        }
        let skip_lines = request.skip_lines.filter(|_| job_of(path).is_none());
        let skipped = lines::skipped_end(skip_lines, &text, is_last)
            .map_err(|stop| stop.in_file(&sample.name, 0, &text))?
            .unwrap_or(text.len());
        Ok(Self {
            sample,
            path,
            lines_before: count_lines(&text[..skipped]),
            text: text.slice(skipped..),
            unskipped: text,
            is_last,
            ratio,
        })
    }

    /// Whether the file of `sample` is compressed, and so damaged that it gives no text.
    pub fn is_ruined(sample: &Sample) -> bool {
        let (mut stored, mut filled) = (&sample.head[..], 0);
        sample.is_compressed()
            && StoredText::open(&mut stored, MEMORY_BYTES)
                .is_ok_and(|mut it| it.fill(&mut [0], &mut filled).is_err())
    }

    pub fn name(&self) -> &str {
        &self.sample.name
    }

    pub fn file_bytes(&self) -> u64 {
        self.sample.file_bytes
    }

    pub fn compression(&self) -> Compression {
        source::compression(&self.sample.head)
    }

    /// The text, after any byte order mark.
    pub fn text(&self) -> &[u8] {
        &self.text[after_bom(&self.text)..]
    }

    /// The text in which a [scan](Self::scan) counts its bytes.
    pub fn whole_text(&self) -> &[u8] {
        &self.text
    }

    /// The names in its `#Fields` line, even if that is left out.
    pub fn directive(&self) -> Option<Vec<String>> {
        let skipped = self.unskipped.len() - self.text.len();
        let left_out = line_starts(&self.unskipped[..skipped], 0);
        let mut starts = left_out
            .chain([skipped])
            .filter(|_| job_of(self.path).is_none());
        starts.find_map(|at| directive::first(&self.unskipped[at..]))
    }

    /// The number of the line that has the byte `at` in the [whole text](Self::whole_text).
    pub fn line(&self, at: usize) -> u64 {
        self.lines_before + count_lines(&self.text[..at]) + 1
    }

    pub fn is_blank(&self) -> bool {
        self.text().trim_ascii_start().is_empty()
    }

    /// The format that the file's name ends in, before that of its compression.
    pub fn named_format(&self) -> Option<Format> {
        let mut extensions = self.name().rsplit('.');
        let extension = extensions.find(|extension| extension.parse::<Compression>().is_err())?;
        let format = extension.parse().ok();
        format.filter(|format| matches!(format, Format::Csv | Format::Tsv | Format::Jsonl))
    }

    /// JSON Lines if the text or the name suggests that, or else CSV. Blank text has none.
    pub fn apparent_format(&self) -> Option<Format> {
        let mut marks = self
            .text()
            .iter()
            .filter(|byte| !byte.is_ascii_whitespace());
        match (marks.next()?, marks.next(), self.named_format()) {
            (b'{', Some(b'"' | b'}'), _) | (b'[', Some(b'{'), _) => Some(Format::Jsonl),
            (_, _, Some(Format::Jsonl)) => Some(Format::Jsonl),
            _ => Some(Format::Csv),
        }
    }

    /// Refuses text whose lines end with CR alone, since it would be read as one line.
    pub fn check_line_endings(&self) -> Result<(), Error> {
        if job_of(self.path).is_none() && lines::end_with_returns(self.text()) {
            return Err(self.locate(Stop::lone_return(0)));
        }
        Ok(())
    }

    /// The [table of its records](own_table) as they stand.
    pub fn own_table<'t>(&self, table: &'t Table) -> Cow<'t, Table> {
        own_table(table, self.path, &self.text, self.is_last)
    }

    /// A note on each line that `table` leaves out as its title.
    pub fn title_notes(&self, table: &Table) -> Vec<String> {
        match has_no_title(table, self.path) {
            true => Vec::new(),
            false => title::notes(&self.own_table(table), &self.text, self.is_last),
        }
    }

    /// Visits its whole records as those of `table`, and returns where the last one ends.
    pub fn scan(&self, table: &Table, visit: impl Visit) -> Result<usize, Error> {
        let own = self.own_table(table);
        let scanned = match rows_start(&own, self.path, &self.text, self.is_last) {
            Ok(Some(start)) => Scanner::of_sample(table, &own, self.path)
                .and_then(|mut scanner| scanner.scan(&self.text, start, self.is_last, visit)),
            other => other.map(|_| 0),
        };
        scanned.map_err(|stop| self.locate(stop))
    }

    /// The file and the line of the record that a [scan](Self::scan) found `at` this byte.
    pub fn place(&self, at: usize) -> String {
        format!("{}, line {}", self.name(), self.line(at))
    }

    /// The error for what stopped a [scan](Self::scan).
    pub fn locate(&self, stop: Stop) -> Error {
        stop.in_file(self.name(), self.lines_before, &self.text)
    }

    /// The error for what stopped a reader of its [`text`](Self::text).
    pub fn locate_in_text(&self, stop: Stop) -> Error {
        stop.in_file(self.name(), self.lines_before, self.text())
    }
}
