//! Unfolding a job's stages into steps, and spans of those into work.
//!
//! ```text
//! sort ┄▶ cut ─▶ merge ─▶ digest ─┐
//! sort ┄▶ cut ─▶ merge ─▶ digest ─┼─▶ cut ─▶ merge ─▶ join, if cells are pieces
//! sort ┄▶ cut ─▶ merge ─▶ digest ─┘
//! ```
//!
//! Each row is a batch of the input, which depends on no other row. So one batch can be merged
//! while another is sorted. What follows a dotted arrow is added with its [`Stage`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::band::Split;
use crate::budget::Budget;
use crate::facts::{Census, SplitFacts};
use crate::formats::Damage;
use crate::formats::cut_table::CutTable;
use crate::formats::digest::{Digest, Spans};
use crate::formats::index::Index;
use crate::formats::manifest::KEY_BYTES;
use crate::group::{Group, Sources, Target};
use crate::input::{Contour, Files, Input, Ready, Splits};
use crate::names::{GroupId, JobId, Series, StageId};
use crate::plan::Plan;
use crate::planner::pin_bytes;
use crate::platform::PROCESSOR_BYTES;
use crate::processor::PLACE_S;
use crate::records::{Layout, Totals};
use crate::stage::{Stage, StagePlanner};
use crate::step::{Kind, PassOutlook, Span, Step, StepId};
use crate::table::Profile;
use crate::task::Work;

/// Lambda's largest worker. An estimate from above is no reason to ask for more.
const MOST_FORESEEN_MEMORY_BYTES: u64 = 10 << 30;

/// The most that the label of a joined file takes, and so its summary in a worker's report.
const LABEL_BYTES: u64 = 2 << 10;

/// The time that a shard of cuts may take of its worker's processor. A worker of another size takes as long to start.
const PLACING_TIME_S: f64 = 0.15;

/// So much of a stored list of files takes a worker at most 5 MB as pieces.
const FEW_LISTED_BYTES: u64 = 1 << 20;

/// The steps of a sort, as far as its stages have been decided.
#[derive(Clone, Debug)]
pub struct Shape {
    layout: Layout,
    plan: Plan,
    input: Input,
    /// The numbers of the splits of each batch. A batch's number is also that of the step that sorts it.
    batches: Vec<Range<u32>>,
    /// The splits of each batch, and how many ready runs the input has before them.
    splits: Vec<Splits>,
    ready_before: Vec<u32>,
    /// How the splits differ in size.
    contour: Contour,
    stages: BTreeMap<StageId, Stage>,
    steps: Vec<Step>,
    /// What each step after the batches' is.
    merge_work: Vec<Work>,
    merged: BTreeMap<GroupId, MergedGroup>,
    /// The spans of each merged group that this driver has seen finished.
    spans: BTreeMap<GroupId, Spans>,
    /// The series that this driver has seen complete.
    complete: BTreeSet<Series>,
    /// The splits that have records, if the last merge is of a band.
    band: Vec<Split>,
}

/// The steps that a later merge needs of a group.
#[derive(Clone, Copy, Debug)]
struct MergedGroup {
    merge: StepId,
    digest: StepId,
}

impl Shape {
    /// The first pass of the sort of `input` by `plan`. An empty input has no steps.
    pub fn new(layout: Layout, input: Input, plan: &Plan) -> Self {
        let mut shape = Self {
            layout,
            plan: plan.clone(),
            input,
            batches: Vec::new(),
            splits: Vec::new(),
            ready_before: Vec::new(),
            contour: Contour::EVEN,
            stages: BTreeMap::new(),
            steps: Vec::new(),
            merge_work: Vec::new(),
            merged: BTreeMap::new(),
            spans: BTreeMap::new(),
            complete: BTreeSet::new(),
            band: Vec::new(),
        };
        for (ready_before, weights) in plan.ready.gaps(shape.input.weight()) {
            shape.add_batches(ready_before, weights);
        }
        shape.steps = (0..shape.batches.len())
            .map(|batch| shape.sort_step(batch))
            .collect();
        // With nothing to sort, the one stage follows from the plan alone, and needs no record.
        if shape.batches.is_empty() && !plan.ready.runs.is_empty() {
            let mut stage = shape.planner(0).after_pass(&[]);
            stage.groups[0].profile.clone_from(&plan.ready.profile);
            stage.census = plan.ready.census();
            shape.add_group(&stage, &stage.groups[0]);
            shape.stages.insert(stage.id, stage);
        }
        shape
    }

