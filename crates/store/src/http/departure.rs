//! Telling a request that may have reached its server from one that has not left.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hyper_util::client::legacy::connect::CaptureConnection;

/// The connections that the requests of one try have asked for. Clones share them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Departure(Arc<Mutex<Vec<CaptureConnection>>>);

tokio::task_local! {
    static DEPARTURE: Departure;
}

impl Departure {
    /// Runs `attempt`, and takes in each request that it makes.
    pub fn watch<F: Future>(&self, attempt: F) -> impl Future<Output = F::Output> + use<F> {
        DEPARTURE.scope(self.clone(), attempt)
    }

    /// Whether it has made requests, and none of them has got a connection yet.
    pub fn is_pending(&self) -> bool {
        let connections = self.connections();
        let is_missing = |it: &CaptureConnection| it.connection_metadata().is_none();
        !connections.is_empty() && connections.iter().all(is_missing)
    }

    /// Takes in that a request has asked for a `connection`, if the request is being watched.
    pub(super) fn note(connection: &CaptureConnection) {
        if let Ok(departure) = DEPARTURE.try_get() {
            departure.connections().push(connection.clone());
        }
    }

    fn connections(&self) -> MutexGuard<'_, Vec<CaptureConnection>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
