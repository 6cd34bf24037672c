//! Where a request names its bucket: in the host name, as `BUCKET.s3.localhost` or
//! `BUCKET.localhost`, or in the path.

use http::{header, request::Parts};
use percent_encoding::percent_decode_str;
use s3s::{
    S3Result,
    host::{S3Host, VirtualHost},
};

pub struct LocalHosts;

impl S3Host for LocalHosts {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        Ok(match bucket_in(host) {
            Some(bucket) => VirtualHost::new(host).with_bucket(bucket),
            None => VirtualHost::new(host),
        })
    }
}

fn bucket_in(host: &str) -> Option<&str> {
    let labels = host.split(':').next()?.strip_suffix(".localhost")?;
    (labels != "s3").then(|| labels.strip_suffix(".s3").unwrap_or(labels))
}

/// The bucket and the key of a request; each is empty if there is none.
pub fn bucket_and_key(head: &Parts) -> (String, String) {
    let path = head.uri.path();
    let path = percent_decode_str(path.strip_prefix('/').unwrap_or(path)).decode_utf8_lossy();
    // HTTP/2 carries the host in the URI.
    let host = head
        .headers
        .get(header::HOST)
        .and_then(|host| host.to_str().ok())
        .or(head.uri.host());
    let (bucket, key) = match host.and_then(bucket_in) {
        Some(bucket) => (bucket, &*path),
        None => path.split_once('/').unwrap_or((&path, "")),
    };
    (bucket.to_owned(), key.to_owned())
}

/// An object's name in the store. Bucket names never start with a dot, which leaves those to the
/// store's own records.
pub fn object_name(bucket: &str, key: &str) -> String {
    format!("{bucket}/{key}")
}
