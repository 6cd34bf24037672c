//! The [hints](super::hints) that the footers of a result will give, from those of its input. A later job that merges
//! the result reads no footer before its last pass.

use std::collections::HashSet;

use parquet::schema::types::Type;

use super::hints::{Hint, Hints};
use super::meaning::Meaning;
use super::profile::Seen;
use super::schema::{Schema, leaf_count};
use super::union::Pairing;

impl Hints {
    /// Those of a `result` whose values have [needed](super::union::Union::needed) this root, and that has
    /// [far](Hints::far_paths) times at these paths.
    pub(super) fn of_union(result: &Schema, needed: &Type, far: &HashSet<String>) -> Self {
        let mut hints = Self::default();
        hints.add_hollow(result.descriptor.root_schema(), None, needed, 0);
        for (leaf, column) in result.descriptor.columns().iter().enumerate() {
            if far.contains(&column.path().string().to_lowercase()) {
                hints.0.insert(leaf, Hint::Far);
            }
        }
        hints
    }

    /// The same, with those of the last leaves of `schema`, which folders give, and which `are_null` or not.
    pub(super) fn with_folders(
        mut self,
        schema: &Schema,
        are_null: impl DoubleEndedIterator<Item = bool>,
    ) -> Self {
        let leaves = (0..schema.descriptor.num_columns())
            .rev()
            .zip(are_null.rev());
        (self.0).extend(leaves.filter(|it| it.1).map(|it| (it.0, Hint::NoValues)));
        self
    }

    /// Adds the leaves of `field`, from `first` on, for which nothing is `needed`.
    fn add_hollow(&mut self, field: &Type, parent: Option<&Type>, needed: &Type, mut first: usize) {
        if Meaning::of(needed) == Meaning::Null {
            let leaves = first..first + leaf_count(field);
            self.0.extend(leaves.map(|leaf| (leaf, Hint::NoValues)));
        } else if field.is_group() && needed.is_group() {
            let (own, others) = (field.get_fields(), needed.get_fields());
            for (index, inner) in own.iter().enumerate() {
                if let Some(partner) = Pairing::of(field, parent).partner(index, own, others) {
                    self.add_hollow(inner, Some(field), &others[partner], first);
                }
                first += leaf_count(inner);
            }
        }
    }
}

impl Seen {
    /// The hints of the result that has this profile.
    pub(super) fn hints_of_result(self) -> Hints {
        match self {
            Self::Schemas(_) => Hints::default(),
            Self::Hinted(mut all) => all.swap_remove(0).1,
            Self::Union { hints, .. } => hints,
            Self::Fields(fields) | Self::Renamed { fields, .. } => fields.hints(),
            Self::Mixed { all, .. } => all.hints_of_result(),
        }
    }
}
