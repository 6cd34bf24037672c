//! `compact`: making one sorted run of each partition that is not yet one, and mending the table's history on the way.

use std::collections::HashSet;

use iceberg::spec::{SortOrder, TableMetadata, TableMetadataBuilder};
use skysort_core::dataset::Run;
use skysort_core::table::{Place, is_same_name};
use skysort_engine::spec::{GivenType, JobSpec, KeyRequest};
use skysort_engine::{ErrorKind, Result, SortOptions};

use crate::addition::Room;
use crate::batch::Batch;
use crate::catalog::Version;
use crate::retype::Retyping;
use crate::rewrite::{Rewriting, changed};
use crate::runs::Scan;
use crate::selection::Selector;
use crate::session::{Changed, Planned, Session};
use crate::{Lake, layout, snapshot, splicing, unfit};

/// Each replacement of a file can cut it, so a run is rewritten once most of its files have been replaced more often.
const MOST_DEPTH: usize = 3;

/// How a table is to be compacted.
#[derive(Clone, Debug, Default)]
pub struct Compaction {
    /// How the new files are written. Any keys become the table's sort order.
    pub files: Rewriting,
    /// What the values of a partition must satisfy, in SQL, if not all are meant.
    pub condition: Option<String>,
    /// The columns whose values tell that a row repeats another of its partition, if such rows are to go.
    pub unique_by: Vec<String>,
    /// Whether rows may go as duplicates of a null in those.
    pub has_equal_nulls: bool,
    /// The columns that are to have another type.
    pub types: Vec<GivenType>,
}

/// What a command has yet to do, besides making runs.
struct Due {
    /// Files that are newer than this sequence number are left for later.
    last_number: i64,
    /// The sort, unless the table has no columns. It keeps to the order that the table had, whichever a rival gives it.
    asked: Option<JobSpec>,
    removes_duplicates: bool,
    /// The partitions that it has spliced, by their values.
    spliced: HashSet<splicing::Values>,
}

impl Lake<'_> {
    /// Replaces the files of each partition that is not one sorted run with no deletes. It deletes none of them.
    pub async fn compact(&self, how: &Compaction, options: SortOptions) -> Result<Changed> {
        let mut session = self
            .client
            .interruptible(self.begin_on_existing(options, false))
            .await?;
        let mut due = how.due(&session.version.metadata)?;
        while let Some((batch, asked)) = self
            .client
            .interruptible(next_batch(&session, how, &due))
            .await?
        {
            session
                .rewrite(&batch, (&asked, options), |room| how.check(room))
                .await?;
            if session.has_ended(&batch) && !batch.is_inherited {
                let splices = batch.spec.sink.target.iter().flat_map(|it| &it.splices);
                due.spliced.extend(splices.map(|it| it.partition.clone()));
            }
            if session.has_ended(&batch) && batch.changes_rows() {
                due.removes_duplicates &= asked.order.unique_by.is_empty();
                // These files have the age that the table had, which is later if another writer came first.
                due.last_number = due
                    .last_number
                    .max(session.version.metadata.last_sequence_number());
            }
        }
        let seen = session.version.metadata.current_snapshot_id();
        let retype =
            async |version: &Version| match &Retyping::all(&version.metadata, &how.types)?[..] {
                [] => Ok(None),
                // No file is left to rewrite, unless one has come since.
                all if all.iter().any(Retyping::rewrites)
                    && version.metadata.current_snapshot_id() != seen =>
                {
                    Err(changed("has added rows in the old type".to_owned()))
                }
                all => Retyping::apply(version, all).map(Some),
            };
        session.amend(retype).await?;
        session
            .amend(async |version: &Version| how.reordered(version))
            .await?;
        Ok(session.end().await)
    }

    /// Plans the sort that [`compact`](Self::compact) would do first. It writes nothing.
    pub async fn preview_compact(&self, how: &Compaction, options: SortOptions) -> Result<Planned> {
        let find = async {
            let session = self.begin_on_existing(options, true).await?;
            let due = how.due(&session.version.metadata)?;
            Ok((next_batch(&session, how, &due).await?, session))
        };
        let (found, session) = self.client.interruptible(find).await?;
        session.preview(found, options).await
    }
}

impl Compaction {
    fn due(&self, table: &TableMetadata) -> Result<Due> {
        if self.condition.is_some() && !self.types.is_empty() {
            return Err(
                ErrorKind::Usage.error("--type changes the whole table, so it takes no --where")
            );
        }
        // A table gets its columns and its order with its first rows.
        let has_columns = !table.current_schema().as_struct().fields().is_empty();
        Ok(Due {
            asked: has_columns.then(|| self.files.asked(table)).transpose()?,
            last_number: table.last_sequence_number(),
            spliced: HashSet::new(),
            removes_duplicates: !self.unique_by.is_empty(),
        })
    }

