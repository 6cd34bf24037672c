//! How the computing part of an invocation hands over its cells, and says how far it has come.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use skysort_core::records::Summary;
use skysort_core::task::Stop;
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;

use crate::store::Payload;

/// A finished cell.
#[derive(Debug)]
pub struct Cell {
    /// Its number within its step.
    pub number: u32,
    /// What to store, if its step stores anything.
    pub object: Option<Payload>,
    /// What its records add up to, if they are plain records.
    pub summary: Option<Summary>,
}

/// Where finished cells go. It can be used from any thread.
pub struct Outbox {
    pub(super) cells: mpsc::UnboundedSender<Cell>,
    pub(super) halted: CancellationToken,
    pub(super) meter: Arc<Meter>,
}

/// The progress of the computing part.
#[derive(Default)]
pub(super) struct Meter {
    record_bytes: AtomicU64,
    has_opened: OnceLock<()>,
    opened: Notify,
}

impl Outbox {
    /// Queues `cell` for upload. Fails if the invocation is stopping.
    pub fn send(&self, cell: Cell) -> Result<(), Stop> {
        if self.halted.is_cancelled() {
            return Err(Stop::Yield);
        }
        self.cells.send(cell).map_err(|_| Stop::Yield)
    }

    /// Counts `bytes` of records as taken in. The first call says that the sources are open.
    pub fn advance(&self, bytes: u64) {
        self.meter.record_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.meter
            .has_opened
            .get_or_init(|| self.meter.opened.notify_one());
    }
}

impl Meter {
    pub fn record_bytes(&self) -> u64 {
        self.record_bytes.load(Ordering::Relaxed)
    }

    /// Returns once, when the sources are open.
    pub async fn opened(&self) {
        self.opened.notified().await;
    }
}
