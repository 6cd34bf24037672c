//! The scheduler as a whole, against scripted workers. The simulator tests it against a cloud.

mod copying;
mod cost;
mod hanging;
mod known_issues;
mod resuming;
mod tails;
mod waiting;

use std::ops::Range;

use super::testing::{TUNING, merge, platform, working};
use super::*;
use crate::attempts::tests::launch;
use crate::cost::{Architecture, Prices};
use crate::formats::session::Launch;
use crate::queue::Turn;
use crate::report::{Phase, Report};

const PATIENCE: Duration = Duration::from_secs(20);

/// A scheduler, and a store in which nothing changes unless the test says so.
struct Rig {
    scheduler: Scheduler<'static>,
    now: Duration,
    records: BTreeMap<Ticket, Report>,
    invoked: Vec<Assignment>,
    answers_probes: bool,
    answers_peeks: bool,
    flagged: Vec<Ticket>,
    revoked: Vec<Ticket>,
    verdict: Option<Result<(), Stop>>,
}

impl Rig {
    fn new(cells: u32, workers: u32) -> Self {
        Self::with_table(table(), cells, workers)
    }

    fn with_table(table: AttemptTable, cells: u32, workers: u32) -> Self {
        let table = Box::leak(Box::new(table));
        let config = Config {
            keeps_sources: false,
            is_committed: false,
            workers,
            patience: PATIENCE,
            outwaits_quota: false,
            has_records: true,
            memory_bytes: platform().memory_bytes,
        };
        Self {
            scheduler: Scheduler::new(table, vec![merge(cells)], [], &platform(), config, TUNING),
            now: Duration::ZERO,
            records: BTreeMap::new(),
            invoked: Vec::new(),
            answers_probes: false,
            answers_peeks: true,
            flagged: Vec::new(),
            revoked: Vec::new(),
            verdict: None,
        }
    }

    fn run(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end && self.verdict.is_none() {
            match self.scheduler.poll(self.now) {
                None => self.now += TICK,
                Some(Action::Invoke(assignment)) => self.invoked.push(assignment),
                Some(Action::Probe(probe)) if self.answers_probes => {
                    let reply = Reply::Reported(ended(0..1, None).into());
                    self.scheduler.handle_reply(self.now, probe.ticket, reply);
                }
                Some(Action::Probe(_)) => {}
                Some(Action::Check(ticket)) => {
                    let record = self.records.get(&ticket).cloned();
                    self.scheduler.handle_record(self.now, ticket, record);
                }
                Some(Action::ListFlags(_)) => {
                    self.scheduler.handle_flags(self.now, self.flagged.clone())
                }
                Some(Action::Revoke(ticket)) => self.revoked.push(ticket),
                Some(Action::Peek { ticket, .. }) if self.answers_peeks => {
                    self.scheduler.handle_listing(self.now, ticket, &[])
                }
                Some(Action::Peek { .. }) => {}
                Some(Action::Overspent) => self.verdict = Some(Err(Stop::Yield)),
                Some(Action::Finish(verdict)) => self.verdict = Some(verdict),
                Some(Action::Forget(_) | Action::Complete(_) | Action::Release(_)) => {}
            }
        }
    }

    /// Has the worker of `ticket` record that it has read so many of its cells by now.
    fn record(&mut self, ticket: usize, cells_read: f64) {
        let first = self.invoked[ticket].span.cells.start;
        let mut report = working(cells_read, self.now.as_secs_f64());
        report.done.iter_mut().for_each(|cell| *cell += first);
        self.records.insert(self.invoked[ticket].ticket, report);
    }

    /// Has the worker of `ticket` reply that it has stored all its cells, at the usual speed.
    fn finish(&mut self, ticket: usize) {
        let report = Report {
            elapsed: Duration::from_secs(self.invoked[ticket].span.count().into())
                + Duration::from_secs(1),
            ..ended(self.invoked[ticket].span.cells.clone(), None)
        };
        self.reply(ticket as u64, Reply::Reported(report.into()));
    }

    fn reply(&mut self, ticket: u64, reply: Reply) {
        self.scheduler
            .handle_reply(self.now, Ticket::from(ticket), reply);
    }
}

fn table() -> AttemptTable {
    let prices = Prices::lambda(Architecture::X86_64);
    AttemptTable::new(0, Duration::ZERO, prices, Duration::from_secs(900))
}

