//! A network link of limited rate, shared fairly by a client's connections.
//!
//! Each direction keeps a clock: the time at which everything booked so far will have passed. A
//! connection books one quantum and waits for it before it books the next, so busy connections take
//! turns.

use std::{sync::Mutex, time::Duration};

use tokio::time::Instant;

/// How far an idle link's clock may lag. It absorbs late timers, and is the largest burst.
const BURST: Duration = Duration::from_millis(20);
const QUANTUM_SECONDS: f64 = 0.002;
const MIN_QUANTUM_BYTES: usize = 4 << 10;
const MAX_QUANTUM_BYTES: usize = 256 << 10;
/// Requests and replies this small pass ahead of bulk data, as single packets do on a real link.
const SMALL_BYTES: usize = 2 << 10;

#[derive(Clone, Copy)]
pub enum Direction {
    ToClient,
    FromClient,
}

pub struct Link {
    bytes_per_second: f64,
    shared: bool,
    state: Mutex<State>,
}

struct State {
    slowdown: f64,
    all: [Lane; 2],
    small: [Lane; 2],
}

/// The time at which everything booked so far will have passed.
#[derive(Clone, Copy)]
pub struct Lane(Instant);

impl Lane {
    pub fn new(now: Instant) -> Self {
        Self(now)
    }

    pub fn book(&mut self, cost: Duration, now: Instant) -> Instant {
        self.0 = self.0.max(now - BURST) + cost;
        self.0
    }
}

/// The bytes that a connection moves in one turn on a link of this rate.
pub fn quantum_bytes(bytes_per_second: f64) -> usize {
    ((bytes_per_second * QUANTUM_SECONDS) as usize).clamp(MIN_QUANTUM_BYTES, MAX_QUANTUM_BYTES)
}

impl Link {
    /// With `shared`, both directions draw on the one rate.
    pub fn new(bytes_per_second: f64, shared: bool) -> Self {
        let lanes = [Lane::new(Instant::now()); 2];
        let state = State {
            slowdown: 1.0,
            all: lanes,
            small: lanes,
        };
        Self {
            bytes_per_second,
            shared,
            state: Mutex::new(state),
        }
    }

    pub fn is_limited(&self) -> bool {
        self.bytes_per_second.is_finite()
    }

    pub fn quantum_bytes(&self) -> usize {
        quantum_bytes(self.bytes_per_second)
    }

    pub fn set_slowdown(&self, factor: f64) {
        self.state.lock().unwrap().slowdown = factor;
    }

    /// Books `bytes`, and returns the time at which they have passed.
    pub fn book(&self, direction: Direction, bytes: usize, now: Instant) -> Instant {
        let mut state = self.state.lock().unwrap();
        let cost = Duration::from_secs_f64(bytes as f64 * state.slowdown / self.bytes_per_second);
        let lane = if self.shared { 0 } else { direction as usize };
        let passed = state.all[lane].book(cost, now);
        if bytes > SMALL_BYTES {
            passed
        } else {
            state.small[lane].book(cost, now)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Direction::*, *};

    const MB: usize = 1_000_000;

    /// Milliseconds until each booking has passed, on a rested link of 1 MB a second.
    fn waits_ms<const N: usize>(
        shared: bool,
        slowdown: f64,
        bookings: [(Direction, usize); N],
    ) -> [u128; N] {
        let link = Link::new(MB as f64, shared);
        link.set_slowdown(slowdown);
        let now = Instant::now() + Duration::from_secs(60);
        bookings.map(|(direction, bytes)| {
            link.book(direction, bytes, now)
                .duration_since(now)
                .as_millis()
        })
    }

    #[test]
    fn directions_are_separate_unless_shared() {
        let bookings = [(ToClient, MB), (FromClient, MB), (ToClient, MB)];
        assert_eq!(waits_ms(false, 1.0, bookings), [980, 980, 1980]);
        assert_eq!(waits_ms(true, 1.0, bookings), [980, 1980, 2980]);
        assert_eq!(waits_ms(false, 5.0, bookings), [4980, 4980, 9980]);
    }

    #[test]
    fn a_small_message_passes_ahead_but_is_paid_for() {
        assert_eq!(
            waits_ms(
                false,
                1.0,
                [(ToClient, MB), (ToClient, 2000), (ToClient, MB)]
            ),
            [980, 0, 1982]
        );
    }
}
