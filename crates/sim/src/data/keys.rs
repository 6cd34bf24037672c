//! What the keys mean for a merge: which sources a range of the order draws on.
//!
//! Cuts make cells even whatever the keys are. What differs is that equal keys are taken from one
//! source after another, so streams sit idle and are closed, or have nothing to give.

use std::ops::Range;

use skysort_core::records::Keys;

/// The millionth harmonic number: Zipf's commonest key has one part in this many.
const HARMONIC: f64 = 14.39;
const EULER_GAMMA: f64 = 0.577;
/// The number of distinct keys in [`Keys::Few`].
const FEW_KEYS: f64 = 1e4;
/// Where the key of [`Keys::Hot`] lies in the order.
const HOT: Range<f64> = 0.35..0.65;

/// A place in a merge's order, from 0 to 1.
pub struct Position {
    at: f64,
    /// The stretch around it in which sources take turns.
    turns: Option<Range<f64>>,
}

impl Position {
    pub fn new(keys: Keys, at: f64) -> Self {
        let turns = match keys {
            Keys::Uniform | Keys::Clickstream => None,
            Keys::Equal | Keys::Sorted | Keys::Reversed => Some(0.0..1.0),
            Keys::Hot => Some(HOT).filter(|hot| hot.contains(&at)),
            Keys::Few => {
                let key = (at * FEW_KEYS).floor();
                Some(key / FEW_KEYS..(key + 1.0) / FEW_KEYS)
            }
            // The keys are laid out commonest first, so each starts at a harmonic number.
            Keys::Zipf => {
                let start = |key: f64| match key < 1.0 {
                    true => 0.0,
                    false => ((key + 0.5).ln() + EULER_GAMMA) / HARMONIC,
                };
                let key = ((at * HARMONIC - EULER_GAMMA).exp() - 0.5).floor();
                Some(start(key)..start(key + 1.0)).filter(|key| key.end <= 1.0)
            }
        };
        Self { at, turns }
    }

    /// The share of `source`, one of `sources`, that lies before this place.
    pub fn within(&self, source: usize, sources: usize) -> f64 {
        self.turns.as_ref().map_or(self.at, |Range { start, end }| {
            let turn = (self.at - start) / (end - start) * sources as f64 - source as f64;
            (start + (end - start) * turn.clamp(0.0, 1.0)).min(1.0)
        })
    }

    /// The source whose turn it is here, and the stretch of the order that it has to itself.
    pub fn turn(&self, sources: usize) -> Option<(usize, Range<f64>)> {
        let Range { start, end } = self.turns.clone()?;
        let length = (end - start) / sources as f64;
        let source = (((self.at - start) / length) as usize).min(sources - 1);
        let from = start + length * source as f64;
        Some((source, from..from + length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sources_shares_add_up_to_the_position() {
        for (name, keys) in Keys::ALL {
            for at in (0..=1000).map(|step| f64::from(step) / 1000.0) {
                let position = Position::new(keys, at);
                let mean = (0..7).map(|source| position.within(source, 7)).sum::<f64>() / 7.0;
                assert!((mean - at).abs() < 1e-9, "{name} at {at}: {mean}");
            }
        }
    }

    #[test]
    fn sorted_sources_take_one_turn_each() {
        assert_eq!(
            Position::new(Keys::Sorted, 0.6).turn(4),
            Some((2, 0.5..0.75))
        );
        assert_eq!(Position::new(Keys::Uniform, 0.6).turn(4), None);
    }
}
