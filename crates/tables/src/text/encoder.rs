//! Writing a file of text.

use std::io::{self, Write};

use sirocco::deflate::{self, Level};
use skysort_core::table::{Compression, Table};

use super::source::{self, BOM};
use crate::Error;

/// How much text is gathered before the compressor is called: one block of zstd.
const BUFFER_BYTES: usize = 128 << 10;
/// The levels of compression. `journal/text-scanners.md` has the measurements behind them.
const GZIP_LEVEL: Level = Level::new(1);
const ZSTD_LEVEL: i32 = 1;

/// See [`crate::Encoder`].
pub struct Encoder<W: Write> {
    sink: Sink<W>,
    buffer: Vec<u8>,
    is_at_start: bool,
}

enum Sink<W: Write> {
    Plain(W),
    Gzip(Box<deflate::Writer<W>>),
    Zstd(zstd::Encoder<'static, W>),
}

impl<W: Write> Encoder<W> {
    pub fn new(table: &Table, out: W) -> Result<Self, Error> {
        let sink = match table.compression {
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
        };
        let buffer = Vec::new();
        let mut encoder = Self {
            sink,
            buffer,
            is_at_start: true,
        };
        if let Some(header) = (table.dialect.as_ref()).and_then(|dialect| dialect.header.as_ref()) {
            encoder.push(header.as_bytes())?;
        }
        Ok(encoder)
    }

    #[inline]
    pub fn push(&mut self, payload: &[u8]) -> Result<(), Error> {
        self.buffer.extend_from_slice(payload);
        self.buffer.push(b'\n');
        if self.buffer.len() >= BUFFER_BYTES {
            self.drain()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<W, Error> {
        self.drain()?;
        Ok(match self.sink {
            Sink::Plain(out) => out,
            Sink::Gzip(encoder) => encoder.finish()?,
            Sink::Zstd(encoder) => encoder.finish()?,
        })
    }

    fn drain(&mut self) -> io::Result<()> {
        // Text that would be taken for something else gets a byte order mark, which readers drop.
        if std::mem::take(&mut self.is_at_start)
            && (self.buffer.starts_with(BOM) || source::refusal(&self.buffer).is_some())
        {
            self.buffer.splice(..0, BOM.iter().copied());
        }
        match &mut self.sink {
            Sink::Plain(out) => out.write_all(&self.buffer),
            Sink::Gzip(encoder) => encoder.write_all(&self.buffer),
            Sink::Zstd(encoder) => encoder.write_all(&self.buffer),
        }?;
        self.buffer.clear();
        Ok(())
    }
}
