//! `cancel` and Ctrl-C, at any moment.

use super::*;

#[test]
fn no_sort_commits_after_cancel_has_succeeded() {
    let mut early_cancels = 0;
    for seed in 0..24 {
        run(async {
            let job = job(&format!(
                "--pause-driver 100% --pause-for 4s --strike-drivers-after 600ms --seed {seed}"
            ));
            let (sort, other) = (Command::new(&job), Command::new(&job));
            let cancel = async {
                await_key(&job, ".brief").await;
                sleep(3 * SECOND / 2).await;
                early_cancels += u32::from(keys(&job, ".job.json").is_empty());
                other.cancel().await.unwrap();
            };
            let (end, ()) = futures::join!(sort.sort(false), cancel);
            job.await_drivers().await;
            assert_eq!(
                (kind(end), job.committed_at()),
                (Some(ErrorKind::Cancelled), None)
            );
            Command::new(&job).sort(true).await.unwrap();
        });
    }
    assert!(early_cancels > 0);
}

#[test]
fn a_driver_that_has_been_replaced_does_not_restart_its_successors_job() {
    for seed in 0..40 {
        run(async {
            let job = job(&format!("--seed {seed}"));
            within(5 * SECOND, on_laptop(&job).sort(false)).await;
            set_faults(
                &job,
                "--pause-driver 100% --pause-for 30s --strike-drivers-after 300ms",
            );
            let sort = Command::new(&job);
            let slow_to_hear = async {
                sleep(2 * SECOND).await;
                set_faults(&job, "");
                sleep(26 * SECOND).await;
                set_faults(&job, "--stall 100% --stall-time 3s --fault-keys .bulletin");
                sleep(8 * SECOND).await;
                set_faults(&job, "");
            };
            futures::join!(sort.sort(true), slow_to_hear).0.unwrap();
        });
    }
}

#[test]
fn ctrl_c_stops_the_drivers_that_a_killed_sort_has_left() {
    for millis in [0, 100, 300, 600, 1000, 2000, 6000] {
        for (command, resumes) in [Command::new, on_laptop]
            .into_iter()
            .flat_map(|it| [(it, false), (it, true)])
        {
            run(async {
                let job = job("");
                within(10 * SECOND, Command::new(&job).sort(false)).await;
                let command = command(&job);
                let again = async {
                    match resumes {
                        true => command.resume().await,
                        false => command.sort(false).await,
                    }
                };
                let end = interrupted(&command, again, sleep(Duration::from_millis(millis))).await;
                assert_eq!(kind(end), Some(ErrorKind::Interrupted));
                let rest = within(5 * SECOND, job.await_drivers()).await;
                assert!(rest.is_some(), "they ran on after Ctrl-C at {millis} ms");
            });
        }
    }
}

#[test]
fn it_does_so_from_far_away_too() {
    run(async {
        let mut distant = scenario("");
        distant.conditions.client_round_trip = 2 * SECOND;
        let job = Tenant::new(&World::new(distant), 0, false);
        within(30 * SECOND, Command::new(&job).sort(false)).await;
        let again = Command::new(&job);
        interrupted(&again, again.sort(false), sleep(SECOND))
            .await
            .unwrap_err();
        assert!(within(5 * SECOND, job.await_drivers()).await.is_some());
    });
}

#[test]
fn it_spares_a_detached_job_that_an_outage_has_silenced() {
    run(async {
        let job = job("");
        Command::new(&job).detach().await.unwrap();
        let outage = async {
            sleep(10 * SECOND).await;
            set_faults(&job, "--internal-error 100% --fault-keys .bulletin");
            sleep(30 * SECOND).await;
            set_faults(&job, "");
        };
        let other = Command::new(&job);
        let error = interrupted(&other, other.resume(), outage)
            .await
            .unwrap_err();
        job.await_drivers().await;
        assert!(job.committed_at().is_some());
        assert!(matches!(
            error.remedies(),
            [skysort_engine::Remedy::Wait(_)]
        ));
    });
}

#[test]
fn a_sort_that_succeeds_in_spite_of_it_has_stored_its_marker() {
    for command in [Command::new, on_laptop] {
        let mut successes = 0;
        for millis in (0..1500).step_by(100) {
            run(async {
                let job = job("--latency 150ms");
                let sort = command(&job);
                let moment = async {
                    await_key(&job, "/_manifest.json").await;
                    sleep(Duration::from_millis(millis)).await;
                };
                if interrupted(&sort, sort.sort(false), moment).await.is_ok() {
                    assert_eq!(keys(&job, "/_SUCCESS").len(), 1, "after {millis} ms");
                    successes += 1;
                }
            });
        }
        assert!(successes > 0);
    }
}
