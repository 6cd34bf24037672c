//! The levels and values of the page that a column is gathering.

use parquet::basic::Type as Physical;
use parquet::schema::types::ColumnDescriptor;

use super::choice::Choice;
use super::codec::Search;
use crate::parquet::datum::{Entry, Leaf, append, leading_number, number_bytes};
use crate::parquet::hybrid;

/// How the values of a leaf lie in a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Width {
    /// In this many bytes, of which a datum leaves out the high zeros. Booleans take one each.
    Number(usize),
    /// In this many bytes.
    Fixed(usize),
    /// Each after its size, in four bytes.
    Sized,
}

pub(super) struct Page {
    leaf: Leaf,
    pub width: Width,
    pub rows: usize,
    pub value_count: usize,
    repetitions: Vec<u8>,
    definitions: Vec<u8>,
    /// The values in their plain encoding.
    pub plain: Vec<u8>,
    /// The search and the choice last from one page of the column to the next.
    pub search: Search,
    pub choice: Choice,
}

/// Evaluates `$body` with the plain values of `$page`. It is compiled once for each usual width, so
/// that hashing and comparing a number come down to single instructions.
macro_rules! with_values {
    ($page:expr, $values:ident => $body:expr) => {{
        use $crate::parquet::write::page::Width;
        match $page.width {
            Width::Number(4) => {
                let $values = $page
                    .plain
                    .as_chunks::<4>()
                    .0
                    .iter()
                    .map(|value| &value[..]);
                $body
            }
            Width::Number(8) => {
                let $values = $page
                    .plain
                    .as_chunks::<8>()
                    .0
                    .iter()
                    .map(|value| &value[..]);
                $body
            }
            Width::Number(size) | Width::Fixed(size) => {
                let $values =
                    (0..$page.value_count).map(|index| &$page.plain[index * size..][..size]);
                $body
            }
            Width::Sized => {
                let $values = $page.sized_values();
                $body
            }
        }
    }};
}
pub(super) use with_values;

impl Page {
    pub fn new(column: &ColumnDescriptor) -> Self {
        let width = match (number_bytes(column.physical_type()), column.physical_type()) {
            (Some(size), _) => Width::Number(size),
            (None, Physical::BYTE_ARRAY) => Width::Sized,
            (None, Physical::INT96) => Width::Fixed(12),
            (None, _) => Width::Fixed(column.type_length() as usize),
        };
        Self {
            leaf: Leaf::of(column),
            width,
            rows: 0,
            value_count: 0,
            repetitions: Vec::new(),
            definitions: Vec::new(),
            plain: Vec::new(),
            search: Search::default(),
            choice: Choice::default(),
        }
    }

    pub fn entry_count(&self) -> usize {
        self.definitions.len()
    }

    pub fn null_count(&self) -> usize {
        self.entry_count() - self.value_count
    }

    pub fn bytes(&self) -> usize {
        self.repetitions.len() + self.definitions.len() + self.plain.len()
    }

    /// Takes the next datum of each of the `rows`.
    pub fn take_datums(&mut self, rows: &mut [&[u8]]) {
        match self.width {
            Width::Number(4) if self.leaf.depth == 0 => self.take_numbers::<4>(rows),
            Width::Number(8) if self.leaf.depth == 0 => self.take_numbers::<8>(rows),
            Width::Number(width) => self.take_with(rows, |plain, from, size| {
                let bits = leading_number(from, size);
                let end = plain.len() + width;
                plain.extend_from_slice(&bits.to_le_bytes());
                plain.truncate(end);
            }),
            Width::Fixed(_) => self.take_with(rows, append),
            Width::Sized => self.take_with(
                rows,
                #[inline(always)]
                |plain, from, size| {
                    plain.extend_from_slice(&(size as u32).to_le_bytes());
                    append(plain, from, size);
                },
            ),
        }
    }

