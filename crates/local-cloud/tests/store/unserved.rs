//! What the store does not serve is refused, and harms nothing.

use aws_sdk_s3::{
    config::http::HttpRequest,
    types::{CompletedMultipartUpload, CompletedPart, Delete, ObjectIdentifier},
};

use crate::{harness::Machine, support::code};

fn with_query(name: &'static str) -> impl Fn(&mut HttpRequest) + Send + Sync {
    move |request| {
        let plain = request.uri().split('?').next().unwrap();
        request.set_uri(format!("{plain}?{name}")).unwrap();
    }
}

#[tokio::test]
async fn an_operation_that_looks_like_a_plain_one_is_not_taken_for_it() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let remove_bucket = bucket.s3.delete_bucket().bucket("data").customize();
    let remove_bucket = remove_bucket.mutate_request(with_query("metadataConfiguration"));
    assert_eq!(code(remove_bucket.send().await), "NotImplemented");

    bucket.put("key", "kept").send().await.unwrap();
    for name in ["encryption", "annotation", "renameObject"] {
        let put = bucket.put("key", "a note").customize();
        let delete = bucket.s3.delete_object().bucket("data").key("key");
        let delete = delete.customize().mutate_request(with_query(name));
        let get = bucket.get("key").customize();
        let codes = [
            code(put.mutate_request(with_query(name)).send().await),
            code(delete.send().await),
            code(get.mutate_request(with_query(name)).send().await),
        ];
        assert_eq!(codes, ["NotImplemented"; 3], "{name}");
    }
    let append = bucket.put("key", "more").write_offset_bytes(4);
    assert_eq!(code(append.send().await), "NotImplemented");

    let doomed = ObjectIdentifier::builder().key("key").e_tag("another");
    let delete = Delete::builder().objects(doomed.build().unwrap()).build();
    let delete = bucket.delete(&[]).delete(delete.unwrap());
    assert_eq!(code(delete.send().await), "NotImplemented");
    assert_eq!(bucket.read("key").await.unwrap(), b"kept");
}

#[tokio::test]
async fn an_empty_upload_that_gets_no_100_continue_ends_its_connection() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let put = bucket.put("empty", "").if_match("missing").customize();
    let put = put.mutate_request(|request| {
        request.headers_mut().insert("expect", "100-continue");
    });
    // The SDK shows the headers only of a refusal.
    let refusal = put.send().await.unwrap_err();
    let headers = refusal.raw_response().unwrap().headers();
    assert_eq!(headers.get("connection"), Some("close"));
}

#[tokio::test]
async fn a_lock_or_a_check_that_would_not_be_kept_is_refused() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let create = |is_locked| {
        let create = bucket.s3.create_bucket().bucket("locked");
        create.object_lock_enabled_for_bucket(is_locked).send()
    };
    assert_eq!(code(create(true).await), "NotImplemented");
    create(false).await.unwrap();
    for (name, value) in [
        ("x-amz-object-lock-mode", "COMPLIANCE"),
        ("x-amz-object-lock-legal-hold", "ON"),
        ("x-amz-server-side-encryption-customer-algorithm", "AES256"),
        ("x-amz-checksum-sha512", "AAAA"),
        ("x-amz-trailer", "x-amz-checksum-xxhash64"),
    ] {
        let put = bucket.put("key", "").customize();
        let put =
            put.mutate_request(move |request| drop(request.headers_mut().insert(name, value)));
        assert_eq!(code(put.send().await), "NotImplemented", "{name}");
    }
    assert_eq!(bucket.keys().await, [""; 0]);
}

#[tokio::test]
async fn parts_must_have_the_size_that_is_claimed_for_them() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let s3 = &bucket.s3;
    let upload = s3.create_multipart_upload().bucket("data").key("key");
    let id = upload.send().await.unwrap().upload_id.unwrap();
    let part = s3.upload_part().bucket("data").key("key").upload_id(&id);
    let part = part.part_number(1).body(b"four".to_vec().into());
    let etag = part.send().await.unwrap().e_tag;
    let part = CompletedPart::builder().part_number(1).set_e_tag(etag);
    let parts = CompletedMultipartUpload::builder().parts(part.build());
    let complete = s3.complete_multipart_upload().bucket("data").key("key");
    let complete = complete.upload_id(id).multipart_upload(parts.build());
    let wrong = complete.clone().mpu_object_size(5);
    assert_eq!(code(wrong.send().await), "InvalidRequest");
    complete.mpu_object_size(4).send().await.unwrap();
}

#[tokio::test]
async fn a_copy_with_a_malformed_condition_replaces_nothing() {
    let Machine { bucket, .. } = &Machine::start("").await;
    bucket.put("source", "old").send().await.unwrap();
    bucket.put("key", "kept").send().await.unwrap();
    let copy = bucket.s3.copy_object().bucket("data").key("key");
    let (copy, etag) = (copy.copy_source("data/source"), r#"\"stale\""#);
    for copy in [copy.clone().if_match(etag), copy.if_none_match(etag)] {
        assert_eq!(code(copy.send().await), "InvalidArgument");
    }
    assert_eq!(bucket.read("key").await.unwrap(), b"kept");
}

#[tokio::test]
async fn a_copied_part_is_never_cut_to_fit_its_source() {
    let Machine { bucket, .. } = &Machine::start("").await;
    bucket.put("source", "0123").send().await.unwrap();
    let opening = bucket.s3.create_multipart_upload().bucket("data").key("k");
    let copy = (bucket.s3.upload_part_copy().bucket("data").key("k"))
        .set_upload_id(opening.send().await.unwrap().upload_id)
        .part_number(1)
        .copy_source("data/source");
    let copy = async |range| code(copy.clone().copy_source_range(range).send().await);
    for range in ["bytes=1-4", "bytes=4-5", "bytes=1-", "bytes=-2"] {
        assert_eq!(copy(range).await, "InvalidArgument", "{range}");
    }
    assert_eq!(copy("bytes=1-3").await, "ok");
}

#[tokio::test]
async fn a_list_of_parts_keeps_to_its_marker_and_its_size() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let opening = bucket.s3.create_multipart_upload().bucket("data").key("k");
    let id = opening.send().await.unwrap().upload_id.unwrap();
    for number in [1, 2, 10, 11] {
        let part = bucket.s3.upload_part().bucket("data").key("k");
        part.upload_id(&id)
            .part_number(number)
            .send()
            .await
            .unwrap();
    }
    let page = async |after| {
        let list = bucket
            .s3
            .list_parts()
            .bucket("data")
            .key("k")
            .upload_id(&id);
        let page = list
            .part_number_marker(after)
            .max_parts(2)
            .send()
            .await
            .unwrap();
        let numbers = Vec::from_iter(page.parts().iter().flat_map(|it| it.part_number));
        (
            numbers,
            page.is_truncated.unwrap(),
            page.next_part_number_marker.unwrap_or_default(),
        )
    };
    assert_eq!(page("1").await, (vec![2, 10], true, "10".to_owned()));
    assert_eq!(page("10").await, (vec![11], false, "11".to_owned()));
}
