//! The memory into which a merge's streams read ahead of need.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use skysort_core::budget::MergeMemory;

use crate::store::{Reader, StoreError};
use crate::worker::pool::{Page, Pool};

/// The share of a merge's pool that its streams may fill ahead of need.
pub(super) struct Spare {
    pool: Pool,
    page_bytes: u64,
    /// How much a stream must read for the store to see it move.
    pub sip_bytes: u64,
    lent_bytes: AtomicU64,
    /// No sip takes what is lent above this.
    sip_limit: Box<dyn Fn() -> u64 + Send + Sync>,
    stripe_limit: u64,
}

/// A page that counts as lent until it is dropped.
pub(super) struct SparePage {
    pub page: Page,
    spare: Arc<Spare>,
}

impl Spare {
    pub fn new(
        pool: Pool,
        page_bytes: u64,
        memory: MergeMemory,
        sip_limit: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Self {
        Self {
            pool,
            page_bytes,
            sip_bytes: memory.sip_bytes,
            lent_bytes: AtomicU64::new(0),
            sip_limit: Box::new(sip_limit),
            stripe_limit: memory.spare_bytes,
        }
    }

    /// A page for a sip.
    pub fn sip_page(self: &Arc<Self>) -> Option<SparePage> {
        self.lend(1, (self.sip_limit)())?.pop()
    }

    /// As many whole pages as a stripe of `bytes` holds.
    pub fn stripe_pages(self: &Arc<Self>, bytes: u64) -> Option<Vec<SparePage>> {
        self.lend((bytes / self.page_bytes).max(1), self.stripe_limit)
    }

    /// Only the I/O thread takes pages, so nothing comes between the check and the count.
    fn lend(self: &Arc<Self>, pages: u64, limit: u64) -> Option<Vec<SparePage>> {
        if self.lent_bytes() + pages * self.page_bytes > limit {
            return None;
        }
        let page = |_| {
            let page = self.pool.try_page()?;
            self.lent_bytes.fetch_add(self.page_bytes, Relaxed);
            let spare = self.clone();
            Some(SparePage { page, spare })
        };
        (0..pages).map(page).collect()
    }

    pub fn page_bytes(&self) -> u64 {
        self.page_bytes
    }

    pub fn lent_bytes(&self) -> u64 {
        self.lent_bytes.load(Relaxed)
    }
}

impl SparePage {
    /// Fills it from `reader`, as far as `limit` bytes allow, and returns how many that was.
    pub async fn fill(&mut self, reader: &mut Reader, limit: u64) -> Result<u64, StoreError> {
        let room = self.page.room();
        let bytes = limit.min(room.len() as u64) as usize;
        reader.read_exact(&mut room[..bytes]).await?;
        self.page.advance(bytes);
        Ok(bytes as u64)
    }
}

impl Drop for SparePage {
    fn drop(&mut self) {
        self.spare
            .lent_bytes
            .fetch_sub(self.spare.page_bytes, Relaxed);
    }
}
