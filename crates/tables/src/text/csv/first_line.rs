//! Noticing that the first line is not what the keys make of it: a row if they are numbers, and
//! otherwise a header.

use skysort_core::table::{KeyRequest, KeyType, Table};

use super::header::{Candidate, line_starts, skip};
use super::naming::{self, Values};
use super::{Syntax, second_line};
use crate::Error;
use crate::listing::job_of;
use crate::text::fault::{Stop, excerpt};
use crate::text::folders::{top, widths};
use crate::text::head::Head;
use crate::text::scanner::Record;
use crate::types::{Types, lookalike};

/// How many rows show that a column has only numbers or timestamps.
pub const COMPARED_RECORDS: usize = 1000;

const NAME_COLUMNS: &str = "If it is, name the columns in --by rather than number them, or under --names pass --skip-lines 1. \
     If it is a row, pass --no-header";

/// Refuses to take `first` for a row if it looks like a header of the records `below`, or like one
/// that names the `keys`.
pub fn check_row<'a>(
    first: &Candidate<'a>,
    below: impl Iterator<Item = Candidate<'a>>,
    keys: &[KeyRequest],
) -> Result<(), Stop> {
    let names: Vec<String> = first.names().collect();
    let mut is_typed = vec![None; names.len()];
    for record in below.take(COMPARED_RECORDS) {
        note_types(&mut is_typed, record.names());
    }
    let of_keys = (keys.iter()).filter_map(|key| key.name.parse::<usize>().ok()?.checked_sub(1));
    let label = (of_keys.chain(0..names.len()))
        .find(|&at| is_typed[at] == Some(true) && is_word(&names[at]));
    let what = match label {
        _ if keys.iter().all(|key| names.contains(&key.name))
            && (label.is_some() || numbers_columns(&names)) =>
        {
            format!(
                "{} may be a header that names columns by numbers, or a row. Pass --header or \
                 --no-header",
                excerpt(first.bytes)
            )
        }
        Some(at) => like_header(at, &names[at]),
        None => return Ok(()),
    };
    Err(Stop::fault(first.start, what))
}

/// Refuses to take `first` for a header, though no key is in it, if it has values.
pub fn check_header(first: &Candidate<'_>) -> Result<(), Stop> {
    if !first.names().any(|name| has_type(&name)) {
        return Ok(());
    }
    let shown = excerpt(first.bytes);
    let what = format!("{shown} may be a header or a row. Pass --header or --no-header");
    Err(Stop::fault(first.start, what))
}

/// Refuses the header that `table` finds in `head` if it looks like a row that has the name of a key as a value, or if
/// the next line [looks like more of it](second_line).
pub fn check_top(table: &Table, head: &Head<'_>) -> Result<(), Error> {
    let text = head.whole_text();
    let Ok(Some((own, start))) = top(table, head.path, text, head.is_last) else {
        return Ok(());
    };
    if let Some((dialect, syntax)) = own.dialect.as_ref().zip(Syntax::of(&own))
        && let Some(header) = &dialect.header
        && table.doubts_header()
        && job_of(head.path).is_none()
        && is_like_rows(
            &dialect.names,
            Candidate::all(text, start, head.is_last, syntax),
        )
    {
        return Err(Error::Input(format!(
            "{}: {} has the name of a key, but looks like the rows below it. If it is the header, pass --header. If \
             it is a row, name the columns with --names",
            head.name(),
            excerpt(header.as_bytes())
        )));
    }
    second_line::check(
        table,
        (head.path, &own),
        (text, start, head.is_last),
        (head.line(0) - 1, 0),
    )
    .map_err(|stop| head.locate(stop))
}

