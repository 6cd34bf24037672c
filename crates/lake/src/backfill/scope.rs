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
        partitions: Option<Partitions>,
    },
}

/// The fingerprints of some partitions' values, by that of their spec and its types.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Partitions(BTreeMap<String, BTreeSet<String>>);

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
            partitions,
        }
    }

    /// Whether `file` of `table` may have any of its rows, as far as that can be told without a condition.
    pub fn may_reach(&self, table: &TableMetadata, file: &Entry) -> bool {
        let Self::Erased {
            partitions: Some(Partitions(specs)),
            ..
        } = self
        else {
            return true;
        };
        let (spec, values) = fingerprints(table, file);
        // A rewrite may have moved the rows to any partition of another spec.
        (specs.iter()).any(|(own, known)| *own != spec || known.contains(&values))
    }
}

impl Partitions {
    /// Those of these `files` of `table`.
    pub fn of<'a>(table: &TableMetadata, files: impl Iterator<Item = &'a Entry>) -> Self {
        let mut specs = BTreeMap::<_, BTreeSet<_>>::new();
        for (spec, values) in files.map(|it| fingerprints(table, it)) {
            specs.entry(spec).or_default().insert(values);
        }
        Self(specs)
    }
}

/// Those of the partition of `file`: of its spec with the types that decide how values are written, and of its values.
fn fingerprints(table: &TableMetadata, file: &Entry) -> (String, String) {
    let spec = table.partition_spec_by_id(file.spec_id);
    let types = Vec::from_iter(spec.into_iter().flat_map(|it| it.fields()).map(|field| {
        let source = table.current_schema().field_by_id(field.source_id);
        source.map(|it| it.field_type.to_string())
    }));
    let levels = partitions::levels(table, file.spec_id, &file.values);
    let values = Vec::from_iter(levels.into_iter().map(|it| it.1));
    (
        fingerprint(json!([file.spec_id, types]).to_string().as_bytes()),
        fingerprint(json!(values).to_string().as_bytes()),
    )
}
