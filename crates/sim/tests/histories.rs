//! The promises hold in thousands of fault histories, and cease to if any safeguard is removed.

use rayon::prelude::*;
use skysort_sim::history::{Safeguard, replay};

const HISTORIES: u64 = 2000;

#[test]
fn every_promise_holds_and_every_job_ends() {
    let failures: Vec<_> = (0..HISTORIES)
        .into_par_iter()
        .filter_map(|seed| replay(seed, None).err())
        .collect();
    let lines: Vec<_> = failures.iter().map(ToString::to_string).collect();
    assert!(lines.is_empty(), "{}", lines.join("\n"));
}

#[test]
fn one_seed_gives_one_history() {
    for seed in 0..50 {
        assert_eq!(replay(seed, None), replay(seed, None));
    }
}

#[test]
fn each_safeguard_is_needed() {
    for (removed, consequence) in [
        (Safeguard::CreateIfAbsent, "a committed part is missing"),
        (Safeguard::OutcomeRecord, "a committed part is missing"),
        (
            Safeguard::BlockChecksums,
            "a job failed for good, after faults that it should survive",
        ),
        (Safeguard::IfMatch, "a committed part holds wrong records"),
        (Safeguard::Proof, "a committed part holds wrong records"),
    ] {
        let shows = |seed| {
            replay(seed, Some(removed))
                .is_err_and(|failure| failure.broken.contains(&consequence.into()))
        };
        assert!(
            (0..10 * HISTORIES).any(shows),
            "without {removed:?}, no history showed that {consequence}"
        );
    }
}
