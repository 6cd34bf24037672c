//! The function's memory sizes, and the rest of what `deploy` would set up.

use aws_sdk_lambda::types::Architecture;
use serde_json::json;

use crate::harness::{Rig, s3_client};

pub async fn the_configuration_names_the_sizes_and_the_scratch_buckets() {
    let rig = Rig::start("--memory 640MiB --scratch-buckets 2 --arch arm64").await;
    let describe = |name| {
        rig.lambda
            .get_function_configuration()
            .function_name(name)
            .send()
    };
    let function = describe("skysort").await.unwrap();
    assert_eq!(function.architectures(), [Architecture::Arm64]);
    let variables = function.environment.unwrap().variables.unwrap();
    assert_eq!(variables["SKYSORT_SIZES"], "384,512,576");
    assert_eq!(
        variables["SKYSORT_SCRATCH"],
        "skysort-scratch-0,skysort-scratch-1"
    );
    assert_eq!(
        describe("skysort:mib-512").await.unwrap().memory_size,
        Some(512)
    );
    let missing = describe("skysort:mib-640")
        .await
        .unwrap_err()
        .into_service_error();
    assert!(missing.is_resource_not_found_exception());

    let s3 = s3_client(&rig.cloud.env());
    assert_eq!(s3.list_buckets().send().await.unwrap().buckets().len(), 2);
    let put = |bucket| s3.put_object().bucket(bucket).key("key").send();
    assert!(put("skysort-scratch-1").await.is_ok());
    assert!(put("skysort-scratch-2").await.is_err());
}

pub async fn each_size_has_its_own_memory_and_its_own_warm_workers() {
    let rig = Rig::start("--memory 640MiB").await;
    for (qualifier, touch_mib) in [("mib-384", 1), ("$LATEST", 400), ("mib-384", 400)] {
        let request = rig
            .request(json!({"touch_mib": touch_mib}))
            .qualifier(qualifier);
        request.send().await.unwrap();
    }
    let log = rig.log(3).await;
    let column = |name: &str| json!(log.iter().map(|entry| &entry[name]).collect::<Vec<_>>());
    assert_eq!(
        column("memory_bytes"),
        json!([384 << 20, 640 << 20, 384 << 20])
    );
    assert_eq!(column("cold"), json!([true, true, false]));
    if cfg!(target_os = "linux") {
        assert_eq!(column("fate"), json!(["ok", "ok", "out-of-memory"]));
    }
}

pub async fn a_worker_gets_no_more_than_its_share_of_a_processor() {
    let rig = Rig::start("--limit-cpu").await;
    rig.request(json!({"spin_ms": 1000}))
        .qualifier("mib-384")
        .send()
        .await
        .unwrap();
    let entry = &rig.log(1).await[0];
    let number = |name: &str| entry[name].as_f64().unwrap();
    let share = (number("end") - number("start")) * 384.0 / 1769.0;
    assert!(number("cpu_seconds") < share + 0.05, "{entry}");
}
