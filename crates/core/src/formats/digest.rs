//! How the next pass finds the indexes of a merged group without reading every cell.
//!
//! A merger that finishes its span also stores the *span's index*: an [`Entry`] for each of its
//! cells, and then a copy of each cell's [`Index`]. The group's [`Digest`] gathers the entries of
//! all its cells.
//!
//! A span's index is only a shortcut. Where there is none, because a worker was killed or the object
//! was lost, the same bytes are read from the head of each cell. Which spans have one depends on how
//! the work was handed out, and a digest must be the same whenever it is made. So tasks carry that,
//! as [`Spans`].

use std::num::ParseIntError;
use std::ops::{Deref, Range};

use serde::{Deserialize, Serialize};

use super::frame::{Framer, frame_bytes};
use super::index::Index;
use crate::input::Intake;
use crate::records::Layout;

/// A coarse index of a merged group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// What the input behind this group adds up to.
    pub intake: Intake,
    /// The cells, in order.
    pub cells: Vec<Entry>,
}

/// One merged cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The key of its first record.
    pub first_key: Vec<u8>,
    /// The size of its records.
    pub record_bytes: u32,
    /// The size of its index's frame.
    pub index_bytes: u32,
}

/// The spans of a merged group that are known to have been finished, and so to have indexes.
///
/// One task can name thousands, so they are written briefly. Each is its length, after its first cell
/// and a `+` unless it follows the one before: `28,27,60+28` is `0..28`, `28..55` and `60..88`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Spans(Vec<Range<u32>>);

/// Consecutive cells whose indexes are found in the same way.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    /// The cells.
    pub cells: Range<u32>,
    /// The span whose index has them all, if any has.
    pub span: Option<Range<u32>>,
}

impl Entry {
    /// The entry of the cell that has `index`.
    pub fn of(index: &Index) -> Self {
        Self {
            first_key: index.first_key().to_vec(),
            record_bytes: index.record_bytes() as u32,
            index_bytes: frame_bytes(index) as u32,
        }
    }
}

impl Digest {
    /// About how many bytes the digest of `cells` cells takes, and seldom fewer than it does. The
    /// entries of a span's index take less.
    pub fn size_hint(layout: &Layout, cells: u32) -> u64 {
        u64::from(cells) * (layout.key_size() as u64 + 14) + 96
    }

    /// The first key and the size of each cell.
    pub fn outline(&self) -> Vec<(&[u8], u64)> {
        let cells = self.cells.iter();
        Vec::from_iter(cells.map(|it| (&it.first_key[..], it.record_bytes.into())))
    }

    /// The size of the records in the cells before `cell`.
    pub fn bytes_before(&self, cell: u32) -> u64 {
        let before = self.entries(0..cell).iter();
        before.map(|entry| u64::from(entry.record_bytes)).sum()
    }

    /// Where the index frames of `cells` lie in the index of `span`.
    pub fn extent(&self, span: &Range<u32>, cells: &Range<u32>) -> Range<u64> {
        let offset = |cell| {
            let before = self.entries(span.start..cell).iter();
            let frames: u64 = before.map(|entry| u64::from(entry.index_bytes)).sum();
            frame_bytes(&self.entries(span.clone())) as u64 + frames
        };
        offset(cells.start)..offset(cells.end)
    }

    /// The entries of `cells`.
    pub fn entries(&self, cells: Range<u32>) -> &[Entry] {
        &self.cells[cells.start as usize..cells.end as usize]
    }
}

impl Spans {
    /// Adds `span` in its place, unless it is there or is too short to have an index.
    pub fn add(&mut self, span: Range<u32>) {
        let bounds = |span: &Range<u32>| (span.start, span.end);
        if let Err(at) = self.binary_search_by_key(&bounds(&span), bounds)
            && is_worth_indexing(&span)
        {
            self.0.insert(at, span);
        }
    }
}

impl Deref for Spans {
    type Target = [Range<u32>];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl From<Spans> for String {
    fn from(spans: Spans) -> Self {
        let mut end = 0;
        let write = |span: &Range<u32>| match std::mem::replace(&mut end, span.end) == span.start {
            true => span.len().to_string(),
            false => format!("{}+{}", span.start, span.len()),
        };
        Vec::from_iter(spans.iter().map(write)).join(",")
    }
}

impl TryFrom<String> for Spans {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        let mut spans = Self::default();
        let mut end = 0;
        for span in text.split_terminator(',') {
            let (start, length): (u32, _) = match span.split_once('+') {
                Some((start, length)) => (start.parse()?, length),
                None => (end, span),
            };
            end = start.saturating_add(length.parse()?);
            spans.add(start..end);
        }
        Ok(spans)
    }
}

/// Whether a merger of `cells` stores their index. That of one cell would save no read.
pub fn is_worth_indexing(cells: &Range<u32>) -> bool {
    cells.len() > 1
}

/// The index of a span whose cells have these `indexes`.
pub fn span_index(framer: Framer, indexes: &[Index]) -> Vec<u8> {
    let mut bytes = Vec::new();
    framer.put(&Vec::from_iter(indexes.iter().map(Entry::of)), &mut bytes);
    for index in indexes {
        framer.put(index, &mut bytes);
    }
    bytes
}

/// Divides `cells` among as few of `spans` as cover them. Spans can overlap, and leave gaps.
pub fn stretches(spans: &[Range<u32>], mut cells: Range<u32>) -> Vec<Stretch> {
    let mut stretches = Vec::new();
    while !cells.is_empty() {
        let covering = spans.iter().filter(|span| span.contains(&cells.start));
        let span = covering.max_by_key(|span| span.end).cloned();
        let later_starts = spans.iter().map(|span| span.start);
        let next_start = later_starts.filter(|&start| start > cells.start).min();
        let end = span.as_ref().map(|span| span.end).or(next_start);
        let end = end.unwrap_or(cells.end).min(cells.end);
        stretches.push(Stretch {
            cells: cells.start..end,
            span,
        });
        cells.start = end;
    }
    stretches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_are_written_as_lengths_where_they_follow_each_other() {
        let mut spans = Spans::default();
        assert_eq!(String::from(spans.clone()).try_into(), Ok(spans.clone()));
        for span in [60..88, 28..55, 0..28, 70..88, 28..55, 88..89] {
            spans.add(span);
        }
        let text = String::from(spans.clone());
        assert_eq!(text, "28,27,60+28,70+18");
        assert_eq!(text.try_into(), Ok(spans));
    }

    #[test]
    fn stretches_take_the_span_that_reaches_furthest_and_mark_the_gaps() {
        let found = stretches(&[7..9, 0..3, 1..5, 2..4], 1..12);
        let found: Vec<_> = found.into_iter().map(|it| (it.cells, it.span)).collect();
        let expected = [
            (1..5, Some(1..5)),
            (5..7, None),
            (7..9, Some(7..9)),
            (9..12, None),
        ];
        assert_eq!(found, expected);
    }
}
