//! Disks that are replaced, fail or come from elsewhere, beside versions and uploads.

use std::{
    fs,
    os::unix::fs::symlink,
    path::Path,
    time::{Duration, SystemTime},
};

use aws_sdk_s3::types::{Delete, ObjectIdentifier};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{holds, rig::Rig};
use crate::{
    fleet::eventually,
    support::{Bucket, code},
};

/// Longer than a leader's lease.
const LEASE_AND_MORE: Duration = Duration::from_secs(4);
const BEFORE_THE_NEXT_AUDIT: Duration = Duration::from_secs(55);

async fn replace_disk(rig: &mut Rig, store: usize) {
    rig.destroy(store).await;
    rig.boot(store).await;
    rig.until_it_answers(store).await;
}

/// Stores `count` objects, and then enables versioning: each has the version `null`.
async fn versioned(rig: &Rig, count: usize) -> (Bucket, Vec<String>) {
    let bucket = rig.front();
    let keys = bucket.fill(count).await;
    eventually(async || bucket.enable_versioning().send().await.is_ok()).await;
    (bucket, keys)
}

async fn holds_first_versions(bucket: &Bucket, keys: &[String]) {
    let read =
        |key| eventually(async move || bucket.get(key).version_id("null").send().await.is_ok());
    join_all(keys.iter().map(String::as_str).map(read)).await;
}

#[tokio::test]
async fn old_versions_are_copied_again_in_a_fleet_of_several_groups() {
    let mut rig = Rig::start(6, "--stores-per-index 3").await;
    let (bucket, keys) = versioned(&rig, 40).await;
    bucket.delete(&keys).send().await.unwrap();
    for store in [0, 2] {
        replace_disk(&mut rig, store).await;
    }
    holds_first_versions(&bucket, &keys).await;
}

#[tokio::test]
async fn versions_that_move_while_disks_are_replaced_are_copied_again() {
    let mut rig = Rig::start(3, "--writes-per-second 1000000").await;
    let (bucket, keys) = versioned(&rig, 300).await;
    let hide_and_show = async || {
        loop {
            let Ok(hidden) = bucket.delete(&keys).send().await else {
                continue;
            };
            let markers = hidden.deleted().iter().map(|marker| {
                let object = ObjectIdentifier::builder().set_key(marker.key.clone());
                let object = object.set_version_id(marker.delete_marker_version_id.clone());
                object.build().unwrap()
            });
            let markers = Delete::builder().set_objects(Some(markers.collect()));
            let show = bucket.delete(&[]).delete(markers.build().unwrap());
            eventually(async || show.clone().send().await.is_ok()).await;
        }
    };
    let replace_all = async {
        for store in [0, 1, 2, 0, 1, 2] {
            rig.destroy(store).await;
            // Stray blobs make the audit last long enough for the versions to move.
            let blobs = rig.dir(store).join("blobs");
            fs::create_dir_all(&blobs).unwrap();
            for stray in 1..20_000 {
                fs::write(blobs.join(format!("{stray:032x}")), "").unwrap();
            }
            rig.boot(store).await;
            let mended = timeout(BEFORE_THE_NEXT_AUDIT, rig.until_it_answers(store));
            mended.await.expect("a copy counts once it is made");
        }
    };
    tokio::select! {
        () = hide_and_show() => {}
        () = replace_all => {}
    }
    holds_first_versions(&bucket, &keys).await;
}

#[tokio::test]
async fn an_upload_is_not_acknowledged_on_a_disk_that_was_emptied_while_it_waited() {
    let mut rig = Rig::start(5, "").await;
    let bucket = rig.front();
    let mut keys = bucket.fill(1).await;
    for store in 2..5 {
        rig.kill(store).await;
    }
    sleep(LEASE_AND_MORE).await;
    let before: usize = rig.blobs().iter().sum();
    let upload = async |number| {
        let key = format!("late-{number:02}");
        let answer = bucket.put(&key, key.as_str()).send().await;
        answer.ok().map(|_| key)
    };
    let faults = async {
        eventually(async || rig.blobs().iter().sum::<usize>() >= before + 40).await;
        sleep(Duration::from_millis(500)).await;
        rig.destroy(1).await;
        for store in 1..5 {
            rig.boot(store).await;
        }
    };
    let (acknowledged, ()) = tokio::join!(join_all((0..30).map(upload)), faults);
    keys.extend(acknowledged.into_iter().flatten());
    for store in 0..5 {
        rig.until_it_answers(store).await;
    }
    rig.destroy(0).await;
    for key in &keys {
        eventually(async || bucket.read(key).await.is_ok()).await;
    }
}

