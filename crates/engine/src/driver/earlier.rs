//! Refusing to work on a job that another release began.
//!
//! A cell's bytes, a manifest's and the rules for reading rows all change between releases, and this one
//! has only its own. So it reads such a job's result and clears its leftovers, but does not resume it,
//! mend it, or compare it with an input.

use std::fmt::Display;

use skysort_core::ENGINE_VERSION;
use skysort_core::formats::Protocol;
use skysort_core::formats::job::Job;
use skysort_core::formats::manifest::Manifest;
use skysort_core::lifecycle::{Command, State};

use super::output::{Output, StoredJob};
use crate::error::{Error, ErrorKind, Remedy, Result};

impl StoredJob {
    /// The release that began the job, if that is not this one. The lifecycle refuses a later protocol itself.
    pub fn earlier_release(&self) -> Option<&str> {
        let is_earlier = |job: &&Job| !job.is_runnable() && job.protocol <= Protocol::CURRENT;
        Some(&self.record.as_ref().ok().filter(is_earlier)?.engine)
    }
}

impl Output {
    /// Fails if `stored` is an earlier release's job, unless a `restart` is going to replace it.
    pub async fn refuse_earlier(&self, stored: &StoredJob, restart: bool) -> Result<()> {
        let Some(release) = stored.earlier_release() else {
            return Ok(());
        };
        let (output, url) = (self.of(stored), self.url());
        let status = Command::Status { is_led: false };
        let (state, _) = Box::pin(output.run(stored, status)).await?;
        let error = match state {
            State::Committed => ErrorKind::Output
                .error(format!(
                    "{url} holds a finished result of skysort {release}, which stays as it is and can be read. \
                     Only that version can tell whether it is the result of this sort; this is {ENGINE_VERSION}"
                ))
                .with_remedy(Remedy::OtherOutput),
            _ if stored.is_committed() => {
                let cause = "its manifest or one of its files is missing or damaged";
                ErrorKind::Output.error(output.left_to(release, cause)).with_remedy(Remedy::OtherOutput)
            }
            State::Publishing => output.too_late(stored).await?,
            _ if restart => return Ok(()),
            State::Cancelled | State::Failed => ErrorKind::Output
                .error(format!(
                    "the job at {url} was started by skysort {release}, and has ended with no result"
                ))
                .with_remedy(Remedy::Restart),
            State::Running | State::Abandoned => unresumable(release),
        };
        Err(error)
    }

    /// The words for a committed job that only its own `release` can make whole, because of `cause`.
    pub fn left_to(&self, release: &str, cause: impl Display) -> String {
        self.committed_but(format!(
            "{cause}; the same sort finishes it, but only with skysort {release}, which began the job"
        ))
    }

    /// Fails if the result with this `manifest` was sorted by another release's rules for reading an input.
    /// Its `job` tells that, unless the records have been deleted.
    pub fn refuse_earlier_input(&self, manifest: &Manifest, job: Option<&Job>) -> Result<()> {
        let release = match job {
            Some(job) if !job.is_runnable() => &job.engine,
            None if manifest.is_earlier_table() => "0.9.1 or earlier",
            _ => return Ok(()),
        };
        Err(ErrorKind::Output.error(format!(
            "{} was sorted by skysort {release}, and only that version can compare it with its input; this is \
             {ENGINE_VERSION}. Use that version, or leave out --input to check the result against its manifest",
            self.url()
        )))
    }
}

/// The error of an unfinished job that `release` began.
pub(super) fn unresumable(release: &str) -> Error {
    ErrorKind::Output
        .error(format!(
            "the job was started by skysort {release}, and only that version can resume it; this is {ENGINE_VERSION}"
        ))
        .with_remedy(Remedy::Restart)
}
