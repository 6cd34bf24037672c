//! The promises hold in thousands of fault histories.

#[path = "common/priority.rs"]
mod priority;

use priority::give_way;
use rayon::prelude::*;
use skysort_sim::history::{Defect, Family, replay_with};

fn assert_pass(family: Family, seeds: impl IntoParallelIterator<Item = u64>) {
    give_way();
    let failures: Vec<_> = seeds
        .into_par_iter()
        .filter_map(|seed| family.replay(seed).err())
        .map(|failure| failure.to_string())
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn assert_all_pass(family: Family) {
    assert_pass(family, family.standing_seeds());
}

#[test]
fn every_promise_holds_and_every_job_ends() {
    assert_all_pass(Family::Plain);
}

#[test]
fn the_promises_hold_for_files_that_are_joined() {
    assert_all_pass(Family::Joined);
}

#[test]
fn the_promises_hold_for_files_that_are_streamed() {
    assert_all_pass(Family::Streamed);
}

#[test]
fn the_promises_hold_for_merges_of_earlier_results() {
    assert_all_pass(Family::Merged);
}

#[test]
fn the_promises_hold_for_input_that_is_in_order() {
    assert_all_pass(Family::Ordered);
}

/// A cut finds a merged cell lost, and the only slot is needed to make that again.
#[test]
fn a_cut_waits_for_the_repair_of_a_merged_cell() {
    assert_pass(Family::Plain, [1375]);
}

/// In each, a lost part is made again while silent workers of the first run hold all the slots, and
/// the function's timeout is a minute.
#[test]
fn histories_that_once_hung_end() {
    assert_pass(
        Family::Plain,
        [
            7003535,
            52017988,
            52041254,
            52054334,
            14810813617,
            14810816542,
            1700000145,
            1700011489,
        ],
    );
}

/// In the first, a storm of refusals made the store's expected rate negative. The others end while
/// many workers are silent.
#[test]
fn histories_that_once_failed_pass() {
    assert_pass(Family::Plain, [910035331]);
    assert_pass(Family::Billed, [911001735, 911001038, 921002446]);
}

/// In a storm of refusals, two errors far apart or a few refused HEADs had a sound home taken for dead.
#[test]
fn a_resume_in_a_storm_makes_no_finished_cell_again() {
    assert_pass(Family::Plain, [1720003654, 1720016863, 3100016405]);
    assert_pass(Family::Scattered, [5100000165]);
}

/// It stores the job's record, and hears that it has won only once another driver leads.
#[test]
fn a_jobs_creator_that_slept_starts_no_worker_beside_its_successor() {
    assert_pass(Family::Plain, [5200015145]);
}

/// The only trace of a killed driver's worker is a record, which is damaged as the next driver reads it.
#[test]
fn a_history_that_once_passed_the_limit_on_workers_keeps_it() {
    assert_pass(Family::Plain, [5800077514]);
}

#[test]
fn they_hold_for_tables_too() {
    assert_all_pass(Family::Table);
}

/// In each, a command checks the committed parts against the CRCs in their manifest.
#[test]
fn a_simulated_table_s_manifest_has_the_crcs_of_its_parts() {
    assert_pass(Family::Table, [5200005545, 5200007153]);
}

/// Their frozen mergers wake after the clean-up, and find none of their sources.
#[test]
fn mergers_that_outlive_their_sources_make_few_reads() {
    assert_pass(Family::Billed, [8300795, 8300851, 8301216]);
}

#[test]
fn they_hold_when_many_reads_are_wrong() {
    assert_all_pass(Family::Misread);
}

#[test]
fn they_hold_with_sixteen_scratch_buckets() {
    assert_all_pass(Family::Scattered);
}

#[test]
fn they_hold_when_part_of_the_store_dies() {
    assert_all_pass(Family::Dead);
}

#[test]
fn they_hold_when_a_misread_run_and_a_sound_one_lie_in_two_homes() {
    assert_all_pass(Family::Split);
}

#[test]
fn they_hold_for_jobs_in_a_queue_with_broken_tickets() {
    assert_all_pass(Family::Queued);
}

#[test]
fn they_hold_for_drivers_in_functions_and_every_relay_ends() {
    assert_all_pass(Family::Relayed);
}

#[test]
fn they_hold_for_many_sorts_of_one_job_in_a_slow_store() {
    assert_all_pass(Family::Slow);
}

/// A function's driver is called after the laptop has taken over, and must not take that for dead.
#[test]
fn no_driver_works_beside_the_laptop_that_relieves_them() {
    assert_pass(Family::Slow, [77076]);
}

/// A driver stops a worker that it has adopted, while no session that lists that worker has been stored.
#[test]
fn an_adopted_worker_that_was_stopped_counts_against_the_next_drivers_limit() {
    assert_pass(Family::Slow, [77474, 78440]);
}

#[test]
fn drivers_in_functions_are_in_the_bill() {
    assert_all_pass(Family::RelayedBilled);
}

/// In each, reading back the parts that have no receipts takes longer than a driver lives.
#[test]
fn what_one_driver_has_had_read_back_is_not_read_again_for_the_next() {
    assert_pass(Family::RelayedBilled, [25, 33]);
}

#[test]
fn a_misread_file_is_read_again_by_drivers_that_live_twenty_seconds() {
    assert_pass(Family::Relayed, [9420000421, 9400000258]);
}

/// They live for twenty seconds, and four jobs share a store of 200 reads a second.
#[test]
fn drivers_get_past_records_that_take_a_whole_shift_to_read() {
    assert_pass(Family::Relayed, [9630001229]);
}

/// It dies between the last check and the mark, while three of its workers are frozen.
#[test]
fn a_driver_that_dies_just_after_the_commit_leaves_its_receipts_and_its_rows() {
    assert_pass(Family::RelayedBilled, [9420000751]);
}

#[test]
fn a_watcher_that_slept_bills_the_drivers_that_woke_after_the_end() {
    assert_pass(Family::RelayedBilled, [9200000017, 9200000289]);
}

#[test]
fn a_history_whose_bill_was_once_too_high_passes() {
    assert_pass(Family::RelayedBilled, [9200000034]);
}

#[test]
fn the_reported_bill_is_the_true_one() {
    assert_all_pass(Family::Billed);
}

/// Its tally freezes while it reads the workers' records, and wakes after the clean-up.
#[test]
fn a_late_tally_adds_little_to_the_bill() {
    assert_pass(Family::Billed, [7711742]);
}

/// Many of their workers are frozen after their last records, where no driver times the reply.
#[test]
fn freezes_that_no_reply_shows_are_billed_as_the_others_were() {
    assert_pass(Family::Billed, [946000307, 921002148, 911001480]);
}

#[test]
fn they_hold_when_many_reads_of_the_jobs_records_are_wrong() {
    assert_all_pass(Family::Garbled);
}

#[test]
fn a_store_that_ignores_the_conditions_of_writes_is_refused_before_it_can_do_harm() {
    give_way();
    // The defect ends with the other faults, and a job that was refused is then started.
    let failures: Vec<_> = (0..1000)
        .into_par_iter()
        .filter_map(|seed| replay_with(Defect::IgnoresIfNoneMatch, seed).err())
        .map(|failure| failure.to_string())
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_store_that_breaks_its_contract_is_found_out() {
    let harm = "a committed part holds wrong records";
    let mut failures = (0..2000).filter_map(|seed| replay_with(Defect::IgnoresIfMatch, seed).err());
    assert!(failures.any(|failure| failure.broken.iter().any(|broken| broken == harm)));
}

#[test]
fn one_seed_gives_one_history() {
    give_way();
    (0..50)
        .into_par_iter()
        .for_each(|seed| assert_eq!(Family::Plain.replay(seed), Family::Plain.replay(seed)));
}

#[test]
fn a_table_that_fits_two_passes_only_in_small_blocks_is_sorted() {
    if let Err(failure) = Family::Table.replay(9410000424) {
        panic!("{failure}");
    }
}
