//! Multipart uploads. An upload and its parts are records in the store, and completion copies the
//! parts into one.

use std::{sync::Arc, time::SystemTime};

use futures::{StreamExt, stream};
use s3s::{S3ErrorCode, S3Request, dto::*};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use super::{
    address::object_name,
    checksums::{self, claimed_checksum, with_checksum},
    download::{Wanted, copy_source},
    exchange::Exchange,
    listing::{encode_key, page_limit},
    parts,
    upload::{Upload, landed},
    write::{self, new_object},
};
use crate::{
    checksum::{Algorithm, Checksum, Coverage},
    entry::{
        Assembly, Change, Condition, Entry, PARTS, Put, Summary, UPLOAD_MARK, UPLOADS,
        object_of_upload,
    },
    messages::{Access, Recipe},
    refusal::{Refusal, Result},
    store::Store,
};

const MIN_PART_BYTES: u64 = 5 << 20;
const MAX_PARTS: i32 = 10_000;

/// An open upload.
#[derive(Deserialize, Serialize)]
struct Multipart {
    record: String,
    id: String,
    /// What its parts' names have before its id. That begins with its bucket, so that they have as many
    /// copies as that bucket's objects. An upload that 0.6.0 or earlier opened has none.
    #[serde(default)]
    folder: String,
    object: Put,
    /// An upload that 0.9.1 or earlier opened does not say when.
    #[serde(default)]
    opened: Option<SystemTime>,
    /// The algorithm that the client chose for every part.
    algorithm: Option<Algorithm>,
    coverage: Coverage,
}

pub async fn create(
    exchange: &Exchange,
    input: CreateMultipartUploadInput,
) -> Result<CreateMultipartUploadOutput> {
    exchange.begin("create-multipart", Access::Write).await?;
    let algorithm = input
        .checksum_algorithm
        .as_ref()
        .map(checksums::parse_algorithm)
        .transpose()?;
    let mut coverages = algorithm.unwrap_or_default().coverages().iter();
    let asked = input.checksum_type.as_ref().map(ChecksumType::as_str);
    let coverage = *coverages
        .find(|coverage| asked.is_none_or(|asked| asked == coverage.name()))
        .ok_or_else(|| invalid("The checksum type does not go with the algorithm."))?;
    let id = format!("{UPLOAD_MARK}{:032x}", rand::random::<u128>());
    // Parts lie with their object, so that a completion moves no byte between stores. Not so in a scratch
    // bucket, where the uploads of one name take the copies of all of a job's workers.
    let scratch = exchange.shared.state.conditions.scratch_bucket_names();
    let folder = match scratch.contains(&input.bucket) {
        true => object_name(&input.bucket, ""),
        false => object_name(&input.bucket, &input.key) + "\0",
    };
    let upload = Multipart {
        record: record(&input.bucket, &input.key, &id),
        id,
        folder,
        object: new_object!(input).approve(exchange).await?,
        opened: Some(SystemTime::now()),
        algorithm,
        coverage,
    };
    let body = serde_json::to_vec(&upload).expect("an upload is plain data");
    exchange
        .shared
        .store
        .put_record(upload.record, Default::default(), body)
        .await?;
    Ok(CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(upload.id),
        checksum_algorithm: input.checksum_algorithm,
        checksum_type: algorithm.map(|_| ChecksumType::from_static(coverage.name())),
        ..Default::default()
    })
}

pub async fn put_part(
    exchange: Arc<Exchange>,
    mut request: S3Request<UploadPartInput>,
) -> Result<UploadPartOutput> {
    let body = request.input.body.take();
    let input = &request.input;
    let body = Upload::admit(
        exchange.clone(),
        "put-part",
        &request,
        body,
        input.content_length,
    )
    .await?;
    let upload = Multipart::find(&exchange, &input.bucket, &input.key, &input.upload_id).await?;
    let may_be_bare = upload.coverage == Coverage::FullObject && body.algorithm().is_none();
    if upload.algorithm.is_some() && upload.algorithm != body.algorithm() && !may_be_bare {
        return Err(invalid(
            "The part's checksum is not of the upload's algorithm.",
        ));
    }
    let part = upload.part(input.part_number)?;
    let summary = body.store(part, stream::empty().boxed(), false).await?;
    Ok(with_checksum!(
        upload.shown(&summary),
        UploadPartOutput {
            e_tag: Some(ETag::Strong(summary.etag)),
            ..Default::default()
        }
    ))
}

