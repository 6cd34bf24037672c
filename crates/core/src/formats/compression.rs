//! Compressing and expanding the payloads of blocks.
//!
//! Each block is compressed alone, so a reader can start at any of them, and its bytes depend on
//! nothing but its records and the codec.

use super::frame::{Codec, FrameKind};
use super::{Damage, packed_block};
use crate::records::{Packed, Packer};

/// Level 3 takes a third more time, and makes blocks of clicks no smaller.
const ZSTD_LEVEL: i32 = 1;

/// The most memory that zstd's tables take, for a [`Compressor`] and an [`Expander`] together.
pub const TABLE_BYTES: u64 = 1 << 20;

/// Compresses blocks, and keeps its working memory from one to the next.
pub struct Compressor {
    codec: Codec,
    payload: Vec<u8>,
    zstd: Option<zstd::bulk::Compressor<'static>>,
}

impl Compressor {
    /// A compressor that takes no memory until it is used.
    pub fn new(codec: Codec) -> Self {
        Self {
            codec,
            payload: Vec::new(),
            zstd: None,
        }
    }

    /// The kind and payload of a frame that holds `records`, unless that would save less than an
    /// eighth.
    pub fn compress(&mut self, records: &[u8]) -> Option<(FrameKind, &[u8])> {
        let (kind, bytes) = match self.codec {
            Codec::None | Codec::Packed => return None,
            Codec::Lz4 => (FrameKind::Lz4, self.lz4(records)),
            Codec::Zstd => (FrameKind::Zstd, self.zstd(records)),
        };
        (bytes < records.len() - records.len() / 8).then(|| (kind, &self.payload[..bytes]))
    }

    fn lz4(&mut self, records: &[u8]) -> usize {
        self.make_room(lz4_flex::block::get_maximum_output_size(records.len()));
        lz4_flex::block::compress_into(records, &mut self.payload)
            .expect("there is room for the worst case")
    }

    fn zstd(&mut self, records: &[u8]) -> usize {
        self.make_room(zstd::zstd_safe::compress_bound(records.len()));
        self.zstd
            .get_or_insert_with(|| {
                zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("the level is valid")
            })
            .compress_to_buffer(records, &mut self.payload[..])
            .expect("there is room for the worst case")
    }

    fn make_room(&mut self, bytes: usize) {
        if self.payload.len() < bytes {
            self.payload.resize(bytes, 0);
        }
    }
}

/// Expands blocks, and keeps its working memory from one to the next.
#[derive(Default)]
pub struct Expander {
    payload: Vec<u8>,
    zstd: Option<zstd::bulk::Decompressor<'static>>,
    unpacking: Option<Unpacking>,
}

/// What becomes of blocks of packed records.
pub enum Unpacking {
    /// Their records stay packed, for a merge that passes them on.
    Later(Packed),
    /// They become plain records.
    Now(Box<Packer>),
}

impl Expander {
    /// An expander for a job whose records are packed, which therefore has no other blocks.
    pub fn of_packed(unpacking: Unpacking) -> Self {
        Self {
            unpacking: Some(unpacking),
            ..Self::default()
        }
    }

    /// Replaces the payload at the start of `buffer` with its records, and returns their size.
    pub fn expand(
        &mut self,
        kind: FrameKind,
        buffer: &mut [u8],
        payload_bytes: usize,
    ) -> Result<usize, Damage> {
        if let Some(unpacking) = &mut self.unpacking {
            Damage::unless(kind == FrameKind::Packed, "a block is not packed")?;
            buffer[..payload_bytes].clone_into(&mut self.payload);
            return match unpacking {
                Unpacking::Later(packed) => packed_block::to_packed(*packed, &self.payload, buffer),
                Unpacking::Now(packer) => packed_block::to_plain(packer, &self.payload, buffer),
            };
        }
        match kind {
            FrameKind::Plain => Ok(payload_bytes),
            FrameKind::Lz4 => {
                buffer[..payload_bytes].clone_into(&mut self.payload);
                lz4_flex::block::decompress_into(&self.payload, buffer).map_err(Damage::new)
            }
            FrameKind::Zstd => {
                buffer[..payload_bytes].clone_into(&mut self.payload);
                self.zstd
                    .get_or_insert_default()
                    .decompress_to_buffer(&self.payload, buffer)
                    .map_err(Damage::new)
            }
            FrameKind::Meta | FrameKind::End | FrameKind::Packed => {
                Err(Damage::new("another frame stands in place of a block"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::{Generator, Keys, Layout};

    fn block(keys: Keys, seed: u64) -> Vec<u8> {
        let mut block = vec![0; 100_000];
        let records = 1000;
        Generator {
            keys,
            seed,
            records,
        }
        .fill(&Layout::default(), 0, &mut block);
        block
    }

    #[test]
    fn random_records_are_left_plain() {
        for codec in [Codec::None, Codec::Lz4, Codec::Zstd] {
            assert_eq!(
                Compressor::new(codec).compress(&block(Keys::Uniform, 0)),
                None
            );
        }
    }

    #[test]
    fn a_block_expands_to_its_records_but_not_into_a_smaller_buffer() {
        let records = block(Keys::Clickstream, 0);
        for codec in [Codec::Lz4, Codec::Zstd] {
            let mut compressor = Compressor::new(codec);
            let (kind, payload) = compressor.compress(&records).unwrap();
            let expand = |buffer_bytes| {
                let mut buffer = payload.to_vec();
                buffer.resize(buffer_bytes, 0);
                let bytes = Expander::default().expand(kind, &mut buffer, payload.len())?;
                Ok::<_, Damage>(buffer[..bytes].to_vec())
            };
            assert_eq!(expand(records.len()).unwrap(), records);
            assert!(expand(records.len() - 1).is_err());
        }
    }

    /// A worker that takes over in the middle of a span has compressed other blocks before than the
    /// first had.
    #[test]
    fn a_payload_does_not_depend_on_the_blocks_before_it() {
        let records = block(Keys::Clickstream, 0);
        for codec in [Codec::Lz4, Codec::Zstd] {
            let mut used = Compressor::new(codec);
            used.compress(&block(Keys::Clickstream, 1).repeat(3));
            used.compress(&records[..700]);
            assert_eq!(
                used.compress(&records),
                Compressor::new(codec).compress(&records)
            );
        }
    }

    #[test]
    fn zstds_tables_fit_their_share_of_memory() {
        let mut compressor = Compressor::new(Codec::Zstd);
        compressor.compress(&block(Keys::Clickstream, 0).repeat(42));
        let compressing = compressor.zstd.unwrap().context_mut().sizeof();
        let expanding = zstd::zstd_safe::DCtx::create().sizeof();
        assert!((compressing + expanding) as u64 <= TABLE_BYTES);
    }
}
