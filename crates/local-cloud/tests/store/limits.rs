//! Links, latency and rate limits are never more generous than their options. A slow machine cannot fail these.

use std::time::{Duration, Instant};

use futures::future::join_all;

use crate::{
    harness::Machine,
    support::{Bucket, code, pattern},
};

async fn seconds(work: impl Future) -> f64 {
    let start = Instant::now();
    work.await;
    start.elapsed().as_secs_f64()
}

#[tokio::test]
async fn a_workers_streams_share_its_link() {
    let machine = Machine::start("--link 4MB").await;
    let pass = machine.cloud.workers().unwrap().enrol("w1").await.unwrap();
    let bucket = Bucket::new(&pass.env, "data");
    let uploads = || {
        join_all(
            (0..10).map(|_| async { bucket.put("key", pattern(100_000)).send().await.unwrap() }),
        )
    };
    let downloads = || join_all((0..10).map(|_| async { bucket.read("key").await.unwrap() }));
    assert!(seconds(uploads()).await > 0.23);
    assert!(seconds(downloads()).await > 0.23);
    pass.handle.set_slowdown(3.0);
    assert!(seconds(downloads()).await > 0.73);
    assert!(machine.log().iter().all(|line| line["worker"] == "w1"));
}

#[tokio::test]
async fn other_clients_have_the_laptops_link() {
    let Machine { bucket, .. } =
        &Machine::start("--client-link 20Mbit --client-round-trip 80ms --tls").await;
    assert!(seconds(bucket.put("key", pattern(500_000)).send()).await > 0.19);
    assert!(seconds(bucket.read("key")).await > 0.26);
}

#[tokio::test]
async fn workers_can_be_spared_tls() {
    let machine = Machine::start("--tls --plain-workers").await;
    let pass = machine.cloud.workers().unwrap().enrol("w1").await.unwrap();
    assert!(pass.env["AWS_ENDPOINT_URL"].starts_with("http:"));
    Bucket::new(&pass.env, "data")
        .put("key", pattern(10))
        .send()
        .await
        .unwrap();
    assert!(machine.cloud.env()["AWS_ENDPOINT_URL"].starts_with("https:"));
    machine.bucket.read("key").await.unwrap();
}

#[tokio::test]
async fn a_bulk_delete_exhausts_only_its_own_folders_writes() {
    for (partitions, elsewhere) in [("1", "SlowDown"), ("per-prefix", "ok")] {
        let machine =
            Machine::start(&format!("--writes-per-second 4 --partitions {partitions}")).await;
        let (bucket, keys) = (
            &machine.bucket,
            (0..1000)
                .map(|key| format!("hot/{key}"))
                .collect::<Vec<_>>(),
        );
        while code(bucket.delete(&keys).send().await) == "SlowDown" {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        assert_eq!(code(bucket.put("hot/key", "").send().await), "SlowDown");
        assert_eq!(code(bucket.put("cold/key", "").send().await), elsewhere);
        assert_eq!(code(bucket.read("hot/key").await), "NoSuchKey");
    }
}