/// Whether `names` have no word above a column of figures in these `rows`, and have such figures themselves where
/// no table would name its columns so. A pivot's numbers stand side by side or last, or are years.
fn is_like_rows<'a>(names: &[String], rows: impl Iterator<Item = Candidate<'a>>) -> bool {
    if !names.iter().any(|it| has_type(it)) {
        return false;
    }
    let mut columns = vec![None; names.len()];
    for row in rows.take(COMPARED_RECORDS) {
        for (types, value) in columns.iter_mut().zip(row.names()) {
            if !lookalike::is_placeholder(value.as_bytes()) {
                *types = Some(types.unwrap_or(Types::OF_KEY).fitting(value.as_bytes()));
            }
        }
    }
    let below = |at: usize| columns[at].map_or(KeyType::Text, Types::key_type);
    let figures = Vec::from_iter((0..names.len()).filter(|&at| below(at) != KeyType::Text));
    let is_like = |&at: &usize| Types::OF_KEY.fitting(names[at].as_bytes()).key_type() == below(at);
    if figures.is_empty()
        || !figures
            .iter()
            .all(|at| has_type(&names[*at]) && is_like(at))
    {
        return false;
    }
    let is_last = |at: usize| names[at + 1..].iter().all(String::is_empty);
    let has_neighbour =
        |at: usize| (0..names.len()).any(|it| it.abs_diff(at) == 1 && has_type(&names[it]));
    let is_name = |&at: &usize| {
        below(at) == KeyType::Number
            && (has_neighbour(at) || is_last(at) || names[at] == "0" || is_year(&names[at]))
    };
    !figures.iter().all(is_name)
}

fn is_year(value: &str) -> bool {
    value
        .parse()
        .is_ok_and(|it: u16| (1900..2100).contains(&it))
}

/// Refuses `table`, which is guessed to have no header, if one of its `heads` seems to have one.
/// Otherwise notes what the start of each other file is [checked](check_start) by.
pub fn check_files<'a>(table: &mut Table, heads: &'a [Head<'a>]) -> Result<(), Error> {
    check_shared_line(table, heads)?;
    let Some(syntax) = Syntax::of(table) else {
        return Ok(());
    };
    let width = *widths(table).start();
    let (mut starts, mut rows) = (Vec::new(), Vec::new());
    for head in heads {
        let mut count = 0;
        let visit = |record: Record<'_>| {
            if count == 0 && job_of(head.path).is_none() {
                starts.push((head, record.start(), record.bytes().to_vec()));
            } else if count <= COMPARED_RECORDS {
                rows.push(record.bytes().to_vec());
            }
            count += 1;
            Ok(())
        };
        // A fault is reported when the keys are read.
        head.scan(table, visit).ok();
    }
    let mut columns = vec![None; width];
    for row in &rows {
        note_types(&mut columns, values(syntax, row));
    }
    // Where no row below says anything, as in files of one row, the first lines speak for each other.
    for (.., record) in &starts {
        for (is_typed, value) in columns.iter_mut().zip(values(syntax, record)) {
            *is_typed = is_typed.or(has_type(&value).then_some(true));
        }
    }
    table.doubts.typed_columns = (0..width).filter(|&at| columns[at] == Some(true)).collect();
    table.doubts.only_text = table.doubts.typed_columns.is_empty();
    starts.into_iter().try_for_each(|(head, start, record)| {
        check_start(table, &record)
            .and_then(|()| check_names(syntax, width, &record, &rows))
            .map_err(|what| head.locate(Stop::fault(start, what)))
    })
}

/// Refuses the `first` record of a file if its `width` fields look like the names of these `rows`.
fn check_names(syntax: Syntax, width: usize, first: &[u8], rows: &[Vec<u8>]) -> Result<(), String> {
    let fields: Vec<_> = values(syntax, first).take(width).collect();
    if !naming::may_be_names(&fields) {
        return Ok(());
    }
    let mut columns = vec![Values::default(); width];
    for row in rows {
        (columns.iter_mut().zip(values(syntax, row))).for_each(|(column, value)| column.add(value));
    }
    match naming::are_names_of(&fields, &columns) {
        true => Err(like_names(&first[..syntax.fields_bytes(first, width)])),
        false => Ok(()),
    }
}

/// Refuses the first `record` of a file if it has words, and no values, in the columns in which the
/// rows of `table` have numbers or timestamps. Years, and numbers that count its columns, may be names.
/// If there are no such columns, it must not be made of the usual names of columns.
pub fn check_start(table: &Table, record: &[u8]) -> Result<(), String> {
    let (columns, only_text) = (&table.doubts.typed_columns, table.doubts.only_text);
    let Some(syntax) = Syntax::of(table).filter(|_| only_text || !columns.is_empty()) else {
        return Ok(());
    };
    let own = &record[..syntax.fields_bytes(record, *widths(table).start())];
    let all: Vec<_> = values(syntax, own).collect();
    if only_text && naming::are_usual_names(&all) {
        return Err(like_names(own));
    }
    let is_value = |value: &str| has_type(value) && !is_year(value) && !numbers_columns(&all);
    let fields = all.iter().enumerate();
    let fields: Vec<_> = fields.filter(|(at, _)| columns.contains(at)).collect();
    match fields.iter().find(|(_, value)| is_word(value)) {
        Some((at, word)) if !fields.iter().any(|(_, value)| is_value(value)) => {
            Err(like_header(*at, word))
        }
        _ => Ok(()),
    }
}

