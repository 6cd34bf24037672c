//! A function's environment variables.

use aws_sdk_lambda::types::Environment;
use serde_json::json;

use crate::harness::Rig;

pub async fn a_request_sets_none_that_could_choose_code() {
    let rig = Rig::start("").await;
    let set = |name| {
        let update = rig.lambda.update_function_configuration();
        let environment = Environment::builder().variables(name, "none").build();
        (update.function_name("skysort").environment(environment)).send()
    };
    set("AWS_ENDPOINT_URL_S3").await.unwrap();
    set("SKYSORT_MEASURED").await.unwrap();
    for name in ["LD_PRELOAD", "PATH", "AWS_CONFIG_FILE", "SKYSORT_A=b"] {
        let refusal = set(name).await.unwrap_err().into_service_error();
        assert!(refusal.is_invalid_parameter_value_exception());
        assert!(refusal.meta().message().unwrap().contains("SKYSORT_"));
    }
    let answer = rig.invoke(json!({})).await.unwrap();
    let has = |name| {
        answer["variables"]
            .as_array()
            .unwrap()
            .contains(&json!(name))
    };
    assert!(has("SKYSORT_MEASURED") && !has("LD_PRELOAD"));
}
