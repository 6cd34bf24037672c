//! Workers beyond one process's share are served by child processes. This test's own binary plays
//! those children.

#[path = "store/support.rs"]
mod support;

use std::{num::NonZeroU32, time::Duration};

use libtest_mimic::{Arguments, Trial};
use skysort_local_cloud::{Cloud, Options, UploadMoment};
use support::{Bucket, NO_REPLY, code, pattern};
use tokio::runtime::Runtime;

fn main() {
    if std::env::args().any(|argument| argument == "--annex") {
        return Runtime::new().unwrap().block_on(serve_as_annex());
    }
    let trial = Trial::test(
        "annexes_serve_the_same_store_and_end_with_the_cloud",
        || {
            Runtime::new()?.block_on(annexes_serve_the_same_store_and_end_with_the_cloud());
            Ok(())
        },
    );
    libtest_mimic::run(&Arguments::from_args(), vec![trial]).exit();
}

async fn serve_as_annex() {
    let cloud = Cloud::start(
        Options {
            annex: true,
            ..Options::new("")
        },
        "".into(),
    )
    .await
    .unwrap();
    println!("{}", serde_json::json!({ "env": cloud.env() }));
    std::future::pending().await
}

async fn annexes_serve_the_same_store_and_end_with_the_cloud() {
    let dir = tempfile::tempdir().unwrap();
    let mut options = Options {
        workers_per_process: NonZeroU32::MIN,
        ..Options::new(dir.path())
    };
    options.conditions.latency = Duration::ZERO;
    let cloud = Cloud::start(options, std::env::current_exe().unwrap())
        .await
        .unwrap();
    let laptop = Bucket::new(&cloud.env(), "data").create().await;
    let workers = cloud.workers().unwrap();
    let (first, second) = (
        workers.enrol("first", 1 << 30).await.unwrap(),
        workers.enrol("second", 1 << 30).await.unwrap(),
    );
    assert_eq!(
        first.env["AWS_ENDPOINT_URL"],
        cloud.env()["AWS_ENDPOINT_URL"]
    );
    assert_ne!(
        second.env["AWS_ENDPOINT_URL"],
        cloud.env()["AWS_ENDPOINT_URL"]
    );

    let annexed = Bucket::new(&second.env, "data");
    annexed
        .put("key", pattern(1 << 20))
        .if_none_match("*")
        .send()
        .await
        .unwrap();
    assert_eq!(
        code(laptop.put("key", "twice").if_none_match("*").send().await),
        "PreconditionFailed"
    );
    assert!(laptop.read("key").await.unwrap() == pattern(1 << 20));
    assert!(annexed.read("key").await.unwrap() == pattern(1 << 20));

    // Orders reach an annex in sequence, so once the faults are in force the hook is too.
    second
        .handle
        .on_upload(Box::new(|moment| moment == UploadMoment::Midway));
    laptop.set_faults("--slow-down 100% --fault-keys key").await;
    while code(annexed.read("key").await) != "SlowDown" {}
    assert_eq!(code(annexed.put("other", "data").send().await), NO_REPLY);

    drop(second);
    assert_eq!(
        workers.enrol("third", 1 << 30).await.unwrap().env["AWS_ENDPOINT_URL"],
        annexed.env["AWS_ENDPOINT_URL"]
    );
    cloud.stop().await;
    assert_eq!(code(annexed.read("key").await), NO_REPLY);
}
