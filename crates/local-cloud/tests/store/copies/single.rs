//! The same rig, with one copy of each object.

use std::{collections::BTreeSet, fs, time::Duration};

use aws_sdk_s3::types::{
    DefaultRetention, ObjectLockConfiguration, ObjectLockRetentionMode, ObjectLockRule,
};
use futures::future::join_all;
use tokio::time::timeout;

use super::{holds, rig::Rig};
use crate::{
    fleet::eventually,
    support::{Bucket, code},
};

async fn declare_lost(rig: &mut Rig, store: usize) {
    let arguments = "--copies 1 --declare-lost";
    rig.try_boot(store, arguments).await.unwrap();
    rig.until_it_answers(store).await;
}

async fn codes(bucket: &Bucket, keys: &[String]) -> Vec<String> {
    let reads = join_all(keys.iter().map(|key| bucket.read(key))).await;
    reads.into_iter().map(code).collect()
}

async fn until_all_stores_serve(bucket: &Bucket, keys: &[String]) {
    let is_served = |code: &String| code != "ServiceUnavailable";
    eventually(async || codes(bucket, keys).await.iter().all(is_served)).await;
}

#[tokio::test]
async fn a_witness_with_a_new_disk_learns_how_far_an_idle_store_has_got() {
    let mut rig = Rig::start(3, "--copies 1").await;
    let bucket = rig.front();
    let keys = bucket.fill(30).await;
    rig.destroy(1).await;
    declare_lost(&mut rig, 1).await;
    until_all_stores_serve(&bucket, &keys).await;
    let before = codes(&bucket, &keys).await;
    let witnessed = rig.dir(1).join("versions");
    eventually(async || fs::read(&witnessed).unwrap().iter().any(|byte| *byte > 0)).await;

    rig.destroy(0).await;
    rig.boot(0).await;
    for (before, now) in before.iter().zip(codes(&bucket, &keys).await) {
        assert!(now == *before || now == "ServiceUnavailable", "{now}");
    }
}

#[tokio::test]
async fn a_disk_that_was_declared_lost_is_behind_whatever_it_holds() {
    let mut rig = Rig::start(3, "--copies 1").await;
    let bucket = rig.front();
    let keys = bucket.fill(90).await;
    rig.kill(0).await;
    // Such a request may give up on the first store before the third has heard of it.
    let delete = |key| bucket.s3.delete_object().bucket("data").key(key).send();
    join_all(keys[10..].iter().map(delete)).await;
    rig.back_up(2);
    rig.destroy(2).await;
    rig.boot(0).await;
    declare_lost(&mut rig, 2).await;
    until_all_stores_serve(&bucket, &keys).await;
    for key in &keys[..10] {
        eventually(async || bucket.put(key, "newer").send().await.is_ok()).await;
    }

    rig.restore(2).await;
    rig.boot(2).await;
    for read in join_all(keys[..10].iter().map(|key| bucket.read(key))).await {
        assert!(read.is_err() || read.unwrap() == b"newer");
    }
}

#[tokio::test]
async fn a_store_that_is_declared_lost_takes_no_lock_off_the_others_versions() {
    locks_outlast_a_lost_store(false).await;
}

#[tokio::test]
async fn nor_does_creating_their_buckets_again() {
    locks_outlast_a_lost_store(true).await;
}

async fn locks_outlast_a_lost_store(creates_again: bool) {
    let mut rig = Rig::start(3, "--copies 1").await;
    let mut stored = Vec::new();
    for number in 0..12 {
        let bucket = Bucket::new(&rig.front().env, &format!("bucket-{number}"));
        let bucket = bucket.create().await;
        bucket.enable_versioning().send().await.unwrap();
        let retention = DefaultRetention::builder().mode(ObjectLockRetentionMode::Compliance);
        let rule = ObjectLockRule::builder().default_retention(retention.build());
        let lock = ObjectLockConfiguration::builder().rule(rule.build());
        let request = bucket
            .s3
            .put_object_lock_configuration()
            .bucket(&bucket.name);
        request
            .object_lock_configuration(lock.build())
            .send()
            .await
            .unwrap();
        let version = bucket.put("key", "kept").send().await.unwrap().version_id;
        stored.push((bucket.name, version));
    }
    rig.destroy(2).await;
    declare_lost(&mut rig, 2).await;

    let mut survivors = 0;
    for (name, version) in stored {
        // This endpoint has not seen the settings before.
        let bucket = Bucket::new(&rig.through(2).env, &name);
        if creates_again {
            let create = bucket.s3.create_bucket().bucket(&name);
            eventually(async || create.clone().send().await.is_ok()).await;
        }
        let get = bucket.get("key").set_version_id(version.clone());
        eventually(async || code(get.clone().send().await) != "ServiceUnavailable").await;
        if get.clone().send().await.is_ok() {
            survivors += 1;
            bucket.put("key", "newer").send().await.unwrap();
            let delete = bucket.s3.delete_object().bucket(name).key("key");
            assert_eq!(
                code(delete.set_version_id(version).send().await),
                "AccessDenied"
            );
            get.send().await.unwrap();
        }
    }
    assert!(survivors > 3);
}

