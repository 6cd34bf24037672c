//! Sound jobs that stop or wait. Each test is expected to fail, and by far, so that no change of timing makes it pass.

use super::*;

/// Workers that have waited need some seconds more to store a cell, and only that renews the patience.
#[test]
#[should_panic(expected = "known issue")]
fn a_sort_outlasts_an_outage_that_ends_two_seconds_before_its_patience() {
    let patience = 60 * SECOND;
    for from_s in [4, 16, 28, 40] {
        run(async {
            let job = job("");
            let command = Command::with(&job, |it| it.patience = patience);
            let outage = async {
                sleep(from_s * SECOND).await;
                set_faults(&job, "--outage");
                sleep(patience - 2 * SECOND).await;
                set_faults(&job, "");
            };
            let end = kind(futures::join!(command.sort(false), outage).0);
            assert_ne!(end, Some(ErrorKind::Outage), "known issue: {from_s} s");
            assert_eq!(end, None);
        });
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_small_job_loses_little_to_stalls_or_to_an_overloaded_server() {
    let seconds = |seed, faults: &str| {
        let cloud = "--link 256KiB --memory 64MiB --concurrency 24";
        let options = format!("{cloud} --seed {seed} {faults}");
        let conditions = from_arguments(options.split_whitespace()).unwrap();
        let scenario = Scenario {
            passes: Some(3),
            worker_link: Some(f64::from(256 << 10)),
            whole_cores: true,
            ..Scenario::new(50_000_000, conditions)
        };
        simulate(&scenario).unwrap().seconds
    };
    // That server needs twice the calm job's time for one try of each of its requests.
    let overload = "--busy-names 4% --busy-rate 250KB";
    for (faults, most) in [("--stall 10%", 1.3), (overload, 2.5)] {
        for seed in 0..4 {
            let ratio = seconds(seed, faults) / seconds(seed, "");
            assert!(ratio < most, "known issue: {ratio} under {faults}");
        }
    }
}
