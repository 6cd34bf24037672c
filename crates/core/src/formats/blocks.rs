//! The objects of sorted intermediates: an [`Index`], blocks of records, and an end frame.
//!
//! Neither the encoder nor the decoder does I/O, so workers, tests and the fuzzer all run the same
//! code.

use crc32fast::Hasher;

use super::Damage;
use super::compression::{Compressor, Expander};
use super::frame::{Codec, Fingerprint, FrameKind, Framer, HEADER_BYTES, Header};
use super::index::Index;
use super::packed_block::PackedBlock;
use crate::input::Intake;
use crate::records::{Layout, Packed};
use crate::safeguard::Safeguard;

/// After this many blocks in a row that do not compress, the rest of an object is not tried.
const COMPRESSION_TRIES: u32 = 3;

/// Makes objects. An object's bytes depend on its name, its records, the block size and the codec,
/// and nothing else.
pub struct BlockEncoder {
    layout: Layout,
    block_bytes: usize,
    /// Room for a block, or for a record that is larger.
    block: Vec<u8>,
    compressor: Compressor,
}

/// What is known of an object once all its frames but the first have been written. Their headers are
/// still blank, since their offsets depend on the size of the index.
#[derive(Debug)]
pub struct Body {
    framer: Framer,
    index: Index,
    /// The kind of each frame, and the size and the CRC of its payload.
    frames: Vec<(FrameKind, usize, Hasher)>,
}

/// What completes an object.
#[derive(Debug)]
pub struct Head {
    /// Its index.
    pub index: Index,
    /// The frame of that index, which goes before all the others.
    pub index_frame: Vec<u8>,
    /// The CRC-32 of the whole object.
    pub object_crc32: u32,
}

impl BlockEncoder {
    /// An encoder of blocks that hold `block_bytes` of records, which must be whole records.
    pub fn new(layout: Layout, block_bytes: usize, codec: Codec) -> Self {
        Self {
            layout,
            block_bytes,
            block: vec![0; block_bytes],
            compressor: Compressor::new(codec),
        }
    }

    /// Allows for records of up to `longest_bytes` from now on. A block that starts with a record
    /// that is larger than the usual block can be as large as this.
    pub fn allow(&mut self, longest_bytes: usize) {
        self.block.resize(self.block_bytes.max(longest_bytes), 0);
    }

