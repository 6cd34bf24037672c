//! A partition's values as people read them. No condition is judged by this text, but for a pattern.

use iceberg::spec::{Literal, NestedField, PrimitiveType, Struct, TableMetadata, Transform};

/// The name and the value of each level of the partition of `table` that has these `values` under the spec `spec_id`.
pub fn levels(
    table: &TableMetadata,
    spec_id: i32,
    values: &Struct,
) -> Vec<(String, Option<String>)> {
    let spec = table.partition_spec_by_id(spec_id);
    let fields = spec.into_iter().flat_map(|it| it.fields());
    Vec::from_iter(fields.zip(values.iter()).filter_map(|(field, value)| {
        let source = table.current_schema().field_by_id(field.source_id)?;
        let text = value.and_then(|it| written(field.transform, source, it));
        Some((field.name.clone(), text))
    }))
}

/// The text of a `value` that this `transform` has made of the column `source`.
pub fn written(transform: Transform, source: &NestedField, value: &Literal) -> Option<String> {
    // With a zone, the library panics on some times before 1970.
    let kind = match transform.result_type(&source.field_type).ok()? {
        kind if kind == PrimitiveType::Timestamptz.into() => PrimitiveType::Timestamp.into(),
        kind => kind,
    };
    Some(transform.to_human_string(&kind, Some(value)))
}
