//! Choosing a table's partitions by a condition on their names and values.

use iceberg::spec::{PartitionField, PrimitiveType, Struct, TableMetadata, Transform};
use skysort_core::table::key::{self, Timestamp};
use skysort_core::table::{Partition, Period};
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

/// Fails unless each literal that `condition` compares a partition of `table` with is exactly a value of that partition.
/// Any other would be compared as text, or cut a period in two, and a command that removes rows cannot afford either.
pub fn check_values(table: &TableMetadata, condition: &str) -> std::result::Result<(), String> {
    let fields = || table.partition_specs_iter().flat_map(|it| it.fields());
    let pruner = Pruner::of_partitions(condition, fields().map(|it| it.name.clone()).collect())?;
    for field in fields() {
        let source = table.current_schema().field_by_id(field.source_id);
        let kind = source.and_then(|it| field.transform.result_type(&it.field_type).ok());
        let period = layout::period_of(field.transform);
        for literal in pruner.literals(&field.name) {
            let text = String::from_utf8_lossy(literal);
            let (fits, form) = match (period, kind.as_ref().and_then(|it| it.as_primitive_type())) {
                (Some(period), _) => (is_period(period, &text), period_form(period)),
                (_, None | Some(PrimitiveType::String)) => continue,
                (_, Some(PrimitiveType::Boolean)) => {
                    (["true", "false"].contains(&&*text), "true or false")
                }
                (
                    _,
                    Some(
                        PrimitiveType::Date | PrimitiveType::Timestamp | PrimitiveType::Timestamptz,
                    ),
                ) => (
                    Timestamp::parse(literal).is_some(),
                    "a date or a time, such as '2026-03-05'",
                ),
                _ => (key::number(literal, false, &mut Vec::new()), "a number"),
            };
            if !fits {
                let finer = source
                    .filter(|_| period.is_some())
                    .map(|it| format!(". For any other time, compare `{}`", it.name));
                return Err(format!(
                    "--where compares `{}` with '{text}', and needs {form}{}",
                    field.name,
                    finer.unwrap_or_default()
                ));
            }
        }
    }
    Ok(())
}

/// Whether `text` is the name of a `period`, or its first instant. A date may be meant for all of its hours.
fn is_period(period: Period, text: &str) -> bool {
    let level = Partition {
        name: String::new(),
        period: Some(period),
        clock: None,
        has_plain_marks: false,
    };
    let is_start = |time: Timestamp| {
        let mut instant = Vec::new();
        key::instant(time.nanoseconds, false, &mut instant);
        (time.has_time || period != Period::Hour)
            && period
                .keys_around(&instant)
                .is_some_and(|it| it.start == instant)
    };
    level.key_value(text) != text
        || is_time(text.as_bytes()) && Timestamp::parse(text.as_bytes()).is_some_and(is_start)
}

fn period_form(period: Period) -> &'static str {
    match period {
        Period::Hour => "an hour, such as '2026-03-05-09'",
        Period::Day => "a day, such as '2026-03-05'",
        Period::Month => "a month, such as '2026-03'",
        Period::Year => "a year, such as 2026",
    }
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
