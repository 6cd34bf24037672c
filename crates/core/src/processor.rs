//! What each kind of work takes of a processor. The planner and the simulator both go by this.
//!
//! Times are processor seconds for a GB of records. Unless one says otherwise, it was measured with
//! clicks, on a core of AMD's Zen 5 whose other thread was busy too (docs/internals/performance.md).

use crate::formats::frame::Codec;
use crate::table::{Compression, Format};

/// To sort records in a first pass, apart from moving them.
pub const SORT_S: f64 = 0.9;
/// The part of that which has to wait for a run's last byte. Assumed.
pub const FINISH_S: f64 = 0.4 * SORT_S;
/// To merge records, apart from moving them.
pub const MERGE_S: f64 = 0.6;
/// For each GB that crosses the link in either direction, mostly in TLS and the kernel.
pub const TRANSFER_S: f64 = 1.3;
/// To place cuts, for each GB of indexes. Samples go through a heap as records do, but are much
/// smaller, so it is about five times a merge's. Assumed.
pub const PLACE_S: f64 = 15.0;
/// To pack records, in the first pass. This, the next and the blocks of packed records are fitted to what whole passes of
/// real workers gained (journal/the-size-of-a-worker.md).
pub const PACK_S: f64 = 1.03;
/// To unpack them, in the last.
pub const UNPACK_S: f64 = 0.5;
/// To unpack them once more, if a cell was held packed.
pub const UNPACK_AGAIN_S: f64 = 0.6;
/// To write a result in zstd, whether it is text or fixed-width records.
pub const WRITE_ZSTD_S: f64 = 2.0;

/// To read a file of the result back and check it, with its crossing of the link.
pub const READ_BACK_S: f64 = 1.6;
/// For the work by which a processor's speed is measured: to compress clicks with zstd. It is fitted
/// so that the other figures add up to what real workers took (journal/measuring-a-deployment.md).
pub const GAUGE_S: f64 = 2.5;

/// The seconds to find one row's end and make its key.
const ROW_S: f64 = 150e-9;
/// To parse text, apart from its rows.
const PARSE_S: f64 = 0.15;
/// To expand a file of text that is compressed.
const INFLATE_S: f64 = 0.55;
/// To decode Parquet, apart from its rows.
const READ_PARQUET_S: f64 = 1.3;
/// To make typed rows of text, and find the types of its columns.
const TYPE_S: f64 = 0.9;
/// JSON is half as large again as its typed rows, and this includes expanding and scanning that half.
const TYPE_JSON_S: f64 = 1.1;
/// To give typed rows the result's types. This and the last are fitted to real workers (journal/one-pass-over-json.md).
const CONVERT_S: f64 = 0.6;
const WRITE_TEXT_S: f64 = 0.2;
const WRITE_GZIP_S: f64 = 3.5;
const WRITE_PARQUET_S: f64 = 3.7;

/// To write blocks under `codec`, and to read them. Packed records stay packed in both, which their quicker merge pays for.
pub fn blocks_s(codec: Codec) -> (f64, f64) {
    match codec {
        Codec::None | Codec::Packed => (0.0, 0.0),
        Codec::Lz4 => (1.9, 0.3),
        Codec::Zstd => (3.5, 0.8),
    }
}

/// To decode a table in `format` into rows of `row_bytes`, for a result in `output`.
pub fn decode_s(format: Format, is_compressed: bool, output: Format, row_bytes: f64) -> f64 {
    let rows_s = 1e9 / row_bytes.max(1.0) * ROW_S;
    let inflate_s = if is_compressed { INFLATE_S } else { 0.0 };
    rows_s
        + match (format, output) {
            (Format::Parquet, _) => READ_PARQUET_S,
            (Format::Jsonl, Format::Parquet) => inflate_s + PARSE_S + TYPE_JSON_S,
            (_, Format::Parquet) => inflate_s + PARSE_S + TYPE_S,
            _ => inflate_s + PARSE_S,
        }
}

/// To encode the rows of a table in `format` as a result in `output`, with `compression`.
pub fn encode_s(format: Format, output: Format, compression: Compression) -> f64 {
    match (format, output, compression) {
        (Format::Parquet, ..) => WRITE_PARQUET_S,
        (_, Format::Parquet, _) => CONVERT_S + WRITE_PARQUET_S,
        (.., Compression::None) => WRITE_TEXT_S,
        (.., Compression::Gzip) => WRITE_GZIP_S,
        (.., Compression::Zstd) => WRITE_ZSTD_S,
    }
}
