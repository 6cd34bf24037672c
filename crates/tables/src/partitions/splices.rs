//! Finding the [`Splice`] that a row lies in.

use std::collections::HashMap;

use skysort_core::table::{Key, Place, Splice, Table, key};

/// The splices of a job.
pub(super) struct Splices {
    /// Those of each partition in order, each with its place as a key, by the partition's key.
    by_partition: HashMap<Vec<u8>, Vec<(Splice, Vec<u8>)>>,
    /// The first column to sort by.
    first: Key,
    /// The key of the place of a row that lies in no splice.
    elsewhere: Vec<u8>,
    is_in_place: bool,
    is_result: bool,
}

impl Splices {
    /// Those of `table`, if it has any. They give the value of its last level of partitions.
    pub fn of(table: &Table) -> Option<Self> {
        let target = table.target.as_ref().filter(|it| it.has_places())?;
        let (splices, (_, levels)) = (&target.splices, table.partitions.split_last()?);
        let (mut by_partition, mut null) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for splice in splices {
            let values = levels.iter().zip(&splice.partition);
            let values =
                Vec::from_iter(values.map(|(level, value)| Some(level.key_value(value.as_ref()?))));
            // The rows of a partition that cannot be spelt lie in no splice.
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
            first: (table.sort_keys().first().or(table.keys.last()))?.clone(),
            elsewhere: null,
            is_in_place: target.in_place.is_some(),
            is_result: table.is_result,
        })
    }

    /// Takes in that the next rows are those of the file at `url`.
    pub fn begin_file(&mut self, url: &str) {
        if !self.is_in_place {
            return;
        }
        let place = match Place::replaced_by(url).filter(|_| self.is_result) {
            Some(place) => place.to_owned(),
            None => Place::name_for(url),
        };
        self.elsewhere.clear();
        key::text(place.as_bytes(), false, &mut self.elsewhere);
    }

    /// The key of the place of a row that has this `partition`, and these `keys` to sort by.
    pub fn place(&self, partition: &[u8], keys: &[u8]) -> &[u8] {
        if self.is_in_place {
            return &self.elsewhere;
        }
        let value = &keys[..key::first_column_bytes(&self.first, keys)];
        let splices = self.by_partition.get(partition).map_or(&[][..], |it| it);
        let begun = splices.partition_point(|it| *it.0.from <= *value);
        let last = splices[..begun].last();
        let holding = last.filter(|(it, _)| it.through.is_empty() || *value <= *it.through);
        holding.map_or(&self.elsewhere, |it| &it.1)
    }
}
