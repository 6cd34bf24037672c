//! The policy as a whole, against a backend that does as each test says, in virtual time.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use rand::prelude::*;
use skysort_core::report::Silence;
use tokio::time::{Instant, sleep};

use crate::http::Link;
use crate::scripted::{FOR_EVER, Fate, PATIENCE, SECOND, Scripted};
use crate::{Condition, Fault, Payload, Store, StoreError, Written};

async fn read(store: &Store, bytes: u8) -> Result<(), StoreError> {
    let reader = store.open("a", 0..bytes.into(), None).await?;
    assert_eq!(reader.read_to_end().await?, Vec::from_iter(0..bytes));
    Ok(())
}

async fn create(store: &Store, bytes: usize) -> Result<Written, StoreError> {
    store
        .write("a", &vec![0; bytes].into(), &Condition::Absent)
        .await
}

async fn timed<T>(future: impl Future<Output = T>) -> (T, Duration) {
    let started = Instant::now();
    (future.await, started.elapsed())
}

#[tokio::test(start_paused = true)]
async fn patience_holds_for_a_store_that_has_never_answered() {
    let down = Fate::Fails(|| Fault::Transient("connection refused".to_owned()));
    let (stores, store) = Scripted::new([], down).client(0);
    let trouble = async {
        sleep(10 * SECOND).await;
        stores.trouble()
    };
    let ((result, took), trouble) = tokio::join!(timed(read(&store, 1)), trouble);
    assert!(matches!(result, Err(StoreError::Unavailable(_))));
    assert!(
        (PATIENCE - SECOND..PATIENCE + SECOND).contains(&took),
        "{took:?}"
    );
    assert_eq!(trouble.unwrap(), "s3://bucket/a: connection refused");
    assert_eq!(stores.trouble(), None);
    assert!(stores.traffic().held_up > PATIENCE - 2 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn patience_holds_for_a_store_that_hangs() {
    for hang in [Fate::AnswersAfter(FOR_EVER), Fate::Trickles(FOR_EVER)] {
        let store = || Scripted::new([], hang).client(0).1;
        let mut ends = vec![
            ("read", timed(read(&store(), 1).map_ok(drop)).await),
            ("write", timed(create(&store(), 1).map_ok(drop)).await),
        ];
        if matches!(hang, Fate::AnswersAfter(_)) {
            let names = ["a".to_owned()];
            ends.push(("list", timed(store().objects("").map_ok(drop)).await));
            ends.push(("delete", timed(store().delete(&names).map_ok(drop)).await));
        }
        for (request, (result, took)) in ends {
            assert!(matches!(result, Err(StoreError::Unavailable(_))));
            let patience = PATIENCE - SECOND..PATIENCE + 3 * SECOND;
            assert!(patience.contains(&took), "{request}: {took:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn many_refused_reads_still_end_within_the_patience() {
    let (_, store) = Scripted::new([], Fate::Fails(|| Fault::Throttled)).client(0);
    let (result, took) = timed(futures::TryStreamExt::try_collect::<()>(
        (0..800)
            .map(|_| read(&store, 1))
            .collect::<futures::stream::FuturesUnordered<_>>(),
    ))
    .await;
    assert!(result.is_err() && took < PATIENCE + 5 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn clients_of_a_busy_store_are_served_more_often_than_refused() {
    for (clients, reads_per_s) in [(1, 50), (4, 150), (25, 1000)] {
        let (refusals, took) = share(clients, reads_per_s).await;
        assert!(
            refusals < 60 * u64::from(reads_per_s),
            "{clients}: {refusals}"
        );
        assert!(took < 66 * SECOND, "{clients}: {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn later_tries_keep_to_the_pace_too() {
    let (stores, store) = Scripted::new([], Fate::Fails(|| Fault::Throttled)).client(0);
    stores.pace_reads(1.0);
    let reads = try_join_all((0..4).map(|_| read(&store, 1)));
    assert!(tokio::time::timeout(20 * SECOND, reads).await.is_err());
    let refusals = stores.usage().throttled;
    assert!((20..=24).contains(&refusals), "{refusals}");
}

/// The refusals and the time, when `clients` share a minute's worth of reads.
async fn share(clients: u32, reads_per_s: u32) -> (u64, Duration) {
    let backend = Arc::new(Scripted {
        rate: Some((SECOND / reads_per_s, Mutex::new(Instant::now()))),
        ..Scripted::default()
    });
    let client = async |seed| {
        let (stores, store) = backend.client(seed);
        let reads = (0..60 * reads_per_s / clients).map(|_| read(&store, 1));
        try_join_all(reads).await.unwrap();
        stores.usage().throttled
    };
    let (refusals, took) = timed(join_all((0..clients.into()).map(client))).await;
    (refusals.into_iter().sum(), took)
}

#[tokio::test(start_paused = true)]
async fn refusals_that_do_not_come_from_load_do_not_starve_a_client() {
    let mut random = SmallRng::seed_from_u64(0);
    let fates = [Fate::Served, Fate::Fails(|| Fault::Throttled)];
    let next: Vec<_> = (0..4000)
        .map(|_| *fates.choose(&mut random).unwrap())
        .collect();
    let (_, store) = Scripted::new(next, Fate::Served).client(0);
    let (result, took) = timed(try_join_all((0..800).map(|_| read(&store, 1)))).await;
    assert!(result.is_ok() && took < 40 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_read_is_hedged_and_both_tries_are_billed() {
    let (stores, store) = Scripted::new([Fate::AnswersAfter(FOR_EVER)], Fate::Served).client(0);
    let (result, took) = timed(read(&store, 1)).await;
    assert!(result.is_ok() && took < SECOND / 2, "{took:?}");
    assert_eq!(stores.usage().requests.get, 2);
}

#[tokio::test(start_paused = true)]
async fn no_read_is_hedged_into_a_throttled_store() {
    let next = [Fate::Fails(|| Fault::Throttled), Fate::AnswersAfter(SECOND)];
    let (stores, store) = Scripted::new(next, Fate::Served).client(0);
    read(&store, 1).await.unwrap();
    assert_eq!(
        (stores.usage().requests.get, stores.usage().throttled),
        (1, 1)
    );
}

#[tokio::test(start_paused = true)]
async fn only_the_stores_own_errors_are_free() {
    let next = [
        Fate::Fails(|| Fault::Transient(String::new())),
        Fate::Fails(|| Fault::Throttled),
        Fate::Fails(|| Fault::Unanswered(String::new())),
        Fate::Fails(|| Fault::Condition),
    ];
    let (stores, store) = Scripted::new(next, Fate::Served).client(0);
    assert_eq!(create(&store, 1).await.unwrap(), Written::Conflict);
    // Each of the two tries that broke was followed by a HEAD, which found nothing.
    assert_eq!(
        (stores.usage().requests.put, stores.usage().requests.get),
        (2, 2)
    );
}

#[tokio::test(start_paused = true)]
async fn the_tries_of_an_outage_are_free() {
    let next = [Fate::Fails(|| Fault::Unanswered(String::new())); 20];
    let (stores, store) = Scripted::new(next, Fate::Served).client(0);
    read(&store, 1).await.unwrap();
    assert_eq!(
        (stores.usage().requests.get, stores.committed().get),
        (1, 1)
    );
}

#[tokio::test(start_paused = true)]
async fn a_silent_body_is_reopened_within_a_second() {
    let (stores, store) = Scripted::new([Fate::Trickles(FOR_EVER)], Fate::Served).client(0);
    let (result, took) = timed(read(&store, 10)).await;
    assert!(result.is_ok() && took < SECOND * 3 / 4, "{took:?}");
    assert_eq!(stores.traffic().read_bytes, 10);
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_causes_no_storm_of_reopenings() {
    let (stores, store) = Scripted::new([], Fate::Trickles(5 * SECOND)).client(0);
    read(&store, 100).await.unwrap();
    assert!(stores.usage().requests.get <= 4, "{:?}", stores.usage());
}

#[tokio::test(start_paused = true)]
async fn a_stream_whose_records_are_arriving_is_never_reopened() {
    let (stores, store) = Scripted::new([], Fate::TricklesBelowTls(7 * SECOND)).client(0);
    read(&store, 10).await.unwrap();
    assert_eq!(stores.usage().requests.get, 1);
}

#[tokio::test(start_paused = true)]
async fn a_silent_upload_gets_a_second_try_within_a_second() {
    let (_, store) = Scripted::new([Fate::Trickles(FOR_EVER)], Fate::Served).client(0);
    let (result, took) = timed(create(&store, 10)).await;
    assert!(result.is_ok() && took < SECOND * 3 / 4, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_create_that_is_made_aside_leaves_no_second_try_on_its_way() {
    let (stores, store) = Scripted::new([], Fate::AnswersAfter(5 * SECOND)).client(0);
    create(&store.aside(), 10).await.unwrap();
    assert_eq!(stores.usage().requests.put, 1);
}

#[tokio::test(start_paused = true)]
async fn nor_does_the_mending_of_a_cell() {
    let (stores, store) = Scripted::new([], Fate::AnswersAfter(3 * SECOND)).client(0);
    let payload = Payload {
        label: Some("label".to_owned()),
        ..vec![0; 10].into()
    };
    let condition = Condition::Matches("etag".to_owned());
    store.write("a", &payload, &condition).await.unwrap();
    assert_eq!(stores.usage().requests.put, 1);
}

#[tokio::test(start_paused = true)]
async fn a_hung_upload_ends_within_the_patience_whatever_its_size() {
    let (_, store) = Scripted::new([], Fate::Trickles(FOR_EVER)).client(0);
    let (result, took) = timed(create(&store, 100 << 20)).await;
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("an upload stalled")
    );
    assert!(took < PATIENCE + 5 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_hedge_whose_bytes_only_enter_buffers_does_not_renew_the_patience() {
    let policy = super::Policy::new(10 * SECOND, Box::new(drop), 0);
    let (backend, payload) = (Scripted::default(), vec![0; 100_000].into());
    let upload = super::Upload {
        backend: &backend,
        name: "a",
        payload: &payload,
        condition: &Condition::Absent,
    };
    let hang = |_, sent: crate::Progress| {
        sent.add(100_000);
        futures::FutureExt::boxed(std::future::pending::<Result<(), Fault>>())
    };
    let race = super::Race::new(&policy, super::Op::Put, Some(&upload), hang);
    let backoff = super::Backoff::new(&policy);
    let (result, took) = timed(policy.finish(race, backoff, String::new)).await;
    assert!(result.is_err() && took < 16 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_is_left_to_finish() {
    let (stores, store) = Scripted::new([], Fate::Trickles(5 * SECOND)).client(0);
    let (result, took) = timed(create(&store, 100)).await;
    assert!(result.is_ok() && took < 501 * SECOND, "{took:?}");
    assert!(stores.usage().requests.put <= 4, "{:?}", stores.usage());
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_drains_from_buffers_over_a_slow_link_is_sent_once() {
    let next = [Fate::Trickles(SECOND / 10), Fate::AnswersAfter(3 * SECOND)];
    let (stores, store) = Scripted::new(next, Fate::Served).client(0);
    read(&store, 10).await.unwrap();
    create(&store, 100_000).await.unwrap();
    assert_eq!(stores.usage().requests.put, 1);
}

#[tokio::test(start_paused = true)]
async fn a_small_write_that_passes_at_once_does_not_make_a_slow_link_seem_fast() {
    for small_bytes in [1 << 10, 4 << 10, 16 << 10] {
        // The large one drains at 16 KiB/s.
        let fates = [Fate::Served, Fate::AnswersAfter(7 * SECOND)];
        let (stores, store) = Scripted::new(fates, Fate::Trickles(FOR_EVER)).client(0);
        create(&store, small_bytes).await.unwrap();
        sleep(7 * SECOND).await;
        create(&store, 112 << 10).await.unwrap();
        let requests = stores.usage().requests;
        assert_eq!((requests.put, requests.get), (2, 0), "{small_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_that_share_a_slow_link_are_each_sent_once() {
    for finding in [None, Some(Silence::Stalls)] {
        // Three bodies of 360 kB start a second apart, on a link of 128 kB/s.
        let drains = [6300, 7300, 6400].map(|it| Fate::AnswersAfter(Duration::from_millis(it)));
        let (stores, store) = Scripted::new(drains, Fate::Trickles(FOR_EVER)).client(0);
        stores.hear(finding);
        // What has gathered in the sockets is read faster than the link has carried it.
        for (seconds, bytes) in [(8, 0), (2, 1_280_000)] {
            sleep(seconds * SECOND).await;
            stores.policy.meter.add_read(bytes);
        }
        let upload = async |seconds| {
            sleep(seconds * SECOND).await;
            create(&store, 360_000).await
        };
        try_join_all([0, 1, 2].map(upload)).await.unwrap();
        let requests = stores.usage().requests;
        assert_eq!((requests.put, requests.get), (3, 0), "{finding:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_win_on_a_crowded_link_is_no_sign_of_stalls() {
    let (late, dead) = (Fate::AnswersAfter(SECOND), Fate::Trickles(FOR_EVER));
    let stalls = Some(Silence::Stalls);
    for (bytes_per_s, finding) in [(0, stalls), (128 << 10, None), (75 << 20, stalls)] {
        for fate in [late, dead] {
            let (stores, store) = Scripted::new([fate], Fate::Served).client(0);
            receive_beside(&stores, bytes_per_s);
            read(&store, 1).await.unwrap();
            assert_eq!(stores.usage().requests.get, 2);
            assert_eq!(stores.finding(), finding, "{bytes_per_s}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refused_reads_do_not_keep_a_silent_upload_from_further_tries() {
    let silent = Fate::Trickles(FOR_EVER);
    let next = [
        Fate::Fails(|| Fault::Throttled),
        Fate::Served,
        silent,
        silent,
    ];
    let (_, store) = Scripted::new(next, Fate::Served).client(0);
    read(&store, 1).await.unwrap();
    let (result, took) = timed(create(&store, 10)).await;
    assert!(result.is_ok() && took < 2 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_page_that_takes_longer_than_the_time_limit_still_arrives() {
    let (_, store) = Scripted::new([], Fate::AnswersAfter(45 * SECOND)).client(0);
    store.objects("").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_silent_page_is_asked_for_again_but_slow_ones_are_not() {
    let slow = Fate::AnswersAfter(2 * SECOND);
    let (stores, store) = Scripted::new([Fate::AnswersAfter(FOR_EVER)], slow).client(0);
    let (result, took) = timed(store.objects("")).await;
    assert!(result.is_ok() && took < 4 * SECOND, "{took:?}");
    for _ in 0..10 {
        store.objects("").await.unwrap();
    }
    assert_eq!(stores.usage().requests.list, 12);
}

#[tokio::test(start_paused = true)]
async fn a_silent_deletion_is_made_again() {
    let (_, store) = Scripted::new([Fate::AnswersAfter(FOR_EVER)], Fate::Served).client(0);
    let (result, took) = timed(store.delete(&["a".to_owned()])).await;
    assert!(result.is_ok() && took < SECOND * 3 / 4, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_waits_for_its_share_of_a_busy_link_is_kept() {
    let next = [Fate::Trickles(SECOND), Fate::Trickles(SECOND / 20)];
    let (stores, store) = Scripted::new(next, Fate::Served).client(0);
    tokio::try_join!(biased; read(&store, 1), read(&store, 40)).unwrap();
    assert_eq!(stores.usage().requests.get, 2);
}

#[tokio::test(start_paused = true)]
async fn reads_that_are_answered_in_turn_start_together_and_are_not_hedged() {
    let turns = (0..60).map(|turn| Fate::AnswersAfter(SECOND / 30 * turn));
    let (stores, store) = Scripted::new(Vec::from_iter(turns), Fate::Served).client(0);
    stores.start_reads_together(60);
    let (result, took) = timed(try_join_all((0..60).map(|_| read(&store, 1)))).await;
    result.unwrap();
    assert!(took < 5 * SECOND / 2, "{took:?}");
    assert_eq!(stores.usage().requests.get, 60);
}

#[tokio::test(start_paused = true)]
async fn a_pause_that_all_streams_share_reopens_none() {
    let (stores, store) = Scripted::new([], Fate::Trickles(SECOND)).client(0);
    stores.start_reads_together(60);
    try_join_all((0..60).map(|_| read(&store, 1)))
        .await
        .unwrap();
    assert_eq!(stores.usage().requests.get, 60);
}

#[tokio::test(start_paused = true)]
async fn streams_that_all_stall_together_are_all_reopened() {
    let stalled = [Fate::Trickles(FOR_EVER); 60];
    let (stores, store) = Scripted::new(stalled, Fate::Served).client(0);
    stores.start_reads_together(60);
    let (result, took) = timed(try_join_all((0..60).map(|_| read(&store, 1)))).await;
    assert!(result.is_ok() && took < 3 * SECOND / 2, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_waiting_stream_heeds_what_others_learn_of_the_link() {
    let next = [Fate::Trickles(SECOND * 7 / 10), Fate::Trickles(SECOND / 4)];
    let (stores, store) = Scripted::new(next, Fate::Served).client(0);
    tokio::try_join!(biased; read(&store, 1), read(&store, 1)).unwrap();
    assert_eq!(stores.usage().requests.get, 2);
}

#[tokio::test(start_paused = true)]
async fn reads_are_not_hedged_or_given_up_once_their_lateness_is_usual() {
    let turns = (0..60).map(|turn| Fate::AnswersAfter(SECOND + SECOND / 15 * turn));
    let next = Vec::from_iter([Fate::Served].into_iter().chain(turns));
    let (stores, store) = Scripted::new(next, Fate::AnswersAfter(5 * SECOND)).client(0);
    read(&store, 1).await.unwrap();
    stores.start_reads_together(60);
    try_join_all((0..60).map(|_| read(&store, 1)))
        .await
        .unwrap();
    // The first three hedges come before anything is known.
    assert_eq!(stores.usage().requests.get, 61 + 3);
}

#[tokio::test(start_paused = true)]
async fn what_has_arrived_counts_as_downloaded_unless_it_was_read_aside() {
    let (stores, store) = Scripted::new([], Fate::Served).client(0);
    let link = Link::default();
    stores.policy.meter.watch(link.clone());
    read(&store, 10).await.unwrap();
    assert_eq!(stores.downloaded_bytes(), 10);
    link.add(4000);
    assert_eq!(stores.downloaded_bytes(), 4000);
    read(&store.aside(), 100).await.unwrap();
    assert_eq!(stores.downloaded_bytes(), 3900);
}

/// Has the other sockets of a client receive `bytes_per_s` from now on.
fn receive_beside(stores: &crate::Stores, bytes_per_s: u64) {
    let link = Link::default();
    stores.policy.meter.watch(link.clone());
    tokio::spawn(async move {
        loop {
            sleep(SECOND / 100).await;
            link.add(bytes_per_s / 100);
        }
    });
}

/// How long a read takes, whose first try and its hedge meet `fate`, while the client's other sockets
/// receive `bytes_per_s`.
async fn read_beside(fate: Fate, bytes_per_s: u64) -> Duration {
    let (stores, store) = Scripted::new([Fate::Served, fate, fate], Fate::Served).client(0);
    receive_beside(&stores, bytes_per_s);
    read(&store, 1).await.unwrap();
    let (result, took) = timed(read(&store, 1)).await;
    result.unwrap();
    took
}

#[tokio::test(start_paused = true)]
async fn a_read_keeps_its_place_on_a_crowded_link_but_not_for_ever() {
    let late = read_beside(Fate::AnswersAfter(5 * SECOND), 128 << 10).await;
    assert_eq!(late.as_secs(), 5);
    let dead = read_beside(Fate::AnswersAfter(FOR_EVER), 128 << 10).await;
    assert_eq!(dead.as_secs(), 8);
}

#[tokio::test(start_paused = true)]
async fn a_dead_read_is_given_up_as_soon_on_a_fast_link_as_on_an_idle_one() {
    for bytes_per_s in [0, 1000, 10 << 20] {
        let took = read_beside(Fate::AnswersAfter(FOR_EVER), bytes_per_s).await;
        assert_eq!(took.as_secs(), 2, "{bytes_per_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_has_timed_out_keeps_its_place_at_a_store_that_has_turned_slow() {
    let (stores, store) = Scripted::new([Fate::Served], Fate::AnswersAfter(10 * SECOND)).client(0);
    read(&store, 1).await.unwrap();
    let (result, took) = timed(read(&store, 1)).await;
    assert!(result.is_ok() && took < 11 * SECOND, "{took:?}");
    // Its first try, a hedge, and one more at each of two time-outs.
    assert_eq!(stores.usage().requests.get, 1 + 4);
}

/// A client whose link has been seen to be fast, so that little silence is put down to its buffers.
fn fast_client(next: &[Fate], rest: Fate) -> (crate::Stores, Store) {
    let (stores, store) = Scripted::new(next.to_vec(), rest).client(0);
    stores.policy.meter.add_read(1 << 40);
    (stores, store)
}

#[tokio::test(start_paused = true)]
async fn a_large_upload_is_sent_once_while_all_requests_for_its_name_are_slow() {
    for seconds in [2, 20, 50] {
        let (stores, store) = fast_client(&[], Fate::AnswersAfter(seconds * SECOND));
        create(&store, 100_000).await.unwrap();
        assert_eq!(stores.usage().requests.put, 1, "{seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_upload_that_alone_is_silent_gets_a_second_try_within_a_second() {
    let (_, store) = fast_client(&[Fate::Trickles(FOR_EVER)], Fate::Served);
    let (result, took) = timed(create(&store, 100_000)).await;
    assert!(result.is_ok() && took < SECOND * 3 / 4, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_request_is_jammed_only_while_the_store_leaves_a_second_one_unanswered_too() {
    for is_upload in [false, true] {
        let (stores, store) = fast_client(&[Fate::Served], Fate::AnswersAfter(10 * SECOND));
        read(&store, 1).await.unwrap();
        let request = async {
            match is_upload {
                true => create(&store, 100_000).await.map(drop),
                false => read(&store, 1).await,
            }
        };
        let jammed_after = async |time| {
            sleep(time).await;
            stores.traffic().jammed
        };
        let looks = join_all([SECOND / 10, 5 * SECOND, 15 * SECOND].map(jammed_after));
        let (result, jammed) = tokio::join!(request, looks);
        result.unwrap();
        assert_eq!(jammed, [0, 1, 0], "{is_upload}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_waits_for_its_turn_on_a_crowded_link_is_not_jammed() {
    for (bytes_per_s, jammed) in [(0, 1), (25 << 10, 0), (75 << 20, 1)] {
        let (stores, store) = fast_client(&[Fate::Served], Fate::AnswersAfter(10 * SECOND));
        receive_beside(&stores, bytes_per_s);
        read(&store, 1).await.unwrap();
        let look = async {
            sleep(5 * SECOND).await;
            stores.traffic().jammed
        };
        let (result, seen) = tokio::join!(read(&store, 1), look);
        assert_eq!((result.is_ok(), seen), (true, jammed), "{bytes_per_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_aside_awaits_its_permission_and_shows_its_trouble() {
    let denied = Fate::Fails(|| Fault::Denied("403".to_owned()));
    let (stores, store) = Scripted::new([denied; 30], Fate::Served).client(0);
    stores.await_permissions();
    let trouble = async {
        sleep(4 * SECOND).await;
        stores.trouble()
    };
    let aside = store.aside();
    let (result, trouble) = tokio::join!(read(&aside, 1), trouble);
    result.unwrap();
    assert_eq!(trouble.unwrap(), "s3://bucket/a: 403");
}

#[tokio::test(start_paused = true)]
async fn the_opening_or_completion_of_an_upload_can_be_jammed_too() {
    let (stores, store) = fast_client(&[], Fate::Served);
    let answer = || {
        futures::FutureExt::boxed(async {
            sleep(10 * SECOND).await;
            Ok(())
        })
    };
    let jammed_after = async |time| {
        sleep(time).await;
        stores.traffic().jammed
    };
    let looks = join_all([SECOND / 10, 5 * SECOND, 15 * SECOND].map(jammed_after));
    let (result, jammed) = tokio::join!(
        store
            .policy()
            .run(super::Op::Post { bytes: 0 }, String::new, answer),
        looks
    );
    result.unwrap();
    assert_eq!(jammed, [0, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn one_long_stall_keeps_no_later_one_from_its_second_try() {
    let long = Fate::AnswersAfter(10 * SECOND);
    let mut next = vec![long; 3];
    next.extend([Fate::Served; 10]);
    next.push(Fate::Trickles(FOR_EVER));
    let (stores, store) = Scripted::new(next, Fate::Served).client(0);
    read(&store, 1).await.unwrap();
    sleep(30 * SECOND).await;
    while stores.usage().requests.get < 13 {
        read(&store, 1).await.unwrap();
    }
    let (result, took) = timed(read(&store, 1)).await;
    assert!(result.is_ok() && took < 4 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn once_requests_are_known_to_stall_a_stall_costs_a_few_latencies() {
    let silent = [Fate::AnswersAfter(FOR_EVER), Fate::Trickles(FOR_EVER)];
    for stalls in [&silent[..1], &silent[1..], &[silent[0]; 3]] {
        let next = [&[silent[0], Fate::Served], stalls].concat();
        let (_, store) = Scripted::new(next, Fate::Served).client(0);
        read(&store, 1).await.unwrap();
        let (result, took) = timed(read(&store, 1)).await;
        let most = SECOND / 6 * stalls.len() as u32 + SECOND / 30;
        assert!(result.is_ok() && took < most, "{took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_met_a_queue_or_heard_of_one_waits_in_it_with_one_try() {
    for has_heard in [false, true] {
        let (stores, store) = fast_client(&[Fate::Served], Fate::AnswersAfter(3 * SECOND));
        read(&store, 1).await.unwrap();
        match has_heard {
            true => stores.hear(Some(Silence::Queue)),
            false => create(&store, 10).await.map(drop).unwrap(),
        }
        assert_eq!(stores.finding(), (!has_heard).then_some(Silence::Queue));
        let before = stores.usage().requests.put;
        create(&store, 10).await.unwrap();
        assert_eq!(stores.usage().requests.put, before + 1, "{has_heard}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_worker_s_queue_is_not_passed_on_to_the_others() {
    let (stores, _) = Scripted::new([], Fate::Served).client(0);
    (0..100).for_each(|worker| stores.hear((worker == 99).then_some(Silence::Queue)));
    assert_eq!(stores.rumour(), None);
    (0..10).for_each(|worker| stores.hear((worker % 2 == 0).then_some(Silence::Queue)));
    assert_eq!(stores.rumour(), Some(Silence::Queue));
    sleep(31 * SECOND).await;
    assert_eq!(stores.rumour(), None);
}

#[tokio::test(start_paused = true)]
async fn a_silent_copy_is_made_again() {
    let (_, store) = Scripted::new([], Fate::Served).client(0);
    let waits = Mutex::new(vec![SECOND / 10, FOR_EVER]);
    let copy = || {
        let wait = waits.lock().unwrap().pop().unwrap();
        futures::FutureExt::boxed(async move {
            sleep(wait).await;
            Ok(())
        })
    };
    let op = super::Op::Copy { bytes: 1 << 20 };
    let (result, took) = timed(store.policy().run(op, String::new, copy)).await;
    assert!(result.is_ok() && took < SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_completion_that_its_own_second_try_has_beaten_succeeds() {
    let (_, store) = Scripted::new([], Fate::Served).client(0);
    let tries = Mutex::new(vec![(SECOND, Ok(())), (SECOND, Err(Fault::Condition))]);
    let complete = || {
        let (wait, answer) = tries.lock().unwrap().pop().unwrap();
        futures::FutureExt::boxed(async move {
            sleep(wait).await;
            answer
        })
    };
    let completed = store
        .policy()
        .run(super::Op::Post { bytes: 0 }, String::new, complete);
    completed.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_large_completion_is_repeated_early_only_where_many_requests_stall() {
    for (finding, expected_tries) in [(None, 1), (Some(Silence::Stalls), 2)] {
        let (stores, store) = Scripted::new([], Fate::Served).client(0);
        stores.hear(finding);
        let waits = Mutex::new(vec![SECOND, 35 * SECOND]);
        let complete = || {
            let wait = waits.lock().unwrap().pop().unwrap();
            futures::FutureExt::boxed(async move {
                sleep(wait).await;
                Ok(())
            })
        };
        let op = super::Op::Post { bytes: 840_000_000 };
        store.policy().run(op, String::new, complete).await.unwrap();
        assert_eq!(stores.usage().requests.put, expected_tries, "{finding:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_heard_of_stalls_does_not_take_two_for_a_queue() {
    let silent = Fate::AnswersAfter(30 * SECOND);
    let (stores, store) = Scripted::new([silent; 2], Fate::Served).client(0);
    stores.hear(Some(Silence::Stalls));
    let (result, took) = timed(read(&store, 1)).await;
    assert!(result.is_ok() && took < SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_silent_stream_is_kept_until_a_new_one_has_given_a_byte() {
    let (stores, store) = Scripted::new([], Fate::Trickles(10 * SECOND)).client(0);
    let (result, took) = timed(read(&store, 1)).await;
    assert!(result.is_ok() && took < 11 * SECOND, "{took:?}");
    assert_eq!(stores.finding(), None);
}

#[tokio::test(start_paused = true)]
async fn stalls_add_up_until_something_is_stored() {
    for stores_between in [false, true] {
        let (stores, store) = Scripted::new([], Fate::Trickles(10 * SECOND)).client(0);
        stores.add_up_stalls();
        let work = async {
            for _ in 0..20 {
                read(&store, 1).await?;
                if stores_between {
                    create(&store, 0).await?;
                }
            }
            Ok::<_, StoreError>(())
        };
        let (result, took) = timed(work).await;
        assert_eq!(result.is_ok(), stores_between, "{result:?}");
        let patience = PATIENCE / 2..PATIENCE;
        assert!(stores_between || patience.contains(&took), "{took:?}");
    }
}

/// The uploads of a client that `has_won` one of its many reads by a second try, when its
/// tries of a large one meet `fates`. It is given so many `seconds`. Also tells whether the object was stored.
async fn tries_of_upload(
    has_won: bool,
    fates: &[Fate],
    seconds: u32,
) -> (u64, bool, crate::Stores) {
    let backend = Scripted::new([], Fate::Served);
    let (stores, store) = backend.client(0);
    stores.policy.meter.add_read(1 << 40);
    if has_won {
        (backend.next.lock().unwrap()).push_back(Fate::AnswersAfter(FOR_EVER));
        for _ in 0..100 {
            read(&store, 1).await.unwrap();
        }
    }
    backend.next.lock().unwrap().extend(fates);
    let stored = tokio::time::timeout(seconds * SECOND, create(&store, 100_000)).await;
    let is_stored = stored.is_ok_and(|it| it.is_ok());
    (stores.usage().requests.put, is_stored, stores)
}

#[tokio::test(start_paused = true)]
async fn a_large_upload_whose_server_is_behind_gets_one_hedge() {
    for has_won in [false, true] {
        for seconds in [5, 20] {
            let late = [Fate::AnswersAfter(seconds * SECOND); 20];
            let (tries, is_stored, _) = tries_of_upload(has_won, &late, seconds + 1).await;
            assert_eq!((tries, is_stored), (2, true), "{has_won}, {seconds} s");
        }
        let halting = [Fate::Trickles(20 * SECOND); 20];
        assert_eq!(tries_of_upload(has_won, &halting, 600).await.0, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_upload_is_stored_though_two_tries_hang() {
    let hung = [Fate::Trickles(FOR_EVER); 2];
    let (tries, is_stored, _) = tries_of_upload(false, &hung, 75).await;
    assert_eq!((tries, is_stored), (3, true));
}

#[tokio::test(start_paused = true)]
async fn a_second_upload_that_wins_shows_a_stall_only_if_it_is_quick() {
    for (second, finding) in [(0, Silence::Stalls), (10, Silence::Queue)] {
        let fates = [20, second].map(|it| Fate::AnswersAfter(it * SECOND));
        let (_, _, stores) = tries_of_upload(false, &fates, 20).await;
        assert_eq!(stores.finding(), Some(finding));
    }
}

/// When a completion ends whose tries share a server, at which one alone takes so many `seconds`. The first
/// so many tries are `hung`, and take none of its time.
async fn shared_completion(
    seconds: u32,
    hung: usize,
    finding: Option<Silence>,
) -> Option<Duration> {
    let (stores, store) = Scripted::new([], Fate::Served).client(0);
    stores.hear(finding);
    let (server, tries) = (Arc::new(()), AtomicUsize::new(0));
    let complete = || {
        futures::FutureExt::boxed(async {
            if tries.fetch_add(1, Relaxed) < hung {
                sleep(FOR_EVER).await;
            }
            let (_share, mut left) = (server.clone(), seconds * SECOND);
            while !left.is_zero() {
                sleep(SECOND / 10).await;
                let sharers = Arc::strong_count(&server) as u32 - 1;
                left = left.saturating_sub(SECOND / 10 / sharers);
            }
            Ok(())
        })
    };
    let op = super::Op::Post { bytes: 65_000_000 };
    let (result, took) = timed(store.policy().run(op, String::new, complete)).await;
    result.ok().map(|()| took)
}

#[tokio::test(start_paused = true)]
async fn later_tries_never_starve_a_slow_completion() {
    for finding in [None, Some(Silence::Stalls)] {
        for seconds in [10, 43, 60] {
            let took = shared_completion(seconds, 0, finding).await;
            let most = seconds * SECOND * 7 / 6 + 2 * SECOND;
            assert!(took.is_some_and(|it| it < most), "{seconds} s: {took:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_hung_completion_is_passed_even_at_a_slow_server() {
    for (seconds, hung, most) in [(1, 1, 6), (1, 2, 40), (8, 1, 50)] {
        let took = shared_completion(seconds, hung, None).await;
        assert!(
            took.is_some_and(|it| it < most * SECOND),
            "{seconds} s: {took:?}"
        );
    }
}

/// A second try would pass it, but the first could then land on top of a newer object.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue")]
async fn an_unconditional_write_that_hangs_is_soon_made_again() {
    let (_, store) = Scripted::new([Fate::Trickles(FOR_EVER)], Fate::Served).client(0);
    let (result, took) = timed(store.write("a", &vec![0; 10].into(), &Condition::Any)).await;
    result.unwrap();
    assert!(took < 2 * SECOND, "known issue: {took:?}");
}
