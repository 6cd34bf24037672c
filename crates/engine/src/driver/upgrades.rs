//! What a sort would gain from a larger deployment.

use serde::Serialize;
use skysort_core::functions::worker_functions_for;
use skysort_core::input::FoundResults;
use skysort_core::planner::{self, Forecast, Problem, SUGGESTED_SCRATCH_BUCKETS};
use skysort_core::platform::Platform;

/// The numbers of scratch buckets that are tried.
const BUCKETS: [u32; 3] = [SUGGESTED_SCRATCH_BUCKETS, 64, 256];
/// The quotas that are tried, of which only the next is.
const QUOTAS: [u32; 2] = [2000, 10_000];
/// An upgrade is worth naming if it leaves at most this share of the time.
const WORTHWHILE: f64 = 0.9;
/// More buckets than those must leave at most this share again.
const WORTH_MORE_BUCKETS: f64 = 0.97;
/// A shorter job is no reason to change a deployment that has scratch buckets.
const SHORTEST_S: f64 = 60.0;

/// A change of the deployment, and what a sort would take after it.
#[derive(Clone, Debug, Serialize)]
pub struct Upgrade {
    /// The number of scratch buckets, if that is to rise.
    pub scratch_buckets: Option<u32>,
    /// The account's concurrency quota, if that is to rise.
    pub quota: Option<u32>,
    /// The sort's forecast.
    pub forecast: Forecast,
}

/// The upgrades of `platform` that would help `problem`, which takes `now` without them: more buckets, and then more quota.
pub(super) fn upgrades(
    problem: &Problem,
    results: &FoundResults,
    platform: &Platform,
    now: &Forecast,
) -> Vec<Upgrade> {
    let is_long = now.seconds >= SHORTEST_S;
    if platform.billed_memory_bytes == 0 || platform.scratch_buckets > 0 && !is_long {
        return Vec::new();
    }
    let best_on = |platform: Platform, quota: Option<u32>| {
        let own = platform.scratch_buckets;
        let upgrade = |scratch_buckets: u32| {
            let mut platform = platform;
            platform.scratch_buckets = scratch_buckets;
            let plan = planner::plan_with(problem, &platform, results).ok()?;
            Some(Upgrade {
                scratch_buckets: Some(scratch_buckets).filter(|&it| it > own),
                quota,
                forecast: Forecast::new(problem, &platform, &plan),
            })
        };
        let more = BUCKETS.into_iter().filter(|&it| it > own);
        let tried = quota.map(|_| own).into_iter().chain(more);
        tried.filter_map(upgrade).reduce(|fewer, more| {
            match more.forecast.seconds < WORTH_MORE_BUCKETS * fewer.forecast.seconds {
                true => more,
                false => fewer,
            }
        })
    };
    let buckets = best_on(*platform, None);
    let buckets = buckets.filter(|it| it.forecast.seconds < WORTHWHILE * now.seconds);
    let so_far_s = buckets.as_ref().map_or(now, |it| &it.forecast).seconds;
    let next = QUOTAS.into_iter().find(|&it| it > platform.quota());
    let quota = next.filter(|_| is_long && problem.workers.is_none());
    let quota = quota.and_then(|it| best_on(with_quota(platform, it), quota));
    let quota = quota.filter(|it| it.forecast.seconds < WORTHWHILE * so_far_s);
    buckets.into_iter().chain(quota).collect()
}

/// `platform`, as `deploy` would leave it under this `quota`.
fn with_quota(platform: &Platform, quota: u32) -> Platform {
    let deployed = Platform::lambda(quota, platform.memory_bytes, platform.timeout_s);
    let deployed = deployed.on_functions(worker_functions_for(quota));
    Platform {
        concurrency: quota - platform.driver_slots,
        burst_workers: deployed.burst_workers,
        new_workers_per_s: deployed.new_workers_per_s,
        ..*platform
    }
}

#[cfg(test)]
mod tests {
    use skysort_core::input::{Input, InputFile};

    use super::*;

    /// The buckets and the quota of each upgrade for a sort of so many `bytes`.
    fn advice(bytes: u64, scratch_buckets: u32, quota: u32) -> Vec<(Option<u32>, Option<u32>)> {
        let platform = Platform {
            scratch_buckets,
            ..Platform::lambda(quota, 2 << 30, 900.0).with_cloud_driver()
        };
        let (platform, results) = (with_quota(&platform, quota), FoundResults::default());
        let files = [InputFile::new("all", bytes, "etag")];
        let problem = Problem::new(Default::default(), &Input::new(&files));
        let plan = planner::plan(&problem, &platform).unwrap();
        let now = Forecast::new(&problem, &platform, &plan);
        let upgrades = upgrades(&problem, &results, &platform, &now).into_iter();
        upgrades.map(|it| (it.scratch_buckets, it.quota)).collect()
    }

    #[test]
    fn only_what_holds_a_job_back_is_named() {
        const TB: u64 = 1_000_000_000_000;
        assert_eq!(advice(TB / 100, 16, 2000), []);
        assert_eq!(advice(100 * TB, 256, 2000), [(None, Some(10_000))]);
        let starved = advice(100 * TB, 1, 10_000);
        assert!(
            matches!(starved[..], [(Some(64 | 256), None)]),
            "{starved:?}"
        );
    }
}
