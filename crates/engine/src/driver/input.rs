//! Finding the input, and refusing it before any worker sorts.
//!
//! The driver looks at the first page of a folder. If there is no more, or the folder is local, it
//! does the whole [survey](crate::worker::list) itself. Otherwise workers do, so that the
//! driver's traffic does not grow with the number of files.

mod comparison;
mod new_files;
mod surveying;

use std::time::Duration;

pub(super) use comparison::Comparison;
use skysort_core::form::Form;
use skysort_core::formats::manifest::Manifest;
use skysort_core::input::{Files, InputFile, Refusal, Survey, SurveyTask, Waivers, listed_parts};
use skysort_core::names::RECORDS;
use skysort_core::records::Layout;
pub(super) use surveying::Surveying;
use tokio::time::timeout;

use super::ledger::Ledger;
use super::run::Run;
use super::{Client, Fleet, SortRequest};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::{Location, Store, Stores};
use crate::worker::list::{Capacity, Examined, Inputs, Inquiry, SurveyError};

/// How long workers list alone without a finding: four times what the largest stretch takes.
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

    /// That of the input of `request`, which is left to workers.
    fn unread(stores: &Stores, request: &SortRequest) -> Self {
        Self {
            stores: stores.clone(),
            inputs: request.inputs.clone(),
            layout: request.layout,
            waivers: request.spec.waivers(),
            examined: None,
        }
    }

    /// Whether the files are too many for the driver to have examined them.
    pub fn is_long(&self) -> bool {
        self.examined.is_none()
    }

    /// Does all the tasks of the survey that begins with `task`, over the driver's own link.
    async fn inquire_here(&self, task: SurveyTask, output: &Store) -> Result<Inquiry> {
        let mut inquiry = Inquiry::new(task);
        let capacity = Capacity::OVER_SLOW_LINK;
        (inquiry.work_through(&self.stores, output, &self.inputs, self.waivers, capacity)).await?;
        Ok(inquiry)
    }

    async fn conclude(&self, inquiry: Inquiry) -> Result<Survey> {
        Ok(Box::pin(inquiry.conclude(&self.stores, self.waivers)).await?)
    }

    /// The first task of a survey.
    fn task(&self, pinned: Option<&Files>, keep: bool) -> SurveyTask {
        SurveyTask {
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
            stretch: None,
            sieve: None,
        }
    }
}

impl Client {
    /// Completes the survey that `listing` began, on workers if need be.
    pub(super) async fn survey(
        &self,
        listing: Listing,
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
        if let Some(examined) = listing.examined {
            return Ok(examined.pin(output, pinned, keep).await?);
        }
        let task = listing.task(pinned, keep);
        let inquiry = match is_busy {
            true => listing.inquire_here(task, output).await?,
            false => self.delegate(&listing, task, output, fleet, ledger).await?,
        };
        listing.conclude(inquiry).await
    }

    /// The folder and the files of `listing`, in a form that workers can read although nothing is
    /// written: the list that the job at `output` has `pinned` if it is still true, and otherwise
    /// inline.
    pub(super) async fn files_to_scan(
        &self,
        listing: Listing,
        output: &Store,
        pinned: Option<&Files>,
        fleet: &Fleet,
        ledger: &mut Ledger,
    ) -> Result<(String, Files)> {
        let lists = pinned.map_or(&[][..], Files::lists);
        if listing.is_long() && !lists.is_empty() {
            let stored = output.objects(RECORDS).await?;
            if lists
                .iter()
                .all(|list| stored.iter().any(|it| it.path == list.name))
            {
                let task = listing.task(pinned, false);
                let inquiry = self.delegate(&listing, task, output, fleet, ledger).await?;
                let survey = listing.conclude(inquiry).await?;
                if survey.difference.is_none() {
                    return Ok((survey.folder, survey.files));
                }
            }
        }
        let Listing {
            stores,
            inputs,
            layout,
            waivers,
            mut examined,
        } = listing;
        if examined.is_none() {
            examined = Examined::find(&stores, &inputs, &layout, waivers, Capacity::ANY).await?;
        }
        let roster = examined.expect("there is no limit to exceed").roster;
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

    /// The inquiry that workers make.
    ///
    /// There is no job yet to keep their records in, so their replies are the only sign of them. If
    /// those are late, the driver starts to list as well, and the first to finish wins.
    async fn delegate(
        &self,
        listing: &Listing,
        task: SurveyTask,
        output: &Store,
        fleet: &Fleet,
        ledger: &mut Ledger,
    ) -> Result<Inquiry> {
        let (mut workflow, steps) = (Surveying::new(task.clone()), Surveying::steps());
        let news = workflow.news.clone();
        let here = async {
            let head_start = self.settings.patience.min(HEAD_START);
            while timeout(head_start, news.notified()).await.is_ok() {}
            self.notice(
                "no worker has listed the input yet, so it is listed from here too".to_owned(),
            );
            listing.inquire_here(task.clone(), output).await
        };
        let run = Run {
            waivers: listing.waivers,
            ..self.new_run(fleet, output, Form::default(), &steps, &mut workflow)
        };
        let ran = tokio::select! {
            biased;
            ran = self.run_once(fleet, run, ledger) => ran,
            inquiry = here => {
                ledger.end_run();
                return inquiry;
            }
        };
        match ran {
            Ok(_) => Ok(workflow.inquiry),
            Err(error) if matches!(error.kind(), ErrorKind::Outage | ErrorKind::Worker) => {
                self.notice(format!(
                    "no worker could list the input, so it is listed from here: {error}"
                ));
                listing.inquire_here(task, output).await
            }
            Err(error) => Err(error),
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
            Refusal::Unfinished(folder) => error.with_remedy(Remedy::Finish(folder)),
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
            Refusal::TakenUnknown(_) => ErrorKind::Damaged.error(&refusal),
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
