//! Storage classes, and what a bucket's settings change: versions, who pays, encryption. Also
//! host-name addressing.

use aws_sdk_s3::types::{
    BucketVersioningStatus, Delete, ObjectIdentifier, Payer, RequestPayer,
    RequestPaymentConfiguration, ServerSideEncryption, ServerSideEncryptionByDefault,
    ServerSideEncryptionConfiguration, ServerSideEncryptionRule, StorageClass,
    VersioningConfiguration,
};
use serde_json::json;

use crate::{
    fleet::Members,
    harness::Machine,
    support::{Bucket, code},
};

#[tokio::test]
async fn classes_are_listed_and_archives_cannot_be_read() {
    let Machine { bucket, .. } = &Machine::start("").await;
    for (class, answer) in [
        ("STANDARD", "ok"),
        ("STANDARD_IA", "ok"),
        ("GLACIER_IR", "ok"),
        ("GLACIER", "InvalidObjectState"),
        ("DEEP_ARCHIVE", "InvalidObjectState"),
    ] {
        bucket
            .put("key", "data")
            .storage_class(class.into())
            .send()
            .await
            .unwrap();
        assert_eq!(bucket.objects().await[0].storage_class, Some(class.into()));
        let shown = bucket.head("key").send().await.unwrap().storage_class;
        assert_eq!(
            shown,
            (class != "STANDARD").then(|| StorageClass::from(class))
        );
        assert_eq!(code(bucket.read("key").await), answer);
    }
    let unknown = bucket.put("key", "data").storage_class("ATTIC".into());
    assert_eq!(code(unknown.send().await), "InvalidStorageClass");
}

/// Each version's key and id, and whether it is the latest, read one to a page.
async fn versions(bucket: &Bucket) -> Vec<(String, String, bool)> {
    let mut found = Vec::new();
    let mut request = bucket
        .s3
        .list_object_versions()
        .bucket(&bucket.name)
        .max_keys(1);
    loop {
        let page = request.clone().send().await.unwrap();
        let objects = page
            .versions()
            .iter()
            .map(|it| (it.key(), it.version_id(), it.is_latest));
        let markers = page
            .delete_markers()
            .iter()
            .map(|it| (it.key(), it.version_id(), it.is_latest));
        for (key, id, is_latest) in objects.chain(markers) {
            found.push((
                key.unwrap().to_owned(),
                id.unwrap().to_owned(),
                is_latest.unwrap(),
            ));
        }
        if page.is_truncated != Some(true) {
            return found;
        }
        request = request
            .set_key_marker(page.next_key_marker)
            .set_version_id_marker(page.next_version_id_marker);
    }
}

#[tokio::test]
async fn a_versioned_bucket_keeps_everything_until_it_is_deleted_by_version() {
    let members = Members::start("").await;
    let bucket = &members.through(0);
    let Bucket { s3, name, .. } = &members.through(1);
    bucket.put("key", "first").send().await.unwrap();
    let enabled = VersioningConfiguration::builder()
        .status(BucketVersioningStatus::Enabled)
        .build();
    s3.put_bucket_versioning()
        .bucket(name)
        .versioning_configuration(enabled)
        .send()
        .await
        .unwrap();
    let status = s3
        .get_bucket_versioning()
        .bucket(name)
        .send()
        .await
        .unwrap()
        .status;
    assert_eq!(status, Some(BucketVersioningStatus::Enabled));

    let second = bucket
        .put("key", "second")
        .send()
        .await
        .unwrap()
        .version_id
        .unwrap();
    let delete = || s3.delete_object().bucket(name).key("key");
    let marker = delete().send().await.unwrap().version_id.unwrap();
    assert_eq!(code(bucket.read("key").await), "NoSuchKey");
    assert!(bucket.keys().await.is_empty());
    let expected = [(&*marker, true), (&*second, false), ("null", false)];
    let expected = expected.map(|(id, is_latest)| ("key".to_owned(), id.to_owned(), is_latest));
    assert_eq!(versions(bucket).await, expected);
    let old = bucket.get("key").version_id("null").send().await.unwrap();
    assert_eq!(old.body.collect().await.unwrap().to_vec(), b"first");
    assert_eq!(
        code(s3.delete_bucket().bucket(name).send().await),
        "BucketNotEmpty"
    );

    for (removed, uncovered) in [(marker, "second"), (second, "first")] {
        delete().version_id(removed).send().await.unwrap();
        assert_eq!(bucket.read("key").await.unwrap(), uncovered.as_bytes());
    }

    bucket.delete(&bucket.fill(5).await).send().await.unwrap();
    let left = versions(bucket).await;
    assert_eq!(left.len(), 11);
    let all = left.into_iter().map(|(key, id, _)| {
        ObjectIdentifier::builder()
            .key(key)
            .version_id(id)
            .build()
            .unwrap()
    });
    let all = Delete::builder()
        .set_objects(Some(all.collect()))
        .build()
        .unwrap();
    s3.delete_objects()
        .bucket(name)
        .delete(all)
        .send()
        .await
        .unwrap();
    assert_eq!(versions(bucket).await, []);
}

#[tokio::test]
async fn a_requester_pays_bucket_refuses_those_who_do_not_offer_to() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let Bucket { s3, name, .. } = bucket;
    let keys = bucket.fill(1).await;
    let payer = RequestPaymentConfiguration::builder()
        .payer(Payer::Requester)
        .build()
        .unwrap();
    s3.put_bucket_request_payment()
        .bucket(name)
        .request_payment_configuration(payer)
        .send()
        .await
        .unwrap();
    for (payer, answer) in [
        (None, "AccessDenied"),
        (Some(RequestPayer::Requester), "ok"),
    ] {
        let codes = [
            code(
                bucket
                    .get(&keys[0])
                    .set_request_payer(payer.clone())
                    .send()
                    .await,
            ),
            code(
                bucket
                    .put("new", "data")
                    .set_request_payer(payer.clone())
                    .send()
                    .await,
            ),
            code(
                s3.list_objects_v2()
                    .bucket(name)
                    .set_request_payer(payer.clone())
                    .send()
                    .await,
            ),
            code(bucket.delete(&keys).set_request_payer(payer).send().await),
        ];
        assert_eq!(codes, [answer; 4]);
    }
}

