//! Offset-value codes, by which a merge compares long keys as integers.
//!
//! A key's code says where it first differs from a *base* that is no greater, and what it has
//! there. Two codes with the same base order like their keys unless they are equal, and the greater
//! key's code is then also its code against the lesser. So a prefix that keys share is compared
//! once for each record, and not once for each level of the tree.
//!
//! From the top, a code has 32 bits that fall as the offset grows, the eight bytes at that offset,
//! and 32 bits that are left for the number of the source.

/// Offsets count in words of this many bytes.
const WORD_BYTES: usize = 8;
/// The top 32 bits of a code at offset 0. Those of a key that equals its base are 0.
const FIRST_OFFSET: usize = 1 << 30;

/// The code of `key` against a base that is less than every key.
#[inline]
pub(super) fn first(key: &[u8]) -> u128 {
    code(0, word(key, 0))
}

/// The code of `key` against `base`.
#[inline(always)]
pub(super) fn against(base: &[u8], key: &[u8]) -> u128 {
    difference(base, key, 0).map_or(0, |(offset, _, own)| code(offset, own))
}

/// Whether `code` is that of a key that equals its base.
#[inline]
pub(super) fn is_duplicate(code: u128) -> bool {
    code >> 32 == 0
}

/// Orders keys `a` and `b`, which have the same `tied` code, and gives the greater's code against
/// the lesser.
#[inline]
pub(super) fn break_tie(tied: u128, a: &[u8], b: &[u8]) -> (std::cmp::Ordering, u128) {
    let next = FIRST_OFFSET - (tied >> 96) as usize + 1;
    match difference(a, b, next) {
        Some((offset, a, b)) => (a.cmp(&b), code(offset, a.max(b))),
        None => (std::cmp::Ordering::Equal, 0),
    }
}

#[inline]
fn code(offset: usize, word: u64) -> u128 {
    ((FIRST_OFFSET - offset) as u128) << 96 | u128::from(word) << 32
}

/// The first offset from `start` on at which two keys differ, and their words there. No key is the
/// start of another, so if they differ, it is within the shorter.
#[inline(always)]
fn difference(a: &[u8], b: &[u8], start: usize) -> Option<(usize, u64, u64)> {
    for offset in start..a.len().min(b.len()).div_ceil(WORD_BYTES) {
        let (a, b) = (word(a, offset), word(b, offset));
        if a != b {
            return Some((offset, a, b));
        }
    }
    None
}

/// The word of `key` at `offset`, which must start inside it, with zeros after the key's end.
#[inline(always)]
fn word(key: &[u8], offset: usize) -> u64 {
    let rest = &key[offset * WORD_BYTES..];
    if let Some(word) = rest.first_chunk() {
        return u64::from_be_bytes(*word);
    }
    let last = match key.last_chunk() {
        Some(last) => u64::from_be_bytes(*last),
        None => key
            .iter()
            .fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    last.unbounded_shl(8 * (WORD_BYTES - rest.len()) as u32)
}
