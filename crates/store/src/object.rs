//! What requests carry, and what their answers say of objects.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use skysort_core::input::{CrcKind, InputFile, Obstacle, StorageClass};
use tokio_util::sync::CancellationToken;

use crate::Chunk;

/// An object in a listing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Object {
    /// Its name, relative to the folder.
    pub path: String,
    /// Its size.
    pub bytes: u64,
    /// Changes whenever its bytes do.
    pub etag: String,
    /// What reading it costs.
    pub class: StorageClass,
    /// The kind of CRC that the store keeps of it or of its parts, if the listing says.
    pub crc: Option<CrcKind>,
    /// The time since it was written, by the store's own clock. S3 gives whole seconds.
    pub age: Option<Duration>,
    /// When it was written, by the [store's clock](super::Store::clock_s), unless its ETag tells each write apart.
    pub written_s: Option<u64>,
    /// Why it cannot be read, if it is such an entry of a local folder. To mend that changes its
    /// ETag, so no job may pin it.
    pub unreadable: Option<Obstacle>,
}

impl From<Object> for InputFile {
    fn from(object: Object) -> Self {
        Self {
            class: object.class,
            crc: object.crc,
            ..Self::new(object.path, object.bytes, object.etag)
        }
    }
}

/// One version of an object in a versioned bucket, or a marker that hides it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Version {
    /// The object's name, relative to the folder.
    pub name: String,
    /// As a place in a listing, none stands for the last of the name's versions.
    pub id: Option<String>,
    /// Its size, if it comes from a listing.
    pub bytes: u64,
    /// Whether it is a marker, if it comes from a listing.
    pub is_marker: bool,
    /// When it was stored, by the store's clock, if a listing says. S3 gives whole seconds.
    pub stored_at: Option<SystemTime>,
}

/// What is known of an object without reading it.
#[derive(Clone, Debug, Default)]
pub struct Head {
    /// Its size.
    pub bytes: u64,
    /// Changes whenever its bytes do.
    pub etag: String,
    /// What reading it costs.
    pub class: StorageClass,
    /// The store's CRC of all its bytes.
    pub crc: Option<Crc>,
    /// Whether that may be a CRC of its parts' CRCs after all, because the store has not said.
    pub may_be_composite: bool,
    /// Or else the store's CRC of its parts' CRCs, which [`Store::parts`](super::Store::parts)
    /// gives.
    pub composite: Option<Composite>,
    /// Or else whether it has a checksum that is no CRC, such as a SHA-256.
    pub other_checksum: bool,
    /// Whether the store copies it to another bucket.
    pub is_replicated: bool,
    /// Whether Object Lock keeps it from being deleted. S3 tells only those who have the permission
    /// `s3:GetObjectRetention`.
    pub is_locked: bool,
    /// The label that it was stored with.
    pub label: Option<String>,
}

/// A CRC that the store computed when it received the bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crc {
    /// The algorithm.
    pub kind: CrcKind,
    /// The checksum.
    pub value: u64,
}

/// A CRC of the CRCs of an object's parts, each big-endian.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Composite {
    /// The checksum.
    pub crc: Crc,
    /// How many parts there are, if the store says.
    pub parts: Option<u32>,
}

/// One part of an object that was uploaded in parts.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    /// Its size.
    pub bytes: u64,
    /// Of its bytes alone.
    pub crc: Crc,
}

/// An upload that has been neither completed nor aborted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OpenUpload {
    /// The name of its object, relative to the folder.
    pub name: String,
    /// What tells it from the others of that name.
    pub id: String,
}

/// An object to store. Its bytes are held until the store has them, since any try may have to be
/// repeated.
#[derive(Clone, Debug)]
pub struct Payload {
    /// Its first bytes, if those lie in the store already. Only an [upload](super::Store::create_revocably) takes any.
    pub extents: Vec<Extent>,
    /// Whether the write is refused if the store cannot copy those, since the writer has no memory to relay them.
    pub is_only_copied: bool,
    /// The rest of its bytes, in order.
    pub chunks: Vec<Chunk>,
    /// Of all the bytes, for the store to check.
    pub crc32: u32,
    /// Their CRC-64/NVME, if a [copy](super::Copier) is to check them. It is never sent, so only a
    /// store that has read the bytes can give it.
    pub crc64: Option<u64>,
    /// A short text to keep with the object.
    pub label: Option<String>,
    /// Whether it must outlast a power cut. Only a local folder can save time when it need not.
    pub durable: bool,
    /// Once this is cancelled, an upload that has not sent its last byte fails, and is sure never
    /// to take effect.
    pub abandon: CancellationToken,
    /// Whether its writer has another name for it. An upload whose completion takes most of the patience then fails
    /// with [`SLOW_NAME`](super::SLOW_NAME), and may still take effect until it has been aborted.
    pub has_other_name: bool,
    /// For the backend to add to as it sends the bytes. Each try is given a new one.
    pub progress: Progress,
}

