//! Patience: when to stop trying. Every kind of failure is bounded, so every job ends.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Tuning;
use crate::attempts::is_timeout;
use crate::step::StepId;
use crate::task::Stop;

/// A resume keeps the plan, and so the size of each cell.
const SLOW_WORKERS: &str =
    " (if they stay this slow, pass --restart with a smaller --file-size or a lower --worker-link)";

#[derive(Debug)]
pub(super) struct Patience {
    tuning: Tuning,
    patience: Duration,
    function_timeout: Duration,
    /// What has gone wrong since a cell was last stored.
    outage: Option<Outage>,
    since_progress: Duration,
    /// When the driver last woke. What workers waited for before that may have been the driver.
    woke: Duration,
    /// The time that has counted so far.
    now: Duration,
    /// Since when the quota has left the job no worker, and how long that may last.
    starved: Option<(Duration, Duration)>,
    /// When the next probe is due, and how many have been sent since an invocation was answered.
    probes: (Duration, u32),
    failures: BTreeMap<(StepId, u32), u32>,
    /// How many of each cell's failures were for want of memory.
    out_of_memory: BTreeMap<(StepId, u32), u32>,
    timeouts: BTreeMap<(StepId, u32), u32>,
    repairs: BTreeMap<(StepId, u32), u32>,
    /// The most spills that each split has been seen to have.
    spills: BTreeMap<(StepId, u32), u32>,
    /// Whether work that a worker failed at has since got further.
    has_recovered: bool,
}

#[derive(Debug, Default)]
struct Outage {
    lasted: Duration,
    /// The latest error of a service.
    error: Option<String>,
    /// Whether it has cost an attempt.
    has_cost_an_attempt: bool,
    /// How many attempts had been opened when an error outlasted the patience.
    opened_in_time: Option<u64>,
}

impl Outage {
    fn stop(&self, patience: Duration) -> Stop {
        let silence = "workers are invoked, but they neither reply nor keep their records";
        no_work(patience, self.error.as_deref().unwrap_or(silence))
    }
}

impl Patience {
    pub fn new(patience: Duration, function_timeout: Duration, tuning: Tuning) -> Self {
        Self {
            tuning,
            patience,
            function_timeout,
            outage: None,
            since_progress: Duration::ZERO,
            woke: Duration::ZERO,
            now: Duration::ZERO,
            starved: None,
            probes: (patience / 2, 0),
            failures: BTreeMap::new(),
            out_of_memory: BTreeMap::new(),
            timeouts: BTreeMap::new(),
            repairs: BTreeMap::new(),
            spills: BTreeMap::new(),
            has_recovered: false,
        }
    }

    /// The longest that any worker can run.
    pub fn function_timeout(&self) -> Duration {
        self.function_timeout
    }

    pub fn on_tick(&mut self, passed: Duration) {
        self.now += passed;
        self.since_progress += passed;
        if let Some(outage) = &mut self.outage {
            outage.lasted += passed;
        }
    }

    /// Takes in that the driver has been asleep or stopped.
    pub fn on_wake(&mut self) {
        self.woke = self.now;
    }

    /// How much longer the services may go on failing.
    pub fn left(&self) -> Duration {
        let lasted = self.outage.as_ref().map(|it| it.lasted);
        self.patience.saturating_sub(lasted.unwrap_or_default())
    }

    /// How much of it an outage has taken, once that has cost an attempt.
    pub fn spent(&self) -> Option<Duration> {
        let outage = self.outage.as_ref().filter(|it| it.has_cost_an_attempt);
        outage.map(|it| it.lasted)
    }

    /// Whether a service has failed since a cell was last stored.
    pub fn knows_error(&self) -> bool {
        self.outage.as_ref().is_some_and(|it| it.error.is_some())
    }

    /// Takes in that an invocation has been answered, if only by a refusal.
    pub fn on_answer(&mut self) {
        self.probes = (self.now + self.patience / 2, 0);
    }

    /// Takes in that a worker has been heard of.
    pub fn on_worker(&mut self) {
        self.starved = None;
        self.on_answer();
    }

    /// Whether a probe is due. They fill the second half of the patience.
    pub fn wants_probe(&self) -> bool {
        self.now >= self.probes.0
    }

