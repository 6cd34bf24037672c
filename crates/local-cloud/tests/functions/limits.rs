//! The API and the limits, with no faults.

use std::path::PathBuf;

use aws_sdk_lambda::types::{InvocationType, State};
use serde_json::json;

use crate::harness::{Rig, read_pid, wait_for_death};
use crate::launchers::List;

pub async fn the_function_and_its_quota_are_described() {
    let rig = Rig::start("--memory 128MiB --timeout 2m --concurrency 7").await;
    let function = rig
        .lambda
        .get_function_configuration()
        .function_name("skysort")
        .send()
        .await
        .unwrap();
    assert_eq!(
        (function.memory_size, function.timeout, function.state),
        (Some(128), Some(120), Some(State::Active))
    );
    let by_arn = rig
        .lambda
        .get_function()
        .function_name(function.function_arn.unwrap())
        .send()
        .await
        .unwrap();
    assert_eq!(by_arn.configuration.unwrap().memory_size, Some(128));
    let quota = rig
        .lambda
        .get_account_settings()
        .send()
        .await
        .unwrap()
        .account_limit
        .unwrap();
    assert_eq!(
        (
            quota.concurrent_executions,
            quota.unreserved_concurrent_executions
        ),
        (7, Some(7))
    );
    let reserved = rig
        .lambda
        .get_function_concurrency()
        .function_name("skysort")
        .send()
        .await
        .unwrap();
    assert_eq!(reserved.reserved_concurrent_executions, None);
}

pub async fn a_worker_starts_clean_and_is_reused_until_it_expires() {
    let rig = Rig::start("").await;
    let (first, second) = (
        rig.invoke(json!({})).await.unwrap(),
        rig.invoke(json!({})).await.unwrap(),
    );
    assert_eq!(first["pid"], second["pid"]);
    assert!(
        !first["variables"]
            .as_array()
            .unwrap()
            .contains(&json!("HOME"))
    );
    let log = rig.log(2).await;
    assert_eq!(
        (&log[0]["cold"], &log[1]["cold"], &log[1]["response"]),
        (&json!(true), &json!(false), &second)
    );

    let rig = Rig::start("--keep-warm 1ms").await;
    wait_for_death(
        rig.invoke(json!({})).await.unwrap()["pid"]
            .as_i64()
            .unwrap() as i32,
    )
    .await;
}

pub async fn failures_reach_the_caller() {
    let rig = Rig::start("").await;
    assert_eq!(
        rig.invoke(json!({"fail": "no good"})).await.unwrap_err()["errorMessage"],
        "no good"
    );
    assert_eq!(
        rig.error_type(json!({"reply_bytes": 6 << 20})).await,
        "Function.ResponseSizeTooLarge"
    );
    assert_eq!(
        rig.error_type(json!({"exit": 3})).await,
        "Runtime.ExitError"
    );
    rig.invoke(json!({})).await.unwrap();
    let seen: Vec<_> = rig
        .log(4)
        .await
        .iter()
        .map(|entry| json!([entry["fate"], entry["cold"]]))
        .collect();
    assert_eq!(
        json!(seen),
        json!([
            ["error", true],
            ["error", false],
            ["crashed", false],
            ["ok", true]
        ])
    );
}

pub async fn bad_requests_are_refused() {
    let rig = Rig::start("").await;
    let refusal =
        async |request: aws_sdk_lambda::operation::invoke::builders::InvokeFluentBuilder| {
            request.send().await.unwrap_err().into_service_error()
        };
    assert!(
        refusal(rig.request(json!({})).function_name("other"))
            .await
            .is_resource_not_found_exception()
    );
    assert!(
        refusal(rig.request(json!({})).payload(b"{".to_vec().into()))
            .await
            .is_invalid_request_content_exception()
    );
    assert!(
        rig.refusal(json!(" ".repeat(6 << 20)))
            .await
            .is_request_too_large_exception()
    );
    let event = rig
        .request(json!(" ".repeat(1 << 20)))
        .invocation_type(InvocationType::Event);
    assert!(refusal(event).await.is_request_too_large_exception());
    assert!(rig.log(0).await.is_empty());
}

pub async fn memory_and_descriptors_are_capped() {
    if !cfg!(target_os = "linux") {
        return;
    }
    let rig = Rig::start("--memory 128MiB").await;
    let opened = rig
        .invoke(json!({"touch_mib": 50, "open_files": 2000}))
        .await
        .unwrap()["opened"]
        .as_u64()
        .unwrap();
    assert!((1000..1024).contains(&opened), "{opened}");
    // The memory is freed again before the reply.
    assert_eq!(
        rig.error_type(json!({"touch_mib": 128})).await,
        "Runtime.OutOfMemory"
    );
    assert!(rig.log(2).await[0]["peak_memory_bytes"].as_u64().unwrap() > 50 << 20);
}

