//! The files that one commit is to add, and the job that sorts them.
//!
//! A batch is stored before its job begins, and is *open* until it has been committed. So the same command
//! finds it again from any machine, whatever files have arrived since. One that can never be committed is
//! *lost*, and is [marked](marks) so.

mod folders;
mod marks;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::TableMetadata;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skysort_core::deletes::Deletes;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::input::{CrcKind, InputFile, Roster, StoredRoster};
use skysort_engine::spec::{BadRowLimit, JobSpec};
use skysort_engine::store::{END, Query, READS_AT_ONCE, Store, StoreError, Stores};
use skysort_engine::taken::{fingerprint, stored_crc};
use skysort_engine::{Error, ErrorKind, Location, Result};
use uuid::Uuid;

pub use self::folders::FolderNote;
pub use self::marks::{LostMark, Offer};
use crate::catalog::Version;
use crate::objects::{Objects, create, join};
use crate::rewrite::Unread;
use crate::settings;
use crate::taken::{local_crc, urls};

/// The folder in a table that has this program's records. Spark's search for orphans passes over it.
pub const RECORDS: &str = "_skysort/";
const OPEN: &str = "_skysort/open-";
/// Older files that no snapshot lists may be on their way out. Spark's removal of orphans waits three days.
const MOST_AGE: Duration = Duration::from_hours(24);
const CRCS_AT_ONCE: usize = 8;
/// Each CRC of an object takes a request over the laptop's link.
const MOST_STORED_CRCS: usize = 1000;

#[derive(Serialize, Deserialize)]
pub struct Batch {
    /// It follows from all else, so two commands that find the same work share one job.
    pub id: String,
    /// The fingerprint of what the user asked for.
    command: String,
    /// The table that it was made for, unless that had yet to be created.
    pub table: Option<Uuid>,
    /// The sequence number that the table had then.
    pub sequence_number: i64,
    /// The id of its schema then. Releases up to 0.11.0 did not note it.
    #[serde(default)]
    pub schema_id: Option<i32>,
    /// What the user asked for, with what the table adds.
    pub spec: JobSpec,
    pub roster: Arc<Roster>,
    /// The CRC-64 of each file, if they are local and the batch has been stored.
    pub crcs: Vec<u64>,
    /// Likewise, where each path that has a symbolic link in it leads.
    #[serde(default)]
    pub real_paths: BTreeMap<String, String>,
    /// The store's CRCs of its files, if they are in S3 and the batch has been stored.
    #[serde(default)]
    pub stored_crcs: Vec<Option<(CrcKind, u64)>>,
    /// Whether its job is only to show if any of its rows are kept. It is never committed.
    #[serde(default)]
    pub is_probe: bool,
    /// The delete files that its job applies, if it is a rewrite.
    #[serde(default)]
    pub deletes: Deletes,
    /// The table's files that go without being read, if a condition chooses the rows that go.
    #[serde(default)]
    pub unread: Option<Unread>,
    /// The [fingerprint](crate::splicing::neighbours) of the files that stay around its job's, if that splices.
    #[serde(default)]
    pub neighbours: Option<String>,
    /// Whether an earlier run made it, and this one would have made another.
    #[serde(skip)]
    pub is_inherited: bool,
    /// Whether its files have passed this command's [sieve](crate::taken::Taken::sieve).
    #[serde(skip)]
    pub is_sieved: bool,
}

/// The batches of one table.
pub struct Batches {
    /// Its own folder, which other tables may share.
    pub table: Store,
    /// That in which each batch's job has one, and how the table spells it.
    pub data: Store,
    data_url: String,
}

impl Batch {
    /// The batch of `roster` that a command which `asked` so makes, to be sorted by `spec`. Each
    /// `restart` makes another.
    pub fn new(
        asked: &JobSpec,
        spec: JobSpec,
        roster: Roster,
        version: &Version,
        restart: Option<Uuid>,
    ) -> Self {
        let table = version.uuid();
        let sequence_number = version.metadata.last_sequence_number();
        let (command, files) = (command(asked), (&roster.folder, &roster.files));
        Self {
            id: fingerprint(&seal(&(
                &command,
                table,
                sequence_number,
                &spec,
                files,
                restart,
            ))),
            command,
            table,
            sequence_number,
            schema_id: Some(version.metadata.current_schema_id()),
            spec,
            roster: Arc::new(roster),
            crcs: Vec::new(),
            real_paths: BTreeMap::new(),
            stored_crcs: Vec::new(),
            is_probe: false,
            deletes: Deletes::default(),
            unread: None,
            neighbours: None,
            is_inherited: false,
            is_sieved: true,
        }
    }