#[tokio::test]
async fn a_policy_can_demand_an_encryption_header() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let deny = |condition| {
        let policy = json!({"Version": "2012-10-17", "Statement": [{
            "Effect": "Deny", "Principal": "*", "Action": "s3:PutObject",
            "Resource": "arn:aws:s3:::data/secret/*", "Condition": condition,
        }]});
        bucket
            .s3
            .put_bucket_policy()
            .bucket("data")
            .policy(policy.to_string())
            .send()
    };
    let header = "s3:x-amz-server-side-encryption";
    for (condition, answers) in [
        (
            json!({"Null": {header: true}}),
            ["AccessDenied", "ok", "ok"],
        ),
        (
            json!({"StringNotEquals": {header: "aws:kms"}}),
            ["AccessDenied", "AccessDenied", "ok"],
        ),
    ] {
        deny(condition).await.unwrap();
        let asked = [
            None,
            Some(ServerSideEncryption::Aes256),
            Some(ServerSideEncryption::AwsKms),
        ];
        for (encryption, answer) in asked.into_iter().zip(answers) {
            let put = bucket
                .put("secret/key", "data")
                .set_server_side_encryption(encryption);
            assert_eq!(code(put.send().await), answer);
        }
        assert_eq!(code(bucket.put("open/key", "data").send().await), "ok");
    }
    let unenforced = json!({"Bool": {"aws:SecureTransport": false}});
    assert_eq!(code(deny(unenforced).await), "NotImplemented");
}

#[tokio::test]
async fn a_scratch_bucket_can_be_denied_and_deleted_like_any_other() {
    let Machine { cloud, .. } = &Machine::start("").await;
    let name = "skysort-scratch-0";
    let bucket = Bucket::new(&cloud.env(), name);
    let s3 = &bucket.s3;
    let answers = async || {
        [
            code(bucket.put("key", "data").send().await),
            code(bucket.read("key").await),
            code(s3.list_objects_v2().bucket(name).send().await),
            code(bucket.delete(&["key".to_owned()]).send().await),
        ]
    };
    let deny = |suffixes: &[&str]| {
        let resources = suffixes.iter().map(|it| format!("arn:aws:s3:::{name}{it}"));
        let policy = json!({"Statement": [
            {"Effect": "Deny", "Action": "s3:*", "Resource": Vec::from_iter(resources)}
        ]});
        let request = s3.put_bucket_policy().bucket(name);
        request.policy(policy.to_string()).send()
    };
    assert_eq!(code(deny(&["/some/*"]).await), "NotImplemented");
    deny(&["", "/*"]).await.unwrap();
    assert_eq!(answers().await, ["AccessDenied"; 4]);

    s3.delete_bucket().bucket(name).send().await.unwrap();
    assert_eq!(answers().await, ["NoSuchBucket"; 4]);
    let listed = s3.list_buckets().send().await.unwrap();
    assert!(listed.buckets().iter().all(|it| it.name() != Some(name)));
    s3.create_bucket().bucket(name).send().await.unwrap();
    assert_eq!(answers().await, ["ok"; 4]);
}

#[tokio::test]
async fn objects_take_their_buckets_default_encryption() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let Bucket { s3, name, .. } = bucket;
    let put = bucket.put("key", "data").send().await.unwrap();
    assert_eq!(
        put.server_side_encryption,
        Some(ServerSideEncryption::Aes256)
    );

    let kms = ServerSideEncryptionByDefault::builder().sse_algorithm(ServerSideEncryption::AwsKms);
    let rule = ServerSideEncryptionRule::builder()
        .apply_server_side_encryption_by_default(kms.kms_master_key_id("my-key").build().unwrap())
        .bucket_key_enabled(false);
    let setting = ServerSideEncryptionConfiguration::builder()
        .rules(rule.build())
        .build()
        .unwrap();
    let request = s3.put_bucket_encryption().bucket(name);
    request
        .server_side_encryption_configuration(setting.clone())
        .send()
        .await
        .unwrap();
    let shown = s3
        .get_bucket_encryption()
        .bucket(name)
        .send()
        .await
        .unwrap();
    assert_eq!(shown.server_side_encryption_configuration, Some(setting));
    bucket.put("key", "data").send().await.unwrap();
    assert_eq!(
        bucket.head("key").send().await.unwrap().ssekms_key_id(),
        Some("my-key")
    );
}

#[tokio::test]
async fn a_bucket_can_be_named_in_the_host() {
    for options in ["", "--tls"] {
        let machine = Machine::start(options).await;
        let mut env = machine.cloud.env();
        let endpoint = env["AWS_ENDPOINT_URL"].replace("127.0.0.1", "s3.localhost");
        env.insert("AWS_ENDPOINT_URL".to_owned(), endpoint);
        let by_host = Bucket::new(&env, "data");
        by_host.put("deep/key", "data").send().await.unwrap();
        assert_eq!(by_host.keys().await, ["deep/key"]);
        assert_eq!(machine.bucket.read("deep/key").await.unwrap(), b"data");
        let put = &machine.log()[0];
        assert_eq!([&put["bucket"], &put["key"]], ["data", "deep/key"]);
    }
}
