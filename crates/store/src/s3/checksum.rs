//! The checksums in S3's replies.

use aws_sdk_s3::types::{ChecksumAlgorithm, ChecksumType};
use base64::prelude::{BASE64_STANDARD, Engine as _};
use skysort_core::input::CrcKind;

use crate::{Composite, Crc};

/// A reply's CRC-64/NVME, CRC-32 and CRC-32C. It has one at most.
pub(super) type Fields<'a> = [Option<&'a str>; 3];

/// The CRC of a whole object, or else the CRC of its parts' CRCs. The second kind ends with a dash
/// and the number of parts, which is how a store that gives no `kind` shows it.
pub(super) fn of_object(
    kind: Option<&ChecksumType>,
    fields: Fields,
) -> (Option<Crc>, Option<Composite>) {
    let suffix = fields
        .iter()
        .flatten()
        .find_map(|text| text.split_once('-'));
    if suffix.is_some() || kind == Some(&ChecksumType::Composite) {
        let parts = suffix.and_then(|(_, parts)| parts.parse().ok());
        (None, parse(fields).map(|crc| Composite { crc, parts }))
    } else {
        (parse(fields), None)
    }
}

/// Whether `crc`, which has no suffix, may be of the parts' CRCs all the same, as moto's is in
/// the reply to a HEAD. An `etag` with a dash shows that there are parts.
pub(super) fn may_be_composite(kind: Option<&ChecksumType>, crc: Crc, etag: &str) -> bool {
    kind.is_none() && crc.kind != CrcKind::Crc64Nvme && etag.contains('-')
}

/// A CRC-32 as a request gives it.
pub(super) fn text(crc32: u32) -> String {
    BASE64_STANDARD.encode(crc32.to_be_bytes())
}

pub(super) fn parse(fields: Fields) -> Option<Crc> {
    let kinds = [CrcKind::Crc64Nvme, CrcKind::Crc32, CrcKind::Crc32c];
    kinds.into_iter().zip(fields).find_map(|(kind, text)| {
        let bytes = BASE64_STANDARD.decode(text?.split('-').next()?).ok()?;
        let value = bytes
            .into_iter()
            .fold(0, |value, byte| value << 8 | u64::from(byte));
        Some(Crc { kind, value })
    })
}

pub(super) fn kind(algorithm: &ChecksumAlgorithm) -> Option<CrcKind> {
    match algorithm {
        ChecksumAlgorithm::Crc32 => Some(CrcKind::Crc32),
        ChecksumAlgorithm::Crc32C => Some(CrcKind::Crc32c),
        ChecksumAlgorithm::Crc64Nvme => Some(CrcKind::Crc64Nvme),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crc_of_parts_is_never_taken_for_the_whole_objects() {
        let crc = Crc {
            kind: CrcKind::Crc32,
            value: 0x0102_0304,
        };
        let composite = |parts| (None, Some(Composite { crc, parts }));
        assert_eq!(
            of_object(None, [None, Some("AQIDBA=="), None]),
            (Some(crc), None)
        );
        assert_eq!(
            of_object(None, [None, Some("AQIDBA==-12"), None]),
            composite(Some(12))
        );
        assert_eq!(
            of_object(
                Some(&ChecksumType::Composite),
                [None, Some("AQIDBA=="), None]
            ),
            composite(None)
        );
    }

    #[test]
    fn only_a_crc_with_no_type_of_an_object_in_parts_is_in_doubt() {
        let crc = |kind| Crc { kind, value: 1 };
        let (short, whole) = (crc(CrcKind::Crc32), Some(&ChecksumType::FullObject));
        assert!(may_be_composite(None, short, "\"ab-2\""));
        assert!(!may_be_composite(None, short, "\"ab\""));
        assert!(!may_be_composite(whole, short, "\"ab-2\""));
        assert!(!may_be_composite(None, crc(CrcKind::Crc64Nvme), "\"ab-2\""));
    }
}
