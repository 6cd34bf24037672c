//! Telling a column of amounts from one of versions, which no number keeps: `4.10` is not `4.1`.

use serde::{Deserialize, Serialize};

use super::value::Printed;
use super::{Types, VERSION_PLACES, paddings};

/// The most fractions that are kept, for each column. Any more are taken to clash.
const MAX_FRACTIONS: usize = 500;

/// The fractions of one column that are short enough to be versions.
///
/// They may be versions if one number has two spellings among them, or if a count has gone past 9,
/// as in `4.9` and `4.10`. The verdict does not depend on their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fractions {
    /// The paddings that could give them all. While there is one, no two can clash.
    paddings: Types,
    /// The different ones, in order, unless they clash or are too many.
    distinct: Option<Vec<Fraction>>,
}

/// A number in thousandths, and the places with which it is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fraction(u64, usize);

impl Fraction {
    /// `number` without its sign, unless that is too large.
    #[inline]
    fn new(number: &Printed<'_>) -> Option<Self> {
        let places = number.fraction.len();
        let scale = 10u64.pow((VERSION_PLACES - places) as u32);
        Some(Self(number.significand()?.checked_mul(scale)?, places))
    }

    /// Whether it is like `4.10`, and the `other` is one of `4.1` to `4.9`.
    fn follows(self, other: Self) -> bool {
        let (whole, thousandths) = (self.0 / 1000, self.0 % 1000);
        (thousandths, self.1) == (100, 2) && (other.0 / 1000, other.1) == (whole, 1)
    }

    fn clashes_with(self, other: Self) -> bool {
        self.0 == other.0 || self.follows(other) || other.follows(self)
    }
}

impl Default for Fractions {
    fn default() -> Self {
        Self {
            paddings: Types::PADDINGS,
            distinct: Some(Vec::new()),
        }
    }
}

impl Fractions {
    /// Those of which it is known only that they all fit these `types`, and so have their paddings.
    pub fn fitting(types: Types) -> Self {
        match types & Types::PADDINGS {
            Types::NONE | Types::PADDINGS => Self::default(),
            paddings => Self {
                paddings,
                distinct: None,
            },
        }
    }

    /// Whether there are none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.distinct.as_ref().is_some_and(Vec::is_empty)
    }

    /// Adds `number`, which is no code, if it is such a fraction.
    #[inline]
    pub(super) fn add(&mut self, number: &Printed<'_>) {
        if !number.has_short_fraction() {
            return;
        }
        self.paddings = self.paddings & paddings(number);
        if self.distinct.is_some() {
            match Fraction::new(number) {
                Some(fraction) => self.insert(fraction),
                None => self.distinct = None,
            }
        }
    }

    #[inline]
    fn insert(&mut self, new: Fraction) {
        let Some(distinct) = &mut self.distinct else {
            return;
        };
        let Err(index) = distinct.binary_search(&new) else {
            return;
        };
        match distinct.len() == MAX_FRACTIONS || distinct.iter().any(|it| it.clashes_with(new)) {
            true => self.distinct = None,
            false => distinct.insert(index, new),
        }
    }

    /// Whether any fraction with so many `places`, that ends as these `digits` do, would leave them as they are.
    #[inline]
    pub fn have_all_like(&self, digits: u64, places: usize) -> bool {
        self.distinct.is_none() && self.are_padded_like(digits, places)
    }

    /// Whether they have the fraction with these `digits`, of which so many `places` follow its point.
    #[inline]
    pub fn have(&self, digits: u64, places: usize) -> bool {
        let fraction = Fraction(digits * 10u64.pow((VERSION_PLACES - places) as u32), places);
        fraction.0.is_multiple_of(1000)
            || self
                .distinct
                .iter()
                .any(|it| it.binary_search(&fraction).is_ok())
    }

    #[inline]
    fn are_padded_like(&self, digits: u64, places: usize) -> bool {
        let own = match (digits.is_multiple_of(10), places) {
            (true, 1) => Types::PADDINGS,
            (true, _) => Types::padded_to(places),
            (false, _) => Types::padded_within(places),
        };
        self.paddings & own == self.paddings
    }

    /// One bit for each number of places to which they may all have been padded.
    pub fn paddings(&self) -> u16 {
        (self.paddings.0 / Types::padded_to(0).0) as u16
    }

    /// Adds the `others`.
    pub fn merge(&mut self, others: Self) {
        self.paddings = self.paddings & others.paddings;
        match others.distinct {
            Some(more) => more.into_iter().for_each(|it| self.insert(it)),
            None => self.distinct = None,
        }
    }

    /// Those of `types` that keep them as they are meant.
    #[inline]
    pub fn kept_by(&self, types: Types) -> Types {
        let may_be_versions = self.distinct.is_none() && self.paddings == Types::NONE;
        match may_be_versions {
            true => types.shared_with(Types(!Types::PADDINGS.0)),
            false => types,
        }
    }
}
