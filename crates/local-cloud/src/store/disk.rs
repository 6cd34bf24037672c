//! Disk work, off the threads that serve sockets.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
};

pub async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

/// Gives a file in `dir` new contents, atomically and durably, and returns it open.
pub fn replace_file(dir: &Path, name: &str, contents: &[u8]) -> io::Result<File> {
    let mut draft = tempfile::NamedTempFile::new_in(dir)?;
    draft.write_all(contents)?;
    draft.as_file().sync_data()?;
    let file = draft.persist(dir.join(name))?;
    File::open(dir)?.sync_all()?;
    Ok(file)
}
