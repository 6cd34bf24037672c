//! Turning a sequence of records into an object, in pages of a pool.

use std::io;

use bytes::Bytes;
use skysort_core::commit::Label;
use skysort_core::formats::blocks::BlockEncoder;
use skysort_core::formats::frame::Codec;
use skysort_core::formats::index::Index;
use skysort_core::formats::packed_block::PackedBlock;
use skysort_core::input::crc::Hasher;
use skysort_core::input::{CrcKind, Intake};
use skysort_core::pieces::{Checksums, PieceLabel};
use skysort_core::plan::Blocks;
use skysort_core::records::{Block, Layout, Merger, Packed, Point, Summary};
use skysort_core::task::Stop;

use super::outbox::Cell;
use super::pool::{Page, Pool};
use crate::store::{Chunk, Payload};

/// Makes cell `number` of plain records, from those that `fill` gives until it gives none.
pub(super) fn write_plain(
    layout: Layout,
    pool: &Pool,
    number: u32,
    fill: impl FnMut(&mut [u8]) -> Result<usize, Stop>,
) -> Result<Cell, Stop> {
    let mut cell = PlainCell::new(layout, pool);
    cell.fill(fill)?;
    cell.finish(number)
}

/// A cell of plain records that is being made.
pub(super) struct PlainCell<'a> {
    layout: Layout,
    pool: &'a Pool,
    /// How many it has taken.
    pages: usize,
    chunks: Vec<Chunk>,
    crcs: Crcs,
    summary: Summary,
}

impl<'a> PlainCell<'a> {
    pub fn new(layout: Layout, pool: &'a Pool) -> Self {
        Self {
            layout,
            pool,
            pages: 0,
            chunks: Vec::new(),
            crcs: Crcs::new(),
            summary: Summary::default(),
        }
    }

    /// Appends the records that `fill` gives, until it gives none.
    pub fn fill(
        &mut self,
        mut fill: impl FnMut(&mut [u8]) -> Result<usize, Stop>,
    ) -> Result<(), Stop> {
        loop {
            let mut page = self.page()?;
            match fill(page.room())? {
                0 => return Ok(()),
                filled => page.advance(filled),
            }
            self.absorb(page.as_ref());
            self.push(Bytes::from_owner(page).into());
        }
    }

    /// Waits for a page to hold more of it in.
    pub fn page(&mut self) -> Result<Page, Stop> {
        self.pages += 1;
        next_page(self.pool, self.pages - 1)
    }

    /// Counts in its next `records`.
    pub fn absorb(&mut self, records: &[u8]) {
        self.summary.absorb(&self.layout, records);
        self.crcs.update(records);
    }

    /// Appends a `chunk` whose records are [absorbed](Self::absorb).
    pub fn push(&mut self, chunk: Chunk) {
        self.chunks.push(chunk);
    }

    pub fn finish(self, number: u32) -> Result<Cell, Stop> {
        if self.summary.totals.records == 0 {
            return Err(Stop::Abort(
                "a cell has no records, which its plan rules out".to_owned(),
            ));
        }
        let payload = self.crcs.into_payload(self.chunks);
        let summary = self.summary.of_plain_file(payload.bytes(), payload.crc32);
        Ok(labelled(number, summary, payload))
    }
}

/// The cell `number` whose file is `payload`.
pub(super) fn labelled(number: u32, summary: Summary, mut payload: Payload) -> Cell {
    label(number, &summary, &mut payload);
    Cell {
        number,
        object: Some(payload),
        summary: Some(summary),
    }
}

/// The piece of `cell` that follows so many `spills`. It is a head, a body and a tail, and has `summary`.
pub(super) fn piece(cell: u32, spills: u32, summary: Summary, thirds: [Payload; 3]) -> Payload {
    let [head, body, tail] = thirds.each_ref().map(checksums);
    let label = PieceLabel {
        cell,
        spills,
        summary,
        head,
        body,
        tail,
    };
    let chunks = thirds.into_iter().flat_map(|it| it.chunks);
    Payload {
        label: Some(label.encode()),
        ..Payload::of(chunks.collect(), head.then(body).then(tail).crc32)
    }
}

impl Cell {
    /// The same cell of fixed-width records, as a piece of a file and not a whole one.
    #[must_use]
    pub fn into_piece(self) -> Self {
        let empty = || Payload::new(Vec::new(), 0);
        let object = (self.summary.zip(self.object))
            .map(|(summary, body)| piece(self.number, 0, summary, [empty(), body, empty()]));
        Self {
            number: self.number,
            object,
            summary: None,
        }
    }
}

/// The object that is `bytes`, with both its checksums.
pub(super) fn checksummed(bytes: Vec<u8>) -> Payload {
    let mut crcs = Crcs::new();
    crcs.update(&bytes);
    crcs.into_payload(Vec::from_iter(
        (!bytes.is_empty()).then(|| Bytes::from(bytes).into()),
    ))
}

pub(super) fn checksums(payload: &Payload) -> Checksums {
    Checksums {
        bytes: payload.bytes(),
        crc32: payload.crc32,
        crc64: payload.crc64.unwrap_or_default(),
    }
}