pub async fn copy_part(
    exchange: &Exchange,
    input: UploadPartCopyInput,
) -> Result<UploadPartCopyOutput> {
    exchange.begin("copy-part", Access::Write).await?;
    let upload = Multipart::find(exchange, &input.bucket, &input.key, &input.upload_id).await?;
    let range = match input.copy_source_range.as_deref().map(Range::parse) {
        None => None,
        Some(Ok(range @ Range::Int { last: Some(_), .. })) => Some(range),
        Some(_) => {
            let cause = "The source range must have the form bytes=FIRST-LAST.";
            return Err(Refusal::new(S3ErrorCode::InvalidArgument, cause));
        }
    };
    let source = Wanted {
        range,
        is_exact: true,
        ..copy_source!(input)
    };
    let part = upload.part(input.part_number)?;
    let summary = source.copy_to(exchange, &part).await?;
    let result = with_checksum!(
        upload.shown(&summary),
        CopyPartResult {
            e_tag: Some(ETag::Strong(summary.etag)),
            last_modified: Some(summary.modified.into()),
            ..Default::default()
        }
    );
    Ok(UploadPartCopyOutput {
        copy_part_result: Some(result),
        ..Default::default()
    })
}

pub async fn complete(
    exchange: &Exchange,
    input: CompleteMultipartUploadInput,
) -> Result<CompleteMultipartUploadOutput> {
    exchange.begin("complete-multipart", Access::Write).await?;
    let store = &exchange.shared.store;
    let upload = Multipart::find(exchange, &input.bucket, &input.key, &input.upload_id).await?;
    let claimed = claimed_checksum!(input);
    let listed = input
        .multipart_upload
        .and_then(|upload| upload.parts)
        .unwrap_or_default();
    let parts = upload.check_parts(store, &listed).await?;
    let (mut assembly, table) = upload.assemble(&parts);
    let claimed = claimed
        .as_deref()
        .and_then(|claimed| claimed.split('-').next());
    if claimed.is_some() && claimed != assembly.checksum.as_ref().map(Checksum::base64).as_deref() {
        return Err(Refusal::new(
            S3ErrorCode::BadDigest,
            "The parts do not make the object's checksum.",
        ));
    }
    if (input.mpu_object_size).is_some_and(|bytes| u64::try_from(bytes) != Ok(assembly.bytes)) {
        return Err(Refusal::new(
            S3ErrorCode::InvalidRequest,
            "The parts do not make the object's size.",
        ));
    }
    assembly.checksum.take_if(|_| !exchange.keeps_checksum());

    exchange.serve(&input.key, assembly.bytes).await;

    // The settings may have changed since the upload began.
    let settings = exchange.bucket(&input.bucket).await?;
    let may_damage = input.key.contains(&exchange.faults.damage_keys);
    let corrupt = || {
        exchange.strikes_at(
            "corrupt-object",
            exchange.faults.corrupt_object,
            assembly.bytes,
        )
    };
    let mut put = Put {
        corrupt_at: may_damage.then(corrupt).flatten(),
        condition: write::condition(input.if_match, input.if_none_match)?,
        assembly: Some(assembly),
        versioned: settings.versioned,
        ..upload.object.clone()
    };
    put.labels.lock_mode = settings.lock_mode.clone();
    let whole = |(name, entry): &(String, Entry)| store.extent(name, entry, 0..entry.summary.bytes);
    let recipe = Recipe {
        extents: parts.iter().map(whole).collect(),
        ending: table,
    };
    // An abort that has come meanwhile wins.
    if object_of_upload(&upload.record).is_some() {
        put.condition = Condition::WhileOpen(upload.record.clone(), put.condition.into());
    }
    let summary = store.copy(put, recipe).await?;
    exchange.note(|record| record.etag = Some(summary.etag.clone()));
    let name = upload.object.name.clone();
    upload.discard(store).await?;
    landed(exchange, name, &summary, may_damage).await?;
    Ok(with_checksum!(
        checksums::counted_fields(summary.checksum.as_ref(), Some(listed.len())),
        CompleteMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            checksum_type: checksums::checksum_type(summary.checksum.as_ref()),
            e_tag: Some(ETag::Strong(summary.etag)),
            version_id: summary.version,
            ..Default::default()
        }
    ))
}

