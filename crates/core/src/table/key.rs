//! Keys that compare as bytes.

use super::Key;

/// How many bytes of `encoded` belong to the `first` of its keys.
pub fn first_column_bytes(_first: &Key, encoded: &[u8]) -> usize {
    encoded.len()
}

/// The value of each of the `keys` in `encoded`, as text, or nothing for a null. If `encoded` was
/// cut short, so are they.
pub fn decode(_keys: &[Key], _encoded: &[u8]) -> Vec<Option<String>> {
    Vec::new()
}
