//! The version that a shard's journal is known to have reached, in a file of its own.
//!
//! A journal that has lost its end looks like a sound one of an earlier moment, and a shard that started on it
//! would delete the blobs of all later objects. The watermark is raised only once the journal is on the disk, so it
//! needs no sync: a power cut can leave it behind the journal, but never ahead.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::ensure;

use super::journal;

const FILE_NAME: &str = "watermark";

pub struct Watermark(File);

impl Watermark {
    /// Fails unless the journal in `dir`, which is at `version`, has every change that it ever had.
    pub fn check(dir: &Path, version: u64) -> anyhow::Result<Self> {
        let path = dir.join(FILE_NAME);
        let mut options = File::options();
        let mut file = options.read(true).write(true).create(true).open(&path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        ensure!(
            version >= bytes.try_into().map_or(0, u64::from_le_bytes),
            "{} is damaged: it has lost changes that were acknowledged. Restore the folder from a backup, \
             or delete {} to give up those changes and their objects",
            dir.join(journal::FILE_NAME).display(),
            path.display()
        );
        Ok(Self(file))
    }

    pub fn raise(&self, version: u64) -> io::Result<()> {
        self.0.write_all_at(&version.to_le_bytes(), 0)
    }
}
