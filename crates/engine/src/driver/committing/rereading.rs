//! What follows a failed proof, if the job has merged [ready runs](skysort_core::input::ReadyRun).
//!
//! Only the proof checks what their first readers have read, and it cannot tell which file or which part is wrong. So
//! all the parts are made again. A repair proves each old file first, and so names a damaged one, or gets past a
//! misreading.

use skysort_core::commit::{Destination, chosen_edition};
use skysort_core::names::Series;
use skysort_core::step::Step;

use super::{Committer, Lost};

/// A part can still be wrong after one round, if a first try has stored its later edition or one of its pieces late.
const MOST_REREADINGS: u32 = 3;

impl Committer<'_> {
    /// The parts to make again, unless there are no ready runs or that has been done often enough.
    pub(super) fn unproved_parts(&mut self) -> Option<Lost> {
        if self.job.plan.ready.runs.is_empty() || self.rereadings == MOST_REREADINGS {
            return None;
        }
        self.rereadings += 1;
        let (expected, renamed) = (&self.parts.expected, &self.parts.editions.renamed);
        let next_edition = |cell| {
            let name = chosen_edition(renamed, cell, &expected.name(cell)).to_owned();
            // No object has this ETag, so the repair takes the next edition's name.
            let occupant = Some("unproved".to_owned());
            (cell, Destination { name, occupant })
        };
        // An earlier driver may have got halfway.
        let goes_on = self.rereadings == 1 && renamed.len() < expected.parts as usize;
        let cells = (0..expected.parts).filter(|cell| !(goes_on && renamed.contains_key(cell)));
        Some(cells.map(next_edition).collect())
    }

    /// The pieces that must be merged again for the `lost` parts, in a job that has these `steps`.
    pub(super) fn unproved_pieces(&self, steps: &[Step], lost: &Lost) -> Vec<(Series, u32)> {
        let merge = steps.iter().find(|it| it.series == Some(Series::Pieces));
        let per_file = merge.map_or(0, |it| it.cells / self.parts.expected.parts.max(1));
        let cells = (lost.iter().filter(|_| self.rereadings > 0))
            .flat_map(|(file, _)| file * per_file..(file + 1) * per_file);
        cells.map(|cell| (Series::Pieces, cell)).collect()
    }
}
