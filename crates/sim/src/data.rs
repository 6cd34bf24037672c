//! What the keys mean for a merge: which sources a range of the order draws on, and how well blocks compress.
//!
//! Cuts make cells even whatever the keys are. What differs is that equal keys are taken from one source after
//! another, so streams sit idle and are closed, or have nothing to give.

use std::ops::Range;

use skysort_core::records::Keys;

/// The share of its size that a block of sorted clickstream records keeps under LZ4. Measured on 200 MB.
const CLICKSTREAM_RATIO: f64 = 0.2;
/// The millionth harmonic number: Zipf's commonest key has one part in this many.
const HARMONIC: f64 = 14.39;

/// The stored size of a block, over the size of its records.
pub fn compression(keys: Keys) -> f64 {
    if keys == Keys::Clickstream {
        CLICKSTREAM_RATIO
    } else {
        1.0
    }
}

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
            Keys::Hot => Some(0.35..0.65).filter(|hot| hot.contains(&at)),
            Keys::Few => Some((at * 1e4).floor() / 1e4..((at * 1e4).floor() + 1.0) / 1e4),
            // The keys are laid out commonest first, so the nth starts at about ln(n + 0.5) + 0.577 parts.
            Keys::Zipf => {
                let start = |n: f64| {
                    if n < 1.0 {
                        0.0
                    } else {
                        ((n + 0.5).ln() + 0.577) / HARMONIC
                    }
                };
                let n = ((at * HARMONIC - 0.577).exp() - 0.5).floor();
                Some(start(n)..start(n + 1.0)).filter(|key| key.end <= 1.0)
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
}
