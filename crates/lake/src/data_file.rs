//! What a table's manifest says of a file, from that file's statistics.

use std::collections::HashMap;

use iceberg::spec::{
    DataContentType, DataFile, DataFileBuilder, DataFileFormat, Datum, PrimitiveLiteral,
    PrimitiveType, Schema,
};
use skysort_core::table::is_same_name;
use skysort_engine::result::File;
use skysort_engine::{ErrorKind, Result};
use skysort_tables::{FileStatistics, LeafStatistics};

use crate::objects::damaged;
use crate::settings::Metrics;

/// All that the `file` at `url`, which has this `schema`, tells of itself.
pub fn describe(
    url: &str,
    file: &File,
    statistics: &FileStatistics,
    schema: &Schema,
) -> Result<DataFileBuilder> {
    if statistics.rows != file.records {
        return Err(damaged(
            url,
            "it does not have the rows that its manifest lists",
        ));
    }
    let [mut sizes, mut values, mut nulls, mut nans] = [(); 4].map(|()| HashMap::new());
    let [mut lower, mut upper] = [(); 2].map(|()| HashMap::new());
    for leaf @ &LeafStatistics { id, .. } in &statistics.leaves {
        let Some(kind) = schema
            .field_by_id(id)
            .and_then(|it| it.field_type.as_primitive_type())
        else {
            continue;
        };
        sizes.insert(id, leaf.bytes);
        if let Some(count) = leaf.nulls {
            values.insert(id, statistics.rows);
            nulls.insert(id, count);
        }
        if let Some((low, high)) = bounds(leaf, kind) {
            lower.insert(id, low);
            upper.insert(id, high);
            // A job gives a column that has a NaN no bounds.
            nans.extend(
                matches!(kind, PrimitiveType::Float | PrimitiveType::Double).then_some((id, 0)),
            );
        }
    }
    let starts = statistics.group_starts.iter().map(|&it| it as i64);
    let mut described = DataFileBuilder::default();
    described
        .content(DataContentType::Data)
        .file_format(DataFileFormat::Parquet)
        .file_path(url.to_owned())
        .file_size_in_bytes(file.bytes)
        .record_count(file.records)
        .split_offsets(Some(starts.collect()))
        .column_sizes(sizes)
        .value_counts(values)
        .null_value_counts(nulls)
        .nan_value_counts(nans)
        .lower_bounds(lower)
        .upper_bounds(upper);
    Ok(described)
}

/// Fails if `file`, which has this `schema`, has a time before 1900 in one of these `columns`.
pub fn check_modern(file: &DataFile, schema: &Schema, columns: &[String]) -> Result<()> {
    const MICROS_OF_1900: i64 = -2_208_988_800_000_000;
    for (&id, least) in file.lower_bounds() {
        let name = schema.name_by_field_id(id).unwrap_or_default();
        let mut outer = name
            .match_indices('.')
            .map(|it| &name[..it.0])
            .chain([name]);
        if matches!(
            least.data_type(),
            PrimitiveType::Timestamp | PrimitiveType::Timestamptz
        ) && *least.literal() < PrimitiveLiteral::Long(MICROS_OF_1900)
            && outer.any(|name| columns.iter().any(|it| is_same_name(it, name)))
        {
            return Err(ErrorKind::Input.error(format!(
                "column `{name}` has a time before 1900 in Spark's legacy calendar, which Iceberg lacks. Write \
                 the files again with Spark 3.1 or later, and spark.sql.parquet.int96RebaseModeInWrite=CORRECTED"
            )));
        }
    }
    Ok(())
}

/// Leaves in what is `described` of `file` only the `metrics` that each column may have. Those with the
/// ids in `cut` have no whole values for bounds.
pub fn limit(
    described: &mut DataFileBuilder,
    file: &DataFile,
    cut: &[i32],
    metrics: &HashMap<i32, Metrics>,
) {
    let counts = |all: &HashMap<i32, u64>| {
        let kept = all.clone().into_iter();
        kept.filter(|it| metrics[&it.0] != Metrics::None).collect()
    };
    // The start of a value is below it, so only a lower bound can be cut.
    let bounds = |all: &HashMap<i32, Datum>, may_cut: bool| {
        HashMap::from_iter(all.iter().filter_map(|(&id, bound)| {
            let length = match metrics[&id] {
                Metrics::Bounds(length) => length,
                Metrics::Full if !cut.contains(&id) => usize::MAX,
                _ => return None,
            };
            let start = match bound.literal() {
                PrimitiveLiteral::String(it) => {
                    Datum::string(String::from_iter(it.chars().take(length)))
                }
                PrimitiveLiteral::Binary(it) => Datum::binary(it.iter().copied().take(length)),
                _ => bound.clone(),
            };
            (may_cut || start.literal() == bound.literal()).then_some((id, start))
        }))
    };
    described
        .column_sizes(counts(file.column_sizes()))
        .value_counts(counts(file.value_counts()))
        .null_value_counts(counts(file.null_value_counts()))
        .nan_value_counts(counts(file.nan_value_counts()))
        .lower_bounds(bounds(file.lower_bounds(), true))
        .upper_bounds(bounds(file.upper_bounds(), false));
}

fn bounds(leaf: &LeafStatistics, kind: &PrimitiveType) -> Option<(Datum, Datum)> {
    let [low, high] = leaf.bounds.clone()?.map(|mut bytes| {
        if !leaf.is_big_endian && matches!(kind, PrimitiveType::Decimal { .. }) {
            // Iceberg's decimals always are.
            bytes.0.reverse();
        }
        Datum::try_from_bytes(&bytes.0, kind.clone()).ok()
    });
    low.zip(high)
}
