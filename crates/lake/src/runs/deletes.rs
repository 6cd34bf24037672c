//! Which delete files apply to a data file, by the rules of Iceberg's scan planning.

use std::collections::HashMap;

use iceberg::spec::{Struct, TableMetadata};

use crate::manifest::Entry;
use crate::snapshot::{self, Listed};

/// The delete files of a snapshot.
#[derive(Default)]
pub struct DeleteIndex<'a> {
    /// The deletes by position that name one data file. Some readers go by that path alone.
    by_path: HashMap<&'a [u8], Vec<&'a Entry>>,
    /// The others by their partitions, or by none if they reach into all.
    by_partition: HashMap<Option<(i32, &'a Struct)>, Vec<&'a Entry>>,
}

impl<'a> DeleteIndex<'a> {
    pub fn of(table: &TableMetadata, contents: &'a [Listed]) -> Self {
        let mut all = Self::default();
        for delete in snapshot::entries(contents).filter(|it| !it.is_data) {
            let group = match &delete.deletes_within {
                Some([least, greatest]) if least == greatest => {
                    all.by_path.entry(least).or_default()
                }
                _ => {
                    let spec = table.partition_spec_by_id(delete.spec_id);
                    let is_global =
                        delete.is_by_equality() && spec.is_some_and(|it| it.is_unpartitioned());
                    all.by_partition
                        .entry((!is_global).then(|| delete.partition()))
                        .or_default()
                }
            };
            group.push(delete);
        }
        all
    }

    /// Those that apply to `file`. Deletes by equality spare the rows of their own snapshot.
    pub fn for_file(&self, file: &'a Entry) -> impl Iterator<Item = &'a Entry> {
        let path = file.path.as_bytes();
        let around = [None, Some(file.partition())].map(|it| self.by_partition.get(&it));
        let near = (around.into_iter().chain([self.by_path.get(path)]))
            .flatten()
            .flatten();
        near.copied().filter(move |delete| {
            let is_within = |[least, greatest]: &[Vec<u8>; 2]| {
                **least <= *path && (*path <= **greatest || path.starts_with(greatest))
            };
            file.sequence_number + i64::from(delete.is_by_equality()) <= delete.sequence_number
                && delete.deletes_within.as_ref().is_none_or(is_within)
        })
    }
}
