//! Which store's index lists which shard. Stores and their shards are numbered from 0, in the order
//! of the fleet's list.

use twox_hash::XxHash3_64;

use crate::entry::{object_of_part, object_of_upload};

/// The store that a name hashes to.
pub fn home_of(name: &str, stores: usize) -> usize {
    let name = object_of_upload(name)
        .or(object_of_part(name))
        .unwrap_or(name);
    (XxHash3_64::oneshot(name.as_bytes()) % stores as u64) as usize
}

#[derive(Clone, Copy)]
pub struct Layout {
    pub shards: usize,
    /// The first so many stores answer listings.
    pub indexes: usize,
}

impl Layout {
    pub fn new(shards: usize, shards_per_index: usize) -> Self {
        Self {
            shards,
            indexes: shards.div_ceil(shards_per_index),
        }
    }

    pub fn index_of(self, shard: usize) -> usize {
        shard % self.indexes
    }

    /// The shards that a store's index lists.
    pub fn listed_by(self, store: usize) -> impl Iterator<Item = usize> {
        (0..self.shards).filter(move |&shard| self.index_of(shard) == store)
    }

    /// A shard that shares its disk with its index also reports to another store, which would
    /// notice a loss of both.
    pub fn witness_of(self, shard: usize) -> Option<usize> {
        (shard < self.indexes && self.shards > 1)
            .then(|| (shard + self.indexes).min(self.shards - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shard_is_listed_once_and_remembered_on_another_disk() {
        for (shards, shards_per_index) in [(2, 128), (3, 2), (128, 128), (1000, 128)] {
            let layout = Layout::new(shards, shards_per_index);
            let counts = (0..shards).map(|store| layout.listed_by(store).count());
            assert_eq!(counts.clone().sum::<usize>(), shards);
            assert!(counts.max() <= Some(shards_per_index));
            for shard in 0..shards {
                assert_ne!(
                    layout.witness_of(shard).unwrap_or(layout.index_of(shard)),
                    shard
                );
            }
        }
    }
}
