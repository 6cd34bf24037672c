//! Writing a file of text.

use std::io::{self, Write};
use std::ops::Range;

use skysort_core::table::{Compression, Table};

use super::source::{self, BOM};
use crate::{Compressor, Error};

/// How much text is gathered before the compressor is called: one block of zstd.
const BUFFER_BYTES: usize = 128 << 10;

/// See [`crate::Encoder`].
pub struct Encoder<W: Write> {
    compression: Compression,
    /// The file, until its start is known.
    out: Option<W>,
    sink: Option<Compressor<W>>,
    buffer: Vec<u8>,
    /// The size of the header's line.
    header_bytes: usize,
    /// If the file is a piece, the size of its head as stored.
    head_bytes: Option<u64>,
}

/// The head that lets any whole lines of a file of `table` be read as a file.
pub(crate) fn head(table: &Table) -> io::Result<Vec<u8>> {
    compressed(table.compression, &[BOM, &header_line(table)].concat())
}

fn header_line(table: &Table) -> Vec<u8> {
    let header = (table.dialect.as_ref()).and_then(|dialect| dialect.header.as_ref());
    header.map_or(Vec::new(), |header| format!("{header}\n").into_bytes())
}

fn compressed(compression: Compression, bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut member = Compressor::new(compression, Vec::new())?;
    member.write(bytes)?;
    member.finish()
}

impl<W: Write> Encoder<W> {
    pub fn new(table: &Table, out: W) -> Result<Self, Error> {
        let buffer = header_line(table);
        Ok(Self {
            compression: table.compression,
            out: Some(out),
            sink: None,
            header_bytes: buffer.len(),
            head_bytes: None,
            buffer,
        })
    }

    /// Has the header and any byte order mark compressed by themselves, so that they can be left out.
    pub fn make_piece(&mut self) {
        self.head_bytes = Some(0);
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

    pub fn finish(mut self) -> Result<(W, Range<u64>), Error> {
        self.drain()?;
        let out = self.sink.expect("it has been drained").finish()?;
        Ok((out, self.head_bytes.unwrap_or(0)..u64::MAX))
    }

    fn drain(&mut self) -> io::Result<()> {
        if let Some(out) = self.out.take() {
            self.sink = Some(self.begin(out)?);
        }
        (self.sink.as_mut().expect("it has begun")).write(&self.buffer)?;
        self.buffer.clear();
        Ok(())
    }

    fn begin(&mut self, mut out: W) -> io::Result<Compressor<W>> {
        let mut head_end = self.header_bytes;
        // Text that would be taken for something else gets a byte order mark, which readers drop.
        if self.buffer.starts_with(BOM) || source::refusal(&self.buffer).is_some() {
            self.buffer.splice(..0, BOM.iter().copied());
            head_end += BOM.len();
        }
        if let Some(head_bytes) = self.head_bytes.as_mut().filter(|_| head_end > 0) {
            let head = compressed(self.compression, self.buffer.drain(..head_end).as_slice())?;
            *head_bytes = head.len() as u64;
            out.write_all(&head)?;
        }
        Compressor::new(self.compression, out)
    }
}
