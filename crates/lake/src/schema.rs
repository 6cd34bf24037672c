//! A table's columns as Parquet's, and a result's as Iceberg's.

use std::collections::BTreeSet;
use std::sync::Arc;

use iceberg::spec::{
    ListType, MapType, NestedField, NestedFieldRef, PrimitiveType, Schema, StructType,
    TableMetadata, Type,
};
use parquet::basic::{LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::schema::types::{Type as Stored, TypePtr};
use skysort_core::table::{Target, is_same_name};
use skysort_engine::{ErrorKind, Result};

use crate::{name_mapping, unfit};

/// The property that lists the ids of the strings that hold JSON.
pub const JSON_IDS: &str = "skysort.json-ids";

/// Those of `table`. Another tool may have given one of them another type.
pub fn json_ids(table: &TableMetadata) -> BTreeSet<i32> {
    let listed = table.properties().get(JSON_IDS);
    let mut ids: BTreeSet<_> = listed
        .and_then(|it| serde_json::from_str(it).ok())
        .unwrap_or_default();
    let field = |id| table.current_schema().field_by_id(id);
    ids.retain(|&id| field(id).is_none_or(|it| *it.field_type == PrimitiveType::String.into()));
    ids
}

/// The name and the type of each field of `table` whose id follows `last_id`, in the order of their ids.
pub fn columns_after(table: &TableMetadata, last_id: i32) -> Vec<(String, String)> {
    let (schema, json_ids) = (table.current_schema(), json_ids(table));
    let ids = schema.field_id_to_name_map().iter();
    let new = BTreeSet::from_iter(ids.filter(|it| *it.0 > last_id));
    let described = new.into_iter().filter_map(|(id, name)| {
        let words = match &*schema.field_by_id(*id)?.field_type {
            _ if json_ids.contains(id) => "string of JSON".to_owned(),
            Type::Struct(_) => "struct".to_owned(),
            other => other.to_string(),
        };
        Some((name.clone(), words))
    });
    described.collect()
}

/// What a job must know to write files for `table`, and if that `is_source`, to read its files.
pub fn target(table: &TableMetadata, is_source: bool) -> Result<Target> {
    let json_ids = json_ids(table);
    let columns = stored_fields(table.current_schema().as_struct().fields(), &json_ids)?;
    // Its own files bring no new column.
    let specs = table.partition_specs_iter().filter(|_| !is_source);
    let partitions = specs.flat_map(|it| it.fields());
    Ok(Target {
        partition_names: Vec::from_iter(BTreeSet::from_iter(partitions.map(|it| it.name.clone()))),
        mapped_ids: if is_source {
            name_mapping::ids(table)
        } else {
            Vec::new()
        },
        ..skysort_tables::target(columns, table.last_column_id(), is_source).map_err(unfit)?
    })
}

/// The [columns](Target::columns) of `table`, if none were required.
pub fn optional_columns(table: &TableMetadata) -> Result<Option<String>> {
    let optional = |field: &NestedFieldRef| {
        Arc::new(NestedField {
            required: false,
            ..NestedField::clone(field)
        })
    };
    let fields = Vec::from_iter(
        table
            .current_schema()
            .as_struct()
            .fields()
            .iter()
            .map(optional),
    );
    let columns = stored_fields(&fields, &json_ids(table))?;
    Ok(
        skysort_tables::target(columns, table.last_column_id(), false)
            .map_err(unfit)?
            .columns,
    )
}

fn stored_fields(fields: &[NestedFieldRef], json_ids: &BTreeSet<i32>) -> Result<Vec<TypePtr>> {
    fields
        .iter()
        .map(|it| stored(it, json_ids).map(Arc::new))
        .collect()
}

fn stored(field: &NestedField, json_ids: &BTreeSet<i32>) -> Result<Stored> {
    let NestedField {
        id,
        name,
        field_type,
        ..
    } = field;
    let repetition = match field.required {
        true => Repetition::REQUIRED,
        false => Repetition::OPTIONAL,
    };
    let unsupported = || {
        ErrorKind::Output.error(format!(
            "the table's column `{name}` is {field_type}, which is not supported"
        ))
    };
    let inner = stored_fields(&children(field_type), json_ids)?;
    let entries = |name| {
        let group = Stored::group_type_builder(name).with_repetition(Repetition::REPEATED);
        Result::<_>::Ok(vec![Arc::new(
            group.with_fields(inner.clone()).build().map_err(unfit)?,
        )])
    };
    let (logical, fields) = match &**field_type {
        Type::Struct(_) => (None, inner),
        Type::List(_) => (Some(LogicalType::List), entries("list")?),
        Type::Map(_) => (Some(LogicalType::Map), entries("key_value")?),
        Type::Primitive(primitive) => {
            let (physical, logical, length) = leaf(primitive).ok_or_else(unsupported)?;
            let logical = json_ids
                .contains(id)
                .then_some(LogicalType::Json)
                .or(logical);
            let mut leaf = Stored::primitive_type_builder(name, physical).with_length(length);
            if let Some(LogicalType::Decimal(it)) = &logical {
                leaf = leaf.with_precision(it.precision).with_scale(it.scale);
            }
            let leaf = leaf.with_logical_type(logical).with_repetition(repetition);
            return leaf.with_id(Some(*id)).build().map_err(unfit);
        }
        _ => return Err(unsupported()),
    };
    let group = Stored::group_type_builder(name)
        .with_logical_type(logical)
        .with_fields(fields);
    group
        .with_repetition(repetition)
        .with_id(Some(*id))
        .build()
        .map_err(unfit)
}

/// How Parquet stores `primitive`, with the length of a value if that is fixed.
fn leaf(primitive: &PrimitiveType) -> Option<(Physical, Option<LogicalType>, i32)> {
    use Physical::{BOOLEAN, BYTE_ARRAY, DOUBLE, FIXED_LEN_BYTE_ARRAY, FLOAT, INT32, INT64};
    let instant = |is_utc| Some(LogicalType::timestamp(is_utc, TimeUnit::MICROS));
    Some(match *primitive {
        PrimitiveType::Boolean => (BOOLEAN, None, -1),
        PrimitiveType::Int => (INT32, None, -1),
        PrimitiveType::Long => (INT64, None, -1),
        PrimitiveType::Float => (FLOAT, None, -1),
        PrimitiveType::Double => (DOUBLE, None, -1),
        PrimitiveType::Date => (INT32, Some(LogicalType::Date), -1),
        PrimitiveType::Time => (INT64, Some(LogicalType::time(false, TimeUnit::MICROS)), -1),
        PrimitiveType::Timestamp => (INT64, instant(false), -1),
        PrimitiveType::Timestamptz => (INT64, instant(true), -1),
        PrimitiveType::String => (BYTE_ARRAY, Some(LogicalType::String), -1),
        PrimitiveType::Binary => (BYTE_ARRAY, None, -1),
        PrimitiveType::Uuid => (FIXED_LEN_BYTE_ARRAY, Some(LogicalType::Uuid), 16),
        PrimitiveType::Fixed(length) => (FIXED_LEN_BYTE_ARRAY, None, length.try_into().ok()?),
        PrimitiveType::Decimal { precision, scale } => {
            let (physical, length) = skysort_tables::decimal_storage(precision as i32);
            (
                physical,
                Some(LogicalType::decimal(scale as i32, precision as i32)),
                length,
            )
        }
        PrimitiveType::TimestampNs | PrimitiveType::TimestamptzNs => return None,
    })
}

/// The schema of files with these `columns`, which a job has written for a table.
pub fn of_files(columns: &[TypePtr]) -> Result<Schema> {
    let fields = read_fields(columns).ok_or_else(|| unfit("its new files have a foreign type"))?;
    Schema::builder().with_fields(fields).build().map_err(unfit)
}

fn read_fields(stored: &[TypePtr]) -> Option<Vec<NestedFieldRef>> {
    let read = |stored: &TypePtr| {
        let info = stored.get_basic_info();
        let id = info.has_id().then(|| info.id())?;
        let is_required = info.repetition() == Repetition::REQUIRED;
        Some(NestedField::new(id, info.name(), read_type(stored)?, is_required).into())
    };
    stored.iter().map(read).collect()
}

fn read_type(stored: &Stored) -> Option<Type> {
    use PrimitiveType::{
        Binary, Boolean, Date, Decimal, Double, Fixed, Float, Int, Long, Time, Timestamp,
        Timestamptz, Uuid,
    };
    let logical = stored.get_basic_info().logical_type_ref();
    let entries = || read_fields(stored.get_fields().first()?.get_fields());
    Some(match (stored, logical) {
        (Stored::GroupType { .. }, Some(LogicalType::List)) => {
            Type::List(ListType::new(entries()?.pop()?))
        }
        (Stored::GroupType { .. }, Some(LogicalType::Map)) => {
            let [key, value] = entries()?.try_into().ok()?;
            Type::Map(MapType::new(key, value))
        }
        (Stored::GroupType { fields, .. }, _) => {
            Type::Struct(StructType::new(read_fields(fields)?))
        }
        (_, Some(LogicalType::Decimal(it))) => Decimal {
            precision: it.precision as u32,
            scale: it.scale as u32,
        }
        .into(),
        (
            &Stored::PrimitiveType {
                physical_type,
                type_length,
                ..
            },
            _,
        ) => {
            let (string, fixed) = (PrimitiveType::String, Fixed(type_length.max(0) as u64));
            let all = [
                Boolean,
                Int,
                Long,
                Float,
                Double,
                Date,
                Time,
                Timestamp,
                Timestamptz,
                string,
                Binary,
                Uuid,
                fixed,
            ];
            let is_it = |it: &_| {
                leaf(it).is_some_and(|it| (it.0, it.1.as_ref()) == (physical_type, logical))
            };
            all.into_iter().find(is_it)?.into()
        }
    })
}

/// The fields directly inside a value of `field_type`.
pub fn children(field_type: &Type) -> Vec<NestedFieldRef> {
    match field_type {
        Type::Struct(it) => it.fields().to_vec(),
        Type::List(it) => vec![it.element_field.clone()],
        Type::Map(it) => vec![it.key_field.clone(), it.value_field.clone()],
        _ => Vec::new(),
    }
}

/// Adds to a table's schema the fields that a job has given new ids.
pub struct Growth {
    /// The table's last id when the job began, and now.
    pub last_id_then: i32,
    pub last_id_now: i32,
}

impl Growth {
    /// `table` with the new fields of `files`, unless another writer has used one's id or name differently.
    pub fn of(&self, table: &Schema, files: &Schema) -> Option<Schema> {
        let fields = self.of_fields(table.as_struct().fields(), files.as_struct().fields())?;
        let grown = Schema::builder().with_identifier_field_ids(table.identifier_field_ids());
        grown.with_fields(fields).build().ok()
    }

    fn of_fields(
        &self,
        table: &[NestedFieldRef],
        files: &[NestedFieldRef],
    ) -> Option<Vec<NestedFieldRef>> {
        let mut fields = Vec::new();
        for own in table {
            fields.push(match files.iter().find(|it| it.id == own.id) {
                Some(written) => self.of_field(own, written)?,
                None if own.required => return None,
                None => own.clone(),
            });
        }
        for other in files
            .iter()
            .filter(|it| table.iter().all(|own| own.id != it.id))
        {
            let is_new = other.id > self.last_id_then;
            if is_new && other.id <= self.last_id_now
                || table.iter().any(|it| is_same_name(&it.name, &other.name))
            {
                return None;
            }
            // If it is not new, it has been dropped meanwhile.
            fields.extend(is_new.then(|| other.clone()));
        }
        Some(fields)
    }

    fn of_field(&self, own: &NestedField, written: &NestedField) -> Option<NestedFieldRef> {
        // A field that the job knew may have been renamed or widened since.
        let was_known = own.id <= self.last_id_then;
        if !was_known && own.name != written.name || own.required && !written.required {
            return None;
        }
        let inner = self.of_fields(&children(&own.field_type), &children(&written.field_type))?;
        let field_type = match (&*own.field_type, &*written.field_type, &inner[..]) {
            (Type::Struct(_), Type::Struct(_), _) => Type::Struct(StructType::new(inner)),
            (Type::List(_), Type::List(_), [element]) => Type::List(ListType::new(element.clone())),
            (Type::Map(_), Type::Map(_), [key, value]) => {
                Type::Map(MapType::new(key.clone(), value.clone()))
            }
            (Type::Primitive(a), Type::Primitive(b), _)
                if a == b || was_known && is_promotion(b, a) =>
            {
                a.clone().into()
            }
            _ => return None,
        };
        Some(Arc::new(NestedField {
            field_type: Box::new(field_type),
            ..own.clone()
        }))
    }
}

/// Whether Iceberg reads a file's `narrow` values as the same ones of a `wide` column.
pub fn is_promotion(narrow: &PrimitiveType, wide: &PrimitiveType) -> bool {
    use PrimitiveType::{Decimal, Double, Float, Int, Long};
    match (narrow, wide) {
        (Int, Long) | (Float, Double) => true,
        (
            Decimal { precision, scale },
            Decimal {
                precision: more,
                scale: same,
            },
        ) => scale == same && precision <= more,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn schema(fields: &[(i32, &str)]) -> Schema {
        let field = |&(id, name): &(i32, &str)| {
            NestedField::optional(id, name, PrimitiveType::Long.into()).into()
        };
        Schema::builder()
            .with_fields(fields.iter().map(field))
            .build()
            .unwrap()
    }

    #[test]
    fn files_join_a_table_only_if_each_id_still_means_their_column() {
        let files = schema(&[(1, "a"), (2, "b")]);
        for (table, last_id_now, expected) in [
            (&[(1, "a")][..], 1, Some(&[(1, "a"), (2, "b")][..])),
            (&[(1, "renamed")], 1, Some(&[(1, "renamed"), (2, "b")])),
            (&[], 1, Some(&[(2, "b")])),
            (&[(1, "a"), (2, "b")], 2, Some(&[(1, "a"), (2, "b")])),
            (&[(1, "a"), (2, "other")], 2, None),
            (&[(1, "a")], 2, None),
            (&[(1, "B")], 1, None),
        ] {
            let growth = Growth {
                last_id_then: 1,
                last_id_now,
            };
            assert_eq!(
                growth.of(&schema(table), &files),
                expected.map(schema),
                "{table:?}"
            );
        }
    }
}
