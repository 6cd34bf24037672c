//! The S3 operations that the stand-in serves, each handed to the module that knows it.

use std::{sync::Arc, time::Duration};

use s3s::{S3, S3Request, S3Response, S3Result, dto::*};

use super::{
    configuration, control, delete, describe,
    download::{self, Wanted},
    exchange::Exchange,
    listing, multipart, versions, write,
};
use crate::{
    credentials::REGION,
    messages::Access::{self, Read, Write},
    store,
};

type Reply<T> = S3Result<S3Response<T>>;

pub struct Service;

/// GetObject and HeadObject have the same fields in different types.
macro_rules! wanted {
    ($input:expr) => {
        Wanted {
            bucket: $input.bucket,
            key: $input.key,
            version: $input.version_id,
            range: $input.range,
            is_exact: false,
            part_number: $input.part_number,
            if_match: $input.if_match,
            if_none_match: $input.if_none_match,
            if_modified_since: $input.if_modified_since,
            if_unmodified_since: $input.if_unmodified_since,
        }
    };
}

#[async_trait::async_trait]
impl S3 for Service {
    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        let exchange = begin(&request, "create-bucket", Write).await?;
        exchange
            .shared
            .buckets
            .create(&request.input.bucket)
            .await?;
        reply(CreateBucketOutput {
            location: Some(format!("/{}", request.input.bucket)),
        })
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        let exchange = begin(&request, "head", Read).await?;
        exchange.bucket(&request.input.bucket).await?;
        reply(HeadBucketOutput {
            bucket_region: Some(REGION.to_owned()),
            ..Default::default()
        })
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Reply<GetBucketLocationOutput> {
        let exchange = begin(&request, "get-bucket-location", Read).await?;
        exchange
            .shared
            .buckets
            .require(&request.input.bucket, Read)
            .await?;
        reply(Default::default())
    }

    async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> Reply<DeleteBucketOutput> {
        let exchange = begin(&request, "delete-bucket", Write).await?;
        exchange
            .shared
            .buckets
            .delete(&request.input.bucket)
            .await?;
        exchange
            .shared
            .announce_bucket_change(Duration::ZERO)
            .await?;
        reply(Default::default())
    }

    async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        let exchange = begin(&request, "list-buckets", Read).await?;
        reply(ListBucketsOutput {
            buckets: Some(exchange.shared.buckets.list().await?),
            ..Default::default()
        })
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Reply<GetBucketVersioningOutput> {
        reply(configuration::get_versioning(&exchange(&request), &request.input.bucket).await?)
    }

    async fn put_bucket_versioning(
        &self,
        request: S3Request<PutBucketVersioningInput>,
    ) -> Reply<PutBucketVersioningOutput> {
        configuration::put_versioning(&exchange(&request), request.input).await?;
        reply(Default::default())
    }

    async fn get_bucket_request_payment(
        &self,
        request: S3Request<GetBucketRequestPaymentInput>,
    ) -> Reply<GetBucketRequestPaymentOutput> {
        reply(configuration::get_payer(&exchange(&request), &request.input.bucket).await?)
    }

    async fn put_bucket_request_payment(
        &self,
        request: S3Request<PutBucketRequestPaymentInput>,
    ) -> Reply<PutBucketRequestPaymentOutput> {
        configuration::put_payer(&exchange(&request), request.input).await?;
        reply(Default::default())
    }

    async fn get_bucket_encryption(
        &self,
        request: S3Request<GetBucketEncryptionInput>,
    ) -> Reply<GetBucketEncryptionOutput> {
        reply(configuration::get_encryption(&exchange(&request), &request.input.bucket).await?)
    }

    async fn put_bucket_encryption(
        &self,
        request: S3Request<PutBucketEncryptionInput>,
    ) -> Reply<PutBucketEncryptionOutput> {
        configuration::put_encryption(&exchange(&request), request.input).await?;
        reply(Default::default())
    }

