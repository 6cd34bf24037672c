//! A slow driver is not dead, and dead ones are not replaced for ever.

use std::sync::LazyLock;

use rayon::prelude::*;
use skysort_core::formats::sealed::unseal;

use super::*;
use crate::store::Content;

fn small_job(options: &str) -> Arc<Tenant> {
    Tenant::new(
        &World::new(Scenario {
            bytes: 200_000_000,
            ..scenario(options)
        }),
        0,
        false,
    )
}

fn impatient(job: &Arc<Tenant>) -> Command {
    Command::with(job, |it| it.patience = 60 * SECOND)
}

#[test]
fn drivers_do_not_displace_each_other_on_a_store_that_is_slow_to_confirm_writes() {
    for faults in [
        "--stall-time 5s",
        "--stall-time 10s",
        "--stall-time 12s --fault-keys .bulletin",
    ] {
        run(async {
            let job = small_job(&format!("--slow-ack 100% {faults}"));
            within(600 * SECOND, impatient(&job).sort(false))
                .await
                .expect(faults)
                .expect(faults);
            let drivers = job.commands() - 1;
            assert!(drivers <= 8, "{drivers} drivers with {faults}");
        });
    }
}

#[test]
fn a_sort_ends_if_no_write_is_confirmed() {
    run(async {
        let job = small_job("");
        let command = impatient(&job);
        let mut sort = pin!(command.sort(false));
        assert!(within(2 * SECOND, &mut sort).await.is_none());
        set_faults(&job, "--lost-reply 100%");
        assert!(within(600 * SECOND, sort).await.is_some());
        assert!(job.commands() <= 4, "{}", job.commands());
    });
}

/// By how many seconds every request is late.
const LAGS: [u32; 6] = [1, 3, 8, 12, 20, 30];

fn lag(seconds: u32) -> String {
    format!("--stall 100% --stall-time {seconds}s")
}

/// When `job` last stored a cell or its manifest.
fn last_progress(job: &Tenant) -> Option<Duration> {
    let stored = |event| match event {
        Event::Stored { key, object } if !key.contains("/attempts/") && !key.contains("/_job/") => {
            Some(object.written_at)
        }
        _ => None,
    };
    job.log().into_iter().filter_map(stored).max()
}

/// What a sort has come to in a slow store.
#[derive(Debug)]
#[expect(dead_code, reason = "a failure prints the case")]
struct Lagged {
    case: String,
    /// The part of its cost limit that it has spent.
    share: f64,
    /// For how long it went on after its patience, and after the time that it takes to stop.
    overtime: Duration,
}

/// Runs a sort whose store is so many `seconds` late from the moment `onset`.
fn lagged(
    driver: Driver,
    (seconds, onset): (u32, Duration),
    (limit, patience): (f64, Duration),
) -> Lagged {
    run(async {
        let job = Tenant::new(&World::new(scenario("")), 0, true);
        let mut command = Command::with(&job, |it| {
            (it.driver, it.patience) = (Some(driver), patience);
        });
        command.max_dollars = Some(limit);
        let mut sort = pin!(command.sort(false));
        assert!(within(onset, &mut sort).await.is_none());
        set_faults(&job, &lag(seconds));
        let end = within(3600 * SECOND, sort).await.map(kind);
        let idle = job.world.elapsed() - last_progress(&job).unwrap_or(onset).max(onset);
        // To stop takes a few seconds, one write of the error and one read of it.
        let overtime = idle.saturating_sub(patience + (15 + 2 * seconds) * SECOND);
        Lagged {
            case: format!(
                "{driver:?}, {seconds} s from {onset:?}, ${limit}, {patience:?}: {end:?}"
            ),
            share: dollars(&job).await / limit,
            overtime: overtime * u32::from(end != Some(None)),
        }
    })
}

