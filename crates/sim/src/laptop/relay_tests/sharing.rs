//! Many commands of one job share one relay, and its limits.

use futures::future::join_all;

use super::*;

const LIMIT: f64 = 0.0252;

/// Runs so many `sorts` of one `job`, a little after each other, and gives how they have ended.
async fn sort_together(
    job: &Arc<Tenant>,
    sorts: u32,
    limit: Option<f64>,
) -> Vec<Option<ErrorKind>> {
    let sort = async |number: u32| {
        sleep(number * number * SECOND / 4).await;
        let mut command = Command::new(job);
        command.max_dollars = limit;
        kind(command.sort(false).await)
    };
    join_all((0..sorts).map(sort)).await
}

#[test]
fn six_sorts_cost_hardly_more_than_one_and_have_two_drivers() {
    let [one, six] = [1, 6].map(|sorts| {
        run(async {
            let job = job("");
            let ends = sort_together(&job, sorts, None).await;
            assert!(ends.iter().all(Option::is_none), "{ends:?}");
            assert_eq!(job.commands() as u32, sorts + 2);
            dollars(&job).await
        })
    });
    assert!(six < 1.05 * one, "${six} against ${one}");
}

#[test]
fn six_sorts_keep_to_the_cost_limit_in_an_outage() {
    let faults = [
        "--outage",
        "--request-timeout 100%",
        "--slow-down 100% --fault-keys input-",
        "--internal-error 100% --fault-keys .bulletin",
        "--stall 100% --stall-time 12s",
    ];
    let mut passed = Vec::new();
    for fault in faults {
        for (onset, length) in [
            (0, 60),
            (1, 280),
            (10, 60),
            (10, 280),
            (10, 1000),
            (200, 280),
        ] {
            run(async {
                let job = job("--slow 100%");
                let outage = async {
                    sleep(onset * SECOND + SECOND / 2).await;
                    set_faults(&job, &format!("--slow 100% {fault}"));
                    sleep(length * SECOND).await;
                    set_faults(&job, "--slow 100%");
                };
                let (ends, ()) = futures::join!(sort_together(&job, 6, Some(LIMIT)), outage);
                let share = dollars(&job).await / LIMIT;
                if share > 1.0 {
                    passed.push(format!(
                        "{fault} from {onset} s for {length} s: {share:.3}, {ends:?}"
                    ));
                }
            });
        }
    }
    assert!(passed.is_empty(), "{passed:#?}");
}

#[test]
fn six_sorts_that_can_afford_an_outage_all_succeed_and_start_one_relay_after_it() {
    run(async {
        let job = job("");
        let outage = async {
            sleep(10 * SECOND).await;
            set_faults(&job, "--outage");
            sleep(280 * SECOND).await;
            set_faults(&job, "");
        };
        let (ends, ()) = futures::join!(sort_together(&job, 6, Some(0.0385)), outage);
        assert_eq!((ends, job.commands()), (vec![None; 6], 6 + 4));
        assert!(dollars(&job).await <= 0.0385);
    });
}

#[test]
fn a_sort_that_names_no_limit_lifts_none_from_a_running_job() {
    for (first, second) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        run(async {
            let (job, commands) = (job("--slow 100%"), [Command::new, on_laptop]);
            let (mut limited, later) = (commands[first](&job), commands[second](&job));
            limited.max_dollars = Some(LIMIT);
            let (end, later) =
                futures::join!(limited.sort(false), later.sort_at(10 * SECOND, None));
            let ends = [end, later.unwrap()].map(kind);
            assert_eq!(ends, [Some(ErrorKind::CostLimit); 2], "{first}, {second}");
            assert!(dollars(&job).await <= LIMIT, "{first}, {second}");
            commands[second](&job).sort(false).await.unwrap();
        });
    }
}

#[test]
fn a_restart_that_is_refused_leaves_a_detached_job_running() {
    run(async {
        let job = job("");
        Command::new(&job).detach().await.unwrap();
        let mut restart = Command::new(&job);
        restart.max_dollars = Some(0.009);
        assert_eq!(kind(restart.sort(true).await), Some(ErrorKind::CostLimit));
        job.await_drivers().await;
        assert!(job.committed_at().is_some());
    });
}
