//! A worker: the requests that the engine makes for each kind of work, and the memory that limits their overlap.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::{Either, join, select, try_join};
use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::budget::Budget;
use skysort_core::conduct::{
    OUTCOME_PERIOD_S, READS_AT_ONCE, READS_OF_DAMAGE, TIME_USED, UPLOADS_AT_ONCE, due_s,
    rival_pause_s,
};
use skysort_core::cuts::rank;
use skysort_core::formats::index::Index;
use skysort_core::formats::rows::Rows;
use skysort_core::input::Piece;
use skysort_core::report::Report;
use skysort_core::scheduler::Reply;
use skysort_core::step::{Kind, Span, Step, StepId};
use skysort_core::task::{Group, Stop, Stretches, Target, Work};
use tokio::sync::{Notify, Semaphore};

use crate::data::{Position, compression};
use crate::history::Safeguard;
use crate::objects::{Flaws, Job, Object, Output};
use crate::store::{Client, Op};
use crate::time::{Lane, sleep, within};
use crate::world::World;

/// Processor time for a GB of one pass, TLS included. Measured: 4.8 for a sort and 2.9 for a merge.
const CPU_S_PER_GB: f64 = 4.8;
/// The part of that which the first pass spends on a run after its last byte has arrived. Assumed.
const FINISH_SHARE: f64 = 0.1;
/// The memory that comes with one vCPU.
const VCPU_BYTES: f64 = 1769.0 * 1024.0 * 1024.0;
/// Memory is counted in units of this size.
const PAGE_BYTES: u64 = 1024;

/// What a worker is invoked with.
#[derive(Clone)]
pub struct Assignment {
    pub output: Rc<Output>,
    pub job: Rc<Job>,
    pub span: Span,
    pub replace: bool,
    pub repeat: bool,
    pub work: Rc<Work>,
}

/// A reply, and what the summaries in it say of each cell that is done.
pub struct Answer {
    pub reply: Reply,
    pub flaws: Vec<Flaws>,
}

impl From<Reply> for Answer {
    fn from(reply: Reply) -> Self {
        Self {
            reply,
            flaws: Vec::new(),
        }
    }
}

impl Answer {
    pub fn killed() -> Self {
        Reply::Died("the worker was killed".into()).into()
    }
}

pub struct Worker {
    task: Assignment,
    client: Client,
    cpu: Lane,
    speed: f64,
    /// The free part of the memory for cells.
    pool: Semaphore,
    /// The flaws of all that it has read.
    flaws: Cell<Flaws>,
    done: RefCell<Vec<(u32, Flaws)>>,
    /// The cells that it has begun to upload.
    sent: RefCell<Vec<u32>>,
    stop: RefCell<Option<Stop>>,
    halted: Notify,
    is_dead: Cell<bool>,
}

/// A cell that is complete in memory.
struct Finished {
    cell: u32,
    stored_bytes: u64,
    pages: usize,
    flaws: Flaws,
}

/// The open read of one source of a merge.
#[derive(Clone, Copy, Default)]
struct Stream {
    object: Option<u32>,
    read_s: f64,
}

impl Worker {
    /// A worker whose link and processor run at `speed` times the usual.
    pub fn new(world: &Rc<World>, task: Assignment, speed: f64) -> Self {
        let record = &task.job.record;
        let budget = Budget::new(record.layout, record.plan.memory_bytes);
        let pool_bytes = match &*task.work {
            Work::Merge(group) => budget.merge_pool_bytes(group.fan_in(), group.block_bytes),
            _ => budget.sort_pool_bytes() + budget.chunks_ahead() * budget.chunk_bytes(),
        };
        let memory_bytes = world.scenario.conditions.functions.memory_bytes;
        let vcpus = if world.scenario.whole_cores {
            1.0
        } else {
            memory_bytes as f64 / VCPU_BYTES
        };
        Self {
            task,
            client: Client::worker(world, speed),
            cpu: Lane::new(speed * vcpus * 1e9 / CPU_S_PER_GB),
            speed,
            pool: Semaphore::new((pool_bytes / PAGE_BYTES) as usize),
            flaws: Cell::default(),
            done: RefCell::default(),
            sent: RefCell::default(),
            stop: RefCell::default(),
            halted: Notify::new(),
            is_dead: Cell::new(false),
        }
    }

