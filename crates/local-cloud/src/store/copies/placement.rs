//! Which stores form each group, and where a name belongs. Stores are numbered from 0, in the order
//! of the fleet's list.

use std::collections::HashSet;

use crate::{
    entry::{PARTS, name_of_history},
    options::Conditions,
    store::layout::home_of,
};

/// A group's entries outlast the loss of any minority of this many stores. More would only add to
/// the cost of each write.
const REPLICAS: usize = 11;
/// The fewest stores of which a majority is left after one is lost.
const SMALLEST_GROUP: usize = 3;

pub struct Placement {
    pub stores: usize,
    pub groups: usize,
    copies: usize,
    scratch_buckets: HashSet<String>,
}

impl Placement {
    pub fn new(stores: usize, per_group: usize, copies: usize, conditions: &Conditions) -> Self {
        assert!((2..=stores).contains(&copies));
        let most_groups = (stores / SMALLEST_GROUP.max(2 * copies - 1)).max(1);
        Self {
            stores,
            groups: stores.div_ceil(per_group).min(most_groups),
            copies,
            scratch_buckets: conditions.scratch_bucket_names().into_iter().collect(),
        }
    }

    pub fn group_of(&self, store: usize) -> usize {
        store % self.groups
    }

    pub fn stores_of(&self, group: usize) -> impl Iterator<Item = usize> + use<> {
        (group..self.stores).step_by(self.groups)
    }

    /// The stores that each keep a replica of the group's entries.
    pub fn replicas_of(&self, group: usize) -> Vec<usize> {
        let count = REPLICAS.max(2 * self.copies - 1);
        self.stores_of(group).take(count).collect()
    }

    /// The stores that may hold a name's bytes, in the order in which they are tried. Its usual holders
    /// are neighbours. The next differ by name, so that no one store inherits all of a lost one's work.
    pub fn candidates(&self, name: &str) -> impl Iterator<Item = usize> + use<> {
        let name = name_of_history(name).unwrap_or(name);
        let home = home_of(name, self.stores);
        let mut stores = Vec::from_iter(self.stores_of(self.group_of(home)));
        stores.rotate_left(home / self.groups);
        let spares = &mut stores[self.copies_of(name)..];
        let draw = home_of(name, self.stores * spares.len().max(1)) / self.stores;
        spares.rotate_left(draw);
        stores.into_iter()
    }

    /// How many stores should hold a name's bytes.
    pub fn copies_of(&self, name: &str) -> usize {
        let name = name_of_history(name).unwrap_or(name);
        let name = name.strip_prefix(PARTS).unwrap_or(name);
        let bucket = name.split('/').next().unwrap_or_default();
        match self.scratch_buckets.contains(bucket) {
            true => 1,
            false => self.copies,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_can_lie_on_any_store_of_one_group_that_outlasts_its_losses() {
        for (stores, per_group, copies) in [(3, 2, 2), (7, 2, 2), (11, 2, 3), (1000, 32, 2)] {
            let placement = Placement::new(stores, per_group, copies, &Conditions::default());
            for name in (0..200).map(|number| format!("data/{number}")) {
                let mut candidates: Vec<_> = placement.candidates(&name).collect();
                let group = placement.group_of(candidates[0]);
                candidates.sort_unstable();
                assert!(placement.stores_of(group).eq(candidates));
                assert!(placement.replicas_of(group).len() > 2 * (copies - 1));
            }
        }
    }

    #[test]
    fn a_lost_stores_names_fall_on_all_of_its_group() {
        let placement = Placement::new(100, 32, 2, &Conditions::default());
        for (bucket, copies) in [("skysort-scratch-0", 1), ("data", 2)] {
            let names = (0..30_000).map(|number| format!("{bucket}/{number}"));
            let heirs: HashSet<_> = (names.filter(|name| home_of(name, 100) == 12))
                .filter_map(|name| placement.candidates(&name).nth(copies))
                .collect();
            assert_eq!(heirs.len(), 25 - copies);
        }
    }
}