#[tokio::test]
async fn a_folder_of_another_fleet_erases_nothing() {
    a_stray_folder_erases_nothing(|_, _| {}).await;
}

#[tokio::test]
async fn nor_does_one_if_an_earlier_version_wrote_all() {
    let forget_lineage = |dir: &Path, is_stray: bool| {
        // However many elections either fleet has had, the stray term is the later.
        let number = if is_stray {
            "\"number\":1000"
        } else {
            "\"number\":"
        };
        for file in ["journal.jsonl", "promise.json"].map(|name| dir.join(name)) {
            if let Ok(text) = fs::read_to_string(&file) {
                let text = text.replace("\"number\":", number);
                fs::write(file, super::rig::as_of_an_early_release(&text)).unwrap();
            }
        }
    };
    a_stray_folder_erases_nothing(forget_lineage).await;
}

/// `age` has each folder before the fleet starts again.
async fn a_stray_folder_erases_nothing(age: fn(&Path, bool)) {
    let mut rig = Rig::start(3, "").await;
    let mut other = Rig::start(3, "").await;
    let keys = rig.front().fill(10).await;
    // Each restart gives the other fleet a later term.
    for _ in 0..2 {
        for store in 0..3 {
            other.kill(store).await;
            other.boot(store).await;
        }
        other.until_it_answers(2).await;
    }
    other.kill(2).await;
    rig.kill(0).await;
    rig.kill(1).await;
    rig.destroy(2).await;
    fs::rename(other.dir(2), rig.dir(2)).unwrap();
    for store in 0..3 {
        age(&rig.dir(store), store == 2);
        rig.boot(store).await;
    }
    assert_eq!(code(rig.front().read(&keys[0]).await), "ServiceUnavailable");
    replace_disk(&mut rig, 2).await;
    holds(&rig.front(), &keys).await;
}

#[tokio::test]
async fn a_folder_of_another_fleet_keeps_its_blobs_and_holds_no_copies() {
    the_last_store_takes_no_part(3).await;
}

#[tokio::test]
async fn so_it_is_on_a_store_that_has_no_vote() {
    the_last_store_takes_no_part(12).await;
}

async fn the_last_store_takes_no_part(stores: usize) {
    let odd = stores - 1;
    let mut other = Rig::start(stores, "").await;
    for store in 0..stores {
        other.kill(store).await;
    }
    let mut rig = Rig::start(stores, "").await;
    let old_keys = rig.store_all("old").await;
    rig.destroy(odd).await;
    fs::rename(other.dir(odd), rig.dir(odd)).unwrap();
    // It is old enough for an audit to remove it.
    let stray = rig.dir(odd).join(format!("blobs/{:032x}", 1));
    let file = fs::File::create(&stray).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    rig.boot(odd).await;

    let others_hold_twice = |keys: &[String]| {
        assert!(stray.exists(), "the other fleet's blob was removed");
        let files = (0..odd).flat_map(|store| fs::read_dir(rig.dir(store).join("blobs")).unwrap());
        let blobs = Vec::from_iter(files.flatten().flat_map(|file| fs::read(file.path())));
        (keys.iter()).all(|key| blobs.iter().filter(|it| *it == key.as_bytes()).count() >= 2)
    };
    let new_keys = rig.store_all("new").await;
    assert!(others_hold_twice(&new_keys));
    eventually(async || others_hold_twice(&old_keys)).await;
}

#[tokio::test]
async fn uploads_go_around_a_store_whose_disk_has_failed() {
    let rig = Rig::start(3, "").await;
    let bucket = &rig.front();
    fs::remove_dir_all(rig.dir(0).join("blobs")).unwrap();
    let store = |key: usize| {
        eventually(async move || bucket.put(&key.to_string(), "").send().await.is_ok())
    };
    join_all((0..20).map(store)).await;
}

