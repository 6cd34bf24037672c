//! Unfolding a plan into steps, and spans of those into work.
//!
//! ```text
//! sort ─▶ cut ─▶ merge ─▶ digest ─┐
//! sort ─▶ cut ─▶ merge ─▶ digest ─┼─▶ cut ─▶ merge ─▶ tally
//! sort ─▶ cut ─▶ merge ─▶ digest ─┘
//! ```
//!
//! Each row is a group, which depends on no other row. So one group's merge can run while another's runs are sorted.

use std::ops::Range;

use crate::budget::Budget;
use crate::formats::index::{Directory, Index};
use crate::formats::rows::Rows;
use crate::group::Sources;
use crate::input::Input;
use crate::names::{GroupId, Series};
use crate::plan::Plan;
use crate::records::{Layout, Totals};
use crate::step::{Kind, Span, Step, StepId};
use crate::task::{Group, Stretches, Target, Work};

/// All the steps of a sort.
#[derive(Clone, Debug)]
pub struct Shape {
    layout: Layout,
    input: Input,
    runs: Vec<Range<u64>>,
    steps: Vec<Step>,
    details: Vec<Detail>,
}

#[derive(Clone, Debug)]
enum Detail {
    Sort { first_run: usize, target: Target },
    Other(Work),
}

/// A merged group, as the next pass sees it.
struct Source {
    merge: StepId,
    digest: StepId,
    bytes: u64,
    cells: u32,
}

/// The bytes of index and cuts that one worker should handle, since the whole fleet may be waiting for it: a
/// cell's worth, since cells are sized to the link, but within these bounds.
const SHARD_BYTES: (u64, u64) = (256 << 10, 8 << 20);

impl Shape {
    /// The steps that sort `input` by `plan`. An empty input has none.
    pub fn new(layout: Layout, input: Input, plan: &Plan) -> Self {
        let runs = input.stretches(&layout, plan.runs);
        let mut shape = Self {
            layout,
            input,
            runs,
            steps: Vec::new(),
            details: Vec::new(),
        };
        if shape.runs.is_empty() {
            return shape;
        }
        let Some(first) = plan.merges.first() else {
            let sort = shape.add_sort(
                0..1,
                Target {
                    series: Series::Parts,
                    blocks: None,
                },
            );
            shape.add_tally(sort, None);
            return shape;
        };
        let mut groups = Vec::new();
        for (runs, number) in chunks(shape.runs.len(), first.fan_in).zip(0..) {
            let sizes = shape.runs[runs.clone()]
                .iter()
                .map(|run| run.end - run.start);
            let (bytes, largest) = (sizes.clone().sum(), sizes.max().unwrap_or(0));
            let index_bytes = Index::size_hint(&layout, largest, first.blocks.bytes);
            let group = shape.group(
                plan,
                GroupId { pass: 1, number },
                0..runs.len(),
                bytes,
                index_bytes,
            );
            let sort = shape.add_sort(
                runs,
                Target {
                    series: Series::Runs(number),
                    blocks: Some(first.blocks),
                },
            );
            groups.extend(shape.add_merge(group, vec![sort], vec![sort]));
        }
        for (merge, pass) in plan.merges.iter().zip(1..).skip(1) {
            let earlier = std::mem::take(&mut groups);
            for (numbers, number) in chunks(earlier.len(), merge.fan_in).zip(0..) {
                let sources = earlier[numbers.clone()].iter();
                let bytes = sources.clone().map(|source| source.bytes).sum();
                let index_bytes = Directory::size_hint(
                    &layout,
                    sources.clone().map(|s| s.cells).max().unwrap_or(0),
                );
                let group =
                    shape.group(plan, GroupId { pass, number }, numbers, bytes, index_bytes);
                let (digests, merges) = sources.map(|source| (source.digest, source.merge)).unzip();
                groups.extend(shape.add_merge(group, digests, merges));
            }
        }
        shape
    }

    /// The steps, each after those that it needs.
    pub fn steps(&self) -> &[Step] {
        &self.steps
    }

    /// How many files the result has.
    pub fn parts(&self) -> u32 {
        self.steps
            .iter()
            .find(|step| step.series == Some(Series::Parts))
            .map_or(0, |step| step.cells)
    }

    /// What a worker must be told to do `span`, of a job whose input is in `folder`.
    pub fn work(&self, folder: &str, span: &Span) -> Work {
        match &self.details[span.step] {
            Detail::Other(work) => work.clone(),
            Detail::Sort { first_run, target } => {
                let pieces = span
                    .cells
                    .clone()
                    .map(|cell| self.input.pieces(&self.runs[first_run + cell as usize]));
                Work::Sort {
                    stretches: Stretches {
                        folder: folder.to_owned(),
                        pieces: pieces.collect(),
                    },
                    target: *target,
                    run_bytes: u64::MAX,
                    expected: Vec::new(),
                }
            }
        }
    }

