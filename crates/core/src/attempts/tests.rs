//! The table, its bill and its replay, against scripted workers.

use std::collections::BTreeSet;
use std::time::Duration;

use super::*;
use crate::cost::{Architecture, Prices};
use crate::formats::session::{AttemptEntry, Fate, Launch, Reason, Session};
use crate::names::Series;
use crate::report::{Phase, Report};
use crate::scheduler::Reply;
use crate::step::Kind;
use crate::tuning::VANISHED;

/// A link moves one cell in 2 s.
pub const CELL_BYTES: u64 = 2_000_000;
const START: Duration = Duration::from_secs(1_800_000_000);
const TIMEOUT: Duration = Duration::from_secs(900);
const SECOND: Duration = Duration::from_secs(1);

/// A merger of 1 GiB that is expected to take 10 s, and writes a record every 2 s.
pub fn launch(ticket: u64, cells: u32) -> Launch {
    Launch {
        ticket,
        kind: Kind::Merge,
        pass: 1,
        step: 2,
        first_cell: 0,
        per_file: 0,
        cells,
        reason: Reason::First,
        memory_bytes: 1 << 30,
        start_s: 0.0,
        lease_s: 2.0,
        keeps_record: true,
        series: Some(Series::Parts),
        cell_bytes: CELL_BYTES,
        opens: 24,
        usual_s: 10.0,
        has_copies: false,
        dollars: None,
        deaths: 0,
        has_short_patience: false,
    }
}

/// An invocation that stored its five cells, which takes 12 s if nothing is in its way.
pub fn finished(start_s: f32, end_s: f32) -> AttemptEntry {
    AttemptEntry {
        start_s,
        end_s,
        billed_s: end_s - start_s,
        done: 5,
        fate: Fate::Finished,
        estimated: false,
        record_bytes: 5 * CELL_BYTES,
        ..launch(0, 5).into()
    }
}

fn report(phase: Phase, seconds: u64, cells: u32, gets: u64) -> Report {
    let mut report = Report {
        launch: Some(launch(0, 4)),
        phase,
        elapsed: Duration::from_secs(seconds),
        opened_after: Some(SECOND),
        done: (0..cells).collect(),
        ..Report::default()
    };
    report.usage.requests.get = gets;
    report.usage.requests.put = u64::from(cells) * 3;
    report
}

fn table(session: u32) -> AttemptTable {
    AttemptTable::new(
        session,
        START,
        Prices::lambda(Architecture::X86_64),
        TIMEOUT,
    )
}

fn start(table: &mut AttemptTable, launch: Launch) -> Ticket {
    let ticket = table.new_ticket();
    let launch = Launch {
        ticket: ticket.number,
        ..launch
    };
    table.launch(ticket, launch).role = Role::Owner { has_backup: false };
    ticket
}

fn stay_awake_until(table: &mut AttemptTable, end_s: u32) {
    (table.seconds() as u32..=end_s).for_each(|now_s| table.advance(START + now_s * SECOND));
}

/// `count` workers that have run for 4 s, and have just said so.
fn at_work(count: u64) -> AttemptTable {
    let mut table = table(0);
    (0..count).for_each(|_| _ = start(&mut table, launch(0, 4)));
    stay_awake_until(&mut table, 4);
    let record = report(Phase::Working, 4, 1, 9);
    (0..count).for_each(|number| table.apply(number.into(), Event::Heard(&record)));
    table
}

fn die(table: &mut AttemptTable, number: u64) {
    table.apply(
        number.into(),
        Event::Replied(&Reply::Died("killed".to_owned())),
    );
}

fn gb_seconds(table: &AttemptTable) -> f64 {
    table.bill().usage.gb_seconds
}

#[test]
fn a_death_is_timed_by_the_driver_unless_it_slept() {
    let mut awake = at_work(1);
    stay_awake_until(&mut awake, 7);
    die(&mut awake, 0);
    assert_eq!(gb_seconds(&awake), 7.0);

    let mut asleep = at_work(1);
    asleep.advance(START + 3600 * SECOND);
    die(&mut asleep, 0);
    assert_eq!(gb_seconds(&asleep), 5.0);
}

