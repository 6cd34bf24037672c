//! Finding the rows of a row group that may satisfy the condition, before the other columns are decoded.

use super::column::Column;
use super::compared::Compared;
use super::entries::{Batch, Entries};
use super::steps::Steps;
use super::values::{BATCH_ENTRIES, Pieces, Span};
use crate::parquet::datum::{NULL_DATUM, append};
use crate::parquet::fault::Result;
use crate::transform::batch::{BatchJudge, Columns, Verdict};
use crate::transform::{Cell, Condition};

/// Under one row in so many, it is quicker to pass over the others than to decode all.
const SPARSE: u64 = 12;

/// Some rows of a row group, with one bit for each.
#[derive(Default)]
pub(super) struct Selection {
    words: Vec<u64>,
    /// How many rows have been judged, and how many of those it has.
    pub rows: u64,
    pub count: u64,
    /// Whether some of its rows have yet to be judged by themselves.
    pub has_doubts: bool,
}

impl Selection {
    pub fn is_sparse(&self) -> bool {
        self.count * SPARSE < self.rows
    }

    /// The first row from `row` on that it has, or unless that `is_wanted`, that it lacks. It is [`rows`](Self::rows) at most.
    #[inline]
    pub fn next(&self, row: u64, is_wanted: bool) -> u64 {
        let (first, flip) = (row as usize / 64, if is_wanted { 0 } else { u64::MAX });
        let mut mask = u64::MAX << (row % 64);
        for (index, word) in self.words.iter().enumerate().skip(first) {
            let bits = (word ^ flip) & std::mem::replace(&mut mask, u64::MAX);
            if bits != 0 {
                return self
                    .rows
                    .min(index as u64 * 64 + u64::from(bits.trailing_zeros()));
            }
        }
        self.rows
    }

    #[inline(always)]
    pub fn has(&self, row: u64) -> bool {
        (self.words.get(row as usize / 64)).is_some_and(|it| it >> (row % 64) & 1 == 1)
    }
}

/// Makes a selection, a batch at a time.
pub(super) struct Selector<'a> {
    judge: BatchJudge<'a>,
    compared: &'a [Compared],
    steps: &'a [Option<Steps>],
    /// The datums of the columns that folders give, which follow the stored ones.
    constants: &'a [Vec<u8>],
    codes: Vec<Vec<u32>>,
    pub selection: Selection,
    /// The selected datums of each compared leaf, so that it need not be decoded again, while those have room.
    pub held: Vec<Held>,
    room_bytes: usize,
}

struct Values<'a> {
    compared: &'a [Compared],
    /// A column that has one datum for all rows has no spans.
    batches: Vec<Batch<'a>>,
    codes: &'a [Vec<u32>],
}

impl Columns for Values<'_> {
    fn codes(&self, column: usize) -> &[u32] {
        &self.codes[column]
    }

    #[inline]
    fn fill(&self, column: usize, row: usize, cell: &mut Cell) -> Option<()> {
        let Batch { bytes, spans } = self.batches[column];
        let start = spans.get(row).map_or(0, |it| it.start as usize);
        self.compared[column].fill_cell(&bytes[start..], cell).ok()
    }
}

impl<'a> Selector<'a> {
    /// For a `condition` with these `compared` columns and their `steps`. It holds datums of the `leaves`, up to about
    /// `room_bytes`.
    pub fn new(
        condition: &'a mut Condition,
        (compared, steps): (&'a [Compared], &'a [Option<Steps>]),
        constants: &'a [Vec<u8>],
        (leaves, room_bytes): (impl Iterator<Item = usize>, usize),
    ) -> Self {
        Self {
            judge: BatchJudge::new(condition),
            codes: vec![Vec::new(); compared.len()],
            compared,
            steps,
            constants,
            selection: Selection::default(),
            held: leaves
                .map(|leaf| Held {
                    leaf,
                    ..Held::default()
                })
                .collect(),
            room_bytes,
        }
    }

    /// Judges the next `count` rows, of which the `columns` have the datums ready. It takes any row that `is_needed`.
    pub fn add(
        &mut self,
        columns: &mut [Option<Column<'_>>],
        count: usize,
        is_needed: impl Fn(u64) -> bool,
    ) {
        columns
            .iter_mut()
            .flatten()
            .for_each(|it| _ = it.take(count));
        let taken = |leaf: usize| Some(columns.get(leaf)?.as_ref()?.last(count));
        let batches = (self.compared.iter().zip(self.steps).zip(&mut self.codes)).map(
            |((compared, steps), codes)| {
                codes.clear();
                let index = compared.column.index;
                let Some((batch, entries)) = index.and_then(taken) else {
                    codes.resize(count, 0);
                    let bytes = index.map_or(NULL_DATUM, |it| &self.constants[it - columns.len()]);
                    return Batch { bytes, spans: &[] };
                };
                match steps {
                    Some(steps) => steps.code(batch, codes),
                    None => codes.extend_from_slice(entries),
                }
                batch
            },
        );
        let values = Values {
            batches: batches.collect(),
            compared: self.compared,
            codes: &self.codes,
        };
        let verdicts = self.judge.judge(&values, count);
        let (selection, mut chosen) = (&mut self.selection, vec![0; count + 1]);
        let mut length = 0;
        for (index, &verdict) in verdicts.iter().enumerate() {
            chosen[length] = index;
            length +=
                usize::from(verdict >= Verdict::True || is_needed(selection.rows + index as u64));
        }
        chosen.truncate(length);
        selection
            .words
            .resize((selection.rows as usize + count).div_ceil(64), 0);
        for row in chosen.iter().map(|&it| selection.rows as usize + it) {
            selection.words[row / 64] |= 1 << (row % 64);
        }
        selection.rows += count as u64;
        selection.count += length as u64;
        selection.has_doubts |= verdicts.contains(&Verdict::Doubt);
        for Held { leaf, datums, .. } in &mut self.held {
            let (batch, _) = taken(*leaf).expect("a compared leaf is decoded");
            for &index in &chosen {
                let (bytes, size) = batch.datum(index);
                append(&mut datums.bytes, bytes, size);
                datums.end_piece();
            }
        }
        if self.held.iter().map(|it| it.bytes()).sum::<usize>() > self.room_bytes {
            self.held.clear();
        }
    }
}

/// The selected datums of one leaf.
#[derive(Default)]
pub(super) struct Held {
    pub leaf: usize,
    datums: Pieces,
    /// How many of them precede the next batch.
    done: usize,
    spans: Vec<Span>,
}

impl Held {
    pub fn bytes(&self) -> usize {
        self.datums.bytes.capacity() + size_of::<u32>() * self.datums.bounds.capacity()
    }
}

impl Entries for Held {
    fn refill(&mut self) -> Result<()> {
        self.spans.clear();
        let bounds = self.datums.bounds[self.done..]
            .array_windows()
            .take(BATCH_ENTRIES);
        self.spans.extend(bounds.map(|&[start, end]| Span {
            start,
            size: end - start,
        }));
        self.done += self.spans.len();
        Ok(())
    }

    fn batch(&self) -> (Batch<'_>, &[u32]) {
        (
            Batch {
                bytes: &self.datums.bytes,
                spans: &self.spans,
            },
            &[],
        )
    }
}
