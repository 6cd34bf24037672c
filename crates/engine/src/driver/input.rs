//! Finding the input, and refusing it before any worker sorts.
//!
//! The driver looks at the first page of a folder. If there is no more, or the folder is local, it
//! does the whole [survey](crate::worker::list) itself. Otherwise a worker does, so that the
//! driver's traffic does not grow with the number of files.

use std::time::Duration;

use skysort_core::form::Form;
use skysort_core::formats::manifest::Manifest;
use skysort_core::input::{
    Files, Finding, InputFile, Refusal, Survey, SurveyTask, Waivers, listed_parts,
};
use skysort_core::records::Layout;
use skysort_core::report::Report;
use skysort_core::step::{Kind, Span, Step, StepId};
use skysort_core::task::Work;
use tokio::time::sleep;

use super::ledger::Ledger;
use super::run::Run;
use super::workflow::Workflow;
use super::{Client, Fleet, SortRequest};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::{Location, Store, Stores};
use crate::worker::list::{Capacity, Examined, Inputs, SurveyError};

/// How long a worker lists alone: twice what a million files take it.
const HEAD_START: Duration = Duration::from_secs(20);
/// How many skipped files are named to the user. The manifest names more.
const MOST_NOTICES: usize = 20;

/// What the driver finds out about an input without knowing of any job or worker.
pub(super) struct Listing {
    stores: Stores,
    inputs: Inputs,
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
    /// Whether workers are going to sort, and so need a long list to be stored. Otherwise nothing
    /// is written.
    pub keep: bool,
    /// Whether that job's workers may be using all its slots, so that no other may start.
    pub is_busy: bool,
}

impl Listing {
    /// Looks at `inputs`, and if their files are few or local, checks that they are records of
    /// `layout`.
    pub async fn read(
        stores: &Stores,
        inputs: &Inputs,
        layout: Layout,
        waivers: Waivers,
    ) -> Result<Self> {
        if inputs.locations.is_empty() {
            return Err(ErrorKind::Usage.error("no INPUT is named"));
        }
        let is_remote = inputs.locations.iter().any(Location::is_s3);
        let capacity = if is_remote {
            Capacity::FEW
        } else {
            Capacity::ANY
        };
        let examined = Examined::find(stores, inputs, &layout, waivers, capacity).await?;
        if examined.is_none() && !layout.is_fixed() {
            inputs.check_parents(stores).await?;
        }
        Ok(Self {
            stores: stores.clone(),
            inputs: inputs.clone(),
            layout,
            waivers,
            examined,
        })
    }

    /// The files, listed by the driver however many they are.
    async fn examine_here(mut self) -> Result<Examined> {
        match self.examined.take() {
            Some(examined) => Ok(examined),
            None => self.examine_all().await,
        }
    }

    async fn examine_all(&self) -> Result<Examined> {
        let examined = Examined::find(
            &self.stores,
            &self.inputs,
            &self.layout,
            self.waivers,
            Capacity::ANY,
        );
        Ok(examined.await?.expect("there is no limit to exceed"))
    }

    /// What to tell a worker, unless the driver has the answer already.
    fn task(&self, pinned: Option<&Files>, keep: bool) -> Option<SurveyTask> {
        self.examined.is_none().then(|| SurveyTask {
            inputs: self
                .inputs
                .locations
                .iter()
                .map(Location::to_string)
                .collect(),
            filter: self.inputs.filter.clone(),
            layout: self.layout,
            table: self.inputs.table.clone(),
            pinned: pinned.cloned(),
            keep,
        })
    }
}

impl Client {
    /// Completes the survey that `listing` began, on a worker if need be.
    pub(super) async fn survey(
        &self,
        mut listing: Listing,
        pinning: Pinning<'_>,
        fleet: &Fleet,
        ledger: &mut Ledger,
    ) -> Result<Survey> {
        let Pinning {
            output,
            pinned,
            keep,
            is_busy,
        } = pinning;
        let task = match pinned {
            _ if is_busy => None,
            // These were few until now, or the job is of an earlier version and they may not fit in
            // a task.
            Some(Files::Inline(_)) => None,
            Some(Files::Stored(_)) | None => listing.task(pinned, keep),
        };
        if let Some(task) = task
            && let Some(survey) = self
                .delegate(&mut listing, task, output, fleet, ledger)
                .await?
        {
            return Ok(survey);
        }
        let examined = listing.examine_here().await?;
        Ok(examined.pin(output, pinned, keep).await?)
    }

    /// The folder and the files of `listing`, in a form that workers can read although nothing is
    /// written: the list that the job at `output` has `pinned` if it is still true, and otherwise
    /// inline.
    pub(super) async fn files_to_scan(
        &self,
        mut listing: Listing,
        output: &Store,
        pinned: Option<&Files>,
        fleet: &Fleet,
        ledger: &mut Ledger,
    ) -> Result<(String, Files)> {
        if let Some(Files::Stored(list)) = pinned
            && let Some(task) = listing.task(pinned, false)
            && output.head(&list.name).await?.is_some()
            && let Some(survey) = self
                .delegate(&mut listing, task, output, fleet, ledger)
                .await?
            && survey.difference.is_none()
        {
            return Ok((survey.folder, survey.files));
        }
        let roster = listing.examine_here().await?.roster;
        Ok((roster.folder, Files::Inline(roster.files)))
    }

