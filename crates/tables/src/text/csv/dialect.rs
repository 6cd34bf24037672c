//! Telling the separator and the header from the start of a file, and the names of the keys.

use std::cmp::Reverse;

use skysort_core::table::{Dialect, KeyRequest, Quote, Separator, find_columns};

use super::header::{Candidate, line_starts};
use super::{Scanner, Syntax, directive, first_line, title};
use crate::text::fault::{Stop, list};
use crate::text::scanner::{Record, not_utf8_at};

/// How many of the records after a header are compared with it.
const COMPARED_RECORDS: usize = 20;

/// The start of a file, which is written in one of several syntaxes.
pub struct Detector<'a> {
    /// Its text.
    pub text: &'a [u8],
    /// Whether that is all of it.
    pub is_last: bool,
    /// The syntaxes. Of those that fit equally well, the first is taken.
    pub syntaxes: &'a [Syntax],
    /// Whether it has a header, if the user says.
    pub header: Option<bool>,
}

impl<'a> Detector<'a> {
    /// The file's syntax and dialect. Its header is the line that names all the `keys`. If they are
    /// the numbers of columns, it has none.
    pub fn detect(&self, keys: &[KeyRequest]) -> Result<(Syntax, Dialect), Stop> {
        let numbers = keys
            .iter()
            .map(|key| key.name.parse().ok().filter(|&it| it > 0));
        let last = match self.header {
            None => (numbers.collect::<Option<Vec<usize>>>()).and_then(|all| all.into_iter().max()),
            Some(false) => numbers.flatten().max().or(Some(1)),
            Some(true) => None,
        };
        if let Some(last) = last
            && let Some(row) = self.first_row(last)?
        {
            if self.header.is_none() {
                first_line::check_row(&row, self.records_after(&row), keys)?;
            }
            let names = (1..=row.width()).map(|number| number.to_string());
            return Ok(dialect(row.syntax, None, names.collect()));
        }
        let headers = || (self.syntaxes.iter()).filter_map(|&syntax| self.header(syntax, keys));
        let header = match self.header {
            Some(false) => None,
            // With no name to look for, a row could pass for a header with another separator.
            _ if keys.is_empty() => {
                let even = || headers().filter(|header| self.starts_columns(header));
                let start = even().map(|header| header.start).min();
                let earliest = even().filter(|header| Some(header.start) == start);
                self.only(earliest)?.or_else(|| self.likeliest(headers()))
            }
            _ => self.likeliest(headers()),
        };
        let header = header.ok_or_else(|| self.no_such_column(keys))?;
        if keys.is_empty() && self.header.is_none() {
            first_line::check_header(&header)?;
        }
        let names: Vec<String> = header.names().collect();
        let line = self.check(&header, &names)?;
        Ok(dialect(header.syntax, Some(line.to_owned()), names))
    }

