//! Request rate limits for each partition, held across the whole fleet.
//!
//! A partition's rate is cut into equal slices, each a token bucket on another store. A request
//! draws on one slice, picked at random. So the total holds exactly, and no process sees every
//! request.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant, SystemTime},
};

use futures::{StreamExt, stream::FuturesUnordered};
use twox_hash::XxHash3_64;

use crate::{
    fleet::Fleet,
    messages::{Access, Call, Charge},
    options::{Conditions, Partitions},
};

/// A rested partition serves this much of its rate at once.
const BURST_SECONDS: f64 = 0.25;
const MAX_SLICES: usize = 16;
const SPARE_SLICES: usize = 2;
/// Thinner slices would refuse requests by chance while the partition has room.
const MIN_SLICE_PER_SECOND: usize = 200;
/// How long a slice may be silent before another is asked as well.
const SLICE_TIMEOUT: Duration = Duration::from_secs(2);

/// One of a bucket's rate limits.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub struct Partition {
    id: u64,
    has_rival: bool,
}

/// The front's view of the limits.
pub struct RateLimits {
    pub fleet: Arc<Fleet>,
    pub conditions: Conditions,
    /// From when the rival's coming and going is timed.
    pub started: SystemTime,
}

impl RateLimits {
    pub fn partition(&self, bucket: &str, key: &str) -> Partition {
        // Shared limits are those of one bucket that holds everything.
        let bucket = if self.conditions.shared_limits {
            ""
        } else {
            bucket
        };
        let has_rival = !self.conditions.is_scratch_bucket(bucket);
        let folder = key.rsplit_once('/').map_or("", |(folder, _)| folder);
        let bucket = XxHash3_64::oneshot(bucket.as_bytes());
        let folder = XxHash3_64::oneshot(folder.as_bytes());
        let id = bucket.wrapping_add(match self.conditions.partitions {
            Partitions::Hashed(count) => folder % u64::from(count.get()),
            Partitions::PerPrefix => folder,
        });
        Partition { id, has_rival }
    }

    /// Whether the partition has room for these requests, with `rate_left` of its rate.
    pub async fn admit(
        &self,
        partition: Partition,
        access: Access,
        requests: usize,
        rate_left: f64,
    ) -> bool {
        let per_second = match access {
            Access::Read => self.conditions.reads_per_second,
            Access::Write => self.conditions.writes_per_second,
        };
        let stores = self.fleet.stores();
        let slices =
            (per_second as usize / MIN_SLICE_PER_SECOND).clamp(1, stores.len().min(MAX_SLICES));
        let taken = match access {
            Access::Read if partition.has_rival => self
                .conditions
                .rival_reads_at(self.started.elapsed().unwrap_or_default()),
            _ => 0,
        };
        let left_per_second = (f64::from(per_second) * rate_left - f64::from(taken)).max(0.0);
        let call = Call::Charge(Charge {
            partition: partition.id,
            access,
            requests,
            slice_per_second: left_per_second / slices as f64,
        });
        let home = (partition.id % stores.len() as u64) as usize;
        let first = rand::random_range(0..slices);
        let ask = |slice| {
            self.fleet
                .call(stores[(home + slice) % stores.len()], &call)
        };
        // Without a spare, a limit of one slice would refuse everything while its store is down.
        let spare = slices..stores.len().min(slices + SPARE_SLICES);
        first_answer((first..slices).chain(0..first).chain(spare).map(ask))
            .await
            .unwrap_or(false)
    }
}

/// Asks one slice after another, so that a store that is down takes its slice with it, but not the
/// requests that picked it. A late answer still counts: refusing for lateness would bring retries,
/// and an overloaded machine would never catch up.
async fn first_answer<E>(
    mut untried: impl Iterator<Item: Future<Output = Result<bool, E>>>,
) -> Option<bool> {
    let mut asked = FuturesUnordered::new();
    loop {
        asked.extend(untried.next());
        if let Ok(answer) = tokio::time::timeout(SLICE_TIMEOUT, asked.next()).await
            && let Ok(admitted) = answer?
        {
            return Some(admitted);
        }
    }
}

/// The slices that one member holds.
#[derive(Default)]
pub struct Limiter {
    tokens: Mutex<HashMap<(u64, Access), (f64, Instant)>>,
}

impl Limiter {
    pub fn charge(&self, charge: Charge) -> bool {
        self.charge_at(charge, Instant::now())
    }

    fn charge_at(&self, charge: Charge, now: Instant) -> bool {
        let burst = (charge.slice_per_second * BURST_SECONDS).ceil();
        let mut slices = self.tokens.lock().unwrap();
        let (tokens, filled) = slices
            .entry((charge.partition, charge.access))
            .or_insert((burst, now));
        *tokens = burst
            .min(*tokens + now.duration_since(*filled).as_secs_f64() * charge.slice_per_second);
        *filled = now.max(*filled);
        let admitted = *tokens >= 1.0;
        if admitted {
            // A bulk delete may exceed the burst: it goes through, and the requests after it pay
            // the debt.
            *tokens -= charge.requests as f64;
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted_in_ten_seconds(requests: usize) -> usize {
        let limiter = Limiter::default();
        let start = Instant::now();
        let charge = Charge {
            partition: 0,
            access: Access::Write,
            requests,
            slice_per_second: 100.0,
        };
        (0..10_000)
            .filter(|&ms| limiter.charge_at(charge, start + Duration::from_millis(ms)))
            .count()
    }

    #[test]
    fn an_overloaded_slice_serves_its_rate_plus_one_burst() {
        assert!((1024..=1025).contains(&admitted_in_ten_seconds(1)));
    }

    #[test]
    fn each_key_of_a_bulk_delete_is_paid_for() {
        assert_eq!(admitted_in_ten_seconds(200), 6);
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_slice_is_heard_and_a_silent_one_is_passed_over() {
        let after = async |(seconds, answer): (u64, Result<bool, ()>)| {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            answer
        };
        assert_eq!(
            first_answer([(9, Ok(true))].into_iter().map(after)).await,
            Some(true)
        );
        let slices = [(3600, Ok(false)), (0, Err(())), (0, Ok(true))];
        assert_eq!(
            first_answer(slices.into_iter().map(after)).await,
            Some(true)
        );
        assert_eq!(
            first_answer([(0, Err(()))].into_iter().map(after)).await,
            None
        );
    }
}
