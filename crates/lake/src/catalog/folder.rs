//! A table with no catalog. Whoever creates `metadata/vN.metadata.json` has committed version N.

mod strays;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use iceberg::spec::{TableMetadata, TableMetadataBuildResult};
use serde_json::json;
use skysort_core::input::{InputFile, LOG_FOLDERS, TableLogs};
use skysort_engine::store::{Condition, Store, StoreError, Written};
use skysort_engine::{Error, ErrorKind, Location, Result};
use uuid::Uuid;

use super::{Version, blank, hadoop};
use crate::batch::RECORDS;
use crate::objects::{METADATA, MOST_WRITES, Objects, damaged, holds, not_kept, write};
use crate::patience::Patience;

const PREFIX: &str = "metadata/v";
/// What the names of the versions that a catalog commits start with.
const OF_CATALOGS: &str = "metadata/0";
pub const SUFFIX: &str = ".metadata.json";
/// Has the current version's number, for readers that do not list.
const HINT: &str = "metadata/version-hint.text";
/// The property that has a commit delete the versions which it drops from the table's log.
const DELETES_VERSIONS: &str = "write.metadata.delete-after-commit.enabled";
/// The property that tells apart the versions that add no snapshot.
const COMMIT: &str = "skysort.commit";
/// The property that names the catalog which the table has moved to. A version that has it is the folder's last.
pub const MOVED: &str = "skysort.moved-to";

pub struct Folder {
    /// Whether it loads such a version.
    pub opens_moved: bool,
    pub objects: Objects,
    store: Store,
    patience: Duration,
}

impl Folder {
    pub fn new(objects: &Objects, location: &Location, patience: Duration) -> Result<Self> {
        let folder = Self {
            opens_moved: false,
            objects: objects.clone(),
            store: objects.stores.open(location),
            patience,
        };
        let url = folder.store.url("");
        let is_file =
            |name: &str| name.ends_with(SUFFIX) || HINT.strip_prefix(METADATA) == Some(name);
        match url.trim_end_matches('/').rsplit_once(METADATA) {
            Some((table, name)) if is_file(name) => {
                Err(folder.refusal(&format!("is one file of a table; name its folder, {table}")))
            }
            _ => Ok(folder),
        }
    }

    pub fn url(&self) -> String {
        self.store.url("")
    }

    pub async fn load(&self) -> Result<Version> {
        let hint = self.hint().await?;
        self.read(self.numbers(hint).await?.last().copied()).await
    }

    /// Reads the version with the latest `number`.
    async fn read(&self, number: Option<u64>) -> Result<Version> {
        let Some(number) = number else {
            self.check_free().await?;
            let version = blank(&self.store.url(""))?;
            return self.check_whole(&version).await.map(|()| version);
        };
        let url = self.store.url(&name_of(number));
        let json = serde_json::from_slice(&self.objects.read(&url).await?);
        let json = json.map_err(|error| damaged(&url, error))?;
        let version = Version::parse(url, json)?;
        let location = version.metadata.location();
        if !(self.objects.folder(location)).is_ok_and(|it| it.url("") == self.store.url("")) {
            return Err(self.refusal(&format!(
                "is a copy of the table at {location}, and its metadata still names the files there"
            )));
        }
        match version.metadata.properties().get(MOVED).filter(|_| !self.opens_moved) {
            Some(home) => Err(self.refusal(&format!(
                "has moved to {home}; name it with --catalog. If the catalog lacks it, run `skysort register` again"
            ))),
            None => Ok(version),
        }
    }

    /// Loads a version that can no longer be written over, and sees to it that the hint does not lag behind.
    pub async fn load_and_hint(&self) -> Result<Version> {
        let (mut patience, mut written) = (Patience::new(self.patience), None);
        loop {
            let (head, hint) = (self.store.head(HINT).await?, self.hint().await?);
            // What has just been written may have been damaged.
            let numbers = self.numbers(hint.filter(|_| written.is_none())).await?;
            let Some(&latest) = numbers.last() else {
                return self.read(None).await;
            };
            hadoop::fence(&self.store, latest).await?;
            let version = self.read(Some(latest)).await?;
            if head.is_none() {
                self.check_whole(&version).await?;
            }
            if hint != Some(latest) {
                let condition = head.map_or(Condition::Absent, |it| Condition::Matches(it.etag));
                let payload = latest.to_string().into_bytes().into();
                write(&self.store, HINT, &payload, &condition).await?;
            }
            // A writer that stores no hint may have moved on by now, and may always do so.
            if hint == Some(latest) || self.hint().await? == Some(latest) {
                self.delete_expired(&version.metadata, numbers).await?;
                return Ok(version);
            }
            if let Some(earlier) = written.replace(latest) {
                if earlier < latest {
                    patience.see_progress();
                }
                patience.after(not_kept(&self.store.url(HINT))).await?;
            }
        }
    }

