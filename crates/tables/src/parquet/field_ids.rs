//! Field ids, by which some readers find a column whatever it is called.

use std::collections::{HashMap, HashSet};

use parquet::schema::types::{Type, TypePtr};

use super::fault::Result;
use super::schema::repetition;
use super::union::{Pairing, rebuild_as};

/// The ids that some files give their fields.
#[derive(Default)]
pub(super) struct FieldIds {
    by_path: HashMap<Vec<String>, i32>,
    paths: HashMap<i32, Vec<String>>,
    /// Those that two fields have, or that share a field with another.
    untrue: HashSet<i32>,
}

impl FieldIds {
    /// Adds those of the file whose schema has this `root`.
    pub fn add(&mut self, root: &Type) {
        self.add_fields(root, None, &mut Vec::new());
    }

    fn add_fields(&mut self, group: &Type, parent: Option<&Type>, path: &mut Vec<String>) {
        let pairing = Pairing::of(group, parent);
        for (index, field) in group.get_fields().iter().enumerate() {
            path.push(match pairing {
                Pairing::ByName => field.name().to_owned(),
                Pairing::ByPosition => index.to_string(),
            });
            if let Some(id) = field_id(field) {
                let known = *self.by_path.entry(path.clone()).or_insert(id);
                if known != id {
                    self.untrue.extend([known, id]);
                }
                if self.paths.entry(id).or_insert_with(|| path.clone()) != path {
                    self.untrue.insert(id);
                }
            }
            if field.is_group() {
                self.add_fields(field, Some(group), path);
            }
            path.pop();
        }
    }

    /// `fields`, with only the ids that name the same field in all the files.
    pub fn keep_true(&self, fields: &[TypePtr]) -> Result<Vec<TypePtr>> {
        if self.untrue.is_empty() {
            return Ok(fields.to_vec());
        }
        let keep = |field: &TypePtr| {
            let inner = field.is_group().then(|| self.keep_true(field.get_fields()));
            let id = field_id(field).filter(|id| !self.untrue.contains(id));
            rebuild_as(
                field.name(),
                field,
                repetition(field),
                inner.transpose()?,
                id,
            )
        };
        fields.iter().map(keep).collect()
    }
}

pub(super) fn field_id(field: &Type) -> Option<i32> {
    let info = field.get_basic_info();
    info.has_id().then(|| info.id())
}
