//! Telling the separator and the header from the start of a file, and the names of the keys.

use skysort_core::table::{Dialect, KeyRequest, find_columns};

use super::header::{Candidate, line_starts};
use super::{Scanner, Syntax};
use crate::text::fault::{Stop, excerpt, list};
use crate::text::scanner::{Record, not_utf8_at};

/// How many of the records after a header are compared with it.
const COMPARED_RECORDS: usize = 20;

/// One way to read the start of a file.
struct Reading<'a> {
    syntax: Syntax,
    first: Candidate<'a>,
    names: Vec<String>,
    /// Whether the records after the first have as many fields.
    is_even: bool,
}

impl<'a> Reading<'a> {
    fn new(text: &'a [u8], start: usize, is_last: bool, syntax: Syntax) -> Option<Self> {
        let first = Candidate::at(text, start, is_last, syntax)?;
        let names: Vec<String> = first.names().collect();
        let after = |record: &Candidate<'a>| {
            let next = Some(record.next).filter(|&next| next < text.len())?;
            Candidate::at(text, next, is_last, syntax)
        };
        let is_even = std::iter::successors(after(&first), after)
            .filter(|record| !record.bytes.trim_ascii().is_empty())
            .take(COMPARED_RECORDS)
            .all(|record| record.names().count() == names.len());
        Some(Self {
            syntax,
            first,
            names,
            is_even,
        })
    }

    /// Higher is likelier. Almost any text is even when it is read as one column.
    fn likelihood(&self) -> impl Ord + use<> {
        (self.is_even && self.names.len() > 1, self.names.len())
    }

    fn has(&self, key: &KeyRequest) -> bool {
        !find_columns(&self.names, &key.name).is_empty()
    }

    /// Whether it is a title, which a spreadsheet has padded with empty fields.
    fn is_padded_title(&self) -> bool {
        self.names.len() > 2 && !self.first.resembles_row(self.names.len())
    }
}

/// The likeliest of `readings`, and the first of those.
fn likeliest<'r, 'a>(readings: impl Iterator<Item = &'r Reading<'a>>) -> Option<&'r Reading<'a>> {
    readings.min_by_key(|reading| std::cmp::Reverse(reading.likelihood()))
}

/// The one of `syntaxes` that the file which starts with `text` is written in, and its dialect.
/// Its header is the line that names all the `keys`. If they are numbers, it has none.
pub fn detect(
    text: &[u8],
    is_last: bool,
    syntaxes: &[Syntax],
    keys: &[KeyRequest],
) -> Result<(Syntax, Dialect), Stop> {
    let readings_at =
        |at| (syntaxes.iter()).filter_map(move |&s| Reading::new(text, at, is_last, s));
    let top = line_starts(text, 0).next().unwrap_or(0);
    let first_line = text[top..]
        .split(|&byte| byte == b'\n')
        .next()
        .unwrap_or(text);
    if first_line.trim_ascii().contains(&b'\r') {
        let what = "lines end with CR alone. Convert that to LF, for example with `tr '\\r' '\\n'`";
        return Err(Stop::fault(top, what));
    }

    let readings: Vec<Reading> = line_starts(text, 0).flat_map(readings_at).collect();
    let Some(usual) =
        likeliest(readings.iter().filter(|r| !r.is_padded_title())).or(readings.first())
    else {
        let what = format!("no record ends in the first {} bytes", text.len());
        return Err(Stop::fault(top, what));
    };
    let is_number = |key: &KeyRequest| {
        (key.name.parse()).is_ok_and(|number: usize| (1..=usual.names.len()).contains(&number))
    };
    if !keys.is_empty() && keys.iter().all(is_number) {
        let first = likeliest(readings.iter().filter(|r| r.first.start == top));
        let chosen = first
            .filter(|first| first.names.len() > 1 && first.is_even)
            .unwrap_or(usual);
        let names = (1..=chosen.names.len()).map(|number| number.to_string());
        return Ok(dialect(chosen.syntax, None, names.collect()));
    }

    // The first line that names the keys, under each syntax: a row further down may do so too.
    let first_naming = |&syntax: &Syntax| {
        let is_header = |r: &&Reading| r.syntax == syntax && keys.iter().all(|key| r.has(key));
        let mut headers = readings.iter().filter(is_header);
        let first = headers.clone().next();
        headers
            .find(|r| r.is_even && !r.is_padded_title())
            .or(first)
    };
    let Some(header) = likeliest(syntaxes.iter().filter_map(first_naming)) else {
        return Err(no_such_column(usual, keys));
    };
    let Candidate {
        start, bytes, next, ..
    } = header.first;
    let mut scanner = Scanner::new(header.syntax, &header.names, &[]);
    scanner.scan(&text[..next], start, true, &mut |_: Record<'_>| Ok(()))?;
    let is_row_above = |r: &&Reading| {
        r.syntax == header.syntax
            && r.first.start < start
            && r.first.resembles_row(header.names.len())
    };
    if let Some(above) = readings.iter().find(is_row_above) {
        let (above_header, header) = (excerpt(above.first.bytes), excerpt(bytes));
        let what = format!(
            "{above_header} looks like a row, but stands above the header {header}. Remove it"
        );
        return Err(Stop::fault(above.first.start, what));
    }
    let line = str::from_utf8(bytes)
        .map_err(|error| not_utf8_at(text, start, start + error.valid_up_to()))?;
    Ok(dialect(
        header.syntax,
        Some(line.to_owned()),
        header.names.clone(),
    ))
}

fn dialect(syntax: Syntax, header: Option<String>, names: Vec<String>) -> (Syntax, Dialect) {
    let separator = char::from(syntax.separator);
    (
        syntax,
        Dialect {
            separator,
            header,
            names,
        },
    )
}

fn no_such_column(reading: &Reading<'_>, keys: &[KeyRequest]) -> Stop {
    let missing = keys.iter().filter(|key| !reading.has(key));
    let missing: Vec<String> = missing.map(|key| key.name.clone()).collect();
    let advice = if !reading.syntax.quoting && reading.first.bytes.starts_with(b"\"") {
        "TSV has no quoting: if this file has, pass --format csv"
    } else {
        "If that is a row and there is no header, give --by the columns' numbers, from 1"
    };
    let (missing, names) = (list(&missing), list(&reading.names));
    let what = format!("no column is named {missing}. The header has {names}. {advice}");
    Stop::fault(reading.first.start, what)
}
