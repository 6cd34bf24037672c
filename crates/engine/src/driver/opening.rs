//! Finding the job that a `sort` command means: the one that is there, or a new one.

use skysort_core::ENGINE_VERSION;
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::input::Input;
use skysort_core::names::Generation;
use skysort_core::planner::{self, Forecast, Problem};
use skysort_core::platform::Platform;
use skysort_core::records::Layout;

use super::ending::Ending;
use super::input::Listing;
use super::output::{Claim, Output, is_harmless, not_empty};
use super::{Access, Client, Fleet, SortRequest, check_disk};
use crate::error::{ErrorKind, Remedy, Result};

/// A quota below this slows large jobs enough to mention.
const AMPLE_QUOTA: u32 = 2000;

/// All that is found out before anything is written.
pub(super) struct Situation {
    pub access: Access,
    pub fleet: Fleet,
    pub output: Output,
    listing: Listing,
    /// The job that this command would take up, or if there is none, the one that it would start.
    pub claim: Claim,
    pub fresh: bool,
    /// The job that a fresh one would follow.
    before: Option<Claim>,
}

impl Client {
    pub(super) async fn look(&self, request: &SortRequest) -> Result<Situation> {
        let SortRequest { input, layout, .. } = request;
        if input.contains(&request.output) {
            return Err(ErrorKind::Usage.error(format!(
                "OUTPUT {} is inside INPUT {input}, where it would become input",
                request.output
            )));
        }
        let access = self.access(&request.output, Some(input)).await?;
        let output = Output {
            store: access.stores.open(&request.output),
        };
        let latest = async {
            // In this order, the files of a job that another driver starts meanwhile are not taken for a stranger's.
            let stray = output.store.find(|file| !is_harmless(file)).await?;
            match (stray, output.latest().await?) {
                (Some(file), None) => Err(not_empty(&output, &file)),
                (_, latest) => Ok(latest),
            }
        };
        let (listing, latest, fleet) = tokio::join!(
            Listing::read(&access.stores, input, layout),
            latest,
            self.fleet(&access)
        );
        let (listing, latest, fleet) = (listing?, latest?, fleet?);
        for path in &listing.skipped {
            self.notice(format!(
                "not sorted, because a name in its path starts with _ or .: {}",
                listing.store.url(path)
            ));
        }
        let committed = |claim: &Claim| matches!(claim.outcome, Some(Outcome::Committed { .. }));
        match latest {
            Some(claim) if !request.restart || committed(&claim) => {
                check_same(&output, &claim, layout, &listing)?;
                Ok(Situation {
                    access,
                    fleet,
                    output,
                    listing,
                    claim,
                    fresh: false,
                    before: None,
                })
            }
            before => {
                let generation =
                    Generation(before.as_ref().map_or(1, |before| before.generation.0 + 1));
                let claim = Claim {
                    generation,
                    job: self.design(request, &listing, &fleet.platform)?,
                    outcome: None,
                };
                Ok(Situation {
                    access,
                    fleet,
                    output,
                    listing,
                    claim,
                    fresh: true,
                    before,
                })
            }
        }
    }

    fn design(&self, request: &SortRequest, listing: &Listing, platform: &Platform) -> Result<Job> {
        let SortRequest {
            layout,
            passes,
            file_bytes,
            ..
        } = *request;
        let workers = self.settings.workers;
        let problem = Problem {
            workers,
            passes,
            file_bytes,
            ..Problem::new(layout, &Input::new(&listing.files))
        };
        let plan = planner::plan(&problem, platform)?;
        let quota = platform.concurrency;
        if platform.billed_memory_bytes > 0
            && plan.workers == quota
            && quota < workers.unwrap_or(AMPLE_QUOTA)
        {
            self.notice(format!(
                "Lambda's concurrency quota allows only {quota} workers at once; a higher quota would be faster"
            ));
        }
        let job = Job {
            scratch: Default::default(),
            id: self.new_job_id(),
            engine: ENGINE_VERSION.to_owned(),
            started_at: self.unix_time(),
            input: listing.store.url(""),
            files: listing.files.clone(),
            skipped: listing.skipped.clone(),
            layout,
            plan,
        };
        let dollars = forecast(&job, platform).usage.dollars();
        match request
            .max_dollars
            .filter(|max_dollars| request.output.is_s3() && dollars > *max_dollars)
        {
            Some(max) => Err(ErrorKind::CostLimit.error(format!(
                "the job would cost about ${dollars:.4}, and its limit is ${max}, so nothing was started"
            )).with_remedy(Remedy::CostLimit(dollars * 1.25))),
            None => Ok(job),
        }
    }

    /// Stores the record of a fresh job, after ending the one before. Another driver may get there first.
    pub(super) async fn begin(
        &self,
        mut situation: Situation,
        request: &SortRequest,
    ) -> Result<Situation> {
        let Situation {
            output,
            listing,
            claim,
            fresh,
            before,
            ..
        } = &mut situation;
        if !*fresh {
            return Ok(situation);
        }
        let mut committed = None;
        if let Some(before) = before {
            match output
                .end(before.generation, &before.job, Outcome::Cancelled)
                .await?
            {
                Ending::Committed(_) => committed = Some(output.claim_of(before.generation).await?),
                ending => drop(output.clean(&before.job, &ending).await?),
            }
        }
        let offered = claim.job.id;
        match committed {
            Some(committed) => *claim = committed,
            None => {
                // What one pass reads is deleted only once the next has written it all.
                check_disk(
                    &request.output,
                    claim.job.bytes() * claim.job.plan.passes().min(2) as u64,
                )?;
                claim.job = output.claim(claim.generation, claim.job.clone()).await?;
            }
        }
        *fresh = claim.job.id == offered;
        if !*fresh {
            claim.outcome = output.outcome(claim.generation).await?;
        }
        check_same(output, claim, &request.layout, listing)?;
        Ok(situation)
    }
}

pub(super) fn forecast(job: &Job, platform: &Platform) -> Forecast {
    Forecast::new(
        &Problem::new(job.layout, &Input::new(&job.files)),
        platform,
        &job.plan,
    )
}

fn check_same(output: &Output, claim: &Claim, layout: &Layout, listing: &Listing) -> Result<()> {
    let Some(difference) = claim
        .job
        .difference(layout, &listing.store.url(""), &listing.files)
    else {
        return Ok(());
    };
    let facts = format!("{} holds a different job: {difference}", output.url());
    Err(match claim.outcome {
        Some(Outcome::Committed { .. }) => ErrorKind::Output
            .error(format!("{facts}; it has committed and is never replaced"))
            .with_remedy(Remedy::OtherOutput),
        _ => ErrorKind::Output
            .error(facts)
            .with_remedy(Remedy::OtherOutput)
            .with_remedy(Remedy::Restart),
    })
}
