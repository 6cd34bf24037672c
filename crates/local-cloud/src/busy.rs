//! A part of the store that can be overloaded, and refuses nothing.

use std::{sync::Mutex, time::Duration};

use tokio::time::Instant;
use twox_hash::XxHash3_64;

use crate::options::StoreFaults;

/// A request is as much work as an upload of this size. Assumed.
const REQUEST_BYTES: u64 = 64 << 10;

/// The server that `--busy-names` share. It takes requests in turn, even those whose clients have left.
#[derive(Debug, Default)]
pub struct BusyServer {
    clear_at: Mutex<Option<Instant>>,
}

impl BusyServer {
    /// Queues a request for `key` with a body of `bytes`, and returns how long it waits.
    pub fn queue(&self, faults: &StoreFaults, key: &str, bytes: u64) -> Duration {
        let is_busy = faults.busy_names > 0.0
            && key.contains(&faults.fault_keys)
            && XxHash3_64::oneshot(key.as_bytes()) as f64 <= faults.busy_names * u64::MAX as f64;
        if !is_busy {
            return Duration::ZERO;
        }
        let work = Duration::from_secs_f64((REQUEST_BYTES + bytes) as f64 / faults.busy_rate);
        let now = Instant::now();
        let mut clear_at = self.clear_at.lock().unwrap();
        let turn = clear_at.map_or(now, |at| at.max(now));
        *clear_at.insert(turn + work) - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::options::from_arguments;

    #[test]
    fn busy_names_wait_for_each_other_and_the_rest_do_not() {
        let options = "--busy-names 100% --busy-rate 1MB --fault-keys part-";
        let faults = from_arguments(options.split(' ')).unwrap();
        let server = BusyServer::default();
        let minutes = |key| server.queue(&faults, key, 70_000_000).as_secs() / 60;
        assert_eq!(["part-1", "run-1", "part-2"].map(minutes), [1, 0, 2]);
    }
}
