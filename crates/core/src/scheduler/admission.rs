//! Admission: whether the store can take another attempt's reads.
//!
//! A merger stores nothing until all its sources are open. If too many open at once, each gets some
//! of its reads and none gets all. Two limits prevent that, as in BBR:
//!
//! - *Pacing* spaces the attempts out, at the rate that [congestion control](super::congestion) has
//!   found.
//! - A *window* bounds the opening reads that have yet to be acknowledged by a worker's record. If
//!   the store slows down suddenly, admission stops at once, before any refusal has been reported.
//!
//! Those are for the scratch buckets, if there are any. The [input's bucket](super::input_bucket)
//! then has limits of its own.

use std::time::Duration;

use super::Tuning;
use super::congestion::{Congestion, Load};
use super::input_bucket::InputBucket;
use super::refusals::{Outcomes, requests_between};
use crate::attempts::{Attempt, Demand};
use crate::platform::Platform;
use crate::report::{Phase, Report};
use crate::step::{Kind, Step};

#[derive(Debug)]
pub(super) struct Admission {
    tuning: Tuning,
    congestion: Congestion,
    /// The input's bucket, if the intermediates are in others.
    pub input: Option<InputBucket>,
    /// The sum over the running attempts. Openings leave it when they are acknowledged.
    demand: Demand,
    /// The most that the window may be, in slow start.
    proven_window: f64,
    has_been_refused: bool,
    /// When the reads that have been let in will have been served, at the pace.
    served_by: Duration,
    /// The latest time in which work was held back without a break.
    backlog: Option<Backlog>,
    /// The latest reads of workers that are under way.
    recent: Outcomes,
    /// Opening reads that no attempt has been chosen to acknowledge.
    unassigned: f64,
    /// How long workers take to open their sources, and how long they take without congestion.
    opening_time: Duration,
    base_opening_time: Duration,
    /// The time to invoke a worker, and for it to store a record.
    overhead: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Backlog {
    since: Duration,
    until: Duration,
}

impl Admission {
    pub fn new(platform: &Platform, tuning: Tuning) -> Self {
        let buckets = f64::from(platform.scratch_buckets.max(1));
        let opening_time = Duration::from_secs_f64(tuning.opening_latencies * platform.latency_s);
        Self {
            tuning,
            congestion: Congestion::new(platform.reads_per_s * buckets, tuning),
            input: (platform.scratch_buckets > 0)
                .then(|| InputBucket::new(platform.reads_per_s, tuning)),
            demand: Demand::default(),
            proven_window: tuning.first_window * buckets,
            has_been_refused: false,
            served_by: Duration::ZERO,
            backlog: None,
            recent: Outcomes::default(),
            unassigned: 0.0,
            opening_time,
            base_opening_time: opening_time,
            overhead: Duration::from_secs_f64(platform.invoke_s + platform.latency_s),
        }
    }

    /// Takes in that the run begins `now`.
    pub fn begin(&mut self, now: Duration) {
        self.congestion.begin(now);
    }

    /// Whether the workers of `step` are limited by a window of [readers](super::readers).
    pub fn limits_readers(&self, step: &Step) -> bool {
        self.input
            .as_ref()
            .is_some_and(|it| it.limits_readers(step))
    }

    /// The input's bucket, if work of this `kind` reads that and none with intermediates.
    pub fn input_of(&mut self, kind: Kind) -> Option<&mut InputBucket> {
        self.input.as_mut().filter(|_| kind.reads_input())
    }

    /// Whether an attempt at `step` may start. If not, the store is taken to be holding work back.
    pub fn admits(&mut self, now: Duration, step: &Step, is_urgent: bool) -> bool {
        if let Some(input) = self.input_of(step.kind) {
            return input.admits(now, step);
        }
        let burst = if is_urgent {
            self.tuning.urgent_burst
        } else {
            self.tuning.burst
        };
        let urgent_share = if is_urgent {
            1.0 - self.tuning.most_steady_share
        } else {
            0.0
        };
        let can_open =
            step.opens < self.tuning.least_paced || self.can_open(now, burst, step.opens);
        // A merge that should need no more reads may still have to reopen streams.
        let reads_on = step.cell_reads > 0.0 || step.kind.is_bulk() && self.is_overloaded();
        let admits = can_open
            && (!reads_on || self.steady_share() < self.tuning.most_steady_share + urgent_share);
        if !admits {
            let since = self.backlog(now).map_or(now, |backlog| backlog.since);
            self.backlog = Some(Backlog { since, until: now });
        }
        admits
    }

