//! Encoding manifests: of new files, and of an earlier one's, whose descriptions are carried over untouched.

use std::collections::{BTreeMap, HashMap, HashSet};

use apache_avro::types::Value;
use iceberg::spec::{
    DataFile, Datum, FieldSummary, Literal, ManifestContentType, ManifestFile, ManifestStatus,
    PartitionField, PrimitiveLiteral, PrimitiveType, TableMetadata, Type,
    UNASSIGNED_SEQUENCE_NUMBER,
};
use serde_json::{Value as Json, json};

use super::{id, inherited, is_alive, kind_of};
use crate::ages::{Label, ORDER_ID};
use crate::avro::{self, Header, Result, field, integer, member, text};

/// A manifest's line in its snapshot's list, which has no path yet, and its bytes.
pub type Encoded = (ManifestFile, Vec<u8>);

struct Record {
    status: ManifestStatus,
    snapshot_id: i64,
    sequence_number: Option<i64>,
    file_sequence_number: Option<i64>,
    file: Value,
}

/// The manifest of the `files` that the snapshot `snapshot_id` adds to a partition spec of `table`, with any `labels`.
pub fn of_new(
    table: &TableMetadata,
    (snapshot_id, spec_id): (i64, i32),
    files: &[DataFile],
    labels: &HashMap<String, Label>,
) -> Result<Encoded> {
    let spec = table.partition_spec_by_id(spec_id);
    let fields = spec.ok_or("a partition spec is gone")?.fields();
    let kinds: Option<Vec<_>> = fields
        .iter()
        .map(|it| Some((it, kind_of(it, table)?)))
        .collect();
    let kinds = kinds.ok_or("a partition's column is gone")?;
    let mut header = Header {
        schema: file_schema(&kinds)?,
        notes: HashMap::new(),
    };
    header.note("schema", serde_json::to_string(table.current_schema())?);
    header.note("schema-id", table.current_schema_id());
    header.note("partition-spec", serde_json::to_string(fields)?);
    let summaries = (kinds.iter().enumerate())
        .map(|(at, (_, kind))| summary(files.iter().map(|it| &it.partition()[at]), kind));
    let summaries = Some(summaries.collect::<Result<_>>()?);
    let records = files.iter().map(|file| {
        Ok(Record {
            status: ManifestStatus::Added,
            snapshot_id,
            sequence_number: None,
            file_sequence_number: None,
            file: labelled(describe(file, &kinds)?, labels)?,
        })
    });
    encode(
        header,
        (snapshot_id, spec_id),
        (ManifestContentType::Data, summaries),
        records,
    )
}

/// The `earlier` manifest with these `bytes`, as the snapshot `snapshot_id` has it, which takes out the files at `paths`
/// and gives others their `labels`.
pub fn without(
    earlier: &ManifestFile,
    bytes: &[u8],
    snapshot_id: i64,
    paths: &HashSet<String>,
    labels: &HashMap<String, Label>,
) -> Result<Encoded> {
    let (mut header, records) = Header::read(bytes)?;
    let find = |record: &Json, id| {
        let mut fields = record["fields"].as_array()?.iter();
        Some(fields.find(|it| it["field-id"] == id)?["type"].clone())
    };
    header.schema = find(&header.schema, id::FILE).ok_or("it describes no files")?;
    // Format 1 has only data.
    let lacks_content = find(&header.schema, id::CONTENT).is_none();
    if let (true, Json::Array(fields)) = (lacks_content, &mut header.schema["fields"]) {
        fields.insert(0, required(id::CONTENT, "content", "int"));
    }
    let lacks_counts = find(&header.schema, id::VALUES[0]).is_none();
    if let (true, Json::Array(fields)) = (lacks_counts, &mut header.schema["fields"]) {
        fields.push(by_column(id::VALUES, "value_counts", "long"));
    }
    let alive = records.filter(|it| it.as_ref().map_or(true, is_alive));
    let records = alive.map(|record| {
        let record = record?;
        let mut file = field(&record, id::FILE)
            .ok_or("an entry has no file")?
            .clone();
        if let (true, Value::Record(fields)) = (lacks_content, &mut file) {
            fields.insert(0, member(id::CONTENT, 0));
        }
        if let (true, Value::Record(fields)) = (lacks_counts, &mut file) {
            fields.push(member(id::VALUES[0], None::<Value>));
        }
        let added_by = integer(&record, id::SNAPSHOT).unwrap_or(earlier.added_snapshot_id);
        let (status, snapshot_id) = match text(&file, id::PATH) {
            Some(path) if paths.contains(path) => (ManifestStatus::Deleted, snapshot_id),
            _ => (ManifestStatus::Existing, added_by),
        };
        // Bounds are values of rows, and must not outlast those.
        for [bounds, ..] in [id::LOWER, id::UPPER]
            .into_iter()
            .filter(|_| status == ManifestStatus::Deleted)
        {
            avro::items_mut(&mut file, bounds).map(Vec::clear);
        }
        Ok(Record {
            status,
            snapshot_id,
            sequence_number: inherited(&record, id::SEQUENCE_NUMBER, earlier),
            file_sequence_number: inherited(&record, id::FILE_SEQUENCE_NUMBER, earlier),
            file: labelled(file, labels)?,
        })
    });
    let ids = (snapshot_id, earlier.partition_spec_id);
    encode(
        header,
        ids,
        (earlier.content, earlier.partitions.clone()),
        records,
    )
}

