//! Each pass's time, the least that it could have taken, and what held it back.

use std::collections::BTreeMap;

use skysort_engine::job::{AttemptEntry, Fate, Limit, Limits};
use skysort_engine::plan::Kind;

use super::resources::{
    BRIEF_S, Processors, SATURATED, floor_s, serial_bytes, store_wait_s, total, working_s,
};
use super::{History, Invocation, most_at_once, quantile};

/// A wait is a pass's bottleneck if it takes this share of the time. It then makes the pass half as
/// long again, and there can be only two others as large.
const NOTABLE: f64 = 1.0 / 3.0;

/// What most held a pass back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bottleneck {
    /// Lambda refused to start more workers.
    Quota,
    /// It used every worker that a small quota allows.
    SmallQuota,
    /// The store refused requests, or was slow to answer them.
    Store,
    /// Most workers had finished, and the pass waited for a few.
    LastWorkers,
    /// The workers' share of a processor.
    Processor,
    /// Moving the bytes: what is left when it is none of the others.
    Links,
    /// There was too little data for any rate to matter.
    Latency,
}

/// What one pass took. Passes overlap, since each starts as soon as some of its input is ready.
#[derive(Clone, Debug)]
pub struct Pass {
    /// From 0.
    pub number: u8,
    pub start_s: f64,
    pub end_s: f64,
    /// The most of its workers that ran at once.
    pub most_workers: usize,
    /// The share of its requests that the store answered with 503.
    pub refused_share: f64,
    /// Missing until it has stored something, and if the job's version recorded too little.
    pub diagnosis: Option<Diagnosis>,
}

/// Why a pass took as long as it did.
#[derive(Clone, Debug)]
pub struct Diagnosis {
    pub bottleneck: Bottleneck,
    /// The least time in which the links, the store and the processors could have done the work,
    /// with every allowed worker busy throughout.
    pub floor_s: f64,
    /// What the driver took the platform to allow.
    pub limits: Limits,
    /// How fast the median worker's link ran.
    pub link_bytes_per_s: f64,
    /// The share of its processor time that the median worker used.
    pub processor_share: f64,
    /// How long workers were held back by the quota.
    pub quota_s: f64,
    /// How long the store held workers back, or kept the average one waiting.
    pub store_s: f64,
    /// How long fewer than half of its workers ran, once half of its work was stored.
    pub tail_s: f64,
}

impl Pass {
    /// The passes that have begun, given how many bytes of records each has stored.
    pub fn all(history: &History, stored_bytes: impl IntoIterator<Item = f64>) -> Vec<Self> {
        let passes = (0..).zip(stored_bytes);
        passes
            .filter_map(|(number, bytes)| Self::new(history, number, bytes))
            .collect()
    }

    pub fn seconds(&self) -> f64 {
        self.end_s - self.start_s
    }

    fn new(history: &History, number: u8, stored_bytes: f64) -> Option<Self> {
        let own = |it: &&Invocation| {
            it.attempt.pass == number
                && !matches!(
                    it.attempt.kind,
                    Kind::List | Kind::Probe | Kind::Audit | Kind::Tally
                )
        };
        let invocations: Vec<_> = history.invocations.iter().filter(own).collect();
        // A worker that was overtaken can run on for long after its pass is complete.
        let finished = finish_times(&invocations).into_iter();
        let unfinished = invocations
            .iter()
            .filter(|it| it.attempt.fate == Fate::Outlived && it.setback.is_none());
        let ends = finished
            .chain(unfinished.map(|it| it.end_s))
            .reduce(f64::max);
        let refused = total(&invocations, |it| it.throttled.into());
        let served = total(&invocations, |it| it.requests.total() as f64);
        let mut pass = Self {
            number,
            start_s: invocations.first()?.start_s,
            end_s: ends.unwrap_or(history.seconds),
            most_workers: most_at_once(invocations.iter().copied()),
            refused_share: refused / (refused + served).max(1.0),
            diagnosis: None,
        };
        if stored_bytes > 0.0 {
            pass.diagnosis = pass.diagnose(history, &invocations, stored_bytes);
        }
        Some(pass)
    }

