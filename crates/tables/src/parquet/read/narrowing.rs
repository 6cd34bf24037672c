//! Finding the stored values that an Iceberg table's types cannot hold, while their file and row are still known.

use std::collections::HashMap;

use parquet::schema::types::ColumnDescriptor;
use skysort_core::table::Table;

use crate::parquet::cast::Cast;
use crate::parquet::datum::{Entry, Leaf};
use crate::parquet::fault::{Fault, Result};
use crate::parquet::meaning::{Meaning, describe};
use crate::parquet::schema::Schema;
use crate::parquet::target::{columns_of, nearest_leaf};

/// A leaf of one file whose values may not all fit the type that the table has for it, or will give it.
pub(super) struct Narrowed {
    /// Which of the file's leaves it is.
    pub index: usize,
    leaf: Leaf,
    cast: Cast,
    name: String,
    in_table: String,
}

impl Narrowed {
    /// Those among the `kept` leaves of a file of `table` that has this `own` schema.
    pub fn all(table: &Table, own: &Schema, kept: &[usize]) -> Result<Vec<Self>> {
        let Some(target) = table.target.as_deref().filter(|it| !it.is_source) else {
            return Ok(Vec::new());
        };
        let columns = Some(columns_of(target)?).filter(|it| !it.is_empty());
        let schema = columns.map(|it| Schema::new(it, Vec::new())).transpose()?;
        // Arrow has another name for a list's elements.
        let path = |leaf: &ColumnDescriptor| {
            (leaf.path().string().to_lowercase()).replace(".list.item", ".list.element")
        };
        let leaves = schema.iter().flat_map(|it| it.descriptor.columns());
        let known = HashMap::<_, _>::from_iter(leaves.map(|it| (path(it), it.self_type())));
        let narrowed = kept.iter().filter_map(|&index| {
            let column = own.descriptor.column(index);
            let field = match known.get(&path(&column)) {
                Some(&field) => field.clone(),
                None => nearest_leaf(column.self_type())?,
            };
            let cast = Cast::new(column.self_type(), &field).filter(|cast| match cast {
                Cast::Same | Cast::Padded { .. } => false,
                // Floats always fit doubles, and doubles beside a table's floats are refused as a whole.
                Cast::Double { from } | Cast::Single { from } => {
                    !matches!(from, Meaning::Float { .. })
                }
                Cast::Exact { .. } | Cast::Time { .. } | Cast::TimeOfDay { .. } => true,
            })?;
            Some(Self {
                index,
                leaf: Leaf::of(&column),
                cast,
                name: column.path().string(),
                in_table: describe(&field),
            })
        });
        Ok(narrowed.collect())
    }

    /// Fails unless the table can hold every value in the `datum` that these bytes start with. It writes them to `room`.
    #[inline]
    pub fn check(&self, mut datum: &[u8], room: &mut Vec<u8>) -> Result<()> {
        room.clear();
        loop {
            if let Entry::Value(value) = self.leaf.take_entry(&mut datum) {
                (self.cast.put(value, Leaf::TOP_LEVEL, room)).map_err(|shown| {
                    Fault::Refused(format!(
                        "`{}` has {shown}, which the table's `{}` cannot hold. Correct it, or leave the column out with --drop",
                        self.name, self.in_table
                    ))
                })?;
            }
            if self.leaf.take_repetition(&mut datum).is_none() {
                return Ok(());
            }
        }
    }
}
