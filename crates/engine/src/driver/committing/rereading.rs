//! What follows a failed proof, if the job has merged [ready runs](skysort_core::input::ReadyRun).
//!
//! Only the proof checks what their first readers have read, and it cannot tell which file or which part is wrong. So
//! all the parts are made again. A repair proves each old file first, and so names a damaged one, or gets past a
//! misreading.

use std::collections::BTreeMap;

use skysort_core::commit::{Destination, chosen_edition};
use skysort_core::names::{Series, edition_of, first_edition};
use skysort_core::step::Step;

use super::{Committer, Lost};
use crate::error::Result;

/// A part can still be wrong after one round, if a first try has stored its later edition or one of its pieces late.
const MOST_REREADINGS: u32 = 3;

impl Committer<'_> {
    /// The parts to make again, unless there are no ready runs or that has been done often enough.
    pub(super) async fn unproved_parts(&mut self) -> Result<Option<Lost>> {
        if self.job.plan.ready.runs.is_empty() || self.rereadings == MOST_REREADINGS {
            return Ok(None);
        }
        self.rereadings += 1;
        let mut in_folders = self.files_in_folders().await?;
        let (expected, renamed) = (&self.parts.expected, &self.parts.editions.renamed);
        let next_editions = |cell| {
            let chosen = || vec![chosen_edition(renamed, cell, &expected.name(cell)).to_owned()];
            let names = in_folders.remove(&cell).unwrap_or_else(chosen);
            names.into_iter().map(move |name| {
                // No object has this ETag, so the repair takes the next edition's name.
                let occupant = Some("unproved".to_owned());
                (cell, Destination { name, occupant })
            })
        };
        // An earlier driver may have got halfway.
        let goes_on = self.rereadings == 1 && renamed.len() < expected.parts as usize;
        let cells = (0..expected.parts).filter(|cell| !(goes_on && renamed.contains_key(cell)));
        Ok(Some(cells.flat_map(next_editions).collect()))
    }

    /// The last edition of each file in a partition's folder, by cell. A worker that was killed may have stored
    /// some that no receipt lists.
    async fn files_in_folders(&self) -> Result<BTreeMap<u32, Vec<String>>> {
        let (job, form) = (self.job.id, &self.job.form);
        let mut cells = BTreeMap::<u32, Vec<String>>::new();
        if form.partitioned().is_some() {
            let mut objects = self.output.store.objects(&form.prefix(Some(job))).await?;
            objects.sort_by_cached_key(|it| edition_of(&it.path));
            let names = objects.into_iter().map(|it| it.path);
            let last = BTreeMap::from_iter(names.map(|it| (first_edition(&it), it)));
            for name in last.into_values() {
                if let Some(cell) = Series::Parts.cell(job, &name) {
                    cells.entry(cell).or_default().push(name);
                }
            }
        }
        Ok(cells)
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
