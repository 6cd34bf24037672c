//! What a manifest says of a table's files, read by field id and in the table's own types.

pub mod write;

use apache_avro::types::Value;
use iceberg::spec::{
    Datum, Literal, ManifestFile, ManifestStatus, PartitionField, PrimitiveType, Struct,
    TableMetadata, Transform,
};

use crate::ages::{Age, ORDER_ID};
use crate::avro::{self, Header, Result, field, integer, items, text};

/// The ids that Iceberg's specification gives to the fields of an entry.
mod id {
    pub const STATUS: i32 = 0;
    pub const SNAPSHOT: i32 = 1;
    pub const FILE: i32 = 2;
    pub const SEQUENCE_NUMBER: i32 = 3;
    pub const FILE_SEQUENCE_NUMBER: i32 = 4;
    pub const PATH: i32 = 100;
    pub const FORMAT: i32 = 101;
    pub const PARTITION: i32 = 102;
    pub const ROWS: i32 = 103;
    pub const BYTES: i32 = 104;
    pub const CONTENT: i32 = 134;
    pub const EQUALITY_IDS: i32 = 135;
    pub const SORT_ORDER: i32 = 140;
    pub const REFERENCED_FILE: i32 = 143;
    /// Those of a list, and of its elements.
    pub const SPLITS: [i32; 2] = [132, 133];
    /// Those of a map by column, and of its keys and values.
    pub const SIZES: [i32; 3] = [108, 117, 118];
    pub const VALUES: [i32; 3] = [109, 119, 120];
    pub const NULLS: [i32; 3] = [110, 121, 122];
    pub const NANS: [i32; 3] = [137, 138, 139];
    pub const LOWER: [i32; 3] = [125, 126, 127];
    pub const UPPER: [i32; 3] = [128, 129, 130];
    /// The column of a file of position deletes that names their data files.
    pub const DELETED_PATH: i64 = 2_147_483_546;
}

/// A file that is in a table.
pub struct Entry {
    pub path: String,
    /// If not, it has deletes.
    pub is_data: bool,
    /// The ids of the columns by whose values those name rows. With none, they name them by their positions.
    pub equality_ids: Vec<i32>,
    pub format: String,
    pub spec_id: i32,
    /// Its partition's values. One whose type the table no longer tells is null.
    pub values: Struct,
    /// Whether that has made a null of any value.
    pub has_unknown_value: bool,
    pub rows: u64,
    pub bytes: u64,
    /// What decides which delete files reach it.
    pub sequence_number: i64,
    /// Where its rows stand among equal keys, if a rewrite has stored that.
    pub age: Option<Age>,
    pub sort_order_id: Option<i32>,
    /// The sort order that it is in, if it cannot claim that.
    pub unclaimed_order: Option<i32>,
    /// The ids of some columns that it has.
    pub columns: Vec<i64>,
    /// The bounds of the paths of the files whose rows it deletes, if they are known.
    pub deletes_within: Option<[Vec<u8>; 2]>,
    /// The bounds of the columns that its manifest was read for.
    bounds: Vec<ColumnBounds>,
}

/// What a manifest says of the values of one column in one file.
#[derive(Clone)]
pub struct ColumnBounds {
    pub id: i32,
    /// The lower and the upper bound, as Iceberg stores single values.
    pub ends: [Option<Vec<u8>>; 2],
    pub nulls: Option<u64>,
}

impl Entry {
    /// Those of the `manifest` of `table` that has these `bytes`, with the bounds of the first column of the table's sort
    /// order and of the columns with these `ids`.
    pub fn all_in(
        bytes: &[u8],
        manifest: &ManifestFile,
        table: &TableMetadata,
        ids: &[i32],
    ) -> Result<Vec<Self>> {
        let spec = table.partition_spec_by_id(manifest.partition_spec_id);
        let fields = spec.ok_or("the table lacks its partition spec")?.fields();
        let kinds = Vec::from_iter(fields.iter().map(|it| (it, kind_of(it, table))));
        let key = table.default_sort_order().fields.first();
        let ids = [key.map(|it| it.source_id).as_slice(), ids].concat();
        let mut entries = Vec::new();
        for record in Header::read(bytes)?.1 {
            let record = record?;
            if is_alive(&record) {
                let entry = Self::of(&record, manifest, &kinds, &ids);
                entries.push(entry.ok_or("an entry lacks a field, or has one of another type")?);
            }
        }
        let counts = manifest
            .added_files_count
            .zip(manifest.existing_files_count);
        match counts.is_some_and(|(added, kept)| (added + kept) as usize > entries.len()) {
            true => Err("it has fewer files than its snapshot counts".into()),
            false => Ok(entries),
        }
    }

