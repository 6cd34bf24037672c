//! A fleet that keeps two copies, as one of three stores or more does unasked.

mod aborts;
mod clients;
mod disks;
mod history;
mod repairs;
mod restores;
mod rig;
mod single;
mod slow;
mod syncs;

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::sleep;

use self::{clients::Clients, rig::Rig};
use crate::{
    fleet::eventually,
    support::{Bucket, code, pattern},
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Freeze,
    Partition,
    EmptyReturn,
    OldReturn,
}

async fn strike(rig: &mut Rig, clients: &Clients, fault: Fault, store: usize) {
    let what = format!("{fault:?} of store {store}");
    match fault {
        Fault::Kill => {
            rig.kill(store).await;
            clients.carry_on(&what).await;
            rig.boot(store).await;
        }
        Fault::Freeze => {
            let _frozen = rig.freeze(store);
            clients.carry_on(&what).await;
        }
        Fault::Partition => {
            rig.cut_off(&[store]);
            clients.carry_on(&what).await;
            clients.carry_on("the same").await;
            rig.cut_off(&[]);
        }
        Fault::EmptyReturn => {
            rig.destroy(store).await;
            rig.boot(store).await;
            clients.carry_on(&what).await;
        }
        Fault::OldReturn => {
            rig.back_up(store);
            clients.carry_on("a backup").await;
            rig.restore(store).await;
            rig.boot(store).await;
            clients.carry_on(&what).await;
        }
    }
    rig.until_it_answers(store).await;
}

/// Each fault strikes every store in turn, and so the leader too.
async fn stays_linearizable(faults: &[Fault]) {
    let mut rig = Rig::start(3, "").await;
    let clients = Clients::start(&rig);
    clients.carry_on("the start").await;
    for &fault in faults {
        for store in 0..rig.stores {
            strike(&mut rig, &clients, fault, store).await;
        }
    }
    clients.carry_on("the last return").await;
    clients.check();
}

#[tokio::test]
async fn a_history_is_linearizable_through_kills_freezes_partitions_and_empty_returns() {
    use Fault::*;
    stays_linearizable(&[Kill, Freeze, Partition, EmptyReturn]).await;
}

#[tokio::test]
async fn a_history_is_linearizable_through_returns_with_an_old_disk() {
    stays_linearizable(&[Fault::OldReturn]).await;
}

#[tokio::test]
async fn a_history_is_linearizable_when_two_stores_of_five_are_cut_off_together() {
    let rig = Rig::start(5, "").await;
    let clients = Clients::start(&rig);
    for side in [[0, 1], [2, 3], [4, 0]] {
        clients.carry_on("a calm").await;
        rig.cut_off(&side);
        clients.carry_on(&format!("Partition of {side:?}")).await;
        clients.carry_on("the same").await;
        rig.cut_off(&[]);
    }
    clients.check();
}

