//! Where the rows of a replacement may lie: by its condition, or once `expire` has erased that, by partitions' fingerprints.

use std::collections::{BTreeMap, BTreeSet};

use iceberg::spec::TableMetadata;
use serde::{Deserialize, Serialize};
use serde_json::json;
use skysort_engine::taken::fingerprint;

use crate::manifest::Entry;
use crate::runs::partitions;

#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Scope {
    Condition(String),
    Erased {
        /// That of the condition.
        fingerprint: String,
        /// Those that the rows lay in, unless that could not be told.
        places: Option<Partitions>,
    },
}

/// The fingerprints of a partition's values, each by that of its source column, that one's type, and its transform.
type Place = BTreeMap<String, String>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Partitions(BTreeSet<Place>);

impl Scope {
    pub fn condition(&self) -> Option<&str> {
        match self {
            Self::Condition(condition) => Some(condition),
            Self::Erased { .. } => None,
        }
    }

    /// Whether it was made from this very `condition`.
    pub fn is_of(&self, condition: &str) -> bool {
        match self {
            Self::Condition(own) => own == condition,
            Self::Erased {
                fingerprint: own, ..
            } => *own == fingerprint(condition.as_bytes()),
        }
    }

    /// What is left of `condition`, whose rows lie in these `partitions`.
    pub fn erased(condition: &str, partitions: Option<Partitions>) -> Self {
        Self::Erased {
            fingerprint: fingerprint(condition.as_bytes()),
            places: partitions,
        }
    }

    /// Whether `file` of `table` may have any of its rows, as far as that can be told without a condition.
    pub fn may_reach(&self, table: &TableMetadata, file: &Entry) -> bool {
        let Self::Erased {
            places: Some(Partitions(places)),
            ..
        } = self
        else {
            return true;
        };
        let own = place_of(table, file);
        // A rewrite may have moved the rows to another spec, but each has kept its value of any field that both have.
        let agrees = |(field, value)| own.get(field).is_none_or(|it| it == value);
        places.iter().any(|it| it.iter().all(agrees))
    }
}

impl Partitions {
    /// Those of these `files` of `table`.
    pub fn of<'a>(table: &TableMetadata, files: impl Iterator<Item = &'a Entry>) -> Self {
        Self(files.map(|it| place_of(table, it)).collect())
    }
}

/// That of `file`, without the values that cannot be told.
fn place_of(table: &TableMetadata, file: &Entry) -> Place {
    let spec = table.partition_spec_by_id(file.spec_id);
    let fields = spec.into_iter().flat_map(|it| it.fields());
    let known = fields.zip(file.values.iter()).filter_map(|(field, value)| {
        let source = table.current_schema().field_by_id(field.source_id)?;
        let text = match value {
            Some(value) => Some(partitions::written(field.transform, source, value)?),
            None if file.has_unknown_value => return None,
            None => None,
        };
        let field = json!([source.id, source.field_type, field.transform]);
        let [field, value] = [field, json!(text)].map(|it| fingerprint(it.to_string().as_bytes()));
        Some((field, value))
    });
    known.collect()
}