    /// Whether the store has reads to spare, for work that may turn out to be needless.
    pub fn has_spare_reads(&self, now: Duration) -> bool {
        self.can_open(now, self.tuning.burst / 2, 0) && self.steady_share() < 0.5
    }

    /// Whether it has, and refuses few requests of any kind.
    pub fn is_idle(&self, now: Duration) -> bool {
        self.has_spare_reads(now) && !self.is_refusing(now)
    }

    /// Whether the store is refusing many requests just now, for whatever cause.
    pub fn is_refusing(&self, now: Duration) -> bool {
        let cut = self.congestion.last_cut();
        cut.is_some_and(|cut| now <= cut + self.tuning.round_trips_to_drain * self.round_trip())
            || self.background() > self.tuning.high_background
            || self.input.as_ref().is_some_and(|it| it.is_refusing(now))
    }

    /// Whether work is being held back because of the store's refusals.
    pub fn is_limiting(&self, now: Duration) -> bool {
        let cut = self.congestion.last_cut();
        cut.is_some_and(|cut| now <= cut + self.tuning.limiting_period)
            && self.backlog(now).is_some()
    }

    /// The share of requests that the store refuses whatever the load.
    pub fn background(&self) -> f64 {
        self.congestion.background()
    }

    /// The largest share of writes that it has refused in the last few minutes.
    pub fn worst_for_writes(&self) -> f64 {
        self.congestion.worst_for_writes()
    }

    /// The age at which an attempt's acknowledgement can usually be read.
    pub fn round_trip(&self) -> Duration {
        self.opening_time + self.overhead
    }

    /// The part of that which is not spent on openings.
    pub fn overhead(&self) -> Duration {
        self.overhead
    }

    /// How many reads a second the store is thought to have for this job.
    pub fn reads_per_s(&self) -> f64 {
        self.congestion.rate()
    }

    /// How long the store is expected to take over `reads`.
    pub fn time_for(&self, reads: f64) -> Duration {
        Duration::from_secs_f64(reads / self.congestion.expected_rate())
    }

    /// The share of its rate that the running attempts take, beyond their openings.
    pub fn steady_share(&self) -> f64 {
        self.demand.per_s.max(0.0) / self.reads_per_s()
    }

    /// How many opening reads the record of an attempt with `opens` of them is to acknowledge. As
    /// with TCP's delayed acknowledgements, one in a few stands for those before it.
    pub fn acknowledged_by(&mut self, opens: u32) -> f64 {
        self.unassigned += f64::from(opens);
        match self.unassigned >= self.reads_per_s() / self.tuning.most_acks_per_s {
            true => std::mem::take(&mut self.unassigned),
            false => 0.0,
        }
    }

    /// Takes in that an attempt starts, with `reads` at once and then its `demand`.
    pub fn on_start(&mut self, now: Duration, reads: f64, demand: Demand) {
        let rate = self.reads_per_s();
        let pace = rate * (1.0 - self.steady_share().min(self.tuning.most_steady_share));
        self.served_by = self.served_by.max(now) + Duration::from_secs_f64(reads / pace);
        self.demand.opening += demand.opening;
        self.demand.per_s += demand.per_s;
        self.demand.expected_per_s += demand.expected_per_s;
    }

