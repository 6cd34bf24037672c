//! Frames: the checksummed pieces that every intermediate object is made of.
//!
//! The store gives no checksum for a ranged read, so each frame has its own.
//!
//! | bytes | field |
//! | --- | --- |
//! | 4 | length of the payload, little-endian |
//! | 1 | [`FrameKind`] |
//! | 1 | format version |
//! | 4 | CRC-32 of the object's name, the six bytes above and the payload, xor the frame's offset in the object, xor its [`Fingerprint`] |

use crc32fast::Hasher;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Damage, FORMAT};
use crate::input::Intake;

/// Bytes before a frame's payload.
pub const HEADER_BYTES: usize = 10;

/// What a frame holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    /// An index, or another structure about records.
    Meta = 0,
    /// A block of records.
    Plain = 1,
    /// A block of records, compressed with LZ4.
    Lz4 = 2,
    /// Nothing. It ends a sequence of blocks, so that a truncated object cannot pass for a shorter
    /// one.
    End = 3,
    /// A block of records, compressed with Zstandard.
    Zstd = 4,
    /// A [block of packed records](super::packed_block).
    Packed = 5,
    /// A block of typed rows, as sheets that are compressed with Zstandard. Each follows its size.
    Sheets = 6,
}

/// How a writer tries to compress blocks. Each frame names its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Codec {
    /// No compression.
    #[default]
    None,
    /// LZ4's block format, which takes the least processor time.
    Lz4,
    /// Zstandard at level 1, which gives the smaller blocks. Typed rows are first laid out by column.
    Zstd,
    /// Each record is [packed](crate::records::Packed) by the job's model, from the first pass to
    /// the last.
    Packed,
}

/// A frame's header, not yet checked against its payload.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    bytes: [u8; HEADER_BYTES],
    /// What the payload is.
    pub kind: FrameKind,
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
        Damage::check_format(format.into(), FORMAT)?;
        let kind = match kind {
            0 => FrameKind::Meta,
            1 => FrameKind::Plain,
            2 => FrameKind::Lz4,
            3 => FrameKind::End,
            4 => FrameKind::Zstd,
            5 => FrameKind::Packed,
            6 => FrameKind::Sheets,
            other => return Err(Damage::new(format!("a frame is of unknown kind {other}"))),
        };
        Ok(Self {
            bytes,
            kind,
            payload_bytes: u32::from_le_bytes([a, b, c, d]) as usize,
        })
    }
}

/// The size of the frame that [`Framer::put`] makes of `value`.
pub fn frame_bytes(value: &impl Serialize) -> usize {
    HEADER_BYTES + postcard::experimental::serialized_size(value).expect("stored types serialize")
}

/// Tells apart the runs that different readings of the input have stored under one name. A worker
/// that misreads makes a run whose frames are all sound, and a reader may come upon that copy at any
/// time. The blocks of other objects have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint(pub u32);

impl Fingerprint {
    /// That of the blocks of a run that was made from `intake`.
    pub fn of(intake: &Intake) -> Self {
        let bytes = postcard::to_stdvec(intake).expect("stored types serialize");
        Self(crc32fast::hash(&bytes))
    }
}

/// Writes and checks the frames of one object. A frame of any other object fails the check, and so
/// does one that has moved.
#[derive(Clone, Copy, Debug)]
pub struct Framer {
    name_crc: u32,
    fingerprint: Fingerprint,
    /// Where the bytes that frames are taken from end in the object.
    end: Option<u64>,
}

impl Framer {
    /// The framer of the object called `name`. Unless it is told what it is
    /// [`reading`](Self::reading), it can take only the first frame.
    pub fn new(name: &str) -> Self {
        Self {
            name_crc: crc32fast::hash(name.as_bytes()),
            fingerprint: Fingerprint::default(),
            end: None,
        }
    }

    /// The same, for frames that have `fingerprint`.
    #[must_use]
    pub fn fingerprinted(self, fingerprint: Fingerprint) -> Self {
        Self {
            fingerprint,
            ..self
        }
    }

    /// The same, to take frames off the front of `bytes`, which lie at `start` in the object.
    #[must_use]
    pub fn reading(self, start: u64, bytes: &[u8]) -> Self {
        let end = Some(start.wrapping_add(bytes.len() as u64));
        Self { end, ..self }
    }

    /// The header to write at `offset`, before `payload`.
    pub fn header(self, offset: u64, kind: FrameKind, payload: &[u8]) -> [u8; HEADER_BYTES] {
        self.header_with(offset, kind, payload.len(), |crc| crc.update(payload))
    }

    /// Like [`header`](Self::header), for a payload of which only the size and the CRC are at hand.
    pub fn header_of_crc(
        self,
        offset: u64,
        kind: FrameKind,
        payload_bytes: usize,
        payload_crc: &Hasher,
    ) -> [u8; HEADER_BYTES] {
        self.header_with(offset, kind, payload_bytes, |crc| crc.combine(payload_crc))
    }

    fn header_with(
        self,
        offset: u64,
        kind: FrameKind,
        payload_bytes: usize,
        add_payload: impl FnOnce(&mut Hasher),
    ) -> [u8; HEADER_BYTES] {
        let [a, b, c, d] = u32::try_from(payload_bytes)
            .expect("a frame is smaller than its object")
            .to_le_bytes();
        let mut header = [a, b, c, d, kind as u8, FORMAT, 0, 0, 0, 0];
        let mut crc = Hasher::new_with_initial(self.name_crc);
        crc.update(&header[..6]);
        add_payload(&mut crc);
        header[6..]
            .copy_from_slice(&(crc.finalize() ^ offset as u32 ^ self.fingerprint.0).to_le_bytes());
        header
    }

    /// Checks that `header` was written at `offset`, for `payload`.
    pub fn check(self, offset: u64, header: &Header, payload: &[u8]) -> Result<(), Damage> {
        let add_payload = |crc: &mut Hasher| crc.update(payload);
        let right = self.header_with(offset, header.kind, payload.len(), add_payload);
        Damage::unless(right == header.bytes, "a frame fails its checksum")
    }

    /// Appends a [`FrameKind::Meta`] frame to `out`, which holds all of the object so far.
    pub fn put_bytes(self, payload: &[u8], out: &mut Vec<u8>) {
        out.extend(self.header(out.len() as u64, FrameKind::Meta, payload));
        out.extend(payload);
    }

    /// Takes a [`FrameKind::Meta`] frame off the front of `bytes`, and returns its payload.
    pub fn take_bytes<'a>(self, bytes: &mut &'a [u8]) -> Result<&'a [u8], Damage> {
        let header = Header::parse(bytes)?;
        Damage::unless(
            header.kind == FrameKind::Meta,
            "a frame is of the wrong kind",
        )?;
        let split = bytes[HEADER_BYTES..].split_at_checked(header.payload_bytes);
        let (payload, rest) = split.ok_or_else(|| Damage::new("a frame is cut short"))?;
        let offset = self
            .end
            .map_or(0, |end| end.wrapping_sub(bytes.len() as u64));
        self.check(offset, &header, payload)?;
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
