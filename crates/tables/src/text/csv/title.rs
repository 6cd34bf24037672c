//! Telling a title, which is left out, from rows, which never are.

use skysort_core::table::{Quote, Table};

use super::header::{self, Candidate, SEARCHED_LINES, line_starts};
use super::{Syntax, directive};
use crate::text::decoder::after_bom;
use crate::text::fault::{Stop, excerpt};
use crate::text::lines::skipped_end;
use crate::types::lookalike::{Figure, Look, look};

/// What to tell the user of each line that `table` leaves out of a file that starts with `text`.
pub fn notes(table: &Table, text: &[u8], is_last: bool) -> Vec<String> {
    let skipped = skipped_end(table.skip_lines, text, is_last).ok().flatten();
    let text = &text[skipped.unwrap_or(text.len())..];
    let text = &text[after_bom(text)..];
    let top = |(syntax, dialect)| header::top(text, 0, is_last, syntax, dialect).ok()?;
    let top = Syntax::of(table).zip(table.dialect.as_ref()).and_then(top);
    let title = &text[..top.map_or(0, |top| top.title_end)];
    let note = |at| format!("{} is left out as a title", excerpt(&title[at..]));
    line_starts(title, 0).map(note).collect()
}

/// The line at `start` in `text`. A title's quotes need not be paired, so they do not extend it.
fn line(text: &[u8], start: usize, is_last: bool, syntax: Syntax) -> Option<Candidate<'_>> {
    let unquoted = Syntax {
        quote: Quote::None,
        ..syntax
    };
    Candidate::at(text, start, is_last, unquoted).map(|line| Candidate { syntax, ..line })
}

/// Whether the line at `start` in `text` could be a row of `width` fields. A spreadsheet pads a
/// title with empty fields.
pub fn resembles_row(
    text: &[u8],
    start: usize,
    is_last: bool,
    syntax: Syntax,
    width: usize,
) -> bool {
    line(text, start, is_last, syntax)
        .is_some_and(|line| line.width() == width && line.filled_fields() >= width.min(2))
}

/// Refuses the lines of `text` from `start` to the `header` if they look like rows: of its table,
/// or of one with other columns.
pub fn check(text: &[u8], start: usize, header: &Candidate<'_>) -> Result<(), Stop> {
    let (syntax, title) = (header.syntax, &text[..header.start]);
    let lines: Vec<_> = line_starts(title, start)
        .filter_map(|at| line(title, at, true, syntax))
        .collect();
    let is_own_row = |line: &&Candidate<'_>| {
        let has_figure = line.width() == header.width() && line.names().any(|it| is_figure(&it));
        has_figure || resembles_row(title, line.start, true, syntax, header.width())
    };
    let own_row = lines.iter().find(is_own_row);
    let is_tabular = |line: &Candidate<'_>| line.filled_fields() > 1 && !is_remark(line, header);
    let other_rows = lines
        .windows(2)
        .find(|pair| pair[0].width() == pair[1].width() && pair.iter().all(is_tabular));
    let Some(row) = own_row.or(other_rows.map(|pair| &pair[0])) else {
        return Ok(());
    };
    let (shown, header) = (excerpt(row.bytes), excerpt(header.bytes));
    let what = format!(
        "{shown} looks like a row, but stands above the header {header}. Pass --skip-lines N \
         to leave out the first N lines of every file, or give each table a file of its own"
    );
    Err(Stop::fault(row.start, what))
}

/// Whether `field` is a number or a date. A line that has one is no title, though its other fields
/// are empty.
fn is_figure(field: &str) -> bool {
    match look(field.as_bytes()) {
        // `2026 Sales` is a label.
        Look::Orderly(figure) | Look::Disorderly(figure) => figure != Figure::Label,
        Look::Placeholder | Look::Text => false,
    }
}

/// Whether `line` is a comment, a label such as `Period:,2026`, or prose, which has a space after
/// a comma where the `header` has none.
fn is_remark(line: &Candidate<'_>, header: &Candidate<'_>) -> bool {
    let spaced = [line.syntax.separator, b' '];
    let is_spaced = |line: &Candidate<'_>| line.bytes.windows(2).any(|pair| pair == spaced);
    line.bytes.starts_with(b"#")
        || line
            .names()
            .next()
            .is_some_and(|first| first.ends_with(':'))
        || is_spaced(line) && !is_spaced(header)
}

/// Where the comments end that `text` has from `start`, or nothing if more is needed to tell. A comment starts with
/// `#`, and is a log's directive or has no separator, so it is no row of several columns.
pub fn comments_end(text: &[u8], start: usize, is_last: bool, syntax: Syntax) -> Option<usize> {
    let is_log = directive::first(&text[start..]).is_some();
    let mut end = start;
    for at in line_starts(text, start).take_while(|&at| text[at] == b'#') {
        let comment = line(text, at, is_last, syntax)?;
        let is_directive = directive::is_one(comment.bytes);
        if comment.bytes.contains(&syntax.separator) && !(is_log && is_directive) {
            let may_be_log = is_directive && line_starts(text, start).count() < SEARCHED_LINES;
            return (is_last || !may_be_log).then_some(end);
        }
        end = comment.next;
    }
    (is_last || !text[end..].trim_ascii_start().is_empty()).then_some(end)
}
