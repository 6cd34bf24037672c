//! Columns whose values stand in the names of folders, as in `dt=2026-12-21/`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Profile;
use crate::input::job_of;

/// A column that a file gets from a folder in its path, unless it has one of that name itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderColumn {
    /// Its name, spelt as in the files if they have it too.
    pub name: String,
    /// What its values in the whole input show of its type.
    pub profile: Profile,
    /// Whether JSON has its values as they are written: as fractions or booleans, not as strings.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_literal: bool,
    /// Whether it has a time before 1900, on which Spark's two calendars may differ.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_early: bool,
    /// Whether the value `NULL` is a null, as it is among numbers, times or booleans.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_null_word: bool,
    /// Whether a sampled file has it as a column of its own. Without a header, all then have.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_field: bool,
    /// Its value in every file, if its folder is INPUT itself or lies above that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub constant: Option<String>,
    /// Its value in the earlier results that had it as a [root folder](super::Schema::root_folders), by their jobs.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub of_results: BTreeMap<String, String>,
}

impl FolderColumn {
    /// The value that the file at `path` gets from a folder outside that path, if any.
    pub fn outside(&self, path: &str) -> Option<&String> {
        let of_result = job_of(path).and_then(|job| self.of_results.get(job));
        of_result.or(self.constant.as_ref())
    }
}
