//! The scheduler as a whole, against scripted workers. The simulator tests it against a cloud.

use std::ops::Range;

use super::testing::{TUNING, merge, platform, working};
use super::*;
use crate::report::{Phase, Report};

const PATIENCE: Duration = Duration::from_secs(20);

/// A scheduler, and a store in which nothing changes unless the test says so.
struct Rig {
    scheduler: Scheduler,
    now: Duration,
    records: BTreeMap<Ticket, Report>,
    invoked: Vec<Assignment>,
    revoked: Vec<Ticket>,
    verdict: Option<Result<(), Stop>>,
}

impl Rig {
    fn new(cells: u32, workers: u32) -> Self {
        let config = Config {
            workers,
            patience: PATIENCE,
            has_records: true,
            first_ticket: Ticket(0),
        };
        Self {
            scheduler: Scheduler::new(vec![merge(cells)], [], &platform(), config, TUNING),
            now: Duration::ZERO,
            records: BTreeMap::new(),
            invoked: Vec::new(),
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
                Some(Action::Check(ticket)) => {
                    let record = self.records.get(&ticket).cloned();
                    self.scheduler.handle_record(self.now, ticket, record);
                }
                Some(Action::Revoke(ticket)) => self.revoked.push(ticket),
                Some(Action::List { ticket, .. }) => {
                    self.scheduler.handle_listing(self.now, ticket, &[])
                }
                Some(Action::Finish(verdict)) => self.verdict = Some(verdict),
                Some(Action::Forget(_) | Action::Complete(_) | Action::Release(_)) => {}
            }
        }
    }

    fn reply(&mut self, ticket: u64, reply: Reply) {
        self.scheduler.handle_reply(self.now, Ticket(ticket), reply);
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
    rig.records.insert(Ticket(0), ended(0..4, None));
    rig.run(5.0);
    assert_eq!((rig.verdict, rig.invoked.len()), (Some(Ok(())), 1));
}

#[test]
fn a_worker_whose_reply_is_lost_keeps_its_cells_and_its_slot() {
    let mut rig = Rig::new(40, 1);
    rig.run(0.1);
    rig.reply(0, Reply::Lost("the connection closed".to_owned()));
    for second in 1..30 {
        rig.records
            .insert(Ticket(0), working(second.into(), second.into()));
        rig.run(1.0);
    }
    assert_eq!((rig.invoked.len(), rig.revoked.len()), (1, 0));
}

#[test]
fn a_silent_worker_loses_its_cells_soon_but_its_slot_only_after_a_minute() {
    let mut rig = Rig::new(4, 1);
    rig.scheduler.patience = Patience::new(10 * PATIENCE, Duration::from_secs(900), TUNING);
    rig.run(5.0);
    assert_eq!(rig.revoked, [Ticket(0)]);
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
fn without_records_a_cell_may_take_until_the_functions_timeout() {
    let mut rig = Rig::new(1, 1);
    rig.scheduler.config.has_records = false;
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
    let mut rig = Rig::new(40, 4);
    rig.scheduler.set_orphans(3);
    rig.run(1.0);
    assert_eq!(rig.invoked.len(), 1);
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
        Ticket(0),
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
    rig.records.insert(Ticket(1), refused);
    rig.run(5.0);
    assert_eq!(rig.invoked.len(), window + 1);
}

#[test]
fn a_check_that_spans_the_laptops_sleep_does_not_count_it_twice() {
    let mut rig = Rig::new(4, 1);
    rig.run(0.1);
    while rig.scheduler.poll(rig.now) != Some(Action::Check(Ticket(0))) {
        rig.now += TICK;
    }
    rig.now += Duration::from_secs(3600);
    rig.scheduler.handle_record(rig.now, Ticket(0), None);
    rig.run(15.0);
    assert_eq!(rig.revoked, [Ticket(0)]);
}

#[test]
fn the_laptops_sleep_uses_up_no_patience_and_frees_no_slot() {
    let mut rig = Rig::new(4, 1);
    rig.run(5.0);
    rig.now += Duration::from_secs(3600);
    rig.run(5.0);
    assert_eq!((rig.verdict, rig.invoked.len()), (None, 1));
}
