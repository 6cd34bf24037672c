//! What a sample left open about the quotes and the header of delimited text.

use serde::{Deserialize, Serialize};

/// The readings of a dialect that a sample only suggested. A row that speaks against one fails the job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Doubts {
    /// Whether the user has said where the header is, so that nothing casts doubt on it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_header_told: bool,
    /// Whether fields are taken to have no quoting only because the sample showed none.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub no_quoting: bool,
    /// Whether they are taken to have quoting, though the sample could also be read without.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub quoting: bool,
    /// The same, if all the sample's text was in quotes. Then needless ones cast no doubt.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub quoting_of_all_text: bool,
    /// Whether only an empty string showed that `quoting`. Its writers leave a comma bare.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub quoting_of_empty_text: bool,
    /// Whether the sample had a `#` outside quotes, so that its writer needs none for that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub bare_hash: bool,
    /// Whether one started a line. Spark quotes only those.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub bare_leading_hash: bool,
    /// Whether a backslash between quotes is taken for itself, though the sample did not show that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub no_escapes: bool,
    /// Whether files are taken to have no header, and no column had only numbers or timestamps.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub only_text: bool,
    /// If files are taken to have no header, the columns, from 0, that had only numbers or
    /// timestamps. Words in those, at the start of a file, look like a header.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub typed_columns: Vec<usize>,
}

impl Doubts {
    /// Whether fields are taken to have quoting, but might have none.
    pub fn assume_quotes(&self) -> bool {
        self.quoting || self.quoting_of_all_text
    }

    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
