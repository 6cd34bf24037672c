//! Choosing a table's partitions by a condition on their names and values.

use iceberg::spec::{PartitionField, Struct, TableMetadata, Transform};
use skysort_engine::{ErrorKind, Result};
use skysort_tables::Pruner;

use crate::layout;

const DATE: &[u8] = b"0000-00-00";

/// Tells whether the partition of a spec of `table` that has some values satisfies `condition`.
pub fn satisfying<'a>(
    table: &'a TableMetadata,
    condition: &str,
) -> Result<impl FnMut(i32, &Struct) -> bool + use<'a>> {
    let fields = table.partition_specs_iter().flat_map(|it| it.fields());
    let pruner = Pruner::of_partitions(condition, fields.map(|it| it.name.clone()).collect());
    let mut pruner = pruner.map_err(|why| ErrorKind::Usage.error(why))?;
    let by_start = compared_by_start(table, &pruner)?;
    Ok(move |spec_id, values: &Struct| {
        !pruner.skips(&layout::folder_of(table, spec_id, values, &by_start))
    })
}

/// The partitions of `table` that `pruner` compares with dates or times, and not with names such as `'2026-03'`.
fn compared_by_start<'a>(
    table: &'a TableMetadata,
    pruner: &Pruner,
) -> Result<Vec<&'a PartitionField>> {
    let mut found = Vec::new();
    for field in table.partition_specs_iter().flat_map(|it| it.fields()) {
        // A period's name sorts rightly against any other time.
        let is_start: fn(&[u8]) -> bool = match field.transform {
            Transform::Year => |time| time[4..].starts_with(b"-01-01"),
            Transform::Month => |time| time[7..].starts_with(b"-01"),
            Transform::Hour => |time| time.len() > DATE.len(),
            _ => continue,
        };
        let (times, names): (Vec<_>, Vec<_>) = pruner
            .literals(&field.name)
            .into_iter()
            .partition(|it| is_time(it));
        if names.is_empty() && !times.is_empty() {
            found.push(field);
        } else if times.into_iter().any(is_start) {
            return Err(ErrorKind::Usage.error(format!(
                "--where compares the partition `{}` both with names of periods and with times; write them all in one way",
                field.name
            )));
        }
    }
    Ok(found)
}

/// Whether `literal` starts with a date, and is not the name of an hour.
fn is_time(literal: &[u8]) -> bool {
    let shape = Vec::from_iter(
        literal
            .iter()
            .map(|&it| if it.is_ascii_digit() { b'0' } else { it }),
    );
    shape
        .strip_prefix(DATE)
        .is_some_and(|it| !it.starts_with(b"-"))
}
