//! Which keys to write.

use skysort_core::records::Layout;

/// A range of keys, with both its ends. An end stands for every key that starts with it, so the
/// default is all keys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyBounds {
    /// The start of the first key.
    pub from: Vec<u8>,
    /// The start of the last key.
    pub through: Vec<u8>,
}

impl KeyBounds {
    /// Whether the ends are the wrong way round, so that no key lies between them.
    pub fn are_crossed(&self) -> bool {
        self.end_before(&self.from)
    }

    pub(super) fn contain(&self, key: &[u8]) -> bool {
        !self.start_after(key) && !self.end_before(key)
    }

    /// Whether files whose keys go from `first` to `last` can hold such a key. The manifest may have
    /// only the start of the last.
    pub(super) fn overlap(&self, first: &[u8], last: &[u8]) -> bool {
        !self.end_before(first) && (*self.from <= *last || self.from.starts_with(last))
    }

    /// Those of the sorted fixed-width `records` that have such a key.
    pub(super) fn slice<'a>(&self, layout: &Layout, records: &'a [u8]) -> &'a [u8] {
        let size = layout.record_size();
        let keys = || records.chunks_exact(size).map(|record| layout.key(record));
        let before = keys().take_while(|key| self.start_after(key)).count();
        let after = keys().rev().take_while(|key| self.end_before(key)).count();
        let within = before * size..records.len() - after * size;
        records.get(within).unwrap_or_default()
    }

    fn start_after(&self, key: &[u8]) -> bool {
        *key < *self.from
    }

    fn end_before(&self, key: &[u8]) -> bool {
        *key > *self.through && !key.starts_with(&self.through)
    }
}