    /// It as a probe. No other command shares that, since each deletes its own.
    pub fn into_probe(self) -> Self {
        Self {
            id: fingerprint(Uuid::new_v4().as_bytes()),
            is_probe: true,
            ..self
        }
    }

    /// It as one whose commit also takes out the `unread` files.
    pub fn removing(self, unread: Unread) -> Self {
        Self {
            id: fingerprint(&seal(&(&self.id, &unread))),
            unread: Some(unread),
            ..self
        }
    }

    /// Whether a command that `asked` so has made it.
    pub fn is_of(&self, asked: &JobSpec) -> bool {
        self.command == command(asked)
    }

    /// Whether its result is a part of what the `fresh` batch would give.
    pub fn is_part_of(&self, fresh: &Self) -> bool {
        let pins =
            |roster| HashSet::<_>::from_iter(urls(roster).map(|(url, file)| (url, &file.etag)));
        let (own, new) = (pins(&self.roster), pins(&fresh.roster));
        let (sink, order) = (&fresh.spec.sink, &fresh.spec.order);
        // Which rows are duplicates depends on all the files, and rows go in one commit or not at all.
        let is_divisible = !order.ties.unique && !fresh.changes_rows();
        let has_same_deletes = |(url, file): (String, &InputFile)| {
            let path = url.strip_prefix(&fresh.roster.folder).unwrap_or_default();
            self.deletes.of(&file.path).eq(fresh.deletes.of(path))
        };
        // A table's own files are read by id, but which of their rows go depends on the columns' names and types.
        let has_same_columns = match self.is_rewrite() {
            true => !fresh.changes_rows() || self.schema_id == fresh.schema_id,
            false => self.spec.sink.target == sink.target,
        };
        has_same_columns
            && self.unread == fresh.unread
            && urls(&self.roster).all(has_same_deletes)
            && !self.is_probe
            && !fresh.is_probe
            && (
                &self.command,
                &self.spec.sink.partition_by,
                &self.spec.order,
            ) == (&fresh.command, &sink.partition_by, order)
            && (own == new || is_divisible && own.is_subset(&new))
    }

    /// Whether its files are the table's own, which its job's are to replace.
    pub fn is_rewrite(&self) -> bool {
        self.spec
            .sink
            .target
            .as_ref()
            .is_some_and(|it| it.is_source)
    }

    /// Whether it is one of the [drafts](crate::duplicates) from which a compaction learns its duplicates.
    pub fn is_draft(&self) -> bool {
        let numbers_rows = !self.deletes.first_rows.is_empty() && self.deletes.originals.is_none();
        self.is_rewrite() && (self.is_probe || numbers_rows)
    }

    /// The URLs of the files that its commit takes out of the table.
    pub fn outgoing_urls(&self) -> impl Iterator<Item = String> {
        let read = urls(&self.roster).filter(|_| self.is_rewrite());
        let unread = self.unread.iter().flat_map(|it| it.files.clone());
        read.map(|it| it.0).chain(unread)
    }

    /// Whether each offer of it is marked first, which releases up to 0.11.0 did not do.
    pub fn marks_offers(&self) -> bool {
        self.schema_id.is_some()
    }

    /// Whether its job gives a column another field id.
    pub fn retypes(&self) -> bool {
        (self.spec.sink.target.iter()).any(|it| !it.new_ids.is_empty())
    }

    /// Whether its commit may remove rows, or give them other values.
    pub fn changes_rows(&self) -> bool {
        let drops_duplicates =
            !self.spec.order.unique_by.is_empty() || self.deletes.originals.is_some();
        self.unread.is_some() || self.retypes() || drops_duplicates
    }

    /// Finds what will tell whether its files have changed, unless an earlier run has.
    pub async fn add_crcs(&mut self, objects: &Objects) -> Result<()> {
        match objects.is_s3 {
            false if self.crcs.is_empty() => self.add_local_crcs().await,
            true if self.stored_crcs.is_empty() => self.add_stored_crcs(&objects.stores).await,
            _ => Ok(()),
        }
    }

    /// Reads its files, which must be local, for their CRCs, and follows their links.
    async fn add_local_crcs(&mut self) -> Result<()> {
        self.real_paths = BTreeMap::from_iter(urls(&self.roster).filter_map(|(path, _)| {
            let real = std::fs::canonicalize(&path).ok()?.to_str()?.to_owned();
            (real != path).then_some((path, real))
        }));
        let reads = Vec::from_iter(urls(&self.roster).map(|(path, _)| local_crc(path)));
        self.crcs = stream::iter(reads)
            .buffered(CRCS_AT_ONCE)
            .try_collect()
            .await?;
        Ok(())
    }

