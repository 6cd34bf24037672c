//! Each worker fault does what its option says.

use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Rig, eventually, s3_client};

fn faults(entry: &Value) -> Vec<&str> {
    entry["faults"]
        .as_array()
        .unwrap()
        .iter()
        .map(|hit| hit["fault"].as_str().unwrap())
        .collect()
}

pub async fn every_victim_is_hit_however_short_its_life() {
    for (fault, error_type) in [
        ("kill", "Runtime.ExitError"),
        ("out-of-memory", "Runtime.OutOfMemory"),
    ] {
        let rig = Rig::start(&format!("--{fault} 100%")).await;
        for _ in 0..5 {
            assert_eq!(rig.error_type(json!({})).await, error_type);
        }
        assert!(
            rig.log(5)
                .await
                .iter()
                .all(|entry| faults(entry) == [fault])
        );
    }
}

pub async fn a_kill_strikes_in_mid_run() {
    let rig = Rig::start("--kill 100%").await;
    rig.invoke(json!({"sleep_ms": 20})).await.unwrap_err();
    rig.invoke(json!({"wait_for": rig.path("never")}))
        .await
        .unwrap_err();
    let at_reply: Vec<_> = rig
        .log(2)
        .await
        .iter()
        .map(|entry| entry["faults"][0]["at_reply"].clone())
        .collect();
    assert_eq!(at_reply, [true, false]);
}

pub async fn a_vanished_invocation_frees_its_slot_and_never_answers() {
    let rig = Rig::start("--vanish 100% --concurrency 1").await;
    let first = tokio::spawn(rig.request(json!({})).send());
    assert_eq!(rig.log(1).await[0]["fate"], "vanished");
    let second = tokio::spawn(rig.request(json!({})).send());
    rig.log(2).await;
    assert!(!first.is_finished() && !second.is_finished());
}

pub async fn slow_and_paused_workers_are_frozen_and_then_finish() {
    let rig = Rig::start("--slow 100%").await;
    let (pid, held) = rig.hold("a").await;
    if cfg!(target_os = "linux") {
        eventually(|| {
            std::fs::read_to_string(format!("/proc/{pid}/stat"))
                .unwrap()
                .find(") T ")
        })
        .await;
    }
    rig.release();
    assert!(held.await.unwrap());

    let rig = Rig::start("--pause 100% --pause-for 300ms").await;
    for _ in 0..2 {
        rig.invoke(json!({"sleep_ms": 50})).await.unwrap();
    }
    for entry in rig.log(2).await {
        let length = entry["end"].as_f64().unwrap() - entry["start"].as_f64().unwrap();
        assert!(
            faults(&entry) == ["pause"]
                && Duration::from_secs_f64(length) >= Duration::from_millis(300)
        );
    }
}

pub async fn a_duplicate_runs_once_more() {
    let rig = Rig::start("--invoke-twice 100%").await;
    rig.invoke(json!({"sleep_ms": 1})).await.unwrap();
    let log = rig.log(2).await;
    let copy = log
        .iter()
        .find(|entry| entry["trigger"] == "duplicate")
        .unwrap();
    assert!(faults(copy).is_empty());
    assert_eq!(
        (&log[0]["request_id"], &log[0]["request"]),
        (&log[1]["request_id"], &log[1]["request"])
    );
}

pub async fn upload_kills_fall_on_either_side_of_the_write() {
    for (fault, stored) in [("kill-mid-upload", false), ("kill-after-put", true)] {
        let rig = Rig::start(&format!("--{fault} 100%")).await;
        let store = s3_client(&rig.cloud.env());
        store.create_bucket().bucket("data").send().await.unwrap();
        assert_eq!(
            rig.error_type(json!({"put": "part"})).await,
            "Runtime.ExitError"
        );
        assert_eq!(faults(&rig.log(1).await[0]), [fault]);
        assert_eq!(
            store
                .head_object()
                .bucket("data")
                .key("part")
                .send()
                .await
                .is_ok(),
            stored
        );
    }
}

