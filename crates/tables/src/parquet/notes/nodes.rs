//! The fields of a file at every depth, by names that do not depend on its writer.

use std::fmt::{self, Display};

use arrow_schema::{DataType, Field, FieldRef, Fields};
use parquet::schema::types::{ColumnDescPtr, Type};

use crate::parquet::meaning::{Meaning, logical};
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
}

impl Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let steps = self.0.trim_start_matches('\0');
        f.write_str(&steps.replace("\0[", "[").replace('\0', "."))
    }
}

pub(super) struct Node<'a> {
    /// Where the union has it, and where the file does, which may spell it otherwise.
    pub path: Path,
    pub own_path: Path,
    pub field: &'a Field,
    /// How it is stored, unless it has fields inside.
    pub leaf: Option<&'a Type>,
    /// All the leaves that store it.
    leaves: &'a [ColumnDescPtr],
}

impl Node<'_> {
    /// The name below it and the type of each of its leaves, in any order of theirs.
    pub fn storage(&self) -> Vec<String> {
        let leaves = self
            .leaves
            .iter()
            .zip(leaf_paths(Path::default(), self.field));
        let mut all = Vec::from_iter(leaves.map(|(leaf, path)| {
            let logical = logical(leaf.self_type()).map(|it| format!(" ({it:?})"));
            format!(
                "{path} {}{}",
                leaf.physical_type(),
                logical.unwrap_or_default()
            )
        }));
        all.sort();
        all
    }
}

/// The paths of the leaves of the `field` at `path`.
fn leaf_paths(path: Path, field: &Field) -> Vec<Path> {
    match inside(&path, field.data_type()) {
        inner if inner.is_empty() => vec![path],
        inner => Vec::from_iter(
            inner
                .into_iter()
                .flat_map(|(path, field)| leaf_paths(path, field)),
        ),
    }
}

/// The `own` fields of `schema`, each followed by those inside it. One that has the null type once they are
/// [`adapted`](super::arrow::adapted) says nothing of other files' values, and is left out.
pub(super) fn of<'a>(own: &'a Fields, adapted: &Fields, schema: &'a Schema) -> Vec<Node<'a>> {
    let (mut rest, mut nodes) = (schema.descriptor.columns(), Vec::new());
    let root = Path::default();
    let mut left = Vec::from_iter(
        members(&root, own)
            .into_iter()
            .zip(members(&root, adapted))
            .rev(),
    );
    while let Some(((own_path, field), (path, adapted))) = left.pop() {
        let leaves = &rest[..rest.len().min(leaf_paths(Path::default(), field).len())];
        let inner = inside(&own_path, field.data_type());
        let leaf = leaves
            .first()
            .filter(|_| inner.is_empty())
            .map(|it| it.self_type());
        let is_hollow = *adapted.data_type() == DataType::Null
            || leaf.is_some_and(|it| Meaning::of(it) == Meaning::Null);
        if is_hollow || inner.is_empty() {
            rest = &rest[leaves.len()..];
        }
        if !is_hollow {
            left.extend(
                inner
                    .into_iter()
                    .zip(inside(&path, adapted.data_type()))
                    .rev(),
            );
            nodes.push(Node {
                path,
                own_path,
                field,
                leaf,
                leaves,
            });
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
