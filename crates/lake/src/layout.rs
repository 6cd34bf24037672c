//! A table's partitions and order as a job's, and a job's as the table's.

use iceberg::spec::{
    DataFile, Datum, Literal, NestedField, NullOrder, PartitionSpecRef, PrimitiveLiteral,
    PrimitiveType, Schema, SortDirection, SortField, SortOrder, Struct, TableMetadata, Transform,
    UnboundPartitionField, UnboundPartitionSpec,
};
use iceberg::transform::create_transform_function;
use skysort_core::table::{
    Key, KeyRequest, KeyType, Partition, PartitionRequest, Period, Table, is_same_name,
};
use skysort_engine::spec::JobSpec;
use skysort_engine::{ErrorKind, Result};

use crate::{file_size, schema, unfit};

const TRANSFORMS: [(Transform, Option<Period>); 5] = [
    (Transform::Identity, None),
    (Transform::Hour, Some(Period::Hour)),
    (Transform::Day, Some(Period::Day)),
    (Transform::Month, Some(Period::Month)),
    (Transform::Year, Some(Period::Year)),
];

/// The period that `transform` gives, if it gives one.
pub fn period_of(transform: Transform) -> Option<Period> {
    TRANSFORMS.iter().find(|it| it.0 == transform)?.1
}

/// Whether `table` has never had columns, so that its first commit decides its partitions.
pub fn is_blank(table: &TableMetadata) -> bool {
    table.last_column_id() <= 0
}

/// The sort that writes for `table` what was `asked`.
pub fn job_for(table: &TableMetadata, asked: &JobSpec) -> Result<JobSpec> {
    let mut spec = asked.clone();
    spec.sink.target = Some(schema::target(table, false)?.into());
    spec.sink.file_bytes = (asked.sink.file_bytes).or(file_size::wanted(table.properties()));
    if !is_blank(table) {
        let own = partitions_of(table)?;
        let is_same = |(a, b): (&PartitionRequest, &PartitionRequest)| {
            a.partition.period == b.partition.period && is_same_name(&a.key.name, &b.key.name)
        };
        let given = &asked.sink.partition_by;
        let agrees = given.len() == own.len() && given.iter().zip(&own).all(is_same);
        if !given.is_empty() && !agrees {
            let own = Vec::from_iter(own.iter().map(ToString::to_string)).join(",");
            let has = if own.is_empty() {
                "no partitions".to_owned()
            } else {
                format!("the partitions {own}")
            };
            return Err(
                ErrorKind::Usage.error(format!("the table has {has}; leave out --partition-by"))
            );
        }
        spec.sink.partition_by = own;
    }
    let periods = Vec::from_iter(
        spec.sink
            .partition_by
            .iter()
            .filter(|it| it.partition.period.is_some()),
    );
    for (at, PartitionRequest { key, .. }) in periods.iter().enumerate() {
        if periods[..at]
            .iter()
            .any(|it| is_same_name(&it.key.name, &key.name))
        {
            return Err(ErrorKind::Usage.error(format!(
                "an Iceberg table cannot be partitioned by two periods of `{}`; keep the shorter, which serves \
                 for both",
                key.name
            )));
        }
    }
    spec.sink.keeps_partition_columns = !spec.sink.partition_by.is_empty();
    let of_partitions = spec.sink.partition_by.iter_mut().map(|it| &mut it.key);
    // As text, JSON's 1 and "1" are one key, which only the user may ask for if that drops rows.
    let (json_ids, drops_rows) = (
        schema::json_ids(table),
        asked.order.ties.unique || !asked.order.unique_by.is_empty(),
    );
    let is_json = |key: &KeyRequest| {
        column(table.current_schema(), &key.name).is_some_and(|it| json_ids.contains(&it.id))
    };
    let others = spec
        .order
        .by
        .iter_mut()
        .filter(|it| !(drops_rows && is_json(it)));
    for key in of_partitions.chain(others) {
        let field = column(table.current_schema(), &key.name);
        // Left to itself, a job treats booleans and floats as their columns need.
        let is_plain = |it: &&NestedField| {
            !it.field_type.is_floating_type() && *it.field_type != PrimitiveType::Boolean.into()
        };
        key.key_type = key
            .key_type
            .or(field.filter(is_plain).and_then(natural_type));
    }
    Ok(spec)
}

