//! The distinct values of a column chunk, for as long as there are few enough.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::parquet::hybrid;

/// Beyond this many entries the table leaves the cache, and indices save little.
const MAX_ENTRIES: usize = 1 << 15;

/// A reader holds the dictionary as one page. This is the usual limit.
const MAX_PLAIN_BYTES: usize = 1 << 20;

/// If nearly all of a chunk's first values differ, it has more than [`MAX_ENTRIES`]. Of 2,048 drawn
/// evenly from that many, 63 are repeats.
const TRIAL_VALUES: usize = 2048;
const TRIAL_REPEATS: usize = 32;

/// What an entry takes in the table, which may be half empty.
const ENTRY_BYTES: usize = 2 * (size_of::<Entry>() + 1);

/// Entries are numbered as they appear, so the hash has no effect on the file.
#[derive(Default)]
pub(super) struct Dictionary {
    /// The entries in their plain encoding.
    plain: Vec<u8>,
    table: HashTable<Entry>,
    hasher: RandomState,
}

struct Entry {
    start: u32,
    size: u32,
    index: u16,
}

impl Dictionary {
    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.plain.len() + ENTRY_BYTES * self.len()
    }

    /// Puts in `indices` the index of each of the plain `values`. If that is not worth it, or takes
    /// more than `max_bytes`, it says no and forgets their entries.
    #[inline(always)]
    pub fn encode<'a>(
        &mut self,
        values: impl Iterator<Item = &'a [u8]>,
        max_bytes: usize,
        indices: &mut Vec<u16>,
    ) -> bool {
        let (entries_before, bytes_before) = (self.len(), self.plain.len());
        indices.clear();
        for value in values {
            let hash = hash(&self.hasher, value);
            let is_it = |entry: &Entry| {
                entry.size as usize == value.len()
                    && self.plain[entry.start as usize..][..value.len()] == *value
            };
            if let Some(entry) = self.table.find(hash, is_it) {
                indices.push(entry.index);
                continue;
            }
            let repeats = (indices.len() + entries_before) - self.len();
            let looks_unique =
                entries_before == 0 && indices.len() >= TRIAL_VALUES && repeats < TRIAL_REPEATS;
            let bytes = self.bytes() + value.len() + ENTRY_BYTES;
            if looks_unique
                || self.len() == MAX_ENTRIES
                || self.plain.len() >= MAX_PLAIN_BYTES
                || bytes > max_bytes
            {
                self.plain.truncate(bytes_before);
                self.table
                    .retain(|entry| usize::from(entry.index) < entries_before);
                return false;
            }
            indices.push(self.insert(hash, value));
        }
        true
    }

    fn insert(&mut self, hash_of_value: u64, value: &[u8]) -> u16 {
        let index = self.len() as u16;
        let (start, size) = (self.plain.len() as u32, value.len() as u32);
        self.plain.extend_from_slice(value);
        let rehash = |entry: &Entry| {
            hash(
                &self.hasher,
                &self.plain[entry.start as usize..][..entry.size as usize],
            )
        };
        self.table
            .insert_unique(hash_of_value, Entry { start, size, index }, rehash);
        index
    }

    /// Appends the `indices` of a page's values.
    pub fn write_indices(&self, indices: &[u16], out: &mut Vec<u8>) {
        let width = hybrid::bit_width(self.len() as u32 - 1).max(1);
        out.push(width as u8);
        hybrid::write(indices, width, out);
    }

    /// The plain values that have these `indices`, each once and in no order.
    pub fn distinct(&self, indices: &[u16]) -> impl Iterator<Item = &[u8]> {
        let mut are_used = vec![false; self.len()];
        for &index in indices {
            are_used[usize::from(index)] = true;
        }
        let used = (self.table.iter()).filter(move |entry| are_used[usize::from(entry.index)]);
        used.map(|entry| &self.plain[entry.start as usize..][..entry.size as usize])
    }

    /// The entries in their plain encoding.
    pub fn plain(&self) -> &[u8] {
        &self.plain
    }
}

#[inline(always)]
fn hash(state: &RandomState, value: &[u8]) -> u64 {
    let mut hasher = state.build_hasher();
    hasher.write(value);
    hasher.finish()
}