    /// The records that start on the first lines.
    fn candidates(&self, syntax: Syntax) -> impl Iterator<Item = Candidate<'a>> {
        line_starts(self.text, 0)
            .filter_map(move |at| Candidate::at(self.text, at, self.is_last, syntax))
    }

    /// The records after `first`, other than blank ones and directives.
    fn records_after(&self, first: &Candidate<'a>) -> impl Iterator<Item = Candidate<'a>> {
        let after = |record: &Candidate<'a>| {
            let next = Some(record.next).filter(|&next| next < self.text.len())?;
            Candidate::at(self.text, next, self.is_last, record.syntax)
        };
        std::iter::successors(after(first), after).filter(|record| {
            !record.bytes.trim_ascii().is_empty() && !directive::is_one(record.bytes)
        })
    }

    /// Whether the records after `first` have as many fields as it has.
    fn is_even(&self, first: &Candidate<'a>) -> bool {
        let width = first.width();
        (self.records_after(first).take(COMPARED_RECORDS)).all(|record| record.width() == width)
    }

    /// Whether `first` starts a table. Almost any text is even when it is read as one column.
    fn starts_columns(&self, first: &Candidate<'a>) -> bool {
        first.width() > 1 && self.is_even(first)
    }

    fn likeliest(&self, records: impl Iterator<Item = Candidate<'a>>) -> Option<Candidate<'a>> {
        records.min_by_key(|record| Reverse((self.starts_columns(record), record.width())))
    }

    /// The first record in `syntax`, after any comments if it has several fields.
    fn first_record(&self, syntax: Syntax) -> Option<Candidate<'a>> {
        let start = title::comments_end(self.text, 0, true, syntax)?;
        let record = self.candidates(syntax).find(|record| record.start >= start);
        (record.filter(|record| record.width() > 1)).or_else(|| self.candidates(syntax).next())
    }

    /// The first record, if it can be a row of at least `width` fields.
    fn first_row(&self, width: usize) -> Result<Option<Candidate<'a>>, Stop> {
        let rows = || {
            let rows = self
                .syntaxes
                .iter()
                .filter_map(|&syntax| self.first_record(syntax));
            rows.filter(|row| row.width() >= width)
        };
        let even = rows().filter(|row| self.starts_columns(row));
        let Some(row) = self.only(even)?.or_else(|| self.likeliest(rows())) else {
            return Ok(None);
        };
        // A faulty line must not rule out the separator that the others have.
        let is_rival = |syntax: &&Syntax| {
            syntax.separator != row.syntax.separator
                && self
                    .usual_width(**syntax)
                    .is_some_and(|it| it >= width.max(2))
        };
        match self.syntaxes.iter().find(is_rival) {
            Some(rival) if !self.is_sure(row.syntax) => Err(either(&row, *rival)),
            _ => Ok(Some(row)),
        }
    }

    /// How many fields the first records have in `syntax`, if all but a few agree.
    fn usual_width(&self, syntax: Syntax) -> Option<usize> {
        let first = self.first_record(syntax)?;
        let others = self.records_after(&first).take(COMPARED_RECORDS);
        let mut widths: Vec<_> = others.map(|it| it.width()).chain([first.width()]).collect();
        widths.sort_unstable();
        let usual = widths[widths.len() / 2];
        let odd = widths.iter().filter(|&&width| width != usual).count();
        (widths.len() > 2 && odd <= widths.len().div_ceil(10)).then_some(usual)
    }

    /// Whether the separator of `syntax` wins over any other that fits. Tabs come first only if the
    /// file is said to be TSV.
    fn is_sure(&self, Syntax { separator, .. }: Syntax) -> bool {
        is_made_to_separate(separator) || separator == b'\t' && self.syntaxes[0].separator == b'\t'
    }

    /// The first of the `even` readings of one line, unless another divides it otherwise and is as
    /// likely.
    fn only(
        &self,
        mut even: impl Iterator<Item = Candidate<'a>>,
    ) -> Result<Option<Candidate<'a>>, Stop> {
        let Some(first) = even.next() else {
            return Ok(None);
        };
        for record in even {
            if record.syntax.separator != first.syntax.separator {
                if !self.is_sure(first.syntax) {
                    return Err(either(&first, record.syntax));
                }
            } else if record.width() != first.width() {
                let what = format!(
                    "a row has {} fields if they may be in quotes, and {} if quotes are part of its \
                     values. Pass --quote standard for the first, or --quote none for the second",
                    record.width(),
                    first.width()
                );
                return Err(Stop::fault(first.start, what));
            }
        }
        Ok(Some(first))
    }

    /// The record that names all the `keys` in `syntax`. A title or a row may do so too.
    fn header(&self, syntax: Syntax, keys: &[KeyRequest]) -> Option<Candidate<'a>> {
        let headers = || {
            self.candidates(syntax)
                .filter(|record| missing(record, keys).is_empty() && !self.shows_quoting(record))
        };
        // Nothing shows that a last line is even, so it does not win over a wider one.
        let is_shown = |record: &Candidate<'a>| {
            self.records_after(record).next().is_some()
                || headers().all(|it| it.width() <= record.width())
        };
        let sound = headers()
            .find(|record| !is_padded_title(record) && self.is_even(record) && is_shown(record));
        sound.or_else(|| headers().next())
    }

    /// Whether `header` is read without quoting, though it has a name in quotes and could be read
    /// with it. A database's names have none. The first name may begin on a line above.
    fn shows_quoting(&self, header: &Candidate<'a>) -> bool {
        let quoted = Syntax {
            quote: Quote::Standard,
            ..header.syntax
        };
        let is_sound = |bytes: &[u8]| {
            let names = vec![String::new(); header.width()];
            let visit = &mut |_: Record<'_>| Ok(());
            (Scanner::new(quoted, &names, &[]).scan(bytes, 0, true, visit)).is_ok()
        };
        let ends_alike = |record: &Candidate<'a>| record.next == header.next;
        !header.syntax.has_quotes()
            && self.syntaxes.contains(&quoted)
            && header.bytes.contains(&b'"')
            && (self.candidates(quoted).filter(ends_alike)).any(|record| is_sound(record.bytes))
    }

    /// The line of `header`, which has these `names`, if it is well formed and above all rows.
    fn check(&self, header: &Candidate<'a>, names: &[String]) -> Result<&'a str, Stop> {
        let (text, start) = (self.text, header.start);
        if header.syntax.find(b'\r', header.bytes).is_some() {
            return Err(Stop::lone_return(start));
        }
        let mut scanner = Scanner::new(header.syntax, names, &[]);
        scanner.scan(&text[..header.next], start, true, &mut |_: Record<'_>| {
            Ok(())
        })?;
        title::check(text, 0, header)?;
        str::from_utf8(header.bytes)
            .map_err(|error| not_utf8_at(text, start, start + error.valid_up_to()))
    }

    fn no_such_column(&self, keys: &[KeyRequest]) -> Stop {
        let records = self
            .syntaxes
            .iter()
            .flat_map(|&syntax| self.candidates(syntax));
        let rank = |record: &Candidate<'a>| {
            let width = record.width();
            (
                !self.starts_columns(record),
                width == 1,
                record.start,
                Reverse(width),
            )
        };
        let Some(header) = records
            .filter(|record| !is_padded_title(record))
            .min_by_key(rank)
        else {
            return Stop::fault(
                0,
                format!("the first {} bytes have no header", self.text.len()),
            );
        };
        let advice = if !header.syntax.has_quotes() && header.bytes.starts_with(b"\"") {
            "If fields may be in quotes, pass --quote standard"
        } else if self.header == Some(true) {
            "Give --by the names in it, or if it is divided wrongly, pass --separator"
        } else if keys.iter().all(|key| key.name.parse::<usize>().is_ok()) {
            "Without a header, the first line must be a row, and columns count from 1. If it is \
             divided wrongly, pass --separator"
        } else if header.width() == 1 {
            "If that is several columns, pass --separator. If it is a row, give --by 1"
        } else {
            "If that is a row and there is no header, give --by the columns' numbers, from 1"
        };
        let names: Vec<String> = header.names().collect();
        let (missing, names) = (list(&missing(&header, keys)), list(&names));
        let what = format!("no column is named {missing}. The header has {names}. {advice}");
        Stop::fault(header.start, what)
    }
}

