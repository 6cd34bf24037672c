//! An upload has one end, whichever stores its completion and its abort go to.

use aws_sdk_s3::types::{CompletedMultipartUpload, CompletedPart};
use tokio::time::{Instant, sleep};

use super::rig::Rig;
use crate::support::pattern;

const RACES: u32 = 40;

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_does_not_land_once_its_abort_has_been_answered() {
    for arguments in ["", "--copies 1"] {
        let rig = Rig::start(3, arguments).await;
        let (writer, other) = (rig.front(), rig.through(0));
        let mut span = None;
        // The first completion runs alone. The aborts of the others are spread over its time.
        for race in 0..=RACES {
            let key = &format!("key-{race}");
            let upload = writer.s3.create_multipart_upload().bucket("data").key(key);
            let id = upload.send().await.unwrap().upload_id.unwrap();
            let part = writer.s3.upload_part().bucket("data").key(key);
            let part = part.upload_id(&id).part_number(1);
            let etag = part.body(pattern(4 << 20).into()).send().await.unwrap();
            let part = CompletedPart::builder()
                .part_number(1)
                .set_e_tag(etag.e_tag);
            let complete = (writer
                .s3
                .complete_multipart_upload()
                .bucket("data")
                .key(key))
            .upload_id(&id)
            .multipart_upload(
                CompletedMultipartUpload::builder()
                    .parts(part.build())
                    .build(),
            );
            let Some(span) = span else {
                let started = Instant::now();
                complete.send().await.unwrap();
                span = Some(started.elapsed());
                continue;
            };
            let abort = async {
                sleep(span * (race - 1) / RACES).await;
                let abort = other.s3.abort_multipart_upload().bucket("data").key(key);
                let is_aborted = abort.upload_id(&id).send().await.is_ok();
                let head = other.head(key).send().await;
                is_aborted && head.is_err_and(|it| it.into_service_error().is_not_found())
            };
            if let (_, true) = tokio::join!(complete.send(), abort) {
                assert!(other.head(key).send().await.is_err(), "{key} has landed");
            }
        }
    }
}
