//! Speculation: which attempts to replace, before they are known to have failed.
//!
//! As in Hadoop's LATE scheduler, a worker is judged against its peers and by its estimated finish,
//! and the number of copies is capped. One that waits for the store is never replaced, since its
//! copy would wait too and add to the load.

use std::time::Duration;

use super::Tuning;
use super::speeds::{Basis, Speeds, most_bytes_done, read_bytes, work_bytes};
use crate::attempts::Attempt;
use crate::platform::Platform;
use crate::step::{Kind, Step};
use crate::tuning::VANISHED;

/// Cells that were slow for so many workers are likely to be slow for any, so they get no trial and no backup.
pub(super) const SLOW_FOR_ANY: u32 = 2;

/// Whether `attempt` is not the first at a file of `gen`, and so is replaced only once it has died or vanished. Such
/// workers can neither say that they wait for the store nor be stopped, so each copy would add its upload to the others.
pub(super) fn is_last_copy(attempt: &Attempt) -> bool {
    attempt.launch.kind == Kind::Generate && attempt.tries > 0
}

#[derive(Debug)]
pub(super) struct Speculation {
    tuning: Tuning,
    leniency: f64,
    /// A token bucket of replacements.
    budget: f64,
    most_budget: f64,
    refilled: Duration,
    /// A moving average of how late the records have been that did come.
    lateness: Duration,
    /// A moving average of the share of records that show a jam, and when the latest one came.
    jams: (f64, Duration),
}

/// How the rest of the job stands, when one attempt is judged.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Fleet {
    /// Whether the store is refusing others too.
    pub is_refusing: bool,
    /// How many workers could share the attempt's cells.
    pub free_slots: u32,
}

impl Speculation {
    pub fn new(platform: &Platform, workers: u32, tuning: Tuning) -> Self {
        let budget = (f64::from(workers) / tuning.workers_per_copy).max(tuning.least_budget);
        Self {
            tuning,
            leniency: platform.leniency,
            budget,
            most_budget: budget,
            refilled: Duration::ZERO,
            lateness: Duration::ZERO,
            jams: (0.0, Duration::ZERO),
        }
    }

    /// Whether the latest report of `attempt` shows it to be far behind its peers, by no fault of the store's.
    pub fn is_behind(&self, attempt: &Attempt, step: &Step, speeds: &Speeds, fleet: Fleet) -> bool {
        self.excess_time(attempt, step, speeds, fleet, 0).is_some()
    }

    /// The time that `attempt` has taken, if that is too long for cells with so many `slow_tries`.
    fn excess_time(
        &self,
        attempt: &Attempt,
        step: &Step,
        speeds: &Speeds,
        fleet: Fleet,
        slow_tries: u32,
    ) -> Option<Duration> {
        let report = &attempt.report;
        // Only the store's refusals and outages excuse a worker. Its streams also stall when its link is slow.
        let is_refused = fleet.is_refusing && report.usage.throttled > 0;
        let awaits_store = report.is_jammed || is_refused && report.trouble.is_some();
        if speeds.basis(step) == Basis::Guess || awaits_store {
            return None;
        }
        let cells = &attempt.span.cells;
        let all_bytes = work_bytes(step, cells);
        let done_bytes = most_bytes_done(step, cells, report);
        // Its link has also filled the sockets of sources that it is not reading yet.
        let unseen_bytes = (u64::from(step.opens) * self.tuning.socket_bytes).min(step.cell_bytes);
        let moved_bytes = (done_bytes + unseen_bytes).min(all_bytes.max(done_bytes));
        let usual = speeds.time_for(step, moved_bytes);
        let excused = match is_refused {
            true => report.held_up,
            false if report.usage.throttled > 0 => report.held_up_opening,
            false => report.outage(),
        };
        let taken = report.elapsed.saturating_sub(excused);
        let allowed = usual.mul_f64(self.tolerance(speeds.basis(step)))
            + speeds.lead_time(step)
            + speeds.joining_time(step, attempt.span.count())
            + self.tuning.jitter;
        (taken > self.extended(allowed, slow_tries)).then_some(taken)
    }

