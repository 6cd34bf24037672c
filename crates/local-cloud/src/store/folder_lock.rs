//! The lock that keeps two stores out of one folder.

use std::{fs::File, path::Path};

use anyhow::Context;

/// A child process has a copy of every descriptor from its fork until its exec, and the lock lasts while any copy
/// is open. So the lock is always released by a call, and never left to the closing of its file.
pub struct FolderLock(File);

impl FolderLock {
    pub fn take(dir: &Path) -> anyhow::Result<Self> {
        let file = File::open(dir)?;
        file.try_lock().context("another local-cloud is using it")?;
        Ok(Self(file))
    }

    pub fn release(&self) {
        _ = self.0.unlock();
    }
}

impl Drop for FolderLock {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_lock_is_free_although_a_copy_of_its_descriptor_is_open() {
        let dir = tempfile::tempdir().unwrap();
        let lock = FolderLock::take(dir.path()).unwrap();
        let _as_in_a_child = lock.0.try_clone().unwrap();
        assert!(FolderLock::take(dir.path()).is_err());
        drop(lock);
        FolderLock::take(dir.path()).unwrap();
    }
}