/// The description of a `file`, with what any of these `labels` says of it.
fn labelled(mut file: Value, labels: &HashMap<String, Label>) -> Result<Value> {
    let Some(label) = text(&file, id::PATH).and_then(|it| labels.get(it)) else {
        return Ok(file);
    };
    let mut own = BTreeMap::from_iter(label.age.counts());
    if let Some([claimed, order]) = label.orders {
        *avro::field_mut(&mut file, id::SORT_ORDER).ok_or("a new file has no order")? =
            claimed.into();
        own.extend(
            order
                .filter(|_| order != claimed)
                .map(|it| (ORDER_ID, it.into())),
        );
    }
    let [map, key, value] = id::VALUES;
    let counts = avro::items_mut(&mut file, map).ok_or("a file's counts are no list")?;
    counts.retain(|it| integer(it, key).is_none_or(|it| !own.contains_key(&(it as i32))));
    let pair = |(id, count): (i32, i64)| Value::Record(vec![member(key, id), member(value, count)]);
    counts.extend(own.into_iter().map(pair));
    Ok(file)
}

/// The `header` has the schema of the files in the `records`.
fn encode(
    mut header: Header,
    (snapshot_id, spec_id): (i64, i32),
    (content, partitions): (ManifestContentType, Option<Vec<FieldSummary>>),
    records: impl Iterator<Item = Result<Record>>,
) -> Result<Encoded> {
    header.note("partition-spec-id", spec_id);
    header.note("format-version", 2);
    header.note("content", content);
    header.schema = json!({"type": "record", "name": "manifest_entry", "fields": [
        required(id::STATUS, "status", "int"),
        optional(id::SNAPSHOT, "snapshot_id", "long"),
        optional(id::SEQUENCE_NUMBER, "sequence_number", "long"),
        optional(id::FILE_SEQUENCE_NUMBER, "file_sequence_number", "long"),
        required(id::FILE, "data_file", header.schema.take()),
    ]});
    let (mut files, mut rows, mut alive_numbers) = ([0; 3], [0; 3], Vec::new());
    let bytes = header.write(records.map(|record| {
        let record = record?;
        files[record.status as usize] += 1;
        rows[record.status as usize] += integer(&record.file, id::ROWS).unwrap_or(0) as u64;
        if record.status != ManifestStatus::Deleted {
            alive_numbers.extend(record.sequence_number);
        }
        Ok(Value::Record(vec![
            member(id::STATUS, record.status as i32),
            member(id::SNAPSHOT, Some(record.snapshot_id)),
            member(id::SEQUENCE_NUMBER, record.sequence_number),
            member(id::FILE_SEQUENCE_NUMBER, record.file_sequence_number),
            member(id::FILE, record.file),
        ]))
    }))?;
    let [existing_files_count, added_files_count, deleted_files_count] = files.map(Some);
    let [existing_rows_count, added_rows_count, deleted_rows_count] = rows.map(Some);
    let manifest = ManifestFile {
        manifest_path: String::new(),
        manifest_length: bytes.len() as i64,
        partition_spec_id: spec_id,
        content,
        sequence_number: UNASSIGNED_SEQUENCE_NUMBER,
        min_sequence_number: (alive_numbers.into_iter().min())
            .unwrap_or(UNASSIGNED_SEQUENCE_NUMBER),
        added_snapshot_id: snapshot_id,
        added_files_count,
        existing_files_count,
        deleted_files_count,
        added_rows_count,
        existing_rows_count,
        deleted_rows_count,
        partitions,
        key_metadata: None,
        first_row_id: None,
    };
    Ok((manifest, bytes))
}

