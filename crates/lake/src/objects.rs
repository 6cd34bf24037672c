//! Objects by the URLs that a table's metadata gives them.

use std::fmt::Display;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use skysort_engine::result::read_statistics;
use skysort_engine::store::{Condition, END, Store, StoreError, Stores, TEMPORARY};
use skysort_engine::{Client, Error, ErrorKind, Location, Result};
use skysort_tables::FileStatistics;

/// The folder in a table that has its versions and manifests.
pub const METADATA: &str = "metadata/";
/// A write loses its temporary file at most once to each command that ends meanwhile.
const MOST_LOSSES: u32 = 100;

/// The store that a table is in.
#[derive(Clone)]
pub struct Objects {
    pub stores: Stores,
    pub is_s3: bool,
}

impl Objects {
    /// The store that holds `location`.
    pub async fn around(client: &Client, location: &Location) -> Result<Self> {
        Ok(Self {
            stores: client.stores(location).await?,
            is_s3: location.is_s3(),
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

    pub async fn read(&self, url: &str) -> Result<Vec<u8>> {
        let (store, name) = self.file(url)?;
        Ok(store.fetch_unsealed(&name, 0..END).await?)
    }

    /// The statistics of the Parquet file at `url`, which has so many `bytes`.
    pub async fn statistics(&self, url: &str, bytes: u64) -> Result<FileStatistics> {
        let (store, name) = self.file(url)?;
        Ok(read_statistics(&store, &[(name, bytes)]).await?.remove(0))
    }

    /// Stores an object whose name no other bytes can have.
    pub async fn create(&self, url: &str, bytes: Vec<u8>) -> Result<()> {
        let (store, name) = self.file(url)?;
        create(&store, &name, bytes).await
    }
}

/// Stores one of a table's records, unless there is one of that `name`.
pub async fn create(store: &Store, name: &str, bytes: Vec<u8>) -> Result<()> {
    let (payload, mut losses) = (bytes.into(), 0);
    loop {
        match store.put(name, &payload, &Condition::Absent).await {
            // A rival has taken its temporary file for a killed command's.
            Err(StoreError::Missing(_)) if store.is_local() && losses < MOST_LOSSES => losses += 1,
            stored => return Ok(stored.map(drop)?),
        }
    }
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
    let plain = match url.split_once(':') {
        Some(("s3a" | "s3n", rest)) => format!("s3:{rest}"),
        Some(("file", rest)) => rest.strip_prefix("//").unwrap_or(rest).to_owned(),
        _ => url.to_owned(),
    };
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
            create(&store, "record", vec![7; 1 << 20]).await.unwrap();
            let record = folder.path().join("record");
            assert!(fs::read(&record).unwrap() == vec![7; 1 << 20]);
            fs::remove_file(record).unwrap();
        }
    }
}
