//! JSON objects, one after another, with or without white space between them.

pub(super) mod boundary;
pub(crate) mod grammar;
mod scanner;

use std::borrow::Cow;

use grammar::{skip_name, skip_space, skip_value};
pub(super) use scanner::Scanner;

/// The members of a well-formed `object`: each name, [unescaped](unescape), and its value as it is
/// written.
#[inline]
pub fn members(object: &[u8]) -> impl Iterator<Item = (Cow<'_, [u8]>, &[u8])> {
    let mut at = 0;
    std::iter::from_fn(move || {
        let (name, start) = skip_name(object, at + 1).ok()?;
        let end = skip_value(object, start).ok()?;
        at = skip_space(object, end);
        Some((unescape(&object[name]), &object[start..end]))
    })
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
pub fn has_half_pair(mut json: &[u8]) -> bool {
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
            _ => return true,
        };
    }
    false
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