    /// Divides the files at these `weights`, which follow so many ready runs.
    fn add_batches(&mut self, ready_before: u32, weights: Range<u64>) {
        let Self { layout, plan, .. } = &*self;
        let (weight, all) = (weights.end - weights.start, self.unsorted_weight());
        let runs = (u128::from(plan.runs) * u128::from(weight)).div_ceil(all.into()) as u32;
        let contour = if weight == all {
            plan.contour
        } else {
            Contour::EVEN
        };
        let is_by_files = matches!(layout, Layout::Rows { rows } if rows.whole_files);
        let files = self.input.files().saturating_sub(plan.ready.files());
        let most = if is_by_files && !plan.ready.runs.is_empty() {
            files.min(runs.into()) as u32
        } else {
            runs
        };
        let splits = self.input.splits_within(weights, layout, most, contour);
        let count = splits.count();
        let mut batch_size = plan.merges.first().map_or(1, |merge| merge.fan_in);
        if is_by_files {
            // A split can be many runs, and a batch should have as many as one merge takes.
            let splits = (u64::from(batch_size) * u64::from(count)).div_ceil(runs.into());
            batch_size = splits.max(1) as u32;
        }
        // An input with too few records has fewer splits, which form no shares.
        if count == runs {
            self.contour = contour;
        }
        let first = self.split_count();
        for start in (0..count).step_by(batch_size as usize) {
            let end = count.min(start.saturating_add(batch_size));
            self.batches.push(first + start..first + end);
            self.splits.push(splits.only(start..end));
            self.ready_before.push(ready_before);
        }
    }

    /// The weight of the input that the first pass reads.
    fn unsorted_weight(&self) -> u64 {
        let gaps = self.plan.ready.gaps(self.input.weight());
        gaps.map(|(_, it)| it.end - it.start).sum()
    }

    /// The steps, each after those that it needs.
    pub fn steps(&self) -> &[Step] {
        &self.steps
    }

    /// The splits that `step` sorts, by their numbers in the whole input, if it is of the first
    /// pass.
    pub fn batch(&self, step: StepId) -> Option<Range<u32>> {
        self.batches.get(step).cloned()
    }

    /// How many splits the input has.
    pub fn split_count(&self) -> u32 {
        self.batches.last().map_or(0, |it| it.end)
    }

    /// The step that sorts `split`, and which of its cells that is.
    pub fn cell_of(&self, split: u32) -> (StepId, u32) {
        let step = self.batches.partition_point(|batch| batch.end <= split);
        (step, split - self.batches[step].start)
    }

    /// The facts about `split` that a stage was made from, if its batch has one.
    pub fn settled_facts(&self, split: u32) -> Option<&SplitFacts> {
        let (step, cell) = self.cell_of(split);
        self.stage_of_batch(step)?.splits.get(cell as usize)
    }

    /// Whether a stage is still to be decided for the batch that `step` sorts.
    pub fn awaits_stage(&self, step: StepId) -> bool {
        step < self.batches.len() && !self.is_planned() && self.stage_of_batch(step).is_none()
    }

    /// Whether the runs are left to a [band](crate::band), once a batch has a stage.
    pub fn has_band(&self) -> Option<bool> {
        Some(self.stages.values().next()?.groups.is_empty())
    }

    /// How many batches the first pass has.
    pub fn batch_count(&self) -> usize {
        self.batches.len()
    }

    /// Whether the steps reach all the way to the result.
    pub fn is_planned(&self) -> bool {
        self.batches.is_empty() || self.plan.merges.is_empty() || self.last_stage().is_some()
    }

    /// How many times every record is read and written, as far as is known. A join of pieces counts as one.
    pub fn passes(&self) -> usize {
        let decided = self.stages.last_key_value().map_or(0, |(id, stage)| {
            usize::from(id.pass) + if stage.is_last() { 1 } else { 2 }
        });
        let joins = self.last_merge().is_some_and(|it| it.pieces.is_some());
        decided.max(self.plan.passes()) + usize::from(joins)
    }

    /// How many files the result has, or before its stage is decided, is expected to have.
    pub fn parts(&self) -> u32 {
        let last = self
            .steps
            .iter()
            .rfind(|step| step.series == Some(Series::Parts));
        let expected = || {
            let file_bytes = self.plan.merges.last().and_then(|it| it.file_bytes);
            let files =
                |pass: PassOutlook| file_bytes.map_or(pass.cells, |it| pass.bytes.div_ceil(it));
            self.outlook().pop().map_or(0, files) as u32
        };
        last.map_or_else(expected, |step| step.cells)
    }

