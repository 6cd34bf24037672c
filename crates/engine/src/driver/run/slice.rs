//! The event loop shares its task with the renewal of the lease and of the bulletin. While it has a backlog
//! they would never run, and another driver would take over from one that is only busy.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use tokio::task::{unconstrained, yield_now};
use tokio::time::Instant;

const LONGEST_SLICE: Duration = Duration::from_millis(20);

/// Since when a loop has had its task to itself.
pub(super) struct TimeSlice(Instant);

impl TimeSlice {
    pub fn begin() -> Self {
        Self(Instant::now())
    }

    /// Runs one `round` of the loop, after the rest of the task if its slice is over.
    pub async fn run(&mut self, round: impl Future<Output = ()>) {
        if self.0.elapsed() > LONGEST_SLICE {
            yield_now().await;
            *self = Self::begin();
        }
        // tokio's own budget is for the whole task: once a loop has used it up, the rest cannot run.
        let mut round = pin!(unconstrained(round));
        let mut has_waited = false;
        poll_fn(|context| {
            if std::mem::replace(&mut has_waited, true) {
                *self = Self::begin();
            }
            round.as_mut().poll(context)
        })
        .await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::task::coop::consume_budget;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_loop_with_a_backlog_leaves_time_to_the_rest_of_its_task() {
        // Quick rounds use up tokio's budget before their slice is over, and slow ones do not.
        for round_time in [LONGEST_SLICE / 1000, LONGEST_SLICE / 3] {
            let (started, mut turn) = (Instant::now(), TimeSlice::begin());
            let backlog = async {
                while started.elapsed() < 3 * LONGEST_SLICE {
                    let compute = |()| _ = advance(round_time).now_or_never();
                    turn.run(consume_budget().map(compute)).await;
                }
            };
            tokio::select! {
                biased;
                () = backlog => panic!("rounds of {round_time:?} starved the rest"),
                () = consume_budget() => {}
            }
        }
    }
}
