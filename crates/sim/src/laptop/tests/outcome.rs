//! What a user loses if a job's outcome can be written over.

use skysort_core::formats::job::Outcome;
use skysort_core::names::MANIFEST;
use skysort_core::safeguard::Safeguard;

use super::*;

/// Whether a job that `cancel` has called cancelled can go on to store a result, if its driver sleeps
/// just before the commit.
fn cancelled_job_stores_a_result() -> bool {
    let commit = run(async { time_to_store(&job(10e6), ".outcome.json").await });
    (0..600).step_by(5).any(|early_ms| {
        run(async {
            let job = job(10e6);
            let (sorter, canceller) = (Command::new(&job), Command::new(&job));
            let mut sort = pin!(sorter.sort(false));
            within(commit - Duration::from_millis(early_ms), &mut sort).await;
            // A job that has all its parts is not cancelled.
            job.lose_parts(1);
            let output = canceller.output();
            let told = canceller.client.job(&output).cancel().await;
            drop(sort.await);
            told == Ok(Outcome::Cancelled) && job.read(&(job.output() + MANIFEST)).is_some()
        })
    })
}

#[test]
fn a_cancelled_job_stays_so_only_because_its_outcome_is_created_once() {
    assert!(!cancelled_job_stores_a_result());
    let safeguard = Safeguard::CreateIfAbsent(".outcome.json");
    assert!(safeguard.removed_for(cancelled_job_stores_a_result));
}