pub async fn a_worker_that_is_too_small_can_hang_until_its_timeout() {
    let rig = Rig::start("--hang-below 3GiB --timeout 2s").await;
    let long = json!({"wait_for": rig.path("never")});
    assert_eq!(rig.error_type(long).await, "Sandbox.Timedout");
    assert_eq!(rig.log(1).await[0]["faults"][0]["fault"], "hang-below");
}

pub async fn time_is_capped() {
    let rig = Rig::start("--timeout 200ms").await;
    assert_eq!(
        rig.error_type(json!({"wait_for": rig.path("never")})).await,
        "Sandbox.Timedout"
    );
    wait_for_death(rig.log(1).await[0]["pid"].as_i64().unwrap() as i32).await;
}

pub async fn callers_over_the_quota_get_429_and_events_wait() {
    let rig = Rig::start("--concurrency 1").await;
    let (_, held) = rig.hold("a").await;
    assert!(
        rig.refusal(json!({}))
            .await
            .is_too_many_requests_exception()
    );
    let event = rig
        .request(json!({}))
        .invocation_type(InvocationType::Event)
        .send()
        .await
        .unwrap();
    assert_eq!(event.status_code, 202);
    rig.release();
    assert!(held.await.unwrap());
    let log = rig.log(2).await;
    assert_eq!(
        (&log[1]["trigger"], &log[1]["fate"]),
        (&json!("event"), &json!("ok"))
    );
    assert!(log[1]["start"].as_f64() >= log[0]["end"].as_f64());
}

pub async fn new_workers_are_rationed() {
    let rig = Rig::start("--scale-up 1").await;
    let (_, held) = rig.hold("a").await;
    assert!(
        rig.refusal(json!({}))
            .await
            .is_too_many_requests_exception()
    );
    let other = rig.request(json!({})).function_name("skysort-extra-3");
    other.qualifier("mib-512").send().await.unwrap();
    rig.release();
    assert!(held.await.unwrap());
    rig.invoke(json!({})).await.unwrap();
}

pub async fn an_invocation_outlives_its_caller() {
    let rig = Rig::start("").await;
    let (_, caller) = rig.hold("a").await;
    caller.abort();
    // Another round trip lets the server see the first connection close.
    rig.invoke(json!({})).await.unwrap();
    rig.release();
    assert_eq!(rig.log(2).await[1]["fate"], "ok");
}

pub async fn workers_end_when_the_cloud_stops() {
    let rig = Rig::start("").await;
    let (busy, _) = rig.hold("a").await;
    let idle = rig.invoke(json!({})).await.unwrap()["pid"]
        .as_i64()
        .unwrap() as i32;
    rig.cloud.stop().await;
    wait_for_death(busy).await;
    wait_for_death(idle).await;
}

/// Names the folder in which `doomed_cloud` leaves its workers' ids.
pub const DOOMED_CLOUD: &str = "SKYSORT_TEST_DOOMED_CLOUD";

pub async fn doomed_cloud(dir: PathBuf) {
    let rig = Rig::start("").await;
    let (busy, _) = rig.hold("a").await;
    rig.invoke(json!({"started": dir.join("idle")}))
        .await
        .unwrap();
    std::fs::write(dir.join("busy"), busy.to_string()).unwrap();
    std::future::pending().await
}

pub async fn workers_end_when_the_cloud_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = tokio::process::Command::new(std::env::current_exe().unwrap());
    let mut cloud = command
        .env(DOOMED_CLOUD, dir.path())
        .env("TMPDIR", dir.path())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let workers = [
        read_pid(dir.path().join("busy")).await,
        read_pid(dir.path().join("idle")).await,
    ];
    cloud.kill().await.unwrap();
    for worker in workers {
        wait_for_death(worker).await;
    }
}

pub async fn a_fleet_shares_one_quota_and_skips_a_dead_launcher() {
    let list = List::new(&["store", "launcher", "launcher", "launcher"]);
    let member = async |number| list.start(number, "--concurrency 3").await;
    let (store, first, second) = (member(0).await, member(2).await, member(3).await);

    let (a, b) = (store.hold("a").await.1, store.hold("b").await.1);
    for front in [&store, &first, &second] {
        assert!(
            front
                .refusal(json!({}))
                .await
                .is_too_many_requests_exception()
        );
    }
    store.release();
    assert!(a.await.unwrap() && b.await.unwrap());
    assert_eq!(
        [
            store.log(0).await.len(),
            first.log(1).await.len(),
            second.log(1).await.len()
        ],
        [0, 1, 1]
    );
}
