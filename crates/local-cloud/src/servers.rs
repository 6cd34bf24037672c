//! Parts of the store that can be overloaded, and refuse nothing. The simulator uses them too.
//!
//! Under `--servers`, every object lies on one [`Server`], whose transfers share its rate equally. The server of
//! `--busy-names` differs in that it takes whole requests in turn, so that a small one waits behind all the others.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use twox_hash::XxHash3_64;

use crate::options::StoreFaults;

/// A request for a busy name is as much work as an upload of this size. Assumed.
const REQUEST_BYTES: u64 = 64 << 10;
/// Any request is this much work for the median server. Assumed.
const REQUEST_TIME: Duration = Duration::from_micros(250);
/// A transfer that is near its end looks at its share this often, since that grows when others end.
const LOOK: Duration = Duration::from_millis(50);
/// Timers are no finer than this.
const TICK: Duration = Duration::from_millis(1);

/// The servers of one store.
#[derive(Debug)]
pub struct Servers {
    seed: u64,
    /// When the server of the busy names will have done all that it has been given.
    busy_until: Mutex<Option<Instant>>,
    loads: Mutex<Vec<Arc<Mutex<Load>>>>,
}

/// One of the `--servers`.
#[derive(Clone, Debug)]
pub struct Server {
    bytes_per_s: f64,
    load: Arc<Mutex<Load>>,
}

/// A server's transfers. All get the same rate, so one count of bytes tells how far each is.
#[derive(Debug)]
struct Load {
    /// What a transfer would have got by `at`, had it been under way from the start.
    served_bytes: f64,
    at: Instant,
    /// The `served_bytes` at which each transfer ends, and its number.
    ends: BTreeSet<(u64, u64)>,
    started: u64,
}

/// Bytes on their way to or from a server. Dropping this ends the transfer.
#[derive(Debug)]
pub struct Transfer {
    server: Server,
    bytes: u64,
    end: (u64, u64),
    outlives_client: bool,
}

impl Servers {
    /// The `seed` decides which objects lie on which server.
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            busy_until: Mutex::default(),
            loads: Mutex::default(),
        }
    }

    /// The server that has `key`, if there are `--servers`.
    ///
    /// Speeds are the quantiles of a log-logistic distribution, so every seed has the same ones.
    pub fn of(&self, faults: &StoreFaults, key: &str) -> Option<Server> {
        if faults.servers == 0 || !key.contains(&faults.fault_keys) {
            return None;
        }
        let hash = XxHash3_64::oneshot_with_seed(self.seed, key.as_bytes());
        let (number, count) = (hash % u64::from(faults.servers), f64::from(faults.servers));
        let log_odds = |rank: f64| ((rank + 0.5) / (count - rank - 0.5)).ln();
        let slowness = log_odds(number as f64) / log_odds(0.0).min(-f64::EPSILON);
        let mut loads = self.loads.lock().unwrap();
        while loads.len() <= number as usize {
            loads.push(Arc::new(Mutex::new(Load::new())));
        }
        Some(Server {
            bytes_per_s: faults.server_rate * faults.slowest_server.powf(slowness),
            load: loads[number as usize].clone(),
        })
    }

    /// Queues a request for `key` whose body of `bytes` has arrived, and returns how long it waits.
    pub fn queue(&self, faults: &StoreFaults, key: &str, bytes: u64) -> Duration {
        let bytes_of_work = (faults.server_rate * REQUEST_TIME.as_secs_f64()) as u64;
        let shared = (self.of(faults, key)).map(|it| it.job(bytes_of_work).time_left());
        shared.unwrap_or_default() + self.queue_if_busy(faults, key, bytes)
    }

    /// The server of the busy names does even the requests whose clients have left.
    fn queue_if_busy(&self, faults: &StoreFaults, key: &str, bytes: u64) -> Duration {
        let is_busy = faults.busy_names > 0.0
            && key.contains(&faults.fault_keys)
            && XxHash3_64::oneshot(key.as_bytes()) as f64 <= faults.busy_names * u64::MAX as f64;
        if !is_busy {
            return Duration::ZERO;
        }
        let work = Duration::from_secs_f64((REQUEST_BYTES + bytes) as f64 / faults.busy_rate);
        let now = Instant::now();
        let mut busy_until = self.busy_until.lock().unwrap();
        let turn = busy_until.map_or(now, |at| at.max(now));
        *busy_until.insert(turn + work) - now
    }
}

impl Server {
    /// Starts to move `bytes`.
    pub fn transfer(&self, bytes: u64) -> Transfer {
        let end = self.with_load(|load| {
            load.started += 1;
            let end = (load.served_bytes.ceil() as u64 + bytes, load.started);
            load.ends.insert(end);
            end
        });
        Transfer {
            server: self.clone(),
            bytes,
            end,
            outlives_client: false,
        }
    }

