//! Coding 16 columns at once, with the vector instructions that every x86-64 and arm64 processor has.
//!
//! That serves the commonest columns: constants, and digits. A *digit* takes four bits, and its
//! symbols lie in one or two ranges of 16 values in all, as decimal and hexadecimal digits do.

use wide::bytemuck::cast;
use wide::{i16x8, u8x16, u16x8};

use super::model::Column;
use super::sheet::{Sheet, get, get_mut};

const LANES: usize = 16;
/// Fewer digits in a row are left to the tables, which waste no half byte on an odd number of them.
const FEWEST_DIGITS: usize = 6;

/// Neighbouring bytes of a record, a lane for each. Its digits come first, and its constants anywhere after them.
#[derive(Clone, Copy)]
pub(super) struct Strip {
    offset: usize,
    code_offset: usize,
    /// All ones in the lanes of its columns.
    owned: u8x16,
    /// 15 in the lanes of its digits.
    mask: u8x16,
    first: u8x16,
    second: u8x16,
    gap: u8x16,
}

/// The symbols of a lane. Code 0 is `first`, and from code `second` on, `gap` values are skipped.
#[derive(Clone, Copy, Default)]
struct Alphabet {
    first: u8,
    second: u8,
    gap: u8,
}

impl Alphabet {
    /// Nothing unless `column` is a digit.
    fn of_digit(column: &Column) -> Option<Self> {
        let mut symbols = column.symbols.clone();
        symbols.sort_unstable();
        let widest = symbols.windows(2).max_by_key(|pair| pair[1] - pair[0])?;
        let (first, last) = (symbols[0], symbols[symbols.len() - 1]);
        let gap = match last - first {
            ..16 => 0,
            _ => widest[1] - widest[0] - 1,
        };
        (column.bits() == 4 && last - first - gap < 16).then(|| Self {
            first,
            second: widest[0] - first + 1,
            gap,
        })
    }
}

impl Strip {
    /// The strips for as many of `columns` as suit them, the size of their codes, and the other columns.
    pub fn cover(columns: &[Column]) -> (Vec<Self>, usize, Vec<Column>) {
        let is_digit = |column: &Column| Alphabet::of_digit(column).is_some();
        let are_in_a_row =
            |a: &Column, b: &Column| a.offset + 1 == b.offset && is_digit(a) && is_digit(b);
        let (mut strips, mut code_bytes, mut others) = (Vec::new(), 0, Vec::new());
        for row in columns.chunk_by(are_in_a_row) {
            if row.len() < FEWEST_DIGITS {
                others.extend_from_slice(row);
                continue;
            }
            for digits in row.chunks(LANES) {
                let mut strip = Self::new(digits[0].offset, code_bytes);
                digits.iter().for_each(|digit| strip.add(digit));
                strips.push(strip);
                code_bytes += digits.len().div_ceil(2);
            }
        }
        for constant in others.extract_if(.., |column| column.symbols.len() == 1) {
            let lane = |strip: &Self| usize::from(constant.offset).checked_sub(strip.offset);
            match strips
                .iter_mut()
                .find(|it| lane(it).is_some_and(|it| it < LANES))
            {
                Some(strip) => strip.add(&constant),
                None => {
                    let mut strip = Self::new(constant.offset, code_bytes);
                    strip.add(&constant);
                    strips.push(strip);
                }
            }
        }
        (strips, code_bytes, others)
    }

    fn new(offset: u8, code_offset: usize) -> Self {
        let zeros = u8x16::splat(0);
        Self {
            offset: offset.into(),
            code_offset,
            owned: zeros,
            mask: zeros,
            first: zeros,
            second: zeros,
            gap: zeros,
        }
    }

    pub fn has_digits(&self) -> bool {
        self.mask.to_array()[0] != 0
    }