    /// About how long its work takes if nothing holds it up.
    pub fn usual_life_s(&self) -> f64 {
        let conditions = &self.world().scenario.conditions;
        let bytes = (self.task.span.cells.len() + 1) as f64 * self.step().cell_bytes as f64;
        bytes / conditions.link / self.speed + 5.0 * conditions.latency.as_secs_f64()
    }

    pub async fn run(&self) -> Answer {
        if self.world().strikes(|now| now.functions.other_version) {
            let stop = Some(Stop::Retry(
                "the worker is of another version than the job".into(),
            ));
            return Reply::Reported(Box::new(Report {
                stop,
                ..Report::default()
            }))
            .into();
        }
        let time_s = TIME_USED
            * self
                .world()
                .scenario
                .conditions
                .functions
                .timeout
                .as_secs_f64();
        let watch = async {
            let (ended, overtaken) = (pin!(self.watch_outcome()), pin!(self.watch_rival()));
            let has_ended = matches!(
                within(time_s, select(ended, overtaken)).await,
                Some(Either::Left(_))
            );
            self.halt(if has_ended { Stop::Ended } else { Stop::Yield });
            std::future::pending::<()>().await;
        };
        select(pin!(self.work()), pin!(watch)).await;
        if self.is_dead.get() {
            return Answer::killed();
        }
        self.stop
            .borrow_mut()
            .take_if(|_| self.done.borrow().len() == self.task.span.cells.len());
        let stop = self.withdraw().await.err().or(self.stop.take());
        let (done, flaws) = self.done.take().into_iter().unzip();
        Answer {
            reply: Reply::Reported(Box::new(Report {
                done,
                stop,
                usage: self.client.usage.get(),
                ..Report::default()
            })),
            flaws,
        }
    }

    fn world(&self) -> &World {
        &self.client.world
    }

    fn step(&self) -> &Step {
        self.task.job.step(self.task.span.step)
    }

    async fn watch_outcome(&self) {
        let look = || self.task.job.outcome.borrow().is_some();
        while self
            .client
            .request(Op::Get, self.task.output.records_folder(), look)
            .await
            != Ok(true)
        {
            sleep(OUTCOME_PERIOD_S).await;
        }
    }

    /// A copy, or a worker that is later than the planner thought possible, watches for its last cell to be stored.
    async fn watch_rival(&self) {
        let Assignment {
            job,
            span,
            replace,
            repeat,
            ..
        } = &self.task;
        if *replace || self.step().series.is_none() {
            return std::future::pending().await;
        }
        let (last, began_s) = (span.cells.end - 1, self.world().now_s());
        sleep(due_s(
            self.step(),
            span,
            &self.world().scenario.platform(),
            *repeat,
        ))
        .await;
        loop {
            sleep(rival_pause_s(
                self.world().now_s() - began_s,
                self.client.usage.get().throttled,
            ))
            .await;
            let stored = self
                .client
                .request(Op::Get, job.folder(span.step), || {
                    job.get(span.step, last).is_some()
                })
                .await;
            let earlier_done = (span.cells.start..last)
                .all(|cell| self.done.borrow().iter().any(|done| done.0 == cell));
            if stored == Ok(true) && (earlier_done || !self.sent.borrow().contains(&last)) {
                return;
            }
        }
    }

    /// If the job has ended, removes what this worker may have written after the clean-up.
    async fn withdraw(&self) -> Result<(), Stop> {
        let Assignment {
            output, job, span, ..
        } = &self.task;
        let outcome = self
            .client
            .request(Op::Get, output.records_folder(), || {
                job.outcome.borrow().clone()
            })
            .await?;
        let Some(outcome) = outcome else {
            return Ok(());
        };
        let sent = self.sent.take();
        if job.is_litter(span.step, &outcome) && !sent.is_empty() {
            let delete = || sent.iter().for_each(|&cell| job.set(span.step, cell, None));
            self.client
                .request(Op::Delete(sent.len()), job.folder(span.step), delete)
                .await?;
        }
        Err(Stop::Ended)
    }

