//! Workers on Lambda, invoked synchronously: the reply says at once that a worker has finished, or
//! died.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use aws_sdk_lambda::Client;
use aws_sdk_lambda::config::http::HttpResponse;
use aws_sdk_lambda::error::{ProvideErrorMetadata, SdkError};
use aws_sdk_lambda::operation::invoke::InvokeError;
use serde::Deserialize;
use skysort_core::names::Scratch;
use skysort_core::platform::Platform;
use skysort_core::scheduler::Reply;
use skysort_core::task::Stop;
use tokio::time::Instant;

use super::function::{failure, look_up};
use super::offer::alias;
use super::{Invoker, reported};
use crate::aws::{self, SdkConfig};
use crate::error::{ErrorKind, Result};
use crate::http::was_sent;

/// Invocations past the endpoint's limit of 128 streams a connection would wait unseen.
const INVOCATIONS_PER_CLIENT: usize = 100;
/// A connection dies without a sign when a laptop changes networks. So one that has been silent for
/// this long takes no more invocations, until it is heard from.
const TRUSTED_SILENCE: Duration = Duration::from_secs(2);
/// How long after its function's timeout an invocation is given up for lost.
const REPLY_GRACE: Duration = Duration::from_secs(30);
/// The largest task that Lambda takes.
const MOST_TASK_BYTES: usize = 6 << 20;

pub(crate) struct Lambda {
    config: SdkConfig,
    function: String,
    platform: Platform,
    scratch: Scratch,
    /// Each invocation holds a clone of the `Arc` that it uses.
    connections: Mutex<Vec<Arc<Connection>>>,
}

/// A client, whose invocations share one connection where the endpoint speaks HTTP/2.
struct Connection {
    client: Client,
    /// When it was made, or last had an answer.
    heard: Mutex<Instant>,
}

impl Connection {
    fn is_trusted(&self) -> bool {
        lock(&self.heard).elapsed() < TRUSTED_SILENCE
    }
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
            config: config.clone(),
            function: function.to_owned(),
            platform,
            scratch,
            connections: Mutex::default(),
        };
        Ok((lambda, platform))
    }

    /// One with room for another invocation. Those whose replies never come keep their room, so
    /// there is no bound.
    fn connection(&self) -> Arc<Connection> {
        let mut all = lock(&self.connections);
        all.retain(|it| Arc::strong_count(it) > 1 || it.is_trusted());
        let is_usable = |it: &&Arc<Connection>| {
            Arc::strong_count(it) <= INVOCATIONS_PER_CLIENT && it.is_trusted()
        };
        all.iter().find(is_usable).cloned().unwrap_or_else(|| {
            let connection = Arc::new(Connection {
                client: aws::lambda_client(&self.config),
                heard: Mutex::new(Instant::now()),
            });
            all.push(connection.clone());
            connection
        })
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[async_trait]
impl Invoker for Lambda {
    async fn invoke_sized(&self, memory_bytes: u64, task: Vec<u8>) -> Result<Reply, Stop> {
        let size = self.platform.billed_bytes(memory_bytes);
        let qualifier = (size < self.platform.billed_memory_bytes).then(|| alias(size));
        let (connection, bytes) = (self.connection(), task.len());
        let invoke = (connection.client)
            .invoke()
            .function_name(&self.function)
            .set_qualifier(qualifier.clone())
            .payload(task.into());
        let longest = Duration::from_secs_f64(self.platform.timeout_s) + REPLY_GRACE;
        let answer = tokio::time::timeout(longest, invoke.send()).await;
        if matches!(answer, Ok(Ok(_) | Err(SdkError::ServiceError(_)))) {
            *lock(&connection.heard) = Instant::now();
        }
        match answer {
            Ok(Ok(reply)) => {
                let payload = reply.payload().map_or(&[][..], AsRef::as_ref);
                Ok(match reply.function_error {
                    Some(_) => Reply::Died(cause_of_death(payload)),
                    None => reported(payload),
                })
            }
            Ok(Err(error)) => match qualifier {
                Some(alias) => unserved(&error, &format!("{}:{alias}", self.function), bytes),
                None => unserved(&error, &self.function, bytes),
            },
            Err(_) => Ok(Reply::Died("the worker never replied".to_owned())),
        }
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

fn cause_of_death(payload: &[u8]) -> String {
    #[derive(Default, Deserialize)]
    #[serde(default, rename_all = "camelCase")]
    struct Cause {
        error_type: String,
        error_message: String,
    }
    let Cause {
        error_type,
        error_message,
    } = serde_json::from_slice(payload).unwrap_or_default();
    format!("the worker died: {error_type} {error_message}")
}

#[cfg(test)]
mod tests {
    use aws_sdk_lambda::error::ErrorMetadata;

    use super::*;

    fn answer(status: u16, code: Option<&str>) -> Result<Reply, Stop> {
        answer_to(1000, status, code)
    }

    fn answer_to(task_bytes: usize, status: u16, code: Option<&str>) -> Result<Reply, Stop> {
        let mut metadata = ErrorMetadata::builder();
        if let Some(code) = code {
            metadata = metadata.code(code);
        }
        let response = HttpResponse::new(status.try_into().unwrap(), "".into());
        let error = SdkError::service_error(InvokeError::generic(metadata.build()), response);
        unserved(&error, "f", task_bytes)
    }

    #[test]
    fn only_an_answer_that_may_hide_a_worker_counts_as_a_lost_reply() {
        for (status, code) in [
            (502, "ResourceNotReadyException"),
            (409, "CodeArtifactUserPendingException"),
        ] {
            let reply = answer(status, Some(code));
            assert!(matches!(reply, Ok(Reply::NotStarted(_))), "{code}");
        }
        for (status, code) in [(500, Some("ServiceException")), (502, None)] {
            assert!(matches!(answer(status, code), Ok(Reply::Lost(_))));
        }
    }

    #[test]
    fn a_task_that_is_refused_as_too_large_does_not_end_its_job() {
        for code in [None, Some("RequestTooLargeException")] {
            assert!(matches!(answer(413, code), Ok(Reply::NotStarted(_))));
            let reply = answer_to(MOST_TASK_BYTES + 1, 413, code);
            assert!(matches!(reply, Err(Stop::Halt(_))));
        }
    }
}
