//! The first pass: splits of the input become sorted runs.

mod reads;
mod table;

use std::cell::Cell;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{try_join, try_join3};
use rand::Rng;
use serde_json::value::RawValue;
use skysort_core::band::KeyBounds;
use skysort_core::facts::{Bundle, SplitFacts};
use skysort_core::formats::sealed::unseal;
use skysort_core::group::Target;
use skysort_core::input::{Evidence, Piece, Selection};
use skysort_core::names::Generation;
use skysort_core::task::Stop;
use skysort_core::tuning::READ_LEAD;
use skysort_engine::store::{END, Store};
use skysort_engine::worker::{IdleLink, input_stop, resolve, store_stop};
use skysort_local_cloud::Server;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use self::reads::{Batch, Limits, Reads};
use super::Worker;
use super::costs::{Cost, is_packed};
use super::memory::{Held, Pool};
use crate::records::Flaws;
use crate::store::etag_version;

/// From `--servers`, records come in slices of this size, so that two splits can share the link and the processor.
const SLICE_BYTES: u64 = 16_000_000;

/// What a task of the first pass asks for.
#[derive(Clone, Copy)]
pub struct Sort<'a> {
    pub selection: &'a Selection,
    pub target: Target,
    pub run_bytes: u64,
    pub expected: &'a [SplitFacts],
}

/// A run whose last byte has arrived.
struct Run {
    cell: u32,
    bytes: u64,
    flaws: Flaws,
    memory: Held,
    /// When its chunks will have been merged and compressed.
    ready_at: Instant,
    /// Only the last run of a split has this.
    evidence: Option<Evidence>,
    /// Those of its split, if the input is in order.
    keys: Option<KeyBounds>,
}

/// What the two tracks of a sort share.
struct Shared {
    splits: Vec<Vec<Piece>>,
    /// The first split that neither has asked for.
    next: Cell<usize>,
    pool: Pool,
    /// Whether a run has been read, and the pool holds two.
    may_pair: Cell<bool>,
    fits_two: bool,
}

/// One track of the side of a sort that reads.
struct Intake<'a> {
    worker: &'a Worker<'a>,
    sort: Sort<'a>,
    limits: Limits,
    reads: Reads,
    shared: &'a Shared,
    /// Whether it goes on to another split at the end of one.
    goes_on: bool,
    /// The number and the batches of the split that it has asked for.
    coming: Option<(usize, Vec<Batch>)>,
    runs: mpsc::UnboundedSender<Run>,
}

