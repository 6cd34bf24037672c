//! Keeping the processor busy for a moment, so that the report shows how much of one there is.

use std::time::Instant;

use skysort_core::task::{PROBE_TIME, Stop};

use super::invocation::compute;
use super::outbox::{Cell, Outbox};

pub(super) async fn run(outbox: Outbox) -> Result<(), Stop> {
    compute(move || {
        let started = Instant::now();
        while started.elapsed() < PROBE_TIME {
            std::hint::spin_loop();
        }
        outbox.send(Cell {
            number: 0,
            object: None,
            summary: None,
        })
    })
    .await
}
