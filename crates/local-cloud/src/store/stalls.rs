//! Notices a disk that has stopped answering, so that it can be treated as one that has failed.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use super::disk::on_disk;

/// Far longer than a busy disk takes for one call, besides the time to flush what is ahead of it.
pub const LONGEST_CALL: Duration = Duration::from_secs(15);
const SLOWEST_BYTES_PER_SECOND: u64 = 10 << 20;
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// Half of the runtime's threads for blocking work. A disk that hangs keeps all that it is given, and a
/// leader needs some for its updates.
const MOST_THREADS: usize = 256;

/// The calls to one disk that are under way.
pub struct Stalls {
    /// When each is overdue, and its number.
    under_way: Mutex<BTreeSet<(Instant, u64)>>,
    count: AtomicU64,
    flushing_bytes: AtomicU64,
    threads: Arc<Semaphore>,
}

impl Default for Stalls {
    fn default() -> Self {
        Self {
            under_way: Mutex::default(),
            count: 0.into(),
            flushing_bytes: 0.into(),
            threads: Semaphore::new(MOST_THREADS).into(),
        }
    }
}

impl Stalls {
    /// Makes one short call to the disk, on this thread.
    pub fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        self.time_flush(0, call)
    }

    /// The same, for a call that waits until so many bytes are on the disk.
    pub fn time_flush<T>(&self, bytes: u64, call: impl FnOnce() -> T) -> T {
        let backlog = self.flushing_bytes.fetch_add(bytes, Relaxed) + bytes;
        let limit = LONGEST_CALL + Duration::from_secs(backlog / SLOWEST_BYTES_PER_SECOND);
        let key = (Instant::now() + limit, self.count.fetch_add(1, Relaxed));
        self.under_way.lock().unwrap().insert(key);
        let outcome = call();
        self.under_way.lock().unwrap().remove(&key);
        self.flushing_bytes.fetch_sub(bytes, Relaxed);
        outcome
    }

    /// Fails for as long as a call is overdue.
    pub fn check(&self) -> io::Result<()> {
        match self.under_way.lock().unwrap().first() {
            Some((due, _)) if Instant::now() >= *due => Err(io::ErrorKind::TimedOut.into()),
            _ => Ok(()),
        }
    }

    /// Runs `work` on another thread, and gives it up once any call is overdue.
    pub async fn guard<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.check()?;
        let stalls = self.clone();
        let mut work = std::pin::pin!(async {
            let thread = self.threads.clone().acquire_owned().await;
            on_disk(move || {
                let _thread = thread;
                work(&stalls)
            })
            .await
        });
        loop {
            tokio::select! {
                biased;
                outcome = &mut work => return outcome,
                () = sleep(LOOK_PERIOD) => self.check()?,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{future::join_all, poll};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn calls_that_hang_leave_threads_for_other_work() {
        let (stalls, gate) = (
            Arc::<Stalls>::default(),
            Arc::new(tokio::sync::RwLock::new(())),
        );
        let closed = gate.write().await;
        let call = |_| {
            let gate = gate.clone();
            tokio::task::unconstrained(stalls.guard(move |_| {
                drop(gate.blocking_read());
                Ok(())
            }))
        };
        let mut calls = Vec::from_iter((0..1000).map(call).map(Box::pin));
        for call in &mut calls {
            assert!(poll!(call).is_pending());
        }
        let other = timeout(Duration::from_secs(60), on_disk(|| Ok(()))).await;
        drop(closed);
        assert!(other.is_ok());
        assert!(join_all(calls).await.iter().all(Result::is_ok));
    }

    #[test]
    fn a_call_has_time_for_the_bytes_that_are_being_flushed_and_no_more() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        let _context = runtime.enter();
        let stalls = Stalls::default();
        let is_overdue_after = |seconds| {
            runtime.block_on(tokio::time::advance(Duration::from_secs(seconds)));
            stalls.check().is_err()
        };
        stalls.time_flush(1000 << 20, || {
            assert!(!stalls.time(|| is_overdue_after(114)));
            assert!(is_overdue_after(1));
        });
        stalls.time(|| assert!(!is_overdue_after(14) && is_overdue_after(1)));
    }
}
