//! Names and buckets that answer every request with 500.

use futures::future::join_all;

use crate::{
    harness::Machine,
    support::{Bucket, code},
};

const DEAD: &str = "InternalError";

#[tokio::test]
async fn the_same_names_are_dead_for_every_request_and_keep_their_objects() {
    let Machine { bucket, .. } = &Machine::start("").await;
    let keys = bucket.fill(200).await;
    bucket
        .set_faults("--dead-names 30% --fault-keys key-00")
        .await;
    let reads = join_all(keys.iter().map(|key| bucket.read(key))).await;
    let answers = keys.iter().zip(reads.into_iter().map(code));
    let dead: Vec<_> = answers
        .filter_map(|(key, code)| (code == DEAD).then(|| key.clone()))
        .collect();
    assert!((15..=45).contains(&dead.len()), "{dead:?}");
    assert!(dead.iter().all(|key| key.starts_with("key-00")));

    assert_eq!(code(bucket.put(&dead[0], "other").send().await), DEAD);
    assert_eq!(bucket.list(&dead[0], None, 10).await, dead[..1]);
    let starts_with_a_dead_key = [&dead[..1], &keys].concat();
    bucket.delete(&starts_with_a_dead_key).send().await.unwrap();
    assert_eq!(bucket.keys().await, dead);

    bucket.set_faults("").await;
    assert_eq!(bucket.read(&dead[0]).await.unwrap(), dead[0].as_bytes());
}

#[tokio::test]
async fn only_the_first_scratch_buckets_are_dead() {
    let machine = Machine::start("--scratch-buckets 11 --dead-buckets 2").await;
    for (name, expected) in [
        ("skysort-scratch-0", DEAD),
        ("skysort-scratch-1", DEAD),
        ("skysort-scratch-2", "ok"),
        ("skysort-scratch-10", "ok"),
        ("data", "ok"),
    ] {
        let bucket = Bucket::new(&machine.cloud.env(), name);
        let answers = [
            code(bucket.put("key", "bytes").send().await),
            code(bucket.read("key").await),
            code(bucket.s3.list_objects_v2().bucket(name).send().await),
            code(bucket.delete(&["key".to_owned()]).send().await),
        ];
        assert_eq!(answers, [expected; 4], "{name}");
    }
}
