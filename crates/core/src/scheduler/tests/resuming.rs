//! What a run makes of the errors of an earlier driver's workers.

use super::*;

#[test]
fn only_its_own_workers_halt_a_run() {
    let stops = [Stop::Halt, Stop::Absent, Stop::Untyped, Stop::BadRows];
    for stop in stops.map(|stop| stop("a person must act".to_owned())) {
        let mut rig = Rig::with_table(inherited([0..5, 5..10]), 10, 2);
        for ticket in Vec::from_iter(rig.scheduler.table.open_tickets()) {
            rig.records.insert(ticket, ended(0..0, Some(stop.clone())));
        }
        rig.run(5.0);
        assert_eq!(rig.verdict, None);
        let own = rig.invoked[0].ticket.number;
        rig.reply(own, Reply::Reported(ended(0..0, Some(stop.clone())).into()));
        rig.run(1.0);
        assert_eq!(rig.verdict, Some(Err(stop)));
    }
}

#[test]
fn a_worker_that_the_commit_has_ended_does_not_end_a_repair() {
    for is_committed in [false, true] {
        let mut rig = Rig::with_table(inherited([0..5, 5..10]), 10, 2);
        rig.scheduler.config.is_committed = is_committed;
        let late = ended(0..0, Some(Stop::Ended));
        for ticket in Vec::from_iter(rig.scheduler.table.open_tickets()) {
            rig.records.insert(ticket, late.clone());
        }
        rig.run(5.0);
        if is_committed {
            assert_eq!(rig.verdict, None);
            rig.reply(rig.invoked[0].ticket.number, Reply::Reported(late.into()));
            rig.run(1.0);
        }
        assert_eq!(rig.verdict, Some(Err(Stop::Ended)));
    }
}

#[test]
fn the_figures_of_a_deleted_record_stay_in_the_session_through_later_runs() {
    let mut rig = Rig::new(4, 1);
    rig.run(0.5);
    rig.record(0, 0.5);
    rig.run(10.0);
    assert_eq!(rig.revoked, [Ticket::from(0)]);
    rig.scheduler
        .table
        .open
        .get_mut(&0.into())
        .unwrap()
        .launch
        .series = None;
    let next = Rig::with_table(rig.scheduler.table.clone(), 4, 1);
    let mut session = crate::formats::session::Session::default();
    next.scheduler.table.save(&mut session, usize::MAX);
    assert!(session.running[0].known.is_some());
}

#[test]
fn workers_that_run_out_of_time_between_drivers_end_a_relay() {
    let stop = Stop::Outlasted("a.csv.gz".to_owned());
    let verdict = |workers, age_s, stored: Option<(StepId, u32)>| {
        let mut table = table();
        for number in 0..workers {
            let record = Report {
                launch: Some(launch(number, 1)),
                elapsed: Duration::from_secs(2),
                ..ended(0..0, Some(stop.clone()))
            };
            table.replay_record(of_another(number), &record, Duration::from_secs(age_s));
        }
        table.end_replay(&BTreeSet::new());
        let in_function = Platform {
            driver_slots: 2,
            ..platform()
        };
        let config = Rig::new(2, 1).scheduler.config;
        let steps = vec![merge(2)];
        match Scheduler::new(&mut table, steps, stored, &in_function, config, TUNING).poll(TICK) {
            Some(Action::Finish(verdict)) => verdict,
            _ => Ok(()),
        }
    };
    assert_eq!(verdict(3, 1, None), Err(stop.clone()));
    assert_eq!(verdict(2, 1, None), Ok(()));
    assert_eq!(verdict(3, 1, Some((0, 0))), Ok(()), "another has done it");
    assert_eq!(verdict(3, 600, None), Ok(()), "the limit may be new");
}
