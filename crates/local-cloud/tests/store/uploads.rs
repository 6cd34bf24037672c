//! Where S3's multipart uploads are less kind than a client might assume.

use std::time::Duration;

use aws_sdk_s3::{
    operation::complete_multipart_upload::builders::CompleteMultipartUploadFluentBuilder,
    types::{CompletedMultipartUpload, CompletedPart},
};

use crate::{
    harness::Machine,
    support::{Bucket, code},
};

async fn open(bucket: &Bucket, key: &str) -> String {
    let opening = bucket.s3.create_multipart_upload().bucket("data").key(key);
    opening.send().await.unwrap().upload_id.unwrap()
}

/// Stores the only piece of the upload `id`, and returns the request that completes it.
async fn completion(bucket: &Bucket, id: &str) -> CompleteMultipartUploadFluentBuilder {
    let piece = bucket.s3.upload_part().bucket("data").key("key");
    let piece = piece.upload_id(id).part_number(1).body(vec![1].into());
    let etag = piece.send().await.unwrap().e_tag;
    let piece = CompletedPart::builder().part_number(1).set_e_tag(etag);
    let pieces = CompletedMultipartUpload::builder().parts(piece.build());
    let request = bucket.s3.complete_multipart_upload().bucket("data");
    (request.key("key").upload_id(id)).multipart_upload(pieces.build())
}

#[tokio::test]
async fn an_object_is_dated_by_its_opening() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let id = open(bucket, "key").await;
    // Dates are in whole seconds.
    tokio::time::sleep(Duration::from_millis(1100)).await;
    bucket.put("later", "").send().await.unwrap();
    completion(bucket, &id).await.send().await.unwrap();
    let listed = bucket.objects().await;
    assert!(listed[0].last_modified < listed[1].last_modified);
    let date = async |key| bucket.head(key).send().await.unwrap().last_modified;
    assert!(date("key").await < date("later").await);
}

#[tokio::test]
async fn a_completion_can_fail_inside_a_200() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let completion = completion(bucket, &open(bucket, "key").await).await;
    let faults = "--internal-error 100% --error-in-200 100%";
    bucket.set_faults(faults).await;
    let failure = completion.send().await.unwrap_err();
    assert_eq!(failure.raw_response().unwrap().status().as_u16(), 200);
    assert_eq!(code::<(), _>(Err(failure)), "InternalError");
    bucket.set_faults("").await;
    assert!(bucket.keys().await.is_empty());
}

#[tokio::test]
async fn open_uploads_are_listed_in_pages() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let mut opened = Vec::new();
    for key in ["a", "a", "a", "a-b", "a/b", "b", "b"] {
        opened.push((key.to_owned(), open(bucket, key).await));
    }
    opened.sort();
    let (mut listed, mut markers) = (Vec::new(), (None, None));
    for is_truncated in [true, true, true, false] {
        let request = bucket.s3.list_multipart_uploads().bucket("data");
        let request = request.set_key_marker(markers.0).max_uploads(2);
        let page = request
            .set_upload_id_marker(markers.1)
            .send()
            .await
            .unwrap();
        assert_eq!(page.is_truncated, Some(is_truncated));
        let uploads = page.uploads.into_iter().flatten();
        listed.extend(uploads.map(|it| (it.key.unwrap(), it.upload_id.unwrap())));
        markers = (page.next_key_marker, page.next_upload_id_marker);
    }
    assert_eq!(listed, opened);
}

#[tokio::test]
async fn metadata_may_have_two_kibibytes() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let put = |bytes| {
        bucket
            .put("key", "")
            .metadata("a", "x".repeat(bytes))
            .send()
    };
    assert_eq!(code(put(2047).await), "ok");
    assert_eq!(code(put(2048).await), "MetadataTooLarge");
}
