//! The records under a job's OUTPUT. All but sessions are created once, so those who race for one agree on the winner.

use futures::future::try_join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::formats::session::Session;
use skysort_core::input::InputFile;
use skysort_core::names::{Generation, MANIFEST, RECORDS};
use skysort_core::step::{Step, StepId};

use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::{Condition, END, Payload, Store, StoreError, optional};

/// A job's OUTPUT.
#[derive(Clone)]
pub(super) struct Output {
    pub store: Store,
}

/// One generation, as the store has it.
#[derive(Clone, Debug)]
pub(super) struct Claim {
    pub generation: Generation,
    pub job: Job,
    pub outcome: Option<Outcome>,
}

impl Output {
    pub fn url(&self) -> String {
        self.store.url("")
    }

    /// Every generation, oldest first.
    pub async fn generations(&self) -> Result<Vec<Generation>> {
        Ok(self
            .store
            .list(RECORDS)
            .await?
            .iter()
            .filter_map(|file| Generation::of_job(&file.path))
            .collect())
    }

    pub async fn latest(&self) -> Result<Option<Claim>> {
        let Some(&generation) = self.generations().await?.last() else {
            return Ok(None);
        };
        self.claim_of(generation).await.map(Some)
    }

    /// The latest generation, where there must be one.
    pub async fn existing(&self) -> Result<Claim> {
        self.latest()
            .await?
            .ok_or_else(|| ErrorKind::Output.error(format!("there is no job at {}", self.url())))
    }

    pub async fn claim_of(&self, generation: Generation) -> Result<Claim> {
        let job = async { Ok(self.read(&generation.job()).await?) };
        let (job, outcome) = tokio::try_join!(job, self.outcome(generation))?;
        Ok(Claim {
            generation,
            job,
            outcome,
        })
    }

    /// Offers `job` as `generation`, and returns the job that has it.
    pub async fn claim(&self, generation: Generation, job: Job) -> Result<Job> {
        self.create(&generation.job(), Some(job.id.to_string()), job)
            .await
    }

    pub async fn outcome(&self, generation: Generation) -> Result<Option<Outcome>> {
        Ok(optional(self.read(&generation.outcome()).await)?)
    }

    /// Offers `outcome` for `job`, and returns the one that stands.
    pub async fn decide(
        &self,
        generation: Generation,
        job: &Job,
        outcome: Outcome,
    ) -> Result<Outcome> {
        // Someone may have emptied OUTPUT while this driver slept, and started another job with the same number.
        // The label saves reading a large record, but in a folder it may be that of a driver that lost the claim.
        let Some(record) = self.store.head(&generation.job()).await? else {
            return Err(self.removed());
        };
        if record.label != Some(job.id.to_string())
            && self.read::<Job>(&generation.job()).await?.id != job.id
        {
            return Err(self.removed());
        }
        self.create(&generation.outcome(), None, outcome).await
    }

    pub fn removed(&self) -> Error {
        ErrorKind::Output.error(format!(
            "the records of the job at {} have been removed",
            self.url()
        ))
    }

    pub async fn manifest(&self) -> Result<Option<Manifest>> {
        Ok(optional(
            self.store.fetch(MANIFEST, 0..END, Manifest::decode).await,
        )?)
    }

    /// The sessions of `generation`, oldest first. Nothing depends on them, so a damaged one is left out.
    pub async fn sessions(&self, generation: Generation) -> Result<Vec<Session>> {
        let read = async |name: String| match self.read::<Session>(&name).await {
            Err(StoreError::Damaged(..)) => Ok(None),
            other => optional(other),
        };
        let names = self
            .store
            .list(&generation.sessions())
            .await?
            .into_iter()
            .map(|file| file.path);
        let mut sessions: Vec<_> = try_join_all(names.map(read))
            .await?
            .into_iter()
            .flatten()
            .collect();
        sessions.sort_by(|a, b| a.started_at.total_cmp(&b.started_at));
        Ok(sessions)
    }

    /// The cells of `steps` that are in the store.
    pub async fn stored(&self, job: &Job, steps: &[Step]) -> Result<Vec<(StepId, u32)>> {
        let look = async |(id, step): (StepId, &Step)| {
            let Some(series) = step.series else {
                return Ok(Vec::new());
            };
            let cells = self.store.stored(job.id, series, 0..step.cells).await?;
            Ok::<_, Error>(cells.into_iter().map(|cell| (id, cell)).collect())
        };
        Ok(try_join_all(steps.iter().enumerate().map(look))
            .await?
            .concat())
    }

    async fn read<T: DeserializeOwned>(&self, name: &str) -> Result<T, StoreError> {
        self.store.fetch(name, 0..END, unseal).await
    }

    async fn create<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        label: Option<String>,
        record: T,
    ) -> Result<T> {
        let created = self
            .store
            .put(
                name,
                &Payload {
                    label,
                    ..seal(&record).into()
                },
                &Condition::Absent,
            )
            .await?;
        Ok(if created {
            record
        } else {
            self.read(name).await?
        })
    }
}

/// Folder markers, and what file managers and killed writers leave.
pub(super) fn is_harmless(file: &InputFile) -> bool {
    let is_marker = file.bytes == 0 && (file.path.is_empty() || file.path.ends_with('/'));
    is_marker || file.path == ".DS_Store" || file.path.starts_with(&format!("{RECORDS}."))
}

pub(super) fn not_empty(output: &Output, file: &InputFile) -> Error {
    let (folder, example) = (output.url(), output.store.url(&file.path));
    ErrorKind::Output
        .error(format!(
            "OUTPUT {folder} already holds other files, such as {example}"
        ))
        .with_remedy(Remedy::OtherOutput)
}
