//! The driver's errors.

use crate::aws::ConfigError;
use crate::store::StoreError;

/// Why a command failed, named by what the user should do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The command makes no sense. Change it.
    #[error("{0}")]
    Usage(String),
    /// The user stopped it. A job can be resumed.
    #[error("interrupted")]
    Interrupted,
    /// The job stopped, and goes on from where it was when the same command is run again.
    #[error("{0}")]
    Resumable(String),
    /// Running the command again will not help until the cause is removed.
    #[error("{0}")]
    Failed(String),
    /// The command's own output could not be written.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// The result of a command.
pub type Result<T, E = Error> = std::result::Result<T, E>;

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Unavailable(_) => Self::Resumable(error.to_string()),
            _ => Self::Failed(error.to_string()),
        }
    }
}

impl From<ConfigError> for Error {
    fn from(error: ConfigError) -> Self {
        Self::Failed(describe(&error))
    }
}

/// An error and all its causes, on one line.
pub(crate) fn describe(error: &(dyn std::error::Error + 'static)) -> String {
    let mut causes: Vec<_> = std::iter::successors(Some(error), |error| error.source())
        .map(|e| e.to_string())
        .collect();
    causes.dedup();
    causes.join(": ")
}