fn required(id: i32, name: &str, kind: impl Into<Json>) -> Json {
    json!({"name": name, "type": kind.into(), "field-id": id})
}

fn optional(id: i32, name: &str, kind: impl Into<Json>) -> Json {
    json!({"name": name, "type": ["null", kind.into()], "default": null, "field-id": id})
}

/// The schema of a map from columns to values of this `kind`.
fn by_column([id, key, value]: [i32; 3], name: &str, kind: &str) -> Json {
    let fields = [required(key, "key", "int"), required(value, "value", kind)];
    let pair = json!({"type": "record", "name": format!("k{key}_v{value}"), "fields": fields});
    optional(
        id,
        name,
        json!({"type": "array", "items": pair, "logicalType": "map"}),
    )
}

/// The schema of what [`describe`] gives.
fn file_schema(partitions: &[(&PartitionField, PrimitiveType)]) -> Result<Json> {
    let partitions = partitions
        .iter()
        .map(|(PartitionField { name, field_id, .. }, kind)| {
            let is_allowed = name.starts_with(|it: char| it.is_ascii_alphabetic())
                && name
                    .chars()
                    .all(|it| it.is_ascii_alphanumeric() || it == '_');
            let name = if is_allowed {
                name
            } else {
                &format!("_partition_{field_id}")
            };
            Ok(optional(*field_id, name, avro_type(kind, *field_id)?))
        });
    let partitions = partitions.collect::<Result<Json>>()?;
    Ok(json!({"type": "record", "name": "r2", "fields": [
        required(id::CONTENT, "content", "int"),
        required(id::PATH, "file_path", "string"),
        required(id::FORMAT, "file_format", "string"),
        required(id::PARTITION, "partition", json!({"type": "record", "name": "r102", "fields": partitions})),
        required(id::ROWS, "record_count", "long"),
        required(id::BYTES, "file_size_in_bytes", "long"),
        by_column(id::SIZES, "column_sizes", "long"),
        by_column(id::VALUES, "value_counts", "long"),
        by_column(id::NULLS, "null_value_counts", "long"),
        by_column(id::NANS, "nan_value_counts", "long"),
        by_column(id::LOWER, "lower_bounds", "bytes"),
        by_column(id::UPPER, "upper_bounds", "bytes"),
        optional(id::SPLITS[0], "split_offsets", json!({"type": "array", "items": "long", "element-id": id::SPLITS[1]})),
        optional(id::SORT_ORDER, "sort_order_id", "int"),
    ]}))
}

fn describe(file: &DataFile, partitions: &[(&PartitionField, PrimitiveType)]) -> Result<Value> {
    fn by_column<T>(
        [id, key, value]: [i32; 3],
        map: &HashMap<i32, T>,
        encode: impl Fn(&T) -> Result<Value>,
    ) -> Result<(String, Value)> {
        let pairs = BTreeMap::from_iter(map).into_iter().map(|(&column, it)| {
            Ok(Value::Record(vec![
                member(key, column),
                member(value, encode(it)?),
            ]))
        });
        Ok(member(
            id,
            Some(Value::Array(pairs.collect::<Result<_>>()?)),
        ))
    }
    let count = |&it: &u64| Ok(Value::Long(it as i64));
    let bound = |it: &Datum| Ok(Value::Bytes(it.to_bytes()?.into_vec()));
    let values = partitions
        .iter()
        .zip(file.partition().iter())
        .map(|((own, kind), value)| {
            let value = value.map(|it| avro_value(it, kind)).transpose()?;
            Ok(member(own.field_id, value))
        });
    let splits = file
        .split_offsets()
        .map(|it| it.iter().copied().map(Value::Long).collect());
    Ok(Value::Record(vec![
        member(id::CONTENT, 0),
        member(id::PATH, file.file_path()),
        member(id::FORMAT, "PARQUET"),
        member(id::PARTITION, Value::Record(values.collect::<Result<_>>()?)),
        member(id::ROWS, file.record_count() as i64),
        member(id::BYTES, file.file_size_in_bytes() as i64),
        by_column(id::SIZES, file.column_sizes(), count)?,
        by_column(id::VALUES, file.value_counts(), count)?,
        by_column(id::NULLS, file.null_value_counts(), count)?,
        by_column(id::NANS, file.nan_value_counts(), count)?,
        by_column(id::LOWER, file.lower_bounds(), bound)?,
        by_column(id::UPPER, file.upper_bounds(), bound)?,
        member(id::SPLITS[0], splits.map(Value::Array)),
        member(id::SORT_ORDER, file.sort_order_id()),
    ]))
}

