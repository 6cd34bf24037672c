//! Fitting the size of workers to the processors that they turn out to have.
//!
//! A worker's share of a processor grows with its memory, and the plan takes the smallest size that
//! should keep its link busy. A worker that finds its processor to be the limit soon yields, and says
//! how far behind it was. Its cells go to a larger worker. If most do so, all later spans get larger
//! workers. Those cost little more, since they end sooner.

use std::time::Duration;

use tracing::info;

use super::{Reason, Scheduler, Ticket};
use crate::formats::session::Launch;
use crate::step::{Kind, Span, Step, StepId};

/// The workers that were asked to watch their processors, since the sizes last changed.
#[derive(Debug, Default)]
pub(super) struct Fitting {
    /// In the order of their starts.
    watchers: Vec<Ticket>,
    /// For each that has yielded, how many times slower than planned its processor was.
    slownesses: Vec<f64>,
    /// How many watchers started before the latest of those. They have all had the time to yield too.
    tried: usize,
    /// The spans that have come back from workers that were too small, and until when each is to go out as it was.
    /// Its slot is free again. If a repair takes that, the span is late, and is divided like any other.
    restarts: Vec<(Span, Duration)>,
    /// The spans of the other workers that have yielded, each with the size that it needed.
    lone: Vec<(Span, u64)>,
}

impl Fitting {
    /// Takes in that the worker of `ticket` has yielded for a processor of this `slowness`. Gives the
    /// fleet's, if at least `least` have done so, and most of the workers that have had the time to.
    fn on_starved(&mut self, ticket: Ticket, slowness: f64, least: usize) -> Option<f64> {
        let earlier = self.watchers.binary_search(&ticket).ok()?;
        self.slownesses.push(slowness);
        self.tried = self.tried.max(earlier);
        let count = self.slownesses.len();
        if count < least.min(self.watchers.len()) || 2 * count <= self.tried {
            return None;
        }
        self.watchers.clear();
        self.tried = 0;
        let mut slownesses = std::mem::take(&mut self.slownesses);
        slownesses.sort_by(f64::total_cmp);
        Some(slownesses[count / 2])
    }

    /// The size that a worker has needed for the first cell of `span`, where others have not, or zero.
    fn lone_bytes(&self, span: &Span) -> u64 {
        let has_it = |(lone, _): &&(Span, u64)| {
            lone.step == span.step && lone.cells.contains(&span.cells.start)
        };
        self.lone.iter().rfind(has_it).map_or(0, |it| it.1)
    }

    /// How many cells of the mean size are left from `cell` on, in a span of `step` that is to go out as it was.
    pub fn take_restart(
        &mut self,
        now: Duration,
        id: StepId,
        step: &Step,
        cell: u32,
    ) -> Option<f64> {
        let at =
            (self.restarts.iter()).position(|(it, _)| it.step == id && it.cells.contains(&cell))?;
        let (span, until) = self.restarts.swap_remove(at);
        let bytes = step.bytes_in(cell..span.cells.end);
        (now < until).then(|| bytes as f64 / step.cell_bytes.max(1) as f64)
    }
}

impl Scheduler<'_> {
    /// The least size of worker for `span`, which is handed out for this `reason`, by what it needs of a processor.
    pub(super) fn processor_bytes(&self, span: &Span, reason: Reason) -> u64 {
        let step = &self.board.steps()[span.step];
        let making = self.speeds.cell_time(step) * step.edges.making_percent.into() / 100;
        // A merger that could make its cells faster than it uploads them waits for its processor only at its first.
        // That is most of a short repair, which the whole job may be waiting for.
        let is_hurried = reason != Reason::First
            && step.kind == Kind::Merge
            && step.edges.making_percent < 100
            && span.count() <= self.tuning.raced_cells
            && making >= self.tuning.least_hurried;
        match is_hurried {
            true => self.platform.memory_bytes,
            false => (self.concurrency.processor_bytes(step)).max(self.fitting.lone_bytes(span)),
        }
    }

    /// The time that the worker of `ticket` is planned to take for its cells, if it should yield when its
    /// processor is too slow for that. A larger worker must be able to help.
    pub(super) fn pace(&mut self, ticket: Ticket, launch: &Launch) -> Option<Duration> {
        let step = &self.board.steps()[launch.step as usize];
        let can_grow = self.platform.billed_bytes(self.platform.memory_bytes) > launch.memory_bytes;
        let time = self.speeds.guessed_cell_time(step).mul_f64(
            f64::from(launch.cells) * launch.cell_bytes as f64 / step.cell_bytes.max(1) as f64,
        );
        let is_watched = can_grow
            && step.kind.is_bulk()
            && step.processor_bytes > 0
            && time >= self.tuning.least_paced_time;
        is_watched.then(|| {
            self.fitting.watchers.push(ticket);
            time
        })
    }

    /// Takes in that the worker of `ticket` has yielded, since its processor made it `behind` times slower than planned.
    pub(super) fn handle_starved(&mut self, ticket: Ticket, behind: f64) {
        let launch = self.table.open[&ticket].launch;
        let span = self.table.open[&ticket].span.clone();
        let step = &self.board.steps()[span.step];
        let needed = self.tuning.processor_margin * behind * launch.memory_bytes as f64;
        let slowness = needed / step.processor_bytes.max(1) as f64;
        if let Some(slowness) = (self.fitting).on_starved(ticket, slowness, self.tuning.least_peers)
        {
            info!(
                slowness,
                "the workers' processors are the limit, so later workers are larger"
            );
            self.concurrency.set_slowness(slowness);
        }
        match launch.memory_bytes < self.concurrency.size_of(step) {
            true => (self.fitting.restarts).push((span, self.now + self.tuning.restart_time)),
            false => {
                (self.fitting.lone).push((span, (needed as u64).min(self.platform.memory_bytes)))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each of the `starved` among 100 workers has yielded, as slow as its number says.
    fn verdicts(starved: &[u64]) -> Vec<Option<f64>> {
        let mut fitting = Fitting {
            watchers: (0..100).map(Ticket::from).collect(),
            ..Fitting::default()
        };
        let verdict = |&number: &u64| fitting.on_starved(number.into(), number as f64, 3);
        starved.iter().map(verdict).collect()
    }

    #[test]
    fn processors_are_the_limit_only_if_most_workers_say_so() {
        assert_eq!(verdicts(&[2, 1, 4, 5]), [None, None, Some(2.0), None]);
        assert_eq!(verdicts(&[3, 9, 14, 20, 22, 31]), [None; 6]);
    }

    #[test]
    fn a_third_of_the_workers_on_loaded_hosts_size_no_others_in_whatever_order_they_yield() {
        let starved = Vec::from_iter((0..33).map(|it| 3 * ((10 * it + 20) % 33)));
        assert_eq!(verdicts(&starved), [None; 33]);
    }
}