    /// The merge that makes the result, once it is decided.
    pub fn last_merge(&self) -> Option<&Group> {
        self.last_stage()?.groups.first()
    }

    /// What the first pass read of the input, once the last merge is decided.
    pub fn totals(&self) -> Option<Totals> {
        Some(self.last_merge()?.totals)
    }

    /// What the input's rows showed of their columns, once the last merge is decided.
    pub fn profile(&self) -> Option<&Profile> {
        self.last_merge()?.profile.as_ref()
    }

    /// The census of each key over all those rows, likewise.
    pub fn census(&self) -> &[Census] {
        self.last_stage().map_or(&[], |it| &it.census)
    }

    /// Up to how many bytes of records it keeps a group in one part, likewise.
    pub fn together_bytes(&self) -> u64 {
        let asked = self.plan.merges.last().and_then(|it| it.together_bytes);
        let dropping = self.last_merge().filter(|it| it.ties.unique);
        asked.or(dropping.map(|it| it.reach.bytes)).unwrap_or(0)
    }

    /// What each pass is expected to be.
    pub fn outlook(&self) -> Vec<PassOutlook> {
        let bytes = self.layout.decoded_bytes(self.input.bytes());
        let sort = PassOutlook {
            bytes: self.unsorted_weight(),
            cells: self.split_count().into(),
            opens: 1,
        };
        let ready = &self.plan.ready;
        let merges = self.plan.merges.iter().zip(1..).map(|(merge, pass)| {
            let (bytes, opens) = match pass == self.plan.merges.len() {
                true => (bytes, merge.fan_in + ready.runs.len() as u32),
                false if self.has_band() == Some(true) => (0, 0),
                false => (bytes.saturating_sub(ready.bytes()), merge.fan_in),
            };
            PassOutlook {
                bytes,
                cells: bytes.div_ceil(merge.cell_bytes),
                opens,
            }
        });
        [sort].into_iter().chain(merges).collect()
    }

    /// What a worker must be told to do `span`, of a job whose input is in `folder`.
    pub fn work(&self, folder: &str, span: &Span) -> Work {
        let Some(batch) = self.batches.get(span.step) else {
            let mut work =
                self.with_stored(self.merge_work[span.step - self.batches.len()].clone());
            if let Work::Cut { group, .. } = &mut work
                && let Some(&band) = group.band()
            {
                let cuts =
                    group.cuts_in(span.cells.start).start..group.cuts_in(span.cells.end - 1).end;
                let splits = group.splits_around(&self.band, cuts).to_vec();
                group.sources = Sources::Band { band, splits };
            }
            return work;
        };
        let splits = batch.start + span.cells.start..batch.start + span.cells.end;
        let settled = splits.filter_map(|split| self.settled_facts(split));
        let mut splits = self.splits[span.step].select(folder, span.cells.clone());
        splits.lanes = self.plan.lanes;
        Work::Sort {
            expected: settled.cloned().collect(),
            splits,
            target: self.sort_target(span.step),
            run_bytes: self.plan.run_bytes.unwrap_or(u64::MAX),
        }
    }

    /// The same `work`, with what this driver knows to be stored.
    fn with_stored(&self, mut work: Work) -> Work {
        let spans_of = |id| self.spans.get(&id).cloned().unwrap_or_default();
        match &mut work {
            Work::Digest { group, spans } => *spans = spans_of(group.id),
            Work::Cut { group, spans } => *spans = group.source_groups().map(spans_of).collect(),
            Work::Audit { series, .. } => series.retain(|it| self.complete.contains(it)),
            _ => {}
        }
        work
    }

    /// Takes in that all the cells of `step` have been stored.
    pub fn note_complete(&mut self, step: StepId) {
        self.complete.extend(self.steps[step].series);
    }

    /// Takes in that one worker did all these `cells` of `step`. If they are merged cells, those who
    /// read their indexes are told to look for the span's.
    pub fn note_span(&mut self, step: StepId, cells: Range<u32>) {
        let step = &self.steps[step];
        if let Some(Series::Merged(id)) = step.series
            && cells.end <= step.cells
        {
            self.spans.entry(id).or_default().add(cells);
        }
    }