/// A table in which another driver's workers are at `spans` of the merge, oldest first.
fn inherited(spans: impl IntoIterator<Item = Range<u32>>) -> AttemptTable {
    let mut table = table();
    for (cells, number) in spans.into_iter().zip(0..) {
        let record = Report {
            launch: Some(Launch {
                first_cell: cells.start,
                ..launch(number, cells.len() as u32)
            }),
            ..working(0.1, 0.1)
        };
        table.replay_record(of_another(number), &record, Duration::ZERO);
    }
    table
}

fn of_another(number: u64) -> Ticket {
    Ticket {
        session: 9,
        ..number.into()
    }
}

fn ended(done: Range<u32>, stop: Option<Stop>) -> Report {
    Report {
        phase: Phase::Ended,
        done: done.collect(),
        stop,
        ..working(0.0, 1.0)
    }
}

#[test]
fn a_final_record_counts_as_a_reply() {
    let mut rig = Rig::new(4, 1);
    rig.records.insert(Ticket::from(0), ended(0..4, None));
    rig.run(5.0);
    assert_eq!((rig.verdict, rig.invoked.len()), (Some(Ok(())), 1));
}

#[test]
fn an_intermediate_that_an_audit_finds_lost_is_named() {
    let mut rig = Rig::new(4, 1);
    rig.run(0.1);
    let mut report = ended(0..0, None);
    report.lost.insert((crate::names::Series::Runs(0), 3));
    rig.reply(0, Reply::Reported(report.into()));
    rig.run(1.0);
    let error = "_work/*/runs-0/00000003 cannot be read".to_owned();
    assert_eq!(rig.verdict, Some(Err(Stop::Halt(error))));
}

#[test]
fn a_worker_that_alone_raises_its_flag_is_stopped_once() {
    let mut rig = Rig::new(640, 64);
    rig.flagged.push(Ticket::from(5));
    rig.run(1.5);
    assert_eq!(rig.revoked, [Ticket::from(5)]);
}

#[test]
fn a_worker_whose_reply_is_lost_keeps_its_cells_and_its_slot() {
    let mut rig = Rig::new(40, 1);
    rig.run(0.1);
    rig.reply(0, Reply::Lost("the connection closed".to_owned()));
    for second in 1..30 {
        rig.records
            .insert(Ticket::from(0), working(second.into(), second.into()));
        rig.run(1.0);
    }
    assert_eq!((rig.invoked.len(), rig.revoked.len()), (1, 0));
}

#[test]
fn a_silent_worker_loses_its_cells_soon_but_its_slot_only_after_a_minute() {
    let mut rig = Rig::new(4, 1);
    rig.scheduler.patience = Patience::new(10 * PATIENCE, Duration::from_secs(900), TUNING);
    rig.run(5.0);
    assert_eq!(rig.revoked, [Ticket::from(0)]);
    rig.run(55.0);
    assert_eq!(rig.invoked.len(), 1);
    rig.run(20.0);
    assert_eq!(rig.invoked[1].reason, Reason::Retry);
}

#[test]
fn a_vanished_worker_holds_no_slot_past_the_functions_timeout() {
    let mut rig = Rig::new(4, 1);
    rig.scheduler.patience = Patience::new(10 * PATIENCE, Duration::from_secs(10), TUNING);
    rig.run(10.0);
    assert_eq!(rig.invoked.len(), 1);
    rig.run(2.0);
    assert_eq!(rig.invoked.len(), 2);
}

#[test]
fn the_patience_runs_while_silent_workers_hold_every_slot() {
    let mut rig = Rig::new(4, 1);
    rig.run(10.0);
    // It has been replaced, and what it has stored renews the patience. Then it vanishes.
    rig.record(0, 2.5);
    rig.run(PATIENCE.as_secs_f64() + 10.0);
    assert!(matches!(rig.verdict, Some(Err(Stop::Wait(_)))));
}

#[test]
fn without_records_a_cell_may_take_until_the_functions_timeout() {
    let mut rig = Rig::new(1, 1);
    rig.scheduler.config.has_records = false;
    rig.answers_probes = true;
    rig.run(800.0);
    assert_eq!(rig.verdict, None);
    assert!((2..8).contains(&rig.invoked.len()), "{}", rig.invoked.len());
    rig.reply(0, Reply::Reported(ended(0..1, None).into()));
    rig.run(1.0);
    assert_eq!(rig.verdict, Some(Ok(())));
}

