//! The S3 operations, each translated between `s3s`'s types and the store's.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use s3s::{S3, S3Request, S3Response, S3Result, dto::*, s3_error};

use super::{
    CONTROL_NAME, control, delete,
    download::{self, Found, Wanted},
    exchange::Exchange,
    listing,
    multipart::Multipart,
    object_name,
    upload::{self, Upload},
};
use crate::{
    credentials::REGION,
    store::{
        self,
        Access::{self, Read, Write},
        Labels, Put,
    },
};

type Reply<T> = S3Result<S3Response<T>>;

pub struct Service;

/// GetObject and HeadObject have the same fields in different types.
macro_rules! wanted {
    ($input:expr) => {
        Wanted {
            bucket: $input.bucket,
            key: $input.key,
            range: $input.range,
            if_match: $input.if_match,
            if_none_match: $input.if_none_match,
            if_modified_since: $input.if_modified_since,
            if_unmodified_since: $input.if_unmodified_since,
        }
    };
}

macro_rules! described {
    ($output:ident, $found:expr, $checksum_mode:expr) => {{
        let Found {
            entry,
            range,
            content_range,
        } = $found;
        // S3 has no checksum to give for a range.
        let checksum = $checksum_mode
            .filter(|_| content_range.is_none())
            .map(|_| entry.summary.crc64.to_be_bytes());
        $output {
            accept_ranges: Some("bytes".to_owned()),
            checksum_crc64nvme: checksum.map(|checksum| BASE64_STANDARD.encode(checksum)),
            checksum_type: checksum.map(|_| ChecksumType::from_static(ChecksumType::FULL_OBJECT)),
            content_length: Some((range.end - range.start) as i64),
            content_range,
            content_type: entry
                .labels
                .content_type
                .or_else(|| Some("binary/octet-stream".to_owned())),
            e_tag: Some(ETag::Strong(entry.summary.etag)),
            last_modified: Some(entry.summary.modified.into()),
            metadata: Some(entry.labels.metadata.into_iter().collect()),
            ..Default::default()
        }
    }};
}

/// So have CopyObject and UploadPartCopy.
macro_rules! copy_source {
    ($input:expr, $range:expr) => {
        match $input.copy_source {
            CopySource::Bucket { bucket, key, .. } => Wanted {
                bucket: bucket.into(),
                key: key.into(),
                range: $range,
                if_match: $input.copy_source_if_match,
                if_none_match: $input.copy_source_if_none_match,
                if_modified_since: $input.copy_source_if_modified_since,
                if_unmodified_since: $input.copy_source_if_unmodified_since,
            },
            _ => return Err(s3_error!(NotImplemented, "Copies come only from buckets.")),
        }
    };
}

#[async_trait::async_trait]
impl S3 for Service {
    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        begin(&request, "create-bucket", Write)
            .await?
            .shared
            .buckets
            .create(&request.input.bucket)
            .await?;
        reply(CreateBucketOutput {
            location: Some(format!("/{}", request.input.bucket)),
        })
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        begin_in(&request, &request.input.bucket, "head", Read).await?;
        reply(HeadBucketOutput {
            bucket_region: Some(REGION.to_owned()),
            ..Default::default()
        })
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Reply<GetBucketLocationOutput> {
        begin_in(&request, &request.input.bucket, "get-bucket-location", Read).await?;
        reply(GetBucketLocationOutput::default())
    }

    async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> Reply<DeleteBucketOutput> {
        begin(&request, "delete-bucket", Write)
            .await?
            .shared
            .buckets
            .delete(&request.input.bucket)
            .await?;
        reply(DeleteBucketOutput::default())
    }

    async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        let buckets = begin(&request, "list-buckets", Read)
            .await?
            .shared
            .buckets
            .list()
            .await?;
        reply(ListBucketsOutput {
            buckets: Some(buckets),
            ..Default::default()
        })
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Reply<ListObjectsOutput> {
        reply(listing::list_v1(&exchange(&request), request.input).await?)
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        reply(listing::list_v2(&exchange(&request), request.input).await?)
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let exchange = begin(&request, "head", Read).await?;
        reply(described!(
            HeadObjectOutput,
            wanted!(request.input).find(&exchange).await?,
            request.input.checksum_mode
        ))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let exchange = exchange(&request);
        tokio::join!(exchange.admit("get", Read), exchange.latency()).0?;
        let (found, chunks) = wanted!(request.input).open(&exchange).await?;
        let body = store::into_body(download::deliver(
            exchange,
            chunks,
            found.range.end - found.range.start,
        ));
        reply(GetObjectOutput {
            body: Some(body.into()),
            ..described!(GetObjectOutput, found, request.input.checksum_mode)
        })
    }

