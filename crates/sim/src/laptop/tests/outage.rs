//! The store and all workers, lost at once.

use super::*;

/// How long the store is down.
const OUTAGE: Duration = Duration::from_secs(3);

/// Has all the workers that start in the next 3 s vanish, and cuts their replies. Then the store is
/// down for the length of the `outage`.
async fn lose_everything(job: &Tenant, outage: Duration) {
    let calm = Faults::from(job.world.conditions());
    let mut faults = calm.clone();
    (faults.functions.vanish, faults.store.cut_invoke) = (1.0, 1.0);
    job.world.set_faults(faults.clone());
    sleep(3 * SECOND).await;
    faults.store.outage = true;
    job.world.set_faults(faults);
    sleep(outage).await;
    job.world.set_faults(calm);
}

#[test]
fn a_job_that_has_lost_all_its_workers_resumes_under_ten_times_its_cost() {
    let calm = run(async {
        let job = job(10e6);
        Command::new(&job).sort(false).await.unwrap();
        dollars(&job).await
    });
    run(async {
        let job = job(10e6);
        let limited = || {
            let mut command = Command::new(&job);
            command.max_dollars = Some(10.0 * calm);
            command
        };
        let first = async { within(4 * SECOND, limited().sort(false)).await };
        assert!(join(lose_everything(&job, OUTAGE), first).await.1.is_none());
        limited().sort(false).await.unwrap();
    });
}
