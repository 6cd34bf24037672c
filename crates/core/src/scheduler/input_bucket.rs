//! The input's bucket, when the intermediates are in others. Its refusals govern only the workers
//! that read it.
//!
//! A sorter makes several reads as it starts, and then a few for each split. So starts are paced by
//! what the running sorters leave of the bucket's rate. An input of many files has a window of
//! [readers](super::readers) instead.

use std::time::Duration;

use super::Tuning;
use super::readers::Readers;
use super::refusals::Outcomes;
use crate::attempts::Attempt;
use crate::step::Step;
use crate::tuning::SORT_START_READS;

#[derive(Debug)]
pub(super) struct InputBucket {
    tuning: Tuning,
    /// The reads a second that it is believed to serve.
    rate: f64,
    /// When the first reads of those that have started will have been served.
    served_by: Duration,
    /// Nothing until a step that reads many files is to start.
    readers: Option<Readers>,
    /// The latest reads of workers that are under way, and when it last refused most of them.
    recent: Outcomes,
    last_overload: Option<Duration>,
}

impl InputBucket {
    pub fn new(rate: f64, tuning: Tuning) -> Self {
        Self {
            tuning,
            rate,
            served_by: Duration::ZERO,
            readers: None,
            recent: Outcomes::default(),
            last_overload: None,
        }
    }

    /// Whether the workers of `step` are [`Readers`].
    pub fn limits_readers(&self, step: &Step) -> bool {
        step.kind.reads_input() && step.cell_reads >= f64::from(self.tuning.least_paced)
    }

    /// Takes in how many readers are `running`, and a guess at the reads a second of each.
    pub fn count_readers(&mut self, now: Duration, running: u32, worker_rate: f64) {
        let first = || Readers::new(now, self.rate, worker_rate, self.tuning);
        self.readers.get_or_insert_with(first).set_running(running);
    }

    /// How many workers of `step` are expected to run at once, if the bucket limits them.
    pub fn expected_readers(&self, step: &Step) -> Option<f64> {
        let readers = self.readers.as_ref().filter(|_| self.limits_readers(step));
        readers?.expected_window()
    }

    /// How many readers it keeps busy, if it is refusing them just now.
    pub fn enough_readers(&self, now: Duration) -> Option<u32> {
        let readers = self.readers.as_ref()?;
        (now <= readers.last_refusing()? + self.tuning.limiting_period).then(|| readers.window())
    }

    /// Whether it is refusing many reads just now.
    pub fn is_refusing(&self, now: Duration) -> bool {
        let is_recent = |at| now <= at + 2 * self.tuning.round;
        self.last_overload.is_some_and(is_recent) || self.enough_readers(now).is_some()
    }

    /// Whether a worker of `step` may start.
    pub fn admits(&mut self, now: Duration, step: &Step) -> bool {
        match self.limits_readers(step) {
            true => self.readers.as_mut().is_none_or(Readers::admits),
            false => self.served_by <= now + self.tuning.input_burst,
        }
    }

    /// Takes in that a worker of `step` starts, beside others that begin `cells_per_s` between them.
    pub fn on_start(&mut self, now: Duration, step: &Step, cells_per_s: f64) {
        if self.limits_readers(step) {
            return;
        }
        let lanes = f64::from(step.lanes.get());
        let taken = cells_per_s * (step.cell_reads + lanes - 1.0) / self.rate;
        let pace = self.rate * (1.0 - taken.min(self.tuning.most_reading_share));
        let wait = Duration::from_secs_f64((SORT_START_READS + lanes) / pace);
        self.served_by = self.served_by.max(now) + wait;
    }

    /// Takes in the `reads` that `attempt` has made in the `interval` since its latest record. The
    /// store refuses the `background` share of all requests, whatever the load.
    pub fn on_reads(
        &mut self,
        now: Duration,
        (attempt, interval): (&Attempt, Duration),
        reads: Outcomes,
        background: f64,
    ) {
        if let Some(readers) = &mut self.readers {
            readers.on_reads(now, (attempt.reported_at(), interval), reads, background);
        } else if attempt.is_heard() {
            self.recent.add_keeping(self.tuning.recent_reads, reads);
            if self.recent.show_overload(background, &self.tuning) {
                self.last_overload = Some(now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::TUNING;
    use super::*;
    use crate::step::Kind;

    /// How many sorters start in the ten seconds after the first burst, beside so many `cells_per_s`.
    fn paced_starts(cells_per_s: f64) -> u32 {
        let step = Step {
            cell_reads: 1.0,
            ..Step::new(Kind::Sort, 1, 1)
        };
        let (mut bucket, mut started) = (InputBucket::new(5000.0, TUNING), 0);
        for tenth in 0..=100 {
            let now = Duration::from_millis(100) * tenth;
            while bucket.admits(now, &step) {
                bucket.on_start(now, &step, cells_per_s);
                started += u32::from(tenth > 0);
            }
        }
        started
    }

    #[test]
    fn sorters_start_as_fast_as_the_running_ones_leave_reads_unused() {
        assert_eq!(paced_starts(0.0), 10_000);
        assert_eq!(paced_starts(2500.0 / 3.0), 5000);
    }
}
