//! Steps: all that the scheduler knows about the work.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::input::{Contour, Lanes};
use crate::names::Series;
use crate::task::Pieces;

/// A step's position in its job's list, where every step comes after those that it needs.
pub type StepId = usize;

/// The kinds of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    /// List the input.
    List,
    /// Measure a worker's share of a processor.
    Probe,
    /// Sort stretches of the input.
    Sort,
    /// Place a merge's cuts.
    Cut,
    /// Merge the ranges between cuts.
    Merge,
    /// Gather the indexes of a merged group.
    Digest,
    /// Put the files of the result together from their pieces.
    Join,
    /// Find which of a group's objects are lost. It runs only once one has been.
    Audit,
    /// Check that every file of the result is there.
    Tally,
    /// Make test data.
    Generate,
    /// Read records and summarize them.
    Scan,
}

impl Kind {
    /// Whether what the work reads is a command's input.
    pub fn reads_input(self) -> bool {
        matches!(self, Self::Sort | Self::Scan)
    }

    /// Whether the work moves records. The other kinds are brief, and hold up the work that does.
    pub fn is_bulk(self) -> bool {
        !matches!(
            self,
            Self::List | Self::Probe | Self::Cut | Self::Digest | Self::Audit | Self::Tally
        )
    }
}

/// How the start and the end of a span differ from its middle, in percent of the time for one more cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edges {
    /// The time to make its first cell, which waits for no upload.
    pub making_percent: u8,
    /// What it takes longer because that making, and its last cell's upload, overlap nothing. The
    /// percent are of a cell as large as that last one.
    pub unshared_percent: u8,
}

impl Edges {
    /// Those of cells that take as long to upload as to make.
    pub const WHOLE: Self = Self {
        making_percent: 100,
        unshared_percent: 100,
    };
}

/// Cells of one kind and about one size, which can all start once the steps that they need are
/// complete.
#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// The kind of work.
    pub kind: Kind,
    /// The pass that it belongs to, from 0.
    pub pass: u8,
    /// What it stores, if anything.
    pub series: Option<Series>,
    /// How many cells it has.
    pub cells: u32,
    /// The work in one cell on average, in bytes.
    pub cell_bytes: u64,
    /// How its cells differ from that.
    pub contour: Contour,
    /// How many times as fast as its link a worker is expected to get through that.
    pub speedup: f64,
    /// How its spans are expected to start and end.
    pub edges: Edges,
    /// How many reads an invocation makes before it gets going, however many cells it has.
    pub opens: u32,
    /// How many more reads it makes for each cell, on average.
    pub cell_reads: f64,
    /// Over how many connections it reads a split of the input. Those reads count only one of them.
    pub lanes: Lanes,
    /// How many bytes an invocation reads beyond its cells.
    pub overread_bytes: u64,
    /// The memory that its workers need, if that is less than they can have.
    pub memory_bytes: Option<u64>,
    /// The size of worker whose share of a processor is expected to just keep up its speed, or zero.
    pub processor_bytes: u64,
    /// The most cells that one invocation can be given.
    pub max_span: u32,
    /// Whether its spans are worth a backup even before any worker has failed.
    pub is_backed_up: bool,
    /// How cells make files, if it is a merge that joins them at once, or the join of those that such a merge
    /// leaves. A cell of that join can start as soon as its own pieces are done.
    pub pieces: Option<Pieces>,
    /// The steps whose objects it reads.
    pub needs: Vec<StepId>,
    /// The steps whose objects can be deleted once this one is complete.
    pub frees: Vec<StepId>,
}

impl Step {
    /// A step of the first pass that needs no other, and stores nothing.
    pub fn new(kind: Kind, cells: u32, cell_bytes: u64) -> Self {
        let max_span = if kind.is_bulk() { u32::MAX } else { 1 };
        Self {
            kind,
            pass: 0,
            series: None,
            cells,
            cell_bytes,
            contour: Contour::EVEN,
            speedup: 1.0,
            edges: Edges::WHOLE,
            opens: 1,
            cell_reads: 0.0,
            lanes: Lanes::ALL,
            overread_bytes: 0,
            memory_bytes: None,
            processor_bytes: 0,
            max_span,
            is_backed_up: false,
            pieces: None,
            needs: Vec::new(),
            frees: Vec::new(),
        }
    }

    /// The work in `cells`, in bytes.
    pub fn bytes_in(&self, cells: Range<u32>) -> u64 {
        let cells = self.contour.mean_splits(cells.end) - self.contour.mean_splits(cells.start);
        (cells * self.cell_bytes.max(1) as f64) as u64
    }

    /// How its cells gather those of the step that it needs, if each waits only for its own.
    pub fn gathers(&self) -> Option<Pieces> {
        self.pieces.filter(|_| self.kind == Kind::Join)
    }

    /// How its cells make files, if its own workers join those.
    pub fn joins(&self) -> Option<Pieces> {
        self.pieces.filter(|_| self.kind == Kind::Merge)
    }

    /// This step, limited to spans of so many `cells`.
    pub fn spanning(self, cells: u32) -> Self {
        let max_span = self.max_span.min(cells);
        Self { max_span, ..self }
    }

    /// This step, limited to spans whose input can be named in one task.
    pub fn naming_input(self) -> Self {
        let max_span =
            (crate::input::MAX_TASK_WEIGHT / self.cell_bytes.max(1)).clamp(1, 10_000) as u32;
        self.spanning(max_span)
    }
}

/// Consecutive cells of one step: the work of one invocation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span {
    /// The step.
    pub step: StepId,
    /// Its cells.
    pub cells: Range<u32>,
}

impl Span {
    /// How many cells it has.
    pub fn count(&self) -> u32 {
        self.cells.end - self.cells.start
    }
}

/// What a pass is expected to be, before or after its steps are planned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PassOutlook {
    /// All its work, in the units of [`Step::cell_bytes`].
    pub bytes: u64,
    /// How many cells it has in all.
    pub cells: u64,
    /// How many reads each of its invocations makes before it gets going.
    pub opens: u32,
}
