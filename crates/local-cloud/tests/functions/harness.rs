//! A stand-in cloud whose function is this test program, and AWS's own clients for it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use aws_sdk_lambda::config::{BehaviorVersion, Credentials, Region, retry::RetryConfig};
use aws_sdk_lambda::operation::invoke::InvokeError;
use aws_sdk_lambda::operation::invoke::builders::InvokeFluentBuilder;
use rustix::process::{Pid, test_kill_process};
use serde_json::Value;
use skysort_local_cloud::{Cloud, from_arguments};
use tempfile::TempDir;

pub type Env = BTreeMap<String, String>;

/// The two SDKs' builders have the same methods but share no trait.
macro_rules! client {
    ($sdk:ident, $env:expr) => {
        $sdk::Client::from_conf(
            $sdk::Config::builder()
                .behavior_version(BehaviorVersion::latest())
                .region(Region::new($env["AWS_REGION"].clone()))
                .endpoint_url(&$env["AWS_ENDPOINT_URL"])
                .credentials_provider(Credentials::new(
                    &$env["AWS_ACCESS_KEY_ID"],
                    &$env["AWS_SECRET_ACCESS_KEY"],
                    None,
                    None,
                    "test",
                ))
                .retry_config(RetryConfig::disabled())
                .http_client(aws_smithy_http_client::Builder::new().build_http())
                .build(),
        )
    };
}

pub fn s3_client(env: &Env) -> aws_sdk_s3::Client {
    client!(aws_sdk_s3, env)
}

pub fn lambda_client(env: &Env) -> aws_sdk_lambda::Client {
    client!(aws_sdk_lambda, env)
}

pub struct Rig {
    pub cloud: Cloud,
    pub lambda: aws_sdk_lambda::Client,
    dir: TempDir,
}

impl Rig {
    /// `options` are those of `skysort local-cloud`.
    pub async fn start(options: &str) -> Self {
        let dir = TempDir::new().unwrap();
        let (objects, log) = (dir.path().join("objects"), dir.path().join("log"));
        let fixed = [
            "--latency",
            "0ms",
            "--dir",
            objects.to_str().unwrap(),
            "--invocation-log",
            log.to_str().unwrap(),
        ];
        let no_sync = (!options.contains("--fleet")).then_some("--no-sync");
        let arguments = fixed.into_iter().chain(no_sync);
        let options = from_arguments(arguments.chain(options.split_whitespace())).unwrap();
        let cloud = Cloud::start(options, std::env::current_exe().unwrap())
            .await
            .unwrap();
        Self {
            lambda: lambda_client(&cloud.env()),
            cloud,
            dir,
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn request(&self, order: Value) -> InvokeFluentBuilder {
        self.lambda
            .invoke()
            .function_name("skysort")
            .payload(order.to_string().into_bytes().into())
    }

    /// The function's response, or its error document.
    pub async fn invoke(&self, order: Value) -> Result<Value, Value> {
        let output = self.request(order).send().await.unwrap();
        let document = serde_json::from_slice(output.payload().unwrap().as_ref()).unwrap();
        if output.function_error().is_some() {
            Err(document)
        } else {
            Ok(document)
        }
    }

    pub async fn error_type(&self, order: Value) -> Value {
        self.invoke(order).await.unwrap_err()["errorType"].take()
    }

    pub async fn refusal(&self, order: Value) -> InvokeError {
        self.request(order)
            .send()
            .await
            .unwrap_err()
            .into_service_error()
    }

    /// Starts an invocation that lasts until `release`, and returns once it runs.
    pub async fn hold(&self, name: &str) -> (i32, tokio::task::JoinHandle<bool>) {
        let order =
            serde_json::json!({"started": self.path(name), "wait_for": self.path("release")});
        let request = self.request(order);
        let succeeded = tokio::spawn(async {
            request
                .send()
                .await
                .is_ok_and(|out| out.function_error().is_none())
        });
        (read_pid(self.path(name)).await, succeeded)
    }

    /// Sends fault options to the control object.
    pub async fn set_faults(&self, options: &str) {
        let put = s3_client(&self.cloud.env())
            .put_object()
            .bucket("local-cloud-control")
            .key("faults");
        put.body(options.as_bytes().to_vec().into())
            .send()
            .await
            .unwrap();
    }

    pub fn release(&self) {
        std::fs::write(self.path("release"), "").unwrap();
    }

    /// The invocation log, once it has at least this many lines.
    pub async fn log(&self, lines: usize) -> Vec<Value> {
        eventually(|| {
            let text = std::fs::read_to_string(self.path("log")).unwrap();
            let entries: Vec<_> = text
                .lines()
                .map_while(|line| serde_json::from_str(line).ok())
                .collect();
            (entries.len() >= lines).then_some(entries)
        })
        .await
    }
}

pub async fn read_pid(path: PathBuf) -> i32 {
    eventually(|| std::fs::read_to_string(&path).ok()?.parse().ok()).await
}

/// Waits until the process is gone, or dead and waiting for `init` to collect it.
pub async fn wait_for_death(pid: i32) {
    let is_zombie = || {
        std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| stat.contains(") Z "))
    };
    eventually(|| {
        (test_kill_process(Pid::from_raw(pid).unwrap()).is_err() || is_zombie()).then_some(())
    })
    .await;
}

pub async fn eventually<T>(mut look: impl FnMut() -> Option<T>) -> T {
    loop {
        match look() {
            Some(found) => return found,
            None => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}