/// Some bytes of an intermediate, which are to become part of another object.
#[derive(Clone, Debug)]
pub struct Extent {
    /// The intermediate's name.
    pub name: String,
    /// Its ETag.
    pub etag: String,
    /// Which of its bytes.
    pub range: Range<u64>,
    /// The CRC-32 that they must have.
    pub crc32: u32,
}

impl Extent {
    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// The place of one piece in an open upload.
#[derive(Clone, Debug)]
pub struct Slot {
    /// The upload's id.
    pub upload: String,
    /// The piece's number, from 1.
    pub number: u16,
    /// How many bytes come before the piece.
    pub offset: u64,
}

/// A piece that an open upload has taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SentPiece {
    /// What the completion must name it by.
    pub etag: String,
    /// The CRC-32 of its bytes.
    pub crc32: u32,
    /// How many those are.
    pub bytes: u64,
}

/// What the store says of a piece that it has copied.
#[derive(Clone, Debug, Default)]
pub struct Copied {
    /// The piece's ETag.
    pub etag: Option<String>,
    /// The CRC of its bytes, of the kind that its upload was opened with.
    pub crc: Option<Crc>,
}

/// A count of the bytes that an upload has sent. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<AtomicU64>);

impl Progress {
    /// So many more bytes have been sent.
    pub fn add(&self, bytes: u64) {
        self.0.fetch_add(bytes, Relaxed);
    }

    /// The bytes sent so far.
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Payload {
    /// A durable object with no label.
    pub fn new(chunks: Vec<Bytes>, crc32: u32) -> Self {
        Self::of(chunks.into_iter().map(Chunk::from).collect(), crc32)
    }

    /// The same, of `chunks` that may be deferred.
    pub fn of(chunks: Vec<Chunk>, crc32: u32) -> Self {
        Self {
            extents: Vec::new(),
            is_only_copied: false,
            chunks,
            crc32,
            crc64: None,
            label: None,
            durable: true,
            abandon: CancellationToken::new(),
            has_other_name: false,
            progress: Progress::default(),
        }
    }

    /// Its size.
    pub fn bytes(&self) -> u64 {
        let chunks = self.chunks.iter().map(|chunk| chunk.size() as u64);
        self.extents.iter().map(Extent::bytes).chain(chunks).sum()
    }

    /// The memory that its chunks take.
    pub fn held_bytes(&self) -> u64 {
        self.chunks
            .iter()
            .map(|chunk| chunk.held_bytes() as u64)
            .sum()
    }

    /// The bytes of its chunks, in one piece.
    pub fn to_vec(&self) -> Vec<u8> {
        Vec::from_iter(self.chunks.iter().map(Chunk::contents)).concat()
    }
}

impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Self {
        let crc32 = crc32fast::hash(&bytes);
        Self::new(vec![bytes.into()], crc32)
    }
}

/// What must be true of an object for a write to take effect.
#[derive(Clone, Debug)]
pub enum Condition {
    /// There is none.
    Absent,
    /// It exists, and has this ETag.
    Matches(String),
    /// This upload of it is open. The bytes become one of its pieces, and not yet the object.
    InUpload(Slot),
    /// Nothing.
    Any,
}

/// How a write ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Written {
    /// It took effect.
    Stored {
        /// The new object's ETag.
        etag: String,
    },
    /// An object is there, and is not as the condition demands. That can be because an earlier try
    /// took effect and its reply was lost, so a caller that must know who won reads the object
    /// back.
    Conflict,
    /// The condition demands an object, and there is none.
    Missing,
}

/// Which names to list.
#[derive(Clone, Debug, Default)]
pub struct Query {
    /// Only names that start with this.
    pub prefix: String,
    /// Only names after this one.
    pub after: Option<String>,
    /// How many names are enough for a page. A local folder gives all its names in one.
    pub limit: Option<u32>,
    /// Names with a slash after the prefix are not listed, but their folders are.
    pub delimited: bool,
}

/// Part of a listing. It may be short, even empty, and not be the last.
#[derive(Clone, Debug, Default)]
pub struct Page {
    /// The objects.
    pub objects: Vec<Object>,
    /// The folders of a delimited listing, each ending with a slash.
    pub folders: Vec<String>,
    /// The token of the next page, unless this is the last.
    pub next: Option<String>,
}
