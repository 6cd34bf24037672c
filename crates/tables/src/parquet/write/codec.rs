//! Compressing pages. All the columns of a file share one compressor, and its buffers.

use std::io;

use bytes::Bytes;
use parquet::basic::CompressionCodec;
use sirocco::deflate::Level;
use skysort_core::table::Compression;

/// The default of pyarrow and of the parquet crate. Pages are already encoded column by column, and
/// level 3 makes them little smaller.
const ZSTD_LEVEL: i32 = 1;

pub(super) enum Codec {
    None,
    Gzip,
    Zstd(zstd::bulk::Compressor<'static>, Vec<u8>),
}

impl Codec {
    pub fn new(compression: Compression) -> io::Result<Self> {
        Ok(match compression {
            Compression::None => Self::None,
            Compression::Gzip => Self::Gzip,
            Compression::Zstd => Self::Zstd(zstd::bulk::Compressor::new(ZSTD_LEVEL)?, Vec::new()),
        })
    }

    /// What the footer calls it.
    pub fn name(&self) -> CompressionCodec {
        match self {
            Self::None => CompressionCodec::UNCOMPRESSED,
            Self::Gzip => CompressionCodec::GZIP,
            Self::Zstd(..) => CompressionCodec::ZSTD,
        }
    }

    pub fn compress(&mut self, page: &[u8]) -> io::Result<Bytes> {
        match self {
            Self::None => Ok(Bytes::copy_from_slice(page)),
            Self::Gzip => Ok(sirocco::compress(sirocco::Format::Gzip, Level::DEFAULT, page).into()),
            Self::Zstd(compressor, buffer) => {
                buffer.clear();
                buffer.reserve_exact(zstd::zstd_safe::compress_bound(page.len()));
                compressor.compress_to_buffer(page, buffer)?;
                Ok(Bytes::copy_from_slice(buffer))
            }
        }
    }
}
