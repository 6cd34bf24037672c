//! Finding the [`Splice`] that a row lies in.

use std::collections::HashMap;

use skysort_core::table::{Key, Splice, Table, key};

/// The splices of a job.
pub(super) struct Splices {
    /// Those of each partition in order, each with its place as a key, by the partition's key.
    by_partition: HashMap<Vec<u8>, Vec<(Splice, Vec<u8>)>>,
    /// The first column to sort by.
    first: Key,
    null: Vec<u8>,
}

impl Splices {
    /// Those of `table`, if it has any. They give the value of its last level of partitions.
    pub fn of(table: &Table) -> Option<Self> {
        let splices = table.target.as_ref().map(|it| &it.splices);
        let (splices, (_, levels)) = splices
            .filter(|it| !it.is_empty())
            .zip(table.partitions.split_last())?;
        let (mut by_partition, mut null) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for splice in splices {
            let values = levels.iter().zip(&splice.partition);
            let values =
                Vec::from_iter(values.map(|(level, value)| Some(level.key_value(value.as_ref()?))));
            // The rows of a partition that cannot be spelt lie in no splice, and so make a run of their own.
            if let Ok(partition) = key::encode(
                &table.keys,
                &Vec::from_iter(values.iter().map(Option::as_deref)),
            ) {
                let mut place = Vec::new();
                key::text(splice.place.as_bytes(), false, &mut place);
                by_partition
                    .entry(partition)
                    .or_default()
                    .push((splice.clone(), place));
            }
        }
        key::null(&mut null);
        Some(Self {
            by_partition,
            first: table.sort_keys().first()?.clone(),
            null,
        })
    }

    /// The key of the place of a row that has this `partition`, and these `keys` to sort by.
    pub fn place(&self, partition: &[u8], keys: &[u8]) -> &[u8] {
        let value = &keys[..key::first_column_bytes(&self.first, keys)];
        let splices = self.by_partition.get(partition).map_or(&[][..], |it| it);
        let begun = splices.partition_point(|it| *it.0.from <= *value);
        let last = splices[..begun].last();
        let holding = last.filter(|(it, _)| it.through.is_empty() || *value <= *it.through);
        holding.map_or(&self.null, |it| &it.1)
    }
}
