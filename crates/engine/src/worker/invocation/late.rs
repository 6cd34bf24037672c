//! Leaving nothing behind a job that has ended, but for figures that its bill would lack.
//!
//! A job's clean-up starts after its outcome is stored, and after a commit, after its mark. So if
//! they are not there after a worker's last write, the clean-up will see all that it wrote. If they
//! are, the worker removes that itself.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{MutexGuard, PoisonError};
use std::time::Duration;

use skysort_core::attempts::Ticket;
use skysort_core::commit::{Renamed, chosen_edition};
use skysort_core::formats::job::{Decision, Outcome};
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::{AttemptEntry, AttemptPage};
use skysort_core::lifecycle::{Listing, Record};
use skysort_core::names::{Generation, JobId, WORK, first_edition};
use skysort_core::task::Stop;
use skysort_core::tuning::renewal_pause;
use tokio::time::timeout;

use super::{CLOSING_PATIENCE, Invocation, LEASE_TICK};
use crate::commit::manifest_of_cells;
use crate::fate;
use crate::store::{Condition, StoreError};
use crate::worker::heartbeat::LeaseHolder;

/// A record that is later than this leaves a gap in the bill that is worth a write to close.
const UNBILLED_SILENCE: Duration = Duration::from_secs(5);

impl Invocation {
    /// Takes in that it is about to write the object called `name`.
    pub(crate) fn note_written(&self, name: String) {
        self.written().push(name);
    }

    fn written(&self) -> MutexGuard<'_, Vec<String>> {
        self.written.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether it may have written files of a job's result.
    fn has_written_parts(&self) -> bool {
        self.task.context.generation.is_some()
            && self.written().iter().any(|name| !name.starts_with(WORK))
    }

    /// Whether it must find its job's record after its last write. Parts that come after OUTPUT has been emptied would
    /// lie beside the next job's. A table deletes the folder of a job that is over, with the outcome, and then nothing
    /// leads to that job's intermediates, which may hold rows that have been erased.
    pub(super) fn checks_record(&self) -> bool {
        let context = &self.task.context;
        let is_of_table = context.form.table().is_some_and(|it| it.target.is_some());
        self.has_written_parts() || is_of_table && context.generation.is_some()
    }

    /// Whether the job had an outcome that ends this work, when the invocation began.
    pub(super) async fn had_ended(&self) -> bool {
        let Some(generation) = self.task.context.undecided_generation() else {
            return false;
        };
        let look = || async { self.decision(generation).await.is_some() };
        *self.had_ended.get_or_init(look).await
    }

    /// A store that does not answer counts as no outcome. Then the work is failing too, and will
    /// say so.
    async fn decision(&self, generation: Generation) -> Option<Decision> {
        let decision = fate::own_decision(&self.output, generation, self.task.context.job);
        decision.await.ok()?
    }

    /// Stores its line of the bill beside the job's sessions, if its `record` has been silent for
    /// long. A driver takes such a worker for dead, and may not see the record again.
    pub(super) async fn leave_figures(&self, record: String, silence: Duration) -> Option<()> {
        let heartbeat = self.task.heartbeat.as_ref()?;
        if silence < renewal_pause(heartbeat.period, self.started.elapsed()) + UNBILLED_SILENCE {
            return None;
        }
        self.store_figures(record, Some(silence)).await
    }

    async fn store_figures(&self, record: String, silence: Option<Duration>) -> Option<()> {
        let context = &self.task.context;
        if let Some(purse) = &self.purse {
            purse.close();
        }
        let generation = context.generation?;
        let ticket = Ticket::parse(record.rsplit('/').next()?)?;
        if fate::is_removed(&self.output, generation, context.job)
            .await
            .ok()?
        {
            return None;
        }
        let mut report = self.snapshot(true);
        report.usage.requests.put += 1;
        let page = vec![AttemptEntry {
            silent_s: silence.map(|it| it.as_secs_f32()),
            ..ticket.entry(&report)?
        }];
        let name = generation.late_page(ticket.session, ticket.number, ticket.copy);
        let payload = seal(&AttemptPage { page }).into();
        // Without it the bill stays an estimate, and says so.
        self.output
            .put(&name, &payload, &Condition::Any)
            .await
            .ok()
            .map(drop)
    }

