//! The options of the function that runs drivers, and of the events that start them.

use std::time::Duration;

use clap::Args;
use rand::Rng;
use skysort_core::functions::DRIVER_MEMORY_MIB;
use skysort_units::{parse_rate, parse_share, parse_size, parse_time};

/// Lambda's first wait before it offers a throttled event again. Each further one is twice as long.
const FIRST_BACKOFF: Duration = Duration::from_secs(1);
/// The age at which an event is discarded, as `deploy` sets it.
const MAX_EVENT_AGE: Duration = Duration::from_secs(60);

/// The driver function's limits and faults, and the faults of events. The workers' faults spare drivers.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Drivers and events")]
pub struct DriverConditions {
    /// Offer no function for drivers, so that the laptop drives
    #[arg(long)]
    pub no_driver_function: bool,

    /// A driver's memory
    #[arg(long, value_name = "SIZE", default_value_t = DRIVER_MEMORY_MIB << 20, value_parser = parse_size)]
    pub driver_memory: u64,

    /// Bytes a second that each driver can move each way, or `unlimited`
    #[arg(long, value_name = "RATE", default_value = "75MiB", value_parser = parse_rate)]
    pub driver_link: f64,

    /// Share of drivers that are killed, at a random moment up to --strike-drivers-after
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub kill_driver: f64,

    /// Share of drivers that are frozen at such a moment, and woken after --pause-for
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub pause_driver: f64,

    /// Kill each of the first N drivers once it has run for --strike-drivers-after
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub kill_first_drivers: u64,

    /// When those faults strike, counted from each driver's start
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = parse_time)]
    pub strike_drivers_after: Duration,

    /// Share of events that are acknowledged and never run
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub drop_event: f64,

    /// Share of events that run twice
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub double_event: f64,

    /// Share of events, and of their doubles, that wait for a random time up to --delay-event-for
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub delay_event: f64,

    /// The longest that a delayed event waits
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = parse_time)]
    pub delay_event_for: Duration,
}

/// What happens to a driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strike {
    /// It is killed.
    Kill,
    /// It is frozen for a while.
    Pause,
}

impl DriverConditions {
    /// Draws what happens to the driver with this `number`, and how long after its start.
    pub fn strike(&self, number: u64, dice: &mut impl Rng) -> Option<(Strike, Duration)> {
        if number < self.kill_first_drivers {
            return Some((Strike::Kill, self.strike_drivers_after));
        }
        let shares = [
            (Strike::Kill, self.kill_driver),
            (Strike::Pause, self.pause_driver),
        ];
        let (strike, _) = (shares.into_iter()).find(|&(_, share)| dice.random_bool(share))?;
        Some((strike, self.strike_drivers_after.mul_f64(dice.random())))
    }

    /// Draws the deliveries of one event: none, one or two. Each is the waits before its tries, of
    /// which the first that is not throttled runs.
    pub fn deliveries(&self, dice: &mut impl Rng) -> Vec<Vec<Duration>> {
        let count = match dice.random_bool(self.drop_event) {
            true => 0,
            false => 1 + usize::from(dice.random_bool(self.double_event)),
        };
        let delay = |_| match dice.random_bool(self.delay_event) {
            true => self.delay_event_for.mul_f64(dice.random()),
            false => Duration::ZERO,
        };
        (0..count).map(delay).map(waits).collect()
    }
}

/// The waits before each try of an event whose first comes after `delay`.
fn waits(delay: Duration) -> Vec<Duration> {
    let backoffs = std::iter::successors(Some(FIRST_BACKOFF), |&last| Some(last * 2));
    let mut age = Duration::ZERO;
    let is_in_time = |&wait: &Duration| {
        age += wait;
        age <= MAX_EVENT_AGE
    };
    [delay]
        .into_iter()
        .chain(backoffs)
        .take_while(is_in_time)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_throttled_event_backs_off_until_it_is_a_minute_old() {
        let seconds = |delay| {
            Vec::from_iter(
                waits(Duration::from_secs(delay))
                    .iter()
                    .map(Duration::as_secs),
            )
        };
        assert_eq!(seconds(0), [0, 1, 2, 4, 8, 16]);
        assert_eq!(seconds(58), [58, 1]);
        assert_eq!(seconds(61), [0; 0]);
    }
}
