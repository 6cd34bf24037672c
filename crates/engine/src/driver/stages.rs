//! Deciding a sort's stages while it runs: gathering the facts, and storing what follows from them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use futures::future::{BoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use skysort_core::facts::{Census, RowFacts, Sifted, SplitFacts};
use skysort_core::formats::Damage;
use skysort_core::formats::job::Job;
use skysort_core::formats::manifest::Expected;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::input::{Evidence, Input, Verdict};
use skysort_core::names::{Generation, JobId, Series, StageId};
use skysort_core::report::{MAX_NOTICES, Report};
use skysort_core::shape::Shape;
use skysort_core::spec::JobSpec;
use skysort_core::stage::{Stage, StagePlanner};
use skysort_core::step::{PassOutlook, Span, StepId};
use skysort_core::table::{BadRowLimit, KeyRequest, Table};
use skysort_core::task::{Stop, Work};

use super::sessions::ReadAhead;
use super::workflow::{Change, Workflow};
use crate::columns::{self, Columns, Unread};
use crate::fate;
use crate::sifting;
use crate::store::{Condition, END, Store, StoreError, optional};
use crate::worker::store_stop;

/// The stages of one job, and the facts that the undecided ones wait for.
pub(super) struct Stages<'a> {
    store: Store,
    generation: Generation,
    job: &'a Job,
    /// The most streams that a worker may hold open.
    streams: u32,
    /// The keys as this driver's command names them. It may give a type that the job only guessed.
    asked: Vec<KeyRequest>,
    /// How many bad rows that command allows.
    bad_row_limit: Option<BadRowLimit>,
    shape: Shape,
    /// By split, for the batches that have no stage yet.
    facts: BTreeMap<u32, SplitFacts>,
    /// Splits that have been read again. A report could be of either reading, so only the label of
    /// the stored object counts.
    reread: BTreeSet<u32>,
    /// Those that earlier drivers have had read again, oldest first, until this one takes up their round.
    reread_earlier: Vec<u32>,
    /// The batches whose cells are all stored, and that have no stage yet.
    sorted: BTreeSet<StepId>,
    /// Those of them that may be part of a band, and whether there is one, once that is known.
    in_order: BTreeSet<StepId>,
    has_band: Option<bool>,
    /// Stages that are being stored.
    offered: BTreeSet<StageId>,
    requests: FuturesUnordered<BoxFuture<'static, Result<Answer, Stop>>>,
    changes: VecDeque<Change>,
}

enum Answer {
    /// What the label of a split's object says, if both are there.
    Facts(u32, Option<Box<SplitFacts>>),
    /// The stage that is stored, whoever offered it.
    Stage(Stage),
    /// A stage that is yet to be stored, and the notes of its splits.
    Notes(Stage, Vec<String>),
    /// The profiles, notes or census that this split names are not in the store.
    NoProfiles(u32),
}

impl<'a> Stages<'a> {
    /// The first pass of `job`, for workers that may hold `streams` streams.
    pub fn new(store: &Store, generation: Generation, job: &'a Job, streams: u32) -> Self {
        Self {
            store: store.clone(),
            generation,
            job,
            streams,
            asked: Vec::new(),
            bad_row_limit: None,
            shape: Shape::new(job.form.layout(), Input::from(&job.files), &job.plan),
            facts: BTreeMap::new(),
            reread: BTreeSet::new(),
            reread_earlier: Vec::new(),
            sorted: BTreeSet::new(),
            in_order: BTreeSet::new(),
            has_band: None,
            offered: BTreeSet::new(),
            requests: FuturesUnordered::new(),
            changes: VecDeque::new(),
        }
    }

    /// The same, for a command with this `spec`.
    pub fn asking(self, spec: Option<&JobSpec>) -> Self {
        let table = spec.and_then(JobSpec::table_request);
        Self {
            asked: table.map(|it| it.keys_or_line()).unwrap_or_default(),
            bad_row_limit: spec.and_then(|it| it.transform.max_bad_rows),
            ..self
        }
    }

