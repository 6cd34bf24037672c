//! The store: a folder of objects, in S3 or on this machine, behind requests that are retried and
//! counted.
//!
//! A [`Backend`] makes single tries. A [`Store`] puts them through the request policy, and is what
//! the driver and the workers use. Beneath it, [`aws`] finds credentials and [`http`] keeps
//! connections, for Lambda's client too.

pub mod aws;
mod backend;
mod chunk;
mod claim;
mod copier;
mod copies;
mod deletion;
mod files;
mod folder;
mod homes;
pub mod http;
mod listing;
mod location;
mod object;
mod policy;
mod reader;
mod rereads;
mod s3;
#[cfg(any(test, feature = "scripted"))]
#[allow(missing_docs)]
pub mod scripted;
mod stores;
mod stripes;
mod uploads;

pub use backend::{Backend, Body, Download, END, Fault, ReadBody};
pub use chunk::Chunk;
pub use claim::Claim;
pub use copier::{Copier, CopyOrder};
pub use copies::{Copies, PartCopy};
pub use files::{TEMPORARY, is_companion};
pub use folder::Store;
pub use location::Location;
pub use object::{
    Composite, Condition, Copied, Crc, Extent, Head, Object, OpenUpload, Page, Part, Payload,
    Progress, Query, SentPiece, Slot, Version, Written,
};
pub use policy::{Notify, Traffic};
pub use reader::Reader;
pub use rereads::Rereads;
pub use skysort_core::tuning::READS_AT_ONCE;
pub use stores::Stores;
pub use uploads::{Pending, SLOW_NAME};

/// How many times bytes that fail their checksum are read, before the damage is taken to be in the
/// store. A path that damages three reads in ten gets that far for one read in 170,000.
pub const READS_OF_DAMAGE: u32 = 10;
/// The most keys in a page of a listing, and in a bulk delete.
const PAGE_KEYS: usize = 1000;

/// Why a request failed for good. Each names its object.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// There is no such object.
    #[error("{0} does not exist")]
    Missing(String),
    /// It no longer has the ETag that it was asked for by.
    #[error("{0} has changed since it was listed")]
    Changed(String),
    /// Its bytes are wrong each time that they are read.
    #[error("{0} is damaged: {1}")]
    Damaged(String, String),
    /// The store will not do it until a person acts.
    #[error("{0}: {1}")]
    Refused(String, String),
    /// The store did not serve it within the patience.
    #[error("{0}")]
    Unavailable(String),
    /// It was given up early, since the rest of the store answers.
    #[error("{0} has been given up: {1}")]
    Dead(String, String),
}

impl StoreError {
    fn too_short(url: String) -> Self {
        Self::Damaged(url, "it is too short".to_owned())
    }
}

type Result<T, E = StoreError> = std::result::Result<T, E>;

/// The cause of a [`StoreError::Refused`] whose bucket is gone.
pub const NO_BUCKET: &str = "the bucket does not exist";

/// What the cause of a request's failure starts with, if it lacks a permission.
pub const DENIED: &str = "access is denied";

/// Nothing in place of the error that an object is missing.
pub fn optional<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StoreError::Missing(_)) => Ok(None),
        other => other.map(Some),
    }
}

/// An error and all its causes, on one line.
pub fn describe(error: &(dyn std::error::Error + 'static)) -> String {
    let mut causes: Vec<_> = std::iter::successors(Some(error), |error| error.source())
        .map(|e| e.to_string())
        .collect();
    causes.dedup();
    causes.join(": ")
}
