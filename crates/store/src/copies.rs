//! Having the store copy objects by itself, so that it reads every byte and none crosses a link.
//!
//! The copies are parts of a multipart upload that is never completed. They are billed as storage
//! until it is aborted.

use super::policy::Op;
use super::{Crc, Location, Result, Store};

/// An open upload to copy into. Whoever opens one must [`abort`](Self::abort) it.
pub struct Copies {
    store: Store,
    name: String,
    id: String,
}

/// One request to copy at most 5 GiB of an object.
#[derive(Clone, Copy, Debug)]
pub struct PartCopy<'a> {
    /// From 1 to 10,000. A copy replaces any earlier one of the same number.
    pub number: u16,
    /// The object to copy.
    pub source: &'a Location,
    /// The ETag that it must have.
    pub etag: &'a str,
    /// The first and the last byte to copy, unless all are. S3 allows this for objects of over 5 MB.
    pub piece: Option<(u64, u64)>,
}

impl Store {
    /// Opens an upload called `name`, whose parts get a CRC-64/NVME. No object of that name appears.
    pub async fn open_copies(&self, name: &str) -> Result<Copies> {
        let home = self.stripes.home(name, 0);
        let open = || home.stripe.backend.open_upload(&home.name);
        Ok(Copies {
            id: self.policy().run(Op::Put, || home.url(), open).await?,
            store: self.clone(),
            name: name.to_owned(),
        })
    }
}

impl Copies {
    /// Makes one copy, and returns the CRC of its bytes if the store gives one. An error names the
    /// source.
    pub async fn copy(&self, part: PartCopy<'_>) -> Result<Option<Crc>> {
        let home = self.store.stripes.home(&self.name, 0);
        let copy = || home.stripe.backend.copy_part(&home.name, &self.id, part);
        let url = || part.source.to_string();
        Ok(self.store.policy().run(Op::Put, url, copy).await?.crc)
    }

    /// Deletes the upload with all its copies.
    pub async fn abort(self) -> Result<()> {
        let home = self.store.stripes.home(&self.name, 0);
        let abort = || home.stripe.backend.abort_upload(&home.name, &self.id);
        let op = Op::Delete { keys: 1 };
        self.store.policy().run(op, || home.url(), abort).await
    }
}
