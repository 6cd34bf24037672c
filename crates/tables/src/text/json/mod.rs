//! JSON objects, one after another, with or without white space between them.

pub(super) mod boundary;
pub(crate) mod grammar;
mod scanner;

use std::borrow::Cow;

use grammar::{skip_name, skip_space, skip_value};
pub(super) use scanner::Scanner;
use skysort_core::table::is_same_name;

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

/// What the well-formed `value` has at `path`, which passes only through objects. Each name is matched
/// exactly, or else ignoring case, and the second answer says whether all were exact.
#[inline]
pub fn find<'a>(mut value: &'a [u8], path: &[String]) -> Option<(&'a [u8], bool)> {
    let mut is_exact = true;
    for wanted in path {
        value.starts_with(b"{").then_some(())?;
        let exact = members(value).find(|(name, _)| **name == *wanted.as_bytes());
        is_exact &= exact.is_some();
        let is_respelt =
            |name: &[u8]| str::from_utf8(name).is_ok_and(|it| is_same_name(it, wanted));
        value = exact
            .or_else(|| members(value).find(|(name, _)| is_respelt(name)))?
            .1;
    }
    Some((value, is_exact))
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

/// Whether well-formed `json` has half of a surrogate pair, in any name or string.
#[inline]
pub fn has_half_pair(json: &[u8]) -> bool {
    find_half_pair(json).is_some()
}

/// Puts the replacement character for each half of a surrogate pair in well-formed `json`.
pub fn replace_half_pairs(mut json: &mut [u8]) {
    while let Some(at) = find_half_pair(json) {
        json = &mut json[at..];
        json[..6].copy_from_slice(br"\ufffd");
    }
}

#[inline]
fn find_half_pair(whole: &[u8]) -> Option<usize> {
    let mut json = whole;
    let is_half = |escape: &[u8], second_digits: &[u8]| match escape {
        [b'\\', b'u', b'd' | b'D', digit, ..] => second_digits.contains(digit),
        _ => false,
    };
    let is_high = |escape| is_half(escape, b"89abAB");
    let is_low = |escape| is_half(escape, b"cdefCDEF");
    while let Some(at) = memchr::memchr(b'\\', json) {
        let escape = &json[at..];
        json = match is_high(escape) {
            true if is_low(&escape[6..]) => &escape[12..],
            false if !is_low(escape) => &escape[2..],
            _ => return Some(whole.len() - escape.len()),
        };
    }
    None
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
