//! What the user asks to have done to each row between reading and sorting.

use std::fmt::{self, Display};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::is_same_name;

/// Which rows and columns are kept, and which values are null. A job pins it, and `verify` repeats it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Edits {
    /// The columns that are kept, in order, unless all are.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub select: Vec<String>,
    /// The columns that are left out.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub drop: Vec<String>,
    /// What a row must satisfy to be kept, in SQL.
    #[serde(rename = "where", skip_serializing_if = "Option::is_none")]
    pub condition: Option<String>,
    /// The words that are null in every column of text.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub nulls: Vec<String>,
    /// Whether bad rows are set aside. How many may be is for each command to say.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub sets_aside: bool,
    /// Whether a compressed file that is cut short gives the rows before the cut.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allows_cut_files: bool,
    /// Whether names of JSON that differ only in case are one column, unless a record has both.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub joins_spellings: bool,
}

impl Edits {
    /// Whether every row is kept as it is.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether anything may be set aside.
    pub fn may_reject(&self) -> bool {
        self.sets_aside || self.allows_cut_files
    }

    /// Whether some columns may be left out.
    pub fn projects(&self) -> bool {
        !self.select.is_empty() || !self.drop.is_empty()
    }

    /// Whether the top-level column `name` is kept.
    pub fn keeps(&self, name: &str) -> bool {
        let is_it = |other: &String| is_same_name(other, name);
        (self.select.is_empty() || self.select.iter().any(is_it)) && !self.drop.iter().any(is_it)
    }

    /// Whether the user has said that `text` is a null.
    #[inline]
    pub fn is_null(&self, text: &[u8]) -> bool {
        self.nulls.iter().any(|word| word.as_bytes() == text)
    }
}

/// How many rows may be set aside, written as `100`, `0.5%` or `0.005`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BadRowLimit {
    /// So many.
    Count(u64),
    /// So many in a hundred of all the rows that are read.
    Percent(f64),
    /// Neither more than the first nor more in a hundred than the second, as two commands of a job may ask.
    Both(u64, f64),
}

impl BadRowLimit {
    /// What stands between the two limits of [`Both`](Self::Both).
    const AND: &str = " and ";

    /// The limit that allows only what this and the `other` both do.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Count(a), Self::Count(b)) => Self::Count(a.min(b)),
            (Self::Percent(a), Self::Percent(b)) => Self::Percent(a.min(b)),
            _ => {
                let [a, b] = [self, other].map(|limit| match limit {
                    Self::Count(count) => (count, f64::INFINITY),
                    Self::Percent(percent) => (u64::MAX, percent),
                    Self::Both(count, percent) => (count, percent),
                });
                Self::Both(a.0.min(b.0), a.1.min(b.1))
            }
        }
    }

    /// Whether it allows so many `bad` rows among `all`.
    pub fn allows(self, bad: u64, all: u64) -> bool {
        match self {
            Self::Count(most) => bad <= most,
            Self::Both(count, percent) => bad <= count && Self::Percent(percent).allows(bad, all),
            // The margin covers the rounding of a share such as 0.29.
            Self::Percent(most) => {
                bad as f64 * 100.0 <= most * all as f64 * (1.0 + 4.0 * f64::EPSILON)
            }
        }
    }
}

impl FromStr for BadRowLimit {
    type Err = String;

    fn from_str(written: &str) -> Result<Self, String> {
        if let Some((first, second)) = written.split_once(Self::AND) {
            return Ok(first.parse::<Self>()?.and(second.parse()?));
        }
        if let Ok(count) = written.parse() {
            return Ok(Self::Count(count));
        }
        // `1.0` could be one row or all of them.
        let is_share = |it: &f64| *it < 1.0;
        let percent = match written.strip_suffix('%') {
            Some(percent) => percent.trim().parse().ok(),
            None => (written.parse().ok().filter(is_share))
                .and_then(|it| format!("{it}e2").parse().ok()),
        };
        let percent = percent.filter(|it| (0.0..=100.0).contains(it));
        (percent.map(Self::Percent)).ok_or_else(|| {
            "give a number of rows, such as 100, or a share up to 100%, such as 0.1%".to_owned()
        })
    }
}

impl Display for BadRowLimit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Both(count, percent) => write!(f, "{count}{}{percent}%", Self::AND),
            Self::Count(count) => count.fmt(f),
            Self::Percent(percent) => write!(f, "{percent}%"),
        }
    }
}
