//! Compressing pages. All the columns of a file share one compressor, and its buffers.

use std::io;

use bytes::Bytes;
use parquet::basic::CompressionCodec;
use sirocco::deflate::Level;
use skysort_core::formats::compression::tuned;
use skysort_core::table::Compression;

/// So much of one page in so many is compressed both ways, to choose a column's [`Search`].
const TRIAL_BYTES: usize = 64 << 10;
const PAGES_PER_TRIAL: u32 = 32;

/// How hard zstd looks for repeats in the pages of one column. In numbers and random ids it finds only
/// short ones, which take time and leave the page larger than its entropy code alone would.
#[derive(Default)]
pub(super) struct Search {
    is_brief: bool,
    /// How many pages are left before the next trial.
    pages_left: u32,
}

pub(super) enum Codec {
    None,
    Gzip,
    Zstd(Option<zstd::bulk::Compressor<'static>>, Vec<u8>),
}

impl Search {
    /// For a dictionary or its indices, which are too small to be worth a trial.
    pub fn thorough() -> Self {
        Self {
            is_brief: false,
            pages_left: 1,
        }
    }
}

impl Codec {
    pub fn new(compression: Compression) -> io::Result<Self> {
        Ok(match compression {
            Compression::None => Self::None,
            Compression::Gzip => Self::Gzip,
            Compression::Zstd => Self::Zstd(None, Vec::new()),
        })
    }

    /// What the footer calls it.
    pub fn name(&self) -> CompressionCodec {
        match self {
            Self::None => CompressionCodec::UNCOMPRESSED,
            Self::Gzip => CompressionCodec::GZIP,
            Self::Zstd(..) => CompressionCodec::ZSTD,
        }
    }

    pub fn compress(&mut self, page: &[u8], search: &mut Search) -> io::Result<Bytes> {
        match self {
            Self::None => Ok(Bytes::copy_from_slice(page)),
            Self::Gzip => Ok(sirocco::compress(sirocco::Format::Gzip, Level::DEFAULT, page).into()),
            Self::Zstd(compressor, buffer) => {
                let mut compress = |bytes: &[u8], is_brief| {
                    buffer.clear();
                    buffer.reserve_exact(zstd::zstd_safe::compress_bound(bytes.len()));
                    tuned(compressor, is_brief).compress_to_buffer(bytes, buffer)
                };
                if search.pages_left == 0 && page.len() >= TRIAL_BYTES {
                    let trial = &page[page.len() - TRIAL_BYTES..];
                    search.is_brief = compress(trial, true)? <= compress(trial, false)?;
                    search.pages_left = PAGES_PER_TRIAL;
                }
                search.pages_left = search.pages_left.saturating_sub(1);
                compress(page, search.is_brief && page.len() >= TRIAL_BYTES)?;
                Ok(Bytes::copy_from_slice(buffer))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// The size of a page of such numbers after a trial, over its size without one.
    fn share(mut number: impl FnMut(&mut StdRng) -> u64) -> f64 {
        let rng = &mut StdRng::seed_from_u64(0);
        let page = Vec::from_iter((0..20_000).flat_map(|_| number(rng).to_le_bytes()));
        let mut codec = Codec::new(Compression::Zstd).unwrap();
        let mut size = |mut search| codec.compress(&page, &mut search).unwrap().len() as f64;
        size(Search::default()) / size(Search::thorough())
    }

    #[test]
    fn a_search_is_brief_only_where_that_makes_pages_smaller() {
        assert!(share(|rng| rng.random_range(0..600_000)) < 0.95);
        let ids = |rng: &mut StdRng| rng.random_range(0..3000u64).wrapping_mul(u64::MAX / 7919);
        assert_eq!(share(ids), 1.0);
    }
}