    /// Takes in that one more is sent, unless enough have gone unanswered.
    pub fn on_probe(&mut self) -> Result<(), Stop> {
        let (most, sent) = (self.tuning.most_probes, self.probes.1);
        if sent >= most {
            let error = self.outage.as_ref().and_then(|it| it.error.as_deref());
            let silence = "workers are invoked, but they do not reply";
            return Err(no_work(self.patience, error.unwrap_or(silence)));
        }
        let gap = (self.patience / 2 / most).max(self.tuning.least_probe_gap);
        self.probes = (self.now + gap, sent + 1);
        Ok(())
    }

    fn on_progress(&mut self) {
        self.outage = None;
        self.since_progress = Duration::ZERO;
    }

    /// Takes in that some of `cells` of `step` have just been stored.
    pub fn on_stored(&mut self, step: StepId, cells: &[u32]) {
        for &cell in cells {
            self.has_recovered |= self.forget_failures(step, cell);
        }
        self.on_progress();
    }

    /// Takes in `progress`, which came before the outage if one began so long `ago`.
    pub fn before_outage(&mut self, ago: Option<Duration>, progress: impl FnOnce(&mut Self)) {
        let Some(ago) = ago else {
            return progress(self);
        };
        let (mut outage, since_progress) = (self.outage.take(), self.since_progress);
        progress(self);
        outage
            .iter_mut()
            .for_each(|it| it.lasted = it.lasted.min(ago));
        (self.outage, self.since_progress) = (outage, since_progress.min(ago));
    }

    /// Returns whether workers had failed at `cell`.
    fn forget_failures(&mut self, step: StepId, cell: u32) -> bool {
        self.out_of_memory.remove(&(step, cell));
        self.failures.remove(&(step, cell)).is_some()
    }

    /// Takes in that an earlier run has got past a worker's death.
    pub fn on_earlier_recovery(&mut self) {
        self.has_recovered = true;
    }

    /// Takes in that a split has `count` spills. More than before is progress, since no later
    /// attempt makes them again. A split has only so many, so this cannot go on for ever.
    pub fn on_spills(&mut self, step: StepId, cell: u32, count: u32) {
        if self.are_more_spills(step, cell, count) {
            self.spills.insert((step, cell), count);
            self.has_recovered = true;
            self.forget_failures(step, cell);
            self.on_progress();
        }
    }

    /// Whether that would be progress.
    pub fn are_more_spills(&self, step: StepId, cell: u32, count: u32) -> bool {
        count > *self.spills.get(&(step, cell)).unwrap_or(&0)
    }

    /// Takes in that a worker has met `error`, and has been `held_up` by the store for so long.
    pub fn on_trouble(&mut self, error: &str, held_up: Duration) {
        let outage = self.outage.get_or_insert_default();
        outage.error = Some(error.to_owned());
        let watched = self.since_progress.min(self.now - self.woke);
        outage.lasted = outage.lasted.max(held_up.min(watched));
    }

    /// Takes in that an attempt was lost to a service's `error`, or without a word.
    pub fn on_outage(&mut self, error: Option<String>) {
        let outage = self.outage.get_or_insert_default();
        outage.error = error.or(outage.error.take());
        outage.has_cost_an_attempt = true;
    }

    /// How many of the attempts that have been `opened` are worth waiting for. Those that began after
    /// an error had outlasted the patience are not, or each would prolong it until it met the error.
    pub fn awaited(&mut self, opened: u64) -> u64 {
        let is_over = |it: &&mut Outage| {
            it.has_cost_an_attempt && it.error.is_some() && it.lasted >= self.patience
        };
        let outage = self.outage.as_mut().filter(is_over);
        outage.map_or(opened, |it| *it.opened_in_time.get_or_insert(opened))
    }

    /// Why the job should stop, if the services have failed it for too long. A cell can take longer
    /// than the patience, so the job waits for a healthy attempt unless its cell has been tried
    /// before. `fewest_tries` gives the least such count, if there is a healthy attempt.
    pub fn exhausted(&self, fewest_tries: impl FnOnce() -> Option<u32>) -> Option<Stop> {
        let outage = self.outage.as_ref()?;
        if !outage.has_cost_an_attempt || outage.lasted < self.patience {
            return None;
        }
        // One worker's silence says little about the next.
        let allowed_tries = u32::from(outage.error.is_none());
        if fewest_tries().is_some_and(|tries| tries <= allowed_tries) {
            return None;
        }
        Some(outage.stop(self.patience))
    }

