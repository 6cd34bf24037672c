//! Merging all of a job's runs at once, if each overlaps only its neighbours (`journal/nearly-sorted-input.md`).
//!
//! Logs that are sorted by time give such runs. Any range of the result then draws on a few of them, however many there
//! are, so the middle passes would only copy them. The last merge has a *band* of runs that moves along with its cells.
//! Each cut lists the runs around it, and a worker treats those that it needs as the sources of an ordinary merge.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::cuts::{Cut, rank};
use crate::facts::SplitFacts;
use crate::formats::frame::Fingerprint;
use crate::group::{Group, Sources};
use crate::input::Intake;
use crate::records::{Place, Point};

/// How much of a key a split reports. Splits whose keys differ only after that are taken to overlap.
const KEY_BYTES: usize = 32;

/// Bounds on the keys of a split.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyBounds {
    /// The start of its first key.
    least: Vec<u8>,
    /// Its last key, or else that key's start and one more byte. So a `least` that is no less is of a key that is no less.
    most: Vec<u8>,
}

/// What every task of a merge of a band is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Band {
    /// How many later splits may have a key that is less than one of an earlier split.
    pub overlap: u32,
    /// The most runs that a cut lists.
    pub width: u32,
    /// The most cells of a span, and the most runs that those draw on.
    pub span_cells: u32,
    /// See [`span_cells`](Self::span_cells).
    pub fan_in: u32,
    /// How many runs a usual span draws on.
    pub opens: u32,
}

/// One run of the first pass. They compare in the order of the input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    /// The number of its [`Series::Runs`](crate::names::Series::Runs).
    pub batch: u32,
    /// Its split's cell.
    pub cell: u32,
    /// Which of that split's spills it is, or else [`LAST`](Self::LAST).
    pub spill: u32,
}

/// A split that has records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    batch: u32,
    cell: u32,
    /// Its runs among those of all such splits, and its records among all the bytes.
    runs: Range<u32>,
    /// See [`runs`](Self::runs).
    pub bytes: Range<u64>,
    /// What its runs must add up to.
    pub intake: Intake,
}

impl KeyBounds {
    /// Those of records from the key `first` to the key `last`.
    pub fn new(first: &[u8], last: &[u8]) -> Self {
        let start = |key: &[u8]| key[..key.len().min(KEY_BYTES)].to_vec();
        let mut most = start(last);
        most.extend((last.len() > KEY_BYTES).then_some(u8::MAX));
        let least = start(first);
        Self { least, most }
    }

    /// Makes `bounds` hold the records of `more` too.
    pub fn widen(bounds: &mut Option<Self>, more: Option<Self>) {
        *bounds = bounds.take().into_iter().chain(more).reduce(|a, b| Self {
            least: a.least.min(b.least),
            most: a.most.max(b.most),
        });
    }
}

impl Run {
    /// The run that is stored under its split's own name, after any spills.
    pub const LAST: u32 = u32::MAX;
}

impl Split {
    /// Those of the `batches`, which are all of a job's.
    pub fn all<'a>(batches: impl Iterator<Item = &'a [SplitFacts]>) -> Vec<Self> {
        let (mut splits, mut runs, mut bytes) = (Vec::new(), 0..0, 0..0);
        for (facts, batch) in batches.zip(0..) {
            for (facts, cell) in facts.iter().zip(0..).filter(|it| it.0.bytes > 0) {
                runs = runs.end..runs.end + 1 + facts.spills;
                bytes = bytes.end..bytes.end + facts.bytes;
                splits.push(Self {
                    batch,
                    cell,
                    runs: runs.clone(),
                    bytes: bytes.clone(),
                    intake: facts.intake(),
                });
            }
        }
        splits
    }

    /// Its runs.
    pub fn runs(&self) -> impl ExactSizeIterator<Item = Run> + use<> {
        let (batch, cell, count) = (self.batch, self.cell, self.runs.len() as u32);
        (0..count).map(move |spill| Run {
            batch,
            cell,
            spill: if spill + 1 == count { Run::LAST } else { spill },
        })
    }
}

/// The [overlap](Band::overlap) of the splits that showed these `facts`, among those that have records.
pub fn overlap<'a>(facts: impl Iterator<Item = &'a SplitFacts>) -> Option<u32> {
    let bounds = facts.filter(|it| it.bytes > 0).map(|it| it.keys.as_ref());
    let bounds: Vec<_> = bounds.collect::<Option<_>>()?;
    // The least key from each split on.
    let mut floors = Vec::from_iter(bounds.iter().map(|it| &it.least));
    for number in (1..floors.len()).rev() {
        floors[number - 1] = floors[number - 1].min(floors[number]);
    }
    let of_split = |(number, split): (usize, &&KeyBounds)| {
        floors[number + 1..].partition_point(|&least| *least < split.most) as u32
    };
    bounds.iter().enumerate().map(of_split).max()
}

