//! Telling whether a file may have values of its own in a column that its folder gives too.
//!
//! A row's own value wins over its folder, so a folder rules out only the rows that have none. A header or a footer shows
//! that of a whole file, which then need not be read. In JSON, any record may have the member.

use bytes::Bytes;
use skysort_core::table::{Format, Request, Table, is_same_name};

use crate::listing::job_of;
use crate::text::{Head, SEARCHED_LINES};
use crate::{Error, File, MAX_RECORD_BYTES, Sample, parquet};

/// Where a file may have a column itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnValues {
    /// Nowhere, or in a file so damaged that no reader can get a row from it.
    None,
    /// Among the columns of all its rows, as far as is known. Reading it may fail.
    InColumn,
    /// In any record.
    InRecords,
}

/// What the user has said of how the columns of text are named.
#[derive(Clone, Debug, Default)]
pub struct Naming {
    /// The names that a file may have though no header says so.
    names: Vec<String>,
    /// How many lines precede any title.
    skipped_lines: usize,
    separator: Option<char>,
}

impl Naming {
    /// How many of a file's first bytes are [looked at](Self::look) first.
    pub const FIRST_BYTES: u64 = 16 << 10;

    /// As `request` tells it.
    pub fn of_request(request: &Request) -> Self {
        Self {
            names: request.names.clone(),
            skipped_lines: request.skip_lines.map_or(0, |it| it.get() as usize),
            separator: request.separator.map(|it| char::from(it.0)),
        }
    }

    /// As the request for `table` has told it.
    pub(crate) fn of_table(table: &Table) -> Self {
        let dialect = table.input_dialect.as_deref().or(table.dialect.as_ref());
        let fields = table.folders.iter().filter(|it| it.is_field);
        Self {
            names: fields.map(|it| it.name.clone()).collect(),
            skipped_lines: table.skip_lines.map_or(0, |it| it.get() as usize),
            separator: dialect.map(|it| it.separator),
        }
    }

    /// Where the file that `sample` is of may have any of these `columns`, unless more of its start is needed to tell.
    pub fn look(&self, sample: &Sample, columns: &[String]) -> Option<OwnValues> {
        let in_column = |has| {
            Some(if has {
                OwnValues::InColumn
            } else {
                OwnValues::None
            })
        };
        let is_column = |own: &str| columns.iter().any(|it| is_same_name(it, own));
        if sample.is_parquet() {
            let names = parquet::column_names(sample);
            let has_footer = sample.tail.ends_with(b"PAR1") || sample.tail.ends_with(b"PARE");
            return in_column(
                names.is_empty() && has_footer || names.iter().any(|it| is_column(it)),
            );
        }
        let mut request = Request::default();
        request.edits.allows_cut_files = true;
        let Ok(head) = Head::new(sample, &sample.name, &request) else {
            return in_column(!Head::is_ruined(sample));
        };
        let count = self.skipped_lines.saturating_add(SEARCHED_LINES);
        let is_filled = |line: &&[u8]| !line.trim_ascii().is_empty();
        let lines = || head.text().split(|&it| it == b'\n').filter(is_filled);
        let opens_object = |line: &[u8]| line.trim_ascii_start().starts_with(b"{");
        if head.apparent_format() == Some(Format::Jsonl) || lines().take(count).any(opens_object) {
            return Some(OwnValues::InRecords);
        }
        // The columns of a result may be named only in its manifest.
        let has = job_of(&sample.name).is_some()
            || self.names.iter().any(|it| is_column(it))
            || (lines().take(count)).any(|line| columns.iter().any(|it| self.has_field(line, it)));
        if has || head.is_last || lines().nth(count).is_some() {
            return in_column(has);
        }
        match sample.head.len() as u64 {
            bytes
                if bytes == sample.file_bytes
                    && sample.is_compressed()
                    && head.text().len() < MAX_RECORD_BYTES =>
            {
                in_column(false)
            }
            bytes if bytes >= sample.file_bytes.min(MAX_RECORD_BYTES as u64) => in_column(true),
            _ => None,
        }
    }

    /// The same for `file`, of which it reads what it needs.
    pub(crate) fn look_into(
        &self,
        file: &dyn File,
        columns: &[String],
    ) -> Result<OwnValues, Error> {
        let (file_bytes, mut head_bytes) = (file.bytes(), Self::FIRST_BYTES);
        loop {
            let mut sample = Sample {
                name: file.name().to_owned(),
                file_bytes,
                head: file.read(0..file_bytes.min(head_bytes))?,
                tail: Bytes::new(),
            };
            while let wanted = sample.wanted_tail_bytes()
                && wanted > sample.tail.len() as u64
            {
                sample.tail = file.read(file_bytes - wanted..file_bytes)?;
            }
            match self.look(&sample, columns) {
                Some(found) => return Ok(found),
                None => head_bytes *= 8,
            }
        }
    }

    /// Whether `line` may have a field that is just `name`, whatever its separator and its quotes are.
    fn has_field(&self, line: &[u8], name: &str) -> bool {
        let is_edge = |it: Option<char>| {
            it.is_none_or(|it| {
                it.is_control()
                    || it.is_whitespace()
                    || ",;|\"#".contains(it)
                    || Some(it) == self.separator
            })
        };
        let plain = |text: &str| text.to_lowercase().replace(['\\', '"'], " ");
        let (line, name) = (plain(&String::from_utf8_lossy(line)), plain(name));
        // Quotes inside a name are escaped in several ways, so its first word stands for it.
        let word = name.split_whitespace().next().unwrap_or_default();
        // Where other characters divide the line, as in `key,event dt`, spaces only pad a field.
        let is_divided = line.contains([',', ';', '|', '\t'])
            && !line.trim_start().starts_with('#')
            && self.separator != Some(' ')
            && word == name;
        let pads = |it: char| is_divided && it == ' ';
        line.match_indices(word).any(|(at, _)| {
            is_edge(line[..at].trim_end_matches(pads).chars().next_back())
                && is_edge(
                    line[at + word.len()..]
                        .trim_start_matches(pads)
                        .chars()
                        .next(),
                )
        })
    }
}

/// Whether `text`, which is no sound record of JSON, may have been meant to have a member with one of these `names`.
pub(crate) fn mentions_member(text: &[u8], names: &[String]) -> bool {
    let text = String::from_utf8_lossy(text).to_lowercase();
    names
        .iter()
        .any(|name| text.contains(&format!("\"{}\"", name.to_lowercase())))
}
