//! What holds one connection back: its client's link, the rate of a single stream, and its TCP
//! window.

use std::{sync::Arc, time::Duration};

use tokio::time::Instant;

use super::link::{Direction, Lane, Link};

/// The way between a client and the front, as one connection takes it.
pub struct Path {
    link: Arc<Link>,
    stream_rate: f64,
    /// Zero if windows do not matter.
    round_trip: Duration,
    /// The largest that the client has advertised. The current one also shrinks with every byte not
    /// yet read.
    window_bytes: Option<usize>,
    lanes: [Lane; 2],
}

impl Path {
    pub fn new(link: Arc<Link>, stream_rate: f64, round_trip: Duration) -> Self {
        Self {
            link,
            stream_rate,
            round_trip,
            window_bytes: None,
            lanes: [Lane::new(Instant::now()); 2],
        }
    }

    pub fn is_limited(&self) -> bool {
        self.link.is_limited() || self.stream_rate.is_finite() || self.heeds_windows()
    }

    pub fn heeds_windows(&self) -> bool {
        !self.round_trip.is_zero()
    }

    pub fn note_window(&mut self, bytes: Option<usize>) {
        self.window_bytes = self.window_bytes.max(bytes);
    }

    /// The bytes that the connection sends in one turn.
    pub fn quantum_bytes(&self) -> usize {
        self.link
            .quantum_bytes()
            .min(super::link::quantum_bytes(self.stream_rate))
    }

    /// Books `bytes`, and returns the time at which they have passed.
    pub fn book(&mut self, direction: Direction, bytes: usize, now: Instant) -> Instant {
        let mut rate = self.stream_rate;
        if let (Direction::ToClient, Some(window)) = (direction, self.window_bytes) {
            rate = rate.min(window as f64 / self.round_trip.as_secs_f64());
        }
        let alone =
            self.lanes[direction as usize].book(Duration::from_secs_f64(bytes as f64 / rate), now);
        alone.max(self.link.book(direction, bytes, now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Milliseconds for a megabyte on a rested path, which has saved up 20.
    fn wait_ms(link: f64, stream_rate: f64, window_bytes: usize, direction: Direction) -> u128 {
        let mut path = Path::new(
            Arc::new(Link::new(link, false)),
            stream_rate,
            Duration::from_millis(10),
        );
        path.note_window(Some(window_bytes));
        path.note_window(Some(1));
        let now = Instant::now() + Duration::from_secs(60);
        (path.book(direction, 1_000_000, now) - now).as_millis()
    }

    #[test]
    fn the_narrowest_of_link_stream_and_window_decides() {
        assert_eq!(wait_ms(1e6, 4e6, 40_000, Direction::ToClient), 980);
        assert_eq!(wait_ms(4e6, 2e6, 40_000, Direction::ToClient), 480);
        assert_eq!(wait_ms(4e6, 4e6, 5_000, Direction::ToClient), 1980);
        assert_eq!(wait_ms(4e6, 4e6, 5_000, Direction::FromClient), 230);
    }
}
