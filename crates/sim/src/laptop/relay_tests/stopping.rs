//! `cancel` and Ctrl-C, at any moment.

use skysort_core::formats::sealed::unseal;
use skysort_core::relay::Control;

use super::*;

/// The control record of `job`, which must have one.
fn control(job: &Tenant) -> Control<serde_json::Value> {
    unseal(&job.read(&(job.output() + CONTROL)).unwrap()).unwrap()
}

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
                await_key(&job, CONTROL).await;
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

#[test]
fn a_restart_begins_one_job_whenever_its_driver_dies() {
    run(async {
        let job = job("--kill-first-drivers 1 --strike-drivers-after 3s");
        within(5 * SECOND, on_laptop(&job).sort(false)).await;
        let untold = async {
            await_key(&job, ".bulletin").await;
            set_faults(&job, "--request-timeout 100% --fault-keys .bulletin");
            sleep(4 * SECOND).await;
            assert_eq!(keys(&job, ".job.json").len(), 2);
            set_faults(&job, "");
        };
        let sort = Command::new(&job);
        futures::join!(sort.sort(true), untold).0.unwrap();
        assert_eq!(keys(&job, ".job.json").len(), 2);
    });
}

#[test]
fn a_restart_whose_laptop_has_slept_through_its_job_does_not_replace_the_next() {
    run(async {
        let job = job("--kill-first-drivers 1 --strike-drivers-after 3s");
        let sleeper = Command::new(&job);
        let mut sort = pin!(sleeper.sort(true));
        while job.commands() < 2 {
            within(SECOND / 100, &mut sort).await;
        }
        sleep(10 * SECOND).await;
        Command::new(&job).cancel().await.unwrap();
        sleep(30 * SECOND).await;
        let (colleague, woken) = (Command::new(&job), async {
            sleep(10 * SECOND).await;
            sort.await
        });
        futures::join!(colleague.sort(true), woken).0.unwrap();
        assert_eq!(keys(&job, ".job.json").len(), 2);
    });
}

#[test]
fn an_order_that_lands_after_ctrl_c_is_carried_out_by_nobody() {
    for stall in [1, 3, 10, 60] {
        run(async {
            let job = job("");
            let sort = Command::new(&job);
            let sent = async {
                // The first look at OUTPUT lists another name.
                set_faults(
                    &job,
                    &format!("--stall 100% --stall-time {stall}s --fault-keys {CONTROL}"),
                );
                while job.bill.lock().requests.put == 0 {
                    sleep(SECOND / 200).await;
                }
                sleep(SECOND / 10).await;
                set_faults(&job, "");
            };
            interrupted(&sort, sort.sort(true), sent).await.unwrap_err();
            assert!(stall == 1 || !job.world.writes.is_empty());
            job.world.settle().await;
            assert!(control(&job).running().is_none());
            Command::new(&job).wait().await.unwrap_err();
            assert!(keys(&job, ".job.json").is_empty());
        });
    }
}

#[test]
fn a_cancel_that_is_too_late_spares_the_sort_that_comes_to_finish_the_job() {
    run(async {
        let job = job("");
        set_faults(&job, "--request-timeout 100% --fault-keys .outcome");
        within(150 * SECOND, on_laptop(&job).sort(false)).await;
        let [sort, other] = [(); 2].map(|()| Command::new(&job));
        let cancel = async {
            set_faults(&job, "--slow-down 100% --fault-keys input-0/");
            await_key(&job, CONTROL).await;
            other.cancel().await.unwrap_err();
            set_faults(&job, "");
        };
        futures::join!(sort.sort(false), cancel).0.unwrap();
    });
}

#[test]
fn ctrl_c_soon_ends_a_sort_whose_store_answers_only_reads() {
    for command in [Command::new, on_laptop] {
        run(async {
            let job = job("");
            let sort = command(&job);
            let outage = async {
                sleep(10 * SECOND).await;
                set_faults(&job, "--request-timeout 100% --failed-delete 100%");
            };
            interrupted(&sort, sort.sort(false), outage)
                .await
                .unwrap_err();
            let took = job.world.elapsed() - 10 * SECOND;
            assert!(took < 20 * SECOND, "{took:?}");
        });
    }
}

