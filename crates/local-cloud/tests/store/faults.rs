//! Each store fault does what the manual says, and no more.

use std::time::{Duration, Instant};

use skysort_local_cloud::UploadMoment;

use crate::{
    harness::{self, Machine},
    support::{Bucket, NO_REPLY, code, pattern},
};

fn differing_bytes(a: &[u8], b: &[u8]) -> usize {
    assert_eq!(a.len(), b.len());
    a.iter().zip(b).filter(|(a, b)| a != b).count()
}

#[tokio::test]
async fn refusals_store_nothing_and_can_be_switched_off() {
    let Machine { bucket, .. } = &Machine::start("").await;
    for (faults, expected) in [
        ("--slow-down 100%", "SlowDown"),
        ("--rate-left 0%", "SlowDown"),
        ("--internal-error 100%", "InternalError"),
        ("--conflict 100%", "ConditionalRequestConflict"),
        ("--request-timeout 100%", "RequestTimeout"),
        ("--expired-credentials", "ExpiredToken"),
        ("--outage", NO_REPLY),
    ] {
        bucket.set_faults(faults).await;
        assert_eq!(
            code(
                bucket
                    .put("key", pattern(4 << 20))
                    .if_none_match("*")
                    .send()
                    .await
            ),
            expected,
            "{faults}"
        );
        bucket.set_faults("").await;
        assert_eq!(code(bucket.read("key").await), "NoSuchKey", "{faults}");
    }
    assert_eq!(
        code(
            bucket
                .put("faults", "--nonsense")
                .bucket("local-cloud-control")
                .send()
                .await
        ),
        "InvalidArgument"
    );
}

#[tokio::test]
async fn a_write_lands_though_its_reply_is_lost() {
    let machine = Machine::start("--lost-reply 100% --fault-keys manifest").await;
    assert_eq!(code(machine.bucket.put("other", "data").send().await), "ok");
    assert_eq!(
        code(
            machine
                .bucket
                .put("manifest", "data")
                .if_none_match("*")
                .send()
                .await
        ),
        NO_REPLY
    );
    let line = machine.log().pop().unwrap();
    let fields = [
        "op",
        "key",
        "bytes",
        "status",
        "worker",
        "if_none_match",
        "fault",
    ]
    .map(|field| line[field].to_string());
    assert_eq!(
        fields.join(" "),
        r#""put" "manifest" 4 200 null "*" "lost-reply""#
    );
    assert_eq!(machine.bucket.read("manifest").await.unwrap(), b"data");
}

#[tokio::test]
async fn a_slowly_acknowledged_write_is_visible_first() {
    let Machine { bucket, .. } =
        &Machine::start("--slow-ack 100% --stall-time 1h --fault-keys key").await;
    tokio::select! {
        answer = bucket.put("key", "data").send() => panic!("acknowledged early: {answer:?}"),
        () = async { while bucket.read("key").await.is_err() {} } => {}
    }
}

#[tokio::test]
async fn downloads_are_stalled_flipped_or_cut_but_the_object_stays_sound() {
    let (Machine { bucket, .. }, data) = (&Machine::start("").await, pattern(1 << 20));
    bucket.put("key", data.clone()).send().await.unwrap();

    bucket.set_faults("--flip-byte 100%").await;
    assert_eq!(
        differing_bytes(&bucket.read("key").await.unwrap(), &data),
        1
    );

    bucket.set_faults("--cut-body 100%").await;
    let download = bucket
        .s3
        .get_object()
        .bucket("data")
        .key("key")
        .send()
        .await
        .unwrap();
    assert!(download.body.collect().await.is_err());

    bucket.set_faults("--stall 100% --stall-time 300ms").await;
    let start = Instant::now();
    assert!(bucket.read("key").await.unwrap() == data);
    assert!(start.elapsed() >= Duration::from_millis(300));
}

#[tokio::test]
async fn only_intermediates_are_lost_or_corrupted() {
    let (Machine { bucket, .. }, data) = (
        &Machine::start("--corrupt-object 100%").await,
        pattern(1 << 20),
    );
    let sound = bucket
        .put("input", data.clone())
        .send()
        .await
        .unwrap()
        .e_tag;
    assert_eq!(
        bucket
            .put("_work/run", data.clone())
            .send()
            .await
            .unwrap()
            .e_tag,
        sound
    );
    assert_eq!(
        differing_bytes(&bucket.read("input").await.unwrap(), &data),
        0
    );
    assert_eq!(
        differing_bytes(&bucket.read("_work/run").await.unwrap(), &data),
        1
    );

    bucket.set_faults("--lose-object 100%").await;
    for key in ["input", "_work/run"] {
        bucket.put(key, "data").send().await.unwrap();
    }
    assert_eq!(bucket.keys().await, ["input"]);
}

