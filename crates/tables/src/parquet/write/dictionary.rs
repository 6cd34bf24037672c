//! The distinct values of a column chunk, for as long as there are few enough.

use std::hash::{BuildHasher, Hasher};

use foldhash::quality::RandomState;

/// Beyond this many entries the table leaves the cache, and indices save little.
const MAX_ENTRIES: usize = 1 << 15;

/// A reader holds the dictionary as one page. This is the usual limit.
const MAX_PLAIN_BYTES: usize = 1 << 20;

/// If nearly all of a chunk's first values differ, it has more than [`MAX_ENTRIES`]. Of 2,048 drawn
/// evenly from that many, 63 are repeats.
const TRIAL_VALUES: usize = 2048;
const TRIAL_REPEATS: usize = 32;

/// What an entry takes besides its value: its bound, its hash, and up to four slots.
const ENTRY_BYTES: usize = 26;
const FEWEST_SLOTS: usize = 64;

/// Entries are numbered as they appear, so the hash has no effect on the file.
pub(super) struct Dictionary {
    /// The entries in their plain encoding.
    plain: Vec<u8>,
    /// Where each starts there, and then where the last ends.
    bounds: Vec<u32>,
    hashes: Vec<u32>,
    /// An entry is in the first free slot from the one that its hash's low bits name. That has the high
    /// half of the hash, and in the low half its index plus one. At least half are free, and hold 0.
    slots: Vec<u32>,
    hasher: RandomState,
}

impl Default for Dictionary {
    fn default() -> Self {
        Self {
            plain: Vec::new(),
            bounds: vec![0],
            hashes: Vec::new(),
            slots: vec![0; FEWEST_SLOTS],
            hasher: RandomState::default(),
        }
    }
}

impl Dictionary {
    pub fn len(&self) -> usize {
        self.hashes.len()
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.plain.len() + ENTRY_BYTES * self.len()
    }

    /// Puts in `indices` the index of each of the plain `values`. If that is not worth it, or takes
    /// more than `max_bytes`, it says no, forgets their entries, and can encode no more.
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
            if let Some(index) = self.find(hash, value) {
                indices.push(index);
                continue;
            }
            let repeats = (indices.len() + entries_before) - self.len();
            let looks_unique =
                entries_before == 0 && indices.len() >= TRIAL_VALUES && repeats < TRIAL_REPEATS;
            let bytes = self.bytes() + value.len() + ENTRY_BYTES;
            let is_full = self.len() == MAX_ENTRIES || self.plain.len() >= MAX_PLAIN_BYTES;
            if looks_unique || is_full || bytes > max_bytes {
                self.plain.truncate(bytes_before);
                self.hashes.truncate(entries_before);
                return false;
            }
            indices.push(self.len() as u16);
            self.plain.extend_from_slice(value);
            self.end_entry(hash);
        }
        true
    }

    #[inline(always)]
    fn find(&self, hash: u32, value: &[u8]) -> Option<u16> {
        let mut at = hash as usize;
        loop {
            let slot = self.slots[at & (self.slots.len() - 1)];
            let index = (slot as u16).checked_sub(1)?;
            // No plain value is the start of another.
            if (slot ^ hash) >> u16::BITS == 0
                && self.plain[self.bounds[usize::from(index)] as usize..].starts_with(value)
            {
                return Some(index);
            }
            at += 1;
        }
    }

    /// Makes an entry of the last plain value, which has this `hash`.
    #[inline]
    fn end_entry(&mut self, hash: u32) {
        let mut placed = self.len();
        self.hashes.push(hash);
        self.bounds.push(self.plain.len() as u32);
        if 2 * self.len() > self.slots.len() {
            (self.slots, placed) = (vec![0; 2 * self.slots.len()], 0);
        }
        let mask = self.slots.len() - 1;
        for (&hash, number) in self.hashes[placed..].iter().zip(placed as u32 + 1..) {
            let mut at = hash as usize & mask;
            while self.slots[at] != 0 {
                at = (at + 1) & mask;
            }
            self.slots[at] = hash >> u16::BITS << u16::BITS | number;
        }
    }

    /// The plain values that have these `indices`, each once.
    pub fn distinct(&self, indices: &[u16]) -> impl Iterator<Item = &[u8]> {
        let mut are_used = vec![false; self.len()];
        indices
            .iter()
            .for_each(|&index| are_used[usize::from(index)] = true);
        let entries = self.bounds.array_windows().zip(are_used);
        (entries.filter(|(_, is_used)| *is_used))
            .map(|(&[start, end], _)| &self.plain[start as usize..end as usize])
    }

    /// The entries in their plain encoding.
    pub fn plain(&self) -> &[u8] {
        &self.plain
    }
}

#[inline(always)]
fn hash(state: &RandomState, value: &[u8]) -> u32 {
    let mut hasher = state.build_hasher();
    hasher.write(value);
    (hasher.finish() >> 32) as u32
}
