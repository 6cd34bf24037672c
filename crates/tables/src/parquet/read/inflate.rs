//! Decompressing the pages that the library would decompress without a limit.

use std::io::{self, Read};

use bytes::Buf;
use parquet::basic::CompressionCodec as Codec;
use parquet::column::page::Page;

use crate::parquet::fault::{Fault, Result};

const LZ4_FRAME_MAGIC: [u8; 4] = 0x184d_2204u32.to_le_bytes();
const BROTLI_BUFFER_BYTES: usize = 4 << 10;

/// Whether the library must leave pages of `codec` as they are stored.
pub(super) fn is_ours(codec: Codec) -> bool {
    matches!(codec, Codec::GZIP | Codec::BROTLI | Codec::LZ4)
}

/// Decompresses `page`, whose header says that it then has `plain_bytes`.
pub(super) fn inflate(codec: Codec, page: &mut Page, plain_bytes: u64) -> Result<()> {
    let (bytes, level_bytes) = match page {
        Page::DataPageV2 {
            is_compressed: false,
            ..
        } => return Ok(()),
        Page::DataPageV2 {
            buf,
            def_levels_byte_len,
            rep_levels_byte_len,
            ..
        } => (
            buf,
            *def_levels_byte_len as usize + *rep_levels_byte_len as usize,
        ),
        Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0),
    };
    let mut plain = vec![0; plain_bytes as usize];
    let parts = (bytes.split_at_checked(level_bytes)).zip(plain.split_at_mut_checked(level_bytes));
    let ((levels, stored), (plain_levels, values)) =
        parts.ok_or_else(|| Fault::damaged("a page ends within its levels"))?;
    plain_levels.copy_from_slice(levels);
    let outcome = match codec {
        _ if values.is_empty() => Ok(()),
        Codec::GZIP => fill(flate2::bufread::MultiGzDecoder::new(stored), values),
        Codec::BROTLI => fill(
            brotli::Decompressor::new(stored, BROTLI_BUFFER_BYTES),
            values,
        ),
        // Writers have meant three things by this codec.
        _ if stored.starts_with(&LZ4_FRAME_MAGIC) => {
            fill(lz4_flex::frame::FrameDecoder::new(stored), values)
        }
        _ => hadoop_lz4(stored, values).or_else(|_| lz4_block(stored, values)),
    };
    outcome.map_err(|error| Fault::Damaged(format!("a page cannot be decompressed: {error}")))?;
    *bytes = plain.into();
    Ok(())
}

/// Fills `plain` with all that `decoder` has.
fn fill(mut decoder: impl Read, plain: &mut [u8]) -> io::Result<()> {
    decoder.read_exact(plain)?;
    has_stated_size(decoder.read(&mut [0])? == 0)
}

/// Blocks, each after its plain size. A block is any number of chunks, each after its stored size.
fn hadoop_lz4(mut stored: &[u8], mut plain: &mut [u8]) -> io::Result<()> {
    while !stored.is_empty() {
        let room = plain.split_off_mut(..stored.try_get_u32()? as usize);
        let mut room = room.ok_or(io::ErrorKind::UnexpectedEof)?;
        while !room.is_empty() {
            let stored_bytes = stored.try_get_u32()? as usize;
            let chunk = stored
                .split_off(..stored_bytes)
                .ok_or(io::ErrorKind::UnexpectedEof)?;
            let bytes = lz4_flex::block::decompress_into(chunk, room).map_err(io::Error::other)?;
            room = &mut room[bytes..];
        }
    }
    has_stated_size(plain.is_empty())
}

fn lz4_block(stored: &[u8], plain: &mut [u8]) -> io::Result<()> {
    let bytes = lz4_flex::block::decompress_into(stored, plain).map_err(io::Error::other)?;
    has_stated_size(bytes == plain.len())
}

fn has_stated_size(has: bool) -> io::Result<()> {
    match has {
        true => Ok(()),
        false => Err(io::Error::other("its size is not that in its header")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_of_hadoops_lz4_may_have_several_chunks() {
        let mut stored = 6u32.to_be_bytes().to_vec();
        for chunk in [b"abc", b"def"].map(|it| lz4_flex::block::compress(it)) {
            stored.extend((chunk.len() as u32).to_be_bytes().iter().chain(&chunk));
        }
        stored.extend([0; 4]);
        let mut plain = [0; 6];
        hadoop_lz4(&stored, &mut plain).unwrap();
        assert_eq!(&plain, b"abcdef");
    }
}
