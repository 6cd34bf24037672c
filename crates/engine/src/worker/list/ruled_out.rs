//! Deciding which of the files that `--where` rules out by their folders need not be read.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::input::{InputFile, Refusal, Roster};
use skysort_core::table::Request;
use skysort_tables::{Listing, Naming, OwnValues, Pruner};

use super::SurveyError;
use super::table::sample;
use crate::store::{READS_AT_ONCE, StoreError, Stores};
use crate::worker::pieces::Origin;

/// The files of an input that their folders rule out, by their paths, and where each may have values of its own.
#[derive(Default)]
pub(crate) struct RuledOut(HashMap<String, OwnValues>);

impl RuledOut {
    /// Those of `roster` under `request`.
    pub(super) async fn among(
        origin: &Origin,
        roster: &Roster,
        request: Option<&Request>,
    ) -> Result<Self, SurveyError> {
        let Some(request) = request.filter(|it| it.edits.condition.is_some()) else {
            return Ok(Self::default());
        };
        let listing_of = |are_empty: bool| {
            let files = roster
                .files
                .iter()
                .filter(|it| (it.bytes == 0) == are_empty);
            Listing::new(
                &origin.url(""),
                &Vec::from_iter(files),
                &roster.results,
                request,
            )
        };
        // Empty files refuse no input, but their folders may be all that a stretch has to go by.
        let listing = match roster.files.iter().all(|it| it.bytes == 0) {
            true => listing_of(true).unwrap_or_default(),
            false => listing_of(false).map_err(|error| Refusal::Table(error.to_string()))?,
        };
        let mut pruner = Pruner::before_sampling(&listing);
        let mut found = Vec::new();
        for file in &roster.files {
            if pruner.skips(&file.path) {
                found.push((file, pruner.columns_in_doubt(&file.path)));
            }
        }
        Ok(Self::look(origin, found, request).await?)
    }

    /// The files of `roster`, which are all ruled out by the folders that give these `columns`.
    pub async fn all(
        stores: &Stores,
        roster: &Roster,
        columns: impl Fn(&InputFile) -> Vec<String>,
        request: &Request,
    ) -> Result<Self, StoreError> {
        let origin = Origin::new(stores, &roster.folder)?;
        let files = roster.files.iter().map(|it| (it, columns(it)));
        Self::look(&origin, files.collect(), request).await
    }

    /// Reads the header or the footer of each of `files`, to see whether it has any of its columns in doubt.
    async fn look(
        origin: &Origin,
        files: Vec<(&InputFile, Vec<String>)>,
        request: &Request,
    ) -> Result<Self, StoreError> {
        let naming = &Naming::of_request(request);
        let looks = Vec::from_iter(
            files
                .iter()
                .map(|(file, columns)| look(origin, file, columns, naming)),
        );
        let looks = stream::iter(looks).buffer_unordered(READS_AT_ONCE / 2);
        looks.try_collect().await.map(Self)
    }

    /// Where `file` may have values of its own, if its folders rule it out.
    pub fn get(&self, file: &InputFile) -> Option<OwnValues> {
        self.0.get(&file.path).copied()
    }

    /// Whether `file` must be read.
    pub fn is_read(&self, file: &InputFile) -> bool {
        self.get(file) != Some(OwnValues::None)
    }

    /// Removes those of `files` that need not be read. A job has input, so one stays if it `keeps_one`.
    pub(super) fn prune(&self, files: &mut Vec<InputFile>, keeps_one: bool) {
        if self.0.is_empty() {
            return;
        }
        let filled = files.iter().filter(|it| it.bytes > 0);
        let smallest = filled.min_by_key(|it| it.bytes).cloned();
        files.retain(|it| self.is_read(it));
        if keeps_one
            && files.iter().all(|it| it.bytes == 0)
            && let Some(file) = smallest
        {
            *files = vec![file];
        }
    }
}

/// The path of `file`, and where it may have any of these `columns` itself.
async fn look(
    origin: &Origin,
    file: &InputFile,
    columns: &[String],
    naming: &Naming,
) -> Result<(String, OwnValues), StoreError> {
    let mut head_bytes = Naming::FIRST_BYTES;
    let mut found = (file.bytes == 0 || columns.is_empty()).then_some(OwnValues::None);
    loop {
        if let Some(found) = found {
            return Ok((file.path.clone(), found));
        }
        found = naming.look(&sample(origin, file, head_bytes).await?, columns);
        head_bytes *= 8;
    }
}
