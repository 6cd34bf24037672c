//! Surveying an input: listing it, deciding what is to be sorted, sampling that, and storing the list.
//!
//! The driver does this itself for a few files. For more it sends a worker, whose link is thirty times as fast as a
//! laptop's and much nearer to the store.

mod names;
mod sample;

use futures::{StreamExt, stream};
pub(crate) use names::{Capacity, list_all};
use skysort_core::formats::manifest::Manifest;
use skysort_core::input::{
    Files, Finding, InputFile, Inventory, Refusal, Sample, Skipped, Survey, SurveyTask, Traces,
    Waivers, check_readable, difference,
};
use skysort_core::names::MANIFEST;
use skysort_core::records::Layout;
use skysort_core::task::Stop;
use tracing::info;

use super::invocation::Invocation;
use super::outbox::{Cell, Outbox};
use crate::store::{Condition, END, Store, StoreError};

/// A manifest can take many megabytes, so only a few are held at once.
const MANIFESTS_AT_ONCE: usize = 8;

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
    pub files: Vec<InputFile>,
    pub skipped: Skipped,
    pub sample: Sample,
}

/// Does a survey for the driver. It only waits for the store, and needs no computing thread.
pub async fn run(invocation: &Invocation, task: &SurveyTask, outbox: Outbox) -> Result<(), Stop> {
    let store = invocation
        .stores
        .open(&task.folder.parse().map_err(Stop::Abort)?);
    let survey = async {
        let capacity = Capacity::of_memory(invocation.budget.usable_bytes());
        let Some(all) = list_all(&store, capacity).await? else {
            return Ok(Finding::TooMany);
        };
        let waivers = invocation.task.context.waivers;
        let examined = Examined::folder(&store, all, &invocation.layout, waivers).await?;
        let pinned = task.pinned.clone().map(Files::Stored);
        let survey = examined.pin(&task.folder, &invocation.output, pinned.as_ref(), task.keep);
        Ok(Finding::Sound(survey.await?))
    };
    invocation.report().finding = Some(match survey.await {
        Ok(finding) => finding,
        Err(SurveyError::Refused(refusal)) => Finding::Refused(refusal),
        Err(SurveyError::Store(error)) => return Err(super::input_stop(error)),
    });
    outbox.send(Cell {
        number: 0,
        object: None,
        summary: None,
    })
}

impl Examined {
    /// Picks the input out of `all` the files in a folder, and checks it.
    pub async fn folder(
        store: &Store,
        all: Vec<InputFile>,
        layout: &Layout,
        waivers: Waivers,
    ) -> Result<Self, SurveyError> {
        let mut inventory = Inventory::new(store.url(""), all);
        let reads: Vec<_> = inventory
            .possible_results()
            .into_iter()
            .map(|(folder, traces)| async move { (manifest(store, &folder, traces).await, folder) })
            .collect();
        let mut manifests = stream::iter(reads).buffered(MANIFESTS_AT_ONCE);
        while let Some((manifest, folder)) = manifests.next().await {
            if let Some(manifest) = manifest? {
                inventory.add_result(&folder, &manifest, layout)?;
            }
        }
        let (files, skipped) = inventory.divide()?;
        Ok(Self {
            skipped,
            ..Self::files(store, files, layout, waivers).await?
        })
    }

    /// Checks that `files` can be read, and are records.
    pub async fn files(
        store: &Store,
        files: Vec<InputFile>,
        layout: &Layout,
        waivers: Waivers,
    ) -> Result<Self, SurveyError> {
        check_readable(&store.url(""), &files)?;
        let sample = sample::examine(store, &files, layout, waivers).await?;
        info!(
            files = files.len(),
            sample.lz4_ratio, sample.zstd_ratio, "examined the input"
        );
        Ok(Self {
            files,
            skipped: Skipped::default(),
            sample,
        })
    }

    /// Compares the files, which are in `folder`, with those that the job at `output` has `pinned`. If they need a
    /// stored list and it is to be kept, stores it. That also restores the list of a job that has lost it.
    pub async fn pin(
        self,
        folder: &str,
        output: &Store,
        pinned: Option<&Files>,
        keep: bool,
    ) -> Result<Survey, StoreError> {
        let (mut files, mut list) = Files::pin(&self.files);
        let mut differs = None;
        if let Some(pinned) = pinned.filter(|&pinned| *pinned != files) {
            differs = match pinned {
                Files::Inline(pinned) => difference(folder, pinned, &self.files),
                Files::Stored(pinned) => {
                    let decode = |bytes: &[u8]| pinned.decode(bytes);
                    let pinned = output.fetch(&pinned.name, 0..END, decode).await?;
                    difference(folder, &pinned, &self.files)
                }
            };
            // A file may have moved to another storage class, which changes the list and not the input.
            if differs.is_none() {
                files = pinned.clone();
            }
            list = None;
        }
        if let (Files::Stored(stored), Some(bytes), true) = (&files, list, keep) {
            output
                .put(&stored.name, &bytes.into(), &Condition::Any)
                .await?;
        }
        Ok(Survey {
            files,
            difference: differs,
            skipped: self.skipped,
            sample: self.sample,
        })
    }
}

/// The manifest of the result in `folder`, if it holds one.
async fn manifest(
    store: &Store,
    folder: &str,
    traces: Traces,
) -> Result<Option<Manifest>, SurveyError> {
    if !traces.manifest {
        return Err(Refusal::Unfinished(store.url(folder)).into());
    }
    match store
        .fetch(&format!("{folder}{MANIFEST}"), 0..END, Manifest::decode)
        .await
    {
        // Other tools write manifests too.
        Err(StoreError::Damaged(..)) if !traces.job && !traces.part => Ok(None),
        other => Ok(Some(other?)),
    }
}
