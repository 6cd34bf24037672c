//! A job's state, and what each command may do in it.
//!
//! [`decide`] gives the next [`Action`] of a [`Command`]. Its caller does that, adds what came of it
//! to the [`Facts`], and asks again. The store changes meanwhile, so the order of the questions is
//! part of the protocol, and a fact is used again only until the next `look_again`.
//!
//! Commit, cancel and failure race for one outcome record, and nothing is published or deleted
//! until it is there. So `clean` cannot delete parts that a sleeping driver then commits.

mod facts;
#[cfg(test)]
mod tests;

use serde::Serialize;

use self::Action::{Observe, Refuse};
pub use self::facts::*;
use crate::formats::Protocol;
use crate::formats::job::{Cause, Failure, Outcome};

/// Where a job stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// A driver is at work on it.
    Running,
    /// No driver is. The same sort resumes it.
    Abandoned,
    /// It has committed or has all its parts, but its manifest or one of its files is not stored, and
    /// no driver is at work.
    Publishing,
    /// Its manifest is stored.
    Committed,
    /// Someone cancelled it.
    Cancelled,
    /// It can never succeed.
    Failed,
}

/// What someone wants with a job.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant tells of its fields")]
pub enum Command {
    /// To read its outcome.
    Look,
    /// To know whether it has an outcome, or else all its parts.
    Assess,
    /// To know its state, while a driver is at work or not.
    Status { is_led: bool },
    /// To know whether a driver has work to do, which it then has in an unfinished state.
    Resume {
        /// Whether the driver has workers that may do it.
        may_work: bool,
        /// Whether a session says that a driver saw the result pass its last check.
        was_checked: bool,
    },
    /// To know the same of a committed job whose input has changed.
    Mend,
    /// To make way for a new job, which may follow unless this one has a result.
    Restart { is_preview: bool },
    /// To give it up, and clean up.
    Cancel,
    /// To offer an outcome other than a commit, whatever parts it has.
    End(Outcome),
    /// To delete what it has left. One that a later job `is_followed` by has ended.
    Clean { is_followed: bool },
    /// To delete what it no longer needs, now that it has this outcome and needs no more checks.
    Sweep(Outcome),
}

/// The next action of `command`.
pub fn decide(command: &Command, facts: &Facts) -> Action {
    let mut job = Inquiry {
        facts,
        fresh: 0,
        used: 0,
    };
    match job.run(command) {
        Ok((state, outcome)) => Action::Finish(state, outcome),
        Err(action) => action,
    }
}

/// A value, or the action that must come first.
type Next<T> = Result<T, Action>;
type Verdict = (State, Option<Outcome>);

/// One pass over the facts. Each pass takes the same turns as the one before, and gets one further.
struct Inquiry<'a> {
    facts: &'a Facts,
    /// Where in the log the facts begin that may still be used.
    fresh: usize,
    /// Where those end that have been.
    used: usize,
}

/// The value of the `Fact::$kind` that has come of `$action`.
macro_rules! after {
    ($inquiry:ident, $action:expr, $kind:ident) => {
        match $inquiry.after($action)? {
            Fact::$kind(value) => value,
            other => unreachable!("{other:?} answers another question"),
        }
    };
}

