//! Having the store check the large files whose receipts were lost with an earlier driver.
//!
//! A worker that is replaced has its record deleted, so only its driver has its receipts. To read such a file back takes
//! a worker half a minute, while the whole job waits. A join finds the file, and has it checked in seconds.

use skysort_core::shape::Shape;
use skysort_core::step::{Span, Step};
use skysort_core::task::{Pieces, Work};

use super::Committer;
use crate::driver::run::Run;
use crate::error::Result;

/// A worker reads a smaller file back as soon as the store copies it.
const LEAST_FILE_BYTES: u64 = 256 << 20;

/// The step of `shape` that joins the files which its mergers have not, if they are large.
pub(super) fn large_joins(shape: &Shape) -> Option<(Step, Pieces)> {
    let (step, pieces) = (shape.steps().iter()).find_map(|it| Some((it, it.gathers()?)))?;
    let alone = Step {
        needs: Vec::new(),
        pieces: None,
        max_span: 1,
        ..step.clone()
    };
    (step.cell_bytes >= LEAST_FILE_BYTES).then_some((alone, pieces))
}

impl Committer<'_> {
    /// Has joins check the files that have no receipt, once. Whatever they leave is read back.
    pub(super) async fn recheck_joined(&mut self) -> Result<()> {
        let Some((step, pieces)) = self.large_joins.take().filter(|_| !self.is_new) else {
            return Ok(());
        };
        let unread = self.parts.unread();
        let checked = (0..step.cells).filter(|it| unread.binary_search(it).is_err());
        let stored = Vec::from_iter(checked.map(|cell| (0, cell)));
        let (steps, mut work) = ([step], |_: &Span| Work::Join(pieces));
        let run = Run {
            stored,
            reads_parts: true,
            ..self.run_of(&steps, &mut work)
        };
        tracing::info!(
            parts = unread.len(),
            "joins check the parts that have no receipt"
        );
        if let Ok(results) = self.client.run(self.fleet, run, self.ledger).await? {
            self.accept(results);
        }
        Ok(())
    }
}
