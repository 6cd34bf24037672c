//! Names for the result's columns that every engine can tell apart.
//!
//! Spark and DuckDB ignore case, so `Url` and `url` are one name to them. In JSON they are two fields if
//! some object has both. Otherwise only the user or a table can say that they are one.

use std::collections::{BTreeSet, HashMap, HashSet};

use skysort_core::table::{Key, Table, is_same_name};
use skysort_core::word;

use super::shape::{ELEMENT, Fields, Shape};
use crate::parquet::fault::{Fault, Result};
use crate::parquet::schema::Schema;
use crate::parquet::target::columns_of;
use crate::text::json::is_spelling_of;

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
    /// The names that all the columns must have in the result, if some differ only in case.
    pub fn distinct_names(&self, keys: &[Key]) -> Option<Vec<String>> {
        (!self.twins().is_empty()).then(|| distinct(&self.names(), keys))
    }

    pub fn names(&self) -> Vec<String> {
        self.0.iter().map(|(name, _)| name.clone()).collect()
    }

    /// The same fields with other `names`.
    pub fn renamed(&self, names: &[String]) -> Self {
        let shapes = self.0.iter().map(|(_, shape)| shape.clone());
        names.iter().cloned().zip(shapes).collect()
    }

    /// The names, in lower case, that it has in several spellings.
    pub fn twins(&self) -> BTreeSet<String> {
        let mut seen = HashSet::new();
        let names = self.0.iter().map(|(name, _)| name.to_lowercase());
        names.filter(|name| !seen.insert(name.clone())).collect()
    }

    /// Makes one field of all the spellings of each of `twins`, and of each name in an inner object, under the first.
    /// Those with a `--type` in them stay as they are, since that names one spelling. `joined` gets the paths of each pair, after
    /// that of the `outer` object.
    pub fn join(
        &mut self,
        mut twins: BTreeSet<String>,
        outer: &str,
        joined: &mut Vec<[String; 2]>,
    ) {
        for (name, _) in self.0.iter().filter(|(_, shape)| has_type(shape)) {
            twins.remove(&name.to_lowercase());
        }
        let mut firsts = HashMap::new();
        for (name, shape) in std::mem::take(&mut self.0) {
            let twin = twins.get(&name.to_lowercase());
            let first = twin.map(|twin| *firsts.entry(twin).or_insert(self.0.len()));
            match first.and_then(|first| self.0.get_mut(first)) {
                Some((usual, first)) => {
                    joined.push([&*usual, &name].map(|it| format!("{outer}{it}")));
                    first.merge(shape);
                    if let Some(signs) = self.1.remove(&name) {
                        self.1.entry(usual.clone()).or_default().add(signs);
                    }
                }
                None => self.0.push((name, shape)),
            }
        }
        for (name, shape) in &mut self.0 {
            join_inside(shape, &format!("{outer}{name}."), joined);
        }
    }
}

/// Watches for an object that has one name in two spellings.
#[derive(Default)]
pub(super) struct Twins {
    /// The indexes of two such fields, in whichever object.
    pairs: BTreeSet<[usize; 2]>,
}

impl Twins {
    /// Whether there is nothing to watch for, so that a record need not be walked.
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty()
    }

    /// Notes that the last of `fields` is new.
    pub fn add_last(&mut self, fields: &Fields) {
        let ((new, _), earlier) = fields.0.split_last().expect("one has been added");
        let alike = (0..earlier.len()).filter(|&at| is_spelling_of(earlier[at].0.as_bytes(), new));
        self.pairs.extend(alike.map(|at| [at, earlier.len()]));
    }

    /// The names of which an object with these `fields` `has` two spellings.
    #[inline(always)]
    pub fn together<'a>(
        &'a self,
        fields: &'a Fields,
        has: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = &'a String> {
        let present = self.pairs.iter().filter(move |&&[a, b]| has(a) && has(b));
        let names = present.map(|pair| pair.map(|at| &fields.0[at].0));
        names.filter_map(|[a, b]| is_same_name(a, b).then_some(a))
    }
}

fn has_type(shape: &Shape) -> bool {
    match shape {
        Shape::Given(..) => true,
        Shape::List(element) => has_type(element),
        Shape::Struct(fields) => fields.0.iter().any(|(_, shape)| has_type(shape)),
        _ => false,
    }
}

fn join_inside(shape: &mut Shape, path: &str, joined: &mut Vec<[String; 2]>) {
    match shape {
        Shape::List(element) => join_inside(element, path, joined),
        Shape::Struct(fields) => {
            let count = joined.len();
            fields.join(fields.twins(), path, joined);
            if !fields.twins().is_empty() {
                *shape = Shape::JSON;
            }
            if shape.scalar().is_some() {
                joined.truncate(count);
            }
        }
        _ => {}
    }
}

/// Fails unless the user, or the target of `table`, says that each of these `joined` pairs is one field.
pub(in crate::parquet) fn check_joined(table: &Table, joined: &[[String; 2]]) -> Result<()> {
    if joined.is_empty() || table.edits.joins_spellings {
        return Ok(());
    }
    let columns = table
        .target
        .as_deref()
        .map(columns_of)
        .transpose()?
        .filter(|it| !it.is_empty());
    let schema = columns.map(|it| Schema::new(it, Vec::new())).transpose()?;
    let leaves = schema.iter().flat_map(|it| it.descriptor.columns());
    let known = Vec::from_iter(leaves.map(|it| {
        it.path()
            .string()
            .replace(&format!(".{ELEMENT}"), "")
            .to_lowercase()
            + "."
    }));
    // The table may keep an object around it as JSON.
    let is_known = |path: &String| {
        let path = path.to_lowercase() + ".";
        known
            .iter()
            .any(|it| it.starts_with(&path) || path.starts_with(it))
    };
    match joined.iter().find(|[first, _]| !is_known(first)) {
        None => Ok(()),
        Some([first, other]) => {
            let apart = match first
                .split_once('.')
                .filter(|(outer, _)| other.starts_with(outer))
            {
                Some((outer, _)) => word!("{outer}=json"),
                None => format!("{} --type {}", word!("{first}=TYPE"), word!("{other}=TYPE")),
            };
            Err(Fault::Refused(format!(
                "some records have `{first}` and others `{other}`, which Spark and DuckDB take for one name. If such \
                 spellings are one column, pass --join-spellings. To keep these apart, pass --type {apart}"
            )))
        }
    }
}
