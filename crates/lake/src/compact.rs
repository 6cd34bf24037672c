//! `compact`: making one sorted run of each partition that is not yet one, and mending the table's history on the way.

use std::cell::Cell;
use std::collections::HashSet;

use iceberg::spec::{NullOrder, SortOrder, TableMetadata, TableMetadataBuilder};
use skysort_core::dataset::{Dataset, Run};
use skysort_core::table::is_same_name;
use skysort_core::word;
use skysort_engine::spec::{GivenType, JobSpec, KeyRequest};
use skysort_engine::{Error, ErrorKind, Result, SortOptions};

use crate::addition::{LeftOut, Room};
use crate::ages::in_the_way;
use crate::batch::Batch;
use crate::catalog::Version;
use crate::duplicates::{Search, further_keys, told_doubles};
use crate::retype::{Retyping, has_ancestors};
use crate::rewrite::{Rewriting, changed};
use crate::runs::Scan;
use crate::selection::Selector;
use crate::session::{Changed, Planned, Session};
use crate::{Lake, layout, name_mapping, snapshot, splicing, unfit};

/// Each replacement of a file can cut it, so a run is rewritten once most of its files have been replaced more often.
const MOST_DEPTH: i64 = 3;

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
    /// Rows that are newer than the commit with this sequence number are left for later.
    last_number: i64,
    /// The sort, unless the table has no columns. It keeps to the order that the table had, whichever a rival gives it.
    asked: Option<JobSpec>,
    removes_duplicates: bool,
    /// The partitions that it has spliced or tried to, by their values.
    spliced: HashSet<splicing::Values>,
}

/// The next batch of a command.
struct Work {
    fresh: Batch,
    asked: JobSpec,
    /// What must first find the duplicates, unless its own sort brings them together.
    search: Option<Search>,
}

impl Lake<'_> {
    /// Replaces the files of each partition that is not one sorted run with no deletes. It deletes none of them.
    pub async fn compact(&self, how: &Compaction, options: SortOptions) -> Result<Changed> {
        let mut session = self
            .client
            .interruptible(self.begin_on_existing(options, false))
            .await?;
        let mut due = how.due(&session.version.metadata)?;
        while let Some(mut work) = session
            .on_current(async |it| next_work(it, how, &due).await)
            .await?
        {
            let mut search = work.search.take();
            let done = how.carry_out(&mut session, (work, search.as_mut()), &mut due, options);
            let done = Box::pin(done).await;
            if let Some(search) = search.filter(|_| !done.as_ref().is_err_and(Error::is_resumable))
            {
                search.end(&session).await?;
                session.tidy().await;
            }
            done?;
        }
        let seen = session.version.metadata.current_snapshot_id();
        let objects = session.objects.clone();
        let retype = async |version: &Version| {
            match &Retyping::all(&version.metadata, &how.types)?[..] {
                [] => Ok(None),
                // No file is left to rewrite, unless one has come since.
                all if all.iter().any(Retyping::rewrites)
                    && version.metadata.current_snapshot_id() != seen =>
                {
                    Err(changed("has added rows in the old type".to_owned()))
                }
                all if all.iter().any(Retyping::rewrites) && has_ancestors(&version.metadata) => {
                    Err(ErrorKind::Usage.error(
                        "the table has no rows to rewrite, and a rollback would bring back rows that have nulls for the \
                         new type. First run `skysort expire --older-than 0s`",
                    ))
                }
                all => {
                    let next = Retyping::apply(version, all)?;
                    let retyped = version.rehearse(&next).map_err(unfit)?;
                    name_mapping::check(&objects, &version.metadata, &retyped).await?;
                    Ok(Some(next))
                }
            }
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
            let found = match next_work(&session, how, &due).await? {
                Some(Work {
                    search: Some(it), ..
                }) => Some(it.first),
                Some(work) => Some((session.choose(work.fresh).await?, work.asked)),
                None => None,
            };
            Ok((found, session))
        };
        let (found, session) = self.client.interruptible(find).await?;
        session.preview(found, options).await
    }
}

