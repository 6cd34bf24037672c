//! Doing what [`decide`] says about a job, which anyone may: end it, publish it, clean up after it.

use std::fmt::Display;

use rustix::io::Errno;
use skysort_core::commit::Etags;
use skysort_core::formats::job::{Cause, Job, Outcome};
use skysort_core::formats::manifest::Overview;
use skysort_core::formats::sealed::seal;
use skysort_core::lifecycle::{
    Action, Command, Doubt, Fact, Facts, Listing, Record, Refusal, State, decide,
};
use skysort_core::names::MANIFEST;
use skysort_core::word;

use super::output::{Output, StoredJob, Whole};
use super::sessions::Sessions;
use super::sweeping::Sweep;
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::fate;
use crate::store::Condition;

/// One [`Command`] on one job, and what it has come by.
pub(super) struct Errand<'a> {
    pub output: &'a Output,
    pub stored: &'a StoredJob,
    /// What a clean-up names the record by in which it keeps the workers' bills.
    pub writer: u32,
    /// What has been observed beforehand.
    pub known: Vec<(Action, Fact)>,
    /// The workers' records, for a sweep to delete first.
    pub records: &'a [String],
    /// Those of the parts, if they have just passed their last check.
    pub checked: Option<Etags>,
    /// The manifest, if that has been read.
    pub manifest: Option<Overview>,
    /// The result, if that has been published and checked.
    pub whole: Option<Whole>,
    /// What the last check has against the result.
    pub objection: Option<Error>,
    pub sweep: Option<Sweep>,
}

impl Errand<'_> {
    /// Does `command`, and gives the job's state and outcome after it.
    pub async fn run(&mut self, command: Command) -> Result<(State, Option<Outcome>)> {
        let mut facts = Facts {
            protocol: self.stored.protocol(),
            is_runnable: self.stored.record.as_ref().is_ok_and(|it| it.is_runnable()),
            outcome: self.stored.outcome.clone(),
            log: std::mem::take(&mut self.known),
        };
        loop {
            let action = decide(&command, &facts);
            if let Action::Finish(state, outcome) = action {
                self.whole.iter().for_each(|it| self.output.note_unread(it));
                return Ok((state, outcome));
            }
            let fact = Box::pin(self.act(action.clone())).await?;
            tracing::debug!(?command, ?action, ?fact);
            facts.log.push((action, fact));
        }
    }

    async fn act(&mut self, action: Action) -> Result<Fact> {
        let (output, stored) = (self.output, self.stored);
        match (action, stored.id()) {
            (Action::Observe(question), _) => return self.observe(question).await,
            (Action::Offer(offer), _) => {
                return Ok(Fact::Outcome(Ok(Some(self.offer(offer).await?))));
            }
            (Action::Publish(crc32), _) => match output.result(stored, crc32).await {
                Ok(whole) => {
                    let fact = self.checked(whole.checked.unread);
                    (self.checked, self.whole) = (Some(whole.checked.etags), Some(whole));
                    return Ok(fact);
                }
                Err(error) => return self.object(error),
            },
            (Action::Refuse(refusal), _) => return Err(self.refuse(refusal).await?),
            (Action::Finish(..), _) | (_, None) => {}
            (Action::CleanUp(outcome), _) => {
                self.sweep = (output.clean_up(stored, outcome, self.checked, self.writer)).await?;
            }
            (Action::DeleteWork { keeps_blanks }, Some(job)) => {
                let sweep =
                    output.delete_work((stored, job), self.checked, self.records, keeps_blanks);
                self.sweep = Some(sweep.await?);
            }
            (action @ (Action::DeleteParts | Action::KeepParts(_)), _) => {
                if let Action::KeepParts(Some(doubt)) = &action
                    && let Some(parts) = self.parts_prefix().await?
                {
                    let cause = format!("{}, so they may be a result", self.words(doubt));
                    output.store.note_leftovers(&parts, &cause);
                }
                let sweep = self.sweep.as_mut().expect("intermediates go first");
                sweep.finish(stored, action == Action::DeleteParts).await?;
            }
        }
        Ok(Fact::Done)
    }

    async fn offer(&self, offer: Outcome) -> Result<Outcome> {
        let (output, stored) = (self.output, self.stored);
        let offer = || output.decide(stored, offer.clone(), Default::default());
        match (offer().await, stored.id()) {
            // The outcome needs room too. Should the job commit first, these can be made again.
            (Err(error), Some(job)) if output.store.is_local() && is_disk_full(&error) => {
                output.store.delete_all(&job.work_folder()).await?;
                offer().await
            }
            (standing, _) => standing,
        }
    }

    async fn refuse(&mut self, refusal: Refusal) -> Result<Error> {
        let url = self.output.url();
        let engine = self.stored.record.as_ref().map(|job| &job.engine);
        let in_the_way = async || {
            let parts = self.parts_prefix().await?;
            let parts = parts.map(|prefix| self.output.store.url(&prefix) + "*");
            Result::<_>::Ok(parts.unwrap_or("all of OUTPUT".to_owned()))
        };
        Ok(match refusal {
            Refusal::Removed => self.output.removed(),
            Refusal::Unsound => {
                let objection = self.objection.take().expect("a check has failed");
                match self.stored.earlier_release() {
                    Some(release) => {
                        (objection.kind()).error(self.output.left_to(release, &objection))
                    }
                    None => objection,
                }
            }
            Refusal::Newer => ErrorKind::Output.error(format!(
                "the job at {url} was started by skysort {}, whose records this version could \
                 misread; use that version or a later one",
                engine.map_or("", |it| it)
            )),
            Refusal::Unfinished => ErrorKind::Output
                .error(format!(
                    "the job at {url} has not ended and needs its files"
                ))
                .with_remedy(Remedy::FinishOrCancel(url)),
            Refusal::Complete => ErrorKind::Output.error(format!(
                "it is too late to give up the job at {url}: nothing shows that its result lacks a \
                 record, so its files are kept.{} To be rid of it, first delete {}",
                engine.map_or(String::new(), |engine| format!(
                    " The same sort of unchanged input finishes it, with skysort {engine}."
                )),
                in_the_way().await?
            )),
            Refusal::InDoubt(doubt) => ErrorKind::Damaged
                .error(format!(
                    "{}; the job may have committed, so its files are kept. If no sort is running \
                     there, delete {} and pass --restart",
                    self.words(&doubt),
                    in_the_way().await?
                ))
                .with_remedy(Remedy::OtherOutput),
        })
    }

    fn words(&self, doubt: &Doubt) -> String {
        match doubt {
            Doubt::Unreadable(error) => error.clone(),
            Doubt::WasPublished => {
                (self.output).committed_but("has lost its manifest and the record of that outcome")
            }
        }
    }

    /// What the names of the job's parts start with, if it has any.
    async fn parts_prefix(&self) -> Result<Option<String>> {
        let Some(job) = self.stored.id() else {
            return Ok(None);
        };
        let prefix = self.stored.prefix(&self.output.store, job).await?;
        let has_any = !self.output.store.list(&prefix).await?.is_empty();
        Ok(has_any.then_some(prefix))
    }
}

