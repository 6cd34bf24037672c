//! Parquet's hybrid of run-length encoding and bit packing, for levels and dictionary indices.

use super::cell::put_varint;

/// Values are packed in groups of this many.
const GROUP: usize = 8;

/// The bits needed for values up to `max`.
pub(super) fn bit_width(max: u32) -> u32 {
    u32::BITS - max.leading_zeros()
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
            let count = values.iter().take_while(|&&value| value == first).count();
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
    for group in values.chunks(GROUP) {
        let add = |bits: u128, &value: &T| bits << width | u128::from(value.into());
        let end = out.len() + width as usize;
        out.extend_from_slice(&group.iter().rfold(0, add).to_le_bytes());
        out.truncate(end);
    }
}