    fn halt(&self, stop: Stop) {
        self.stop.borrow_mut().get_or_insert(stop);
        self.halted.notify_waiters();
    }

    async fn until_halted(&self) {
        if self.stop.borrow().is_none() {
            self.halted.notified().await;
        }
    }

    /// Makes cells on one side, and uploads them on the other.
    async fn work(&self) {
        let (sender, finished) = unbounded();
        let make = async move {
            match &*self.task.work {
                Work::Sort {
                    stretches, target, ..
                } => self.sort(stretches, target, &sender).await,
                Work::Merge(group) => self.merge(group, &sender).await,
                Work::Cut(group) => self.cut(group, &sender).await,
                Work::Digest(group) => self.digest(group, &sender).await,
                Work::Tally { parts, .. } => self.tally(*parts).await,
                Work::Generate { .. } | Work::Scan(_) => unreachable!("only sorts are simulated"),
            }
        };
        let make = async {
            if let Either::Left((Err(stop), _)) =
                select(pin!(make), pin!(self.until_halted())).await
            {
                self.halt(stop);
            }
        };
        let upload = |cell| async {
            if self.stop.borrow().is_none() {
                self.upload(cell)
                    .await
                    .unwrap_or_else(|stop| self.halt(stop));
            }
        };
        join(make, finished.for_each_concurrent(UPLOADS_AT_ONCE, upload)).await;
    }

    async fn sort(
        &self,
        stretches: &Stretches,
        target: &Target,
        out: &UnboundedSender<Finished>,
    ) -> Result<(), Stop> {
        let Assignment {
            output, job, span, ..
        } = &self.task;
        let open = |_| async {
            let version = self
                .client
                .request(Op::Get, output.input_folder(), || {
                    output.input_version.get()
                })
                .await?;
            if version != job.input_version && self.world().keeps(Safeguard::IfMatch) {
                return Err(Stop::Abort("an input file has changed".into()));
            }
            self.inherit(Flaws {
                foreign: version != job.input_version,
                garbled: false,
            });
            Ok(())
        };
        for (cell, pieces) in span.cells.clone().zip(&stretches.pieces) {
            let bytes = pieces
                .iter()
                .map(|piece| piece.range.end - piece.range.start)
                .sum();
            if cell == span.cells.start {
                open(0).await?;
            }
            // A piece that is not a whole file takes a HEAD as well.
            let is_part =
                |piece: &&Piece| piece.range.end - piece.range.start < job.record.files[0].bytes;
            let reads = pieces.len() + pieces.iter().filter(is_part).count();
            let opens = all((usize::from(cell == span.cells.start)..reads).map(open));
            let ((), pages) =
                try_join(opens, self.download(bytes, 1.0, 1.0 - FINISH_SHARE)).await?;
            let finishing_s = self.cpu.book((bytes as f64 * FINISH_SHARE) as u64);
            // The uploader waits for the finish, while the next run's first chunks arrive.
            self.client.up.delay(finishing_s);
            self.finish(out, cell, self.stored_bytes(target, bytes), pages);
        }
        Ok(())
    }

