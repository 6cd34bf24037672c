//! A fleet that is restored from a backup, and a disk from before that restore.

use std::{fs, path::PathBuf, time::Duration};

use futures::future::join_all;
use tokio::time::timeout;

use super::{
    holds,
    rig::{Rig, copy_disk},
};
use crate::{fleet::eventually, support::code};

const STORES: usize = 3;

fn aside(rig: &Rig, store: usize, name: &str) -> PathBuf {
    rig.dir(store).with_extension(name)
}

async fn stop(rig: &mut Rig) {
    for store in 0..STORES {
        rig.kill(store).await;
    }
}

async fn start(rig: &mut Rig) {
    for store in 0..STORES {
        rig.boot(store).await;
    }
    for store in 0..STORES {
        rig.until_it_answers(store).await;
    }
}

/// Leaves the fleet running on its backup. The disks that it had before saw more starts and more writes
/// than it will have. Returns the keys that only they hold.
async fn restore(rig: &mut Rig) -> Vec<String> {
    // A folder that has had no write is of no fleet.
    rig.store_all("kept").await;
    stop(rig).await;
    for store in 0..STORES {
        copy_disk(&rig.dir(store), &aside(rig, store, "backup"));
    }
    let mut abandoned = Vec::new();
    for round in 0..3 {
        start(rig).await;
        abandoned.extend(rig.store_all(&format!("abandoned-{round}")).await);
        stop(rig).await;
    }
    for store in 0..STORES {
        fs::rename(rig.dir(store), aside(rig, store, "before")).unwrap();
        fs::rename(aside(rig, store, "backup"), rig.dir(store)).unwrap();
    }
    start(rig).await;
    abandoned
}

/// Restarts the fleet, with one store on the disk that it had before the restore.
async fn bring_back_a_disk(rig: &mut Rig) {
    stop(rig).await;
    fs::remove_dir_all(rig.dir(2)).unwrap();
    fs::rename(aside(rig, 2, "before"), rig.dir(2)).unwrap();
    for store in 0..STORES {
        rig.boot(store).await;
    }
}

#[tokio::test]
async fn a_disk_from_before_a_restore_erases_no_later_write() {
    let mut rig = Rig::start(STORES, "").await;
    restore(&mut rig).await;
    let keys = [rig.store_all("kept").await, rig.store_all("new").await].concat();
    bring_back_a_disk(&mut rig).await;
    holds(&rig.front(), &keys).await;
}

#[tokio::test]
async fn with_one_copy_it_is_not_served() {
    let mut rig = Rig::start(STORES, "--copies 1").await;
    restore(&mut rig).await;
    let keys = rig.store_all("new").await;
    bring_back_a_disk(&mut rig).await;
    let bucket = rig.front();
    let is_half_served = async || {
        let reads = join_all(keys.iter().map(|key| bucket.read(key))).await;
        let refusals = Vec::from_iter(reads.into_iter().filter(Result::is_err).map(code));
        assert!(refusals.iter().all(|code| code == "ServiceUnavailable"));
        refusals.len() < keys.len() / 2
    };
    eventually(is_half_served).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn nor_is_it_if_the_store_has_had_no_write_since() {
    let mut rig = Rig::start(STORES, "--copies 1").await;
    let abandoned = restore(&mut rig).await;
    bring_back_a_disk(&mut rig).await;
    let bucket = rig.front();
    let is_any_served = async || {
        let reads = join_all(abandoned.iter().map(|key| bucket.read(key))).await;
        reads.iter().any(Result::is_ok)
    };
    let waited = timeout(Duration::from_secs(100), eventually(is_any_served)).await;
    assert!(waited.is_err(), "known issue: an abandoned object is back");
}
