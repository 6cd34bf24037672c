//! Coding the text of a record as phrases, with a byte for each.
//!
//! A byte that starts no phrase is stored behind an escape. A text is padded with its last byte,
//! and its last phrase may run on into that. So one phrase serves for any length of trailing blanks.
//!
//! Which phrase comes next cannot be predicted, so the search has no branch. Hashes of the text's
//! first bytes name one *candidate*. That is compared with the text, and a table gives the longest
//! phrase within the bytes that agree.

use std::ops::Range;

use wide::u8x16;

use super::sheet::{Sheet, get, get_mut};
use crate::records::short::load;

/// The size of the longest phrase.
pub(super) const LONGEST_BYTES: usize = 32;
/// How many phrases there can be. The last code is the escape.
pub(super) const MOST: usize = 255;
pub(super) const ESCAPE: u8 = MOST as u8;

/// A phrase is found by a hash of its first bytes: as many of these as it has. Its *level* is the place
/// of that number here. One with fewer bytes has the next level, and is found by its first two.
const HASHED_BYTES: [usize; 3] = [16, 8, 4];
const SLOT_BITS: u32 = 12;
/// From the top, a slot has more bits of its phrase's hash, its level and its code.
const SLOT_HASH: u16 = 0xfc00;
const SHORT_LEVEL: u16 = (HASHED_BYTES.len() as u16) << 8;
const EMPTY_SLOT: u16 = SHORT_LEVEL | ESCAPE as u16;

/// As many bytes as a phrase can have.
type Window = [u8; LONGEST_BYTES];

/// How far one text of a batch has been coded. It is one word, so that a step is one addition.
///
/// From the top, it has 16 bits each for: the bytes that are left less one, which is negative at the end; the record's
/// number; the place of the next code in a [`Sheet`]; and that of the rest of the text in another.
#[derive(Clone, Copy, Default)]
pub(super) struct Cursor(i64);

/// The cursors of a batch, by the numbers of their records.
pub(super) type Cursors = [Cursor; 256];

/// The tables for the phrases of a model.
#[derive(Clone)]
#[repr(C, align(64))]
pub(super) struct Phrases {
    bytes: [Window; 256],
    /// What each phrase adds to a [`Cursor`]. The lowest byte is its size.
    steps: [i64; 256],
    slots: [u16; 1 << SLOT_BITS],
    /// The candidate for each two bytes, if no longer phrase is one.
    short: [u8; 1 << u16::BITS],
    /// For each phrase, the longest one within so many of its first bytes.
    within: [[u8; LONGEST_BYTES + 1]; 256],
}

impl Cursor {
    /// At the start of the text of `record`, which has `bytes` at `text_at`, and whose codes go to `code_at`.
    pub fn new(record: usize, bytes: usize, code_at: usize, text_at: usize) -> Self {
        Self((bytes as i64 - 1) << 48 | (record << 32 | code_at << 16 | text_at) as i64)
    }

    /// The place of the next code.
    pub fn code_at(self) -> usize {
        usize::from((self.0 >> 16) as u16)
    }

    fn text_at(self) -> usize {
        usize::from(self.0 as u16)
    }

    fn step(text_bytes: usize, code_bytes: usize) -> i64 {
        (code_bytes << 16 | text_bytes) as i64 - ((text_bytes as i64) << 48)
    }
}

