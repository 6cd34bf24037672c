//! A congestion window over one client's reads.
//!
//! Reads take turns, oldest first. Each refusal lowers by one the number that may be under way at
//! once, and each read that is served raises it by a half, so it is steady when a third are
//! refused. A read keeps its turn while it backs off, so a client whose reads are all refused makes
//! only a few tries a second.

use std::collections::BTreeMap;
use std::sync::Mutex;

use tokio::sync::oneshot;

use super::lock;
use crate::READS_AT_ONCE;

/// Until the first refusal the window doubles each round trip.
const FIRST: f64 = 16.0;
/// The most reads that start together: a tenth of the burst that a rested bucket serves.
const WIDEST: usize = 128;
/// Refusals need not come from load, and then slowing down does not end them. This lets a client
/// make over 20 reads a second when half are refused at random. To hold back many clients at once
/// is the scheduler's job.
const SMALLEST: f64 = 4.0;

#[derive(Debug)]
pub(super) struct Window(Mutex<State>);

#[derive(Debug)]
struct State {
    size: f64,
    floor: f64,
    /// The size before the store began to refuse reads, until the window has grown back to it.
    before_refusals: Option<f64>,
    in_flight: usize,
    /// By the number of the request, so that one that is tried again keeps its place.
    queue: BTreeMap<u64, oneshot::Sender<()>>,
}

/// One request's place in the queue or in the window.
pub(super) struct Turn<'a> {
    window: &'a Window,
    request: u64,
    has_entered: bool,
}

impl Window {
    pub fn new() -> Self {
        Self(Mutex::new(State {
            size: FIRST,
            floor: SMALLEST,
            before_refusals: None,
            in_flight: 0,
            queue: BTreeMap::new(),
        }))
    }

    pub fn set_floor(&self, reads: usize) {
        let mut state = lock(&self.0);
        state.floor = reads.max(1) as f64;
        state.size = state.size.max(state.floor);
    }

    /// Lets `reads` start at once, unless the store has refused some.
    pub fn widen(&self, reads: usize) {
        let mut state = lock(&self.0);
        if state.before_refusals.is_none() {
            state.size = state.size.max(reads.min(WIDEST) as f64);
        }
    }

    pub fn floor(&self) -> usize {
        lock(&self.0).floor as usize
    }

    /// Whether refusals have made it smaller than it would be.
    pub fn is_reduced(&self) -> bool {
        lock(&self.0).before_refusals.is_some()
    }

    /// The store answered a read.
    pub fn served(&self) {
        let mut state = lock(&self.0);
        let growth = if state.before_refusals.is_some() {
            0.5
        } else {
            1.0
        };
        let ceiling = state.floor.max(READS_AT_ONCE as f64);
        let size = (state.size + growth).min(ceiling);
        state.size = size;
        state.before_refusals.take_if(|before| size >= *before);
    }

    /// The store said to slow down.
    pub fn refused(&self) {
        let mut state = lock(&self.0);
        let size = state.size;
        state.before_refusals.get_or_insert(size);
        state.size = (size - 1.0).max(state.floor);
    }

    /// The turn of `request`, which takes no room until it is waited for.
    pub fn turn(&self, request: u64) -> Turn<'_> {
        Turn {
            window: self,
            request,
            has_entered: false,
        }
    }
}

impl Turn<'_> {
    /// Waits until the request may make a try. One that has tried before waits only if the window
    /// has shrunk.
    pub async fn wait(&mut self) {
        let admitted = {
            let mut state = lock(&self.window.0);
            if std::mem::replace(&mut self.has_entered, true) {
                state.leave(self.request);
            }
            if state.has_room() && state.queue.is_empty() {
                state.in_flight += 1;
                return;
            }
            let (admit, admitted) = oneshot::channel();
            state.queue.insert(self.request, admit);
            state.admit();
            admitted
        };
        // The sender is dropped unused only with this turn.
        let _ = admitted.await;
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if self.has_entered {
            let mut state = lock(&self.window.0);
            state.leave(self.request);
            state.admit();
        }
    }
}

impl State {
    fn has_room(&self) -> bool {
        self.in_flight < self.size as usize
    }

    fn leave(&mut self, request: u64) {
        if self.queue.remove(&request).is_none() {
            self.in_flight -= 1;
        }
    }

    fn admit(&mut self) {
        while self.has_room()
            && let Some((_, next)) = self.queue.pop_first()
        {
            self.in_flight += 1;
            // If it has stopped waiting, its turn is about to be dropped.
            let _ = next.send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// As many turns as there is room for.
    fn fill(window: &Window) -> Vec<Turn<'_>> {
        let enter = |request| {
            let mut turn = window.turn(request);
            turn.wait().now_or_never().map(|()| turn)
        };
        (0..100).map_while(enter).collect()
    }

    #[test]
    fn it_doubles_each_round_until_a_refusal_and_then_falls_by_those_refused() {
        let window = Window::new();
        for size in [16, 32, 64, 64] {
            assert_eq!(fill(&window).len(), size);
            (0..size).for_each(|_| window.served());
        }
        for size in [34, 4, 4] {
            (0..30).for_each(|_| window.refused());
            assert_eq!(fill(&window).len(), size);
        }
        (0..119).for_each(|_| window.served());
        assert!(window.is_reduced());
        window.served();
        assert!(!window.is_reduced());
    }

    #[test]
    fn a_second_try_waits_for_a_window_that_has_shrunk_but_goes_before_newer_reads() {
        let window = Window::new();
        let mut turns = fill(&window);
        let mut newer = window.turn(99);
        let mut newer = newer.wait().boxed();
        assert!((&mut newer).now_or_never().is_none());

        window.refused();
        let mut refused = turns.pop().unwrap();
        let mut again = refused.wait().boxed();
        assert!((&mut again).now_or_never().is_none());
        turns.pop();
        assert!(newer.now_or_never().is_none());
        assert!(again.now_or_never().is_some());
    }
}
