//! The function in Lambda.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use aws_config::SdkConfig;
use aws_sdk_lambda::operation::get_function::GetFunctionOutput;
use aws_sdk_lambda::primitives::Blob;
use aws_sdk_lambda::types::{self, FunctionCode, LastUpdateStatus, Runtime, State};
use tokio::time::{Instant, sleep};

use crate::error::if_exists;
use crate::package::Package;
use crate::{Architecture, Error, OWNER_TAG};

const RUNTIME: Runtime = Runtime::Providedal2023;
const TIMEOUT_SECONDS: i32 = 900;
/// The least that Lambda allows.
const MAX_EVENT_AGE_SECONDS: i32 = 60;
/// How long to wait for a role to spread or for an update to finish.
const PATIENCE: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// A function's name, short enough that its role's name fits IAM's 64 characters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FunctionName(String);

impl FromStr for FunctionName {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        if (1..=40).contains(&name.len())
            && name
                .chars()
                .all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
        {
            Ok(Self(name.to_owned()))
        } else {
            Err("expected 1 to 40 letters, digits, hyphens and underscores")
        }
    }
}

impl fmt::Display for FunctionName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// A function as it stands.
pub(crate) struct Existing {
    pub role_arn: String,
    pub memory_mib: i32,
    pub architecture: Architecture,
    pub code_sha256: String,
    has_runtime_and_timeout: bool,
}

impl Existing {
    pub fn has_settings(&self, role_arn: Option<&str>, memory_mib: i32) -> bool {
        self.has_runtime_and_timeout
            && role_arn == Some(&self.role_arn)
            && memory_mib == self.memory_mib
    }
}

#[derive(Debug)]
pub(crate) struct Function {
    lambda: aws_sdk_lambda::Client,
    name: String,
}

impl Function {
    pub fn new(config: &SdkConfig, name: FunctionName) -> Self {
        Self {
            lambda: aws_sdk_lambda::Client::new(config),
            name: name.0,
        }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Fails if the function is someone else's.
    pub async fn describe(&self) -> Result<Option<Existing>, Error> {
        let Some(function) = if_exists(self.get().await)? else {
            return Ok(None);
        };
        // Lambda answers even when it may not show the tags.
        if let Some(error) = function.tags_error {
            return Err(Error::Denied {
                action: "lambda:ListTags",
                message: error.message,
            });
        }
        if function
            .tags()
            .and_then(|tags| tags.get(OWNER_TAG.0))
            .is_none_or(|owner| owner != OWNER_TAG.1)
        {
            return Err(Error::NotOurs {
                kind: "function",
                name: self.name.clone(),
            });
        }
        Ok(function.configuration.map(|it| Existing {
            has_runtime_and_timeout: it.runtime == Some(RUNTIME)
                && it.timeout == Some(TIMEOUT_SECONDS),
            architecture: match it.architectures() {
                [types::Architecture::Arm64] => Architecture::Arm64,
                _ => Architecture::X86_64,
            },
            memory_mib: it.memory_size.unwrap_or_default(),
            role_arn: it.role.unwrap_or_default(),
            code_sha256: it.code_sha256.unwrap_or_default(),
        }))
    }

    pub async fn create(
        &self,
        package: &Package,
        role_arn: &str,
        memory_mib: i32,
    ) -> Result<(), Error> {
        let request = self
            .lambda
            .create_function()
            .function_name(&self.name)
            .description("Workers of skysort. Remove with: skysort undeploy")
            .tags(OWNER_TAG.0, OWNER_TAG.1)
            .runtime(RUNTIME)
            .handler("bootstrap")
            .role(role_arn)
            .memory_size(memory_mib)
            .timeout(TIMEOUT_SECONDS)
            .architectures(package.architecture.lambda_name().into())
            .code(
                FunctionCode::builder()
                    .zip_file(Blob::new(package.zip.clone()))
                    .build(),
            );
        patiently(async || {
            request
                .clone()
                .send()
                .await
                .map_err(Error::of("lambda:CreateFunction"))
        })
        .await?;
        self.settled().await
    }

    pub async fn update_code(&self, package: &Package) -> Result<(), Error> {
        let request = self
            .lambda
            .update_function_code()
            .function_name(&self.name)
            .architectures(package.architecture.lambda_name().into())
            .zip_file(Blob::new(package.zip.clone()));
        patiently(async || {
            request
                .clone()
                .send()
                .await
                .map_err(Error::of("lambda:UpdateFunctionCode"))
        })
        .await?;
        self.settled().await
    }

    pub async fn update_settings(&self, role_arn: &str, memory_mib: i32) -> Result<(), Error> {
        let request = self
            .lambda
            .update_function_configuration()
            .function_name(&self.name)
            .runtime(RUNTIME)
            .role(role_arn)
            .memory_size(memory_mib)
            .timeout(TIMEOUT_SECONDS);
        patiently(async || {
            request
                .clone()
                .send()
                .await
                .map_err(Error::of("lambda:UpdateFunctionConfiguration"))
        })
        .await?;
        self.settled().await
    }

    pub async fn events_are_limited(&self) -> Result<bool, Error> {
        let config = self
            .lambda
            .get_function_event_invoke_config()
            .function_name(&self.name)
            .send()
            .await;
        Ok(
            if_exists(config.map_err(Error::of("lambda:GetFunctionEventInvokeConfig")))?
                .is_some_and(|config| {
                    config.maximum_retry_attempts == Some(0)
                        && config.maximum_event_age_in_seconds == Some(MAX_EVENT_AGE_SECONDS)
                }),
        )
    }

    /// The driver invokes synchronously. Should anything invoke asynchronously, Lambda's defaults would try three
    /// times, up to six hours later.
    pub async fn limit_events(&self) -> Result<(), Error> {
        let request = self
            .lambda
            .put_function_event_invoke_config()
            .function_name(&self.name)
            .maximum_retry_attempts(0)
            .maximum_event_age_in_seconds(MAX_EVENT_AGE_SECONDS);
        patiently(async || {
            request
                .clone()
                .send()
                .await
                .map_err(Error::of("lambda:PutFunctionEventInvokeConfig"))
        })
        .await
    }

    pub async fn delete(&self) -> Result<(), Error> {
        let request = self.lambda.delete_function().function_name(&self.name);
        if_exists(
            patiently(async || {
                request
                    .clone()
                    .send()
                    .await
                    .map_err(Error::of("lambda:DeleteFunction"))
            })
            .await,
        )
        .map(drop)
    }

    async fn get(&self) -> Result<GetFunctionOutput, Error> {
        self.lambda
            .get_function()
            .function_name(&self.name)
            .send()
            .await
            .map_err(Error::of("lambda:GetFunction"))
    }

    /// Lambda acknowledges a change before making it, and can still fail at it afterwards.
    async fn settled(&self) -> Result<(), Error> {
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            let Some(function) = self.get().await?.configuration else {
                break;
            };
            match (function.state, function.last_update_status) {
                (Some(State::Failed), _) => {
                    return Err(Error::NotReady(function.state_reason.unwrap_or_default()));
                }
                (_, Some(LastUpdateStatus::Failed)) => {
                    return Err(Error::NotReady(
                        function.last_update_status_reason.unwrap_or_default(),
                    ));
                }
                (Some(State::Pending), _) | (_, Some(LastUpdateStatus::InProgress)) => {
                    sleep(POLL_INTERVAL).await
                }
                _ => return Ok(()),
            }
        }
        Err(Error::NotReady(format!(
            "it is still busy after {} s",
            PATIENCE.as_secs()
        )))
    }
}

