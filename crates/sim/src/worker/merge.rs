//! The later passes: one range of every source, merged into a span of cells.
//!
//! A merge reads a block of each stream in turn, millions of times a job. That is modelled as a
//! flow, which is cut into slices wherever a stream may need a request: because it runs into its
//! source's next object, or because the store has closed it as idle.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::join;
use rand::Rng;
use skysort_core::cuts::rank;
use skysort_core::formats::rows::Rows;
use skysort_core::group::Group;
use skysort_core::names::Series;
use skysort_core::task::Stop;
use tokio::time::Instant;

use super::costs::Cost;
use super::memory::{Held, Pool};
use super::source::Opened;
use super::{Worker, side_by_side};
use crate::keys::Position;
use crate::records::Flaws;
use crate::time::sleep;

/// The blocks that a stream has in hand when it needs a request: the one that is being merged.
const BLOCKS_IN_HAND: u64 = 1;

/// One invocation's merge.
struct Merge<'a> {
    worker: &'a Worker<'a>,
    group: &'a Group,
    cost: Cost,
    streams: Vec<Stream>,
    /// The cell that is being made.
    cell: u32,
    /// Open reads, by the cell in which they meet whatever is wrong with their bodies.
    unfinished: BTreeMap<u32, Vec<Opened>>,
}

/// The read of one source.
struct Stream {
    /// How many objects the source has.
    objects: u32,
    /// The one that is open.
    object: Option<u32>,
    read_at: Instant,
}

/// A stretch of the merge in which streams need no request once it has begun.
struct Slice {
    bytes: Range<u64>,
    /// The sources that it can draw on.
    sources: Range<usize>,
}

impl Worker<'_> {
    pub(super) async fn merge(&self, group: &Group) -> Result<(), Stop> {
        let invocation = self.invocation;
        let cells = invocation.task.cells.clone();
        let shards = cells.start / group.cuts_per_shard..=cells.end / group.cuts_per_shard;
        self.read_all(
            shards
                .map(|shard| self.object(Series::Cuts(group.id), shard))
                .collect(),
        )
        .await?;
        let row_bytes = Rows::new(&invocation.layout, group.fan_in()).row_bytes();
        let rows = cells.len() as u64 + 1;
        self.machine.down.pass(row_bytes * rows).await;

        self.note_shape(group.target, group.cells);
        let pool_bytes = (invocation.budget).merge_pool_bytes(group.fan_in(), group.block_bytes);
        let pool = Pool::new(pool_bytes);
        let mut merge = Merge::new(self, group);
        merge.open_all().await?;
        for number in cells {
            let mut memory = pool.hold();
            let bytes = merge.make(number, &mut memory).await?;
            let world = self.machine.world();
            let flaws = self.flaws() | Flaws::GARBLED.when(world.chance(world.faults().garble));
            (self.outbox).send(self.cell(number, group.target, bytes, flaws, memory))?;
        }
        Ok(())
    }
}

impl<'a> Merge<'a> {
    fn new(worker: &'a Worker<'a>, group: &'a Group) -> Self {
        let shapes = worker.machine.tenant.shapes.lock();
        let shape = |source| shapes[&group.source_object(source, 0).0];
        let stream = |source| Stream {
            objects: shape(source).objects,
            object: None,
            read_at: Instant::now(),
        };
        Self {
            worker,
            group,
            cost: Cost::of_merge(worker.scenario().keys, shape(0).blocks, group.target.blocks),
            streams: (0..group.fan_in()).map(stream).collect(),
            cell: worker.invocation.task.cells.start,
            unfinished: BTreeMap::new(),
        }
    }

    /// Nothing can be merged before every stream that the span draws on has its first block.
    async fn open_all(&mut self) -> Result<(), Stop> {
        let cells = &self.worker.invocation.task.cells;
        let from = self.position(self.boundary(cells.start));
        let to = self.position(self.boundary(cells.end));
        let fan_in = self.streams.len();
        let first_object = |(source, stream): (usize, &Stream)| {
            let start = from.within(source, fan_in);
            let is_drawn_on = start < to.within(source, fan_in) || start > 0.0 && start < 1.0;
            is_drawn_on.then(|| (source, stream.object_at(start)))
        };
        let needed: Vec<_> = self
            .streams
            .iter()
            .enumerate()
            .filter_map(first_object)
            .collect();
        let first_blocks = needed.len() as u64 * self.group.block_bytes;
        // The blocks arrive while later streams are still being opened.
        let stored_bytes = (first_blocks as f64 * self.cost.download_share) as u64;
        let arrival = sleep(self.worker.book_download(stored_bytes, needed.len()));
        let opening = async {
            self.open(needed).await?;
            self.worker.outbox.advance(0);
            Ok(())
        };
        join(opening, arrival).await.0
    }

    /// Takes the records of cell `number` into `memory`, and returns their size.
    async fn make(&mut self, number: u32, memory: &mut Held) -> Result<u64, Stop> {
        self.cell = number;
        let bytes = self.boundary(number)..self.boundary(number + 1);
        let mut done = bytes.start;
        while done < bytes.end {
            done = self.flow(self.slice(done..bytes.end), memory).await?;
        }
        for opened in self.unfinished.remove(&number).unwrap_or_default() {
            self.worker.finish_read(opened).await?;
        }
        Ok(bytes.end - bytes.start)
    }

