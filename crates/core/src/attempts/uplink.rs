//! How long invocations wait on the driver's own link.
//!
//! Nothing tells a driver when an invocation has left, but its worker reports when it began. The two
//! clocks need not agree: as in LEDBAT, a *wait* is how much longer an invocation took to arrive than
//! the quickest one did.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::tuning::HEARTBEAT_PERIOD;

/// The present wait is the median of so many, so that a few slow starts do not pass for a queue.
const SAMPLES: usize = 9;

#[derive(Clone, Debug, Default)]
pub(super) struct Uplink {
    /// The quickest invocation's start by its worker's clock, less its launch by the driver's.
    offset_s: Option<f64>,
    /// When each of the latest invocations arrived, and how long it had waited.
    latest: BTreeSet<(Duration, Duration)>,
    /// When the laptop last woke. What it launched before may have waited for that.
    woke: Duration,
}

impl Uplink {
    pub fn on_wake(&mut self, now: Duration) {
        self.woke = now;
    }

    pub fn is_awake_since(&self, time: Duration) -> bool {
        time >= self.woke
    }

    /// Takes in an invocation that began at `began_s` by its worker's clock, and gives its wait. By
    /// the driver's clock it began `between` its launch and the latest time that its report allows.
    pub fn on_arrival(&mut self, began_s: f64, between: RangeInclusive<Duration>) -> Duration {
        let (launched, latest) = between.into_inner();
        let offset_at = |time: Duration| began_s - time.as_secs_f64();
        // The lower bound corrects for a clock that has been set since.
        let offset_s = (self.offset_s.unwrap_or(f64::INFINITY))
            .max(offset_at(latest))
            .min(offset_at(launched));
        self.offset_s = Some(offset_s);
        let wait = Duration::try_from_secs_f64(offset_at(launched) - offset_s).unwrap_or_default();
        if self.is_awake_since(launched) {
            self.latest.insert((launched + wait, wait));
        }
        if self.latest.len() > SAMPLES {
            self.latest.pop_first();
        }
        wait
    }

    /// How long the invocations that arrive `now` have waited. A queue has drained if nothing has
    /// come out of it for as long as it was, and for the time that it takes to hear of that.
    pub fn wait(&self, now: Duration) -> Duration {
        let mut waits = [Duration::ZERO; SAMPLES];
        for (slot, &(arrived, wait)) in waits.iter_mut().zip(&self.latest) {
            if now < arrived + wait + HEARTBEAT_PERIOD.1 {
                *slot = wait;
            }
        }
        *waits.select_nth_unstable(SAMPLES / 2).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Of invocations that are launched together, and arrive after so many seconds each.
    fn uplink(clock_ahead_s: f64, arrivals_s: impl IntoIterator<Item = u32>) -> Uplink {
        let mut uplink = Uplink::default();
        for arrival_s in arrivals_s {
            let between = Duration::ZERO..=(arrival_s + 5) * SECOND;
            uplink.on_arrival(f64::from(arrival_s) + clock_ahead_s, between);
        }
        uplink
    }

    #[test]
    fn a_queue_is_measured_whatever_the_workers_clocks_say_and_is_then_forgotten() {
        for clock_ahead_s in [-3600.0, 0.0, 3600.0] {
            let uplink = uplink(clock_ahead_s, 0..=20);
            assert_eq!(uplink.wait(25 * SECOND), 16 * SECOND);
            assert_eq!(uplink.wait(50 * SECOND), Duration::ZERO);
        }
    }

    #[test]
    fn a_few_late_starts_are_no_queue() {
        assert_eq!(uplink(0.0, [0, 30, 31]).wait(31 * SECOND), Duration::ZERO);
    }
}
