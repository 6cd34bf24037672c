//! Parquet's hybrid of run-length encoding and bit packing, for levels and dictionary indices.

use bytes::Bytes;

use super::datum::{number, put_varint, take_varint};
use super::fault::{Fault, Result};

/// Values are packed in groups of this many.
const GROUP: usize = 8;

/// The bits needed for values up to `max`.
pub(super) fn bit_width(max: u32) -> u32 {
    u32::BITS - max.leading_zeros()
}

/// Gives the values a few at a time, so that a long run takes no memory.
#[derive(Clone, Debug, Default)]
pub(super) struct Reader {
    bytes: Bytes,
    width: usize,
    /// Where the next run starts.
    next_run: usize,
    /// How many values this run has left.
    left: usize,
    /// The value that it repeats, unless it is packed.
    repeated: Option<u32>,
    /// Where its next packed value starts.
    bit: usize,
}

impl Reader {
    /// For values of `width` bits, which is at most 32.
    pub fn new(bytes: Bytes, width: u32) -> Self {
        Self {
            bytes,
            width: width as usize,
            ..Self::default()
        }
    }

    /// Zeros without end: the levels of a leaf that stores none.
    pub fn zeros() -> Self {
        Self {
            left: usize::MAX,
            repeated: Some(0),
            ..Self::default()
        }
    }

    #[inline(always)]
    pub fn next(&mut self) -> Result<u32> {
        let mut value = [0];
        self.fill(&mut value).map(|()| value[0])
    }

    /// Fills `values` with the next ones.
    #[inline(always)]
    pub fn fill(&mut self, mut values: &mut [u32]) -> Result<()> {
        while !values.is_empty() {
            while self.left == 0 {
                (self.start_run())
                    .ok_or_else(|| Fault::damaged("a page ends before its last value"))?;
            }
            let run;
            (run, values) = values.split_at_mut(self.left.min(values.len()));
            self.left -= run.len();
            if let Some(value) = self.repeated {
                run.fill(value);
                continue;
            }
            let (bytes, width, mut bit) = (&self.bytes[..], self.width, self.bit);
            for value in run {
                let word = match bytes
                    .get(bit / 8..bit / 8 + 8)
                    .and_then(<[u8]>::first_chunk)
                {
                    Some(word) => u64::from_le_bytes(*word),
                    None => number(&bytes[bit / 8..]),
                };
                *value = (word >> (bit % 8) & ((1 << width) - 1)) as u32;
                bit += width;
            }
            self.bit = bit;
        }
        Ok(())
    }

    /// Passes over `count` values, and says how many of them were the `counted` one.
    #[inline]
    pub fn skip(&mut self, mut count: usize, counted: Option<u32>) -> Result<usize> {
        let mut found = 0;
        while count > 0 {
            if self.left == 0 || self.repeated.is_none() && counted.is_some() {
                let values = &mut [0; 64][..count.min(self.left.clamp(1, 64))];
                self.fill(values)?;
                found += values.iter().filter(|&&it| Some(it) == counted).count();
                count -= values.len();
                continue;
            }
            let run = count.min(self.left);
            (count, self.left, self.bit) =
                (count - run, self.left - run, self.bit + run * self.width);
            found += run * usize::from(counted.is_some() && self.repeated == counted);
        }
        Ok(found)
    }

    fn start_run(&mut self) -> Option<()> {
        let mut rest = self.bytes.get(self.next_run..)?;
        let header = take_varint(&mut rest)? as usize;
        let (count, is_packed) = (header >> 1, header & 1 == 1);
        let start = self.bytes.len() - rest.len();
        if is_packed {
            // Some writers leave out the padding of the last group.
            let present = (rest.len() * 8).checked_div(self.width);
            self.left = (count * GROUP).min(present.unwrap_or(usize::MAX));
            (self.repeated, self.bit) = (None, start * 8);
            self.next_run = start + count * self.width;
        } else {
            let value = rest.get(..self.width.div_ceil(8))?;
            (self.left, self.repeated) = (count, Some(number(value) as u32));
            self.next_run = start + value.len();
        }
        Some(())
    }
}

/// Appends `values`, which have `width` bits each, and at most 16.
pub(super) fn write<T: Copy + Eq + Into<u16>>(mut values: &[T], width: u32, out: &mut Vec<u8>) {
    // A shorter run saves less than its header and the next one's cost, once they are compressed.
    const MIN_RUN: usize = 2 * GROUP;
    let starts_run = |values: &[T]| {
        (values.first_chunk::<MIN_RUN>()).is_some_and(|run| *run == [run[0]; MIN_RUN])
    };
    while let Some(&first) = values.first() {
        let count = if starts_run(values) {
            let runs = values.as_chunks().0.iter();
            let whole = MIN_RUN * runs.take_while(|&&run| run == [first; MIN_RUN]).count();
            let count = whole
                + values[whole..]
                    .iter()
                    .take_while(|&&it| it == first)
                    .count();
            put_varint(count as u64 * 2, out);
            out.extend_from_slice(&first.into().to_le_bytes()[..width.div_ceil(8) as usize]);
            count
        } else {
            let mut starts = (GROUP..values.len()).step_by(GROUP);
            let next_run = starts.find(|&start| starts_run(&values[start..]));
            let count = next_run.unwrap_or(values.len());
            put_varint(count.div_ceil(GROUP) as u64 * 2 + 1, out);
            pack(&values[..count], width, out);
            count
        };
        values = &values[count..];
    }
}

/// Appends `values` in `width` bits each, with zeros to fill the last group.
pub(super) fn pack<T: Copy + Into<u16>>(values: &[T], width: u32, out: &mut Vec<u8>) {
    let mut put = |group: [u16; GROUP]| {
        let half = |half: &[u16]| (half.iter()).rfold(0, |bits, &it| bits << width | u64::from(it));
        let (low, high) = group.split_at(GROUP / 2);
        let bits = u128::from(half(high)) << (4 * width) | u128::from(half(low));
        let end = out.len() + width as usize;
        out.extend_from_slice(&bits.to_le_bytes());
        out.truncate(end);
    };
    let (groups, rest) = values.as_chunks();
    groups.iter().for_each(|group| put(group.map(T::into)));
    if !rest.is_empty() {
        put(std::array::from_fn(|at| {
            rest.get(at).map_or(0, |&it| it.into())
        }));
    }
}
