//! Storing files that are joined from pieces.
//!
//! A merger tries to join each file that starts in its span, once it has stored its own pieces of that. Any others
//! were the first of the next span, so they are usually there.
//! That only saves time. A file that it gives no receipt for is left to the step of joins.

use skysort_core::names::Series;
use skysort_core::task::{Group, Pieces, Stop, Work};

use super::Invocation;
use super::checks::{Check, Checks, Unchecked};
use crate::store::{Payload, Written};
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

    /// Stores the piece of `cell`. The last that this worker stores of a file that it joins is done only once the join has been tried.
    pub(super) async fn store_piece(
        &self,
        pieces: Pieces,
        cell: u32,
        payload: Payload,
        checks: &Checks,
    ) -> Result<(), Stop> {
        let stored = self
            .store_unread(self.name(Series::Pieces, cell), payload)
            .await?;
        let file = cell / pieces.per_file;
        let all = pieces.of(file..file + 1);
        let joins = self.task.cells.contains(&all.start) && !stored.is_beaten;
        let own = all.start..all.end.min(self.task.cells.end);
        let is_last = {
            let mut report = self.report();
            let is_last = joins
                && own
                    .filter(|it| *it != cell)
                    .all(|it| report.done.contains(&it));
            report.done.extend((!is_last).then_some(cell));
            is_last
        };
        if is_last {
            checks.add(Check::Join(pieces, cell)).await;
        }
        match stored.is_beaten {
            true => self.yield_if_behind(Series::Pieces, cell + 1).await,
            false => Ok(()),
        }
    }

    /// Stores the file `number`, if all its pieces are there and the store copies them.
    pub(super) async fn try_join(&self, pieces: Pieces, number: u32) -> Option<Unchecked> {
        let found = self
            .halted
            .run_until_cancelled(join::whole_file(self, pieces, number));
        let (summary, mut payload) = found.await?.ok().filter(|it| it.0.totals.records > 0)?;
        payload.is_only_copied = true;
        let name = self.name(Series::Parts, number);
        match self.write_joined(&name, &payload).await {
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
    /// one's, so that it is checked by a copy too.
    pub(super) async fn write_joined(
        &self,
        name: &str,
        payload: &Payload,
    ) -> Result<Written, Stop> {
        let look = || async {
            let head = self.output.head(name).await.map_err(store_stop)?;
            Ok(head.map(
                |it| match (it.bytes, &it.label) == (payload.bytes(), &payload.label) {
                    true => Written::Stored { etag: it.etag },
                    false => Written::Conflict,
                },
            ))
        };
        if let Some(found) = look().await? {
            return Ok(found);
        }
        match self.write(name, payload.clone()).await? {
            Written::Conflict => Ok(look().await?.unwrap_or(Written::Conflict)),
            written => Ok(written),
        }
    }
}
