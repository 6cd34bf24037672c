//! What is found out about an input before a job starts or resumes, by the driver or by a worker on
//! its behalf.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::taken::Sieve;
use super::{
    Files, Filter, Findings, FoundResults, InputFile, Refusal, Share, Skipped, Stretch,
    StretchTask, Testimony,
};
use crate::cost::InputReads;
use crate::form::Form;
use crate::formats::compression::Compressor;
use crate::formats::frame::Codec;
use crate::formats::packed_block::PackedBlock;
use crate::planner::Ratios;
use crate::records::{Fixed, Layout, Model, Packed, Packer, Sorter};
use crate::table::{self, Compression, Profile, Table};

/// How many keys a [`Sample`] shows.
const KEYS: usize = 3;

/// The work of surveying an input with more files than the driver should list over its own link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SurveyTask {
    /// The URL of each INPUT.
    pub inputs: Vec<String>,
    /// Which of their files count.
    pub filter: Filter,
    /// How they divide into records.
    pub layout: Layout,
    /// What the user says of them, if they are a table.
    pub table: Option<table::Request>,
    /// The files that an existing job has pinned, to compare with.
    pub pinned: Option<Files>,
    /// Whether to store the list under the job's OUTPUT. Nothing else is ever written.
    pub keep: bool,
    /// The stretch to survey, if it is not the whole input.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stretch: Option<Box<StretchTask>>,
    /// Makes its findings testimonies of the files that are [new](Testimony::new_files).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sieve: Option<Box<Sieve>>,
}

/// How a survey ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// The input can be sorted.
    Sound(Box<Survey>),
    /// It cannot.
    Refused(Refusal),
    /// It, or the stretch, has too many files for one surveyor.
    Divided {
        /// The URL that the paths of all the input's files are relative to.
        folder: String,
        /// Its parts, in order.
        stretches: Vec<Stretch>,
    },
    /// What a stretch holds.
    Testimony(Box<Testimony>),
}

/// An input that can be sorted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    /// The URL that its paths are relative to.
    pub folder: String,
    /// Its files. If they are those that a job has pinned, they are in that job's form.
    pub files: Files,
    /// The largest of them.
    #[serde(default)]
    pub largest: Option<InputFile>,
    /// How they differ from those that a job has pinned.
    pub difference: Option<String>,
    /// How much of it comes from each INPUT, in their order.
    pub shares: Vec<Share>,
    /// The earlier results among its files.
    pub results: FoundResults,
    /// The files beside them.
    pub skipped: Skipped,
    /// What a little of it looks like.
    pub sample: Sample,
}

/// What a few blocks of the input look like.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// How its records are laid out.
    pub layout: Layout,
    /// The table that it is, if one was asked for.
    pub table: Option<Table>,
    /// The keys of its first records.
    pub keys: Vec<Vec<u8>>,
    /// How many times smaller LZ4 makes the blocks, once each is sorted. It is 1 if they would be
    /// stored as they are.
    pub lz4_ratio: f64,
    /// Likewise for Zstandard.
    pub zstd_ratio: f64,
    /// How its records would be packed, if they can be and compress at all.
    pub packing: Option<Packing>,
    /// The share of the input that crosses the workers' links twice, for want of a CRC.
    pub reread_share: f64,
    /// About how many partitions the result will have, or 0 if it is not partitioned.
    #[serde(default, skip_serializing_if = "crate::group::is_zero")]
    pub partitions: u64,
    /// What it took, which may carry a retrieval fee.
    #[serde(default)]
    pub reads: InputReads,
    /// The findings of each result among its files, under the job in its parts' names.
    #[serde(skip)]
    pub findings: BTreeMap<String, Findings>,
    /// What their profiles add up to, if there are no other files.
    #[serde(skip)]
    pub profile_of_results: Option<Profile>,
    /// The [expansion](crate::records::RowEstimate::expansion_percent) of the other files alone.
    #[serde(skip)]
    pub new_expansion_percent: Option<u32>,
}

/// What a forecast needs to know of a [`Sample`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sampled {
    /// How well it compresses.
    pub ratios: Ratios,
    /// Its [`reread_share`](Sample::reread_share).
    pub reread_share: f64,
    /// Its [`partitions`](Sample::partitions).
    #[serde(default, skip_serializing_if = "crate::group::is_zero")]
    pub partitions: u64,
}

impl Default for Sampled {
    fn default() -> Self {
        Self {
            ratios: Ratios::NONE,
            reread_share: 0.0,
            partitions: 0,
        }
    }
}

/// A model that was learnt from a sample, and how well it packs that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packing {
    /// The model.
    pub model: Model,
    /// How many times smaller it makes records, as a sorter holds them.
    pub held_ratio: f64,
    /// How many times smaller it makes sorted blocks.
    pub stored_ratio: f64,
}

