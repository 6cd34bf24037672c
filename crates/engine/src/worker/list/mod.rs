//! Surveying an input: listing it, deciding what is to be sorted, sampling that, and storing the
//! list.
//!
//! The driver does this itself for a few files. For more it sends a worker, whose link is thirty
//! times as fast as a laptop's and much nearer to the store. If that finds very many, it divides them
//! into stretches, and an [`Inquiry`] has a worker survey each.

mod inquiry;
mod links;
mod named;
mod names;
mod neighbours;
mod parents;
mod roster;
mod ruled_out;
mod sample;
mod scout;
mod settle;
mod stretch;
mod table;
#[cfg(test)]
mod tests;
mod unseen;

use futures::{StreamExt, TryStreamExt, stream};
pub(crate) use inquiry::Inquiry;
pub(crate) use names::Capacity;
pub use roster::Inputs;
pub(crate) use roster::fetch_url;
pub(crate) use ruled_out::RuledOut;
use skysort_core::input::{
    Files, Finding, FoundResults, InputFile, Piece, Refusal, Roster, Sample, Share, StoredList,
    Survey, SurveyTask, UNLOAD_HEAD_BYTES, Waivers, Window, check_readable, difference,
    is_unload_manifest, may_be_unload_manifest,
};
use skysort_core::records::Layout;
use skysort_core::task::Stop;
use tracing::info;

use super::invocation::Invocation;
use super::outbox::{Cell, Outbox};
use super::pieces::Origin;
use crate::store::{Condition, END, READS_AT_ONCE, Store, StoreError, Stores};

/// Why a survey has no result.
#[derive(Debug, thiserror::Error)]
pub(crate) enum SurveyError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// The files to sort, before a job pins them.
pub(crate) struct Examined {
    pub roster: Roster,
    shares: Vec<Share>,
    sample: Sample,
}

/// Whoever does one task of a survey.
pub(crate) struct Surveyor<'a> {
    pub stores: &'a Stores,
    pub output: &'a Store,
    pub inputs: &'a Inputs,
    pub task: &'a SurveyTask,
    pub waivers: Waivers,
    pub capacity: Capacity,
}

impl Surveyor<'_> {
    /// Does the task.
    pub async fn find(&self) -> Result<Finding, StoreError> {
        let found = match &self.task.stretch {
            Some(stretch) => Box::pin(self.survey_stretch(stretch)).await,
            None if self.task.sieve.is_some() => Box::pin(self.sift_input()).await,
            None => Box::pin(self.survey_input()).await,
        };
        match found {
            Ok(finding) => Ok(finding),
            Err(SurveyError::Refused(refusal)) => Ok(Finding::Refused(refusal)),
            Err(SurveyError::Store(error)) => Err(error),
        }
    }

    async fn survey_input(&self) -> Result<Finding, SurveyError> {
        let SurveyTask {
            layout,
            pinned,
            keep,
            ..
        } = self.task;
        if let Some(Files::Divided { stretches, .. }) = pinned
            && stretches.last().map(|it| it.inputs.end) == Some(self.inputs.locations.len())
        {
            return self.divide_input(Some(stretches)).await;
        }
        let examined = Examined::find(
            self.stores,
            self.inputs,
            layout,
            self.waivers,
            self.capacity,
        );
        let Some(examined) = examined.await? else {
            return self.divide_input(None).await;
        };
        let survey = examined.pin(self.output, pinned.as_ref(), *keep);
        Ok(Finding::Sound(Box::new(survey.await?)))
    }
}

/// Does a task of a survey for the driver. It only waits for the store, and needs no computing thread.
pub async fn run(invocation: &Invocation, task: &SurveyTask, outbox: Outbox) -> Result<(), Stop> {
    let locations = task.inputs.iter().map(|url| url.parse());
    let inputs = Inputs {
        locations: locations.collect::<Result<_, _>>().map_err(Stop::Abort)?,
        filter: task.filter.clone(),
        table: task.table.clone(),
    };
    let surveyor = Surveyor {
        stores: &invocation.stores,
        output: &invocation.output,
        inputs: &inputs,
        task,
        waivers: invocation.task.context.waivers,
        capacity: Capacity::of_memory(invocation.budget.usable_bytes()),
    };
    let mut found = surveyor.find().await;
    // The first try does not wait for a permission, since it can do without some that it asks for.
    if matches!(found, Err(StoreError::Refused(..))) {
        invocation.stores.await_permissions();
        found = surveyor.find().await;
    }
    let finding = found.map_err(super::input_stop)?;
    invocation.report().finding = Some(finding);
    outbox.send(Cell {
        number: invocation.task.cells.start,
        object: None,
        summary: None,
    })
}

