//! Which keys a reader wants.

use super::Dataset;
use crate::records::Layout;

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

    /// Whether every key is wanted.
    pub fn are_open(&self) -> bool {
        self.from.is_empty() && self.through.is_empty()
    }

    /// Whether `key` is wanted.
    pub fn contain(&self, key: &[u8]) -> bool {
        !self.start_after(key) && !self.end_before(key)
    }

    /// Whether rows whose keys go from `first` to `last` can have a wanted key. Either may be only the start of a key.
    pub fn overlap(&self, first: &[u8], last: &[u8]) -> bool {
        !self.end_before(first) && (*self.from <= *last || self.from.starts_with(last))
    }

    /// The bounds that choose the same of those rows, with each end open that leaves none of them out.
    #[must_use]
    pub fn among(&self, first: &[u8], last: &[u8]) -> Self {
        let ends_within_last = self.through.len() > last.len() && self.through.starts_with(last);
        let kept = |end: &Vec<u8>, cuts: bool| if cuts { end.clone() } else { Vec::new() };
        Self {
            from: kept(&self.from, self.start_after(first)),
            through: kept(&self.through, self.end_before(last) || ends_within_last),
        }
    }

    /// Leaves in `dataset` only the files that can hold a wanted key.
    pub fn narrow(&self, dataset: &mut Dataset) {
        dataset.retain(|it| self.overlap(&it.first_key, &it.last_key));
    }

    /// The wanted ones of the sorted fixed-width `records`.
    pub fn slice<'a>(&self, layout: &Layout, records: &'a [u8]) -> &'a [u8] {
        let size = layout.record_size();
        let start_of_first = |is_later: &dyn Fn(&[u8]) -> bool| {
            let (mut low, mut high) = (0, records.len() / size);
            while low < high {
                let middle = low.midpoint(high);
                match is_later(layout.key(&records[middle * size..])) {
                    true => high = middle,
                    false => low = middle + 1,
                }
            }
            low * size
        };
        let start = start_of_first(&|key| !self.start_after(key));
        let end = start_of_first(&|key| self.end_before(key));
        records.get(start..end).unwrap_or_default()
    }

    /// Whether `key` comes before all that are wanted.
    pub fn start_after(&self, key: &[u8]) -> bool {
        *key < *self.from
    }

    /// Whether `key` comes after all that are wanted.
    pub fn end_before(&self, key: &[u8]) -> bool {
        *key > *self.through && !key.starts_with(&self.through)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opening_an_end_lets_no_other_key_in() {
        let keys = Vec::from_iter((0..8).map(|it| [it >> 2, it >> 1 & 1, it & 1]));
        let starts = || keys.iter().flat_map(|key| (0..=3).map(|size| &key[..size]));
        let pairs = || starts().flat_map(|one| starts().map(move |other| (one, other)));
        for (from, through) in pairs() {
            let (from, through) = (from.to_vec(), through.to_vec());
            let bounds = KeyBounds { from, through };
            for (first, last) in pairs() {
                let among = bounds.among(first, last);
                let is_held = |key: &&[u8; 3]| *first <= key[..] && key[..last.len()] <= *last;
                for key in keys.iter().filter(is_held) {
                    assert_eq!(
                        among.contain(key),
                        bounds.contain(key),
                        "{bounds:?} {among:?} {key:?}"
                    );
                }
            }
        }
        let [from, through] = [vec![1], vec![2]];
        assert!(
            KeyBounds { from, through }
                .among(&[1, 0], &[2, 9])
                .are_open()
        );
    }
}
