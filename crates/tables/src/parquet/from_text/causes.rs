//! The rows that made columns text, so that a user can find and correct them.

use serde::{Deserialize, Serialize};

use super::shape::{Breadth, Fields, position};
use crate::text::fault::excerpt;
use crate::transform::Written;
use crate::types::{Type, Types, lookalike};

/// The most columns that have a cause. Every task of the last pass carries them.
const MAX_CAUSES: usize = 100;

/// Why some of the top-level columns of some rows are text.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::parquet) struct Causes {
    /// Where the first of the rows is.
    start: String,
    columns: Vec<(String, Cause)>,
    /// How many of the last `columns` have not been [located](Self::locate).
    #[serde(skip)]
    unlocated: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Cause {
    /// The value, and where it is.
    what: String,
    /// Whether the column came near to another type. Nobody asks why a column of words is text.
    is_notable: bool,
    /// Whether the value is a field that would be text in any column.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_word: bool,
}

impl Causes {
    /// Notes that the `written` value made the column `name` text, or JSON, from what it `was`. It `is_field` unless it is JSON.
    #[cold]
    pub(super) fn note(&mut self, name: &str, written: &[u8], was: Breadth, is_field: bool) {
        self.columns.retain(|(column, _)| column != name);
        let is_notable = was != Breadth::Unknown
            || Types::OF_KEY.fitting(written).has(Type::Numeral)
            || lookalike::is_figure(written.trim_ascii());
        if self.columns.len() < MAX_CAUSES || is_notable && self.columns.len() < 2 * MAX_CAUSES {
            let what = excerpt(written);
            let field = Written::Field(written);
            let is_word = is_field && !field.is_vacant() && field.types().best() == Type::Text;
            (self.columns).push((
                name.to_owned(),
                Cause {
                    what,
                    is_notable,
                    is_word,
                },
            ));
            self.unlocated += 1;
        }
    }

    /// Notes that the column `name` is text because it has `word` and another spelling of null.
    #[cold]
    pub(super) fn note_nulls(&mut self, name: &str, word: &str) {
        self.note(name, word.as_bytes(), Breadth::Narrow, false);
        if let Some((_, cause)) = self.columns.last_mut().filter(|it| it.0 == name) {
            cause.what += " beside another spelling of null";
        }
    }

    /// Gives the causes in the last row their `place`, which is only worked out if there are any.
    #[inline]
    pub(super) fn locate(&mut self, place: impl FnOnce() -> String) {
        if self.unlocated == 0 && !self.start.is_empty() {
            return;
        }
        let place = place();
        let unlocated = std::mem::take(&mut self.unlocated);
        for (_, cause) in self.columns.iter_mut().rev().take(unlocated) {
            cause.what = format!("{} in {place}", cause.what);
        }
        if self.start.is_empty() {
            self.start = place;
        }
    }

    /// Merges `more` fields, which have the `later` causes, into the `fields` that have these. Only
    /// notable causes are kept.
    pub fn merge(&mut self, fields: &mut Fields, more: Fields, later: Self) {
        let breadths = |fields: &Fields| -> Vec<(String, Breadth)> {
            let columns = fields.0.iter();
            columns
                .map(|(name, shape)| (name.clone(), shape.breadth()))
                .collect()
        };
        let (before, theirs) = (breadths(fields), breadths(&more));
        fields.merge(more);
        self.columns.retain(|(_, cause)| cause.is_notable);
        for (index, (name, shape)) in fields.0.iter().enumerate() {
            let was = before.get(index).map_or(Breadth::Unknown, |(_, was)| *was);
            if shape.breadth() <= was.max(Breadth::Narrow) {
                continue;
            }
            let is_theirs = position(&theirs, name.as_bytes(), index)
                .is_some_and(|at| theirs[at].1 == shape.breadth());
            let cause = match later.of(name).filter(|_| is_theirs) {
                Some(cause) => cause.clone(),
                None => Cause {
                    what: format!(
                        "the rows from {} on, which differ from those before",
                        later.start
                    ),
                    is_notable: false,
                    is_word: false,
                },
            };
            self.columns.retain(|(column, _)| column != name);
            if (cause.is_notable || was != Breadth::Unknown) && self.columns.len() < MAX_CAUSES {
                let is_notable = true;
                (self.columns).push((
                    name.clone(),
                    Cause {
                        is_notable,
                        ..cause
                    },
                ));
            }
        }
    }

    /// What made the column `name` text, if it came near to another type.
    pub fn notable(&self, name: &str) -> Option<String> {
        let cause = self.of(name).filter(|cause| cause.is_notable)?;
        Some(cause.what.clone())
    }

    fn of(&self, name: &str) -> Option<&Cause> {
        let (_, cause) = self.columns.iter().find(|(column, _)| column == name)?;
        Some(cause)
    }
}
