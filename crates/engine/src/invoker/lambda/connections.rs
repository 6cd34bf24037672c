//! Spreading invocations over connections to Lambda.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use aws_sdk_lambda::Client;
use tokio::time::Instant;

use crate::aws::{self, SdkConfig};

/// Invocations past the endpoint's limit of 128 streams a connection would wait unseen.
const INVOCATIONS_PER_CONNECTION: usize = 100;
/// A connection dies without a sign when a laptop changes networks. So one that has been silent for
/// this long is passed over, until it is heard from.
const TRUSTED_SILENCE: Duration = Duration::from_secs(2);
/// How many connections may be opened to pass others over. macOS gives a process 256 descriptors.
const SPARE_CONNECTIONS: usize = 48;

pub(super) struct Connections {
    config: SdkConfig,
    most: usize,
    /// Each invocation holds a clone of the `Arc` that it uses.
    open: Mutex<Vec<Arc<Connection>>>,
}

/// A client, whose invocations share one connection where the endpoint speaks HTTP/2.
pub(super) struct Connection {
    pub client: Client,
    /// When it was made, or last had an answer.
    heard: Mutex<Instant>,
}

impl Connections {
    /// For a function that runs up to `concurrency` invocations at once.
    pub fn new(config: &SdkConfig, concurrency: u32) -> Self {
        Self {
            config: config.clone(),
            most: (concurrency as usize).div_ceil(INVOCATIONS_PER_CONNECTION) + SPARE_CONNECTIONS,
            open: Mutex::default(),
        }
    }

    /// One for another invocation: a trusted one with room, or a new one, or else the least busy.
    pub fn take(&self) -> Arc<Connection> {
        let mut open = lock(&self.open);
        open.retain(|it| invocations(it) > 0 || it.is_trusted());
        let has_room = |it: &&Arc<Connection>| invocations(it) < INVOCATIONS_PER_CONNECTION;
        if let Some(trusted) = open.iter().filter(has_room).find(|it| it.is_trusted()) {
            return trusted.clone();
        }
        if open.len() < self.most {
            open.push(Arc::new(Connection {
                client: aws::lambda_client(&self.config),
                heard: Mutex::new(Instant::now()),
            }));
        }
        let least_busy = open.iter().rev().min_by_key(|it| invocations(it));
        least_busy.expect("one is open").clone()
    }
}

impl Connection {
    pub fn note_answer(&self) {
        *lock(&self.heard) = Instant::now();
    }

    fn is_trusted(&self) -> bool {
        lock(&self.heard).elapsed() < TRUSTED_SILENCE
    }
}

fn invocations(connection: &Arc<Connection>) -> usize {
    Arc::strong_count(connection) - 1
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
