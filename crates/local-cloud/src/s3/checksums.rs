//! Checksums in the protocol: verifying those that an upload brings, and putting them into answers.

use base64::prelude::{BASE64_STANDARD, Engine};
use http::HeaderMap;
use s3s::{
    S3ErrorCode, TrailingHeaders,
    crypto::{Checksum as _, Md5},
    dto,
};

use crate::{
    checksum::{Algorithm, Checksum, Coverage, Hasher},
    refusal::{Refusal, Result},
};

/// Sets the five checksum fields, which many of S3's types have, from a `dto::Checksum`.
macro_rules! with_checksum {
    ($fields:expr, $output:expr) => {{
        let fields: s3s::dto::Checksum = $fields;
        let mut output = $output;
        output.checksum_crc32 = fields.checksum_crc32;
        output.checksum_crc32c = fields.checksum_crc32c;
        output.checksum_crc64nvme = fields.checksum_crc64nvme;
        output.checksum_sha1 = fields.checksum_sha1;
        output.checksum_sha256 = fields.checksum_sha256;
        output
    }};
}

/// Reads whichever of those fields is set.
macro_rules! claimed_checksum {
    ($input:expr) => {
        [
            &$input.checksum_crc32,
            &$input.checksum_crc32c,
            &$input.checksum_crc64nvme,
            &$input.checksum_sha1,
            &$input.checksum_sha256,
        ]
        .into_iter()
        .find_map(|field| field.clone())
    };
}

pub(super) use {claimed_checksum, with_checksum};

/// A checksum in its algorithm's field.
pub fn fields(checksum: Option<&Checksum>) -> dto::Checksum {
    counted_fields(checksum, None)
}

/// The same, but a composite checksum ends in `-N` for its N parts. Only GetObjectAttributes leaves
/// that out.
pub fn counted_fields(checksum: Option<&Checksum>, parts: Option<usize>) -> dto::Checksum {
    let Some(checksum) = checksum else {
        return dto::Checksum::default();
    };
    let text = match (checksum.coverage, parts) {
        (Coverage::Composite, Some(parts)) => format!("{}-{parts}", checksum.base64()),
        _ => checksum.base64(),
    };
    let field = |algorithm| (checksum.algorithm == algorithm).then(|| text.clone());
    dto::Checksum {
        checksum_crc32: field(Algorithm::Crc32),
        checksum_crc32c: field(Algorithm::Crc32c),
        checksum_crc64nvme: field(Algorithm::Crc64Nvme),
        checksum_sha1: field(Algorithm::Sha1),
        checksum_sha256: field(Algorithm::Sha256),
        checksum_type: checksum_type(Some(checksum)),
    }
}

pub fn checksum_type(checksum: Option<&Checksum>) -> Option<dto::ChecksumType> {
    checksum.map(|checksum| dto::ChecksumType::from_static(checksum.coverage.name()))
}

/// As a listing names an object's algorithm.
pub fn algorithms(checksum: Option<&Checksum>) -> Option<Vec<dto::ChecksumAlgorithm>> {
    checksum.map(|checksum| {
        vec![dto::ChecksumAlgorithm::from_static(
            checksum.algorithm.name(),
        )]
    })
}

pub fn parse_algorithm(name: &dto::ChecksumAlgorithm) -> Result<Algorithm> {
    Algorithm::from_name(name.as_str()).ok_or_else(|| {
        Refusal::new(
            S3ErrorCode::InvalidRequest,
            format_args!("{} is not a checksum algorithm.", name.as_str()),
        )
    })
}

/// Verifies the checksums that a request carries in its headers, or promises for its trailers.
pub struct Verifier {
    headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
    hashers: Vec<Hasher>,
    md5: Option<Box<Md5>>,
}

const MD5_HEADER: &str = "content-md5";

impl Verifier {
    pub fn new(headers: HeaderMap, trailers: Option<TrailingHeaders>) -> Self {
        let brings = |name: &str| {
            headers.contains_key(name)
                || headers
                    .get("x-amz-trailer")
                    .is_some_and(|next| next == name)
        };
        let algorithms = Algorithm::ALL
            .into_iter()
            .filter(|algorithm| brings(&algorithm.header()));
        Self {
            hashers: algorithms.map(Hasher::new).collect(),
            md5: brings(MD5_HEADER).then(|| Box::new(Md5::new())),
            headers,
            trailers,
        }
    }

    /// The algorithm that the client chose.
    pub fn algorithm(&self) -> Option<Algorithm> {
        self.hashers.first().map(Hasher::algorithm)
    }

    pub fn update(&mut self, bytes: &[u8]) {
        for hasher in &mut self.hashers {
            hasher.update(bytes);
        }
        if let Some(md5) = &mut self.md5 {
            md5.update(bytes);
        }
    }

    pub fn verify(mut self) -> Result<()> {
        let trailers = self.trailers.and_then(|trailers| trailers.take());
        self.headers.extend(trailers.unwrap_or_default());
        let md5 = self.md5.map(|md5| {
            (
                MD5_HEADER.to_owned(),
                BASE64_STANDARD.encode(md5.finalize()),
            )
        });
        let others = self
            .hashers
            .into_iter()
            .map(|hasher| (hasher.algorithm().header(), hasher.finish().base64()));
        for (name, computed) in others.chain(md5) {
            if self
                .headers
                .get(&name)
                .is_none_or(|claimed| *claimed != computed)
            {
                return Err(Refusal::new(
                    S3ErrorCode::BadDigest,
                    format_args!("The body does not match its {name}."),
                ));
            }
        }
        Ok(())
    }
}
