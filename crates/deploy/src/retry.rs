//! Repeating a request while a new role or bucket spreads, or an earlier change is being made.

use std::time::Duration;

use aws_sdk_lambda::error::{ProvideErrorMetadata, SdkError};
use tokio::time::{Instant, sleep};

use crate::Error;

/// How long to wait for a role to spread or for an update to finish.
pub(crate) const PATIENCE: Duration = Duration::from_secs(180);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Sends a request that needs `action`, and again while it is refused for a reason that passes.
pub(crate) async fn patiently<T, E, F>(
    action: &'static str,
    send: impl Fn() -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, SdkError<E>>>,
    E: ProvideErrorMetadata + std::error::Error + Send + Sync + 'static,
{
    repeat(async || send().await.map_err(Error::of(action))).await
}

/// Likewise, for a `change` of several requests.
pub(crate) async fn repeat<T>(change: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match change().await {
            Err(error) if is_transient(&error) && Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await
            }
            result => return result,
        }
    }
}

fn is_transient(error: &Error) -> bool {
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
        // An earlier change is still being made. On creation, though, it means that the name is
        // taken.
        "ResourceConflictException" => !action.starts_with("lambda:Create"),
        // The function has changed since it was read. The next try reads it again.
        "PreconditionFailedException" => true,
        // A new bucket or role may not be known everywhere yet. To a deletion, though, it means that
        // the work is done.
        "NoSuchBucket" | "NoSuchEntity" => !action.contains(":Delete"),
        // Several functions are changed at once, and Lambda limits the rate of all such requests.
        "TooManyRequestsException" => true,
        // S3 is still making an earlier change to the bucket.
        "OperationAborted" => true,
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
        let made = repeat(async || {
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