pub async fn abort(exchange: &Exchange, input: AbortMultipartUploadInput) -> Result<()> {
    exchange.begin("abort-multipart", Access::Write).await?;
    let upload = Multipart::find(exchange, &input.bucket, &input.key, &input.upload_id).await?;
    upload.discard(&exchange.shared.store).await
}

pub async fn list_parts(exchange: &Exchange, input: ListPartsInput) -> Result<ListPartsOutput> {
    exchange.begin("list-parts", Access::Read).await?;
    let upload = Multipart::find(exchange, &input.bucket, &input.key, &input.upload_id).await?;
    let stored = exchange.shared.store.list_all(upload.part_prefix()).await?;
    let numbered = (stored.into_iter()).map(|(name, summary)| {
        (
            name.rsplit('/').next().and_then(|it| it.parse().ok()),
            summary,
        )
    });
    let mut later = numbered.filter(|(number, _)| *number > input.part_number_marker);
    let page = later.by_ref().take(page_limit(input.max_parts)?);
    let parts = Vec::from_iter(page.map(|(part_number, summary)| {
        with_checksum!(
            upload.shown(&summary),
            Part {
                part_number,
                size: Some(summary.bytes as i64),
                e_tag: Some(ETag::Strong(summary.etag)),
                last_modified: Some(summary.modified.into()),
                ..Part::default()
            }
        )
    }));
    Ok(ListPartsOutput {
        next_part_number_marker: parts.last().and_then(|part| part.part_number),
        is_truncated: Some(!parts.is_empty() && later.next().is_some()),
        parts: Some(parts),
        ..Default::default()
    })
}

pub async fn list(
    exchange: &Exchange,
    input: ListMultipartUploadsInput,
) -> Result<ListMultipartUploadsOutput> {
    exchange.begin("list-multipart", Access::Read).await?;
    exchange.bucket(&input.bucket).await?;
    let records = records(&input.bucket);
    let prefix = input.prefix.unwrap_or_default();
    let stored = exchange
        .shared
        .store
        .list_all(format!("{records}{prefix}"))
        .await?;
    let open = stored.iter().filter_map(|(name, summary)| {
        let (key, id) = name[records.len()..].rsplit_once('/')?;
        key.starts_with(&prefix).then_some((key, id, summary))
    });
    let is_later = |key: &str, id: &str| match (&input.key_marker, &input.upload_id_marker) {
        (Some(last_key), Some(last_id)) => (key, id) > (last_key, last_id),
        (Some(last_key), None) => key > last_key.as_str(),
        (None, _) => true,
    };
    let mut page = Vec::from_iter(open.filter(|(key, id, _)| is_later(key, id)));
    page.sort_by_key(|&(key, id, _)| (key, id));
    let mut limit = page_limit(input.max_uploads)?.min(page.len());
    let cut = exchange.strikes_at("short-page", exchange.faults.short_page, limit as u64);
    limit = cut.map_or(limit, |last| last as usize + 1);
    let is_truncated = (1..page.len()).contains(&limit);
    let uploads = Vec::from_iter(
        page[..limit]
            .iter()
            .map(|(key, id, summary)| MultipartUpload {
                key: Some(encode_key(key, input.encoding_type.is_some())),
                upload_id: Some(id.to_string()),
                initiated: Some(summary.modified.into()),
                ..MultipartUpload::default()
            }),
    );
    Ok(ListMultipartUploadsOutput {
        next_key_marker: uploads.last().and_then(|it| it.key.clone()),
        next_upload_id_marker: uploads.last().and_then(|it| it.upload_id.clone()),
        uploads: Some(uploads),
        is_truncated: Some(is_truncated),
        encoding_type: input.encoding_type.clone(),
        ..Default::default()
    })
}

impl Multipart {
    async fn find(exchange: &Exchange, bucket: &str, key: &str, id: &str) -> Result<Self> {
        exchange.bucket(bucket).await?;
        let upload = exchange
            .shared
            .store
            .get_record(&record(bucket, key, id))
            .await?;
        upload.ok_or_else(Refusal::no_such_upload)
    }

    fn part_prefix(&self) -> String {
        format!("{PARTS}{}{}/", self.folder, self.id)
    }

