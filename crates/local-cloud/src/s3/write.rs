//! PutObject and CopyObject, and what they share with multipart uploads: how a request describes
//! its new object.

use futures::{StreamExt, TryStreamExt, stream};
use http::HeaderMap;
use s3s::{
    S3ErrorCode, S3Request,
    dto::{
        CopyObjectInput, CopyObjectOutput, CopyObjectResult, ETag, ETagCondition,
        MetadataDirective, PutObjectInput, PutObjectOutput, StorageClass,
    },
};
use std::sync::Arc;

use super::{
    address::object_name,
    checksums::{self, with_checksum},
    download::copy_source,
    exchange::Exchange,
    upload::Upload,
};
use crate::{
    entry::{Condition, Encryption, Labels, Put},
    messages::Access,
    refusal::{Refusal, Result},
    store::Chunks,
};

/// The names and values of an object's `x-amz-meta-*` headers may have this size together.
const MAX_METADATA_BYTES: usize = 2048;

const STORAGE_CLASSES: [&str; 8] = [
    StorageClass::STANDARD,
    StorageClass::REDUCED_REDUNDANCY,
    StorageClass::STANDARD_IA,
    StorageClass::ONEZONE_IA,
    StorageClass::INTELLIGENT_TIERING,
    StorageClass::GLACIER_IR,
    StorageClass::GLACIER,
    StorageClass::DEEP_ARCHIVE,
];

/// What a client asks of a new object.
pub struct NewObject {
    pub bucket: String,
    pub key: String,
    pub labels: Labels,
    pub storage_class: Option<StorageClass>,
}

/// PutObject, CopyObject and CreateMultipartUpload have these fields in different types.
macro_rules! new_object {
    ($input:expr) => {
        $crate::s3::write::NewObject {
            bucket: $input.bucket.clone(),
            key: $input.key.clone(),
            labels: $crate::entry::Labels {
                content_type: $input.content_type,
                metadata: $input.metadata.into_iter().flatten().collect(),
                encryption: $input.server_side_encryption.map(|algorithm| {
                    $crate::entry::Encryption {
                        algorithm: algorithm.as_str().to_owned(),
                        kms_key: $input.ssekms_key_id,
                    }
                }),
                ..Default::default()
            },
            storage_class: $input.storage_class,
        }
    };
}
pub(super) use new_object;

impl NewObject {
    /// Holds the request against the bucket's settings, and says how the object is to be stored.
    pub async fn approve(mut self, exchange: &Exchange) -> Result<Put> {
        let settings = exchange.bucket(&self.bucket).await?;
        let name = object_name(&self.bucket, &self.key);
        let sizes = (self.labels.metadata.iter()).map(|(name, value)| name.len() + value.len());
        if sizes.sum::<usize>() > MAX_METADATA_BYTES {
            return Err(Refusal::new(
                S3ErrorCode::MetadataTooLarge,
                "An object's metadata may have 2 KiB.",
            ));
        }
        let encryption = self.labels.encryption.as_ref();
        if settings
            .policy
            .as_ref()
            .is_some_and(|policy| policy.denies(&name, encryption))
        {
            return Err(Refusal::new(
                S3ErrorCode::AccessDenied,
                format_args!(
                    "The user is not authorized to perform: s3:PutObject on resource: \"arn:aws:s3:::{name}\" \
                     with an explicit deny in a resource-based policy"
                ),
            ));
        }
        self.labels
            .encryption
            .get_or_insert_with(|| settings.default_encryption());
        self.labels.is_replicated = (settings.replicated.iter()).any(|it| self.key.starts_with(it));
        self.labels.lock_mode = settings.lock_mode.clone();
        let class = self
            .storage_class
            .as_ref()
            .map_or(StorageClass::STANDARD, StorageClass::as_str);
        if !STORAGE_CLASSES.contains(&class) {
            return Err(Refusal::new(
                S3ErrorCode::InvalidStorageClass,
                format_args!("{class} is not one of {}.", STORAGE_CLASSES.join(", ")),
            ));
        }
        Ok(Put {
            name,
            versioned: settings.versioned,
            labels: self.labels,
            storage_class: (class != StorageClass::STANDARD).then(|| class.to_owned()),
            ..Put::default()
        })
    }
}

