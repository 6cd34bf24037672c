//! The function under test: it does what its event says, on AWS's own runtime client.

use std::time::{Duration, Instant};

use aws_sdk_lambda::error::ProvideErrorMetadata;
use lambda_runtime::{Error, LambdaEvent, service_fn};
use serde_json::{Value, json};

use crate::harness::{lambda_client, s3_client};

pub async fn serve() {
    lambda_runtime::run(service_fn(handle)).await.unwrap();
}

async fn handle(event: LambdaEvent<Value>) -> Result<Value, Error> {
    let order = event.payload;
    if let Some(path) = order["started"].as_str() {
        std::fs::write(format!("{path}.tmp"), std::process::id().to_string())?;
        std::fs::rename(format!("{path}.tmp"), path)?;
    }
    if let Some(path) = order["wait_for"].as_str() {
        while !std::fs::exists(path)? {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
    if let Some(ms) = order["sleep_ms"].as_u64() {
        tokio::time::sleep(Duration::from_millis(ms)).await;
    }
    if let Some(mib) = order["touch_mib"].as_u64() {
        std::hint::black_box(vec![1_u8; (mib as usize) << 20]);
    }
    if let Some(ms) = order["spin_ms"].as_u64() {
        let until = Instant::now() + Duration::from_millis(ms);
        while Instant::now() < until {}
    }
    if let Some(key) = order["put"].as_str() {
        let store = s3_client(&std::env::vars().collect());
        store
            .put_object()
            .bucket("data")
            .key(key)
            .body(vec![7; 1 << 20].into())
            .send()
            .await?;
    }
    if let Some(code) = order["exit"].as_i64() {
        std::process::exit(code as i32);
    }
    if let Some(message) = order["fail"].as_str() {
        return Err(message.into());
    }
    let opened = order["open_files"].as_u64().map(|most| {
        let files: Vec<_> = (0..most)
            .map_while(|_| std::fs::File::open("/dev/null").ok())
            .collect();
        files.len()
    });
    let mut invoked = None;
    if let Some(name) = order["invoke"].as_str() {
        let lambda = lambda_client(&std::env::vars().collect());
        invoked = match lambda.invoke().function_name(name).send().await {
            Ok(_) => Some("ok".to_owned()),
            Err(error) => error.code().map(str::to_owned),
        };
    }
    Ok(json!({
        "invoked": invoked,
        "pid": std::process::id(),
        "program": std::env::args().next(),
        "variables": std::env::vars().map(|(name, _)| name).collect::<Vec<_>>(),
        "opened": opened,
        "padding": " ".repeat(order["reply_bytes"].as_u64().unwrap_or(0) as usize),
    }))
}
