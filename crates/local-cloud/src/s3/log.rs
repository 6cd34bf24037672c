//! The request log: one JSON line for each store request, written as it ends.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
    time::SystemTime,
};

use http::{HeaderName, header, request::Parts};
use serde::Serialize;

use super::address::bucket_and_key;

/// One line of the log.
#[derive(Default, Serialize)]
pub struct Record {
    pub at: f64,
    pub began: f64,
    pub op: String,
    pub bucket: String,
    pub key: String,
    pub bytes: u64,
    pub status: u16,
    pub worker: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub range: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_match: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_none_match: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expected_owner: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub etag: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keys: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fault: Option<&'static str>,
}

impl Record {
    /// What the head of a request shows, even if it is refused before it is understood.
    pub fn new(head: &Parts, worker: Option<String>) -> Self {
        let (bucket, key) = bucket_and_key(head);
        let text = |name| Some(head.headers.get(name)?.to_str().ok()?.to_owned());
        Self {
            began: unix_seconds(),
            op: head.method.as_str().to_lowercase(),
            bucket,
            key,
            worker,
            range: text(header::RANGE),
            if_match: text(header::IF_MATCH),
            if_none_match: text(header::IF_NONE_MATCH),
            expected_owner: text(HeaderName::from_static("x-amz-expected-bucket-owner")),
            ..Self::default()
        }
    }
}

pub struct RequestLog(File);

/// A read that is still on its client's link. If the client leaves first, it is logged, as S3 would get it.
pub struct UnderWay<'a>(Option<(&'a RequestLog, Record)>);

impl<'a> UnderWay<'a> {
    pub fn new(log: Option<&'a RequestLog>, head: &Parts, worker: &Option<String>) -> Self {
        let log = log.filter(|_| head.method.is_safe());
        Self(log.map(|log| (log, Record::new(head, worker.clone()))))
    }

    pub fn arrive(mut self) {
        self.0 = None;
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        if let Some((log, record)) = &mut self.0 {
            log.write(record);
        }
    }
}

impl RequestLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options()
            .append(true)
            .create(true)
            .open(path)
            .map(Self)
    }

    /// Each line is one append, so that several processes can share the file.
    pub fn write(&self, record: &mut Record) {
        record.at = unix_seconds();
        let line = serde_json::to_string(record).expect("a record is plain data") + "\n";
        if let Err(error) = (&self.0).write_all(line.as_bytes()) {
            eprintln!("cannot write the request log: {error}");
        }
    }
}

fn unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs_f64()
}
