//! The entries of one column chunk, a batch at a time.

use skysort_core::records::{Pen, Row};

use super::column::too_large;
use super::page::{DataPage, Pages};
use super::selection::Selection;
use super::values::{BATCH_BYTES, BATCH_ENTRIES, Pieces, Span, Values};
use crate::parquet::datum::Leaf;
use crate::parquet::fault::{Fault, Result};

/// Gives the entries of a chunk in batches.
pub(super) trait Entries {
    /// Makes the next batch, which is empty only at the end of the chunk.
    fn refill(&mut self) -> Result<()>;

    /// That batch, and its repetition levels if the leaf is in a list.
    fn batch(&self) -> (Batch<'_>, &[u32]);

    /// A number for each entry of that batch, which only equal entries of the chunk share, or none at all.
    fn codes(&self) -> &[u32] {
        &[]
    }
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
    /// The level of each null of the batch, and that of a value plus its index, if it lies in the dictionary.
    codes: Vec<u32>,
    repetitions: Vec<u32>,
    /// The only rows that it decodes, if not all, and the row that follows the `levels`.
    selection: Option<(&'a Selection, u64)>,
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
            codes: Vec::new(),
            repetitions: Vec::new(),
            selection: None,
        }
    }

    /// The same, but with only the rows of `selection`. The leaf must be in no list.
    pub fn selecting(self, selection: &'a Selection) -> Self {
        Self {
            selection: Some((selection, 0)),
            ..self
        }
    }

    /// Goes on to the next entries that are wanted, and reads their levels. Says whether there are any for this batch,
    /// which ends with its page.
    fn read_levels(&mut self) -> Result<bool> {
        let (defined, mut most) = (
            u32::from(self.leaf.defined),
            (BATCH_ENTRIES - self.spans.len()) as u64,
        );
        let mut gap = 0;
        if let Some((selection, row)) = self.selection {
            let start = selection.next(row, true);
            (gap, most) = (start - row, most.min(selection.next(start, false) - start));
        }
        let left = self.page.as_ref().map_or(0, |it| u64::from(it.left));
        if most == 0 || gap >= left && !self.spans.is_empty() {
            return Ok(false);
        }
        let wanted = gap;
        while let left = self.page.as_ref().map_or(0, |it| u64::from(it.left))
            && gap >= left
        {
            gap -= left;
            self.page = None;
            self.page = self.pages.next(&mut gap)?;
            if self.page.is_none() {
                return Ok(false);
            }
        }
        let page = self.page.as_mut().expect("it has entries left");
        if gap > 0 {
            let values = page.definitions.skip(gap as usize, Some(defined))?;
            page.values.skip(self.leaf, values)?;
            page.left -= gap as u32;
        }
        self.levels.resize(most.min(page.left.into()) as usize, 0);
        page.definitions.fill(&mut self.levels)?;
        if self
            .levels
            .iter()
            .fold(false, |any, &it| any | (it > defined))
        {
            return Err(Fault::damaged("a definition level is out of range"));
        }
        if let Some((_, row)) = &mut self.selection {
            *row += wanted + self.levels.len() as u64;
        }
        Ok(true)
    }

    /// Adds to the batch the entries with the first of the `levels`.
    fn decode(&mut self) -> Result<()> {
        let Self {
            leaf,
            levels,
            own,
            spans,
            codes,
            ..
        } = self;
        let (page, defined, first) = (
            self.page.as_mut().expect("it has levels"),
            u32::from(leaf.defined),
            spans.len(),
        );
        match &mut page.values {
            Values::Indices(reader) => {
                let count: u32 = levels.iter().map(|&it| u32::from(it == defined)).sum();
                codes.resize(first + levels.len(), 0);
                spans.resize(codes.len(), Span::default());
                reader.fill(&mut codes[first..][..count as usize])?;
                look_up(
                    &self.pages.dictionary,
                    (levels, defined),
                    (&mut codes[first..], count as usize),
                    &mut spans[first..],
                )
                .ok_or_else(|| Fault::damaged("a value is not in its dictionary"))?;
            }
            Values::Spelt(values) => {
                values.fill(*leaf, levels, own)?;
                if own.bytes.len() > 2 * BATCH_BYTES + Row::MAX_BYTES {
                    return Err(too_large());
                }
                let bounds = own.bounds[first..].array_windows();
                spans.extend(bounds.map(|&[start, end]| Span {
                    start,
                    size: end - start,
                }));
            }
        }
        levels.drain(..spans.len() - first);
        page.left -= (spans.len() - first) as u32;
        Ok(())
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

    fn codes(&self) -> &[u32] {
        &self.codes
    }

    fn refill(&mut self) -> Result<()> {
        self.own.clear(4 * BATCH_BYTES);
        self.spans.clear();
        self.codes.clear();
        while !self.levels.is_empty() || self.read_levels()? {
            self.decode()?;
            if self.selection.is_none()
                || !self.levels.is_empty()
                || self.own.bytes.len() >= BATCH_BYTES
            {
                break;
            }
        }
        if self.own.count() > 0 {
            self.own.bytes.reserve_exact(Pen::SLACK_BYTES);
            self.own.bytes.extend_from_slice(&[0; Pen::SLACK_BYTES]);
        }
        self.repetitions
            .resize(self.spans.len() * usize::from(self.leaf.depth > 0), 0);
        (self.page.iter_mut()).try_for_each(|it| it.repetitions.fill(&mut self.repetitions))
    }
}

/// Finds the `spans` in `dictionary` of entries with these `levels`. The first `count` of the `codes` are the indices of
/// those that are `defined`, and all become the entries' [codes](Entries::codes).
fn look_up(
    dictionary: &Pieces,
    (levels, defined): (&[u32], u32),
    (codes, mut count): (&mut [u32], usize),
    spans: &mut [Span],
) -> Option<()> {
    let bounds = &dictionary.bounds[..];
    let nulls = *bounds.last()?;
    // From the end, no code takes the place of an index that is still needed.
    for (at, (&level, span)) in levels.iter().zip(spans).enumerate().rev() {
        let (start, size, index) = if level == defined {
            count -= 1;
            let index = codes[count];
            let &[start, end] = bounds.get(index as usize..)?.first_chunk()?;
            (start, end - start, index)
        } else {
            (nulls + level, 1, 0)
        };
        (*span, codes[at]) = (Span { start, size }, level + index);
    }
    Some(())
}
