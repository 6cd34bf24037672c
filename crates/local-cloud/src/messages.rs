//! What the processes of a fleet say to each other.

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    entry::{BlobId, Change, Entry, Put, Summary},
    options::StoreFaults,
};

/// Why a member is addressed. It travels in a header, which leaves the body free for bytes.
#[derive(Clone, Deserialize, Serialize)]
pub enum Errand {
    /// The body is a [`Call`].
    Call,
    /// The body is a list of [`Call`]s.
    Batch,
    /// The request is for the function service.
    Functions,
    Read(BlobId, Range<u64>, Reader),
    Put(Box<Put>),
    /// A [`Put`] whose bytes the store fetches for itself. The body is their [`Recipe`].
    Copy(Box<Put>),
}

/// The bytes of a new object: these extents, and then the `ending`.
#[derive(Deserialize, Serialize)]
pub struct Recipe {
    pub extents: Vec<Extent>,
    pub ending: Vec<u8>,
}

/// Some bytes of a blob, and the stores that hold it.
#[derive(Clone, Deserialize, Serialize)]
pub struct Extent {
    pub blob: BlobId,
    pub range: Range<u64>,
    pub holders: Vec<usize>,
    pub reader: Reader,
}

/// Who takes the bytes of a blob.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub enum Reader {
    /// A client, at the pace of its link. Such reads are many and long, so each holds little.
    Client,
    /// A store that copies them, as fast as it can.
    Store,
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
    Group(GroupCall),
    Ping,
    /// Whether the member answers clients, and so its own workers.
    Serves,
    Charge(Charge),
    /// An order for all of the member's fronts.
    Tell(Order),
    Upload {
        worker: String,
        moment: UploadMoment,
    },
}

/// What the stores of a group that keeps copies say to each other.
#[derive(Deserialize, Serialize)]
pub enum GroupCall {
    /// Whether the store is its group's leader.
    Leads,
    /// Whether its disk works, and it expects to find another store for the copy of an upload.
    TakesUploads,
    Standing,
    /// A candidate says that it is still collecting votes, so that no other stands meanwhile.
    Announce(Term),
    /// A leader is asked for the stamp of the table that its term began with.
    Inheritance,
    Vote {
        term: Term,
        lease: bool,
    },
    Update(Update),
    /// The store as a [`Holder`].
    Introduce,
    /// A leader asks for the number that the store drew when it started, and whether it has been
    /// vouched for since.
    Examine {
        term: Term,
        /// The stores that have been away, and for how long. The next leader counts on from there.
        away: Vec<(usize, Duration)>,
    },
    /// Only a leader whose term is settled may ask, since the store takes on its lineage.
    Inventory(Term),
    /// Copy a blob from another store, and answer as its [`Holder`].
    Fetch {
        blob: BlobId,
        bytes: u64,
        from: usize,
    },
    Discard(Vec<BlobId>),
    /// Whatever this run of the store found missing from its disk has been made good.
    Vouch {
        run: u64,
    },
}

/// One leader's time in office. A later one is greater.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Term {
    pub number: u64,
    /// The leader's run.
    pub run: u64,
    /// Drawn by a group's first leader, and handed down. It is 0 on a disk that has seen no such
    /// term. With one copy, each shard draws its own.
    #[serde(default)]
    pub lineage: u64,
}

/// Names one state of a table. A later one is greater.
#[derive(Clone, Copy, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Stamp {
    pub term: Term,
    pub version: u64,
}

impl Stamp {
    /// Whether the table is of another fleet than `term`, so that neither is later than the other.
    pub fn is_foreign_to(&self, term: Term) -> bool {
        ![0, term.lineage].contains(&self.term.lineage)
    }
}

/// A store at the time that it took an upload's bytes.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Holder {
    pub store: usize,
    pub run: u64,
    pub stamp: Stamp,
}

/// What a replica holds, and what it has promised.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Standing {
    pub run: u64,
    pub stamp: Stamp,
    pub promised: Term,
    /// The latest term that a candidate is collecting votes for.
    pub announced: Option<Term>,
    /// Whether it has granted a lease that still holds.
    pub is_bound: bool,
    /// Whether a leader has brought it up to date since it started.
    pub is_current: bool,
}

impl Standing {
    /// A leader stands again only after it has given up its lease, so its own does not hold it off.
    pub fn is_free_for(&self, run: u64) -> bool {
        !self.is_bound || self.promised.run == run
    }
}

/// A leader's changes after version `since` of its term, or with `None` all that it holds.
#[derive(Deserialize, Serialize)]
pub struct Update {
    /// The run of the replica that it is meant for.
    pub run: u64,
    pub since: Option<u64>,
    pub stamp: Stamp,
    pub changes: Vec<(String, Option<Entry>)>,
}

/// A blob on a store's disk.
#[derive(Deserialize, Serialize)]
pub struct Held {
    pub blob: BlobId,
    pub bytes: u64,
    pub age: Duration,
}

/// A shard's changes after version `since`, or with `None` all that it holds.
#[derive(Deserialize, Serialize)]
pub struct Report {
    pub shard: usize,
    /// Tells the shard's folder from one of another fleet. It is 0 if the index knew none when the folder
    /// was declared lost.
    pub lineage: u64,
    pub since: Option<u64>,
    pub version: u64,
    pub changes: Vec<(String, Option<Summary>)>,
}

#[derive(Deserialize, Serialize)]
pub enum Verdict {
    Accepted,
    SendEverything,
    Behind {
        acknowledged: u64,
        lineage: u64,
    },
    /// The folders of the shard and of the index are of different fleets, or may be.
    Foreign,
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Query {
    pub prefix: String,
    /// Only names and folders above this are listed.
    pub after: String,
    /// Names that have this after the prefix are rolled up into folders.
    pub delimiter: Option<String>,
    pub limit: usize,
    /// Whether the names' noncurrent versions are wanted too, as they are at the same moment. Such a
    /// query has no limit.
    pub with_history: bool,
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
    /// The name of a driver that runs in a function.
    EnrolDriver(String),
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
