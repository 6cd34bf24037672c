//! Columns whose values stand in the names of folders, as in `dt=2026-12-21/`.

use serde::{Deserialize, Serialize};

use super::{Profile, Table, is_same_name};

/// A column that a file gets from a folder in its path, unless it has one of that name itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Whether its type among the table's was given by no user, but by the Parquet files beside its text.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_implied_type: bool,
    /// Its value in every file, if its folder is INPUT itself or lies above that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub constant: Option<String>,
}

impl FolderColumn {
    /// Whether `other` was asked to take its values from the same folders. Releases differ in how a
    /// profile describes those, and in whether `NULL` is a null.
    pub(super) fn reads_as(&self, other: &Self) -> bool {
        *self
            == Self {
                profile: self.profile.clone(),
                has_null_word: self.has_null_word,

                is_field: self.is_field,
                has_implied_type: self.has_implied_type,
                ..other.clone()
            }
    }
}

impl Table {
    /// Whether the given type of the column `name` is [implied](FolderColumn::has_implied_type).
    pub fn has_implied_type(&self, name: &str) -> bool {
        (self.folders.iter()).any(|it| it.has_implied_type && is_same_name(&it.name, name))
    }

    /// It with only the types that its user gave.
    #[must_use]
    pub fn as_asked(&self) -> Self {
        let mut table = self.clone();
        table.types.retain(|it| !self.has_implied_type(&it.name));
        table
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn column(name: &str, has_null_word: bool) -> FolderColumn {
        FolderColumn {
            name: name.to_owned(),
            profile: Profile::default(),
            is_literal: false,
            is_early: false,
            constant: None,

            is_field: false,
            has_implied_type: false,
            has_null_word,
        }
    }

    #[test]
    fn a_job_that_took_the_folder_null_for_a_word_is_still_the_same_sort() {
        assert!(column("shop", false).reads_as(&column("shop", true)));
        assert!(!column("shop", false).reads_as(&column("city", false)));
    }

    #[test]
    fn so_is_a_merge_that_implied_no_type() {
        let form = |types: &[&str], has_implied_type| {
            let mut table = Table::new(super::super::Format::Csv);
            table.types = Vec::from_iter(types.iter().map(|it| it.parse().unwrap()));
            table.folders.push(FolderColumn {
                has_implied_type,
                ..column("shop", false)
            });
            let (rows, table) = (crate::records::RowEstimate::default(), Box::new(table));
            crate::form::Form::Rows { rows, table }
        };
        assert_eq!(
            form(&[], false).difference(&form(&["shop=int64"], true)),
            None
        );
        assert!(
            form(&[], false)
                .difference(&form(&["shop=int64"], false))
                .is_some()
        );
    }
}
