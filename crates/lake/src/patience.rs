//! How long a step that keeps failing is tried again.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use skysort_engine::{Error, Result};
use tokio::time::{Instant, sleep};

pub struct Patience {
    limit: Duration,
    pauses: ExponentialBackoff,
    /// The first failure since anything last moved.
    since: Option<Instant>,
}

impl Patience {
    pub fn new(limit: Duration) -> Self {
        let pauses = ExponentialBuilder::new()
            .with_min_delay(Duration::from_millis(20))
            .with_max_delay(Duration::from_secs(2))
            .with_total_delay(Some(limit))
            .without_max_times()
            .with_jitter();
        Self {
            limit,
            pauses: pauses.build(),
            since: None,
        }
    }

    /// Waits for the next try, or gives the last one's `error` if there is to be none.
    pub async fn after(&mut self, error: Error) -> Result<()> {
        let has_time = self.since.get_or_insert_with(Instant::now).elapsed() < self.limit;
        sleep(self.pauses.next().filter(|_| has_time).ok_or(error)?).await;
        Ok(())
    }

    /// Forgets the time of the tries so far, since they have only lost to other writers. Their pauses still count.
    pub fn see_progress(&mut self) {
        self.since = None;
    }
}