/// Whether `byte` is Hive's separator of fields, or one of ASCII's own. Hive's next ones divide the
/// members of a field.
pub fn is_made_to_separate(byte: u8) -> bool {
    matches!(byte, 0x01 | 0x1c..=0x1f)
}

/// The fault of a `record` that could also be in the `other` syntax.
fn either(record: &Candidate<'_>, other: Syntax) -> Stop {
    let [one, other] = [record.syntax, other].map(|syntax| Separator(syntax.separator));
    let what = format!(
        "either `{one}` or `{other}` could be the separator. Pass --separator '{one}' or \
         --separator '{other}'"
    );
    Stop::fault(record.start, what)
}

/// The names of those `keys` that `header` lacks.
fn missing(header: &Candidate<'_>, keys: &[KeyRequest]) -> Vec<String> {
    let names: Vec<String> = header.names().collect();
    let missing = keys
        .iter()
        .filter(|key| find_columns(&names, &key.name).is_empty());
    missing.map(|key| key.name.clone()).collect()
}

/// Whether `record` is a title, which a spreadsheet has padded with empty fields.
fn is_padded_title(record: &Candidate<'_>) -> bool {
    record.width() > 2 && record.filled_fields() < 2
}

fn dialect(syntax: Syntax, header: Option<String>, names: Vec<String>) -> (Syntax, Dialect) {
    let separator = char::from(syntax.separator);
    (
        syntax,
        Dialect {
            separator,
            header,
            names,
            ..Dialect::default()
        },
    )
}
