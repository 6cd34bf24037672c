//! A worker's memory for cells, which limits how far its downloads run ahead of its uploads.

use std::sync::Arc;

use tokio::sync::Semaphore;

/// The free memory, with a permit for each byte.
pub struct Pool(Arc<Semaphore>);

/// Memory that goes back to its pool when this is dropped.
pub struct Held {
    pool: Arc<Semaphore>,
    bytes: u64,
}

impl Pool {
    pub fn new(bytes: u64) -> Self {
        Self(Arc::new(Semaphore::new(bytes as usize)))
    }

    /// How many shares there are.
    pub fn shares(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }

    /// Whether all of it is held.
    pub fn is_empty(&self) -> bool {
        self.0.available_permits() == 0
    }

    /// An empty share of the pool.
    pub fn hold(&self) -> Held {
        Held {
            pool: self.0.clone(),
            bytes: 0,
        }
    }
}

impl Held {
    /// Waits until some memory is free, takes up to `bytes` of it, and returns how much that was.
    pub async fn grow(&mut self, bytes: u64) -> u64 {
        let first = self.pool.acquire().await.expect("a pool is never closed");
        first.forget();
        let taken = 1 + self.pool.forget_permits(bytes as usize - 1) as u64;
        self.bytes += taken;
        taken
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Gives back all but `bytes`.
    pub fn shrink_to(&mut self, bytes: u64) {
        let freed = self.bytes.saturating_sub(bytes);
        self.bytes -= freed;
        self.pool.add_permits(freed as usize);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
