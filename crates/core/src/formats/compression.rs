//! Compressing and expanding the payloads of blocks.
//!
//! Each block is compressed alone, so a reader can start at any of them, and its bytes depend on
//! nothing but its records and the codec.

use super::frame::{Codec, FrameKind};
use super::{Damage, packed_block, sheet};
use crate::records::{Packed, Packer};

/// Level 3 takes a third more time, and makes neither blocks of clicks nor pages of Parquet much smaller.
const ZSTD_LEVEL: i32 = 1;

/// Each stretch of a sheet is compressed by itself, so that it has an entropy code of its own. One that
/// is smaller than this would not pay for that, and joins the next.
const MIN_STRETCH_BYTES: usize = 3000;

/// The most memory that zstd's tables take, for a [`Compressor`] and an [`Expander`] together.
pub const TABLE_BYTES: u64 = 1 << 20;

/// Compresses blocks, and keeps its working memory from one to the next.
pub struct Compressor {
    codec: Codec,
    payload: Vec<u8>,
    zstd: Option<zstd::bulk::Compressor<'static>>,
    sheets: sheet::Writer,
}

impl Compressor {
    /// A compressor that takes no memory until it is used.
    pub fn new(codec: Codec) -> Self {
        Self {
            codec,
            payload: Vec::new(),
            zstd: None,
            sheets: sheet::Writer::default(),
        }
    }

    /// The kind and payload of a frame that holds `records`, unless that would save less than an
    /// eighth.
    pub fn compress(&mut self, records: &[u8]) -> Option<(FrameKind, &[u8])> {
        let (kind, bytes) = match self.codec {
            Codec::None | Codec::Packed => return None,
            Codec::Lz4 => (FrameKind::Lz4, self.lz4(records)),
            Codec::Zstd => match self.sheets(records) {
                Some(bytes) => (FrameKind::Sheets, bytes),
                None => (FrameKind::Zstd, self.zstd(records)),
            },
        };
        (bytes < records.len() - records.len() / 8).then(|| (kind, &self.payload[..bytes]))
    }

    fn lz4(&mut self, records: &[u8]) -> usize {
        let most_bytes = lz4_flex::block::get_maximum_output_size(records.len());
        lz4_flex::block::compress_into(records, room(&mut self.payload, 0, most_bytes))
            .expect("there is room for the worst case")
    }

    fn zstd(&mut self, records: &[u8]) -> usize {
        zstd_frame(tuned(&mut self.zstd, false), records, &mut self.payload, 0)
    }

    /// Nothing unless `records` are typed rows.
    fn sheets(&mut self, mut records: &[u8]) -> Option<usize> {
        let (block_bytes, mut end) = (records.len(), 0);
        while !records.is_empty() {
            let (sheet, stretch_ends) = self.sheets.take(&mut records, block_bytes)?;
            let zstd = tuned(&mut self.zstd, true);
            let (size_at, mut start) = (end..end + size_of::<u32>(), 0);
            end = size_at.end;
            for &next in stretch_ends {
                if next >= sheet.len().min(start + MIN_STRETCH_BYTES) && next > start {
                    end += zstd_frame(zstd, &sheet[start..next], &mut self.payload, end);
                    start = next;
                }
            }
            let size = (end - size_at.end) as u32;
            self.payload[size_at].copy_from_slice(&size.to_le_bytes());
        }
        Some(end)
    }
}

/// The compressor in `slot`, which is made if there is none. If its search `is_brief`, it finds only
/// long repeats that are near, and leaves the rest to its entropy code.
pub fn tuned<'a>(
    slot: &'a mut Option<zstd::bulk::Compressor<'static>>,
    is_brief: bool,
) -> &'a mut zstd::bulk::Compressor<'static> {
    use zstd::zstd_safe::CParameter::{CompressionLevel, HashLog, MinMatch};
    let zstd = slot.get_or_insert_default();
    // Zeros leave the level's own.
    let (least_bytes, table_bits) = if is_brief { (7, 8) } else { (0, 0) };
    for setting in [
        CompressionLevel(ZSTD_LEVEL),
        MinMatch(least_bytes),
        HashLog(table_bits),
    ] {
        zstd.set_parameter(setting).expect("the setting is valid");
    }
    zstd
}

/// Puts a frame of zstd that holds `plain` `at` some place in `payload`, and returns its size.
fn zstd_frame(
    zstd: &mut zstd::bulk::Compressor<'_>,
    plain: &[u8],
    payload: &mut Vec<u8>,
    at: usize,
) -> usize {
    let room = room(payload, at, zstd::zstd_safe::compress_bound(plain.len()));
    zstd.compress_to_buffer(plain, room)
        .expect("there is room for the worst case")
}

/// So many `bytes` of `payload` from `at` on. It grows if it must.
fn room(payload: &mut Vec<u8>, at: usize, bytes: usize) -> &mut [u8] {
    if payload.len() < at + bytes {
        payload.reserve_exact(at + bytes - payload.len());
        payload.resize(at + bytes, 0);
    }
    &mut payload[at..at + bytes]
}

/// Expands blocks, and keeps its working memory from one to the next.
#[derive(Default)]
pub struct Expander {
    payload: Vec<u8>,
    zstd: Option<zstd::bulk::Decompressor<'static>>,
    unpacking: Option<Unpacking>,
    sheet: Vec<u8>,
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
                Unpacking::Now(packer) => {
                    let bytes = packed_block::to_packed(packer.packed(), &self.payload, buffer)?;
                    self.payload.clear();
                    packer.unpack(&buffer[..bytes], |it| self.payload.extend_from_slice(it))?;
                    let records = buffer.get_mut(..self.payload.len());
                    let records =
                        records.ok_or_else(|| Damage::new("a block is larger than planned"))?;
                    records.copy_from_slice(&self.payload);
                    Ok(records.len())
                }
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
            FrameKind::Sheets => {
                buffer[..payload_bytes].clone_into(&mut self.payload);
                (self.sheets(buffer)).ok_or_else(|| Damage::new("a block's columns are malformed"))
            }
            FrameKind::Meta | FrameKind::End | FrameKind::Packed => {
                Err(Damage::new("another frame stands in place of a block"))
            }
        }
    }

    fn sheets(&mut self, buffer: &mut [u8]) -> Option<usize> {
        let (mut rest, mut filled) = (&self.payload[..], 0);
        let zstd = self.zstd.get_or_insert_default();
        while !rest.is_empty() {
            let size;
            (size, rest) = rest.split_first_chunk()?;
            let frames = rest.split_off(..u32::from_le_bytes(*size) as usize)?;
            self.sheet.clear();
            self.sheet.reserve_exact(sheet::MAX_BYTES.min(buffer.len()));
            zstd.decompress_to_buffer(frames, &mut self.sheet).ok()?;
            filled += sheet::Reader::new(&self.sheet)?.read(&mut buffer[filled..])?;
        }
        Some(filled)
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