    /// Whether the latest record of `attempt` shows it to be slow, and other workers would finish
    /// its cells first.
    pub fn is_slow(&self, attempt: &Attempt, step: &Step, speeds: &Speeds, fleet: Fleet) -> bool {
        let Some(taken) = self.excess_time(attempt, step, speeds, fleet, attempt.slow_tries) else {
            return false;
        };
        let (report, cells) = (&attempt.report, &attempt.span.cells);
        let all_bytes = work_bytes(step, cells);
        let done_bytes = most_bytes_done(step, cells, report);
        let left = match done_bytes < all_bytes {
            true => taken.mul_f64((all_bytes - done_bytes) as f64 / done_bytes.max(1) as f64),
            // What has taken too long is likely to take as long again.
            false => taken,
        };
        let undone = attempt
            .span
            .count()
            .saturating_sub(report.done.len() as u32);
        left > speeds.usual_span_time(step, undone.div_ceil(fleet.free_slots.max(1)))
    }

    /// Whether `attempt` should have ended some time before `now`.
    pub fn is_overdue(
        &self,
        now: Duration,
        attempt: &Attempt,
        step: &Step,
        speeds: &Speeds,
    ) -> bool {
        let mut end = attempt.estimated_end(step, speeds);
        // Each record would put that end off, if its worker is far behind its peers. So would those of a merger
        // whose uploads are slow, which has soon read all of a short span.
        let (cells, report) = (&attempt.span.cells, &attempt.report);
        let usual = speeds.lead_time(step) + speeds.time_for(step, read_bytes(step, report));
        let is_behind =
            report.elapsed.saturating_sub(report.held_up) > usual.mul_f64(self.tuning.behind);
        let may_lag =
            step.kind.is_bulk() && is_behind || step.kind == Kind::Merge && cells.len() > 1;
        if may_lag && 2 * report.sent_cells() <= attempt.span.count() {
            let began = attempt.started + attempt.wait + report.held_up;
            end = end.min(began + speeds.span_time(step, cells));
        }
        // A record counts half of a send that is under way, and one send can be a whole file.
        if let Some(pieces) = step.joins().filter(|_| report.streamed > 0) {
            end += speeds.cell_time(step) * pieces.per_file.min(attempt.span.count()) / 2;
        }
        let unseen = end.saturating_sub(attempt.advanced);
        // A copy is worth starting only once the wait is a good part of what the copy would take.
        let slack = self.tuning.least_overdue + speeds.usual_span_time(step, 1) / 2 + unseen / 8;
        let due = end
            + speeds.joining_time(step, attempt.span.count())
            + self.extended(slack, attempt.slow_tries);
        now > due && !is_last_copy(attempt)
    }

    /// Takes in that a record has come, with this `lateness`.
    pub fn on_record(&mut self, lateness: Duration) {
        if lateness < self.tuning.most_lateness {
            self.lateness = self.lateness.mul_f64(1.0 - self.tuning.lateness_smoothing)
                + lateness.mul_f64(self.tuning.lateness_smoothing);
        }
    }

    /// Takes in whether a record that comes `now` shows that its worker `is_jammed`.
    pub fn on_jam(&mut self, now: Duration, is_jammed: bool) {
        let (share, latest) = &mut self.jams;
        *share += (f64::from(is_jammed) - *share) * self.tuning.jam_smoothing;
        if is_jammed {
            *latest = now;
        }
    }

    /// Whether so many workers have lately been jammed that a slow one has most likely waited too. Its
    /// copy would ask for the same names, and lengthen their queue.
    pub fn is_store_jammed(&self, now: Duration) -> bool {
        let (share, latest) = self.jams;
        share > self.tuning.most_jammed && now < latest + self.tuning.jam_memory
    }

    /// When `attempt` counts as silent, unless it has a newer record by then. The store has lately
    /// refused `refused_share` of all requests.
    pub fn silent_at(&self, attempt: &Attempt, refused_share: f64) -> Duration {
        let pause = attempt.renewal_pause();
        let refused_share = match attempt.report.trouble {
            Some(_) => refused_share.max(0.5),
            None => refused_share,
        };
        let tries =
            self.tuning.unlucky.ln() / refused_share.max(1e-9).min(self.tuning.most_refused).ln();
        let retries = self
            .tuning
            .backoff
            .mul_f64((tries - self.tuning.quick_tries).max(0.0));
        let usual = (self.lateness * self.tuning.lateness_factor).min(self.tuning.most_lateness);
        let grace = self.extended(
            self.tuning.jitter.max(pause / 4),
            attempt.tries - attempt.slow_tries,
        );
        let grace = grace.max(usual).min(VANISHED);
        attempt.heard + pause + grace + retries
    }