/// Repeats a change while Lambda refuses it for a reason that passes.
async fn patiently<T>(change: impl AsyncFn() -> Result<T, Error>) -> Result<(), Error> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match change().await {
            Err(error) if passes(&error) && Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => return result.map(drop),
        }
    }
}

fn passes(error: &Error) -> bool {
    let Error::Refused {
        action,
        code,
        message,
    } = error
    else {
        return false;
    };
    match code.as_str() {
        // A role that has not spread yet is told from other bad parameters only by the wording.
        "InvalidParameterValueException" => ["cannot be assumed", "KMS key is invalid"]
            .iter()
            .any(|it| message.contains(it)),
        // An earlier change is still being made. On creation, though, it means that the name is taken.
        "ResourceConflictException" => *action != "lambda:CreateFunction",
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Whether a change that is refused `refusals` times gets made, and after how many calls.
    async fn create(refusals: u32, code: &str, message: &str) -> (bool, u32) {
        let calls = Cell::new(0);
        let refusal = || Error::Refused {
            action: "lambda:CreateFunction",
            code: code.into(),
            message: message.into(),
        };
        let made = patiently(async || {
            if calls.replace(calls.get() + 1) < refusals {
                Err(refusal())
            } else {
                Ok(())
            }
        })
        .await;
        (made.is_ok(), calls.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_role_is_waited_for_but_not_for_ever() {
        let message = "The role defined for the function cannot be assumed by Lambda.";
        assert_eq!(
            create(5, "InvalidParameterValueException", message).await,
            (true, 6)
        );
        assert!(
            !create(u32::MAX, "InvalidParameterValueException", message)
                .await
                .0
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_lasting_refusal_is_not_repeated() {
        assert_eq!(
            create(1, "InvalidParameterValueException", "too much memory").await,
            (false, 1)
        );
        assert_eq!(
            create(1, "ResourceConflictException", "Function already exist").await,
            (false, 1)
        );
    }
}