    /// The names of the objects that `step` stores for `job`.
    pub fn objects(&self, job: JobId, step: StepId) -> Vec<String> {
        let Step {
            series: Some(series),
            cells,
            ..
        } = self.steps[step]
        else {
            return Vec::new();
        };
        let mut names: Vec<_> = (0..cells).map(|cell| series.name(job, cell)).collect();
        let splits = self
            .stage_of_batch(step)
            .map_or(&[][..], |stage| &stage.splits);
        for (facts, cell) in splits.iter().zip(0..) {
            names.extend((0..facts.spills).map(|spill| series.spill_name(job, cell, spill)));
        }
        names
    }

    /// What decides this job's stages, for workers that may hold `streams` streams.
    pub fn planner(&self, streams: u32) -> StagePlanner<'_> {
        StagePlanner {
            layout: self.layout,
            plan: &self.plan,
            batches: &self.ready_before,
            streams,
        }
    }

    /// The stages of the latest pass, if it has them all and another pass must follow.
    pub fn decided_pass(&self) -> Option<Vec<&Stage>> {
        let pass = self
            .stages
            .last_key_value()
            .filter(|_| !self.is_planned())?
            .0
            .pass;
        let stages: Vec<_> = self
            .stages
            .range(StageId { pass, batch: 0 }..)
            .map(|(_, stage)| stage)
            .collect();
        (pass > 1 || stages.len() == self.batches.len()).then_some(stages)
    }

    /// Adds the steps of `stage`, unless it has been added, and returns those that are new.
    pub fn add(&mut self, stage: Stage) -> Result<&[Step], Damage> {
        let first = self.steps.len();
        if !self.stages.contains_key(&stage.id) {
            Damage::unless(
                self.fits(&stage),
                "it does not follow from the stages before it",
            )?;
            for group in &stage.groups {
                self.add_group(&stage, group);
            }
            self.stages.insert(stage.id, stage);
        }
        Ok(&self.steps[first..])
    }

    fn stage_of_batch(&self, step: StepId) -> Option<&Stage> {
        self.stages.get(&StageId::of_batch(step as u32))
    }

    /// The memory of a worker that can cut any merge that has been decided, if long keys make that
    /// more than was planned. A cut holds its sources' digests, which have a key for each cell.
    pub fn memory_for_long_keys(&self) -> Option<u64> {
        let groups = self.stages.values().flat_map(|stage| &stage.groups);
        let digest_bytes = |group: &Group| {
            let keys = u64::from(group.cells) * u64::from(group.longest_bytes);
            (group.id, keys.min(group.long_index_bytes))
        };
        let digests: BTreeMap<_, _> = groups.map(digest_bytes).collect();
        let of_stage = |stage: &Stage| {
            let held = |group: &Group| {
                group
                    .source_groups()
                    .filter_map(|id| digests.get(&id))
                    .sum()
            };
            let bytes: u64 = stage.groups.iter().map(held).max()?;
            let budget = Budget::new(self.layout, stage.memory_bytes);
            let fits = |budget: Budget| budget.index_bytes() >= bytes;
            budget.memory_for(fits).filter(|_| !fits(budget))
        };
        let most = self.stages.values().filter_map(of_stage).max()?;
        Some(most.min(MOST_FORESEEN_MEMORY_BYTES))
    }

    fn last_stage(&self) -> Option<&Stage> {
        self.stages
            .values()
            .next_back()
            .filter(|stage| stage.is_last())
    }

    /// Whether all that `stage` refers to is there. A checksum shows only that it is as written.
    fn fits(&self, stage: &Stage) -> bool {
        let splits = self
            .batches
            .get(stage.id.batch as usize)
            .map(ExactSizeIterator::len);
        let has_sources = |group: &Group| match &group.sources {
            Sources::Runs { batch, cells, .. } => {
                stage.id == StageId::of_batch(*batch)
                    && splits == Some(stage.splits.len())
                    && cells.end as usize <= stage.splits.len()
            }
            Sources::Groups(_) => {
                let mut sources = group.source_groups();
                group.id.pass > 1 && sources.all(|id| self.merged.contains_key(&id))
            }
            Sources::Band { .. } => {
                self.has_band() == Some(true) && self.stages.len() == self.batches.len()
            }
            Sources::Listed(_) => false,
        };
        let is_sized = |group: &Group| {
            group.fan_in() > 0
                && group.ready.after.len()
                    == usize::from(group.is_last()) * self.plan.ready.runs.len()
                && group.cells > 0
                && group.cuts_per_shard > 0
                && (group.pieces).is_none_or(|it| group.cells.is_multiple_of(it.per_file))
                && group.block_bytes > 0
        };
        let is_in_band = self.plan.band_streams.is_some() && splits == Some(stage.splits.len());
        let may_be_first = self
            .has_band()
            .is_none_or(|it| it == stage.groups.is_empty());
        (stage.id.pass > 1 || may_be_first)
            && (is_in_band || !stage.groups.is_empty())
            && stage
                .groups
                .iter()
                .all(|group| is_sized(group) && has_sources(group))
    }

    fn sort_target(&self, batch: StepId) -> Target {
        let blocks = self.plan.merges.first().map(|merge| merge.blocks);
        let series = if blocks.is_some() {
            Series::Runs(batch as u32)
        } else {
            Series::Parts
        };
        Target { series, blocks }
    }

    fn sort_step(&self, batch: StepId) -> Step {
        let (splits, cells) = (self.split_count(), self.batches[batch].len() as u32);
        let split_weight = self.splits[batch].weight(&(0..cells)) / u64::from(cells);
        let files = self.input.files().saturating_sub(self.plan.ready.files());
        let step = Step {
            series: Some(self.sort_target(batch).series),
            // A split reads each file that starts in it, and the one that it starts in.
            cell_reads: files as f64 / f64::from(splits) + 1.0,
            memory_bytes: Some(self.plan.memory_bytes),
            lanes: self.plan.lanes,
            contour: self.contour,
            processor_bytes: self.plan.processor_bytes_of(0),
            speedup: self.plan.speedup(0),
            edges: self.plan.edges_of(0),
            is_backed_up: self.plan.backs_up_first_pass(),
            ..Step::new(Kind::Sort, cells, split_weight)
        };
        let budget = Budget::new(self.layout, self.plan.memory_bytes);
        let step = step.spanning(budget.span_cells(SplitFacts::MAX_BYTES, 0));
        match self.has_few_files(batch) {
            true => step,
            false => step.naming_input(),
        }
    }

    /// Whether one task could name all the files of `batch`, however large they are.
    fn has_few_files(&self, batch: StepId) -> bool {
        let listed_bytes = || {
            let all = self.splits[batch].select("", 0..self.batches[batch].len() as u32);
            let frames = all
                .excerpts()
                .iter()
                .map(|it| it.bytes.end - it.bytes.start);
            frames.reduce(|a, b| a + b).unwrap_or(u64::MAX)
        };
        self.input.files() <= Files::MOST_INLINE as u64 || listed_bytes() <= FEW_LISTED_BYTES
    }

    fn add_group(&mut self, stage: &Stage, group: &Group) {
        let fan_in = group.band().map_or(group.fan_in(), |it| it.opens);
        // The steps that the cuts are placed from, and those whose records are merged.
        let (indexed, sorted): (Vec<_>, Vec<_>) = match group.sources {
            Sources::Runs { batch, .. } => (vec![batch as StepId], vec![batch as StepId]),
            Sources::Band { .. } | Sources::Listed(_) => {
                self.band = Split::all(self.stages.values().map(|it| &it.splits[..]));
                (0..self.batches.len()).map(|batch| (batch, batch)).unzip()
            }
            Sources::Groups(_) => (group.source_groups())
                .map(|id| (self.merged[&id].digest, self.merged[&id].merge))
                .unzip(),
        };
        let step = |kind, series, cells, bytes: u64| Step {
            pass: group.id.pass,
            series: Some(series),
            memory_bytes: Some(stage.memory_bytes),
            ..Step::new(kind, cells, (bytes / u64::from(cells)).max(1))
        };
        let is_first = !matches!(group.sources, Sources::Groups(_));
        let ready = match group.has_ready_runs() {
            true => self.plan.ready.clone(),
            false => Ready::default(),
        };
        let runs = ready.runs.len() as u32;
        let index_bytes = Index::size_hint(
            &self.layout,
            group.bytes - ready.merged_bytes(&self.layout),
            group.block_bytes,
        );
        // Every shard reads the indexes of runs whole, or the digests of merged groups.
        let shard_reads = match group.band() {
            Some(band) => self.band.len() as u32 / group.shards() + band.width,
            None => group.sources.reads_per_shard(),
        };
        let indexes = if is_first {
            shard_reads
        } else {
            group.sources.count()
        };
        let common_bytes = u64::from(group.shards())
            * (u64::from(indexes) * group.source_index_bytes + pin_bytes(&ready));
        let divided_bytes = u64::from(group.cells) * CutTable::of(group).row_bytes()
            + if is_first { 0 } else { index_bytes };
        let shard_bytes = (common_bytes + divided_bytes) / u64::from(group.shards());
        let placing_s = shard_bytes as f64 / 1e9 * PLACE_S;
        let cut = Step {
            opens: shard_reads + runs,
            memory_bytes: Some(self.plan.most_memory_bytes()),
            // The whole merge waits for this, so it gets enough of a processor to be quick.
            processor_bytes: (PROCESSOR_BYTES as f64 * placing_s / PLACING_TIME_S) as u64,
            // A digest only says which merged cells to read the indexes of.
            needs: match is_first {
                true => indexed,
                false => [indexed, sorted.clone()].concat(),
            },
            ..step(
                Kind::Cut,
                Series::Cuts(group.id),
                group.shards(),
                common_bytes + divided_bytes,
            )
        };
        let work = Work::Cut {
            group: group.clone(),
            spans: Vec::new(),
        };
        let cut = self.push(cut, work);

        let source_objects: u32 = sorted.iter().map(|&source| self.steps[source].cells).sum();
        let merge = Step {
            processor_bytes: self.plan.processor_bytes_of(group.id.pass.into()),
            speedup: self.plan.speedup(group.id.pass.into()),
            edges: self.plan.edges_of(group.id.pass.into()),
            opens: fan_in + runs * u32::from(ready.probes),
            // A merged source is many objects, and each is opened as a stream runs into it.
            cell_reads: (f64::from(u32::from(!is_first) * source_objects) + ready.files() as f64)
                / f64::from(group.cells),
            overread_bytes: u64::from(fan_in) * group.block_bytes + ready.lead_bytes(group.bytes),
            pieces: group.pieces.filter(|it| it.are_joined_at_once),
            needs: sorted.iter().copied().chain([cut]).collect(),
            ..step(Kind::Merge, group.target.series, group.cells, group.bytes)
        };
        let budget = Budget::new(self.layout, stage.memory_bytes);
        let summary_bytes = budget.summary_bytes(group.target.blocks.map_or(KEY_BYTES, |_| 0));
        let cut_bytes = CutTable::new(group.fan_in()).row_bytes();
        let merge = merge.spanning(budget.span_cells(summary_bytes, cut_bytes));
        let merge = merge.spanning(group.band().map_or(u32::MAX, |it| it.span_cells));
        let merge = self.push(merge, Work::Merge(group.clone()));

        // One worker could not look at all the runs of a band. Their few readers report any that is lost.
        let runs = (is_first && group.band().is_none()).then(|| group.source_object(0, 0).0);
        let merged = [Series::Merged(group.id), Series::Digest(group.id)];
        let own = (runs.into_iter().chain([Series::Cuts(group.id)]))
            .chain(merged.into_iter().filter(|_| group.target.blocks.is_some()));
        let audit = Step {
            pass: group.id.pass,
            memory_bytes: Some(stage.memory_bytes),
            opens: fan_in + group.target.blocks.map_or(0, |_| group.cells),
            ..Step::new(Kind::Audit, 1, 1)
        };
        let work = Work::Audit {
            group: group.clone(),
            series: own.collect(),
            merged: Vec::new(),
        };
        self.push(audit, work);

        if let Some(pieces) = group.pieces {
            let files = group.cells / pieces.per_file;
            let join = Step {
                pass: group.id.pass + 1,
                opens: pieces.per_file,
                speedup: self.plan.join_speedup(),
                pieces: self.steps[merge].pieces,
                needs: vec![merge],
                ..step(Kind::Join, Series::Parts, files, group.bytes)
            };
            let join = join.spanning(budget.span_cells(LABEL_BYTES, 0));
            self.push(join, Work::Join(pieces));
        }
        if group.is_last() {
            return;
        }
        let groups = self.plan.sources_made(group.id.pass.into());
        let digest_bytes = Digest::size_hint(&self.layout, group.cells);
        let shares_sources = is_first && stage.groups.len() > 1;
        let digest = Step {
            // It reads the index of each span, and the group has about its share of the workers.
            opens: group.cells.min(self.plan.workers.div_ceil(groups)),
            needs: vec![cut, merge],
            frees: if shares_sources { Vec::new() } else { sorted },
            ..step(Kind::Digest, Series::Digest(group.id), 1, digest_bytes)
        };
        let work = Work::Digest {
            group: group.clone(),
            spans: Spans::default(),
        };
        let digest = self.push(digest, work);
        self.merged.insert(group.id, MergedGroup { merge, digest });
    }

    fn push(&mut self, step: Step, work: Work) -> StepId {
        self.steps.push(step);
        self.merge_work.push(work);
        self.steps.len() - 1
    }
}
