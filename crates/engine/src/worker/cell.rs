//! Turning a sequence of records into an object, in pages of a pool.

use bytes::Bytes;
use skysort_core::commit::{Label, Seal};
use skysort_core::formats::blocks::BlockEncoder;
use skysort_core::input::Intake;
use skysort_core::plan::Blocks;
use skysort_core::records::{Layout, Summary};
use skysort_core::task::Stop;

use super::outbox::Cell;
use super::pool::{Page, Pool};
use crate::store::Payload;

/// Makes cell `number` of plain records, from those that `fill` gives until it gives none.
pub(super) fn write_plain(
    layout: Layout,
    pool: &Pool,
    number: u32,
    mut fill: impl FnMut(&mut [u8]) -> Result<usize, Stop>,
) -> Result<Cell, Stop> {
    let mut chunks = Vec::new();
    let mut crc = crc32fast::Hasher::new();
    let mut summary = Summary::default();
    loop {
        let mut page = next_page(pool, chunks.len())?;
        match fill(page.room())? {
            0 => break,
            filled => page.advance(filled),
        }
        summary.absorb(&layout, page.as_ref());
        crc.update(page.as_ref());
        chunks.push(Bytes::from_owner(page));
    }
    if chunks.is_empty() {
        return Err(empty());
    }
    let crc32 = crc.finalize();
    // The driver needs a file's summary even if this worker's report is lost.
    let label = Label {
        summary: summary.clone(),
        seal: Some(Seal {
            cell: number,
            crc32,
        }),
    };
    let mut payload = Payload::new(chunks, crc32);
    payload.label = Some(label.to_string());
    Ok(Cell {
        number,
        object: Some(payload),
        summary: Some(summary),
    })
}

/// Makes the objects of sorted intermediates.
pub(super) struct BlockWriter {
    encoder: BlockEncoder,
    pool: Pool,
}

impl BlockWriter {
    pub fn new(layout: Layout, blocks: Blocks, pool: Pool) -> Self {
        let encoder = BlockEncoder::new(layout, blocks.bytes as usize, blocks.codec);
        Self { encoder, pool }
    }

    /// Makes the object called `name`, from the records that `fill` gives until it gives none. If it is a run,
    /// `intake` is what was read for it.
    pub fn write(
        &mut self,
        name: &str,
        intake: Option<Intake>,
        fill: impl FnMut(&mut [u8]) -> Result<usize, Stop>,
    ) -> Result<Payload, Stop> {
        let mut pages: Vec<Page> = Vec::new();
        let write = |mut bytes: &[u8]| loop {
            if let Some(page) = pages.last_mut() {
                bytes = page.append(bytes);
            }
            if bytes.is_empty() {
                return Ok(());
            }
            pages.push(next_page(&self.pool, pages.len())?);
        };
        let body = self.encoder.encode(name, fill, write)?;
        let head = body.finish(intake).ok_or_else(empty)?;
        let mut chunks = vec![head.index_frame.into()];
        chunks.extend(pages.into_iter().map(Bytes::from_owner));
        Ok(Payload::new(chunks, head.object_crc32))
    }
}

/// Another page for a cell that has `held` pages. If it has them all, no wait would help.
fn next_page(pool: &Pool, held: usize) -> Result<Page, Stop> {
    if held == pool.pages() {
        return Err(Stop::Halt(
            "a cell does not fit in its worker's memory".to_owned(),
        ));
    }
    Ok(pool.blocking_page())
}

fn empty() -> Stop {
    Stop::Abort("a cell has no records, which its plan rules out".to_owned())
}