#[tokio::test]
async fn a_setting_is_not_acknowledged_until_every_member_has_heard() {
    let rig = Rig::start(3, "").await;
    let (near, far) = (rig.through(0), rig.through(2));
    far.put("key", "old").send().await.unwrap();
    rig.cut_off(&[2]);
    eventually(async || near.put("other", "").send().await.is_ok()).await;
    let refusal = code(near.enable_versioning().send().await);
    assert_eq!(refusal, "ServiceUnavailable");
    rig.cut_off(&[]);
    eventually(async || near.enable_versioning().send().await.is_ok()).await;
    eventually(async || far.put("key", "new").send().await.is_ok()).await;
    holds_first_versions(&near, &["key".to_owned()]).await;
}

#[tokio::test]
async fn copies_are_made_again_around_a_store_whose_disk_is_full() {
    let mut rig = Rig::start(4, "").await;
    let bucket = rig.front();
    // A store leaves as much free as its journal is long, and each leader has that written anew.
    let journal = rig.dir(0).join("journal.jsonl");
    let keep_full = async {
        loop {
            let file = fs::File::options().write(true).open(&journal).unwrap();
            file.set_len(1 << 43).unwrap();
            sleep(Duration::from_millis(5)).await;
        }
    };
    let replace = async {
        let keys = Vec::from_iter((0..60).map(|number| format!("{number:02}")));
        for key in &keys {
            eventually(async || bucket.put(key, key.as_str()).send().await.is_ok()).await;
        }
        replace_disk(&mut rig, 1).await;
        replace_disk(&mut rig, 2).await;
        holds(&bucket, &keys).await;
    };
    tokio::select! {
        biased;
        () = keep_full => {}
        () = replace => {}
    }
}

#[tokio::test]
async fn what_a_running_store_can_no_longer_read_is_copied() {
    is_copied_after(|blobs| fs::rename(blobs, blobs.with_file_name("failed")).unwrap()).await;
}

#[tokio::test]
async fn so_is_what_it_can_list_and_not_read() {
    is_copied_after(spoil).await;
}

#[tokio::test]
async fn objects_are_read_around_a_store_that_can_open_and_not_read_them() {
    let rig = Rig::start(3, "").await;
    let bucket = rig.front();
    let keys = bucket.fill(30).await;
    spoil(&rig.dir(0).join("blobs"));
    for key in &keys {
        eventually(async || bucket.read(key).await.is_ok_and(|it| it == key.as_bytes())).await;
    }
}

#[tokio::test]
async fn a_read_that_breaks_off_goes_on_from_another_copy() {
    let rig = Rig::start(3, "").await;
    let bucket = rig.front();
    let data = Vec::from_iter((0..1_000_000_u32).flat_map(u32::to_le_bytes));
    let keys = Vec::from_iter((0..8).map(|number| format!("key-{number}")));
    for key in &keys {
        eventually(async || bucket.put(key, data.clone()).send().await.is_ok()).await;
    }
    for file in fs::read_dir(rig.dir(0).join("blobs")).unwrap().flatten() {
        let cut = fs::File::options().write(true).open(file.path());
        _ = cut.and_then(|file| file.set_len(3_000_000));
    }
    for key in &keys {
        // An audit would drop the short copy within a minute, so the first read that is served counts.
        let is_served = async || match bucket.get(key).send().await {
            Ok(object) => {
                assert!(object.body.collect().await.unwrap().to_vec() == data);
                true
            }
            Err(_) => false,
        };
        eventually(is_served).await;
    }
}

fn spoil(blobs: &Path) {
    for file in Vec::from_iter(fs::read_dir(blobs).unwrap().flatten()) {
        spoil_file(&file.path());
    }
}

/// A link to a folder has the size of its text, and no user can read it.
pub fn spoil_file(file: &Path) {
    let bytes = file.metadata().unwrap().len() as usize;
    if bytes > 0 {
        fs::remove_file(file).unwrap();
        symlink(format!("{:/<bytes$}", "."), file).unwrap();
    }
}

/// Waits for the other stores to hold everything, once `spoil` has had the first one's blobs.
async fn is_copied_after(spoil: impl FnOnce(&Path)) {
    let mut rig = Rig::start(3, "").await;
    let keys = rig.front().fill(30).await;
    // A start brings on the audit that would otherwise take a minute to come.
    rig.kill(0).await;
    rig.cut_off(&[0]);
    rig.boot(0).await;
    spoil(&rig.dir(0).join("blobs"));
    rig.cut_off(&[]);
    let has_all = |store| fs::read_dir(rig.dir(store).join("blobs")).unwrap().count() >= 31;
    eventually(async || has_all(1) && has_all(2) && rig.has_two_copies_of(&keys)).await;
}