    async fn merge(&self, group: &Group, out: &UnboundedSender<Finished>) -> Result<(), Stop> {
        let Assignment { job, span, .. } = &self.task;
        let (&cuts, sources) = self
            .step()
            .needs
            .split_last()
            .expect("a merge needs its cuts");
        let shards =
            span.cells.start / group.cuts_per_shard..=span.cells.end / group.cuts_per_shard;
        all(shards.map(|shard| self.read(cuts, shard))).await?;
        let row_bytes = Rows::new(&job.record.layout, group.fan_in()).row_bytes();
        self.client
            .down
            .pass(row_bytes * (span.cells.len() as u64 + 1))
            .await;

        let compressed = job.record.plan.merges[usize::from(group.id.pass) - 1]
            .blocks
            .codec
            != skysort_core::formats::frame::Codec::None;
        let ratio = if compressed {
            compression(self.world().scenario.keys)
        } else {
            1.0
        };
        let mut streams = vec![Stream::default(); group.fan_in() as usize];
        for cell in span.cells.clone() {
            let opens = self.openings(group, sources, cell, &mut streams);
            let bytes = boundary(group, cell + 1) - boundary(group, cell);
            // Nothing can be merged before every stream has its first block. After that, reads run a block ahead.
            let (overread_bytes, opens) = match cell == span.cells.start {
                true => (
                    opens.len() as u64 * group.block_bytes,
                    self.read_all(opens).await.map(|()| Vec::new())?,
                ),
                false => (0, opens),
            };
            self.client
                .down
                .book((overread_bytes as f64 * ratio) as u64);
            let ((), pages) =
                try_join(self.read_all(opens), self.download(bytes, ratio, 1.0)).await?;
            self.finish(out, cell, self.stored_bytes(&group.target, bytes), pages);
        }
        Ok(())
    }

    /// The objects that must be opened for `cell`: those that streams run into, or that the store closed as idle.
    fn openings(
        &self,
        group: &Group,
        sources: &[StepId],
        cell: u32,
        streams: &mut [Stream],
    ) -> Vec<(StepId, u32)> {
        let (world, fan_in) = (self.world(), streams.len());
        let position = |cell| {
            Position::new(
                world.scenario.keys,
                f64::from(cell) / f64::from(group.cells),
            )
        };
        let (from, to, now_s) = (position(cell), position(cell + 1), world.now_s());
        let (idle_s, cut_body) = {
            let conditions = world.conditions.borrow();
            (
                conditions.idle_timeout.as_secs_f64(),
                conditions.faults.cut_body,
            )
        };
        let mut opens = Vec::new();
        for (source, stream) in streams.iter_mut().enumerate() {
            let (start, end) = (from.within(source, fan_in), to.within(source, fan_in));
            let straddles = cell == self.task.span.cells.start && start > 0.0 && start < 1.0;
            if start == end && !straddles {
                continue;
            }
            let (step, objects) = match group.id.pass {
                1 => (sources[0], source as u32..source as u32 + 1),
                _ => (
                    sources[source],
                    covering(start..end, self.task.job.step(sources[source]).cells),
                ),
            };
            let is_open = now_s - stream.read_s < idle_s && !world.chance(cut_body);
            let last = objects.end - 1;
            opens.extend(
                objects
                    .filter(|&object| !is_open || Some(object) != stream.object)
                    .map(|object| (step, object)),
            );
            *stream = Stream {
                object: Some(last),
                read_s: now_s,
            };
        }
        opens
    }

    async fn cut(&self, group: &Group, out: &UnboundedSender<Finished>) -> Result<(), Stop> {
        let (layout, needs) = (&self.task.job.record.layout, &self.step().needs);
        let heads: Vec<_> = match group.id.pass {
            1 => (0..group.fan_in()).map(|run| (needs[0], run)).collect(),
            _ => needs.iter().map(|&digest| (digest, 0)).collect(),
        };
        self.read_all(heads.clone()).await?;
        self.client
            .down
            .pass(u64::from(group.fan_in()) * group.source_index_bytes)
            .await;
        let mut index_bytes = Index::size_hint(layout, group.bytes, group.block_bytes);
        if group.id.pass > 1 {
            index_bytes /= u64::from(group.shards());
            self.read_all(heads).await?;
            self.client.down.pass(index_bytes).await;
        }
        // Samples go through a heap, as records do, and are about a sixth of their size.
        self.cpu.pass(3 * index_bytes).await;
        let cell = self.task.span.cells.start;
        self.finish(
            out,
            cell,
            group.cuts_in(cell).len() as u64 * Rows::new(layout, group.fan_in()).row_bytes(),
            0,
        );
        Ok(())
    }

