//! The source that the cache of credentials draws on.

use std::error::Error;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use aws_credential_types::Credentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_credential_types::provider::{self, ProvideCredentials, SharedCredentialsProvider, future};
use aws_smithy_runtime_api::client::result::ConnectorError;
use tokio::time::{Instant, sleep};

const PAUSE: Duration = Duration::from_secs(1);
/// After a failure the cache asks again within 90 s, or half of the time that its keys have left.
/// With more than this left, that is before they expire.
const NEAR_EXPIRY: Duration = Duration::from_secs(100);

/// Hands on the credentials that [`load`](super::load) fetched as its check, so that a source that
/// prompts does so only once, and then refreshes them.
#[derive(Debug)]
pub(super) struct CredentialSource {
    first: Mutex<Option<Credentials>>,
    chain: SharedCredentialsProvider,
    /// How long the chain may go on failing for a reason that could pass.
    grace: Duration,
    failing_since: Mutex<Option<Instant>>,
    /// When a refresh of the latest keys is [early](early_times).
    early: Mutex<Option<Range<SystemTime>>>,
}

impl CredentialSource {
    pub fn new(first: Credentials, chain: SharedCredentialsProvider, patience: Duration) -> Self {
        Self {
            early: Mutex::new(early_times(&first)),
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
                    *lock(&self.early) = early_times(&credentials);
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
        // A request waits for the refresh, though it could go with the keys that there are.
        if (lock(&self.early).as_ref()).is_some_and(|it| it.contains(&SystemTime::now())) {
            return false;
        }
        let since = *lock(&self.failing_since).get_or_insert_with(Instant::now);
        since.elapsed() + PAUSE < self.grace
    }
}

/// The times at which the SDK's cache refreshes these fresh `keys` ahead of need. A refresh before
/// them means that a service has refused the keys.
fn early_times(keys: &Credentials) -> Option<Range<SystemTime>> {
    let expiry = keys.expiry()?;
    let lifetime = expiry.duration_since(SystemTime::now()).ok()?;
    let ahead_minutes = match lifetime.as_secs() {
        ..=1200 => 5,
        1201..5400 => 15,
        5400.. => 60,
    };
    Some(expiry - Duration::from_secs(60 * ahead_minutes)..expiry - NEAR_EXPIRY)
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

impl ProvideCredentials for CredentialSource {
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
        waits_with(kind, None).await
    }

    /// Likewise, with keys that have this `expiry`.
    async fn waits_with(
        kind: fn(&'static str) -> CredentialsError,
        expiry: Option<SystemTime>,
    ) -> [u64; 2] {
        let fail = move || async move { Err(CredentialsError::provider_error(kind("no"))) };
        let chain = SharedCredentialsProvider::new(provide_credentials_fn(fail));
        let first = Credentials::new("id", "secret", None, expiry, "test");
        let source = CredentialSource::new(first, chain, Duration::from_secs(100));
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

    #[tokio::test(start_paused = true)]
    async fn a_failure_is_not_waited_for_while_the_keys_are_good() {
        // Keys that are refreshed with an hour left have been refused.
        for (left_s, expected) in [(290, [0, 0]), (90, [79, 0]), (3600, [79, 0])] {
            let expiry = SystemTime::now() + Duration::from_secs(left_s);
            let waits = waits_with(CredentialsError::provider_error, Some(expiry));
            assert_eq!(waits.await, expected, "{left_s} s");
        }
    }
}
