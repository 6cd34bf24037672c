//! What records cost a worker in processor time, and how well they compress.
//!
//! Times are processor seconds for a GB. Sources are in `docs/simulation.md`.

use std::time::Duration;

use skysort_core::formats::frame::Codec;
use skysort_core::plan::Blocks;
use skysort_core::records::Keys;

/// Sorting records, apart from moving them. Measured.
const SORT: f64 = 0.9;
/// Merging records, apart from moving them. Measured.
const MERGE: f64 = 0.55;
/// Moving stored bytes one way, with TLS and checksums. Measured.
const TRANSFER: f64 = 1.4;
/// Measured on sorted blocks of `gen`'s clickstream.
const LZ4: Compression = Compression {
    ratio: 1.9,
    compress: 1.2,
    expand: 0.3,
};
/// Likewise, in runs of 10 MB.
const ZSTD: Compression = Compression {
    ratio: 3.4,
    compress: 1.8,
    expand: 0.6,
};
/// Other keys have random payloads, of which only the first few blocks of an object are tried.
const NONE: Compression = Compression {
    ratio: 1.0,
    compress: 0.0,
    expand: 0.0,
};

/// The part of a sort's own work that comes after a run's last byte has arrived. Assumed.
const FINISH_SHARE: f64 = 0.4;
/// The memory that comes with one vCPU. Published by AWS.
const VCPU_BYTES: f64 = 1769.0 * 1024.0 * 1024.0;

#[derive(Clone, Copy)]
struct Compression {
    ratio: f64,
    compress: f64,
    expand: f64,
}

/// What it takes to bring records in and work on them.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The bytes downloaded for each byte of records.
    download_share: f64,
    /// The bytes of memory that each is then held in.
    pub memory_share: f64,
    cpu_s_per_gb: f64,
}

impl Compression {
    fn of(keys: Keys, blocks: Option<Blocks>) -> Self {
        match blocks.map(|blocks| blocks.codec) {
            Some(Codec::Lz4) if keys == Keys::Clickstream => LZ4,
            Some(Codec::Zstd) if keys == Keys::Clickstream => ZSTD,
            _ => NONE,
        }
    }
}

impl Cost {
    /// Of sorting input into `runs`: while it arrives, and after a run's last byte.
    pub fn of_sort(keys: Keys, runs: Option<Blocks>) -> (Self, Self) {
        let output = Compression::of(keys, runs);
        let streaming = Self {
            download_share: 1.0,
            memory_share: 1.0,
            cpu_s_per_gb: TRANSFER + SORT * (1.0 - FINISH_SHARE) + TRANSFER / output.ratio,
        };
        let finishing = Self {
            cpu_s_per_gb: SORT * FINISH_SHARE + output.compress,
            ..streaming
        };
        (streaming, finishing)
    }

    /// Of merging `sources` into `cells`.
    pub fn of_merge(keys: Keys, sources: Option<Blocks>, cells: Option<Blocks>) -> Self {
        let input = Compression::of(keys, sources);
        let output = Compression::of(keys, cells);
        let reading = TRANSFER / input.ratio + input.expand;
        let writing = output.compress + TRANSFER / output.ratio;
        Self {
            download_share: 1.0 / input.ratio,
            memory_share: 1.0 / output.ratio,
            cpu_s_per_gb: reading + MERGE + writing,
        }
    }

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
        Duration::from_secs_f64(bytes as f64 / 1e9 * self.cpu_s_per_gb / vcpus)
    }
}

/// The size of `bytes` of records once they are stored as `blocks`, without their index.
pub fn stored_bytes(keys: Keys, blocks: Option<Blocks>, bytes: u64) -> u64 {
    (bytes as f64 / Compression::of(keys, blocks).ratio) as u64
}

/// Lambda's share of a processor for a worker of `memory_bytes`.
pub fn vcpus(memory_bytes: u64) -> f64 {
    memory_bytes as f64 / VCPU_BYTES
}