#[test]
fn without_records_workers_that_never_reply_end_the_run() {
    let mut rig = Rig::new(1, 1);
    rig.scheduler.config.has_records = false;
    rig.run(1500.0);
    assert!(matches!(rig.verdict, Some(Err(Stop::Wait(_)))));
}

#[test]
fn the_error_of_a_replaced_worker_is_the_jobs() {
    let mut rig = Rig::new(4, 1);
    rig.run(5.0);
    let stop = Some(Stop::Wait("RequestTimeout".to_owned()));
    rig.reply(0, Reply::Reported(ended(0..0, stop).into()));
    rig.run(PATIENCE.as_secs_f64());
    let error = rig.verdict.unwrap().unwrap_err().to_string();
    assert!(error.ends_with("RequestTimeout"), "{error}");
}

#[test]
fn another_drivers_workers_hold_slots() {
    let mut rig = Rig::with_table(inherited([0..10, 10..20, 20..30]), 40, 4);
    rig.run(1.0);
    assert_eq!(rig.invoked.len(), 1);
    assert_eq!(rig.invoked[0].span.cells.start, 30);
}

#[test]
fn what_another_drivers_worker_stores_is_kept() {
    let mut rig = Rig::with_table(inherited([0..5, 5..10]), 10, 4);
    rig.records.insert(of_another(0), ended(0..5, None));
    rig.records.insert(of_another(1), ended(5..10, None));
    rig.run(5.0);
    assert_eq!((rig.verdict, rig.invoked.len()), (Some(Ok(())), 0));
}

#[test]
fn the_cells_of_another_drivers_silent_worker_are_handed_out_again() {
    let mut rig = Rig::with_table(inherited([0..10, 5..10]), 10, 3);
    rig.records.insert(of_another(1), ended(5..10, None));
    rig.run(4.0);
    assert_eq!(rig.revoked, [of_another(0)]);
    assert_eq!(rig.invoked[0].span.cells.start, 0);
    assert!(rig.invoked.iter().all(|it| it.span.cells.end <= 5));
}

#[test]
fn a_driver_whose_lease_has_run_out_invokes_nothing_and_blames_no_worker() {
    let mut rig = Rig::new(400, 4);
    rig.scheduler.set_leads(false);
    rig.run(1.0);
    assert_eq!(rig.invoked.len(), 0);
    rig.scheduler.set_leads(true);
    rig.run(0.1);
    rig.scheduler.set_leads(false);
    rig.run(100.0);
    assert_eq!((rig.revoked.len(), rig.scheduler.table.running()), (0, 4));
}

#[test]
fn a_driver_whose_lease_has_run_out_soon_leaves_the_quota_to_other_jobs() {
    let mut rig = Rig::new(400, 4);
    assert_eq!(rig.scheduler.need().wanted, 4);
    rig.scheduler.set_leads(false);
    rig.run(TUNING.idle_claim.as_secs_f64() + 1.0);
    assert_eq!(rig.scheduler.need().wanted, 1, "only its spare slot");
}

#[test]
fn a_driver_that_wakes_deletes_no_record_until_it_leads_again() {
    let mut rig = Rig::new(4, 1);
    rig.run(0.1);
    while rig.scheduler.poll(rig.now) != Some(Action::Check(0.into())) {
        rig.now += TICK;
    }
    rig.now += Duration::from_secs(3600);
    rig.scheduler.set_leads(false);
    rig.scheduler.handle_record(rig.now, 0.into(), None);
    rig.run(5.0);
    assert_eq!(rig.revoked, []);
}

#[test]
fn under_a_cost_limit_work_waits_for_what_running_workers_give_back() {
    let mut table = table();
    table.set_limit(Some(0.001));
    let mut rig = Rig::with_table(table, 400, 4);
    rig.run(0.1);
    let allowed: f64 = rig.invoked.iter().filter_map(|it| it.launch.dollars).sum();
    assert!(allowed > 0.0 && allowed <= 0.001 && rig.invoked.len() < 4);
    let started = rig.invoked.len();
    rig.reply(0, Reply::Reported(ended(0..1, Some(Stop::Yield)).into()));
    rig.run(0.1);
    assert!(rig.invoked.len() > started && rig.verdict.is_none());
}