    /// How many rows the splits that are known have kept, and what they did with the others.
    fn account(&self) -> (u64, Sifted) {
        let splits = (0..self.shape.split_count()).filter_map(|split| self.facts_of(split));
        (
            self.job.plan.ready.totals().records
                + splits.clone().map(|it| it.totals.records).sum::<u64>(),
            splits.map(|it| it.sifted).sum(),
        )
    }

    /// Adds the stages that earlier drivers have stored.
    pub async fn load(&mut self) -> Result<(), StoreError> {
        for stage in Self::read_all(&self.store, self.generation, self.job.id).await? {
            self.add(stage)?;
        }
        // Their steps are part of the shape that a run starts with.
        self.changes.clear();
        Ok(())
    }

    /// The stages of `job` that are in `store`, in order.
    pub async fn read_all(
        store: &Store,
        generation: Generation,
        job: JobId,
    ) -> Result<Vec<Stage>, StoreError> {
        let (records, ahead) = (
            store.objects(&generation.stages(job)).await?,
            ReadAhead::current(),
        );
        let reads = (records.iter())
            .filter(|it| generation.stage_of(job, &it.path).is_some())
            .map(|record| ahead.read(record, fate::sealed(store, &record.path)));
        let mut stages: Vec<Stage> = try_join_all(Vec::from_iter(reads)).await?;
        stages.sort_by_key(|stage| stage.id);
        Ok(stages)
    }

    /// How many of its planned passes `job` has skipped, since its first stage leaves the runs to a [band](skysort_core::band).
    pub async fn skipped_passes(
        store: &Store,
        generation: Generation,
        job: &Job,
    ) -> Result<usize, StoreError> {
        let name = generation.stage(job.id, StageId::of_batch(0));
        let first: Stage = fate::sealed(store, &name).await?;
        Ok(usize::from(first.groups.is_empty()) * (job.plan.passes() - 2))
    }

    /// Takes in that a worker of an earlier driver did all these `cells` of `step`.
    pub fn note_span(&mut self, step: StepId, cells: std::ops::Range<u32>) {
        self.shape.note_span(step, cells);
    }

