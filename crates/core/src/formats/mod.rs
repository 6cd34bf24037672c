//! Everything that a job stores. Each format carries a version, and its parser accepts any bytes
//! without panicking or allocating much more than it was given.

pub mod blocks;
pub mod compression;
pub mod cut_table;
pub mod digest;
pub mod frame;
pub mod index;
pub mod job;
pub mod legacy;
pub mod manifest;
pub mod packed_block;
pub mod pins;
pub mod sealed;
pub mod session;
mod sheet;

use serde::{Deserialize, Serialize};

/// The version of intermediates. Format 2 ties each frame to its place, and a run's blocks to its
/// reading of the input.
pub const FORMAT: u8 = 2;
/// The version of the [`sealed`] records. Format 2 added stages, and fields that have defaults.
/// Format 3 stores sessions as rows of the table of attempts. Format 4 added fields that have
/// defaults.
pub const RECORD_FORMAT: u8 = 4;

/// The version of what a job's records mean, and of the rules by which they are written and deleted.
/// It rises with those rules, and not with each release. [`legacy`] lists the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Protocol(pub u32);

impl Protocol {
    /// That of the jobs that this program begins.
    pub const CURRENT: Self = Self(14);
}

/// Stored bytes that are not what was written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Damage(String);

impl Damage {
    /// Damage that shows as `symptom`.
    pub fn new(symptom: impl ToString) -> Self {
        Self(symptom.to_string())
    }

    /// Fails with `symptom` unless the bytes are `sound`.
    pub fn unless(sound: bool, symptom: &str) -> Result<(), Self> {
        if sound {
            Ok(())
        } else {
            Err(Self::new(symptom))
        }
    }

    /// Fails unless `format` is the `newest` that there is, or one before it.
    fn check_format(format: u64, newest: u8) -> Result<(), Self> {
        if (1..=newest.into()).contains(&format) {
            return Ok(());
        }
        Err(Self(format!(
            "it has format {format}, and this version of skysort reads format {newest}"
        )))
    }
}
