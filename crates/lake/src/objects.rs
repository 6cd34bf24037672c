//! Objects by the URLs that a table's metadata gives them.

use std::fmt::Display;
use std::ops::Range;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use sha2::{Digest, Sha256};
use skysort_engine::store::{Condition, END, READS_OF_DAMAGE, Store, StoreError, Stores};
use skysort_engine::{Client, Error, ErrorKind, Location, Result};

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
        self.read_range(url, 0..END).await
    }

    /// Iceberg's metadata has no checksums, so without TLS it is read until two readings agree.
    pub async fn read_range(&self, url: &str, range: Range<u64>) -> Result<Vec<u8>> {
        let (store, name) = self.file(url)?;
        let mut readings = Vec::new();
        for _ in 0..READS_OF_DAMAGE {
            let reader = store.open(&name, range.clone(), None).await?;
            let is_protected = store.is_local() || reader.is_over_tls();
            let bytes = reader.read_to_end().await?;
            if is_protected || readings.contains(&bytes) {
                return Ok(bytes);
            }
            readings.push(bytes);
        }
        Err(damaged(url, "no two readings of it agree"))
    }

    /// Stores an object whose name no other bytes can have.
    pub async fn create(&self, url: &str, bytes: Vec<u8>) -> Result<()> {
        let (store, name) = self.file(url)?;
        store.put(&name, &bytes.into(), &Condition::Absent).await?;
        Ok(())
    }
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

/// A name that only these `bytes` have.
pub fn fingerprint(bytes: &[u8]) -> String {
    hex::encode(&Sha256::digest(bytes)[..12])
}

pub fn damaged(url: &str, cause: impl Display) -> Error {
    StoreError::Damaged(url.to_owned(), cause.to_string()).into()
}
