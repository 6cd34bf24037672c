//! Compressing a file of a result as a whole.

use std::io::{self, Write};

use sirocco::deflate::{self, Level};
use skysort_core::table::Compression;

/// The levels of compression. `journal/text-scanners.md` has the measurements behind them.
const GZIP_LEVEL: Level = Level::new(1);
const ZSTD_LEVEL: i32 = 1;

/// Writes one member of gzip, one frame of zstd with its checksum, or the bytes as they are.
pub struct Compressor<W: Write>(Sink<W>);

enum Sink<W: Write> {
    Plain(W),
    Gzip(Box<deflate::Writer<W>>),
    Zstd(zstd::Encoder<'static, W>),
}

impl<W: Write> Compressor<W> {
    /// Starts a file with this `compression` in `out`.
    pub fn new(compression: Compression, out: W) -> io::Result<Self> {
        Ok(Self(match compression {
            Compression::None => Sink::Plain(out),
            Compression::Gzip => Sink::Gzip(Box::new(deflate::Writer::new(
                sirocco::Format::Gzip,
                GZIP_LEVEL,
                out,
            ))),
            Compression::Zstd => {
                let mut encoder = zstd::Encoder::new(out, ZSTD_LEVEL)?;
                encoder.include_checksum(true)?;
                Sink::Zstd(encoder)
            }
        }))
    }

    /// Adds `bytes` to the file.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        match &mut self.0 {
            Sink::Plain(out) => out.write_all(bytes),
            Sink::Gzip(encoder) => encoder.write_all(bytes),
            Sink::Zstd(encoder) => encoder.write_all(bytes),
        }
    }

    /// Ends the file.
    pub fn finish(self) -> io::Result<W> {
        match self.0 {
            Sink::Plain(out) => Ok(out),
            Sink::Gzip(encoder) => encoder.finish(),
            Sink::Zstd(encoder) => encoder.finish(),
        }
    }
}
