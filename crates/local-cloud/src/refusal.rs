//! The one error of the store: an S3 error that can travel between the fleet's members.

use std::{error::Error, fmt, io};

use s3s::{S3Error, S3ErrorCode};
use serde::{Deserialize, Serialize};

pub type Result<T> = std::result::Result<T, Refusal>;

/// A code of S3's that `s3s` does not know.
const NO_SUCH_PART: &str = "InvalidPartNumber";

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Refusal {
    code: String,
    message: String,
    had_no_effect: bool,
}

impl Refusal {
    pub fn new(code: S3ErrorCode, message: impl fmt::Display) -> Self {
        Self {
            code: code.as_str().to_owned(),
            message: message.to_string(),
            had_no_effect: false,
        }
    }

    /// A 503: the truth is not known now, and the client should ask again.
    pub fn unavailable(cause: impl fmt::Display) -> Self {
        Self::new(S3ErrorCode::ServiceUnavailable, cause)
    }

    /// A 503 for a call that never reached a member who could act on it.
    pub fn misdirected(cause: impl fmt::Display) -> Self {
        Self {
            had_no_effect: true,
            ..Self::unavailable(cause)
        }
    }

    pub fn had_no_effect(&self) -> bool {
        self.had_no_effect
    }

    pub fn no_such_key() -> Self {
        Self::new(S3ErrorCode::NoSuchKey, "No object has this key.")
    }

    pub fn no_such_upload() -> Self {
        Self::new(S3ErrorCode::NoSuchUpload, "No such upload is open.")
    }

    pub fn no_such_part(parts: usize) -> Self {
        Self {
            code: NO_SUCH_PART.to_owned(),
            message: format!("The object's parts are numbered from 1 to {parts}."),
            had_no_effect: false,
        }
    }

    pub fn precondition_failed() -> Self {
        Self::new(
            S3ErrorCode::PreconditionFailed,
            "A condition of the request does not hold.",
        )
    }

    pub fn is(&self, code: S3ErrorCode) -> bool {
        self.code == code.as_str()
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code, self.message)
    }
}

impl Error for Refusal {}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        Self::new(
            S3ErrorCode::InternalError,
            format_args!("The store's disk failed: {error}"),
        )
    }
}

impl From<Refusal> for S3Error {
    fn from(refusal: Refusal) -> Self {
        let Ok(code) = refusal.code.parse();
        let mut error = Self::with_message(code, refusal.message);
        if refusal.code == NO_SUCH_PART {
            error.set_status_code(http::StatusCode::RANGE_NOT_SATISFIABLE);
        }
        error
    }
}
