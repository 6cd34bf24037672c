//! Turning one column chunk into datums, a batch at a time.

use skysort_core::records::{Pen, Row};

use super::page::{DataPage, Pages};
use super::values::{BATCH_BYTES, BATCH_ENTRIES, Pieces, Span, Values};
use crate::parquet::datum::{Leaf, append};
use crate::parquet::fault::{Fault, Result};

pub(super) struct Column<'a> {
    entries: Entries<'a>,
    /// Outside lists, each entry is a datum.
    lists: Option<Lists>,
    /// How many datums of the batch have been used.
    used: usize,
}

/// The datums, or the entries, that one leaf has in a batch of rows.
#[derive(Clone, Copy, Default)]
pub(super) struct Batch<'a> {
    pub bytes: &'a [u8],
    pub spans: &'a [Span],
}

/// Gives the entries of a chunk in batches, each from one page.
struct Entries<'a> {
    leaf: Leaf,
    pages: Pages<'a>,
    page: Option<DataPage>,
    /// The definition levels of the page's next entries.
    levels: Vec<u32>,
    /// Those of the batch, unless it lies in the dictionary.
    own: Pieces,
    spans: Vec<Span>,
}

/// A batch of the datums of a leaf that is in a list.
#[derive(Default)]
struct Lists {
    /// The start of the next datum may follow them.
    datums: Pieces,
    spans: Vec<Span>,
    /// How many of the batch of entries are in those.
    joined: usize,
}

/// The fault of a row that is too large to sort.
#[cold]
pub(super) fn too_large() -> Fault {
    Fault::Refused(format!(
        "a row and its key are larger than {} MiB, which is the limit",
        Row::MAX_BYTES >> 20
    ))
}

impl<'a> Batch<'a> {
    /// The bytes that start with the one at `index`, and its size.
    #[inline(always)]
    pub fn datum(self, index: usize) -> (&'a [u8], usize) {
        let Span { start, size } = self.spans[index];
        (&self.bytes[start as usize..], size as usize)
    }
}

impl<'a> Column<'a> {
    pub fn new(leaf: Leaf, pages: Pages<'a>) -> Self {
        Self {
            entries: Entries {
                leaf,
                pages,
                page: None,
                levels: Vec::new(),
                own: Pieces::default(),
                spans: Vec::new(),
            },
            lists: (leaf.depth > 0).then(Lists::default),
            used: 0,
        }
    }

    /// How many datums are ready, which is 0 only at the end of the chunk.
    pub fn ready(&mut self) -> Result<usize> {
        if self.used == self.batch().spans.len() {
            self.used = 0;
            match &mut self.lists {
                Some(lists) => lists.refill(&mut self.entries)?,
                None => self.entries.refill()?,
            }
        }
        Ok(self.batch().spans.len() - self.used)
    }

    /// Uses the next `count` datums.
    pub fn take(&mut self, count: usize) -> Batch<'_> {
        self.used += count;
        let Batch { bytes, spans } = self.batch();
        let spans = &spans[self.used - count..self.used];
        Batch { bytes, spans }
    }

    fn batch(&self) -> Batch<'_> {
        match &self.lists {
            Some(Lists { datums, spans, .. }) => Batch {
                bytes: &datums.bytes,
                spans,
            },
            None => self.entries.batch(),
        }
    }
}

impl Entries<'_> {
    fn batch(&self) -> Batch<'_> {
        let is_own = self.own.count() > 0;
        let pieces = if is_own {
            &self.own
        } else {
            &self.pages.dictionary
        };
        Batch {
            bytes: &pieces.bytes,
            spans: &self.spans,
        }
    }

    /// Makes the next batch, which is empty only at the end of the chunk.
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
        Ok(())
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

impl Lists {
    /// A datum ends only when the next begins, which may be in a later page.
    fn refill(&mut self, entries: &mut Entries<'_>) -> Result<()> {
        let datums = &mut self.datums;
        datums.drop_pieces();
        datums.bytes.shrink_to(4 * BATCH_BYTES);
        while datums.count() == 0
            || datums.count() < BATCH_ENTRIES && datums.bytes.len() < BATCH_BYTES
        {
            if self.joined == entries.spans.len() {
                self.joined = 0;
                entries.refill()?;
            }
            let Some(page) = &mut entries.page else {
                end_list(datums);
                break;
            };
            match (page.repetitions.next()?, datums.bytes.len()) {
                (0, _) => end_list(datums),
                (_, bytes) if bytes > Row::MAX_BYTES => return Err(too_large()),
                (level, 1..) if level <= entries.leaf.depth.into() => {
                    datums.bytes.push(level as u8)
                }
                _ => return Err(Fault::damaged("a repetition level is out of range")),
            }
            let (entry, size) = entries.batch().datum(self.joined);
            append(&mut datums.bytes, entry, size);
            self.joined += 1;
        }
        self.spans.clear();
        self.spans.extend(datums.spans());
        Ok(())
    }
}

/// Ends the datum that has been begun, if there is one.
fn end_list(datums: &mut Pieces) {
    if datums.bytes.len() > datums.bounds[datums.count()] as usize {
        datums.bytes.push(0);
        datums.end_piece();
    }
}
