//! Workers on Lambda, invoked synchronously: the reply says at once that a worker has finished, or
//! died.

use std::sync::{Arc, Mutex, PoisonError};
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

use super::function::{failure, look_up};
use super::offer::alias;
use super::{Invoker, reported};
use crate::aws::{self, SdkConfig};
use crate::error::{ErrorKind, Result};
use crate::http::was_sent;

/// Invocations past the endpoint's limit of 128 streams a connection would wait unseen.
const INVOCATIONS_PER_CLIENT: usize = 100;
/// How long after its function's timeout an invocation is given up for lost.
const REPLY_GRACE: Duration = Duration::from_secs(30);

pub(crate) struct Lambda {
    config: SdkConfig,
    function: String,
    platform: Platform,
    scratch: Scratch,
    /// Each invocation holds a clone of the `Arc` that it uses.
    clients: Mutex<Vec<Arc<Client>>>,
}

impl Lambda {
    /// Looks up the function and its limits, for as long as `patience` if Lambda does not answer.
    pub async fn open(
        config: &SdkConfig,
        function: &str,
        patience: Duration,
    ) -> Result<(Self, Platform)> {
        let (platform, scratch) = look_up(&Client::new(config), function, patience).await?;
        let lambda = Self {
            config: config.clone(),
            function: function.to_owned(),
            platform,
            scratch,
            clients: Mutex::default(),
        };
        Ok((lambda, platform))
    }

    /// One with room for another invocation. Those whose replies never come keep their room, so
    /// there is no bound.
    fn client(&self) -> Arc<Client> {
        let mut clients = self.clients.lock().unwrap_or_else(PoisonError::into_inner);
        let has_room = |client: &&Arc<Client>| Arc::strong_count(client) <= INVOCATIONS_PER_CLIENT;
        clients.iter().find(has_room).cloned().unwrap_or_else(|| {
            let client = Arc::new(aws::lambda_client(&self.config));
            clients.push(client.clone());
            client
        })
    }
}

#[async_trait]
impl Invoker for Lambda {
    async fn invoke_sized(&self, memory_bytes: u64, task: Vec<u8>) -> Result<Reply, Stop> {
        let size = self.platform.billed_bytes(memory_bytes);
        let qualifier = (size < self.platform.billed_memory_bytes).then(|| alias(size));
        let client = self.client();
        let invoke = client
            .invoke()
            .function_name(&self.function)
            .set_qualifier(qualifier.clone())
            .payload(task.into());
        let longest = Duration::from_secs_f64(self.platform.timeout_s) + REPLY_GRACE;
        match tokio::time::timeout(longest, invoke.send()).await {
            Ok(Ok(reply)) => {
                let payload = reply.payload().map_or(&[][..], AsRef::as_ref);
                Ok(match reply.function_error {
                    Some(_) => Reply::Died(cause_of_death(payload)),
                    None => reported(payload),
                })
            }
            Ok(Err(error)) => match qualifier {
                Some(alias) => unserved(&error, &format!("{}:{alias}", self.function)),
                None => unserved(&error, &self.function),
            },
            Err(_) => Ok(Reply::Died("the worker never replied".to_owned())),
        }
    }

    fn scratch(&self) -> Scratch {
        self.scratch.clone()
    }
}

/// Tells an invocation that surely started no worker from one that may have.
fn unserved(error: &SdkError<InvokeError, HttpResponse>, function: &str) -> Result<Reply, Stop> {
    let status = error.raw_response().map(|reply| reply.status().as_u16());
    if status == Some(429) {
        return Ok(Reply::Refused);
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
        let mut metadata = ErrorMetadata::builder();
        if let Some(code) = code {
            metadata = metadata.code(code);
        }
        let response = HttpResponse::new(status.try_into().unwrap(), "".into());
        let error = SdkError::service_error(InvokeError::generic(metadata.build()), response);
        unserved(&error, "f")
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
        let reply = answer(413, Some("RequestTooLargeException"));
        assert!(matches!(reply, Err(Stop::Halt(_))));
    }
}
