//! How fast one worker moves records: as fast as the slowest of its two links and its processor.

use crate::formats::frame::Codec;
use crate::platform::Platform;

// Processor seconds for a GB, measured on one AMD EPYC core (docs/performance.md).
/// For each GB of records that a first pass sorts, and that a later one merges.
const SORT_S: f64 = 0.9;
const MERGE_S: f64 = 0.55;
/// For each GB that crosses the link in either direction, mostly in TLS and the kernel.
const TRANSFER_S: f64 = 1.2;
/// For each GB of records, to compress and to expand.
const LZ4_S: (f64, f64) = (1.2, 0.3);
const ZSTD_S: (f64, f64) = (1.8, 0.6);

/// The share of its processor time that a worker is planned to use. One that needs all of it lets
/// its link go idle at every hiccup, and Lambda's processors are not those that were measured.
const PROCESSOR_LOAD: f64 = 0.8;

/// How many times smaller each codec makes blocks of records.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ratios {
    /// Under LZ4.
    pub lz4: f64,
    /// Under zstd.
    pub zstd: f64,
}

impl Ratios {
    /// Of records that do not compress.
    pub const NONE: Self = Self {
        lz4: 1.0,
        zstd: 1.0,
    };
    /// A block that shrinks by less than this is stored as it is.
    pub(crate) const WORTHWHILE: f64 = 8.0 / 7.0;

    /// Records as they cross a link under `codec`.
    pub(crate) fn encoding(self, codec: Codec) -> Encoding {
        let ratio = match codec {
            Codec::None => 1.0,
            Codec::Lz4 => self.lz4,
            Codec::Zstd => self.zstd,
        };
        if ratio < Self::WORTHWHILE {
            Encoding::PLAIN
        } else {
            Encoding { codec, ratio }
        }
    }
}

/// The form in which records cross a link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Encoding {
    pub codec: Codec,
    /// How many times smaller than the records it is.
    pub ratio: f64,
}

impl Encoding {
    pub const PLAIN: Self = Self {
        codec: Codec::None,
        ratio: 1.0,
    };

    /// Processor seconds to compress a GB of records, and to expand them.
    fn processor_s(self) -> (f64, f64) {
        match self.codec {
            Codec::None => (0.0, 0.0),
            Codec::Lz4 => LZ4_S,
            Codec::Zstd => ZSTD_S,
        }
    }
}

/// What a worker of one pass does with each record.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Flow {
    pub sorts: bool,
    pub from: Encoding,
    pub to: Encoding,
    pub memory_bytes: u64,
}

/// Bytes of records a second.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Speed {
    /// At which a worker can download them and make cells of them.
    pub making: f64,
    /// At which it can upload those.
    pub uploading: f64,
}

impl Speed {
    /// At which it can keep up both.
    pub fn steady(self) -> f64 {
        self.making.min(self.uploading)
    }
}

impl Flow {
    pub fn speed(self, platform: &Platform) -> Speed {
        let kernel_s = if self.sorts { SORT_S } else { MERGE_S };
        let computing_s = kernel_s + self.to.processor_s().0;
        let transfer_s = TRANSFER_S * (1.0 / self.from.ratio + 1.0 / self.to.ratio);
        let all_s = computing_s + self.from.processor_s().1 + transfer_s;
        // One thread computes, however many processors there are.
        let seconds = (all_s / platform.processors(self.memory_bytes)).max(computing_s);
        let downloading = platform.link_bytes_per_s * self.from.ratio;
        Speed {
            making: downloading.min(PROCESSOR_LOAD * 1e9 / seconds),
            uploading: platform.link_bytes_per_s * self.to.ratio,
        }
    }
}
