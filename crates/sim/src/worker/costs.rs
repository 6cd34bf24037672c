//! What records cost a worker in processor time, and how large they are in each form.
//!
//! Times are processor seconds for a GB of records. Sources are in `docs/simulation.md`.

use std::time::Duration;

use skysort_core::formats::frame::Codec;
use skysort_core::plan::Blocks;
use skysort_core::records::Keys;
use skysort_core::table::{Compression, Format};

use crate::data::{ClickFile, Data};

/// Sorting records, apart from moving them. Measured.
const SORT: f64 = 0.9;
/// Merging records, apart from moving them. Measured.
const MERGE: f64 = 0.6;
/// Moving stored bytes one way, with TLS and checksums. Measured.
const TRANSFER: f64 = 1.3;
/// Measured on sorted blocks of `gen`'s clickstream.
const LZ4: Form = Form {
    ratio: 1.9,
    write: 1.9,
    read: 0.3,
};
/// Likewise, in runs of 10 MB.
const ZSTD: Form = Form {
    ratio: 3.4,
    write: 3.5,
    read: 0.8,
};
/// Likewise, for blocks of packed records, which stay packed.
const PACKED: Form = Form {
    ratio: 3.55,
    write: 0.1,
    read: 0.1,
};
/// How many times smaller packed clicks are in a sorter's memory, and the time to pack and to
/// unpack them. Measured.
const HELD_RATIO: f64 = 2.9;
const PACK: f64 = 1.3;
const UNPACK: f64 = 0.45;
/// Likewise, as the files of a result. A quarter is added to the codec's time, for taking records
/// one at a time.
const ZSTD_RESULT: Form = Form {
    ratio: 3.4,
    write: 2.0,
    read: 0.0,
};
/// Other keys have random payloads, of which only the first few blocks of an object are tried.
const PLAIN: Form = Form {
    ratio: 1.0,
    write: 0.0,
    read: 0.0,
};

/// The part of a sort's own work that comes after a run's last byte has arrived. Assumed.
const FINISH_SHARE: f64 = 0.4;
/// The memory that comes with one vCPU. Published by AWS.
const VCPU_BYTES: f64 = 1769.0 * 1024.0 * 1024.0;

/// One way of storing records.
#[derive(Clone, Copy)]
struct Form {
    /// How many times smaller it makes them.
    ratio: f64,
    write: f64,
    read: f64,
}

/// The forms that one job's records can take.
#[derive(Clone, Copy)]
pub struct Costs {
    input: Form,
    lz4: Form,
    zstd: Form,
    result: Form,
}

/// What it takes to bring records in and work on them.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The bytes downloaded for each byte of records.
    download_share: f64,
    /// The bytes of memory that each is then held in.
    pub memory_share: f64,
    cpu_s_per_gb: f64,
    /// The part of that which one thread must do, however many processors there are.
    serial_s_per_gb: f64,
}

impl Costs {
    pub fn new(keys: Keys, compression: Compression, data: &Data) -> Self {
        let plain = Self {
            input: PLAIN,
            lz4: PLAIN,
            zstd: PLAIN,
            result: PLAIN,
        };
        match &data.table {
            Some(file) => Self::of_table(file),
            None if keys == Keys::Clickstream => Self {
                lz4: LZ4,
                zstd: ZSTD,
                result: if compression.is_none() {
                    PLAIN
                } else {
                    ZSTD_RESULT
                },
                ..plain
            },
            None => plain,
        }
    }

    fn of_table(file: &ClickFile) -> Self {
        let row_bytes = file.row_bytes as f64;
        let (decode_ns, encode_ns) = row_nanoseconds(file);
        Self {
            input: Form {
                ratio: row_bytes * file.rows as f64 / file.bytes() as f64,
                read: decode_ns / row_bytes,
                ..PLAIN
            },
            lz4: Form {
                ratio: file.sample.lz4_ratio,
                ..LZ4
            },
            zstd: Form {
                ratio: file.sample.zstd_ratio,
                ..ZSTD
            },
            result: Form {
                ratio: row_bytes / file.result_bytes,
                write: encode_ns / row_bytes,
                ..PLAIN
            },
        }
    }

