//! When a merge reads one source over several connections.
//!
//! A merge that draws on many sources at once has many connections. One that draws on a single
//! source, because the input was in order or a key is common, has one, and that may be slower than
//! the link. It can then fetch the next stripes of that source side by side. Each stripe costs a
//! request, so it goes on only if a trial shows a gain.

use std::time::Duration;

/// How many stripes are fetched at once. Connections that carry a third of the link each then fill
/// it.
pub const LANES: u32 = 3;
/// A stripe takes 0.7 s on such a connection, so its wait for a first byte hardly counts.
const LARGEST_STRIPE_BYTES: u64 = 16 << 20;
/// A smaller stripe is not worth a request.
const SMALLEST_STRIPE_BYTES: u64 = 1 << 20;
/// Stripes arrive in bursts, so a trial lasts for two rounds of them.
const TRIAL_STRIPES: u32 = 2 * LANES;
/// The least gain in speed that is worth the requests.
const LEAST_GAIN: f64 = 1.25;

/// Decides for one merge, from the blocks that it reads, which source to fetch in stripes.
#[derive(Debug)]
pub struct Striping {
    stripe_bytes: u64,
    state: State,
    /// What each source has given in the present window, which ends when they have given a stripe
    /// in all.
    given: Vec<u64>,
    window_bytes: u64,
    window_start: Option<Duration>,
    /// The source that gave most of the last window, if one did.
    dominant: Option<u32>,
}

#[derive(Clone, Copy, Debug)]
enum State {
    Untried,
    Trying {
        /// How long the window before the trial took.
        before: Duration,
        started: Duration,
        windows: u32,
    },
    Pays,
    Useless,
}

impl Striping {
    /// For a merge that has `spare_bytes` to hold stripes in: one for each lane, and one that is
    /// being read.
    pub fn new(fan_in: u32, spare_bytes: u64) -> Self {
        let stripe_bytes = (spare_bytes / u64::from(LANES + 1)).min(LARGEST_STRIPE_BYTES);
        Self {
            stripe_bytes,
            state: if stripe_bytes < SMALLEST_STRIPE_BYTES {
                State::Useless
            } else {
                State::Untried
            },
            given: vec![0; fan_in as usize],
            window_bytes: 0,
            window_start: None,
            dominant: None,
        }
    }

    /// Notes that `source` has given `bytes`, as stored, at the merge's `age`. Returns the size of
    /// the stripes to fetch it in, if it is to be striped.
    pub fn on_block(&mut self, source: u32, bytes: u64, age: Duration) -> Option<u64> {
        let window_start = *self.window_start.get_or_insert(age);
        self.given[source as usize] += bytes;
        self.window_bytes += bytes;
        if self.window_bytes >= self.stripe_bytes {
            self.end_window(window_start, age);
        }
        let allowed = matches!(self.state, State::Trying { .. } | State::Pays);
        (allowed && self.dominant == Some(source)).then_some(self.stripe_bytes)
    }

    fn end_window(&mut self, start: Duration, end: Duration) {
        let is_most = |&bytes: &u64| 3 * bytes > 2 * self.window_bytes;
        self.dominant = self.given.iter().position(is_most).map(|at| at as u32);
        self.given.fill(0);
        self.window_bytes = 0;
        self.window_start = Some(end);
        match &mut self.state {
            State::Untried if self.dominant.is_some() => {
                self.state = State::Trying {
                    before: end - start,
                    started: end,
                    windows: 0,
                };
            }
            State::Trying { windows, .. } if *windows + 1 < TRIAL_STRIPES => *windows += 1,
            State::Trying {
                before, started, ..
            } => {
                let gain = before.div_duration_f64((end - *started) / TRIAL_STRIPES);
                tracing::debug!(gain, "tried reading a source in stripes");
                self.state = if gain >= LEAST_GAIN {
                    State::Pays
                } else {
                    State::Useless
                };
            }
            State::Untried | State::Pays | State::Useless => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_BYTES: u64 = 1 << 17;
    const SPARE_BYTES: u64 = 16 << 20;

    /// Reads 3,200 blocks, each from the source that `source` says, and returns how many were
    /// striped. A block takes 6 ms, or `striped_ms`.
    fn striped_blocks(spare_bytes: u64, source: fn(u32) -> u32, striped_ms: u64) -> u32 {
        let mut striping = Striping::new(4, spare_bytes);
        let mut age = Duration::from_secs(9);
        let mut striped = 0;
        for block in 0..3200 {
            let is_striped = striping.on_block(source(block), BLOCK_BYTES, age).is_some();
            age += Duration::from_millis(if is_striped { striped_ms } else { 6 });
            striped += u32::from(is_striped);
        }
        striped
    }

    #[test]
    fn slow_connections_are_striped_as_one_source_follows_another() {
        assert!(striped_blocks(SPARE_BYTES, |block| block / 800, 2) > 3000);
    }

    #[test]
    fn a_connection_that_fills_the_link_is_striped_only_for_the_trial() {
        let trial_blocks = TRIAL_STRIPES * 32;
        assert_eq!(
            striped_blocks(SPARE_BYTES, |block| block / 800, 6),
            trial_blocks
        );
    }

    #[test]
    fn sources_that_are_read_together_are_not_striped() {
        assert_eq!(striped_blocks(SPARE_BYTES, |block| block % 2, 2), 0);
    }

    #[test]
    fn nothing_is_striped_without_memory_for_it() {
        assert_eq!(striped_blocks(1 << 20, |_| 0, 2), 0);
    }
}
