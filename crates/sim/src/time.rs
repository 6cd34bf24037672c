//! Virtual time, and the links and processors that take it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A message of up to this size passes ahead of bulk data, as a single packet does. As on the
/// stand-in.
const PACKET_BYTES: u64 = 2 << 10;
/// How long one transfer holds a link before others get a turn.
const TURN: Duration = Duration::from_secs(1);

/// Runs `main`, and the tasks that it spawns, on a clock that advances only when all of them wait.
pub fn run<T>(main: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .expect("a runtime with no I/O starts");
    // Entered, so that the driver's own tasks can start workers, whose futures are not `Send`.
    let workers = tokio::task::LocalSet::new();
    let _entered = workers.enter();
    workers.block_on(&runtime, main)
}

/// Waits for `time`, to the nearest millisecond. Tokio's timers round up, which would make every
/// wait a little longer.
pub async fn sleep(time: Duration) {
    let millis = (time.as_micros() as u64 + 500) / 1000;
    if millis > 0 {
        tokio::time::sleep(Duration::from_millis(millis)).await;
    }
}

/// Runs `work` for at most `time`.
pub async fn within<T>(time: Duration, work: impl Future<Output = T>) -> Option<T> {
    tokio::time::timeout(time, work).await.ok()
}

/// Something that serves one request after another: a processor, or one direction of a link.
pub struct Queue {
    clear_at: Mutex<Instant>,
}

impl Queue {
    pub fn new() -> Self {
        Self {
            clear_at: Mutex::new(Instant::now()),
        }
    }

    /// Queues `work`, and returns the time until it is done.
    pub fn book(&self, work: Duration) -> Duration {
        let now = Instant::now();
        let mut clear_at = self.clear_at.lock();
        *clear_at = now.max(*clear_at) + work;
        *clear_at - now
    }
}

/// One direction of a network link.
pub struct Link {
    bytes_per_s: f64,
    /// The most that one connection carries.
    stream_bytes_per_s: f64,
    all: Queue,
    packets: Queue,
}

impl Link {
    pub fn new(bytes_per_s: f64, stream_bytes_per_s: f64) -> Self {
        Self {
            bytes_per_s,
            stream_bytes_per_s,
            all: Queue::new(),
            packets: Queue::new(),
        }
    }

    /// How long `bytes` take when nothing else passes.
    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s)
    }

    /// How many bytes pass in `time`, or a packet if that is more.
    pub fn bytes_in(&self, time: Duration) -> u64 {
        ((self.bytes_per_s * time.as_secs_f64()) as u64).max(PACKET_BYTES)
    }

    /// Queues `bytes`, and returns the time until they have passed.
    pub fn book(&self, bytes: u64) -> Duration {
        if bytes <= PACKET_BYTES {
            self.book_ahead(bytes)
        } else {
            self.book_streams(bytes, 1)
        }
    }

    /// Likewise, for bulk data that is spread over this many `streams`.
    pub fn book_streams(&self, bytes: u64, streams: usize) -> Duration {
        let alone_s = bytes as f64 / (self.stream_bytes_per_s * streams.max(1) as f64);
        (self.all.book(self.time_for(bytes))).max(Duration::from_secs_f64(alone_s))
    }

    /// Likewise, but ahead of bulk data.
    pub fn book_ahead(&self, bytes: u64) -> Duration {
        let work = self.time_for(bytes);
        self.all.book(work);
        self.packets.book(work)
    }

    /// Waits until `bytes` have passed on a connection that takes its share of the link at once.
    pub async fn pass_ahead(&self, bytes: u64) {
        sleep(self.book_ahead(bytes)).await;
    }

    /// Waits until `bytes` have passed, taking turns with other transfers.
    pub async fn pass(&self, mut bytes: u64) {
        let turn_bytes = self.bytes_in(TURN);
        while bytes > 0 {
            // The last turn takes the remainder, which could otherwise pass for a packet.
            let now = if bytes / 2 < turn_bytes {
                bytes
            } else {
                turn_bytes
            };
            sleep(self.book(now)).await;
            bytes -= now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfers_share_a_link_and_a_packet_passes_ahead() {
        let seconds = run(async {
            let link = Link::new(1e6, f64::INFINITY);
            let origin = Instant::now();
            let pass = async |bytes| {
                link.pass(bytes).await;
                origin.elapsed().as_secs()
            };
            tokio::join!(biased; pass(10_000_000), pass(2_000_000), pass(1000))
        });
        assert_eq!(seconds, (12, 4, 0));
    }
}
