//! The life of one invocation: storing its cells, stopping early, and leaving nothing behind a job that has ended.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::{StreamExt, stream};
use skysort_core::conduct::{OUTCOME_PERIOD_S, TIME_USED, UPLOADS_AT_ONCE, rival_pause_s};
use skysort_core::formats::job::Outcome;
use skysort_core::formats::sealed::unseal;
use skysort_core::names::Series;
use skysort_core::plan::Budget;
use skysort_core::records::{Layout, Summary};
use skysort_core::task::{Report, Stop, Task, Work};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{indexes, merge, sort, store_stop, sweep};
use crate::store::{Condition, END, Location, Payload, Store, Stores, optional};

/// A finished cell.
#[derive(Debug)]
pub(super) struct Cell {
    pub number: u32,
    pub object: Option<Payload>,
    pub summary: Option<Summary>,
}

/// Where finished cells go.
pub(super) struct Outbox {
    cells: mpsc::UnboundedSender<Cell>,
    halted: CancellationToken,
}

impl Outbox {
    /// Fails if the invocation is stopping.
    pub fn send(&self, cell: Cell) -> Result<(), Stop> {
        if self.halted.is_cancelled() {
            Err(Stop::Yield)
        } else {
            self.cells.send(cell).map_err(|_| Stop::Yield)
        }
    }
}

pub(super) struct Invocation {
    pub task: Task,
    pub layout: Layout,
    pub budget: Budget,
    pub stores: Stores,
    pub output: Store,
    report: Mutex<Report>,
    /// Every cell that this invocation may have written.
    written: Mutex<Vec<u32>>,
    halted: CancellationToken,
}

impl Invocation {
    pub fn new(task: Task, stores: Stores, output: &Location) -> Self {
        let layout = task.context.layout;
        let budget = Budget::new(layout, task.context.memory_bytes);
        let (report, written, halted) = Default::default();
        Self {
            task,
            layout,
            budget,
            output: stores.open(output),
            stores,
            report,
            written,
            halted,
        }
    }

    pub async fn run(self, time_left: Duration) -> Report {
        let (cells, mut finished) = mpsc::unbounded_channel();
        let produce = self.produce(Outbox {
            cells,
            halted: self.halted.clone(),
        });
        let produce = async {
            if let Some(Err(stop)) = self.halted.run_until_cancelled(produce).await {
                // Cells that were finished before it failed are still worth storing.
                self.report().stop.get_or_insert(stop);
            }
        };
        // An upload that was dropped could land after the look at the outcome below, so each one is seen to its end.
        // The stream ends once the computing thread has, so that is gone too before the next invocation.
        let upload = stream::poll_fn(|cx| finished.poll_recv(cx)).for_each_concurrent(
            UPLOADS_AT_ONCE,
            |cell| async {
                if !self.halted.is_cancelled() {
                    self.store(cell)
                        .await
                        .unwrap_or_else(|stop| self.halt(stop));
                }
            },
        );
        let watch = async {
            self.halt(tokio::select! {
                () = self.until_ended() => Stop::Ended,
                () = self.until_overtaken() => Stop::Yield,
                () = sleep(time_left.mul_f64(TIME_USED)) => Stop::Yield,
            });
            std::future::pending().await
        };
        tokio::select! {
            _ = futures::future::join(produce, upload) => {}
            () = watch => {}
        }
        if self.report().done.len() == self.task.cells.len() {
            self.report().stop = None;
        }
        self.remove_late_writes().await;
        Report {
            usage: self.stores.usage(),
            ..std::mem::take(&mut *self.report())
        }
    }

    /// The name of an object of this job.
    pub fn name(&self, series: Series, cell: u32) -> String {
        series.name(self.task.context.job, cell)
    }

    pub fn report(&self) -> MutexGuard<'_, Report> {
        self.report.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn written(&self) -> MutexGuard<'_, Vec<u32>> {
        self.written.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn produce(&self, outbox: Outbox) -> Result<(), Stop> {
        match &self.task.work {
            Work::Sort { stretches, target } => sort::run(self, stretches, *target, outbox).await,
            Work::Cut(group) => indexes::cut(self, group, outbox).await,
            Work::Merge(group) => merge::run(self, group, outbox).await,
            Work::Digest(group) => indexes::digest(self, group, outbox).await,
            Work::Tally { parts, last } => {
                indexes::tally(self, *parts, last.as_ref(), outbox).await
            }
            Work::Generate { generator, files } => {
                sweep::generate(self, *generator, *files, outbox).await
            }
            Work::Scan(stretches) => sweep::scan(self, stretches, outbox).await,
        }
    }

