//! The promises hold in thousands of fault histories.

use rayon::prelude::*;
use skysort_sim::history::replay;

const HISTORIES: u64 = 2000;

#[test]
fn every_promise_holds_and_every_job_ends() {
    let failures: Vec<_> = (0..HISTORIES)
        .into_par_iter()
        .filter_map(|seed| replay(seed).err())
        .map(|failure| failure.to_string())
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn one_seed_gives_one_history() {
    (0..50)
        .into_par_iter()
        .for_each(|seed| assert_eq!(replay(seed), replay(seed)));
}
