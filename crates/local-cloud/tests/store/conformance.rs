//! What skysort relies on in S3. Each case runs on one machine, on one machine over TLS, and on a
//! fleet.
//!
//! With `S3_CONFORMANCE=ENDPOINT,ACCESS_KEY,SECRET_KEY` the `one_machine` cases run against that
//! server instead.

use std::collections::BTreeMap;

use aws_sdk_s3::types::{ChecksumAlgorithm, CompletedMultipartUpload, CompletedPart, EncodingType};
use futures::future::join_all;

use crate::{
    fleet::Members,
    harness::Machine,
    support::{Bucket, code, pattern},
};

fn outside_server() -> Option<Bucket> {
    let names = [
        "AWS_ENDPOINT_URL",
        "AWS_ACCESS_KEY_ID",
        "AWS_SECRET_ACCESS_KEY",
    ]
    .map(str::to_owned);
    let server = std::env::var("S3_CONFORMANCE").ok()?;
    let env: BTreeMap<_, _> = names
        .into_iter()
        .zip(server.split(',').map(str::to_owned))
        .collect();
    Some(Bucket::new(
        &env,
        &format!("conformance-{:x}", rand::random::<u64>()),
    ))
}

/// MinIO closes a connection on which it refused a PUT early, so the next request needs a client
/// with none pooled.
fn reconnect(bucket: &Bucket) -> Bucket {
    Bucket::new(&bucket.env, &bucket.name)
}

macro_rules! on_every_backend {
    ($($case:ident),* $(,)?) => {$(
        mod $case {
            use super::*;

            #[tokio::test]
            async fn one_machine() {
                match outside_server() {
                    Some(bucket) => $case(&bucket.create().await).await,
                    None => $case(&Machine::start("").await.bucket).await,
                }
            }

            #[tokio::test]
            async fn tls() {
                $case(&Machine::start("--tls").await.bucket).await;
            }

            #[tokio::test]
            async fn fleet() {
                $case(&Members::start("").await.through(0)).await;
            }
        }
    )*};
}

on_every_backend!(
    objects_round_trip_with_their_metadata,
    ranges_are_exact_or_short_or_refused,
    one_of_many_racing_creates_wins,
    if_match_pins_reads_and_writes,
    if_match_does_not_create,
    a_download_outlives_its_object,
    a_wrong_checksum_stores_nothing,
    listings_are_ordered_and_paged,
    deletes_are_idempotent,
    multipart_uploads_appear_whole,
    copies_keep_bytes_and_metadata,
    buckets_must_exist_and_be_empty_to_go,
    a_wrong_secret_is_refused,
);

async fn objects_round_trip_with_their_metadata(bucket: &Bucket) {
    for (key, bytes) in [
        ("empty", 0),
        ("a b+c%20é&=?#", 1),
        ("deep/er/key", 3_000_001),
    ] {
        let put = bucket
            .put(key, pattern(bytes))
            .metadata("cell", "7")
            .content_type("text/x-records");
        let etag = put.send().await.unwrap().e_tag;
        let head = bucket
            .s3
            .head_object()
            .bucket(&bucket.name)
            .key(key)
            .send()
            .await
            .unwrap();
        assert_eq!(
            (head.content_length, &head.e_tag),
            (Some(bytes as i64), &etag)
        );
        assert_eq!(
            (
                head.content_type(),
                head.metadata().unwrap()["cell"].as_str()
            ),
            (Some("text/x-records"), "7")
        );
        assert!(bucket.read(key).await.unwrap() == pattern(bytes));
    }
    assert_eq!(code(bucket.read("missing").await), "NoSuchKey");
}

async fn ranges_are_exact_or_short_or_refused(bucket: &Bucket) {
    let data = pattern(600_000);
    bucket.put("key", data.clone()).send().await.unwrap();
    let get = |range| {
        bucket
            .s3
            .get_object()
            .bucket(&bucket.name)
            .key("key")
            .range(format!("bytes={range}"))
            .send()
    };
    for (range, first, last) in [
        ("0-0", 0, 0),
        ("5-300000", 5, 300_000),
        ("17-", 17, 599_999),
        ("-9", 599_991, 599_999),
        ("9-700000", 9, 599_999),
    ] {
        let part = get(range).await.unwrap();
        assert_eq!(
            part.content_range,
            Some(format!("bytes {first}-{last}/600000"))
        );
        assert!(part.body.collect().await.unwrap().to_vec() == data[first..=last]);
    }
    assert_eq!(code(get("600000-").await), "InvalidRange");
}

