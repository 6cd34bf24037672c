//! What a kind of storage must offer: single tries, with names relative to one folder.

use std::io;
use std::ops::Range;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncReadExt};

use super::PartCopy;
use super::object::{
    Composite, Condition, Copied, Crc, Head, OpenUpload, Page, Part, Payload, Query, SentPiece,
    Version,
};
use crate::http::Arrivals;

/// The end of a range that runs to the end of its object.
pub const END: u64 = u64::MAX;

/// One folder of one kind of storage. Each call is one request; [`Store`](super::Store) retries,
/// times and counts it.
#[async_trait]
pub trait Backend: Send + Sync {
    /// Starts to read `range`, which may reach past the end, of an object that must have `etag`.
    async fn get(
        &self,
        name: &str,
        range: Range<u64>,
        etag: Option<&str>,
    ) -> Result<Download, Fault>;

    /// Describes an object without reading it.
    async fn head(&self, name: &str) -> Result<Head, Fault>;

    /// One page of the parts that follow part number `after`, of an object that must have `etag`,
    /// and whether more follow. Storage that keeps no CRCs of parts gives none.
    async fn parts(
        &self,
        _name: &str,
        _etag: &str,
        _after: usize,
    ) -> Result<(Vec<Part>, bool), Fault> {
        Ok((Vec::new(), false))
    }

    /// Stores the whole object or nothing, and returns its ETag. [`Condition::Matches`] fails with
    /// [`Fault::Missing`] if there is no object.
    async fn put(
        &self,
        name: &str,
        payload: &Payload,
        condition: &Condition,
    ) -> Result<String, Fault>;

    /// Whether [`put`](Self::put) adds to [`Payload::progress`] as it goes, at least once a second
    /// while all is well.
    fn shows_progress(&self) -> bool {
        false
    }

    /// The page of the listing that `token` leads to. No name in it is after a name in a later
    /// page.
    async fn list(&self, query: &Query, token: Option<&str>) -> Result<Page, Fault>;

    /// Deletes up to 1,000 objects, and returns those that it could not. One that is not there
    /// counts as deleted.
    async fn delete(&self, names: &[String]) -> Result<Vec<String>, Fault>;

    /// Whether the bucket has been seen to keep the versions of objects that are overwritten or
    /// deleted.
    fn keeps_versions(&self) -> bool {
        false
    }

    /// Whether a listing has come from a store that leaves out `a/b` if there is an object `a`.
    fn hides_below_objects(&self) -> bool {
        false
    }

    /// One page of the versions under `prefix` that come `after` a place, and the place where the
    /// page ends unless it is the last.
    async fn versions(
        &self,
        _prefix: &str,
        _after: Option<&Version>,
    ) -> Result<(Vec<Version>, Option<Version>), Fault> {
        Ok((Vec::new(), None))
    }

    /// Deletes up to 1,000 versions for good, and returns those that it could not.
    async fn delete_versions(&self, _versions: &[Version]) -> Result<Vec<Version>, Fault> {
        Ok(Vec::new())
    }

    /// Opens a multipart upload whose parts get a CRC-64/NVME, and returns its id.
    async fn open_upload(&self, _name: &str) -> Result<String, Fault> {
        Err(no_uploads())
    }

    /// Opens one that is to become an object like `payload`, and returns its id.
    async fn open_upload_of(&self, _name: &str, _payload: &Payload) -> Result<String, Fault> {
        Err(no_uploads())
    }

    /// Makes the object that is `payload` from all the `pieces` of the upload `id`, if
    /// `condition` holds. Returns the new ETag, or [`Fault::Missing`] if the upload is of no more use.
    async fn complete_upload(
        &self,
        _name: &str,
        _id: &str,
        _pieces: &[SentPiece],
        _payload: &Payload,
        _condition: &Condition,
    ) -> Result<String, Fault> {
        Err(no_uploads())
    }

    /// Copies an object into a piece of the upload `id`.
    async fn copy_part(
        &self,
        _name: &str,
        _id: &str,
        _part: PartCopy<'_>,
    ) -> Result<Copied, Fault> {
        Err(no_uploads())
    }

    /// Deletes the upload `id` with its parts. One that is not there counts as deleted.
    async fn abort_upload(&self, _name: &str, _id: &str) -> Result<(), Fault> {
        Err(no_uploads())
    }

