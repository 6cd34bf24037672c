//! Busy disks and a busy machine, which cost time and nothing else.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::{holds, rig::Rig};
use crate::{fleet::eventually, support::code};

#[tokio::test]
async fn a_leader_is_chosen_though_a_vote_takes_longer_than_a_lease_lasts() {
    let mut rig = Rig::start(11, "").await;
    let keys = rig.front().fill(1).await;
    rig.delay_syncs(3000..=4000);
    // Whichever store led has then gone, while the others could choose the next.
    for stores in [0..5, 5..10, 10..11] {
        for store in stores.clone() {
            rig.kill(store).await;
        }
        rig.until_it_answers(rig.stores).await;
        rig.delay_syncs(0..=0);
        for store in stores.clone() {
            rig.boot(store).await;
        }
        join_all(stores.map(|store| rig.until_it_answers(store))).await;
        rig.delay_syncs(3000..=4000);
    }
    holds(&rig.front(), &keys).await;
}

#[tokio::test]
async fn a_write_waits_for_disks_that_are_slow_and_do_not_hang() {
    waits_for_slow_disks("").await;
}

#[tokio::test]
async fn so_it_does_with_one_copy() {
    waits_for_slow_disks("--copies 1").await;
}

async fn waits_for_slow_disks(arguments: &str) {
    let rig = Rig::start(3, arguments).await;
    let keys = rig.front().fill(1).await;
    rig.delay_syncs(11_000..=11_000);
    assert_eq!(code(rig.front().delete(&keys).send().await), "ok");
}

#[tokio::test]
async fn writes_are_made_once_and_acknowledged_though_the_machine_stands_still() {
    let rig = Rig::start(5, "").await;
    let bucket = &rig.front();
    // So some writers are waiting for their leader at any moment.
    rig.delay_syncs(0..=100);
    let written = std::sync::Mutex::new(Vec::new());
    let write = async |writer| {
        for number in 0.. {
            let key = format!("{writer}-{number}");
            let put = bucket.put(&key, key.as_str()).if_none_match("*");
            put.send().await.unwrap();
            written.lock().unwrap().push((writer, key));
        }
    };
    let until_all_write = async || {
        let before = written.lock().unwrap().len();
        let has_written = |it| {
            written.lock().unwrap()[before..]
                .iter()
                .any(|(by, _)| *by == it)
        };
        eventually(async || (0..20).all(has_written)).await;
    };
    let stand_still = async {
        for _ in 0..3 {
            until_all_write().await;
            let _frozen = Vec::from_iter((0..=rig.stores).map(|member| rig.freeze(member)));
            sleep(Duration::from_secs(4)).await;
        }
        until_all_write().await;
    };
    tokio::select! {
        _ = join_all((0..20).map(write)) => {}
        () = stand_still => {}
    }
    for (_, key) in written.into_inner().unwrap() {
        assert_eq!(bucket.read(&key).await.unwrap(), key.as_bytes());
    }
}
