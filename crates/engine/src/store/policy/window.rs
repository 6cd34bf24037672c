//! A congestion window over one client's reads.
//!
//! Reads take turns, oldest first. Each refusal lowers the number that may wait for an answer at once, and each read
//! that is served raises it by half as much, so it is steady when about a third are refused. Below one, the window
//! becomes a pause between reads, so that thousands of clients together can still ask for little more than is served.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::lock;

/// How many of a client's reads wait for their first byte at once. More would only queue, and take descriptors.
pub const READS_AT_ONCE: usize = 64;
/// The window's floor, at which a client tries about once in a second and a half.
const SMALLEST: f64 = 1.0 / 32.0;
/// A window of 1/n spreads one read over n of these. It is about the time that S3 takes to answer.
const ROUND_TRIP: Duration = Duration::from_millis(50);
/// Until the first refusal it doubles each round trip, so this start costs a large merge one round trip.
const FIRST: f64 = 16.0;

#[derive(Debug)]
pub(super) struct Window(Mutex<State>);

#[derive(Debug)]
struct State {
    size: f64,
    floor: f64,
    in_flight: usize,
    /// By the number of the request, so that one that is tried again keeps its place.
    queue: BTreeMap<u64, oneshot::Sender<()>>,
    /// The size before the store began to refuse reads, until the window has grown back to it.
    before_refusals: Option<f64>,
    next_start: Instant,
}

/// A place in the queue, and then in the window.
pub(super) struct Turn<'a> {
    window: &'a Window,
    request: u64,
}

impl Window {
    pub fn new() -> Self {
        Self(Mutex::new(State {
            size: FIRST,
            floor: SMALLEST,
            in_flight: 0,
            queue: BTreeMap::new(),
            before_refusals: None,
            next_start: Instant::now(),
        }))
    }

    pub fn set_floor(&self, reads: usize) {
        let mut state = lock(&self.0);
        state.floor = (reads as f64).clamp(SMALLEST, READS_AT_ONCE as f64);
        state.size = state.size.max(state.floor);
    }

    /// Whether refusals have made it smaller than it would be.
    pub fn is_reduced(&self) -> bool {
        lock(&self.0).before_refusals.is_some()
    }

    /// Waits until `request` may make a try.
    pub async fn turn(&self, request: u64) -> Turn<'_> {
        let turn = Turn {
            window: self,
            request,
        };
        let queued = lock(&self.0).enter(request);
        if let Some(admitted) = queued {
            // The sender is dropped unused only with `turn`.
            let _ = admitted.await;
        }
        let start = lock(&self.0).next_start;
        if start > Instant::now() {
            sleep_until(start).await;
        }
        turn
    }
}

impl Turn<'_> {
    /// The store answered. `jitter` is near 1, and keeps clients from falling into step.
    pub fn served(self, jitter: f64) {
        let mut state = lock(&self.window.0);
        let growth = match state.before_refusals {
            Some(_) => state.size.min(1.0) / 2.0,
            None => 1.0,
        };
        let size = (state.size + growth).min(READS_AT_ONCE as f64);
        state.size = size;
        state.before_refusals.take_if(|before| size >= *before);
        state.pace(jitter);
    }

    /// The store said to slow down.
    pub fn refused(self, jitter: f64) {
        let mut state = lock(&self.window.0);
        let size = state.size;
        state.before_refusals.get_or_insert(size);
        state.size = (size - (size / 2.0).min(1.0)).max(state.floor);
        tracing::trace!(window = state.size, "the store refused a read");
        state.pace(jitter);
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = lock(&self.window.0);
        if state.queue.remove(&self.request).is_none() {
            state.in_flight -= 1;
        }
        while state.has_room()
            && let Some((_, next)) = state.queue.pop_first()
        {
            state.in_flight += 1;
            // If it has stopped waiting, its own turn is about to be dropped.
            let _ = next.send(());
        }
    }
}

impl State {
    fn has_room(&self) -> bool {
        self.in_flight < (self.size as usize).max(1)
    }

    /// Admits `request` at once, or returns the signal that it must wait for.
    fn enter(&mut self, request: u64) -> Option<oneshot::Receiver<()>> {
        if self.has_room() && self.queue.is_empty() {
            self.in_flight += 1;
            return None;
        }
        let (admit, admitted) = oneshot::channel();
        self.queue.insert(request, admit);
        Some(admitted)
    }

    fn pace(&mut self, jitter: f64) {
        let idle_round_trips = (1.0 / self.size - 1.0).max(0.0);
        self.next_start = Instant::now() + ROUND_TRIP.mul_f64(idle_round_trips * jitter);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_doubles_each_round_until_a_refusal_and_then_falls_by_those_refused() {
        let window = Window::new();
        let admit = || -> Vec<_> {
            (0..100)
                .filter_map(|request| window.turn(request).now_or_never())
                .collect()
        };
        for size in [16, 32, 64, 64] {
            let turns = admit();
            assert_eq!(turns.len(), size);
            turns.into_iter().for_each(|turn| turn.served(1.0));
        }
        admit()
            .into_iter()
            .take(60)
            .for_each(|turn| turn.refused(1.0));
        assert_eq!(admit().len(), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn it_slows_to_a_floor_and_recovers_in_seconds() {
        let window = Window::new();
        for request in 0..30 {
            window.turn(request).await.refused(1.0);
        }
        let started = Instant::now();
        window.turn(0).await.served(1.0);
        assert_eq!(started.elapsed().as_millis(), 1550);
        while window.is_reduced() {
            window.turn(0).await.served(1.0);
        }
        assert!(started.elapsed() < Duration::from_secs(5));
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_request_goes_first() {
        let window = Window::new();
        let mut full = join_all((10..26).map(|request| window.turn(request))).await;
        let mut young = window.turn(99).boxed();
        let mut old = window.turn(1).boxed();
        assert!((&mut young).now_or_never().is_none() && (&mut old).now_or_never().is_none());
        full.pop();
        assert!((&mut young).now_or_never().is_none());
        assert!(old.now_or_never().is_some());
    }
}
