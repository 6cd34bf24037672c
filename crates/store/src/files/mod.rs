//! A folder on this machine.
//!
//! The label and the temporary files of `NAME` are hidden beside it, as `.NAME.label` and
//! `.NAME.*.skysort`. Other programs hide files of their own there too.

mod list;
mod uploads;
mod write;

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use list::list;
use rustix::fs::{Access, access};
use rustix::io::Errno;
use skysort_core::names::WORK;
use walkdir::{DirEntry, WalkDir};
use write::{put, sync_folder};

use super::{
    Backend, Body, Condition, Download, Fault, Head, Object, OpenUpload, Page, Payload, Query,
    SentPiece,
};

const REMOVALS_AT_ONCE: usize = 8;
/// What the name of a temporary file ends with.
pub const TEMPORARY: &str = ".skysort";

/// Whether a hidden file that is named after an object is its label or a temporary file, and not another program's.
pub fn is_companion(name: &str) -> bool {
    name.ends_with(".label") || name.ends_with(TEMPORARY)
}

pub(super) struct Files {
    pub root: PathBuf,
}

#[async_trait]
impl Backend for Files {
    async fn get(
        &self,
        name: &str,
        range: Range<u64>,
        etag: Option<&str>,
    ) -> Result<Download, Fault> {
        let file = File::open(self.root.join(name))?;
        let metadata = file.metadata()?;
        let found = etag_of(&metadata);
        if etag.is_some_and(|etag| etag != found) {
            return Err(Fault::Condition);
        }
        if range.start > 0 && range.start >= metadata.len() {
            return Err(Fault::Range);
        }
        let range = range.start..range.end.min(metadata.len());
        Ok(Download::new(
            range.end,
            FileBody {
                file,
                range,
                etag: etag.map(|_| found),
            },
        ))
    }

    async fn head(&self, name: &str) -> Result<Head, Fault> {
        let path = self.root.join(name);
        let metadata = fs::metadata(&path)?;
        if metadata.is_dir() {
            return Err(Fault::Missing);
        }
        let file = describe(name.to_owned(), &metadata)?;
        if is_unreadable(&path) {
            return Err(io::Error::from(Errno::ACCESS).into());
        }
        Ok(Head {
            bytes: file.bytes,
            etag: file.etag,
            label: fs::read_to_string(beside(&path, "label")).ok(),
            ..Head::default()
        })
    }

    async fn put(
        &self,
        name: &str,
        payload: &Payload,
        condition: &Condition,
    ) -> Result<String, Fault> {
        let path = self.root.join(name);
        let payload = payload.clone();
        let condition = condition.clone();
        blocking(move || put(&path, &payload, &condition)).await
    }

    async fn list(&self, query: &Query, _token: Option<&str>) -> Result<Page, Fault> {
        let (root, query) = (self.root.clone(), query.clone());
        blocking(move || list(&root, &query)).await
    }

    async fn delete(&self, names: &[String]) -> Result<Vec<String>, Fault> {
        // Freeing a large file's pages takes a good part of the time that writing them did.
        let remove = |path: PathBuf| blocking(move || unless_gone(fs::remove_file(path)));
        let paths: Vec<_> = names.iter().map(|name| self.root.join(name)).collect();
        stream::iter(paths)
            .map(remove)
            .buffer_unordered(REMOVALS_AT_ONCE)
            .try_collect()
            .await
            .map(|()| Vec::new())
    }

    async fn open_upload_of(&self, name: &str, _: &Payload) -> Result<String, Fault> {
        let path = self.root.join(name);
        blocking(move || uploads::open(&path)).await
    }

    async fn complete_upload(
        &self,
        name: &str,
        id: &str,
        _: &[SentPiece],
        payload: &Payload,
        condition: &Condition,
    ) -> Result<String, Fault> {
        let (path, id) = (self.root.join(name), id.to_owned());
        let (payload, condition) = (payload.clone(), condition.clone());
        blocking(move || uploads::complete(&path, &id, &payload, &condition)).await
    }

    async fn abort_upload(&self, name: &str, id: &str) -> Result<(), Fault> {
        let (path, id) = (self.root.join(name), id.to_owned());
        blocking(move || uploads::abort(&path, &id)).await
    }

