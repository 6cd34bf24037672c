//! The least and greatest values of each page and of a column chunk.

use std::cmp::Ordering;

use parquet::basic::{BoundaryOrder, Type as Physical};
use parquet::data_type::ByteArray;
use parquet::errors::Result;
use parquet::file::metadata::ColumnIndexBuilder;
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::statistics::{Statistics, ValueStatistics};
use parquet::schema::types::ColumnDescriptor;

use super::page::Page;
use crate::parquet::datum::{leading_number, number};
use crate::parquet::meaning::{Meaning, sign_extended};

/// A longer bound is cut. This leaves room for keys with long common prefixes, such as URLs.
const MAX_BOUND_BYTES: usize = 256;

/// A value that no other in a page is below, or one that none is above.
#[derive(Clone, Debug)]
struct Bound {
    value: Vec<u8>,
    /// Whether the page has this very value.
    is_exact: bool,
}

/// What is known of the pages of one column chunk.
pub(super) struct Bounds {
    physical: Physical,
    meaning: Meaning,
    /// For each page, its count of nulls, and its bounds unless that is all it has.
    pages: Vec<(usize, Option<[Bound; 2]>)>,
    /// False once a page has no bounds that every reader would understand alike. They disagree on
    /// NaN: some take it to be above all numbers, and would skip a page that has one.
    are_known: bool,
}

impl Bounds {
    pub fn new(column: &ColumnDescriptor) -> Self {
        let meaning = Meaning::of(column.self_type());
        Self {
            physical: column.physical_type(),
            meaning,
            pages: Vec::new(),
            are_known: has_bounds(meaning),
        }
    }

    /// Those of a chunk of which only the count of `nulls` is known.
    pub fn none(column: &ColumnDescriptor, nulls: usize) -> Self {
        Self {
            pages: vec![(nulls, None)],
            are_known: false,
            ..Self::new(column)
        }
    }

