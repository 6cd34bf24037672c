//! The `#Fields` line of a log, which names the columns of a file that has no header.
//!
//! Such files are read by position. So a file is refused if its line puts the columns in other places than the job has them.

use skysort_core::table::Dialect;

use super::header::line_starts;
use crate::text::decoder::after_bom;
use crate::text::fault::{Stop, list};
use crate::types::value;

/// How the directives start that W3C's format and Zeek's define.
const STARTS: [&str; 14] = [
    "#Version:",
    "#Software:",
    "#Date:",
    "#Start-Date:",
    "#End-Date:",
    "#Remark:",
    "#separator ",
    "#set_separator\t",
    "#empty_field\t",
    "#unset_field\t",
    "#path\t",
    "#open\t",
    "#types\t",
    "#close\t",
];

/// Whether the line that `text` starts with is a directive, if its log has a `#Fields` line.
pub fn is_one(text: &[u8]) -> bool {
    STARTS.iter().any(|it| text.starts_with(it.as_bytes())) || names(text).is_some()
}

/// The names in `line`, if it is W3C's `#Fields:` or Zeek's `#fields`.
fn names(line: &[u8]) -> Option<Vec<String>> {
    let (directive, rest) = line.split_at_checked("#Fields:".len())?;
    let is_one = directive.eq_ignore_ascii_case(b"#Fields:") || directive == b"#fields\t";
    let rest = rest
        .split(|&byte| byte == b'\n')
        .next()
        .filter(|_| is_one)?;
    let rest = String::from_utf8_lossy(rest);
    let names = rest.split([' ', '\t', '\r', ',']);
    Some(
        names
            .filter(|it| !it.is_empty())
            .map(str::to_owned)
            .collect(),
    )
}

/// The names in the `#Fields` line of the log that `text` starts with, if it is one. That line has only comments and
/// directives above it, and cannot be a row itself, as the counts of a hashtag could.
pub fn first(text: &[u8]) -> Option<Vec<String>> {
    let line = |at: usize| text[at..].split(|&byte| byte == b'\n').next();
    let lines = || line_starts(text, after_bom(text)).filter_map(line);
    let is_comment =
        |line: &[u8]| line.starts_with(b"#") && !line.iter().any(|it| b",;|\t".contains(it));
    let mut top = lines().take_while(|it| is_one(it) || is_comment(it));
    let (own, names) = top.find_map(|it| Some((it, names(it)?)))?;
    // Zeek's word takes a field of its own, so that its line is wider than a row.
    let tabs = |line: &[u8]| memchr::memchr_iter(b'\t', line).count();
    let mut others = lines().filter(|it| !it.starts_with(b"#") || it.starts_with(b"#separator "));
    let is_no_row = match own.starts_with(b"#fields\t") {
        true => others.next().is_some_and(|it| tabs(it) < tabs(own)),
        false => !names
            .iter()
            .any(|it| value::integer(it.as_bytes()).is_some()),
    };
    is_no_row.then_some(names)
}

/// Refuses the `top` of a file, which stands above its rows, if a line there contradicts `dialect`.
pub fn check_top(dialect: &Dialect, top: &[u8]) -> Result<(), Stop> {
    line_starts(top, after_bom(top)).try_for_each(|at| check(dialect, top, at))
}

/// Refuses the line that starts `at` this byte of `text`, if it is a `#Fields` line that contradicts `dialect`.
pub fn check(dialect: &Dialect, text: &[u8], at: usize) -> Result<(), Stop> {
    let Some(own) = names(&text[at..]).filter(|_| dialect.header.is_none()) else {
        return Ok(());
    };
    let is_moved = |(index, name): (usize, &String)| {
        !dialect
            .names
            .get(index)
            .is_some_and(|it| is_alike(it, name))
            && dialect.names.iter().any(|it| is_alike(it, name))
    };
    let agrees = own
        .iter()
        .zip(&dialect.directive)
        .all(|(a, b)| is_alike(a, b));
    let (whose, expected) = match agrees {
        true if !own.iter().enumerate().any(is_moved) => return Ok(()),
        true => ("--names has", &dialect.names),
        false => ("another has", &dialect.directive),
    };
    Err(Stop::fault(
        at,
        format!(
            "the #Fields line has {}, and {whose} {}, so columns would be swapped. Sort the files of each layout by \
             themselves, with their own --names and --to parquet, and then merge the results",
            list(&own),
            list(expected)
        ),
    ))
}

/// Whether two names have the same letters and digits, as `cs(User-Agent)` and `cs_user_agent` do.
fn is_alike(a: &str, b: &str) -> bool {
    let letters = |name: &str| {
        name.to_lowercase()
            .replace(|it: char| !it.is_alphanumeric(), "")
    };
    letters(a) == letters(b)
}
