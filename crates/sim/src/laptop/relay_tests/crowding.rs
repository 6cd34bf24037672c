//! Drivers and workers on one quota.

use futures::future::join_all;

use super::*;
use crate::scenario::Arrival;

fn small_jobs(jobs: u32, options: &str) -> Vec<Arc<Tenant>> {
    let world = World::new(Scenario {
        jobs,
        bytes: 20_000_000,
        ..scenario(options)
    });
    Vec::from_iter((0..jobs).map(|number| Tenant::new(&world, number, false)))
}

#[test]
fn sorts_that_start_together_leave_room_for_their_workers() {
    for (jobs, quota, buckets) in [
        (8, 16, 4),
        (16, 16, 4),
        (40, 16, 4),
        (16, 16, 0),
        (140, 256, 4),
    ] {
        run(async {
            let all = small_jobs(
                jobs,
                &format!("--concurrency {quota} --scratch-buckets {buckets}"),
            );
            let sort = async |job| Command::new(job).sort(false).await.unwrap();
            let ended = within(180 * SECOND, join_all(all.iter().map(sort))).await;
            assert!(ended.is_some(), "{jobs} on {quota}, with {buckets} buckets");
        });
    }
}

#[test]
fn those_that_detach_together_commit_or_are_refused() {
    for jobs in [8, 16] {
        run(async {
            let all = small_jobs(jobs, "--concurrency 16 --scratch-buckets 4");
            let commits = async |job| {
                let refusal = kind(Command::new(job).detach().await);
                job.await_drivers().await;
                assert!(refusal == Some(ErrorKind::Limit) || job.committed_at().is_some());
                refusal.is_none()
            };
            let ends = within(180 * SECOND, join_all(all.iter().map(commits)))
                .await
                .unwrap();
            assert!(ends.iter().filter(|it| **it).count() >= 8, "{ends:?}");
        });
    }
}

#[test]
fn a_job_that_a_laptop_drives_makes_way_for_the_driver_of_a_small_one() {
    run(async {
        let (bytes, at) = (1_000_000, 10 * SECOND);
        let world = World::new(Scenario {
            also: vec![Arrival { bytes, at }],
            workers: None,
            worker_link: Some(200e3),
            ..scenario_at("--link 200kB --concurrency 20 --scratch-buckets 4")
        });
        let [long, small] = [0, 1].map(|number| Tenant::new(&world, number, false));
        let (long, small) = (on_laptop(&long), Command::new(&small));
        tokio::select! {
            biased;
            _ = long.sort(false) => panic!("the long job was first"),
            end = small.sort_at(at, None) => assert!(end.unwrap().unwrap().seconds < 40.0),
        }
    });
}

#[test]
fn six_long_jobs_that_detach_together_all_commit() {
    for seed in [0, 21, 22, 23, 24, 26] {
        run(async {
            let late = "--delay-event 100% --delay-event-for 5s";
            let world = World::new(Scenario {
                jobs: 6,
                ..scenario(&format!("--concurrency 16 {late} --seed {seed}"))
            });
            let all = Vec::from_iter((0..6).map(|number| Tenant::new(&world, number, false)));
            join_all(all.iter().map(async |job| {
                Command::new(job).detach().await.unwrap();
                assert!(world.elapsed() < 30 * SECOND, "seed {seed}");
                job.await_drivers().await;
                assert!(job.committed_at().is_some());
            }))
            .await;
        });
    }
}

#[test]
fn the_entry_of_a_command_that_was_killed_while_it_waited_is_deleted() {
    run(async {
        let world = World::new(Scenario {
            jobs: 2,
            workers: None,
            worker_link: Some(200e3),
            bytes: 400_000_000,
            ..scenario_at("--link 200kB --concurrency 20")
        });
        let [first, second] = [0, 1].map(|number| Tenant::new(&world, number, false));
        let entries = || world.tickets.lock().starting_at(Bound::Unbounded).count();
        let killed = async {
            sleep(5 * SECOND).await;
            within(2 * SECOND, Command::new(&second).sort(false)).await;
            assert_eq!((entries(), second.commands()), (2, 1));
        };
        let sort = on_laptop(&first);
        futures::join!(sort.sort(false), killed).0.unwrap();
        assert_eq!(entries(), 0);
    });
}

#[test]
fn many_unlike_commands_for_one_job_leave_room_for_its_workers() {
    run(async {
        let job = &small_jobs(1, "--concurrency 16 --scratch-buckets 4")[0];
        let commands = unlike_commands(job);
        let ends = within(
            130 * SECOND,
            join_all(commands.iter().map(|it| it.sort(false))),
        )
        .await;
        assert!(ends.unwrap().iter().all(Result::is_ok));
    });
}

fn unlike_commands(job: &Arc<Tenant>) -> Vec<Command> {
    let command = |seconds: u32| Command::with(job, |it| it.patience = seconds * SECOND);
    Vec::from_iter((20..42).map(command))
}