    /// Adds `page`, which has these plain `values`. Any that repeat may be left out.
    pub fn add<'a>(&mut self, page: &Page, values: impl Iterator<Item = &'a [u8]>) {
        let mut bounds = None;
        if self.are_known && page.value_count > 0 {
            bounds = self.of_values(values);
            self.are_known = bounds.is_some();
        }
        self.pages.push((page.null_count(), bounds));
    }

    fn of_values<'a>(&self, values: impl Iterator<Item = &'a [u8]>) -> Option<[Bound; 2]> {
        let [least, greatest] = match (self.meaning, self.physical) {
            (Meaning::Bytes, Physical::BYTE_ARRAY) => extreme_strings(values.map(|v| &v[4..])),
            (Meaning::Decimal { .. }, Physical::BYTE_ARRAY) => {
                extremes(values.map(|v| &v[4..]), decimal_rank)
            }
            (Meaning::Bytes, _) => extreme_strings(values),
            (Meaning::Decimal { .. }, _) => extremes(values, decimal_rank),
            (meaning, _) => extremes(values, |v| number_rank(meaning, v)),
        }?;
        if let Meaning::Float { .. } = self.meaning {
            return Some([float_bound(least, true)?, float_bound(greatest, false)?]);
        }
        let can_cut = self.meaning == Meaning::Bytes && self.physical == Physical::BYTE_ARRAY;
        let bound = |value: &[u8], cut: fn(&[u8]) -> Option<Vec<u8>>| match value.len() {
            0..=MAX_BOUND_BYTES => Some(Bound {
                value: value.to_vec(),
                is_exact: true,
            }),
            _ if can_cut => cut(value).map(|value| Bound {
                value,
                is_exact: false,
            }),
            _ => None,
        };
        Some([
            bound(least, |value| Some(prefix(value).to_vec()))?,
            bound(greatest, above)?,
        ])
    }

    fn compare(&self, a: &Bound, b: &Bound) -> Ordering {
        compare_values(self.meaning, &a.value, &b.value)
    }

    fn known_pages(&self) -> impl Iterator<Item = &[Bound; 2]> + Clone {
        let pages = self.pages.iter().filter(|_| self.are_known);
        pages.filter_map(|(_, bounds)| bounds.as_ref())
    }

    /// The count of NaNs that goes with known bounds, for the types that have them.
    fn nans(&self) -> Option<u8> {
        (self.are_known && matches!(self.meaning, Meaning::Float { .. })).then_some(0)
    }

    /// The whole chunk's statistics.
    pub fn statistics(&self) -> Statistics {
        let bytes = |value: &[u8]| ByteArray::from(value.to_vec());
        match self.physical {
            Physical::BOOLEAN => self.typed(|value| number(value) == 1).into(),
            Physical::INT32 => self.typed(|value| number(value) as i32).into(),
            Physical::INT64 => self.typed(|value| number(value) as i64).into(),
            Physical::FLOAT => self
                .typed(|value| f32::from_bits(number(value) as u32))
                .into(),
            Physical::DOUBLE => self.typed(|value| f64::from_bits(number(value))).into(),
            Physical::INT96 => {
                Statistics::Int96(self.typed(|_| unreachable!("INT96 has no order")))
            }
            Physical::BYTE_ARRAY => self.typed(bytes).into(),
            Physical::FIXED_LEN_BYTE_ARRAY => {
                Statistics::FixedLenByteArray(self.typed(|value| bytes(value).into()))
            }
        }
    }

    fn typed<T>(&self, value: impl Fn(&[u8]) -> T) -> ValueStatistics<T> {
        let least = self
            .known_pages()
            .map(|page| &page[0])
            .min_by(|a, b| self.compare(a, b));
        let greatest = self
            .known_pages()
            .map(|page| &page[1])
            .max_by(|a, b| self.compare(a, b));
        let nulls = self.pages.iter().map(|(nulls, _)| *nulls as u64).sum();
        let [min, max] = [least, greatest].map(|bound| bound.map(|bound| value(&bound.value)));
        ValueStatistics::new(min, max, None, Some(nulls), false)
            .with_min_is_exact(least.is_some_and(|bound| bound.is_exact))
            .with_max_is_exact(greatest.is_some_and(|bound| bound.is_exact))
            .with_nan_count(self.nans().map(u64::from))
    }

    /// The bounds of each page, if they are known.
    pub fn column_index(&self) -> Result<Option<ColumnIndexMetaData>> {
        if !self.are_known {
            return Ok(None);
        }
        let mut index = ColumnIndexBuilder::new(self.physical);
        for (nulls, bounds) in &self.pages {
            let [min, max] = bounds
                .clone()
                .map(|b| b.map(|bound| bound.value))
                .unwrap_or_default();
            index.append(
                bounds.is_none(),
                min,
                max,
                *nulls as i64,
                self.nans().map(i64::from),
            );
        }
        let steps = self.known_pages().zip(self.known_pages().skip(1));
        let steps =
            steps.flat_map(|(a, b)| [self.compare(&a[0], &b[0]), self.compare(&a[1], &b[1])]);
        if steps.clone().all(Ordering::is_le) {
            index.set_boundary_order(BoundaryOrder::ASCENDING);
        } else if steps.clone().all(Ordering::is_ge) {
            index.set_boundary_order(BoundaryOrder::DESCENDING);
        }
        index.build().map(Some)
    }
}

/// Orders two bounds of a column that has this `meaning`.
pub(in crate::parquet) fn compare_values(meaning: Meaning, a: &[u8], b: &[u8]) -> Ordering {
    match meaning {
        Meaning::Bytes => a.cmp(b),
        Meaning::Decimal { .. } => decimal_rank(a).cmp(&decimal_rank(b)),
        meaning => number_rank(meaning, a).cmp(&number_rank(meaning, b)),
    }
}

