//! Writing a file so that it appears whole or not at all.
//!
//! A write is: temporary file, fsync, rename, fsync of the folder.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, IoSlice, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::SystemTime;

use bytes::Bytes;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use tempfile::NamedTempFile;

use super::{TEMPORARY, beside, etag_of, uploads};
use crate::{Chunk, Condition, Payload};

/// Stores an object and its label, and returns its ETag.
pub(super) fn put(path: &Path, payload: &Payload, condition: &Condition) -> io::Result<String> {
    let folder = path.parent().expect("an object is in a folder");
    check(path, condition)?;
    match condition {
        Condition::Matches(_) => {}
        Condition::InUpload(slot) => {
            return uploads::send(path, slot, payload).map(|()| slot.upload.clone());
        }
        Condition::Absent | Condition::Any => create_folder(folder)?,
    }
    let file = write_temporary(path, &payload.chunks, payload.durable)?;
    settle(file, path, payload, condition)
}

/// Fails if `condition` demands another version of the file than is at `path`.
pub(super) fn check(path: &Path, condition: &Condition) -> io::Result<()> {
    match condition {
        Condition::Matches(etag) if *etag != etag_of(&fs::metadata(path)?) => {
            Err(ErrorKind::AlreadyExists.into())
        }
        _ => Ok(()),
    }
}

/// Gives the `file` that holds `payload` its label and its name, and returns its ETag.
pub(super) fn settle(
    file: NamedTempFile,
    path: &Path,
    payload: &Payload,
    condition: &Condition,
) -> io::Result<String> {
    let folder = path.parent().expect("an object is in a folder");
    if let Some(label) = &payload.label {
        write_temporary(path, &[Bytes::from(label.clone()).into()], payload.durable)?
            .persist(beside(path, "label"))?;
    }
    let written_at = file.as_file().metadata()?.modified()?;
    let stored = match condition {
        // The clean-up of a writer that came first may have taken the temporary file.
        Condition::Absent => file
            .persist_noclobber(path)
            .map_err(|it| match path.exists() {
                true => ErrorKind::AlreadyExists.into(),
                false => it.error,
            }),
        Condition::Matches(_) | Condition::InUpload(_) => replace(file, path),
        Condition::Any => file.persist(path).map_err(io::Error::from),
    };
    let is_vouched_for = payload.label.is_some() || payload.crc64.is_some();
    let etag = stored.and_then(|file| match is_vouched_for {
        true => etag_as_written(&file, written_at),
        false => Ok(etag_of(&file.metadata()?)),
    });
    // The caller relies on the object even if it was there already, and its writer may not have got
    // this far.
    if payload.durable {
        File::open(folder)?.sync_all()?;
    }
    etag
}

/// A file has its ETag only once it has its name, and then others can change it. If they have, the
/// ETag is empty, which vouches for nothing.
fn etag_as_written(file: &File, written_at: SystemTime) -> io::Result<String> {
    let metadata = file.metadata()?;
    Ok(match metadata.modified()? == written_at {
        true => etag_of(&metadata),
        false => String::new(),
    })
}

/// Puts `file` in the place of `path`, unless that has been deleted. Two writers that replace one
/// version can both succeed, which does no harm: a lease has one writer, and every repair of an
/// object gives it the same bytes.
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
fn write_temporary(object: &Path, chunks: &[Chunk], durable: bool) -> io::Result<NamedTempFile> {
    let mut file = temporary(object)?;
    fill(file.as_file_mut(), chunks, durable).map(|()| file)
}

/// Creates one that is empty.
pub(super) fn temporary(object: &Path) -> io::Result<NamedTempFile> {
    let stem = beside(object, "");
    let mut builder = tempfile::Builder::new();
    builder
        .prefix(stem.file_name().expect("it was just named"))
        .suffix(TEMPORARY)
        .permissions(Permissions::from_mode(0o666));
    builder.tempfile_in(stem.parent().expect("an object is in a folder"))
}

pub(super) fn fill(file: &mut File, chunks: &[Chunk], durable: bool) -> io::Result<()> {
    // Deferred chunks take memory once they are made.
    for few in chunks.chunks(32) {
        let contents = Vec::from_iter(few.iter().map(Chunk::contents));
        let mut slices: Vec<_> = contents.iter().map(|chunk| IoSlice::new(chunk)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let written = file.write_vectored(rest)?;
            IoSlice::advance_slices(&mut rest, written);
        }
    }
    if durable {
        file.sync_all()?;
    }
    Ok(())
}

/// A file system that cannot be written, such as one that OUTPUT's is mounted on, has nothing to
/// sync.
pub(super) fn sync_folder(folder: &File) -> io::Result<()> {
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
pub(super) fn create_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else {
        return Ok(());
    };
    create_folder(parent)?;
    fs::create_dir_all(folder).map_err(io::Error::other)?;
    File::open(parent)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_does_not_vouch_for_a_file_that_has_changed_since() {
        let mut file = tempfile::tempfile().unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_ne!(etag_as_written(&file, SystemTime::UNIX_EPOCH).unwrap(), "");
        file.write_all(b"other").unwrap();
        assert_eq!(etag_as_written(&file, SystemTime::UNIX_EPOCH).unwrap(), "");
    }
}
