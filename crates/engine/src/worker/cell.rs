//! Turning a sequence of records into the object of a cell.

use bytes::Bytes;
use skysort_core::formats::frame::{self, Framer, Kind};
use skysort_core::formats::index::Index;
use skysort_core::input::Intake;
use skysort_core::names::JobId;
use skysort_core::plan::Blocks;
use skysort_core::records::{Layout, Summary};
use skysort_core::task::{Stop, Target};

use super::invocation::Invocation;
use super::outbox::Cell;
use super::pool::{Pool, Rope};
use crate::store::Payload;

/// After this many blocks in a row that do not compress, the rest of an object is not tried.
const COMPRESSION_TRIES: u32 = 3;

/// Builds cells on the computing thread. A cell's bytes depend on its name and its records, and on nothing else.
pub(super) struct CellWriter {
    layout: Layout,
    job: JobId,
    target: Target,
    pub pool: Pool,
    block: Vec<u8>,
    compressed: Vec<u8>,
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
            block: vec![0; target.blocks.map_or(0, |blocks| blocks.bytes as usize)],
            compressed: Vec::new(),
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
        let (payload, summary) = match self.target.blocks {
            Some(blocks) => (
                self.blocks(&series.name(self.job, number), blocks, intake, fill)?,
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

    fn blocks(
        &mut self,
        name: &str,
        blocks: Blocks,
        intake: Intake,
        mut fill: impl FnMut(&mut [u8]) -> Result<usize, Stop>,
    ) -> Result<Payload, Stop> {
        let framer = Framer::new(name);
        let (mut rope, mut rope_crc, mut index) =
            (Rope::default(), crc32fast::Hasher::new(), Index::default());
        let mut put = |kind, payload: &[u8]| {
            for bytes in [&framer.header(kind, payload), payload] {
                rope_crc.update(bytes);
                rope.append(&self.pool, bytes);
            }
        };
        // A short first block gives each object's samples a phase of their own. In step, they would bunch up.
        let phase = u64::from(crc32fast::hash(name.as_bytes()).wrapping_mul(0x9e37_79b9));
        let mut room = self.layout.fit((blocks.bytes * phase) >> 32) as usize;
        let mut tries_left = if blocks.compress {
            COMPRESSION_TRIES
        } else {
            0
        };
        while let filled @ 1.. = fill(&mut self.block[..room])? {
            let records = &self.block[..filled];
            let compressed = if tries_left > 0 {
                frame::compress(records, &mut self.compressed)
            } else {
                None
            };
            tries_left = if compressed.is_some() {
                COMPRESSION_TRIES
            } else {
                tries_left.saturating_sub(1)
            };
            let (kind, payload) = compressed.map_or((Kind::Plain, records), |payload| {
                (Kind::Compressed, payload)
            });
            index.push(&self.layout, records, payload.len());
            put(kind, payload);
            room = self.block.len();
        }
        if index.record_bytes() == 0 {
            return Err(empty());
        }
        put(Kind::End, &[]);

        index.intake = intake;
        let (mut head, mut crc) = (Vec::new(), crc32fast::Hasher::new());
        framer.put(&index, &mut head);
        crc.update(&head);
        crc.combine(&rope_crc);
        let chunks = [head.into()]
            .into_iter()
            .chain(rope.0.into_iter().map(Bytes::from_owner))
            .collect();
        Ok(Payload::new(chunks, crc.finalize()))
    }
}

fn empty() -> Stop {
    Stop::Abort("a cell has no records, which its plan rules out".to_owned())
}
