//! Links, latency and rate limits are never more generous than their options. A slow machine cannot
//! fail these.

use std::time::{Duration, Instant};

use aws_sdk_s3::types::{Delete, ObjectIdentifier};
use futures::future::join_all;
use serde_json::Value;
use skysort_local_cloud::{Conditions, from_arguments};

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
    let pass = machine.enrol(1 << 30).await;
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
async fn a_read_that_is_given_up_on_the_link_is_logged() {
    let machine = Machine::start("--client-round-trip 1h").await;
    let is_logged = |line: &Value| line["key"] == "key" && line["status"] == 0;
    for _ in 0..300 {
        let read = tokio::time::timeout(Duration::from_millis(200), machine.bucket.read("key"));
        assert!(read.await.is_err());
        if machine.log().iter().any(is_logged) {
            return;
        }
    }
    panic!("the log has none of them");
}

#[tokio::test]
async fn workers_can_be_spared_tls() {
    let machine = Machine::start("--tls --plain-workers").await;
    let pass = machine.enrol(1 << 30).await;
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

#[tokio::test]
async fn one_stream_is_held_to_its_own_rate() {
    let machine = Machine::start("--link unlimited --stream-rate 4MB").await;
    let pass = machine.enrol(1 << 30).await;
    let bucket = Bucket::new(&pass.env, "data");
    assert!(seconds(bucket.put("key", pattern(1_000_000)).send()).await > 0.22);
    assert!(seconds(bucket.read("key")).await > 0.22);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_download_moves_one_window_each_round_trip() {
    let machine = Machine::start("--round-trip 20ms").await;
    machine
        .bucket
        .put("key", pattern(1_000_000))
        .send()
        .await
        .unwrap();
    let pass = machine.enrol(1 << 30).await;

    // The SDK cannot size its sockets, so its request is relayed through one with a window of at
    // most 32 kB.
    let relay = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut env = pass.env.clone();
    let endpoint = format!("http://{}", relay.local_addr().unwrap());
    let store = env.insert("AWS_ENDPOINT_URL".to_owned(), endpoint).unwrap();
    tokio::spawn(async move {
        let narrow = tokio::net::TcpSocket::new_v4().unwrap();
        narrow.set_recv_buffer_size(16_000).unwrap();
        let mut narrow = narrow
            .connect(store["http://".len()..].parse().unwrap())
            .await?;
        tokio::io::copy_bidirectional(&mut relay.accept().await?.0, &mut narrow).await
    });
    let download = async { Bucket::new(&env, "data").read("key").await.unwrap() };
    assert!(seconds(download).await > 0.6);
}

#[tokio::test]
async fn a_rival_takes_reads_but_not_writes_and_not_from_scratch_buckets() {
    let Machine { bucket, cloud, .. } =
        &Machine::start("--rival-reads 5500 --scratch-buckets 1").await;
    assert_eq!(code(bucket.put("key", "").send().await), "ok");
    assert_eq!(code(bucket.read("key").await), "SlowDown");
    let scratch = Bucket::new(&cloud.env(), "skysort-scratch-0");
    assert_eq!(code(scratch.read("key").await), "NoSuchKey");
}

#[test]
fn the_rival_stays_away_and_then_comes_by_turns() {
    let options = "--rival-reads 7 --rival-off 2s --rival-on 1s".split(' ');
    let conditions: Conditions = from_arguments(options).unwrap();
    let reads =
        [0, 1, 2, 3, 4, 5].map(|second| conditions.rival_reads_at(Duration::from_secs(second)));
    assert_eq!(reads, [0, 0, 7, 0, 0, 7]);
}

#[tokio::test]
async fn a_link_grows_with_its_workers_memory() {
    let options = "--link 8MB --link-per-gib 8MB";
    let conditions: Conditions = from_arguments(options.split(' ')).unwrap();
    assert_eq!(
        [1 << 28, 1 << 31].map(|it| conditions.link_of(it)),
        [2e6, 8e6]
    );

    let machine = Machine::start(options).await;
    let pass = machine.enrol(1 << 28).await;
    let bucket = Bucket::new(&pass.env, "data");
    assert!(seconds(bucket.put("key", pattern(1_000_000)).send()).await > 0.47);
}

#[tokio::test]
async fn buckets_can_share_their_limits() {
    for (option, answer) in [("", "ok"), ("--shared-limits", "SlowDown")] {
        let options = format!("--writes-per-second 4 --scratch-buckets 1 {option}");
        let Machine { bucket, cloud, .. } = &Machine::start(&options).await;
        // This leaves a debt of many minutes.
        let key = |number: u32| {
            ObjectIdentifier::builder()
                .key(number.to_string())
                .build()
                .unwrap()
        };
        let keys = Delete::builder().set_objects(Some((0..1000).map(key).collect()));
        let request = bucket.s3.delete_objects().bucket("data");
        request.delete(keys.build().unwrap()).send().await.unwrap();
        let scratch = Bucket::new(&cloud.env(), "skysort-scratch-0");
        assert_eq!(code(scratch.put("key", "").send().await), answer);
    }
}
