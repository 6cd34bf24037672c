//! The files that one commit is to add, and the job that sorts them.
//!
//! A batch is stored before its job begins, and is *open* until it has been committed. So the same command
//! finds it again from any machine, whatever files have arrived since. One that can never be committed is
//! *lost*. An empty object says so for good, since its job may go on writing at any later time.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::input::{Roster, StoredRoster};
use skysort_engine::spec::{BadRowLimit, JobSpec};
use skysort_engine::store::{END, Query, Store, optional};
use skysort_engine::taken::fingerprint;
use skysort_engine::{Error, ErrorKind, Location, Result};
use uuid::Uuid;

use crate::catalog::Version;
use crate::objects::create;
use crate::taken::{local_crc, urls};

/// The folder in a table that has this program's records. Spark's search for orphans passes over it.
pub const RECORDS: &str = "_skysort/";
const OPEN: &str = "_skysort/open-";
const LOST: &str = "_skysort/lost-";
const DATA: &str = "data/";
const CRCS_AT_ONCE: usize = 8;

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
    /// What the user asked for, with what the table adds.
    pub spec: JobSpec,
    pub roster: Arc<Roster>,
    /// The CRC-64 of each file, if they are local and the batch has been stored.
    pub crcs: Vec<u64>,
    /// Likewise, where each path that has a symbolic link in it leads.
    #[serde(default)]
    pub real_paths: BTreeMap<String, String>,
    /// Whether an earlier run made it, and this one would have made another.
    #[serde(skip)]
    pub is_inherited: bool,
}

/// The batches of one table.
pub struct Batches(pub Store);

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
        let table = version.url.as_ref().map(|_| version.metadata.uuid());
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
            spec,
            roster: Arc::new(roster),
            crcs: Vec::new(),
            real_paths: BTreeMap::new(),
            is_inherited: false,
        }
    }

    /// Whether a command that `asked` so has made it.
    pub fn is_of(&self, asked: &JobSpec) -> bool {
        self.command == command(asked)
    }

    /// Whether a command that has `asked` so, and finds these `new` files, would do its work again.
    pub fn is_part_of(&self, asked: &JobSpec, new: &Roster) -> bool {
        let pins = |roster| urls(roster).map(|(url, file)| (url, &file.etag));
        let new: HashSet<_> = pins(new).collect();
        self.is_of(asked) && pins(&self.roster).all(|it| new.contains(&it))
    }

    /// Whether its files are the table's own, which its job's are to replace.
    pub fn is_rewrite(&self) -> bool {
        self.spec
            .sink
            .target
            .as_ref()
            .is_some_and(|it| it.is_source)
    }

    /// Reads its files, which must be local, for their CRCs, and follows their links.
    pub async fn add_crcs(&mut self) -> Result<()> {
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

    /// Where its job writes, within the table.
    pub fn folder(&self) -> String {
        folder_of(&self.id)
    }

    fn record(&self) -> String {
        format!("{OPEN}{}.json", self.id)
    }
}

/// Where the job of the batch with this `id` writes, within the table.
pub fn folder_of(id: &str) -> String {
    format!("{DATA}{id}/")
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

impl Batches {
    pub async fn open(&self) -> Result<Vec<Batch>> {
        let mut batches = Vec::new();
        for object in self.0.objects(OPEN).await? {
            batches.extend(optional(
                self.0.fetch(&object.path, 0..END, unseal::<Batch>).await,
            )?);
        }
        Ok(batches)
    }

    pub async fn store(&self, batch: &Batch) -> Result<()> {
        create(&self.0, &batch.record(), seal(batch)).await
    }

    pub async fn close(&self, batch: &Batch) -> Result<()> {
        Ok(self.0.delete(&[batch.record()]).await?)
    }

    pub async fn mark_lost(&self, batch: &Batch) -> Result<()> {
        create(&self.0, &format!("{LOST}{}", batch.id), Vec::new()).await
    }

    pub async fn is_lost(&self, batch: &Batch) -> Result<bool> {
        Ok(self.0.head(&format!("{LOST}{}", batch.id)).await?.is_some())
    }

    /// Gives a new `batch` an id that is not lost. A table that has been set back can ask for the same work again.
    pub async fn revive(&self, batch: &mut Batch) -> Result<()> {
        while self.is_lost(batch).await? {
            batch.id = fingerprint(batch.id.as_bytes());
        }
        Ok(())
    }

    /// The ids of the lost batches that have a folder.
    pub async fn lost_with_files(&self) -> Result<Vec<String>> {
        let marks = self.0.objects(LOST).await?;
        let mut ids = Vec::from_iter(marks.iter().map(|it| it.path[LOST.len()..].to_owned()));
        if ids.is_empty() {
            return Ok(ids);
        }
        let query = Query {
            prefix: DATA.to_owned(),
            delimited: true,
            ..Query::default()
        };
        let (mut folders, mut token) = (HashSet::new(), None);
        loop {
            let page = self.0.list_page(&query, token.as_deref()).await?;
            folders.extend(page.folders);
            token = page.next;
            if token.is_none() {
                ids.retain(|id| folders.contains(&folder_of(id)));
                return Ok(ids);
            }
        }
    }

    /// The OUTPUT of the job of the batch with this `id`.
    pub fn output(&self, id: &str) -> Result<Location, Error> {
        (self.0.url(&folder_of(id)).parse()).map_err(|why: String| ErrorKind::Usage.error(why))
    }

    /// That job, for a command that has `asked` so.
    pub fn job(&self, batch: &Batch, asked: &JobSpec) -> JobSpec {
        let mut spec = batch.spec.clone();
        spec.source.filter.roster = Some(Box::new(StoredRoster {
            url: self.0.url(&batch.record()),
            known: Some(batch.roster.clone()),
        }));
        spec.transform.max_bad_rows = asked.transform.max_bad_rows;
        spec.sink.output = self.0.url(&batch.folder());
        spec
    }
}
