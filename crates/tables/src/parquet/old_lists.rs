//! Giving the lists of older writers the three levels that Parquet now prescribes.
//!
//! Both layouts have the same definition and repetition levels, so only the schema changes.

use std::sync::Arc;

use parquet::basic::{ConvertedType, LogicalType, Repetition};
use parquet::schema::types::{Type, TypePtr};

use super::fault::Result;
use super::field_ids::field_id;
use super::meaning::logical;
use super::schema::{Schema, repetition};
use super::union::{Pairing, rebuild, rebuild_as};

/// `schema` with three levels in each list.
pub(super) fn with_modern_lists(schema: Schema) -> Result<Schema> {
    let columns = fields_of(schema.descriptor.root_schema())?;
    match columns == schema.columns() {
        true => Ok(schema),
        false => Schema::new(columns, schema.notes),
    }
}

fn fields_of(group: &Type) -> Result<Vec<TypePtr>> {
    let modern = |field: &TypePtr| {
        let inner = field.is_group().then(|| fields_of(field)).transpose()?;
        let is_wrapper = field.is_group()
            && logical(field).is_none()
            && Pairing::of(field, Some(group)) == Pairing::ByPosition;
        let is_in_list = logical(group) == Some(LogicalType::List);
        // A map may have only the older kind of annotation.
        let is_plain = group.get_basic_info().converted_type() == ConvertedType::NONE
            && logical(group).is_none();
        if repetition(field) != Repetition::REPEATED || is_wrapper || !(is_in_list || is_plain) {
            return match inner.filter(|it| it != field.get_fields()) {
                Some(inner) => rebuild(field, repetition(field), Some(inner)),
                None => Ok(field.clone()),
            };
        }
        let id = field_id(field);
        let element = rebuild_as(
            "element",
            field,
            Repetition::REQUIRED,
            inner,
            id.filter(|_| is_in_list),
        )?;
        let repeated = Type::group_type_builder("list").with_repetition(Repetition::REPEATED);
        let repeated = Arc::new(repeated.with_fields(vec![element]).build()?);
        if is_in_list {
            return Ok(repeated);
        }
        // A repeated field with nothing around it is a list that is never null.
        let list =
            Type::group_type_builder(field.name()).with_logical_type(Some(LogicalType::List));
        let list = list.with_repetition(Repetition::REQUIRED).with_id(id);
        Ok(Arc::new(list.with_fields(vec![repeated]).build()?))
    };
    group.get_fields().iter().map(modern).collect()
}
