//! Finding the input, and refusing it before any worker sorts.
//!
//! The driver looks at the first page of a folder. If there is no more, or the folder is local, it does the whole
//! [survey](crate::worker::list) itself. Otherwise a worker does, so that the driver's traffic does not grow with the
//! number of files.

use skysort_core::formats::manifest::Manifest;
use skysort_core::input::{
    Files, Finding, InputFile, Refusal, Survey, SurveyTask, Waivers, listed_parts,
};
use skysort_core::records::Layout;
use skysort_core::report::Report;
use skysort_core::step::{Kind, Span, Step, StepId};
use skysort_core::task::Work;

use super::ledger::Ledger;
use super::run::Run;
use super::workflow::Workflow;
use super::{Client, Fleet};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::{Location, Store, Stores};
use crate::worker::list::{Capacity, Examined, SurveyError, list_all};

/// How many skipped files are named to the user. The manifest names more.
const MOST_NOTICES: usize = 20;

/// What the driver finds out about an input without knowing of any job or worker.
pub(super) struct Listing {
    /// The folder of its files.
    pub store: Store,
    layout: Layout,
    waivers: Waivers,
    /// Nothing if they are many.
    examined: Option<Examined>,
}

/// What a survey has to do with the job at an OUTPUT.
pub(super) struct Pinning<'a> {
    pub output: &'a Store,
    /// The files of the job that is there, if the input must be the same.
    pub pinned: Option<&'a Files>,
    /// Whether workers are going to sort, and so need a long list to be stored. Otherwise nothing is written.
    pub keep: bool,
}

impl Listing {
    /// Looks at `input`, and if its files are few, checks that they are records of `layout`.
    pub async fn read(
        stores: &Stores,
        input: &Location,
        layout: Layout,
        waivers: Waivers,
    ) -> Result<Self> {
        let listing = |store, examined| Self {
            store,
            layout,
            waivers,
            examined,
        };
        if let Some((folder, name)) = input.as_file() {
            let store = stores.open(&folder);
            if let Some(head) = store.head(name).await? {
                let file = InputFile {
                    class: head.class,
                    crc: head
                        .crc
                        .or(head.composite.map(|parts| parts.crc))
                        .map(|crc| crc.kind),
                    ..InputFile::new(name, head.bytes, head.etag)
                };
                let examined = Examined::files(&store, vec![file], &layout, waivers).await?;
                return Ok(listing(store, Some(examined)));
            }
        }
        let mut listing = listing(stores.open(input), None);
        let capacity = if input.is_s3() {
            Capacity::FEW
        } else {
            Capacity::ANY
        };
        listing.examined = listing.examine(capacity).await?;
        Ok(listing)
    }

    /// All the files to sort, listed by the driver however many they are.
    pub async fn files_here(self) -> Result<Vec<InputFile>> {
        Ok(self.examine_here().await?.files)
    }

    async fn examine_here(self) -> Result<Examined> {
        if let Some(examined) = self.examined {
            return Ok(examined);
        }
        let examined = self.examine(Capacity::ANY).await?;
        Ok(examined.expect("there is no limit to exceed"))
    }

    async fn examine(&self, capacity: Capacity) -> Result<Option<Examined>> {
        let Some(all) = list_all(&self.store, capacity).await? else {
            return Ok(None);
        };
        Ok(Some(
            Examined::folder(&self.store, all, &self.layout, self.waivers).await?,
        ))
    }
}

