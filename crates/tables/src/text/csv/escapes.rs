//! Backslashes that may be escapes, though fields are read as if none were.
//!
//! Between quotes, Spark doubles each backslash. Without quotes, MySQL and Redshift do, and put one
//! before a line break in a value.

use skysort_core::table::{Quote, Table};

use super::quoting::fits;
use super::{Field, Syntax};
use crate::text::fault::excerpt;
use crate::text::head::Head;

/// Notes in `table` that it is only taken to have no escapes, unless its `heads` show that.
pub fn guess(table: &mut Table, heads: &[Head<'_>]) {
    let Some(syntax) = Syntax::of(table).filter(|it| it.quote == Quote::Standard) else {
        return;
    };
    let mut is_shown = false;
    // A fault is reported when the keys are read.
    fits(table, heads, |record| {
        is_shown |= record.contains(&b'"') && syntax.fields(record).any(|it| shows_none(&it));
    });
    table.doubts.no_escapes = !is_shown;
}

/// Why Spark may have meant other values in `record`, if that would change a column that `is_parsed`.
#[cold]
pub fn doubt(table: &Table, record: &[u8], is_parsed: impl Fn(&String) -> bool) -> Option<String> {
    let syntax = Syntax::of(table)?;
    let mut fields = syntax.fields(record).zip(&table.dialect.as_ref()?.names);
    let (field, name) = fields
        .find(|(field, name)| field.is_quoted && field.text.contains(&b'\\') && is_parsed(name))?;
    let mut lines = field.text.split(|&byte| byte == b'\n');
    let shown = excerpt(lines.find(|line| line.contains(&b'\\'))?);
    (!syntax.fields(record).any(|it| shows_none(&it))).then(|| {
        format!(
            "`{name}` has {shown}, in which two backslashes may stand for one, as Spark writes \
             them, or for two. Pass --quote backslash for the first, or --quote standard for the \
             second"
        )
    })
}

/// Whether `field` is in quotes, and has a doubled quote or a backslash that is not doubled.
fn shows_none(field: &Field<'_>) -> bool {
    let is_odd = |run: &[u8]| run[0] == b'\\' && run.len() % 2 == 1;
    field.is_quoted && (field.text.contains(&b'"') || field.text.chunk_by(u8::eq).any(is_odd))
}

/// Whether the last byte of `line`, which is a backslash, may escape its ending. It does not if the
/// line is a drive's root, or has another that escapes nothing, as the folders of Windows do.
#[cold]
pub fn may_escape_ending(line: &[u8]) -> bool {
    if matches!(line, [b'A'..=b'Z', b':', b'\\']) {
        return false;
    }
    let mut bytes = line.iter();
    while bytes.any(|&byte| byte == b'\\') {
        let is_letter = |byte: &u8| byte.is_ascii_alphanumeric() || !byte.is_ascii();
        if bytes.next().is_some_and(|it| is_letter(it) && *it != b'0') {
            return false;
        }
    }
    true
}
