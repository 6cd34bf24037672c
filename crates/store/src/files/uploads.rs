//! Uploads to a local folder. Each is a temporary file, which anyone can delete to abort it.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::path::Path;

use tempfile::{NamedTempFile, TempPath};

use super::write::{check, create_folder, fill, settle, temporary};
use super::{TEMPORARY, lasting_folders, unless_gone};
use crate::{Condition, OpenUpload, Payload, Slot};

/// Gives the id of a new upload of `path`, which is its file's name.
pub(super) fn open(path: &Path) -> io::Result<String> {
    create_folder(path.parent().expect("an object is in a folder"))?;
    let (_, file) = temporary(path)?.keep()?;
    Ok(file.file_name().unwrap_or_default().display().to_string())
}

pub(super) fn send(path: &Path, slot: &Slot, payload: &Payload) -> io::Result<()> {
    let mut file = File::options()
        .write(true)
        .open(path.with_file_name(&slot.upload))?;
    file.seek(SeekFrom::Start(slot.offset))?;
    fill(&mut file, &payload.chunks, payload.durable)
}

pub(super) fn complete(
    path: &Path,
    id: &str,
    payload: &Payload,
    condition: &Condition,
) -> io::Result<String> {
    check(path, condition)?;
    let upload = path.with_file_name(id);
    let file = NamedTempFile::from_parts(File::open(&upload)?, TempPath::try_from_path(upload)?);
    settle(file, path, payload, condition)
}

pub(super) fn abort(path: &Path, id: &str) -> io::Result<()> {
    unless_gone(fs::remove_file(path.with_file_name(id)))
}

/// All that are open under `root`, but for those of intermediates.
pub(super) fn list(root: &Path) -> Vec<OpenUpload> {
    let folders = lasting_folders(root).filter(|it| it.starts_with(root));
    let entries = folders.flat_map(fs::read_dir).flatten().flatten();
    let upload = |entry: fs::DirEntry| {
        let id = entry.file_name().into_string().ok()?;
        let stem = id.strip_prefix('.')?.strip_suffix(TEMPORARY)?;
        let path = entry.path().with_file_name(stem.rsplit_once('.')?.0);
        let name = path.strip_prefix(root).ok()?.to_str()?.to_owned();
        Some(OpenUpload { name, id })
    };
    entries.filter_map(upload).collect()
}
