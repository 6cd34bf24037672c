//! Files of Avro whose fields are found by Iceberg's ids.
//!
//! Writers spell a field's name in their own ways, some of which Avro forbids, and the library misreads a
//! UUID. So it is given a *plain* schema, which has the ids for names, and no logical types.

use std::collections::{HashMap, HashSet};
use std::io::Read;

use apache_avro::types::Value;
use apache_avro::{Codec, DeflateSettings, Reader, Schema, Writer, from_avro_datum, to_avro_datum};
use serde_json::Value as Json;
use uuid::Uuid;

const MAGIC: &[u8] = b"Obj\x01";
const SCHEMA: &str = "avro.schema";
const CODEC: &str = "avro.codec";
/// The library's 16 kB are too few entries to compress well.
const BLOCK_BYTES: usize = 1 << 20;

pub type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// What comes before a file's records.
pub struct Header {
    pub schema: Json,
    pub notes: HashMap<String, Value>,
}

impl Header {
    /// That of the file with these `bytes`, and its records by the plain schema.
    pub fn read(bytes: &[u8]) -> Result<(Self, impl Iterator<Item = Result<Value>>)> {
        let mut rest = bytes.strip_prefix(MAGIC).ok_or("it is not Avro")?;
        let Value::Map(notes) = from_avro_datum(&Schema::map(Schema::Bytes), &mut rest, None)?
        else {
            return Err("it has no header".into());
        };
        let schema = notes.get(SCHEMA).and_then(as_bytes).unwrap_or_default();
        let schema = serde_json::from_slice(schema)?;
        let header = Self { schema, notes };
        let plain = std::io::Cursor::new(header.encode(&plain(&header.schema))?);
        let records = Reader::new(plain.chain(rest))?.map(|it| Ok(it?));
        Ok((header, records))
    }

    /// The file of these `records`, which follow the plain schema, in the codec that all readers have.
    pub fn write(mut self, records: impl Iterator<Item = Result<Value>>) -> Result<Vec<u8>> {
        let codec = Codec::Deflate(DeflateSettings::default());
        self.notes.insert(CODEC.to_owned(), codec.into());
        let marker = Uuid::new_v4().into_bytes();
        let schema = Schema::parse(&plain(&self.schema))?;
        let mut writer = Writer::builder()
            .schema(&schema)
            .writer([&self.encode(&self.schema)?[..], &marker].concat())
            .has_header(true)
            .marker(marker)
            .codec(codec)
            .block_size(BLOCK_BYTES)
            .build();
        for record in records {
            writer.append(record?)?;
        }
        Ok(writer.into_inner()?)
    }

    pub fn note(&mut self, key: &str, text: impl ToString) {
        let bytes = Value::Bytes(text.to_string().into_bytes());
        self.notes.insert(key.to_owned(), bytes);
    }

    fn encode(&self, schema: &Json) -> Result<Vec<u8>> {
        let mut notes = self.notes.clone();
        notes.insert(SCHEMA.to_owned(), Value::Bytes(serde_json::to_vec(schema)?));
        let notes = to_avro_datum(&Schema::map(Schema::Bytes), Value::Map(notes))?;
        Ok([MAGIC, &notes].concat())
    }
}

fn plain(schema: &Json) -> Json {
    plain_among(schema, &mut HashSet::new())
}

/// The plain form of `schema`, which follows the types with these `names`. pyiceberg defines a decimal anew for each field.
fn plain_among(schema: &Json, names: &mut HashSet<String>) -> Json {
    match schema {
        Json::Array(all) => all.iter().map(|it| plain_among(it, names)).collect(),
        Json::Object(members) => (members.iter())
            .filter(|(key, _)| !["logicalType", "default", "aliases"].contains(&key.as_str()))
            .map(|(key, value)| match (members.get("field-id"), value) {
                (Some(id), _) if key == "name" => (key.clone(), format!("_{id}").into()),
                (None, Json::String(name)) if key == "name" && schema["type"] == "fixed" => {
                    let mut name = name.clone();
                    while !names.insert(name.clone()) {
                        name.push('_');
                    }
                    (key.clone(), name.into())
                }
                _ => (key.clone(), plain_among(value, names)),
            })
            .collect(),
        other => other.clone(),
    }
}

/// The field with this `id` and `value`, for a record.
pub fn member(id: i32, value: impl Into<Value>) -> (String, Value) {
    (format!("_{id}"), value.into())
}

/// The field of `record` that has this `id`.
pub fn field(record: &Value, id: i32) -> Option<&Value> {
    let Value::Record(fields) = record else {
        return None;
    };
    let name = member(id, ()).0;
    match &fields.iter().find(|it| it.0 == name)?.1 {
        Value::Union(_, value) => Some(value),
        value => Some(value),
    }
}

/// The same, if it is an integer of any width.
pub fn integer(record: &Value, id: i32) -> Option<i64> {
    as_integer(field(record, id)?)
}

pub fn as_integer(value: &Value) -> Option<i64> {
    match *value {
        Value::Int(it) => Some(it.into()),
        Value::Long(it) => Some(it),
        _ => None,
    }
}

/// The field of `record` that has this `id`, if it is text.
pub fn text(record: &Value, id: i32) -> Option<&str> {
    str::from_utf8(as_bytes(field(record, id)?)?).ok()
}

/// The items of the same, if it is an array.
pub fn items(record: &Value, id: i32) -> &[Value] {
    match field(record, id) {
        Some(Value::Array(items)) => items,
        _ => &[],
    }
}

/// The field of `record` that has this `id`, with any union around its value.
pub fn field_mut(record: &mut Value, id: i32) -> Option<&mut Value> {
    let (Value::Record(fields), name) = (record, member(id, ()).0) else {
        return None;
    };
    Some(&mut fields.iter_mut().find(|it| it.0 == name)?.1)
}

/// The items of the same, if it is an array. A null becomes an empty one.
pub fn items_mut(record: &mut Value, id: i32) -> Option<&mut Vec<Value>> {
    let value = match field_mut(record, id)? {
        Value::Union(branch, value) => {
            if **value == Value::Null {
                (*branch, **value) = (*branch ^ 1, Value::Array(Vec::new()));
            }
            value
        }
        value => value,
    };
    match value {
        Value::Array(items) => Some(items),
        _ => None,
    }
}

pub fn as_bytes(value: &Value) -> Option<&[u8]> {
    match value {
        Value::Bytes(it) | Value::Fixed(_, it) => Some(it),
        Value::String(it) => Some(it.as_bytes()),
        _ => None,
    }
}
