//! LZ4 blocks of typed rows. The library reads them, but to write them it looks for a repeat at every byte.
//! Here one is sought only where a token starts, which is where nearly all do.

use super::sheet::shared_bytes;
use crate::records::{Pen, Row, TYPED, Token};

const HASH_BITS: u32 = 12;
const MIN_MATCH_BYTES: usize = 4;
/// A length from this on goes on in bytes of its own.
const LONG: usize = 15;
/// No match reaches into so many bytes at the end. The format asks for 12.
const TAIL_BYTES: usize = 16;

/// Puts the block for `rows` in `out`, and returns its size. It gives nothing unless they are typed and it fits.
pub(super) fn compress(rows: &[u8], out: &mut [u8]) -> Option<usize> {
    let (room, mut pen) = (out.len(), Pen(out));
    let limit = rows.len().checked_sub(TAIL_BYTES)?;
    // `last` has the last place with each hash.
    let (mut last, mut done, mut end) = ([0u32; 1 << HASH_BITS], 0, 0);
    while end < rows.len() {
        let row = Row::first(&rows[end..])?;
        let mut tokens = row.payload.strip_prefix(&[TYPED])?;
        // The first byte of a row is the one of its size that varies.
        let mut at = end + 1;
        end += row.bytes();
        while at < limit {
            let word = u64::from_le_bytes(*rows[at..].first_chunk()?);
            let hash = word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - HASH_BITS);
            let from = std::mem::replace(&mut last[hash as usize], at as u32) as usize;
            // The last match may have taken the start of this token's header.
            let (start, distance) = (at.max(done), at - from);
            if start < at + MIN_MATCH_BYTES && distance <= u16::MAX.into() {
                let size = shared_bytes(&rows[start - distance..], &rows[start..], limit - start);
                if size >= MIN_MATCH_BYTES {
                    put_literals(&rows[done..], start - done, size - MIN_MATCH_BYTES, &mut pen)?;
                    pen.block(&(distance as u16).to_le_bytes(), size_of::<u16>())?;
                    put_length(size - MIN_MATCH_BYTES, &mut pen)?;
                    done = start + size;
                }
            }
            at = end - tokens.len();
            if Token::take(&mut tokens).is_none() {
                break;
            }
        }
    }
    put_literals(&rows[done..], rows.len() - done, 0, &mut pen)?;
    Some(room - pen.0.len())
}

/// Begins a sequence with the first `size` bytes of `source`. Its match has so many `more` bytes than the least.
#[inline(always)]
fn put_literals(source: &[u8], size: usize, more: usize, pen: &mut Pen<'_>) -> Option<()> {
    pen.byte((size.min(LONG) << 4 | more.min(LONG)) as u8)?;
    put_length(size, pen)?;
    pen.bytes(source, size)
}

/// Puts what a sequence's first byte does not hold of `length`.
#[inline(always)]
fn put_length(length: usize, pen: &mut Pen<'_>) -> Option<()> {
    let mut rest = length.saturating_sub(LONG);
    while rest >= u8::MAX.into() {
        pen.byte(u8::MAX)?;
        rest -= usize::from(u8::MAX);
    }
    pen.block(&[rest as u8], usize::from(length >= LONG))
}
