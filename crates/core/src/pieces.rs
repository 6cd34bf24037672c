//! Files of a result that are made of several cells.
//!
//! Each such cell is a *piece*: a whole file of the result's format. A file is the head of its first piece, the
//! bodies of all, and for Parquet a new footer. The pieces' labels give its size, its checksums and its summary.
//!
//! A merger that can finish a file *streams* its pieces into the file's upload. Any other piece is stored as an
//! intermediate, from which the store copies it (`journal/pieces-of-a-file.md`).

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::formats::Damage;
use crate::formats::manifest::Hashed;
use crate::formats::sealed::{seal, unseal};
use crate::input::CrcKind;
use crate::records::{Encoded, Summary};

/// S3 takes no smaller piece in an upload, but for its last.
pub const LEAST_PIECE_BYTES: u64 = 5 << 20;
/// Nor more pieces than this, of which one may be a footer.
pub const MOST_PIECES: u32 = 10_000;
/// A file with more pieces is not streamed, since a fault would cost too many.
pub const MOST_STREAMED_PIECES: u32 = 16;
/// How much of a piece's first key a manifest has.
pub(crate) const KEY_BYTES: usize = 48;
/// S3 keeps 2 KB of metadata with an object, and a label has a little more than its summary.
const MOST_SUMMARY_CHARACTERS: usize = 1900;

/// The size and the checksums of some bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksums {
    /// How many bytes they are.
    pub bytes: u64,
    /// The CRC-32, which the store is sent.
    pub crc32: u32,
    /// The CRC-64/NVME, which the store must find by itself.
    pub crc64: u64,
}

/// The text that is stored with a piece. A streamed file is opened before its summary is known, so it has no
/// label of its own, but one of these [beside it](crate::names::JobId::label_of), as if it were one piece.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceLabel {
    /// The piece's cell.
    pub cell: u32,
    /// How many pieces its cell has stored before this one, as spills. Each is of another partition.
    pub spills: u32,
    /// What its records add up to.
    pub summary: Summary,
    /// What a file has once, before its records: a header, or Parquet's magic.
    pub head: Checksums,
    /// The records.
    pub body: Checksums,
    /// What follows them: Parquet's indexes and footer.
    pub tail: Checksums,
}

/// A stretch of a file that can be read and checked by itself. It is one piece, or a few.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedPiece {
    /// Its size. It starts where the one before it ends.
    pub bytes: u64,
    /// How many records it has.
    pub records: u64,
    /// The CRC-32 of its bytes.
    pub crc32: u32,
    /// The start of its first record's key.
    #[serde(with = "hex")]
    pub first_key: Vec<u8>,
}

impl Checksums {
    /// The checksums of these bytes and then the `next`.
    #[must_use]
    pub fn then(self, next: Self) -> Self {
        let crcs = [self, next].map(|it| (it.crc64, it.bytes));
        let Hashed { bytes, crc32 } = Hashed::from(self).then(next.into());
        Self {
            bytes,
            crc32,
            crc64: CrcKind::Crc64Nvme.join(crcs),
        }
    }
}

impl From<Checksums> for Hashed {
    fn from(Checksums { bytes, crc32, .. }: Checksums) -> Self {
        Self { bytes, crc32 }
    }
}

impl PieceLabel {
    /// The text to store.
    pub fn encode(&self) -> String {
        String::from_utf8(seal(self)).expect("JSON is text")
    }

    /// Parses the label of an object of `cell` that has so many `bytes`.
    pub fn decode(text: &str, cell: u32, bytes: u64) -> Result<Self, Damage> {
        let label: Self = unseal(text.as_bytes())?;
        let fits = label.cell == cell && label.tail_range().end == bytes;
        Damage::unless(fits, "its label is another piece's").map(|()| label)
    }

    /// Whether the piece adds anything to its file.
    pub fn has_records(&self) -> bool {
        self.summary.totals.records > 0
    }

    /// Which of the piece's bytes go into its file, and their checksums. The one that `is_first` gives its head too.
    pub fn share(&self, is_first: bool) -> (Range<u64>, Checksums) {
        let end = self.tail_range().start;
        match is_first {
            true => (0..end, self.head.then(self.body)),
            false => (self.head.bytes..end, self.body),
        }
    }

    /// Where the piece's tail lies.
    pub fn tail_range(&self) -> Range<u64> {
        let start = self.head.bytes + self.body.bytes;
        start..start + self.tail.bytes
    }
}

impl ListedPiece {
    /// Its size and its checksum.
    pub fn hashed(&self) -> Hashed {
        let Self { bytes, crc32, .. } = *self;
        Hashed { bytes, crc32 }
    }