    /// Starts work on `bytes` that goes on even if nobody waits for it.
    pub fn job(&self, bytes: u64) -> Transfer {
        let mut transfer = self.transfer(bytes);
        transfer.outlives_client = true;
        transfer
    }

    /// How many bytes a new transfer would move in `time`, if no other began or ended.
    pub fn bytes_in(&self, time: Duration) -> u64 {
        let others = self.with_load(|load| load.ends.len());
        (self.bytes_per_s * time.as_secs_f64() / (others + 1) as f64).ceil() as u64
    }

    fn with_load<T>(&self, action: impl FnOnce(&mut Load) -> T) -> T {
        let mut load = self.load.lock().unwrap();
        load.advance(self.bytes_per_s);
        action(&mut load)
    }
}

impl Load {
    fn new() -> Self {
        Self {
            served_bytes: 0.0,
            at: Instant::now(),
            ends: BTreeSet::new(),
            started: 0,
        }
    }

    /// Shares out the bytes that the server has moved since `at`.
    fn advance(&mut self, bytes_per_s: f64) {
        let now = Instant::now();
        let mut moved = (now - std::mem::replace(&mut self.at, now)).as_secs_f64() * bytes_per_s;
        while let Some(&(end, _)) = self.ends.first() {
            let count = self.ends.len() as f64;
            let needed = (end as f64 - self.served_bytes) * count;
            if needed > moved {
                self.served_bytes += moved / count;
                return;
            }
            moved -= needed;
            self.served_bytes = end as f64;
            self.ends.pop_first();
        }
    }
}

impl Transfer {
    /// How far it is, from 0 to 1.
    pub fn share_done(&self) -> f64 {
        let left = (self.server).with_load(|load| self.end.0 as f64 - load.served_bytes);
        1.0 - (left / self.bytes.max(1) as f64).clamp(0.0, 1.0)
    }

    /// Waits for its end.
    pub async fn finish(&self) {
        while let Some(wait) = self.next_look() {
            sleep(wait).await;
        }
    }

    /// How long to wait before asking again, unless it has ended.
    pub fn next_look(&self) -> Option<Duration> {
        let left = self.time_left();
        (left >= TICK).then(|| left.min(LOOK.max(left / 8)))
    }

    /// The time to its end, if no other transfer begins or ends.
    fn time_left(&self) -> Duration {
        let all_bytes = (self.server).with_load(|load| {
            (self.end.0 as f64 - load.served_bytes).max(0.0) * load.ends.len() as f64
        });
        Duration::from_secs_f64(all_bytes / self.server.bytes_per_s)
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        if !self.outlives_client {
            self.server.with_load(|load| load.ends.remove(&self.end));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::options::from_arguments;

    fn faults(options: &str) -> StoreFaults {
        from_arguments(options.split(' ')).unwrap()
    }

    #[test]
    fn busy_names_wait_for_each_other_and_the_rest_do_not() {
        let faults = faults("--busy-names 100% --busy-rate 1MB --fault-keys part-");
        let servers = Servers::new(0);
        let minutes = |key| servers.queue(&faults, key, 70_000_000).as_secs() / 60;
        assert_eq!(["part-1", "run-1", "part-2"].map(minutes), [1, 0, 2]);
    }

    #[test]
    fn speeds_lie_around_the_median_and_a_few_are_far_lower() {
        let faults = faults("--servers 101 --server-rate 100MB --slowest-server 10%");
        let servers = Servers::new(0);
        let rate = |key: u32| servers.of(&faults, &key.to_string()).unwrap().bytes_per_s;
        let rates = BTreeSet::from_iter((0..5000).map(|key| rate(key).round() as u64));
        let rates = Vec::from_iter(rates.iter().map(|it| it / 1_000_000));
        assert_eq!([0, 10, 50].map(|it| rates[it]), [10, 39, 100]);
    }

    #[tokio::test(start_paused = true)]
    async fn transfers_share_their_server_and_only_a_job_outlives_its_client() {
        let faults = faults("--servers 1 --server-rate 1MB");
        let server = Servers::new(0).of(&faults, "key").unwrap();
        let origin = Instant::now();
        drop((server.transfer(9_000_000), server.job(1_000_000)));
        let seconds = async |bytes| {
            server.transfer(bytes).finish().await;
            origin.elapsed().as_secs_f64().round()
        };
        let took = tokio::join!(seconds(10_000_000), seconds(2_000_000), seconds(1000));
        assert_eq!(took, (13.0, 5.0, 0.0));
    }
}
