//! Workers on Lambda, invoked synchronously: the reply says at once that a worker has finished, or
//! died.

mod connections;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use aws_sdk_lambda::Client;
use aws_sdk_lambda::config::http::HttpResponse;
use aws_sdk_lambda::error::{ProvideErrorMetadata, SdkError};
use aws_sdk_lambda::operation::invoke::{InvokeError, InvokeOutput};
use aws_sdk_lambda::types::LogType;
use base64::prelude::{BASE64_STANDARD, Engine as _};
use connections::Connections;
use serde::Deserialize;
use skysort_core::measured::Measured;
use skysort_core::names::Scratch;
use skysort_core::platform::Platform;
use skysort_core::scheduler::Reply;
use skysort_core::task::Stop;

use super::function::{failure, keep, look_up};
use super::offer::alias;
use super::{Invoker, reported};
use crate::aws::{self, SdkConfig};
use crate::error::{ErrorKind, Result};
use crate::http::was_sent;

/// How long after its function's timeout an invocation is given up for lost.
const REPLY_GRACE: Duration = Duration::from_secs(30);
/// The largest task that Lambda takes.
const MOST_TASK_BYTES: usize = 6 << 20;
/// How much of a crashed worker's output its error repeats. The job's records keep each error.
const MOST_OUTPUT_BYTES: usize = 600;

pub(crate) struct Lambda {
    function: String,
    platform: Platform,
    scratch: Scratch,
    connections: Connections,
    /// Whether a worker has crashed. Only then do replies bring workers' output, since each would
    /// take up to 5 kB more of the driver's link.
    has_crashed: AtomicBool,
}

impl Lambda {
    /// Looks up the function and its limits, for as long as `patience` if Lambda does not answer.
    pub async fn open(
        config: &SdkConfig,
        function: &str,
        patience: Duration,
    ) -> Result<(Self, Platform)> {
        let client = Client::new(&aws::config_for(config, "Lambda"));
        let (platform, scratch) = look_up(&client, function, patience).await?;
        let lambda = Self {
            function: function.to_owned(),
            platform,
            scratch,
            connections: Connections::new(config, platform.concurrency),
            has_crashed: AtomicBool::new(false),
        };
        Ok((lambda, platform))
    }

    /// Invokes the worker with `memory_bytes` once. Gives its answer, or else what became of it.
    pub async fn call(
        &self,
        memory_bytes: u64,
        task: Vec<u8>,
    ) -> Result<Result<Vec<u8>, Reply>, Stop> {
        let size = self.platform.billed_bytes(memory_bytes);
        let qualifier = (size < self.platform.billed_memory_bytes).then(|| alias(size));
        let (connection, bytes) = (self.connections.take(), task.len());
        let invoke = (connection.client)
            .invoke()
            .function_name(&self.function)
            .set_qualifier(qualifier.clone())
            .set_log_type(self.has_crashed.load(Relaxed).then_some(LogType::Tail))
            .payload(task.into());
        let longest = Duration::from_secs_f64(self.platform.timeout_s) + REPLY_GRACE;
        let answer = tokio::time::timeout(longest, invoke.send()).await;
        if matches!(answer, Ok(Ok(_) | Err(SdkError::ServiceError(_)))) {
            connection.note_answer();
        }
        Ok(match answer {
            Ok(Ok(reply)) => match reply.function_error {
                Some(_) => Err(Reply::Died(self.cause_of_death(&reply))),
                None => Ok(reply.payload.unwrap_or_default().into_inner()),
            },
            Ok(Err(error)) => Err(match qualifier {
                Some(alias) => unserved(&error, &format!("{}:{alias}", self.function), bytes)?,
                None => unserved(&error, &self.function, bytes)?,
            }),
            Err(_) => Err(Reply::Died("the worker never replied".to_owned())),
        })
    }