    fn of(
        record: &Value,
        manifest: &ManifestFile,
        kinds: &[(&PartitionField, Option<PrimitiveType>)],
        ids: &[i32],
    ) -> Option<Self> {
        let file = field(record, id::FILE)?;
        let values = kinds.iter().map(|(own, kind)| {
            match (field(field(file, id::PARTITION)?, own.field_id)?, kind) {
                (Value::Null, _) | (_, None) => Some(None),
                (value, Some(kind)) => literal(value, kind).map(Some),
            }
        });
        let bound = |[map, key, value]: [i32; 3]| {
            let mut bounds = items(file, map).iter();
            let bound = bounds.find(|it| integer(it, key) == Some(id::DELETED_PATH));
            let named = text(file, id::REFERENCED_FILE).map(str::as_bytes);
            Some(
                named
                    .or_else(|| avro::as_bytes(field(bound?, value)?))?
                    .to_vec(),
            )
        };
        let bounds_of = |&column: &i32| {
            let pair = |[map, key, _]: [i32; 3]| {
                items(file, map)
                    .iter()
                    .find(|it| integer(it, key) == Some(column.into()))
            };
            ColumnBounds {
                id: column,
                ends: [id::LOWER, id::UPPER]
                    .map(|it| Some(avro::as_bytes(field(pair(it)?, it[2])?)?.to_vec())),
                nulls: pair(id::NULLS).and_then(|it| integer(it, id::NULLS[2])?.try_into().ok()),
            }
        };
        let is_by_equality = integer(file, id::CONTENT) == Some(2);
        let listed = items(file, id::EQUALITY_IDS)
            .iter()
            .filter(|_| is_by_equality);
        let equality_ids: Vec<_> = listed
            .map(|it| avro::as_integer(it)?.try_into().ok())
            .collect::<Option<_>>()?;
        (is_by_equality != equality_ids.is_empty()).then_some(())?;
        let sizes = items(file, id::SIZES[0]).iter();
        let [counts, key, value] = id::VALUES;
        let own = items(file, counts).iter();
        let own =
            own.filter_map(|it| Some((integer(it, key).filter(|&it| it >= ORDER_ID.into())?, it)));
        let own = Vec::from_iter(own);
        let count = |id: i32| integer(own.iter().find(|it| it.0 == i64::from(id))?.1, value);
        Some(Self {
            path: text(file, id::PATH)?.to_owned(),
            is_data: integer(file, id::CONTENT).unwrap_or(0) == 0,
            equality_ids,
            format: text(file, id::FORMAT)?.to_lowercase(),
            spec_id: manifest.partition_spec_id,
            values: values.collect::<Option<_>>()?,
            has_unknown_value: kinds.iter().any(|it| it.1.is_none()),
            rows: integer(file, id::ROWS)?.try_into().ok()?,
            bytes: integer(file, id::BYTES)?.try_into().ok()?,
            sequence_number: inherited(record, id::SEQUENCE_NUMBER, manifest)?,
            age: Age::stored(count),
            unclaimed_order: count(ORDER_ID).map(|it| it as i32),
            sort_order_id: integer(file, id::SORT_ORDER).map(|it| it as i32),
            columns: sizes.filter_map(|it| integer(it, id::SIZES[1])).collect(),
            deletes_within: (bound(id::LOWER).zip(bound(id::UPPER)))
                .filter(|_| !is_by_equality)
                .map(Into::into),
            bounds: ids.iter().map(bounds_of).collect(),
        })
    }

    pub fn is_by_equality(&self) -> bool {
        !self.equality_ids.is_empty()
    }

    pub fn bounds_of(&self, id: i32) -> Option<&ColumnBounds> {
        self.bounds.iter().find(|it| it.id == id)
    }

    pub fn partition(&self) -> (i32, &Struct) {
        (self.spec_id, &self.values)
    }
}

/// The path of each file in the manifest with these `bytes`, and whether the file is in the table or has been removed.
pub fn paths_in(bytes: &[u8]) -> Result<Vec<(String, bool)>> {
    let path = |record: Result<Value>| {
        let record = record?;
        let path = field(&record, id::FILE).and_then(|it| text(it, id::PATH));
        Ok((
            path.ok_or("an entry has no path")?.to_owned(),
            is_alive(&record),
        ))
    };
    Header::read(bytes)?.1.map(path).collect()
}

/// Whether this `manifest` of `table` has a partition of bytes whose length is fixed.
pub fn has_fixed_partition(manifest: &ManifestFile, table: &TableMetadata) -> bool {
    let spec = table.partition_spec_by_id(manifest.partition_spec_id);
    let mut fields = spec.into_iter().flat_map(|it| it.fields());
    fields.any(|it| matches!(kind_of(it, table), Some(PrimitiveType::Fixed(_))))
}

fn is_alive(record: &Value) -> bool {
    integer(record, id::STATUS) != Some(ManifestStatus::Deleted as i64)
}

/// The sequence number with this `id` of a `record` in `manifest`. New entries, and those of format 1, inherit it.
fn inherited(record: &Value, id: i32, manifest: &ManifestFile) -> Option<i64> {
    let is_new = integer(record, id::STATUS) == Some(ManifestStatus::Added as i64);
    integer(record, id).or(Some(manifest.sequence_number).filter(|&it| is_new || it == 0))
}

/// The type of the values of a partition's `field`, by the latest schema of `table` that has its column.
fn kind_of(field: &PartitionField, table: &TableMetadata) -> Option<PrimitiveType> {
    let sources = table.schemas_iter().filter_map(|it| {
        let rank = (it.schema_id() == table.current_schema_id(), it.schema_id());
        Some((rank, it.field_by_id(field.source_id)?))
    });
    let source = sources.max_by_key(|it| it.0)?.1;
    let kind = field.transform.result_type(&source.field_type).ok()?;
    (kind.as_primitive_type().cloned()).filter(|_| field.transform != Transform::Unknown)
}

/// `value` as one of this `kind`, which its own may have been promoted to since.
fn literal(value: &Value, kind: &PrimitiveType) -> Option<Literal> {
    let bytes = match value {
        Value::Boolean(it) => vec![u8::from(*it)],
        Value::Int(it) => it.to_le_bytes().to_vec(),
        Value::Long(it) => it.to_le_bytes().to_vec(),
        Value::Float(it) => it.to_le_bytes().to_vec(),
        Value::Double(it) => it.to_le_bytes().to_vec(),
        Value::String(it) if *kind == PrimitiveType::Uuid => {
            return Literal::uuid_from_str(it).ok();
        }
        other => avro::as_bytes(other)?.to_vec(),
    };
    Some(Datum::try_from_bytes(&bytes, kind.clone()).ok()?.into())
}
