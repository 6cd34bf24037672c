//! The input as one sequence of bytes, and its division into stretches.

mod evidence;
mod file;
mod waivers;

use std::iter::Sum;
use std::ops::Range;

pub use evidence::{Evidence, Verdict};
pub use file::{CrcKind, InputFile, Piece, StorageClass, is_hidden};
use serde::{Deserialize, Serialize};
pub use waivers::Waivers;

use crate::records::{Layout, Totals};

/// What workers read of the input. It travels from the runs to the last merge, and is what the result must match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intake {
    /// The records' count and checksum.
    pub totals: Totals,
    /// What is left of the check of files against the store's own CRCs. A file that is shared by several runs cannot
    /// be checked by any one of them, but over the whole input their residues must cancel to zero.
    pub residue: u64,
}

impl Sum for Intake {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            totals: [sum.totals, part.totals].into_iter().sum(),
            residue: sum.residue ^ part.residue,
        })
    }
}

/// A file weighs at least this much for each byte that its [`Piece`] adds to a task. So tiny files are spread over
/// workers by their number, and a task's size is bounded by its weight.
const WEIGHT_PER_TASK_BYTE: u64 = 2048;

/// The most weight that one task can name and still fit a 6 MB payload.
pub const MAX_TASK_WEIGHT: u64 = 5_000_000 * WEIGHT_PER_TASK_BYTE;

/// The files that hold bytes, end to end.
#[derive(Clone, Debug)]
pub struct Input {
    files: Vec<InputFile>,
    /// The bytes and the weight before each file, and after the last.
    starts: Vec<(u64, u64)>,
}

impl Input {
    /// The input that `files` make, in that order.
    pub fn new(files: &[InputFile]) -> Self {
        let files: Vec<_> = files
            .iter()
            .filter(|file| file.bytes > 0)
            .cloned()
            .collect();
        let mut starts = vec![(0, 0)];
        for file in &files {
            let (bytes, weight) = starts[starts.len() - 1];
            let task_bytes = serde_json::to_vec(file).expect("a file serializes").len() as u64 + 64;
            starts.push((
                bytes + file.bytes,
                weight + file.bytes.max(task_bytes * WEIGHT_PER_TASK_BYTE),
            ));
        }
        Self { files, starts }
    }

    /// How many files hold bytes.
    pub fn files(&self) -> u64 {
        self.files.len() as u64
    }

    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.starts[self.files.len()].0
    }

    /// The work of reading it, in bytes: its size, with small files counted as larger than they are.
    pub fn weight(&self) -> u64 {
        self.starts[self.files.len()].1
    }

    /// Divides it into at most `count` stretches of even weight, none of them empty. A stretch is at most a record
    /// larger than its share of the weight.
    pub fn stretches(&self, layout: &Layout, count: u32) -> Vec<Range<u64>> {
        let position = |number| {
            let weight = crate::cuts::rank(self.weight(), count, number);
            let file = self.starts.partition_point(|start| start.1 <= weight) - 1;
            let (bytes_before, weight_before) = self.starts[file];
            bytes_before
                + self.files.get(file).map_or(0, |file| {
                    layout.floor(weight - weight_before).min(file.bytes)
                })
        };
        (0..count)
            .map(|number| position(number)..position(number + 1))
            .filter(|range| !range.is_empty())
            .collect()
    }

    /// The pieces of files that make up `stretch`.
    pub fn pieces(&self, stretch: &Range<u64>) -> Vec<Piece> {
        let first = self
            .starts
            .partition_point(|start| start.0 <= stretch.start)
            - 1;
        let files = self.files[first..]
            .iter()
            .zip(&self.starts[first..])
            .take_while(|(_, start)| start.0 < stretch.end);
        files
            .map(|(file, &(start, _))| {
                Piece::new(
                    file,
                    stretch.start.saturating_sub(start)..file.bytes.min(stretch.end - start),
                )
            })
            .collect()
    }
}
