//! Keeping the processor busy for a moment, so that the report shows how much of one there is.

use skysort_core::task::{PROBE_TIME, Stop};

use super::invocation::compute;
use super::outbox::{Cell, Outbox};

pub(super) async fn run(outbox: Outbox) -> Result<(), Stop> {
    compute(move || {
        super::pace::spin(PROBE_TIME);
        outbox.send(Cell {
            number: 0,
            object: None,
            summary: None,
        })
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use rustix::time::{ClockId, clock_gettime};
    use tokio::sync::mpsc;

    use super::super::outbox::Upload;
    use super::*;

    #[tokio::test]
    async fn it_computes_for_the_whole_time_and_stores_nothing() {
        let (uploads, mut queue) = mpsc::unbounded_channel();
        let outbox = Outbox {
            uploads,
            halted: Default::default(),
            meter: Default::default(),
        };
        let cpu = || std::time::Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
        let cpu_before = cpu();
        let started = Instant::now();
        run(outbox).await.unwrap();
        assert!(started.elapsed() >= PROBE_TIME);
        // Even a very busy machine gives it this much, and a probe that slept would take less.
        assert!(cpu() - cpu_before > PROBE_TIME / 100);
        let Some(Upload::Cell(cell, None)) = queue.recv().await else {
            panic!("the probe's cell was not sent");
        };
        assert!(cell.number == 0 && cell.object.is_none());
    }
}
