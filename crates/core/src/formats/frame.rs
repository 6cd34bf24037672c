//! Frames: the checksummed pieces that every intermediate object is made of.
//!
//! The store gives no checksum for a ranged read, so each frame has its own.
//!
//! | bytes | field |
//! | --- | --- |
//! | 4 | length of the payload, little-endian |
//! | 1 | [`Kind`] |
//! | 1 | format version |
//! | 4 | CRC-32 of the object's name, the six bytes above and the payload |

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Damage, FORMAT};

/// Bytes before a frame's payload.
pub const HEADER_BYTES: usize = 10;

/// What a frame holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// An index, or another structure about records.
    Meta = 0,
    /// A block of records.
    Plain = 1,
    /// A block of records, compressed with LZ4.
    Compressed = 2,
    /// Nothing. It ends a sequence of blocks, so that a truncated object cannot pass for a shorter one.
    End = 3,
}

/// A frame's header, not yet checked against its payload.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    bytes: [u8; HEADER_BYTES],
    /// What the payload is.
    pub kind: Kind,
    /// How long the payload is.
    pub payload_bytes: usize,
}

impl Header {
    /// Reads the header that `bytes` starts with.
    pub fn parse(bytes: &[u8]) -> Result<Self, Damage> {
        let bytes: [u8; HEADER_BYTES] = *bytes
            .first_chunk()
            .ok_or_else(|| Damage::new("a frame is cut short"))?;
        let [a, b, c, d, kind, format, ..] = bytes;
        Damage::check_format(format.into())?;
        let kind = [Kind::Meta, Kind::Plain, Kind::Compressed, Kind::End]
            .get(usize::from(kind))
            .copied();
        let kind = kind.ok_or_else(|| Damage::new("a frame is of an unknown kind"))?;
        Ok(Self {
            bytes,
            kind,
            payload_bytes: u32::from_le_bytes([a, b, c, d]) as usize,
        })
    }
}

/// Writes and checks the frames of one object. A frame of any other object fails the check.
#[derive(Clone, Copy, Debug)]
pub struct Framer {
    name_crc: u32,
}

impl Framer {
    /// The framer of the object called `name`.
    pub fn new(name: &str) -> Self {
        Self {
            name_crc: crc32fast::hash(name.as_bytes()),
        }
    }

    /// The header to write before `payload`.
    pub fn header(self, kind: Kind, payload: &[u8]) -> [u8; HEADER_BYTES] {
        let [a, b, c, d] = u32::try_from(payload.len())
            .expect("a frame is smaller than its object")
            .to_le_bytes();
        let mut header = [a, b, c, d, kind as u8, FORMAT, 0, 0, 0, 0];
        let mut crc = crc32fast::Hasher::new_with_initial(self.name_crc);
        crc.update(&header[..6]);
        crc.update(payload);
        header[6..].copy_from_slice(&crc.finalize().to_le_bytes());
        header
    }

    /// Checks that `header` was written for `payload`.
    pub fn check(self, header: &Header, payload: &[u8]) -> Result<(), Damage> {
        Damage::unless(
            self.header(header.kind, payload) == header.bytes,
            "a frame fails its checksum",
        )
    }

    /// Appends a [`Kind::Meta`] frame to `out`.
    pub fn put_bytes(self, payload: &[u8], out: &mut Vec<u8>) {
        out.extend(self.header(Kind::Meta, payload));
        out.extend(payload);
    }

    /// Takes a [`Kind::Meta`] frame off the front of `bytes`, and returns its payload.
    pub fn take_bytes<'a>(self, bytes: &mut &'a [u8]) -> Result<&'a [u8], Damage> {
        let header = Header::parse(bytes)?;
        Damage::unless(header.kind == Kind::Meta, "a frame is of the wrong kind")?;
        let split = bytes[HEADER_BYTES..].split_at_checked(header.payload_bytes);
        let (payload, rest) = split.ok_or_else(|| Damage::new("a frame is cut short"))?;
        self.check(&header, payload)?;
        *bytes = rest;
        Ok(payload)
    }

    /// Appends a frame that holds `value` to `out`.
    pub fn put(self, value: &impl Serialize, out: &mut Vec<u8>) {
        self.put_bytes(
            &postcard::to_stdvec(value).expect("stored types serialize"),
            out,
        );
    }

    /// Takes the frame that [`put`](Self::put) wrote off the front of `bytes`.
    pub fn take<T: DeserializeOwned>(self, bytes: &mut &[u8]) -> Result<T, Damage> {
        postcard::from_bytes(self.take_bytes(bytes)?).map_err(Damage::new)
    }
}

/// Compresses `block` into `scratch`. Returns nothing if that would save less than an eighth.
pub fn compress<'a>(block: &[u8], scratch: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    scratch.resize(
        scratch
            .len()
            .max(lz4_flex::block::get_maximum_output_size(block.len())),
        0,
    );
    let len = lz4_flex::block::compress_into(block, scratch).ok()?;
    (len < block.len() - block.len() / 8).then(|| &scratch[..len])
}

/// Expands the payload of a [`Kind::Compressed`] frame into `out`, and returns its length.
pub fn expand(payload: &[u8], out: &mut [u8]) -> Result<usize, Damage> {
    lz4_flex::block::decompress_into(payload, out).map_err(Damage::new)
}
