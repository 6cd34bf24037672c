//! Moving a few bytes at a time.
//!
//! `memcpy` branches on the length, which for records of varying size is mispredicted. These take
//! a fixed number of bytes instead, wherever the slices are long enough for that.

/// Copies the first `len` bytes of `from` to the start of `to`. It may copy more.
#[inline(always)]
pub(crate) fn copy_at_least(to: &mut [u8], from: &[u8], len: usize) {
    const BYTES: usize = 48;
    match (to.first_chunk_mut::<BYTES>(), from.first_chunk()) {
        (Some(to), Some(from)) if len <= BYTES => *to = *from,
        _ => to[..len].copy_from_slice(&from[..len]),
    }
}

/// The `N` bytes from `at` on, with zeros for those that lie past the end of `bytes`.
#[inline(always)]
pub(crate) fn load<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    #[cold]
    fn padded<const N: usize>(rest: &[u8]) -> [u8; N] {
        std::array::from_fn(|at| rest.get(at).copied().unwrap_or_default())
    }
    match bytes.get(at..at + N) {
        Some(all) => all.try_into().expect("it has that length"),
        None => padded(bytes.get(at..).unwrap_or_default()),
    }
}

/// The `N` bytes of `bytes` from `at` on, to write to.
#[inline(always)]
pub(crate) fn place<const N: usize>(bytes: &mut [u8], at: usize) -> &mut [u8; N] {
    let place = &mut bytes[at..at + N];
    place.try_into().expect("it has that length")
}