    async fn uploads(
        &self,
        _name: &str,
        _after: Option<&OpenUpload>,
    ) -> Result<(Vec<OpenUpload>, bool), Fault> {
        let root = self.root.clone();
        blocking(move || Ok((uploads::list(&root), false))).await
    }

    async fn flush(&self) -> Result<(), Fault> {
        let root = self.root.clone();
        // A folder that this user may pass through but not read was not made by this job.
        blocking(move || {
            lasting_folders(&root)
                .filter_map(|folder| File::open(folder).ok())
                .try_for_each(|folder| sync_folder(&folder))
        })
        .await
    }

    async fn tidy(&self, prefix: &str) -> Result<(), Fault> {
        let path = self.root.join(prefix);
        if prefix.ends_with('/') {
            unless_gone(fs::remove_dir_all(&path)).map_err(|error| match error.kind() {
                // Workers are still writing there. They stop once they have seen the outcome.
                ErrorKind::DirectoryNotEmpty => Fault::Transient(error.to_string()),
                _ => error.into(),
            })?;
            // The folder above goes too, unless another job is using it.
            let _ = fs::remove_dir(path.parent().expect("a prefix is in a folder"));
            return Ok(());
        }
        if prefix.ends_with('=') {
            let (root, prefix) = (self.root.clone(), prefix.to_owned());
            return blocking(move || remove_empty_folders(&root, &prefix)).await;
        }
        let hidden = list(
            &self.root,
            &Query {
                prefix: format!(".{prefix}"),
                ..Query::default()
            },
        )?;
        let names = hidden.objects.into_iter().map(|file| file.path);
        let names = Vec::from_iter(names.filter(|it| is_companion(it)));
        self.delete(&names).await.map(drop)
    }
}

/// Removes the folders of partitions that hold no files: those in `root` that start with `prefix`, and those below.
fn remove_empty_folders(root: &Path, prefix: &str) -> io::Result<()> {
    let entries = fs::read_dir(root).into_iter().flatten().flatten();
    let own = entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
    let below = own.flat_map(|it| walkdir::WalkDir::new(it.path()).contents_first(true));
    for folder in below.flatten().filter(|it| it.file_type().is_dir()) {
        match fs::remove_dir(folder.path()) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {}
            removed => unless_gone(removed)?,
        }
    }
    Ok(())
}

/// Reads in place, without a thread to hand each read to: the kernel reads ahead, and the caller
/// has nothing else to do.
struct FileBody {
    file: File,
    range: Range<u64>,
    /// Checked again after the last read, since a file, unlike an object, can change while it is
    /// open.
    etag: Option<String>,
}

#[async_trait]
impl Body for FileBody {
    async fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = (self.range.end - self.range.start).min(buffer.len() as u64) as usize;
        let read = self.file.read_at(&mut buffer[..wanted], self.range.start)?;
        self.range.start += read as u64;
        if self.range.is_empty()
            && let Some(etag) = &self.etag
            && *etag != etag_of(&self.file.metadata()?)
        {
            return Err(io::Error::other("the file changed while it was read"));
        }
        Ok(read)
    }
}

fn describe(path: String, metadata: &Metadata) -> io::Result<Object> {
    if !metadata.is_file() {
        return Err(io::Error::other(format!(
            "{path} is a pipe, socket or device, and not a file"
        )));
    }
    Ok(Object {
        path,
        bytes: metadata.len(),
        etag: etag_of(metadata),
        age: metadata
            .modified()
            .ok()
            .map(|time| time.elapsed().unwrap_or_default()),
        ..Object::default()
    })
}

/// The folders in which the objects under `root` have their names, but for intermediates.
fn lasting_folders(root: &Path) -> impl Iterator<Item = PathBuf> {
    let work = root.join(WORK);
    let is_lasting = move |it: &DirEntry| it.file_type().is_dir() && it.path() != work;
    let below = WalkDir::new(root)
        .min_depth(1)
        .into_iter()
        .filter_entry(is_lasting);
    (below.flatten().map(DirEntry::into_path)).chain(root.ancestors().map(Path::to_owned))
}

fn is_unreadable(path: &Path) -> bool {
    access(path, Access::READ_OK) == Err(Errno::ACCESS)
}

