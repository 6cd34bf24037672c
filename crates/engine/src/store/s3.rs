//! A prefix in an S3 bucket.

use std::ops::Range;

use async_trait::async_trait;
use aws_sdk_s3::Client;
use aws_sdk_s3::config::http::HttpResponse;
use aws_sdk_s3::error::{ProvideErrorMetadata, SdkError};
use aws_sdk_s3::primitives::ByteStream;
use aws_sdk_s3::types::{
    ChecksumAlgorithm, ChecksumMode, ChecksumType, Delete, EncodingType, Object as Listed,
    ObjectAttributes, ObjectIdentifier, ObjectPart, OptionalObjectAttributes,
};
use base64::prelude::{BASE64_STANDARD, Engine as _};
use skysort_core::input::{CrcKind, StorageClass};

use super::backend::{Backend, Download, END, Fault, ReadBody};
use super::object::{Condition, Crc, Head, Object, Page, Part, Payload, Query};
use crate::error::describe;

/// The metadata field that holds a payload's label.
const LABEL: &str = "skysort-summary";

pub(super) struct S3 {
    pub client: Client,
    pub bucket: String,
    pub prefix: String,
}

impl S3 {
    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    fn name(&self, mut key: String, encoded: bool) -> Option<String> {
        if encoded {
            // S3 encodes a space as a plus sign.
            key = percent_encoding::percent_decode_str(&key.replace('+', " "))
                .decode_utf8()
                .ok()?
                .into_owned();
        }
        Some(key.strip_prefix(&self.prefix)?.to_owned())
    }

    fn object(&self, object: Listed, encoded: bool) -> Option<Object> {
        let restored = object
            .restore_status()
            .is_some_and(|status| status.restore_expiry_date.is_some());
        let class = object.storage_class().map_or("", |class| class.as_str());
        let crc = object
            .checksum_algorithm()
            .iter()
            .find_map(|algorithm| match algorithm {
                ChecksumAlgorithm::Crc32 => Some(CrcKind::Crc32),
                ChecksumAlgorithm::Crc32C => Some(CrcKind::Crc32c),
                ChecksumAlgorithm::Crc64Nvme => Some(CrcKind::Crc64Nvme),
                _ => None,
            });
        Some(Object {
            class: StorageClass::from_s3(class, restored),
            crc,
            path: self.name(object.key?, encoded)?,
            bytes: object.size?.try_into().ok()?,
            etag: object.e_tag?,
        })
    }
}

#[async_trait]
impl Backend for S3 {
    async fn get(
        &self,
        name: &str,
        range: Range<u64>,
        etag: Option<&str>,
    ) -> Result<Download, Fault> {
        let header = match (range.start, range.end) {
            (0, END) => None,
            (start, END) => Some(format!("bytes={start}-")),
            (start, end) => Some(format!("bytes={start}-{}", end - 1)),
        };
        // Only input is read by ETag, and only input has no checksums of its own.
        let checksum_mode = (etag.is_some() && header.is_none()).then_some(ChecksumMode::Enabled);
        let request = self
            .client
            .get_object()
            .bucket(&self.bucket)
            .key(self.key(name))
            .set_range(header)
            .set_checksum_mode(checksum_mode);
        let reply = request
            .set_if_match(etag.map(str::to_owned))
            .send()
            .await
            .map_err(fault("s3:GetObject"))?;
        // A store that ignores Range answers with the whole object and no Content-Range.
        let start = reply.content_range().map_or(Some(0), |text| {
            text.strip_prefix("bytes ")?.split_once('-')?.0.parse().ok()
        });
        match reply
            .content_length()
            .and_then(|length| range.start.checked_add_signed(length))
        {
            Some(end) if start == Some(range.start) && end <= range.end => {
                let (crc, composite) = crcs(
                    reply.checksum_type(),
                    [
                        reply.checksum_crc64_nvme(),
                        reply.checksum_crc32(),
                        reply.checksum_crc32_c(),
                    ],
                );
                Ok(Download {
                    end,
                    crc,
                    composite,
                    body: Box::new(ReadBody(reply.body.into_async_read())),
                })
            }
            _ => Err(Fault::Doubtful(
                "the store answered with other bytes than those asked for".to_owned(),
            )),
        }
    }

    async fn head(&self, name: &str) -> Result<Head, Fault> {
        let request = self
            .client
            .head_object()
            .bucket(&self.bucket)
            .key(self.key(name));
        let reply = request
            .checksum_mode(ChecksumMode::Enabled)
            .send()
            .await
            .map_err(fault("s3:GetObject"))?;
        let (crc, composite) = crcs(
            reply.checksum_type(),
            [
                reply.checksum_crc64_nvme(),
                reply.checksum_crc32(),
                reply.checksum_crc32_c(),
            ],
        );
        let restored = reply
            .restore()
            .is_some_and(|status| status.contains("expiry-date"));
        let class = match reply.archive_status {
            Some(_) => StorageClass::Archived,
            None => StorageClass::from_s3(
                reply.storage_class().map_or("", |class| class.as_str()),
                restored,
            ),
        };
        let label = reply
            .metadata()
            .and_then(|metadata| metadata.get(LABEL))
            .cloned();
        let bytes = reply
            .content_length
            .and_then(|length| length.try_into().ok());
        bytes
            .zip(reply.e_tag)
            .map(|(bytes, etag)| Head {
                bytes,
                etag,
                class,
                crc,
                composite,
                label,
            })
            .ok_or_else(incomplete)
    }

