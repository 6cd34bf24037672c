//! Slow workers, and objects that are slow for any worker.

use super::super::testing::CELL_BYTES;
use super::*;
use crate::step::Kind;

const SLOW_CELLS: usize = 8;

/// Runs 64 workers at the usual speed for 100 s. But some begin at slow cells, at each of which the first so many
/// `slow_workers` crawl. Gives how often each of those cells was handed out.
fn tries(slow_workers: usize) -> Vec<usize> {
    tries_at(SLOW_CELLS, slow_workers, false)
}

/// The same for so many `slow_cells`, whose crawling workers say whether they `are_jammed`.
fn tries_at(slow_cells: usize, slow_workers: usize, are_jammed: bool) -> Vec<usize> {
    let mut rig = Rig::new(1280, 64);
    rig.scheduler.patience = Patience::new(100 * PATIENCE, Duration::from_secs(900), TUNING);
    let (mut starts, mut ended) = (Vec::new(), BTreeSet::new());
    let mut slow = Vec::new();
    let has = |it: &Assignment, cell: &u32| it.span.cells.contains(cell);
    for _ in 0..400 {
        rig.run(0.25);
        let first_spans = rig.invoked.iter().step_by(4).take(slow_cells);
        slow = Vec::from_iter(first_spans.map(|it| it.span.cells.start));
        starts.resize(rig.invoked.len(), rig.now);
        for (number, &start) in starts.iter().enumerate() {
            let Assignment { ticket, span, .. } = rig.invoked[number].clone();
            let earlier = |cell| {
                rig.invoked[..number]
                    .iter()
                    .filter(|it| has(it, cell))
                    .count()
            };
            let crawls = |cell| span.cells.contains(cell) && earlier(cell) < slow_workers;
            let seconds = (rig.now - start).as_secs_f64() + 0.25;
            let is_slow = slow.iter().any(crawls);
            let cells = seconds / if is_slow { 1000.0 } else { 1.0 };
            let mut report = working(cells.min(f64::from(span.count()) + 1.0), seconds);
            report
                .done
                .iter_mut()
                .for_each(|it| *it += span.cells.start);
            report.is_jammed = is_slow && are_jammed;
            let is_over = report.done.len() >= span.cells.len() || rig.revoked.contains(&ticket);
            if !is_over {
                rig.records.insert(ticket, report);
            } else if ended.insert(ticket) {
                (report.phase, report.stop) = (Phase::Ended, Some(Stop::Yield));
                (rig.scheduler).handle_reply(rig.now, ticket, Reply::Reported(report.into()));
            }
        }
    }
    let count = |cell| rig.invoked.iter().filter(|it| has(it, cell)).count();
    slow.iter().map(count).collect()
}

#[test]
fn every_slow_worker_is_copied_while_the_copies_are_quick() {
    let tries = tries(1);
    assert!(tries.iter().all(|&it| it >= 2), "{tries:?}");
}

#[test]
fn cells_that_are_slow_for_any_worker_are_soon_left_to_the_one_that_has_them() {
    // Each has its owner, and the one copy that was made before any had lost. A few more test the store.
    let tries = tries(usize::MAX);
    assert!(tries.iter().sum::<usize>() <= 3 * SLOW_CELLS, "{tries:?}");
}

#[test]
fn a_worker_that_is_overdue_beside_its_peers_is_copied_unless_it_is_jammed() {
    // One worker is too few to show a jam of the whole store.
    assert_ne!(tries_at(1, 1, false), [1]);
    assert_eq!(tries_at(1, 1, true), [1]);
    assert_eq!(tries_at(SLOW_CELLS, 1, true), [1; SLOW_CELLS]);
}

#[test]
fn a_jammed_worker_with_no_peers_gives_up_its_later_cells_and_is_not_copied() {
    let mut rig = Rig::with_table(inherited(std::iter::once(0..10)), 10, 8);
    rig.scheduler.patience = Patience::new(100 * PATIENCE, Duration::from_secs(900), TUNING);
    for second in 1..60 {
        let report = Report {
            is_jammed: true,
            ..working(2.5, second.into())
        };
        rig.records.insert(of_another(0), report);
        rig.run(1.0);
    }
    let cells = BTreeSet::from_iter(rig.invoked.iter().flat_map(|it| it.span.cells.clone()));
    assert_eq!(cells, BTreeSet::from_iter(2..10));
    assert!(!rig.revoked.contains(&of_another(0)));
}

#[test]
fn a_file_of_gen_that_is_late_for_two_workers_gets_a_third_only_after_a_minute() {
    let mut rig = Rig::new(1, 8);
    let step = Step {
        series: Some(Series::Generated),
        ..Step::new(Kind::Generate, 8, CELL_BYTES)
    };
    let config = Config {
        has_records: false,
        ..rig.scheduler.config
    };
    let table = Box::leak(Box::new(table()));
    rig.scheduler = Scheduler::new(table, vec![step], [], &platform(), config, TUNING);
    rig.answers_probes = true;
    rig.run(1.0);
    (1..8).for_each(|ticket| rig.finish(ticket));
    let mut workers_after = |seconds| {
        rig.run(seconds);
        rig.invoked.len() - 7
    };
    assert_eq!(
        [10.0, 45.0, 20.0, 90.0].map(&mut workers_after),
        [2, 2, 3, 3]
    );
    rig.finish(0);
    rig.run(1.0);
    assert_eq!(rig.verdict, Some(Ok(())));
}

#[test]
fn one_silence_brings_one_replacement_and_no_backups() {
    let mut rig = Rig::new(2, 8);
    rig.run(0.1);
    for _ in 0..40 {
        // Only the first worker's records are refused.
        (1..rig.invoked.len()).for_each(|ticket| rig.record(ticket, 0.9));
        rig.run(0.05);
    }
    assert_eq!(rig.revoked, [Ticket::from(0)]);
    let cells = Vec::from_iter(rig.invoked.iter().map(|it| it.span.cells.start));
    assert_eq!(cells, [0, 1, 0]);
}

#[test]
fn a_joiner_that_waits_for_the_store_is_not_copied() {
    let mut rig = Rig::new(1, 8);
    let step = Step {
        series: Some(Series::Parts),
        ..Step::new(Kind::Join, 4, CELL_BYTES)
    };
    let (table, config) = (Box::leak(Box::new(table())), rig.scheduler.config);
    rig.scheduler = Scheduler::new(table, vec![step], [], &platform(), config, TUNING);
    rig.run(0.1);
    let joiners = rig.invoked.len();
    (1..joiners).for_each(|ticket| rig.finish(ticket));
    for _ in 0..150 {
        rig.record(0, 1.0);
        rig.run(0.1);
    }
    assert_eq!((joiners, rig.invoked.len()), (4, 4));
}
