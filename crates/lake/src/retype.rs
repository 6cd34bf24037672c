//! `compact --type`: giving a column of a table another type.
//!
//! Where Iceberg promotes the old type, only the schema changes. Otherwise the column gets a new field id, and every file
//! is rewritten in the commit that changes the schema. Older snapshots and tags keep the old id, and so stay readable.
//!
//! The head of a branch is read by the table's present schema, in which the old files would have nulls. So the table may have
//! no other branch, and that commit's snapshot has no parent, which keeps engines from rolling back across it.

use std::collections::HashSet;
use std::iter::successors;
use std::sync::Arc;

use iceberg::spec::{
    MAIN_BRANCH, MappedField, NameMapping, NestedField, PrimitiveType, Schema, Snapshot,
    SnapshotRef, SortOrder, TableMetadata, TableMetadataBuilder,
};
use skysort_engine::spec::{ColumnType, GivenType};
use skysort_engine::{ErrorKind, Result};

use crate::batch::Batch;
use crate::catalog::Version;
use crate::schema::is_promotion;
use crate::{layout, snapshot, unfit};

const NAME_MAPPING: &str = "schema.name-mapping.default";

/// One column's change.
pub struct Retyping {
    pub given: GivenType,
    /// The column's field id before and after.
    pub ids: (i32, i32),
    kind: PrimitiveType,
}

impl Retyping {
    /// The changes that give the columns of `table` these `types`, as far as they lack them.
    pub fn all(table: &TableMetadata, types: &[GivenType]) -> Result<Vec<Self>> {
        let (mut all, mut last_id) = (Vec::<Self>::new(), table.last_column_id());
        for given in types {
            let refusal = |why: &str| {
                ErrorKind::Usage.error(format!(
                    "--type cannot make `{}` {}: {why}",
                    given.name, given.column_type
                ))
            };
            let schema = table.current_schema();
            let field = layout::column(schema, &given.name)
                .ok_or_else(|| refusal("the table has no such column"))?;
            if schema.as_struct().field_by_id(field.id).is_none() {
                return Err(refusal(
                    "only a column at the top level can change its type. Append all the files to a new table with this --type",
                ));
            }
            let own = field.field_type.as_primitive_type();
            let own = own.ok_or_else(|| refusal("it has no single values"))?;
            if all.iter().any(|it| it.ids.0 == field.id) {
                return Err(refusal("it is named twice"));
            }
            let kind = exact_change(own, given.column_type).ok_or_else(|| {
                refusal(&format!(
                    "it is {own}, and values could change. A whole number can become double or a decimal, a decimal can \
                     gain digits, and a number, a time or a boolean can become text"
                ))
            })?;
            if kind == *own {
                continue;
            }
            let keeps_id = is_promotion(own, &kind);
            let mut levels = table.partition_specs_iter().flat_map(|it| it.fields());
            if !keeps_id
                && (levels.any(|it| it.source_id == field.id)
                    || schema.identifier_field_ids().any(|it| it == field.id))
            {
                return Err(refusal(
                    "the table is or was partitioned by it, or has it as an identifier",
                ));
            }
            if !keeps_id && let Some(why) = other_heads(table)? {
                return Err(refusal(&why));
            }
            last_id += i32::from(!keeps_id);
            all.push(Self {
                given: GivenType {
                    name: field.name.clone(),
                    ..given.clone()
                },
                ids: (field.id, if keeps_id { field.id } else { last_id }),
                kind,
            });
        }
        Ok(all)
    }

    /// Whether the table's files must be written again.
    pub fn rewrites(&self) -> bool {
        self.ids.0 != self.ids.1
    }