    /// For a leaf outside lists, whose values have `N` bytes. No branch depends on a size, or on a null.
    fn take_numbers<const N: usize>(&mut self, rows: &mut [&[u8]]) {
        let (first, start) = (self.definitions.len(), self.plain.len());
        self.definitions.resize(first + rows.len(), 0);
        self.plain.resize(start + N * rows.len(), 0);
        let (values, defined, mut count) = (
            self.plain[start..].as_chunks_mut::<N>().0,
            self.leaf.defined,
            0,
        );
        for (row, level) in rows.iter_mut().zip(&mut self.definitions[first..]) {
            let (&head, rest) = row.split_first().expect("a datum is whole");
            let size = usize::from(head.saturating_sub(defined));
            values[count].copy_from_slice(&leading_number(rest, size).to_le_bytes()[..N]);
            count += usize::from(head >= defined);
            (*level, *row) = (head.min(defined), &rest[size..]);
        }
        self.plain.truncate(start + N * count);
        self.rows += rows.len();
        self.value_count += count;
    }

    /// `put` is given the page's values, the bytes from a new one onwards, and its size.
    #[inline(always)]
    fn take_with(&mut self, rows: &mut [&[u8]], put: impl Fn(&mut Vec<u8>, &[u8], usize)) {
        let leaf = self.leaf;
        self.rows += rows.len();
        // Its size can then stay in a register.
        let mut plain = std::mem::take(&mut self.plain);
        let first = self.definitions.len();
        if leaf.depth == 0 {
            self.definitions.resize(first + rows.len(), 0);
            for (row, level) in rows.iter_mut().zip(&mut self.definitions[first..]) {
                *level = take_entry(leaf, row, &mut plain, &put);
            }
        } else {
            for row in rows {
                let mut repetition = Some(0);
                while let Some(level) = repetition {
                    self.repetitions.push(level);
                    self.definitions
                        .push(take_entry(leaf, row, &mut plain, &put));
                    repetition = leaf.take_repetition(row);
                }
            }
        }
        self.value_count += (self.definitions[first..].iter())
            .filter(|&&level| level == leaf.defined)
            .count();
        self.plain = plain;
    }

    /// The values, each with its size in front, if they are [`Width::Sized`].
    #[inline(always)]
    pub fn sized_values(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.plain[..];
        std::iter::from_fn(move || {
            let size = u32::from_le_bytes(*rest.first_chunk()?);
            rest.split_off(..4 + size as usize)
        })
    }

    /// Appends the levels that the leaf has, each kind after its size.
    pub fn write_levels(&self, out: &mut Vec<u8>) {
        let kinds = [
            (&self.repetitions, self.leaf.depth),
            (&self.definitions, self.leaf.defined),
        ];
        for (levels, max) in kinds.into_iter().filter(|&(_, max)| max > 0) {
            let start = out.len();
            out.extend_from_slice(&[0; 4]);
            hybrid::write(levels, hybrid::bit_width(max.into()), out);
            let size = (out.len() - start - 4) as u32;
            out[start..start + 4].copy_from_slice(&size.to_le_bytes());
        }
    }

    /// Empties the page. What one huge row made it grow beyond `usual_bytes` is freed.
    pub fn clear(&mut self, usual_bytes: usize) {
        (self.rows, self.value_count) = (0, 0);
        for buffer in [
            &mut self.repetitions,
            &mut self.definitions,
            &mut self.plain,
        ] {
            let was_huge = buffer.len() > 2 * usual_bytes;
            buffer.clear();
            if was_huge {
                buffer.shrink_to(usual_bytes);
            }
        }
    }
}

/// Takes the next entry of `row`, has any value `put` among the `plain` ones, and gives its definition
/// level.
#[inline(always)]
fn take_entry(
    leaf: Leaf,
    row: &mut &[u8],
    plain: &mut Vec<u8>,
    put: &impl Fn(&mut Vec<u8>, &[u8], usize),
) -> u8 {
    let (whole, mut rest) = (*row, *row);
    let entry = leaf.take_entry(&mut rest);
    *row = rest;
    match entry {
        Entry::Null(level) => level,
        Entry::Value(value) => {
            put(
                plain,
                &whole[whole.len() - rest.len() - value.len()..],
                value.len(),
            );
            leaf.defined
        }
    }
}