/// Such sorts at each lag, under either driver.
static LAGGED: LazyLock<Vec<Lagged>> = LazyLock::new(|| {
    let limits = [
        (0.025, 300 * SECOND),
        (0.05, 300 * SECOND),
        (0.1, 60 * SECOND),
    ];
    let lags = (LAGS.into_iter()).flat_map(|it| [(it, SECOND), (it, 20 * SECOND)]);
    let cases = Vec::from_iter(lags.flat_map(|lag| limits.map(|it| (lag, it))));
    let both = |(lag, it)| [Driver::Cloud, Driver::Laptop].map(|by| lagged(by, lag, it));
    cases.into_par_iter().flat_map(both).collect()
});

fn assert_no_lagged_sort(is_wrong: impl Fn(&Lagged) -> bool, failure: &str) {
    let wrong = Vec::from_iter(LAGGED.iter().filter(|it| is_wrong(it)));
    assert!(wrong.is_empty(), "{failure}: {wrong:#?}");
}

#[test]
fn the_cost_limit_holds_at_any_lag() {
    assert_no_lagged_sort(|it| it.share > 1.0, "these passed their limits");
}

#[test]
fn the_patience_holds_at_any_lag() {
    assert_no_lagged_sort(|it| !it.overtime.is_zero(), "these passed their patience");
}

/// When each driver of `job` first stored a bulletin.
fn takeovers(job: &Tenant) -> Vec<Duration> {
    let write = |event| match event {
        Event::Stored { key, object } if key.contains(".bulletin") => match &object.content {
            Content::Bytes(bytes) => {
                let bulletin: serde_json::Value = unseal(bytes).ok()?;
                Some((bulletin["driver"].as_u64(), object.written_at))
            }
            _ => None,
        },
        _ => None,
    };
    let mut writes = Vec::from_iter(job.log().into_iter().filter_map(write));
    writes.dedup_by_key(|it| it.0);
    writes.into_iter().map(|it| it.1).collect()
}

#[test]
fn a_slow_store_does_not_hide_a_dead_driver() {
    for seconds in LAGS.into_iter().filter(|it| *it < 30) {
        for death in [150, 153, 156, 159] {
            run(async {
                let faults = format!("--kill-first-drivers 1 --strike-drivers-after {death}s");
                let world = World::new(scenario(&format!("--slow 100% {faults}")));
                let job = Tenant::new(&world, 0, true);
                Command::new(&job).detach().await.unwrap();
                set_faults(&job, &format!("--slow 100% {}", lag(seconds)));
                // A death is noticed after 7 s of silence, and each request on the way lags.
                let latest = (death + 10 + 8 * seconds) * SECOND;
                sleep(latest - job.world.elapsed()).await;
                let takeovers = takeovers(&job);
                let is_replaced = matches!(takeovers[..], [_, at] if at > death * SECOND);
                assert!(is_replaced, "{takeovers:?}, {seconds} s, dead at {death} s");
            });
        }
    }
}

#[test]
fn a_slow_store_deposes_no_live_driver() {
    let hangs = ["10s", "30s"].map(|it| format!("--stall 20% --stall-time {it}"));
    let lags = LAGS.into_iter().filter(|it| *it < 30).map(lag);
    let faults = Vec::from_iter(lags.chain(hangs));
    let cases = Vec::from_iter(
        faults
            .iter()
            .flat_map(|it| (0..4).map(move |seed| (it, seed))),
    );
    let deposes = |(faults, seed): &(&String, u32)| {
        run(async {
            let job = Tenant::new(&World::new(scenario(&format!("--seed {seed}"))), 0, true);
            let command = Command::new(&job);
            let mut sort = pin!(command.sort(false));
            within(*seed * 7 * SECOND + SECOND, &mut sort).await;
            set_faults(&job, faults);
            within(240 * SECOND, sort).await;
            takeovers(&job).len() != 1
        })
    };
    let deposed: Vec<_> = cases.into_par_iter().filter(deposes).collect();
    assert!(deposed.is_empty(), "{deposed:?}");
}
