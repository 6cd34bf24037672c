//! Splits of unequal size, which let the merges begin sooner (journal/unequal-runs.md).

use serde::{Deserialize, Serialize};

/// The size of a full split, in the units that keep [`Contour::bounds`] exact.
const FULL: u64 = 10_000;

/// How the sizes of splits differ. Consecutive splits form *shares*, one for each sorter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contour {
    /// How many splits a share has.
    pub share_splits: u32,
    /// The size of each of a share's last splits, in percent of the one before it. A sorter downloads
    /// nothing while it finishes and uploads the very last.
    pub last_percent: u8,
    /// How many splits shrink so, before the very last.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub more_small_splits: u8,
    /// By how many percent the last share is larger than the first. So sorters end one after another,
    /// and the merges that follow them do not all open their sources at once.
    pub rise_percent: u8,
}

fn is_zero(count: &u8) -> bool {
    *count == 0
}

impl Contour {
    /// The contour of splits of one size.
    pub const EVEN: Self = Self {
        share_splits: 1,
        last_percent: 100,
        more_small_splits: 0,
        rise_percent: 0,
    };

    /// Whether it is [`Self::EVEN`].
    pub fn is_even(&self) -> bool {
        *self == Self::EVEN
    }

    /// How many times the mean size the last split of the average share is.
    pub fn last_factor(self) -> f64 {
        self.size(self.share_splits.max(1) - 1) as f64 / self.mean_size()
    }

    /// How many times the mean size the largest split is.
    pub fn largest_factor(self) -> f64 {
        let rise = f64::from(self.rise_percent) / 100.0;
        FULL as f64 / self.mean_size() * (1.0 + rise) / (1.0 + rise / 2.0)
    }

    /// How many splits of the mean size the first `splits` amount to, if shares are equal.
    pub fn mean_splits(self, splits: u32) -> f64 {
        let begun = splits % self.share_splits.max(1);
        if begun == 0 {
            return splits.into();
        }
        f64::from(splits - begun) + self.size_of_first(begun) as f64 / self.mean_size()
    }

    /// The part of `weight` that lies before each of `count` splits, and then all of it.
    pub(super) fn bounds(self, weight: u64, count: u32) -> Vec<u64> {
        let share_splits = self.share_splits.max(1);
        let shares = u128::from(count.div_ceil(share_splits));
        let size = |split: u32| {
            let rise = u128::from(self.rise_percent) * u128::from(split / share_splits);
            u128::from(self.size(split % share_splits)) * (100 * shares + rise)
        };
        let all: u128 = (0..count).map(size).sum();
        let ends = (0..count).scan(0, |before, split| {
            *before += size(split);
            Some((u128::from(weight) * *before / all) as u64)
        });
        [0].into_iter().chain(ends).collect()
    }

    fn full_splits(self) -> u32 {
        (self.share_splits).saturating_sub(1 + u32::from(self.more_small_splits))
    }

    /// The size of the split at `place` in its share.
    fn size(self, place: u32) -> u64 {
        let shrink = |size: u64, _| (size * u64::from(self.last_percent.min(100)) / 100).max(1);
        (self.full_splits()..=place).fold(FULL, shrink)
    }

    fn size_of_first(self, splits: u32) -> u64 {
        let full = splits.min(self.full_splits());
        u64::from(full) * FULL + (full..splits).map(|place| self.size(place)).sum::<u64>()
    }

    fn mean_size(self) -> f64 {
        let splits = self.share_splits.max(1);
        self.size_of_first(splits) as f64 / f64::from(splits)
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
            more_small_splits: 0,
            rise_percent: 20,
        };
        assert_eq!(contour.bounds(525, 6), [0, 100, 200, 250, 360, 470, 525]);
        assert!(110.0 <= 525.0 / 6.0 * contour.largest_factor());
    }

    #[test]
    fn several_splits_shrink_by_one_ratio_and_the_scheduler_knows_their_sizes() {
        let contour = Contour {
            share_splits: 4,
            last_percent: 50,
            more_small_splits: 1,
            rise_percent: 0,
        };
        let bounds = contour.bounds(550, 8);
        assert_eq!(bounds, [0, 100, 200, 250, 275, 375, 475, 525, 550]);
        let expected = |splits| (contour.mean_splits(splits) * 550.0 / 8.0).round() as u64;
        assert_eq!(Vec::from_iter((0..=8).map(expected)), bounds);
        assert!((contour.last_factor() * 550.0 / 8.0 - 25.0).abs() < 1e-9);
    }
}
