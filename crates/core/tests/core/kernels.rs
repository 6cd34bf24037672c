//! The sort, merge and checksum kernels against their definitions.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use skysort_core::formats::frame::Codec;
use skysort_core::records::{Block, Generator, Keys, Layout, Merger, Place, Sorter, Summary};

use crate::data::{Data, seeded};
use crate::samples;

fn block(records: &[u8]) -> Result<Block<&[u8]>, &'static str> {
    Ok(Block {
        place: Place::default(),
        records,
    })
}

proptest! {
    #![proptest_config(seeded(1000))]

    #[test]
    fn the_sorter_is_a_stable_sort(data in Data::any(), counts in vec(prop_oneof![0..5usize, 0..3000usize], 1..3)) {
        let mut sorter = Sorter::new(data.layout());
        for count in counts {
            let chunk = data.records(count);
            prop_assert!(sorter.sort(&chunk).collect::<Vec<_>>().concat() == data.sorted(&chunk));
        }
    }

    #[test]
    fn the_merger_is_a_stable_sort_of_sorted_sources(
        data in Data::any(),
        count in 0..1000usize,
        weights in vec(0..10usize, 1..40),
        block_records in 1..20usize,
        page_records in 1..50usize,
    ) {
        let input = data.records(count);
        let runs: Vec<_> = data.split(&input, &weights).into_iter().map(|run| data.sorted(run)).collect();
        let sources = runs.iter().map(|run| run.chunks(block_records * data.record_size).map(block));
        let mut merger = Merger::new(data.layout(), sources).unwrap();
        let mut output = vec![0; input.len()];
        for page in output.chunks_mut(page_records * data.record_size) {
            prop_assert_eq!(merger.fill(page, None), Ok(page.len()));
        }
        prop_assert_eq!(merger.fill(&mut vec![0; data.record_size], None), Ok(0));
        prop_assert!(output == data.sorted(&input));
    }

    #[test]
    fn a_summary_follows_its_definition_however_the_records_arrive(
        data in Data::any(),
        sorted_count in 0..100usize,
        count in prop_oneof![Just(0), 0..100usize],
        weights in vec(0..10usize, 1..8),
    ) {
        let bytes = [data.sorted(&data.records(sorted_count)), data.records(count)].concat();
        let mut summary = Summary::default();
        data.split(&bytes, &weights).into_iter().for_each(|piece| summary.absorb(&data.layout(), piece));

        let records = || bytes.chunks(data.record_size);
        let keys: Vec<_> = records().map(|record| data.key(record)).collect();
        let checksum: u128 = records().map(|record| u128::from(crc32fast::hash(record))).sum();
        prop_assert_eq!(summary.totals.records, keys.len() as u64);
        prop_assert_eq!(summary.totals.checksum.to_string(), format!("{checksum:x}"));
        prop_assert_eq!(&summary.first_key, keys.first().copied().unwrap_or_default());
        prop_assert_eq!(&summary.last_key, keys.last().copied().unwrap_or_default());
        prop_assert_eq!(summary.disorder, keys.windows(2).position(|pair| pair[0] > pair[1]).map(|at| at as u64 + 1));
        prop_assert_eq!(Summary::try_from(String::from(summary.clone())), Ok(summary));
    }

    #[test]
    fn any_stretch_of_test_data_can_be_made_alone(
        data in Data::any(),
        (_, keys) in select(&Keys::ALL),
        first in 0..200usize,
    ) {
        let generator = Generator { keys, seed: data.seed, records: 200 };
        let (mut whole, mut rest) = (vec![0; 200 * data.record_size], vec![1; (200 - first) * data.record_size]);
        generator.fill(&data.layout(), 0, &mut whole);
        generator.fill(&data.layout(), first as u64, &mut rest);
        prop_assert!(whole.ends_with(&rest));
        let all_keys = || whole.chunks(data.record_size).map(|record| data.key(record));
        match keys {
            Keys::Sorted => prop_assert!(all_keys().is_sorted()),
            Keys::Reversed => prop_assert!(all_keys().rev().is_sorted()),
            Keys::Equal => prop_assert_eq!(all_keys().min(), all_keys().max()),
            _ => {}
        }
    }
}

#[test]
fn the_merger_hands_on_the_error_of_a_source() {
    let sources = [vec![block(b"a"), Err("lost")], vec![block(b"b")]].map(Vec::into_iter);
    let mut merger = Merger::new(Layout::new(1, 0, 1).unwrap(), sources).unwrap();
    assert_eq!(merger.fill(&mut [0; 2], None), Err("lost"));
}

/// Clickstream stands for real clicks in every benchmark, so it must not compress better than they
/// do.
#[test]
fn clickstream_compresses_about_as_well_as_real_clicks() {
    let layout = Layout::default();
    let generator = Generator {
        keys: Keys::Clickstream,
        seed: 0,
        records: 100_000,
    };
    let mut clicks = vec![0; 10_000_000];
    generator.fill(&layout, 0, &mut clicks);
    let sorted = Sorter::new(layout)
        .sort(&clicks)
        .collect::<Vec<_>>()
        .concat();
    // In a large job, many blocks hold the clicks of one visitor.
    let mut one_visitor = clicks.clone();
    for record in one_visitor.chunks_mut(layout.record_size()) {
        record[..layout.key_size()].fill(b'7');
    }
    for records in [clicks, sorted, one_visitor] {
        for (codec, realistic) in [(Codec::Lz4, 1.6..2.2), (Codec::Zstd, 2.8..3.6)] {
            let stored = samples::encode(&records, 100_000, codec);
            let ratio = records.len() as f64 / stored.len() as f64;
            assert!(realistic.contains(&ratio), "{codec:?}: {ratio}");
        }
    }
}
