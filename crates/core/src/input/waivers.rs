//! The checks of the input that a user can waive.

use serde::{Deserialize, Serialize};

/// Which checks of the input are waived. They change no byte of a result, so a job does not pin
/// them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waivers {
    /// Every file is fixed-width records, whatever it looks like.
    pub fixed_format: bool,
    /// Files that have no checksum may be read over a connection that has no TLS.
    pub unchecked_input: bool,
    /// Nobody has given the size of the records, so each file must show it. Giving it waives that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub assumed_record_size: bool,
}

impl Waivers {
    /// For records that are only compared with others, so that nothing wrong in them can go
    /// unnoticed.
    pub const ALL: Self = Self {
        fixed_format: true,
        unchecked_input: true,
        assumed_record_size: false,
    };

    /// Whether the first bytes of each file are needed to judge it.
    pub fn judges_heads(self) -> bool {
        !self.fixed_format || self.assumed_record_size
    }
}