    /// Asks the store for the CRCs of its files, unless they are too many.
    async fn add_stored_crcs(&mut self, stores: &Stores) -> Result<()> {
        if self.roster.files.len() <= MOST_STORED_CRCS {
            let asks = Vec::from_iter(
                urls(&self.roster).map(async |(url, file)| stored_crc(stores, &url, file).await),
            );
            self.stored_crcs = stream::iter(asks)
                .buffered(READS_AT_ONCE)
                .try_collect()
                .await?;
        }
        Ok(())
    }

    fn record(&self) -> String {
        format!("{OPEN}{}.json", self.id)
    }

    /// Where its job keeps the list of its files, which outlasts the record.
    fn roster_name(&self) -> String {
        format!(
            "{0}/{1}input-roster-{0}.list",
            self.id,
            skysort_engine::job::RECORDS
        )
    }
}

/// Whether `name` has the form of a batch's id.
pub fn is_id(name: &str) -> bool {
    name.len() == fingerprint(&[]).len() && name.bytes().all(|it| it.is_ascii_hexdigit())
}

/// The name by which a rewrite's folder says that it is of the `table`, once no snapshot does. A job takes it for a list.
pub fn table_mark(table: Uuid) -> String {
    format!("{}input-table-{table}.list", skysort_engine::job::RECORDS)
}

/// The record in a job's folder that has the URL of its table's folder, unless the job lies in that one's `data/`.
pub fn home_name() -> String {
    format!("{}input-home.list", skysort_engine::job::RECORDS)
}

/// Only the release that began a job can resume it, and it may do so under another limit on bad rows.
fn command(asked: &JobSpec) -> String {
    let mut asked = asked.clone();
    asked.transform.max_bad_rows = asked
        .transform
        .max_bad_rows
        .and(Some(BadRowLimit::Count(0)));
    fingerprint(&seal(&(skysort_core::ENGINE_VERSION, asked)))
}

/// The sealed record `name`, unless it is missing or damaged.
async fn read_record<T: DeserializeOwned + Send>(store: &Store, name: &str) -> Result<Option<T>> {
    match store.fetch(name, 0..END, unseal).await {
        Err(StoreError::Missing(_) | StoreError::Damaged(..)) => Ok(None),
        record => Ok(Some(record?)),
    }
}

impl Batches {
    pub fn of(objects: &Objects, table: &TableMetadata) -> Result<Self> {
        let data_url = settings::data_folder(table);
        Ok(Self {
            table: objects.folder(table.location())?,
            data: objects.folder(&data_url)?,
            data_url,
        })
    }

    /// The open batch whose job is in `output`, if there is one, with the others of its table.
    pub async fn with_job_in(
        objects: &Objects,
        output: &Location,
    ) -> Result<Option<(Self, Batch)>> {
        let url = objects.stores.open(output).url("");
        let folders = url.trim_end_matches('/').rsplit_once('/');
        let Some((data_url, id)) = folders.filter(|it| is_id(it.1)) else {
            return Ok(None);
        };
        let (data, usual) = (objects.folder(data_url)?, format!("{data_url}/"));
        let home = Self::home_of(&data, id).await?;
        let Some(home) = home.or(usual.strip_suffix(settings::DATA).map(str::to_owned)) else {
            return Ok(None);
        };
        let table = objects.folder(&home)?;
        let batch = read_record(&table, &format!("{OPEN}{id}.json")).await?;
        let batches = Self {
            table,
            data,
            data_url: data_url.to_owned(),
        };
        Ok(batch.map(|it| (batches, it)))
    }

    /// Those that are open. A damaged record counts for nothing until its command stores it again.
    pub async fn open(&self) -> Result<Vec<Batch>> {
        let mut batches = Vec::new();
        for object in self.table.objects(OPEN).await? {
            batches.extend(read_record(&self.table, &object.path).await?);
        }
        Ok(batches)
    }

    /// The ids of all that are open, in any table that shares the folder.
    pub async fn open_ids(&self) -> Result<HashSet<String>> {
        let records = self.table.objects(OPEN).await?;
        Ok(records
            .iter()
            .map(|it| it.path[OPEN.len()..].trim_end_matches(".json").to_owned())
            .collect())
    }