    fn diagnose(
        &self,
        history: &History,
        invocations: &[&Invocation],
        stored_bytes: f64,
    ) -> Option<Diagnosis> {
        let limits = history.runs.iter().filter_map(|run| run.session.limits);
        let limits = limits.max_by_key(|limits| limits.workers)?;
        let mut bulk = invocations.to_vec();
        bulk.retain(|it| it.attempt.kind.is_bulk() && it.attempt.record_bytes > 0);
        let median = |value: &dyn Fn(&AttemptEntry) -> f64| {
            quantile(bulk.iter().map(|it| value(it.attempt)), 0.5)
        };
        let half_done_s = quantile(finish_times(&bulk).into_iter(), 0.5).unwrap_or(self.end_s);
        let processors = Processors::of(history, &limits);
        let waiting_s = total(&bulk, |it| store_wait_s(it, &limits));
        let mut diagnosis = Diagnosis {
            bottleneck: Bottleneck::Links,
            // The store's rates are guesses, and one that the pass has beaten is no limit.
            floor_s: floor_s(history, &bulk, stored_bytes, &limits).min(self.seconds()),
            limits,
            link_bytes_per_s: median(&|it| serial_bytes(it) / working_s(it))?,
            processor_share: median(&|it| processors.busy_s(it) / working_s(it))?,
            quota_s: self.held_back_s(history, Limit::Quota),
            store_s: self
                .held_back_s(history, Limit::Store)
                .max(self.seconds() * waiting_s / total(&bulk, AttemptEntry::seconds).max(1e-3)),
            tail_s: self.mostly_idle_s(history, half_done_s),
        };
        let waits = [
            (diagnosis.quota_s, Bottleneck::Quota),
            (diagnosis.store_s, Bottleneck::Store),
            (diagnosis.tail_s, Bottleneck::LastWorkers),
        ];
        let longest = waits.into_iter().max_by(|a, b| a.0.total_cmp(&b.0));
        let link_share = diagnosis.link_bytes_per_s / limits.link_bytes_per_s;
        let worker_share = self.most_workers as f64 / f64::from(limits.workers);
        diagnosis.bottleneck = match longest {
            Some((wait_s, wait)) if wait_s >= BRIEF_S.max(NOTABLE * self.seconds()) => wait,
            _ if median(&AttemptEntry::seconds)? < BRIEF_S => Bottleneck::Latency,
            _ if limits.is_small_quota && worker_share >= SATURATED => Bottleneck::SmallQuota,
            // A worker that computes most of the time cannot fill its link.
            _ if diagnosis.processor_share > link_share.max(0.5) => Bottleneck::Processor,
            _ => Bottleneck::Links,
        };
        Some(diagnosis)
    }

    /// For how much of the pass after `from_s` fewer than half as many workers ran as it had. Those
    /// of other passes count, since a slot that the next pass uses is not wasted.
    fn mostly_idle_s(&self, history: &History, from_s: f64) -> f64 {
        let invocations = history.invocations.iter();
        let mut changes: Vec<_> = invocations
            .flat_map(|it| [(it.start_s, 1), (it.end_s, -1)])
            .collect();
        changes.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut running = 0;
        let mut idle_s = 0.0;
        for [(at_s, change), (until_s, _)] in changes.array_windows() {
            running += change;
            if 2 * running < self.most_workers as i64 {
                idle_s += (until_s.min(self.end_s) - at_s.max(from_s)).max(0.0);
            }
        }
        idle_s
    }

    /// For how much of the pass `limit` kept the driver from starting workers.
    fn held_back_s(&self, history: &History, limit: Limit) -> f64 {
        let overlaps = history.runs.iter().flat_map(|run| {
            let holds = run.session.held_back.iter().filter(|it| it.limit == limit);
            holds.map(|it| run.at(it.end_s).min(self.end_s) - run.at(it.start_s).max(self.start_s))
        });
        let held_s: f64 = overlaps.filter(|seconds| *seconds > 0.0).sum();
        held_s.min(self.seconds())
    }
}

/// For each cell, the end of the first invocation that finished with it.
fn finish_times(invocations: &[&Invocation]) -> Vec<f64> {
    let mut times = BTreeMap::new();
    for it in invocations
        .iter()
        .filter(|it| it.attempt.fate == Fate::Finished)
    {
        for cell in it.attempt.first_cell..it.attempt.first_cell + it.attempt.cells {
            let time = times
                .entry((it.run, it.attempt.step, cell))
                .or_insert(it.end_s);
            *time = it.end_s.min(*time);
        }
    }
    times.into_values().collect()
}

#[cfg(test)]
mod tests {
    use skysort_engine::job::{Hold, Session};

    use super::super::samples::{CELL_BYTES, attempt, session};
    use super::*;

    /// Twenty workers whose links need 10 s for their share, and that take `end_s`.
    fn job(end_s: f32, change: impl Fn(&mut AttemptEntry)) -> Session {
        let mut attempts = vec![attempt(0, 0.0, end_s); 20];
        for (attempt, number) in attempts.iter_mut().zip(0..) {
            attempt.first_cell = 5 * number;
            change(attempt);
        }
        session(attempts)
    }

