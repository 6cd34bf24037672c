//! The forms in which records are stored, and what it takes to change between them.

use crate::formats::frame::Codec;
use crate::processor::{self, PACK_S, UNPACK_S, WRITE_ZSTD_S};
use crate::records::{Row, RowEstimate};
use crate::table::{Compression, Format, Table};

/// How many times smaller clicks are as compressed text, or as Parquet, than as plain text.
const TEXT_RATIO: f64 = 4.2;

/// How many times smaller each codec makes blocks of records.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Ratios {
    /// Under LZ4.
    pub lz4: f64,
    /// Under zstd.
    pub zstd: f64,
    /// Of packed records.
    pub packed: f64,
    /// Of packed records as a sorter holds them, each with its whole key.
    pub held: f64,
}

impl Ratios {
    /// Of records that do not compress.
    pub const NONE: Self = Self {
        lz4: 1.0,
        zstd: 1.0,
        packed: 1.0,
        held: 1.0,
    };
    /// A block that shrinks by less than this is stored as it is.
    pub(crate) const WORTHWHILE: f64 = 8.0 / 7.0;

    /// A result of fixed-width records in zstd.
    pub(super) fn of_zstd_result(self) -> Encoding {
        Encoding {
            ratio: self.zstd,
            encode_s: WRITE_ZSTD_S,
            ..Encoding::PLAIN
        }
    }

    /// Blocks as they cross a link under `codec`.
    pub(super) fn encoding(self, codec: Codec) -> Encoding {
        let ratio = match codec {
            Codec::Lz4 if self.lz4 >= Self::WORTHWHILE => self.lz4,
            Codec::Zstd if self.zstd >= Self::WORTHWHILE => self.zstd,
            Codec::Packed if self.held >= Self::WORTHWHILE => self.packed,
            _ => return Encoding::PLAIN,
        };
        let (encode_s, decode_s) = processor::blocks_s(codec);
        Encoding {
            ratio,
            encode_s,
            decode_s,
            held_ratio: (codec == Codec::Packed).then_some(self.held),
        }
    }
}

/// A form in which records cross a link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Encoding {
    /// How many times smaller than the records it is.
    pub ratio: f64,
    /// The processor seconds to put a GB of records into it.
    pub encode_s: f64,
    /// Those to get them out of it.
    pub decode_s: f64,
    /// If records are packed in it, how many times smaller they are in a sorter's memory. Packing
    /// and unpacking them is not in the seconds above.
    pub held_ratio: Option<f64>,
}

impl Encoding {
    /// The records themselves.
    pub const PLAIN: Self = Self {
        ratio: 1.0,
        encode_s: 0.0,
        decode_s: 0.0,
        held_ratio: None,
    };

    /// The processor seconds to pack or unpack a GB of records on their way from this form `to`
    /// another.
    pub(super) fn packing_s(self, to: Self) -> f64 {
        match (self.held_ratio, to.held_ratio) {
            (None, Some(_)) => PACK_S,
            (Some(_), None) => UNPACK_S,
            _ => 0.0,
        }
    }

    /// The input of `table`, whose sample showed these `rows`.
    pub fn of_input(table: &Table, rows: RowEstimate) -> Self {
        let row_bytes = rows.row_bytes.into();
        let decode_s = processor::decode_s(table.format, rows.whole_files, table.output, row_bytes);
        Self {
            ratio: f64::from(rows.expansion_percent.max(1)) / 100.0,
            decode_s,
            ..Self::PLAIN
        }
    }

    /// The result of `table`, whose sample showed these `rows`.
    pub fn of_result(table: &Table, rows: RowEstimate) -> Self {
        let encode_s = processor::encode_s(table.format, table.output, table.compression);
        // A line is its row without the header and the key, and with a line ending.
        let beside_bytes = rows.key_bytes.saturating_add(Row::HEADER_BYTES as u32);
        let line_bytes = rows.row_bytes.saturating_sub(beside_bytes) + 1;
        let plain_ratio = f64::from(rows.row_bytes.max(1)) / f64::from(line_bytes);
        let was_compressed = rows.whole_files || table.format == Format::Parquet;
        let ratio = match table.compression {
            Compression::None => plain_ratio,
            _ if was_compressed => Self::of_input(table, rows).ratio,
            _ => plain_ratio * TEXT_RATIO,
        };
        Self {
            ratio,
            encode_s,
            ..Self::PLAIN
        }
    }
}
