//! Keeping a table's name mapping in step with its columns. Readers need that for files without field ids.

use std::sync::Arc;

use iceberg::spec::{MappedField, NameMapping, NestedFieldRef, Schema, TableMetadata, Type};

const PROPERTY: &str = "schema.name-mapping.default";

/// That property, with the fields that the `grown` schema adds to `table`. Like Spark, this passes over a broken one.
pub fn extended(table: &TableMetadata, grown: &Schema) -> Option<(String, String)> {
    let mapping: NameMapping = table.properties().get(PROPERTY)?.parse().ok()?;
    let (fields, last_id) = (grown.as_struct().fields(), table.last_column_id());
    let mapping = NameMapping::new(extend(mapping.fields().to_vec(), fields, last_id));
    Some((PROPERTY.to_owned(), serde_json::to_string(&mapping).ok()?))
}

/// The `mapped` siblings, with those `fields` whose ids follow `last_id`. A name that a renamed or dropped one still has
/// stays its own, or the new field would get that one's values in older files.
fn extend(mapped: Vec<MappedField>, fields: &[NestedFieldRef], last_id: i32) -> Vec<MappedField> {
    let is_free = |name| mapped.iter().all(|it| !it.names().contains(name));
    let new = fields
        .iter()
        .filter(|it| it.id > last_id && is_free(&it.name));
    let added = new.map(|it| MappedField::new(Some(it.id), vec![it.name.clone()], Vec::new()));
    let all = mapped.iter().cloned().chain(added);
    Vec::from_iter(all.map(|own| {
        let field = fields.iter().find(|it| Some(it.id) == own.field_id());
        let inner = field.map_or(Vec::new(), |it| fields_in(&it.field_type));
        MappedField::new(
            own.field_id(),
            own.names().to_vec(),
            extend(within(&own), &inner, last_id),
        )
    }))
}

fn within(mapped: &MappedField) -> Vec<MappedField> {
    Vec::from_iter(mapped.fields().iter().cloned().map(Arc::unwrap_or_clone))
}

fn fields_in(kind: &Type) -> Vec<NestedFieldRef> {
    match kind {
        Type::Struct(it) => it.fields().to_vec(),
        Type::List(it) => vec![it.element_field.clone()],
        Type::Map(it) => vec![it.key_field.clone(), it.value_field.clone()],
        _ => Vec::new(),
    }
}
