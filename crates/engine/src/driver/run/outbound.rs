//! Invocations that are on their way when the user interrupts a sort.
//!
//! One that is dropped may or may not have been sent. The next driver would have to keep its slot for
//! a minute, and bill it. So they are given a moment to arrive, or to be refused.

use std::collections::BTreeMap;
use std::time::Duration;

use skysort_core::attempts::{AttemptTable, Event};
use skysort_core::scheduler::{Reply, Ticket};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::event_loop::Answer;

/// Enough for a new connection from a laptop, or for a thousand invocations on its link.
const DELIVERY_TIME: Duration = Duration::from_millis(1500);

pub(in crate::driver) struct Outbound {
    /// When each invocation was made whose worker has not been heard of.
    pub(super) sent: BTreeMap<Ticket, Instant>,
    pub(super) answers: JoinSet<Answer>,
}

impl Outbound {
    /// Waits until each has had time to arrive, and tells `table` of those that are answered.
    pub async fn deliver(mut self, table: &mut AttemptTable) {
        while let Some(&last) = self.sent.values().max()
            && let Ok(Some(answer)) =
                timeout_at(last + DELIVERY_TIME, self.answers.join_next()).await
        {
            if let Ok(Answer::Reply(ticket, reply)) = answer
                && self.sent.remove(&ticket).is_some()
                && table.is_open(ticket)
            {
                let reply = reply.unwrap_or_else(|stop| Reply::NotStarted(stop.to_string()));
                table.apply(ticket, Event::Replied(&reply));
            }
        }
    }
}
