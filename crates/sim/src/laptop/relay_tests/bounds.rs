//! Each command's limits hold for the job, whoever leads it.

use super::*;

const DRIVERS: [Driver; 2] = [Driver::Cloud, Driver::Laptop];

fn with_workers(job: &Arc<Tenant>, driver: Driver, workers: u32) -> Command {
    Command::with(job, |it| {
        (it.driver, it.workers) = (Some(driver), Some(workers))
    })
}

/// The most workers that ran as one began, after the first `events` of the log of `job`.
fn most_workers_after(job: &Tenant, events: usize) -> u32 {
    let (mut running, mut most) = (0, 0);
    for (number, event) in job.log().iter().enumerate() {
        match event {
            Event::Started { .. } if number < events => running += 1,
            Event::Started { .. } => (running, most) = (running + 1, most.max(running + 1)),
            Event::Stopped(_) => running -= 1,
            _ => {}
        }
    }
    most
}

#[test]
fn a_lower_limit_on_workers_reaches_the_leader() {
    for (first, second) in DRIVERS
        .into_iter()
        .flat_map(|it| DRIVERS.map(|other| (it, other)))
    {
        for millis in [1200, 1600, 10_000] {
            run(async {
                let job = Tenant::new(&World::new(scenario("")), 0, true);
                let (sort, other) = (with_workers(&job, first, 8), with_workers(&job, second, 3));
                let heard = async {
                    sleep(20 * SECOND).await;
                    job.log().len()
                };
                let later = other.sort_at(Duration::from_millis(millis), None);
                let (end, other_end, events) = futures::join!(sort.sort(false), later, heard);
                assert_eq!(end.unwrap().manifest, other_end.unwrap().unwrap().manifest);
                assert_eq!(
                    most_workers_after(&job, events),
                    3,
                    "{first:?}, {second:?}, {millis}"
                );
            });
        }
    }
}

#[test]
fn it_holds_for_an_earlier_command_that_leads_once_both_others_have_gone() {
    for driver in DRIVERS {
        run(async {
            let job = Tenant::new(&World::new(scenario("")), 0, true);
            let [first, heir, last] = [2, 8, 3].map(|it| with_workers(&job, driver, it));
            within(
                5 * SECOND,
                with_workers(&job, Driver::Laptop, 8).sort(false),
            )
            .await;
            let gone = async {
                interrupted(&first, first.sort(false), sleep(25 * SECOND))
                    .await
                    .unwrap_err();
                job.log().len()
            };
            let killed = within(22 * SECOND, last.sort_at(15 * SECOND, None));
            let (events, end, _) = futures::join!(gone, heir.sort_at(10 * SECOND, None), killed);
            end.unwrap().unwrap();
            assert_eq!(most_workers_after(&job, events), 3, "{driver:?}");
        });
    }
}

#[test]
fn a_cost_limit_holds_while_several_commands_or_a_repeated_one_list_the_input() {
    const LIMIT: f64 = 0.03;
    for (commands, head_start) in [(4, 0), (1, 80_u32)] {
        run(async {
            let job = job("");
            within(head_start * SECOND, on_laptop(&job).sort(false)).await;
            job.world.settle().await;
            set_faults(&job, "--slow-down 100% --fault-keys input-0/");
            let sort = async |_| {
                let mut command = Command::new(&job);
                command.max_dollars = Some(LIMIT);
                command.sort(false).await.unwrap_err();
            };
            futures::future::join_all((0..commands).map(sort)).await;
            let spent = dollars(&job).await;
            assert!(spent <= LIMIT, "${spent} under {commands} commands");
        });
    }
}

#[test]
fn a_cost_limit_that_is_spent_already_stops_a_command_that_only_followed() {
    for first in DRIVERS {
        for second in DRIVERS {
            run(async {
                let job = job("");
                let [leader, follower] = [first, second].map(|it| with_workers(&job, it, 8));
                let refused = async {
                    sleep(20 * SECOND).await;
                    let mut command = on_laptop(&job);
                    command.max_dollars = Some(0.0001);
                    command.sort(false).await
                };
                let later = async {
                    sleep(5 * SECOND).await;
                    follower.sort(false).await
                };
                let ends: [_; 3] = futures::join!(leader.sort(false), later, refused).into();
                let limit = [Some(ErrorKind::CostLimit); 3];
                assert_eq!(ends.map(kind), limit, "{first:?}, {second:?}");
                Command::new(&job).sort(false).await.unwrap();
            });
        }
    }
}

#[test]
fn ctrl_c_brings_back_no_earlier_limit() {
    for seed in 0..4 {
        run(async {
            let job = Tenant::new(&World::new(scenario(&format!("--seed {seed}"))), 0, true);
            let [first, second, last] = [8, 8, 3].map(|it| with_workers(&job, Driver::Cloud, it));
            let gone = async {
                sleep(10 * SECOND).await;
                let end = interrupted(&last, last.resume(), sleep(10 * SECOND)).await;
                assert_eq!(kind(end), Some(ErrorKind::Interrupted));
                job.log().len()
            };
            let (end, other, events) =
                futures::join!(first.sort(false), second.sort_at(4 * SECOND, None), gone);
            assert_eq!(end.unwrap().manifest, other.unwrap().unwrap().manifest);
            assert_eq!(most_workers_after(&job, events), 3, "seed {seed}");
        });
    }
}

#[test]
fn nor_does_a_command_that_wakes_after_the_job_has_been_resumed() {
    for driver in DRIVERS {
        run(async {
            let job = Tenant::new(&World::new(scenario("")), 0, true);
            let (sleeper, lower) = (
                with_workers(&job, driver, 8),
                with_workers(&job, Driver::Cloud, 3),
            );
            let mut sort = pin!(sleeper.sort(false));
            within(5 * SECOND, &mut sort).await;
            for command in [lower, Command::with(&job, |it| it.workers = None)] {
                interrupted(&command, command.resume(), sleep(15 * SECOND))
                    .await
                    .unwrap_err();
            }
            let events = job.log().len();
            sort.await.unwrap();
            assert_eq!(most_workers_after(&job, events), 3, "{driver:?}");
        });
    }
}

#[test]
fn a_resume_takes_a_limit_that_no_driver_has_read() {
    for driver in DRIVERS {
        run(async {
            let dying = scenario("--kill-first-drivers 2 --strike-drivers-after 5s");
            let job = Tenant::new(&World::new(dying), 0, true);
            within(3 * SECOND, Command::new(&job).sort(false)).await;
            sleep(3 * SECOND).await;
            let lower = with_workers(&job, Driver::Cloud, 3);
            interrupted(&lower, lower.resume(), sleep(3 * SECOND))
                .await
                .unwrap_err();
            job.world.settle().await;
            let events = job.log().len();
            let plain = Command::with(&job, |it| (it.driver, it.workers) = (Some(driver), None));
            plain.resume().await.unwrap();
            assert_eq!(most_workers_after(&job, events), 3, "{driver:?}");
        });
    }
}