fn like_names(line: &[u8]) -> String {
    format!("{} looks like a header. {NAME_COLUMNS}", excerpt(line))
}

fn like_header(column: usize, word: &str) -> String {
    let (number, word) = (column + 1, excerpt(word.as_bytes()));
    format!("`{number}` is {word}, which looks like a header. {NAME_COLUMNS}")
}

fn values(syntax: Syntax, record: &[u8]) -> impl Iterator<Item = String> {
    (syntax.fields(record)).map(|it| String::from_utf8_lossy(it.text.trim_ascii()).into_owned())
}

/// Adds the `values` of a row to `columns`, each of which says whether all its values have a type.
pub fn note_types(columns: &mut [Option<bool>], values: impl Iterator<Item = String>) {
    for (is_typed, value) in columns.iter_mut().zip(values) {
        if !lookalike::is_placeholder(value.as_bytes()) {
            *is_typed = Some(is_typed.unwrap_or(true) && has_type(&value));
        }
    }
}

/// Refuses `table` if those of its `heads` that are no parts are different files that all start with
/// one line of words.
fn check_shared_line<'a>(table: &Table, heads: &'a [Head<'a>]) -> Result<(), Error> {
    let first = |head: &'a Head<'a>| {
        let (syntax, dialect) = Syntax::of(table).zip(table.dialect.as_ref())?;
        let start = skip(head.text(), 0, head.is_last, syntax, dialect).ok()??;
        Candidate::at(head.text(), start, head.is_last, syntax)
    };
    let mut heads = (heads.iter()).filter(|head| !head.is_blank() && job_of(head.path).is_none());
    let Some((head, line)) = heads.next().and_then(|head| Some((head, first(head)?))) else {
        return Ok(());
    };
    if line.width() > 1
        && line.names().all(|name| is_word(&name))
        && heads.clone().any(|other| other.text() != head.text())
        && heads.all(|other| first(other).is_some_and(|it| it.bytes == line.bytes))
    {
        let shown = excerpt(line.bytes);
        let what = format!("{shown} starts every file, and looks like a header. {NAME_COLUMNS}");
        return Err(head.locate_in_text(Stop::fault(line.start, what)));
    }
    Ok(())
}

/// Whether a header of one column could be any line of `heads`: no other file starts with it, and
/// no number or timestamp follows it.
pub fn may_be_any_line(heads: &[Head<'_>]) -> bool {
    let mut heads = heads.iter().filter(|head| !head.is_blank());
    let text = heads.next().map_or(&[][..], Head::text);
    let second = line_starts(text, 0)
        .nth(1)
        .and_then(|at| text[at..].split(|&byte| byte == b'\n').next());
    heads.next().is_none()
        && second.is_some_and(|line| !has_type(String::from_utf8_lossy(line).trim()))
}

/// Whether `names` count up from 0, as pandas's do, or after a label from 1, as a pivot's months do.
fn numbers_columns(names: &[String]) -> bool {
    let labels = names.iter().take_while(|name| !has_type(name)).count();
    let numbers = &names[labels..];
    let counts_from = |first: usize| {
        numbers
            .iter()
            .zip(first..)
            .all(|(it, n)| *it == n.to_string())
    };
    numbers.len() > 1 && (counts_from(0) || labels > 0 && counts_from(1))
}

/// Whether `value` is a number or a timestamp.
pub fn has_type(value: &str) -> bool {
    !value.is_empty() && Types::OF_KEY.fitting(value.as_bytes()).key_type() != KeyType::Text
}

/// Whether `value` has letters, and is neither of a type nor a word for a null.
pub fn is_word(value: &str) -> bool {
    value.contains(char::is_alphabetic)
        && !has_type(value)
        && !lookalike::is_placeholder(value.as_bytes())
}
