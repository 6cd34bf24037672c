//! Keys that compare as bytes.
//!
//! A row's key is the encodings of its key columns, one after another. Each function here appends
//! one to `out`. No encoding is the start of another, so a later column decides only among rows
//! whose earlier columns are equal. A descending column has every bit inverted. A value gives the
//! same bytes whichever format it came from.

mod number;
mod packed;
mod text;
mod timestamp;

pub use number::{
    decimal, float, integer, is_rounding_of, number, significant_digits, split_digits,
};
pub use text::text;
pub(super) use timestamp::period_around;
pub use timestamp::{Timestamp, calendar, instant, timestamp};

use super::{Column, Key, KeyType};

/// The whole encoding of a null. That of a value starts with neither this byte nor its inverse,
/// so nulls are last in both directions.
const NULL: u8 = 0xff;

/// Appends a null.
#[inline]
pub fn null(out: &mut Vec<u8>) {
    out.push(NULL);
}

/// Appends the `written` value as the type of `key`. If it is not of that type, appends nothing
/// and returns false.
#[inline]
#[must_use]
pub fn value(key: &Key, written: &[u8], out: &mut Vec<u8>) -> bool {
    match key.key_type {
        KeyType::Text => {
            text(written, key.descending, out);
            true
        }
        KeyType::Number => number(written, key.descending, out),
        KeyType::Timestamp => timestamp(written, key.descending, out),
    }
}

/// The bytes that a row's key starts with exactly if the first of its `keys` have these `values`.
/// A null is given as nothing.
pub fn encode(keys: &[Key], values: &[Option<&str>]) -> Result<Vec<u8>, String> {
    if values.len() > keys.len() {
        let names: Vec<&str> = keys.iter().map(|key| key.name.as_str()).collect();
        let (count, names) = (values.len(), names.join(","));
        return Err(format!("{count} values are too many for the key {names}"));
    }
    let mut out = Vec::new();
    for (key, written) in keys.iter().zip(values) {
        match written {
            None => null(&mut out),
            Some(written) if value(key, written.as_bytes(), &mut out) => {}
            Some(written) => {
                let (name, form) = (&key.name, key.key_type.form());
                return Err(format!("{written:?} is not {form}, as {name} is"));
            }
        }
    }
    Ok(out)
}

/// How many bytes of `encoded` belong to the `first` of its keys.
#[inline]
pub fn first_column_bytes(first: &Key, encoded: &[u8]) -> usize {
    let bytes = match (encoded.first(), first.key_type) {
        (Some(&NULL), _) => Some(1),
        (_, KeyType::Text) => text::encoded_bytes(encoded, mask(first.descending)),
        (_, KeyType::Number | KeyType::Timestamp) => {
            number::encoded_bytes(encoded, mask(first.descending))
        }
    };
    bytes.unwrap_or(encoded.len())
}

/// Whether any of the `keys` is null in `encoded`.
pub fn has_null(keys: &[Key], mut encoded: &[u8]) -> bool {
    keys.iter().any(|key| {
        let column;
        (column, encoded) = encoded.split_at(first_column_bytes(key, encoded));
        column == [NULL]
    })
}

/// The value of each of the `keys` in `encoded`, as text, or nothing for a null. If `encoded` was
/// cut short, so are they.
pub fn decode(keys: &[Key], encoded: &[u8]) -> Vec<Option<String>> {
    decode_in(&[], keys, encoded)
}

/// The same, with hexadecimal digits for the values that `schema` says are bytes.
pub fn decode_in(schema: &[Column], keys: &[Key], mut encoded: &[u8]) -> Vec<Option<String>> {
    let is_binary = |key: &Key| {
        schema
            .iter()
            .any(|it| it.name == key.name && it.is_binary())
    };
    let mut values = Vec::new();
    for key in keys {
        let (column, rest) = encoded.split_at(first_column_bytes(key, encoded));
        let ascending: Vec<u8> = column.iter().map(|b| b ^ mask(key.descending)).collect();
        values.push(match (column, key.key_type) {
            ([], _) => break,
            ([NULL], _) => None,
            (_, KeyType::Text) if is_binary(key) => Some(hex::encode(text::decode(&ascending))),
            (_, KeyType::Text) => Some(String::from_utf8_lossy(&text::decode(&ascending)).into()),
            (_, KeyType::Number) => Some(number::decode(&ascending)),
            (_, KeyType::Timestamp) => Some(timestamp::decode(&ascending)),
        });
        encoded = rest;
    }
    values
}

/// What bytes are combined with, by exclusive or, to reverse their order or leave it.
#[inline]
fn mask(reversed: bool) -> u8 {
    if reversed { 0xff } else { 0 }
}
