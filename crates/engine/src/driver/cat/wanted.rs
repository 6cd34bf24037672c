//! Which bytes of a file to read.

use std::ops::Range;

use bytes::Bytes;
use skysort_core::dataset::DataFile;
use skysort_core::formats::Damage;
use skysort_core::formats::manifest::Hashed;
use skysort_core::pieces::ListedPiece;
use skysort_core::table::Table;
use skysort_tables::Tail;

use super::KeyBounds;
use crate::error::{ErrorKind, Result};
use crate::store::Store;

/// A file, or some consecutive pieces of it.
pub(super) struct Wanted {
    pub file: DataFile,
    pub range: Range<u64>,
    /// The CRC-32 of that range, unless it is the whole file.
    pub crc32: Option<u32>,
}

impl Wanted {
    /// The pieces of `file` that can hold a key within `bounds`.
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
            (Some(&first), Some(&last)) if last + 1 - first < pieces.len() => {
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

    /// What must stand before and after its bytes, for them to be read as a file of `table`.
    pub async fn surroundings(&self, store: &Store, table: Option<&Table>) -> Result<[Vec<u8>; 2]> {
        let Some(table) = table.filter(|_| self.crc32.is_some()) else {
            return Ok(Default::default());
        };
        let (file, pieces) = (&self.file, joined(&self.file.pieces));
        let parse = |bytes: &[u8]| {
            let is_sound = Some(pieces.then(Hashed::of(bytes)).crc32) == file.crc32;
            Damage::unless(is_sound, "its footer fails its checksum")?;
            Ok(Bytes::copy_from_slice(bytes))
        };
        let tail = Tail {
            bytes: match pieces.bytes < file.pin.bytes {
                true => {
                    store
                        .fetch(&file.pin.path, pieces.bytes..file.pin.bytes, parse)
                        .await?
                }
                false => Bytes::new(),
            },
            file_bytes: file.pin.bytes,
        };
        skysort_tables::around_pieces(table, self.range.clone(), tail)
            .map_err(|it| ErrorKind::Output.error(it))
    }
}

fn joined(pieces: &[ListedPiece]) -> Hashed {
    pieces
        .iter()
        .map(ListedPiece::hashed)
        .fold(Hashed::default(), Hashed::then)
}
