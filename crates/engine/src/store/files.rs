//! A folder on this machine.
//!
//! A write is: temporary file, fsync, rename without replacing, fsync of the folder. The temporary file and the label
//! of `NAME` are hidden beside it, as `.NAME.*`.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, IoSlice, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rustix::fs::{Access, CWD, RenameFlags, access, renameat_with};
use rustix::io::Errno;
use skysort_core::input::is_hidden;
use tempfile::NamedTempFile;

use super::backend::{Backend, Body, Download, Fault};
use super::object::{Condition, Head, Object, Page, Payload, Query};

const REMOVALS_AT_ONCE: usize = 8;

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

    async fn flush(&self) -> Result<(), Fault> {
        let root = self.root.clone();
        // A folder that this user may pass through but not read was not made by this job.
        blocking(move || {
            root.ancestors()
                .filter_map(|folder| File::open(folder).ok())
                .try_for_each(|folder| sync_folder(&folder))
        })
        .await
    }

    async fn tidy(&self, prefix: &str) -> Result<(), Fault> {
        let path = self.root.join(prefix);
        if prefix.ends_with('/') {
            unless_gone(fs::remove_dir_all(&path))?;
            // The folder above goes too, unless another job is using it.
            let _ = fs::remove_dir(path.parent().expect("a prefix is in a folder"));
            return Ok(());
        }
        let hidden = list(
            &self.root,
            &Query {
                prefix: format!(".{prefix}"),
                ..Query::default()
            },
        )?;
        self.delete(
            &hidden
                .objects
                .into_iter()
                .map(|file| file.path)
                .collect::<Vec<_>>(),
        )
        .await
        .map(drop)
    }
}

/// Reads in place, without a thread to hand each read to: the kernel reads ahead, and the caller has nothing else to do.
struct FileBody {
    file: File,
    range: Range<u64>,
    /// Checked again after the last read, since a file, unlike an object, can change while it is open.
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

/// Stores an object and its label, and returns its ETag.
fn put(path: &Path, payload: &Payload, condition: &Condition) -> io::Result<String> {
    let folder = path.parent().expect("an object is in a folder");
    match condition {
        Condition::Matches(etag) if *etag != etag_of(&fs::metadata(path)?) => {
            return Err(ErrorKind::AlreadyExists.into());
        }
        Condition::Matches(_) => {}
        Condition::Absent | Condition::Any => create_folder(folder)?,
    }
    if let Some(label) = &payload.label {
        write_temporary(path, &[label.clone().into()], payload.durable)?
            .persist(beside(path, "label"))?;
    }
    let file = write_temporary(path, &payload.chunks, payload.durable)?;
    let stored = match condition {
        Condition::Absent => file.persist_noclobber(path).map_err(io::Error::from),
        Condition::Matches(_) => replace(file, path),
        Condition::Any => file.persist(path).map_err(io::Error::from),
    };
    // The caller relies on the object even if it was there already, and its writer may not have got this far.
    if payload.durable {
        File::open(folder)?.sync_all()?;
    }
    Ok(etag_of(&stored?.metadata()?))
}

/// Puts `file` in the place of `path`, unless that has been deleted. Two writers that replace one version can both
/// succeed, which does no harm: a lease has one writer, and every repair of an object gives it the same bytes.
fn replace(file: NamedTempFile, path: &Path) -> io::Result<File> {
    match renameat_with(CWD, file.path(), CWD, path, RenameFlags::EXCHANGE) {
        // The temporary name now leads to the old version, and is removed.
        Ok(()) => Ok(file.into_file()),
        // Network file systems cannot exchange names.
        Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {
            fs::metadata(path)?;
            Ok(file.persist(path)?)
        }
        Err(error) => Err(error.into()),
    }
}

/// Writes a temporary file that is named after `object`.
fn write_temporary(object: &Path, chunks: &[Bytes], durable: bool) -> io::Result<NamedTempFile> {
    let stem = beside(object, "");
    let mut builder = tempfile::Builder::new();
    builder
        .prefix(stem.file_name().expect("it was just named"))
        .permissions(Permissions::from_mode(0o666));
    let mut file = builder.tempfile_in(stem.parent().expect("an object is in a folder"))?;
    let mut slices: Vec<_> = chunks.iter().map(|chunk| IoSlice::new(chunk)).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        let written = file.as_file_mut().write_vectored(rest)?;
        IoSlice::advance_slices(&mut rest, written);
    }
    if durable {
        file.as_file().sync_all()?;
    }
    Ok(file)
}