    /// The short text of `pieces`, for a summary's.
    pub(crate) fn encode_all(pieces: &[Self]) -> String {
        let fields = pieces
            .iter()
            .map(|it| (it.bytes, it.records, it.crc32, &it.first_key));
        let fields = Vec::from_iter(fields);
        hex::encode(postcard::to_stdvec(&fields).expect("numbers serialize"))
    }

    /// Parses that text.
    pub(crate) fn decode_all(text: &str) -> Result<Vec<Self>, Damage> {
        let bytes = hex::decode(text).map_err(Damage::new)?;
        let fields: Vec<_> = postcard::from_bytes(&bytes).map_err(Damage::new)?;
        let piece = |(bytes, records, crc32, first_key)| Self {
            bytes,
            records,
            crc32,
            first_key,
        };
        Ok(fields.into_iter().map(piece).collect())
    }
}

/// The summary and the checksums of the file that is made of the pieces with these `labels`, and a `footer`.
pub fn add_up<'a>(
    labels: impl IntoIterator<Item = &'a PieceLabel>,
    footer: Checksums,
) -> (Summary, Checksums) {
    let (mut summary, mut whole) = (Summary::default(), Checksums::default());
    let (mut encoded, mut pieces) = (Encoded::default(), Vec::new());
    for label in labels {
        // A piece whose records were all dropped still accounts for them.
        if let Some(own) = &label.summary.encoded {
            encoded.taken += own.taken;
            encoded.dropped += own.dropped;
            encoded.dropped_nulls += own.dropped_nulls;
        }
        if label.has_records() {
            let (_, share) = label.share(pieces.is_empty());
            let key = &label.summary.first_key;
            pieces.push(ListedPiece {
                bytes: share.bytes,
                records: label.summary.totals.records,
                crc32: share.crc32,
                first_key: key[..key.len().min(KEY_BYTES)].to_vec(),
            });
            summary.append(&label.summary);
            whole = whole.then(share);
        }
    }
    whole = whole.then(footer);
    (encoded.bytes, encoded.crc32) = (whole.bytes, whole.crc32);
    summary.encoded = Some(Box::new(encoded));
    (with_pieces(summary, &pieces), whole)
}

/// `summary` with `pieces`, of which it takes as many together as it must to fit a label. One alone is not listed.
fn with_pieces(summary: Summary, pieces: &[ListedPiece]) -> Summary {
    let together = |few: &[ListedPiece]| {
        let all = few.iter().map(ListedPiece::hashed);
        let Hashed { bytes, crc32 } = all.fold(Hashed::default(), Hashed::then);
        ListedPiece {
            bytes,
            records: few.iter().map(|it| it.records).sum(),
            crc32,
            first_key: few[0].first_key.clone(),
        }
    };
    let listing = |each: usize| {
        let mut summary = summary.clone();
        summary.encoded.get_or_insert_default().pieces =
            pieces.chunks(each).map(together).collect();
        summary
    };
    // No piece takes fewer characters than this.
    let fewest = (16 * pieces.len()).div_ceil(MOST_SUMMARY_CHARACTERS).max(1);
    let fits = |it: &Summary| String::from(it.clone()).len() <= MOST_SUMMARY_CHARACTERS;
    let found = (fewest..pieces.len()).map(listing).find(fits);
    found.unwrap_or(summary)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::Layout;

    #[test]
    fn a_file_of_many_pieces_lists_as_many_as_fit_its_label() {
        let layout = Layout::new(100, 0, 100).unwrap();
        let records = Vec::from_iter((0..=250).map(|key| [key; 100]));
        let summary_of = |record: &[u8]| {
            let mut summary = Summary::default();
            summary.absorb(&layout, record);
            summary
        };
        let label = |record: &[u8; 100]| PieceLabel {
            cell: 0,
            spills: 0,
            summary: summary_of(record),
            head: Checksums::default(),
            body: Checksums {
                bytes: 100,
                crc32: crc32fast::hash(record),
                crc64: 0,
            },
            tail: Checksums::default(),
        };
        let labels = Vec::from_iter(records.iter().map(label));
        let (summary, whole) = add_up(&labels, Checksums::default());
        let text = String::from(summary.clone());
        assert!(
            text.len() <= MOST_SUMMARY_CHARACTERS && Summary::try_from(text) == Ok(summary.clone())
        );

        let mut rest = records.as_flattened();
        assert_eq!(whole.crc32, crc32fast::hash(rest));
        let pieces = summary.encoded.unwrap().pieces;
        for piece in &pieces {
            let own = rest.split_off(..piece.bytes as usize).unwrap();
            assert_eq!(piece.records * 100, piece.bytes);
            assert!(own.starts_with(&piece.first_key) && piece.crc32 == crc32fast::hash(own));
        }
        assert!(rest.is_empty() && pieces.len() > 8);
    }
}