#[tokio::test]
async fn a_member_whose_list_is_in_another_order_denies_and_misplaces_nothing() {
    let mut rig = Rig::start(3, "--copies 1").await;
    let keys = rig.front().fill(30).await;
    rig.kill(3).await;
    rig.swap_in_list(3);
    rig.boot(3).await;
    let (odd, sound) = (rig.front(), rig.through(0));
    let answers = BTreeSet::from_iter(codes(&odd, &keys).await);
    assert!(answers.contains("ServiceUnavailable") && !answers.contains("NoSuchKey"));
    join_all(keys.iter().map(|key| odd.put(key, key.as_str()).send())).await;
    holds(&sound, &keys).await;
}

#[tokio::test]
async fn an_upload_for_a_frozen_store_is_answered() {
    let rig = Rig::start(3, "--copies 1").await;
    let bucket = rig.front();
    let keys = bucket.fill(20).await;
    let _frozen = rig.freeze(2);
    let uploads = join_all(keys.iter().map(|key| bucket.put(key, "newer").send()));
    let answers = timeout(Duration::from_secs(60), uploads).await.unwrap();
    assert!((answers.into_iter().map(code)).any(|code| code == "ServiceUnavailable"));
}

#[tokio::test]
async fn a_folder_of_another_fleet_is_not_served_and_harms_no_other_store() {
    let mut rig = Rig::start(2, "--copies 1").await;
    let bucket = rig.front();
    let keys = bucket.fill(20).await;
    rig.kill(0).await;
    declare_lost(&mut rig, 0).await;
    let mut other = Rig::start(2, "--copies 1").await;
    let strays = other.front();
    for number in 0..60 {
        let key = format!("stray-{number}");
        eventually(async || strays.put(&key, "").send().await.is_ok()).await;
    }
    other.kill(1).await;

    rig.kill(1).await;
    rig.back_up(1);
    fs::remove_dir_all(rig.dir(1)).unwrap();
    fs::rename(other.dir(1), rig.dir(1)).unwrap();
    rig.boot(1).await;
    let answers = BTreeSet::from_iter(codes(&bucket, &keys).await);
    assert!(answers.contains("ServiceUnavailable") && !answers.contains("NoSuchKey"));

    rig.restore(1).await;
    rig.boot(1).await;
    eventually(async || bucket.put(&keys[0], &*keys[0]).send().await.is_ok()).await;
    holds(&bucket, &keys).await;
}

/// Makes the folders of a fleet of two as versions before 0.4.0 left them.
async fn stop_without_lineage(rig: &mut Rig) {
    for store in 0..2 {
        rig.kill(store).await;
    }
    for dir in [rig.dir(0), rig.dir(1)] {
        let journal = fs::read_to_string(dir.join("journal.jsonl")).unwrap();
        let journal = super::rig::as_of_an_early_release(&journal);
        fs::write(dir.join("journal.jsonl"), journal).unwrap();
        let mut versions = fs::read(dir.join("versions")).unwrap();
        versions.truncate(16);
        fs::write(dir.join("versions"), versions).unwrap();
    }
}

#[tokio::test]
async fn an_upgraded_fleet_refuses_an_old_folder_of_another_and_takes_its_own_backup() {
    let mut rig = Rig::start(2, "--copies 1").await;
    let bucket = rig.front();
    let keys = bucket.fill(20).await;
    stop_without_lineage(&mut rig).await;
    let mut other = Rig::start(2, "--copies 1").await;
    let strays = other.front();
    for number in 0..100 {
        let key = format!("stray-{number}");
        eventually(async || strays.put(&key, "").send().await.is_ok()).await;
    }
    stop_without_lineage(&mut other).await;
    rig.back_up(1);
    rig.boot(1).await;
    declare_lost(&mut rig, 0).await;
    holds(&bucket, &keys).await;

    rig.destroy(1).await;
    fs::rename(other.dir(1), rig.dir(1)).unwrap();
    rig.boot(1).await;
    let answers = BTreeSet::from_iter(codes(&bucket, &keys).await);
    assert!(answers.contains("ServiceUnavailable") && !answers.contains("NoSuchKey"));

    rig.restore(1).await;
    rig.boot(1).await;
    holds(&bucket, &keys).await;
    for key in &keys {
        eventually(async || bucket.put(key, "newer").send().await.is_ok()).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_folder_of_another_fleet_is_not_served_if_an_earlier_version_wrote_both() {
    let mut rig = Rig::start(2, "--copies 1").await;
    let bucket = rig.front();
    let keys = Vec::from_iter((0..20).map(|number| format!("own-{number}")));
    for key in &keys {
        eventually(async || bucket.put(key, "").send().await.is_ok()).await;
    }
    stop_without_lineage(&mut rig).await;
    let mut other = Rig::start(2, "--copies 1").await;
    other.front().fill(100).await;
    stop_without_lineage(&mut other).await;

    fs::remove_dir_all(rig.dir(1)).unwrap();
    fs::rename(other.dir(1), rig.dir(1)).unwrap();
    for store in 0..2 {
        rig.boot(store).await;
    }
    let is_denied = async |key| code(bucket.read(key).await) == "NoSuchKey";
    let denials = async || join_all(keys.iter().map(String::as_str).map(is_denied)).await;
    let denial = eventually(async || denials().await.contains(&true));
    let waited = timeout(Duration::from_secs(100), denial).await;
    assert!(waited.is_err(), "known issue: a stored object gives 404");
}
