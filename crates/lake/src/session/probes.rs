//! Finding out whether a row passes the condition by its own value, in the files that only a folder of INPUT's own path
//! rules out.
//!
//! What is wrong with such a file matters only once it is to be taken. So the files of a probe that fails are halved,
//! until one fails alone. That one stays new, and all the others are still read.

use std::collections::HashSet;

use skysort_core::input::InputFile;
use skysort_engine::spec::JobSpec;
use skysort_engine::{Error, ErrorKind, Result, SortOptions};

use super::Session;
use crate::batch::Batch;

/// Finding one file among a million takes 20.
const MOST_FAILURES: usize = 64;

/// What the probes of one command have shown.
#[derive(Default)]
pub struct Probes {
    /// Whether one has kept a row.
    pub has_found_rows: bool,
    /// The paths of the files that need no other.
    settled: HashSet<String>,
    /// The faults of those that have failed alone.
    pub unreadable: Vec<Error>,
    /// How many files the next may have, if it is to find such a one.
    most_files: Option<usize>,
    failures: Vec<Error>,
}

impl Probes {
    /// The files of the next one, if it takes another to judge these `doubted` ones.
    pub fn next(&self, mut doubted: Vec<InputFile>) -> Option<Vec<InputFile>> {
        doubted.retain(|it| !self.has_found_rows && !self.settled.contains(&it.path));
        doubted.truncate(self.most_files.unwrap_or(usize::MAX));
        (!doubted.is_empty()).then_some(doubted)
    }

    /// Notes how many records a probe of these `files` has `kept`.
    fn add(&mut self, files: &[InputFile], kept: Result<u64>) -> Result<()> {
        match kept {
            Ok(records) => self.has_found_rows |= records > 0,
            Err(error) if !is_of(files, &error) => return Err(error),
            Err(_) if self.failures.len() == MOST_FAILURES => return Err(self.failures[0].clone()),
            Err(error) => {
                self.failures.push(error.clone());
                self.most_files = Some(files.len() / 2).filter(|&it| it > 0);
                if self.most_files.is_some() {
                    return Ok(());
                }
                self.unreadable.push(error);
            }
        }
        self.settled.extend(files.iter().map(|it| it.path.clone()));
        Ok(())
    }
}

/// Whether `error` may be that some of these `files` cannot be read. Such a one names its file, unlike that of rows
/// which have passed and do not fit the table.
fn is_of(files: &[InputFile], error: &Error) -> bool {
    let is_named = |file: &InputFile| error.to_string().contains(&file.path);
    error.kind() == ErrorKind::Input
        && !error.is_resumable()
        && (files.len() > 1 || files.iter().all(is_named))
}

impl Session<'_> {
    /// Sorts a `probe`, and leaves what that wrote to be cleared away.
    pub async fn probe(
        &mut self,
        probe: &Batch,
        asked: &JobSpec,
        options: SortOptions,
    ) -> Result<()> {
        let sorted = self.run_job(probe, asked, options).await;
        // Nobody resumes it. One that cannot be marked is cleared away after a day.
        let mark = self.batches.mark_lost(probe, self.version.metadata.uuid());
        let marked = match &sorted {
            Err(error) if error.kind() == ErrorKind::Outage => Ok(()),
            _ => self.client.interruptible(mark).await,
        };
        let has_failed = sorted.is_err();
        (self.probes).add(&probe.roster.files, sorted.map(|it| it.records))?;
        if has_failed {
            match self
                .client
                .job(&self.batches.output(&probe.id)?)
                .status()
                .await
            {
                Ok(status) => self.changed.bill += status.bill,
                // Its sample was refused, so it has no job.
                Err(error) if error.kind() == ErrorKind::Output => {}
                Err(error) => return Err(error),
            }
        }
        marked
    }
}
