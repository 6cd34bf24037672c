//! Rate limits: a token bucket for the reads of each partition, and one for its writes.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use skysort_local_cloud::{Conditions, Partitions};

use crate::tenant::BUCKET;

/// A rested partition serves this much of its rate at once. As on the stand-in.
const BURST: Duration = Duration::from_millis(250);

/// Requests of one millisecond arrive in a fixed order, so at a sharp limit the same clients would
/// always lose. The limit is therefore blurred over this much of its rate.
const BLUR: Duration = Duration::from_millis(10);

/// Which of a partition's limits a request counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Read,
    Write,
}

/// The limits of all buckets.
pub struct RateLimits {
    conditions: Conditions,
    buckets: Mutex<BTreeMap<(Partition, Access), TokenBucket>>,
    dice: Mutex<SmallRng>,
}

/// The hash of a bucket's name, and a number within that bucket.
type Partition = (u32, u32);

struct TokenBucket {
    tokens: f64,
    counted_at: Duration,
}

impl RateLimits {
    pub fn new(conditions: &Conditions) -> Self {
        Self {
            conditions: conditions.clone(),
            buckets: Mutex::default(),
            dice: Mutex::new(SmallRng::seed_from_u64(conditions.seed)),
        }
    }

    /// Whether the partition of `key` has room for `requests` at `now`, when `rate_left` of its
    /// rate is to be had. A bulk delete gets in on one token, and leaves a debt for the rest.
    pub fn admit(
        &self,
        now: Duration,
        key: &str,
        access: Access,
        requests: u64,
        rate_left: f64,
    ) -> bool {
        let conditions = &self.conditions;
        let (limit, taken) = match access {
            // The rival knows nothing of scratch buckets.
            Access::Read if key.starts_with(BUCKET) || conditions.shared_limits => {
                (conditions.reads_per_second, conditions.rival_reads_at(now))
            }
            Access::Read => (conditions.reads_per_second, 0),
            Access::Write => (conditions.writes_per_second, 0),
        };
        let per_s = (f64::from(limit) * rate_left - f64::from(taken)).max(0.0);
        let burst = (per_s * BURST.as_secs_f64()).ceil();
        let mut buckets = self.buckets.lock();
        let bucket = buckets
            .entry((self.partition(key), access))
            .or_insert(TokenBucket {
                tokens: burst,
                counted_at: now,
            });
        let rest = now - std::mem::replace(&mut bucket.counted_at, now);
        bucket.tokens = burst.min(bucket.tokens + rest.as_secs_f64() * per_s);
        let blur = (self.dice.lock().random::<f64>() - 0.5) * per_s * BLUR.as_secs_f64();
        let admitted = bucket.tokens >= 1.0 + blur;
        if admitted {
            bucket.tokens -= requests as f64;
        }
        admitted
    }

    fn partition(&self, key: &str) -> Partition {
        // CRCs of similar names agree in their low bits, so those are mixed with the high ones.
        let hash = |text: &str| {
            crc32fast::hash(text.as_bytes())
                .wrapping_mul(0x9e37_79b9)
                .rotate_left(16)
        };
        let (bucket, path) = key.split_once('/').unwrap_or((key, ""));
        let folder = || hash(path.rsplit_once('/').map_or("", |(folder, _)| folder));
        let number = match self.conditions.partitions {
            Partitions::Hashed(count) if count.get() == 1 => 0,
            Partitions::Hashed(count) => folder() % count.get(),
            Partitions::PerPrefix => folder(),
        };
        match self.conditions.shared_limits {
            true => (0, number),
            false => (hash(bucket), number),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_is_last_in_every_millisecond_gets_nearly_its_share() {
        let limits = RateLimits::new(&Conditions {
            reads_per_second: 1000,
            ..Conditions::default()
        });
        let is_last_served = |&millis: &u64| {
            let admit =
                |_| limits.admit(Duration::from_millis(millis), "b/x", Access::Read, 1, 1.0);
            [0; 8].map(admit)[7]
        };
        let served = (0..8000).filter(is_last_served).count();
        assert!((600..1100).contains(&served), "{served}");
    }

    #[test]
    fn each_bucket_serves_its_own_rate_and_one_burst() {
        let limits = RateLimits::new(&Conditions {
            reads_per_second: 100,
            ..Conditions::default()
        });
        for keys in [["bucket/x/1", "bucket/y/2"], ["b/x/1", "b/y/2"]] {
            let admit = |&millis: &u64| {
                let key = keys[millis as usize % 2];
                limits.admit(Duration::from_millis(millis), key, Access::Read, 1, 1.0)
            };
            assert!((1024..=1025).contains(&(0..10_000).filter(admit).count()));
        }
    }
}
