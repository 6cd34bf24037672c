//! What a kind of storage must offer: single tries, with names relative to one folder.

use std::ops::Range;
use std::pin::Pin;

use async_trait::async_trait;
use bytes::Bytes;
use skysort_core::input::InputFile;
use tokio::io::AsyncRead;
use tokio_util::sync::CancellationToken;

use super::crc::Crc;

/// The end of a range that runs to the end of its object.
pub(crate) const END: u64 = u64::MAX;

#[async_trait]
pub(super) trait Backend: Send + Sync {
    /// Starts to read `range`, which may reach past the end, of an object that must have `etag`.
    async fn get(
        &self,
        name: &str,
        range: Range<u64>,
        etag: Option<&str>,
    ) -> Result<Download, Fault>;

    async fn head(&self, name: &str) -> Result<Head, Fault>;

    /// Stores the whole object durably, or nothing.
    async fn put(&self, name: &str, payload: &Payload, condition: &Condition) -> Result<(), Fault>;

    /// The page of the listing that `token` leads to. No name in it is after a name in a later page.
    async fn list(&self, query: &Query, token: Option<&str>) -> Result<Page, Fault>;

    /// Deletes up to 1,000 objects, and returns those that it could not. One that is not there counts as deleted.
    async fn delete(&self, names: &[String]) -> Result<Vec<String>, Fault>;

    /// Makes sure that the folder and the objects in it outlast a power cut, whoever wrote them and however far they got.
    async fn flush(&self) -> Result<(), Fault> {
        Ok(())
    }

    /// Removes whatever the backend keeps beside the objects that start with `prefix`, now that they are final or gone.
    async fn tidy(&self, _prefix: &str) -> Result<(), Fault> {
        Ok(())
    }
}

/// Why one try failed.
#[derive(Debug)]
pub(super) enum Fault {
    Missing,
    /// The object is not as the request's condition demands.
    Condition,
    /// The range starts after the object's end.
    Range,
    Throttled,
    /// Likely to pass, and worth all of the caller's patience.
    Transient(String),
    /// Worth a few more tries, but likely to need a person.
    Doubtful(String),
    Refused(String),
}

pub(super) struct Download {
    /// Where the range really ends.
    pub end: u64,
    /// The store gives it only with a whole object, if at all.
    pub crc: Option<Crc>,
    pub body: Pin<Box<dyn AsyncRead + Send>>,
}

/// What is known of an object without reading it.
#[derive(Debug)]
pub(crate) struct Head {
    pub bytes: u64,
    pub etag: String,
    pub crc: Option<Crc>,
    pub label: Option<String>,
}

/// An object to store. Its bytes are held until the store has them, since any try may have to be repeated.
#[derive(Clone, Debug)]
pub(crate) struct Payload {
    pub chunks: Vec<Bytes>,
    /// Of all the chunks, for the store to check.
    pub crc32: u32,
    /// A short text to keep with the object.
    pub label: Option<String>,
    /// Once this is cancelled, an upload that has not sent its last byte fails, and is sure never to take effect.
    pub abandon: CancellationToken,
}

impl Payload {
    pub fn new(chunks: Vec<Bytes>, crc32: u32) -> Self {
        Self {
            chunks,
            crc32,
            label: None,
            abandon: CancellationToken::new(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.len() as u64).sum()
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
pub(crate) enum Condition {
    Absent,
    Matches(String),
    Any,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Query {
    pub prefix: String,
    /// Only names after this one.
    pub after: Option<String>,
    /// How many names are enough for a page.
    pub limit: Option<u32>,
}

pub(super) struct Page {
    pub files: Vec<InputFile>,
    pub next: Option<String>,
}
