//! Whether fields between tabs or other control characters are quoted.
//!
//! Databases write them without quoting, and pandas, DuckDB and spreadsheets quote the few that
//! need it. So a sample may show neither, and then every row is watched.

use skysort_core::table::{Format, Quote, Table};

use super::Syntax;
use crate::text::fault::excerpt;
use crate::text::head::Head;
use crate::text::scanner::Record;

/// Gives `table`, which has no quoting so far, the quoting that its `heads` show.
pub fn guess(table: &mut Table, heads: &[Head<'_>]) {
    let mut quoted = table.clone();
    set(&mut quoted, Quote::Standard);
    let mut has_doubled_quote = false;
    let mut visit = |record: Record<'_>| {
        has_doubled_quote |= memchr::memmem::find(record.bytes(), b"\"\"").is_some();
        Ok(())
    };
    let fits_quoted = heads
        .iter()
        .all(|head| head.scan(&quoted, &mut visit).is_ok());
    let fits_plain = || {
        heads
            .iter()
            .all(|head| head.scan(table, |_: Record<'_>| Ok(())).is_ok())
    };
    if fits_quoted && (has_doubled_quote || !fits_plain()) {
        *table = quoted;
    } else {
        table.guesses.no_quoting = fits_quoted;
    }
}

/// Gives the dialect of `table` this way to `quote`.
pub fn set(table: &mut Table, quote: Quote) {
    if let Some(dialect) = &mut table.dialect {
        dialect.quote = Some(quote).filter(|&quote| quote != Quote::usual(table.format));
    }
}

/// Why `record` would give another result if `table` did have quoting, if it would.
#[cold]
pub fn doubt(table: &Table, record: &[u8]) -> Option<String> {
    let fields = Syntax::of(table)?.fields(record).map(|field| field.text);
    let is_parsed = |name: &String| {
        table.output == Format::Parquet || table.keys.iter().any(|key| key.name == *name)
    };
    let (field, _) = fields
        .zip(&table.dialect.as_ref()?.names)
        .find(|(field, name)| match is_closed(field) {
            Some(true) => is_parsed(name),
            // It would take in the next field or line.
            Some(false) => true,
            None => false,
        })?;
    Some(format!(
        "{} may be a field in quotes, or have quotes as part of its value. Pass --quote standard \
         for the first, or --quote none for the second",
        excerpt(&field)
    ))
}

/// Whether `field` has its closing quote, if it can be a quoted field or the start of one.
fn is_closed(field: &[u8]) -> Option<bool> {
    let mut rest = field.strip_prefix(b"\"")?;
    while let Some(at) = memchr::memchr(b'"', rest) {
        match &rest[at + 1..] {
            [] => return Some(true),
            [b'"', after @ ..] => rest = after,
            _ => return None,
        }
    }
    Some(false)
}
