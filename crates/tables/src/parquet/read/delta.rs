//! Checking the counts in a page of delta-encoded strings. The library allocates for them
//! unchecked, and an allocation that fails ends the process.

use parquet::basic::Encoding;

use crate::parquet::datum::take_varint;

/// Whether the `bytes` of a page with this `encoding` claim at most `count` values.
pub(super) fn has_at_most(encoding: Encoding, mut bytes: &[u8], count: u32) -> bool {
    let lists_of_sizes = match encoding {
        // Those of the shared prefixes, and then those of the suffixes.
        Encoding::DELTA_BYTE_ARRAY => 2,
        Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
        _ => 0,
    };
    (0..lists_of_sizes).all(|_| skip_sizes(&mut bytes, count).is_some())
}

/// Skips the delta-packed integers that `bytes` starts with, unless there are more than `max`.
fn skip_sizes(bytes: &mut &[u8], max: u32) -> Option<()> {
    let [per_block, miniblocks, count, _first] = [(); 4].map(|()| take_varint(bytes));
    let per_miniblock = per_block?.checked_div(miniblocks?)?;
    let mut left = count
        .filter(|&count| count <= max.into())?
        .saturating_sub(1);
    while left > 0 {
        let _least_delta = take_varint(bytes)?;
        for &width in bytes.split_off(..miniblocks? as usize)? {
            if left > 0 {
                // Some writers leave out the padding of the last.
                let size = (u64::from(width) * per_miniblock / 8).min(bytes.len() as u64);
                *bytes = &bytes[size as usize..];
                left = left.saturating_sub(per_miniblock);
            }
        }
    }
    Some(())
}