    fn part(&self, number: i32) -> Result<Put> {
        if !(1..=MAX_PARTS).contains(&number) {
            return Err(Refusal::new(
                S3ErrorCode::InvalidArgument,
                "Parts are numbered from 1 to 10000.",
            ));
        }
        Ok(Put {
            name: format!("{}{number:05}", self.part_prefix()),
            algorithm: Some(self.algorithm.unwrap_or_default()),
            ..Put::default()
        })
    }

    /// A part's checksum is shown only if the client chose its algorithm.
    fn shown(&self, part: &Summary) -> s3s::dto::Checksum {
        checksums::fields(self.algorithm.and(part.checksum.as_ref()))
    }

    /// Finds the parts that the client lists for completion.
    async fn check_parts(
        &self,
        store: &Store,
        listed: &[CompletedPart],
    ) -> Result<Vec<(String, Entry)>> {
        let is_composite = self.coverage == Coverage::Composite;
        let is_consecutive = || {
            listed
                .iter()
                .zip(1..)
                .all(|(part, number)| part.part_number == Some(number))
        };
        if listed.is_empty()
            || !listed.is_sorted_by(|a, b| a.part_number < b.part_number)
            || is_composite && !is_consecutive()
        {
            return Err(Refusal::new(
                S3ErrorCode::InvalidPartOrder,
                "List one or more parts in ascending order, and with no gaps under a composite checksum.",
            ));
        }
        let mut found = Vec::new();
        for part in listed {
            let claimed = claimed_checksum!(part).filter(|_| self.algorithm.is_some());
            if is_composite && claimed.is_none() {
                return Err(invalid(
                    "A composite checksum needs the checksum of each part.",
                ));
            }
            let name = self.part(part.part_number.unwrap_or_default())?.name;
            let entry = store
                .stat(&name, None)
                .await?
                .filter(|Entry { summary, .. }| {
                    part.e_tag.as_ref().map(ETag::value) == Some(&summary.etag)
                        && (claimed.is_none()
                            || claimed == summary.checksum.as_ref().map(Checksum::base64))
                });
            let entry = entry.ok_or_else(|| {
                Refusal::new(S3ErrorCode::InvalidPart, "A listed part is not stored.")
            })?;
            if found.len() + 1 < listed.len() && entry.summary.bytes < MIN_PART_BYTES {
                return Err(Refusal::new(
                    S3ErrorCode::EntityTooSmall,
                    "Only the last part may be under 5 MiB.",
                ));
            }
            found.push((name, entry));
        }
        Ok(found)
    }

    /// Returns what the parts make, and their table.
    fn assemble(&self, parts: &[(String, Entry)]) -> (Assembly, Vec<u8>) {
        let summaries = || parts.iter().map(|(_, entry)| &entry.summary);
        let etags: String = summaries().map(|part| &*part.etag).collect();
        let checksums = summaries().filter_map(|part| Some((part.checksum.as_ref()?, part.bytes)));
        let assembly = Assembly {
            opened: self.opened,
            parts: parts.len(),
            bytes: summaries().map(|part| part.bytes).sum(),
            etag: format!(
                "{:032x}-{}",
                XxHash3_128::oneshot(etags.as_bytes()),
                parts.len()
            ),
            checksum: Some(Checksum::of_parts(
                self.algorithm.unwrap_or_default(),
                self.coverage,
                checksums,
            )),
        };
        let table = summaries().map(|part| parts::Part {
            bytes: part.bytes,
            checksum: part
                .checksum
                .clone()
                .filter(|_| self.coverage == Coverage::Composite),
        });
        let table = serde_json::to_vec(&Vec::from_iter(table)).expect("parts are plain data");
        (assembly, table)
    }

    async fn discard(self, store: &Store) -> Result<()> {
        let parts = store.list_all(self.part_prefix()).await?;
        let names = parts.into_iter().map(|(name, _)| name).chain([self.record]);
        store
            .change(names.map(Change::delete).collect())
            .await
            .map(drop)
    }
}

fn records(bucket: &str) -> String {
    format!("{UPLOADS}{bucket}/")
}

fn record(bucket: &str, key: &str, id: &str) -> String {
    format!("{}{key}/{id}", records(bucket))
}

fn invalid(message: &str) -> Refusal {
    Refusal::new(S3ErrorCode::InvalidRequest, message)
}