impl Output {
    /// The means to run a command on `stored`. One that cleans up needs a `writer` of its own.
    pub fn errand<'a>(&'a self, stored: &'a StoredJob, writer: u32) -> Errand<'a> {
        Errand {
            output: self,
            stored,
            writer,
            known: Vec::new(),
            records: &[],
            checked: None,
            manifest: None,
            whole: None,
            objection: None,
            sweep: None,
        }
    }

    /// Does a `command` that cleans nothing up.
    pub async fn run(
        &self,
        stored: &StoredJob,
        command: Command,
    ) -> Result<(State, Option<Outcome>)> {
        self.errand(stored, 0).run(command).await
    }

    /// How the job has ended, if it has.
    pub async fn outcome(&self, stored: &StoredJob) -> Result<Option<Outcome>> {
        Ok(self.run(stored, Command::Look).await?.1)
    }

    /// Whether the job has no outcome, and parts that are a result.
    pub async fn is_complete(&self, stored: &StoredJob) -> Result<bool> {
        Ok(self.run(stored, Command::Assess).await?.0 == State::Publishing)
    }

    /// Makes an `offer` other than a commit, and returns the outcome that stands.
    pub async fn end(&self, stored: &StoredJob, offer: Outcome) -> Result<Outcome> {
        let (_, standing) = self.run(stored, Command::End(offer)).await?;
        Ok(standing.expect("an offer ends with an outcome"))
    }

