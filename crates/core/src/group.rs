//! One merge: its sources, its cells, and where they go.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::band::{Band, Run, Split};
use crate::names::{GroupId, JobId, Series};
use crate::plan::Blocks;
use crate::records::{Layout, Reach, Ties, Totals};
use crate::table::Profile;
use crate::task::Pieces;

/// One merge, of neighbouring runs or of neighbouring groups of the pass before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// Which merge.
    pub id: GroupId,
    /// What it merges.
    pub sources: Sources,
    /// Where the job's ready runs lie among them.
    #[serde(default, skip_serializing_if = "ReadyPlaces::is_none")]
    pub ready: ReadyPlaces,
    /// The size that the sources' blocks can have.
    pub block_bytes: u64,
    /// Whether those hold [packed](crate::records::Packed) records.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_packed: bool,
    /// The size of its largest record, if they differ in size.
    #[serde(default)]
    pub longest_bytes: u32,
    /// About how large each source's index is, or its digest if it is a merged group.
    pub source_index_bytes: u64,
    /// About how large the indexes of its cells are together, if its keys are far longer than the
    /// sample's. Otherwise zero.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub long_index_bytes: u64,
    /// What its records must add up to.
    pub totals: Totals,
    /// What the [residues](crate::input::Intake::residue) of the input behind it must add up to.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub residue: u64,
    /// The size of its records.
    pub bytes: u64,
    /// How many cells it is divided into. There is one cut more.
    pub cells: u32,
    /// How many cuts a shard holds.
    pub cuts_per_shard: u32,
    /// Where its cells go.
    pub target: Target,
    /// How they make up files, if they are [pieces](crate::pieces).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pieces: Option<Pieces>,
    /// What it does about equal keys. Only the last merge does anything.
    #[serde(default, skip_serializing_if = "Ties::are_ignored")]
    pub ties: Ties,
    /// How far its cells may go on, if it keeps groups together.
    #[serde(default, skip_serializing_if = "Reach::is_none")]
    pub reach: Reach,
    /// What its rows showed of their columns, if it is the last merge and writes Parquet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub profile: Option<Profile>,
}

/// The sorted sources of a merge, in the order of the input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sources {
    /// The runs of some cells of the first pass.
    Runs {
        /// The number of their [`Series::Runs`].
        batch: u32,
        /// The cells.
        cells: Range<u32>,
        /// Those of them that spilled, in order, and how many runs each did.
        spills: Vec<(u32, u32)>,
        /// Which of their runs, if there are too many for one merge.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        only: Option<Range<u32>>,
    },
    /// The groups of the pass before that have these numbers.
    Groups(Vec<u32>),
    /// All the runs of the first pass, of which each cell draws on a few.
    Band {
        /// How many those are.
        band: Band,
        /// For a worker that places cuts, the splits around those.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        splits: Vec<Split>,
    },
    /// The runs of a band that one worker needs. No stage or task has these.
    Listed(Vec<Run>),
}

/// How a merge stands to the job's [ready runs](crate::input::ReadyRun).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReadyPlaces {
    /// How many of them the input has before the records of a merge that is not the last.
    pub before: u32,
    /// The last merge has them as further sources, which are numbered after its own. For each, this is how many of its
    /// own precede it in the input.
    pub after: Vec<u32>,
    /// The size of the blocks that a merger reads them in.
    pub block_bytes: u64,
    /// See [`Ready::reserved_bytes`](crate::input::Ready::reserved_bytes).
    pub reserved_bytes: u64,
    /// See [`Ready::probes`](crate::input::Ready::probes).
    pub probes: u8,
    /// Whether an earlier try may have misread them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_doubted: bool,
}

impl ReadyPlaces {
    fn is_none(&self) -> bool {
        *self == Self::default()
    }
}

/// Where and how cells of records are stored.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    /// Their names.
    pub series: Series,
    /// Their blocks, or nothing for plain records.
    pub blocks: Option<Blocks>,
}

pub(crate) fn is_zero(number: &u64) -> bool {
    *number == 0
}

impl Sources {
    /// How many there are, or of a band, how many one worker can have.
    pub fn count(&self) -> u32 {
        match self {
            Self::Runs {
                only: Some(runs), ..
            } => runs.len() as u32,
            Self::Runs { cells, spills, .. } => {
                let spilled = spills.iter().map(|&(_, runs)| runs);
                spilled.fold(cells.len() as u32, u32::saturating_add)
            }
            Self::Groups(numbers) => numbers.len() as u32,
            Self::Band { band, .. } => band.fan_in,
            Self::Listed(runs) => runs.len() as u32,
        }
    }

    /// How many reads it takes to place one shard of cuts. A merged group is read twice: for its
    /// digest, and for a window of its indexes.
    pub fn reads_per_shard(&self) -> u32 {
        match self {
            Self::Groups(_) => 2 * self.count(),
            _ => self.count(),
        }
    }
}

impl Group {
    /// How many sources it has.
    pub fn fan_in(&self) -> u32 {
        self.sources.count() + self.ready.after.len() as u32
    }

    /// Whether it merges ready runs, and so is [cut at ranks](crate::cuts::place_ranked).
    pub fn has_ready_runs(&self) -> bool {
        !self.ready.after.is_empty()
    }