#[test]
fn a_late_reply_shows_a_freeze_only_on_a_link_that_is_known_to_be_prompt() {
    for (is_prompt, billed) in [(Some(true), 30.0), (Some(false), 5.0), (None, 5.0)] {
        let mut table = at_work(1);
        stay_awake_until(&mut table, 30);
        table.watch_link(is_prompt);
        let reply = Reply::Reported(report(Phase::Ended, 5, 4, 9).into());
        table.apply(0.into(), Event::Replied(&reply));
        assert_eq!(gb_seconds(&table), billed, "{is_prompt:?}");
    }
}

#[test]
fn a_short_freeze_before_the_reply_is_told_from_a_slow_start_by_the_record() {
    let last = report(Phase::Ended, 4, 4, 9);
    for (heard_s, billed) in [(5, 12.0), (11, 4.0)] {
        let mut table = table(0);
        start(&mut table, launch(0, 4));
        stay_awake_until(&mut table, heard_s);
        table.apply(0.into(), Event::Heard(&last));
        stay_awake_until(&mut table, 12);
        table.apply(
            0.into(),
            Event::Replied(&Reply::Reported(last.clone().into())),
        );
        assert_eq!(gb_seconds(&table), billed);
    }
}

#[test]
fn a_killed_worker_is_billed_from_its_last_record_towards_its_peers() {
    let killed_at = |seconds| {
        let mut table = table(0);
        let [peer, killed] = [0, 1].map(|_| start(&mut table, launch(0, 8)));
        table.apply(killed, Event::Heard(&report(Phase::Working, 2, 0, 100)));
        let reply = Reply::Reported(report(Phase::Ended, 10, 8, 120).into());
        table.apply(peer, Event::Replied(&reply));
        stay_awake_until(&mut table, seconds);
        die(&mut table, 1);
        let entry = &table.entries_of(0)[1];
        (entry.requests.get, entry.requests.put, entry.billed_s)
    };
    assert_eq!(killed_at(6), (110, 12, 6.0));
    assert_eq!(killed_at(50), (120, 24, 50.0));
}

#[test]
fn a_worker_that_is_killed_after_its_last_record_counts_as_a_kill_at_its_own_figures() {
    let mut table = at_work(1);
    table.apply(0.into(), Event::Heard(&report(Phase::Ended, 9, 4, 12)));
    die(&mut table, 0);
    let entry = &table.entries_of(0)[0];
    assert_eq!(
        (entry.fate, entry.estimated, entry.billed_s),
        (Fate::Lost, false, 9.0)
    );
}

#[test]
fn estimates_are_not_made_from_estimates() {
    let mut peers = super::peers::Peers::default();
    peers.add(&AttemptEntry {
        estimated: true,
        ..finished(0.0, 12.0)
    });
    assert!(peers.norm(Kind::Merge, 1).is_none());
}

#[test]
fn a_dead_worker_is_billed_for_the_copies_of_the_parts_that_it_has_stored() {
    let launch = Launch {
        has_copies: true,
        ..launch(0, 40)
    };
    let mut table = table(0);
    let ticket = start(&mut table, launch);
    stay_awake_until(&mut table, 15);
    die(&mut table, 0);
    assert_eq!(table.bill().usage.requests.put, 162);
    table.correct_for_missing(ticket, &launch, 35, 0);
    assert_eq!(table.bill().usage.requests.put, 21);
}

#[test]
fn a_dead_worker_is_not_billed_for_cells_that_the_store_lacks() {
    let mut table = table(0);
    let ticket = start(&mut table, launch(0, 40));
    stay_awake_until(&mut table, 15);
    die(&mut table, 0);
    table.correct_for_missing(ticket, &launch(0, 40), 0, 0);
    assert_eq!(table.bill().usage.requests.put, 122);
    table.correct_for_missing(ticket, &launch(0, 40), 35, 0);
    assert_eq!(table.bill().usage.requests.put, 16);
}