impl Worker<'_> {
    pub(super) async fn sort(&self, sort: Sort<'_>) -> Result<(), Stop> {
        self.note_shape(sort.target, 1);
        let mut splits = resolve(self.invocation, sort.selection).await?;
        let budget = &self.invocation.budget;
        // A file of the result is one run, whatever its size. So is a split that is packed, since
        // these records are all like their sample.
        let packs = is_packed(sort.target.blocks);
        let spills = sort.target.blocks.is_some() && !packs;
        let run_bytes = if spills { sort.run_bytes } else { u64::MAX };
        let limits = Limits {
            chunk_bytes: budget.chunk_bytes(),
            lanes: sort.selection.lanes.get().into(),
            ahead_bytes: (budget.chunks_ahead() + 1) * budget.chunk_bytes(),
            run_bytes: self.data().floor(run_bytes).max(self.data().record_bytes()),
        };
        let reserve_pages = match packs {
            true => budget.packed_room().reserve_pages,
            false => budget.reserve_pages(run_bytes),
        };
        let reserve_bytes = reserve_pages * budget.page_bytes();
        let folder = sort.selection.folder.parse().map_err(Stop::Abort)?;
        let input = self.invocation.stores.open(&folder);
        self.align(&mut splits);
        let (runs, arrived) = mpsc::unbounded();
        let pool_bytes = budget.sort_pool_bytes() + limits.ahead_bytes - reserve_bytes;
        let bytes = |it: &Vec<Piece>| it.iter().map(Piece::bytes).sum::<u64>();
        let largest = splits.iter().map(bytes).max().unwrap_or(0);
        let held_bytes = largest as f64 * self.costs.of_sort(sort.target.blocks).0.memory_share;
        let shared = &Shared {
            splits,
            next: Cell::new(0),
            pool: Pool::new(pool_bytes),
            may_pair: Cell::new(false),
            fits_two: self.data().table.is_none()
                && largest <= limits.run_bytes
                && 2 * held_bytes as u64 + limits.ahead_bytes <= pool_bytes,
        };
        let track = |goes_on, runs| Intake {
            worker: self,
            sort,
            limits,
            reads: Reads::new(input.clone(), limits.ahead_bytes),
            shared,
            goes_on,
            coming: None,
            runs,
        };
        let (first, second) = (track(true, runs.clone()), track(false, runs));
        let ended = CancellationToken::new();
        let first = async {
            let _ended = ended.clone().drop_guard();
            first.read_all(&input).await
        };
        try_join3(
            try_join(first, second.read_beside(&ended)),
            self.read_model(packs),
            self.write_runs(sort.target, arrived),
        )
        .await?;
        Ok(())
    }

    /// Reads the job's model, if it `is_needed`.
    pub(super) async fn read_model(&self, is_needed: bool) -> Result<(), Stop> {
        let generation = self.invocation.task.context.generation;
        // Nothing is packed here, and building the model's tables would be slow.
        if let Some(name) = generation.filter(|_| is_needed).map(Generation::job) {
            let read = self
                .invocation
                .output
                .fetch(&name, 0..END, unseal::<Box<RawValue>>);
            Box::pin(read).await.map_err(store_stop)?;
        }
        Ok(())
    }

    /// Hands each run on once it is ready. The next one's chunks arrive meanwhile.
    async fn write_runs(
        &self,
        target: Target,
        mut runs: mpsc::UnboundedReceiver<Run>,
    ) -> Result<(), Stop> {
        let mut written = Vec::new();
        let mut stored_bytes = 0;
        while let Some(mut run) = runs.next().await {
            sleep_until(run.ready_at).await;
            let held_bytes = self.costs.stored_bytes(target.blocks, run.bytes);
            run.memory.shrink_to(held_bytes);
            let cell = self.cell(run.cell, target, run.bytes, run.flaws, run.memory);
            if target.blocks.is_none() {
                self.outbox.send(cell)?;
                continue;
            }
            let mut object = cell.object.expect("a run is stored");
            if run.flaws.has(Flaws::MISREAD) {
                // No two misreads give the same bytes.
                object.crc32 = self.machine.world().dice().random();
            }
            stored_bytes += object.bytes();
            written.push(Bundle {
                runs: 1,
                totals: self.totals(run.bytes, run.flaws),
                bytes: run.bytes,
            });
            let Some(evidence) = run.evidence else {
                let job = self.invocation.task.context.job;
                let name = (target.series).spill_name(job, run.cell, written.len() as u32 - 1);
                self.outbox.send_spill(run.cell, name, object)?;
                continue;
            };
            let all = Bundle::join(&written);
            let facts = SplitFacts {
                totals: all.totals,
                bytes: all.bytes,
                stored_bytes: std::mem::take(&mut stored_bytes),
                spills: all.runs - 1,
                evidence,
                rows: self.describe_rows(run.cell)?,
                keys: run.keys,
                bundles: Bundle::gather(&std::mem::take(&mut written)),
                ..SplitFacts::default()
            };
            object.label = Some(facts.label(&self.invocation.name(target.series, run.cell)));
            self.outbox.send_split(run.cell, object, facts)?;
        }
        Ok(())
    }
}

