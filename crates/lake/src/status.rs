//! `status` of a table.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use skysort_core::dataset::Run;
use skysort_engine::Result;
use skysort_engine::result::{Key, REJECTED};
use skysort_engine::store::READS_AT_ONCE;

use crate::batch::Batches;
use crate::checksums::Checksums;
use crate::runs::Scan;
use crate::{Lake, snapshot};

/// What a table holds.
#[derive(Clone, Debug, Serialize)]
pub struct TableStatus {
    /// Where it lies.
    pub location: String,
    /// The file that has its current metadata.
    pub metadata: Option<String>,
    /// Its current snapshot, if it has any.
    pub snapshot: Option<i64>,
    /// Its columns.
    pub columns: Vec<TableColumn>,
    /// Its sort order, if this program can follow it.
    pub by: Vec<Key>,
    /// All its data files together.
    #[serde(flatten)]
    pub all: Extent,
    /// The data files of each partition.
    pub partitions: Vec<PartitionStatus>,
    /// How many delete files the snapshot has.
    pub delete_files: usize,
    /// The size of the Parquet files in its data folder that neither the snapshot nor an open sort has.
    pub dead_bytes: u64,
    /// How many bad rows its committed sorts still keep.
    pub rejected: u64,
    /// The OUTPUT of each sort that has begun, and has not been committed or cleared away.
    pub open_jobs: Vec<String>,
}

/// A column of a table.
#[derive(Clone, Debug, Serialize)]
pub struct TableColumn {
    /// Its name.
    pub name: String,
    /// Iceberg's name for its type.
    #[serde(rename = "type")]
    pub column_type: String,
}

/// One partition of a table.
#[derive(Clone, Debug, Serialize)]
pub struct PartitionStatus {
    /// The value of each level, by its name.
    pub values: BTreeMap<String, Option<String>>,
    /// Its data files.
    #[serde(flatten)]
    pub extent: Extent,
}

/// The size of some runs.
#[derive(Clone, Debug, Serialize)]
pub struct Extent {
    /// Their rows, with any that delete files take away.
    pub records: u64,
    /// Their files' size.
    pub bytes: u64,
    /// How many files they have.
    pub files: usize,
    /// How many runs are in the table's sort order.
    pub sorted_runs: usize,
    /// How many files are in no such run.
    pub unsorted_files: usize,
}

impl Extent {
    /// That of these `runs`.
    pub fn of(runs: &[Run]) -> Self {
        let files = || runs.iter().flat_map(|it| &it.files);
        let unsorted = runs.iter().filter(|it| !it.is_sorted);
        Self {
            records: files().filter_map(|it| it.records).sum(),
            bytes: files().map(|it| it.pin.bytes).sum(),
            files: files().count(),
            sorted_runs: runs.iter().filter(|it| it.is_sorted).count(),
            unsorted_files: unsorted.map(|it| it.files.len()).sum(),
        }
    }
}

impl Lake<'_> {
    /// Reads the table's manifests, and lists its data folder. It changes nothing.
    pub async fn status(&self) -> Result<TableStatus> {
        self.client.interruptible(self.look()).await
    }

    async fn look(&self) -> Result<TableStatus> {
        let version = self.existing().await?;
        let (objects, table) = (self.objects(&version).await?, &version.metadata);
        let batches = Batches::of(&objects, table)?;
        let list = async { Ok(batches.data.objects("").await?) };
        let (contents, stored, mut open, lost) = tokio::try_join!(
            snapshot::contents(&objects, table),
            list,
            batches.open(),
            batches.lost_with_files(table.uuid())
        )?;
        let scan = Scan::new(&objects, table, &contents)?;
        let dataset = scan.dataset(None, i64::MAX)?;
        let paths =
            snapshot::entries(&contents).map(|it| Ok(objects.locate(&it.path)?.to_string()));
        let listed: HashSet<_> = paths.collect::<Result<_>>()?;
        // A command that dies just after its commit leaves its batch's record.
        let folders = HashSet::<_>::from_iter(listed.iter().flat_map(|it| it.split('/')));
        open.retain(|it| {
            it.table.is_none_or(|it| it == table.uuid()) && !folders.contains(&*it.id)
        });
        let (mut dead_bytes, mut with_bad_rows) = (0, BTreeSet::new());
        for object in &stored {
            let (folder, name) = object.path.split_once('/').unwrap_or(("", &object.path));
            if open.iter().any(|it| it.id == folder) {
                continue;
            }
            if name.starts_with(REJECTED) && !lost.iter().any(|it| it == folder) {
                with_bad_rows.insert(folder);
            } else if name.ends_with(".parquet")
                && !listed.contains(&batches.data.url(&object.path))
            {
                dead_bytes += object.bytes;
            }
        }
        let count = async |folder| {
            let output = objects.stores.open(&batches.output(folder)?);
            Result::<_>::Ok(Checksums::read(&output).await?.rejected)
        };
        let counts = stream::iter(with_bad_rows)
            .map(count)
            .buffered(READS_AT_ONCE);
        let rejected: Vec<u64> = counts.try_collect().await?;
        let fields = table.current_schema().as_struct().fields().iter();
        Ok(TableStatus {
            location: table.location().to_owned(),
            metadata: version.url.clone(),
            snapshot: table.current_snapshot_id(),
            columns: Vec::from_iter(fields.map(|it| TableColumn {
                name: it.name.clone(),
                column_type: it.field_type.to_string(),
            })),
            by: (dataset.form.table()).map_or_else(Vec::new, |it| it.keys.clone()),
            all: Extent::of(&dataset.runs),
            partitions: Vec::from_iter(dataset.partitions().map(|runs| PartitionStatus {
                values: runs[0].partition.iter().cloned().collect(),
                extent: Extent::of(runs),
            })),
            delete_files: snapshot::entries(&contents)
                .filter(|it| !it.is_data)
                .count(),
            dead_bytes,
            rejected: rejected.iter().sum(),
            open_jobs: Vec::from_iter(
                open.iter()
                    .map(|it| batches.data.url(&format!("{}/", it.id))),
            ),
        })
    }
}
