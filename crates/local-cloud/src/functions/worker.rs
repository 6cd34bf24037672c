//! One execution environment: a worker process with its own Runtime API and its own identity at the
//! store.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;
use std::sync::Mutex;

use anyhow::Context;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::sync::{mpsc, oneshot};

use super::faults::Fault;
use super::function::Version;
use super::process::{Limits, Process, Usage};
use super::runtime_api::{Event, RuntimeApi};
use crate::{messages::UploadMoment, options::FunctionConditions, workers::WorkerPass};

/// A worker, busy or idle. Dropping it ends it.
pub struct Worker {
    pub name: String,
    pub version: Version,
    /// Whether it runs `--other-worker`.
    pub other_version: bool,
    pub process: Process,
    pub runtime: RuntimeApi,
    pub pass: WorkerPass,
    /// Its open request for the next event, while it is idle.
    pub waiting: Option<oneshot::Sender<Event>>,
    /// The latest reading.
    pub usage: Usage,
    /// Tells of an upload that the store has dropped because the worker is to die there.
    pub upload_faults: mpsc::UnboundedReceiver<Fault>,
}

/// What a new worker is made from.
pub struct Blueprint<'a> {
    pub name: String,
    pub program: &'a Path,
    pub version: Version,
    /// The function's own environment variables.
    pub variables: BTreeMap<String, String>,
    pub other_version: bool,
    pub process_group: i32,
    pub pass: WorkerPass,
    /// Decides which of its uploads are fatal.
    pub rng: StdRng,
}

impl Worker {
    /// Takes a new reading, and judges it.
    pub fn is_over_memory(&mut self) -> bool {
        if let Some(usage) = self.process.usage() {
            self.usage = Usage {
                peak_memory_bytes: usage.peak_memory_bytes.max(self.usage.peak_memory_bytes),
                ..usage
            };
        }
        self.usage.peak_memory_bytes > self.version.memory_bytes
    }

    pub async fn start(
        blueprint: Blueprint<'_>,
        conditions: &FunctionConditions,
    ) -> anyhow::Result<Self> {
        let Blueprint {
            name,
            program,
            version,
            variables,
            other_version,
            process_group,
            pass,
            rng,
        } = blueprint;
        let runtime = RuntimeApi::start()
            .await
            .context("cannot open a port for the Runtime API")?;
        let upload_faults = arm_upload_faults(&pass, conditions, rng);

        let lambda = [
            ("AWS_LAMBDA_RUNTIME_API", &*runtime.address.to_string()),
            ("AWS_LAMBDA_FUNCTION_NAME", &version.function.name()),
            ("AWS_LAMBDA_FUNCTION_VERSION", &version.name()),
            (
                "AWS_LAMBDA_FUNCTION_MEMORY_SIZE",
                &version.memory_mib().to_string(),
            ),
            ("AWS_LAMBDA_INITIALIZATION_TYPE", "on-demand"),
            (
                "AWS_LAMBDA_LOG_GROUP_NAME",
                &format!("/aws/lambda/{}", version.function.name()),
            ),
            ("AWS_LAMBDA_LOG_STREAM_NAME", &name),
            ("AWS_EC2_METADATA_DISABLED", "true"),
            ("_HANDLER", "bootstrap"),
            ("LANG", "en_US.UTF-8"),
            ("PATH", "/usr/local/bin:/usr/bin:/bin"),
            ("TZ", ":UTC"),
        ]
        .map(|(key, value)| (OsString::from(key), OsString::from(value)));
        let env = lambda
            .into_iter()
            .chain(
                variables
                    .into_iter()
                    .map(|(key, value)| (key.into(), value.into())),
            )
            .chain(
                pass.env
                    .iter()
                    .map(|(key, value)| (key.into(), value.into())),
            )
            .collect();

        // Over plain HTTP a driver needs a connection for each worker, where Lambda's HTTP/2 has one for 100.
        let is_plain = pass.env["AWS_ENDPOINT_URL"].starts_with("http:");
        let limits = Limits {
            caps_descriptors: !(version.runs_drivers() && is_plain),
            yields_to_store: !version.runs_drivers(),
        };
        let path = program.to_owned();
        let process =
            tokio::task::spawn_blocking(move || Process::spawn(&path, env, process_group, limits))
                .await?
                .with_context(|| format!("cannot start the worker {}", program.display()))?;
        Ok(Self {
            name,
            version,
            other_version,
            process,
            runtime,
            pass,
            waiting: None,
            usage: Usage::default(),
            upload_faults,
        })
    }
}

fn arm_upload_faults(
    pass: &WorkerPass,
    conditions: &FunctionConditions,
    rng: StdRng,
) -> mpsc::UnboundedReceiver<Fault> {
    let (sender, faults) = mpsc::unbounded_channel();
    let &FunctionConditions {
        kill_mid_upload,
        kill_after_put,
        ..
    } = conditions;
    if kill_mid_upload > 0.0 || kill_after_put > 0.0 {
        let rng = Mutex::new(rng);
        pass.handle.on_upload(Box::new(move |moment| {
            let (fault, share) = match moment {
                UploadMoment::Midway => (Fault::KillMidUpload, kill_mid_upload),
                UploadMoment::Stored => (Fault::KillAfterPut, kill_after_put),
            };
            rng.lock().unwrap().random_bool(share) && sender.send(fault).is_ok()
        }));
    }
    faults
}
