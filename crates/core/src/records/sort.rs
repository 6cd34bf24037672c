//! The sort kernel.

use super::Layout;
use super::layout::same_start;

/// Sorts chunks of records, stably.
///
/// It sorts 16-byte tags, not records: the start of the key, then the record's offset, which keeps equal keys in
/// input order. Keys too long for a tag are then put right within each stretch of tags that start alike. A chunk
/// is meant to fit the processor's cache; a run is many chunks, put together by [`Merger`](super::Merger).
#[derive(Debug)]
pub struct Sorter {
    layout: Layout,
    tags: Vec<u128>,
    scratch: Vec<u128>,
}

impl Sorter {
    /// A sorter that reuses its scratch space from chunk to chunk.
    pub fn new(layout: Layout) -> Self {
        Self {
            layout,
            tags: Vec::new(),
            scratch: Vec::new(),
        }
    }

    /// The records of `chunk`, which must be under 4 GiB, in order.
    pub fn sort<'a>(&'a mut self, chunk: &'a [u8]) -> Sorted<'a> {
        let layout = self.layout;
        let at = move |tag: &u128| &chunk[*tag as u32 as usize..];
        self.tags.clear();
        self.tags.extend(
            (0..chunk.len())
                .step_by(layout.record_size())
                .map(|at| layout.tag(&chunk[at..], at as u32)),
        );
        sort_tags(&mut self.tags, &mut self.scratch);
        if !layout.tags_decide() {
            for alike in self.tags.chunk_by_mut(|a, b| same_start(*a, *b)) {
                alike.sort_by_key(|tag| layout.key(at(tag)));
            }
        }
        Sorted {
            layout,
            chunk,
            tags: self.tags.iter(),
        }
    }
}

/// The records of a chunk, in order.
#[derive(Debug)]
pub struct Sorted<'a> {
    layout: Layout,
    chunk: &'a [u8],
    tags: std::slice::Iter<'a, u128>,
}

impl Sorted<'_> {
    /// Copies the next records into `out`, and returns how many bytes that was. It leaves room for another record
    /// only if there is none.
    pub fn fill(&mut self, out: &mut [u8]) -> usize {
        let mut filled = 0;
        for slot in out.chunks_exact_mut(self.layout.record_size()) {
            let Some(record) = self.next() else {
                break;
            };
            slot.copy_from_slice(record);
            filled += slot.len();
        }
        filled
    }
}

impl<'a> Iterator for Sorted<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let offset = *self.tags.next()? as u32 as usize;
        Some(self.layout.record(&self.chunk[offset..]))
    }
}

/// Bits that one counting pass sorts by.
const DIGIT_BITS: u32 = 11;

/// Two counting passes sort `tags` by the first 22 bits in which they differ. That leaves little to compare: random
/// keys seldom agree in so many bits, and equal keys are still in order.
fn sort_tags(tags: &mut [u128], scratch: &mut Vec<u128>) {
    if tags.is_sorted() {
        return;
    }
    let differing = tags.iter().fold(0, |bits, tag| bits | (tag ^ tags[0]));
    // Tags that are out of order differ in their keys, which lie above the lowest 32 bits.
    let shift = differing.ilog2() + 1 - 2 * DIGIT_BITS;
    scratch.resize(tags.len(), 0);
    sort_by_digit(tags, scratch, shift);
    sort_by_digit(scratch, tags, shift + DIGIT_BITS);
    tags.chunk_by_mut(|a, b| (a ^ b) >> shift == 0)
        .filter(|alike| alike.len() > 1)
        .for_each(<[_]>::sort_unstable);
}

/// Copies `from` to `to`, sorted stably by the digit at bit `shift`.
fn sort_by_digit(from: &[u128], to: &mut [u128], shift: u32) {
    let digit = |tag: u128| (tag >> shift) as usize % (1 << DIGIT_BITS);
    let mut next = [0_u32; 1 << DIGIT_BITS];
    from.iter().for_each(|&tag| next[digit(tag)] += 1);
    let mut start = 0;
    next.iter_mut()
        .for_each(|count| start += std::mem::replace(count, start));
    for &tag in from {
        let slot = &mut next[digit(tag)];
        to[*slot as usize] = tag;
        *slot += 1;
    }
}
