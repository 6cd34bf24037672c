//! What has been made again: as a repair, or afresh by a second run or driver. No listing shows that,
//! so a driver learns it from the table.
//!
//! Such a part can have the ETag of the one before it, and so seem to have been read back. Only the
//! receipt of an attempt that is known to have come no sooner than every fresh start vouches for it.

use std::collections::{BTreeMap, BTreeSet};

use super::attempt::{Attempt, Ticket};
use super::table::AttemptTable;
use crate::formats::session::{AttemptEntry, Reason};
use crate::names::Series;
use crate::step::{Kind, StepId};

/// A cell that is repaired or checked more often than this is going round in circles.
const MOST_REVISITS: u32 = 5;

impl Attempt {
    /// Whether it is writing over an intermediate, for all that is known. A part's repair has a name
    /// that only its own driver knows.
    pub(crate) fn is_repairing(&self) -> bool {
        let is_at_work = !(self.has_ended() || self.is_stopped || self.is_silent());
        is_at_work
            && self.launch.reason == Reason::Repair
            && self.launch.series != Some(Series::Parts)
    }
}

impl AttemptTable {
    /// The cells that have been repaired or are being repaired, in the order of their attempts.
    pub fn repairs(&self) -> Vec<(StepId, u32)> {
        let open = (self.open.iter()).map(|(ticket, it)| (ticket, &it.entry, it.is_repairing()));
        let closed = self.closed.iter().map(|(ticket, it)| (ticket, it, false));
        let repairs = closed.chain(open).filter_map(|(ticket, it, is_repairing)| {
            let counts = is_repairing || it.reason == Reason::Repair && it.done > 0;
            counts.then_some((ticket, (it.step as StepId, it.first_cell)))
        });
        BTreeMap::from_iter(repairs).into_values().collect()
    }

    /// How many repairs and checks have been done. They are progress that stores no new cell.
    pub fn revisits(&self) -> u32 {
        let is_revisit = |it: &&AttemptEntry| {
            it.done > 0 && (it.reason == Reason::Repair || it.kind == Kind::Tally)
        };
        let mut counts = BTreeMap::<_, u32>::new();
        for it in self.closed.values().filter(is_revisit) {
            *counts.entry((it.pass, it.step, it.first_cell)).or_default() += 1;
        }
        counts.into_values().map(|it| it.min(MOST_REVISITS)).sum()
    }
}

/// The cells of the last pass that were begun more than once.
pub struct Remakes {
    /// For each, the attempts whose drivers had found it missing or damaged.
    starts: BTreeMap<u32, Vec<Ticket>>,
    /// The number of each session's first ticket, which is past every one that its driver knew of.
    first_numbers: BTreeMap<u32, u64>,
}

impl Remakes {
    /// Those that the attempts in `table` show.
    pub fn of(table: &AttemptTable) -> Self {
        let passes = table.passes();
        let (mut starts, mut first_numbers) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for session in table.sessions() {
            let mut begun = BTreeSet::new();
            for entry in table.entries_of(session) {
                first_numbers.entry(session).or_insert(entry.ticket);
                if !entry.makes_parts(passes) {
                    continue;
                }
                // Neighbouring mergers share a file, and one that repairs a piece joins none.
                let is_fresh =
                    matches!(entry.reason, Reason::First | Reason::Repair) && entry.per_file == 0;
                for cell in entry.parts() {
                    if begun.insert(cell) || is_fresh {
                        // A repair shows an earlier start, even one that has left no row.
                        let count = 1 + usize::from(entry.reason == Reason::Repair);
                        let tickets = std::iter::repeat_n(Ticket::of(session, &entry), count);
                        starts.entry(cell).or_default().extend(tickets);
                    }
                }
            }
        }
        starts.retain(|_, tickets| tickets.len() > 1);
        Self {
            starts,
            first_numbers,
        }
    }

    /// The cells.
    pub fn cells(&self) -> BTreeSet<u32> {
        self.starts.keys().copied().collect()
    }

    /// Whether a receipt for `cell` from the attempt of `ticket` is for the part as it was last made.
    pub fn can_vouch(&self, ticket: Ticket, cell: u32) -> bool {
        let is_no_later = |start: &Ticket| match start.session == ticket.session {
            true => *start <= ticket,
            false => Some(&start.number) < self.first_numbers.get(&ticket.session),
        };
        self.starts
            .get(&cell)
            .into_iter()
            .flatten()
            .all(is_no_later)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::attempts::tests::launch;
    use crate::formats::session::Launch;

    #[test]
    fn only_an_attempt_that_follows_every_start_vouches_for_a_part() {
        let mut table = AttemptTable::new(0, Duration::ZERO, Default::default(), Duration::MAX);
        // Session 2 never heard of ticket 9, and session 1 knew of all.
        let attempts = [
            (3, 4, Kind::Merge, 0, [false, false]),
            (3, 9, Kind::Merge, 1, [false, false]),
            (2, 5, Kind::Merge, 0, [true, false]),
            (2, 6, Kind::Merge, 1, [true, false]),
            (1, 10, Kind::Tally, 0, [true, true]),
        ];
        for (session, number, kind, first_cell, _) in attempts {
            let launch = Launch {
                kind,
                first_cell,
                ..launch(number, 1)
            };
            table.replay_entry(session, &launch.into());
        }
        let remakes = Remakes::of(&table);
        assert_eq!(remakes.cells(), [0, 1].into());
        for (session, number, .., vouches) in attempts {
            let ticket = Ticket {
                session,
                ..number.into()
            };
            assert_eq!([0, 1].map(|cell| remakes.can_vouch(ticket, cell)), vouches);
        }
    }
}
