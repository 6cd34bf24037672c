//! The input files whose rows a table has been given.
//!
//! A property of the table names their list. Properties outlive snapshots, so neither the expiry of those
//! nor a compaction makes the table forget.

use std::collections::{BTreeMap, HashMap};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use iceberg::spec::TableMetadataBuilder;
use serde::{Deserialize, Serialize};
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::input::{InputFile, Roster};
use skysort_engine::{ErrorKind, Result};

use crate::batch::{Batch, RECORDS};
use crate::catalog::Version;
use crate::objects::{Objects, damaged, fingerprint, join};

const PROPERTY: &str = "skysort.taken";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Taken {
    /// The ids of the batches that have been committed.
    batches: Vec<String>,
    /// Their files, by URL.
    files: BTreeMap<String, Mark>,
    /// Where it was read from.
    #[serde(skip)]
    url: Option<String>,
}

/// What tells whether a file has changed.
#[derive(Clone, Serialize, Deserialize)]
struct Mark {
    bytes: u64,
    etag: String,
    /// That of a local file, whose ETag changes even with its permissions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    crc64: Option<u64>,
}

impl Taken {
    /// Becomes the list of this `version` of the table.
    pub async fn follow(&mut self, objects: &Objects, version: &Version) -> Result<()> {
        match version.metadata.properties().get(PROPERTY) {
            url if url == self.url.as_ref() => {}
            None => *self = Self::default(),
            Some(url) => {
                *self = Self::read(objects, url).await.map_err(|error| match error.kind() {
                    ErrorKind::Damaged => ErrorKind::Damaged.error(format!(
                        "{error}. It lists the files that the table has taken. Restore it, or else remove \
                         the table's property {PROPERTY} and name only new files from then on"
                    )),
                    _ => error,
                })?;
            }
        }
        Ok(())
    }

    async fn read(objects: &Objects, url: &str) -> Result<Self> {
        let sealed =
            zstd::decode_all(&objects.read(url).await?[..]).map_err(|it| damaged(url, it))?;
        let taken = unseal(&sealed).map_err(|it| damaged(url, it))?;
        Ok(Self {
            url: Some(url.to_owned()),
            ..taken
        })
    }

    /// Stores the list that has `batch` too, in the table at `location`, and names it in the `next` version.
    pub async fn add_to(
        &self,
        next: TableMetadataBuilder,
        batch: &Batch,
        objects: &Objects,
        location: &str,
    ) -> Result<TableMetadataBuilder> {
        let mut longer = self.clone();
        longer.batches.push(batch.id.clone());
        for (index, (url, file)) in urls(&batch.roster)
            .filter(|_| !batch.is_rewrite())
            .enumerate()
        {
            let crc64 = batch.crcs.get(index).copied();
            longer.files.insert(
                url,
                Mark {
                    bytes: file.bytes,
                    etag: file.etag.clone(),
                    crc64,
                },
            );
        }
        let bytes = zstd::encode_all(&seal(&longer)[..], 0)?;
        let url = join(
            location,
            &format!("{RECORDS}taken-{}.json.zst", fingerprint(&bytes)),
        );
        objects.create(&url, bytes).await?;
        next.set_properties([(PROPERTY.to_owned(), url)].into())
            .map_err(crate::unfit)
    }

    pub fn has_batch(&self, batch: &Batch) -> bool {
        self.batches.contains(&batch.id)
    }

    /// Whether it has `batch`, or any of its files. If so that batch is never committed, or never again.
    pub fn overlaps(&self, batch: &Batch) -> bool {
        self.has_batch(batch)
            || !batch.is_rewrite()
                && urls(&batch.roster).any(|(url, _)| self.files.contains_key(&url))
    }

    /// The files of `listed` that hold bytes, and that it lacks by any link. Fails if one that it has is not as it was.
    pub async fn rest_of(&self, listed: &Roster) -> Result<Roster> {
        let local = self.files.iter().filter(|(_, mark)| mark.crc64.is_some());
        let by_inode: HashMap<_, _> = local.filter_map(|it| Some((inode(it.0)?, it))).collect();
        let mut files = Vec::new();
        for (url, file) in urls(listed) {
            let linked = || by_inode.get(&inode(&url)?).copied();
            match self.files.get_key_value(&url).or_else(linked) {
                None => files.extend((file.bytes > 0).then(|| file.clone())),
                Some((_, mark)) if mark.is_of(&url, file).await? => {}
                Some((taken, _)) => {
                    let url = match *taken == url {
                        true => url,
                        false => format!("{url}, which is the same file as {taken},"),
                    };
                    return Err(ErrorKind::Input.error(format!(
                        "{url} has changed since the table took its rows. Put it back as it was, or leave \
                         it out with --exclude, and put any new rows in a file of their own"
                    )));
                }
            }
        }
        Ok(Roster {
            folder: listed.folder.clone(),
            files,
            skipped: listed.skipped.clone(),
            results: listed.results.clone(),
        })
    }
}

impl Mark {
    async fn is_of(&self, url: &str, file: &InputFile) -> Result<bool> {
        if self.bytes != file.bytes {
            return Ok(false);
        }
        Ok(match self.crc64 {
            Some(crc) if self.etag != file.etag => crc == local_crc(url.to_owned()).await?,
            _ => self.etag == file.etag,
        })
    }
}

/// What all links to the file at `url` have in common, if it is a local one and exists.
fn inode(url: &str) -> Option<(u64, u64)> {
    let path = Some(Path::new(url)).filter(|it| it.is_absolute())?;
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}

/// The files of `roster`, each with its URL.
pub fn urls(roster: &Roster) -> impl Iterator<Item = (String, &InputFile)> {
    (roster.files.iter()).map(|file| (format!("{}{}", roster.folder, file.path), file))
}

/// The CRC-64 of the local file at `path`.
pub async fn local_crc(path: String) -> Result<u64> {
    let read = move || {
        crc_fast::checksum_file(crc_fast::CrcAlgorithm::Crc64Nvme, &path, None)
            .map_err(|error| ErrorKind::Input.error(format!("{path}: {error}")))
    };
    tokio::task::spawn_blocking(read)
        .await
        .map_err(std::io::Error::from)?
}
