//! One driver leads a job: the one that holds its lease.
//!
//! Each write of the lease reserves all the job's slots for one term, and a driver invokes workers
//! only within its term. Another takes over by a conditional write, once the lease has lapsed, its holder has lost
//! the duty of its relay, or its holder's session has ended. By then each worker that the holder started has a record.
//!
//! A term runs from when its write was sent. Where writes are slow it is made longer, or it would be
//! over by the time of the reply. The lease says by how much, and a successor waits that much more.
//!
//! The lease only saves work. The result is right however many drivers think that they lead.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use skysort_core::formats::session::Leader;
use skysort_core::names::Generation;
use skysort_core::relay::{SILENT, TERM, Version};
use tokio::time::sleep;

use super::clock::Clock;
use super::seat::{Seat, Signed};
use crate::store::{Store, StoreError};

/// How often the lease is renewed, and the session saved.
pub(super) const PERIOD: Duration = Duration::from_secs(2);
/// The age at which a lease may be taken.
pub(super) const LAPSE: Duration = SILENT;

/// A driver's hold on the lease of its job.
pub(super) struct Lease {
    seat: Seat,
    leader: Leader,
    term: Term,
}

impl Signed for Leader {
    fn version(&self) -> Version {
        (self.session, self.since.to_bits())
    }
}

/// The time in which a driver may invoke workers. Clones share it.
#[derive(Clone)]
pub(super) struct Term {
    clock: Clock,
    start_ms: Arc<AtomicU64>,
    end_ms: Arc<AtomicU64>,
}

impl Term {
    pub fn is_running(&self) -> bool {
        self.clock.now() < Duration::from_millis(self.end_ms.load(Relaxed))
    }

    /// Whether the store has just answered a renewal, and in the usual time.
    pub fn is_fresh(&self) -> bool {
        self.age() < TERM
    }

    fn begin(&self, start: Duration, extra: Duration) {
        let end = start + TERM + extra;
        self.start_ms.store(start.as_millis() as u64, Relaxed);
        self.end_ms.store(end.as_millis() as u64, Relaxed);
    }

    fn age(&self) -> Duration {
        let start = Duration::from_millis(self.start_ms.load(Relaxed));
        self.clock.now().saturating_sub(start)
    }
}

impl Lease {
    /// The claim of `session`, of this `relay`, to a lease that now has `etag`. It has no term until it is
    /// [renewed](Self::renew).
    pub fn new(
        store: &Store,
        generation: Generation,
        (session, relay): (u32, Option<u32>),
        etag: Option<String>,
        clock: &Clock,
    ) -> Self {
        let term = Term {
            clock: clock.clone(),
            start_ms: Arc::default(),
            end_ms: Arc::default(),
        };
        Self {
            seat: Seat::new(store.clone(), generation.lease(), etag),
            leader: Leader {
                session,
                since: clock.now().as_secs_f64(),
                extra: Duration::ZERO,
                relay,
            },
            term,
        }
    }

    /// The creator of a job has a term for nothing, which saves a round trip. Other drivers count it
    /// from `start`, when the job's record was drawn up, however late the creator hears that it won.
    pub fn grant_first_term(&self, start: Duration) {
        self.term.begin(start, Duration::ZERO);
    }

    pub fn term(&self) -> Term {
        self.term.clone()
    }

    /// Renews the lease until another driver has taken it.
    pub async fn keep(&mut self) -> Result<(), StoreError> {
        loop {
            if self.seat.etag.is_some() {
                sleep(PERIOD.saturating_sub(self.term.age())).await;
            }
            if !self.renew().await? {
                return Ok(());
            }
        }
    }

    /// Begins a new term, unless another driver has written the lease since this one saw it.
    pub async fn renew(&mut self) -> Result<bool, StoreError> {
        let sent = self.term.clock.now();
        self.leader.since = sent.as_secs_f64();
        let is_held = self.seat.hold(&self.leader).await?;
        if is_held {
            self.term.begin(sent, self.leader.extra);
            // It grows by steps, since one long wait may have been a sleep or an outage.
            let delay = self.term.age().saturating_sub(PERIOD);
            self.leader.extra = delay.min(self.leader.extra + TERM);
        }
        Ok(is_held)
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use async_trait::async_trait;

    use super::*;
    use crate::driver::{Client, Environment, Fleet, Settings};
    use crate::error::Result;
    use crate::store::{Location, Notify, Stores};

    /// A laptop on which no time passes but for so many seconds of sleep.
    #[derive(Default)]
    struct Laptop(AtomicU64);

    #[async_trait]
    impl Environment for Laptop {
        async fn stores(&self, _: &Location, patience: Duration, notify: Notify) -> Result<Stores> {
            Ok(Stores::local(patience, notify))
        }

        async fn fleet(&self, _: &Location, _: &crate::Settings) -> Result<Fleet> {
            unreachable!("a lease needs no workers")
        }

        fn now(&self) -> SystemTime {
            SystemTime::UNIX_EPOCH
        }

        fn uptime(&self) -> Duration {
            Duration::from_secs(self.0.load(Relaxed))
        }

        fn random(&self) -> u64 {
            0
        }
    }

    #[tokio::test]
    async fn a_sleep_ends_the_term_and_only_an_untaken_lease_begins_another() {
        let laptop = Arc::new(Laptop::default());
        let client = Client::new(Settings::default(), drop, Default::default());
        let clock = Clock::new(&client.with_environment(laptop.clone()));
        let folder = tempfile::tempdir().unwrap();
        let location = folder.path().to_str().unwrap().parse().unwrap();
        let store = Stores::local(TERM, Box::new(drop)).open(&location);
        let mut first = Lease::new(&store, Generation(1), (1, None), None, &clock);
        assert!(first.renew().await.unwrap() && first.term().is_running());

        laptop.0.fetch_add(60, Relaxed);
        assert!(!first.term().is_running());
        assert!(first.renew().await.unwrap() && first.term().is_running());

        laptop.0.fetch_add(60, Relaxed);
        let mut second = Lease::new(
            &store,
            Generation(1),
            (2, None),
            first.seat.etag.clone(),
            &clock,
        );
        assert!(second.renew().await.unwrap());
        assert!(!first.renew().await.unwrap() && !first.term().is_running());
    }
}