/// The current partitions of `table`, as a user would ask for them.
pub fn partitions_of(table: &TableMetadata) -> Result<Vec<PartitionRequest>> {
    let fields = table.default_partition_spec().fields().iter().map(|field| {
        let column = table.current_schema().name_by_field_id(field.source_id).unwrap_or_default();
        let Some(&(_, period)) = TRANSFORMS.iter().find(|it| it.0 == field.transform) else {
            return Err(ErrorKind::Output.error(format!(
                "the table is partitioned by {}({column}), and only a column's value, hour, day, month \
                 or year is supported",
                field.transform
            )));
        };
        let source = table.current_schema().field_by_id(field.source_id);
        if source.is_some_and(|it| *it.field_type == PrimitiveType::Uuid.into()) {
            let cause = format!("the table is partitioned by the UUIDs in `{column}`, which is not supported");
            return Err(ErrorKind::Output.error(cause));
        }
        let name = if period.is_some() { &field.name } else { column }.to_owned();
        Ok(PartitionRequest {
            partition: Partition { clock: None, has_plain_marks: false, name, period },
            key: KeyRequest { name: column.to_owned(), key_type: None, descending: false },
        })
    });
    fields.collect()
}

/// The sort order of `table`, as a user would ask for it.
pub fn keys_of(table: &TableMetadata) -> Result<Vec<KeyRequest>> {
    let refusal = |what| ErrorKind::Usage.error(format!("the table has {what}: pass --by"));
    let keys = table.default_sort_order().fields.iter().map(|field| {
        let name = table
            .current_schema()
            .name_by_field_id(field.source_id)
            .unwrap_or_default()
            .to_owned();
        match field.transform {
            Transform::Identity => Ok(KeyRequest {
                name,
                key_type: None,
                descending: field.direction == SortDirection::Descending,
            }),
            transform => Err(refusal(format!(
                "{transform}({name}) in its sort order, which is not supported"
            ))),
        }
    });
    let keys: Vec<_> = keys.collect::<Result<_>>()?;
    Some(keys)
        .filter(|it| !it.is_empty())
        .ok_or_else(|| refusal("no sort order".to_owned()))
}

/// The id that `table` has for the order of `keys`, if any. Fails unless Iceberg can state that order.
pub fn order_id_of(table: &TableMetadata, keys: &[KeyRequest]) -> Result<Option<i32>> {
    Ok(order_id(table, &sort_fields(table, keys)?))
}

/// `keys` as a sort order of `table`.
pub fn sort_fields(table: &TableMetadata, keys: &[KeyRequest]) -> Result<Vec<SortField>> {
    let fields = keys.iter().map(|key| {
        let field = column(table.current_schema(), &key.name);
        field
            .filter(|it| !schema::json_ids(table).contains(&it.id))
            .and_then(|it| sort_field(it, key.key_type.or(natural_type(it))?, key.descending))
            .ok_or_else(|| {
                ErrorKind::Usage.error(format!(
                    "--by {key} names no column of the table, or not in its own order"
                ))
            })
    });
    fields.collect()
}

fn order_id(table: &TableMetadata, fields: &[SortField]) -> Option<i32> {
    let same = table.sort_orders_iter().find(|it| it.fields == fields);
    same.map(|it| it.order_id as i32)
}

/// Nothing if Iceberg would order `source` differently than such a key does.
fn sort_field(source: &NestedField, key_type: KeyType, descending: bool) -> Option<SortField> {
    let is_boolean = *source.field_type == PrimitiveType::Boolean.into();
    (natural_type(source) == Some(key_type) || is_boolean).then_some(SortField {
        source_id: source.id,
        transform: Transform::Identity,
        direction: if descending {
            SortDirection::Descending
        } else {
            SortDirection::Ascending
        },
        null_order: NullOrder::Last,
    })
}

pub fn column<'a>(schema: &'a Schema, name: &str) -> Option<&'a NestedField> {
    let field = schema
        .field_by_name(name)
        .or_else(|| schema.field_by_name_case_insensitive(name));
    field.map(|it| &**it)
}

/// The type of key that sorts `field` as Iceberg does.
pub fn natural_type(field: &NestedField) -> Option<KeyType> {
    use PrimitiveType::{Binary, Date, Fixed, Timestamp, Timestamptz, Uuid};
    Some(match field.field_type.as_primitive_type()? {
        PrimitiveType::String | Binary | Fixed(_) | Uuid => KeyType::Text,
        Date | Timestamp | Timestamptz => KeyType::Timestamp,
        _ => KeyType::Number,
    })
}

/// How a job has divided and ordered its files.
pub struct Layout {
    pub partitions: UnboundPartitionSpec,
    /// Its keys, up to the first that Iceberg would order differently.
    pub order: SortOrder,
}