    /// Has the function keep `measured`, for all who look it up later.
    pub async fn keep(&self, config: &SdkConfig, measured: &Measured) -> Result<()> {
        let client = Client::new(&aws::config_for(config, "Lambda"));
        let kept = tokio::time::timeout(REPLY_GRACE, keep(&client, &self.function, measured)).await;
        kept.unwrap_or_else(|_| Err(ErrorKind::Outage.error("Lambda did not answer")))
    }

    /// Why the worker of `reply` died, with the end of its output if that was asked for.
    fn cause_of_death(&self, reply: &InvokeOutput) -> String {
        #[derive(Default, Deserialize)]
        #[serde(default, rename_all = "camelCase")]
        struct Cause {
            error_type: String,
            error_message: String,
        }
        let Cause {
            error_type,
            error_message,
        } = serde_json::from_slice(reply.payload().map_or(&[][..], AsRef::as_ref))
            .unwrap_or_default();
        let cause = format!("the worker died: {error_type} {error_message}");
        let was_killed = error_message.contains("signal: killed");
        if error_type == "Runtime.ExitError" && !was_killed {
            self.has_crashed.store(true, Relaxed);
        }
        match reply.log_result().and_then(last_output) {
            Some(output) => format!("{cause}; its last output: {output}"),
            None => cause,
        }
    }
}

/// The end of what a worker wrote to this log, which is in base 64, as one line.
fn last_output(log: &str) -> Option<String> {
    let log = BASE64_STANDARD.decode(log).ok()?;
    let log = String::from_utf8_lossy(&log);
    let is_lambdas = |line: &&str| line.contains("RequestId: ") || line.starts_with("INIT_");
    let words = (log.lines().filter(|line| !is_lambdas(line)))
        .flat_map(|line| line.split(|it: char| it.is_whitespace() || it.is_control()))
        .filter(|word| !word.is_empty());
    let output = Vec::from_iter(words).join(" ");
    let start = output.ceil_char_boundary(output.len().saturating_sub(MOST_OUTPUT_BYTES));
    Some(output[start..].to_owned()).filter(|it| !it.is_empty())
}

#[async_trait]
impl Invoker for Lambda {
    async fn invoke_sized(&self, memory_bytes: u64, task: Vec<u8>) -> Result<Reply, Stop> {
        let answer = self.call(memory_bytes, task).await?;
        Ok(answer.map_or_else(|failure| failure, |payload| reported(&payload)))
    }

    fn scratch(&self) -> Scratch {
        self.scratch.clone()
    }
}

/// Tells an invocation that surely started no worker from one that may have.
fn unserved(
    error: &SdkError<InvokeError, HttpResponse>,
    function: &str,
    task_bytes: usize,
) -> Result<Reply, Stop> {
    let status = error.raw_response().map(|reply| reply.status().as_u16());
    if status == Some(429) {
        return Ok(Reply::Refused);
    }
    if status == Some(413) {
        if task_bytes < MOST_TASK_BYTES {
            return Ok(Reply::NotStarted(format!(
                "a task of {task_bytes} bytes was refused as too large (413), although Lambda takes \
                 6 MB; check any proxy on the way to it"
            )));
        }
        return Err(Stop::Halt(format!(
            "a task of {task_bytes} bytes is larger than the 6 MB that Lambda takes; pass --local"
        )));
    }
    let failure = failure(error, function, "InvokeFunction");
    if failure.kind() != ErrorKind::Outage {
        return Err(Stop::Halt(failure.to_string()));
    }
    Ok(match status {
        Some(400..500) => Reply::NotStarted(failure.to_string()),
        // Lambda names what kept it from starting one, such as a function that has long been idle.
        Some(502) if error.code().is_some() => Reply::NotStarted(failure.to_string()),
        None if !was_sent(error) => Reply::NotStarted(failure.to_string()),
        _ => Reply::Lost(failure.to_string()),
    })
}

/// Whether Lambda says that the worker was killed for the memory that it took.
pub(crate) fn ran_out_of_memory(reply: &Reply) -> bool {
    matches!(reply, Reply::Died(cause) if cause.contains("Runtime.OutOfMemory"))
}
