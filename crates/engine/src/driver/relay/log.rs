//! The log of a driver in a function, on its way to the laptop.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tracing::Dispatch;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;

/// The lines that have not been stored yet.
#[derive(Default)]
pub(super) struct Log(Mutex<Vec<u8>>);

impl Log {
    /// What adds the events that pass `filter` to this log.
    pub fn dispatch(self: &Arc<Self>, filter: Targets) -> Dispatch {
        let lines = tracing_subscriber::fmt::layer().with_writer(self.clone());
        tracing_subscriber::registry()
            .with(filter)
            .with(lines)
            .into()
    }

    /// Its lines, if it has any.
    pub fn take(&self) -> Option<String> {
        let bytes = std::mem::take(&mut *self.bytes());
        (!bytes.is_empty()).then(|| String::from_utf8_lossy(&bytes).into_owned())
    }

    fn bytes(&self) -> MutexGuard<'_, Vec<u8>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl io::Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.bytes().write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