    /// HEAD with a part number would do, at one request for each part instead of each thousand.
    async fn parts(
        &self,
        name: &str,
        etag: &str,
        after: usize,
    ) -> Result<(Vec<Part>, bool), Fault> {
        let reply = self
            .client
            .get_object_attributes()
            .bucket(&self.bucket)
            .key(self.key(name))
            .object_attributes(ObjectAttributes::Etag)
            .object_attributes(ObjectAttributes::ObjectParts)
            .set_part_number_marker((after > 0).then(|| after.to_string()))
            .send()
            .await
            .map_err(fault("s3:GetObjectAttributes"))?;
        // This request takes no If-Match, and its ETag has no quotes.
        if reply.e_tag().ok_or_else(incomplete)?.trim_matches('"') != etag.trim_matches('"') {
            return Err(Fault::Condition);
        }
        let Some(page) = reply.object_parts else {
            return Ok((Vec::new(), false));
        };
        let part = |part: &ObjectPart| {
            Some(Part {
                bytes: part.size?.try_into().ok()?,
                crc: crc([
                    part.checksum_crc64_nvme(),
                    part.checksum_crc32(),
                    part.checksum_crc32_c(),
                ])?,
            })
        };
        let parts: Vec<_> = page
            .parts()
            .iter()
            .map(part)
            .collect::<Option<_>>()
            .unwrap_or_default();
        let more = page.is_truncated == Some(true) && !parts.is_empty();
        Ok((parts, more))
    }

    async fn put(
        &self,
        name: &str,
        payload: &Payload,
        condition: &Condition,
    ) -> Result<String, Fault> {
        let Payload {
            chunks, abandon, ..
        } = payload.clone();
        let frames = chunks.into_iter().map(move |chunk| {
            if abandon.is_cancelled() {
                Err("abandoned")
            } else {
                Ok(http_body::Frame::data(chunk))
            }
        });
        let request = self
            .client
            .put_object()
            .bucket(&self.bucket)
            .key(self.key(name));
        let request = match condition {
            Condition::Absent => request.if_none_match("*"),
            Condition::Matches(etag) => request.if_match(etag),
            Condition::Any => request,
        };
        let request = request
            .set_metadata(
                payload
                    .label
                    .clone()
                    .map(|label| [(LABEL.to_owned(), label)].into()),
            )
            .content_length(payload.bytes() as i64)
            .checksum_crc32(BASE64_STANDARD.encode(payload.crc32.to_be_bytes()))
            .body(ByteStream::from_body_1_x(http_body_util::StreamBody::new(
                futures::stream::iter(frames),
            )));
        // The signature covers the CRC, which costs a fraction of a signed SHA-256 of the body.
        request
            .customize()
            .disable_payload_signing()
            .send()
            .await
            .map_err(fault("s3:PutObject"))?
            .e_tag
            .ok_or_else(incomplete)
    }

    async fn list(&self, query: &Query, token: Option<&str>) -> Result<Page, Fault> {
        let request = self
            .client
            .list_objects_v2()
            .bucket(&self.bucket)
            .prefix(self.key(&query.prefix));
        let request = request
            // XML cannot carry every character that a key can.
            .encoding_type(EncodingType::Url)
            .optional_object_attributes(OptionalObjectAttributes::RestoreStatus)
            .set_delimiter(query.delimited.then(|| "/".to_owned()))
            .set_start_after(query.after.as_deref().map(|name| self.key(name)))
            .set_max_keys(query.limit.map(|limit| limit.min(1000) as i32))
            .set_continuation_token(token.map(str::to_owned));
        let reply = request.send().await.map_err(fault("s3:ListBucket"))?;
        let encoded = reply.encoding_type == Some(EncodingType::Url);
        let folders = reply
            .common_prefixes
            .into_iter()
            .flatten()
            .map(|folder| self.name(folder.prefix?, encoded));
        let objects = reply
            .contents
            .into_iter()
            .flatten()
            .map(|object| self.object(object, encoded));
        let next = match reply.is_truncated.ok_or_else(incomplete)? {
            true => Some(reply.next_continuation_token.ok_or_else(incomplete)?),
            false => None,
        };
        Ok(Page {
            objects: objects.collect::<Option<_>>().ok_or_else(incomplete)?,
            folders: folders.collect::<Option<_>>().ok_or_else(incomplete)?,
            next,
        })
    }

