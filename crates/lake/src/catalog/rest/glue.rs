//! What Glue's own API needs and answers, when it is given a table.

use iceberg::spec::{PrimitiveType, Schema, Type};
use serde_json::{Value, json};

/// The errors with status 400 after which the same request may succeed, or may have been served.
const PASSING: [&str; 3] = [
    "OperationTimeoutException",
    "ThrottlingException",
    "ConcurrentModificationException",
];

/// Whether the `reply` is one of those.
pub fn is_passing(reply: &Value) -> bool {
    (reply["__type"].as_str()).is_some_and(|kind| PASSING.iter().any(|it| kind.ends_with(it)))
}

/// The columns of `schema`, without which Athena cannot query the table.
pub fn columns(schema: &Schema) -> Vec<Value> {
    let columns = schema.as_struct().fields().iter().map(|field| {
        json!({
            "Name": field.name,
            "Type": hive_type(&field.field_type),
            "Parameters": {
                "iceberg.field.id": field.id.to_string(),
                "iceberg.field.optional": (!field.required).to_string(),
                "iceberg.field.current": "true",
            },
        })
    });
    columns.collect()
}

fn hive_type(kind: &Type) -> String {
    use PrimitiveType as Is;
    match kind {
        Type::Primitive(single) => match single {
            Is::Boolean | Is::Int | Is::Float | Is::Double | Is::Date => single.to_string(),
            Is::Long => "bigint".into(),
            Is::Decimal { precision, scale } => format!("decimal({precision},{scale})"),
            Is::Timestamp | Is::Timestamptz | Is::TimestampNs | Is::TimestamptzNs => {
                "timestamp".into()
            }
            Is::Fixed(_) | Is::Binary => "binary".into(),
            _ => "string".into(),
        },
        Type::Struct(inner) => {
            let fields = inner.fields().iter();
            let fields = fields.map(|it| format!("{}:{}", it.name, hive_type(&it.field_type)));
            format!("struct<{}>", Vec::from_iter(fields).join(","))
        }
        Type::List(list) => format!("array<{}>", hive_type(&list.element_field.field_type)),
        Type::Map(map) => {
            let [key, value] =
                [&map.key_field, &map.value_field].map(|it| hive_type(&it.field_type));
            format!("map<{key},{value}>")
        }
        _ => "string".into(),
    }
}