#[test]
fn missing_cells_take_back_no_write_that_a_record_has_counted() {
    let mut table = at_work(1);
    stay_awake_until(&mut table, 6);
    die(&mut table, 0);
    table.correct_for_missing(0.into(), &launch(0, 4), 4, 3);
    assert_eq!(table.bill().usage.requests.put, 3);
}

#[test]
fn a_corrected_estimate_counts_in_whichever_order_its_sessions_are_read() {
    let mut first = table(0);
    start(&mut first, launch(0, 4));
    stay_awake_until(&mut first, 9);
    die(&mut first, 0);
    let guess = (0, first.all_closed().remove(0));
    let mut second = replayed(&mut first, SECOND, &[(0, Phase::Working, 8, SECOND)]);
    let corrected = (7, second.take_unsaved().remove(0));
    for entries in [[&guess, &corrected], [&corrected, &guess]] {
        let mut third = table(8);
        (entries.iter()).for_each(|(writer, entry)| third.replay_entry(*writer, entry));
        assert_eq!(third.bill().usage.requests.get, 100);
    }
}

/// The requests of a worker that is killed at 5 s, after its `record`. Its peer does 12 cells in 13 s, with
/// 40 reads and 36 writes, and ends before that or after.
fn killed_beside_a_peer(cells: u32, record: Report, is_peer_first: bool) -> (u64, u64) {
    let mut table = table(0);
    let [killed, peer] = [cells, 12].map(|cells| start(&mut table, launch(0, cells)));
    let record = Report {
        launch: Some(launch(0, cells)),
        ..record
    };
    table.apply(killed, Event::Heard(&record));
    stay_awake_until(&mut table, 5);
    let reply = Reply::Reported(report(Phase::Ended, 13, 12, 40).into());
    let death = Reply::Died("killed".to_owned());
    let mut ends = [(peer, &reply), (killed, &death)];
    ends.rotate_left(usize::from(!is_peer_first));
    (ends.into_iter()).for_each(|(ticket, reply)| table.apply(ticket, Event::Replied(reply)));
    table.replay_record(killed, &record, SECOND);
    let requests = table.entries_of(0)[0].requests;
    (requests.get, requests.put)
}

#[test]
fn a_killed_worker_with_one_cell_is_not_billed_for_the_reads_of_many() {
    let record = report(Phase::Working, 1, 0, 4);
    assert_eq!(killed_beside_a_peer(1, record, true), (8, 3));
}

#[test]
fn nor_is_one_that_outlives_its_job() {
    let mut table = table(0);
    let [backup, peer] = [1, 12].map(|cells| start(&mut table, launch(0, cells)));
    table.apply(backup, Event::Heard(&report(Phase::Working, 1, 0, 4)));
    let reply = Reply::Reported(report(Phase::Ended, 13, 12, 40).into());
    table.apply(peer, Event::Replied(&reply));
    stay_awake_until(&mut table, 3);
    table.end_job();
    assert_eq!(table.entries_of(0)[0].requests.get, 8);
}

#[test]
fn a_killed_worker_that_lagged_is_not_taken_to_have_caught_up() {
    let record = report(Phase::Working, 4, 0, 9);
    assert_eq!(killed_beside_a_peer(3, record, true), (19, 7));
}

#[test]
fn peers_that_end_after_a_death_still_tell_what_it_cost() {
    let reads = |it| killed_beside_a_peer(12, report(Phase::Working, 3, 2, 12), it).0;
    assert_eq!([true, false].map(reads), [18, 18]);
}

#[test]
fn a_lost_reply_costs_what_the_record_says_and_nothing_without_one() {
    let mut table = at_work(1);
    start(&mut table, launch(0, 4));
    let cut = Reply::Lost("cut".to_owned());
    (0..2).for_each(|number| table.apply(number.into(), Event::Replied(&cut)));
    stay_awake_until(&mut table, 60);
    table.apply(0.into(), Event::Heard(&report(Phase::Ended, 9, 4, 12)));
    table.apply(1.into(), Event::Gone);
    assert_eq!(gb_seconds(&table), 9.0);
    assert_eq!(table.bill().usage.invocations, 1);
}