/// Any write changes it, even one that puts the modification time back.
fn etag_of(metadata: &Metadata) -> String {
    format!(
        "{:x}-{:x}.{:x}-{:x}",
        metadata.ino(),
        metadata.ctime(),
        metadata.ctime_nsec(),
        metadata.len()
    )
}

fn beside(path: &Path, suffix: &str) -> PathBuf {
    path.with_file_name(format!(
        ".{}.{suffix}",
        path.file_name().unwrap_or_default().display()
    ))
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| {
        if error.kind() == ErrorKind::NotFound {
            Ok(())
        } else {
            Err(error)
        }
    })
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, Fault> {
    Ok(tokio::task::spawn_blocking(work)
        .await
        .map_err(io::Error::other)??)
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound => Self::Missing,
            ErrorKind::AlreadyExists => Self::Condition,
            _ => Self::Refused(error.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tempfile::TempDir;

    use super::*;
    use crate::{Store, Stores, Written};

    fn open(folder: &TempDir) -> Store {
        let location = folder.path().to_str().unwrap().parse().unwrap();
        Stores::local(Duration::ZERO, Box::new(drop)).open(&location)
    }

    #[tokio::test]
    async fn a_conditional_rewrite_tells_a_changed_file_from_a_deleted_one() {
        let folder = TempDir::new().unwrap();
        let store = open(&folder);
        let write = async |text: &str, condition| {
            let payload = text.as_bytes().to_vec().into();
            store.write("a/b", &payload, &condition).await.unwrap()
        };
        let Written::Stored { etag: first } = write("one", Condition::Absent).await else {
            panic!("it was not created");
        };
        let second = write("second", Condition::Matches(first.clone())).await;
        let etag = store.head("a/b").await.unwrap().unwrap().etag;
        assert_eq!(second, Written::Stored { etag: etag.clone() });
        assert_eq!(
            write("x", Condition::Matches(first)).await,
            Written::Conflict
        );
        assert_eq!(fs::read_dir(folder.path().join("a")).unwrap().count(), 1);

        fs::remove_dir_all(folder.path().join("a")).unwrap();
        assert_eq!(write("x", Condition::Matches(etag)).await, Written::Missing);
        assert!(!folder.path().join("a").exists());
    }

    #[tokio::test]
    async fn a_folder_is_removed_though_workers_still_write_there() {
        let folder = TempDir::new().unwrap();
        let work = folder.path().join("_work/job");
        fs::create_dir_all(&work).unwrap();
        let location = folder.path().to_str().unwrap().parse().unwrap();
        let store = Stores::local(Duration::from_secs(600), Box::new(drop)).open(&location);
        let place = work.clone();
        let writer = std::thread::spawn(move || {
            (0..20_000).try_for_each(|it| fs::write(place.join(format!("{it}")), ""))
        });
        while !work.join("1000").exists() {
            std::thread::yield_now();
        }
        store.tidy("_work/job/").await.unwrap();
        let _ = writer.join().unwrap();
        assert!(!work.exists());
    }

    #[tokio::test]
    async fn a_delimited_listing_gives_folders_and_not_what_is_in_them() {
        let folder = TempDir::new().unwrap();
        let store = open(&folder);
        for name in ["x/a", "x/b/1", "x/c", "x/d/e/2", "y"] {
            store
                .put(name, &vec![0].into(), &Condition::Absent)
                .await
                .unwrap();
        }
        let query = Query {
            prefix: "x/".to_owned(),
            after: Some("x/a".to_owned()),
            limit: None,
            delimited: true,
        };
        let page = store.list_page(&query, None).await.unwrap();
        assert_eq!(page.folders, ["x/b/", "x/d/"]);
        assert!(page.objects.iter().map(|object| &object.path).eq(["x/c"]));
    }

    #[test]
    fn a_flush_covers_every_folder_that_outlasts_a_job() {
        let root = tempfile::tempdir().unwrap();
        let is_covered = |name| {
            let folder = root.path().join(name);
            fs::create_dir_all(&folder).unwrap();
            lasting_folders(root.path()).any(|it| it == folder)
        };
        assert!(
            ["", "_job", "_rejected", "a=1/b=2"]
                .into_iter()
                .all(is_covered)
        );
        assert!(!is_covered("_work"));
    }
}