    /// Takes records from `fill` until it gives none, and gives `write` the frames that follow the
    /// object's index.
    pub fn encode<E>(
        &mut self,
        name: &str,
        mut fill: impl FnMut(&mut [u8]) -> Result<usize, E>,
        mut write: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<Body, E> {
        let mut body = Body::new(name);
        let mut room = self.first_block_bytes(name);
        let mut failed_tries = 0;
        loop {
            let filled = match fill(&mut self.block[..room])? {
                0 => fill(&mut self.block)?,
                filled => filled,
            };
            if filled == 0 {
                break;
            }
            let records = &self.block[..filled];
            let mut compressed = None;
            if failed_tries < COMPRESSION_TRIES {
                compressed = self.compressor.compress(records);
                failed_tries = compressed.map_or(failed_tries + 1, |_| 0);
            }
            let (kind, payload) = compressed.unwrap_or((FrameKind::Plain, records));
            body.index.push(&self.layout, records, payload.len());
            body.write_frame(kind, payload, &mut write)?;
            room = self.block_bytes;
        }
        body.write_frame(FrameKind::End, &[], write)?;
        Ok(body)
    }

    /// Like [`encode`](Self::encode), for records that `fill` gives packed.
    pub fn encode_packed<E>(
        &self,
        packed: Packed,
        name: &str,
        mut fill: impl FnMut(&mut PackedBlock) -> Result<(), E>,
        mut write: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<Body, E> {
        let mut body = Body::new(name);
        let mut block = PackedBlock::new(packed, self.block_bytes);
        block.restart(self.first_block_bytes(name));
        fill(&mut block)?;
        while block.records() > 0 {
            body.index.push_packed(&self.layout, &block);
            body.write_frame(FrameKind::Packed, block.payload(), &mut write)?;
            block.restart(self.block_bytes);
            fill(&mut block)?;
        }
        body.write_frame(FrameKind::End, &[], write)?;
        Ok(body)
    }

    /// Cuts fall on the first keys of blocks. If every object's blocks were in step, those keys
    /// would bunch up, so the first block is cut short by a fraction that is drawn from the
    /// object's name.
    fn first_block_bytes(&self, name: &str) -> usize {
        let fraction = u64::from(crc32fast::hash(name.as_bytes()).wrapping_mul(0x9e37_79b9));
        self.layout.fit((self.block_bytes as u64 * fraction) >> 32) as usize
    }
}

impl Body {
    fn new(name: &str) -> Self {
        Self {
            framer: Framer::new(name),
            index: Index::default(),
            frames: Vec::new(),
        }
    }

    fn write_frame<E>(
        &mut self,
        kind: FrameKind,
        payload: &[u8],
        mut write: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut crc = Hasher::new();
        crc.update(payload);
        self.frames.push((kind, payload.len(), crc));
        write(&[0; HEADER_BYTES])?;
        write(payload)
    }

    /// Completes the object, and fills in the headers among the bytes that were `written`. A run
    /// gives the `intake` that it was made from.
    pub fn finish(mut self, intake: Option<Intake>, written: &mut [impl AsMut<[u8]>]) -> Head {
        if let Some(intake) = intake {
            self.index.intake = intake;
        }
        let mut index_frame = Vec::new();
        self.framer.put(&self.index, &mut index_frame);
        let mut crc = Hasher::new();
        crc.update(&index_frame);
        let framer =
            (self.framer).fingerprinted(intake.as_ref().map(Fingerprint::of).unwrap_or_default());
        let mut offset = index_frame.len() as u64;
        let mut bytes = written.iter_mut().flat_map(|chunk| chunk.as_mut());
        let mut gap = 0;
        for (kind, payload_bytes, payload_crc) in &self.frames {
            let header = framer.header_of_crc(offset, *kind, *payload_bytes, payload_crc);
            for byte in header {
                let blank = bytes.nth(std::mem::take(&mut gap));
                *blank.expect("every frame has been written") = byte;
            }
            gap = *payload_bytes;
            crc.update(&header);
            crc.combine(payload_crc);
            offset += (HEADER_BYTES + payload_bytes) as u64;
        }
        Head {
            index: self.index,
            index_frame,
            object_crc32: crc.finalize(),
        }
    }
}

/// Reads the blocks of one object, from its start or from the start of any block.
///
/// The caller puts the next [`wanted`](Self::wanted) bytes at the start of a buffer and calls
/// [`decode`](Self::decode), over and over. After an error the decoder is of no more use.
#[derive(Debug)]
pub struct BlockDecoder {
    layout: Layout,
    framer: Framer,
    block_bytes: usize,
    next: Part,
    /// Where that lies in the object.
    offset: u64,
}

/// What a decoder takes next.
#[derive(Clone, Copy, Debug)]
enum Part {
    IndexHeader,
    /// The index is skipped unchecked. If its length is wrong, the next frame fails its check.
    Index {
        bytes_left: usize,
    },
    Header,
    Payload(Header),
}

/// What a step of decoding gave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decoded {
    /// Nothing yet.
    More,
    /// One or more whole records, which have passed their checksum and now lie at the start of the
    /// buffer.
    Block {
        /// Their size.
        record_bytes: usize,
    },
    /// The end of the object.
    End,
}

impl BlockDecoder {
    /// A decoder for the object of `framer`, from `offset` on, whose blocks hold at most
    /// `block_bytes` of records.
    pub fn new(layout: Layout, framer: Framer, offset: u32, block_bytes: usize) -> Self {
        Self {
            layout,
            framer,
            offset: offset.into(),
            block_bytes: block_bytes.max(HEADER_BYTES),
            next: if offset == 0 {
                Part::IndexHeader
            } else {
                Part::Header
            },
        }
    }