#[test]
fn a_copy_that_has_just_begun_when_the_job_ends_is_billed_for_its_openings() {
    let mut table = table(0);
    start(&mut table, launch(0, 4));
    table.end_job();
    assert_eq!(
        (table.bill().usage.requests.get, gb_seconds(&table)),
        (24, 2.0)
    );
}

#[test]
fn a_worker_that_has_taken_its_record_away_is_billed_for_renewing_it() {
    let mut table = table(0);
    start(&mut table, launch(0, 4));
    stay_awake_until(&mut table, 10);
    table.end_job();
    // Its cells, its first and its last record, and one in every 2 s.
    assert_eq!(table.bill().usage.requests.put, 4 * 3 + 2 + 5);
}

#[test]
fn a_merger_that_dies_before_its_first_record_is_billed_for_half_of_its_openings() {
    let mut table = table(0);
    start(&mut table, launch(0, 4));
    stay_awake_until(&mut table, 1);
    die(&mut table, 0);
    assert_eq!(table.bill().usage.requests.get, 12);
}

#[test]
fn silence_is_billed_as_earlier_silences_turned_out() {
    let mut table = at_work(3);
    stay_awake_until(&mut table, 34);
    (0..3).for_each(|number| table.apply(number.into(), Event::Missed(table.now())));
    assert_eq!(gb_seconds(&table), 3.0 * 5.0);
    table.apply(0.into(), Event::Heard(&report(Phase::Ended, 34, 1, 9)));
    assert_eq!(gb_seconds(&table), 34.0 + 2.0 * (5.0 + 30.0));
    table.apply(1.into(), Event::Gone);
    assert_eq!(gb_seconds(&table), 34.0 + 5.0 + (5.0 + 15.0));
    stay_awake_until(&mut table, 40);
    table.apply(2.into(), Event::Missed(table.now()));
    assert_eq!(
        gb_seconds(&table),
        34.0 + 5.0 + 5.0,
        "none has been frozen for so long"
    );
}

#[test]
fn a_reply_long_after_the_last_record_shows_that_silent_workers_may_be_frozen() {
    let mut table = at_work(2);
    let last = report(Phase::Ended, 4, 1, 9);
    table.apply(0.into(), Event::Heard(&last));
    table.apply(0.into(), Event::Gone);
    stay_awake_until(&mut table, 34);
    table.apply(1.into(), Event::Missed(table.now()));
    table.correct_for_reply(0.into(), &Reply::Reported(last.into()));
    assert_eq!(gb_seconds(&table), 34.0 + (5.0 + 30.0));
}

#[test]
fn a_worker_whose_reply_is_lost_is_billed_for_the_mean_freeze_of_the_others() {
    let mut table = at_work(3);
    let last = report(Phase::Ended, 4, 4, 9);
    let reply = Reply::Reported(last.clone().into());
    table.apply(0.into(), Event::Replied(&reply));
    table.apply(1.into(), Event::Heard(&last));
    table.apply(1.into(), Event::Gone);
    stay_awake_until(&mut table, 34);
    table.apply(2.into(), Event::Replied(&reply));
    // The second time changes nothing.
    for _ in 0..2 {
        table.end_job();
        assert_eq!(gb_seconds(&table), 4.0 + (4.0 + 15.0) + 34.0);
    }
}

#[test]
fn only_workers_that_ended_alike_tell_of_an_untimed_ones_freeze() {
    let mut table = at_work(4);
    let finished = report(Phase::Ended, 4, 4, 9);
    let yielded = Report {
        stop: Some(crate::task::Stop::Yield),
        ..report(Phase::Ended, 4, 1, 9)
    };
    let reply = |last: &Report| Reply::Reported(last.clone().into());
    table.apply(0.into(), Event::Replied(&reply(&finished)));
    for (number, last) in [(1, &finished), (2, &yielded)] {
        table.apply(number.into(), Event::Heard(last));
        table.apply(number.into(), Event::Gone);
    }
    stay_awake_until(&mut table, 34);
    table.apply(3.into(), Event::Replied(&reply(&yielded)));
    table.end_job();
    assert_eq!(gb_seconds(&table), 4.0 + 4.0 + 34.0 + 34.0);
}