#[test]
fn it_stops_a_sort_that_has_yet_to_detach_unless_another_has_detached_its_job() {
    for is_shared in [false, true] {
        run(async {
            let job = job("");
            let first = Command::new(&job);
            let mut detach = pin!(first.detach());
            while keys(&job, ".bulletin").is_empty() {
                within(SECOND / 100, &mut detach).await;
            }
            sleep(3 * SECOND).await;
            match is_shared {
                true => Command::new(&job).detach().await.unwrap(),
                false => set_faults(&job, "--outage"),
            }
            first.interrupt();
            let calm = async {
                sleep(13 * SECOND).await;
                set_faults(&job, "");
            };
            futures::join!(detach, calm).0.unwrap_err();
            job.await_drivers().await;
            assert_eq!(job.committed_at().is_some(), is_shared);
        });
    }
}

/// The standby leaves at once, while the driver on duty still counts what the job holds.
#[test]
fn the_standby_of_an_interrupted_sort_is_billed_until_it_leaves() {
    let error = |tenths: u32| {
        run(async {
            let job = job("--stall 100% --fault-keys _work/ --stall-time 1s");
            let command = Command::new(&job);
            let moment = sleep(10 * SECOND + tenths * SECOND / 10);
            let end = interrupted(&command, command.sort(false), moment).await;
            assert_eq!(kind(end), Some(ErrorKind::Interrupted));
            set_faults(&job, "");
            dollars(&job).await;
            assert_eq!(job.commands(), 3, "a driver was started after Ctrl-C");
            let (_, status) = Command::new(&job).status().await.unwrap();
            status.bill.usage.gb_seconds - job.bill.lock().gb_seconds
        })
    };
    let errors = Vec::from_iter((0..20).map(error));
    // No driver can count the time for which it was being started.
    assert!(
        errors.iter().all(|it| (-2.5..0.5).contains(it)),
        "{errors:?}"
    );
}

#[test]
fn so_is_one_that_is_first_heard_of_after_ctrl_c() {
    let error = |step: u32| {
        run(async {
            let job = job("--stall 100% --fault-keys _work/ --stall-time 1s");
            let command = Command::new(&job);
            let _ = interrupted(&command, command.sort(false), sleep(step * SECOND / 50)).await;
            set_faults(&job, "");
            dollars(&job).await;
            let (_, status) = Command::new(&job).status().await.ok()?;
            Some(status.bill.usage.gb_seconds - job.bill.lock().gb_seconds)
        })
    };
    let errors = Vec::from_iter((0..150).filter_map(error));
    assert!(
        !errors.is_empty() && errors.iter().all(|it| *it < 0.5),
        "{errors:?}"
    );
}

#[test]
fn a_cancel_spares_a_restart_that_comes_during_its_clean_up() {
    for (restart, tenths) in [
        (Command::new as fn(&_) -> _, 3),
        (Command::new, 100),
        (on_laptop, 100),
    ] {
        run(async {
            let job = job("");
            Command::new(&job).detach().await.unwrap();
            let (other, restart) = (Command::new(&job), restart(&job));
            let mut cancel = pin!(other.cancel());
            futures::future::select(&mut cancel, pin!(await_key(&job, ".outcome"))).await;
            let mut sort = pin!(restart.sort(true));
            within(tenths * SECOND / 10, &mut sort).await;
            futures::try_join!(cancel, sort).unwrap();
        });
    }
}

#[test]
fn a_sort_whose_order_is_sent_again_after_its_cancel_soon_ends() {
    run(async {
        let job = job(&format!("--lost-reply 100% --fault-keys {CONTROL}"));
        let (command, other) = (Command::new(&job), Command::new(&job));
        let mut sort = pin!(command.sort(false));
        futures::future::select(&mut sort, pin!(await_key(&job, CONTROL))).await;
        set_faults(&job, "");
        other.cancel().await.unwrap();
        let end = within(5 * SECOND, sort).await.expect("it hangs");
        assert_eq!(kind(end), Some(ErrorKind::Cancelled));
    });
}

#[test]
fn ctrl_c_does_not_say_that_the_lost_relay_of_a_cancelled_job_goes_on() {
    run(async {
        let job = job("--kill-first-drivers 2 --strike-drivers-after 5s");
        Command::new(&job).detach().await.unwrap();
        sleep(30 * SECOND).await;
        Command::new(&job).cancel().await.unwrap();
        set_faults(&job, "--slow-down 100% --fault-keys input-0/");
        let command = Command::new(&job);
        let end = interrupted(&command, command.sort(true), sleep(2 * SECOND)).await;
        assert_eq!(end.unwrap_err().remedies(), []);
    });
}

