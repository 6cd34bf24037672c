//! Holding the keys that a result stores to the ones that its rows were sorted by.

use skysort_core::table::{Table, key};

use super::datum::{ID_BYTES, Leaf, NULL_DATUM};
use super::fault::{Fault, Result};
use super::field_ids::field_id;
use super::keys::KeyColumn;
use super::schema::Schema;
use super::target::json_ids;

/// Reads the keys of rows that have all the columns of a result.
pub(super) struct StoredKeys {
    /// Each key, and whether it must read back as it was sorted.
    columns: Vec<(KeyColumn, bool)>,
    /// The leaves up to the last key's, and where each starts in the row in hand.
    leaves: Vec<(Leaf, usize)>,
    key: Vec<u8>,
}

impl StoredKeys {
    pub fn new(table: &Table, result: &Schema) -> Self {
        let columns = KeyColumn::all(&table.of_result(), result)
            .into_iter()
            .enumerate();
        let has_places = table.target.iter().any(|it| it.has_places());
        let columns = Vec::from_iter(columns.map(|(index, column)| {
            let id = result
                .find(table.path(&column.key.name))
                .and_then(|it| field_id(it.field));
            let is_checked = match table.partitions.get(index) {
                // The level of places is no column.
                Some(_) if has_places && index + 1 == table.partitions.len() => false,
                Some(partition) => partition.period.is_none(),
                // A table claims no order for its strings of JSON.
                None => id.is_none_or(|id| !json_ids(result).contains(&id)),
            };
            (column, is_checked)
        }));
        let count = columns.iter().filter_map(|it| Some(it.0.index? + 1)).max();
        let leaves = result.leaves().into_iter().take(count.unwrap_or(0));
        Self {
            columns,
            leaves: leaves.map(|leaf| (leaf, 0)).collect(),
            key: Vec::new(),
        }
    }

    #[inline]
    fn divide(&mut self, row: &[u8]) {
        let mut rest = &row[ID_BYTES..];
        for (leaf, start) in &mut self.leaves {
            *start = row.len() - rest.len();
            leaf.take_datum(&mut rest);
        }
    }

    /// Fails unless `row` reads back with the key that it was `sorted` by.
    #[inline]
    pub fn check(&mut self, row: &[u8], mut sorted: &[u8]) -> Result<()> {
        self.divide(row);
        for (column, is_checked) in &self.columns {
            let own;
            (own, sorted) = sorted.split_at(key::first_column_bytes(&column.key, sorted));
            if *is_checked {
                self.key.clear();
                let datum = column
                    .index
                    .map_or(NULL_DATUM, |leaf| &row[self.leaves[leaf].1..]);
                column.encode(datum, &mut self.key)?;
                if self.key != own {
                    return Err(changed(column, own, &self.key));
                }
            }
        }
        Ok(())
    }

    /// The value of each key in `row`, if that is a string.
    pub fn strings(&mut self, row: &[u8]) -> Vec<Option<Vec<u8>>> {
        self.divide(row);
        let string = |it: &KeyColumn| {
            it.string(&row[self.leaves[it.index?].1..])
                .map(<[u8]>::to_vec)
        };
        self.columns.iter().map(|it| string(&it.0)).collect()
    }
}

#[cold]
fn changed(column: &KeyColumn, sorted: &[u8], stored: &[u8]) -> Fault {
    let [sorted, stored] = [sorted, stored].map(|it| {
        let value = key::decode(std::slice::from_ref(&column.key), it)
            .pop()
            .flatten();
        value.map_or("a null".to_owned(), |it| format!("`{it:.80}`"))
    });
    Fault::Refused(format!(
        "the key `{}` was sorted as {sorted}, but its column's type makes {stored} of it, so the result would be \
         out of order. Sort by another column, or turn the Parquet into text with `skysort cat`, and sort all as text",
        column.key.name
    ))
}
