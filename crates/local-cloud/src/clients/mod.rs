//! A front's clients and their connections: who they are, how fast they may go, and the faults in
//! force for them.

mod link;
mod path;
mod socket;
mod state;
mod window;

use std::{error::Error, fmt};

pub use self::{
    socket::{Line, Socket},
    state::{Client, FrontState},
};
use crate::options::Conditions;

/// Room for S3's largest request head.
const MIN_BUFFER_BYTES: usize = 16 << 10;

/// Closes the connection, or resets the HTTP/2 stream, with no reply.
#[derive(Clone, Copy, Debug)]
pub struct HangUp;

impl fmt::Display for HangUp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("hung up on purpose")
    }
}

impl Error for HangUp {}

/// The size of a connection's buffers. Slow links come with many streams, so they get small ones.
pub fn buffer_bytes(conditions: &Conditions) -> usize {
    link::quantum_bytes(conditions.link).max(MIN_BUFFER_BYTES)
}