    /// Holds the bad rows of stages that earlier drivers have stored to this command's limit.
    pub fn judge_loaded(&self) -> Result<(), Stop> {
        match self
            .job
            .form
            .table()
            .filter(|_| self.shape.last_merge().is_some())
        {
            Some(_) => sifting::judge(&self.store, self.account(), self.bad_row_limit),
            None => Ok(()),
        }
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// What the job's parts must add up to, as far as its stages have been decided.
    pub fn expected(&self) -> Result<Expected, Stop> {
        let profile = self.shape.profile();
        let table = self.job.form.table();
        let schema = table.map(|table| columns::schema(table, profile));
        let key_columns = table.map(|table| skysort_tables::key_columns(table, profile));
        let key_columns = key_columns
            .transpose()
            .map_err(|error| Stop::Abort(error.to_string()))?;
        let sifted = self.account().1;
        Ok(Expected {
            form: (self.job.form.setting_aside(sifted.rejected.records > 0))
                .with_told_keys(self.shape.census()),
            schema: schema.transpose().map_err(Stop::Abort)?.unwrap_or_default(),
            key_columns: key_columns.unwrap_or_default(),
            profile: profile.cloned(),
            census: self.shape.census().to_vec(),
            sifted,
            together_bytes: self.shape.together_bytes(),
            ..Expected::new(self.job, self.shape.parts(), self.shape.totals())
        })
    }

    fn name(&self, stage: StageId) -> String {
        self.generation.stage(self.job.id, stage)
    }

    fn add(&mut self, stage: Stage) -> Result<(), StoreError> {
        let url = self.store.url(&self.name(stage.id));
        let damaged = |damage: Damage| StoreError::Damaged(url, damage.to_string());
        let steps = self.shape.add(stage).map_err(damaged)?;
        self.changes.push_back(Change::Add(steps.to_vec()));
        self.sorted.retain(|&batch| self.shape.awaits_stage(batch));
        Ok(())
    }

    fn facts_of(&self, split: u32) -> Option<&SplitFacts> {
        self.shape
            .settled_facts(split)
            .or_else(|| self.facts.get(&split))
    }

    /// The stage that `decide` makes. The result's files take as many rows as the splits' specimens show them
    /// to hold, if there are any.
    fn plan<T>(&self, decide: impl FnOnce(StagePlanner<'_>) -> T) -> T {
        let planner = self.shape.planner(self.streams);
        let Some(wanted_bytes) = self.job.form.table().and_then(|it| it.file_bytes) else {
            return decide(planner);
        };
        let specimens = (0..self.shape.split_count()).filter_map(|it| self.facts_of(it)?.specimen);
        let (row_bytes, file_bytes) = specimens.fold((0, 0), |sum, it| {
            (sum.0 + it.row_bytes, sum.1 + it.file_bytes)
        });
        let mut plan = planner.plan.clone();
        if let Some(last) = plan.merges.last_mut().filter(|_| file_bytes > 0) {
            *last.file_bytes.as_mut().unwrap_or(&mut last.cell_bytes) =
                (wanted_bytes as f64 * row_bytes as f64 / file_bytes as f64) as u64;
        }
        decide(StagePlanner {
            plan: &plan,
            ..planner
        })
    }

    /// Offers each stage whose facts are now known, and has misread splits read again.
    fn decide(&mut self) {
        let mut settled = Vec::new();
        for batch in self.sorted.clone() {
            let splits = self.shape.batch(batch).expect("only batches are sorted");
            if self.in_order.contains(&batch) {
                settled.push(batch);
                continue;
            }
            let evidence = |split| self.facts_of(split).map(|facts| facts.evidence);
            match Evidence::verdict(evidence, splits.clone(), self.shape.split_count()) {
                Verdict::Waiting(_) => {}
                Verdict::Settled => settled.push(batch),
                Verdict::ReadAgain(suspects) => {
                    for split in self.rest_of_round(suspects) {
                        let files = self
                            .files_in_pieces(split)
                            .unwrap_or("the input".to_owned());
                        let error = format!(
                            "{files} as it was read does not match the store's checksum of it"
                        );
                        self.read_again(split, &error);
                    }
                }
            }
        }
        self.offer_batches(settled);
        if let Some(earlier) = self.shape.decided_pass()
            && self.offered.iter().all(|it| it.pass <= earlier[0].id.pass)
        {
            let profiles = earlier.iter().flat_map(|stage| stage.profiles.clone());
            let mut census = Vec::new();
            for stage in &earlier {
                Census::merge(&mut census, stage.census.clone());
            }
            let stage = Stage {
                profiles: profiles.collect(),
                census,
                ..self.plan(|planner| planner.after_pass(&earlier))
            };
            self.offer(stage);
        }
    }

    /// Offers the stages of the `settled` batches. While all the runs may form a band, none is offered until that is known.
    fn offer_batches(&mut self, mut settled: Vec<StepId>) {
        // Reading a split again can take a neighbour's batch back.
        settled.retain(|it| self.sorted.contains(it));
        let facts = |batch| {
            let splits = self.shape.batch(batch).expect("it is a batch");
            Vec::from_iter(splits.filter_map(|split| self.facts_of(split).cloned()))
        };
        let mut has_band = self.has_band.or(self.shape.has_band());
        if has_band.is_none() {
            let planner = self.shape.planner(self.streams);
            let mut unjudged = settled.iter().filter(|it| !self.in_order.contains(it));
            if unjudged.any(|&it| !planner.may_be_in_band(&facts(it))) {
                has_band = Some(false);
            } else if settled.len() == self.shape.batch_count() && !settled.is_empty() {
                let all = Vec::from_iter(settled.iter().map(|&it| facts(it)));
                let all = Vec::from_iter(all.iter().map(Vec::as_slice));
                has_band = Some(self.plan(|planner| planner.of_band(&all)).is_some());
            }
        }
        let Some(has_band) = has_band else {
            return self.in_order.extend(settled);
        };
        let stages = Vec::from_iter(settled.iter().map(|&batch| {
            match has_band {
                true => self
                    .shape
                    .planner(self.streams)
                    .in_band(batch as u32, &facts(batch)),
                false => self.plan(|planner| planner.after_batch(batch as u32, &facts(batch))),
            }
        }));
        if self.has_band.replace(has_band).is_none() && has_band {
            let notice =
                "the input is nearly in order, so its runs are merged straight into the result";
            self.changes.push_back(Change::Notice(notice.to_owned()));
        }
        for (batch, stage) in settled.into_iter().zip(stages) {
            self.sorted.remove(&batch);
            self.offer(stage);
        }
    }

    /// Shows the notes of the splits of `stage`, and only then stores it. Their workers' reports may
    /// have been lost, and nobody looks at the splits of a stage that is stored.
    fn offer(&mut self, stage: Stage) {
        self.offered.insert(stage.id);
        let noted = (0..).zip(&stage.splits).filter(|(_, it)| it.rows.has_notes);
        let cells: Vec<u32> = noted.map(|(cell, _)| cell).take(MAX_NOTICES + 1).collect();
        if cells.is_empty() {
            return self.complete(stage);
        }
        let (store, job, batch) = (self.store.clone(), self.job.id, stage.id.batch);
        let first_split = self.first_split(stage.id);
        let request = async move {
            let mut notes = Vec::new();
            for cell in cells {
                let name = RowFacts::notes_name(job, Series::Runs(batch), cell);
                match store.fetch(&name, 0..END, unseal::<Vec<String>>).await {
                    Ok(read) => notes.extend(read),
                    Err(StoreError::Missing(_) | StoreError::Damaged(..)) => {
                        return Ok(Answer::NoProfiles(first_split + cell));
                    }
                    Err(error) => return Err(store_stop(error)),
                }
            }
            Ok(Answer::Notes(stage, notes))
        };
        self.requests.push(request.boxed());
    }

    fn first_split(&self, stage: StageId) -> u32 {
        let batch = self.shape.batch(stage.batch as StepId);
        batch.map_or(0, |splits| splits.start)
    }

    /// Completes `stage` with the columns of its rows, and stores it unless another driver has. One that
    /// has all the input's rows is not stored while a key needs a type, so the job can go on with one.
    fn complete(&mut self, mut stage: Stage) {
        let store = self.store.clone();
        let name = self.name(stage.id);
        let (job, table) = (self.job.id, self.job.form.table().cloned());
        let first_split = self.first_split(stage.id);
        let has_all_rows =
            stage.splits.is_empty() || stage.splits.len() == self.shape.split_count() as usize;
        let planner = self.shape.planner(self.streams);
        let with_ready = (stage.id.pass == 1).then(|| planner.with_ready_profiles(stage.id.batch));
        let (asked, input) = (self.asked.clone(), self.job.input.clone());
        let (account, limit) = (has_all_rows.then(|| self.account()), self.bad_row_limit);
        let is_unique = self.job.plan.ties.unique;
        let request = async move {
            if let Some(table) = table {
                let settled = sifting::settle_files(
                    &store,
                    job,
                    table.edits.may_reject() || limit.is_some(),
                    &stage,
                )
                .await;
                let counted = settled.and(add_census(&store, job, &mut stage).await);
                if let Some(account) = account.filter(|_| counted.is_ok()) {
                    account.1.check_missed().map_err(Stop::Abort)?;
                    sifting::judge(&store, account, limit)?;
                    table.schema.check_unseen(&account.1).map_err(Stop::Abort)?;
                    (account.1.presence.check(&table, is_unique)).map_err(Stop::Abort)?;
                    check_keys(&table, &asked, &stage.census, &input)?;
                }
                let mut profiles = std::mem::take(&mut stage.profiles);
                let read = async {
                    counted?;
                    columns::read(&store, job, stage.id.batch, &stage.splits).await
                };
                match read.await {
                    Ok(read) => {
                        profiles.extend(with_ready.into_iter().fold(read, |read, add| add(read)))
                    }
                    Err(Unread::Lost { cell }) => {
                        return Ok(Answer::NoProfiles(first_split + cell));
                    }
                    Err(Unread::Store(error)) => return Err(store_stop(error)),
                }
                let columns = Columns::of_many(table, profiles).await;
                if let Some(columns) = columns.map_err(Stop::Abort)? {
                    stage = stage.with_columns(columns.profiles, columns.profile);
                }
            }
            let stored = store_first(&store, &name, stage).await;
            stored.map(Answer::Stage).map_err(store_stop)
        };
        self.requests.push(request.boxed());
    }

    /// A checksum does not tell which of the `suspects` was misread, so a *round* reads them all again.
    /// Gives those that earlier drivers have left of their last round, or else all.
    fn rest_of_round(&mut self, mut suspects: Vec<u32>) -> Vec<u32> {
        suspects.retain(|&split| self.may_read_again(split));
        let is_suspect = |split: &mut u32| suspects.binary_search(split).is_ok();
        let mut round = BTreeSet::new();
        for split in self.reread_earlier.extract_if(.., is_suspect) {
            round.insert(split);
            if round.len() == suspects.len() {
                round.clear();
            }
        }
        suspects.retain(|split| !round.contains(split));
        suspects
    }

    /// A split whose batch has been offered a stage was shown to be right, and is left as it is.
    fn may_read_again(&self, split: u32) -> bool {
        let (step, _) = self.shape.cell_of(split);
        self.is_undecided(step)
    }

    /// Whether `step` sorts a batch that has not been offered a stage.
    fn is_undecided(&self, step: StepId) -> bool {
        self.shape.awaits_stage(step) && !self.offered.contains(&StageId::of_batch(step as u32))
    }

    fn read_again(&mut self, split: u32, error: &str) {
        if !self.may_read_again(split) {
            return;
        }
        let (step, cell) = self.shape.cell_of(split);
        tracing::warn!(split, error, "reading a split again");
        self.facts.remove(&split);
        self.reread.insert(split);
        self.sorted.remove(&step);
        self.in_order.remove(&step);
        self.changes.push_back(Change::Redo {
            step,
            cell,
            error: error.to_owned(),
        });
    }

    /// The files that `split` shares with others, unless only a stored list has their names.
    fn files_in_pieces(&self, split: u32) -> Option<String> {
        let (step, cell) = self.shape.cell_of(split);
        let (folder, cells) = (&self.job.input, cell..cell + 1);
        let Work::Sort { splits, .. } = self.shape.work(folder, &Span { step, cells }) else {
            return None;
        };
        let pieces = || splits.pieces(&self.job.form.layout(), Vec::new()).concat();
        let shared = splits.excerpts().is_empty().then(pieces)?.into_iter();
        let names = shared
            .filter(|it| !it.is_whole())
            .map(|it| format!("{folder}{}", it.path));
        names.reduce(|first, second| format!("{first} or {second}"))
    }

    /// Reads the facts about a split whose report was lost, from its object's label.
    fn read_label(&mut self, split: u32) {
        let (step, cell) = self.shape.cell_of(split);
        let series = self.shape.steps()[step].series.expect("runs are stored");
        let name = series.name(self.job.id, cell);
        let stage_name = self.name(StageId::of_batch(step as u32));
        let store = self.store.clone();
        let request = async move {
            let head = store.head(&name).await.map_err(store_stop)?;
            let label = head.and_then(|head| head.label);
            let facts = label.and_then(|label| SplitFacts::from_label(&name, &label).ok());
            // Another driver may be so far ahead that it has merged the run and deleted it.
            if facts.is_none()
                && let Some(stage) =
                    optional(store.fetch(&stage_name, 0..END, unseal).await).map_err(store_stop)?
            {
                return Ok(Answer::Stage(stage));
            }
            Ok(Answer::Facts(split, facts.map(Box::new)))
        };
        self.requests.push(request.boxed());
    }

    async fn wait_for_change(&mut self) -> Result<Change, Stop> {
        loop {
            if let Some(change) = self.changes.pop_front() {
                return Ok(change);
            }
            let Some(answer) = self.requests.next().await else {
                return std::future::pending().await;
            };
            match answer? {
                Answer::Facts(split, Some(facts)) => drop(self.facts.insert(split, *facts)),
                Answer::Facts(split, None) => self.read_again(split, "a sorted run is lost"),
                Answer::Stage(stage) => self.add(stage).map_err(store_stop)?,
                Answer::Notes(stage, notes) => {
                    self.changes.extend(notes.into_iter().map(Change::Notice));
                    self.complete(stage);
                }
                Answer::NoProfiles(split) => {
                    let (batch, _) = self.shape.cell_of(split);
                    self.offered.remove(&StageId::of_batch(batch as u32));
                    self.read_again(split, "the record of a split's columns or notes is lost");
                }
            }
            self.decide();
        }
    }
}

/// Moves the census of each split of `stage`, which is of `job`, into the stage's own.
async fn add_census(store: &Store, job: JobId, stage: &mut Stage) -> Result<(), Unread> {
    let runs = Series::Runs(stage.id.batch);
    let take = async |(cell, split): (u32, &mut SplitFacts)| {
        if !split.is_census_apart {
            return Ok(std::mem::take(&mut split.census));
        }
        let name = SplitFacts::census_name(job, runs, cell);
        let read = store.fetch(&name, 0..END, unseal::<Vec<Census>>).await;
        read.map_err(|error| Unread::of(cell, error))
    };
    let reads = Vec::from_iter((0..).zip(&mut stage.splits).map(take));
    for census in try_join_all(reads).await? {
        Census::merge(&mut stage.census, census);
    }
    Ok(())
}

/// Stops the job if the `census` of all the rows in `input` shows that a key of `table` needs a type,
/// unless it was `asked` for with one.
fn check_keys(
    table: &Table,
    asked: &[KeyRequest],
    census: &[Census],
    input: &str,
) -> Result<(), Stop> {
    let mut untyped = census.to_vec();
    for (census, key) in untyped.iter_mut().zip(asked) {
        if key.key_type.is_some() {
            *census = Census::default();
        }
    }
    let doubt = skysort_tables::doubt_about(table, &untyped, input);
    doubt.map_or(Ok(()), |doubt| Err(Stop::Untyped(doubt)))
}

/// Stores `stage` as `name`, and gives the stage that is there then.
async fn store_first(store: &Store, name: &str, stage: Stage) -> Result<Stage, StoreError> {
    let won = store
        .put(name, &seal(&stage).into(), &Condition::Absent)
        .await?;
    let stage: Stage = match won {
        true => stage,
        false => store.fetch(name, 0..END, unseal).await?,
    };
    for group in &stage.groups {
        tracing::debug!(id = ?group.id, won, fan_in = group.fan_in(), group.bytes, group.cells, "stage stored");
    }
    Ok(stage)
}

impl Workflow for Stages<'_> {
    fn work(&self, span: &Span) -> Work {
        self.shape.work(&self.job.input, span).lightened()
    }

    fn outlook(&self) -> Vec<PassOutlook> {
        self.shape.outlook()
    }

    fn is_planned(&self) -> bool {
        self.shape.is_planned() && self.changes.is_empty()
    }

    fn memory_ahead(&self) -> Option<u64> {
        self.shape.memory_for_long_keys()
    }

    fn objects(&self, step: StepId) -> Vec<String> {
        self.shape.objects(self.job.id, step)
    }

    fn handle_earlier_repairs(&mut self, cells: Vec<(StepId, u32)>) {
        let split = |(step, cell)| Some(self.shape.batch(step)?.start + cell);
        self.reread_earlier = cells.into_iter().filter_map(split).collect();
    }

    fn handle_report(&mut self, step: StepId, report: &Report) {
        if let Some(cells) = report.finished_span() {
            self.shape.note_span(step, cells);
        }
        let Some(batch) = self
            .shape
            .batch(step)
            .filter(|_| self.shape.awaits_stage(step))
        else {
            return;
        };
        for (cell, facts) in &report.splits {
            let split = batch.start + cell;
            if batch.contains(&split) && !self.reread.contains(&split) {
                self.facts.insert(split, facts.clone());
            }
        }
    }

    fn handle_complete(&mut self, step: StepId) {
        self.shape.note_complete(step);
        if self.is_undecided(step) {
            self.sorted.insert(step);
            for split in self.shape.batch(step).into_iter().flatten() {
                if self.reread.contains(&split) {
                    self.facts.remove(&split);
                }
                if !self.facts.contains_key(&split) {
                    self.read_label(split);
                }
            }
        }
        self.decide();
    }

    fn next_change(&mut self) -> BoxFuture<'_, Result<Change, Stop>> {
        self.wait_for_change().boxed()
    }
}