    async fn digest(&self, group: &Group, out: &UnboundedSender<Finished>) -> Result<(), Stop> {
        let [cuts, merged] = self.step().needs[..] else {
            unreachable!("a digest needs a group's cuts and cells")
        };
        self.read_all(
            (0..group.cells)
                .map(|cell| (merged, cell))
                .chain([(cuts, 0)])
                .collect(),
        )
        .await?;
        self.client.down.pass(self.step().cell_bytes).await;
        self.finish(out, 0, self.step().cell_bytes, 0);
        Ok(())
    }

    async fn tally(&self, parts: u32) -> Result<(), Stop> {
        let job = &self.task.job;
        let (&step, cuts) = self
            .step()
            .needs
            .split_last()
            .expect("a tally needs the parts");
        self.read_all(cuts.iter().map(|&cuts| (cuts, 0)).collect())
            .await?;
        let stored = self.client.stored(job, step, 0..parts).await?;
        if let Some(missing) = (0..parts).find(|cell| stored.get(*cell as usize) != Some(cell)) {
            return Err(self.repair(step, missing));
        }
        self.done.borrow_mut().push((0, Flaws::default()));
        Ok(())
    }

    async fn read_all(&self, objects: Vec<(StepId, u32)>) -> Result<(), Stop> {
        all(objects
            .into_iter()
            .map(|(step, cell)| self.read(step, cell)))
        .await
    }

    /// Opens an intermediate. One that fails a checksum is read a few times more before it is reported.
    async fn read(&self, step: StepId, cell: u32) -> Result<(), Stop> {
        let job = &self.task.job;
        for _ in 0..READS_OF_DAMAGE {
            let Some(object) = self
                .client
                .request(Op::Get, job.folder(step), || job.get(step, cell))
                .await?
            else {
                break;
            };
            let garbled = object.corrupt || self.world().strikes(|now| now.faults.flip_byte);
            if !garbled || !self.world().keeps(Safeguard::BlockChecksums) {
                self.inherit(
                    object.flaws
                        | Flaws {
                            garbled,
                            foreign: false,
                        },
                );
                return Ok(());
            }
        }
        Err(self.repair(step, cell))
    }

    fn repair(&self, step: StepId, cell: u32) -> Stop {
        let series = self
            .task
            .job
            .step(step)
            .series
            .expect("only stored objects are read");
        Stop::Repair {
            series,
            cell,
            error: "an intermediate is lost or corrupt".into(),
        }
    }

    fn inherit(&self, flaws: Flaws) {
        self.flaws.set(self.flaws.get() | flaws);
    }

    /// Takes in `bytes` of records, as fast as the link, the processor and free memory allow. Returns their pages.
    async fn download(&self, bytes: u64, ratio: f64, cpu_share: f64) -> Result<usize, Stop> {
        let pages = bytes.div_ceil(PAGE_BYTES) as usize;
        let mut left = pages;
        while left > 0 {
            self.pool
                .acquire()
                .await
                .expect("the pool is never closed")
                .forget();
            let taken = 1 + self.pool.forget_permits(left - 1);
            let slice_bytes = bytes as f64 * taken as f64 / pages as f64;
            let link_s = self.client.down.book((slice_bytes * ratio) as u64);
            sleep(link_s.max(self.cpu.book((slice_bytes * cpu_share) as u64))).await;
            left -= taken;
        }
        Ok(pages)
    }

    fn stored_bytes(&self, target: &Target, bytes: u64) -> u64 {
        let Some(blocks) = target.blocks else {
            return bytes;
        };
        let ratio = if blocks.codec != skysort_core::formats::frame::Codec::None {
            compression(self.world().scenario.keys)
        } else {
            1.0
        };
        (bytes as f64 * ratio) as u64
            + Index::size_hint(&self.task.job.record.layout, bytes, blocks.bytes)
    }

