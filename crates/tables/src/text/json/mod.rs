//! JSON objects, one after another, with or without white space between them.

pub(super) mod boundary;
pub(crate) mod grammar;
mod half_pairs;
mod outline;
mod scanner;

use std::borrow::Cow;
use std::collections::HashSet;

use grammar::{skip_name, skip_space, skip_value};
pub use half_pairs::{check_half_pairs, has_half_pair, replace_half_pairs};
pub(super) use outline::Outline;
pub(super) use scanner::Scanner;
use skysort_core::table::is_same_name;

use super::fault::excerpt;

/// The record that Kafka Connect writes for a deletion. It is read as `{}`.
pub const TOMBSTONE: &[u8] = b"null";

/// The members of a well-formed `object`: each name, [unescaped](unescape), and its value as it is
/// written.
#[inline]
pub fn members(object: &[u8]) -> impl Iterator<Item = (Cow<'_, [u8]>, &[u8])> {
    written_members(object).map(|(name, value)| (unescape(name), value))
}

/// The same, with each name as it is written.
#[inline]
pub fn written_members(object: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut at = 0;
    std::iter::from_fn(move || {
        let (name, start) = skip_name(object, at + 1).ok()?;
        let end = skip_value(object, start).ok()?;
        at = skip_space(object, end);
        Some((&object[name], &object[start..end]))
    })
}

/// The first name that a well-formed `object` has twice.
pub fn repeated_name(object: &[u8]) -> Option<String> {
    let mut seen = HashSet::with_hasher(foldhash::fast::RandomState::default());
    let (name, _) = members(object).find(|(name, _)| !seen.insert(name.clone()))?;
    Some(String::from_utf8_lossy(&name).into_owned())
}

/// Whether any `text` is one well-formed object, whose names are UTF-8 and all differ.
pub fn is_map(text: &[u8]) -> bool {
    let text = text.trim_ascii();
    text.starts_with(b"{")
        && skip_value(text, 0) == Ok(text.len())
        && members(text).all(|it| str::from_utf8(&it.0).is_ok())
        && repeated_name(text).is_none()
}

/// The values in a well-formed `array`, as they are written.
pub fn elements(array: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut at = 0;
    std::iter::from_fn(move || {
        let start = skip_space(array, at + 1);
        let end = skip_value(array, start).ok()?;
        at = skip_space(array, end);
        Some(&array[start..end])
    })
}

/// What a path leads to.
#[derive(Clone, Copy)]
pub struct Found<T> {
    pub value: T,
    /// Whether every name on the way is spelt as in the path.
    pub is_exact: bool,
    /// Whether an object on the way has its name twice, so that other readers may take another value.
    pub is_repeated: bool,
    /// Whether one has it in two cases.
    pub has_twin: bool,
}

/// What the well-formed `value` has at `path`, which passes only through objects. Each name is matched
/// exactly, or else ignoring case.
#[inline]
pub fn find<'a>(value: &'a [u8], path: &[String]) -> Option<Found<&'a [u8]>> {
    let whole = Found {
        value,
        is_exact: true,
        is_repeated: false,
        has_twin: false,
    };
    path.iter().try_fold(whole, |outer, wanted| {
        outer.value.starts_with(b"{").then_some(())?;
        let inner = find_among(members(outer.value), wanted)?;
        Some(Found {
            value: inner.value,
            is_exact: outer.is_exact && inner.is_exact,
            is_repeated: outer.is_repeated || inner.is_repeated,
            has_twin: outer.has_twin || inner.has_twin,
        })
    })
}

#[inline]
fn find_among<'a, T>(
    members: impl Iterator<Item = (Cow<'a, [u8]>, T)>,
    wanted: &str,
) -> Option<Found<T>> {
    let mut best: Option<Found<T>> = None;
    for (name, value) in members.filter(|(name, _)| is_spelling_of(name, wanted)) {
        let is_exact = *name == *wanted.as_bytes();
        match &mut best {
            Some(best) if best.is_exact == is_exact => best.is_repeated = true,
            Some(best) if best.is_exact => best.has_twin = true,
            _ => {
                best = Some(Found {
                    value,
                    is_exact,
                    is_repeated: false,
                    has_twin: best.is_some(),
                })
            }
        }
    }
    best
}

/// Whether `written` is `name`, in any case.
#[inline]
pub fn is_spelling_of(written: &[u8], name: &str) -> bool {
    match name.is_ascii() {
        true => name.as_bytes().eq_ignore_ascii_case(written),
        false => str::from_utf8(written).is_ok_and(|it| is_same_name(it, name)),
    }
}

/// The fault of an `object` in which a member that an option reads is [repeated](Found::is_repeated).
#[cold]
pub fn repeated(object: &[u8], name: &str) -> String {
    format!("{} has `{name}` twice. Keep one of them", excerpt(object))
}

/// `json` with quotes around each `NaN`, `Infinity` and `-Infinity`, which the standard does not have.
#[inline]
pub fn quote_named_doubles(json: &[u8]) -> Cow<'_, [u8]> {
    if memchr::memchr2(b'N', b'I', json).is_none() {
        return Cow::Borrowed(json);
    }
    let (mut quoted, mut at) = (Vec::with_capacity(json.len()), 0);
    while at < json.len() {
        let starts_value = b"\"NI-".contains(&json[at]);
        let end = starts_value.then(|| skip_value(json, at).ok()).flatten();
        let piece = &json[at..end.unwrap_or(at + 1)];
        let quote = matches!(piece, b"NaN" | b"Infinity" | b"-Infinity").then_some(&b'"');
        quoted.extend(quote.into_iter().chain(piece).chain(quote));
        at += piece.len();
    }
    Cow::Owned(quoted)
}

/// The value of the string that is `written` so, with its quotes. That is UTF-8, unless half of a
/// surrogate pair stands alone.
#[inline]
pub fn unescape(written: &[u8]) -> Cow<'_, [u8]> {
    match written {
        [b'"', inner @ .., b'"'] if !inner.iter().fold(false, |any, &b| any | (b == b'\\')) => {
            Cow::Borrowed(inner)
        }
        _ => Cow::Owned(unescape_all(written).unwrap_or_else(|_| written.to_vec())),
    }
}

/// Read as bytes, a string may have the lone surrogates that JavaScript leaves when it cuts one.
fn unescape_all(written: &[u8]) -> serde_json::Result<Vec<u8>> {
    struct Bytes;

    impl serde::de::Visitor<'_> for Bytes {
        type Value = Vec<u8>;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("a string")
        }

        fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Vec<u8>, E> {
            Ok(bytes.to_vec())
        }
    }

    serde::Deserializer::deserialize_bytes(
        &mut serde_json::Deserializer::from_slice(written),
        Bytes,
    )
}

/// Whether a string's `text` may be or hold an object, printed as JSON or as Python, DuckDB or Trino do.
pub fn may_be_object(text: &[u8]) -> bool {
    matches!(text.trim_ascii(), text @ [b'{' | b'[', ..] if text.contains(&b'{'))
}
