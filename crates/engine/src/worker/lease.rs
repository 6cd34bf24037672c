//! The record that a worker keeps of itself in the store.
//!
//! It is how the driver sees progress, and how the end and the cost of a worker become known if
//! its reply is lost. Each rewrite is conditional on the last, so the record is also a lease:
//! whoever deletes it stops the worker, which nothing else can do.

use std::time::Duration;

use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::names::DUPLICATE_SUFFIX;
use skysort_core::report::Report;
use tokio::time::Instant;

use crate::store::{Condition, END, Payload, Store, StoreError, Written, optional};

/// A write that takes longer met trouble, and says nothing of the next.
const LONGEST_USUAL_WRITE: Duration = Duration::from_millis(500);

/// A worker's hold on its record.
pub(super) struct LeaseHolder {
    store: Store,
    name: String,
    /// Of the record as this worker last wrote it.
    etag: Option<String>,
    /// The records that it has sent since, any of which may have taken effect without a reply.
    unconfirmed: Vec<Vec<u8>>,
    /// How long its last write took.
    write_time: Duration,
}

/// Whether the worker may go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Renewal {
    Held,
    Revoked,
}

impl LeaseHolder {
    pub fn new(store: Store, name: String) -> Self {
        Self {
            store,
            name,
            etag: None,
            unconfirmed: Vec::new(),
            write_time: Duration::ZERO,
        }
    }

    /// The name of the record.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Stores `report`, unless the record has been deleted since the last one.
    pub async fn renew(&mut self, report: &Report) -> Result<Renewal, StoreError> {
        let record = seal(report);
        let payload = Payload {
            durable: false,
            ..record.clone().into()
        };
        self.unconfirmed.push(record);
        let sent = Instant::now();
        loop {
            let condition = self
                .etag
                .clone()
                .map_or(Condition::Absent, Condition::Matches);
            match self.store.write(&self.name, &payload, &condition).await? {
                Written::Stored { etag } => {
                    self.etag = Some(etag);
                    self.unconfirmed.clear();
                    self.write_time = sent.elapsed().min(LONGEST_USUAL_WRITE);
                    return Ok(Renewal::Held);
                }
                Written::Missing => return Ok(self.revoked()),
                Written::Conflict => {}
            }
            let Some(head) = self.store.head(&self.name).await? else {
                return Ok(self.revoked());
            };
            // Usually an earlier try took effect, and its reply was lost. But a record that this
            // worker did not send is another's, because the task was delivered twice.
            match optional(self.holds_own().await)? {
                Some(true) => self.etag = Some(head.etag),
                Some(false) => {
                    self.name.push_str(DUPLICATE_SUFFIX);
                    self.etag = None;
                }
                None => return Ok(self.revoked()),
            }
        }
    }

    /// Stores the last `report`, even if the lease was revoked, since the bill needs it.
    pub async fn close(&mut self, report: &Report) -> Result<(), StoreError> {
        // The worker is billed for this write too, and for the look at the outcome that follows.
        let report = &Report {
            elapsed: report.elapsed + 2 * self.write_time,
            ..report.clone()
        };
        if self.renew(report).await? == Renewal::Revoked {
            self.renew(report).await?;
        }
        Ok(())
    }

    /// Takes in that the record is gone, so that the last one is created with a single write.
    fn revoked(&mut self) -> Renewal {
        self.etag = None;
        Renewal::Revoked
    }

    async fn holds_own(&self) -> Result<bool, StoreError> {
        let is_own = |stored: &[u8]| {
            // A record that was damaged on the way is read again.
            unseal::<Report>(stored)?;
            Ok(self.unconfirmed.iter().any(|sent| sent == stored))
        };
        self.store.fetch(&self.name, 0..END, is_own).await
    }
}
