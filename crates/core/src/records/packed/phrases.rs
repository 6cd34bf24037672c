//! Coding the text of a record as phrases, with a byte for each.
//!
//! A byte that starts no phrase is stored behind an escape. A text is padded with its last byte,
//! and its last phrase may run on into that. So one phrase serves for any length of trailing blanks.

use std::array::from_fn;
use std::ops::Range;

/// The size of the longest phrase.
pub(super) const LONGEST_BYTES: usize = 32;
/// How many phrases there can be. The last code is the escape.
pub(super) const MOST: usize = 255;
pub(super) const ESCAPE: u8 = MOST as u8;

/// A phrase is found by a hash of its first bytes: as many of these as it has. Only one phrase has
/// each hash, so a search is one comparison for each of these at most.
const HASHED_BYTES: [usize; 5] = [16, 8, 4, 2, 1];
const HASH_BITS: u32 = 12;

/// As many bytes as a phrase can have, in words. LLVM makes slow code of comparing them as bytes.
type Window = [u64; LONGEST_BYTES / 8];

/// Room for the text of a record, and for a phrase after its last byte.
pub(super) struct Text {
    bytes: [u8; 256 + LONGEST_BYTES],
    len: usize,
}

/// The tables for the phrases of a model.
pub(super) struct Phrases {
    count: usize,
    phrases: Box<[Phrase; 256]>,
    slots: Box<[[u8; 1 << HASH_BITS]; HASHED_BYTES.len()]>,
}

#[derive(Clone, Copy, Default)]
struct Phrase {
    bytes: Window,
    /// All ones for each byte that it has.
    mask: Window,
    len: u8,
}

impl Text {
    /// Room for the bytes in `stretches` of a record.
    pub fn new(stretches: &[Range<usize>]) -> Self {
        Self {
            bytes: [0; _],
            len: stretches.iter().map(Range::len).sum(),
        }
    }

    /// Takes the `stretches` of `record`.
    #[inline]
    pub fn gather(&mut self, stretches: &[Range<usize>], record: &[u8]) {
        let mut at = 0;
        for stretch in stretches {
            self.bytes[at..][..stretch.len()].copy_from_slice(&record[stretch.clone()]);
            at += stretch.len();
        }
        let last = stretches.last().map_or(0, |last| record[last.end - 1]);
        self.bytes[at..][..LONGEST_BYTES].fill(last);
    }

    /// Puts its bytes back in the `stretches` of `record`.
    #[inline]
    pub fn scatter(&self, stretches: &[Range<usize>], record: &mut [u8]) {
        let mut at = 0;
        for stretch in stretches {
            record[stretch.clone()].copy_from_slice(&self.bytes[at..][..stretch.len()]);
            at += stretch.len();
        }
    }

    /// Its bytes in `range`, which may reach into the padding.
    pub fn get(&self, range: Range<usize>) -> &[u8] {
        &self.bytes[range]
    }

    #[inline]
    fn window(&self, at: usize) -> Window {
        let rest = &self.bytes[usize::from(at as u8)..];
        window(rest.first_chunk().expect("a text is padded"))
    }
}

impl Phrases {
    pub fn new() -> Self {
        Self {
            count: 0,
            phrases: Box::new([Phrase::default(); _]),
            slots: Box::new([[ESCAPE; _]; _]),
        }
    }

    /// Gives `bytes` the next code, unless there is none left or another phrase has their hash.
    pub fn add(&mut self, bytes: &[u8]) -> bool {
        let padded = |byte: fn(&u8) -> u8| window(&from_fn(|at| bytes.get(at).map_or(0, byte)));
        let phrase = Phrase {
            bytes: padded(|&byte| byte),
            mask: padded(|_| u8::MAX),
            len: bytes.len() as u8,
        };
        let level = HASHED_BYTES.partition_point(|&hashed| hashed > bytes.len());
        let slot = &mut self.slots[level][hash(&phrase.bytes, HASHED_BYTES[level])];
        let is_added = self.count < MOST && *slot == ESCAPE;
        if is_added {
            *slot = self.count as u8;
            self.phrases[self.count] = phrase;
            self.count += 1;
        }
        is_added
    }

    /// Divides `text` greedily, and gives `take` the code and the place of each phrase or escaped
    /// byte.
    #[inline]
    pub fn parse(&self, text: &Text, mut take: impl FnMut(u8, Range<usize>)) {
        let mut at = 0;
        while at < text.len {
            let (code, len) = self.longest(&text.window(at));
            take(code, at..at + len);
            at += len;
        }
    }

    #[inline]
    fn longest(&self, window: &Window) -> (u8, usize) {
        for (slots, hashed) in self.slots.iter().zip(HASHED_BYTES) {
            let code = slots[hash(window, hashed)];
            let phrase = &self.phrases[usize::from(code)];
            if code != ESCAPE && phrase.starts(window) {
                return (code, phrase.len.into());
            }
        }
        (ESCAPE, 1)
    }

    /// Writes the codes of `text` at the start of `out`, and returns their size.
    #[inline]
    pub fn encode(&self, text: &Text, out: &mut [u8]) -> usize {
        let mut at = 0;
        self.parse(text, |code, place| {
            out[at..at + 2].copy_from_slice(&[code, text.bytes[place.start]]);
            at += 1 + usize::from(code == ESCAPE);
        });
        at
    }

    /// Fills `text` from the start of `code`, and returns the rest of that.
    #[inline]
    pub fn decode<'a>(&self, mut code: &'a [u8], text: &mut Text) -> Option<&'a [u8]> {
        let mut at = 0;
        while at < text.len {
            let room = &mut text.bytes[usize::from(at as u8)..][..LONGEST_BYTES];
            match *code.split_off_first()? {
                ESCAPE => {
                    room[0] = *code.split_off_first()?;
                    at += 1;
                }
                number => {
                    let phrase = &self.phrases[usize::from(number)];
                    room.copy_from_slice(phrase.bytes.map(u64::to_le_bytes).as_flattened());
                    at += usize::from(phrase.len);
                }
            }
        }
        Some(code)
    }
}

impl Phrase {
    #[inline]
    fn starts(&self, window: &Window) -> bool {
        let differences = (0..window.len()).map(|at| (window[at] & self.mask[at]) ^ self.bytes[at]);
        differences.fold(0, |all, difference| all | difference) == 0
    }
}

#[inline]
fn window(bytes: &[u8; LONGEST_BYTES]) -> Window {
    from_fn(|word| u64::from_le_bytes(bytes.as_chunks().0[word]))
}

/// A hash of the first `bytes` of `window`, which are 16, or at most 8.
#[inline]
fn hash(window: &Window, bytes: usize) -> usize {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let key = match bytes {
        ..=8 => window[0] & u64::MAX >> (64 - 8 * bytes),
        _ => window[0] ^ window[1].rotate_left(29),
    };
    (key.wrapping_mul(ODD) >> (u64::BITS - HASH_BITS)) as usize
}