/// Labels a file of `cell`. The driver needs its `summary` even if this worker's report is lost.
pub(super) fn label(cell: u32, summary: &Summary, payload: &mut Payload) {
    payload.label = Some(Label::new(summary.clone(), cell, payload.crc32).to_string());
}

/// The checksums of a file: one to send with it, and one to compare with the store's copy.
struct Crcs(crc32fast::Hasher, Hasher);

impl Crcs {
    fn new() -> Self {
        Self(crc32fast::Hasher::new(), Hasher::new(CrcKind::Crc64Nvme))
    }

    fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
        self.1.update(bytes);
    }

    fn into_payload(self, chunks: Vec<Chunk>) -> Payload {
        Payload {
            crc64: Some(self.1.crc()),
            ..Payload::of(chunks, self.0.finalize())
        }
    }
}

/// Bytes of an object, gathered in pages of a pool.
pub(super) struct PageWriter {
    pool: Pool,
    pages: Vec<Page>,
}

impl PageWriter {
    pub fn new(pool: &Pool) -> Self {
        Self {
            pool: pool.clone(),
            pages: Vec::new(),
        }
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> Result<(), Stop> {
        loop {
            if let Some(page) = self.pages.last_mut() {
                bytes = page.append(bytes);
            }
            if bytes.is_empty() {
                return Ok(());
            }
            self.pages.push(next_page(&self.pool, self.pages.len())?);
        }
    }

    /// How many it has.
    pub fn bytes(&self) -> usize {
        self.pages.iter().map(|page| page.as_ref().len()).sum()
    }

    /// The object that is just these bytes.
    pub fn into_payload(mut self) -> Payload {
        self.take_payloads(&[self.bytes()]).remove(0)
    }

    /// Gives up its bytes, as objects that have these `ends` among them.
    pub fn take_payloads(&mut self, ends: &[usize]) -> Vec<Payload> {
        let mut pages = self.pages.drain(..).map(Bytes::from_owner);
        let (mut page, mut taken) = (Bytes::new(), 0);
        Vec::from_iter(ends.iter().map(|&end| {
            let (mut crcs, mut chunks) = (Crcs::new(), Vec::new());
            while taken < end {
                if page.is_empty() {
                    page = pages.next().expect("an object ends within the pages");
                }
                let chunk = page.split_to(page.len().min(end - taken));
                taken += chunk.len();
                crcs.update(&chunk);
                chunks.push(chunk.into());
            }
            crcs.into_payload(chunks)
        }))
    }

    fn into_chunks(self) -> impl Iterator<Item = Bytes> {
        self.pages.into_iter().map(Bytes::from_owner)
    }
}

impl io::Write for PageWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append(bytes).map_err(io::Error::other)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Makes the objects of sorted intermediates.
pub(super) struct BlockWriter {
    encoder: BlockEncoder,
    packed: Option<Packed>,
    pool: Pool,
}

impl BlockWriter {
    pub fn new(layout: Layout, blocks: Blocks, pool: Pool) -> Self {
        let encoder = BlockEncoder::new(layout, blocks.bytes as usize, blocks.codec);
        Self {
            encoder,
            packed: Packed::new(&layout).filter(|_| blocks.codec == Codec::Packed),
            pool,
        }
    }

    /// Makes the object called `name`, from the records of `merger` that come before `until`, of
    /// which none is larger than a block or than `longest_bytes`. If it is a run, `intake` is what
    /// was read for it. It tells `advance` the plain size of the records as it takes them.
    ///
    /// It comes with its index.
    pub fn write<S, B>(
        &mut self,
        name: &str,
        intake: Option<Intake>,
        longest_bytes: u32,
        (merger, until): (&mut Merger<S, B>, Option<Point>),
        advance: impl Fn(u64),
    ) -> Result<(Payload, Index), Stop>
    where
        S: Iterator<Item = Result<Block<B>, Stop>>,
        B: AsRef<[u8]>,
    {
        let mut pages = PageWriter::new(&self.pool);
        let write = |bytes: &[u8]| pages.append(bytes);
        let body = if let Some(packed) = self.packed {
            let fill = |block: &mut PackedBlock| {
                block.fill(merger, until)?;
                advance(block.record_bytes() as u64);
                Ok(())
            };
            self.encoder.encode_packed(packed, name, fill, write)?
        } else {
            let fill = |out: &mut [u8]| merger.fill(out, until).inspect(|&it| advance(it as u64));
            self.encoder.allow(longest_bytes as usize);
            self.encoder.encode(name, fill, write)?
        };
        let head = body.finish(intake, &mut pages.pages);
        let mut chunks = vec![head.index_frame.into()];
        chunks.extend(pages.into_chunks());
        Ok((Payload::new(chunks, head.object_crc32), head.index))
    }
}

/// Another page for a cell that has `held` pages. If it has them all, no wait would help.
fn next_page(pool: &Pool, held: usize) -> Result<Page, Stop> {
    if held == pool.pages() {
        return Err(Stop::Memory {
            error: "a file that a worker writes does not fit in its memory".to_owned(),
            enough: None,
        });
    }
    Ok(pool.blocking_page())
}
