//! Columns whose values stand in the names of folders, as in `dt=2026-12-21/`.

use serde::{Deserialize, Serialize};

use super::Profile;

/// A column that a file gets from a folder in its path, unless it has one of that name itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderColumn {
    /// Its name, spelt as in the files if they have it too.
    pub name: String,
    /// What its values in the whole input show of its type.
    pub profile: Profile,
}