impl Packing {
    /// Learns from `blocks` as they were read, and tries that on the same blocks `sorted`.
    fn new(layout: &Layout, blocks: &[Vec<u8>], sorted: &[Vec<u8>]) -> Option<Self> {
        let packed = Packed::new(layout)?;
        let records: Vec<_> = blocks.iter().flat_map(|it| layout.records(it)).collect();
        // It is tried on as many records again, since it knows those that it has seen too well.
        let seen: Vec<_> = records.iter().copied().step_by(2).collect();
        let model = Model::learn(packed, &seen);
        let mut packer = Packer::new(packed, &model).expect("it was learnt from such records");
        let (mut held_bytes, mut stored_bytes) = (0, 0);
        for records in sorted {
            let mut block = PackedBlock::new(packed, 2 * records.len() + 2 * layout.record_size());
            for record in layout.records(records) {
                let record = packer.pack(record);
                held_bytes += record.len();
                assert!(block.push(record), "it has room for twice as many");
            }
            stored_bytes += block.payload().len();
        }
        let ratio = |bytes: usize| (records.len() * layout.record_size()) as f64 / bytes as f64;
        (!records.is_empty()).then(|| Self {
            model,
            held_ratio: ratio(held_bytes),
            stored_ratio: ratio(stored_bytes),
        })
    }
}

impl Sample {
    /// The size of a block: about that of an intermediate's.
    pub const BLOCK_BYTES: u64 = 64_000;

    /// The sample that consists of `blocks`, each of which starts with a record.
    pub fn new(layout: &Layout, blocks: &[Vec<u8>]) -> Self {
        let mut sorter = Sorter::new(*layout);
        let mut sort = |block: &Vec<u8>| match layout.floor(block.len() as u64) as usize {
            // It is the start of one large record.
            0 => block.clone(),
            bytes => sorter.sort(&block[..bytes]).flatten().copied().collect(),
        };
        let sorted: Vec<_> = blocks.iter().map(&mut sort).collect();
        let ratio = |codec| {
            let mut compressor = Compressor::new(codec);
            let mut plain = 0;
            let mut stored = 0;
            for block in &sorted {
                plain += block.len();
                stored += compressor
                    .compress(block)
                    .map_or(block.len(), |(_, payload)| payload.len());
            }
            plain.max(1) as f64 / stored.max(1) as f64
        };
        let zstd_ratio = ratio(Codec::Zstd);
        let records = blocks.iter().flat_map(|block| layout.records(block));
        let keys = records.take(KEYS).map(|record| layout.key(record));
        Self {
            layout: *layout,
            table: None,
            keys: keys
                .map(|key| key[..key.len().min(Fixed::MAX_KEY_SIZE)].to_vec())
                .collect(),
            lz4_ratio: ratio(Codec::Lz4),
            zstd_ratio,
            packing: (zstd_ratio > 1.0)
                .then(|| Packing::new(layout, blocks, &sorted))
                .flatten(),
            reread_share: 0.0,
            partitions: 0,
            reads: InputReads::default(),
            findings: BTreeMap::new(),
            profile_of_results: None,
            new_expansion_percent: None,
        }
    }

    /// The form of a sort of it. `compression` is that of a result of fixed-width records.
    pub fn form(&self, compression: Compression) -> Form {
        match self.layout {
            Layout::Fixed(fixed) => Form::Fixed { fixed, compression },
            Layout::Rows { rows } => Form::rows(
                rows,
                self.table.clone().expect("rows are sampled from a table"),
            ),
        }
    }

    /// What a forecast needs to know of it.
    pub fn sampled(&self) -> Sampled {
        Sampled {
            ratios: self.ratios(),
            reread_share: self.reread_share,
            partitions: self.partitions,
        }
    }

    /// How well it compresses.
    pub fn ratios(&self) -> Ratios {
        let packing = self.packing.as_ref();
        Ratios {
            lz4: self.lz4_ratio,
            zstd: self.zstd_ratio,
            packed: packing.map_or(1.0, |packing| packing.stored_ratio),
            held: packing.map_or(1.0, |packing| packing.held_ratio),
        }
    }
}

impl Default for Sample {
    /// The sample of nothing.
    fn default() -> Self {
        Self::new(&Layout::default(), &[])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::{Generator, Keys};

    fn sample(keys: Keys) -> Sample {
        let layout = Layout::default();
        let mut block = vec![0; Sample::BLOCK_BYTES as usize];
        Generator {
            keys,
            seed: 1,
            records: 1000,
        }
        .fill(&layout, 0, &mut block);
        let sample = Sample::new(&layout, &[block.clone()]);
        assert_eq!(
            sample.keys,
            [&block[..10], &block[100..110], &block[200..210]]
        );
        sample
    }

    #[test]
    fn clicks_compress_and_random_records_do_not() {
        let random = sample(Keys::Uniform);
        assert_eq!([random.lz4_ratio, random.zstd_ratio], [1.0; 2]);
        assert_eq!(random.packing, None);
        let clicks = sample(Keys::Clickstream);
        assert!(
            1.5 < clicks.lz4_ratio && clicks.lz4_ratio < clicks.zstd_ratio,
            "{clicks:?}"
        );
    }
}
