//! What must hold between the scheduler's parts whenever it is called.
//!
//! Checking takes a look at every cell and attempt, so only builds with debug assertions do it. A
//! fault history then stops near its first wrong step, and not hours later as a hang.

use std::collections::BTreeSet;

use super::Scheduler;
use super::recovery::Leftover;

impl Scheduler<'_> {
    pub(super) fn assert_invariants(&self) {
        self.board.assert_invariants();
        self.concurrency.assert_invariants();
        let attempts = self.table.open.values();
        self.admission
            .assert_demand_is(attempts.clone().map(|attempt| attempt.demand));

        let followed = self.checks.tickets();
        for ticket in self.table.open.keys() {
            assert!(
                followed.contains(ticket),
                "{ticket} could hold its slot for ever, since no check is due"
            );
        }

        let owned = attempts.filter(|it| it.owns()).map(|it| &it.span);
        let returning = self.leftovers.values().filter_map(Leftover::returning_span);
        let tended: BTreeSet<_> = owned
            .chain(returning)
            .flat_map(|span| span.cells.clone().map(|cell| (span.step, cell)))
            .collect();
        for cell in self.board.claimed() {
            assert!(
                tended.contains(&cell),
                "nobody will make the claimed cell {cell:?}, or give it back"
            );
        }
    }
}
