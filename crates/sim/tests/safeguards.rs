//! Without any one of the product's safeguards, a fault history fails.
//!
//! Each test searches histories that pass in `histories.rs`, so the removal is the cause.
#![cfg(debug_assertions)]

#[path = "common/priority.rs"]
mod priority;

use priority::give_way;
use rayon::prelude::*;
use skysort_core::names::{PART, WORK};
use skysort_core::safeguard::Safeguard;
use skysort_sim::history::Family;

const WRONG_RECORDS: &str = "a committed part holds wrong records";
const NEEDLESS_FAILURE: &str = "a job failed for good, after faults that it should survive";

fn assert_needed(safeguard: Safeguard, family: Family, harm: &str) {
    give_way();
    let shows_harm = |seed| {
        let ending = safeguard.removed_for(|| family.replay(seed));
        ending.is_err_and(|failure| failure.broken.iter().any(|it| it.starts_with(harm)))
    };
    assert!(
        family.standing_seeds().into_par_iter().any(shows_harm),
        "without {safeguard:?}, no history showed that {harm}"
    );
}

#[test]
fn a_part_is_created_only_if_absent() {
    let harm = "a committed file was written over";
    assert_needed(Safeguard::CreateIfAbsent(PART), Family::Plain, harm);
}

#[test]
fn so_is_an_intermediate() {
    let harm = "a run was written over with a misread one";
    assert_needed(Safeguard::CreateIfAbsent(WORK), Family::Misread, harm);
}

#[test]
fn so_is_a_jobs_record() {
    let harm = "a job's record or stage was written over";
    assert_needed(Safeguard::CreateIfAbsent(".job.json"), Family::Plain, harm);
}

#[test]
fn so_is_a_stage() {
    let harm = "a job's record or stage was written over";
    assert_needed(Safeguard::CreateIfAbsent(".stage-"), Family::Plain, harm);
}

#[test]
fn so_is_the_outcome() {
    let harm = "a job ended twice";
    assert_needed(
        Safeguard::CreateIfAbsent(".outcome.json"),
        Family::Plain,
        harm,
    );
}

#[test]
fn reads_of_the_input_are_pinned() {
    assert_needed(Safeguard::IfMatch, Family::Plain, WRONG_RECORDS);
}

#[test]
fn the_parts_are_proved_to_be_the_input() {
    assert_needed(Safeguard::Proof, Family::Plain, WRONG_RECORDS);
}

#[test]
fn the_parts_are_looked_for_before_the_commit() {
    assert_needed(
        Safeguard::LastLook,
        Family::Plain,
        "a committed part is missing",
    );
}

#[test]
fn the_input_is_checked_against_its_crcs() {
    assert_needed(Safeguard::InputChecksum, Family::Misread, NEEDLESS_FAILURE);
}

#[test]
fn small_records_are_checked_against_theirs() {
    assert_needed(Safeguard::RecordChecksum, Family::Garbled, NEEDLESS_FAILURE);
}

#[test]
fn a_run_is_made_twice_before_it_replaces_another() {
    let harm = "a run was written over with a misread one";
    assert_needed(Safeguard::Rehearsal, Family::Misread, harm);
}

#[test]
fn a_silent_worker_holds_its_slot() {
    let harm = "more workers ran at once than were allowed";
    assert_needed(Safeguard::SilentWorkersSlot, Family::Plain, harm);
}