    fn finish(&self, out: &UnboundedSender<Finished>, cell: u32, stored_bytes: u64, pages: usize) {
        let garbled =
            self.step().kind == Kind::Merge && self.world().chance(self.world().garble.get());
        let flaws = self.flaws.get()
            | Flaws {
                garbled,
                foreign: false,
            };
        out.unbounded_send(Finished {
            cell,
            stored_bytes,
            pages,
            flaws,
        })
        .expect("the uploads outlast the work");
    }

    async fn upload(
        &self,
        Finished {
            cell,
            stored_bytes,
            pages,
            flaws,
        }: Finished,
    ) -> Result<(), Stop> {
        let (world, Assignment { job, span, .. }) = (self.world(), &self.task);
        self.die_if(world.strikes(|now| now.functions.kill_mid_upload))?;
        self.sent.borrow_mut().push(cell);
        let folder = job.folder(span.step);
        let put = pin!(
            self.client
                .request(Op::Put(stored_bytes), folder, || self.create(cell, flaws))
        );
        let (created, flaws) = match select(put, pin!(self.until_halted())).await {
            Either::Left((result, _)) => result?,
            // An upload can be abandoned until its last byte has left.
            Either::Right(_) if self.client.up.book(0) > 0.0 => return Ok(()),
            Either::Right(((), put)) => put.await?,
        };
        self.die_if(world.strikes(|now| now.functions.kill_after_put))?;
        self.done.borrow_mut().push((cell, flaws));
        self.pool.add_permits(pages);
        let overtaken = !created
            && cell + 1 < span.cells.end
            && self
                .client
                .request(Op::Get, folder, || job.get(span.step, cell + 1).is_some())
                .await?;
        if overtaken { Err(Stop::Yield) } else { Ok(()) }
    }

    /// What the store does with an upload. Returns whether it took it, and the flaws of the object that is there.
    fn create(&self, cell: u32, flaws: Flaws) -> (bool, Flaws) {
        let (
            world,
            Assignment {
                job, span, replace, ..
            },
        ) = (self.world(), &self.task);
        let is_intermediate = self
            .step()
            .series
            .is_some_and(|series| series.is_intermediate());
        let overwrites = *replace && is_intermediate || !world.keeps(Safeguard::CreateIfAbsent);
        if let Some(object) = job.get(span.step, cell).filter(|_| !overwrites) {
            return (false, object.flaws);
        }
        let lost = is_intermediate && world.strikes(|now| now.faults.lose_object);
        let corrupt = is_intermediate && world.strikes(|now| now.faults.corrupt_object);
        job.damaged.set(job.damaged.get() || lost || corrupt);
        job.set(
            span.step,
            cell,
            (!lost).then_some(Object { flaws, corrupt }),
        );
        (true, flaws)
    }

    fn die_if(&self, killed: bool) -> Result<(), Stop> {
        self.is_dead.set(killed || self.is_dead.get());
        if killed { Err(Stop::Yield) } else { Ok(()) }
    }
}

/// Makes all the `requests`, with as many waiting for their first byte as the engine allows.
pub async fn all(
    requests: impl Iterator<Item = impl Future<Output = Result<(), Stop>>>,
) -> Result<(), Stop> {
    stream::iter(requests)
        .buffer_unordered(READS_AT_ONCE)
        .try_collect()
        .await
}

/// The bytes of a merge before `cell`. A cut counts whole blocks, of which about half lie beyond it.
fn boundary(group: &Group, cell: u32) -> u64 {
    let early_bytes = (u64::from(group.fan_in()) * group.block_bytes)
        .min(group.bytes / u64::from(group.cells))
        / 2;
    if cell == group.cells {
        group.bytes
    } else {
        rank(group.bytes, group.cells, cell).saturating_sub(early_bytes)
    }
}

/// Which of a source's `objects` hold this `share` of it.
fn covering(share: Range<f64>, objects: u32) -> Range<u32> {
    let first = ((share.start * f64::from(objects)) as u32).min(objects - 1);
    first..((share.end * f64::from(objects)).ceil() as u32).clamp(first + 1, objects)
}
