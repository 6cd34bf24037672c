//! Checksums are reported as S3 reports them. The expected values are computed here, from the
//! bytes.

use aws_sdk_s3::{
    operation::{
        get_object_attributes::builders::GetObjectAttributesFluentBuilder,
        head_object::builders::HeadObjectFluentBuilder,
    },
    types::{
        ChecksumAlgorithm, ChecksumMode, ChecksumType, CompletedMultipartUpload, CompletedPart,
        ObjectAttributes,
    },
};
use base64::prelude::{BASE64_STANDARD, Engine};
use crc_fast::{CrcAlgorithm, checksum};

use crate::{
    fleet::Members,
    harness::Machine,
    support::{Bucket, code, pattern},
};

const PART_BYTES: usize = 5 << 20;
const OBJECT_BYTES: usize = 2 * PART_BYTES + 7;

fn crc32(bytes: &[u8]) -> [u8; 4] {
    (checksum(CrcAlgorithm::Crc32IsoHdlc, bytes) as u32).to_be_bytes()
}

fn crc32_text(bytes: &[u8]) -> Option<String> {
    Some(BASE64_STANDARD.encode(crc32(bytes)))
}

fn crc64_text(bytes: &[u8]) -> Option<String> {
    Some(BASE64_STANDARD.encode(checksum(CrcAlgorithm::Crc64Nvme, bytes).to_be_bytes()))
}

fn head(bucket: &Bucket) -> HeadObjectFluentBuilder {
    bucket.head("key").checksum_mode(ChecksumMode::Enabled)
}

fn attributes(bucket: &Bucket) -> GetObjectAttributesFluentBuilder {
    let request = bucket
        .s3
        .get_object_attributes()
        .bucket(&bucket.name)
        .key("key");
    request
        .object_attributes(ObjectAttributes::Checksum)
        .object_attributes(ObjectAttributes::ObjectParts)
}

/// Uploads the pattern in three parts, each with a CRC-32.
async fn upload(bucket: &Bucket, algorithm: Option<ChecksumAlgorithm>, kind: Option<ChecksumType>) {
    let Bucket { s3, name, .. } = bucket;
    let create = s3.create_multipart_upload().bucket(name).key("key");
    let created = create
        .set_checksum_algorithm(algorithm)
        .set_checksum_type(kind)
        .send()
        .await
        .unwrap();
    let id = created.upload_id.unwrap();
    let mut parts = CompletedMultipartUpload::builder();
    for (bytes, number) in pattern(OBJECT_BYTES).chunks(PART_BYTES).zip(1..) {
        let part = s3
            .upload_part()
            .bucket(name)
            .key("key")
            .upload_id(&id)
            .part_number(number);
        let stored = part.body(bytes.to_vec().into()).send().await.unwrap();
        let part = CompletedPart::builder()
            .part_number(number)
            .set_e_tag(stored.e_tag);
        parts = parts.parts(part.set_checksum_crc32(stored.checksum_crc32).build());
    }
    let complete = s3
        .complete_multipart_upload()
        .bucket(name)
        .key("key")
        .upload_id(id);
    complete
        .multipart_upload(parts.build())
        .send()
        .await
        .unwrap();
}

