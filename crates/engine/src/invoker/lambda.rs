//! Workers on Lambda, invoked synchronously: the reply says at once that a worker has finished, or died.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use aws_sdk_lambda::Client;
use aws_sdk_lambda::config::http::HttpResponse;
use aws_sdk_lambda::error::{ProvideErrorMetadata, SdkError};
use serde::Deserialize;
use skysort_core::platform::Platform;
use skysort_core::scheduler::Reply;
use skysort_core::task::Stop;

use super::{Invoker, reported};
use crate::aws::{self, SdkConfig};
use crate::error::{Error, Result, describe};

/// Invocations past the endpoint's limit of 128 streams a connection would wait unseen.
const INVOCATIONS_PER_CLIENT: usize = 100;
/// How long after its function's timeout an invocation is given up for lost.
const REPLY_GRACE: Duration = Duration::from_secs(30);

pub(crate) struct Lambda {
    function: String,
    timeout: Duration,
    /// Each invocation holds a clone of the `Arc` that it uses.
    clients: Vec<Arc<Client>>,
}

impl Lambda {
    /// Looks up the function and its limits.
    pub async fn connect(config: &SdkConfig, function: &str) -> Result<(Self, Platform)> {
        let client = Client::new(config);
        let (settings, reserved, account) = tokio::join!(
            client
                .get_function_configuration()
                .function_name(function)
                .send(),
            // Concurrency belongs to the function itself, not to an alias or a version of it.
            client
                .get_function_concurrency()
                .function_name(unqualified(function))
                .send(),
            client.get_account_settings().send(),
        );
        let settings = settings
            .map_err(|e| Error::Failed(explain(&e, function, "GetFunctionConfiguration")))?;
        let reserved =
            reserved.map_err(|e| Error::Failed(explain(&e, function, "GetFunctionConcurrency")))?;
        let account =
            account.map_err(|e| Error::Failed(explain(&e, function, "GetAccountSettings")))?;
        let unreserved = account
            .account_limit
            .and_then(|limit| limit.unreserved_concurrent_executions);
        let limits = (
            reserved.reserved_concurrent_executions.or(unreserved),
            settings.memory_size,
            settings.timeout,
        );
        let (Some(concurrency @ 1..), Some(memory_mib @ 1..), Some(timeout_s @ 1..)) = limits
        else {
            return Err(Error::Failed(format!(
                "the function {function} is allowed no concurrency; raise its reserved concurrency"
            )));
        };
        let clients = (concurrency as usize).div_ceil(INVOCATIONS_PER_CLIENT);
        let lambda = Self {
            function: function.to_owned(),
            timeout: Duration::from_secs(timeout_s as u64),
            clients: (0..clients)
                .map(|_| Arc::new(aws::lambda_client(config)))
                .collect(),
        };
        Ok((
            lambda,
            Platform::lambda(
                concurrency as u32,
                (memory_mib as u64) << 20,
                timeout_s.into(),
            ),
        ))
    }
}

#[async_trait]
impl Invoker for Lambda {
    async fn invoke(&self, task: Vec<u8>) -> Result<Reply, Stop> {
        let with_room = self
            .clients
            .iter()
            .find(|client| Arc::strong_count(client) <= INVOCATIONS_PER_CLIENT);
        let client = with_room.unwrap_or(&self.clients[0]).clone();
        let invoke = client
            .invoke()
            .function_name(&self.function)
            .payload(task.into())
            .send();
        let error = match tokio::time::timeout(self.timeout + REPLY_GRACE, invoke).await {
            Ok(Ok(reply)) => {
                let payload = reply.payload().map_or(&[][..], AsRef::as_ref);
                return Ok(if reply.function_error.is_some() {
                    Reply::Died(cause_of_death(payload))
                } else {
                    reported(payload)
                });
            }
            Ok(Err(error)) => error,
            Err(_) => return Ok(Reply::Died("the worker never replied".to_owned())),
        };
        let text = explain(&error, &self.function, "InvokeFunction");
        match (
            &error,
            error
                .raw_response()
                .map(|response| response.status().as_u16()),
        ) {
            (_, Some(429)) => Ok(Reply::Refused),
            // 409 is a function that is being updated. A request that was signed before the laptop slept arrives stale.
            (_, Some(400..500))
                if error.code() != Some("InvalidSignatureException") && !is_passing(&error) =>
            {
                Err(Stop::Halt(text))
            }
            (SdkError::DispatchFailure(failure), _) if failure.is_user() => Err(Stop::Halt(text)),
            _ => Ok(Reply::Lost(text)),
        }
    }
}

fn is_passing<E>(error: &SdkError<E, HttpResponse>) -> bool {
    error
        .raw_response()
        .is_some_and(|response| matches!(response.status().as_u16(), 408 | 409))
}

/// `name:alias` and `arn:…:function:name:alias`, without the alias.
fn unqualified(function: &str) -> &str {
    let name_start = function
        .find("function:")
        .map_or(0, |at| at + "function:".len());
    function[name_start..]
        .find(':')
        .map_or(function, |colon| &function[..name_start + colon])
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

fn explain<E>(error: &SdkError<E, HttpResponse>, function: &str, action: &str) -> String
where
    E: ProvideErrorMetadata + std::error::Error + 'static,
{
    let message = error.message().unwrap_or_default();
    match error.code() {
        Some("ResourceNotFoundException") => {
            format!(
                "there is no Lambda function {function} in this region; run `skysort deploy --function {function}`"
            )
        }
        Some("AccessDeniedException") => {
            format!("the credentials lack the permission lambda:{action} ({message})")
        }
        Some("ExpiredTokenException") => format!("the AWS credentials have expired ({message})"),
        Some(code) => format!("Lambda refused {action} on {function}: {code} {message}"),
        None => format!("Lambda did not answer: {}", describe(error)),
    }
}