/// A new driver's table, once it has read what `old` saved `age` ago, and these `records`.
fn replayed(
    old: &mut AttemptTable,
    age: Duration,
    records: &[(u64, Phase, u64, Duration)],
) -> AttemptTable {
    let mut session = Session::default();
    old.save(&mut session, usize::MAX);
    let entries = old.take_unsaved();
    let mut table = table(7);
    // The second time changes nothing.
    for _ in 0..2 {
        table.replay_session(0, &session, age, false);
        entries.iter().for_each(|it| table.replay_entry(0, it));
        for &(number, phase, seconds, age) in records {
            table.replay_record(number.into(), &report(phase, seconds, 4, 100), age);
        }
        table.end_replay(&BTreeSet::new());
    }
    table
}

#[test]
fn a_death_that_is_told_long_after_the_last_record_counts() {
    let mut old = at_work(1);
    old.apply(0.into(), Event::Heard(&report(Phase::Ended, 4, 4, 100)));
    old.apply(0.into(), Event::Gone);
    let mut reader = replayed(&mut old, SECOND, &[]);
    old.correct_for_reply(0.into(), &Reply::Died("killed".to_owned()));
    reader.replay_entry(0, &old.take_unsaved()[0]);
    reader.replay_record(0.into(), &report(Phase::Ended, 4, 4, 100), SECOND);
    assert_eq!(reader.entries_of(0)[0].fate, Fate::Lost);
}

#[test]
fn a_record_that_was_renewed_after_its_listing_does_not_end_its_worker_early() {
    let mut table = table(1);
    table.replay_record(0.into(), &report(Phase::Working, 80, 1, 9), 10 * SECOND);
    let deadline = table.open[&0.into()].deadline(TIMEOUT);
    assert!(deadline >= START - 80 * SECOND + TIMEOUT);
}

#[test]
fn a_new_driver_bills_silence_as_it_turned_out_for_the_last_one() {
    let mut old = at_work(2);
    stay_awake_until(&mut old, 34);
    old.apply(0.into(), Event::Missed(old.now()));
    old.apply(0.into(), Event::Heard(&report(Phase::Ended, 34, 1, 9)));
    old.apply(0.into(), Event::Gone);
    let table = replayed(&mut old, SECOND, &[(1, Phase::Working, 4, 20 * SECOND)]);
    assert_eq!(gb_seconds(&table), 34.0 + (5.0 + 30.0));
}

#[test]
fn a_silent_worker_whose_reply_is_lost_may_have_been_killed() {
    let mut table = at_work(3);
    die(&mut table, 0);
    stay_awake_until(&mut table, 34);
    (1..3).for_each(|number| table.apply(number.into(), Event::Missed(table.now())));
    table.apply(1.into(), Event::Heard(&report(Phase::Ended, 34, 1, 9)));
    assert_eq!(gb_seconds(&table), 4.0 + 34.0 + (5.0 + 30.0));
    table.apply(2.into(), Event::Replied(&Reply::Lost("cut".to_owned())));
    assert_eq!(gb_seconds(&table), 4.0 + 34.0 + (5.0 + 15.0));
}

#[test]
fn workers_that_a_dead_driver_never_saved_are_billed_from_their_records() {
    let long_ago = 2 * VANISHED;
    let records = [
        (0, Phase::Ended, 10, long_ago),
        (1, Phase::Ended, 10, long_ago),
        (2, Phase::Working, 4, long_ago),
        (3, Phase::Working, 6, SECOND),
    ];
    let table = replayed(&mut at_work(1), long_ago, &records);
    assert_eq!(table.running(), 1);
    assert_eq!(gb_seconds(&table), 10.0 + 10.0 + 5.0 + 7.0);
    assert_eq!(table.bill().usage.requests.get, 400);
    let fates = table.entries_of(0).into_iter().map(|it| it.fate);
    assert!(fates.eq([
        Fate::Finished,
        Fate::Finished,
        Fate::Vanished,
        Fate::Outlived
    ]));
}