pub async fn a_mass_kill_strikes_once() {
    let rig = Rig::start("--mass-kill 100% --mass-kill-after 2s").await;
    let endless = || rig.error_type(json!({"wait_for": rig.path("never")}));
    assert_eq!(
        tokio::join!(endless(), endless()),
        (json!("Runtime.ExitError"), json!("Runtime.ExitError"))
    );
    rig.invoke(json!({})).await.unwrap();
}

pub async fn another_version_runs_another_program() {
    let dir = tempfile::tempdir().unwrap();
    let other = dir.path().join("other");
    std::os::unix::fs::symlink(std::env::current_exe().unwrap(), &other).unwrap();
    let rig = Rig::start(&format!(
        "--other-version 50% --other-worker {}",
        other.display()
    ))
    .await;
    for _ in 0..20 {
        rig.invoke(json!({})).await.unwrap();
    }
    let (hit, spared): (Vec<_>, Vec<_>) = rig
        .log(20)
        .await
        .into_iter()
        .partition(|entry| !faults(entry).is_empty());
    assert!(
        !hit.is_empty()
            && hit
                .iter()
                .all(|entry| entry["response"]["program"] == json!(other))
    );
    assert!(
        !spared.is_empty()
            && spared
                .iter()
                .all(|entry| entry["response"]["program"] != json!(other))
    );
}

pub async fn a_swallowed_reply_never_comes_though_the_worker_finishes() {
    let rig = Rig::start("--swallow-reply 100%").await;
    let first = tokio::spawn(rig.request(json!({})).send());
    assert_eq!(rig.log(1).await[0]["fate"], "ok");
    rig.set_faults("--swallow-reply 0%").await;
    rig.invoke(json!({})).await.unwrap();
    assert!(!first.is_finished());
}

pub async fn cut_connections_leave_their_workers_running() {
    let rig = Rig::start("").await;
    let (_, held) = rig.hold("a").await;
    rig.set_faults("--cut-invoke 100%").await;
    assert!(!held.await.unwrap());
    assert!(rig.log(0).await.is_empty());
    rig.release();
    assert_eq!(rig.log(1).await[0]["fate"], "ok");

    rig.set_faults("--cut-invoke 100% --cut-invoke-after 1h")
        .await;
    let cut_at_reply = rig.request(json!({})).send().await.unwrap_err();
    assert!(cut_at_reply.raw_response().is_none());
    assert_eq!(rig.log(2).await[1]["fate"], "ok");
}

pub async fn the_first_invocation_starts_the_clock_of_dead_buckets() {
    let rig = Rig::start("--scratch-buckets 1 --dead-buckets 1 --dead-after 1ms").await;
    let s3 = crate::harness::s3_client(&rig.cloud.env());
    let list = || s3.list_objects_v2().bucket("skysort-scratch-0").send();
    tokio::time::sleep(Duration::from_millis(10)).await;
    list().await.unwrap();
    rig.invoke(json!({})).await.unwrap();
    tokio::time::sleep(Duration::from_millis(10)).await;
    let refusal = list().await.unwrap_err().into_service_error();
    assert_eq!(refusal.meta().code(), Some("InternalError"));
}

pub async fn a_new_role_is_refused_at_first() {
    let rig = Rig::start("--role-delay 1h").await;
    let refusal = rig.refusal(json!({})).await;
    assert_eq!(refusal.meta().code(), Some("AccessDeniedException"));
    assert!(
        refusal
            .meta()
            .message()
            .unwrap()
            .contains("cannot be assumed")
    );
    assert!(rig.log(0).await.is_empty());
    rig.set_faults("--role-delay 100ms").await;
    while rig.request(json!({})).send().await.is_err() {}
    assert_eq!(rig.log(1).await.len(), 1);
}