    async fn get_bucket_policy(
        &self,
        request: S3Request<GetBucketPolicyInput>,
    ) -> Reply<GetBucketPolicyOutput> {
        reply(configuration::get_policy(&exchange(&request), &request.input.bucket).await?)
    }

    async fn put_bucket_policy(
        &self,
        request: S3Request<PutBucketPolicyInput>,
    ) -> Reply<PutBucketPolicyOutput> {
        configuration::put_policy(
            &exchange(&request),
            &request.input.bucket,
            Some(request.input.policy),
        )
        .await?;
        reply(Default::default())
    }

    async fn delete_bucket_policy(
        &self,
        request: S3Request<DeleteBucketPolicyInput>,
    ) -> Reply<DeleteBucketPolicyOutput> {
        configuration::put_policy(&exchange(&request), &request.input.bucket, None).await?;
        reply(Default::default())
    }

    async fn put_bucket_replication(
        &self,
        request: S3Request<PutBucketReplicationInput>,
    ) -> Reply<PutBucketReplicationOutput> {
        configuration::put_replication(&exchange(&request), request.input).await?;
        reply(Default::default())
    }

    async fn put_object_lock_configuration(
        &self,
        request: S3Request<PutObjectLockConfigurationInput>,
    ) -> Reply<PutObjectLockConfigurationOutput> {
        configuration::put_object_lock(&exchange(&request), request.input).await?;
        reply(Default::default())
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

    async fn list_object_versions(
        &self,
        request: S3Request<ListObjectVersionsInput>,
    ) -> Reply<ListObjectVersionsOutput> {
        reply(versions::list(&exchange(&request), request.input).await?)
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let exchange = begin(&request, "head", Read).await?;
        let found = wanted!(request.input).find(&exchange).await?;
        reply(describe::headers(
            found,
            request.input.checksum_mode.is_some(),
        ))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let exchange = exchange(&request);
        tokio::join!(exchange.admit("get", Read), exchange.latency()).0?;
        let (found, chunks) = wanted!(request.input).open(&exchange).await?;
        let chunks = download::deliver(exchange, chunks, found.range.end - found.range.start);
        let headers = describe::headers(found, request.input.checksum_mode.is_some());
        reply(describe::with_body(
            headers,
            store::into_body(chunks).into(),
        ))
    }

    async fn get_object_attributes(
        &self,
        request: S3Request<GetObjectAttributesInput>,
    ) -> Reply<GetObjectAttributesOutput> {
        let exchange = begin(&request, "get-attributes", Read).await?;
        reply(describe::attributes(&exchange, request.input).await?)
    }

    /// The AWS CLI asks for an object's tags before it copies the object in parts.
    async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Reply<GetObjectTaggingOutput> {
        let exchange = begin(&request, "get-tags", Read).await?;
        exchange.bucket(&request.input.bucket).await?;
        reply(Default::default())
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let exchange = exchange(&request);
        if control::is_control(&request.input.bucket, &request.input.key) {
            control::set_faults(&exchange, request.input.body).await?;
            return reply(Default::default());
        }
        reply(write::put(exchange, request).await?)
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        reply(write::copy(&exchange(&request), request).await?)
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        reply(delete::delete_one(&exchange(&request), request.input).await?)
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
        reply(multipart::create(&exchange(&request), request.input).await?)
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        reply(multipart::put_part(exchange(&request), request).await?)
    }

    async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Reply<UploadPartCopyOutput> {
        reply(multipart::copy_part(&exchange(&request), request.input).await?)
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        reply(multipart::complete(&exchange(&request), request.input).await?)
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        multipart::abort(&exchange(&request), request.input).await?;
        reply(Default::default())
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Reply<ListPartsOutput> {
        reply(multipart::list_parts(&exchange(&request), request.input).await?)
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Reply<ListMultipartUploadsOutput> {
        reply(multipart::list(&exchange(&request), request.input).await?)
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

fn reply<T>(output: T) -> Reply<T> {
    Ok(S3Response::new(output))
}