#[test]
fn mergers_start_only_as_earlier_ones_acknowledge_their_openings() {
    let mut rig = Rig::new(100_000, 1000);
    rig.run(3.0);
    let window = rig.invoked.len();
    rig.run(3.0);
    assert_eq!(
        (window, rig.invoked.len()),
        (111, 111),
        "two seconds' reads"
    );
    let opened_after = Some(Duration::from_millis(240));
    rig.records.insert(
        Ticket::from(0),
        Report {
            opened_after,
            ..working(0.0, 0.24)
        },
    );
    rig.run(3.0);
    assert_eq!(rig.invoked.len(), window + 1);

    // Once a read has been refused, the window is far smaller than what is outstanding.
    let mut refused = Report {
        opened_after,
        ..working(0.0, 0.24)
    };
    refused.usage.throttled = 1;
    rig.records.insert(Ticket::from(1), refused);
    rig.run(5.0);
    assert_eq!(rig.invoked.len(), window + 1);
}

#[test]
fn a_check_that_spans_the_laptops_sleep_does_not_count_it_twice() {
    let mut rig = Rig::new(4, 1);
    rig.run(0.1);
    while rig.scheduler.poll(rig.now) != Some(Action::Check(Ticket::from(0))) {
        rig.now += TICK;
    }
    rig.now += Duration::from_secs(800);
    rig.scheduler.handle_record(rig.now, Ticket::from(0), None);
    rig.run(15.0);
    assert_eq!(rig.revoked, [Ticket::from(0)]);
}

#[test]
fn the_laptops_sleep_uses_up_no_patience_and_frees_no_slot() {
    let mut rig = Rig::new(4, 1);
    rig.run(5.0);
    rig.now += Duration::from_secs(800);
    rig.run(5.0);
    assert_eq!((&rig.verdict, rig.invoked.len()), (&None, 1));
    // Only the function's timeout shows that the worker is gone.
    rig.now += Duration::from_secs(3600);
    rig.run(5.0);
    assert_eq!((rig.verdict, rig.invoked.len()), (None, 2));
}

#[test]
fn mergers_are_spaced_out_at_the_stores_rate() {
    let mut rig = Rig::new(100_000, 1000);
    rig.run(1.0);
    assert!(
        (50..65).contains(&rig.invoked.len()),
        "5,500 reads a second open 55 of them"
    );
}

#[test]
fn on_a_store_that_one_merger_could_overload_each_paces_its_own_reads() {
    let pace = |reads_per_s| {
        let mut rig = Rig::new(4, 1);
        rig.scheduler.admission = Admission::new(
            &Platform {
                reads_per_s,
                ..platform()
            },
            TUNING,
        );
        rig.run(0.1);
        rig.invoked[0].reads_per_s
    };
    assert_eq!([200.0, 5500.0].map(pace), [Some(100.0), None]);
}

#[test]
fn an_idle_slot_takes_the_far_half_of_a_long_span() {
    let mut rig = Rig::new(400, 4);
    for second in 1..=10 {
        rig.run(1.0);
        (0..4).for_each(|ticket| rig.record(ticket, second.into()));
    }
    rig.finish(3);
    for second in 11..=25 {
        rig.run(1.0);
        (0..3).for_each(|ticket| rig.record(ticket, second.into()));
    }
    let stolen = &rig.invoked[4].span;
    let is_victim = |it: &Assignment| it.span.cells.end == stolen.cells.end;
    assert!(rig.invoked[..3].iter().any(is_victim));
    assert!((35..50).contains(&stolen.count()), "{stolen:?}");
}

#[test]
fn a_worker_whose_last_upload_is_overdue_races_a_copy() {
    let mut rig = Rig::new(40, 4);
    for second in 1..=11 {
        rig.run(1.0);
        (0..4).for_each(|ticket| rig.record(ticket, second.min(10).into()));
    }
    (1..4).for_each(|ticket| rig.finish(ticket));
    for _ in 0..6 {
        rig.run(1.0);
        rig.record(0, 10.0);
    }
    assert_eq!(rig.invoked[4].span.cells, 9..10);
    assert_eq!(rig.invoked[4].reason, Reason::Speculation);
    assert!(!rig.revoked.contains(&Ticket::from(0)));
}

