//! Objects by the URLs that a table's metadata gives them.

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::{Arc, Mutex, PoisonError};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use skysort_core::formats::Damage;
use skysort_core::input::crc::Hasher;
use skysort_engine::result::read_statistics;
use skysort_engine::store::{
    Condition, END, Payload, Store, StoreError, Stores, TEMPORARY, Written,
};
use skysort_engine::taken::plain_url;
use skysort_engine::{Client, Error, ErrorKind, Location, Result};
use skysort_tables::FileStatistics;

/// The folder in a table that has its versions and manifests.
pub const METADATA: &str = "metadata/";
/// A write loses its temporary file at most once to each command that ends meanwhile.
const MOST_LOSSES: u32 = 100;
/// How often an object is written while the store loses or damages it.
pub const MOST_WRITES: u32 = 10;

/// The names from the top of a file's schema down to each of some leaves.
type Paths = Vec<Vec<String>>;

/// The store that a table is in.
#[derive(Clone)]
pub struct Objects {
    pub stores: Stores,
    pub is_s3: bool,
    /// The objects that have been [read once](Self::read_once), by their URLs.
    known: Arc<Mutex<HashMap<String, Arc<[u8]>>>>,
    /// The answers that [`paths_without_ids`](Self::paths_without_ids) has given, by the files' URLs.
    known_paths: Arc<Mutex<HashMap<String, Paths>>>,
}

impl Objects {
    /// The store that holds `location`.
    pub async fn around(client: &Client, location: &Location) -> Result<Self> {
        Ok(Self {
            stores: client.stores(location).await?,
            is_s3: location.is_s3(),
            known: Arc::default(),
            known_paths: Arc::default(),
        })
    }

    /// Where `url` leads, which must be in this store.
    pub fn locate(&self, url: &str) -> Result<Location> {
        Some(locate(url)?)
            .filter(|it| it.is_s3() == self.is_s3)
            .ok_or_else(|| {
                ErrorKind::Input.error(format!(
                    "the table is partly local and partly in S3, as {url} shows"
                ))
            })
    }

    pub fn folder(&self, url: &str) -> Result<Store> {
        Ok(self.stores.open(&self.locate(url)?))
    }

    fn file(&self, url: &str) -> Result<(Store, String)> {
        let location = self.locate(url)?;
        let (folder, name) = (location.as_file()).ok_or_else(|| damaged(url, "it is a folder"))?;
        Ok((self.stores.open(&folder), name.to_owned()))
    }

    /// Checks it by the store's CRC, if there is one, so that no commit copies damage.
    pub async fn read(&self, url: &str) -> Result<Vec<u8>> {
        let (store, name) = self.file(url)?;
        let Some(crc) = store.head(&name).await?.and_then(|it| it.crc) else {
            return Ok(store.fetch_unsealed(&name, 0..END).await?);
        };
        let check = |bytes: &[u8]| {
            let mut hasher = Hasher::new(crc.kind);
            hasher.update(bytes);
            match hasher.crc() == crc.value {
                true => Ok(bytes.to_vec()),
                false => Err(Damage::new(
                    "it does not have the checksum that it was stored with",
                )),
            }
        };
        Ok(store.fetch(&name, 0..END, check).await?)
    }

    /// The same for an object that never changes. A command needs the manifests to choose its files, and again to commit.
    pub async fn read_once(&self, url: &str) -> Result<Arc<[u8]>> {
        let known = || self.known.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(bytes) = known().get(url) {
            return Ok(bytes.clone());
        }
        let bytes = Arc::<[u8]>::from(self.read(url).await?);
        known().insert(url.to_owned(), bytes.clone());
        Ok(bytes)
    }

    pub async fn has(&self, url: &str) -> Result<bool> {
        let (store, name) = self.file(url)?;
        Ok(store.head(&name).await?.is_some())
    }

    /// The `url` of an INPUT with single slashes, if it names the same file so, as it does on MinIO.
    pub async fn usual_spelling(&self, url: &str) -> Result<String> {
        let etag = async |url: &str| {
            let (store, name) = self.file(url)?;
            match store.head(&name).await {
                Err(StoreError::Refused(..)) => Ok(None),
                head => Result::<_>::Ok(head?.map(|it| it.etag)),
            }
        };
        if let Some(usual) = with_single_slashes(url).filter(|it| !it.ends_with('/'))
            && let Some(found) = etag(&usual).await?
            && etag(url).await? == Some(found)
        {
            return Ok(usual);
        }
        Ok(url.to_owned())
    }

    /// The statistics of the Parquet file at `url`, which has so many `bytes`.
    pub async fn statistics(&self, url: &str, bytes: u64) -> Result<FileStatistics> {
        let (store, name) = self.file(url)?;
        Ok(read_statistics(&store, &[(name, bytes)]).await?.remove(0))
    }

