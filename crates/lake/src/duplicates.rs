//! Finding the rows that `compact --unique-by` keeps, where its columns do not lead the table's order.
//!
//! A sort that brings duplicates together loses the order of equal keys, so the rows themselves never take that way. One
//! job sorts only the columns that matter, with each row's number, and drops the duplicates. A second sorts the numbers that
//! are left. The compaction then reads just those rows. The two are *drafts*: batches that are never committed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use iceberg::spec::{NestedField, PrimitiveType, Schema, TableMetadata};
use skysort_core::deletes::{DeleteFile, Deletes, Originals, ROW_NUMBER_ID};
use skysort_core::input::{InputFile, Proof, Roster};
use skysort_core::table::is_same_name;
use skysort_engine::result::{File, Manifest, Overview};
use skysort_engine::spec::{ColumnType, GivenType, JobSpec, KeyRequest};
use skysort_engine::{Result, SortOptions};

use crate::addition::LeftOut;
use crate::batch::Batch;
use crate::feed::{Feed, Inheriting};
use crate::objects::damaged;
use crate::retype::Retyping;
use crate::runs::Scan;
use crate::session::Session;
use crate::taken::urls;
use crate::{layout, unfit};

/// The column that has each row's number.
const ROW_NUMBER: &str = "skysort-row";
/// The size of a file of numbers. Each data file reads those that can have its own.
const NUMBERS_BYTES: u64 = 8 << 20;

/// The search for the duplicates among the rows of one batch.
pub struct Search {
    /// The table, with the column of numbers.
    table: TableMetadata,
    /// The draft that drops the duplicates, and what it asks for.
    pub first: (Batch, JobSpec),
    /// That which sorts the numbers, once it has begun.
    second: Option<Batch>,
}

