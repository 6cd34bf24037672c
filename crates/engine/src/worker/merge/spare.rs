//! The memory into which a merge's streams read ahead of need.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::store::{Reader, StoreError};
use crate::worker::pool::{Page, Pool};

/// The share of a merge's pool that its streams may fill ahead of need.
pub(super) struct Spare {
    pool: Pool,
    page_bytes: u64,
    /// How much a stream must read for the store to see it move.
    pub sip_bytes: u64,
    lent_pages: AtomicU64,
    most_pages: AtomicU64,
}

/// A page that counts as lent until it is dropped.
pub(super) struct SparePage {
    pub page: Page,
    spare: Arc<Spare>,
}

impl Spare {
    /// It lends nothing until it is given a [`limit`](Self::limit).
    pub fn new(pool: Pool, page_bytes: u64, sip_bytes: u64) -> Self {
        Self {
            pool,
            page_bytes,
            sip_bytes,
            lent_pages: AtomicU64::new(0),
            most_pages: AtomicU64::new(0),
        }
    }

    /// From now on, lends a page only while less than `bytes` are lent.
    pub fn limit(&self, bytes: u64) {
        self.most_pages.store(bytes / self.page_bytes, Relaxed);
    }

    /// Only the I/O thread takes pages, so nothing comes between the check and the count.
    pub fn page(self: &Arc<Self>) -> Option<SparePage> {
        if self.lent_pages.load(Relaxed) >= self.most_pages.load(Relaxed) {
            return None;
        }
        let page = self.pool.try_page()?;
        self.lent_pages.fetch_add(1, Relaxed);
        let spare = self.clone();
        Some(SparePage { page, spare })
    }

    /// As many whole pages as `bytes` hold, or none.
    pub fn pages(self: &Arc<Self>, bytes: u64) -> Option<Vec<SparePage>> {
        let count = (bytes / self.page_bytes).max(1);
        if self.lent_pages.load(Relaxed) + count > self.most_pages.load(Relaxed) {
            return None;
        }
        (0..count).map(|_| self.page()).collect()
    }

    pub fn page_bytes(&self) -> u64 {
        self.page_bytes
    }

    #[cfg(test)]
    pub fn lent_bytes(&self) -> u64 {
        self.lent_pages.load(Relaxed) * self.page_bytes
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
        self.spare.lent_pages.fetch_sub(1, Relaxed);
    }
}