impl Compaction {
    fn due(&self, table: &TableMetadata) -> Result<Due> {
        if self.condition.is_some() && !Retyping::all(table, &self.types)?.is_empty() {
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

    /// Does `work`, after any `search` for its duplicates, and notes what is then no longer `due`.
    async fn carry_out(
        &self,
        session: &mut Session<'_>,
        (
            Work {
                mut fresh, asked, ..
            },
            search,
        ): (Work, Option<&mut Search>),
        due: &mut Due,
        options: SortOptions,
    ) -> Result<()> {
        if let Some(search) = search {
            let Some(first) = search.count(session, options).await? else {
                return Ok(());
            };
            self.check(LeftOut::of(&first))?;
            if LeftOut::of(&first).duplicates == 0 {
                due.removes_duplicates = false;
                return Ok(());
            }
            let Some(deletes) = search.sort(session, &first, options).await? else {
                return Ok(());
            };
            // No other command may take it up, so it is known by all that this one has asked for.
            let mut whole = asked.clone();
            whole.order = search.first.1.order.clone();
            fresh = session.with_deletes(fresh, &whole, deletes);
        }
        let batch = session.client.interruptible(session.choose(fresh)).await?;
        let splices = batch
            .spec
            .sink
            .target
            .as_ref()
            .map_or(&[][..], |it| &it.splices);
        let has_strays = Cell::new(false);
        let check = |room: &Room| {
            has_strays.set(splicing::has_strays(splices, &room.files));
            match has_strays.get() {
                true => Err(unfit("some rows fit in no gap between the files that stay")),
                false => self.check(room.left_out),
            }
        };
        let done = session.rewrite(&batch, (&asked, options), check).await;
        if has_strays.get() || session.has_ended(&batch) && !batch.is_inherited {
            due.spliced
                .extend(splices.iter().map(|it| it.partition.clone()));
        }
        due.removes_duplicates &= !session.has_ended(&batch);
        if has_strays.get() { Ok(()) } else { done }
    }

    /// Has `asked` keep the first of each group of duplicates. They must lie side by side, so unless their columns lead
    /// the order they are put before it.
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
        // To name the type that a column has says that its equal values are duplicates, however they were written.
        let changing = Retyping::all(table, &self.types)?;
        let is_told = |given: &&GivenType| {
            let is_it = |name: &String| is_same_name(name, &given.name);
            self.unique_by.iter().any(is_it) && !changing.iter().any(|it| is_it(&it.given.name))
        };
        let mut told = told_doubles(table);
        told.retain(|stored| !(self.types.iter()).any(|it| is_same_name(&it.name, &stored.name)));
        let types = self.types.iter().chain(&told);
        asked.transform.types = types.filter(is_told).cloned().collect();
        asked.sink.to_parquet = !asked.transform.types.is_empty();
        layout::order_id_of(table, &asked.order.by).map(drop)
    }

    /// Refuses to remove rows that only lack a key, such as the events from before a feed had ids.
    fn check(&self, left_out: LeftOut) -> Result<()> {
        match left_out.null_duplicates {
            rows @ 1.. if !self.has_equal_nulls => Err(ErrorKind::Usage.error(format!(
                "{rows} rows would go as duplicates of a null in --unique-by, so nothing was replaced. Name more \
                 columns, or choose other partitions with --where. If they are duplicates, pass --equal-nulls"
            ))),
            _ => Ok(()),
        }
    }

    /// The ids of the columns that decide which duplicate is the first, and whose nulls come first in the order of `table`.
    fn ids_with_nulls_first(&self, table: &TableMetadata) -> Vec<i32> {
        let schema = table.current_schema();
        let unique = self
            .unique_by
            .iter()
            .filter_map(|it| layout::column(schema, it));
        let unique = HashSet::<_>::from_iter(unique.map(|it| it.id));
        let keys = table.default_sort_order().fields.iter();
        let ids = keys
            .filter(|it| it.null_order == NullOrder::First)
            .map(|it| it.source_id);
        let may_be_null = |id: &i32| schema.field_by_id(*id).is_some_and(|it| !it.required);
        let decides =
            |id: &i32| !unique.is_empty() && !unique.contains(id) && self.files.by.is_empty();
        ids.filter(may_be_null).filter(decides).collect()
    }

    /// Refuses to choose among the duplicates in `dataset` if the table's order puts nulls of theirs first. A sort never does.
    fn check_nulls(&self, scan: &Scan<'_>, dataset: &Dataset) -> Result<()> {
        let has_nulls = |&id: &i32| {
            let mut entries = dataset.files().map(|it| scan.entries[&dataset.url(it)]);
            entries.any(|it| it.bounds_of(id).is_none_or(|it| it.nulls != Some(0)))
        };
        let Some(id) = self
            .ids_with_nulls_first(scan.table)
            .into_iter()
            .find(has_nulls)
        else {
            return Ok(());
        };
        let keys = Vec::from_iter(layout::keys_of(scan.table)?.iter().map(ToString::to_string));
        Err(ErrorKind::Usage.error(format!(
            "the table's order has the nulls of `{}` first, and skysort sorts nulls last, so --unique-by could keep \
             another row than the first. To make nulls last the table's order, add --by {}",
            scan.table.current_schema().name_by_field_id(id).unwrap_or_default(),
            word!("{}", keys.join(","))
        )))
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

/// What is to be done next, if anything.
async fn next_work(session: &Session<'_>, how: &Compaction, due: &Due) -> Result<Option<Work>> {
    let (objects, version) = (&session.objects, &session.version);
    let table = &version.metadata;
    let Some(mut asked) = due.asked.clone() else {
        return Ok(None);
    };
    let mut to_search = None;
    if due.removes_duplicates {
        let mut unique = asked.clone();
        how.remove_duplicates(table, &mut unique)?;
        if how.files.by.is_empty() {
            let mut further = further_keys(table, &asked.order.by)?;
            further.retain(|key| !how.unique_by.iter().any(|it| is_same_name(it, &key.name)));
            unique.order.by.extend(further);
        }
        match unique.order.by == asked.order.by {
            true => asked = unique,
            false => to_search = Some(unique),
        }
    }
    let mut retypings = Retyping::all(table, &how.types)?;
    retypings.retain(Retyping::rewrites);
    (asked.transform.types).extend(retypings.iter().map(|it| it.given.clone()));
    asked.sink.to_parquet = !asked.transform.types.is_empty();
    let retyped = match retypings.is_empty() {
        true => None,
        false => Some(
            version
                .rehearse(&Retyping::apply(version, &retypings)?)
                .map_err(unfit)?,
        ),
    };

    if let Some(retyped) = &retyped {
        name_mapping::check(objects, table, retyped).await?;
    }

    let selector = Selector::of_partitions(table, how.condition.as_deref())?;
    let mut ids = how.ids_with_nulls_first(table);
    ids.extend(selector.iter().flat_map(Selector::ids));
    let contents = snapshot::contents_with(objects, table, &ids).await?;
    let scan = Scan::new(objects, table, &contents)?;
    let reads_all = due.removes_duplicates || retyped.is_some();
    let newest = if reads_all { i64::MAX } else { due.last_number };
    let all = scan.dataset(Some(&asked.order.by), newest)?;
    let mut dataset = all.clone();
    if let Some(mut selector) = selector {
        selector.keep_partitions(&scan, &mut dataset, due.removes_duplicates)?;
    }
    if due.removes_duplicates {
        how.check_nulls(&scan, &dataset)?;
    }
    let ranks = scan.ranks();
    let is_frayed = |run: &Run| {
        let depths = (run.files.iter()).map(|it| scan.files[ranks[&*dataset.url(it)]].age.depth);
        2 * depths.filter(|&it| it > MOST_DEPTH).count() > run.files.len()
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
    widen(&scan, &mut dataset, &all, due.removes_duplicates)?;
    let spec_of = |file| scan.entries[&dataset.url(file)].spec_id;
    let rows_move = (dataset.files()).any(|it| spec_of(it) != table.default_partition_spec_id());
    let splices = match reads_all || rows_move {
        true => Vec::new(),
        false => splicing::spare(&scan, &mut dataset, &due.spliced).await?,
    };
    let outgoing = Vec::from_iter(dataset.files().map(|it| scan.entries[&dataset.url(it)]));
    let neighbours = (!splices.is_empty()).then(|| splicing::neighbours(&scan.files, &outgoing));
    let complete = |job: &mut JobSpec| {
        splicing::write_into(job, |it| it.splices = splices);
        for target in job.sink.target.iter_mut() {
            target.new_ids = retypings.iter().map(|it| it.ids).collect();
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
    let search = match to_search {
        Some(unique) => Some(Search::new(session, (&scan, &fresh), unique).await?),
        None => None,
    };
    Ok(Some(Work {
        fresh,
        asked,
        search,
    }))
}

/// Adds to the `chosen` partitions those of `all` whose rows must be sorted with theirs, for equal keys to keep their order.
/// Only a table that has had other partitions has any. It fails instead if that sort `removes_rows`.
fn widen(scan: &Scan<'_>, chosen: &mut Dataset, all: &Dataset, removes_rows: bool) -> Result<()> {
    let partition_of = |run: &Run| scan.entries[&all.url(&run.files[0])].partition();
    loop {
        let urls = HashSet::<_>::from_iter(chosen.files().map(|it| all.url(it)));
        let spec_id = scan.table.default_partition_spec_id();
        let others = in_the_way(&scan.files, |it| urls.contains(&it.url), spec_id);
        match others.first() {
            None => return Ok(()),
            Some(other) if removes_rows => {
                return Err(ErrorKind::Usage.error(format!(
                    "the table has had other partitions, and the rows of {} are of an age between the chosen ones. Run \
                     `skysort compact` with this --where and no other option, and then this command",
                    other.path
                )));
            }
            Some(_) => {}
        }
        let own = chosen.runs.iter().map(partition_of);
        let wanted = HashSet::<_>::from_iter(own.chain(others.iter().map(|it| it.partition())));
        let runs = all
            .runs
            .iter()
            .filter(|it| wanted.contains(&partition_of(it)));
        chosen.runs = runs.cloned().collect();
    }
}
