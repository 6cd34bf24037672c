//! The header of a file, and where its rows begin.

use std::collections::HashMap;

use skysort_core::table::{Dialect, Table};

use super::{Field, Syntax, title};
use crate::text::fault::{Stop, excerpt};
use crate::text::lines::without_ending;
use crate::text::scanner::MAX_REST_BYTES;
use crate::text::source::BOM;
use crate::types::value;

/// How many lines that are not blank are searched for a header. Reports seldom put ten above it.
pub const SEARCHED_LINES: usize = 64;

/// A record near the start of a file. Nothing in it has been checked.
pub struct Candidate<'a> {
    /// Where it starts.
    pub start: usize,
    /// Its bytes, without the line ending.
    pub bytes: &'a [u8],
    /// Where the next one starts.
    pub next: usize,
    /// How it is read.
    pub syntax: Syntax,
}

impl<'a> Candidate<'a> {
    /// The record at `start` in `text`, if its end is there.
    pub fn at(text: &'a [u8], start: usize, is_last: bool, syntax: Syntax) -> Option<Self> {
        let length = syntax.find(b'\n', &text[start..]);
        let end = (length.map(|length| start + length)).or(is_last.then_some(text.len()))?;
        Some(Self {
            start,
            bytes: without_ending(&text[start..end]),
            next: text.len().min(end + 1),
            syntax,
        })
    }

    /// The records from there on.
    pub fn all(
        text: &'a [u8],
        start: usize,
        is_last: bool,
        syntax: Syntax,
    ) -> impl Iterator<Item = Self> {
        let at = move |start| Self::at(text, start, is_last, syntax).filter(|_| start < text.len());
        std::iter::successors(at(start), move |record| at(record.next))
    }

    /// How many fields it has.
    pub fn width(&self) -> usize {
        self.fields().count()
    }

    /// How many of them are not blank.
    pub fn filled_fields(&self) -> usize {
        self.fields()
            .filter(|field| !field.text.trim_ascii().is_empty())
            .count()
    }

    fn fields(&self) -> impl Iterator<Item = Field<'a>> {
        self.syntax.fields(self.bytes)
    }

    /// Its fields, without spaces around them, as names of columns.
    pub fn names(&self) -> impl Iterator<Item = String> {
        self.fields()
            .map(|field| String::from_utf8_lossy(field.text.trim_ascii()).into_owned())
    }
}

/// Refuses the header of `table` if a column, once its name has lost its spaces, would take the
/// name that a later one is written with.
pub fn check_trimmed_names(table: &Table) -> Result<(), String> {
    let header = table.dialect.as_ref().and_then(|it| it.header.as_ref());
    let Some((header, syntax)) = header.zip(Syntax::of(table)) else {
        return Ok(());
    };
    let mut firsts = HashMap::new();
    for (field, number) in syntax.fields(header.as_bytes()).zip(1..) {
        let written = String::from_utf8_lossy(&field.text).into_owned();
        let name = written.trim_ascii().to_owned();
        let is_bare = !name.is_empty() && name == written;
        let (first, spelling) = firsts.entry(name).or_insert((number, written.clone()));
        if is_bare && *spelling != written {
            return Err(format!(
                "columns {first} and {number} are named `{spelling}` and `{written}`. A name loses \
                 the spaces around it in Parquet, so the first would take the second's. Rename one, \
                 or sort without --to parquet"
            ));
        }
    }
    Ok(())
}

/// Whether `record` has the header's names, as it does in files that were joined, however they are
/// quoted or spelt in case. In a single column, it may as well be a value. So may bare numbers, if
/// the header has them in quotes.
#[inline]
pub fn repeats_header(table: &Table, record: &[u8]) -> bool {
    let Some((dialect, syntax)) = table.dialect.as_ref().zip(Syntax::of(table)) else {
        return false;
    };
    if dialect.header.is_none() || dialect.names.len() < 2 {
        return false;
    }
    let record = record.strip_prefix(BOM).unwrap_or(record);
    // Nearly every row is told from the header by its first letter or digit.
    let initial = |text: &[u8]| {
        let initial = text.iter().find(|&&byte| byte != b'"' && byte != b' ');
        initial
            .map(u8::to_ascii_lowercase)
            .filter(u8::is_ascii_alphanumeric)
    };
    let wanted = initial(dialect.names[0].as_bytes());
    (wanted.is_none() || initial(record) == wanted)
        && (syntax.fields(record).zip(&dialect.names)).all(|(field, name)| {
            field
                .text
                .trim_ascii()
                .eq_ignore_ascii_case(name.as_bytes())
        })
        && !is_row_of_numbers(dialect, syntax, record)
}

/// Refuses the `record` `at` this byte if it has the names of its file's `header` in another order, or most of them beside new
/// ones. It cannot be set aside, since the rows below it would have their columns swapped. Numbers, which pandas names columns
/// by, are a row in any other order.
#[inline]
pub fn check_order(
    header: Option<(Syntax, &[String])>,
    record: &[u8],
    at: usize,
) -> Result<(), Stop> {
    let Some((syntax, names)) = header else {
        return Ok(());
    };
    let record = record.strip_prefix(BOM).unwrap_or(record);
    // Nearly every row is told by its first field. A ranking has the names in any order, but after its own key.
    let first = Field::new(&record[..syntax.field_bytes(record)], syntax.quote);
    let is_first = |name: &String| {
        first
            .text
            .trim_ascii()
            .eq_ignore_ascii_case(name.as_bytes())
    };
    if !names.iter().any(is_first) || !is_reordered(syntax, names, record) {
        return Ok(());
    }
    Err(Stop::fault(
        at,
        format!(
            "{} is the header in another order, so the rows below it would have their columns swapped. Make a file of \
         its own from there on. If it is a row, pass --skip-lines 1 and name the columns with --names",
            excerpt(record)
        ),
    ))
}

