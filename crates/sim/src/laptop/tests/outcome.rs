//! What a user loses if a job's outcome can be written over.

use skysort_core::formats::job::Outcome;
use skysort_core::names::MANIFEST;
use skysort_core::safeguard::Safeguard;

use super::*;

/// Whether a job that `cancel` has called cancelled can go on to store a result, if its driver sleeps
/// just before the commit.
fn cancelled_job_stores_a_result() -> bool {
    // The run that times the commit is set up as the others are, since any difference changes its course.
    let set_up = || {
        let job = job(10e6);
        (Command::new(&job), Command::new(&job), job)
    };
    let commit = run(async {
        let (sorter, _canceller, job) = set_up();
        let began = job.world.elapsed();
        sorter.sort(false).await.unwrap();
        let outcome = |event| match event {
            Event::Stored { key, object } if key.ends_with(".outcome.json") => Some(object),
            _ => None,
        };
        job.log().into_iter().find_map(outcome).unwrap().written_at - began
    });
    (0..600).step_by(5).any(|early_ms| {
        run(async {
            let (sorter, canceller, job) = set_up();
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