/// A file system that cannot be written, such as one that OUTPUT's is mounted on, has nothing to sync.
fn sync_folder(folder: &File) -> io::Result<()> {
    let is_moot = |error: &io::Error| {
        matches!(
            error.kind(),
            ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem
        )
    };
    folder
        .sync_all()
        .or_else(|error| if is_moot(&error) { Ok(()) } else { Err(error) })
}

/// Creates a folder and those above it, durably.
fn create_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else {
        return Ok(());
    };
    create_folder(parent)?;
    fs::create_dir_all(folder).map_err(io::Error::other)?;
    File::open(parent)?.sync_all()
}

fn list(root: &Path, query: &Query) -> io::Result<Page> {
    let start = root.join(
        query
            .prefix
            .rsplit_once('/')
            .map_or("", |(folder, _)| folder),
    );
    let name_of = |path: &Path| path.strip_prefix(root).unwrap_or(path).to_owned();
    let matches = |path: &Path| {
        name_of(path)
            .as_os_str()
            .as_encoded_bytes()
            .starts_with(query.prefix.as_bytes())
    };
    // An editor's lock link, or a socket under `.git`, is no reason to refuse a folder.
    let is_no_input =
        |path: &Path| query.prefix.is_empty() && is_hidden(&name_of(path).to_string_lossy());
    let walk = walkdir::WalkDir::new(&start)
        .min_depth(1)
        .max_depth(if query.delimited { 1 } else { usize::MAX })
        .follow_links(true);
    let mut page = Page::default();
    for entry in walk.into_iter().filter_entry(|entry| matches(entry.path())) {
        let (metadata, entry) = match entry.and_then(|entry| Ok((entry.metadata()?, entry))) {
            Ok(found) => found,
            // It has gone since its folder was read, or was never there. A link that leads nowhere is still an error.
            Err(error) if was_absent(&error) || error.path().is_some_and(is_no_input) => continue,
            Err(error) => {
                let cause = error
                    .io_error()
                    .map_or("its links form a loop".to_owned(), ToString::to_string);
                let path = error
                    .path()
                    .filter(|path| *path != start)
                    .map(|path| format!("{}: ", path.display()));
                return Err(io::Error::other(path.unwrap_or_default() + &cause));
            }
        };
        if !metadata.is_file() && is_no_input(entry.path()) {
            continue;
        }
        let name = name_of(entry.path()).into_os_string().into_string();
        let name =
            name.map_err(|name| io::Error::other(format!("the name {name:?} is not UTF-8")))?;
        let is_wanted = |name: &String| query.after.as_ref().is_none_or(|after| name > after);
        if metadata.is_dir() {
            page.folders
                .extend(Some(name + "/").filter(|name| query.delimited && is_wanted(name)));
        } else if is_wanted(&name) {
            page.objects.push(Object {
                unreadable: is_unreadable(entry.path()),
                ..describe(name, &metadata)?
            });
        }
    }
    Ok(page)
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

/// It goes by the error and not by a second look, since another driver may have made the path meanwhile.
fn was_absent(error: &walkdir::Error) -> bool {
    error
        .io_error()
        .is_some_and(|error| error.kind() == ErrorKind::NotFound)
        && error.path().is_some_and(|path| !path.is_symlink())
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