    fn group(
        &self,
        plan: &Plan,
        id: GroupId,
        sources: Range<usize>,
        bytes: u64,
        source_index_bytes: u64,
    ) -> Group {
        let pass = plan.merges[usize::from(id.pass) - 1];
        // Cuts fall between blocks, so cells smaller than a block could come out empty.
        let cells = bytes
            .div_ceil(pass.cell_bytes)
            .min(bytes / pass.blocks.bytes)
            .max(1) as u32;
        let target = match plan.merges.get(usize::from(id.pass)) {
            Some(next) => Target {
                series: Series::Merged(id),
                blocks: Some(next.blocks),
            },
            None => Target {
                series: Series::Parts,
                blocks: None,
            },
        };
        let rows_bytes =
            u64::from(cells) * Rows::new(&self.layout, sources.len() as u32).row_bytes();
        // A run has one index, which every shard would have to read whole.
        let divisible_bytes = rows_bytes
            + if id.pass > 1 {
                Index::size_hint(&self.layout, bytes, pass.blocks.bytes)
            } else {
                0
            };
        let shard_bytes = (divisible_bytes / 64)
            .max(pass.cell_bytes.clamp(SHARD_BYTES.0, SHARD_BYTES.1))
            .min(Budget::new(self.layout, plan.memory_bytes).index_bytes() / 2);
        Group {
            id,
            sources: match id.pass {
                1 => Sources::Runs {
                    batch: id.number,
                    cells: 0..sources.len() as u32,
                    spills: Vec::new(),
                },
                _ => Sources::Groups((sources.start as u32..sources.end as u32).collect()),
            },
            totals: Totals {
                records: self.layout.count(bytes),
                ..Totals::default()
            },
            block_bytes: pass.blocks.bytes,
            source_index_bytes,
            bytes,
            cells,
            cuts_per_shard: (cells + 1).div_ceil(divisible_bytes.div_ceil(shard_bytes) as u32),
            target,
        }
    }

    fn add(&mut self, step: Step, detail: Detail) -> StepId {
        self.steps.push(step);
        self.details.push(detail);
        self.steps.len() - 1
    }

    fn add_sort(&mut self, runs: Range<usize>, target: Target) -> StepId {
        let run_weight = self.input.weight() / self.runs.len() as u64;
        let step = Step {
            series: Some(target.series),
            ..Step::new(Kind::Sort, runs.len() as u32, run_weight)
        };
        self.add(
            step.naming_input(),
            Detail::Sort {
                first_run: runs.start,
                target,
            },
        )
    }

    /// Adds the steps of a group that is planned from the objects of `indexed` and merges those of `sorted`.
    fn add_merge(
        &mut self,
        group: Group,
        indexed: Vec<StepId>,
        sorted: Vec<StepId>,
    ) -> Option<Source> {
        let (id, fan_in) = (group.id, group.fan_in());
        let step = |kind, series, cells, bytes: u64, opens, needs| Step {
            pass: id.pass,
            series: Some(series),
            opens,
            needs,
            ..Step::new(kind, cells, bytes / u64::from(cells))
        };
        let index_bytes = Index::size_hint(&self.layout, group.bytes, group.block_bytes);
        let reads = if id.pass > 1 { 2 * fan_in } else { fan_in };
        let cut = step(
            Kind::Cut,
            Series::Cuts(id),
            group.shards(),
            index_bytes,
            reads,
            indexed,
        );
        let cut = self.add(cut, Detail::Other(Work::Cut(group.clone())));

        let needs = sorted.iter().copied().chain([cut]).collect();
        let merge = step(
            Kind::Merge,
            group.target.series,
            group.cells,
            group.bytes,
            fan_in,
            needs,
        );
        let merge = Step {
            overread_bytes: u64::from(fan_in) * group.block_bytes,
            ..merge
        };
        let merge = self.add(merge, Detail::Other(Work::Merge(group.clone())));

        let Some(blocks) = group.target.blocks else {
            self.add_tally(merge, Some((cut, group)));
            return None;
        };
        let index_bytes = Index::size_hint(&self.layout, group.bytes, blocks.bytes);
        let digest = step(
            Kind::Digest,
            Series::Digest(id),
            1,
            index_bytes,
            group.cells,
            vec![cut, merge],
        );
        let (bytes, cells) = (group.bytes, group.cells);
        let digest = self.add(
            Step {
                frees: sorted,
                ..digest
            },
            Detail::Other(Work::Digest(group)),
        );
        Some(Source {
            merge,
            digest,
            bytes,
            cells,
        })
    }

    fn add_tally(&mut self, output: StepId, last: Option<(StepId, Group)>) {
        let Step {
            pass, cells: parts, ..
        } = self.steps[output];
        let (cut, last) = last.unzip();
        let needs = cut.into_iter().chain([output]).collect();
        let step = Step {
            pass,
            needs,
            opens: parts.div_ceil(1000),
            ..Step::new(Kind::Tally, 1, 400 * u64::from(parts))
        };
        self.add(step, Detail::Other(Work::Tally { parts, last }));
    }
}

/// `0..count`, in pieces of `size`.
fn chunks(count: usize, size: u32) -> impl Iterator<Item = Range<usize>> {
    (0..count)
        .step_by(size as usize)
        .map(move |start| start..count.min(start + size as usize))
}