    async fn delete(&self, names: &[String]) -> Result<Vec<String>, Fault> {
        let object = |name: &String| {
            ObjectIdentifier::builder()
                .key(self.key(name))
                .build()
                .expect("the key is set")
        };
        let objects = Delete::builder()
            .quiet(true)
            .set_objects(Some(names.iter().map(object).collect()));
        let request = self
            .client
            .delete_objects()
            .bucket(&self.bucket)
            .delete(objects.build().expect("objects are set"));
        let reply = request.send().await.map_err(fault("s3:DeleteObject"))?;
        if let Some(error) = reply
            .errors()
            .iter()
            .find(|error| error.code() == Some("AccessDenied"))
        {
            return Err(denied(
                "s3:DeleteObject",
                error.message().unwrap_or_default(),
            ));
        }
        Ok(reply
            .errors()
            .iter()
            .filter_map(|error| Some(error.key()?.strip_prefix(&self.prefix)?.to_owned()))
            .collect())
    }
}

/// A reply's CRC of the whole object, and its CRC of the parts' CRCs. It has one at most. The second kind ends with a
/// dash and the number of parts, which is how a store that gives no `kind` shows it.
fn crcs(kind: Option<&ChecksumType>, fields: [Option<&str>; 3]) -> (Option<Crc>, Option<Crc>) {
    let has_suffix = fields.iter().flatten().any(|text| text.contains('-'));
    if has_suffix || kind == Some(&ChecksumType::Composite) {
        (None, crc(fields))
    } else {
        (crc(fields), None)
    }
}

/// The first of a reply's CRC-64/NVME, CRC-32 and CRC-32C.
fn crc(fields: [Option<&str>; 3]) -> Option<Crc> {
    let kinds = [CrcKind::Crc64Nvme, CrcKind::Crc32, CrcKind::Crc32c];
    kinds.into_iter().zip(fields).find_map(|(kind, text)| {
        let bytes = BASE64_STANDARD.decode(text?.split('-').next()?).ok()?;
        let value = bytes
            .into_iter()
            .fold(0, |value, byte| value << 8 | u64::from(byte));
        Some(Crc { kind, value })
    })
}

/// Classifies the failure of a request that needs `permission`.
fn fault<E>(permission: &'static str) -> impl Fn(SdkError<E, HttpResponse>) -> Fault
where
    E: ProvideErrorMetadata + std::error::Error + 'static,
{
    move |error| {
        let response = match &error {
            SdkError::ServiceError(service) => service.raw(),
            SdkError::DispatchFailure(failure) if failure.is_user() => {
                return Fault::Refused(describe(&error));
            }
            // Credentials that cannot be refreshed end up here.
            SdkError::DispatchFailure(failure) if failure.is_other() => {
                return Fault::Doubtful(describe(&error));
            }
            SdkError::ConstructionFailure(_) => return Fault::Refused(describe(&error)),
            _ => return Fault::Transient(describe(&error)),
        };
        let (status, code) = (response.status().as_u16(), error.code().unwrap_or_default());
        let text = format!("{status} {code} {}", error.message().unwrap_or_default())
            .trim_end()
            .to_owned();
        match (status, code, response.headers().get("x-amz-bucket-region")) {
            (301 | 307, _, Some(region)) | (400, "AuthorizationHeaderMalformed", Some(region)) => {
                elsewhere(region)
            }
            (404, "NoSuchBucket", _) => Fault::Refused("the bucket does not exist".to_owned()),
            (404, ..) => Fault::Missing,
            (412, ..) => Fault::Condition,
            (416, ..) => Fault::Range,
            (429 | 503, ..) => Fault::Throttled,
            // 409 is a clash of conditional writes. A 200 can have an error in its body.
            (200 | 408 | 409 | 500.., ..) if status != 501 && status != 507 => {
                Fault::Transient(text)
            }
            (
                400,
                "RequestTimeout" | "IncompleteBody" | "BadDigest" | "XAmzContentChecksumMismatch",
                _,
            ) => Fault::Transient(text),
            // The answer to a HEAD has no body, and so no code.
            (400, "ExpiredToken" | "TokenRefreshRequired" | "", _) => Fault::Doubtful(format!(
                "the AWS credentials have expired or are not valid ({text})"
            )),
            // A request that was signed before the laptop slept arrives stale.
            (403, "RequestTimeTooSkewed", _) => Fault::Doubtful(text),
            (403, "AccessDenied" | "", _) => denied(permission, &text),
            (403, "InvalidObjectState", _) => {
                Fault::Refused("it is archived; restore it first".to_owned())
            }
            (403, ..) => Fault::Refused(format!("the AWS credentials were refused ({text})")),
            _ => Fault::Refused(text),
        }
    }
}

fn denied(permission: &str, answer: &str) -> Fault {
    Fault::Refused(format!(
        "access is denied ({answer}): the credentials are wrong, or lack the permission {permission}. Workers on Lambda \
         get theirs from `skysort deploy --input INPUT --output OUTPUT`"
    ))
}

fn elsewhere(region: &str) -> Fault {
    Fault::Refused(format!(
        "the bucket is in another region, {region}. Data that crosses regions costs about $20 a TB each time it is read \
         or written, many times the price of sorting it; deploy and sort with --region {region}"
    ))
}

fn incomplete() -> Fault {
    Fault::Doubtful("the store's answer lacks a field that S3 always sends".to_owned())
}
