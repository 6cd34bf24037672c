//! Names for the result's columns that every engine can tell apart.
//!
//! Spark and DuckDB ignore case, so `Url` and `url` are one name to them.

use std::collections::HashSet;

use skysort_core::table::Key;

use super::shape::{Fields, Shape};

/// `names`, with the column's number added to one that is empty or was used before, in any case.
/// The `keys` keep theirs.
pub(super) fn distinct(names: &[String], keys: &[Key]) -> Vec<String> {
    let mut taken: HashSet<String> = names.iter().map(|name| name.to_lowercase()).collect();
    let mut unmet: HashSet<&String> = keys.iter().map(|key| &key.name).collect();
    let mut used: HashSet<String> = unmet.iter().map(|name| name.to_lowercase()).collect();
    used.insert(String::new());
    let renamed = names.iter().zip(1..).map(|(name, number)| {
        if unmet.remove(name) || used.insert(name.to_lowercase()) {
            return name.clone();
        }
        let stem = if name.is_empty() { "column" } else { name };
        let mut new = format!("{stem}_{number}");
        while !taken.insert(new.to_lowercase()) {
            new.push('_');
        }
        new
    });
    renamed.collect()
}

impl Fields {
    /// Keeps each object in which two names differ only in case as JSON. If columns do, returns
    /// the names that all the columns must have in the result.
    pub fn settle_twins(&mut self, keys: &[Key]) -> Option<Vec<String>> {
        self.0.iter_mut().for_each(|(_, shape)| settle(shape));
        let names = || self.0.iter().map(|(name, _)| name.clone());
        (self.has_twins()).then(|| distinct(&names().collect::<Vec<_>>(), keys))
    }

    /// The same fields with other `names`.
    pub fn renamed(&self, names: &[String]) -> Self {
        let shapes = self.0.iter().map(|(_, shape)| shape.clone());
        Self(names.iter().cloned().zip(shapes).collect())
    }

    fn has_twins(&self) -> bool {
        let mut seen = HashSet::new();
        !(self.0.iter()).all(|(name, _)| seen.insert(name.to_lowercase()))
    }
}

fn settle(shape: &mut Shape) {
    match shape {
        Shape::List(element) => settle(element),
        Shape::Struct(fields) if fields.has_twins() => *shape = Shape::JSON,
        Shape::Struct(fields) => fields.0.iter_mut().for_each(|(_, shape)| settle(shape)),
        _ => {}
    }
}
