//! Objects of records, which have a size but no bytes.
//!
//! All that is kept of one is a [`Marker`], which says how its records differ from the right ones.
//! A worker uploads the marker followed by padding, and gets it back by reading the range
//! [`PROBE`]. Both go through the engine's own `Store`, so they are retried, hedged and reopened as
//! real transfers are.

use std::ops::{BitOr, Range};
use std::sync::LazyLock;

use bytes::Bytes;
use skysort_engine::store::{Chunk, Payload};

/// A range beyond the end of any object. It stands for whichever records a worker wants.
pub const PROBE: Range<u64> = 1 << 60..(1 << 60) + MARKER_BYTES as u64;

const MARKER_BYTES: usize = 8;
/// Enough for bytes to keep arriving through a download that lasts as long as a function can.
const STAND_IN_MARKERS: usize = 512;
const MAGIC: [u8; 4] = *b"\0sim";
/// Never touched, so it takes address space but no memory.
static PADDING: LazyLock<Bytes> = LazyLock::new(|| Bytes::from_static(vec![0; 256 << 20].leak()));

/// How records differ from the right ones. Whatever is made from them inherits it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flaws(u8);

impl Flaws {
    pub const NONE: Self = Self(0);
    /// Some changed after the first pass had counted them.
    pub const GARBLED: Self = Self(1);
    /// Some come from an input file that took the place of the job's own.
    pub const FOREIGN: Self = Self(2);
    /// Some changed on their way from the input, before they were counted.
    pub const MISREAD: Self = Self(4);

    /// Every set of flaws.
    pub fn combinations() -> impl Iterator<Item = Self> {
        (0..2 * Self::MISREAD.0).map(Self)
    }

    pub fn has(self, flaw: Self) -> bool {
        self.0 & flaw.0 != 0
    }

    /// These flaws if `condition` holds, and otherwise none.
    pub fn when(self, condition: bool) -> Self {
        if condition { self } else { Self::NONE }
    }
}

impl BitOr for Flaws {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// What there is to know of an object's records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marker {
    pub flaws: Flaws,
    /// Which version of an input file it is.
    pub version: u8,
}

impl Marker {
    /// The `version` of a file that has been joined from pieces.
    pub const JOINED: u8 = u8::MAX;

    pub fn of_input(version: u8) -> Self {
        Self {
            flaws: Flaws::NONE,
            version,
        }
    }

    /// Each field is followed by its complement, so that any flipped bit shows. The complement is
    /// rotated, since a read that is reopened can have the same bit flipped in both bytes.
    pub fn encode(self) -> [u8; MARKER_BYTES] {
        let [a, b, c, d] = MAGIC;
        let (flaws, version) = (self.flaws.0, self.version);
        let check = |field: u8| (!field).rotate_left(4);
        [a, b, c, d, flaws, check(flaws), version, check(version)]
    }

    /// What a read of the whole object gives, in the time that all its bytes would take.
    pub fn stand_in(self) -> Bytes {
        self.encode().repeat(STAND_IN_MARKERS).into()
    }

    /// Nothing if `bytes` are damaged, or are not a marker.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let marker = Self {
            flaws: Flaws(*bytes.get(4)?),
            version: *bytes.get(6)?,
        };
        (bytes == marker.encode()).then_some(marker)
    }
}

/// An upload of `bytes` of records with `flaws`. It keeps `memory` until it is dropped.
pub fn payload(bytes: u64, flaws: Flaws, memory: impl Send + 'static) -> Payload {
    struct Head<T> {
        marker: [u8; MARKER_BYTES],
        _memory: T,
    }
    impl<T> AsRef<[u8]> for Head<T> {
        fn as_ref(&self) -> &[u8] {
            &self.marker
        }
    }

    let marker = Marker { flaws, version: 0 };
    let mut chunks = vec![Bytes::from_owner(Head {
        marker: marker.encode(),
        _memory: memory,
    })];
    let mut left = (bytes as usize).saturating_sub(MARKER_BYTES);
    while left > 0 {
        let chunk = PADDING.slice(..left.min(PADDING.len()));
        left -= chunk.len();
        chunks.push(chunk);
    }
    Payload::new(chunks, crc32fast::hash(&marker.stand_in()))
}

/// The same `payload`, if it takes only `held_bytes` of memory.
pub fn held_in(mut payload: Payload, held_bytes: u64) -> Payload {
    let share = (held_bytes as f64 / payload.bytes() as f64).min(1.0);
    for chunk in &mut payload.chunks[1..] {
        let padding = chunk.contents();
        let held_bytes = (padding.len() as f64 * share) as usize;
        *chunk = Chunk::deferred(padding.len(), held_bytes, move || padding.clone());
    }
    payload
}

/// What a read of so many `bytes` of a piece gives. Its CRC-32 is [`crc32_of_zeros`].
pub fn zeros(bytes: u64) -> Bytes {
    PADDING.slice(..bytes as usize)
}

pub fn crc32_of_zeros(bytes: u64) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(u32::MAX);
    hasher.combine(&crc32fast::Hasher::new_with_initial_len(0, bytes));
    !hasher.finalize()
}

/// `bytes`, and if their CRC-32 is not `crc32`, four more that make it so.
pub fn with_crc32(bytes: Bytes, crc32: u32) -> Bytes {
    const POLYNOMIAL: u32 = 0xedb8_8320;
    let found = crc32fast::hash(&bytes);
    if found == crc32 {
        return bytes;
    }
    let step_back = |state: u32, _| match state >> 31 {
        1 => (state ^ POLYNOMIAL) << 1 | 1,
        _ => state << 1,
    };
    let last = (0..32).fold(!crc32, step_back) ^ !found;
    [&bytes[..], &last.to_le_bytes()].concat().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_of_a_marker_shows() {
        let marker = Marker {
            flaws: Flaws::GARBLED | Flaws::MISREAD,
            version: 3,
        };
        assert_eq!(Marker::decode(&marker.encode()), Some(marker));
        for bit in 0..8 * MARKER_BYTES {
            let mut bytes = marker.encode();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Marker::decode(&bytes), None);
            bytes[(bit / 8) ^ 1] ^= 1 << (bit % 8);
            assert_eq!(Marker::decode(&bytes), None, "in its neighbour too");
        }
    }

    #[test]
    fn bytes_that_stand_for_pieces_and_files_have_their_checksums() {
        assert_eq!(crc32_of_zeros(1000), crc32fast::hash(&zeros(1000)));
        assert_eq!(
            crc32fast::hash(&with_crc32(zeros(9), 0xdead_beef)),
            0xdead_beef
        );
    }

    #[test]
    fn a_payload_has_the_size_asked_for() {
        for bytes in [100, 1_000_000_000] {
            assert_eq!(payload(bytes, Flaws::NONE, ()).bytes(), bytes);
        }
    }
}
