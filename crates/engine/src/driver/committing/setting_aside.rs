//! Keeping the files of a job's bad rows whole: they are checked before the commit and after the
//! manifest, and the split of one that is wanting is read again.

use std::collections::BTreeMap;

use skysort_core::names::Series;
use skysort_core::step::Span;
use skysort_core::task::Stop;

use super::Committer;
use crate::commit::bad_rows::{self, Counted};
use crate::driver::output::load;
use crate::driver::run::Run;
use crate::driver::workflow::Workflow;
use crate::error::Result;

/// The runs of the splits whose files are wanting, each with what is wrong.
pub(super) type Wanting = BTreeMap<(Series, u32), String>;

impl Committer<'_> {
    /// The files that the job's stages count, and that are not in the store as they were written.
    pub(super) async fn wanting_bad_rows(&self) -> Result<Wanting> {
        let Counted { files, makers } = &self.bad_rows;
        let wanting = bad_rows::wanting(&self.output.store, files).await?;
        Ok(wanting
            .into_iter()
            .map(|(name, error)| (makers[&name], error))
            .collect())
    }

    /// Has the `wanting` files made again.
    pub(super) async fn set_aside_again(
        &mut self,
        wanting: Wanting,
        is_committed: bool,
    ) -> Result<Result<(), Stop>> {
        for (&run, error) in &wanting {
            self.count_repairs([run], error)?;
        }
        let mut stages = self.stages();
        load(&mut stages, is_committed).await?;
        let steps = stages.shape().steps();
        let batches = steps
            .iter()
            .take_while(|it| matches!(it.series, Some(Series::Runs(_))));
        let batches = Vec::from_iter(batches.cloned());
        let cells = |step: usize| (0..batches[step].cells).map(move |cell| (step, cell));
        let mut work = move |span: &Span| stages.work(span);
        let run = Run {
            is_committed,
            form: self.parts.expected.form.clone(),
            stored: (0..batches.len()).flat_map(cells).collect(),
            damaged: wanting.into_keys().collect(),
            ..self.run_of(&batches, &mut work)
        };
        Ok(self
            .client
            .run(self.fleet, run, self.ledger)
            .await?
            .map(drop))
    }
}
