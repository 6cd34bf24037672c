//! The sort kernel.

use wide::bytemuck::{cast, cast_slice_mut};

use super::framing::{
    Form, Framing, RowFraming, TAG_KEY_BYTES, common_prefix, prefetch, same_key_bits,
};
use super::short::copy_at_least;
use super::{Layout, Packed};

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
    form: Form,
    tags: Vec<u128>,
    scratch: Vec<u128>,
}

impl Sorter {
    /// A sorter that reuses its scratch space from chunk to chunk.
    pub fn new(layout: Layout) -> Self {
        Self::of(layout.into())
    }

    /// Like [`new`](Self::new), for chunks of packed records, which stay packed.
    pub fn packed(packed: Packed) -> Self {
        Self::of(Form::Packed(packed))
    }

    fn of(form: Form) -> Self {
        Self {
            form,
            tags: Vec::new(),
            scratch: Vec::new(),
        }
    }

    /// The records of `chunk`, which must be whole and under 4 GiB, in order.
    pub fn sort<'a>(&'a mut self, chunk: &'a [u8]) -> Sorted<'a> {
        match self.form {
            Form::Fixed(fixed) => self.sort_with(fixed, chunk),
            Form::Rows => self.sort_with(RowFraming, chunk),
            Form::Packed(packed) => self.sort_with(packed, chunk),
        }
        Sorted {
            form: self.form,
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
    form: Form,
    chunk: &'a [u8],
    tags: std::slice::Iter<'a, u128>,
}

impl<'a> Sorted<'a> {
    /// Whether every record has been taken.
    pub fn is_empty(&self) -> bool {
        self.tags.as_slice().is_empty()
    }

    /// The bytes that start with the next record, and its size.
    #[inline(always)]
    fn peek(&self, framing: impl Framing) -> Option<(&'a [u8], usize)> {
        let bytes = &self.chunk[*self.tags.as_slice().first()? as u32 as usize..];
        let len = framing.record(bytes).len();
        if let Some(&later) = self.tags.as_slice().get(PREFETCH_RECORDS) {
            prefetch(self.chunk, later as u32 as usize, len);
        }
        Some((bytes, len))
    }

    /// Copies the next records into `out`, and returns how many bytes that was. It stops only at
    /// the end, or at a record that does not fit. It may write over the rest of `out`.
    pub fn fill(&mut self, out: &mut [u8]) -> usize {
        match self.form {
            Form::Fixed(fixed) => self.fill_with(fixed, out),
            Form::Rows => self.fill_with(RowFraming, out),
            Form::Packed(packed) => self.fill_with(packed, out),
        }
    }

    fn fill_with(&mut self, framing: impl Framing, out: &mut [u8]) -> usize {
        let mut filled = 0;
        while let Some((bytes, len)) = self.peek(framing)
            && filled + len <= out.len()
        {
            copy_at_least(&mut out[filled..], bytes, len);
            filled += len;
            self.tags.next();
        }
        filled
    }
}

impl<'a> Iterator for Sorted<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let (bytes, len) = match self.form {
            Form::Fixed(fixed) => self.peek(fixed),
            Form::Rows => self.peek(RowFraming),
            Form::Packed(packed) => self.peek(packed),
        }?;
        self.tags.next();
        Some(&bytes[..len])
    }
}

/// Bits that one counting pass sorts by.
const DIGIT_BITS: u32 = 11;
const MOST_DIGITS: usize = 4;
/// What a word has left, below its digits, for the number of its tag.
const NUMBER_BITS: u32 = u64::BITS - MOST_DIGITS as u32 * DIGIT_BITS;
/// Digits are used until they can tell apart this many times as many keys as there are tags.
const SPARSENESS: usize = 32;

