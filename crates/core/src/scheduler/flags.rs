//! Finding slow workers without reading every worker's record.
//!
//! A laptop takes ten seconds to read 2,000 records, which is as long as a short pass. So each task
//! has a [`Trial`], and a worker that fails it stores an empty object, its *flag*. One listing finds
//! them all. A trial rests on an estimate, so flags count only while few workers raise them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::speeds::Speeds;
use super::{Ticket, Tuning};
use crate::step::Step;
use crate::task::Trial;

/// Every worker has the memory for this many cells.
const HELD_CELLS: f64 = 2.0;

#[derive(Debug)]
pub(super) struct Flags {
    tuning: Tuning,
    /// The attempts whose flags may still be news.
    watched: BTreeMap<Ticket, Watch>,
    /// When the flags are next listed, unless a listing is under way.
    next_listing: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
struct Watch {
    /// When its flag can be stored at the earliest, and when it is looked for no more.
    from: Duration,
    until: Duration,
    /// How often it is worth looking for.
    period: Duration,
}

impl Flags {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            watched: BTreeMap::new(),
            next_listing: Some(Duration::ZERO),
        }
    }

    /// Sets the trial of `ticket`, which starts `now` with these `cells` of `step`.
    pub fn watch(
        &mut self,
        now: Duration,
        ticket: Ticket,
        (step, cells): (&Step, &Range<u32>),
        speeds: &Speeds,
    ) -> Trial {
        let Tuning {
            shortest_trial,
            trial_share,
            trial_tolerance,
            trial_lag_share,
            opening_tolerance,
            flag_delay,
            ..
        } = self.tuning;
        let bytes = step.bytes_in(cells.clone());
        let length = speeds.time_for(step, bytes).mul_f64(trial_share);
        let length = length.max(shortest_trial);
        let usual_cells = length.div_duration_f64(speeds.cell_time(step));
        // The first cells are made faster than they are uploaded, until they fill the memory.
        let unhindered_cells = usual_cells * 100.0 / f64::from(step.edges.making_percent);
        let usual_cells = usual_cells.max(unhindered_cells.min(HELD_CELLS));
        // Cells vary in size, so no worker is asked for nearly all its records.
        let record_bytes = (usual_cells / trial_tolerance * step.cell_bytes as f64) as u64;
        let record_bytes = record_bytes.min(bytes / 2);
        // A merge reads a block of every source before its first record. On a slow link that outlasts a short
        // span's trial, and copies that raise flags count as lost (journal/where-the-time-goes.md).
        let overreading = speeds.time_for(step, step.overread_bytes);
        let length = length.max(overreading + length.div_f64(trial_tolerance));
        // A merge shows little progress at first, since it counts only whole blocks.
        let lag = speeds.lag_time(step, speeds.time_for(step, bytes));
        let length = length + lag.mul_f64(trial_lag_share);
        let opening = (speeds.lead_time(step) + overreading).mul_f64(opening_tolerance);
        let watch = Watch {
            from: now + length + speeds.lead_time(step) / 2,
            until: now + opening + 2 * length + flag_delay,
            period: length / 2,
        };
        self.watched.insert(ticket, watch);
        Trial {
            opening,
            length,
            record_bytes,
            read_bytes: record_bytes + step.overread_bytes,
        }
    }

    /// Begins a listing if one is due, and gives the first ticket that it is to cover.
    pub fn begin_listing(&mut self, now: Duration) -> Option<Ticket> {
        self.next_listing.filter(|&due| due <= now)?;
        self.watched.retain(|_, watch| now < watch.until);
        let (&first, _) = self.watched.first_key_value()?;
        self.next_listing = self.watched.values().map(|watch| watch.from).min();
        self.next_listing
            .take_if(|due| *due <= now)
            .and(Some(first))
    }

    /// Takes in the ascending tickets that are `listed`, and gives those that stand out as slow.
    pub fn end_listing(&mut self, now: Duration, mut listed: Vec<Ticket>) -> Vec<Ticket> {
        let period = self.watched.values().map(|watch| watch.period).min();
        self.next_listing = Some(now + period.unwrap_or_default());
        listed.retain(|ticket| self.watched.contains_key(ticket));
        // Those that were started later may not have had their trials yet.
        let tried = (listed.last()).map_or(0, |last| self.watched.range(..=last).count());
        let most = 1.0 + tried as f64 * self.tuning.most_flagged;
        if listed.len() as f64 > most {
            listed.clear();
        }
        listed
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::{TUNING, merge, platform};
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// For 100 workers that start together.
    fn flags() -> Flags {
        let (mut flags, speeds) = (Flags::new(TUNING), Speeds::new(&platform(), TUNING));
        for ticket in 0..100 {
            flags.watch(
                Duration::ZERO,
                ticket.into(),
                (&merge(400), &(0..4)),
                &speeds,
            );
        }
        flags
    }

    #[test]
    fn flags_are_listed_one_listing_at_a_time_and_only_while_they_may_be_news() {
        let mut flags = flags();
        assert_eq!(flags.begin_listing(Duration::ZERO), None);
        assert_eq!(flags.begin_listing(SECOND), Some(0.into()));
        assert_eq!(flags.begin_listing(2 * SECOND), None);
        flags.end_listing(2 * SECOND, Vec::new());
        assert_eq!(flags.begin_listing(20 * SECOND), None);
    }

    #[test]
    fn a_trial_is_long_enough_for_a_usual_worker_to_pass_however_short_its_span() {
        let (mut flags, speeds) = (Flags::new(TUNING), Speeds::new(&platform(), TUNING));
        let mut step = merge(400);
        step.overread_bytes = step.cell_bytes;
        for cells in [1, 2, 8, 100] {
            let trial = flags.watch(Duration::ZERO, 0.into(), (&step, &(0..cells)), &speeds);
            let needed = speeds.time_for(&step, trial.read_bytes);
            assert!(needed <= trial.length.mul_f64(1.001), "{cells}: {trial:?}");
        }
    }

    #[test]
    fn flags_count_only_if_few_of_the_workers_before_them_have_one() {
        let slow = |listed: &[u64]| {
            let listed = listed.iter().copied().map(Ticket::from).collect();
            flags().end_listing(SECOND, listed).len()
        };
        assert_eq!(slow(&[3, 40, 41, 90]), 4);
        assert_eq!(slow(&[0, 2, 3, 5]), 0);
        assert_eq!(slow(&[100]), 0, "it is not watched");
    }
}
