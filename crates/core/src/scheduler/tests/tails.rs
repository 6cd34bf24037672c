//! Who gets a free slot, and for how many cells, where a pass would otherwise end late.

use super::super::testing::CELL_BYTES;
use super::*;
use crate::step::Kind;

/// A merge of two groups of 100 cells on 50 workers. The second waits for a run that takes about 3 s.
fn with_a_late_group() -> Rig {
    let mut rig = Rig::new(1, 50);
    let sort = |batch| Step {
        series: Some(Series::Runs(batch)),
        ..Step::new(Kind::Sort, 1, CELL_BYTES / 2 * 3)
    };
    let group = |batch| Step {
        pass: 1,
        needs: vec![batch],
        opens: 2,
        ..merge(100)
    };
    let steps = vec![sort(0), sort(1), group(0), group(1)];
    let (table, config) = (Box::leak(Box::new(table())), rig.scheduler.config);
    rig.scheduler = Scheduler::new(table, steps, [(0, 0)], &platform(), config, TUNING);
    let claim = rig.scheduler.board.claim(1, 1.0, 0.0);
    rig.scheduler.start(claim, Role::Owner { has_backup: true });
    rig
}

#[test]
fn early_groups_make_up_for_the_slots_that_wait_for_a_late_one() {
    let mut rig = with_a_late_group();
    rig.run(0.5);
    // An even share is 4 cells. But 17 slots with 6 each leave the late group 32, which take 3 each.
    assert_eq!(rig.invoked[0].span.count(), 6);
}

#[test]
fn no_backup_takes_a_slot_that_a_late_group_will_need() {
    let mut rig = with_a_late_group();
    rig.scheduler.has_faults = true;
    rig.scheduler.tuning.most_backup_cells = 10;
    rig.run(0.5);
    assert!(rig.invoked.len() > 10);
    assert!(rig.invoked.iter().all(|it| it.reason == Reason::First));
}

#[test]
fn no_backup_takes_a_spare_slot() {
    let mut rig = Rig::new(2 * 198, 200);
    rig.scheduler.has_faults = true;
    rig.scheduler.board = Board::new(
        vec![Step {
            opens: 2,
            ..merge(2 * 198)
        }],
        [],
        false,
    );
    rig.run(0.5);
    assert_eq!(rig.invoked.len(), 198);
}

#[test]
fn the_slot_of_a_dead_worker_goes_to_its_cells_and_takes_none_from_a_live_one() {
    let mut rig = Rig::new(400, 4);
    for second in 1..=25 {
        rig.run(1.0);
        (0..4).for_each(|ticket| rig.record(ticket, second.into()));
    }
    rig.reply(3, Reply::Died("killed".to_owned()));
    // The store has yet to say which of its cells are stored.
    let actions = Vec::from_iter(std::iter::from_fn(|| rig.scheduler.poll(rig.now)));
    for action in actions {
        match action {
            Action::Invoke(assignment) => panic!("it gave the slot to {:?}", assignment.span),
            Action::Peek { ticket, .. } => rig.scheduler.handle_listing(rig.now, ticket, &[]),
            _ => {}
        }
    }
    rig.run(0.1);
    let (dead, next) = (&rig.invoked[3].span.cells, &rig.invoked[4].span.cells);
    assert!(dead.contains(&next.start), "{dead:?} and {next:?}");
}