impl Layout {
    /// That of the `job` that has done `spec`, and whose files have this `schema`. The strings with
    /// `json_ids` have been sorted without their quotes.
    pub fn of(spec: &JobSpec, job: &Table, schema: &Schema, json_ids: &[i32]) -> Result<Self> {
        let field = |key: &Key| column(schema, &job.path(&key.name).join("."));
        let mut partitions = UnboundPartitionSpec::builder();
        let has_splices = job.target.iter().any(|it| it.has_places());
        let levels = &job.partitions[..job.partitions.len() - usize::from(has_splices)];
        for (Partition { name, period, .. }, key) in levels.iter().zip(&job.keys) {
            let source = field(key).ok_or_else(|| {
                unfit(format!(
                    "no row has a value in `{}`, so its type is unknown. Give it one with --type",
                    key.name
                ))
            })?;
            let (transform, _) = TRANSFORMS
                .iter()
                .find(|it| it.1 == *period)
                .expect("each period has one");
            let name = if period.is_some() {
                name
            } else {
                schema.name_by_field_id(source.id).unwrap_or(name)
            };
            partitions = partitions
                .add_partition_field(source.id, name, *transform)
                .map_err(unfit)?;
        }
        // A job has no second key for a column that is a partition.
        let mut others = job.sort_keys().iter();
        let keys = spec.order.by.iter().map_while(|asked| {
            let is_own =
                |it: &PartitionRequest| it.partition.period.is_none() && it.key.name == asked.name;
            (spec.sink.partition_by.iter().position(is_own))
                .map_or_else(|| others.next(), |at| job.keys.get(at))
        });
        let fields = keys.map_while(|key| sort_field(field(key)?, key.key_type, key.descending));
        let fields = Vec::from_iter(fields.take_while(|it| !json_ids.contains(&it.source_id)));
        Ok(Self {
            partitions: partitions.build(),
            order: SortOrder {
                order_id: (!fields.is_empty()).into(),
                fields,
            },
        })
    }

    /// The spec that `table` has for these partitions.
    pub fn spec_in<'a>(&self, table: &'a TableMetadata) -> Option<&'a PartitionSpecRef> {
        let own = || {
            self.partitions
                .fields()
                .iter()
                .map(|it| (it.source_id, it.transform))
        };
        own().try_for_each(|(id, _)| table.current_schema().field_by_id(id).map(drop))?;
        let mut specs = [table.default_partition_spec()]
            .into_iter()
            .chain(table.partition_specs_iter());
        specs.find(|spec| {
            spec.fields()
                .iter()
                .map(|it| (it.source_id, it.transform))
                .eq(own())
        })
    }

    /// The id that `table` has for this order.
    pub fn order_in(&self, table: &TableMetadata) -> Option<i32> {
        order_id(table, &self.order.fields)
    }

    /// Whether `file`, which has this `schema`, is in the order for Iceberg too. That puts -0 before 0, and
    /// -NaN first, which a job takes for 0 and NaN.
    pub fn is_in_icebergs_order(&self, file: &DataFile, schema: &Schema) -> bool {
        let keys = self
            .order
            .fields
            .iter()
            .filter_map(|it| schema.field_by_id(it.source_id));
        keys.filter(|it| it.field_type.is_floating_type())
            .all(|key| {
                let [low, high] = [file.lower_bounds(), file.upper_bounds()].map(|bounds| {
                    match bounds.get(&key.id).map(Datum::literal) {
                        Some(PrimitiveLiteral::Float(it)) => it.0.into(),
                        Some(PrimitiveLiteral::Double(it)) => it.0,
                        _ => f64::NAN,
                    }
                });
                low > 0.0 || high < 0.0
            })
    }

    /// The partition of `file`, whose statistics must show that all its rows are in one.
    pub fn partition_of(&self, file: &DataFile) -> Result<Struct> {
        let value = |field: &UnboundPartitionField| {
            let nulls = *file.null_value_counts().get(&field.source_id)?;
            if nulls == file.record_count() {
                return Some(None);
            }
            let [low, high] = [file.lower_bounds(), file.upper_bounds()]
                .map(|bounds| transformed(bounds.get(&field.source_id)?, field.transform));
            (nulls == 0 && low == high).then_some(Some(Literal::from(low?)))
        };
        let values: Option<Struct> = self.partitions.fields().iter().map(value).collect();
        values.ok_or_else(|| {
            unfit(format!(
                "{} has rows of several partitions",
                file.file_path()
            ))
        })
    }
}

/// What `transform` makes of `value`. The library rounds some times before 1970 up, so it is given only dates.
fn transformed(value: &Datum, transform: Transform) -> Option<Datum> {
    const HOUR_MICROS: i64 = 3_600_000_000;
    let date = match (transform, value.literal()) {
        (Transform::Identity, _) => return Some(value.clone()),
        (Transform::Hour, PrimitiveLiteral::Long(micros)) => {
            return i32::try_from(micros.div_euclid(HOUR_MICROS))
                .ok()
                .map(Datum::int);
        }
        (_, PrimitiveLiteral::Long(micros)) => {
            Datum::date(micros.div_euclid(24 * HOUR_MICROS) as i32)
        }
        _ => value.clone(),
    };
    let function = create_transform_function(&transform).ok()?;
    function.transform_literal_result(&date).ok()
}