/// No fault waits for the last one to pass, so they strike elections and stores that are catching up.
#[tokio::test]
async fn a_history_is_linearizable_through_overlapping_faults() {
    let seed = std::env::var("COPIES_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut dice = StdRng::seed_from_u64(seed);
    let mut rig = Rig::start(5, "").await;
    let clients = Clients::start(&rig);
    clients.carry_on("the start").await;
    // Only one store loses its disk, since two could take both copies of an object with them.
    let unlucky = dice.random_range(0..rig.stores);
    rig.back_up(unlucky);
    for _ in 0..16 {
        let store = dice.random_range(0..rig.stores);
        let pause = sleep(Duration::from_millis(dice.random_range(0..4000)));
        let mut frozen = None;
        match dice.random_range(0..6) {
            0 => frozen = Some(rig.freeze(store)),
            1 => rig.cut_off(&[store, dice.random_range(0..rig.stores)]),
            2 => {
                rig.kill(store).await;
                rig.boot(store).await;
            }
            3 => {
                match dice.random() {
                    true => rig.destroy(unlucky).await,
                    false => rig.restore(unlucky).await,
                }
                rig.boot(unlucky).await;
            }
            _ => rig.cut_off(&[]),
        }
        pause.await;
        drop(frozen);
    }
    rig.cut_off(&[]);
    clients.carry_on("the last fault").await;
    clients.check();
}

/// Asks again after a 503, but accepts no other refusal.
async fn holds(bucket: &Bucket, keys: &[String]) {
    let read = |key| {
        eventually(async move || match bucket.read(key).await {
            Ok(bytes) => {
                assert_eq!(bytes, key.as_bytes());
                true
            }
            refusal => {
                assert_eq!(code(refusal), "ServiceUnavailable", "{key}");
                false
            }
        })
    };
    join_all(keys.iter().map(String::as_str).map(read)).await;
    assert_eq!(bucket.keys().await, keys);
}

async fn until_blobs_number(rig: &Rig, count: usize) {
    eventually(async || rig.blobs().iter().sum::<usize>() == count).await;
}

#[tokio::test]
async fn objects_have_two_copies_or_in_scratch_one_and_a_delete_removes_all() {
    let rig = Rig::start(3, "").await;
    let scratch = Bucket::new(&rig.front().env, "skysort-scratch-0");
    let keys = rig.front().fill(90).await;
    scratch.fill(90).await;
    // The bucket's own record is an object too.
    until_blobs_number(&rig, 2 * 91 + 90).await;
    assert!(rig.blobs().iter().all(|count| (70..=110).contains(count)));
    for bucket in [rig.front(), scratch] {
        bucket.delete(&keys).send().await.unwrap();
    }
    until_blobs_number(&rig, 2).await;
}

#[tokio::test]
async fn copied_parts_have_the_copies_of_their_bucket_and_outlast_a_holder_of_their_source() {
    let mut rig = Rig::start(3, "").await;
    let (data, body) = (rig.front(), pattern(700_000));
    data.put("source", body.clone()).send().await.unwrap();
    let expected = data.put("tail", &body[1000..]).send().await.unwrap().e_tag;
    let copy_parts = async |bucket: &str| {
        let opening = data.s3.create_multipart_upload().bucket(bucket).key("k");
        let upload = opening.send().await.unwrap().upload_id;
        for number in 1..=9 {
            let copy = (data.s3.upload_part_copy().bucket(bucket).key("k"))
                .set_upload_id(upload.clone())
                .part_number(number)
                .copy_source("data/source")
                .copy_source_range("bytes=1000-699999");
            let copied = copy.send().await.unwrap().copy_part_result.unwrap();
            assert_eq!(copied.e_tag, expected);
        }
    };
    // The records of the bucket and of each upload are objects too.
    copy_parts("skysort-scratch-0").await;
    until_blobs_number(&rig, 2 * 4 + 9).await;
    copy_parts("data").await;
    until_blobs_number(&rig, 2 * 5 + 9 + 2 * 9).await;
    for store in 0..2 {
        rig.kill(store).await;
        rig.store_all("after").await;
        copy_parts("data").await;
        rig.boot(store).await;
        rig.until_it_answers(store).await;
    }
}

#[tokio::test]
async fn a_store_that_is_cut_off_acknowledges_nothing_and_uploads_go_around_it() {
    let rig = Rig::start(3, "").await;
    let bucket = &rig.front();
    let keys = bucket.fill(1).await;
    rig.divide(|store| store);
    // A delete needs no second copy, so only the count of replicas can hold it back.
    assert_eq!(
        code(bucket.delete(&keys).send().await),
        "ServiceUnavailable"
    );

    rig.cut_off(&[0]);
    let store = |key: usize| {
        eventually(async move || bucket.put(&key.to_string(), "").send().await.is_ok())
    };
    join_all((0..20).map(store)).await;
}

#[tokio::test]
async fn a_store_that_returns_empty_is_whole_again_before_it_answers() {
    let mut rig = Rig::start(12, "").await;
    let keys = rig.front().fill(300).await;
    // The twelfth store has no vote, and so nothing else to wait for.
    for store in [11, 0, 1] {
        rig.destroy(store).await;
        rig.boot(store).await;
        rig.until_it_answers(store).await;
        assert!(rig.has_two_copies_of(&keys));
    }
    holds(&rig.front(), &keys).await;
}

#[tokio::test]
async fn objects_that_lost_every_copy_hold_up_no_store_and_return_with_a_disk() {
    let mut rig = Rig::start(5, "").await;
    let bucket = rig.front();
    let keys = bucket.fill(50).await;
    rig.back_up(0);
    for store in [0, 1] {
        rig.destroy(store).await;
    }
    for store in [0, 1] {
        rig.boot(store).await;
    }
    for store in [0, 1] {
        rig.until_it_answers(store).await;
    }
    let reads = join_all(keys.iter().map(|key| bucket.read(key))).await;
    let codes = BTreeSet::from_iter(reads.into_iter().map(code));
    assert_eq!(Vec::from_iter(codes), ["ServiceUnavailable", "ok"]);

    rig.restore(0).await;
    rig.boot(0).await;
    holds(&bucket, &keys).await;
}

#[tokio::test]
async fn what_a_destroyed_store_held_is_copied_so_that_another_can_go() {
    let mut rig = Rig::start(10, "--stores-per-index 5").await;
    let keys = rig.front().fill(100).await;
    // These are neighbours in the first of two groups.
    rig.destroy(0).await;
    holds(&rig.front(), &keys).await;
    eventually(async || rig.has_two_copies_of(&keys)).await;
    // If this store leads, it may not have recorded the last of those copies.
    rig.kill(4).await;
    rig.boot(4).await;
    rig.until_it_answers(4).await;
    rig.destroy(2).await;
    holds(&rig.front(), &keys).await;
    assert_eq!(rig.front().list("", None, 7).await, keys);
}

#[tokio::test]
async fn scratch_objects_are_away_with_their_store_and_gone_with_its_disk() {
    let mut rig = Rig::start(3, "").await;
    let scratch = Bucket::new(&rig.front().env, "skysort-scratch-0");
    let keys = scratch.fill(30).await;
    let answers = async || {
        let reads = join_all(keys.iter().map(|key| scratch.read(key))).await;
        Vec::from_iter(reads.into_iter().map(code))
    };
    rig.destroy(0).await;
    rig.until_it_answers(rig.stores).await;
    let away = answers().await;
    let kept = keys.iter().zip(&away).filter(|(_, code)| *code == "ok");
    let kept: Vec<_> = kept.map(|(key, _)| key.clone()).collect();
    assert!((10..30).contains(&kept.len()), "{away:?}");
    assert_eq!(scratch.keys().await, keys);

    rig.boot(0).await;
    rig.until_it_answers(0).await;
    let gone = away
        .iter()
        .map(|code| code.replace("ServiceUnavailable", "NoSuchKey"));
    assert_eq!(answers().await, Vec::from_iter(gone));
    holds(&scratch, &kept).await;
}

#[tokio::test]
async fn an_old_disk_brings_nothing_back_even_when_the_whole_fleet_restarts() {
    let mut rig = Rig::start(3, "").await;
    let bucket = rig.front();
    let deleted = bucket.fill(10).await;
    rig.back_up(0);
    let keys = bucket.fill(30).await;
    bucket.delete(&deleted).send().await.unwrap();
    rig.restore(0).await;
    rig.kill(1).await;
    rig.kill(2).await;

    // Two stores are a majority, but either's disk could be old, and the other's merely behind.
    rig.boot(0).await;
    rig.boot(1).await;
    assert_eq!(code(bucket.read(&keys[0]).await), "ServiceUnavailable");
    rig.boot(2).await;
    rig.until_it_answers(0).await;
    holds(&rig.through(0), &keys[10..]).await;
}

#[tokio::test]
async fn an_object_in_parts_and_its_old_version_outlast_any_store() {
    use aws_sdk_s3::types::{CompletedMultipartUpload, CompletedPart};
    let mut rig = Rig::start(3, "").await;
    let bucket = rig.front();
    bucket.enable_versioning().send().await.unwrap();
    let old = bucket.put("key", "old").send().await.unwrap().version_id;

    let upload = bucket
        .s3
        .create_multipart_upload()
        .bucket("data")
        .key("key");
    let id = upload.send().await.unwrap().upload_id.unwrap();
    let part = bucket
        .s3
        .upload_part()
        .bucket("data")
        .key("key")
        .upload_id(&id);
    let part = part.part_number(1).body(pattern(3 << 20).into());
    let etag = part.send().await.unwrap().e_tag;
    let part = CompletedPart::builder().part_number(1).set_e_tag(etag);
    let parts = CompletedMultipartUpload::builder().parts(part.build());
    let complete = bucket
        .s3
        .complete_multipart_upload()
        .bucket("data")
        .key("key");
    let complete = complete.upload_id(id).multipart_upload(parts.build());
    complete.send().await.unwrap();

    for store in 0..3 {
        rig.destroy(store).await;
        rig.boot(store).await;
        rig.until_it_answers(store).await;
    }
    for (get, expected) in [
        (bucket.get("key").part_number(1), pattern(3 << 20)),
        (bucket.get("key").set_version_id(old), b"old".to_vec()),
    ] {
        let body = get.send().await.unwrap().body.collect().await.unwrap();
        assert!(body.to_vec() == expected);
    }
}

#[tokio::test]
async fn a_number_of_copies_that_fits_neither_the_list_nor_the_disk_is_refused() {
    let mut rig = Rig::start(3, "--copies 1").await;
    let keys = rig.front().fill(10).await;
    rig.kill(2).await;
    for (arguments, cause) in [("", "with --copies 1"), ("--copies 4", "list has 3")] {
        let error = rig.try_boot(2, arguments).await.unwrap_err();
        assert!(format!("{error:#}").contains(cause), "{error:#}");
    }
    rig.boot(2).await;
    holds(&rig.front(), &keys).await;
}