/// Whether the `facts` of one batch rule out a band: it has half of the `fan_in` runs that are planned, and the first
/// overlaps the last.
pub fn is_shuffled(facts: &[SplitFacts], fan_in: u32) -> bool {
    let filled = || facts.iter().filter(|it| it.bytes > 0);
    let runs: u32 = filled().map(|it| 1 + it.spills).sum();
    2 * runs >= fan_in && overlap(facts.iter()).is_none_or(|it| it as usize + 1 == filled().count())
}

/// Those of the `splits`, which have this `overlap`, that can have a record between the cuts at these `ranks`, or the
/// block that one of those cuts names. Any earlier split lies wholly before the first cut, and any later one after the last.
///
/// The split that holds a rank by the splits' sizes alone is at most the overlap away from the last block to begin
/// before the cut, and at most twice that from any split that the cut divides. The next block can be as far again.
pub fn around(splits: &[Split], overlap: u32, ranks: Range<u64>) -> &[Split] {
    let holder = |rank| splits.partition_point(|it| it.bytes.end < rank);
    let overlap = overlap as usize;
    let start = holder(ranks.start).saturating_sub(2 * overlap + 1);
    &splits[start..splits.len().min(holder(ranks.end) + 3 * overlap + 2)]
}

/// The most runs that lie [around] any `bytes` of a merge of `splits` with this `overlap`.
pub fn most_runs(splits: &[Split], overlap: u32, bytes: u64) -> u32 {
    let runs = |it: &Split| {
        let around = around(splits, overlap, it.bytes.end..it.bytes.end + bytes);
        around[around.len() - 1].runs.end - around[0].runs.start
    };
    splits.iter().map(runs).max().unwrap_or(0)
}

impl Group {
    /// Its band, if it merges one.
    pub fn band(&self) -> Option<&Band> {
        match &self.sources {
            Sources::Band { band, .. } => Some(band),
            _ => None,
        }
    }

    /// Those of the `splits` of its band that the cuts with these `numbers` list. Each reaches to the next cut.
    pub fn splits_around<'a>(&self, splits: &'a [Split], numbers: Range<u32>) -> &'a [Split] {
        let rank = |number: u32| rank(self.bytes, self.cells, number.min(self.cells));
        let overlap = self.band().expect("it merges a band").overlap;
        around(splits, overlap, rank(numbers.start)..rank(numbers.end))
    }

    /// The same merge, with only these `runs` of its band as sources.
    #[must_use]
    pub fn listing(&self, runs: Vec<Run>) -> Self {
        let sources = Sources::Listed(runs);
        Self {
            sources,
            ..self.clone()
        }
    }

    /// The merge that the consecutive `cuts` of its band divide, whose sources are the runs that have a block between
    /// them, and those cuts among its sources.
    pub fn narrowed(&self, cuts: &[Cut]) -> (Self, Vec<Cut>) {
        let mut runs = Vec::from_iter(cuts.iter().flat_map(|it| it.runs.iter().copied()));
        runs.sort_unstable();
        runs.dedup();
        let (first, last) = (&cuts[0], &cuts[cuts.len() - 1]);
        runs.retain(|run| first.straddle_of(run).start < last.straddle_of(run).end);
        let fingerprint = |run| {
            let mut listed = cuts
                .iter()
                .filter_map(|it| Some(it.fingerprints[it.runs.binary_search(run).ok()?]));
            listed.next().expect("a cut has listed the run")
        };
        let fingerprints = Vec::from_iter(runs.iter().map(fingerprint));
        let cuts = Vec::from_iter(cuts.iter().map(|it| it.among(&runs, &fingerprints)));
        (self.listing(runs), cuts)
    }
}

impl Cut {
    /// The same cut among other `runs`, which have these `fingerprints`. One of them must have its point.
    #[must_use]
    pub fn among(&self, runs: &[Run], fingerprints: &[Fingerprint]) -> Self {
        let moved = |point: Point| {
            let source = runs.binary_search(&self.runs[point.source as usize]);
            let source = source.expect("the runs around a cut have its point") as u32;
            Point { source, ..point }
        };
        Self {
            point: self.point.map(moved),
            straddles: runs.iter().map(|it| self.straddle_of(it)).collect(),
            fingerprints: fingerprints.to_vec(),
            runs: runs.to_vec(),
            lead: None,
        }
    }

    /// Where it divides `run`, which has ended if it comes before the listed runs, and has not begun if it comes after.
    fn straddle_of(&self, run: &Run) -> Range<Place> {
        match self.runs.binary_search(run) {
            Ok(source) => self.straddles[source].clone(),
            Err(before) => {
                let object = u32::from(before == 0);
                Place { object, offset: 0 }..Place { object, offset: 0 }
            }
        }
    }
}
