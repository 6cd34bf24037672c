//! Making a run twice before writing over it.
//!
//! No reader of a part of a file can tell that it has misread. The driver finds that out later, and
//! has the run replaced. But a second worker with the same task can write at any time, even after
//! the driver has accepted the run. So a worker first makes its runs and throws them away, and
//! stores only what comes out the same again. Two misreads all but never agree.

use skysort_core::names::Series;
use skysort_core::safeguard::Safeguard;
use skysort_core::task::{Stop, Work};
use tokio::sync::mpsc;

use super::Invocation;
use crate::store::Payload;
use crate::worker::outbox::Upload;

impl Invocation {
    /// Whether the task writes over objects that it makes from the input.
    pub(super) fn needs_rehearsal(&self) -> bool {
        self.task.replace
            && matches!(self.task.work.series(), Some(Series::Runs(_)))
            && !self.checks_its_runs()
            && !Safeguard::Rehearsal.is_removed()
    }

    /// Whether each object that it stores is a whole split's, and so is first compared with the accepted reading.
    fn checks_its_runs(&self) -> bool {
        matches!(&self.task.work, Work::Sort { expected, .. }
            if self.task.context.form.table().is_none()
                && expected.len() == self.task.cells.len()
                && expected.iter().all(|it| it.spills == 0))
    }

    /// Notes the CRCs of all that comes from `queue`, and stores nothing.
    pub(super) async fn rehearse(&self, mut queue: mpsc::UnboundedReceiver<Upload>) {
        let mut crcs = Vec::new();
        while let Some(upload) = queue.recv().await {
            let object = match upload {
                Upload::Cell(cell, _) => cell.object,
                Upload::Spill { object, .. } => Some(object),
                Upload::Files(..) | Upload::List(..) => None,
            };
            crcs.extend(object.map(|object| object.crc32));
        }
        self.rehearsed.get_or_init(|| crcs);
    }

    /// Fails if there was a rehearsal, and it did not make `payload`.
    pub(super) fn check_rehearsed(&self, payload: &Payload) -> Result<(), Stop> {
        match self.rehearsed.get() {
            Some(crcs) if !crcs.contains(&payload.crc32) => Err(Stop::Retry(
                "the input does not match the store's checksum of it, and differs from one read \
                 to the next"
                    .to_owned(),
            )),
            _ => Ok(()),
        }
    }
}
