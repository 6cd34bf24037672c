//! A job's plan: what the planner chose before anything was read.

use serde::{Deserialize, Serialize};

use crate::formats::frame::Codec;
use crate::input::{Contour, Lanes, Ready};
use crate::records::Ties;
use crate::step::Edges;

/// Among fewer workers than this, most passes meet no fault.
const LEAST_BACKED_UP_RUNS: u32 = 50;

/// How a job's first pass is done, and what its merges are expected to be. It is stored with the
/// job. Each merge is decided later, as a [`Stage`](crate::stage::Stage).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// How many workers it is made for.
    pub workers: u32,
    /// The memory that each needs in the first pass.
    pub memory_bytes: u64,
    /// How many splits the first pass divides the input into.
    pub runs: u32,
    /// How their sizes differ.
    #[serde(default, skip_serializing_if = "Contour::is_even")]
    pub contour: Contour,
    /// Over how many connections each is read. They are fewer if the input's bucket cannot serve all.
    #[serde(default, skip_serializing_if = "Lanes::are_all")]
    pub lanes: Lanes,
    /// The size of run at which a split spills. Without one, every split is one run.
    pub run_bytes: Option<u64>,
    /// The passes after the first.
    pub merges: Vec<MergePass>,
    /// The earlier results that the last of them takes in besides. Its `fan_in` does not count them, and if they are
    /// all the input, there are no `runs`.
    #[serde(default, skip_serializing_if = "Ready::is_empty")]
    pub ready: Ready,
    /// What the last of them does about equal keys.
    #[serde(default, skip_serializing_if = "Ties::are_ignored")]
    pub ties: Ties,
    /// How fast a worker of each pass is expected to take in its work, in percent of its link's
    /// speed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub speeds: Vec<u32>,
    /// How the spans of each pass are expected to start and end.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub edges: Vec<Edges>,
    /// The size of worker whose share of a processor would just keep up that speed, in each pass.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub processor_bytes: Vec<u64>,
    /// How far into a file lines are counted for bad rows, if time allows less than [`MAX_COUNTED_BYTES`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counted_bytes: Option<u64>,
    /// How many streams a worker may hold, if the middle passes are to be left out when the runs form a [band](crate::band).
    /// All drivers must agree on that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub band_streams: Option<u32>,
}

/// A stretch that starts further into a file than this gives its bad rows no number of a line, since all
/// that precedes it must be read to count those.
pub const MAX_COUNTED_BYTES: u64 = 256 << 20;

/// One pass that merges groups of what the pass before it made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergePass {
    /// The most sources in a group.
    pub fan_in: u32,
    /// How those sources are stored.
    pub blocks: Blocks,
    /// The size that its cells are cut to.
    pub cell_bytes: u64,
    /// The size of the records in a file of the result, if its cells are only [pieces](crate::pieces) of those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_bytes: Option<u64>,
    /// Whether mergers [join them at once](crate::task::Pieces::are_joined_at_once).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub joins_at_once: bool,
    /// Whether they may [hold them packed](crate::task::Pieces::may_stay_packed).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub holds_packed: bool,
    /// How fast a worker that does nothing else is expected to join them, in percent of its link's speed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub join_speed: Option<u32>,
    /// How many cells the workers share evenly, if the size of the records is only an estimate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub even_cells: Option<u64>,
    /// The size of file that was asked for, if no group that fits one may be divided.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub together_bytes: Option<u64>,
    /// How far a cell should go on to keep a group together, if it has the memory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reach_bytes: Option<u64>,
    /// How much it has the time to read and drop for that, if duplicates are dropped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropping_bytes: Option<u64>,
    /// The memory that its workers need, if that is not the first pass's.
    pub memory_bytes: Option<u64>,
    /// How many workers share the placing of each group's cuts.
    #[serde(default)]
    pub shards: u32,
}

/// How intermediates are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    /// The size of a block's records, and so the distance between samples.
    pub bytes: u64,
    /// What an object's blocks are compressed with, if its first ones show that it pays.
    #[serde(default)]
    pub codec: Codec,
}

impl Plan {
    /// How many times every record is read and written.
    pub fn passes(&self) -> usize {
        1 + self.merges.len()
    }

    /// How many of its passes have nothing to do: the first, if all the input is in order.
    pub fn idle_passes(&self) -> usize {
        usize::from(self.runs == 0)
    }

    /// Whether records are [packed](crate::records::Packed) from the first pass to the last.
    pub fn packs(&self) -> bool {
        (self.merges.first()).is_some_and(|merge| merge.blocks.codec == Codec::Packed)
    }

    /// Whether the files of the result are to be joined from pieces.
    pub fn joins(&self) -> bool {
        self.merges.last().is_some_and(|it| it.file_bytes.is_some())
    }

    /// Whether that takes one more pass. Otherwise the mergers make the files, but for the few that faults leave.
    pub fn joins_later(&self) -> bool {
        self.joins() && !self.merges.last().is_some_and(|it| it.joins_at_once)
    }

    /// The memory that the workers of `pass` need. Passes count from 0.
    pub fn memory_of(&self, pass: usize) -> u64 {
        let merge = pass
            .checked_sub(1)
            .and_then(|number| self.merges.get(number));
        merge
            .and_then(|merge| merge.memory_bytes)
            .unwrap_or(self.memory_bytes)
    }

    /// How many times as fast as its link a worker of `pass` is expected to take in its work. A pass
    /// that was not foreseen is like the last.
    pub fn speedup(&self, pass: usize) -> f64 {
        let percent = self.speeds.get(pass).or(self.speeds.last());
        percent.map_or(1.0, |&percent| f64::from(percent.max(1)) / 100.0)
    }

    /// The same for a worker that joins pieces.
    pub fn join_speedup(&self) -> f64 {
        let percent = self.merges.last().and_then(|it| it.join_speed);
        percent.map_or(1.0, |percent| f64::from(percent.max(1)) / 100.0)
    }

    /// The edges of the spans of `pass`.
    pub fn edges_of(&self, pass: usize) -> Edges {
        self.edges.get(pass).copied().unwrap_or(Edges::WHOLE)
    }

    /// The size of worker that `pass` needs for its processor, or zero if that is not known.
    pub fn processor_bytes_of(&self, pass: usize) -> u64 {
        self.processor_bytes.get(pass).copied().unwrap_or(0)
    }

    /// How many runs or merged groups `pass` is expected to make. Passes count from 0.
    pub fn sources_made(&self, pass: usize) -> u32 {
        let merges = self.merges.iter().take(pass);
        merges.fold(self.runs, |sources, merge| sources.div_ceil(merge.fan_in))
    }

    /// The most memory that any of its workers needs.
    pub fn most_memory_bytes(&self) -> u64 {
        (0..self.passes())
            .map(|pass| self.memory_of(pass))
            .fold(0, u64::max)
    }

    /// Whether each split is given to two workers at once. In a short pass that is sooner done than
    /// noticing a slow worker and starting again.
    pub fn backs_up_first_pass(&self) -> bool {
        (LEAST_BACKED_UP_RUNS..=self.workers / 2).contains(&self.runs)
    }

    /// The most workers worth running at once. Beyond the planned number, they serve to take over
    /// from stragglers.
    pub fn most_workers(&self) -> u32 {
        self.workers.saturating_add(self.workers / 16 + 1)
    }
}
