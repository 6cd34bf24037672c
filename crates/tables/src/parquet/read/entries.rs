//! The entries of one column chunk, a batch at a time.

use skysort_core::records::{Pen, Row};

use super::column::too_large;
use super::page::{DataPage, Pages};
use super::values::{BATCH_BYTES, BATCH_ENTRIES, Pieces, Span, Values};
use crate::parquet::datum::Leaf;
use crate::parquet::fault::{Fault, Result};

/// Gives the entries of a chunk in batches.
pub(super) trait Entries {
    /// Makes the next batch, which is empty only at the end of the chunk.
    fn refill(&mut self) -> Result<()>;

    /// That batch, and its repetition levels if the leaf is in a list.
    fn batch(&self) -> (Batch<'_>, &[u32]);
}

/// The datums, or the entries, that one leaf has in a batch of rows.
#[derive(Clone, Copy, Default)]
pub(super) struct Batch<'a> {
    pub bytes: &'a [u8],
    pub spans: &'a [Span],
}

impl<'a> Batch<'a> {
    /// The bytes that start with the one at `index`, and its size.
    #[inline(always)]
    pub fn datum(self, index: usize) -> (&'a [u8], usize) {
        let Span { start, size } = self.spans[index];
        (&self.bytes[start as usize..], size as usize)
    }
}

/// Holds a page and the dictionary, and decodes each batch when it is wanted.
pub(super) struct Paged<'a> {
    leaf: Leaf,
    pages: Pages<'a>,
    page: Option<DataPage>,
    /// The definition levels of the page's next entries.
    levels: Vec<u32>,
    /// Those of the batch, unless it lies in the dictionary.
    own: Pieces,
    spans: Vec<Span>,
    repetitions: Vec<u32>,
}

/// A place in a chunk.
#[derive(Clone, Copy)]
pub(super) struct Bookmark {
    /// Where its page starts in the file.
    pub offset: u64,
    /// How many entries of that page follow it, unless all do.
    left: Option<u32>,
}

impl Bookmark {
    pub fn at(offset: u64) -> Self {
        Self { offset, left: None }
    }
}

impl<'a> Paged<'a> {
    pub fn new(leaf: Leaf, pages: Pages<'a>) -> Self {
        Self {
            leaf,
            pages,
            page: None,
            levels: Vec::new(),
            own: Pieces::default(),
            spans: Vec::new(),
            repetitions: Vec::new(),
        }
    }

    /// The place after its batch, unless that is empty.
    pub fn bookmark(&self) -> Option<Bookmark> {
        Some(match self.page.as_ref()?.left {
            0 => Bookmark::at(self.pages.last.end),
            left => Bookmark {
                offset: self.pages.last.start,
                left: Some(left),
            },
        })
    }

    /// Goes to `bookmark`, whose page its own start with.
    pub fn go_to(&mut self, bookmark: Bookmark) -> Result<()> {
        // A page is always divided into the same batches.
        while let Some(left) = bookmark
            .left
            .filter(|&left| self.page.as_ref().is_none_or(|it| it.left > left))
        {
            self.refill()?;
            if self.page.as_ref().is_none_or(|page| page.left < left) {
                return Err(Fault::damaged("two readings of a page differ"));
            }
        }
        Ok(())
    }
}

impl Entries for Paged<'_> {
    fn batch(&self) -> (Batch<'_>, &[u32]) {
        let is_own = self.own.count() > 0;
        let pieces = if is_own {
            &self.own
        } else {
            &self.pages.dictionary
        };
        (
            Batch {
                bytes: &pieces.bytes,
                spans: &self.spans,
            },
            &self.repetitions,
        )
    }

    fn refill(&mut self) -> Result<()> {
        let Self {
            leaf,
            levels,
            own,
            spans,
            ..
        } = self;
        own.clear(4 * BATCH_BYTES);
        spans.clear();
        let page = loop {
            match &mut self.page {
                Some(page) if page.left > 0 => break page,
                page => *page = None,
            }
            self.page = self.pages.next()?;
            if self.page.is_none() {
                return Ok(());
            }
        };
        let defined = u32::from(leaf.defined);
        if levels.is_empty() {
            levels.resize(BATCH_ENTRIES.min(page.left as usize), 0);
            page.definitions.fill(levels)?;
            if levels.iter().fold(false, |any, &it| any | (it > defined)) {
                return Err(Fault::damaged("a definition level is out of range"));
            }
        }
        match &mut page.values {
            Values::Indices(reader) => {
                let mut indices = [0; BATCH_ENTRIES];
                let count: u32 = levels.iter().map(|&it| u32::from(it == defined)).sum();
                reader.fill(&mut indices[..count as usize])?;
                spans.resize(levels.len(), Span::default());
                look_up(&self.pages.dictionary, (levels, defined), &indices, spans)
                    .ok_or_else(|| Fault::damaged("a value is not in its dictionary"))?;
            }
            Values::Spelt(values) => {
                values.fill(*leaf, levels, own)?;
                if own.bytes.len() > BATCH_BYTES + Row::MAX_BYTES {
                    return Err(too_large());
                }
                spans.extend(own.spans());
                own.bytes.reserve_exact(Pen::SLACK_BYTES);
                own.bytes.extend_from_slice(&[0; Pen::SLACK_BYTES]);
            }
        }
        levels.drain(..spans.len());
        page.left -= spans.len() as u32;
        self.repetitions
            .resize(spans.len() * usize::from(leaf.depth > 0), 0);
        page.repetitions.fill(&mut self.repetitions)
    }
}

/// Finds the `spans` in `dictionary` of entries with these `levels`. Those that are `defined` have `indices`.
fn look_up(
    dictionary: &Pieces,
    (levels, defined): (&[u32], u32),
    indices: &[u32; BATCH_ENTRIES],
    spans: &mut [Span],
) -> Option<()> {
    let (bounds, mut next) = (&dictionary.bounds[..], 0);
    let nulls = *bounds.last()?;
    for (&level, span) in levels.iter().zip(spans) {
        let (start, size) = if level == defined {
            let index = indices[next % BATCH_ENTRIES] as usize;
            let end = *bounds.get(index + 1)?;
            next += 1;
            (bounds[index], end - bounds[index])
        } else {
            (nulls + level, 1)
        };
        *span = Span { start, size };
    }
    Some(())
}