#[tokio::test]
async fn short_pages_and_failed_deletes_lose_no_key() {
    let machine = Machine::start("--short-page 70% --failed-delete 50%").await;
    let keys = machine.bucket.fill(40).await;
    let bulk = machine.bucket.delete(&keys).send().await.unwrap();
    let failed: Vec<_> = bulk
        .errors()
        .iter()
        .map(|error| error.key().unwrap())
        .collect();
    assert!((1..40).contains(&failed.len()));
    assert_eq!(machine.bucket.list("", None, 5).await, failed);
    assert!(
        machine
            .log()
            .iter()
            .any(|line| line["fault"] == "short-page")
    );
}

#[tokio::test]
async fn a_seed_repeats_its_faults() {
    async fn history(seed: u32) -> Vec<String> {
        let machine =
            Machine::start(&format!("--slow-down 50% --fault-keys key --seed {seed}")).await;
        let mut codes = Vec::new();
        for _ in 0..32 {
            codes.push(code(machine.bucket.read("key").await));
        }
        codes
    }
    assert_eq!(history(1).await, history(1).await);
    assert_ne!(history(1).await, history(2).await);
}

#[tokio::test]
async fn an_unread_download_is_closed() {
    let machine = Machine::start("--idle-timeout 1s").await;
    machine
        .bucket
        .put("key", pattern(64 << 20))
        .send()
        .await
        .unwrap();
    let download = machine
        .bucket
        .s3
        .get_object()
        .bucket("data")
        .key("key")
        .send()
        .await
        .unwrap();
    while !machine.log().iter().any(|line| line["op"] == "get") {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(download.body.collect().await.is_err());
}

#[tokio::test]
async fn a_worker_killed_during_an_upload_stores_all_or_nothing() {
    let machine = Machine::start("").await;
    for (moment, expected) in [
        (UploadMoment::Midway, "NoSuchKey"),
        (UploadMoment::Stored, "ok"),
    ] {
        let pass = machine.enrol(1 << 30).await;
        pass.handle
            .on_upload(Box::new(move |reached| reached == moment));
        assert_eq!(
            code(
                Bucket::new(&pass.env, "data")
                    .put("key", pattern(1 << 20))
                    .send()
                    .await
            ),
            NO_REPLY
        );
        assert_eq!(code(machine.bucket.read("key").await), expected);
    }
}

#[tokio::test]
async fn objects_of_any_name_outlast_a_restart_and_one_folder_serves_one_cloud() {
    let Machine { cloud, bucket, dir } = Machine::start("").await;
    let keys = ["../up", "/lead", "a", "a/", "a//b", &"long".repeat(256)];
    for key in keys.iter().chain(&["gone"]) {
        bucket.put(key, *key).send().await.unwrap();
    }
    bucket.delete(&["gone".to_owned()]).send().await.unwrap();
    let refusal = harness::start(dir.path(), "").await.err().unwrap();
    assert!(format!("{refusal:#}").contains("another local-cloud"));
    cloud.stop().await;

    let cloud = harness::start(dir.path(), "").await.unwrap();
    let bucket = Bucket::new(&cloud.env(), "data");
    assert_eq!(bucket.keys().await, keys);
    for key in keys {
        assert_eq!(bucket.read(key).await.unwrap(), key.as_bytes());
    }
}

#[tokio::test]
async fn invoke_needs_sound_and_current_credentials() {
    use aws_sdk_lambda::config::{BehaviorVersion, Credentials, Region};

    let machine = Machine::start("").await;
    let env = machine.cloud.env();
    let invoke = async |secret: &str| {
        let config = aws_sdk_lambda::Config::builder()
            .behavior_version(BehaviorVersion::latest())
            .region(Region::new("us-east-1"))
            .endpoint_url(&env["AWS_ENDPOINT_URL"])
            .credentials_provider(Credentials::new(
                &env["AWS_ACCESS_KEY_ID"],
                secret,
                None,
                None,
                "test",
            ))
            .http_client(aws_smithy_http_client::Builder::new().build_http());
        code(
            aws_sdk_lambda::Client::from_conf(config.build())
                .invoke()
                .function_name("absent")
                .send()
                .await,
        )
    };
    assert_eq!(
        invoke(&env["AWS_SECRET_ACCESS_KEY"]).await,
        "ResourceNotFoundException"
    );
    assert_eq!(invoke("wrong").await, "InvalidSignatureException");
    machine.bucket.set_faults("--expired-credentials").await;
    assert_eq!(
        invoke(&env["AWS_SECRET_ACCESS_KEY"]).await,
        "ExpiredTokenException"
    );
}

#[tokio::test]
async fn a_hung_upload_outlasts_the_idle_timeout_and_stores_nothing() {
    let Machine { bucket, .. } = &Machine::start("--hang-upload 100% --idle-timeout 200ms").await;
    let uploads = [0, 10, 8 << 20].map(|bytes| Box::pin(bucket.put("key", pattern(bytes)).send()));
    let first_answer = futures::future::select_all(uploads);
    assert!(
        tokio::time::timeout(Duration::from_secs(1), first_answer)
            .await
            .is_err()
    );
    assert_eq!(code(bucket.read("key").await), "NoSuchKey");
}