    /// Has `asked` keep the first of each group of duplicates. They must lie side by side, so unless their columns lead
    /// the order they are put before it, and the next batch restores the order.
    fn remove_duplicates(&self, table: &TableMetadata, asked: &mut JobSpec) -> Result<()> {
        let mut others = std::mem::take(&mut asked.order.by);
        let is_named =
            |key: &KeyRequest| self.unique_by.iter().any(|it| is_same_name(it, &key.name));
        asked
            .order
            .by
            .extend(others.extract_if(.., |it| is_named(it)));
        for name in &self.unique_by {
            if layout::column(table.current_schema(), name).is_none() {
                return Err(ErrorKind::Usage.error(format!(
                    "--unique-by has `{name}`, and the table has no such column"
                )));
            }
            if !asked.order.by.iter().any(|it| is_same_name(&it.name, name)) {
                asked.order.by.push(KeyRequest {
                    name: name.clone(),
                    key_type: None,
                    descending: false,
                });
            }
        }
        asked.order.unique_by = asked.order.by.iter().map(|it| it.name.clone()).collect();
        asked.order.by.extend(others);
        layout::order_id_of(table, &asked.order.by).map(drop)
    }

    /// Refuses to remove rows that only lack a key, such as the events from before a feed had ids.
    fn check(&self, room: &Room) -> Result<()> {
        match room.left_out.null_duplicates {
            rows @ 1.. if !self.has_equal_nulls => Err(ErrorKind::Usage.error(format!(
                "{rows} rows would go as duplicates of a null in --unique-by, so nothing was replaced. Name more \
                 columns, or choose other partitions with --where. If they are duplicates, pass --equal-nulls"
            ))),
            _ => Ok(()),
        }
    }

    /// The next version of the table, with the keys that were asked for as its sort order, unless it has that.
    fn reordered(&self, version: &Version) -> Result<Option<TableMetadataBuilder>> {
        let table = &version.metadata;
        if self.files.by.is_empty() || layout::is_blank(table) {
            return Ok(None);
        }
        let fields = layout::sort_fields(table, &self.files.by)?;
        let set = |fields| {
            let next = version.change().add_sort_order(SortOrder {
                order_id: 1,
                fields,
            })?;
            next.set_default_sort_order(TableMetadataBuilder::LAST_ADDED.into())
        };
        (fields != table.default_sort_order().fields)
            .then(|| set(fields).map_err(unfit))
            .transpose()
    }
}

/// The batch to work on, and what was asked for.
async fn next_batch(
    session: &Session<'_>,
    how: &Compaction,
    due: &Due,
) -> Result<Option<(Batch, JobSpec)>> {
    let (objects, version) = (&session.objects, &session.version);
    let table = &version.metadata;
    let Some(mut asked) = due.asked.clone() else {
        return Ok(None);
    };
    if due.removes_duplicates {
        how.remove_duplicates(table, &mut asked)?;
    }
    let mut retypings = Retyping::all(table, &how.types)?;
    retypings.retain(Retyping::rewrites);
    asked.transform.types = retypings.iter().map(|it| it.given.clone()).collect();
    asked.sink.to_parquet = !retypings.is_empty();
    let retyped = match retypings.is_empty() {
        true => None,
        false => Some(
            version
                .rehearse(&Retyping::apply(version, &retypings)?)
                .map_err(unfit)?,
        ),
    };

    let selector = Selector::of_partitions(table, how.condition.as_deref())?;
    let ids = Vec::from_iter(selector.iter().flat_map(Selector::ids));
    let contents = snapshot::contents_with(objects, table, &ids).await?;
    let scan = Scan::new(objects, table, &contents)?;
    let reads_all = due.removes_duplicates || retyped.is_some();
    let newest = if reads_all { i64::MAX } else { due.last_number };
    let mut dataset = scan.dataset(Some(&asked.order.by), newest)?;
    if let Some(mut selector) = selector {
        selector.keep_partitions(&scan, &mut dataset, due.removes_duplicates)?;
    }
    let is_frayed = |run: &Run| {
        let places = run
            .files
            .iter()
            .filter_map(|it| Place::of(&dataset.url(it)));
        2 * places.filter(|it| it.depth() > MOST_DEPTH).count() > run.files.len()
    };
    let is_done = |runs: &[Run]| match runs {
        [run] if run.is_sorted && !reads_all && !is_frayed(run) => run.files.iter().all(|file| {
            let entry = scan.entries[&dataset.url(file)];
            entry.spec_id == table.default_partition_spec_id() && !scan.has_deletes(entry)
        }),
        _ => false,
    };
    dataset.runs = Vec::from_iter(
        dataset
            .partitions()
            .filter(|it| !is_done(it))
            .flatten()
            .cloned(),
    );
    if dataset.runs.is_empty() {
        return Ok(None);
    }
    let splices = match reads_all {
        true => Vec::new(),
        false => splicing::spare(&scan, &mut dataset, &due.spliced).await?,
    };
    let outgoing = Vec::from_iter(dataset.files().map(|it| scan.entries[&dataset.url(it)]));
    let neighbours = (!splices.is_empty()).then(|| splicing::neighbours(&contents, &outgoing));
    let complete = |job: &mut JobSpec| {
        splicing::write_into(job, |it| it.splices = splices);
        for target in job.sink.target.iter_mut() {
            target.new_ids = retypings.iter().map(|it| it.ids).collect();
            // Delete files know the columns of files without ids by the old ones.
            for (.., id) in &mut target.mapped_ids {
                *id = retypings
                    .iter()
                    .find(|it| it.ids.1 == *id)
                    .map_or(*id, |it| it.ids.0);
            }
        }
    };
    let fresh = session.rewrite_of(
        (&scan, dataset),
        retyped.as_ref().unwrap_or(table),
        &asked,
        complete,
    );
    let mut fresh = fresh.await?;
    fresh.neighbours = neighbours;
    Ok(Some((session.choose(fresh).await?, asked)))
}