async fn one_of_many_racing_creates_wins(bucket: &Bucket) {
    let answers =
        join_all((0..32).map(|writer| bucket.put("key", [writer; 9]).if_none_match("*").send()))
            .await;
    let codes: Vec<_> = answers.into_iter().map(code).collect();
    assert_eq!(
        codes
            .iter()
            .filter(|code| *code == "PreconditionFailed")
            .count(),
        31,
        "{codes:?}"
    );
    let winner = codes.iter().position(|code| code == "ok").unwrap();
    assert_eq!(
        reconnect(bucket).read("key").await.unwrap(),
        [winner as u8; 9]
    );
}

async fn if_match_pins_reads_and_writes(bucket: &Bucket) {
    let old = bucket
        .put("key", "old")
        .send()
        .await
        .unwrap()
        .e_tag
        .unwrap();
    let new = bucket
        .put("key", "new")
        .if_match(&old)
        .send()
        .await
        .unwrap()
        .e_tag
        .unwrap();
    assert_eq!(
        code(bucket.put("key", "late").if_match(&old).send().await),
        "PreconditionFailed"
    );
    let bucket = reconnect(bucket);
    let get = || bucket.s3.get_object().bucket(&bucket.name).key("key");
    assert_eq!(
        code(get().if_match(&old).send().await),
        "PreconditionFailed"
    );
    assert_eq!(code(get().if_match(&new).send().await), "ok");
    assert_eq!(
        get()
            .if_none_match(&new)
            .send()
            .await
            .unwrap_err()
            .raw_response()
            .unwrap()
            .status()
            .as_u16(),
        304
    );
    assert_eq!(bucket.read("key").await.unwrap(), b"new");
}

/// MinIO (2025-01-20) fails this: it creates the object.
async fn if_match_does_not_create(bucket: &Bucket) {
    let etag = bucket
        .put("key", "old")
        .send()
        .await
        .unwrap()
        .e_tag
        .unwrap();
    assert_eq!(
        code(bucket.put("missing", "late").if_match(etag).send().await),
        "NoSuchKey"
    );
}

/// MinIO (2025-01-20) fails this: the unread download is cut.
async fn a_download_outlives_its_object(bucket: &Bucket) {
    bucket.put("key", pattern(8 << 20)).send().await.unwrap();
    let download = bucket
        .s3
        .get_object()
        .bucket(&bucket.name)
        .key("key")
        .send()
        .await
        .unwrap();
    bucket.put("key", "new").send().await.unwrap();
    assert!(download.body.collect().await.unwrap().to_vec() == pattern(8 << 20));
}

async fn a_wrong_checksum_stores_nothing(bucket: &Bucket) {
    let refusal = code(
        bucket
            .put("key", "data")
            .checksum_crc32("AAAAAA==")
            .send()
            .await,
    );
    // The second is MinIO's name for it.
    assert!(
        ["BadDigest", "XAmzContentChecksumMismatch"].contains(&refusal.as_str()),
        "{refusal}"
    );
    assert_eq!(code(bucket.read("key").await), "NoSuchKey");
    for algorithm in [
        ChecksumAlgorithm::Crc32C,
        ChecksumAlgorithm::Crc64Nvme,
        ChecksumAlgorithm::Sha256,
    ] {
        bucket
            .put("key", "data")
            .checksum_algorithm(algorithm)
            .send()
            .await
            .unwrap();
    }
}

async fn listings_are_ordered_and_paged(bucket: &Bucket) {
    let keys = ["A", "a-1", "a/1", "a/2", "a/b/3", "a0", "b c+d", "é"];
    for key in keys.iter().rev() {
        bucket.put(key, "").send().await.unwrap();
    }
    for page_size in [1, 3, 1000] {
        assert_eq!(bucket.list("", None, page_size).await, keys);
        assert_eq!(bucket.list("a/", None, page_size).await, keys[2..5]);
    }
    assert_eq!(
        bucket.list("", Some("/"), 1).await,
        ["A", "a-1", "a/", "a0", "b c+d", "é"]
    );
    assert_eq!(
        bucket.list("a/", Some("/"), 1).await,
        ["a/1", "a/2", "a/b/"]
    );
    let list = bucket
        .s3
        .list_objects_v2()
        .bucket(&bucket.name)
        .start_after("a0")
        .encoding_type(EncodingType::Url);
    let page = list.send().await.unwrap();
    assert_eq!(
        page.contents()
            .iter()
            .map(|object| object.key().unwrap())
            .collect::<Vec<_>>(),
        ["b+c%2Bd", "%C3%A9"]
    );
}