    fn diagnose(session: &Session) -> Diagnosis {
        let history = History::new(std::slice::from_ref(session), true);
        let passes = Pass::all(&history, [(20 * 5 * CELL_BYTES) as f64]);
        passes[0].diagnosis.clone().unwrap()
    }

    #[test]
    fn an_undisturbed_pass_is_bound_by_its_links() {
        let diagnosis = diagnose(&job(12.0, |it| it.throttled = 1));
        assert_eq!(diagnosis.bottleneck, Bottleneck::Links);
        assert_eq!(diagnosis.floor_s, 10.0);
    }

    #[test]
    fn links_that_are_slower_than_assumed_are_not_blamed_on_a_few_refusals() {
        let diagnosis = diagnose(&job(100.0, |it| it.throttled = 3));
        assert_eq!(diagnosis.bottleneck, Bottleneck::Links);
    }

    #[test]
    fn refusals_and_slow_openings_are_the_stores() {
        for session in [
            job(30.0, |it| it.throttled = 200),
            job(30.0, |it| it.opened_s = 18.0),
        ] {
            assert_eq!(diagnose(&session).bottleneck, Bottleneck::Store);
        }
    }

    #[test]
    fn a_small_worker_can_be_bound_by_its_share_of_a_processor() {
        let diagnosis = diagnose(&job(30.0, |it| {
            it.memory_bytes = 1769 << 18;
            it.cpu_s = 7.0;
        }));
        assert_eq!(diagnosis.bottleneck, Bottleneck::Processor);
        assert_eq!(diagnosis.floor_s, 28.0);
    }

    #[test]
    fn a_processor_that_is_busier_than_the_link_is_the_limit() {
        let diagnosis = diagnose(&job(20.0, |it| it.cpu_s = 15.0));
        assert_eq!(diagnosis.bottleneck, Bottleneck::Processor);
    }

    #[test]
    fn a_pass_that_fills_a_small_quota_is_bound_by_it() {
        let mut session = job(12.0, |_| {});
        session.limits.as_mut().unwrap().is_small_quota = true;
        assert_eq!(diagnose(&session).bottleneck, Bottleneck::SmallQuota);
    }

    #[test]
    fn no_floor_is_above_the_time_that_its_pass_took() {
        let diagnosis = diagnose(&job(12.0, |it| it.requests.get = 5500));
        assert_eq!(diagnosis.floor_s, 12.0);
    }

    #[test]
    fn workers_that_outran_their_share_of_a_processor_were_not_bound_by_it() {
        let mut session = job(30.0, |it| {
            it.memory_bytes = 1769 << 18;
            it.cpu_s = 7.0;
        });
        session.attempts[0].cpu_s = 12.0;
        assert_eq!(diagnose(&session).bottleneck, Bottleneck::Links);
    }

    #[test]
    fn a_tail_may_hold_much_of_the_work() {
        let session = job(12.0, |it| {
            it.end_s *= if it.first_cell < 20 { 5.0 } else { 1.0 }
        });
        assert_eq!(diagnose(&session).tail_s, 48.0);
    }

    #[test]
    fn a_pass_that_waits_for_free_slots_is_bound_by_the_quota() {
        let mut session = job(24.0, |_| {});
        session.held_back.push(Hold {
            limit: Limit::Quota,
            start_s: 0.0,
            end_s: 12.0,
        });
        assert_eq!(diagnose(&session).bottleneck, Bottleneck::Quota);
    }

    #[test]
    fn one_late_worker_is_a_tail_unless_it_was_overtaken() {
        let mut session = job(12.0, |_| {});
        session.attempts[0].end_s = 60.0;
        session.seconds = 60.0;
        assert_eq!(diagnose(&session).bottleneck, Bottleneck::LastWorkers);
        session.attempts.push(attempt(0, 2.0, 14.0));
        assert_eq!(diagnose(&session).bottleneck, Bottleneck::Links);
    }

    #[test]
    fn the_floor_falls_if_the_links_are_faster_than_assumed_but_not_for_one_burst() {
        assert_eq!(diagnose(&job(5.0, |_| {})).floor_s, 5.0);
        let mut session = job(12.0, |_| {});
        session.attempts[0].end_s = 1.0;
        assert_eq!(diagnose(&session).floor_s, 10.0);
    }

    #[test]
    fn work_that_was_done_twice_does_not_raise_the_floor() {
        let twice = [attempt(0, 0.0, 12.0), attempt(0, 12.0, 24.0)];
        let session = session(twice.iter().cycle().take(40).cloned().collect());
        assert_eq!(diagnose(&session).floor_s, 10.0);
    }
}
