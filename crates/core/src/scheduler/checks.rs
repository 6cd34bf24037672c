//! The queue of attempts whose records are to be read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Ticket, Tuning};

/// When each attempt's record is next read. Acknowledgements never wait behind routine checks.
#[derive(Debug, Default)]
pub(super) struct Checks {
    acks: Queue,
    routine: Queue,
    /// How many more routine checks than usual may be under way.
    extra: usize,
}

#[derive(Debug, Default)]
struct Queue {
    due: BTreeSet<(Duration, Ticket)>,
    /// The checks under way, and when each began.
    under_way: BTreeMap<Ticket, Duration>,
}

impl Checks {
    /// Has the record of `ticket` read when it is `due`.
    pub fn add(&mut self, ticket: Ticket, due: Duration, is_ack: bool) {
        let queue = if is_ack {
            &mut self.acks
        } else {
            &mut self.routine
        };
        queue.due.insert((due, ticket));
    }

    /// Lets so many `extra` routine checks be under way.
    pub fn widen(&mut self, extra: usize) {
        self.extra = self.extra.max(extra);
    }

    /// Begins a check that is due, if there is room for it. Checks share the driver's link with
    /// invocations, so there is less room the longer the `link_wait` of those is.
    pub fn begin(&mut self, now: Duration, link_wait: Duration, tuning: &Tuning) -> Option<Ticket> {
        let share = tuning.tolerated_wait.div_duration_f64(link_wait).min(1.0);
        let room = |most: usize| (most as f64 * share).ceil() as usize;
        self.acks
            .begin(now, room(tuning.most_ack_checks))
            .or_else(|| {
                self.routine
                    .begin(now, room(tuning.most_routine_checks + self.extra))
            })
    }

    /// The attempts whose check is due at some time, or is under way.
    pub fn tickets(&self) -> BTreeSet<Ticket> {
        let queues = [&self.acks, &self.routine].into_iter();
        queues
            .flat_map(|queue| {
                queue
                    .due
                    .iter()
                    .map(|(_, ticket)| ticket)
                    .chain(queue.under_way.keys())
            })
            .copied()
            .collect()
    }

    /// Ends a check, and returns when it began.
    pub fn end(&mut self, ticket: Ticket) -> Option<Duration> {
        self.acks
            .under_way
            .remove(&ticket)
            .or_else(|| self.routine.under_way.remove(&ticket))
    }
}

impl Queue {
    fn begin(&mut self, now: Duration, most: usize) -> Option<Ticket> {
        let &(due, ticket) = self.due.first()?;
        if due > now || self.under_way.len() >= most {
            return None;
        }
        self.due.pop_first();
        self.under_way.insert(ticket, now);
        Some(ticket)
    }
}