impl Intake<'_> {
    /// Each split is aligned while the one before it is read.
    async fn read_all(mut self, input: &Store) -> Result<(), Stop> {
        let (worker, splits) = (self.worker, &self.shared.splits);
        let look = |number| {
            worker.look(
                input,
                splits.get(number).map_or(&[], Vec::as_slice),
                number == 0,
            )
        };
        look(0).await?;
        self.ask();
        while let Some((number, batches)) = self.coming.take() {
            try_join(self.read_split(number, &batches), look(number + 1)).await?;
        }
        Ok(())
    }

    /// Reads a split whenever the other track leaves the link idle, until that has `ended`.
    async fn read_beside(mut self, ended: &CancellationToken) -> Result<(), Stop> {
        let (invocation, shared) = (self.worker.invocation, self.shared);
        let Some(mut link) = IdleLink::new(invocation).filter(|_| shared.fits_two) else {
            return Ok(());
        };
        let downloaded = || invocation.report().read_bytes;
        let can_be_helped = || shared.may_pair.get() && !shared.pool.is_empty();
        while (ended.run_until_cancelled(link.wait(downloaded, can_be_helped)))
            .await
            .is_some()
        {
            self.ask();
            let Some((number, batches)) = self.coming.take() else {
                break;
            };
            self.read_split(number, &batches).await?;
        }
        Ok(())
    }

    /// Lets the next split be opened, unless it has asked for one.
    fn ask(&mut self) {
        let number = self.shared.next.get();
        if let (None, Some(pieces)) = (&self.coming, self.shared.splits.get(number)) {
            self.shared.next.set(number + 1);
            let size = |piece| self.worker.data().record_bytes_in(piece);
            let batches = reads::batches(&Vec::from_iter(pieces.iter().map(size)), self.limits);
            (batches.iter()).for_each(|batch| self.reads.push(batch, pieces));
            self.coming = Some((number, batches));
        }
    }

    /// Reads the task's split with this `number`.
    async fn read_split(&mut self, number: usize, batches: &[Batch]) -> Result<(), Stop> {
        let (worker, pieces) = (self.worker, &self.shared.splits[number]);
        let mut residues = vec![0; pieces.len()];
        let mut is_misread = false;
        let mut left_bytes: u64 = batches.iter().map(|batch| batch.bytes).sum();
        let mut runs = batches.split_inclusive(|batch| batch.ends_run).peekable();
        while let Some(run) = runs.next() {
            let mut memory = self.shared.pool.hold();
            let mut flaws = Flaws::NONE;
            for batch in run {
                flaws = flaws | self.open(batch, pieces, &mut residues).await?;
                left_bytes -= batch.bytes;
                let server = |&piece: &usize| worker.machine.server_of(&pieces[piece].path);
                let servers = Vec::from_iter(batch.streams.iter().filter_map(server));
                self.take_in(batch.bytes, &servers, left_bytes, &mut memory)
                    .await;
            }
            is_misread |= flaws.has(Flaws::MISREAD);
            if is_misread && runs.peek().is_none() && number < self.sort.expected.len() {
                return Err(Stop::Retry(
                    "a split was not read as it was before".to_owned(),
                ));
            }
            let bytes = run.iter().map(|batch| batch.bytes).sum();
            let run = Run {
                cell: worker.invocation.task.cells.start + number as u32,
                bytes,
                flaws,
                memory,
                keys: worker.data().key_bounds(pieces),
                ready_at: self.book_finish(bytes, runs.peek().is_none()),
                evidence: runs
                    .peek()
                    .is_none()
                    .then(|| evidence(pieces, &residues))
                    .transpose()?,
            };
            self.shared.may_pair.set(self.shared.fits_two);
            let ready_at = run.ready_at;
            self.runs.unbounded_send(run).map_err(|_| Stop::Yield)?;
            // The thread that decodes a table also finishes its runs.
            if worker.data().table.is_some() {
                sleep_until(ready_at).await;
            }
        }
        Ok(())
    }

    /// Waits for the streams of `batch`, and returns the flaws of what they give.
    async fn open(
        &mut self,
        batch: &Batch,
        pieces: &[Piece],
        residues: &mut [u64],
    ) -> Result<Flaws, Stop> {
        let markers = self.reads.next().await.map_err(input_stop)?;
        self.worker.outbox.advance(0);
        let mut flaws = Flaws::NONE;
        for (&piece, marker) in batch.streams.iter().zip(markers) {
            let pinned = etag_version(&pieces[piece].etag);
            flaws = flaws
                | match marker {
                    Some(marker) => Flaws::FOREIGN.when(pinned != Some(marker.version.into())),
                    None => {
                        residues[piece] ^= self.worker.machine.world().dice().random::<u64>();
                        Flaws::MISREAD
                    }
                };
        }
        Ok(flaws)
    }

    /// Takes in a batch of `bytes`, which `left_bytes` of its `split` follow. It opens the next
    /// batches as memory comes free for them, and those of the next split once that is near.
    async fn take_in(
        &mut self,
        bytes: u64,
        servers: &[Server],
        left_bytes: u64,
        memory: &mut Held,
    ) {
        let mut tail_bytes = bytes.min(self.limits.ahead_bytes);
        let near_bytes = self.near_bytes();
        if left_bytes <= near_bytes {
            tail_bytes = tail_bytes.min(near_bytes - left_bytes);
            if self.goes_on {
                self.ask();
            }
        }
        self.flow(bytes - tail_bytes, servers, memory).await;
        self.reads.open_ahead(tail_bytes);
        self.flow(tail_bytes, servers, memory).await;
    }

    async fn flow(&self, mut bytes: u64, servers: &[Server], memory: &mut Held) {
        let ((streaming, finishing), lanes) = (self.costs(), self.limits.lanes as usize);
        let worker = self.worker;
        if !self.is_sliced() {
            return (worker.take_in(bytes, lanes, servers, streaming, memory)).await;
        }
        while let slice @ 1.. = bytes.min(SLICE_BYTES) {
            worker.queue_cpu(slice, finishing);
            (worker.take_in(slice, lanes, servers, streaming, memory)).await;
            bytes -= slice;
        }
    }

    /// Whether records come in slices. Each then bears its share of finishing a run, which would else stop them all.
    fn is_sliced(&self) -> bool {
        self.worker.machine.world().faults().store.servers > 0 && self.worker.data().table.is_none()
    }

    /// How much of a split has yet to arrive when the next is asked for.
    fn near_bytes(&self) -> u64 {
        let megabyte = self.worker.usual_time(1_000_000, self.costs().0);
        (1e6 * READ_LEAD.div_duration_f64(megabyte)) as u64
    }

    /// Queues the finishing of a run of `bytes`, and returns when it will be done. One thread does
    /// it, with what the next run's download leaves of the processor, but at least half.
    fn book_finish(&self, bytes: u64, ends_split: bool) -> Instant {
        let worker = self.worker;
        let (streaming, finishing) = self.costs();
        if worker.data().table.is_some() {
            return Instant::now() + worker.book_cpu(bytes, finishing);
        }
        let load = (streaming.cpu_time(bytes, worker.vcpus))
            .div_duration_f64(worker.usual_time(bytes, streaming));
        let vcpus = (worker.vcpus * (1.0 - load).max(0.5)).min(1.0);
        // The streams that were opened ahead have shared the link with this run's last ones.
        let most_bytes = if ends_split {
            self.near_bytes()
        } else {
            u64::MAX
        };
        let shared = (worker.machine.down).time_for(self.reads.bytes_ahead().min(most_bytes));
        worker.count_cpu(bytes, finishing);
        let queued = worker.queue_cpu(if self.is_sliced() { 0 } else { bytes }, finishing);
        Instant::now() + shared + queued.max(finishing.cpu_time(bytes, vcpus))
    }

    fn costs(&self) -> (Cost, Cost) {
        self.worker.costs.of_sort(self.sort.target.blocks)
    }
}

/// What the `residues` of a split's `pieces` show. That of a whole file must be zero.
fn evidence(pieces: &[Piece], residues: &[u64]) -> Result<Evidence, Stop> {
    let mut evidence = Evidence::default();
    for (piece, &residue) in pieces.iter().zip(residues) {
        if piece.is_whole() && residue != 0 {
            let path = &piece.path;
            return Err(Stop::Retry(format!(
                "{path} does not match the store's checksum of it"
            )));
        }
        evidence.add(piece, residue);
    }
    Ok(evidence)
}
