//! Writing a file of text.

use std::io::{self, Write};

use skysort_core::table::Table;

use super::source::{self, BOM};
use crate::{Compressor, Error};

/// How much text is gathered before the compressor is called: one block of zstd.
const BUFFER_BYTES: usize = 128 << 10;

/// See [`crate::Encoder`].
pub struct Encoder<W: Write> {
    sink: Compressor<W>,
    buffer: Vec<u8>,
    is_at_start: bool,
}

impl<W: Write> Encoder<W> {
    pub fn new(table: &Table, out: W) -> Result<Self, Error> {
        let sink = Compressor::new(table.compression, out)?;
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
        Ok(self.sink.finish()?)
    }

    fn drain(&mut self) -> io::Result<()> {
        // Text that would be taken for something else gets a byte order mark, which readers drop.
        if std::mem::take(&mut self.is_at_start)
            && (self.buffer.starts_with(BOM) || source::refusal(&self.buffer).is_some())
        {
            self.buffer.splice(..0, BOM.iter().copied());
        }
        self.sink.write(&self.buffer)?;
        self.buffer.clear();
        Ok(())
    }
}