#[tokio::test]
async fn a_composite_checksum_comes_with_each_parts_size_and_checksum() {
    let members = Members::start("").await;
    let bucket = &members.through(0);
    let data = pattern(OBJECT_BYTES);
    upload(bucket, Some(ChecksumAlgorithm::Crc32), None).await;
    let composite = crc32_text(&data.chunks(PART_BYTES).flat_map(crc32).collect::<Vec<_>>());

    let whole = head(bucket).send().await.unwrap();
    assert_eq!(
        whole.checksum_crc32,
        composite.as_ref().map(|crc| format!("{crc}-3"))
    );
    assert_eq!(whole.checksum_type, Some(ChecksumType::Composite));
    assert!(whole.e_tag.unwrap().ends_with("-3\""));
    assert!(bucket.read("key").await.unwrap() == data);
    let listed = bucket.objects().await.remove(0);
    assert_eq!(listed.checksum_algorithm(), [ChecksumAlgorithm::Crc32]);
    assert_eq!(listed.checksum_type, Some(ChecksumType::Composite));

    let mut marker = None;
    for (index, bytes) in data.chunks(PART_BYTES).enumerate() {
        let page = attributes(bucket)
            .max_parts(1)
            .set_part_number_marker(marker)
            .send()
            .await
            .unwrap();
        assert_eq!(page.checksum.unwrap().checksum_crc32, composite);
        assert_eq!(page.object_size, None);
        let page = page.object_parts.unwrap();
        assert_eq!(page.is_truncated, Some(index < 2));
        assert_eq!(page.parts()[0].size, Some(bytes.len() as i64));
        assert_eq!(page.parts()[0].checksum_crc32, crc32_text(bytes));
        marker = page.next_part_number_marker;

        let get = bucket.get("key").part_number(index as i32 + 1);
        let part = get
            .checksum_mode(ChecksumMode::Enabled)
            .send()
            .await
            .unwrap();
        assert_eq!(part.checksum_crc32, crc32_text(bytes));
        assert_eq!(part.parts_count, Some(3));
        assert!(part.body.collect().await.unwrap().to_vec() == bytes);
    }
    assert_eq!(
        code(bucket.get("key").part_number(4).send().await),
        "InvalidPartNumber"
    );
}

#[tokio::test]
async fn a_full_object_checksum_hides_the_parts() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let data = pattern(OBJECT_BYTES);
    upload(
        bucket,
        Some(ChecksumAlgorithm::Crc32),
        Some(ChecksumType::FullObject),
    )
    .await;
    let whole = head(bucket).send().await.unwrap();
    assert_eq!(whole.checksum_crc32, crc32_text(&data));
    assert_eq!(whole.checksum_type, Some(ChecksumType::FullObject));
    let parts = attributes(bucket)
        .send()
        .await
        .unwrap()
        .object_parts
        .unwrap();
    assert_eq!((parts.total_parts_count, parts.parts().len()), (Some(3), 0));
    let last = head(bucket).part_number(3).send().await.unwrap();
    assert_eq!((last.content_length, last.checksum_crc32), (Some(7), None));

    upload(bucket, None, None).await;
    assert_eq!(
        head(bucket).send().await.unwrap().checksum_crc64_nvme,
        crc64_text(&data)
    );
}

#[tokio::test]
async fn a_plain_upload_keeps_its_own_checksum_or_gets_the_default_or_none() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let reported = async || {
        let head = head(bucket).send().await.unwrap();
        (head.checksum_crc32, head.checksum_crc64_nvme)
    };
    bucket.put("key", "data").send().await.unwrap();
    assert_eq!(reported().await, (crc32_text(b"data"), None));
    assert_eq!(
        head(bucket)
            .range("bytes=0-1")
            .send()
            .await
            .unwrap()
            .checksum_crc32,
        None
    );
    assert!(
        attributes(bucket)
            .send()
            .await
            .unwrap()
            .object_parts
            .is_none()
    );

    let no_checksum = aws_sdk_s3::Config::builder()
        .request_checksum_calculation(aws_sdk_s3::config::RequestChecksumCalculation::WhenRequired);
    bucket
        .put("key", "data")
        .customize()
        .config_override(no_checksum)
        .send()
        .await
        .unwrap();
    assert_eq!(reported().await, (None, crc64_text(b"data")));

    bucket.set_faults("--drop-checksum 100%").await;
    bucket.put("key", "data").send().await.unwrap();
    assert_eq!(reported().await, (None, None));
    upload(bucket, Some(ChecksumAlgorithm::Crc32), None).await;
    assert_eq!(reported().await, (None, None));
}
