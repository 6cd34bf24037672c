//! Scratch memory for one batch of records.

/// Bytes whose places count modulo 65,536, and are followed by spare ones. So no access needs a
/// check of its bounds, which would be half the instructions of the kernels here.
pub(super) type Sheet = [u8; (1 << u16::BITS) + 48];

/// The `N` bytes at `at`.
#[inline(always)]
pub(super) fn get<const N: usize>(sheet: &Sheet, at: usize) -> &[u8; N] {
    (sheet[usize::from(at as u16)..].first_chunk()).expect("a sheet has bytes to spare")
}

/// The same, to write to.
#[inline(always)]
pub(super) fn get_mut<const N: usize>(sheet: &mut Sheet, at: usize) -> &mut [u8; N] {
    (sheet[usize::from(at as u16)..].first_chunk_mut()).expect("a sheet has bytes to spare")
}

/// Copies `len` bytes, and up to 31 more.
#[inline(always)]
pub(super) fn copy(to: &mut Sheet, to_at: usize, from: &Sheet, from_at: usize, len: usize) {
    match len {
        ..=16 => *get_mut::<16>(to, to_at) = *get(from, from_at),
        17..=48 => *get_mut::<48>(to, to_at) = *get(from, from_at),
        _ => to[to_at..][..len].copy_from_slice(&from[from_at..][..len]),
    }
}
