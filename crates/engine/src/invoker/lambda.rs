//! Workers on Lambda, invoked synchronously: the reply says at once that a worker has finished, or
//! died.

mod connections;
mod drivers;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use aws_sdk_lambda::Client;
use aws_sdk_lambda::config::http::HttpResponse;
use aws_sdk_lambda::error::{ProvideErrorMetadata, SdkError};
use aws_sdk_lambda::operation::invoke::{InvokeError, InvokeOutput};
use aws_sdk_lambda::types::{InvocationType, LogType};
use base64::prelude::{BASE64_STANDARD, Engine as _};
use connections::Connections;
use drivers::DriverFunction;
use serde::Deserialize;
use skysort_core::functions::{Spread, worker_function};
use skysort_core::measured::Measured;
use skysort_core::names::Scratch;
use skysort_core::platform::Platform;
use skysort_core::scheduler::Reply;
use skysort_core::task::Stop;
use tokio::sync::Semaphore;

use super::function::{failure, keep, look_up};
use super::offer::{Offer, alias};
use super::{Drivers, Invoker, reported};
use crate::aws::{self, SdkConfig};
use crate::error::{ErrorKind, Result};
use crate::http::was_sent;

/// How long after its function's timeout an invocation is given up for lost.
const REPLY_GRACE: Duration = Duration::from_secs(30);
/// The largest task that Lambda takes.
const MOST_TASK_BYTES: usize = 6 << 20;
/// How much of a crashed worker's output its error repeats. The job's records keep each error.
const MOST_OUTPUT_BYTES: usize = 600;
/// How many invocations may start in one turn of the runtime. Thousands would keep its threads for
/// seconds from the requests by which a driver shows that it lives.
const STARTS_PER_TURN: usize = 16;

/// A deployment's functions.
pub(crate) struct Lambda {
    /// The first of them, as the user named it.
    function: String,
    platform: Platform,
    offer: Offer,
    spread: Spread,
    caller: Caller,
    drivers: Option<Arc<dyn Drivers>>,
}

/// Sends Invoke requests, and tells what became of them.
struct Caller {
    connections: Connections,
    starts: Semaphore,
    /// How long it waits for a reply.
    longest: Duration,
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
        let (platform, offer) = look_up(&client, function, patience).await?;
        let drivers = offer.driver.clone().map(|name| {
            let caller = Caller::new(config, &platform);
            Arc::new(DriverFunction { name, caller }) as _
        });
        let lambda = Self {
            function: function.to_owned(),
            platform,
            spread: Spread::new(1 + offer.extra_functions),
            offer,
            caller: Caller::new(config, &platform),
            drivers,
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
        let alias = (size < self.platform.billed_memory_bytes).then(|| alias(size));
        let pick = self.spread.pick(size);
        let function = worker_function(&self.function, pick.function);
        let answer = self.caller.invoke(&function, alias, None, task).await?;
        Ok(answer.inspect_err(|reply| pick.settle(reply)))
    }

    /// The functions that run workers beside the first.
    pub fn extra_functions(&self) -> impl Iterator<Item = String> {
        (1..=self.offer.extra_functions as usize).map(|it| worker_function(&self.function, it))
    }

    /// The function that runs drivers.
    pub fn driver_function(&self) -> Option<&str> {
        self.offer.driver.as_deref()
    }

    /// As [`call`](Self::call), for the one of those that is called `function`.
    pub async fn call_named(
        &self,
        function: &str,
        task: Vec<u8>,
    ) -> Result<Result<Vec<u8>, Reply>, Stop> {
        self.caller.invoke(function, None, None, task).await
    }

    /// Has the function keep `measured`, for all who look it up later.
    pub async fn keep(&self, config: &SdkConfig, measured: &Measured) -> Result<()> {
        let client = Client::new(&aws::config_for(config, "Lambda"));
        let kept = tokio::time::timeout(REPLY_GRACE, keep(&client, &self.function, measured)).await;
        kept.unwrap_or_else(|_| Err(ErrorKind::Outage.error("Lambda did not answer")))
    }
}

impl Caller {
    fn new(config: &SdkConfig, platform: &Platform) -> Self {
        Self {
            connections: Connections::new(config, platform.concurrency),
            starts: Semaphore::new(STARTS_PER_TURN),
            longest: Duration::from_secs_f64(platform.timeout_s) + REPLY_GRACE,
            has_crashed: AtomicBool::new(false),
        }
    }

    /// Sends one request, which is synchronous unless it has a `kind`. Gives the answer, or else what
    /// became of the invocation.
    async fn invoke(
        &self,
        function: &str,
        alias: Option<String>,
        kind: Option<InvocationType>,
        payload: Vec<u8>,
    ) -> Result<Result<Vec<u8>, Reply>, Stop> {
        let start = self.starts.acquire().await;
        tokio::task::yield_now().await;
        drop(start);
        let (connection, bytes) = (self.connections.take(), payload.len());
        let invoke = (connection.client)
            .invoke()
            .function_name(function)
            .set_qualifier(alias.clone())
            .set_invocation_type(kind)
            .set_log_type(self.has_crashed.load(Relaxed).then_some(LogType::Tail))
            .payload(payload.into());
        let answer = tokio::time::timeout(self.longest, invoke.send()).await;
        if matches!(answer, Ok(Ok(_) | Err(SdkError::ServiceError(_)))) {
            connection.note_answer();
        }
        Ok(match answer {
            Ok(Ok(reply)) => match reply.function_error {
                Some(_) => Err(Reply::Died(self.cause_of_death(&reply))),
                None => Ok(reply.payload.unwrap_or_default().into_inner()),
            },
            Ok(Err(error)) => Err(match alias {
                Some(alias) => unserved(&error, &format!("{function}:{alias}"), bytes)?,
                None => unserved(&error, function, bytes)?,
            }),
            Err(_) => Err(Reply::Died("the worker never replied".to_owned())),
        })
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
        self.offer.scratch.clone()
    }

    fn drivers(&self) -> Option<Arc<dyn Drivers>> {
        self.drivers.clone()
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