#[test]
fn they_keep_one_relay_beside_the_leader_if_they_detach_or_a_laptop_leads() {
    for (leader, detaches) in [
        (Driver::Cloud, true),
        (Driver::Laptop, true),
        (Driver::Laptop, false),
    ] {
        run(async {
            let job = job("--concurrency 16 --scratch-buckets 4");
            let first = Command::with(&job, |it| it.driver = Some(leader));
            let join = async |command: Command| {
                sleep(3 * SECOND).await;
                match detaches {
                    true => command.detach().await.unwrap(),
                    false => drop(command.sort(false).await.unwrap()),
                }
            };
            let others = join_all(unlike_commands(&job).into_iter().map(join));
            let count = async {
                sleep(90 * SECOND).await;
                assert!(
                    job.drivers.len() <= 4,
                    "{} beside {leader:?}",
                    job.drivers.len()
                );
            };
            let seconds = futures::join!(first.sort(false), others, count)
                .0
                .unwrap()
                .seconds;
            assert!(seconds < 150.0, "{seconds} s under {leader:?}");
        });
    }
}

/// How the sorts of [`last_commit`] are run.
#[derive(Clone, Copy, Debug)]
enum Way {
    OnLaptop,
    Watched,
    Detached,
}

/// When the last of 16 sorts that start together commits, in seconds. Each could use the whole `quota`.
fn last_commit(way: Way, quota: u32, timeout_s: u32) -> f64 {
    run(async {
        let cloud = format!("--concurrency {quota} --timeout {timeout_s}s --scratch-buckets 4");
        let world = World::new(Scenario {
            jobs: 16,
            bytes: 20_000_000,
            workers: None,
            passes: None,
            worker_link: Some(1e6),
            ..scenario_at(&format!("--link 1MB {cloud}"))
        });
        let all = Vec::from_iter((0..16).map(|number| Tenant::new(&world, number, false)));
        let commit = async |job| {
            match way {
                Way::OnLaptop => drop(on_laptop(job).sort(false).await.unwrap()),
                Way::Watched => drop(Command::new(job).sort(false).await.unwrap()),
                Way::Detached => Command::new(job).detach().await.unwrap(),
            }
            await_commit(job).await
        };
        let ends = within(600 * SECOND, join_all(all.iter().map(commit))).await;
        let last = ends.expect("all should commit").into_iter().max();
        last.unwrap().as_secs_f64()
    })
}

async fn await_commit(job: &Tenant) -> Duration {
    loop {
        match job.committed_at() {
            Some(moment) => return moment,
            None => sleep(SECOND).await,
        }
    }
}

#[test]
fn jobs_that_wait_for_their_turn_leave_their_standbys_slots_to_workers() {
    let on_laptop = last_commit(Way::OnLaptop, 32, 900);
    for (way, timeout_s, most) in [(Way::Watched, 900, 1.35), (Way::Detached, 30, 1.75)] {
        let seconds = last_commit(way, 32, timeout_s);
        assert!(
            seconds < most * on_laptop,
            "{way:?}: {seconds} s for {on_laptop}"
        );
    }
}

/// A known issue: the driver of each job that waits still holds a slot.
#[test]
#[should_panic(expected = "known issue")]
fn jobs_that_fill_half_the_quota_with_drivers_end_as_soon_as_on_laptops() {
    let [here, away] = [Way::OnLaptop, Way::Detached].map(|way| last_commit(way, 32, 900));
    assert!(away < 1.1 * here, "known issue: {} s later", away - here);
}

#[test]
fn the_last_relay_replaces_the_dead_driver_of_a_job_that_waits_with_no_standby() {
    run(async {
        let arrival = |bytes| Arrival {
            bytes,
            at: Duration::ZERO,
        };
        let kill = "--kill-first-drivers 1 --strike-drivers-after 30s";
        let world = World::new(Scenario {
            bytes: 800_000_000,
            also: vec![arrival(200_000_000), arrival(800_000_000)],
            workers: None,
            worker_link: Some(1e6),
            ..scenario_at(&format!(
                "--link 1MB --concurrency 16 --scratch-buckets 4 {kill}"
            ))
        });
        let all = [0, 1, 2].map(|number| Tenant::new(&world, number, false));
        for job in &all {
            Command::new(job).detach().await.unwrap();
        }
        let waiting = &all[0];
        sleep(29 * SECOND - world.elapsed()).await;
        assert_eq!(waiting.drivers.len(), 1, "it should have no standby");
        sleep(2 * SECOND).await;
        assert_eq!(waiting.drivers.len(), 0, "its driver should be dead");
        let commits = join_all(all.iter().map(|it| await_commit(it)));
        assert!(within(600 * SECOND, commits).await.is_some());
    });
}
