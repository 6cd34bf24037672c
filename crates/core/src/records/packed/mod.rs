//! Packed records: fixed-width records that are compressed one by one, and keep their keys plain.
//!
//! A merge can order and move them as they are. So they are packed once, in the first pass, and
//! unpacked once, in the last. A [`Model`] is learnt from a sample of the input. It packs any record
//! without loss, and those that are like the sample well.
//!
//! | bytes | field |
//! | --- | --- |
//! | 1 | size of the code |
//! | as in the record | key |
//! | at most as in the record | code: [`columns`], then [`phrases`], then patches; or else the rest of the record as it is |

mod columns;
mod learn;
mod model;
mod packer;
mod phrases;
mod sheet;
mod strips;

use std::ops::RangeInclusive;

pub use model::Model;
pub use packer::Packer;

use super::framing::{Framing, TAG_KEY_BYTES};
use super::{Fixed, Layout};

/// How the packed records of one layout are framed. That does not depend on the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packed(Fixed);

impl Packed {
    /// The most that a record grows by in a block, if it is nothing like the sample.
    pub const GROWTH_BYTES: usize = 2;
    /// Smaller records could grow by more than budgets allow for. The size of a larger one, or an
    /// offset in it, would not fit in a byte.
    pub const RECORD_SIZES: RangeInclusive<usize> = 48..=255;

    /// Nothing if records of `layout` cannot be packed.
    pub fn new(layout: &Layout) -> Option<Self> {
        match *layout {
            Layout::Fixed(fixed) if Self::RECORD_SIZES.contains(&fixed.record_size) => {
                Some(Self(fixed))
            }
            _ => None,
        }
    }

    /// That of the records when they are not packed.
    pub fn layout(self) -> Layout {
        Layout::Fixed(self.0)
    }

    /// Bytes in a record that is not packed.
    #[inline]
    pub fn record_size(self) -> usize {
        self.0.record_size
    }

    /// Bytes in a key.
    #[inline]
    pub fn key_size(self) -> usize {
        self.0.key_size
    }

    /// The offsets of a record's bytes outside its key.
    fn body(self) -> impl Iterator<Item = u8> {
        let key = self.0.key_offset..self.0.key_offset + self.0.key_size;
        (0..self.0.record_size as u8).filter(move |&offset| !key.contains(&offset.into()))
    }
}

impl Framing for Packed {
    #[inline]
    fn record(self, bytes: &[u8]) -> &[u8] {
        &bytes[..1 + self.0.key_size + usize::from(bytes[0])]
    }

    #[inline]
    fn key(self, bytes: &[u8]) -> &[u8] {
        &bytes[1..][..self.0.key_size]
    }

    #[inline]
    fn tags_decide(self) -> bool {
        self.0.key_size <= TAG_KEY_BYTES
    }

    #[inline]
    fn key_offset(self) -> usize {
        1
    }
}
