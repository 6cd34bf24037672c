//! Which delete files may apply to a data file.

use std::collections::HashMap;

use iceberg::spec::Struct;

use crate::manifest::Entry;
use crate::snapshot::{self, Listed};

/// The delete files of a snapshot. Of several with the same reach, it keeps the newest.
#[derive(Default)]
pub struct Deletes<'a> {
    /// Those that name one data file. Some readers go by that path alone.
    by_path: HashMap<&'a [u8], &'a Entry>,
    /// The others by their partitions, or by none if they reach into all.
    by_partition: HashMap<Option<(i32, &'a Struct)>, &'a Entry>,
}

impl<'a> Deletes<'a> {
    pub fn of(contents: &'a [Listed]) -> Self {
        let mut all = Self::default();
        for delete in snapshot::entries(contents).filter(|it| !it.is_data) {
            let kept = match &delete.deletes_within {
                Some([least, greatest]) if least == greatest => {
                    all.by_path.entry(least).or_insert(delete)
                }
                _ => {
                    let is_local = delete.values.iter().any(|it| it.is_some());
                    let partition = is_local.then(|| delete.partition());
                    all.by_partition.entry(partition).or_insert(delete)
                }
            };
            if newest_reached(delete) > newest_reached(kept) {
                *kept = delete;
            }
        }
        all
    }

    /// The URL of one that may apply to `file`.
    pub fn for_file(&self, file: &'a Entry) -> Option<&'a str> {
        let around = [None, Some(file.partition())].map(|it| self.by_partition.get(&it));
        let mut later =
            (around.into_iter().flatten()).filter(|it| file.sequence_number <= newest_reached(it));
        let found = self.by_path.get(file.path.as_bytes()).or(later.next());
        found.map(|it| &*it.path)
    }
}

/// The sequence number of the newest rows that `delete` can take away. Deletes by equality spare their own snapshot's.
fn newest_reached(delete: &Entry) -> i64 {
    delete.sequence_number - i64::from(delete.is_by_equality)
}
