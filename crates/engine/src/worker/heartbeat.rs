//! The record that a worker keeps of itself in the store.
//!
//! It is how the driver sees progress, and how the end and the cost of a worker become known if
//! its reply is lost. Each rewrite is conditional on the last, so it is also a switch:
//! whoever deletes it stops the worker, which nothing else can do. And it is a claim: of the copies of
//! an invocation that is run twice, only the one that stores it first goes on.

use std::collections::BTreeMap;
use std::time::Duration;

use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::names::DUPLICATE_SUFFIX;
use skysort_core::report::Report;
use tokio::time::{Instant, timeout};

use crate::store::{Condition, END, Payload, Store, StoreError, Written, optional};

/// A write that takes longer met trouble, and says nothing of the next.
const LONGEST_USUAL_WRITE: Duration = Duration::from_millis(500);

/// A worker's hold on its record.
pub(super) struct LeaseHolder {
    store: Store,
    name: String,
    /// By the number of the home. Each rewrite goes to the first that answers, where readers look.
    holds: BTreeMap<usize, Hold>,
    /// How long its last write took.
    write_time: Duration,
    /// When that ended, and the longest time between two.
    written: Instant,
    longest_gap: Duration,
    is_closed: bool,
}

/// What a worker knows of its record in one of its homes.
#[derive(Default)]
struct Hold {
    /// As this worker last wrote it.
    etag: Option<String>,
    /// The records that it has sent since, any of which may have taken effect without a reply.
    unconfirmed: Vec<Vec<u8>>,
}

/// Whether the worker may go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Renewal {
    Held,
    Revoked,
    /// Another copy of the invocation has the record. This one's next goes under another name.
    Taken,
}

impl LeaseHolder {
    pub fn new(store: Store, name: String) -> Self {
        Self {
            store,
            name,
            holds: BTreeMap::new(),
            write_time: Duration::ZERO,
            written: Instant::now(),
            longest_gap: Duration::ZERO,
            is_closed: false,
        }
    }

    /// The name of the record.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The time since it last stored a record.
    pub fn silence(&self) -> Duration {
        self.written.elapsed()
    }

    /// The longest that its silence has been.
    pub fn longest_silence(&self) -> Duration {
        self.longest_gap.max(self.silence())
    }

    /// Whether it has stored its last record.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Whether a brief look shows another copy of the invocation to have the record. If so, this one's
    /// goes under another name.
    pub async fn is_taken(&mut self) -> bool {
        let first = self.name.len();
        let look = async {
            while let Some((_, home)) = self.store.homes(&self.name).next()
                && let Ok(Some(_)) = home.head(&self.name).await
            {
                self.name.push_str(DUPLICATE_SUFFIX);
            }
        };
        let _ = timeout(LONGEST_USUAL_WRITE, look).await;
        self.name.len() > first
    }

    /// Stores `report`, unless the record has been deleted since the last one.
    pub async fn renew(&mut self, report: &Report) -> Result<Renewal, StoreError> {
        let record = seal(report);
        let store = self.store.clone();
        for (number, home) in store.homes(&self.name) {
            match self.renew_at(&home, number, &record).await {
                Err(StoreError::Dead(..)) => {}
                renewal => return renewal,
            }
        }
        unreachable!("the last home is never given up")
    }

    async fn renew_at(
        &mut self,
        home: &Store,
        number: usize,
        record: &[u8],
    ) -> Result<Renewal, StoreError> {
        let payload = Payload {
            durable: false,
            ..record.to_vec().into()
        };
        let hold = self.holds.entry(number).or_default();
        hold.unconfirmed.push(record.to_vec());
        let sent = Instant::now();
        loop {
            let condition = (hold.etag.clone()).map_or(Condition::Absent, Condition::Matches);
            match home.write(&self.name, &payload, &condition).await? {
                Written::Stored { etag } => {
                    hold.etag = Some(etag);
                    hold.unconfirmed.clear();
                    self.write_time = sent.elapsed().min(LONGEST_USUAL_WRITE);
                    self.longest_gap = self.longest_silence();
                    self.written = Instant::now();
                    return Ok(Renewal::Held);
                }
                Written::Missing => return Ok(hold.revoked()),
                Written::Conflict => {}
            }
            let Some(head) = home.head(&self.name).await? else {
                return Ok(hold.revoked());
            };
            // Usually an earlier try took effect, and its reply was lost. But a record that this
            // worker did not send is another's, because the task was delivered twice.
            match optional(hold.is_own(home, &self.name).await)? {
                Some(true) => hold.etag = Some(head.etag),
                Some(false) => {
                    self.name.push_str(DUPLICATE_SUFFIX);
                    self.holds.clear();
                    return Ok(Renewal::Taken);
                }
                None => return Ok(hold.revoked()),
            }
        }
    }

    /// Stores the `last` report, even if the heartbeat was revoked, since the bill needs it. That is made anew
    /// after a write that is refused.
    pub async fn close(&mut self, last: impl Fn() -> Report) -> Result<(), StoreError> {
        let mut was_revoked = false;
        loop {
            let mut report = last();
            // The worker is billed for this write too, and for the look at the outcome that follows.
            report.elapsed += 2 * self.write_time;
            match self.renew(&report).await? {
                Renewal::Taken => {}
                Renewal::Revoked if !was_revoked => was_revoked = true,
                Renewal::Revoked | Renewal::Held => break,
            }
        }
        self.is_closed = true;
        Ok(())
    }
}

impl Hold {
    /// Takes in that the record is gone, so that the last one is created with a single write.
    fn revoked(&mut self) -> Renewal {
        self.etag = None;
        Renewal::Revoked
    }

    async fn is_own(&self, home: &Store, name: &str) -> Result<bool, StoreError> {
        let is_own = |stored: &[u8]| {
            // A record that was damaged on the way is read again.
            unseal::<Report>(stored)?;
            Ok(self.unconfirmed.iter().any(|sent| sent == stored))
        };
        home.fetch(name, 0..END, is_own).await
    }
}