/// How Avro has the values of this `kind` in the field with this `id`.
fn avro_type(kind: &PrimitiveType, id: i32) -> Result<Json> {
    let name = format!("fixed_{id}");
    Ok(match *kind {
        PrimitiveType::Boolean
        | PrimitiveType::Int
        | PrimitiveType::Long
        | PrimitiveType::String => kind.to_string().into(),
        PrimitiveType::Binary => "bytes".into(),
        PrimitiveType::Date => json!({"type": "int", "logicalType": "date"}),
        PrimitiveType::Time => json!({"type": "long", "logicalType": "time-micros"}),
        PrimitiveType::Timestamp | PrimitiveType::Timestamptz => {
            let is_utc = *kind == PrimitiveType::Timestamptz;
            json!({"type": "long", "logicalType": "timestamp-micros", "adjust-to-utc": is_utc})
        }
        PrimitiveType::Fixed(size) => json!({"type": "fixed", "name": name, "size": size}),
        PrimitiveType::Decimal { precision, scale } => json!({
            "type": "fixed", "name": name, "size": Type::decimal_required_bytes(precision)?,
            "logicalType": "decimal", "precision": precision, "scale": scale,
        }),
        _ => return Err(format!("a partition of {kind} is not supported").into()),
    })
}

/// A partition's `value` as one of this `kind`, which its own may have been promoted to.
fn avro_value(value: &Literal, kind: &PrimitiveType) -> Result<Value> {
    use PrimitiveLiteral::{Binary, Boolean, Int, Int128, Long, String};
    Ok(match (value.as_primitive_literal(), kind) {
        (Some(Boolean(it)), _) => it.into(),
        (Some(Int(it)), PrimitiveType::Long) => i64::from(it).into(),
        (Some(Int(it)), _) => it.into(),
        (Some(Long(it)), _) => it.into(),
        (Some(String(it)), _) => it.into(),
        (Some(Binary(it)), PrimitiveType::Fixed(_)) => Value::Fixed(it.len(), it),
        (Some(Binary(it)), _) => Value::Bytes(it),
        (Some(Int128(it)), &PrimitiveType::Decimal { precision, .. }) => {
            let size = Type::decimal_required_bytes(precision)? as usize;
            Value::Fixed(size, it.to_be_bytes()[size_of::<i128>() - size..].to_vec())
        }
        _ => return Err(format!("a partition of {kind} is not supported").into()),
    })
}

/// What a list of manifests says of a partition that has these `values` in one.
fn summary<'a>(
    values: impl Iterator<Item = &'a Option<Literal>> + Clone,
    kind: &PrimitiveType,
) -> Result<FieldSummary> {
    let known = values
        .clone()
        .flatten()
        .filter_map(Literal::as_primitive_literal);
    let bytes = |bound: PrimitiveLiteral| {
        Result::Ok(
            match (avro_value(&Literal::Primitive(bound), kind)?, kind) {
                (Value::Boolean(it), _) => vec![it.into()].into(),
                (Value::Int(it), _) => it.to_le_bytes().to_vec().into(),
                (Value::Long(it), _) => it.to_le_bytes().to_vec().into(),
                (other, _) => {
                    let bytes = avro::as_bytes(&other).unwrap_or_default();
                    Datum::try_from_bytes(bytes, kind.clone())?.to_bytes()?
                }
            },
        )
    };
    let least = known.clone().reduce(|a, b| if b < a { b } else { a });
    let greatest = known.reduce(|a, b| if b > a { b } else { a });
    Ok(FieldSummary {
        contains_null: values.clone().any(Option::is_none),
        contains_nan: Some(false),
        lower_bound: least.map(bytes).transpose()?,
        upper_bound: greatest.map(bytes).transpose()?,
    })
}