    /// The `items`, one for each source by its number, in the order that the input has the sources in.
    pub fn in_input_order<T>(&self, items: Vec<T>) -> Vec<T> {
        let mut items = Vec::from_iter(items.into_iter().map(Some));
        let order = self.source_order().into_iter();
        order.flat_map(|source| items[source].take()).collect()
    }

    /// Undoes [`in_input_order`](Self::in_input_order).
    pub fn by_number<T>(&self, items: Vec<T>) -> Vec<T> {
        let mut numbered = Vec::from_iter(self.source_order().into_iter().zip(items));
        numbered.sort_by_key(|it| it.0);
        numbered.into_iter().map(|it| it.1).collect()
    }

    fn source_order(&self) -> Vec<usize> {
        let own = self.sources.count() as usize;
        let mut order = Vec::from_iter(0..self.fan_in() as usize);
        order.sort_by_key(|&source| match source.checked_sub(own) {
            Some(run) => (self.ready.after[run] as usize, false),
            None => (source, true),
        });
        order
    }

    /// The size of the whole records of `layout` before `cell`, if it has ready runs.
    pub fn exact_rank(&self, layout: &Layout, cell: u32) -> u64 {
        layout.floor(crate::cuts::rank(self.bytes, self.cells, cell))
    }

    /// The earlier group that is source number `source`, unless the sources are runs.
    pub fn source_group(&self, source: u32) -> Option<GroupId> {
        let Sources::Groups(numbers) = &self.sources else {
            return None;
        };
        Some(GroupId {
            pass: self.id.pass - 1,
            number: numbers[source as usize],
        })
    }

    /// The earlier groups that are its sources, if any are.
    pub fn source_groups(&self) -> impl Iterator<Item = GroupId> {
        (0..self.sources.count()).filter_map(|source| self.source_group(source))
    }

    /// The series and the cell that made an `object` of source number `source`. A run is one
    /// object.
    pub fn source_object(&self, source: u32, object: u32) -> (Series, u32) {
        let (series, cell, _) = self.locate(source, object);
        (series, cell)
    }

    /// The name of that object.
    pub fn source_name(&self, job: JobId, source: u32, object: u32) -> String {
        match self.locate(source, object) {
            (series, cell, None) => series.name(job, cell),
            (series, cell, Some(spill)) => series.spill_name(job, cell, spill),
        }
    }

    /// Whether it is the last merge, whose cells have the form of the result.
    pub fn is_last(&self) -> bool {
        self.target.blocks.is_none()
    }

    /// The cells that make these `parts` of the result, if it is the last merge.
    pub fn cells_of(&self, parts: Range<u32>) -> Range<u32> {
        self.pieces.map_or(parts.clone(), |pieces| pieces.of(parts))
    }

    /// How many shards its cuts take.
    pub fn shards(&self) -> u32 {
        (self.cells + 1).div_ceil(self.cuts_per_shard)
    }

    /// The numbers of the cuts in `shard`.
    pub fn cuts_in(&self, shard: u32) -> Range<u32> {
        shard * self.cuts_per_shard..((shard + 1) * self.cuts_per_shard).min(self.cells + 1)
    }

    /// The series and cell of an object, and which of the cell's spills it is, if it is one.
    fn locate(&self, source: u32, object: u32) -> (Series, u32, Option<u32>) {
        if let Sources::Listed(runs) = &self.sources {
            let Run { batch, cell, spill } = runs[source as usize];
            return (
                Series::Runs(batch),
                cell,
                Some(spill).filter(|&it| it != Run::LAST),
            );
        }
        let Sources::Runs {
            batch,
            cells,
            spills,
            only,
        } = &self.sources
        else {
            let group = self.source_group(source).expect("the sources are groups");
            return (Series::Merged(group), object, None);
        };
        let series = Series::Runs(*batch);
        // The cell that `source` would be if none of the cells still to be looked at had spilled.
        let mut cell = cells.start + source + only.as_ref().map_or(0, |runs| runs.start);
        for &(spiller, runs) in spills {
            match cell.checked_sub(spiller) {
                None => break,
                Some(spill) if spill < runs => return (series, spiller, Some(spill)),
                Some(_) => cell -= runs,
            }
        }
        (series, cell, None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_s_spills_come_before_its_own_run() {
        let group = Group {
            id: GroupId { pass: 1, number: 0 },
            sources: Sources::Runs {
                batch: 7,
                cells: 2..6,
                spills: vec![(3, 2), (5, 1)],
                only: None,
            },
            ready: ReadyPlaces::default(),
            block_bytes: 1,
            is_packed: false,
            longest_bytes: 0,
            ties: Ties::default(),
            reach: Reach::default(),
            pieces: None,
            profile: None,
            source_index_bytes: 1,
            long_index_bytes: 0,
            totals: Totals::default(),
            residue: 0,
            bytes: 1,
            cells: 1,
            cuts_per_shard: 2,
            target: Target {
                series: Series::Parts,
                blocks: None,
            },
        };
        let found: Vec<_> = (0..group.fan_in())
            .map(|source| group.locate(source, 0))
            .map(|(_, cell, spill)| (cell, spill))
            .collect();
        assert_eq!(
            found,
            [
                (2, None),
                (3, Some(0)),
                (3, Some(1)),
                (3, None),
                (4, None),
                (5, Some(0)),
                (5, None)
            ]
        );
    }
}