#[test]
fn a_cancel_that_has_stopped_a_sort_with_no_job_spares_the_next() {
    for later in [Command::new, on_laptop] {
        run(async {
            let job = job("--slow-down 100% --fault-keys input-0/");
            let (first, other, later) = (Command::new(&job), Command::new(&job), later(&job));
            let (mut first, mut cancel) = (pin!(first.sort(false)), pin!(other.cancel()));
            within(2 * SECOND, &mut first).await;
            while control(&job).cancelled.is_empty() {
                assert!(within(SECOND / 200, &mut cancel).await.is_none());
            }
            set_faults(&job, "");
            assert_eq!(kind(first.await), Some(ErrorKind::Cancelled));
            let mut sort = pin!(later.sort(true));
            within(10 * SECOND, &mut sort).await;
            futures::try_join!(cancel, sort).unwrap();
        });
    }
}

/// Has `cancel` come at many moments around the write of the job's record, under these `faults`, and then does `play`.
fn cancel_as_the_job_is_stored(faults: &str, play: impl AsyncFn(&Arc<Tenant>, u32)) {
    for latency in [30, 60, 100] {
        for millis in (0..2000).step_by(20) {
            run(async {
                let job = job(&format!("--latency {latency}ms {faults}"));
                let (sort, other) = (Command::new(&job), Command::new(&job));
                let cancel = async {
                    await_key(&job, CONTROL).await;
                    sleep(millis * SECOND / 1000).await;
                    other.cancel().await.unwrap();
                    play(&job, millis).await;
                };
                let (end, ()) = futures::join!(sort.sort(false), cancel);
                assert_eq!(kind(end), Some(ErrorKind::Cancelled), "at {millis} ms");
            });
        }
    }
}

#[test]
fn a_job_that_is_stored_just_after_its_cancel_gets_its_outcome() {
    cancel_as_the_job_is_stored("", async |job, millis| {
        job.await_drivers().await;
        let [jobs, outcomes] = [".job.json", ".outcome"].map(|it| keys(job, it).len());
        assert_eq!(jobs, outcomes, "it is open, at {millis} ms");
    });
}

#[test]
fn a_restart_that_follows_that_cancel_at_once_replaces_that_job() {
    for restart in [Command::new, on_laptop] {
        let late_jobs = std::cell::Cell::new(0);
        let faults = "--stall 100% --stall-time 2s --fault-keys .job.json";
        cancel_as_the_job_is_stored(faults, async |job, millis| {
            set_faults(job, "");
            let had_none = keys(job, ".job.json").is_empty();
            let restart = restart(job);
            let end = within(10 * SECOND, restart.sort(true)).await;
            assert!(end.is_none(), "{end:?}, at {millis} ms");
            let (_, status) = restart.status().await.unwrap();
            let is_void = |it| control(job).cancelled.contains(&it);
            assert!(!status.job.relay.is_some_and(is_void), "at {millis} ms");
            late_jobs.update(|it| it + u32::from(had_none && keys(job, ".job.json").len() == 2));
        });
        assert!(late_jobs.get() > 0);
    }
}

async fn job_that_lands_long_after_its_cancel() -> Arc<Tenant> {
    let job = job("--stall 100% --stall-time 11s --fault-keys .job.json");
    let (sort, other) = (Command::new(&job), Command::new(&job));
    let cancel = async {
        sleep(3 * SECOND).await;
        other.cancel().await.unwrap();
    };
    futures::join!(sort.sort(false), cancel).0.unwrap_err();
    await_key(&job, ".job.json").await;
    set_faults(&job, "");
    job.await_drivers().await;
    job
}

