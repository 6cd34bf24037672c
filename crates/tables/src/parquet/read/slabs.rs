//! Reading a row group that has too many columns to hold a page and a dictionary of each.
//!
//! One column at a time decodes its share of the memory, and lets go of both. It reads them again when it has
//! used that up.

use skysort_core::records::Pen;

use super::entries::{Batch, Bookmark, Entries, Paged};
use super::page::{Allowance, ChunkSource, Pages};
use super::values::{BATCH_ENTRIES, Span};
use crate::parquet::datum::{Leaf, append};
use crate::parquet::fault::Result;

pub(super) struct Slabs<'a> {
    source: ChunkSource<'a>,
    leaf: Leaf,
    allowance: &'a Allowance,
    /// A slab ends with the batch that takes it to this size.
    share_bytes: usize,
    /// Where the next slab starts, unless this is the last.
    next: Option<Bookmark>,
    /// Entries, each after its repetition level if the leaf is in a list.
    slab: Vec<u8>,
    /// Where the batch ends in it.
    end: usize,
    spans: Vec<Span>,
    repetitions: Vec<u32>,
}

impl<'a> Slabs<'a> {
    pub fn new(source: ChunkSource<'a>, allowance: &'a Allowance, share_bytes: usize) -> Self {
        Self {
            leaf: Leaf::of(&source.column),
            next: Some(Bookmark::at(source.chunk.range.start)),
            source,
            allowance,
            share_bytes,
            slab: Vec::new(),
            end: 0,
            spans: Vec::new(),
            repetitions: Vec::new(),
        }
    }

    fn read_slab(&mut self, bookmark: Bookmark) -> Result<()> {
        let pages = Pages::new(self.source.clone(), bookmark.offset, self.allowance)?;
        let mut paged = Paged::new(self.leaf, pages);
        paged.go_to(bookmark)?;
        while self.next.is_some() && self.slab.len() < self.share_bytes.max(1) {
            paged.refill()?;
            self.next = paged.bookmark();
            let (batch, repetitions) = paged.batch();
            let bytes: usize = batch.spans.iter().map(|span| 1 + span.size as usize).sum();
            let (had, needed) = (
                self.slab.capacity(),
                self.slab.len() + bytes + Pen::SLACK_BYTES,
            );
            if needed > had {
                let capacity = needed.max(self.share_bytes);
                self.allowance.take((capacity - had) as u64)?;
                self.slab.reserve_exact(capacity - self.slab.len());
            }
            for index in 0..batch.spans.len() {
                let (entry, size) = batch.datum(index);
                self.slab.extend(
                    repetitions
                        .get(index)
                        .map(|&level| level.min(u8::MAX.into()) as u8),
                );
                append(&mut self.slab, entry, size);
            }
        }
        Ok(())
    }
}

impl Entries for Slabs<'_> {
    fn refill(&mut self) -> Result<()> {
        if let Some(bookmark) = self.next.filter(|_| self.end == self.slab.len()) {
            self.allowance
                .give_back(std::mem::take(&mut self.slab).capacity() as u64);
            self.end = 0;
            self.read_slab(bookmark)?;
        }
        self.spans.clear();
        self.repetitions.clear();
        let mut rest = &self.slab[self.end..];
        while !rest.is_empty() && self.spans.len() < BATCH_ENTRIES {
            if self.leaf.depth > 0 {
                self.repetitions
                    .extend(rest.split_off_first().map(|&level| u32::from(level)));
            }
            let start = self.slab.len() - rest.len();
            self.leaf.take_entry(&mut rest);
            self.end = self.slab.len() - rest.len();
            self.spans.push(Span {
                start: start as u32,
                size: (self.end - start) as u32,
            });
        }
        Ok(())
    }

    fn batch(&self) -> (Batch<'_>, &[u32]) {
        (
            Batch {
                bytes: &self.slab,
                spans: &self.spans,
            },
            &self.repetitions,
        )
    }
}
