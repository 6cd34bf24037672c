//! Turning a sequence of records into the object of a cell.

use bytes::Bytes;
use skysort_core::formats::blocks::BlockEncoder;
use skysort_core::input::Intake;
use skysort_core::names::JobId;
use skysort_core::records::{Layout, Summary};
use skysort_core::task::{Stop, Target};

use super::invocation::Invocation;
use super::outbox::Cell;
use super::pool::{Pool, Rope};
use crate::store::Payload;

/// Builds cells on the computing thread. A cell's bytes depend on its name and its records, and on nothing else.
pub(super) struct CellWriter {
    layout: Layout,
    job: JobId,
    target: Target,
    pub pool: Pool,
    /// None if the target holds plain records.
    encoder: Option<BlockEncoder>,
}

impl CellWriter {
    /// A writer whose cells, and whatever else is taken from its pool, fit in `pool_bytes` together.
    pub fn new(invocation: &Invocation, target: Target, pool_bytes: u64) -> Self {
        let page_bytes = invocation.budget.page_bytes();
        Self {
            layout: invocation.layout,
            job: invocation.task.context.job,
            target,
            pool: Pool::new(page_bytes, pool_bytes / page_bytes),
            encoder: target.blocks.map(|blocks| {
                let codec = blocks.codec;
                BlockEncoder::new(invocation.layout, blocks.bytes as usize, codec)
            }),
        }
    }

    /// Makes cell `number` from the records that `fill` gives, until it gives none.
    pub fn write(
        &mut self,
        number: u32,
        intake: Intake,
        fill: impl FnMut(&mut [u8]) -> Result<usize, Stop>,
    ) -> Result<Cell, Stop> {
        let series = self.target.series;
        let (payload, summary) = match &mut self.encoder {
            Some(encoder) => (
                blocks(
                    encoder,
                    &self.pool,
                    &series.name(self.job, number),
                    intake,
                    fill,
                )?,
                None,
            ),
            None => {
                let (mut payload, summary) = self.plain(fill)?;
                // The driver needs a file's summary even if this worker's reply is lost.
                payload.label = Some(summary.clone().into());
                (payload, Some(summary))
            }
        };
        Ok(Cell {
            number,
            object: Some(payload),
            summary,
        })
    }

    fn plain(
        &self,
        mut fill: impl FnMut(&mut [u8]) -> Result<usize, Stop>,
    ) -> Result<(Payload, Summary), Stop> {
        let (mut chunks, mut crc, mut summary) =
            (Vec::new(), crc32fast::Hasher::new(), Summary::default());
        loop {
            let mut page = self.pool.blocking_page();
            match fill(page.room())? {
                0 if chunks.is_empty() => return Err(empty()),
                0 => return Ok((Payload::new(chunks, crc.finalize()), summary)),
                filled => page.advance(filled),
            }
            summary.absorb(&self.layout, page.as_ref());
            crc.update(page.as_ref());
            chunks.push(Bytes::from_owner(page));
        }
    }
}

fn blocks(
    encoder: &mut BlockEncoder,
    pool: &Pool,
    name: &str,
    intake: Intake,
    fill: impl FnMut(&mut [u8]) -> Result<usize, Stop>,
) -> Result<Payload, Stop> {
    let mut rope = Rope::default();
    let body = encoder.encode(name, fill, |bytes| rope.append(pool, bytes))?;
    let head = body.finish(intake).ok_or_else(empty)?;
    let mut chunks = vec![head.index_frame.into()];
    chunks.extend(rope.0.into_iter().map(Bytes::from_owner));
    Ok(Payload::new(chunks, head.object_crc32))
}

fn empty() -> Stop {
    Stop::Abort("a cell has no records, which its plan rules out".to_owned())
}