    /// The URL of an object that shows the table to have had commits since this `version` was stored, if there is one.
    pub async fn stray(&self, version: &Version) -> Result<Option<String>> {
        let stored = self.store.objects(&name_of(number_of(version))).await?;
        let age = stored.first().and_then(|it| it.age);
        strays::find(&self.objects, version, age.unwrap_or(Duration::MAX)).await
    }

    /// Fails if no hint vouches for this `version` as the last, and the folder shows later commits.
    async fn check_whole(&self, version: &Version) -> Result<()> {
        let Some(stray) = strays::find(&self.objects, version, Duration::MAX).await? else {
            return Ok(());
        };
        // A rival may just have made those commits.
        let (number, last) = (number_of(version), self.numbers(None).await?.pop());
        if last.unwrap_or(0) != number || self.store.head(HINT).await?.is_some() {
            return Ok(());
        }
        Err(ErrorKind::Damaged.error(format!(
            "{stray} is of a commit that the metadata in {} lacks. If a catalog has the table, name it with --catalog. Otherwise finish restoring or moving it. {}",
            self.url(),
            way_to_give_up(number)
        )))
    }

    async fn hint(&self) -> Result<Option<u64>> {
        match self.objects.read(&self.store.url(HINT)).await {
            // It is missing, damaged, or being replaced.
            Err(error) if matches!(error.kind(), ErrorKind::Damaged | ErrorKind::Input) => Ok(None),
            bytes => Ok(String::from_utf8_lossy(&bytes?).trim().parse().ok()),
        }
    }

    /// Deletes those of the versions with these `numbers` that someone has dropped from the log of `table`, and
    /// should have deleted. Hadoop's catalog would take a version before a gap for the current.
    async fn delete_expired(&self, table: &TableMetadata, numbers: Vec<u64>) -> Result<()> {
        let is_asked = deletes_versions(table);
        let oldest = (table.metadata_log().first()).and_then(|it| number_in(&it.metadata_file));
        for number in numbers
            .into_iter()
            .filter(|&it| is_asked && Some(it) < oldest)
        {
            self.store.delete(&[name_of(number)]).await?;
        }
        Ok(())
    }

    /// Writes the version again while it is damaged, as long as it is provably this offer's.
    pub async fn offer(&self, base: &Version, built: TableMetadataBuildResult) -> Result<()> {
        let next = &built.metadata;
        let mut json = serde_json::to_value(next).map_err(crate::unfit)?;
        // To leave a dropped version would make a gap, and to delete it would free its name for a slow writer.
        if deletes_versions(next) {
            json["metadata-log"] =
                json!([&built.expired_metadata_logs, next.metadata_log()].concat());
        }
        // What no rival's version can have is the id of a new snapshot, or else a property that is made for that.
        let mut token = next.current_snapshot_id().unwrap_or_default().to_string();
        if next.current_snapshot_id() == base.metadata.current_snapshot_id() {
            token = Uuid::new_v4().to_string();
            json["properties"][COMMIT] = token.clone().into();
        }
        let json = json.to_string().into_bytes();
        let (name, payload) = (name_of(number_of(base) + 1), json.clone().into());
        if !self.store.is_local() {
            hadoop::fence(&self.store, number_of(base) + 1).await?;
        }
        let mut condition = Condition::Absent;
        for _ in 0..MOST_WRITES {
            let written = write(&self.store, &name, &payload, &condition).await?;
            let is_own = AtomicBool::new(false);
            let may_stay = |found: &[u8]| {
                // The token itself may be damaged. No rival replaces a version that this write has stored.
                let is_ours = String::from_utf8_lossy(found).contains(&token)
                    || matches!(written, Written::Stored { .. }) && found.len() == json.len();
                is_own.store(is_ours, Ordering::Relaxed);
                found == json || !is_ours
            };
            if holds(&self.store, &name, may_stay).await? {
                return Ok(());
            }
            condition = match (written, self.store.head(&name).await?) {
                (_, None) => Condition::Absent,
                (_, Some(head)) if is_own.into_inner() => Condition::Matches(head.etag),
                (Written::Stored { etag }, _) => Condition::Matches(etag),
                _ => condition,
            };
        }
        Err(not_kept(&self.store.url(&name)))
    }