/// Whether the values of such a column have bounds.
pub(in crate::parquet) fn has_bounds(meaning: Meaning) -> bool {
    !matches!(meaning, Meaning::Unordered | Meaning::Null | Meaning::Int96)
}

/// The `values` with the lowest and the highest `rank`.
#[inline(always)]
fn extremes<'a, R: Ord + Copy>(
    mut values: impl Iterator<Item = &'a [u8]>,
    rank: impl Fn(&'a [u8]) -> R,
) -> Option<[&'a [u8]; 2]> {
    let first = values.next()?;
    let [mut least, mut greatest] = [(rank(first), first); 2];
    for value in values {
        let rank = rank(value);
        if rank < least.0 {
            least = (rank, value);
        } else if rank > greatest.0 {
            greatest = (rank, value);
        }
    }
    Some([least.1, greatest.1])
}

/// The first eight bytes settle most comparisons, without a call to `memcmp`.
#[inline(always)]
fn extreme_strings<'a>(values: impl Iterator<Item = &'a [u8]>) -> Option<[&'a [u8]; 2]> {
    extremes(values, |value| match value.split_first_chunk() {
        Some((first, rest)) => (u64::from_be_bytes(*first), Some(rest), 0),
        None => (number(value).swap_bytes(), None, value.len()),
    })
}

/// Orders the plain values of one numeric column. Floats are in IEEE 754's total order.
#[inline(always)]
fn number_rank(meaning: Meaning, value: &[u8]) -> i64 {
    let bits = leading_number(value, value.len());
    let signed = sign_extended(bits, value.len());
    match meaning {
        Meaning::Unsigned => bits as i64 ^ i64::MIN,
        Meaning::Float { .. } if signed < 0 => signed ^ i64::MAX,
        _ => signed,
    }
}

/// Orders big-endian integers of any sizes.
fn decimal_rank(value: &[u8]) -> (isize, &[u8]) {
    let is_negative = value.first().is_some_and(|&byte| byte >= 0x80);
    let padding = if is_negative { 0xff } else { 0 };
    let digits = &value[value.iter().take_while(|&&byte| byte == padding).count()..];
    let size = digits.len() as isize;
    (if is_negative { !size } else { size }, digits)
}

/// The bound for the float `value`, unless it is NaN. The format asks that a zero be written as
/// -0.0 if it `is_least`, and as 0.0 if not.
fn float_bound(value: &[u8], is_least: bool) -> Option<Bound> {
    let mut bound = value.to_vec();
    let (sign, rest) = bound.split_last_mut()?;
    if *sign & 0x7f == 0 && number(rest) == 0 {
        *sign = u8::from(is_least) << 7;
    }
    (!is_nan(value)).then_some(Bound {
        value: bound,
        is_exact: true,
    })
}

fn is_nan(value: &[u8]) -> bool {
    match value.len() {
        2 => half::f16::from_bits(number(value) as u16).is_nan(),
        4 => f32::from_bits(number(value) as u32).is_nan(),
        _ => f64::from_bits(number(value)).is_nan(),
    }
}

/// The start of a long `value`. If that is UTF-8, it ends between characters.
fn prefix(value: &[u8]) -> &[u8] {
    let start = &value[..MAX_BOUND_BYTES];
    match str::from_utf8(start) {
        Err(error) if error.error_len().is_none() => &start[..error.valid_up_to()],
        _ => start,
    }
}

/// A short value above the long `value`, and UTF-8 if that is.
fn above(value: &[u8]) -> Option<Vec<u8>> {
    let start = prefix(value);
    if let Ok(text) = str::from_utf8(start) {
        let mut characters = text.char_indices().rev();
        let (at, next) = characters.find_map(|(at, c)| Some((at, (c..=char::MAX).nth(1)?)))?;
        return Some(format!("{}{next}", &text[..at]).into_bytes());
    }
    let at = start.iter().rposition(|&byte| byte < 0xff)?;
    Some([&start[..at], &[start[at] + 1]].concat())
}
