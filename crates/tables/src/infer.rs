//! Completing a request from a little of a few files.

use bytes::Bytes;
use skysort_core::table::{Request, Table};

use crate::Error;

/// The ends of one input file.
#[derive(Clone, Debug)]
pub struct Sample {
    /// What to call it in a message. It ends with the file's name.
    pub name: String,
    /// The size of the whole file, which is not 0.
    pub file_bytes: u64,
    /// Its first bytes, or all of them.
    pub head: Bytes,
    /// Its last bytes.
    pub tail: Bytes,
}

impl Sample {
    /// How many of the file's last bytes [`infer`] needs, as far as those that are here can tell.
    pub fn wanted_tail_bytes(&self) -> u64 {
        0
    }
}

/// What a sample shows.
#[derive(Clone, Debug)]
pub struct Inferred {
    /// The request, completed.
    pub table: Table,
    /// Stored rows from the start of each file, a few hundred kB in all. There may be none.
    pub rows: Vec<u8>,
    /// About how many bytes of rows one byte of input gives.
    pub expansion: f64,
    /// Whether a sampled file is compressed as a whole, and so cannot be divided.
    pub is_compressed: bool,
}

/// The table that `request` means, for an input with these `samples`. The first is of its first file.
pub fn infer(_request: &Request, _samples: &[Sample]) -> Result<Inferred, Error> {
    unimplemented!()
}
