//! Whether fields between tabs or other control characters are quoted.
//!
//! Databases write them without quoting, and pandas, DuckDB and spreadsheets quote the few that
//! need it. So a sample may show neither, and then every row is watched.

use skysort_core::table::{Format, Quote, Table};

use super::{Field, Syntax, escapes};
use crate::text::fault::excerpt;
use crate::text::folders::widths;
use crate::text::head::Head;
use crate::text::scanner::Record;

/// What pandas, DuckDB, Polars or a spreadsheet quotes a field for, beside its separator.
const SPECIAL: &[u8] = b"\"\r\n#,";

/// Gives `table`, which has no quoting so far, the quoting that its `heads` show.
pub fn guess(table: &mut Table, heads: &[Head<'_>]) {
    let with = |quote| {
        let mut quoted = table.clone();
        set(&mut quoted, quote);
        quoted
    };
    let quoted = with(Quote::Standard);
    let Some(syntax) = Syntax::of(&quoted) else {
        return;
    };
    let (mut has_doubled_quote, mut has_empty_text, mut has_null) = (false, false, false);
    let (mut records, mut with_quotes) = (0, 0);
    let (mut has_bare_hash, mut has_leading_hash) = (false, false);
    // For each column, whether it has a value in quotes, and whether it has one without.
    let mut columns = vec![(false, false); *widths(table).end()];
    let fits_quoted = fits(&quoted, heads, |record| {
        records += 1;
        has_leading_hash |= record.starts_with(b"#");
        let mut fields = syntax.fields(record);
        let is_special = |byte: &u8| SPECIAL.contains(byte);
        with_quotes += usize::from(fields.any(|it| is_needlessly_quoted(syntax, &it, is_special)));
        for field in syntax.fields(record) {
            has_doubled_quote |= field.text.contains(&b'"');
            has_empty_text |= field.is_quoted && field.text.is_empty();
            has_bare_hash |= !field.is_quoted && field.text.contains(&b'#');
            has_null |= !field.is_quoted && *field.text == *br"\N";
        }
        for (field, (has_quoted, has_bare)) in syntax.fields(record).zip(&mut columns) {
            *has_quoted |= field.is_quoted;
            *has_bare |= !field.is_quoted && !field.text.is_empty();
        }
    });
    let fits_plain = fits(table, heads, |_| ());
    // Such a writer quotes the names in a header too, and leaves its nulls bare.
    let has_header = (table.dialect.as_ref()).is_some_and(|dialect| dialect.header.is_some());
    let quotes_most_rows = 2 * with_quotes > records;
    let quotes_all_text =
        quotes_most_rows || with_quotes > 0 && !has_header && !columns.contains(&(true, true));
    let is_named_csv = table.format == Format::Csv && syntax.separator == b'\t';
    // Databases write `\N` for a null, and so need no quotes for an empty string.
    let shows_quoting = has_doubled_quote || has_empty_text && (!has_null || quotes_all_text);
    if fits_quoted && (shows_quoting || !fits_plain || quotes_all_text && is_named_csv) {
        *table = quoted;
        table.doubts.quoting = fits_plain && !quotes_all_text;
        table.doubts.quoting_of_empty_text = table.doubts.quoting && !has_doubled_quote;
        table.doubts.bare_hash = table.doubts.quoting && has_bare_hash;
        table.doubts.bare_leading_hash = table.doubts.quoting && has_leading_hash;
        // In one column, every line break in quotes would be a doubt.
        let is_sure = quotes_most_rows && *widths(table).start() == 1;
        table.doubts.quoting_of_all_text = fits_plain && quotes_all_text && !is_sure;
    } else {
        table.doubts.no_quoting = fits_quoted || fits(&with(Quote::Backslash), heads, |_| ());
    }
}

/// Whether `heads` can be read as `table`. Each record is visited without the values of folders.
pub fn fits(table: &Table, heads: &[Head<'_>], mut visit: impl FnMut(&[u8])) -> bool {
    heads.iter().all(|head| {
        let mut own = head.own_table(table).into_owned();
        own.folders.clear();
        let visit = |record: Record<'_>| {
            visit(record.bytes());
            Ok(())
        };
        head.scan(&own, visit).is_ok()
    })
}

/// Gives the dialect of `table` this way to `quote`.
pub fn set(table: &mut Table, quote: Quote) {
    let usual = Quote::usual(table.format);
    if let Some(dialect) = &mut table.dialect {
        dialect.quote = Some(quote).filter(|&quote| quote != usual);
    }
}

/// Why the quoting of `table` may be wrong for `record`, if that would change the result. A result's
/// record comes with its `own` quoting. The values of a column matter if it `is_parsed`.
#[cold]
fn doubt(
    table: &Table,
    own: Option<Quote>,
    record: &[u8],
    is_parsed: impl Fn(&String) -> bool,
) -> Option<String> {
    let syntax = Syntax::of(table)?;
    if let Some(quote) = own.filter(|&quote| is_read_otherwise(syntax, quote, record)) {
        return Some(format!(
            "{} is a row of a result that has --quote {quote}, and --quote {} would read it \
             otherwise. Pass --quote {quote} if the other files have that too. If not, convert each \
             with --to parquet, and merge those",
            excerpt(record),
            syntax.quote
        ));
    }
    let mut fields = syntax.fields(record).zip(&table.dialect.as_ref()?.names);
    let shown = if table.doubts.no_quoting {
        let (field, _) = fields.find(|(field, name)| match is_closed(&field.text) {
            Some(true) => is_parsed(name),
            // It would take in the next field or line.
            Some(false) => true,
            None => false,
        })?;
        excerpt(&field.text)
    } else if table.doubts.assume_quotes() {
        let joins_rows = is_several_rows(table, syntax, record);
        // Spreadsheets write an empty string bare. DuckDB quotes every `#`, and Spark a line's first byte.
        let may_be_sparks = record.starts_with(b"\"#") && !table.doubts.bare_leading_hash;
        let is_ruled_out = |byte: &u8| match byte {
            b',' => table.doubts.quoting_of_empty_text,
            b'#' => table.doubts.bare_hash,
            _ => false,
        };
        let is_special = |byte: &u8| SPECIAL.contains(byte) && !is_ruled_out(byte);
        let (_, (field, _)) = fields.enumerate().find(|(index, (field, name))| {
            table.doubts.quoting
                && !(may_be_sparks && *index == 0)
                && is_parsed(name)
                && is_needlessly_quoted(syntax, field, is_special)
                || joins_rows && field.text.contains(&b'\n')
        })?;
        excerpt(&[b"\"", &field.text[..], b"\""].concat())
    } else {
        return None;
    };
    Some(either(&shown))
}

/// Why any guess about the quotes or the escapes of `table` may be wrong for `record`, as in [`doubt`].
#[inline(always)]
pub fn any_doubt(
    table: &Table,
    own: Option<Quote>,
    record: &[u8],
    is_parsed: impl Fn(&String) -> bool,
) -> Option<String> {
    let doubts = &table.doubts;
    if (doubts.no_quoting || doubts.assume_quotes() || own.is_some())
        && memchr::memchr(b'"', record).is_some()
        && let Some(what) = doubt(table, own, record, &is_parsed)
    {
        return Some(what);
    }
    (doubts.no_escapes && memchr::memchr(b'\\', record).is_some())
        .then(|| escapes::doubt(table, record, is_parsed))?
}

/// The doubt about a field that is `shown` so.
pub fn either(shown: &str) -> String {
    format!(
        "{shown} may be a field in quotes, or have quotes as part of its value. Pass --quote \
         standard or --quote backslash for the first, or --quote none for the second"
    )
}

/// Whether `record` has other values with this `quote` than in `syntax`.
fn is_read_otherwise(syntax: Syntax, quote: Quote, record: &[u8]) -> bool {
    let values = |quote| Syntax { quote, ..syntax }.fields(record).map(|it| it.text);
    if syntax.has_quotes() && quote != Quote::None {
        return !values(quote).eq(values(syntax.quote));
    }
    values(Quote::None).any(|value| value.starts_with(b"\""))
}

/// Whether `field` is in quotes, though it has neither the separator nor a byte that `is_special`.
fn is_needlessly_quoted(
    syntax: Syntax,
    field: &Field<'_>,
    is_special: impl Fn(&u8) -> bool,
) -> bool {
    let needs_quotes = |byte: &u8| *byte == syntax.separator || is_special(byte);
    field.is_quoted && !field.text.is_empty() && !field.text.iter().any(needs_quotes)
}

/// Whether each line of `record` is blank, or has enough fields for a row of `table`.
fn is_several_rows(table: &Table, syntax: Syntax, record: &[u8]) -> bool {
    let separators = *widths(table).start() - 1;
    let is_row = |line| memchr::memchr_iter(syntax.separator, line).count() >= separators;
    let lines = record.split(|&byte| byte == b'\n');
    lines
        .filter(|line| !matches!(line, [] | [b'\r']))
        .all(is_row)
}

/// Whether `field` has its closing quote in each style in which it can be a quoted field or the
/// start of one, if there is such a style.
fn is_closed(field: &[u8]) -> Option<bool> {
    let inner = field.strip_prefix(b"\"")?;
    let with = |escape: u8| {
        let mut rest = inner;
        loop {
            rest = match rest {
                [] => return Some(false),
                [b'"'] => return Some(true),
                [first, b'"', after @ ..] if *first == escape => after,
                [b'\\', b'\\', after @ ..] => after,
                [b'"', ..] => return None,
                [_, after @ ..] => after,
            }
        }
    };
    with(b'"').into_iter().chain(with(b'\\')).min()
}
