//! Where a file stands in the run that one sort began, as its URL tells.

use skysort_core::names::JobId;
use skysort_core::table::{NULL_FOLDER, Splice};

const JOB_BYTES: usize = 12;

/// The job that began the run, and then the file's number in that job. A file that was spliced in has the place of the
/// first file that its splice replaced, and then its own number. Places compare as their files' rows do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(pub String);

impl Place {
    /// That of the file at `url`, if it is the part of a sort.
    pub fn of(url: &str) -> Option<Self> {
        let mut names = url.rsplit('/');
        let (job, number) = JobId::of_part(names.next()?)?;
        let splice = (names.next()?.strip_prefix(Splice::LEVEL))
            .and_then(|it| it.strip_prefix('='))
            .filter(|it| *it != NULL_FOLDER && it.is_char_boundary(JOB_BYTES));
        let start = splice.map_or(job.to_string(), str::to_owned);
        Some(Self(format!("{start}-{number:08}")))
    }

    /// The job that began its run.
    pub fn run(&self) -> &str {
        &self.0[..JOB_BYTES]
    }
}
