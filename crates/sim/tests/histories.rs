//! The promises hold in thousands of fault histories.

use rayon::prelude::*;
use skysort_sim::history::{
    Defect, Ending, Failure, replay, replay_billed, replay_table, replay_with,
};

fn assert_all_pass(
    seeds: impl IntoParallelIterator<Item = u64>,
    replay: fn(u64) -> Result<Ending, Failure>,
) {
    let failures: Vec<_> = seeds
        .into_par_iter()
        .filter_map(|seed| replay(seed).err())
        .map(|failure| failure.to_string())
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn every_promise_holds_and_every_job_ends() {
    assert_all_pass(0..2000, replay);
}

/// In each, a lost part is made again while silent workers of the first run hold all the slots, and
/// the function's timeout is a minute.
#[test]
fn histories_that_once_hung_end() {
    assert_all_pass(
        [
            7003535,
            52017988,
            52041254,
            52054334,
            14810813617,
            14810816542,
        ],
        replay,
    );
}

#[test]
fn they_hold_for_tables_too() {
    assert_all_pass(0..100, replay_table);
}

#[test]
fn the_reported_bill_is_the_true_one() {
    assert_all_pass(0..40, replay_billed);
}

#[test]
fn a_store_that_breaks_its_contract_is_found_out() {
    for (defect, harm) in [
        (Defect::IgnoresIfNoneMatch, "a job ended twice"),
        (
            Defect::IgnoresIfMatch,
            "a committed part holds wrong records",
        ),
    ] {
        let mut failures = (0..2000).filter_map(|seed| replay_with(defect, seed).err());
        assert!(
            failures.any(|failure| failure.broken.iter().any(|broken| broken == harm)),
            "{defect:?} did no harm"
        );
    }
}

#[test]
fn one_seed_gives_one_history() {
    (0..50)
        .into_par_iter()
        .for_each(|seed| assert_eq!(replay(seed), replay(seed)));
}