#[test]
fn such_a_job_is_ended_by_the_next_command_if_its_record_lands_after_its_driver_has_gone() {
    for (command, resumes) in [Command::new, on_laptop]
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        run(async {
            let job = job_that_lands_long_after_its_cancel().await;
            assert!(keys(&job, ".outcome").is_empty());
            let next = command(&job);
            let end = match resumes {
                true => next.resume().await,
                false => next.sort(false).await,
            };
            assert_eq!(kind(end), Some(ErrorKind::Cancelled));
            assert_eq!(keys(&job, ".outcome").len(), 1);
            next.sort(true).await.unwrap();
        });
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn status_calls_it_cancelled_until_then() {
    run(async {
        let job = job_that_lands_long_after_its_cancel().await;
        let (_, status) = Command::new(&job).status().await.unwrap();
        assert!(status.outcome.is_some(), "known issue: {:?}", status.state);
    });
}

#[test]
fn wait_does_not_call_a_sort_cancelled_that_ctrl_c_stopped_before_its_order_was_confirmed() {
    run(async {
        let job = job("--slow-ack 100% --stall-time 5s --fault-keys relay-control");
        let (sort, other) = (Command::new(&job), Command::new(&job));
        let wait = async {
            await_key(&job, CONTROL).await;
            other.wait().await
        };
        let stopped = interrupted(&sort, sort.sort(false), sleep(3 * SECOND));
        let (stopped, waited) = futures::join!(stopped, wait);
        assert!(control(&job).running().is_none());
        assert_eq!(
            [kind(stopped), kind(waited)],
            [ErrorKind::Interrupted, ErrorKind::Output].map(Some)
        );
    });
}

/// The sort has not heard that its order is stored, and `wait` has started a driver for that.
#[test]
fn such_a_ctrl_c_cancels_no_job_that_is_stored_just_then() {
    let mut jobs = 0;
    for millis in (10_000..13_000).step_by(50) {
        run(async {
            let job = job("--slow-ack 100% --stall-time 20s --fault-keys relay-control");
            let (sort, other) = (Command::new(&job), Command::new(&job));
            let mut wait = pin!(other.wait());
            let moment = async {
                await_key(&job, CONTROL).await;
                // The reply stays held up, while `wait` and Ctrl-C can write that record.
                set_faults(&job, "");
                within(millis * SECOND / 1000, &mut wait).await;
            };
            let stopped = interrupted(&sort, sort.sort(false), moment).await;
            assert_eq!(kind(stopped), Some(ErrorKind::Interrupted));
            assert!(control(&job).running().is_none());
            job.await_drivers().await;
            jobs += keys(&job, ".job.json").len();
            let again = within(10 * SECOND, Command::new(&job).sort(false)).await;
            assert!(again.is_none(), "{again:?}, at {millis} ms");
        });
    }
    assert!(jobs > 0);
}

/// What refused sorts leave, if from some moment on a standby's requests take `stall` more. A deletion that is as late
/// as the write can hide it.
fn remains_of_refusals(stall: &str, spares_deletions: bool) -> Vec<String> {
    let (mut late_records, mut remains) = (0, Vec::new());
    for (latency, tenths) in (200..600)
        .step_by(50)
        .flat_map(|it| (0..40).map(move |at| (it, at)))
    {
        run(async {
            let latency = format!("--latency {latency}ms");
            let job = job(&latency);
            let mut sort = Command::new(&job);
            sort.max_dollars = Some(0.005);
            let strike = async {
                await_key(&job, ".bulletin").await;
                sleep(tenths * SECOND / 10).await;
                let faults = format!("--stall 100% --stall-time {stall} --fault-keys .standby");
                set_faults(&job, &format!("{latency} {faults}"));
                job.world.set_faults(Faults {
                    spares_deletions,
                    ..Faults::clone(&job.world.faults())
                });
            };
            let (end, ()) = futures::join!(sort.sort(false), strike);
            assert_eq!(kind(end), Some(ErrorKind::CostLimit));
            let is_late = within(20 * SECOND, await_key(&job, ".standby")).await;
            late_records += u32::from(is_late.is_some());
            job.await_drivers().await;
            sleep(20 * SECOND).await;
            remains.extend(keys(&job, "_job/"));
        });
    }
    assert!(late_records > 0);
    remains
}

#[test]
fn a_standby_whose_first_record_lands_after_a_refusal_removes_it() {
    for spares_deletions in [false, true] {
        let remains = ["1500ms", "3s"].map(|it| remains_of_refusals(it, spares_deletions));
        assert_eq!(remains.concat(), [""; 0], "spared: {spares_deletions}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn so_it_does_however_late_that_lands() {
    let remains = remains_of_refusals("9s", true);
    assert!(remains.is_empty(), "known issue: {remains:?}");
}
