//! Which faults an invocation suffers, and when.
//!
//! Whether an invocation is hit is drawn from the seed and its number, so the share is exact. The
//! moment should be uniform over its life, whose length nobody knows yet. So the draw is a
//! *fraction* of that life, and [`Lengths`] guesses the life from invocations that have finished.
//! One that replies before its moment is hit as it replies.

use std::collections::{BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use crate::options::{FunctionConditions, Strike};

/// A fault, named in the log as its option is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    Kill,
    Slow,
    OutOfMemory,
    HangBelow,
    Vanish,
    Pause,
    InvokeTwice,
    KillMidUpload,
    KillAfterPut,
    MassKill,
    OtherVersion,
    KillDriver,
    PauseDriver,
}

/// The faults drawn for one invocation.
pub struct Draw {
    pub slow: bool,
    pub other_version: bool,
    pub mass_kill: bool,
    /// Faults that strike at a moment, each with the fraction of the invocation's life at which it
    /// does.
    pub timed: Vec<(Fault, f64)>,
    /// What happens to a driver, and how long after its start.
    pub strike: Option<(Strike, Duration)>,
    /// Seeds the upload faults of a worker that starts for this invocation.
    pub rng: StdRng,
}

impl Draw {
    pub fn new(
        conditions: &FunctionConditions,
        seed: u64,
        launcher: usize,
        invocation: u64,
    ) -> Self {
        let mut rng = StdRng::seed_from_u64(hash((seed, launcher, invocation)));
        // Every option takes its numbers even at 0%, so that adding one fault does not move the
        // others.
        let timed = [
            (Fault::InvokeTwice, conditions.invoke_twice),
            (Fault::Pause, conditions.pause),
            (Fault::Kill, conditions.kill),
            (Fault::OutOfMemory, conditions.out_of_memory),
            (Fault::Vanish, conditions.vanish),
        ]
        .into_iter()
        .filter_map(|(fault, share)| {
            let (roll, fraction): (f64, f64) = rng.random();
            (roll < share).then_some((fault, fraction))
        })
        .collect();
        let [slow, other_version, mass_kill] = [
            conditions.slow,
            conditions.other_version,
            conditions.mass_kill,
        ]
        .map(|share| rng.random::<f64>() < share);
        Self {
            slow,
            other_version,
            mass_kill,
            timed,
            strike: None,
            rng,
        }
    }

    /// Drivers are numbered apart from workers, and have faults of their own.
    pub fn for_driver(
        conditions: &FunctionConditions,
        seed: u64,
        launcher: usize,
        number: u64,
    ) -> Self {
        let mut rng = StdRng::seed_from_u64(hash((seed, launcher, !number)));
        Self {
            slow: false,
            other_version: false,
            mass_kill: false,
            timed: Vec::new(),
            strike: conditions.drivers.strike(number, &mut rng),
            rng,
        }
    }
}

/// What invocations that do the same sort of work have in common: the words of their payloads,
/// numbers and ids aside.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Kind(u64);

impl Kind {
    pub fn of(payload: &[u8]) -> Self {
        let tokens = payload.split(|byte| !byte.is_ascii_alphanumeric());
        Self(hash(
            tokens
                .filter(|token| token.iter().all(u8::is_ascii_alphabetic))
                .collect::<BTreeSet<_>>(),
        ))
    }
}

/// How long undisturbed invocations ran.
#[derive(Default)]
pub struct Lengths {
    /// Newest first.
    recent: VecDeque<(Kind, Duration)>,
    longest: Option<Duration>,
}

impl Lengths {
    const KEPT: usize = 256;
    const COMPARED: usize = 15;

    pub fn record(&mut self, kind: Kind, length: Duration) {
        self.recent.push_front((kind, length));
        self.recent.truncate(Self::KEPT);
        self.longest = self.longest.max(Some(length));
    }

    /// The median of the latest invocations of this kind. For a new kind it is the longest of any
    /// kind: guessing short would strike before any work is at stake, which is the easy case.
    pub fn guess(&self, kind: Kind) -> Option<Duration> {
        let alike = self.recent.iter().filter(|(other, _)| *other == kind);
        let mut lengths: Vec<_> = alike
            .map(|&(_, length)| length)
            .take(Self::COMPARED)
            .collect();
        lengths.sort();
        lengths.get(lengths.len() / 2).copied().or(self.longest)
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kills(conditions: &FunctionConditions, seed: u64) -> Vec<(u64, f64)> {
        let timed = |number| {
            Draw::new(conditions, seed, 0, number)
                .timed
                .into_iter()
                .map(move |timed| (number, timed))
        };
        (0..20_000)
            .flat_map(timed)
            .filter(|(_, (fault, _))| *fault == Fault::Kill)
            .map(|(n, (_, at))| (n, at))
            .collect()
    }

    #[test]
    fn kills_hit_their_share_evenly_over_a_life() {
        let kills = kills(
            &FunctionConditions {
                kill: 0.05,
                ..Default::default()
            },
            1,
        );
        assert!((900..1100).contains(&kills.len()), "{}", kills.len());
        for quarter in 0..4 {
            let hits = kills
                .iter()
                .filter(|(_, fraction)| (fraction * 4.0) as u32 == quarter)
                .count();
            assert!((200..300).contains(&hits), "{hits} in quarter {quarter}");
        }
    }

    #[test]
    fn the_seed_alone_picks_the_victims() {
        let alone = FunctionConditions {
            kill: 0.05,
            ..Default::default()
        };
        let with_others = FunctionConditions {
            pause: 0.5,
            slow: 0.5,
            ..alone.clone()
        };
        assert_eq!(kills(&alone, 1), kills(&with_others, 1));
        assert_ne!(kills(&alone, 1), kills(&alone, 2));
    }

    #[test]
    fn short_and_long_kinds_are_guessed_apart() {
        let mut lengths = Lengths::default();
        assert_eq!(lengths.guess(Kind::of(b"{}")), None);
        for number in 0..10 {
            lengths.record(
                Kind::of(format!(r#"{{"map":{number}}}"#).as_bytes()),
                Duration::from_secs(60),
            );
            lengths.record(
                Kind::of(format!(r#"{{"probe":"a{number}f"}}"#).as_bytes()),
                Duration::from_millis(50),
            );
        }
        assert_eq!(
            lengths.guess(Kind::of(br#"{"probe":"77c"}"#)),
            Some(Duration::from_millis(50))
        );
        assert_eq!(
            lengths.guess(Kind::of(br#"{"map":1234}"#)),
            Some(Duration::from_secs(60))
        );
        for _ in 0..Lengths::KEPT {
            lengths.record(Kind::of(b"{}"), Duration::from_millis(50));
        }
        assert_eq!(
            lengths.guess(Kind::of(br#"{"merge":1}"#)),
            Some(Duration::from_secs(60))
        );
    }
}