    /// The AWS CLI asks for an object's tags before it copies the object in parts.
    async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Reply<GetObjectTaggingOutput> {
        begin_in(&request, &request.input.bucket, "get-tags", Read).await?;
        reply(GetObjectTaggingOutput::default())
    }

    async fn put_object(&self, mut request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let (exchange, body) = (exchange(&request), request.input.body.take());
        let name = object_name(&request.input.bucket, &request.input.key);
        if name == CONTROL_NAME {
            control::set_faults(&exchange, body).await?;
            return reply(PutObjectOutput::default());
        }
        let upload = Upload::admit(
            exchange.clone(),
            "put",
            &request,
            body,
            request.input.content_length,
        )
        .await?;
        let input = request.input;
        exchange.shared.buckets.require(&input.bucket).await?;
        let condition = upload::condition(input.if_match, input.if_none_match)?;
        let put = Put {
            name,
            condition,
            labels: labels(input.content_type, input.metadata),
            corrupt_at: None,
        };
        let etag = upload
            .store(put, input.key.contains(&exchange.faults.damage_keys))
            .await?;
        reply(PutObjectOutput {
            e_tag: Some(etag),
            ..Default::default()
        })
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        let exchange = begin_in(&request, &request.input.bucket, "copy", Write).await?;
        // `s3s` does not parse a copy's conditions on its target.
        let header =
            |name| ETagCondition::parse_http_header(request.headers.get(name)?.as_bytes()).ok();
        let condition = upload::condition(header("if-match"), header("if-none-match"))?;
        let input = request.input;
        let (source, chunks) = copy_source!(input, None).open(&exchange).await?;
        let labels = match input
            .metadata_directive
            .as_ref()
            .map(MetadataDirective::as_str)
        {
            Some(MetadataDirective::REPLACE) => labels(input.content_type, input.metadata),
            _ => source.entry.labels,
        };
        let put = Put {
            name: object_name(&input.bucket, &input.key),
            condition,
            labels,
            corrupt_at: None,
        };
        let summary = exchange.shared.store.put(put, chunks).await?;
        let (e_tag, last_modified) = (
            Some(ETag::Strong(summary.etag)),
            Some(summary.modified.into()),
        );
        let result = CopyObjectResult {
            e_tag,
            last_modified,
            ..Default::default()
        };
        reply(CopyObjectOutput {
            copy_object_result: Some(result),
            ..Default::default()
        })
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        let exchange = begin_in(&request, &request.input.bucket, "delete", Write).await?;
        let DeleteObjectInput {
            bucket,
            key,
            if_match,
            ..
        } = request.input;
        exchange
            .shared
            .store
            .delete(
                [object_name(&bucket, &key)],
                upload::condition(if_match, None)?,
            )
            .await?;
        reply(DeleteObjectOutput::default())
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        reply(delete::delete_many(&exchange(&request), request.input).await?)
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let exchange = begin_in(&request, &request.input.bucket, "create-multipart", Write).await?;
        let CreateMultipartUploadInput {
            bucket,
            key,
            content_type,
            metadata,
            ..
        } = request.input;
        let id = Multipart::create(
            &exchange.shared.store,
            &bucket,
            &key,
            labels(content_type, metadata),
        )
        .await?;
        reply(CreateMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(key),
            upload_id: Some(id),
            ..Default::default()
        })
    }

    async fn upload_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> Reply<UploadPartOutput> {
        let (exchange, body) = (exchange(&request), request.input.body.take());
        let input = &request.input;
        let upload = Upload::admit(
            exchange.clone(),
            "put-part",
            &request,
            body,
            input.content_length,
        )
        .await?;
        let multipart = Multipart::find(
            &exchange.shared.store,
            &input.bucket,
            &input.key,
            &input.upload_id,
        )
        .await?;
        let etag = upload
            .store(
                Put {
                    name: multipart.part_name(input.part_number)?,
                    ..Put::default()
                },
                false,
            )
            .await?;
        reply(UploadPartOutput {
            e_tag: Some(etag),
            ..Default::default()
        })
    }

    async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Reply<UploadPartCopyOutput> {
        let exchange = begin(&request, "copy-part", Write).await?;
        let (input, store) = (request.input, &exchange.shared.store);
        let multipart = Multipart::find(store, &input.bucket, &input.key, &input.upload_id).await?;
        let range = input
            .copy_source_range
            .as_deref()
            .map(Range::parse)
            .transpose();
        let range =
            range.map_err(|_| s3_error!(InvalidArgument, "The source range is malformed."))?;
        let (_, chunks) = copy_source!(input, range).open(&exchange).await?;
        let summary = store
            .put(
                Put {
                    name: multipart.part_name(input.part_number)?,
                    ..Put::default()
                },
                chunks,
            )
            .await?;
        let (e_tag, last_modified) = (
            Some(ETag::Strong(summary.etag)),
            Some(summary.modified.into()),
        );
        let result = CopyPartResult {
            e_tag,
            last_modified,
            ..Default::default()
        };
        reply(UploadPartCopyOutput {
            copy_part_result: Some(result),
            ..Default::default()
        })
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let exchange = begin(&request, "complete-multipart", Write).await?;
        let input = request.input;
        let multipart = Multipart::find(
            &exchange.shared.store,
            &input.bucket,
            &input.key,
            &input.upload_id,
        )
        .await?;
        let parts = input
            .multipart_upload
            .and_then(|upload| upload.parts)
            .unwrap_or_default();
        let summary = multipart
            .complete(
                parts,
                upload::condition(input.if_match, input.if_none_match)?,
            )
            .await?;
        let (bucket, key, e_tag) = (
            Some(input.bucket),
            Some(input.key),
            Some(ETag::Strong(summary.etag)),
        );
        reply(CompleteMultipartUploadOutput {
            bucket,
            key,
            e_tag,
            ..Default::default()
        })
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let (exchange, input) = (
            begin(&request, "abort-multipart", Write).await?,
            request.input,
        );
        Multipart::find(
            &exchange.shared.store,
            &input.bucket,
            &input.key,
            &input.upload_id,
        )
        .await?
        .discard()
        .await?;
        reply(AbortMultipartUploadOutput::default())
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Reply<ListPartsOutput> {
        let (exchange, input) = (begin(&request, "list-parts", Read).await?, request.input);
        let multipart = Multipart::find(
            &exchange.shared.store,
            &input.bucket,
            &input.key,
            &input.upload_id,
        )
        .await?;
        reply(ListPartsOutput {
            parts: Some(multipart.parts().await?),
            is_truncated: Some(false),
            ..Default::default()
        })
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Reply<ListMultipartUploadsOutput> {
        let exchange = begin_in(&request, &request.input.bucket, "list-multipart", Read).await?;
        let prefix = request.input.prefix.unwrap_or_default();
        let uploads =
            Multipart::list(&exchange.shared.store, &request.input.bucket, &prefix).await?;
        reply(ListMultipartUploadsOutput {
            uploads: Some(uploads),
            is_truncated: Some(false),
            ..Default::default()
        })
    }
}

fn exchange<T>(request: &S3Request<T>) -> Arc<Exchange> {
    request
        .extensions
        .get::<Arc<Exchange>>()
        .expect("the endpoint gives each request its exchange")
        .clone()
}

async fn begin<T>(request: &S3Request<T>, op: &str, access: Access) -> S3Result<Arc<Exchange>> {
    let exchange = exchange(request);
    exchange.begin(op, access).await?;
    Ok(exchange)
}

/// Begins a request that needs its bucket to exist.
async fn begin_in<T>(
    request: &S3Request<T>,
    bucket: &str,
    op: &str,
    access: Access,
) -> S3Result<Arc<Exchange>> {
    let exchange = begin(request, op, access).await?;
    exchange.shared.buckets.require(bucket).await?;
    Ok(exchange)
}

fn labels(content_type: Option<ContentType>, metadata: Option<Metadata>) -> Labels {
    Labels {
        content_type,
        metadata: metadata.into_iter().flatten().collect(),
    }
}

fn reply<T>(output: T) -> Reply<T> {
    Ok(S3Response::new(output))
}