async fn deletes_are_idempotent(bucket: &Bucket) {
    let keys = bucket.fill(12).await;
    for _ in 0..2 {
        bucket
            .s3
            .delete_object()
            .bucket(&bucket.name)
            .key(&keys[0])
            .send()
            .await
            .unwrap();
        let bulk = bucket.delete(&keys[2..]).send().await.unwrap();
        assert_eq!((bulk.deleted().len(), bulk.errors().len()), (10, 0));
        assert_eq!(bucket.keys().await, keys[1..2]);
    }
    assert_eq!(
        code(
            bucket
                .put(&keys[0], "again")
                .if_none_match("*")
                .send()
                .await
        ),
        "ok"
    );
}

async fn multipart_uploads_appear_whole(bucket: &Bucket) {
    let (s3, name, data) = (&bucket.s3, &bucket.name, pattern((5 << 20) + 7));
    let create = || {
        s3.create_multipart_upload()
            .bucket(name)
            .key("key")
            .metadata("cell", "7")
            .send()
    };
    let id = create().await.unwrap().upload_id.unwrap();
    let mut parts = CompletedMultipartUpload::builder();
    for (bytes, number) in data.chunks(5 << 20).zip(1..) {
        let part = s3
            .upload_part()
            .bucket(name)
            .key("key")
            .upload_id(&id)
            .part_number(number);
        let etag = part.body(bytes.to_vec().into()).send().await.unwrap().e_tag;
        parts = parts.parts(
            CompletedPart::builder()
                .part_number(number)
                .set_e_tag(etag)
                .build(),
        );
    }
    assert!(bucket.keys().await.is_empty());
    let complete = s3
        .complete_multipart_upload()
        .bucket(name)
        .key("key")
        .multipart_upload(parts.build());
    complete.clone().upload_id(&id).send().await.unwrap();
    assert!(bucket.read("key").await.unwrap() == data);

    let id = create().await.unwrap().upload_id.unwrap();
    let open = || async {
        s3.list_multipart_uploads()
            .bucket(name)
            .prefix("key")
            .send()
            .await
            .unwrap()
            .uploads()
            .len()
    };
    assert_eq!(open().await, 1);
    s3.abort_multipart_upload()
        .bucket(name)
        .key("key")
        .upload_id(&id)
        .send()
        .await
        .unwrap();
    assert_eq!(open().await, 0);
    assert_eq!(code(complete.upload_id(id).send().await), "NoSuchUpload");
}

async fn copies_keep_bytes_and_metadata(bucket: &Bucket) {
    bucket
        .put("from", pattern(700_000))
        .metadata("cell", "7")
        .send()
        .await
        .unwrap();
    bucket
        .s3
        .copy_object()
        .bucket(&bucket.name)
        .key("to")
        .copy_source(format!("{}/from", bucket.name))
        .send()
        .await
        .unwrap();
    let copy = bucket
        .s3
        .get_object()
        .bucket(&bucket.name)
        .key("to")
        .send()
        .await
        .unwrap();
    assert_eq!(copy.metadata().unwrap()["cell"], "7");
    assert!(copy.body.collect().await.unwrap().to_vec() == pattern(700_000));
}

async fn buckets_must_exist_and_be_empty_to_go(bucket: &Bucket) {
    let keys = bucket.fill(1).await;
    bucket
        .s3
        .head_bucket()
        .bucket(&bucket.name)
        .send()
        .await
        .unwrap();
    let delete = || bucket.s3.delete_bucket().bucket(&bucket.name).send();
    assert_eq!(code(delete().await), "BucketNotEmpty");
    bucket.delete(&keys).send().await.unwrap();
    delete().await.unwrap();
    assert_eq!(code(bucket.put("key", "data").send().await), "NoSuchBucket");
    assert_eq!(code(reconnect(bucket).read("key").await), "NoSuchBucket");
}

async fn a_wrong_secret_is_refused(bucket: &Bucket) {
    let wrong = aws_sdk_s3::config::Credentials::new("LOCALCLOUD", "wrong", None, None, "test");
    let put = bucket.put("key", "data").customize();
    let refusal = code(
        put.config_override(aws_sdk_s3::Config::builder().credentials_provider(wrong))
            .send()
            .await,
    );
    assert!(
        ["SignatureDoesNotMatch", "InvalidAccessKeyId"].contains(&refusal.as_str()),
        "{refusal}"
    );
    assert!(reconnect(bucket).keys().await.is_empty());
}
