//! The sort kernel.

use super::Layout;
use super::framing::{Framing, RowFraming, TAG_KEY_BYTES, common_prefix, prefetch, same_key_bits};

/// Fewer tags than this are not worth the tables of a counting sort.
const FEWEST_COUNTED: usize = 512;
/// How far ahead records are loaded into the cache as they are taken out in order. Without that,
/// three quarters of the time went to waiting for each row's size.
const PREFETCH_RECORDS: usize = 16;
/// How far ahead a chunk is loaded as its tags are made. Each row's size must be read to find the next.
const PREFETCH_BYTES: usize = 4096;
/// So few records are compared by their keys sooner than they are given new tags.
const MOST_COMPARED: usize = 4;

/// Sorts chunks of records, stably.
///
/// It sorts 16-byte tags, not records: some of the key, then the record's offset, which keeps equal
/// keys in input order. If keys are too long for a tag, it holds what follows the prefix that they
/// all share, and each stretch of tags that come out alike is sorted again in the same way. A chunk
/// is meant to fit the processor's cache; a run is many chunks, put together by
/// [`Merger`](super::Merger).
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

    /// The records of `chunk`, which must be whole and under 4 GiB, in order.
    pub fn sort<'a>(&'a mut self, chunk: &'a [u8]) -> Sorted<'a> {
        match self.layout {
            Layout::Fixed(fixed) => self.sort_with(fixed, chunk),
            Layout::Rows { .. } => self.sort_with(RowFraming, chunk),
        }
        Sorted {
            layout: self.layout,
            chunk,
            tags: self.tags.iter(),
        }
    }

    fn sort_with(&mut self, framing: impl Framing, chunk: &[u8]) {
        self.tags.clear();
        let mut offset = 0;
        while offset < chunk.len() {
            let rest = &chunk[offset..];
            self.tags.push(framing.tag(rest, 0, offset as u32));
            let record_bytes = framing.record(rest).len();
            prefetch(rest, PREFETCH_BYTES, record_bytes);
            offset += record_bytes;
        }
        sort_tags(&mut self.tags, &mut self.scratch);
        if !framing.tags_decide() {
            sort_alike(framing, chunk, &mut self.tags, 0, &mut self.scratch);
        }
    }
}

/// Finishes the order of `tags`, which are sorted by the bytes of their keys that start at `depth`.
fn sort_alike(
    framing: impl Framing,
    chunk: &[u8],
    tags: &mut [u128],
    depth: usize,
    scratch: &mut Vec<u128>,
) {
    let record = |tag: u128| &chunk[tag as u32 as usize..];
    let depth = depth + TAG_KEY_BYTES;
    let rest = |tag: &u128| framing.key(record(*tag)).get(depth..).unwrap_or_default();
    for alike in tags.chunk_by_mut(|a, b| same_key_bits(*a, *b)) {
        if alike.len() <= MOST_COMPARED {
            alike.sort_by_key(rest);
            continue;
        }
        let first = rest(&alike[0]);
        let shared = (alike[1..].iter()).fold(first.len(), |shared, tag| {
            common_prefix(&first[..shared], rest(tag))
        });
        // No key is the start of another, so keys that share all of one are equal.
        if shared < first.len() {
            for tag in alike.iter_mut() {
                *tag = framing.tag(record(*tag), depth + shared, *tag as u32);
            }
            sort_tags(alike, scratch);
            sort_alike(framing, chunk, alike, depth + shared, scratch);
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

impl<'a> Sorted<'a> {
    #[inline]
    fn peek(&self) -> Option<&'a [u8]> {
        let offset = *self.tags.as_slice().first()? as u32 as usize;
        let record = self.layout.record(&self.chunk[offset..]);
        if let Some(&later) = self.tags.as_slice().get(PREFETCH_RECORDS) {
            prefetch(self.chunk, later as u32 as usize, record.len());
        }
        Some(record)
    }

    /// Copies the next records into `out`, and returns how many bytes that was. It stops only at
    /// the end, or at a record that does not fit.
    pub fn fill(&mut self, out: &mut [u8]) -> usize {
        let mut filled = 0;
        while let Some(record) = self.peek()
            && let Some(slot) = out.get_mut(filled..filled + record.len())
        {
            slot.copy_from_slice(record);
            filled += record.len();
            self.tags.next();
        }
        filled
    }
}

impl<'a> Iterator for Sorted<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let record = self.peek()?;
        self.tags.next();
        Some(record)
    }
}

/// Bits that one counting pass sorts by.
const DIGIT_BITS: u32 = 11;

/// Two counting passes sort `tags` by the first 22 bits in which they differ. That leaves little to
/// compare: random keys seldom agree in so many bits, and equal keys are still in order.
#[inline(never)] // Its tables would otherwise be in every frame of a recursion.
fn sort_tags(tags: &mut [u128], scratch: &mut Vec<u128>) {
    if tags.is_sorted() {
        return;
    }
    if tags.len() < FEWEST_COUNTED {
        return tags.sort_unstable();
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