    /// The first slice of `bytes`. Where a source's turn outlasts its blocks in hand, that is one
    /// turn, since the merge then waits for each stream's request separately.
    fn slice(&self, bytes: Range<u64>) -> Slice {
        let fan_in = self.streams.len();
        let byte_at = |share: f64| (share * self.group.bytes as f64) as u64;
        // Half a block on, rounding cannot mistake the turn that has just ended for this one.
        let margin = self.group.block_bytes / 2;
        match self.position(bytes.start + margin).turn(fan_in) {
            Some((source, turn)) if byte_at(turn.end - turn.start) > 2 * self.group.block_bytes => {
                let end = byte_at(turn.end).max(bytes.start + margin);
                Slice {
                    bytes: bytes.start..end.min(bytes.end),
                    sources: source..source + 1,
                }
            }
            _ => Slice {
                bytes,
                sources: 0..fan_in,
            },
        }
    }

    /// Merges some or all of `slice`, and returns where it stopped.
    async fn flow(&mut self, slice: Slice, memory: &mut Held) -> Result<u64, Stop> {
        let worker = self.worker;
        let idle_timeout = worker.scenario().conditions.idle_timeout;
        let (drawn, needed) = self.draw(&slice);
        let round_bytes = drawn.len().max(1) as u64 * self.group.block_bytes;
        let mut bytes = slice.bytes.end - slice.bytes.start;
        let cost = self.cost;

        if !needed.is_empty() {
            // The merge goes on with the blocks in hand, and then waits for the slowest request.
            // Streams that are closed meanwhile are found so in the next slice.
            bytes = bytes.min(BLOCKS_IN_HAND * round_bytes);
            let started = Instant::now();
            for &source in &drawn {
                self.streams[source].read_at = started;
            }
            join(
                self.open(needed),
                worker.take_in(bytes, drawn.len(), cost, memory),
            )
            .await
            .0?;
            return Ok(slice.bytes.start + bytes);
        }

        // Each stream is read once a round, and may be closed between two.
        if worker.machine.down.time_for(round_bytes) > idle_timeout / 2 {
            bytes = bytes.min(round_bytes);
        }
        let started = Instant::now();
        let longest_wait = worker.take_in(bytes, drawn.len(), cost, memory).await;
        let round = started.elapsed() / bytes.div_ceil(round_bytes) as u32;
        let read_at = Instant::now() - round.max(longest_wait);
        for source in drawn {
            self.streams[source].read_at = read_at;
        }
        Ok(slice.bytes.start + bytes)
    }

    /// The sources that `slice` draws on, and the objects that must be opened for it.
    fn draw(&self, slice: &Slice) -> (Vec<usize>, Vec<(usize, u32)>) {
        let fan_in = self.streams.len();
        let from = self.position(slice.bytes.start);
        let to = self.position(slice.bytes.end);
        let idle_timeout = self.worker.scenario().conditions.idle_timeout;
        let closed_before = Instant::now().checked_sub(idle_timeout);
        let mut drawn = Vec::with_capacity(slice.sources.len());
        let mut needed = Vec::new();
        for source in slice.sources.clone() {
            let share = from.within(source, fan_in)..to.within(source, fan_in);
            if share.is_empty() {
                continue;
            }
            drawn.push(source);
            let stream = &self.streams[source];
            let last = stream.object_at(share.end - 1e-12);
            let first = match stream.object {
                Some(open) if Some(stream.read_at) > closed_before => open + 1,
                Some(open) => open.max(last),
                None => stream.object_at(share.start),
            };
            needed.extend((first..=last).map(|object| (source, object)));
        }
        (drawn, needed)
    }

    /// Opens these objects of these sources, side by side.
    async fn open(&mut self, needed: Vec<(usize, u32)>) -> Result<(), Stop> {
        let worker = self.worker;
        let group = self.group;
        // A body that stalls or is cut holds the merge up at a random moment. It takes memory to
        // keep a read until then, so that is done only if one can.
        let faults = worker.machine.world().faults();
        let bodies_can_fail = faults.store.stall > 0.0 || faults.store.cut_body > 0.0;
        let open = async |(source, object): (usize, u32)| {
            let opened = worker
                .open(worker.source(group, source as u32, object))
                .await?;
            if bodies_can_fail {
                return Ok((source, object, Some(opened), Instant::now()));
            }
            worker.finish_read(opened).await?;
            Ok((source, object, None, Instant::now()))
        };
        let cells_left = self.cell..worker.invocation.task.cells.end;
        for (source, object, opened, at) in
            side_by_side(needed.into_iter().map(open).collect()).await?
        {
            let stream = &mut self.streams[source];
            stream.object = stream.object.max(Some(object));
            stream.read_at = at;
            if let Some(opened) = opened {
                let cell = worker
                    .machine
                    .world()
                    .dice()
                    .random_range(cells_left.clone());
                self.unfinished.entry(cell).or_default().push(opened);
            }
        }
        Ok(())
    }

    fn position(&self, byte: u64) -> Position {
        let keys = self.worker.scenario().keys;
        Position::new(keys, byte as f64 / self.group.bytes as f64)
    }

    /// The bytes of the merge before `cell`. A cut counts whole blocks, of which about half lie
    /// beyond it.
    fn boundary(&self, cell: u32) -> u64 {
        let group = self.group;
        if cell == group.cells {
            return group.bytes;
        }
        let straddling = u64::from(group.fan_in()) * group.block_bytes;
        let early = straddling.min(group.bytes / u64::from(group.cells)) / 2;
        let byte = rank(group.bytes, group.cells, cell).saturating_sub(early);
        self.worker.invocation.layout.floor(byte)
    }
}

impl Stream {
    /// The object that holds the byte at this `share` of the source.
    fn object_at(&self, share: f64) -> u32 {
        ((share * f64::from(self.objects)) as u32).min(self.objects - 1)
    }
}