    /// Takes in what `report` adds to the latest record of `attempt`, and corrects its demand.
    pub fn on_report(&mut self, now: Duration, attempt: &mut Attempt, opens: u32, report: &Report) {
        let (mut reads, writes) = requests_between(&attempt.report, report);
        let interval = report.elapsed.saturating_sub(attempt.report.elapsed);
        let background = self.background();
        if let Some(input) = self.input_of(attempt.launch.kind) {
            let reads = std::mem::take(&mut reads);
            input.on_reads(now, (attempt, interval), reads, background);
        }
        self.has_been_refused |= reads.refused > 0.0;
        let was_opening = attempt.demand.opening > 0.0;
        if was_opening {
            self.acknowledge(&mut attempt.demand, reads, report);
        }
        if !was_opening && attempt.owns() && interval >= self.tuning.least_interval {
            let openings = if attempt.is_heard() { 0 } else { opens };
            let per_s = (reads.served - f64::from(openings)).max(0.0) / interval.as_secs_f64();
            self.demand.per_s += per_s - attempt.demand.per_s;
            attempt.demand.per_s = per_s;
            self.demand.expected_per_s -= std::mem::take(&mut attempt.demand.expected_per_s);
        }
        // A fleet that starts together is refused for a moment, which is no overload.
        if attempt.is_heard() {
            self.recent.add_keeping(self.tuning.recent_reads, reads);
        }
        if !was_opening && !self.shows_present_load(attempt) {
            reads = Outcomes::default();
        }
        let load = Load {
            steady: self.demand.per_s,
            expected: self.demand.expected_per_s,
            backlog_since: self.backlog(now).map(|backlog| backlog.since),
        };
        let rate = self.reads_per_s();
        self.congestion.on_requests(now, reads, writes, load);
        let wait = self.served_by.saturating_sub(now);
        // Reads that were let in at one rate are served at the next.
        self.served_by = now + wait.mul_f64(rate / self.reads_per_s());
    }

    /// Takes in that an attempt no longer makes its `demand`.
    pub fn on_end(&mut self, demand: Demand) {
        self.demand.opening -= demand.opening;
        self.demand.per_s -= demand.per_s;
        self.demand.expected_per_s -= demand.expected_per_s;
    }

    /// Checks that its running totals are those of `demands`. One that drifted upwards would stop
    /// admission for good.
    pub fn assert_demand_is(&self, demands: impl Iterator<Item = Demand> + Clone) {
        let parts: [fn(Demand) -> f64; 3] =
            [|it| it.opening, |it| it.per_s, |it| it.expected_per_s];
        for part in parts {
            let (total, sum) = (part(self.demand), demands.clone().map(part).sum::<f64>());
            assert!(
                (total - sum).abs() < 1e-3,
                "{total} reads are booked for {sum}"
            );
        }
        assert!(self.reads_per_s().is_normal() && self.reads_per_s() > 0.0);
    }

    /// Whether the latest reads of `attempt`, which is under way, say anything about the rate.
    /// Unlike openings they are heard of late. So short of an overload, they count only if such
    /// reads are most of the load, and were made since the rate was set.
    fn shows_present_load(&self, attempt: &Attempt) -> bool {
        let is_current = attempt.reported_at() >= self.congestion.round_started();
        self.is_overloaded() || self.steady_share() > 0.5 && is_current
    }

    fn is_overloaded(&self) -> bool {
        self.recent.show_overload(self.background(), &self.tuning)
    }

    /// Takes an opener's new `reads` out of its `demand`, or all that is left once it is open.
    fn acknowledge(&mut self, demand: &mut Demand, reads: Outcomes, report: &Report) {
        let is_open = report.phase != Phase::Opening;
        let served = match is_open {
            true => demand.opening,
            false => demand.opening.min(reads.served),
        };
        demand.opening -= served;
        self.demand.opening -= served;
        self.congestion.on_opened(served);
        let refused = reads.refused_beyond(self.background());
        self.proven_window += served * (1.0 - 2.0 * refused).clamp(0.0, 1.0);
        if is_open {
            let weight = self.tuning.opening_smoothing;
            let took = report.opened_after.unwrap_or(report.elapsed);
            smooth(&mut self.opening_time, took, weight);
            if report.usage.throttled == 0 || self.background() > self.tuning.high_background {
                smooth(&mut self.base_opening_time, took, weight);
            }
        }
    }

    /// The window has room for two attempts with `opens` reads, however large they are. One alone
    /// leaves the store idle whenever it backs off.
    fn can_open(&self, now: Duration, burst: Duration, opens: u32) -> bool {
        let round_trip = (self.base_opening_time + self.overhead).as_secs_f64();
        let rate = self.reads_per_s();
        let window = match self.has_been_refused {
            true => (self.tuning.window_round_trips * rate * round_trip).min(self.proven_window),
            false => self.tuning.unrefused_window.as_secs_f64() * rate,
        };
        self.served_by <= now + burst && self.demand.opening <= window.max(opens.into())
    }