    async fn store(
        &self,
        Cell {
            number,
            object,
            mut summary,
        }: Cell,
    ) -> Result<(), Stop> {
        let mut beaten_in = None;
        if let Some((series, mut payload)) = self.task.work.series().zip(object) {
            payload.abandon = self.halted.clone();
            let name = self.name(series, number);
            let damaged = if self.task.replace {
                self.output.head(&name).await.map_err(store_stop)?
            } else {
                None
            };
            let condition = damaged.map_or(Condition::Absent, |head| Condition::Matches(head.etag));
            self.written().push(number);
            // Whoever got there first wrote the same bytes, so the cell is done either way.
            let first = self
                .output
                .put(&name, &payload, &condition)
                .await
                .map_err(store_stop)?;
            beaten_in = (!first).then_some(series);
            if !first && summary.is_some() {
                // The proof must be of the bytes that are in the store, all the same.
                summary = Some(self.output.summary(&name).await.map_err(store_stop)?);
            }
        }
        {
            let mut report = self.report();
            report.done.push(number);
            report.summaries.extend(summary);
        }
        // If the other worker has the next cell too, it is ahead, and can have the rest.
        if let Some(series) = beaten_in.filter(|_| number + 1 < self.task.cells.end)
            && self
                .output
                .head(&self.name(series, number + 1))
                .await
                .map_err(store_stop)?
                .is_some()
        {
            return Err(Stop::Yield);
        }
        Ok(())
    }

    fn halt(&self, stop: Stop) {
        self.report().stop.get_or_insert(stop);
        self.halted.cancel();
    }

    /// A store that does not answer counts as no outcome. Then the work is failing too, and will say so.
    async fn outcome(&self) -> Option<Outcome> {
        let name = self.task.context.generation?.outcome();
        optional(self.output.fetch(&name, 0..END, unseal).await)
            .ok()
            .flatten()
    }

    async fn until_ended(&self) {
        while self.outcome().await.is_none() {
            sleep(Duration::from_secs_f64(OUTCOME_PERIOD_S)).await;
        }
    }

    /// Nothing can cancel a worker, so one that is late, or is a copy, watches for its last cell and frees its slot.
    async fn until_overtaken(&self) {
        let Some(series) = self.task.work.series().filter(|_| !self.task.replace) else {
            return std::future::pending().await;
        };
        let (last, started) = (self.task.cells.end - 1, Instant::now());
        sleep(Duration::from_secs_f64(self.task.due_s)).await;
        loop {
            let pause_s = rival_pause_s(
                started.elapsed().as_secs_f64(),
                self.stores.usage().throttled,
            );
            sleep(Duration::from_secs_f64(pause_s)).await;
            let stored = matches!(
                self.output.head(&self.name(series, last)).await,
                Ok(Some(_))
            );
            // Its own upload of the last cell can finish ahead of an earlier one, which must not be abandoned for that.
            let earlier_done =
                (self.task.cells.start..last).all(|cell| self.report().done.contains(&cell));
            if stored && (earlier_done || !self.written().contains(&last)) {
                return;
            }
        }
    }

    /// Clean-up starts after the outcome is stored. So if there is no outcome after this worker's last write, clean-up
    /// will see all its writes; and if there is one, the worker removes them itself.
    async fn remove_late_writes(&self) {
        let written = self.written().clone();
        if written.is_empty() && self.report().stop.is_none() {
            return;
        }
        let Some(outcome) = self.outcome().await else {
            return;
        };
        self.report().stop = Some(Stop::Ended);
        let committed = matches!(outcome, Outcome::Committed { .. });
        let Some(series) = self
            .task
            .work
            .series()
            .filter(|series| series.is_intermediate() || !committed)
        else {
            return;
        };
        let late: Vec<_> = written
            .into_iter()
            .map(|cell| self.name(series, cell))
            .collect();
        // There is nobody left to tell of a failure. `skysort clean` removes what stays.
        let _ = self.output.delete(&late).await;
    }
}

/// Runs the computing part of an invocation on its own thread.
pub(super) async fn compute(
    work: impl FnOnce() -> Result<(), Stop> + Send + 'static,
) -> Result<(), Stop> {
    tokio::task::spawn_blocking(work)
        .await
        .unwrap_or_else(|panic| Err(Stop::Retry(panic.to_string())))
}
