//! The first pass: splits of the input become sorted runs.

mod reads;
mod table;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{try_join, try_join3};
use rand::Rng;
use serde_json::value::RawValue;
use skysort_core::facts::{Bundle, SplitFacts};
use skysort_core::formats::sealed::unseal;
use skysort_core::group::Target;
use skysort_core::input::{Evidence, Piece, Selection};
use skysort_core::names::Generation;
use skysort_core::task::Stop;
use skysort_core::tuning::READ_LEAD;
use skysort_engine::store::{END, Store};
use skysort_engine::worker::{input_stop, resolve, store_stop};
use skysort_local_cloud::Server;
use tokio::time::{Instant, sleep_until};

use self::reads::{Batch, Limits, Reads};
use super::Worker;
use super::costs::{Cost, is_packed};
use super::memory::{Held, Pool};
use crate::records::Flaws;
use crate::store::etag_version;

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
}

/// The side of a sort that reads.
struct Intake<'a> {
    worker: &'a Worker<'a>,
    sort: Sort<'a>,
    limits: Limits,
    reads: Reads,
    pool: Pool,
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
        let intake = Intake {
            worker: self,
            sort,
            limits,
            reads: Reads::new(input.clone(), limits.ahead_bytes),
            pool: Pool::new(budget.sort_pool_bytes() + limits.ahead_bytes - reserve_bytes),
            runs,
        };
        try_join3(
            intake.read_all(&input, splits),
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
    async fn read_all(mut self, input: &Store, splits: Vec<Vec<Piece>>) -> Result<(), Stop> {
        let mut schedule = Vec::new();
        for (number, pieces) in splits.iter().enumerate() {
            let size = |piece| self.worker.data().record_bytes_in(piece);
            let batches = reads::batches(&Vec::from_iter(pieces.iter().map(size)), self.limits);
            batches
                .iter()
                .for_each(|batch| self.reads.push(number, batch, pieces));
            schedule.push(batches);
        }
        let worker = self.worker;
        let look = |number| {
            worker.look(
                input,
                splits.get(number).map_or(&[], Vec::as_slice),
                number == 0,
            )
        };
        look(0).await?;
        for (number, (pieces, batches)) in splits.iter().zip(schedule).enumerate() {
            try_join(self.read_split(number, pieces, &batches), look(number + 1)).await?;
        }
        Ok(())
    }

    /// Reads the task's split with this `number`.
    async fn read_split(
        &mut self,
        number: usize,
        pieces: &[Piece],
        batches: &[Batch],
    ) -> Result<(), Stop> {
        let worker = self.worker;
        let mut residues = vec![0; pieces.len()];
        let mut is_misread = false;
        let mut left_bytes: u64 = batches.iter().map(|batch| batch.bytes).sum();
        let mut runs = batches.split_inclusive(|batch| batch.ends_run).peekable();
        while let Some(run) = runs.next() {
            let mut memory = self.pool.hold();
            let mut flaws = Flaws::NONE;
            for batch in run {
                flaws = flaws | self.open(batch, pieces, &mut residues).await?;
                left_bytes -= batch.bytes;
                let server = |&piece: &usize| worker.machine.server_of(&pieces[piece].path);
                let servers = Vec::from_iter(batch.streams.iter().filter_map(server));
                self.take_in(number, batch.bytes, &servers, left_bytes, &mut memory)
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
                ready_at: self.book_finish(bytes, runs.peek().is_none()),
                evidence: runs
                    .peek()
                    .is_none()
                    .then(|| evidence(pieces, &residues))
                    .transpose()?,
            };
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
        split: usize,
        bytes: u64,
        servers: &[Server],
        left_bytes: u64,
        memory: &mut Held,
    ) {
        let (cost, lanes) = (self.costs().0, self.limits.lanes as usize);
        let mut tail_bytes = bytes.min(self.limits.ahead_bytes);
        let near_bytes = self.near_bytes();
        if left_bytes <= near_bytes {
            tail_bytes = tail_bytes.min(near_bytes - left_bytes);
            self.reads.near_end_of(split);
        }
        (self.worker)
            .take_in(bytes - tail_bytes, lanes, servers, cost, memory)
            .await;
        self.reads.open_ahead(tail_bytes);
        (self.worker)
            .take_in(tail_bytes, lanes, servers, cost, memory)
            .await;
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
        Instant::now()
            + shared
            + (worker.book_cpu(bytes, finishing)).max(finishing.cpu_time(bytes, vcpus))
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