    /// Tells the user which files are not sorted.
    pub(super) fn announce_skipped(&self, survey: &Survey) {
        let folder = &survey.folder;
        const REASON: &str = "not sorted, because a name in its path starts with _ or .";
        let named = &survey.skipped.names[..survey.skipped.names.len().min(MOST_NOTICES)];
        for path in named {
            self.notice(format!("{REASON}: {folder}{path}"));
        }
        if let more @ 1.. = survey.skipped.count - named.len() as u64 {
            self.notice(format!("{REASON}: {more} more files in {folder}"));
        }
    }

    /// The survey that a worker makes, or nothing if it is left to the driver.
    ///
    /// There is no job yet to keep that worker's record in, so its reply is the only sign of it. If
    /// that is late, the driver starts to list as well, and the first to finish wins.
    async fn delegate(
        &self,
        listing: &mut Listing,
        task: SurveyTask,
        output: &Store,
        fleet: &Fleet,
        ledger: &mut Ledger,
    ) -> Result<Option<Survey>> {
        let here = async {
            sleep(self.settings.patience.min(HEAD_START)).await;
            self.notice(
                "no worker has listed the input yet, so it is listed from here too".to_owned(),
            );
            listing.examine_all().await
        };
        let survey = tokio::select! {
            biased;
            survey = self.send_surveyor(listing, task, output, fleet, ledger) => survey,
            examined = here => {
                listing.examined = Some(examined?);
                Ok(None)
            }
        };
        if !matches!(survey, Ok(Some(_))) {
            ledger.end_run();
        }
        match survey {
            Err(error) if matches!(error.kind(), ErrorKind::Outage | ErrorKind::Worker) => {
                self.notice(format!(
                    "no worker could list the input, so it is listed from here: {error}"
                ));
                Ok(None)
            }
            other => other,
        }
    }

    /// Nothing if the files are too many for a worker.
    async fn send_surveyor(
        &self,
        listing: &Listing,
        task: SurveyTask,
        output: &Store,
        fleet: &Fleet,
        ledger: &mut Ledger,
    ) -> Result<Option<Survey>> {
        let (mut workflow, steps) = (Surveying::new(task), Surveying::steps());
        let run = Run {
            waivers: listing.waivers,
            ..self.new_run(fleet, output, Form::default(), &steps, &mut workflow)
        };
        self.run_once(fleet, run, ledger).await?;
        let survey = workflow.survey()?;
        if survey.is_none() {
            self.notice("the input has more files than a worker has memory to list, so they are listed from here".to_owned());
        }
        Ok(survey)
    }
}

/// The input of a job that is resumed, for a worker to compare with the files that the job has pinned.
pub(super) struct Comparison(Listing);

impl Comparison {
    pub fn new(stores: &Stores, request: &SortRequest) -> Self {
        Self(Listing {
            stores: stores.clone(),
            inputs: request.inputs.clone(),
            layout: request.layout,
            waivers: request.spec.waivers(),
            examined: None,
        })
    }

    /// The work of comparing with `pinned`. It also restores a stored list that has been lost.
    pub fn workflow(&self, pinned: &Files) -> Surveying {
        let task = self.0.task(Some(pinned), true);
        Surveying::new(task.expect("nothing has been examined"))
    }

    /// Fails unless that work, which is `done`, has found the input of the job in `output` as `pinned`.
    pub async fn judge(&self, done: Surveying, output: &Store, pinned: &Files) -> Result<()> {
        let survey = match done.survey()? {
            Some(survey) => survey,
            None => (self.0.examine_all().await?.pin(output, Some(pinned), true)).await?,
        };
        let Some(difference) = survey.difference else {
            return Ok(());
        };
        let url = output.url("");
        let facts = format!("the input is not as the job at {url} found it: {difference}");
        Err(ErrorKind::Input.error(facts).with_remedy(Remedy::Restart))
    }
}

/// The one step of a survey by a worker.
pub(super) struct Surveying {
    task: SurveyTask,
    finding: Option<Finding>,
}

impl Surveying {
    fn new(task: SurveyTask) -> Self {
        let finding = None;
        Self { task, finding }
    }

    pub fn steps() -> [Step; 1] {
        [Step::new(Kind::List, 1, 1)]
    }

    /// What the worker has found, or nothing if the files were too many for it.
    fn survey(self) -> Result<Option<Survey>> {
        match self.finding {
            Some(Finding::Sound(survey)) => Ok(Some(*survey)),
            Some(Finding::Refused(refusal)) => Err(refusal.into()),
            Some(Finding::TooMany) => Ok(None),
            None => {
                Err(ErrorKind::Worker
                    .error("the worker that listed the input did not report on it"))
            }
        }
    }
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

/// The files of the result in `store`, out of `all` that it holds, if they exist and have their
/// sizes.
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
            Refusal::RecordSize { found, .. } | Refusal::ShownRecordSize { found, .. } => {
                error.with_remedy(Remedy::RecordSize(found))
            }
            Refusal::Foreign { foreign, .. } => {
                let remedies = [
                    foreign.likely_record_size.map(Remedy::RecordSize),
                    foreign.may_be_table.then_some(Remedy::Table),
                    Some(Remedy::FixedFormat),
                ];
                remedies
                    .into_iter()
                    .flatten()
                    .fold(error, Error::with_remedy)
            }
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