    /// Takes in that all workers are silent. They may hold every slot, or all the money, so that no
    /// further attempt can be lost.
    pub fn on_silence(&mut self) -> Result<(), Stop> {
        let outage = self.outage.get_or_insert_default();
        match outage.lasted < self.patience {
            true => Ok(()),
            false => Err(outage.stop(self.patience)),
        }
    }

    /// Takes in that the quota is used up although this job has no worker, which is
    /// `allowed` to last so long.
    pub fn on_starved(&mut self, allowed: Duration) -> Result<(), Stop> {
        let (since, limit) = self.starved.get_or_insert((self.now, allowed));
        *limit = allowed.max(*limit);
        if self.now - *since < *limit {
            return Ok(());
        }
        let error = "Lambda refuses to start a worker, because the concurrency quota is used up";
        Err(no_work(*limit, error))
    }

    /// Takes in that an attempt failed at a cell.
    pub fn on_failure(&mut self, step: StepId, cell: u32, error: &str) -> Result<(), Stop> {
        if count(&mut self.failures, step, cell) < self.tuning.most_failures {
            return Ok(());
        }
        let is_slow = is_timeout(error) || error == Stop::Yield.to_string();
        let advice = if is_slow { SLOW_WORKERS } else { "" };
        Err(Stop::Retry(format!(
            "{} workers failed at the same piece of work{advice}; the last error: {error}",
            self.tuning.most_failures
        )))
    }

    /// Takes in that a worker which began at `cell` ran out of memory, before its death is handled.
    pub fn on_out_of_memory(&mut self, step: StepId, cell: u32) {
        count(&mut self.out_of_memory, step, cell);
    }

    /// Takes in that a worker died at a cell. Once the job has got past such a death, more of them in
    /// a row may be bad luck, which is the likelier the longer a cell takes. So they have all the
    /// patience, unless the workers keep running out of memory.
    pub fn on_death(&mut self, step: StepId, cell: u32, error: &str) -> Result<(), Stop> {
        let verdict = self.on_failure(step, cell, error);
        let out_of_memory = self.out_of_memory.get(&(step, cell)).unwrap_or(&0);
        let may_be_bad_luck = self.has_recovered && *out_of_memory < self.tuning.most_failures;
        match may_be_bad_luck && self.since_progress < self.patience {
            true => Ok(()),
            false => verdict,
        }
    }

    /// Takes in that a cell has outlasted an attempt that had all its time for it. So many failures there
    /// are `known` from earlier drivers too.
    pub fn on_timeout(
        &mut self,
        step: StepId,
        cell: u32,
        stop: Stop,
        known: u32,
    ) -> Result<(), Stop> {
        if count(&mut self.timeouts, step, cell).max(known) < self.tuning.most_timeouts {
            return Ok(());
        }
        Err(stop)
    }

    /// Takes in that a stored cell must be made again.
    pub fn on_damage(&mut self, step: StepId, cell: u32, error: &str) -> Result<(), Stop> {
        if count(&mut self.repairs, step, cell) <= self.tuning.most_repairs {
            return Ok(());
        }
        Err(Stop::Retry(format!(
            "an intermediate was made again {} times and is still damaged: {error}",
            self.tuning.most_repairs
        )))
    }
}

fn no_work(waited: Duration, error: &str) -> Stop {
    let seconds = waited.as_secs_f64();
    Stop::Wait(format!("no work could be done for {seconds:.0} s: {error}"))
}

fn count(counts: &mut BTreeMap<(StepId, u32), u32>, step: StepId, cell: u32) -> u32 {
    let count = counts.entry((step, cell)).or_default();
    *count += 1;
    *count
}

#[cfg(test)]
mod tests {
    use super::super::testing::TUNING;
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn patience() -> Patience {
        Patience::new(10 * SECOND, 60 * SECOND, TUNING)
    }

    fn wait(patience: &mut Patience, seconds: u32) {
        (0..seconds).for_each(|_| patience.on_tick(SECOND));
    }