    /// Whether the job's result has passed its last check, and its clean-up has begun.
    pub async fn is_swept(&self, stored: &StoredJob) -> Result<bool> {
        Ok(match stored.id() {
            Some(job) => fate::is_swept(&self.store, stored.generation, job).await?,
            None => false,
        })
    }

    /// Does [`Action::CleanUp`], as the `writer` of an errand.
    pub async fn clean_up(
        &self,
        stored: &StoredJob,
        outcome: Outcome,
        checked: Option<Etags>,
        writer: u32,
    ) -> Result<Option<Sweep>> {
        let Some(job) = stored.id() else {
            return Ok(None);
        };
        let mut sessions = Sessions::new(&self.store, stored.generation, job);
        sessions.archive(writer).await?;
        let sweep = self.sweep(stored, outcome, checked, &sessions.records);
        // Side by side, so that an outage takes the patience only once.
        tokio::join!(sweep, self.leave_queue(stored), sessions.prune()).0
    }

    /// Does [`Command::Sweep`], with the workers' `records`, and the ETags of parts that were `checked`.
    pub async fn sweep(
        &self,
        stored: &StoredJob,
        outcome: Outcome,
        checked: Option<Etags>,
        records: &[String],
    ) -> Result<Option<Sweep>> {
        let mut errand = self.errand(stored, 0);
        (errand.checked, errand.records) = (checked, records);
        errand.run(Command::Sweep(outcome)).await?;
        Ok(errand.sweep)
    }

    /// `result`, with other advice if its error advises a restart that would not replace the job.
    pub async fn reconsider<T>(&self, stored: &StoredJob, result: Result<T>) -> Result<T> {
        if let Err(error) = &result
            && error.remedies().contains(&Remedy::Restart)
            && Box::pin(self.is_complete(stored)).await == Ok(true)
            && let Ok(kept) = self.too_late(stored).await
        {
            return Err(error.kind().error(format!("{error}; {kept}")));
        }
        result
    }

    /// The error of a command that would give up `stored`, which has all its parts.
    pub async fn too_late(&self, stored: &StoredJob) -> Result<Error> {
        Box::pin(self.errand(stored, 0).refuse(Refusal::Complete)).await
    }

    /// The error of a committed job that cannot make a lost part again, because of `cause`.
    pub fn past_mending(&self, cause: &impl Display) -> Error {
        let url = self.url();
        ErrorKind::Damaged
            .error(format!(
                "the job at {url} has committed, but has lost a file that it cannot make again: \
                 {cause}. `skysort clean {value}` deletes its intermediates, and keeps its other files", value = word!("{url}")))
            .with_remedy(Remedy::OtherOutput)
    }

    /// Records the `error` that keeps a committed job from its result. That ends the job, unless a
    /// later `sort` mends it after all.
    pub async fn record_loss(&self, stored: &StoredJob, error: &Error) -> Result<()> {
        if let Some(job) = stored.id()
            && let Some(Outcome::Committed { .. }) = self.outcome(stored).await?
        {
            let name = stored.generation.loss(job);
            let payload = seal(&Outcome::failed(Cause::Damage, error)).into();
            self.store.put(&name, &payload, &Condition::Absent).await?;
        }
        Ok(())
    }

    /// [`confirm`](Self::confirm), for a job that may have stored a manifest. If that stands in
    /// the way of another job that has begun since OUTPUT was emptied, it is deleted.
    /// With no such job it stays, since it may be the last of a result that is being moved.
    pub async fn confirm_or_withdraw(&self, stored: &StoredJob) -> Result<()> {
        let confirmed = self.confirm(stored).await;
        if let Some(job) = stored.id().filter(|_| confirmed == Err(self.removed()))
            && fate::record(&self.store, stored.generation, job).await? == Record::Foreign
            && let Ok(next) = fate::sealed::<Job>(&self.store, &stored.generation.job()).await
            // A driver saves its session only once it has found no other job's files.
            && next.id != job
            && self.has_session(stored.generation, Some(next.id)).await?
            && matches!(fate::listing(&self.store, Some(job)).await?.0, Listing::Own(_))
        {
            self.store.delete(&[MANIFEST.to_owned()]).await?;
        }
        confirmed
    }
}

/// Whether `error` is that of a file system with no room, which the store passes on as text.
fn is_disk_full(error: &Error) -> bool {
    let causes = [Errno::NOSPC, Errno::DQUOT].map(|errno| errno.to_string());
    causes.iter().any(|it| error.to_string().contains(it))
}
