//! Keeping a sort's ledger in step with the store: saving its session, and reading the job's
//! others.

use std::time::Duration;

use futures::FutureExt;
use skysort_core::formats::session::{JobFiles, Request};
use skysort_core::names::Generation;
use skysort_core::tuning::SESSION_PERIOD_S;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::account::{Account, Purpose};
use super::writer::{ATTEMPTS_PER_PAGE, CLOSING_PATIENCE, SessionWriter};
use super::{History, Ledger};
use crate::error::Result;
use crate::store::Store;

/// A look at the other sessions waits this many times as long as the last one took, so that it
/// takes a twentieth of the driver's link at most.
const LOOK_PAUSE_FACTOR: u32 = 20;
/// A killed driver's own requests since its last save are in no record. It saves early once they
/// are this share of the job's, which leaves room for the other estimates within 5%.
const UNSAVED_SHARE: f64 = 0.02;
/// Fewer requests than this are not worth the one that saves them.
const FEWEST_UNSAVED: usize = 4;

/// The saves and the looks at other sessions that are under way, and when the next are due.
pub(super) struct Persistence {
    writer: SessionWriter,
    /// How many requests the driver itself may have made before it saves again.
    next_save_requests: u64,
    history: History,
    looking: Option<AbortOnDropHandle<Option<Look>>>,
    next_look: Instant,
}

/// What a look in the background brings back.
struct Look {
    history: History,
    accounts: Vec<Account>,
    took: Duration,
}

impl Ledger {
    /// Makes this a session of a job.
    pub fn join(
        &mut self,
        output: &Store,
        generation: Generation,
        files: JobFiles,
        request: Request,
        history: History,
    ) {
        self.session.files = Some(files);
        self.session.request = Some(request);
        self.job = Some(Persistence {
            writer: SessionWriter::new(output, generation, self.id),
            next_save_requests: u64::MAX,
            history,
            looking: None,
            next_look: Instant::now() + Duration::from_secs_f64(SESSION_PERIOD_S),
        });
    }

    /// Saves the session and looks at the others, both in the background.
    pub fn checkpoint(&mut self) {
        self.advance();
        self.save();
        let Some(mut job) = self.job.take() else {
            return;
        };
        let look = take_finished(&mut job.looking).flatten();
        if job.looking.is_none() && look.is_none() && Instant::now() >= job.next_look {
            let mut history = job.history.clone();
            let own = self.account(0);
            job.looking = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                let started = Instant::now();
                let accounts = history.read(Some(own), Purpose::Look).await.ok()?;
                let took = started.elapsed();
                Some(Look {
                    history,
                    accounts,
                    took,
                })
            })));
        }
        self.job = Some(job);
        self.take_look(look);
    }

    /// Settles all the job's sessions from the workers' records, so that those can be deleted.
    pub async fn archive(&mut self) -> Result<()> {
        self.advance();
        let own = self.account(usize::MAX);
        let Some(job) = &mut self.job else {
            return Ok(());
        };
        job.looking = None;
        let accounts = job.history.read(Some(own), Purpose::Archive).await?;
        self.adopt(accounts, Purpose::Archive);
        self.attempts.settle_survivors();
        let session = self.snapshot(false, usize::MAX);
        let job = self.job.as_mut().expect("it was there above");
        job.writer.extend(self.attempts.take_unsaved());
        let amend = job.history.save_amendments(&self.others, self.id);
        tokio::join!(amend, job.writer.save(session)).0?;
        Ok(())
    }

    /// Saves the session for the last time.
    pub async fn close(&mut self) {
        self.advance();
        let session = self.snapshot(true, usize::MAX);
        if let Some(job) = &mut self.job {
            job.looking = None;
            job.writer.extend(self.attempts.take_unsaved());
            job.writer.save(session).await;
            let _ = tokio::time::timeout(CLOSING_PATIENCE, job.history.prune()).await;
        }
    }

    /// Saves early if the driver has made many requests since it last did.
    pub(super) fn save_if_behind(&mut self) {
        let requests = self.stores.usage().requests.total();
        if (self.job.as_ref()).is_some_and(|job| requests >= job.next_save_requests) {
            self.save();
        }
    }

    /// Starts to save the session, unless that is under way.
    fn save(&mut self) {
        let Some(mut job) = self.job.take() else {
            return;
        };
        if job.writer.is_idle() {
            job.writer.extend(self.attempts.take_unsaved());
            job.writer.start(self.snapshot(false, ATTEMPTS_PER_PAGE));
            // A save grows with the running workers, so many of them make early ones rarer.
            let fewest = FEWEST_UNSAVED.max(self.attempts.running_count() / 2) as u64;
            let share = (self.bill().usage.requests.total() as f64 * UNSAVED_SHARE) as u64;
            job.next_save_requests = self.stores.usage().requests.total() + share.max(fewest);
        }
        self.job = Some(job);
    }

    fn take_look(&mut self, look: Option<Look>) {
        let Some((look, job)) = look.zip(self.job.as_mut()) else {
            return;
        };
        job.history = look.history;
        job.next_look = Instant::now() + look.took * LOOK_PAUSE_FACTOR;
        self.adopt(look.accounts, Purpose::Look);
    }

    /// Takes in what the store says of this session's attempts, and of the other sessions.
    fn adopt(&mut self, accounts: Vec<Account>, purpose: Purpose) {
        let (own, others): (Vec<_>, _) = accounts.into_iter().partition(|it| it.id == self.id);
        for attempt in own.into_iter().flat_map(|own| own.amended) {
            if purpose == Purpose::Archive || !self.attempts.is_running(&attempt) {
                self.attempts.settle(attempt);
            }
        }
        self.others = others;
    }
}

/// The result of a background task that has finished, which is then forgotten.
pub(super) fn take_finished<T>(task: &mut Option<AbortOnDropHandle<T>>) -> Option<T> {
    task.take_if(|task| task.is_finished())?
        .now_or_never()?
        .ok()
}