    /// A page of the open uploads that come `after` one, and whether there are more. With a `name` it
    /// may leave out those of any other.
    async fn uploads(
        &self,
        _name: &str,
        _after: Option<&OpenUpload>,
    ) -> Result<(Vec<OpenUpload>, bool), Fault> {
        Ok((Vec::new(), false))
    }

    /// Has the store refuse each later request for this bucket, unless `account` owns it.
    fn expect_owner(&self, _account: &str) {}

    /// Whether its answers come without TLS, so that nothing notices if they change on the way.
    fn is_plain_http(&self) -> bool {
        false
    }

    /// See [`Store::clock_s`](super::Store::clock_s).
    fn clock_s(&self) -> Option<u64> {
        None
    }

    /// See [`Store::is_protected`](super::Store::is_protected).
    fn is_protected(&self) -> bool {
        true
    }

    /// Makes sure that the folder and the objects in it outlast a power cut, whoever wrote them and
    /// however far they got.
    async fn flush(&self) -> Result<(), Fault> {
        Ok(())
    }

    /// Removes whatever the backend keeps beside the objects that start with `prefix`, now that
    /// they are final or gone.
    async fn tidy(&self, _prefix: &str) -> Result<(), Fault> {
        Ok(())
    }
}

fn no_uploads() -> Fault {
    Fault::Refused("this kind of storage has no multipart uploads".to_owned())
}

/// Why one try failed.
#[derive(Debug)]
pub enum Fault {
    /// There is no such object (404).
    Missing,
    /// There is no such bucket (404).
    NoBucket,
    /// The object is not as the request's condition demands (412).
    Condition,
    /// The range starts after the object's end (416).
    Range,
    /// The store asks for fewer requests (503).
    Throttled,
    /// The store failed, or was not reached. It is likely to pass, and worth all of the caller's
    /// patience.
    Transient(String),
    /// Like `Transient`, but the request was sent, so it may have been served and billed.
    Unanswered(String),
    /// Worth a few more tries, but likely to need a person.
    Doubtful(String),
    /// It lacks a permission (403). One that has just been given takes up to a minute to spread.
    Denied(String),
    /// No further try can succeed.
    Refused(String),
    /// The try was not made, because the client may spend no more.
    Unaffordable,
}

impl Fault {
    /// The same, if a denial is not expected to pass.
    #[must_use]
    pub fn lasting(self) -> Self {
        match self {
            Self::Denied(cause) => Self::Refused(cause),
            other => other,
        }
    }
}

/// A read that the store has begun to serve.
pub struct Download {
    /// Where the range really ends.
    pub end: u64,
    /// The store gives it only with a whole object, if at all.
    pub crc: Option<Crc>,
    /// As in [`Head`], and given only with a whole object.
    pub composite: Option<Composite>,
    /// As in [`Head`], and given only with a whole object.
    pub other_checksum: bool,
    /// Whether it comes over TLS, which notices a byte that changes on the way.
    pub over_tls: bool,
    /// The bytes.
    pub body: Box<dyn Body>,
    /// Shows bytes that are on their way through the layers below `body`, if it has any.
    pub arrivals: Arrivals,
}

impl Download {
    /// A download that comes with no checksum.
    pub fn new(end: u64, body: impl Body + 'static) -> Self {
        Self {
            end,
            crc: None,
            composite: None,
            other_checksum: false,
            over_tls: false,
            body: Box::new(body),
            arrivals: Arrivals::default(),
        }
    }
}

/// The bytes of a download. Both calls return as soon as some have come, and return 0 at the end. A
/// call that is dropped before it returns takes no bytes.
#[async_trait]
pub trait Body: Send {
    /// Moves the next bytes into `buffer`.
    async fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize>;

    /// Discards at most `bytes` of the next bytes.
    async fn skip(&mut self, bytes: u64) -> io::Result<u64> {
        let mut discarded = vec![0; bytes.min(64 << 10) as usize];
        Ok(self.read(&mut discarded).await? as u64)
    }
}

/// Any asynchronous reader as a [`Body`].
pub struct ReadBody<R>(pub R);

#[async_trait]
impl<R: AsyncRead + Send + Unpin> Body for ReadBody<R> {
    async fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).await
    }
}
