//! Storing what an invocation makes.

use futures::{StreamExt, stream};
use skysort_core::facts::SplitFacts;
use skysort_core::names::{Series, WORK};
use skysort_core::records::Summary;
use skysort_core::task::Stop;
use skysort_core::tuning::UPLOADS_AT_ONCE;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::Invocation;
use crate::commit::{mend, read_back};
use crate::fate;
use crate::store::{Condition, Payload, StoreError, Written};
use crate::worker::outbox::{Cell, Upload};
use crate::worker::store_stop;

impl Invocation {
    /// Stores all that comes from `queue`, unless the invocation halts.
    ///
    /// An upload that was dropped could land after the last look at the outcome, so each one is
    /// seen to its end. The queue ends once the computing threads have, so they are gone too before
    /// the next invocation.
    pub(super) async fn upload_all(&self, mut queue: mpsc::UnboundedReceiver<Upload>) {
        // A cell's object vouches for its spills, so it waits until their uploads have ended.
        let mut spills: Vec<CancellationToken> = Vec::new();
        let start = move |upload: Upload| {
            let ended = CancellationToken::new();
            let mut earlier = Vec::new();
            match upload {
                Upload::Spill { .. } => spills.push(ended.clone()),
                Upload::Cell(..) => earlier = std::mem::take(&mut spills),
            }
            async move {
                for spill in earlier {
                    spill.cancelled().await;
                }
                if !self.had_ended().await
                    && !self.halted.is_cancelled()
                    && let Err(stop) = self.upload(upload).await
                {
                    self.halt(stop);
                }
                ended.cancel();
            }
        };
        let queue = stream::poll_fn(|cx| queue.poll_recv(cx));
        queue.for_each_concurrent(UPLOADS_AT_ONCE, start).await;
    }

    async fn upload(&self, upload: Upload) -> Result<(), Stop> {
        match upload {
            Upload::Cell(cell, facts) => self.store_cell(cell, facts.map(|it| *it)).await,
            Upload::Spill { cell, name, object } => self.write(&name, cell, object).await.map(drop),
        }
    }

    async fn store_cell(&self, cell: Cell, facts: Option<SplitFacts>) -> Result<(), Stop> {
        let Cell {
            number,
            object,
            summary,
        } = cell;
        let mut beaten_in = None;
        let mut etag = String::new();
        if let Some((series, payload)) = self.task.work.series().zip(object) {
            if let Some(summary) = summary.as_ref().filter(|_| self.task.context.is_committed) {
                self.check_listed(&self.name(series, number), summary)
                    .await?;
            }
            let is_blank = summary.as_ref().is_some_and(|it| it.totals.records == 0);
            let name = self.name(if is_blank { Series::Blanks } else { series }, number);
            // A local file would be read from memory, which shows nothing.
            let is_read_back = self.is_part(&name) && !self.output.is_local();
            let mut copy = is_read_back.then(|| payload.clone());
            // An earlier write's receipt may fit a repair, so nobody else would read that.
            let is_mended = self.task.damaged.contains_key(&number);
            let is_repair = self.task.replace || is_mended;
            if let Some(copy) = copy.as_mut().filter(|_| !is_repair) {
                copy.abandon = self.revoked.clone();
            }
            let written = self.write(&name, number, payload).await?;
            // Whoever got there first wrote the same bytes, so the cell is done either way.
            if !matches!(written, Written::Stored { .. }) {
                beaten_in = Some(series);
            }
            etag = match (copy, written) {
                (Some(payload), written) => {
                    (read_back(&self.output, &name, payload, written, is_mended).await)
                        .map_err(store_stop)?
                        .unwrap_or_default()
                }
                (None, Written::Stored { etag }) => etag,
                (None, _) => String::new(),
            };
        }
        {
            let mut report = self.report();
            report.done.push(number);
            if let Some(summary) = summary {
                report.summaries.push(summary);
                report.etags.push(etag);
            }
            if let Some(facts) = facts.filter(|_| beaten_in.is_none()) {
                report.splits.push((number, facts));
            }
        }
        match beaten_in {
            Some(series) => self.yield_if_behind(series, number + 1).await,
            None => Ok(()),
        }
    }

    /// Fails if there is a manifest, and the part called `name` is not as that lists it.
    async fn check_listed(&self, name: &str, summary: &Summary) -> Result<(), Stop> {
        let read = || async {
            match fate::manifest(&self.output).await {
                // It is written again, if the parts are those that the job committed.
                Err(StoreError::Damaged(..)) => Ok(None),
                manifest => manifest.map_err(store_stop),
            }
        };
        match self.manifest.get_or_try_init(read).await? {
            Some(manifest) if !manifest.admits(name, summary) => Err(Stop::Halt(format!(
                "{} came out otherwise than the manifest lists it, and was not stored",
                self.output.url(name)
            ))),
            _ => Ok(()),
        }
    }

    /// If the worker that stored a cell first has the `next` one too, it can have the rest.
    async fn yield_if_behind(&self, series: Series, next: u32) -> Result<(), Stop> {
        if next >= self.task.cells.end {
            return Ok(());
        }
        match self
            .output
            .at_a_glance()
            .head(&self.name(series, next))
            .await
            .map_err(store_stop)?
        {
            Some(_) => Err(Stop::Yield),
            None => Ok(()),
        }
    }

    /// A blank is an intermediate, and its damaged copy may lie in a dead home.
    fn is_part(&self, name: &str) -> bool {
        self.task.work.series() == Some(Series::Parts) && !name.starts_with(WORK)
    }

    /// Stores an object of `cell`.
    async fn write(&self, name: &str, cell: u32, mut payload: Payload) -> Result<Written, Stop> {
        self.check_rehearsed(&payload)?;
        payload.abandon = self.halted.clone();
        self.note_written(name.to_owned());
        let is_part = self.is_part(name);
        if self.task.replace && !is_part {
            self.output.replace(name, &payload).await
        } else if let Some(etag) = self.task.damaged.get(&cell).filter(|_| is_part) {
            mend(&self.output, name, &payload, etag.clone()).await
        } else {
            self.output.write(name, &payload, &Condition::Absent).await
        }
        .map_err(store_stop)
    }
}