    #[test]
    fn it_runs_from_the_first_trouble_and_ends_with_the_real_error() {
        let mut patience = patience();
        patience.on_trouble("RequestTimeout", Duration::ZERO);
        wait(&mut patience, 10);
        assert_eq!(
            patience.exhausted(|| None),
            None,
            "a worker is still trying"
        );
        patience.on_outage(None);
        let expected = "no work could be done for 10 s: RequestTimeout";
        assert_eq!(
            patience.exhausted(|| None),
            Some(Stop::Wait(expected.to_owned()))
        );
    }

    #[test]
    fn the_time_that_a_worker_waited_counts() {
        let mut patience = patience();
        wait(&mut patience, 12);
        patience.on_trouble("the upload stalled", 10 * SECOND);
        patience.on_outage(None);
        assert!(patience.exhausted(|| Some(1)).is_some());
        assert_eq!(
            patience.exhausted(|| Some(0)),
            None,
            "a first attempt may yet succeed"
        );
    }

    #[test]
    fn a_stored_cell_renews_it() {
        let mut patience = patience();
        patience.on_outage(None);
        wait(&mut patience, 9);
        patience.on_progress();
        patience.on_outage(None);
        wait(&mut patience, 9);
        assert_eq!(patience.exhausted(|| None), None);
    }

    #[test]
    fn a_full_quota_is_waited_for_as_long_as_was_ever_allowed() {
        let mut patience = patience();
        assert_eq!(patience.on_starved(30 * SECOND), Ok(()));
        wait(&mut patience, 29);
        assert_eq!(
            (
                patience.on_starved(10 * SECOND),
                patience.exhausted(|| None)
            ),
            (Ok(()), None)
        );
        wait(&mut patience, 1);
        assert!(patience.on_starved(30 * SECOND).is_err());
    }

    #[test]
    fn only_failures_that_add_no_spill_count() {
        let mut patience = patience();
        let last = (1..).find(|&failures: &u32| {
            patience.on_spills(0, 7, failures.min(100));
            patience.on_failure(0, 7, "killed").is_err()
        });
        assert_eq!(last, Some(99 + TUNING.most_failures));
    }

    #[test]
    fn deaths_have_all_the_patience_once_the_job_has_got_past_one() {
        let survives =
            |patience: &mut Patience| (0..100).all(|_| patience.on_death(0, 7, "killed").is_ok());
        let recoveries: [fn(&mut Patience); 2] =
            [|it| it.on_spills(0, 7, 1), |it| it.on_stored(0, &[6])];
        for recover in recoveries {
            let mut patience = patience();
            patience.on_death(0, 6, "killed").unwrap();
            patience.on_stored(0, &[5]);
            assert!(!survives(&mut patience));
            recover(&mut patience);
            wait(&mut patience, 9);
            assert!(survives(&mut patience));
            wait(&mut patience, 1);
            assert!(!survives(&mut patience));
        }
    }

    #[test]
    fn a_cell_that_is_made_again_starts_with_no_failures() {
        let mut patience = patience();
        for _ in 0..2 {
            for _ in 1..TUNING.most_failures {
                assert_eq!(patience.on_failure(0, 7, "misread"), Ok(()));
            }
            patience.on_stored(0, &[7]);
        }
    }

    #[test]
    fn only_workers_that_run_out_of_time_call_for_another_plan() {
        let advises = |error: &str| {
            let mut patience = patience();
            let stop = (0..).find_map(|_| patience.on_failure(0, 7, error).err());
            stop.unwrap().to_string().contains("--restart with")
        };
        assert!(advises(
            "Sandbox.Timedout: Task timed out after 6.00 seconds"
        ));
        assert!(advises(&Stop::Yield.to_string()));
        assert!(!advises("killed") && !advises("the request timed out"));
    }

    #[test]
    fn failures_are_counted_for_each_cell() {
        let mut patience = patience();
        for cell in 0..100 {
            assert_eq!(patience.on_failure(0, cell, "killed"), Ok(()));
        }
        let last = (2..).find(|_| patience.on_failure(0, 7, "killed").is_err());
        assert_eq!(last, Some(TUNING.most_failures));
    }
}
