//! The patience and the bill, when one service fails and the others do not.

use super::*;

/// The GB-seconds that `status` gives, over the true ones.
async fn share_in_status(job: &Arc<Tenant>) -> f64 {
    dollars(job).await;
    let (_, status) = Command::new(job).status().await.unwrap();
    status.bill.usage.gb_seconds / job.bill.lock().gb_seconds
}

#[test]
fn cells_from_before_an_outage_of_the_scratch_buckets_do_not_renew_the_patience() {
    run(async {
        let job = job("");
        let command = Command::with(&job, |it| it.patience = 90 * SECOND);
        let mut sort = pin!(command.sort(false));
        within(15 * SECOND, &mut sort).await;
        set_faults(&job, "--slow-down 100% --fault-keys _work/");
        let end = within(100 * SECOND, sort).await.expect("it went on");
        assert_eq!(kind(end), Some(ErrorKind::Outage));
    });
}

#[test]
fn workers_that_wait_for_the_outcome_after_their_driver_has_gone_are_billed() {
    run(async {
        let job = job("");
        let command = on_laptop(&job);
        let outage = async {
            sleep(15 * SECOND).await;
            set_faults(&job, "--slow-down 100% --fault-keys output-0/_job");
        };
        interrupted(&command, command.sort(false), outage)
            .await
            .unwrap_err();
        job.world.settle().await;
        set_faults(&job, "");
        let share = share_in_status(&job).await;
        assert!((share - 1.0).abs() < 0.05, "{share}");
    });
}

#[test]
fn a_sort_whose_marker_is_stored_succeeds_although_no_more_can_be_written() {
    run(async {
        let job = job("");
        let outage = async {
            await_key(&job, "/_SUCCESS").await;
            set_faults(&job, "--request-timeout 100%");
        };
        let sort = on_laptop(&job);
        futures::join!(sort.sort(false), outage).0.unwrap();
    });
}

#[test]
fn a_job_does_not_wait_for_its_relays_events() {
    for fault in ["--internal-error", "--request-timeout"] {
        run(async {
            let job = job(&format!("{fault} 100% --fault-keys .events"));
            let command = Command::with(&job, |it| it.patience = 12 * SECOND);
            within(12 * SECOND, command.detach())
                .await
                .unwrap()
                .unwrap();
            command.wait().await.unwrap();
        });
    }
}

#[test]
fn the_silence_of_drivers_that_can_store_nothing_counts_towards_the_patience() {
    run(async {
        let job = job("");
        let command = Command::with(&job, |it| it.patience = 20 * SECOND);
        let mut sort = pin!(command.sort(false));
        within(3 * SECOND, &mut sort).await;
        set_faults(&job, "--request-timeout 100% --fault-keys relay-");
        let end = within(22 * SECOND, sort).await.expect("it went on");
        assert_eq!(kind(end), Some(ErrorKind::Outage));
    });
}

/// A moment of `cancel` or `status`, in ms, from which these `faults` make it outlast its patience.
fn moment_that_outlasts_the_patience(faults: &str) -> Option<u32> {
    let patience = 20 * SECOND;
    let outlasts = |millis: u32, cancels| {
        run(async {
            let many = Scenario {
                workers: Some(100),
                ..scenario("")
            };
            let job = Tenant::new(&World::new(many), 0, false);
            within(6 * SECOND, on_laptop(&job).sort(false)).await;
            let command = Command::with(&job, |it| it.patience = patience);
            let mut ask = pin!(async {
                match cancels {
                    true => command.cancel().await,
                    false => command.status().await.map(drop),
                }
            });
            if within(millis * SECOND / 1000, &mut ask).await.is_some() {
                return false;
            }
            set_faults(&job, faults);
            within(patience + 10 * SECOND, ask).await.is_none()
        })
    };
    ((0..3000).step_by(50)).find(|&it| outlasts(it, true) || outlasts(it, false))
}

#[test]
fn cancel_and_status_keep_to_their_patience_whenever_an_outage_begins() {
    assert_eq!(moment_that_outlasts_the_patience("--outage"), None);
}

#[test]
#[should_panic(expected = "known issue")]
fn so_they_do_if_it_is_one_of_the_intermediates_alone() {
    let moment = moment_that_outlasts_the_patience("--internal-error 100% --fault-keys _work/");
    assert!(moment.is_none(), "known issue: from {moment:?} ms");
}