#[test]
fn a_silent_worker_keeps_its_slot_until_it_must_have_vanished() {
    let running = |age| replayed(&mut at_work(1), age, &[(1, Phase::Working, 4, age)]).running();
    assert_eq!(running(VANISHED / 2), 2);
    assert_eq!(running(VANISHED + 5 * SECOND), 0);
}

#[test]
fn what_a_driver_learns_of_anothers_workers_is_stored_as_theirs() {
    let mut second = replayed(&mut at_work(1), SECOND, &[(0, Phase::Ended, 10, SECOND)]);
    let mut third = table(8);
    let entries = second.take_unsaved();
    entries.iter().for_each(|it| third.replay_entry(7, it));
    assert_eq!((third.entries_of(0).len(), gb_seconds(&third)), (1, 10.0));
    assert_eq!(third.take_unsaved(), []);
}

#[test]
fn a_dead_worker_whose_record_was_deleted_is_billed_by_the_driver_after_next() {
    let mut first = at_work(1);
    let mut second = replayed(&mut first, SECOND, &[(0, Phase::Working, 30, SECOND)]);
    second
        .open
        .values_mut()
        .for_each(|it| it.role = Role::Dismissed);
    let mut session = Session::default();
    second.save(&mut session, usize::MAX);
    let mut third = table(8);
    third.replay_session(7, &session, 2 * VANISHED, false);
    third.end_replay(&BTreeSet::new());
    assert_eq!((third.entries_of(0).len(), gb_seconds(&third)), (1, 30.0));
}

#[test]
fn a_worker_that_was_given_up_and_speaks_again_holds_a_slot_again() {
    let mut old = at_work(1);
    old.apply(0.into(), Event::Gone);
    let running = |seconds| {
        let record = [(0, Phase::Working, seconds, SECOND)];
        replayed(&mut old.clone(), SECOND, &record).running()
    };
    assert_eq!((running(4), running(70)), (0, 1));
}

#[test]
fn allowances_never_add_up_to_more_than_the_limit() {
    let mut table = table(0);
    let least = table.least_dollars(&launch(0, 4));
    table.set_limit(Some(10.5 * least));
    let mut allotted = 0.0;
    for slots in (1..=20).rev() {
        let dollars = table.allot(&launch(0, 4), slots);
        start(
            &mut table,
            Launch {
                dollars,
                ..launch(0, 4)
            },
        );
        allotted += dollars.unwrap();
    }
    assert!((allotted / least - 10.5).abs() < 1e-9);
    stay_awake_until(&mut table, 800);
    table.set_limit(Some(10.6 * least));
    assert!(!table.is_at_limit(), "they stop by themselves");
}

#[test]
fn a_vanished_workers_allowance_stays_spent_until_it_is_heard_of() {
    let mut table = table(0);
    table.set_limit(Some(1.0));
    let ticket = start(
        &mut table,
        Launch {
            dollars: Some(0.0005),
            ..launch(0, 4)
        },
    );
    table.apply(ticket, Event::Gone);
    assert!((table.spare_dollars().unwrap() - 0.9995).abs() < 1e-9);
    let reply = Reply::Reported(report(Phase::Ended, 9, 4, 12).into());
    table.correct_for_reply(ticket, &reply);
    assert!(table.spare_dollars() > Some(0.9996));
}

#[test]
fn an_invocation_that_was_refused_after_it_was_saved_holds_no_slot() {
    let mut old = at_work(1);
    let mut follower = replayed(&mut old, SECOND, &[]);
    old.apply(0.into(), Event::Replied(&Reply::Refused));
    let mut session = Session::default();
    old.save(&mut session, usize::MAX);
    follower.drop_unlisted(0, &session);
    assert_eq!(follower.running(), 0);
}