impl Inquiry<'_> {
    fn run(&mut self, command: &Command) -> Next<Verdict> {
        let only_reads = matches!(
            command,
            Command::Look | Command::Assess | Command::Status { .. }
        );
        if self.facts.protocol > Protocol::CURRENT && !only_reads {
            return Err(Refuse(Refusal::Newer));
        }
        match command.clone() {
            Command::Look => self.outcome().map(verdict),
            Command::Assess => self.assess(),
            Command::Status { is_led } => self.status(is_led),
            Command::Resume {
                may_work,
                was_checked,
            } => self.resume(may_work, was_checked),
            Command::Mend => self.mend(),
            Command::Restart { is_preview } => self.restart(is_preview),
            Command::Cancel => self.cancel(),
            Command::End(offer) => self.end(offer).map(ended),
            Command::Clean { is_followed } => self.clean(is_followed),
            Command::Sweep(outcome) => self.sweep(outcome),
        }
    }

    fn status(&mut self, is_led: bool) -> Next<Verdict> {
        if is_led && self.facts.outcome.is_none() {
            return Ok((State::Running, None));
        }
        let (state, outcome) = self.assess()?;
        let Some(Outcome::Committed { manifest_crc32 }) = outcome else {
            return Ok((state, outcome));
        };
        Ok(match self.has_result(manifest_crc32)? {
            true => (State::Committed, outcome),
            false => match self.loss()? {
                Some(loss) if !self.awaits_own_release()? => ended(loss),
                _ if is_led => (State::Running, outcome),
                _ => (State::Publishing, outcome),
            },
        })
    }

    /// Whether the job's own release has yet to store its manifest. What another has recorded as a loss then only lets
    /// `clean` give the job up.
    fn awaits_own_release(&mut self) -> Next<bool> {
        Ok(!self.facts.is_runnable
            && !self.holds(Question::HasManifest)?
            && !self.holds(Question::HasMark)?)
    }

    fn resume(&mut self, may_work: bool, was_checked: bool) -> Next<Verdict> {
        let outcome = self.facts.outcome.clone();
        let Some(Outcome::Committed { manifest_crc32 }) = outcome else {
            return Ok(verdict(outcome));
        };
        // A session can say so without the mark, which is what `clean` and `status` go by.
        let is_settled = !may_work || was_checked && self.holds(Question::HasMark)?;
        if !is_settled && self.holds(Question::HasWork)? {
            return Ok((State::Publishing, outcome));
        }
        match after!(self, Action::Publish(manifest_crc32), Check) {
            Check::Whole | Check::Unread => Ok((State::Committed, outcome)),
            _ if !may_work => Err(Refuse(Refusal::Unsound)),
            _ if is_settled && self.holds(Question::HasManifest)? => Err(Refuse(Refusal::Unsound)),
            _ => Ok((State::Publishing, outcome)),
        }
    }

    fn mend(&mut self) -> Next<Verdict> {
        let outcome = self.facts.outcome.clone();
        let Some(Outcome::Committed { manifest_crc32 }) = outcome else {
            return Ok(verdict(outcome));
        };
        let is_finished = match self.holds(Question::HasMark)? {
            // Its manifest has been moved away, or it has cleaned up.
            true if !self.holds(Question::HasManifest)? || !self.holds(Question::HasWork)? => true,
            false if self.facts.is_runnable => false,
            _ => self.has_result(manifest_crc32)?,
        };
        Ok(match is_finished {
            true => (State::Committed, outcome),
            false => (State::Publishing, outcome),
        })
    }

    fn restart(&mut self, is_preview: bool) -> Next<Verdict> {
        let (state, outcome) = match self.assess()? {
            kept @ (State::Publishing | State::Committed, _) => return Ok(kept),
            assessed if is_preview => assessed,
            _ => ended(self.end(Outcome::Cancelled)?),
        };
        let Some(given_up) = outcome.clone().filter(|_| state != State::Committed) else {
            return Ok((state, outcome));
        };
        if let Some(doubt) = self.doubt(&given_up)?
            && self.parts()? != Parts::None
        {
            return Err(Refuse(Refusal::InDoubt(doubt)));
        }
        if !is_preview {
            self.finish(&given_up)?;
        }
        Ok((state, outcome))
    }

    fn cancel(&mut self) -> Next<Verdict> {
        self.assess_to_give_up()?;
        let outcome = self.end(Outcome::Cancelled)?;
        self.finish(&outcome)?;
        if let Outcome::Committed { manifest_crc32 } = outcome
            && let Some(loss) = self.loss()?
            && !self.has_result(manifest_crc32)?
        {
            return Ok(ended(loss));
        }
        Ok(ended(outcome))
    }

    fn clean(&mut self, is_followed: bool) -> Next<Verdict> {
        let outcome = match self.facts.outcome.clone() {
            None if is_followed => Outcome::Cancelled,
            _ => (self.assess_to_give_up()?).ok_or(Refuse(Refusal::Unfinished))?,
        };
        self.finish(&outcome)?;
        Ok(ended(outcome))
    }

    /// Does what `outcome` says, without workers. Nothing of a committed job is deleted until its
    /// parts have been checked after its manifest, or a `sort` has failed to mend them.
    fn finish(&mut self, outcome: &Outcome) -> Next<()> {
        if let Outcome::Committed { manifest_crc32 } = *outcome
            && !(self.holds(Question::HasManifest)? && self.holds(Question::HasMark)?)
        {
            let may_clean_up = match after!(self, Action::Publish(manifest_crc32), Check) {
                Check::Damaged => self.loss()?.is_some(),
                Check::Unpublished => false,
                // Only intermediates that could make a part again are worth keeping.
                _ if !(self.facts.is_runnable && self.holds(Question::HasWork)?) => true,
                Check::Unread => false,
                Check::Whole => after!(self, Observe(Question::CheckRemade), Check) == Check::Whole,
            };
            if !may_clean_up {
                return Err(Refuse(Refusal::Unsound));
            }
        }
        self.after(Action::CleanUp(outcome.clone()))?;
        self.look_again();
        Ok(())
    }

    fn sweep(&mut self, outcome: Outcome) -> Next<Verdict> {
        let keeps_blanks = self.unreadable(&outcome)?.is_some() && self.parts()? == Parts::All;
        self.after(Action::DeleteWork { keeps_blanks })?;
        // That may have taken any length of time.
        self.look_again();
        let action = match &outcome {
            Outcome::Committed { .. } => Action::KeepParts(None),
            given_up => match self.doubt(given_up)? {
                // With no trace of a manifest, the old versions of parts that have been deleted are of no result.
                Some(doubt) if doubt == Doubt::WasPublished || self.parts()? != Parts::None => {
                    Action::KeepParts(Some(doubt))
                }
                _ if self.manifest()? != Listing::Other => Action::KeepParts(None),
                // A result that is being moved has lost its manifest, and before that its records.
                _ if self.record()? == Record::Missing => Action::KeepParts(None),
                _ => Action::DeleteParts,
            },
        };
        self.after(action)?;
        Ok(ended(outcome))
    }

    /// The job's outcome, or whether its parts are a result although it has none.
    fn assess(&mut self) -> Next<Verdict> {
        if self.facts.outcome.is_some() {
            return Ok(verdict(self.facts.outcome.clone()));
        }
        let is_complete = match self.parts()? {
            Parts::None => false,
            Parts::Some => self.holds(Question::WasPublished)?,
            Parts::All => true,
        };
        if !is_complete {
            return Ok(verdict(None));
        }
        // It may have committed since its outcome was read.
        self.look_again();
        Ok(self.outcome()?.map_or((State::Publishing, None), ended))
    }

    /// The outcome of a job that has one or may be given up. The place of a lost one stays free.
    fn assess_to_give_up(&mut self) -> Next<Option<Outcome>> {
        let (state, outcome) = self.assess()?;
        if state == State::Publishing {
            self.confirm()?;
            return Err(Refuse(Refusal::Complete));
        }
        Ok(outcome)
    }

    /// Makes an `offer` other than a commit, and gives the outcome that stands.
    fn end(&mut self, offer: Outcome) -> Next<Outcome> {
        self.look_again();
        self.confirm()?;
        let standing = match self.outcome()? {
            Some(standing) => standing,
            None => (after!(self, Action::Offer(offer), Outcome).ok().flatten())
                .expect("an offer ends with an outcome"),
        };
        // The write may have been held up until the job had committed, and its records and its
        // manifest had been moved away.
        self.look_again();
        if !matches!(standing, Outcome::Committed { .. }) {
            self.confirm()?;
        }
        Ok(standing)
    }

    /// A job with a manifest has committed, whatever has become of the record of its outcome.
    fn outcome(&mut self) -> Next<Option<Outcome>> {
        let recorded = after!(self, Observe(Question::Outcome), Outcome);
        if let Ok(commit @ Some(Outcome::Committed { .. })) = recorded {
            return Ok(commit);
        }
        let manifest_crc32 = match (self.manifest()?, recorded) {
            (Listing::Own(crc32), _) => crc32,
            // It is that of whichever job OUTPUT holds.
            (Listing::Nameless(crc32), Ok(None) | Err(_)) => self.confirm().map(|()| crc32)?,
            (_, Ok(recorded)) => return Ok(recorded),
            (_, Err(damage)) => return Ok(Some(Outcome::failed(Cause::Damage, damage))),
        };
        Ok(Some(Outcome::Committed { manifest_crc32 }))
    }

    /// Whether the manifest with `crc32` is stored, and lists no part that is yet to be made again.
    fn has_result(&mut self, crc32: u32) -> Next<bool> {
        if !self.holds(Question::IsPublished(crc32))? {
            return Ok(false);
        }
        let was_checked = match self.holds(Question::HasMark)? {
            false if !self.facts.protocol.leaves_mark() => !self.holds(Question::HasWork)?,
            has_mark => has_mark,
        };
        Ok(was_checked || after!(self, Observe(Question::Check(crc32)), Check) != Check::Damaged)
    }

    /// Why a job that was found to have been `given_up` may have committed.
    fn doubt(&mut self, given_up: &Outcome) -> Next<Option<Doubt>> {
        Ok(match self.holds(Question::WasPublished)? {
            true => Some(Doubt::WasPublished),
            false => self.unreadable(given_up)?.map(Doubt::Unreadable),
        })
    }

    /// The error of an `outcome` that no record bears out, and that stands for one that was unreadable.
    fn unreadable(&mut self, outcome: &Outcome) -> Next<Option<String>> {
        let Outcome::Failed(Failure {
            cause: Cause::Damage,
            error,
        }) = outcome
        else {
            return Ok(None);
        };
        Ok(match after!(self, Observe(Question::Outcome), Outcome) {
            Ok(Some(Outcome::Cancelled | Outcome::Failed(_))) => None,
            _ => Some(error.clone()),
        })
    }

    /// Refuses if OUTPUT has been emptied. Another job there may have the same generation.
    fn confirm(&mut self) -> Next<()> {
        match self.record()? {
            Record::Own => Ok(()),
            Record::Missing | Record::Foreign => Err(Refuse(Refusal::Removed)),
        }
    }

    fn record(&mut self) -> Next<Record> {
        Ok(after!(self, Observe(Question::Record), Record))
    }

    fn manifest(&mut self) -> Next<Listing> {
        Ok(after!(self, Observe(Question::Manifest), Manifest))
    }

    fn parts(&mut self) -> Next<Parts> {
        Ok(after!(self, Observe(Question::Parts), Parts))
    }

    fn loss(&mut self) -> Next<Option<Outcome>> {
        Ok(after!(self, Observe(Question::Loss), Outcome).unwrap_or(None))
    }

    fn holds(&mut self, question: Question) -> Next<bool> {
        Ok(after!(self, Observe(question), Holds))
    }

    /// What has come of `action` since the last [`look_again`](Self::look_again).
    fn after(&mut self, action: Action) -> Next<Fact> {
        let log = self.facts.log.iter().enumerate();
        let done = log.skip(self.fresh).find(|(_, (done, _))| *done == action);
        let (at, (_, fact)) = done.ok_or(action)?;
        self.used = self.used.max(at + 1);
        Ok(fact.clone())
    }

    /// Has every later question put to the store anew.
    fn look_again(&mut self) {
        self.fresh = self.used;
    }
}

fn ended(outcome: Outcome) -> Verdict {
    verdict(Some(outcome))
}

/// The state of a job, going by its `outcome` alone.
fn verdict(outcome: Option<Outcome>) -> Verdict {
    let state = match outcome {
        None => State::Abandoned,
        Some(Outcome::Committed { .. }) => State::Committed,
        Some(Outcome::Cancelled) => State::Cancelled,
        Some(Outcome::Failed(_)) => State::Failed,
    };
    (state, outcome)
}
