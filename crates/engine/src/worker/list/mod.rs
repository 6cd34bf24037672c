//! Surveying an input: listing it, deciding what is to be sorted, sampling that, and storing the
//! list.
//!
//! The driver does this itself for a few files. For more it sends a worker, whose link is thirty
//! times as fast as a laptop's and much nearer to the store.

mod earlier;
mod links;
mod named;
mod names;
mod neighbours;
mod parents;
mod roster;
mod sample;
mod settle;
mod table;
#[cfg(test)]
mod tests;

use futures::{StreamExt, TryStreamExt, stream};
pub(crate) use names::Capacity;
pub use roster::Inputs;
use skysort_core::input::{
    Files, Finding, Piece, Refusal, Roster, Sample, Share, StoredList, Survey, SurveyTask,
    UNLOAD_HEAD_BYTES, Waivers, check_readable, difference, is_unload_manifest,
    may_be_unload_manifest,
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

/// Does a survey for the driver. It only waits for the store, and needs no computing thread.
pub async fn run(invocation: &Invocation, task: &SurveyTask, outbox: Outbox) -> Result<(), Stop> {
    let locations = task.inputs.iter().map(|url| url.parse());
    let inputs = Inputs {
        locations: locations.collect::<Result<_, _>>().map_err(Stop::Abort)?,
        filter: task.filter.clone(),
        table: task.table.clone(),
    };
    let survey = async || {
        let capacity = Capacity::of_memory(invocation.budget.usable_bytes());
        let waivers = invocation.task.context.waivers;
        let examined = Examined::find(&invocation.stores, &inputs, &task.layout, waivers, capacity);
        let Some(examined) = examined.await? else {
            return Ok(Finding::TooMany);
        };
        let survey = examined.pin(&invocation.output, task.pinned.as_ref(), task.keep);
        Ok(Finding::Sound(Box::new(survey.await?)))
    };
    let mut surveyed = survey().await;
    // The first try does not wait for a permission, since it can do without some that it asks for.
    if matches!(surveyed, Err(SurveyError::Store(StoreError::Refused(..)))) {
        invocation.stores.await_permissions();
        surveyed = survey().await;
    }
    let finding = match surveyed {
        Ok(finding) => finding,
        Err(SurveyError::Refused(refusal)) => Finding::Refused(refusal),
        Err(SurveyError::Store(error)) => return Err(super::input_stop(error)),
    };
    invocation.report().finding = Some(finding);
    outbox.send(Cell {
        number: 0,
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
        let (sample, reread_share) = futures::try_join!(
            sample::examine(&origin, &roster, layout, inputs.table.as_ref(), waivers),
            async { Ok(sample::reread_share(&origin, &roster.files).await) },
        )?;
        let sample = Sample {
            reread_share,
            ..sample
        };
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
        self,
        output: &Store,
        pinned: Option<&Files>,
        keep: bool,
    ) -> Result<Survey, StoreError> {
        let Roster {
            folder,
            files: found,
            skipped,
            ..
        } = self.roster;
        let (mut files, mut list) = Files::pin(&found);
        let mut differs = None;
        if let Some(pinned) = pinned.filter(|&pinned| *pinned != files) {
            differs = match pinned {
                Files::Inline(pinned) => difference(&folder, pinned, &found),
                Files::Stored(pinned) => {
                    let decode = |bytes: &[u8]| pinned.decode(bytes);
                    let pinned = output.fetch(&pinned.name, 0..END, decode).await?;
                    difference(&folder, &pinned, &found)
                }
            };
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
            difference: differs,
            shares: self.shares,
            skipped,
            sample: self.sample,
        })
    }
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