    fn backlog(&self, now: Duration) -> Option<Backlog> {
        self.backlog
            .filter(|backlog| now <= backlog.until + self.overhead)
    }
}

fn smooth(average: &mut Duration, sample: Duration, weight: f64) {
    *average = average.mul_f64(1.0 - weight) + sample.mul_f64(weight);
}

#[cfg(test)]
mod tests {
    use super::super::testing::{TUNING, attempt, merge, platform, working};
    use super::*;
    use crate::attempts::State;

    const LATER: Duration = Duration::from_secs(100);

    /// Lets in mergers of 100 sources for as long as the window has room, and counts them.
    fn fill(admission: &mut Admission) -> usize {
        let demand = Demand {
            opening: 100.0,
            ..Demand::default()
        };
        let mut admit = || {
            let admits = admission.admits(LATER, &merge(1), false);
            admits.then(|| admission.on_start(Duration::ZERO, 100.0, demand))
        };
        std::iter::from_fn(&mut admit).take(1000).count()
    }

    /// The record of a worker that has made so many reads in `seconds`.
    fn record(served: u64, refused: u64, seconds: f64) -> Report {
        let mut report = Report {
            opened_after: Some(Duration::from_millis(240)),
            ..working(0.0, seconds)
        };
        (report.usage.requests.get, report.usage.throttled) = (served, refused);
        report
    }

    #[test]
    fn after_a_refusal_the_window_starts_small_and_grows_with_what_is_served() {
        let mut admission = Admission::new(&platform(), TUNING);
        admission.on_report(Duration::ZERO, &mut attempt(0..1), 0, &record(0, 1, 0.1));
        assert_eq!(fill(&mut admission), 31);
        for _ in 0..5 {
            let mut opener = attempt(0..1);
            opener.demand.opening = 100.0;
            admission.on_report(Duration::ZERO, &mut opener, 100, &record(100, 0, 0.3));
        }
        assert_eq!(fill(&mut admission), 10, "two for each that has opened");
    }

    #[test]
    fn on_many_buckets_one_record_acknowledges_the_openings_of_several_workers() {
        let platform = Platform {
            scratch_buckets: 8,
            ..platform()
        };
        let mut admission = Admission::new(&platform, TUNING);
        assert_eq!(
            [100; 3].map(|opens| admission.acknowledged_by(opens)),
            [0.0, 0.0, 300.0]
        );
    }

    #[test]
    fn work_that_keeps_reading_leaves_a_tenth_of_the_rate_for_repairs() {
        let mut admission = Admission::new(&platform(), TUNING);
        let step = Step {
            cell_reads: 10.0,
            ..merge(1)
        };
        let demand = Demand {
            per_s: 0.95 * admission.reads_per_s(),
            ..Demand::default()
        };
        admission.on_start(Duration::ZERO, 0.0, demand);
        assert!(!admission.admits(LATER, &step, false));
        assert!(admission.admits(LATER, &step, true));
    }

    #[test]
    fn refusals_of_the_inputs_bucket_leave_the_rate_of_the_scratch_buckets() {
        let platform = Platform {
            scratch_buckets: 8,
            ..platform()
        };
        let mut admission = Admission::new(&platform, TUNING);
        let mut sorter = Attempt {
            state: State::Running,
            report: record(100, 0, 1.0),
            ..attempt(0..1)
        };
        sorter.launch.kind = Kind::Sort;
        admission.on_report(TUNING.round, &mut sorter, 1, &record(120, 400, 2.0));
        assert_eq!(admission.reads_per_s(), platform.intermediate_reads_per_s());
        assert!(
            admission.is_refusing(TUNING.round),
            "so sorters are excused"
        );
    }

    #[test]
    fn running_workers_that_are_mostly_refused_cut_the_rate_though_none_is_opening() {
        let mut admission = Admission::new(&platform(), TUNING);
        let mut running = Attempt {
            state: State::Running,
            report: record(100, 0, 1.0),
            ..attempt(0..1)
        };
        admission.on_report(TUNING.round, &mut running, 100, &record(120, 400, 2.0));
        assert!(admission.reads_per_s() < 500.0);
    }
}
