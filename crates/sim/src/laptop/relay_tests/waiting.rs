//! `wait` tells of the job that is in its OUTPUT, whatever relays lie there.

use super::*;

/// A detached job that has just lost both its drivers.
async fn lost_job() -> Arc<Tenant> {
    let job = job("--timeout 60s --kill-first-drivers 2 --strike-drivers-after 5s");
    Command::new(&job).detach().await.unwrap();
    job.await_drivers().await;
    job
}

#[test]
fn it_checks_the_result_of_a_detached_job() {
    run(async {
        let job = job("");
        Command::new(&job).detach().await.unwrap();
        job.await_drivers().await;
        let sorted = Command::new(&job).wait().await.unwrap();
        assert!(!sorted.already && sorted.seconds > 60.0);
        job.lose_parts(1);
        assert_eq!(
            kind(Command::new(&job).wait().await),
            Some(ErrorKind::Damaged)
        );
    });
}

#[test]
fn it_does_not_drive_the_original_of_a_copy() {
    run(async {
        let job = lost_job().await;
        let copy = |key: &str| key.replace("/output-", "/copy-");
        for key in keys(&job, &job.output()) {
            let mut objects = job.objects.lock();
            let object = objects.get(&key).unwrap().clone();
            objects.insert(&copy(&key), object);
        }
        let end = Command::new(&job)
            .client
            .wait(&location(&copy(&job.output())))
            .await;
        assert_eq!(
            (kind(end), job.committed_at()),
            (Some(ErrorKind::Output), None)
        );
    });
}

#[test]
fn it_does_not_revive_a_job_that_has_been_replaced() {
    for command in [Command::new, on_laptop] {
        run(async {
            let job = lost_job().await;
            command(&job).sort(true).await.unwrap();
            Command::new(&job).wait().await.unwrap();
        });
    }
}

#[test]
fn it_does_not_revive_one_that_a_later_command_has_stopped() {
    for command in [Command::new, on_laptop] {
        run(async {
            let job = lost_job().await;
            let mut resume = command(&job);
            resume.max_dollars = Some(0.008);
            assert_eq!(kind(resume.resume().await), Some(ErrorKind::CostLimit));
            Command::new(&job).wait().await.unwrap_err();
            job.await_drivers().await;
            assert_eq!(job.committed_at(), None);
        });
    }
}

#[test]
fn it_does_not_repeat_the_refusal_of_another_command() {
    for seed in 0..8 {
        run(async {
            let job = job(&format!("--seed {seed}"));
            Command::new(&job).detach().await.unwrap();
            let stranger = Command::new(&job);
            let (mut spec, options) = stranger.request(false);
            spec.sink.file_bytes = Some(12_000_000);
            let wait = async {
                sleep(SECOND / 2).await;
                Command::new(&job).wait().await
            };
            set_faults(&job, "--stall 100% --stall-time 2s --fault-keys .job.json");
            let (refused, waited) = futures::join!(stranger.client.sort(&spec, options), wait);
            assert_eq!(
                (kind(refused), kind(waited)),
                (Some(ErrorKind::Output), None)
            );
        });
    }
}

#[test]
fn it_outlasts_ctrl_c_on_one_of_two_commands() {
    run(async {
        let job = job("");
        let sort = Command::new(&job);
        let wait = async |tenths: u32| {
            sleep(5 * SECOND + tenths * SECOND / 10).await;
            Command::new(&job).wait().await
        };
        let colleagues = async {
            for _ in 0..8 {
                sleep(8 * SECOND).await;
                let other = Command::new(&job);
                interrupted(&other, other.resume(), sleep(3 * SECOND))
                    .await
                    .unwrap_err();
            }
            Ok(())
        };
        let waits = futures::future::try_join_all((0..5).map(wait));
        futures::try_join!(sort.sort(false), waits, colleagues).unwrap();
    });
}

#[test]
fn it_gives_the_error_that_stopped_a_sort_which_was_not_detached() {
    for command in [Command::new, on_laptop] {
        run(async {
            let job = job("--slow 100%");
            let mut sort = command(&job);
            sort.max_dollars = Some(0.0227);
            let error = sort.sort(false).await.unwrap_err();
            assert_eq!(Command::new(&job).wait().await.unwrap_err(), error);
        });
    }
}

#[test]
fn it_follows_a_sort_that_is_still_listing_the_input_of_a_stopped_job() {
    run(async {
        let job = job("");
        within(5 * SECOND, on_laptop(&job).sort(false)).await;
        sleep(20 * SECOND).await;
        set_faults(&job, "--slow-down 100% --fault-keys input-0/");
        let [sort, wait] = [(); 2].map(|()| Command::new(&job));
        let later = async {
            sleep(3 * SECOND).await;
            let mut wait = pin!(wait.wait());
            assert!(within(5 * SECOND, &mut wait).await.is_none());
            set_faults(&job, "");
            wait.await
        };
        futures::try_join!(sort.sort(false), later).unwrap();
    });
}
