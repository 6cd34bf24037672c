//! Where the library writes the file, which lets its footer be changed.
//!
//! The library gives floats and INT96 column orders that were added to the format lately, and has
//! no setting for it. Readers that do not know an order ignore the column's statistics, as pyarrow
//! does, so every column is given the original order instead.

use std::io::{self, Write};

use parquet::errors::Result;
use parquet::file::FOOTER_SIZE;
use skysort_core::formats::manifest::Hashed;

use super::checksums::{self, footer_bytes};
use super::footer::drop_bounds;
use crate::parquet::schema::MAGIC;

/// One checksum covers so much of the page indexes.
const INDEX_BLOCK_BYTES: usize = 16 << 10;

/// A column order in Thrift's compact form: a union whose first field, an empty struct, is set.
const TYPE_DEFINED_ORDER: [u8; 3] = [0x1c, 0, 0];

pub(super) struct Sink<W> {
    out: W,
    /// The [blocks](checksums) up to the end of the last row group.
    pub blocks: Vec<Hashed>,
    /// What has been written since the last row group, once that is known to be the last.
    end: Option<Vec<u8>>,
}

impl<W: Write> Sink<W> {
    pub fn new(out: W) -> Self {
        Self {
            out,
            blocks: vec![Hashed::of(MAGIC)],
            end: None,
        }
    }

    pub fn out(&mut self) -> &mut W {
        &mut self.out
    }

    /// Holds back all that is written from now on.
    pub fn hold(&mut self) {
        self.end = Some(Vec::new());
    }

    /// Writes what was held back, which ends with the footer of a file with so many `leaves`.
    /// Those that are `unbounded` lose their bounds.
    pub fn finish(mut self, leaves: usize, unbounded: &[usize]) -> Result<W> {
        let mut end = self.end.unwrap_or_default();
        drop_bounds(&mut end, unbounded)?;
        // The orders are the footer's last field. Only its stop byte follows them.
        let after_orders = end.len() - FOOTER_SIZE - 1;
        for order in end[..after_orders]
            .as_rchunks_mut()
            .1
            .iter_mut()
            .rev()
            .take(leaves)
        {
            assert!(matches!(order, [0x1c | 0x2c | 0x3c, 0, 0]), "{order:?}");
            *order = TYPE_DEFINED_ORDER;
        }
        let footer_bytes = footer_bytes(&end).expect("the library has ended the file");
        let (indexes, footer) = end.split_at(end.len() - footer_bytes);
        self.blocks
            .extend(indexes.chunks(INDEX_BLOCK_BYTES).map(Hashed::of));
        for part in [indexes, &checksums::encode(&self.blocks), footer] {
            self.out.write_all(part)?;
        }
        Ok(self.out)
    }
}

impl<W: Write> Write for Sink<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.end {
            Some(end) => end.write(bytes),
            None => self.out.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