    /// When `attempt` should have replied, in a run whose workers keep no records.
    pub fn reply_due_at(&self, attempt: &Attempt, step: &Step, speeds: &Speeds) -> Duration {
        let usual = speeds.span_time(step, &attempt.span.cells);
        let allowed = usual.mul_f64(self.tolerance(speeds.basis(step))) + self.tuning.jitter;
        let least = match step.kind {
            // How long a listing takes cannot be known beforehand.
            Kind::List => VANISHED / 2,
            _ if is_last_copy(attempt) => self.extended(VANISHED, attempt.tries),
            _ => Duration::ZERO,
        };
        attempt.started
            + self
                .extended(allowed, attempt.tries - attempt.slow_tries)
                .max(least)
    }

    /// Takes one replacement from the budget, if there is one.
    pub fn take_budget(&mut self, now: Duration) -> bool {
        let periods = now
            .saturating_sub(self.refilled)
            .div_duration_f64(self.tuning.budget_period);
        self.budget = (self.budget + periods * self.most_budget).min(self.most_budget);
        self.refilled = now;
        let is_left = self.budget >= 1.0;
        if is_left {
            self.budget -= 1.0;
        }
        is_left
    }

    /// A `limit` doubles for cells that have exceeded it more than once, in so many `tries`. So
    /// work that is slow for everyone is left to finish in the end.
    fn extended(&self, limit: Duration, tries: u32) -> Duration {
        let doublings = tries.saturating_sub(1).min(8);
        limit.mul_f64(self.leniency) * 2_u32.pow(doublings)
    }

