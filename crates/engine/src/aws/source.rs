//! The source that the cache of credentials draws on.

use std::error::Error;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use aws_credential_types::Credentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_credential_types::provider::{self, ProvideCredentials, SharedCredentialsProvider, future};
use aws_smithy_runtime_api::client::result::ConnectorError;
use tokio::time::{Instant, sleep};

const PAUSE: Duration = Duration::from_secs(1);

/// Hands on the credentials that [`load`](super::load) fetched as its check, so that a source that
/// prompts does so only once, and then refreshes them.
#[derive(Debug)]
pub(super) struct Source {
    first: Mutex<Option<Credentials>>,
    chain: SharedCredentialsProvider,
    /// How long the chain may go on failing for a reason that could pass.
    grace: Duration,
    failing_since: Mutex<Option<Instant>>,
}

impl Source {
    pub fn new(first: Credentials, chain: SharedCredentialsProvider, patience: Duration) -> Self {
        Self {
            first: Mutex::new(Some(first)),
            chain,
            // The requests that wait need the rest, to report the cause.
            grace: patience.mul_f64(0.8),
            failing_since: Mutex::default(),
        }
    }

    /// Waits for a network, for as long as the cache allows, and for a process or a service that fails.
    /// After one failure the cache would serve expired keys for a minute, and ask no one.
    async fn refresh(&self) -> provider::Result {
        loop {
            match self.chain.provide_credentials().await {
                Ok(credentials) => {
                    *lock(&self.failing_since) = None;
                    return Ok(credentials);
                }
                Err(error) if is_unreachable(&error) || may_pass(&error) && self.has_grace() => {
                    sleep(PAUSE).await
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn has_grace(&self) -> bool {
        let since = *lock(&self.failing_since).get_or_insert_with(Instant::now);
        since.elapsed() + PAUSE < self.grace
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// `error` and its causes, as far as they are of the type `E`.
fn causes<E: Error + 'static>(error: &CredentialsError) -> impl Iterator<Item = &E> {
    std::iter::successors(Some(error as &dyn Error), |cause| (*cause).source())
        .filter_map(|cause| cause.downcast_ref())
}

fn is_unreachable(error: &CredentialsError) -> bool {
    causes::<ConnectorError>(error).any(|cause| cause.is_io() || cause.is_timeout())
}

/// The SDK has other kinds for a session that has ended and for a role that is refused. A process does
/// not say why it fails.
fn may_pass(error: &CredentialsError) -> bool {
    causes(error).all(|cause| matches!(cause, CredentialsError::ProviderError(_)))
}

impl ProvideCredentials for Source {
    fn provide_credentials<'a>(&'a self) -> future::ProvideCredentials<'a>
    where
        Self: 'a,
    {
        match lock(&self.first).take() {
            Some(credentials) => future::ProvideCredentials::ready(Ok(credentials)),
            None => future::ProvideCredentials::new(self.refresh()),
        }
    }
}

#[cfg(test)]
mod tests {
    use aws_credential_types::credential_fn::provide_credentials_fn;

    use super::*;

    /// The seconds that each of two refreshes takes to fail, with a patience of 100 s.
    async fn waits(kind: fn(&'static str) -> CredentialsError) -> [u64; 2] {
        let fail = move || async move { Err(CredentialsError::provider_error(kind("no"))) };
        let chain = SharedCredentialsProvider::new(provide_credentials_fn(fail));
        let first = Credentials::new("id", "secret", None, None, "test");
        let source = Source::new(first, chain, Duration::from_secs(100));
        let wait = async || {
            let start = Instant::now();
            source.refresh().await.unwrap_err();
            start.elapsed().as_secs()
        };
        [wait().await, wait().await]
    }

    #[tokio::test(start_paused = true)]
    async fn a_failure_that_may_pass_is_waited_for_once_and_within_the_patience() {
        assert_eq!(waits(CredentialsError::provider_error).await, [79, 0]);
        assert_eq!(waits(CredentialsError::source_expired).await, [0, 0]);
        assert_eq!(waits(CredentialsError::non_recoverable).await, [0, 0]);
    }
}