#[test]
fn an_allowance_follows_the_likely_cost_and_grows_once_one_is_used_up() {
    let mut table = table(0);
    let least = table.least_dollars(&launch(0, 4));
    table.set_limit(Some(20.0 * least));
    let dollars = table.allot(&launch(0, 4), 1);
    assert_eq!(dollars, Some(3.0 * least));
    let ticket = start(
        &mut table,
        Launch {
            dollars,
            ..launch(0, 4)
        },
    );
    let spent = Report {
        is_spent: true,
        ..report(Phase::Ended, 50, 0, 12)
    };
    table.apply(ticket, Event::Heard(&spent));
    assert!(table.allot(&launch(0, 4), 1) > Some(8.0 * least));
}

#[test]
fn a_dead_drivers_invocation_that_left_no_trace_counts_only_against_the_limit() {
    let mut old = table(0);
    start(
        &mut old,
        Launch {
            dollars: Some(0.0005),
            ..launch(0, 4)
        },
    );
    for age in [10 * SECOND, 2 * VANISHED] {
        let mut table = replayed(&mut old, age, &[]);
        let usage = table.bill().usage;
        assert_eq!((usage.gb_seconds, usage.requests.total()), (0.0, 0));
        table.set_limit(Some(1.0));
        assert!((table.spare_dollars().unwrap() - 0.9995).abs() < 1e-9);
    }
}

#[test]
fn workers_without_allowances_are_stopped_before_they_pass_the_limit() {
    let mut table = at_work(4);
    let limit = 4.0 * table.bill().dollars();
    table.set_limit(Some(limit));
    let stopped_s = (4..100).find(|&second| {
        stay_awake_until(&mut table, second);
        let record = report(Phase::Working, second.into(), 1, 9);
        (0..4).for_each(|number| table.apply(number.into(), Event::Heard(&record)));
        table.is_at_limit()
    });
    assert!(stopped_s > Some(8), "{stopped_s:?}");
    table.end_job();
    assert!(table.bill().dollars() <= limit);
}

#[test]
fn where_workers_die_and_replies_go_missing_a_silent_worker_may_be_dead() {
    // Four are killed, one is frozen for a minute, and of four that finish only two reply.
    let mut table = at_work(10);
    (1..5).for_each(|number| die(&mut table, number));
    let last = report(Phase::Ended, 4, 4, 12);
    let reply = Reply::Reported(last.clone().into());
    (5..9).for_each(|number| table.apply(number.into(), Event::Heard(&last)));
    (5..7).for_each(|number| table.apply(number.into(), Event::Replied(&reply)));
    stay_awake_until(&mut table, 64);
    (7..9).for_each(|number| table.apply(number.into(), Event::Gone));
    table.apply(0.into(), Event::Missed(table.now()));
    table.apply(0.into(), Event::Heard(&report(Phase::Working, 64, 1, 9)));
    table.apply(9.into(), Event::Missed(table.now()));
    let billed_s = table.entries_of(0)[9].billed_s;
    assert!((billed_s - (4.0 + 60.0 / 5.0)).abs() < 0.01, "{billed_s}");
}

#[test]
fn a_worker_that_stands_still_until_it_is_killed_is_billed_for_time_but_no_requests() {
    let mut table = at_work(2);
    let last = Reply::Reported(report(Phase::Ended, 4, 4, 100).into());
    table.apply(0.into(), Event::Replied(&last));
    stay_awake_until(&mut table, 50);
    table.apply(1.into(), Event::Missed(table.now()));
    let silent = table.entries_of(0)[1].clone();
    die(&mut table, 1);
    let dead = &table.entries_of(0)[1];
    assert_eq!((dead.billed_s, dead.requests), (50.0, silent.requests));
}

#[test]
fn a_death_after_its_row_was_closed_is_timed_unless_the_invoker_has_only_given_up() {
    let billed_s = |told_s| {
        let mut table = at_work(1);
        table.timeout = 120 * SECOND;
        stay_awake_until(&mut table, 70);
        table.apply(0.into(), Event::Missed(table.now()));
        table.apply(0.into(), Event::Gone);
        stay_awake_until(&mut table, told_s);
        table.correct_for_reply(0.into(), &Reply::Died("killed".to_owned()));
        table.entries_of(0)[0].billed_s
    };
    assert_eq!(billed_s(100), 100.0);
    assert!(billed_s(150) < 10.0, "{}", billed_s(150));
}
