//! The encoding DELTA_BINARY_PACKED, which gives each integer only the bits of its difference from the one before.

use crate::parquet::datum::{leading_number, put_varint};
use crate::parquet::meaning::sign_extended;

/// The least sizes that the format allows, which parquet-java has too.
const BLOCK_VALUES: usize = 128;
const MINIBLOCK_VALUES: usize = 32;
const MINIBLOCKS: usize = BLOCK_VALUES / MINIBLOCK_VALUES;

/// Appends the `plain` integers, which have `N` bytes each. There is at least one.
pub(super) fn write<const N: usize>(plain: &[u8], out: &mut Vec<u8>) {
    let values = plain.as_chunks::<N>().0;
    let bits = |value: &[u8; N]| leading_number(value, N);
    // Differences wrap around in `N` bytes. Most readers refuse one that has more bits than its type.
    let mask = u64::MAX >> (64 - 8 * N);
    for number in [BLOCK_VALUES, MINIBLOCKS, values.len()] {
        put_varint(number as u64, out);
    }
    let mut last = bits(&values[0]);
    put_signed(sign_extended(last, N), out);
    for block in values[1..].chunks(BLOCK_VALUES) {
        let (mut deltas, mut least) = ([0; BLOCK_VALUES], i64::MAX);
        for (delta, value) in deltas.iter_mut().zip(block) {
            *delta = bits(value).wrapping_sub(last) & mask;
            (last, least) = (bits(value), least.min(sign_extended(*delta, N)));
        }
        for delta in &mut deltas[..block.len()] {
            *delta = delta.wrapping_sub(least as u64) & mask;
        }
        put_signed(least, out);
        let miniblocks = deltas.as_chunks::<MINIBLOCK_VALUES>().0;
        let widths: [u8; MINIBLOCKS] = std::array::from_fn(|at| {
            let all = miniblocks[at].iter().fold(0, |all, it| all | it);
            (u64::BITS - all.leading_zeros()) as u8
        });
        out.extend_from_slice(&widths);
        for (miniblock, width) in miniblocks.iter().zip(widths) {
            pack(miniblock, width.into(), out);
        }
    }
}

fn put_signed(value: i64, out: &mut Vec<u8>) {
    put_varint((value << 1 ^ value >> 63) as u64, out);
}

/// Appends `width` bits of each of the `values`, the lowest first.
fn pack(values: &[u64; MINIBLOCK_VALUES], width: usize, out: &mut Vec<u8>) {
    let mut words = [0u64; MINIBLOCK_VALUES + 1];
    for (at, &value) in values.iter().enumerate() {
        let (word, shift) = (at * width / 64, at * width % 64);
        let shifted = u128::from(value) << shift;
        words[word] |= shifted as u64;
        words[word + 1] = (shifted >> 64) as u64;
    }
    let bytes = words.map(u64::to_le_bytes);
    out.extend_from_slice(&bytes.as_flattened()[..MINIBLOCK_VALUES * width / 8]);
}
