//! Digits in base 100, packed into an integer with one in each byte, so that their order is kept.
//!
//! A loop over digits mispredicts its last turn for nearly every value, and so costs several times
//! as much as working on all of them at once.

/// A 1 in each byte.
pub const ONES: u64 = u64::MAX / 0xff;
/// The first number that has too many digits.
pub const LIMIT: u64 = 100u64.pow(8);
const ASCII_ZEROS: u64 = ONES * b'0' as u64;

/// The digits of `value`, which is below the [`LIMIT`].
#[inline(always)]
pub fn from_integer(value: u64) -> u64 {
    // Each hundred becomes 256. Below 10,000, the product and shift divide by 100 exactly.
    let two = |value: u32| value + ((value * 5243) >> 19) * (256 - 100);
    let four = |value: u32| u64::from(two(value / 10_000) << 16 | two(value % 10_000));
    four((value / 100_000_000) as u32) << 32 | four((value % 100_000_000) as u32)
}

/// The digits of a number that is `written` as 1 to 16 decimal digits and nothing else.
#[inline(always)]
pub fn from_text(written: &[u8]) -> Option<u64> {
    let length = written.len();
    // Two loads that overlap cover any length. `high` and `low` get a decimal digit in each byte.
    let (high, low) = match length {
        1..=3 => {
            let digit = |at: usize| u64::from(written[at] ^ b'0') << (8 * (length - 1 - at));
            (0, digit(0) | digit(length / 2) | digit(length - 1))
        }
        4..=8 => {
            let digits =
                |bytes: &[u8; 4]| u64::from(u32::from_be_bytes(*bytes) ^ ASCII_ZEROS as u32);
            let first = digits(written.first_chunk()?) << (8 * (length - 4));
            (0, first | digits(written.last_chunk()?))
        }
        9..=16 => {
            let digits = |bytes: &[u8; 8]| u64::from_be_bytes(*bytes) ^ ASCII_ZEROS;
            let first = digits(written.first_chunk()?) >> (8 * (16 - length));
            (first, digits(written.last_chunk()?))
        }
        _ => return None,
    };
    // Adding 118 sets the top bit of a byte from 10 up, unless that is set already.
    let not_digits = |bytes: u64| (bytes | bytes.wrapping_add(ONES * 118)) & (ONES * 0x80);
    (not_digits(high) | not_digits(low) == 0).then(|| pair(high) << 32 | pair(low))
}

/// Eight decimal `digits` as four in base 100.
#[inline(always)]
fn pair(digits: u64) -> u64 {
    const LOW_BYTES: u64 = 0x00ff_00ff_00ff_00ff;
    let spread = (digits >> 8 & LOW_BYTES) * 10 + (digits & LOW_BYTES);
    let halves = (spread | spread >> 8) & 0x0000_ffff_0000_ffff;
    (halves | halves >> 16) & 0xffff_ffff
}
