//! Which bytes of a file to read.

use std::ops::Range;

use skysort_core::dataset::{DataFile, KeyBounds};
use skysort_core::formats::manifest::Hashed;
use skysort_core::pieces::ListedPiece;
use skysort_core::table::Table;

use crate::error::{ErrorKind, Result};

/// A file, or some consecutive pieces of it.
pub(super) struct Wanted {
    pub file: DataFile,
    pub range: Range<u64>,
    /// The CRC-32 of that range, unless it is the whole file.
    pub crc32: Option<u32>,
}

impl Wanted {
    /// The pieces of `file` that can hold a key within `bounds`. Parquet has no rows without its footer, so it is wanted
    /// whole.
    pub fn within(file: DataFile, bounds: &KeyBounds) -> Self {
        let pieces = &file.pieces;
        let is_wanted = |&at: &usize| {
            let last = pieces
                .get(at + 1)
                .map_or(&file.last_key, |it| &it.first_key);
            bounds.overlap(&pieces[at].first_key, last)
        };
        let wanted = Vec::from_iter((0..pieces.len()).filter(is_wanted));
        let (range, crc32) = match (wanted.first(), wanted.last()) {
            (Some(&first), Some(&last))
                if last + 1 - first < pieces.len() && joined(pieces).bytes == file.pin.bytes =>
            {
                let (start, own) = (
                    joined(&pieces[..first]).bytes,
                    joined(&pieces[first..=last]),
                );
                (start..start + own.bytes, Some(own.crc32))
            }
            _ => (0..file.pin.bytes, None),
        };
        Self { file, range, crc32 }
    }

    /// What must stand before its bytes, for them to be read as a file of `table`.
    pub fn head(&self, table: Option<&Table>) -> Result<Vec<u8>> {
        match table.filter(|_| self.range.start > 0) {
            Some(table) => {
                skysort_tables::head_of_pieces(table).map_err(|it| ErrorKind::Output.error(it))
            }
            None => Ok(Vec::new()),
        }
    }
}

fn joined(pieces: &[ListedPiece]) -> Hashed {
    pieces
        .iter()
        .map(ListedPiece::hashed)
        .fold(Hashed::default(), Hashed::then)
}
