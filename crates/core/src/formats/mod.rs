//! Everything that a job stores. Each format carries a version, and its parser accepts any bytes without
//! panicking or allocating much more than it was given.

pub mod blocks;
pub mod compression;
pub mod frame;
pub mod index;
pub mod job;
pub mod manifest;
pub mod rows;
pub mod sealed;
pub mod session;

/// The version of every stored format.
pub const FORMAT: u8 = 1;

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

    fn check_format(format: u64) -> Result<(), Self> {
        if format == u64::from(FORMAT) {
            return Ok(());
        }
        Err(Self(format!(
            "it has format {format}, and this version of skysort reads format {FORMAT}"
        )))
    }
}
