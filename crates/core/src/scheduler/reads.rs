//! Pacing the store's reads.
//!
//! A merge writes nothing until all its streams are open. If every merge opened at once, all would wait for the last;
//! let in one after another at the rate that the store can serve, they wait half as long on average.
//!
//! That rate starts as a cold bucket's. It is overdrawn until the limit has been met, and brief steps serve as probes:
//! if the store refuses none of their reads even so, the rate is raised.
//! A merge that is late with its first cell is charged for its openings again, which lowers it.

use std::collections::BTreeMap;

use crate::cost::Usage;
use crate::names::Series;
use crate::platform::{OPENING_SHARE, Platform};
use crate::step::Step;

/// How far ahead of the store's rate merges may be let in: about the burst that a rested partition allows.
pub(super) const READ_AHEAD_S: f64 = 0.3;
/// How far urgent work may overdraw the rate, and the overdraft that a cold bucket cannot serve without refusals.
const OVERDRAFT_S: f64 = 0.7;
const TELLING_DEBT_S: f64 = 0.45;
/// Until the store has refused reads, merges are let in this many times faster than it is known to serve them.
const BOLDNESS: f64 = 1.4;
/// By how much the rate is raised, and lowered again.
const WARMTH_STEP: f64 = 3.0;
/// Fewer reads than this could all be served by luck.
const TELLING_READS: u64 = 32;

/// How hard the store was being pressed when a worker started.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    /// How long the store needed, at the least, for the openings before this worker's.
    pub debt_s: f64,
    charged_s: f64,
    warmth: f64,
}

#[derive(Debug)]
pub(super) struct Reads {
    cold_per_s: f64,
    /// The part of the rate that is this job's. Jobs that share a quota are taken to share the bucket likewise.
    pub share: f64,
    /// How many times the rate of a cold bucket this one seems to serve.
    warmth: f64,
    /// Whether the limit has yet to be met.
    is_probing: bool,
    /// When the store will have served the openings let in so far, with their share of its rate, and with all of it.
    clear_s: f64,
    earliest_clear_s: f64,
    /// The same for each merge, by what it writes. However warm the bucket is, a folder is only one partition.
    own_clear_s: BTreeMap<Series, f64>,
}

impl Reads {
    pub fn new(platform: &Platform) -> Self {
        Self {
            cold_per_s: platform.reads_per_s,
            share: 1.0,
            warmth: 1.0,
            is_probing: true,
            clear_s: 0.0,
            earliest_clear_s: 0.0,
            own_clear_s: BTreeMap::new(),
        }
    }

    /// Whether the store can take the openings of another span of `step`.
    pub fn admits(&self, now_s: f64, step: &Step, is_urgent: bool) -> bool {
        let until_s = now_s + if is_urgent { OVERDRAFT_S } else { READ_AHEAD_S };
        let own_s = || {
            step.series
                .and_then(|series| self.own_clear_s.get(&series).copied())
        };
        step.opens <= 1 || self.clear_s <= until_s && own_s().is_none_or(|own_s| own_s <= until_s)
    }

    /// When the next merge can be let in.
    pub fn next_opening_s(&self) -> f64 {
        self.clear_s - READ_AHEAD_S
    }

    /// How long the store takes over `opens` openings.
    pub fn opening_s(&self, opens: f64) -> f64 {
        opens / (self.cold_per_s * self.share * self.warmth * OPENING_SHARE)
    }

    pub fn handle_start(&mut self, now_s: f64, step: &Step) -> Load {
        let debt_s = (self.earliest_clear_s - now_s).max(0.0);
        self.earliest_clear_s = now_s + debt_s + self.least_s(step) / self.warmth;
        if let Some(series) = step.series {
            let own_s = self.least_s(step) / OPENING_SHARE / source_folders(step);
            let clear_s = self.own_clear_s.entry(series).or_default();
            *clear_s = clear_s.max(now_s) + own_s;
        }
        // No brief step runs beside the last merge, so nothing would be learnt from pressing the store then.
        let is_bold = self.is_probing && self.share == 1.0 && step.series != Some(Series::Parts);
        let charged_s = self.charge(now_s, step, if is_bold { 1.0 / BOLDNESS } else { 1.0 });
        Load {
            debt_s,
            charged_s,
            warmth: self.warmth,
        }
    }

    /// Sets aside `times` the store's time for the openings of a span of `step`, and returns how long that is.
    pub fn charge(&mut self, now_s: f64, step: &Step, times: f64) -> f64 {
        let charged_s = times * self.opening_s(step.opens.into());
        self.clear_s = self.clear_s.max(now_s) + charged_s;
        charged_s
    }

    /// A span of `step` did not start after all.
    pub fn handle_refusal(&mut self, step: &Step, load: Load) {
        self.clear_s -= load.charged_s;
        self.earliest_clear_s -= self.least_s(step) / load.warmth;
    }

    /// How long one partition takes over the openings of a span of `step`, if it serves nothing else.
    fn least_s(&self, step: &Step) -> f64 {
        f64::from(step.opens) / self.cold_per_s
    }

    /// Takes in how the store treated a brief step that started under `load`.
    pub fn handle_probe(&mut self, load: Load, usage: &Usage) {
        if usage.throttled == 0
            && usage.requests.get >= TELLING_READS
            && load.debt_s > TELLING_DEBT_S
        {
            if load.warmth == self.warmth {
                // A debt that was run up at the old rate says nothing about the new one.
                (self.warmth, self.earliest_clear_s) = (WARMTH_STEP * self.warmth, 0.0);
            }
        } else if usage.throttled > usage.requests.get / 4 {
            self.is_probing = false;
            self.warmth = self.warmth.min(load.warmth / WARMTH_STEP).max(1.0);
        }
    }
}

/// How many folders the openings of `step` are spread over. One of a merge's needs is its cuts.
fn source_folders(step: &Step) -> f64 {
    step.needs.len().saturating_sub(1).max(1) as f64
}