impl Search {
    /// That among the files of `scan` which `batch` reads. The sort that is `asked` brings its duplicates together.
    pub async fn new(
        session: &Session<'_>,
        (scan, batch): (&Scan<'_>, &Batch),
        mut asked: JobSpec,
    ) -> Result<Self> {
        let version = &session.version;
        let schema = version.metadata.current_schema();
        let number = NestedField::optional(ROW_NUMBER_ID, ROW_NUMBER, PrimitiveType::Long.into());
        let fields = schema.as_struct().fields().iter().cloned();
        let numbered = Schema::builder().with_fields(fields.chain([Arc::new(number)]));
        let table = (numbered.build())
            .and_then(|it| version.rehearse(&version.change().add_current_schema(it)?))
            .map_err(unfit)?;
        // A selection ignores case, so it cannot name one of two twins.
        let names = schema.field_id_to_name_map();
        if HashSet::<_>::from_iter(names.values().map(|it| it.to_lowercase())).len() == names.len()
        {
            let levels = layout::partitions_of(&table)?.into_iter().map(|it| it.key);
            let keys = levels.chain(asked.order.by.clone()).map(|it| it.name);
            asked.transform.select = keys.chain([ROW_NUMBER.to_owned()]).collect();
        }
        let (mut deletes, mut next) = (batch.deletes.clone(), 0);
        for (url, file) in urls(&batch.roster) {
            deletes.first_rows.insert(file.path.clone(), next);
            next += scan.entries[&url].rows;
        }
        let input = (Roster::clone(&batch.roster), deletes);
        let mut first = session.batch_of(input, &table, &asked, |_| ())?;
        session.batches.revive(&mut first).await?;
        Ok(Self {
            table,
            first: (first, asked),
            second: None,
        })
    }

    /// Runs the first draft, and gives what it has dropped, unless another writer has come between.
    pub async fn count(
        &self,
        session: &mut Session<'_>,
        options: SortOptions,
    ) -> Result<Option<Manifest>> {
        let (batch, asked) = &self.first;
        session.draft(batch, (asked, options), batch).await
    }

    /// Runs the second draft on the result of the `first`, and gives the delete files with which the compaction is to read.
    pub async fn sort(
        &mut self,
        session: &mut Session<'_>,
        first: &Manifest,
        options: SortOptions,
    ) -> Result<Option<Deletes>> {
        let mut asked = JobSpec::default();
        asked.order.by = vec![KeyRequest {
            name: ROW_NUMBER.to_owned(),
            key_type: None,
            descending: false,
        }];
        asked.transform.select = vec![ROW_NUMBER.to_owned()];
        asked.sink.file_bytes = Some(NUMBERS_BYTES);
        let input = (
            parts(session, &self.first.0, first).await?,
            Deletes::default(),
        );
        let mut second = session.batch_of(input, &self.table, &asked, |job| {
            (job.sink.partition_by, job.sink.keeps_partition_columns) = (Vec::new(), false);
        })?;
        // Its files are none of the table's, so it ends with the first draft, and not by a change to the table.
        second.is_probe = true;
        session.batches.revive(&mut second).await?;
        let second = &*self.second.insert(second);
        let Some(sorted) = (session.draft(second, (&asked, options), &self.first.0)).await? else {
            return Ok(None);
        };
        let Roster { folder, files, .. } = parts(session, second, &sorted).await?;
        let describe = |(pin, file): (InputFile, &File)| {
            let number = |values: &[Option<String>]| values.first()?.as_ref()?.parse().ok();
            let listed = DeleteFile {
                folder: folder.clone(),
                pin,
                equality_ids: Vec::new(),
            };
            let [least, greatest] = [&file.first_values, &file.last_values].map(|it| number(it));
            (listed, [least.unwrap_or(0), greatest.unwrap_or(u64::MAX)])
        };
        let originals = Originals {
            files: files.into_iter().zip(&sorted.files).map(describe).collect(),
            count: first.records,
            duplicates: LeftOut::of(first).duplicates,
        };
        Ok(Some(Deletes {
            originals: Some(originals),
            ..self.first.0.deletes.clone()
        }))
    }

    /// Leaves its drafts to be cleared away.
    pub async fn end(self, session: &Session<'_>) -> Result<()> {
        for draft in [self.first.0].iter().chain(&self.second) {
            let mark = session.batches.mark_lost(draft, session.lost_mark());
            session.client.interruptible(mark).await?;
        }
        Ok(())
    }
}

/// The keys that `table` is fed by after those of its sort `order`. That ends before a key that Iceberg would order
/// differently, or whose column had no value at first. Yet they tell which duplicate is the first.
pub fn further_keys(table: &TableMetadata, order: &[KeyRequest]) -> Result<Vec<KeyRequest>> {
    let mut fed = Feed::new(table, &JobSpec::default(), Inheriting::default())?
        .spec
        .order
        .by;
    fed.retain(|it| layout::column(table.current_schema(), &it.name).is_some());
    let is_same = |(a, b): (&KeyRequest, &KeyRequest)| {
        is_same_name(&a.name, &b.name) && a.descending == b.descending
    };
    let further = fed
        .get(order.len()..)
        .filter(|_| order.iter().zip(&fed).all(is_same));
    Ok(further.unwrap_or_default().to_vec())
}

/// The columns of `table` that are doubles because its stored options say so, and not by a guess.
pub fn told_doubles(table: &TableMetadata) -> Vec<GivenType> {
    let feed = Feed::new(table, &JobSpec::default(), Inheriting::default());
    let mut types = feed.map(|it| it.spec.transform.types).unwrap_or_default();
    types.retain(|it| {
        it.column_type == ColumnType::Double
            && Retyping::all(table, std::slice::from_ref(it)).is_ok_and(|it| it.is_empty())
    });
    types
}

/// What the job of `batch` has `sorted`. That job takes the duplicates that drafts have found for deleted rows, and this
/// counts them as what they are.
pub fn recounted(sorted: Overview, batch: &Batch) -> Overview {
    let Some(originals) = &batch.deletes.originals else {
        return sorted;
    };
    let mut head = Manifest::clone(&sorted);
    let deleted = head.deleted.unwrap_or(0);
    let found = originals.duplicates.min(deleted);
    head.deleted = Some(deleted - found).filter(|&it| it > 0);
    head.dropped.get_or_insert_default().records += found;
    let mut recounted = Overview::from(head);
    recounted.files = sorted.files;
    recounted
}

/// The files of the result of `draft`, which has this `manifest`.
async fn parts(session: &Session<'_>, draft: &Batch, manifest: &Manifest) -> Result<Roster> {
    let output = (session.objects.stores).open(&session.batches.output(&draft.id)?);
    let list = async { Ok(output.list("").await?) };
    let stored = session.client.interruptible(list).await?.into_iter();
    let mut stored = HashMap::<_, _>::from_iter(stored.map(|it| (it.path.clone(), it)));
    let pin = |file: &File| {
        let missing = || damaged(&output.url(&file.path), "it is missing");
        Ok(InputFile {
            proof: file.crc32.map(|it| Proof::Crc32(it).into()),
            ..stored.remove(&file.path).ok_or_else(missing)?
        })
    };
    Ok(Roster {
        files: manifest.files.iter().map(pin).collect::<Result<_>>()?,
        folder: output.url(""),
        ..Roster::default()
    })
}