    fn add(&mut self, column: &Column) {
        let lane = usize::from(column.offset) - self.offset;
        let constant = Alphabet {
            first: column.symbols[0],
            ..Alphabet::default()
        };
        let (mask, alphabet) = Alphabet::of_digit(column).map_or((0, constant), |it| (15, it));
        for (lanes, value) in [
            (&mut self.owned, u8::MAX),
            (&mut self.mask, mask),
            (&mut self.first, alphabet.first),
            (&mut self.second, alphabet.second),
            (&mut self.gap, alphabet.gap),
        ] {
            let mut values = lanes.to_array();
            values[lane] = value;
            *lanes = values.into();
        }
    }

    /// Writes its part of the code at `code_at` in `out`, for the record at `at` in `records`. It may write over
    /// the eight bytes after that part. Returns a bit for each lane that needs no patch.
    #[inline(always)]
    pub fn encode(&self, records: &Sheet, at: usize, out: &mut Sheet, code_at: usize) -> u16 {
        let (codes, fits) = self.codes(records, at);
        let pairs: u16x8 = cast(codes);
        let pairs: i16x8 = cast((pairs | pairs >> 4_u32) & u16x8::splat(0xff));
        let [bytes, _]: [[u8; 8]; 2] = cast(u8x16::narrow_i16x8(pairs, pairs));
        *get_mut(out, code_at + self.code_offset) = bytes;
        fits
    }

    /// The same, sooner, if it has no digits.
    #[inline(always)]
    pub fn check_constants(&self, records: &Sheet, at: usize) -> u16 {
        self.compare(
            self.first,
            u8x16::from_array(*get(records, at + self.offset)),
        )
    }

    /// The offsets of the bytes that need patches, in the record at `at` in `records`.
    pub fn misfits(&self, records: &Sheet, at: usize) -> impl Iterator<Item = usize> {
        let misfits = !self.codes(records, at).1;
        let rest = std::iter::successors(Some(misfits), |bits| Some(bits & bits.wrapping_sub(1)));
        (rest.take_while(|&bits| bits != 0))
            .map(|bits| self.offset + bits.trailing_zeros() as usize)
    }

    /// Fills its columns of the record at `at` in `records`, from the code at `code_at` in `packed`.
    #[inline(always)]
    pub fn decode(&self, packed: &Sheet, code_at: usize, records: &mut Sheet, at: usize) {
        let pairs: u8x16 = cast([*get::<8>(packed, code_at + self.code_offset), [0; 8]]);
        let seconds: u8x16 = cast(cast::<_, u16x8>(pairs) >> 4_u32);
        self.put(
            self.symbols(u8x16::interleave_low(pairs, seconds) & self.mask),
            records,
            at,
        );
    }

    /// The same, sooner, if it has no digits.
    #[inline(always)]
    pub fn put_constants(&self, records: &mut Sheet, at: usize) {
        self.put(self.first, records, at);
    }

    #[inline(always)]
    fn put(&self, symbols: u8x16, records: &mut Sheet, at: usize) {
        let bytes = get_mut(records, at + self.offset);
        *bytes = (symbols | u8x16::from_array(*bytes) & !self.owned).to_array();
    }

    /// The code in each lane, and a bit for each lane whose byte has one.
    #[inline(always)]
    fn codes(&self, records: &Sheet, at: usize) -> (u8x16, u16) {
        let bytes = u8x16::from_array(*get(records, at + self.offset));
        let steps = bytes - self.first;
        let codes = (steps - self.gap_before(steps)) & self.mask;
        (codes, self.compare(self.symbols(codes), bytes))
    }

    #[inline(always)]
    fn compare(&self, symbols: u8x16, bytes: u8x16) -> u16 {
        symbols.simd_eq(bytes & self.owned).to_bitmask() as u16
    }

    /// Zero in the lanes that it does not own.
    #[inline(always)]
    fn symbols(&self, codes: u8x16) -> u8x16 {
        codes + self.first + self.gap_before(codes)
    }

    #[inline(always)]
    fn gap_before(&self, steps: u8x16) -> u8x16 {
        steps.max(self.second).simd_eq(steps) & self.gap
    }
}