/// Counting passes sort `tags` by the first bits in which they differ: 22 for random keys, and up
/// to 44 for text. That leaves little to compare, since other keys seldom agree in so many, and
/// equal keys are still in order. The passes move only a word for each tag.
#[inline(never)] // Its tables would otherwise be in every frame of a recursion.
fn sort_tags(tags: &mut [u128], scratch: &mut Vec<u128>) {
    if tags.is_sorted() {
        return;
    }
    let count = tags.len();
    if !(FEWEST_COUNTED..1 << NUMBER_BITS).contains(&count) {
        return tags.sort_unstable();
    }
    // Tags that are out of order differ in their keys, which lie above the lowest 32 bits.
    let differing = tags.iter().fold(0, |bits, tag| bits | (tag ^ tags[0])) >> 32 << 32;
    let skipped = differing.leading_zeros();
    let digits_of = |tag: u128| ((tag & differing) << skipped >> u64::BITS) as u64 >> NUMBER_BITS;

    scratch.resize(count, 0);
    let words: &mut [u64] = cast_slice_mut(scratch);
    let (mut to, mut from) = words.split_at_mut(count);
    let mut counts = [[0_u32; 1 << DIGIT_BITS]; MOST_DIGITS];
    for ((word, &tag), number) in from.iter_mut().zip(&*tags).zip(0..) {
        *word = digits_of(tag) << NUMBER_BITS | number;
        for (place, counts) in counts.iter_mut().enumerate() {
            counts[digit(*word, place)] += 1;
        }
    }
    let values = |counts: &[u32; _]| counts.iter().filter(|&&it| it > 0).count();
    let first_keys = values(&counts[0]).saturating_mul(values(&counts[1]));
    // An even number of passes leaves the words where they began.
    let digits = if first_keys >= SPARSENESS * count {
        2
    } else {
        MOST_DIGITS
    };
    for place in (0..digits).rev() {
        let next = &mut counts[place];
        let mut start = 0;
        next.iter_mut()
            .for_each(|count| start += std::mem::replace(count, start));
        for &word in &*from {
            let slot = &mut next[digit(word, place)];
            to[*slot as usize] = word;
            *slot += 1;
        }
        std::mem::swap(&mut from, &mut to);
    }
    // Each tag takes the place of words that have been read.
    for at in 0..count {
        let tag: [u64; 2] = cast(tags[words[count + at] as usize % (1 << NUMBER_BITS)]);
        words[2 * at..][..2].copy_from_slice(&tag);
    }
    tags.copy_from_slice(scratch);

    let sorted_by = |tag: &u128| digits_of(*tag) >> ((MOST_DIGITS - digits) as u32 * DIGIT_BITS);
    let mut rest = tags;
    while let Some(fall) = rest.windows(2).position(|pair| pair[0] > pair[1]) {
        let differs = |tag: &u128| sorted_by(tag) != sorted_by(&rest[fall]);
        let start = rest[..fall]
            .iter()
            .rposition(differs)
            .map_or(0, |it| it + 1);
        let end = rest[fall..]
            .iter()
            .position(differs)
            .map_or(rest.len(), |it| fall + it);
        rest[start..end].sort_unstable();
        rest = &mut rest[end..];
    }
}

/// The digit of `word` at `place`, counted from the top.
#[inline(always)]
fn digit(word: u64, place: usize) -> usize {
    (word >> (u64::BITS - (place as u32 + 1) * DIGIT_BITS)) as usize % (1 << DIGIT_BITS)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng as _, SeedableRng as _};

    use super::*;

    /// Few values in a byte take more digits, and leave more keys that the digits do not tell apart.
    #[test]
    fn tags_are_sorted_whatever_their_bytes_can_be() {
        let mut dice = StdRng::seed_from_u64(1);
        for values in [1, 2, 3, 16, 200, 256] {
            for (shared_bytes, key_bytes) in [(0, 1), (0, 3), (0, 12), (5, 12), (11, 12)] {
                let tag = |offset: u128| {
                    let mut bytes = [0; 16];
                    bytes[..shared_bytes].fill(b'x');
                    bytes[shared_bytes..key_bytes].fill_with(|| dice.random_range(0..values) as u8);
                    u128::from_be_bytes(bytes) | offset
                };
                let mut tags = Vec::from_iter((0..5001).map(tag));
                let mut expected = tags.clone();
                expected.sort_unstable();
                sort_tags(&mut tags, &mut vec![7; 9000]);
                assert!(
                    tags == expected,
                    "{values} values in {shared_bytes}..{key_bytes}"
                );
            }
        }
    }
}