    /// The paths of the leaves of that file which have no field id. Its footer is read once, however often a commit is offered.
    pub async fn paths_without_ids(&self, url: &str, bytes: u64) -> Result<Paths> {
        let known = || (self.known_paths.lock()).unwrap_or_else(PoisonError::into_inner);
        if let Some(paths) = known().get(url) {
            return Ok(paths.clone());
        }
        let paths = self.statistics(url, bytes).await?.paths_without_ids;
        known().insert(url.to_owned(), paths.clone());
        Ok(paths)
    }

    /// Stores an object whose name no other bytes can have, and reads it back.
    pub async fn create(&self, url: &str, bytes: Vec<u8>) -> Result<()> {
        let (store, name) = self.file(url)?;
        create(&store, &name, bytes.clone(), |it| it == bytes).await
    }
}

/// Stores `bytes` under `name`, until what is read back there `is_sound`.
pub async fn create(
    store: &Store,
    name: &str,
    bytes: Vec<u8>,
    is_sound: impl Fn(&[u8]) -> bool,
) -> Result<()> {
    let (payload, mut condition) = (bytes.into(), Condition::Absent);
    for _ in 0..MOST_WRITES {
        write(store, name, &payload, &condition).await?;
        if holds(store, name, &is_sound).await? {
            return Ok(());
        }
        let found = store.head(name).await?;
        condition = found.map_or(Condition::Absent, |it| Condition::Matches(it.etag));
    }
    Err(not_kept(&store.url(name)))
}

/// Whether there is an object `name` that `is_sound`.
pub async fn holds(store: &Store, name: &str, is_sound: impl Fn(&[u8]) -> bool) -> Result<bool> {
    let judge = |it: &[u8]| is_sound(it).then_some(()).ok_or(Damage::new("it differs"));
    match store.fetch(name, 0..END, judge).await {
        Err(StoreError::Missing(_) | StoreError::Damaged(..)) => Ok(false),
        read => Ok(read.map(|()| true)?),
    }
}

/// Writes one of a table's objects, if `condition` holds.
pub async fn write(
    store: &Store,
    name: &str,
    payload: &Payload,
    condition: &Condition,
) -> Result<Written> {
    let mut losses = 0;
    loop {
        match store.write(name, payload, condition).await {
            // A rival has taken its temporary file for a killed command's.
            Err(StoreError::Missing(_)) if store.is_local() && losses < MOST_LOSSES => losses += 1,
            written => return Ok(written?),
        }
    }
}

pub fn not_kept(url: &str) -> Error {
    ErrorKind::Outage.error(format!("the store kept losing or damaging {url}"))
}

/// Deletes the temporary files in a `folder` of a local table. Whoever is still writing one writes it again.
pub async fn delete_temporaries(store: &Store, folder: &str) -> Result<()> {
    if !store.is_local() {
        return Ok(());
    }
    let hidden = store.objects(&format!("{folder}.")).await?.into_iter();
    let names = hidden
        .map(|it| it.path)
        .filter(|it| it.ends_with(TEMPORARY));
    Ok(store.delete(&Vec::from_iter(names)).await?)
}

/// Where `url` leads, in any of the spellings that other writers use.
pub fn locate(url: &str) -> Result<Location> {
    let plain = plain_url(url);
    let location = plain
        .parse()
        .ok()
        .filter(|_| plain.starts_with('/') || plain.starts_with("s3://"));
    location.ok_or_else(|| {
        ErrorKind::Input.error(format!(
            "the table has {url}, which is neither local nor in S3"
        ))
    })
}

/// That spelling of `url`, if it is in S3 and has another.
pub fn with_single_slashes(url: &str) -> Option<String> {
    let names = url.strip_prefix("s3://").filter(|it| it.contains("//"))?;
    let names = names.split_inclusive('/').filter(|&it| it != "/");
    Some(format!("s3://{}", String::from_iter(names)))
}

/// The URL of `name` in the folder at `url`.
pub fn join(url: &str, name: &str) -> String {
    format!("{}/{name}", url.trim_end_matches('/'))
}

/// `text` as a part of a URL.
pub fn escape(text: &str) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-');
    utf8_percent_encode(text, ESCAPED).to_string()
}

pub fn damaged(url: &str, cause: impl Display) -> Error {
    StoreError::Damaged(url.to_owned(), cause.to_string()).into()
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_write_outlives_the_loss_of_its_temporary_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().to_owned();
        let location = path.to_str().unwrap().parse().unwrap();
        let store = Stores::local(Duration::ZERO, Box::new(drop)).open(&location);
        let rival = std::thread::spawn(move || {
            let entries = std::iter::repeat_with(|| fs::read_dir(&path).unwrap()).flatten();
            (entries.map(|it| it.unwrap().path()))
                .filter(|it| it.to_string_lossy().ends_with(TEMPORARY))
                .any(|it| fs::remove_file(it).is_ok())
        });
        while !rival.is_finished() {
            let payload = vec![7; 1 << 20].into();
            write(&store, "record", &payload, &Condition::Absent)
                .await
                .unwrap();
            let record = folder.path().join("record");
            assert!(fs::read(&record).unwrap() == vec![7; 1 << 20]);
            fs::remove_file(record).unwrap();
        }
    }
}