    /// The same, for a worker that may be ended before it can close in good order.
    pub(super) async fn leave_figures_in_haste(&self) {
        if let Some(heartbeat) = &self.task.heartbeat {
            let silence = LEASE_TICK * self.silent_ticks.load(Relaxed);
            let figures = Box::pin(self.leave_figures(heartbeat.name.clone(), silence));
            let _ = timeout(LEASE_TICK / 2, figures).await;
        }
    }

    /// The same, for one that was frozen after its last record, and has heard old news of its job.
    async fn leave_last_figures(&self, holder: Option<&LeaseHolder>) {
        if let Some(holder) = holder.filter(|it| it.is_closed()) {
            let figures = self.leave_figures(holder.name().to_owned(), holder.silence());
            let _ = timeout(CLOSING_PATIENCE, Box::pin(figures)).await;
        }
    }

    /// Deletes the parts that it has written, if the job has committed other editions of them. With
    /// no manifest yet, that is left to the check that follows the manifest.
    async fn remove_superseded(&self, renamed: &Renamed) -> Result<(), StoreError> {
        let store = &self.output;
        let (mut names, mut chosen, mut cells) = (Vec::new(), Vec::new(), Vec::new());
        for name in self.written().iter() {
            if let Some((_, cell)) = JobId::of_part(name) {
                let own = chosen_edition(renamed, cell, &first_edition(name)).to_owned();
                if own != *name {
                    names.push(name.clone());
                    chosen.push(own);
                    cells.push(cell);
                }
            }
        }
        // A manifest can be large, so the outcome says whether it is worth reading.
        if !names.is_empty()
            && let Some(manifest) = manifest_of_cells(store, |it| cells.contains(&it)).await?
        {
            store
                .delete(&manifest.superseded(names.iter().chain(&chosen)))
                .await?;
        }
        Ok(())
    }

    /// Deletes what it has written, if the job has no more use for that and its clean-up may have
    /// missed it.
    pub(super) async fn remove_late_writes(&self, holder: Option<&LeaseHolder>) {
        let (store, context) = (&self.output, &self.task.context);
        let Some(generation) = context.generation else {
            return;
        };
        let has_parts = self.has_written_parts();
        let record = async {
            match self.checks_record() {
                true => fate::record(store, generation, context.job).await.ok(),
                false => None,
            }
        };
        let (decision, record) = futures::join!(self.decision(generation), record);
        let (outcome, renamed) = decision.map(|it| (it.outcome, it.renamed)).unzip();
        let is_cut_short = !matches!(outcome, None | Some(Outcome::Committed { .. }));
        let (is_committed, is_given_up) = match (outcome, record) {
            (None, None | Some(Record::Own)) => return self.leave_last_figures(holder).await,
            // A result that is being moved has no records either, so their absence condemns no part.
            (None, Some(record)) => (false, record == Record::Foreign),
            (Some(Outcome::Committed { .. }), _) => (true, false),
            // Nor does a cancel that has come too late, and found the place of the outcome free.
            (Some(_), record) => (false, record.is_some_and(|it| it != Record::Missing)),
        };
        if !(is_committed && context.is_committed) {
            self.report().stop = Some(Stop::Ended);
        }
        if let Some(holder) = holder {
            let figures = async {
                let record = || holder.name().to_owned();
                match self.leave_figures(record(), holder.longest_silence()).await {
                    // Nobody waits for the workers of such a job.
                    None if is_cut_short => self.store_figures(record(), None).await,
                    left => left,
                }
            };
            let _ = timeout(CLOSING_PATIENCE, Box::pin(figures)).await;
        }
        let _ = Box::pin(store.close_uploads()).await;
        let keeps_parts = if is_committed {
            let _ = Box::pin(self.remove_superseded(&renamed.unwrap_or_default())).await;
            // Until then a part may have to be made again, and the manifest needs the blanks.
            if !matches!(
                fate::is_swept(store, generation, context.job).await,
                Ok(true)
            ) {
                return;
            }
            true
        } else {
            let listing = fate::listing(store, Some(context.job));
            has_parts && !(is_given_up && matches!(listing.await, Ok((Listing::Other, _))))
        };
        let mut late = Vec::from_iter(holder.map(|holder| holder.name().to_owned()));
        late.append(&mut self.written());
        late.retain(|name| !keeps_parts || name.starts_with(WORK));
        // There is nobody left to tell of a failure. `skysort clean` removes what stays.
        let _ = store.delete(&late).await;
    }
}