    /// The next version of the table once it has the columns that `batch` writes, unless its own have changed since.
    pub fn of_batch(version: &Version, batch: &Batch) -> Result<Option<TableMetadataBuilder>> {
        let new_ids = batch.spec.sink.target.iter().flat_map(|it| &it.new_ids);
        match Self::all(&version.metadata, &batch.spec.transform.types) {
            Ok(all)
                if all
                    .iter()
                    .filter(|it| it.rewrites())
                    .map(|it| &it.ids)
                    .eq(new_ids) =>
            {
                Self::apply(version, &all).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// The next version of the table, with `all` these changes in its schema, its sort order and its name mapping.
    pub fn apply(version: &Version, all: &[Self]) -> Result<TableMetadataBuilder> {
        let table = &version.metadata;
        let change_of = |id: i32| all.iter().find(|it| it.ids.0 == id);
        let new_id = |id: i32| change_of(id).map_or(id, |it| it.ids.1);
        let schema = table.current_schema();
        let fields = schema
            .as_struct()
            .fields()
            .iter()
            .map(|field| match change_of(field.id) {
                Some(change) => Arc::new(NestedField {
                    id: change.ids.1,
                    field_type: Box::new(change.kind.clone().into()),
                    ..NestedField::clone(field)
                }),
                None => field.clone(),
            });
        let change = || {
            let retyped =
                Schema::builder().with_identifier_field_ids(schema.identifier_field_ids());
            let mut next = version
                .change()
                .add_current_schema(retyped.with_fields(fields).build()?)?;
            let mut order = SortOrder::clone(table.default_sort_order());
            order
                .fields
                .iter_mut()
                .for_each(|it| it.source_id = new_id(it.source_id));
            if order != **table.default_sort_order() {
                next = (next.add_sort_order(order)?)
                    .set_default_sort_order(TableMetadataBuilder::LAST_ADDED.into())?;
            }
            let mapping = table
                .properties()
                .get(NAME_MAPPING)
                .and_then(|it| it.parse::<NameMapping>().ok());
            let mapping = mapping.map(|mapping| {
                let fields =
                    mapping
                        .fields()
                        .iter()
                        .map(|it| match it.field_id().and_then(change_of) {
                            Some(change) => MappedField::new(
                                Some(change.ids.1),
                                it.names().to_vec(),
                                Vec::new(),
                            ),
                            None => it.clone(),
                        });
                (
                    NAME_MAPPING.to_owned(),
                    serde_json::json!(NameMapping::new(fields.collect())).to_string(),
                )
            });
            next.set_properties(mapping.into_iter().collect())
        };
        change().map_err(unfit)
    }
}

/// Whether `table` has a snapshot that engines would roll back to.
pub fn has_ancestors(table: &TableMetadata) -> bool {
    let parent = table
        .current_snapshot()
        .and_then(|it| it.parent_snapshot_id());
    parent.is_some_and(|it| table.snapshot_by_id(it).is_some())
}

/// Why `table` has rows outside its main branch that engines read by its present schema, or will, if it has.
fn other_heads(table: &TableMetadata) -> Result<Option<String>> {
    const EFFECT: &str = "only the main branch is rewritten, so the column would be null in";
    let references = snapshot::references(table)?;
    let mut branches = (references.iter()).filter(|it| it.0 != MAIN_BRANCH && it.1.is_branch());
    if let Some((name, _)) = branches.next() {
        return Ok(Some(format!(
            "{EFFECT} the branch `{name}`. First merge what you need of that branch or tag it, and drop it"
        )));
    }
    let note = |it: &'_ Snapshot, key| it.summary().additional_properties.get(key).cloned();
    let parent = |it: &&SnapshotRef| table.snapshot_by_id(it.parent_snapshot_id()?);
    let history = successors(table.current_snapshot(), parent).take(table.snapshots().len());
    let ids = history.flat_map(|it| [note(it, "wap.id"), note(it, "published-wap-id")]);
    let published = HashSet::<_>::from_iter(ids.flatten());
    let mut staged = table.snapshots().filter_map(|it| note(it, "wap.id"));
    Ok(staged.find(|it| !published.contains(it)).map(|id| {
        format!(
            "{EFFECT} the staged snapshot `{id}`. First publish it, or remove it with `skysort expire`"
        )
    }))
}

/// Iceberg's type for a column that is `own` and is to be `given`, if a sort either keeps each value or refuses it.
fn exact_change(own: &PrimitiveType, given: ColumnType) -> Option<PrimitiveType> {
    use PrimitiveType::{
        Boolean, Date, Decimal, Double, Float, Int, Long, String, Timestamp, Timestamptz,
    };
    Some(match (own, given) {
        (Int | Long, ColumnType::Int64) => Long,
        (Int | Long | Float | Double, ColumnType::Double) => Double,
        (Int | Long | Decimal { .. }, ColumnType::Decimal { precision, scale }) if !matches!(own, Decimal { scale: more, .. } if *more > scale.into()) => {
            Decimal {
                precision: precision.into(),
                scale: scale.into(),
            }
        }
        (
            Boolean
            | Int
            | Long
            | Float
            | Double
            | Decimal { .. }
            | Date
            | Timestamp
            | Timestamptz
            | String,
            ColumnType::Text,
        ) => String,
        (Boolean, ColumnType::Boolean)
        | (Date, ColumnType::Date)
        | (Timestamp | Timestamptz, ColumnType::Timestamp) => own.clone(),
        _ => return None,
    })
}
