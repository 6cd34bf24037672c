//! S3's checksums: the five algorithms, and the two ways in which the parts of an upload make one.

use base64::prelude::{BASE64_STANDARD, Engine};
use crc_fast::CrcAlgorithm;
use ring::digest;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    /// What S3 adds to an upload that brings no checksum.
    #[default]
    Crc64Nvme,
    Sha1,
    Sha256,
}

/// What a checksum is taken over.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Coverage {
    /// The object's bytes.
    FullObject,
    /// The checksums of its parts, one after the other.
    Composite,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Checksum {
    pub algorithm: Algorithm,
    pub coverage: Coverage,
    #[serde(with = "hex")]
    digest: Vec<u8>,
}

pub struct Hasher {
    algorithm: Algorithm,
    state: HasherState,
}

enum HasherState {
    Crc(Box<crc_fast::Digest>),
    Sha(Box<digest::Context>),
}

impl Algorithm {
    pub const ALL: [Self; 5] = [
        Self::Crc32,
        Self::Crc32c,
        Self::Crc64Nvme,
        Self::Sha1,
        Self::Sha256,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Crc32 => "CRC32",
            Self::Crc32c => "CRC32C",
            Self::Crc64Nvme => "CRC64NVME",
            Self::Sha1 => "SHA1",
            Self::Sha256 => "SHA256",
        }
    }

    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL
            .into_iter()
            .find(|algorithm| algorithm.name().eq_ignore_ascii_case(name))
    }

    pub fn header(self) -> String {
        format!("x-amz-checksum-{}", self.name().to_lowercase())
    }

    /// The coverages that a multipart upload may ask for, the default first.
    pub fn coverages(self) -> &'static [Coverage] {
        match self {
            Self::Crc32 | Self::Crc32c => &[Coverage::Composite, Coverage::FullObject],
            Self::Crc64Nvme => &[Coverage::FullObject],
            Self::Sha1 | Self::Sha256 => &[Coverage::Composite],
        }
    }

    fn crc(self) -> Option<CrcAlgorithm> {
        match self {
            Self::Crc32 => Some(CrcAlgorithm::Crc32IsoHdlc),
            Self::Crc32c => Some(CrcAlgorithm::Crc32Iscsi),
            Self::Crc64Nvme => Some(CrcAlgorithm::Crc64Nvme),
            Self::Sha1 | Self::Sha256 => None,
        }
    }
}

impl Coverage {
    pub fn name(self) -> &'static str {
        match self {
            Self::FullObject => "FULL_OBJECT",
            Self::Composite => "COMPOSITE",
        }
    }
}

impl Checksum {
    /// The checksum of an object made of these parts, each given with its size.
    pub fn of_parts<'a>(
        algorithm: Algorithm,
        coverage: Coverage,
        parts: impl Iterator<Item = (&'a Self, u64)>,
    ) -> Self {
        if let (Coverage::FullObject, Some(crc)) = (coverage, algorithm.crc()) {
            let whole = parts.fold(0, |so_far, (part, bytes)| {
                crc_fast::checksum_combine(crc, so_far, part.as_crc(), bytes)
            });
            return Self::from_crc(algorithm, whole);
        }
        let mut hasher = Hasher::new(algorithm);
        parts.for_each(|(part, _)| hasher.update(&part.digest));
        Self {
            coverage,
            ..hasher.finish()
        }
    }

    pub fn base64(&self) -> String {
        BASE64_STANDARD.encode(&self.digest)
    }

    fn from_crc(algorithm: Algorithm, crc: u64) -> Self {
        let digest = match algorithm {
            Algorithm::Crc64Nvme => crc.to_be_bytes().to_vec(),
            _ => (crc as u32).to_be_bytes().to_vec(),
        };
        Self {
            algorithm,
            coverage: Coverage::FullObject,
            digest,
        }
    }

    fn as_crc(&self) -> u64 {
        self.digest
            .iter()
            .fold(0, |crc, &byte| crc << 8 | u64::from(byte))
    }
}

impl Hasher {
    pub fn new(algorithm: Algorithm) -> Self {
        let sha = |which| HasherState::Sha(Box::new(digest::Context::new(which)));
        let state = match algorithm.crc() {
            Some(crc) => HasherState::Crc(Box::new(crc_fast::Digest::new(crc))),
            None if algorithm == Algorithm::Sha1 => sha(&digest::SHA1_FOR_LEGACY_USE_ONLY),
            None => sha(&digest::SHA256),
        };
        Self { algorithm, state }
    }

    pub fn algorithm(&self) -> Algorithm {
        self.algorithm
    }

    pub fn update(&mut self, bytes: &[u8]) {
        match &mut self.state {
            HasherState::Crc(crc) => crc.update(bytes),
            HasherState::Sha(sha) => sha.update(bytes),
        }
    }

    pub fn finish(self) -> Checksum {
        match self.state {
            HasherState::Crc(crc) => Checksum::from_crc(self.algorithm, crc.finalize()),
            HasherState::Sha(sha) => Checksum {
                algorithm: self.algorithm,
                coverage: Coverage::FullObject,
                digest: sha.finish().as_ref().to_vec(),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checksum(algorithm: Algorithm, bytes: &[u8]) -> Checksum {
        let mut hasher = Hasher::new(algorithm);
        hasher.update(bytes);
        hasher.finish()
    }

    #[test]
    fn the_crcs_of_parts_combine_into_the_published_check_values() {
        for (algorithm, check) in [
            (Algorithm::Crc32, 0xcbf4_3926),
            (Algorithm::Crc32c, 0xe306_9283),
            (Algorithm::Crc64Nvme, 0xae8b_1486_0a79_9888),
        ] {
            let parts = ["1234", "56789", ""]
                .map(|part| (checksum(algorithm, part.as_bytes()), part.len() as u64));
            let parts = parts.iter().map(|(checksum, bytes)| (checksum, *bytes));
            let whole = Checksum::of_parts(algorithm, Coverage::FullObject, parts);
            assert_eq!(whole.as_crc(), check);
            assert_eq!(whole, checksum(algorithm, b"123456789"));
        }
    }
}
