//! Splits of unequal size, which let the merges begin sooner (journal/unequal-runs.md).

use serde::{Deserialize, Serialize};

/// How the sizes of splits differ. Consecutive splits form *shares*, one for each sorter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contour {
    /// How many splits a share has.
    pub share_splits: u32,
    /// The size of the last of them, in percent of the others'. A sorter downloads nothing while it
    /// finishes and uploads that one.
    pub last_percent: u8,
    /// By how many percent the last share is larger than the first. So sorters end one after another,
    /// and the merges that follow them do not all open their sources at once.
    pub rise_percent: u8,
}

impl Contour {
    /// That of splits of one size.
    pub const EVEN: Self = Self {
        share_splits: 1,
        last_percent: 100,
        rise_percent: 0,
    };

    /// Whether it is [`Self::EVEN`].
    pub fn is_even(&self) -> bool {
        *self == Self::EVEN
    }

    /// How many times the mean size the last split of the average share is.
    pub fn last_factor(self) -> f64 {
        self.full_factor() * f64::from(self.last_percent) / 100.0
    }

    /// How many times the mean size the largest split is.
    pub fn largest_factor(self) -> f64 {
        let rise = f64::from(self.rise_percent) / 100.0;
        self.full_factor() * (1.0 + rise) / (1.0 + rise / 2.0)
    }

    /// The part of `weight` that lies before each of `count` splits, and then all of it.
    pub(super) fn bounds(self, weight: u64, count: u32) -> Vec<u64> {
        let share_splits = self.share_splits.max(1);
        let shares = u128::from(count.div_ceil(share_splits));
        let size = |split: u32| {
            let is_last = (split + 1).is_multiple_of(share_splits);
            let percent = if is_last { self.last_percent } else { 100 };
            let rise = u128::from(self.rise_percent) * u128::from(split / share_splits);
            u128::from(percent.max(1)) * (100 * shares + rise)
        };
        let all: u128 = (0..count).map(size).sum();
        let ends = (0..count).scan(0, |before, split| {
            *before += size(split);
            Some((u128::from(weight) * *before / all) as u64)
        });
        [0].into_iter().chain(ends).collect()
    }

    fn full_factor(self) -> f64 {
        let splits = f64::from(self.share_splits);
        splits / (splits - 1.0 + f64::from(self.last_percent) / 100.0)
    }
}

impl Default for Contour {
    fn default() -> Self {
        Self::EVEN
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cuts::rank;

    /// The jobs of earlier releases were divided so, and their runs may have to be made again.
    #[test]
    fn even_splits_begin_at_even_ranks() {
        let ranks = Vec::from_iter((0..=7).map(|split| rank(1_000_003, 7, split)));
        assert_eq!(Contour::EVEN.bounds(1_000_003, 7), ranks);
    }

    #[test]
    fn each_share_ends_with_a_small_split_and_is_larger_than_the_one_before() {
        let contour = Contour {
            share_splits: 3,
            last_percent: 50,
            rise_percent: 20,
        };
        assert_eq!(contour.bounds(525, 6), [0, 100, 200, 250, 360, 470, 525]);
        assert!(110.0 <= 525.0 / 6.0 * contour.largest_factor());
    }
}