/// Whether `record` is a header that has moved some of the `names`.
#[cold]
fn is_reordered(syntax: Syntax, names: &[String], record: &[u8]) -> bool {
    let fields = syntax.fields(record);
    let found = Vec::from_iter(fields.map(|it| it.text.trim_ascii().to_ascii_lowercase()));
    let wanted = Vec::from_iter(names.iter().map(|it| it.as_bytes().to_ascii_lowercase()));
    let is_word = |name: &Vec<u8>| !name.is_empty() && value::integer(name).is_none();
    let [found_in_order, wanted_in_order] = [&found, &wanted].map(|it| {
        let mut all = Vec::from_iter(it);
        all.sort();
        all
    });
    if found_in_order == wanted_in_order {
        return found != wanted && found.iter().any(is_word);
    }
    // A survey's export repeats each name that is ticked, but in its own place.
    let is_old = |name: &&Vec<u8>| wanted_in_order.binary_search(name).is_ok();
    let has_moved = (found.iter().zip(&wanted))
        .any(|(own, other)| own != other && is_old(&own) && is_word(own));
    // A year may name a column, and pandas leaves its index without a name.
    let may_be_name = |(at, own): (usize, &Vec<u8>)| {
        is_word(own) || is_old(&own) || wanted.get(at).is_some_and(|it| !is_word(it))
    };
    has_moved
        && found.iter().enumerate().all(may_be_name)
        && found_in_order.windows(2).all(|it| it[0] != it[1])
        && 2 * found.iter().filter(is_old).count() > wanted.len()
}

/// Whether `record` has only bare numbers, and the header of `dialect` starts with a quote.
#[cold]
fn is_row_of_numbers(dialect: &Dialect, syntax: Syntax, record: &[u8]) -> bool {
    let is_number = |field: Field<'_>| !field.is_quoted && value::integer(&field.text).is_some();
    (dialect.header.as_ref()).is_some_and(|header| header.starts_with('"'))
        && syntax.fields(record).all(is_number)
}

/// Where the first lines of `text` from `next` that are not blank start.
pub fn line_starts(text: &[u8], mut next: usize) -> impl Iterator<Item = usize> {
    let lines = text[next..]
        .split(|&byte| byte == b'\n')
        .filter_map(move |line| {
            let start = next;
            next += line.len() + 1;
            (!line.trim_ascii().is_empty()).then_some(start)
        });
    lines.take(SEARCHED_LINES)
}

/// What stands above the rows of a file.
pub struct Top {
    /// Where the title ends.
    pub title_end: usize,
    /// Where the rows begin.
    pub rows_start: usize,
}

/// The top of `text`, whose first line is at `start`, or nothing if more is needed to tell. A line
/// is taken for a title only if it cannot be a row.
pub fn top(
    text: &[u8],
    start: usize,
    is_last: bool,
    syntax: Syntax,
    dialect: &Dialect,
) -> Result<Option<Top>, Stop> {
    let may_go_on = !is_last && text.len() <= MAX_REST_BYTES;
    let without_header = |at| Top {
        title_end: at,
        rows_start: at,
    };
    let Some(header) = &dialect.header else {
        let end = match dialect.names.len() {
            1 => Some(start),
            _ => title::comments_end(text, start, !may_go_on, syntax),
        };
        return Ok(end.map(without_header));
    };
    let is_header = |record: &Candidate<'_>| {
        record.bytes == header.as_bytes() || record.names().eq(dialect.names.iter().cloned())
    };
    let mut other = None;
    for at in line_starts(text, start) {
        if let Some(record) = Candidate::at(text, at, is_last, syntax)
            && is_header(&record)
        {
            title::check(text, start, &record)?;
            return Ok(Some(Top {
                title_end: at,
                rows_start: record.next,
            }));
        }
        if title::resembles_row(text, at, is_last, syntax, dialect.names.len()) {
            other = Some(at);
            break;
        }
    }
    if other.is_none() && may_go_on {
        return Ok(None);
    }
    match other.or(line_starts(text, start).next()) {
        Some(start) => Err(Stop::fault(start, differs(&text[start..], header))),
        None if is_last => Ok(Some(without_header(text.len()))),
        None => Err(Stop::fault(
            0,
            "the file starts with megabytes of blank lines",
        )),
    }
}

/// Where the rows begin in `text`, as its [`top`] says.
pub fn skip(
    text: &[u8],
    start: usize,
    is_last: bool,
    syntax: Syntax,
    dialect: &Dialect,
) -> Result<Option<usize>, Stop> {
    Ok(top(text, start, is_last, syntax, dialect)?.map(|top| top.rows_start))
}

/// Shows the line that `text` starts with beside the `header` that it should be.
fn differs(text: &[u8], header: &str) -> String {
    /// How much of the two is shown before the first difference.
    const CONTEXT_BYTES: usize = 80;
    let same = text
        .iter()
        .zip(header.bytes())
        .take_while(|(a, b)| **a == *b);
    let from = header.floor_char_boundary(same.count().saturating_sub(CONTEXT_BYTES));
    let more = if from > 0 { "..." } else { "" };
    let (found, wanted) = (excerpt(&text[from..]), excerpt(&header.as_bytes()[from..]));
    format!(
        "the header differs from that of the first file. Make them the same, or leave this file \
         out\n  this file:  {more}{found}\n  first file: {more}{wanted}"
    )
}
