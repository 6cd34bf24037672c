//! When lost copies are made again, and which stores wait for that.

use std::{fs, time::Duration};

use tokio::time::sleep;

use super::{disks::spoil_file, holds, rig::Rig};
use crate::{fleet::eventually, support::code};

async fn is_catching_up(rig: &Rig, store: usize) -> bool {
    code(rig.through(store).s3.list_buckets().send().await) == "ServiceUnavailable"
}

#[tokio::test]
async fn an_emptied_store_waits_for_copies_whose_only_holder_is_away() {
    let mut rig = Rig::start(5, "").await;
    let keys = rig.front().fill(50).await;
    rig.destroy(0).await;
    rig.kill(1).await;
    rig.until_it_answers(rig.stores).await;
    rig.boot(0).await;
    assert!(is_catching_up(&rig, 0).await || rig.has_two_copies_of(&keys));

    rig.boot(1).await;
    rig.until_it_answers(0).await;
    rig.destroy(1).await;
    holds(&rig.front(), &keys).await;
}

#[tokio::test]
async fn a_copy_that_cannot_be_made_holds_up_only_the_store_that_lost_it() {
    let mut rig = Rig::start(3, "").await;
    let keys = rig.front().fill(30).await;
    let [emptied, spoilt] = &rig.copies()[keys[0].as_bytes()][..] else {
        panic!("an object has two copies");
    };
    spoil_file(&spoilt.1);
    let (emptied, spoilt) = (emptied.0, spoilt.0);
    for store in 0..3 {
        rig.kill(store).await;
    }
    fs::remove_dir_all(rig.dir(emptied)).unwrap();
    for store in 0..3 {
        rig.boot(store).await;
    }
    rig.until_it_answers(spoilt).await;

    // No audit finds the loss a second time.
    for store in 0..3 {
        rig.kill(store).await;
        rig.boot(store).await;
    }
    rig.until_it_answers(spoilt).await;
    assert!(is_catching_up(&rig, emptied).await);
    rig.through(spoilt).delete(&keys[..1]).send().await.unwrap();
    holds(&rig.through(emptied), &keys[1..]).await;
}

#[tokio::test]
async fn a_lost_stores_objects_are_copied_though_no_leader_lasts_ten_seconds() {
    let mut rig = Rig::start(3, "").await;
    let keys = rig.front().fill(20).await;
    rig.destroy(0).await;
    let unseat_leaders = async {
        loop {
            let frozen = [1, 2].map(|store| rig.freeze(store));
            sleep(Duration::from_millis(3500)).await;
            drop(frozen);
            sleep(Duration::from_secs(5)).await;
        }
    };
    tokio::select! {
        () = unseat_leaders => {}
        () = eventually(async || rig.has_two_copies_of(&keys)) => {}
    }
}
