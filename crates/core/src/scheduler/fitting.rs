//! Fitting the size of workers to the processors that they turn out to have.
//!
//! A worker's share of a processor grows with its memory, and the plan takes the smallest size that
//! should keep its link busy. A worker that finds its processor to be the limit soon yields, and says
//! how far behind it was. One such worker has a slow host. If most do so, all later spans get larger
//! workers. Those cost little more, since they end sooner.

use std::time::Duration;

use tracing::info;

use super::{Scheduler, Ticket};
use crate::formats::session::Launch;
use crate::step::{Span, Step, StepId};

/// The workers that were asked to watch their processors, since the sizes last changed.
#[derive(Debug, Default)]
pub(super) struct Fitting {
    /// In the order of their starts.
    watchers: Vec<Ticket>,
    /// For each that has yielded, how many times slower than planned its processor was.
    slownesses: Vec<f64>,
    /// The spans that have come back from workers that were too small, and are to go out as they were. Their slots are free again.
    restarts: Vec<Span>,
}

impl Fitting {
    /// Takes in that the worker of `ticket` has yielded for a processor of this `slowness`. Gives the
    /// fleet's, if at least `least` and most of the workers that started before it have done so too.
    fn on_starved(&mut self, ticket: Ticket, slowness: f64, least: usize) -> Option<f64> {
        let earlier = self.watchers.binary_search(&ticket).ok()?;
        self.slownesses.push(slowness);
        let count = self.slownesses.len();
        if count < least.min(self.watchers.len()) || 2 * count <= earlier {
            return None;
        }
        self.watchers.clear();
        let mut slownesses = std::mem::take(&mut self.slownesses);
        slownesses.sort_by(f64::total_cmp);
        Some(slownesses[count / 2])
    }

    /// How many cells of the mean size are left from `cell` on, in a span of `step` that is to go out as it was.
    pub fn take_restart(&mut self, id: StepId, step: &Step, cell: u32) -> Option<f64> {
        let at = (self.restarts.iter()).position(|it| it.step == id && it.cells.contains(&cell))?;
        let end = self.restarts.swap_remove(at).cells.end;
        Some(step.bytes_in(cell..end) as f64 / step.cell_bytes.max(1) as f64)
    }
}

impl Scheduler<'_> {
    /// The time that the worker of `ticket` is planned to take for its cells, if it should yield when its
    /// processor is too slow for that. A larger worker must be able to help, and the cells must be new to slowness.
    pub(super) fn pace(
        &mut self,
        ticket: Ticket,
        launch: &Launch,
        slow_tries: u32,
    ) -> Option<Duration> {
        let step: &Step = &self.board.steps()[launch.step as usize];
        let can_grow = self.platform.billed_bytes(launch.memory_bytes + 1) > launch.memory_bytes;
        let time = self.speeds.guessed_cell_time(step).mul_f64(
            f64::from(launch.cells) * launch.cell_bytes as f64 / step.cell_bytes.max(1) as f64,
        );
        let is_watched = can_grow
            && step.processor_bytes > 0
            && slow_tries < 2
            && time >= self.tuning.least_paced_time;
        is_watched.then(|| {
            self.fitting.watchers.push(ticket);
            time
        })
    }

    /// Takes in that the worker of `ticket` has yielded, since its processor made it `behind` times slower than planned.
    pub(super) fn handle_starved(&mut self, ticket: Ticket, behind: f64) {
        let launch = self.table.open[&ticket].launch;
        let step = &self.board.steps()[self.table.open[&ticket].span.step];
        let slowness = behind * launch.memory_bytes as f64 / step.processor_bytes.max(1) as f64;
        if let Some(slowness) = self
            .fitting
            .on_starved(ticket, slowness, self.tuning.least_peers)
        {
            info!(
                slowness,
                "the workers' processors are the limit, so later workers are larger"
            );
            self.concurrency
                .set_slowness(slowness * crate::x("MARGIN", 1.2));
        }
        if launch.memory_bytes < self.concurrency.size_of(step) {
            (self.fitting.restarts).push(self.table.open[&ticket].span.clone());
        }
    }
}
