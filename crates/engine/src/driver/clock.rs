//! The driver's clock, which runs on while the laptop is suspended. `Instant` does not, so a driver
//! that relied on it would wake to think that no time had passed, and that it still led its job.

use std::sync::Arc;
use std::time::Duration;

use super::{Client, Environment};

/// Tells Unix time, but never jumps when the time of day is set.
#[derive(Clone)]
pub(super) struct Clock {
    environment: Arc<dyn Environment>,
    /// The Unix time at which the machine's uptime was zero.
    boot: Duration,
}

impl Clock {
    pub fn new(client: &Client) -> Self {
        let environment = client.environment.clone();
        let now = Duration::from_secs_f64(client.unix_time());
        Self {
            boot: now.saturating_sub(environment.uptime()),
            environment,
        }
    }

    pub fn now(&self) -> Duration {
        self.boot + self.environment.uptime()
    }
}
