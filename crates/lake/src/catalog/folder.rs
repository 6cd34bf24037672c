//! A table with no catalog. Whoever creates `metadata/vN.metadata.json` has committed version N.

use iceberg::spec::TableMetadata;
use skysort_core::input::{InputFile, LOG_FOLDERS, TableLogs};
use skysort_engine::store::{Condition, END, Store, StoreError, optional};
use skysort_engine::{Error, ErrorKind, Location, Result};

use super::{Version, blank};
use crate::batch::RECORDS;
use crate::objects::{METADATA, Objects, create, damaged};

const PREFIX: &str = "metadata/v";
/// What the names of the versions that a catalog commits start with.
const OF_CATALOGS: &str = "metadata/0";
const SUFFIX: &str = ".metadata.json";
/// Has the current version's number, for readers that do not list.
const HINT: &str = "metadata/version-hint.text";

pub struct Folder {
    pub objects: Objects,
    store: Store,
}

impl Folder {
    pub fn new(objects: &Objects, location: &Location) -> Self {
        Self {
            objects: objects.clone(),
            store: objects.stores.open(location),
        }
    }

    pub async fn load(&self) -> Result<Version> {
        let Some(number) = self.latest().await? else {
            self.check_free().await?;
            return blank(&self.store.url(""));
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
        Ok(version)
    }

    /// Loads the table, and sees to it that the hint does not lag behind.
    pub async fn load_and_hint(&self) -> Result<Version> {
        loop {
            let hint = self.store.head(HINT).await?;
            let version = self.load().await?;
            let number = number_of(&version).to_string();
            let is_current = self
                .store
                .fetch(HINT, 0..END, |it| Ok(it == number.as_bytes()));
            if version.url.is_none() || optional(is_current.await)? == Some(true) {
                return Ok(version);
            }
            let condition = hint.map_or(Condition::Absent, |it| Condition::Matches(it.etag));
            (self
                .store
                .put(HINT, &number.into_bytes().into(), &condition))
            .await?;
        }
    }

    pub async fn offer(&self, base: &Version, next: &TableMetadata) -> Result<()> {
        let json = serde_json::to_vec(next).map_err(crate::unfit)?;
        let name = name_of(number_of(base) + 1);
        create(&self.store, &name, json).await
    }

    async fn latest(&self) -> Result<Option<u64>> {
        let mut latest = None;
        let (own, others) =
            tokio::try_join!(self.store.objects(PREFIX), self.store.objects(OF_CATALOGS))?;
        // A table that began here may have been registered in one since.
        if others.iter().any(|it| it.path.contains(SUFFIX)) {
            return Err(self.refusal(
                "is a table whose catalog alone knows its current version; name it with --catalog",
            ));
        }
        for object in own {
            let name = object.path;
            if name.ends_with(".gz.metadata.json") || name.ends_with(".metadata.json.gz") {
                return Err(self.refusal("has metadata in gzip, which is not supported"));
            }
            latest = latest.max(number_in(&name));
        }
        Ok(latest)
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
    match store.head(HINT).await {
        Err(StoreError::Refused(..)) => Ok(false),
        hint => Ok(hint?.is_some()),
    }
}

fn name_of(number: u64) -> String {
    format!("{PREFIX}{number}{SUFFIX}")
}

fn number_in(url: &str) -> Option<u64> {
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
