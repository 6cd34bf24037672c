//! Making Parquet rows of text records.
//!
//! In the first pass a [`Profiler`] sees every record, and narrows down the types that each column
//! could have. In the last, a [`Shredder`] parses each record as the types that were left.

mod names;
mod profiler;
mod scalar;
mod shape;
mod shredder;

use skysort_core::table::{Format, KeyType, Table};

pub use self::profiler::Profiler;
use self::scalar::Types;
pub(super) use self::shape::Fields;
use self::shape::Shape;
pub(super) use self::shredder::Shredder;
use super::fault::{Fault, Result};
use super::schema::Schema;
use crate::text::lines;

/// Each leaf costs a writer memory whether or not it has values.
const MAX_LEAVES: usize = 10_000;

/// The columns that the result of `table` has before any record is seen.
pub(super) fn least_fields(table: &Table) -> Fields {
    let names = match &table.dialect {
        Some(dialect) => names::distinct(&dialect.names, &table.keys),
        None if table.format == Format::Lines => lines::names(table),
        None => Vec::new(),
    };
    let mut fields = Fields(names.into_iter().map(|name| (name, Shape::Null)).collect());
    add_keys(table, &mut fields);
    fields
}

/// Makes sure that `fields` has the keys of `table`, and that those which sort as text stay text.
fn add_keys(table: &Table, fields: &mut Fields) {
    for key in &table.keys {
        let index = fields.find_or_add(&key.name, 0);
        if key.key_type == KeyType::Text {
            fields.0[index].1 = Shape::Scalar(Types::TEXT);
        }
    }
}

/// The schema of a result with these `fields`.
pub(super) fn schema(fields: &Fields) -> Result<Schema> {
    let schema = Schema::new(fields.to_parquet()?, Vec::new())?;
    if schema.descriptor.num_columns() > MAX_LEAVES {
        return Err(Fault::Refused(too_many_columns()));
    }
    Ok(schema)
}

fn too_many_columns() -> String {
    format!(
        "the records have more than {MAX_LEAVES} different fields, which is too many columns for \
         Parquet. Sort them without --to parquet"
    )
}