/// An end for the bytes of `put`, which fails if `bucket` has gained versioning or a lock since `put`
/// was approved. It would otherwise replace an object that must be kept.
pub fn unless_outdated(exchange: &Exchange, bucket: &str, put: &Put) -> Chunks {
    let (shared, bucket) = (exchange.shared.clone(), bucket.to_owned());
    let approved = (put.versioned, put.labels.lock_mode.clone());
    let check = async move {
        let settings = shared.buckets.require(&bucket, Access::Write).await?;
        match (settings.versioned, settings.lock_mode.clone()) == approved {
            true => Ok(stream::empty().boxed() as Chunks),
            false => Err(Refusal::unavailable(
                "The bucket's settings have changed. Try again.",
            )),
        }
    };
    stream::once(check).try_flatten().boxed()
}

pub async fn put(
    exchange: Arc<Exchange>,
    mut request: S3Request<PutObjectInput>,
) -> Result<PutObjectOutput> {
    let body = request.input.body.take();
    let upload = Upload::admit(
        exchange.clone(),
        "put",
        &request,
        body,
        request.input.content_length,
    )
    .await?;
    let input = request.input;
    let approved = new_object!(input).approve(&exchange).await?;
    let put = Put {
        condition: condition(input.if_match, input.if_none_match)?,
        algorithm: exchange
            .keeps_checksum()
            .then(|| upload.algorithm().unwrap_or_default()),
        ..approved
    };
    let Encryption { algorithm, kms_key } =
        put.labels.encryption.clone().expect("approval sets it");
    let may_damage = input.key.contains(&exchange.faults.damage_keys);
    let end = unless_outdated(&exchange, &input.bucket, &put);
    let summary = upload.store(put, end, may_damage).await?;
    Ok(with_checksum!(
        checksums::fields(summary.checksum.as_ref()),
        PutObjectOutput {
            checksum_type: checksums::checksum_type(summary.checksum.as_ref()),
            e_tag: Some(ETag::Strong(summary.etag)),
            server_side_encryption: Some(algorithm.into()),
            ssekms_key_id: kms_key,
            version_id: summary.version,
            ..Default::default()
        }
    ))
}

pub async fn copy(
    exchange: &Exchange,
    request: S3Request<CopyObjectInput>,
) -> Result<CopyObjectOutput> {
    exchange.begin("copy", Access::Write).await?;
    let input = request.input;
    let mut put = new_object!(input).approve(exchange).await?;
    put.condition = condition_in(&request.headers)?;
    let (source, chunks) = copy_source!(input).open_to_copy(exchange).await?;
    if input
        .metadata_directive
        .is_none_or(|directive| directive.as_str() != MetadataDirective::REPLACE)
    {
        put.labels.content_type = source.entry.labels.content_type;
        put.labels.metadata = source.entry.labels.metadata;
    }
    let asked = input
        .checksum_algorithm
        .as_ref()
        .map(checksums::parse_algorithm)
        .transpose()?;
    let inherited = source
        .entry
        .summary
        .checksum
        .map(|checksum| checksum.algorithm);
    put.algorithm = exchange
        .keeps_checksum()
        .then(|| asked.or(inherited).unwrap_or_default());
    let chunks = chunks.chain(unless_outdated(exchange, &input.bucket, &put));
    let summary = exchange.shared.store.put(put, chunks.boxed()).await?;
    let result = with_checksum!(
        checksums::fields(summary.checksum.as_ref()),
        CopyObjectResult {
            e_tag: Some(ETag::Strong(summary.etag)),
            last_modified: Some(summary.modified.into()),
            ..Default::default()
        }
    );
    Ok(CopyObjectOutput {
        copy_object_result: Some(result),
        version_id: summary.version,
        ..Default::default()
    })
}

/// `s3s` does not parse a copy's conditions on its target.
fn condition_in(headers: &HeaderMap) -> Result<Condition> {
    let header = |name| {
        let parsed = (headers.get(name)).map(|it| ETagCondition::parse_http_header(it.as_bytes()));
        parsed.transpose().map_err(|_| {
            Refusal::new(
                S3ErrorCode::InvalidArgument,
                format_args!("{name} is neither an ETag nor *."),
            )
        })
    };
    condition(header("If-Match")?, header("If-None-Match")?)
}

pub fn condition(
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> Result<Condition> {
    match (if_match, if_none_match) {
        (None, None) => Ok(Condition::Always),
        (None, Some(ETagCondition::Any)) => Ok(Condition::Absent),
        (Some(ETagCondition::Any), None) => Ok(Condition::Present),
        (Some(ETagCondition::ETag(etag)), None) => Ok(Condition::ETag(etag.into_value())),
        _ => Err(Refusal::new(
            S3ErrorCode::NotImplemented,
            "A write takes either If-Match or If-None-Match: *.",
        )),
    }
}
