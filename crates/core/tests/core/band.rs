//! A band's cuts divide its runs as the cuts of a merge of them all do.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use skysort_core::band::{self, KeyBounds, Split};
use skysort_core::cuts::{self, Window};
use skysort_core::facts::SplitFacts;
use skysort_core::formats::index::Index;
use skysort_core::records::Layout;

#[test]
fn no_cut_divides_a_split_that_is_not_around_it() {
    let layout = Layout::new(4, 0, 4).unwrap();
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let (step, spread) = (random.random_range(0..20), random.random_range(1..100));
        let (mut facts, mut windows) = (Vec::new(), Vec::new());
        for number in 0..40 {
            let count = random.random_range(1..[3, 60][number as usize % 2]);
            let keys = (0..count)
                .map(|_| u32::to_be_bytes(number * step + random.random_range(0..spread)));
            let mut keys = Vec::from_iter(keys);
            keys.sort_unstable();
            let mut index = Index::default();
            (keys.chunks(3)).for_each(|block| index.push(&layout, block.as_flattened(), 12));
            windows.push(Window {
                indexes: vec![index],
                ..Window::default()
            });
            facts.push(SplitFacts {
                bytes: 4 * count as u64,
                keys: Some(KeyBounds::new(&keys[0], &keys[count - 1])),
                ..SplitFacts::default()
            });
        }
        let (splits, overlap) = (
            Split::all([&facts[..]].into_iter()),
            band::overlap(facts.iter()).unwrap(),
        );
        let ranks = (0..=50).map(|number| cuts::rank(splits[39].bytes.end, 50, number));
        for (rank, whole) in ranks.clone().zip(cuts::place(&windows, ranks)) {
            let around = band::around(&splits, overlap, rank..rank);
            let first = splits.iter().position(|it| *it == around[0]).unwrap();
            let mut few = windows[first..][..around.len()].to_vec();
            few[0].bytes_before = around[0].bytes.start;
            let cut = cuts::place(&few, [rank].into_iter()).remove(0);
            let (before, rest) = whole.straddles.split_at(first);
            let (within, after) = rest.split_at(around.len());
            assert_eq!(cut.straddles, within, "seed {seed}, rank {rank}");
            assert_eq!(
                cut.point.map(|it| it.source + first as u32),
                whole.point.map(|it| it.source),
                "seed {seed}, rank {rank}"
            );
            assert!(
                before.iter().all(|it| it.start.object == 1),
                "seed {seed}, rank {rank}: {before:?}"
            );
            assert!(
                after.iter().all(|it| it.end == Default::default()),
                "seed {seed}, rank {rank}: {after:?}"
            );
        }
    }
}

#[test]
fn keys_that_differ_only_beyond_what_is_reported_overlap() {
    let split = |first: u8, last: u8, prefix: usize| SplitFacts {
        bytes: 1,
        keys: Some(KeyBounds::new(
            &[vec![7; prefix], vec![first]].concat(),
            &[vec![7; prefix], vec![last]].concat(),
        )),
        ..SplitFacts::default()
    };
    let overlap = |prefix| {
        band::overlap(
            [
                split(1, 2, prefix),
                split(2, 3, prefix),
                split(4, 5, prefix),
            ]
            .iter(),
        )
    };
    assert_eq!([overlap(31), overlap(32)], [Some(0), Some(2)]);
}