    /// How many bytes the next step takes. That is never more than a block or a frame's header.
    pub fn wanted(&self) -> usize {
        match self.next {
            Part::IndexHeader | Part::Header => HEADER_BYTES,
            Part::Index { bytes_left } => bytes_left.min(self.block_bytes),
            Part::Payload(header) => header.payload_bytes,
        }
    }

    /// Takes the wanted bytes from the start of `buffer`, which must have room for a block.
    pub fn decode(
        &mut self,
        buffer: &mut [u8],
        expander: &mut Expander,
    ) -> Result<Decoded, Damage> {
        self.offset += self.wanted() as u64;
        self.next = match self.next {
            Part::IndexHeader => {
                let header = Header::parse(buffer)?;
                Damage::unless(header.kind == FrameKind::Meta, "the index is missing")?;
                Part::Index {
                    bytes_left: header.payload_bytes,
                }
            }
            Part::Index { bytes_left } => match bytes_left - self.wanted() {
                0 => Part::Header,
                bytes_left => Part::Index { bytes_left },
            },
            Part::Header => {
                let header = Header::parse(buffer)?;
                let fits = header.payload_bytes <= self.block_bytes;
                Damage::unless(fits, "a block is larger than planned")?;
                Part::Payload(header)
            }
            Part::Payload(header) => {
                self.next = Part::Header;
                return self.payload(header, &mut buffer[..self.block_bytes], expander);
            }
        };
        Ok(Decoded::More)
    }

    fn payload(
        &self,
        header: Header,
        buffer: &mut [u8],
        expander: &mut Expander,
    ) -> Result<Decoded, Damage> {
        if !Safeguard::BlockChecksum.is_removed() {
            let offset = self.offset - (HEADER_BYTES + header.payload_bytes) as u64;
            (self.framer).check(offset, &header, &buffer[..header.payload_bytes])?;
        }
        if header.kind == FrameKind::End {
            return Ok(Decoded::End);
        }
        let record_bytes = expander.expand(header.kind, buffer, header.payload_bytes)?;
        // Expanding packed records or sheets has shown them to be whole.
        let are_whole = matches!(header.kind, FrameKind::Packed | FrameKind::Sheets)
            || self.layout.are_whole(&buffer[..record_bytes]);
        if record_bytes == 0 || !are_whole {
            return Err(Damage::new(format!(
                "a block holds {record_bytes} bytes, and not one or more whole records"
            )));
        }
        Ok(Decoded::Block { record_bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Decodes one frame that has a right checksum.
    fn decode(kind: FrameKind, payload: &[u8]) -> Result<Decoded, Damage> {
        let mut decoder = BlockDecoder::new(Layout::default(), Framer::new("run"), 1, 400);
        let mut expander = Expander::default();
        let mut buffer = [0; 400];
        buffer[..HEADER_BYTES].copy_from_slice(&Framer::new("run").header(1, kind, payload));
        assert_eq!(decoder.decode(&mut buffer, &mut expander)?, Decoded::More);
        buffer[..decoder.wanted()].copy_from_slice(payload);
        decoder.decode(&mut buffer, &mut expander)
    }

    #[test]
    fn a_block_must_hold_one_or_more_whole_records_and_fit_its_plan() {
        for bytes in [0, 99, 100, 150, 400, 500] {
            let records = vec![7; bytes];
            let mut lz4 = vec![0; 1000];
            let lz4_bytes = lz4_flex::block::compress_into(&records, &mut lz4).unwrap();
            let frames = [
                (FrameKind::Plain, records.clone()),
                (FrameKind::Lz4, lz4[..lz4_bytes].to_vec()),
                (FrameKind::Zstd, zstd::bulk::compress(&records, 1).unwrap()),
            ];
            let sound = matches!(bytes, 100 | 400);
            let expected = sound.then_some(Decoded::Block {
                record_bytes: bytes,
            });
            for (kind, payload) in frames {
                assert_eq!(decode(kind, &payload).ok(), expected, "{bytes} as {kind:?}");
            }
        }
    }

    #[test]
    fn an_index_is_not_a_block() {
        assert!(decode(FrameKind::Meta, &[7; 100]).is_err());
    }
}