#[test]
fn a_slow_worker_does_not_race_its_copy_while_slots_are_scarce() {
    let revoked = |slots| {
        let mut rig = Rig::new(150, 100);
        rig.run(0.1);
        let turn = Turn {
            slots,
            taken: 0,
            ahead: Vec::new(),
        };
        rig.scheduler.concurrency.set_turn(rig.now, &turn);
        rig.flagged.push(Ticket::from(3));
        rig.run(0.9);
        assert_eq!(rig.invoked[3].span.cells, 6..8);
        rig.revoked
    };
    assert_eq!(revoked(100), []);
    assert_eq!(revoked(10), [Ticket::from(3)]);
}

#[test]
fn after_a_fault_a_short_span_gets_a_backup() {
    let mut rig = Rig::new(1, 4);
    rig.run(0.1);
    assert_eq!(rig.invoked.len(), 1);
    rig.reply(0, Reply::Died("killed".to_owned()));
    rig.run(0.1);
    assert_eq!(rig.invoked.len(), 3);
}

#[test]
fn an_adopted_worker_that_has_long_been_silent_is_replaced_at_once() {
    let mut table = inherited(std::iter::once(0..1));
    let now = Duration::from_secs(40);
    (1..=40).for_each(|step| table.advance(now * step / 40));
    let mut rig = Rig::with_table(table, 1, 4);
    rig.now = now;
    rig.run(0.5);
    assert_eq!(rig.revoked, [of_another(0)]);
    assert_eq!(rig.invoked[0].span.cells, 0..1);
}

#[test]
fn a_launch_names_the_workers_that_were_heard_to_die_and_no_others() {
    let mut rig = Rig::new(64, 8);
    rig.run(0.1);
    rig.reply(0, Reply::Lost("cut".to_owned()));
    rig.reply(1, Reply::Died("killed".to_owned()));
    rig.reply(3, Reply::Died("killed".to_owned()));
    rig.run(0.5);
    let dead = rig.invoked.last().unwrap().launch.dead();
    assert_eq!(Vec::from_iter(dead), [3, 1]);
}

#[test]
fn an_adopted_span_with_a_stored_cell_gets_no_backup() {
    let mut rig = Rig::with_table(inherited([0..2, 2..4]), 4, 8);
    rig.scheduler.mark_done(0, &[0], false);
    rig.scheduler.has_faults = true;
    rig.run(0.1);
    let backups: Vec<_> = rig.invoked.iter().map(|it| it.span.cells.start).collect();
    assert_eq!(backups, [2]);
}

#[test]
fn records_are_written_less_often_once_the_store_has_refused_writes() {
    let mut rig = Rig::new(12, 1);
    rig.run(0.1);
    let mut report = ended(0..1, Some(Stop::Yield));
    (
        report.usage.requests.put,
        report.usage.throttled,
        report.refused_writes,
    ) = (50, 50, 50);
    rig.reply(0, Reply::Reported(report.into()));
    rig.run(0.1);
    assert!(rig.invoked[1].lease_period > 3 * rig.invoked[0].lease_period);
}

/// The histories cannot show this: the cut finds the damaged run later, and has it made again.
#[test]
#[cfg(debug_assertions)]
fn only_an_attempt_that_replaces_a_damaged_cell_can_say_that_it_is_done() {
    let is_repaired = || {
        let mut rig = Rig::new(4, 1);
        rig.run(0.1);
        rig.record(0, 2.0);
        rig.run(0.6);
        rig.scheduler.redo(0, 0, "it was misread".to_owned());
        rig.finish(0);
        rig.run(0.1);
        rig.verdict.is_none() && rig.invoked[1].replace
    };
    assert!(is_repaired());
    assert!(!crate::safeguard::Safeguard::OnlyReplacerRepairs.removed_for(is_repaired));
}

#[test]
fn a_worker_that_has_stored_all_its_cells_keeps_its_record_unless_it_lingers() {
    let mut rig = Rig::new(8, 2);
    rig.run(1.0);
    let is_revoked = [0, 1].map(|_| {
        rig.record(0, f64::from(rig.invoked[0].span.count() + 1));
        rig.run(3.0);
        rig.revoked.contains(&rig.invoked[0].ticket)
    });
    assert_eq!(is_revoked, [false, true]);
}
