//! Storing files that are made of pieces.
//!
//! A merger tries to make each file that starts in its span. Any pieces of that which are not its own were the first
//! of the next span, so they are usually there. If they are when it begins the file, it [streams](super::streaming)
//! its own. Otherwise it stores them as intermediates, and looks again.
//! A file that it gives no receipt for is left to the step of joins.

use std::ops::Range;

use futures::{StreamExt, stream};
use skysort_core::names::Series;
use skysort_core::task::{Group, Pieces, Stop, Work};
use tokio::sync::mpsc;

use super::Invocation;
use super::checks::{Check, Checks, Unchecked};
use super::streaming::{Made, Uplink};
use super::trials::Trials;
use crate::store::{Payload, Written};
use crate::worker::outbox::{Cell, Upload};
use crate::worker::{join, store_stop};

impl Invocation {
    /// How its cells make files, if it is to join those. A repair leaves that to a worker that knows their names.
    pub(super) fn joined_at_once(&self) -> Option<Pieces> {
        let task = &self.task;
        let Work::Merge(Group { pieces, .. }) = task.work else {
            return None;
        };
        let is_repair = task.replace || task.context.is_committed;
        pieces.filter(|it| {
            it.are_joined_at_once && !is_repair && task.context.form.partitioned().is_none()
        })
    }

    /// Stores the cells that come from `queue`, file by file.
    pub(super) async fn store_files_of(
        &self,
        pieces: Pieces,
        mut queue: mpsc::UnboundedReceiver<Upload>,
        checks: &Checks,
    ) {
        let (begin, mut begun) = mpsc::unbounded_channel();
        let sort_into_files = async move {
            let mut open = None;
            while let Some(upload) = queue.recv().await {
                let Upload::Cell(
                    Cell {
                        number,
                        object: Some(payload),
                        ..
                    },
                    None,
                ) = upload
                else {
                    unreachable!("such a merge makes only pieces");
                };
                let file = open.get_or_insert_with(|| {
                    let (file, cells) = mpsc::unbounded_channel();
                    let _ = begin.send((number, cells));
                    file
                });
                let _ = file.send((number, payload));
                open.take_if(|_| (number + 1).is_multiple_of(pieces.per_file));
            }
        };
        let uplink = &Uplink::new(self);
        let store = |(first, cells): (u32, Made)| async move {
            let file = first / pieces.per_file;
            let own = first..pieces.of(file..file + 1).end.min(self.task.cells.end);
            match self
                .stream_file(pieces, own.clone(), cells, uplink, checks)
                .await
            {
                Ok(None) => {}
                Ok(Some(cells)) => self.store_pieces(pieces, own, cells, uplink, checks).await,
                Err(stop) => self.halt(stop),
            }
        };
        let files = stream::poll_fn(|cx| begun.poll_recv(cx));
        futures::future::join(sort_into_files, files.for_each_concurrent(None, store)).await;
    }

    /// Stores its `own` cells of one file as intermediates. If it has the file's first, the last that it stores is
    /// done only once the join has been tried.
    async fn store_pieces(
        &self,
        pieces: Pieces,
        own: Range<u32>,
        mut cells: Made,
        uplink: &Uplink,
        checks: &Checks,
    ) {
        let own = &own;
        let store = |cell: u32, payload: Payload| async move {
            let name = self.name(Series::Pieces, cell);
            let (bytes, stored) = (payload.bytes(), self.store_unread(name.clone(), payload));
            let stored = uplink.trials.timed(&name, bytes, stored).await?;
            let is_last = {
                let mut report = self.report();
                let mut others = own.clone().filter(|it| *it != cell);
                let is_last = own.start.is_multiple_of(pieces.per_file)
                    && !stored.is_beaten
                    && others.all(|it| report.done.contains(&it));
                report.done.extend((!is_last).then_some(cell));
                is_last
            };
            if is_last {
                checks.add(Check::File(pieces, cell, None)).await;
            }
            match stored.is_beaten {
                true => self.yield_if_behind(Series::Pieces, cell + 1).await,
                false => Ok(()),
            }
        };
        let store = |(cell, payload)| async move {
            let _place = uplink.place().await;
            self.unless_halted(store(cell, payload)).await;
        };
        let cells = stream::poll_fn(|cx| cells.poll_recv(cx));
        cells.for_each_concurrent(None, store).await;
    }

    /// Stores the file `number`, if all its pieces are there and the store copies them.
    pub(super) async fn try_join(&self, pieces: Pieces, number: u32) -> Option<Unchecked> {
        let found = self
            .halted
            .run_until_cancelled(join::whole_file(self, pieces, number));
        let (summary, mut payload) = found.await?.ok().filter(|it| it.0.totals.records > 0)?;
        payload.is_only_copied = true;
        let (mut name, trials) = (self.name(Series::Parts, number), Trials::new(self));
        match self.write_joined(&mut name, &payload, &trials).await {
            Ok(written @ Written::Stored { .. }) => {
                payload.chunks.clear();
                return Some(Unchecked {
                    cell: number,
                    summary,
                    name,
                    payload,
                    written,
                });
            }
            Err(Stop::Ended) => self.halt(Stop::Ended),
            other => tracing::debug!(number, ?other, "a file is left to be joined later"),
        }
        None
    }

    /// Creates a file that is joined from pieces. One that another worker has stored counts as this
    /// one's, so that it is checked by a copy too. If `name` is slow, it becomes that of a later edition.
    pub(super) async fn write_joined(
        &self,
        name: &mut String,
        payload: &Payload,
        trials: &Trials,
    ) -> Result<Written, Stop> {
        let (bytes, label) = (payload.bytes(), payload.label.as_ref());
        if let Some(found) = self.stored_file(name, bytes, label).await? {
            return Ok(found);
        }
        match self.write_part(name, payload, trials, || ()).await? {
            Written::Conflict => {
                let found = self.stored_file(name, bytes, label).await?;
                Ok(found.unwrap_or(Written::Conflict))
            }
            written => Ok(written),
        }
    }

    /// What has the `name` of a file with so many `bytes` and this `label`, if anything. It counts as stored if it
    /// may be that file. A streamed one has no label.
    pub(super) async fn stored_file(
        &self,
        name: &str,
        bytes: u64,
        label: Option<&String>,
    ) -> Result<Option<Written>, Stop> {
        let head = self.output.head(name).await.map_err(store_stop)?;
        Ok(head.map(|head| {
            let is_other = head.label.as_ref().zip(label).is_some_and(|(a, b)| a != b);
            match head.bytes == bytes && !is_other {
                true => Written::Stored { etag: head.etag },
                false => Written::Conflict,
            }
        }))
    }
}
