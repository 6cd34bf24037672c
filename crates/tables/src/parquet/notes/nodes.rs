//! The fields of a file at every depth, by names that do not depend on its writer.

use std::fmt::{self, Display};

use arrow_schema::{DataType, Field, FieldRef, Fields};
use parquet::schema::types::Type;

use crate::parquet::meaning::Meaning;
use crate::parquet::schema::Schema;

/// Where a field is. Each step starts with a character that names do not have.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(in crate::parquet) struct Path(String);

impl Path {
    pub fn member(&self, name: &str) -> Self {
        Self(format!("{}\0{name}", self.0))
    }

    /// The elements of a list.
    pub fn element(&self) -> Self {
        self.member("[]")
    }

    /// The keys and the values of a map.
    pub fn entry(&self) -> [Self; 2] {
        [self.member("[key]"), self.member("[value]")]
    }

    pub fn is_inside(&self, outer: &Self) -> bool {
        (self.0.strip_prefix(&outer.0)).is_some_and(|rest| rest.starts_with('\0'))
    }
}

impl Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let steps = self.0.trim_start_matches('\0');
        f.write_str(&steps.replace("\0[", "[").replace('\0', "."))
    }
}

pub(super) struct Node<'a> {
    pub path: Path,
    pub field: &'a Field,
    /// How it is stored, unless it has fields inside.
    pub leaf: Option<&'a Type>,
}

/// The `fields` of `schema`, each followed by those inside it. A field of the null type says
/// nothing of other files' values, and is left out.
pub(super) fn of<'a>(fields: &'a Fields, schema: &'a Schema) -> Vec<Node<'a>> {
    let mut leaves = schema.descriptor.columns().iter();
    let mut nodes = Vec::new();
    let mut left = members(&Path::default(), fields);
    left.reverse();
    while let Some((path, field)) = left.pop() {
        let inner = inside(&path, field.data_type());
        let leaf = inner.is_empty().then(|| leaves.next()).flatten();
        let leaf = leaf.map(|column| column.self_type());
        left.extend(inner.into_iter().rev());
        if leaf.is_none_or(|leaf| Meaning::of(leaf) != Meaning::Null) {
            nodes.push(Node { path, field, leaf });
        }
    }
    nodes
}

/// The fields that are right inside one of `data_type` at `path`.
pub(in crate::parquet) fn inside<'a>(
    path: &Path,
    data_type: &'a DataType,
) -> Vec<(Path, &'a Field)> {
    match data_type {
        DataType::Struct(fields) => members(path, fields),
        DataType::Map(entry, _) => {
            let both = inside(path, entry.data_type()).into_iter();
            (path.entry().into_iter().zip(both.map(|(_, field)| field))).collect()
        }
        other => Vec::from_iter(element(other).map(|field| (path.element(), &**field))),
    }
}

fn members<'a>(path: &Path, fields: &'a Fields) -> Vec<(Path, &'a Field)> {
    let member = |field: &'a FieldRef| (path.member(field.name()), &**field);
    fields.iter().map(member).collect()
}

/// The element of any kind of list.
pub(super) fn element(data_type: &DataType) -> Option<&FieldRef> {
    use DataType::{FixedSizeList, LargeList, LargeListView, List, ListView};
    match data_type {
        List(it) | LargeList(it) | ListView(it) | LargeListView(it) | FixedSizeList(it, _) => {
            Some(it)
        }
        _ => None,
    }
}

/// The type of the values of a category, or else `data_type` itself.
pub(super) fn value_type(data_type: &DataType) -> &DataType {
    match data_type {
        DataType::Dictionary(_, values) => values,
        DataType::RunEndEncoded(_, values) => values.data_type(),
        other => other,
    }
}
