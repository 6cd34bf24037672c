//! Why a table cannot be read or written.

use crate::transform::SET_ASIDE;

/// Why a table cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The input is at fault. The text names the file, the place and what to do.
    #[error("{0}")]
    Input(String),
    /// The input may be sound, but the decoder has too little memory for it.
    #[error("{error}")]
    Memory {
        /// What does not fit, and in which file.
        error: String,
        /// The memory of a decoder that it would fit.
        bytes: u64,
    },
    /// The caller's reader or writer failed. That says nothing about the input.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl Error {
    /// Whether it advises to set rows aside, so that its job must be able to go on in that way.
    pub fn is_of_bad_rows(&self) -> bool {
        matches!(self, Self::Input(text) if text.ends_with(SET_ASIDE))
    }
}
