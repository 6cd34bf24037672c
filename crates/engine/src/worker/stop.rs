//! What a failed request means for the job, which depends on what was asked for.

use skysort_core::budget::Budget;
use skysort_core::names::{Series, cell_of_piece};
use skysort_core::task::Stop;

use crate::store::StoreError;

/// What to do about a failure to read or write something whose loss this worker cannot make good.
pub fn store_stop(error: StoreError) -> Stop {
    match error {
        // The upload of a file has read one of its pieces.
        StoreError::Damaged(ref url, _) if let Some(cell) = cell_of_piece(url) => {
            intermediate_stop(Series::Pieces, cell)(error)
        }
        StoreError::Unavailable(_) | StoreError::Dead(..) => Stop::Wait(error.to_string()),
        StoreError::Refused(..) => Stop::Halt(error.to_string()),
        StoreError::Missing(_) | StoreError::Changed(_) | StoreError::Damaged(..) => {
            Stop::Retry(error.to_string())
        }
    }
}

/// What to do about a failure to read the input.
pub fn input_stop(error: StoreError) -> Stop {
    match error {
        StoreError::Missing(_) => Stop::Absent(error.to_string()),
        StoreError::Changed(_) | StoreError::Damaged(..) => Stop::Abort(error.to_string()),
        _ => store_stop(error),
    }
}

/// What to do about a failure to read an intermediate.
pub fn intermediate_stop(series: Series, cell: u32) -> impl Fn(StoreError) -> Stop {
    move |error| match error {
        StoreError::Unavailable(_) | StoreError::Refused(..) => store_stop(error),
        _ => Stop::Repair {
            series,
            cell,
            error: error.to_string(),
        },
    }
}

/// What to do about a table that cannot be read or written.
pub(super) fn table_stop(error: skysort_tables::Error) -> Stop {
    match error {
        skysort_tables::Error::Input(error) => Stop::Abort(error),
        skysort_tables::Error::Memory { error, bytes } => Stop::Memory {
            error,
            enough: Budget::memory_for_decoder(bytes),
        },
        skysort_tables::Error::Io(error) => io_stop(error),
    }
}

/// What to do about a failure of one of the worker's own readers and writers, which wrap a `Stop`.
pub(super) fn io_stop(error: std::io::Error) -> Stop {
    (error.downcast()).unwrap_or_else(|error| Stop::Retry(error.to_string()))
}
