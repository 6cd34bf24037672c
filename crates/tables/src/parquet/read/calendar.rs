//! Keeping the early days of Spark's legacy calendar from being taken for Gregorian ones. Their order is the same
//! in both, but their names are not.

use skysort_core::table::{Key, Table, key};

use crate::parquet::fault::{Fault, Result};
use crate::parquet::keys::KeyColumn;
use crate::parquet::meaning::Meaning;
use crate::parquet::notes::is_rebased;
use crate::parquet::schema::Schema;
use crate::transform::Condition;

/// A column in that calendar that names folders.
pub(super) struct LegacyPartition {
    pub column: KeyColumn,
    first_day: &'static str,
}

/// The first day from which the column `name` of `schema` fits both calendars, if it is in the legacy one.
fn first_day(table: &Table, schema: &Schema, name: &String) -> Option<&'static str> {
    let meaning = Meaning::of(schema.find(table.path(name))?.field);
    is_rebased(&schema.notes, meaning).then_some(match meaning {
        Meaning::Date => "1582-10-15",
        _ => "1900-01-01",
    })
}

fn key_of(written: &[u8]) -> Option<Vec<u8>> {
    let mut key = Vec::new();
    key::timestamp(written, false, &mut key).then_some(key)
}

/// Refuses the condition of `table` if it compares such a column of `schema` with an earlier time.
pub(super) fn check_condition(table: &Table, schema: &Schema, condition: &Condition) -> Result<()> {
    for (name, literals) in condition.literals() {
        if let Some(day) = first_day(table, schema, name)
            && literals
                .into_iter()
                .filter_map(key_of)
                .any(|it| Some(it) < key_of(day.as_bytes()))
        {
            return Err(Fault::Refused(format!(
                "`{name}` is in Spark's legacy calendar, in which a time before {day} has another name. Have \
                 --where compare it with that day or a later one, or write the files again with Spark 3"
            )));
        }
    }
    Ok(())
}

impl LegacyPartition {
    /// Those of `table` in a file with this `schema`.
    pub fn all(table: &Table, schema: &Schema) -> Vec<Self> {
        let levels = table
            .keys
            .iter()
            .zip(table.asked_partitions())
            .filter(|_| !table.is_result);
        Vec::from_iter(levels.filter_map(|(key, _)| {
            Some(Self {
                first_day: first_day(table, schema, &key.name)?,
                column: KeyColumn::new(
                    table,
                    &Key {
                        descending: false,
                        ..key.clone()
                    },
                    schema,
                ),
            })
        }))
    }

    /// Fails if the `datum` that these bytes start with would get the folder of another day.
    pub fn check(&self, datum: &[u8]) -> Result<()> {
        let (mut own, day) = (Vec::new(), self.first_day);
        self.column.encode(datum, &mut own)?;
        match Some(own) < key_of(day.as_bytes()) {
            false => Ok(()),
            true => Err(Fault::Refused(format!(
                "`{}` is before {day} in Spark's legacy calendar, so its folder would name another time. Write \
                 the files again with Spark 3, or leave such rows out with --where",
                self.column.key.name
            ))),
        }
    }
}
