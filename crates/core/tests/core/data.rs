//! Records for property tests, and the plain stable sort that they are judged by. The tests of the
//! command line use this file too.

use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;
use rand::rngs::StdRng;
use rand::{Rng as _, SeedableRng as _};

/// The same `cases` cases on every run, or as many as `PROPTEST_CASES` says.
pub fn seeded(cases: u32) -> ProptestConfig {
    let cases = std::env::var("PROPTEST_CASES").map_or(cases, |cases| cases.parse().unwrap());
    ProptestConfig {
        cases,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    }
}

#[derive(Clone, Copy, Debug)]
pub enum KeyShape {
    Random,
    /// Only the bytes 0x00, 0x7f, 0x80 and 0xff, which tell signed from unsigned and padding from
    /// data.
    Extremes,
    /// Every byte of every key is this one.
    All(u8),
    /// Keys differ only in their last byte.
    LongPrefix,
    /// One key in 30% of the records.
    Hot,
    Ascending,
    Descending,
}

/// A recipe for records. Their bytes outside the key are random, so that a breach of stability
/// shows.
#[derive(Clone, Copy, Debug)]
pub struct Data {
    pub record_size: usize,
    pub key_offset: usize,
    pub key_size: usize,
    pub keys: KeyShape,
    pub seed: u64,
}

impl Data {
    pub fn any() -> impl Strategy<Value = Self> {
        use KeyShape::*;
        let keys = select(&[
            Random,
            Extremes,
            All(0),
            All(0xff),
            LongPrefix,
            Hot,
            Ascending,
            Descending,
        ]);
        let key_size = prop_oneof![4 => 1..=17usize, 1 => select(&[1, 10, 12, 13, 40, 256])];
        let margin = || prop_oneof![Just(0), 0..=20usize, 0..=200usize];
        let fields = (margin(), key_size, margin(), keys, any::<u64>());
        fields.prop_map(|(key_offset, key_size, after, keys, seed)| Self {
            record_size: key_offset + key_size + after,
            key_offset,
            key_size,
            keys,
            seed,
        })
    }

    pub fn key<'a>(&self, record: &'a [u8]) -> &'a [u8] {
        &record[self.key_offset..][..self.key_size]
    }

    pub fn records(&self, count: usize) -> Vec<u8> {
        let mut random = StdRng::seed_from_u64(self.seed);
        let mut bytes = vec![0; count * self.record_size];
        random.fill(&mut bytes[..]);
        for record in bytes.chunks_mut(self.record_size) {
            let key = &mut record[self.key_offset..][..self.key_size];
            match self.keys {
                KeyShape::Extremes => key
                    .iter_mut()
                    .for_each(|b| *b = [0, 0x7f, 0x80, 0xff][usize::from(*b % 4)]),
                KeyShape::All(byte) => key.fill(byte),
                KeyShape::LongPrefix => key[..self.key_size - 1].fill(0xff),
                KeyShape::Hot if random.random_bool(0.3) => key.fill(0x55),
                _ => {}
            }
        }
        match self.keys {
            KeyShape::Ascending => self.sorted(&bytes),
            KeyShape::Descending => self
                .sorted(&bytes)
                .rchunks(self.record_size)
                .collect::<Vec<_>>()
                .concat(),
            _ => bytes,
        }
    }

    pub fn sorted(&self, bytes: &[u8]) -> Vec<u8> {
        let mut records: Vec<_> = bytes.chunks(self.record_size).collect();
        records.sort_by_key(|record| self.key(record));
        records.concat()
    }

    /// Divides `bytes` between records into pieces with sizes in proportion to `weights`. Some may
    /// be empty.
    pub fn split<'a>(&self, mut bytes: &'a [u8], weights: &[usize]) -> Vec<&'a [u8]> {
        let mut left: usize = weights.iter().sum();
        let piece = |weight: &usize| {
            let records = bytes.len() / self.record_size;
            let share = (records * weight).checked_div(left).unwrap_or(records);
            left -= weight;
            bytes.split_off(..share * self.record_size).unwrap()
        };
        weights.iter().map(piece).collect()
    }
}