    /// Those of the versions that are there, in order. They must reach up to a `hint` that was read before.
    async fn numbers(&self, hint: Option<u64>) -> Result<Vec<u64>> {
        let (own, others) =
            tokio::try_join!(self.store.objects(PREFIX), self.store.objects(OF_CATALOGS))?;
        // A table that began here may have been registered in one since.
        if others
            .iter()
            .any(|it| it.path.contains(SUFFIX) && !hadoop::is_draft(&it.path))
        {
            return Err(self.refusal(
                "is a table whose catalog alone knows its current version; name it with --catalog",
            ));
        }
        let mut numbers = Vec::new();
        for object in own {
            let name = object.path;
            if name.ends_with(".gz.metadata.json") || name.ends_with(".metadata.json.gz") {
                return Err(self.refusal("has metadata in gzip, which is not supported"));
            }
            numbers.extend(number_in(&name).filter(|&it| name_of(it) == name));
        }
        numbers.sort_unstable();
        match hint.filter(|it| it > numbers.last().unwrap_or(&0)) {
            Some(lost) => Err(ErrorKind::Damaged.error(format!(
                "{} is missing, though {HINT} names that version. Restore it. {}",
                self.store.url(&name_of(lost)),
                way_to_give_up(numbers.last().copied().unwrap_or(0))
            ))),
            None => Ok(numbers),
        }
    }

    /// Fails unless a table may be created here. Another writer may be doing that too.
    async fn check_free(&self) -> Result<()> {
        let counts = |it: &InputFile| !it.path.is_empty() && it.path != ".DS_Store";
        let Some(file) = self.store.find(counts).await? else {
            return Ok(());
        };
        for (log, _) in LOG_FOLDERS.iter().filter(|it| it.0 != METADATA) {
            let names = self.store.objects(log).await?;
            if let Some(format) =
                TableLogs::find(String::new(), names.iter().map(|it| &*it.path)).format()
            {
                return Err(self.refusal(&format!(
                    "is a table of {format}, and only Iceberg is supported"
                )));
            }
        }
        match file.path.starts_with(RECORDS) || !self.store.objects(RECORDS).await?.is_empty() {
            true => Ok(()),
            false => Err(self.refusal(&format!(
                "is no Iceberg table, and holds {}; choose an empty or new folder",
                file.path
            ))),
        }
    }

    fn refusal(&self, what: &str) -> Error {
        ErrorKind::Output.error(format!("{} {what}", self.store.url("")))
    }
}

/// Whether `store` holds such a table. One that may not be looked at is left for the sort to judge.
pub async fn is_table(store: &Store) -> Result<bool> {
    match store.objects(PREFIX).await {
        Err(StoreError::Refused(..)) => Ok(false),
        found => Ok(found?
            .iter()
            .any(|it| it.path == HINT || number_in(&it.path).is_some())),
    }
}

/// How a table goes on from the version with this `number`, when later ones are lost.
fn way_to_give_up(number: u64) -> String {
    format!("To give up the lost commits instead, write {number} in {HINT}")
}

fn deletes_versions(table: &TableMetadata) -> bool {
    (table.properties().get(DELETES_VERSIONS)).is_some_and(|it| it.eq_ignore_ascii_case("true"))
}

pub fn name_of(number: u64) -> String {
    format!("{PREFIX}{number}{SUFFIX}")
}

pub fn number_in(url: &str) -> Option<u64> {
    url.rsplit_once(PREFIX)?
        .1
        .strip_suffix(SUFFIX)?
        .parse()
        .ok()
}

/// It is 0 before the first commit.
fn number_of(version: &Version) -> u64 {
    version.url.as_deref().and_then(number_in).unwrap_or(0)
}
