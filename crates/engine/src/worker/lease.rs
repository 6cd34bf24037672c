//! The record that a worker keeps of itself in the store.
//!
//! It is how the driver sees progress, and how the end and the cost of a worker become known if
//! its reply is lost. Each rewrite is conditional on the last, so the record is also a lease:
//! whoever deletes it stops the worker, which nothing else can do.

use skysort_core::formats::sealed::seal;
use skysort_core::names::DUPLICATE_SUFFIX;
use skysort_core::report::Report;

use crate::store::{Condition, END, Payload, Store, StoreError, Written};

/// A worker's hold on its record.
pub(super) struct LeaseHolder {
    store: Store,
    name: String,
    /// Of the record as this worker last wrote it.
    etag: Option<String>,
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
        loop {
            let condition = self
                .etag
                .clone()
                .map_or(Condition::Absent, Condition::Matches);
            match self.store.write(&self.name, &payload, &condition).await? {
                Written::Stored { etag } => {
                    self.etag = Some(etag);
                    return Ok(Renewal::Held);
                }
                Written::Missing => return Ok(Renewal::Revoked),
                Written::Conflict => {}
            }
            // Usually an earlier try took effect, and its reply was lost. But a first record
            // that differs is another worker's, because the task was delivered twice.
            if self.etag.is_none() && !self.holds(&record).await? {
                self.name.push_str(DUPLICATE_SUFFIX);
                continue;
            }
            match self.store.head(&self.name).await? {
                Some(head) => self.etag = Some(head.etag),
                None => return Ok(Renewal::Revoked),
            }
        }
    }

    /// Stores the last `report`, even if the lease was revoked, since the bill needs it.
    pub async fn close(&mut self, report: &Report) -> Result<(), StoreError> {
        if self.renew(report).await? == Renewal::Revoked {
            self.etag = None;
            self.renew(report).await?;
        }
        Ok(())
    }

    async fn holds(&self, record: &[u8]) -> Result<bool, StoreError> {
        self.store
            .fetch(&self.name, 0..END, |stored| Ok(stored == record))
            .await
    }
}