impl Phrases {
    /// The tables for the first of the `wanted` phrases, and which those are. One that would be
    /// found in the place of an earlier one is left out.
    pub fn new<'a>(wanted: impl IntoIterator<Item = &'a [u8]>) -> (Box<Self>, Vec<&'a [u8]>) {
        let mut tables = Box::new(Self {
            bytes: [[0; _]; _],
            steps: [Cursor::step(1, 2); _],
            slots: [EMPTY_SLOT; _],
            short: [ESCAPE; _],
            within: [[ESCAPE; _]; _],
        });
        let mut chosen = Vec::new();
        for phrase in wanted {
            if chosen.len() < MOST && tables.add(phrase, chosen.len() as u8) {
                chosen.push(phrase);
            }
        }
        for (code, phrase) in (0..=u8::MAX).zip(&chosen) {
            if let [byte] = **phrase {
                let pairs = tables.short.iter_mut().skip(byte.into()).step_by(256);
                pairs.filter(|it| **it == ESCAPE).for_each(|it| *it = code);
            }
            let mut longest = ESCAPE;
            for (bytes, within) in tables.within[usize::from(code)].iter_mut().enumerate() {
                let start = chosen
                    .iter()
                    .position(|&it| Some(it) == phrase.get(..bytes));
                longest = start.map_or(longest, |it| it as u8);
                *within = longest;
            }
        }
        (tables, chosen)
    }

    /// Gives `phrase` the `code`, unless another has its place.
    fn add(&mut self, phrase: &[u8], code: u8) -> bool {
        let window: Window = load(phrase, 0);
        let level = HASHED_BYTES.partition_point(|&hashed| hashed > phrase.len());
        if let Some(&hashed) = HASHED_BYTES.get(level) {
            let (slot, bits) = hash(&window, hashed);
            if self.slots[slot] != EMPTY_SLOT {
                return false;
            }
            self.slots[slot] = bits | (level as u16) << 8 | u16::from(code);
        } else if phrase.len() > 1 {
            let candidate = &mut self.short[pair(&window)];
            if *candidate != ESCAPE {
                return false;
            }
            *candidate = code;
        }
        self.bytes[usize::from(code)] = window;
        self.steps[usize::from(code)] = Cursor::step(phrase.len(), 1);
        true
    }

    /// Divides the padded `text` greedily, and gives `take` the code and the place of each phrase or
    /// escaped byte.
    pub fn parse(&self, text: &[u8], mut take: impl FnMut(u8, Range<usize>)) {
        let mut at = 0;
        while at + LONGEST_BYTES < text.len() {
            let window = load(text, at);
            let code = self.start_of(&window, self.candidate(&window));
            let end = at + self.len(code);
            take(code, std::mem::replace(&mut at, end)..end);
        }
    }

    #[inline(always)]
    fn len(&self, code: u8) -> usize {
        usize::from(self.steps[usize::from(code)] as u8)
    }

    /// The code of the phrase that is most likely to start `window`.
    #[inline(always)]
    fn candidate(&self, window: &Window) -> u8 {
        // A slot that has other bits of the hash comes out larger than any that has the same.
        let probe = |hashed| {
            let (slot, bits) = hash(window, hashed);
            u32::from(self.slots[slot] ^ bits)
        };
        let short = u32::from(SHORT_LEVEL) | u32::from(self.short[pair(window)]);
        HASHED_BYTES.map(probe).into_iter().fold(short, u32::min) as u8
    }

    /// The code of the longest phrase that starts both `window` and the `candidate`.
    #[inline(always)]
    fn start_of(&self, window: &Window, candidate: u8) -> u8 {
        let candidate = usize::from(candidate);
        let half = |at| {
            let halves = [window, &self.bytes[candidate]].map(|it| u8x16::from_array(load(it, at)));
            u64::from(halves[0].simd_eq(halves[1]).to_bitmask() as u16) << at
        };
        self.within[candidate][(half(0) | half(16)).trailing_ones() as usize]
    }

    /// Writes the `codes` of the `texts` that the first `count` `cursors` have. It may write over the byte after each text's.
    pub fn encode(&self, texts: &Sheet, cursors: &mut Cursors, count: usize, codes: &mut Sheet) {
        self.advance(cursors, count, |open, found| {
            // Each loop is short enough for the processor to overlap several of its steps.
            for (cursor, code) in open.iter().zip(&mut *found) {
                *code = self.candidate(get(texts, cursor.text_at()));
            }
            for (cursor, code) in open.iter().zip(found) {
                let window = get(texts, cursor.text_at());
                *code = self.start_of(window, *code);
                *get_mut(codes, cursor.code_at()) = [*code, window[0]];
            }
        });
    }

    /// The reverse. It may write over as many bytes after each text as the longest phrase has.
    pub fn decode(&self, codes: &Sheet, cursors: &mut Cursors, count: usize, texts: &mut Sheet) {
        self.advance(cursors, count, |open, found| {
            for (cursor, found) in open.iter().zip(found) {
                let [code, escaped] = *get(codes, cursor.code_at());
                let window = get_mut(texts, cursor.text_at());
                *window = self.bytes[usize::from(code)];
                // The escape's own bytes are zeros.
                window[0] |= escaped & u8::from(code != ESCAPE).wrapping_sub(1);
                *found = code;
            }
        });
    }

    /// Moves the first `count` `cursors` to the ends of their texts, by the code that `round` finds for each that is open.
    ///
    /// Each round takes one phrase of every text that has any left. So no step waits for the one
    /// before it, and no branch depends on how many phrases a text has.
    #[inline(always)]
    fn advance(
        &self,
        cursors: &mut Cursors,
        count: usize,
        mut round: impl FnMut(&[Cursor], &mut [u8]),
    ) {
        let (mut open, mut found) = (*cursors, [0; 256]);
        let mut open_count = count as u8;
        while open_count > 0 {
            let count = usize::from(std::mem::take(&mut open_count));
            round(&open[..count], &mut found[..count]);
            for number in 0..count {
                let next = Cursor(open[number].0 + self.steps[usize::from(found[number])]);
                cursors[usize::from((next.0 >> 32) as u8)] = next;
                open[usize::from(open_count)] = next;
                open_count += u8::from(next.0 >= 0);
            }
        }
    }
}

#[inline(always)]
fn pair(window: &Window) -> usize {
    u16::from_le_bytes(load(window, 0)).into()
}

/// A hash of the first `bytes` of `window`, which are 16, or at most 8: a slot, and the bits for it to hold.
#[inline(always)]
fn hash(window: &Window, bytes: usize) -> (usize, u16) {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let word = |at| u64::from_le_bytes(load(window, at));
    let key = match bytes {
        ..=8 => word(0) & u64::MAX >> (64 - 8 * bytes),
        _ => word(0) ^ word(8).rotate_left(29),
    };
    let hash = key.wrapping_mul(ODD);
    (
        (hash >> (u64::BITS - SLOT_BITS)) as usize,
        (hash >> 36) as u16 & SLOT_HASH,
    )
}