    /// How many times the usual time a worker may take, by what that time rests on.
    fn tolerance(&self, basis: Basis) -> f64 {
        match basis {
            Basis::Peers => self.tuning.tolerance_of_peers,
            Basis::Others => self.tuning.tolerance_of_others,
            Basis::Guess => self.tuning.tolerance_of_guess,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::Ticket;
    use super::super::testing::{TUNING, attempt, merge, platform, working};
    use super::*;
    use crate::report::Report;

    /// Whether a worker with 10 cells and this `report` is slow, among peers that take a second a
    /// cell. Three workers have failed at its cells, besides those that were slow.
    fn is_slow(report: Report, slow_tries: u32) -> bool {
        is_slow_beside(0, report, slow_tries)
    }

    fn is_slow_beside(free_slots: u32, report: Report, slow_tries: u32) -> bool {
        let fleet = Fleet {
            is_refusing: true,
            free_slots,
        };
        let attempt = Attempt {
            report,
            tries: slow_tries + 3,
            slow_tries,
            ..attempt(0..10)
        };
        Speculation::new(&platform(), 32, TUNING).is_slow(&attempt, &merge(10), &peers(), fleet)
    }

    fn peers() -> Speeds {
        let (mut speeds, span) = (Speeds::new(&platform(), TUNING), attempt(0..10).span);
        for ticket in 0..3 {
            speeds.on_report(Ticket::from(ticket), &merge(10), &span, &working(2.0, 2.0));
        }
        speeds
    }

    #[test]
    fn progress_excuses_a_late_merger_only_once_over_half_its_cells_are_stored() {
        let now = Duration::from_secs(8);
        let is_overdue = |done| {
            let attempt = Attempt {
                report: Report {
                    done,
                    ..working(4.0, 8.0)
                },
                advanced: now,
                ..attempt(0..4)
            };
            let speculation = Speculation::new(&platform(), 32, TUNING);
            speculation.is_overdue(now, &attempt, &merge(10), &peers())
        };
        assert!(is_overdue(vec![0, 1]));
        assert!(!is_overdue(vec![0, 1, 2]));
    }

    #[test]
    fn a_worker_is_slow_beside_its_peers() {
        assert!(is_slow(working(2.0, 10.0), 0));
        assert!(!is_slow(working(2.0, 3.0), 0));
    }

    #[test]
    fn one_that_has_made_all_its_cells_but_stored_none_is_slow() {
        let done = Vec::new();
        assert!(is_slow(
            Report {
                done,
                ..working(10.0, 12.0)
            },
            0
        ));
    }

    #[test]
    fn nobody_is_slow_beside_a_guess() {
        let attempt = Attempt {
            report: working(0.01, 10.0),
            ..attempt(0..10)
        };
        let speeds = Speeds::new(&platform(), TUNING);
        assert!(!Speculation::new(&platform(), 32, TUNING).is_slow(
            &attempt,
            &merge(10),
            &speeds,
            Fleet::default()
        ));
    }

    #[test]
    fn the_more_writes_are_refused_the_longer_a_record_may_take() {
        let speculation = Speculation::new(&platform(), 32, TUNING);
        let silent_s = |share| speculation.silent_at(&attempt(0..10), share).as_secs();
        assert_eq!([0.0, 0.1, 0.5, 0.8].map(silent_s), [1, 1, 7, 28]);
    }

    #[test]
    fn no_worker_is_waited_for_much_longer_than_one_that_has_vanished() {
        let attempt = Attempt {
            tries: 15,
            ..attempt(0..10)
        };
        assert!(Speculation::new(&platform(), 32, TUNING).silent_at(&attempt, 1.0) < 2 * VANISHED);
    }

    #[test]
    fn late_records_lengthen_the_wait_for_others_until_they_come_on_time() {
        let mut speculation = Speculation::new(&platform(), 32, TUNING);
        let mut silent_s = |records, late_s| {
            (0..records).for_each(|_| speculation.on_record(Duration::from_secs(late_s)));
            speculation.silent_at(&attempt(0..10), 0.0).as_secs()
        };
        assert_eq!(silent_s(1, 30), 1, "that was a pause");
        assert_eq!(silent_s(1, 4), 5);
        assert_eq!(silent_s(10, 4), 16);
        assert_eq!(silent_s(200, 0), 1);
    }

    #[test]
    fn one_that_would_beat_its_copy_is_left_alone() {
        assert!(!is_slow(working(9.5, 20.0), 0));
    }

    #[test]
    fn one_that_would_beat_one_copy_is_slow_if_several_can_share_its_cells() {
        let report = Report {
            done: vec![0, 1, 2, 3],
            ..working(9.0, 19.0)
        };
        assert!(!is_slow_beside(0, report.clone(), 0));
        assert!(is_slow_beside(6, report, 0));
    }

    #[test]
    fn one_that_is_slow_to_open_its_sources_has_no_head_start() {
        let report = Report {
            opened_after: Some(Duration::from_secs(7)),
            ..working(2.0, 10.0)
        };
        assert!(is_slow(report, 0));
    }

    #[test]
    fn one_that_waits_for_the_store_is_left_alone_if_it_has_been_refused() {
        let held_up = Report {
            held_up: Duration::from_secs(8),
            ..working(2.0, 10.0)
        };
        let in_trouble = Report {
            trouble: Some("503".to_owned()),
            ..working(2.0, 10.0)
        };
        for mut report in [held_up, in_trouble] {
            assert!(is_slow(report.clone(), 0));
            report.usage.throttled = 1;
            assert!(!is_slow(report, 0));
        }
    }

    #[test]
    fn one_whose_store_is_jammed_is_not_slow() {
        for is_jammed in [false, true] {
            let report = Report {
                is_jammed,
                ..working(2.0, 10.0)
            };
            assert_eq!(is_slow(report, 0), !is_jammed);
        }
    }

    #[test]
    fn cells_that_were_slow_for_others_get_longer() {
        assert!(!is_slow(working(2.0, 10.0), 3));
    }

    #[test]
    fn copies_are_capped() {
        let mut speculation = Speculation::new(&platform(), 80, TUNING);
        let mut taken = |now| (0..100).filter(|_| speculation.take_budget(now)).count();
        assert_eq!(taken(Duration::ZERO), 10);
        assert_eq!(taken(TUNING.budget_period / 2), 5);
    }
}
