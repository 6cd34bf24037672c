//! What the kernels need to know of a layout. They are compiled once for each kind.

use super::{Fixed, Layout, Packed, Row};

/// How many bytes of a key a [`tag`](Framing::tag) holds.
pub(super) const TAG_KEY_BYTES: usize = 12;

/// Which [`Framing`] some records have.
#[derive(Clone, Copy, Debug)]
pub(super) enum Form {
    Fixed(Fixed),
    Rows,
    Packed(Packed),
}

impl From<Layout> for Form {
    fn from(layout: Layout) -> Self {
        match layout {
            Layout::Fixed(fixed) => Self::Fixed(fixed),
            Layout::Rows { .. } => Self::Rows,
        }
    }
}

/// Finds records and keys in bytes that start with a whole record.
pub(super) trait Framing: Copy {
    /// The first record.
    fn record(self, bytes: &[u8]) -> &[u8];

    /// Its key.
    fn key(self, bytes: &[u8]) -> &[u8];

    /// Whether tags hold whole keys, so that comparing tags is all it takes to order records.
    fn tags_decide(self) -> bool;

    /// An integer that orders like the key's bytes from `depth` on, as far as it holds them, and
    /// then like `tie_break`, which is its low 32 bits.
    #[inline]
    fn tag(self, bytes: &[u8], depth: usize, tie_break: u32) -> u128 {
        let key = self.key(bytes);
        let held = key.len().saturating_sub(depth).min(TAG_KEY_BYTES);
        // Reading past the key, and masking, is much faster than a copy of unknown length.
        let after_depth = bytes.get(self.key_offset() + depth..).unwrap_or_default();
        let wide = after_depth.first_chunk().copied().unwrap_or_else(|| {
            let mut wide = [0; 16];
            wide[..held].copy_from_slice(&after_depth[..held]);
            wide
        });
        u128::from_be_bytes(wide) & !(u128::MAX >> (8 * held)) | u128::from(tie_break)
    }

    /// Bytes before the key.
    fn key_offset(self) -> usize;
}

impl Framing for Fixed {
    #[inline]
    fn record(self, bytes: &[u8]) -> &[u8] {
        &bytes[..self.record_size]
    }

    #[inline]
    fn key(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.key_offset..][..self.key_size]
    }

    #[inline]
    fn tags_decide(self) -> bool {
        self.key_size <= TAG_KEY_BYTES
    }

    #[inline]
    fn key_offset(self) -> usize {
        self.key_offset
    }
}

/// The framing of [`Row`]s.
#[derive(Clone, Copy)]
pub(super) struct RowFraming;

impl Framing for RowFraming {
    #[inline]
    fn record(self, bytes: &[u8]) -> &[u8] {
        &bytes[..Row::at(bytes).bytes()]
    }

    #[inline]
    fn key(self, bytes: &[u8]) -> &[u8] {
        Row::at(bytes).key
    }

    #[inline]
    fn tags_decide(self) -> bool {
        false
    }

    #[inline]
    fn key_offset(self) -> usize {
        Row::HEADER_BYTES
    }
}

/// Whether two tags hold the same bytes of their keys.
#[inline]
pub(super) fn same_key_bits(a: u128, b: u128) -> bool {
    (a ^ b) >> 32 == 0
}

/// Starts to load `length` bytes from `bytes[at]` on into the cache, or as many as it takes for the
/// processor to go on by itself.
#[inline(always)]
pub(super) fn prefetch(bytes: &[u8], at: usize, length: usize) {
    const LINE_BYTES: usize = 64;
    const MOST_BYTES: usize = 1024;
    if length <= LINE_BYTES {
        return prefetch_index::prefetch_index(bytes, at + LINE_BYTES);
    }
    // Four lines at a time, so that records of like size take the same branches.
    let mut done = 0;
    while done < length.min(MOST_BYTES) {
        for line in 0..4 {
            prefetch_index::prefetch_index(bytes, at + done + line * LINE_BYTES);
        }
        done += 4 * LINE_BYTES;
    }
}

/// How many bytes `a` and `b` start with in common.
#[inline]
pub(crate) fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks().0);
    let same = 8 * words.take_while(|(a, b)| a == b).count();
    let rest = a[same..].iter().zip(&b[same..]);
    same + rest.take_while(|(a, b)| a == b).count()
}
