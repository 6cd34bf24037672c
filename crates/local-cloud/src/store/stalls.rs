//! Notices a disk that has stopped answering, so that it can be treated as one that has failed.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::time::{Instant, sleep};

use super::disk::on_disk;

/// Far longer than a busy disk takes for one call.
const LONGEST_CALL: Duration = Duration::from_secs(15);
const LOOK_PERIOD: Duration = Duration::from_secs(1);

/// The calls to one disk that are under way.
#[derive(Default)]
pub struct Stalls {
    /// When each began, in that order.
    under_way: Mutex<BTreeMap<u64, Instant>>,
    count: AtomicU64,
}

impl Stalls {
    /// Makes one short call to the disk, on this thread.
    pub fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        let number = self.count.fetch_add(1, Relaxed);
        self.under_way
            .lock()
            .unwrap()
            .insert(number, Instant::now());
        let outcome = call();
        self.under_way.lock().unwrap().remove(&number);
        outcome
    }

    /// Fails for as long as a call is overdue.
    pub fn check(&self) -> io::Result<()> {
        match self.under_way.lock().unwrap().first_key_value() {
            Some((_, began)) if began.elapsed() >= LONGEST_CALL => {
                Err(io::ErrorKind::TimedOut.into())
            }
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
        let mut work = std::pin::pin!(on_disk(move || work(&stalls)));
        loop {
            tokio::select! {
                biased;
                outcome = &mut work => return outcome,
                () = sleep(LOOK_PERIOD) => self.check()?,
            }
        }
    }
}