    /// Of sorting input into `runs`: while it arrives, and after a run's last byte.
    pub fn of_sort(&self, runs: Option<Blocks>) -> (Cost, Cost) {
        let output = self.form(runs);
        let (pack, held_ratio) = if is_packed(runs) {
            (PACK, HELD_RATIO)
        } else {
            (0.0, 1.0)
        };
        let sorting = self.input.read + pack + SORT * (1.0 - FINISH_SHARE);
        let streaming = Cost {
            download_share: 1.0 / self.input.ratio,
            memory_share: 1.0 / held_ratio,
            cpu_s_per_gb: TRANSFER / self.input.ratio + sorting + TRANSFER / output.ratio,
            serial_s_per_gb: sorting,
        };
        let merging = SORT * FINISH_SHARE + output.write;
        let finishing = Cost {
            cpu_s_per_gb: merging,
            serial_s_per_gb: merging,
            ..streaming
        };
        (streaming, finishing)
    }

    /// Of merging `sources` into `cells`.
    pub fn of_merge(&self, sources: Option<Blocks>, cells: Option<Blocks>) -> Cost {
        let input = self.form(sources);
        let output = self.form(cells);
        let merging = MERGE + output.write;
        let unpacks = is_packed(sources) && cells.is_none();
        let reading = input.read + if unpacks { UNPACK } else { 0.0 };
        Cost {
            download_share: 1.0 / input.ratio,
            memory_share: 1.0 / output.ratio,
            cpu_s_per_gb: TRANSFER / input.ratio + reading + merging + TRANSFER / output.ratio,
            serial_s_per_gb: merging,
        }
    }

    /// The size of `bytes` of records as `blocks` without their index, or else as the result.
    pub fn stored_bytes(&self, blocks: Option<Blocks>, bytes: u64) -> u64 {
        (bytes as f64 / self.form(blocks).ratio) as u64
    }

    fn form(&self, blocks: Option<Blocks>) -> Form {
        match blocks.map(|blocks| blocks.codec) {
            Some(Codec::None) => PLAIN,
            Some(Codec::Lz4) => self.lz4,
            Some(Codec::Zstd) => self.zstd,
            Some(Codec::Packed) => PACKED,
            None => self.result,
        }
    }
}

/// Whether records are packed in `blocks`.
pub fn is_packed(blocks: Option<Blocks>) -> bool {
    blocks.is_some_and(|blocks| blocks.codec == Codec::Packed)
}

/// The time to decode a click of `file`, and the time to write it into the result. Measured.
fn row_nanoseconds(file: &ClickFile) -> (f64, f64) {
    let clicks = file.clicks;
    let (decode, encode) = match (clicks.format, clicks.compression) {
        (Format::Parquet, _) => return (140.0, 195.0),
        (Format::Jsonl, Compression::None) => (110.0, 25.0),
        (Format::Jsonl, Compression::Gzip) => (200.0, 485.0),
        (Format::Jsonl, Compression::Zstd) => (200.0, 265.0),
        (_, Compression::None) => (70.0, 15.0),
        (_, Compression::Gzip) => (145.0, 380.0),
        (_, Compression::Zstd) => (125.0, 170.0),
    };
    match (clicks.to_parquet, clicks.format) {
        (false, _) => (decode, encode),
        (true, Format::Jsonl) => (decode + 210.0, 405.0),
        (true, _) => (decode + 155.0, 325.0),
    }
}

impl Cost {
    /// Of placing cuts, by the size of the indexes. Samples go through a heap as records do, but
    /// are much smaller, so this is five times a merge's. Assumed.
    pub const OF_INDEXES: Self = Self {
        download_share: 1.0,
        memory_share: 1.0,
        cpu_s_per_gb: 5.0 * (MERGE + 2.0 * TRANSFER),
        serial_s_per_gb: 0.0,
    };

    /// How much is downloaded for `bytes` of records.
    pub fn downloaded(self, bytes: u64) -> u64 {
        (bytes as f64 * self.download_share) as u64
    }

    /// The same work, if this `share` of the records have been downloaded already.
    pub fn with_in_memory(self, share: f64) -> Self {
        Self {
            download_share: self.download_share * (1.0 - share).max(0.0),
            ..self
        }
    }

    /// The time that `vcpus` need for `bytes` of records.
    pub fn cpu_time(self, bytes: u64, vcpus: f64) -> Duration {
        let s_per_gb = (self.cpu_s_per_gb / vcpus).max(self.serial_s_per_gb);
        Duration::from_secs_f64(bytes as f64 / 1e9 * s_per_gb)
    }
}

/// Lambda's share of a processor for a worker of `memory_bytes`.
pub fn vcpus(memory_bytes: u64) -> f64 {
    memory_bytes as f64 / VCPU_BYTES
}
