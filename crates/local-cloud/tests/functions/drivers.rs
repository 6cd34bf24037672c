//! The function for drivers, and the events that start them.

use aws_sdk_lambda::types::InvocationType;
use serde_json::{Value, json};

use crate::harness::Rig;

async fn drive(rig: &Rig, order: Value) -> Value {
    let request = rig.request(order).function_name("skysort-driver");
    serde_json::from_slice(request.send().await.unwrap().payload().unwrap().as_ref()).unwrap()
}

async fn send(rig: &Rig) {
    let request = rig.request(json!({})).function_name("skysort-driver");
    let sent = request.invocation_type(InvocationType::Event).send().await;
    assert_eq!(sent.unwrap().status_code, 202);
}

pub async fn a_driver_has_its_own_memory_and_only_drivers_may_invoke() {
    let rig = Rig::start("--memory 128MiB").await;
    let answer = drive(&rig, json!({"touch_mib": 200, "invoke": "skysort"})).await;
    assert_eq!(answer["invoked"], "ok");
    let answer = rig.invoke(json!({"invoke": "skysort"})).await.unwrap();
    assert_eq!(answer["invoked"], "AccessDeniedException");
    let functions = Vec::from_iter(rig.log(3).await.iter().map(|it| it["function"].clone()));
    assert_eq!(functions, ["skysort", "skysort-driver", "skysort"]);
}

pub async fn drivers_and_workers_are_struck_apart() {
    let rig = Rig::start("--kill 100% --kill-first-drivers 1 --strike-drivers-after 50ms").await;
    let first = drive(&rig, json!({"wait_for": rig.path("never")})).await;
    assert_eq!(first["errorType"], "Runtime.ExitError");
    assert!(drive(&rig, json!({"sleep_ms": 100})).await["pid"].is_number());
    assert_eq!(rig.log(2).await[0]["faults"][0]["fault"], "kill-driver");
}

pub async fn an_event_can_run_twice_or_never() {
    let rig = Rig::start("--double-event 100%").await;
    send(&rig).await;
    assert!(rig.log(2).await.iter().all(|it| it["trigger"] == "event"));

    let rig = Rig::start("--drop-event 100%").await;
    send(&rig).await;
    drive(&rig, json!({"sleep_ms": 300})).await;
    assert_eq!(rig.log(1).await.len(), 1);
}

pub async fn an_older_deployment_has_one_function() {
    let rig = Rig::start("--functions 1 --no-driver-function").await;
    let first = rig
        .lambda
        .get_function_configuration()
        .function_name("skysort");
    let variables = first.send().await.unwrap().environment.unwrap().variables;
    let mut names = Vec::from_iter(variables.unwrap().into_keys());
    names.sort();
    assert_eq!(names, ["SKYSORT_SCRATCH", "SKYSORT_SIZES"]);
    for name in ["skysort-driver", "skysort-extra-1"] {
        let refusal = rig.request(json!({})).function_name(name).send().await;
        assert!(
            refusal
                .unwrap_err()
                .into_service_error()
                .is_resource_not_found_exception()
        );
    }
}