    pub async fn store(&self, batch: &Batch) -> Result<()> {
        if self.lie_elsewhere() {
            self.note_folder(&self.note_of(&self.data)).await?;
            let (name, home) = (join(&batch.id, &home_name()), seal(&self.table.url("")));
            create(&self.data, &name, home.clone(), |it| it == home).await?;
        }
        create(&self.table, &batch.record(), seal(batch), |it| {
            unseal::<Batch>(it).is_ok()
        })
        .await?;
        let mark = batch
            .table
            .filter(|_| batch.is_rewrite())
            .map(|it| (table_mark(it), seal(&it)));
        for (name, bytes) in mark.into_iter().chain(batch.deletes.record()) {
            create(
                &self.data,
                &format!("{}/{name}", batch.id),
                bytes.clone(),
                |it| it == bytes,
            )
            .await?;
        }
        let (_, roster) = StoredRoster::encode(&batch.roster);
        create(&self.data, &batch.roster_name(), roster, |it| {
            StoredRoster::decode(it).is_ok()
        })
        .await
    }

    pub async fn close(&self, batch: &Batch) -> Result<()> {
        Ok(self.table.delete(&[batch.record()]).await?)
    }

    /// Whether anyone may be deleting the files of `batch`, as a loser's or as orphans.
    async fn is_spent(&self, batch: &Batch) -> Result<bool> {
        Ok(self.is_old(batch).await? || self.lost_mark(&batch.id).await?.is_some())
    }

    pub async fn is_old(&self, batch: &Batch) -> Result<bool> {
        let records = self.table.objects(&batch.record()).await?;
        Ok(records.iter().any(|it| it.age > Some(MOST_AGE)))
    }

    /// Whether it has grown old since it was chosen, and so has one of the sorted `files`, or one is gone. A cleaner may
    /// have removed its record too. Then only a mark keeps the next batch from having the same id.
    pub async fn has_aged(&self, batch: &Batch, files: &[String]) -> Result<bool> {
        if files.is_empty() {
            return Ok(false);
        }
        let records = self.table.objects(&batch.record()).await?;
        if records.iter().any(|it| it.age <= Some(MOST_AGE)) {
            return Ok(false);
        }
        let objects = self.data.objects(&format!("{}/", batch.id)).await?;
        let young = objects.iter().filter(|it| it.age <= Some(MOST_AGE));
        let young = HashSet::<_>::from_iter(young.map(|it| join(&self.data_url, &it.path)));
        let has_aged = !files.iter().all(|it| young.contains(it));
        if has_aged && records.is_empty() {
            self.mark_lost(batch, LostMark::default()).await?;
        }
        Ok(has_aged)
    }

    /// Gives a new `batch` an id that is not spent. A table that has been set back can ask for the same work again.
    pub async fn revive(&self, batch: &mut Batch) -> Result<()> {
        // Only a sort that has been committed has that record.
        let checksums = |batch: &Batch| join(&batch.id, crate::checksums::CHECKSUMS);
        while self.is_spent(batch).await? || self.data.head(&checksums(batch)).await?.is_some() {
            batch.id = fingerprint(batch.id.as_bytes());
        }
        Ok(())
    }

    async fn folders(&self) -> Result<HashSet<String>> {
        let query = Query {
            delimited: true,
            ..Query::default()
        };
        let (mut folders, mut token) = (HashSet::new(), None);
        loop {
            let page = self.data.list_page(&query, token.as_deref()).await?;
            folders.extend(page.folders);
            token = page.next;
            if token.is_none() {
                return Ok(folders);
            }
        }
    }

    pub async fn delete_files(&self, id: &str) -> Result<()> {
        Ok(self.data.delete_all(&format!("{id}/")).await.map(drop)?)
    }

    /// Where the job of `batch` writes, as the table is to spell it.
    pub fn folder(&self, batch: &Batch) -> String {
        join(&self.data_url, &batch.id)
    }

    /// The OUTPUT of the job of the batch with this `id`.
    pub fn output(&self, id: &str) -> Result<Location, Error> {
        (self.data.url(&format!("{id}/")).parse())
            .map_err(|why: String| ErrorKind::Usage.error(why))
    }

    /// That job, for a command that has `asked` so.
    pub fn job(&self, batch: &Batch, asked: &JobSpec) -> JobSpec {
        let mut spec = batch.spec.clone();
        spec.source.filter.roster = Some(Box::new(StoredRoster {
            url: self.data.url(&batch.roster_name()),
            known: Some(batch.roster.clone()),
        }));
        spec.transform.max_bad_rows = asked.transform.max_bad_rows;
        spec.sink.output = self.data.url(&format!("{}/", batch.id));
        spec
    }
}