impl Examined {
    /// Finds the files of `inputs`, unless they exceed the `capacity`, and checks that they can be
    /// read and are records.
    pub async fn find(
        stores: &Stores,
        inputs: &Inputs,
        layout: &Layout,
        waivers: Waivers,
        capacity: Capacity,
    ) -> Result<Option<Self>, SurveyError> {
        let Some((mut roster, shares)) = inputs.roster(stores, layout, capacity).await? else {
            return Ok(None);
        };
        check_readable(&roster.folder, &roster.files)?;
        let origin = Origin::new(stores, &roster.folder)?;
        if origin.is_local() {
            roster.check_distinct()?;
            settle::settle(&mut roster).await;
        }
        check_unloads(&origin, &roster).await?;
        let ruled_out = Box::pin(RuledOut::among(&origin, &roster, inputs.table.as_ref())).await?;
        let (sample, reread_share) = futures::try_join!(
            sample::examine(
                &origin,
                (&roster, &ruled_out),
                layout,
                inputs.table.as_ref(),
                waivers
            ),
            async { Ok(sample::reread_share(&origin, &roster.files).await) },
        )?;
        let sample = Sample {
            reread_share,
            ..sample
        };
        ruled_out.prune(&mut roster.files, true);
        info!(
            files = roster.files.len(),
            sample.lz4_ratio, sample.zstd_ratio, "examined the input"
        );
        Ok(Some(Self {
            roster,
            shares,
            sample,
        }))
    }

    /// Compares the files with those that the job at `output` has `pinned`. If they need a stored
    /// list and it is to be kept, stores it. That also restores the list of a job that has lost it.
    pub async fn pin(
        mut self,
        output: &Store,
        pinned: Option<&Files>,
        keep: bool,
    ) -> Result<Survey, StoreError> {
        let largest = self.roster.largest().cloned();
        let results = FoundResults::among(&self.roster, &self.sample.layout)
            .judged(&self.roster.results, &mut self.sample);
        let Roster {
            folder,
            files: found,
            skipped,
            ..
        } = self.roster;
        let (mut files, mut list) = Files::pin(&found);
        let mut differs = None;
        if let Some(pinned) = pinned.filter(|&pinned| *pinned != files) {
            // Enough of them to tell a file that has moved from one that is new.
            let window = pinned.window(0..(2 * found.len() + Files::MOST_INLINE) as u64);
            differs = difference(&folder, &read_pinned(output, "", &window).await?, &found);
            // A file may have moved to another storage class, which changes the list and not the
            // input.
            if differs.is_none() {
                files = pinned.clone();
            }
            list = None;
        }
        if let (Files::Stored(stored), Some(bytes), true) = (&files, list, keep) {
            keep_list(output, stored, bytes).await?;
        }
        Ok(Survey {
            folder,
            files,
            largest,
            difference: differs,
            shares: self.shares,
            results,
            skipped,
            sample: self.sample,
        })
    }
}

/// The files in a `window` on those that the job in `folder` of `store` has pinned.
pub(crate) async fn read_pinned(
    store: &Store,
    folder: &str,
    window: &Window,
) -> Result<Vec<InputFile>, StoreError> {
    let mut files = window.files.clone();
    for (excerpt, wanted) in &window.excerpts {
        let name = format!("{folder}{}", excerpt.name);
        let listed = store.fetch(&name, excerpt.bytes.clone(), |bytes| excerpt.decode(bytes));
        files.extend(
            listed
                .await?
                .into_iter()
                .take(wanted.end)
                .skip(wanted.start),
        );
    }
    Ok(files)
}

/// Refuses the files of `roster` if Redshift's list of them is one.
async fn check_unloads(origin: &Origin, roster: &Roster) -> Result<(), SurveyError> {
    let suspects = roster.files.iter().filter(|it| may_be_unload_manifest(it));
    let checks: Vec<_> = suspects
        .map(|file| async move {
            let piece = Piece::new(file, 0..file.bytes.min(UNLOAD_HEAD_BYTES));
            match is_unload_manifest(&origin.read_twice(&piece, piece.range.clone()).await?) {
                true => Err(Refusal::UnloadManifest(origin.url(&file.path)).into()),
                false => Ok(()),
            }
        })
        .collect();
    let checks = stream::iter(checks).buffered(READS_AT_ONCE / 2);
    checks.try_collect().await
}

/// Stores the `bytes` of `list`, unless they are there and whole. Whoever wins a race for its name
/// writes the same bytes.
async fn keep_list(output: &Store, list: &StoredList, bytes: Vec<u8>) -> Result<(), StoreError> {
    let condition = match output.head(&list.name).await? {
        None => Condition::Absent,
        Some(head) => {
            let is_whole = |stored: &[u8]| Ok(stored == bytes);
            if output.fetch(&list.name, 0..END, is_whole).await? {
                return Ok(());
            }
            Condition::Matches(head.etag)
        }
    };
    output.put(&list.name, &bytes.into(), &condition).await?;
    Ok(())
}