impl Client {
    /// Completes the survey that `listing` began, on a worker if need be.
    pub(super) async fn survey(
        &self,
        listing: Listing,
        pinning: Pinning<'_>,
        fleet: &Fleet,
        ledger: &mut Ledger,
    ) -> Result<Survey> {
        // Files that a job has inline would not fit in a task. They are few, or the job is of an earlier version.
        let pinned = match pinning.pinned {
            Some(Files::Inline(_)) => None,
            Some(Files::Stored(list)) => Some(Some(list.clone())),
            None => Some(None),
        };
        if let (None, Some(pinned)) = (&listing.examined, pinned) {
            let task = SurveyTask {
                folder: listing.store.url(""),
                pinned,
                keep: pinning.keep,
            };
            match self.send_surveyor(&listing, task, pinning.output, fleet, ledger).await? {
                Finding::Sound(survey) => return Ok(survey),
                Finding::Refused(refusal) => return Err(refusal.into()),
                Finding::TooMany => self.notice(format!(
                    "{} has more files than a worker has memory to list, so they are listed from here",
                    listing.store.url("")
                )),
            }
        }
        let folder = listing.store.url("");
        let examined = listing.examine_here().await?;
        let Pinning {
            output,
            pinned,
            keep,
        } = pinning;
        Ok(examined.pin(&folder, output, pinned, keep).await?)
    }

    /// Tells the user which files in `folder` are not sorted.
    pub(super) fn announce_skipped(&self, folder: &str, survey: &Survey) {
        const REASON: &str = "not sorted, because a name in its path starts with _ or .";
        let named = &survey.skipped.names[..survey.skipped.names.len().min(MOST_NOTICES)];
        for path in named {
            self.notice(format!("{REASON}: {folder}{path}"));
        }
        if let more @ 1.. = survey.skipped.count - named.len() as u64 {
            self.notice(format!("{REASON}: {more} more files in {folder}"));
        }
    }

    async fn send_surveyor(
        &self,
        listing: &Listing,
        task: SurveyTask,
        output: &Store,
        fleet: &Fleet,
        ledger: &mut Ledger,
    ) -> Result<Finding> {
        let mut workflow = Surveying {
            task,
            finding: None,
        };
        let run = Run {
            output,
            job: self.new_job_id(),
            scratch: Default::default(),
            damaged: Vec::new(),
            generation: None,
            layout: listing.layout,
            waivers: listing.waivers,
            memory_bytes: fleet.platform.memory_bytes,
            workers: self.most_workers(&fleet.platform),
            steps: &[Step::new(Kind::List, 1, 1)],
            stored: Vec::new(),
            workflow: &mut workflow,
        };
        self.run_once(fleet, run, ledger).await?;
        workflow.finding.ok_or_else(|| {
            ErrorKind::Worker.error("the worker that listed the input did not report on it")
        })
    }
}

struct Surveying {
    task: SurveyTask,
    finding: Option<Finding>,
}

impl Workflow for Surveying {
    fn work(&self, _: &Span) -> Work {
        Work::List(self.task.clone())
    }

    fn handle_report(&mut self, _: StepId, report: &Report) {
        if self.finding.is_none() {
            self.finding.clone_from(&report.finding);
        }
    }
}

/// The files of the result in `store`, out of `all` that it holds, if they exist and have their sizes.
pub(super) fn result_files(
    store: &Store,
    manifest: &Manifest,
    all: &[InputFile],
) -> Result<Vec<InputFile>> {
    let parts = listed_parts(&store.url(""), "", manifest, all)
        .map_err(|refusal| ErrorKind::Damaged.error(refusal))?;
    Ok(parts.into_iter().cloned().collect())
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        let error = ErrorKind::Input.error(&refusal);
        match refusal {
            Refusal::Unfinished(folder) => error.with_remedy(Remedy::FinishOrCancel(folder)),
            Refusal::Uncommitted { folder, .. } => error.with_remedy(Remedy::Clean(folder)),
            Refusal::RecordSize { found, .. } => error.with_remedy(Remedy::RecordSize(found)),
            Refusal::Foreign { foreign, .. } => match foreign.likely_record_size {
                Some(size) => error.with_remedy(Remedy::RecordSize(size)),
                None => error,
            }
            .with_remedy(Remedy::FixedFormat),
            Refusal::Unchecked(_) => error.with_remedy(Remedy::AllowUnchecked),
            _ => error,
        }
    }
}

impl From<SurveyError> for Error {
    fn from(error: SurveyError) -> Self {
        match error {
            SurveyError::Refused(refusal) => refusal.into(),
            SurveyError::Store(error) => error.into(),
        }
    }
}
