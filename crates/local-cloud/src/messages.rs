//! What the processes of a fleet say to each other.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    entry::{BlobId, Change, Put, Summary},
    options::StoreFaults,
};

/// Why a member is addressed. It travels in a header, which leaves the body free for bytes.
#[derive(Clone, Deserialize, Serialize)]
pub enum Errand {
    /// The body is a [`Call`].
    Call,
    /// The request is for the function service.
    Functions,
    Read(BlobId, Range<u64>),
    Put(Box<Put>),
}

#[derive(Deserialize, Serialize)]
pub enum Call {
    Stat {
        name: String,
        version: Option<String>,
    },
    Change(Vec<Change>),
    Report(Report),
    /// An index that has restarted wants a report.
    ReportNow,
    List(Query),
    Charge(Charge),
    /// An order for all of the member's fronts.
    Tell(Order),
    Upload {
        worker: String,
        moment: UploadMoment,
    },
}

/// A shard's changes after version `since`, or with `None` all that it holds.
#[derive(Deserialize, Serialize)]
pub struct Report {
    pub shard: usize,
    pub since: Option<u64>,
    pub version: u64,
    pub changes: Vec<(String, Option<Summary>)>,
}

#[derive(Deserialize, Serialize)]
pub enum Verdict {
    Accepted,
    SendEverything,
    Behind { acknowledged: u64 },
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Query {
    pub prefix: String,
    /// Only names and folders above this are listed.
    pub after: String,
    /// Names that have this after the prefix are rolled up into folders.
    pub delimiter: Option<String>,
    pub limit: usize,
}

#[derive(Default, Deserialize, Serialize)]
pub struct Page {
    pub objects: Vec<(String, Summary)>,
    pub folders: Vec<String>,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Clone, Copy, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub enum Access {
    Read,
    Write,
}

/// Requests that ask one slice of a rate limit for room.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Charge {
    pub partition: u64,
    pub access: Access,
    pub requests: usize,
    pub slice_per_second: f64,
}

/// What a member tells its own front, or that of an annex.
#[derive(Clone, Deserialize, Serialize)]
pub enum Order {
    /// A worker's name and the bytes of its memory.
    Enrol(String, u64),
    Slow(String, f64),
    WatchUploads(String),
    Dismiss(String),
    SetFaults(Box<StoreFaults>),
    /// A bucket was deleted, or its settings changed.
    ForgetBuckets,
}

/// A point in an upload at which a worker can be killed.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum UploadMoment {
    /// About half of the body has arrived.
    Midway,
    /// The write has landed, and the reply is not yet sent.
    Stored,
}
