//! Rows of any size, with keys of any size, through the kernels, blocks and cuts.

use std::convert::Infallible;

use proptest::prelude::*;
use proptest::sample::select;
use rand::rngs::StdRng;
use rand::{Rng as _, SeedableRng as _};
use skysort_core::cuts::{self, Cut, Window};
use skysort_core::formats::blocks::{BlockDecoder, BlockEncoder, Decoded};
use skysort_core::formats::compression::Expander;
use skysort_core::formats::frame::{Codec, Framer};
use skysort_core::formats::index::Index;
use skysort_core::records::{
    Block, Divider, Layout, Merger, Place, Reach, Row, RowEstimate, Sorter, Summary, Ties,
};

use crate::data::seeded;

/// Ends each of a key's two columns, and stands nowhere else.
const END: u8 = 1;

fn layout() -> Layout {
    RowEstimate::default().into()
}

/// Rows whose payloads start with their numbers, so that a breach of stability shows.
fn rows() -> impl Strategy<Value = Vec<Vec<u8>>> {
    let recipe = (
        any::<u64>(),
        0..1500_u32,
        select(&[0, 5, 11, 40]),
        0..30_usize,
        1..5_usize,
    );
    recipe.prop_map(|(seed, count, prefix_bytes, most_bytes, letters)| {
        let mut random = StdRng::seed_from_u64(seed);
        let row = |number: u32| {
            let mut key = Vec::new();
            for _column in 0..2 {
                key.resize(key.len() + prefix_bytes, b'p');
                for _ in 0..random.random_range(0..=most_bytes) {
                    key.push([0, 0xff, 2, 0x80][random.random_range(0..letters)]);
                }
                key.push(END);
            }
            let mut payload = number.to_be_bytes().to_vec();
            payload.resize(if random.random_bool(0.01) { 900 } else { 4 }, 0);
            let mut row = Vec::new();
            Row {
                key: &key,
                payload: &payload,
            }
            .write(&mut row);
            row
        };
        (0..count).map(row).collect()
    })
}

fn key(row: &[u8]) -> &[u8] {
    Row::at(row).key
}

fn first_column(key: &[u8]) -> &[u8] {
    key.split_inclusive(|&byte| byte == END).next().unwrap()
}

fn sorted(rows: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut rows = rows.to_vec();
    rows.sort_by(|a, b| key(a).cmp(key(b)));
    rows
}

/// A run that has been stored and read back.
struct Run {
    index: Index,
    blocks: Vec<(Place, Vec<u8>)>,
}

impl Run {
    fn new(rows: &[Vec<u8>], block_bytes: usize, longest_bytes: usize) -> Self {
        let chunk = rows.concat();
        let mut sorter = Sorter::new(layout());
        let mut sorted = sorter.sort(&chunk);
        let mut encoder = BlockEncoder::new(layout(), block_bytes, Codec::Lz4);
        encoder.allow(longest_bytes);
        let mut frames = Vec::new();
        let write = |bytes: &[u8]| {
            frames.extend_from_slice(bytes);
            Ok::<_, Infallible>(())
        };
        let Ok(body) = encoder.encode("run", |out| Ok(sorted.fill(out)), write);
        let object = [body.finish(None, &mut [&mut frames]).index_frame, frames].concat();
        let index = Index::take(Framer::new("run"), &layout(), &mut &object[..]).unwrap();
        let read = |offset: u32| {
            let mut buffer = vec![0; block_bytes.max(longest_bytes)];
            let mut decoder = BlockDecoder::new(layout(), Framer::new("run"), offset, buffer.len());
            let mut rest = &object[offset as usize..];
            loop {
                let wanted = rest.split_off(..decoder.wanted()).unwrap();
                buffer[..wanted.len()].copy_from_slice(wanted);
                let decoded = decoder.decode(&mut buffer, &mut Expander::default());
                if let Decoded::Block { record_bytes } = decoded.unwrap() {
                    return (Place { object: 0, offset }, buffer[..record_bytes].to_vec());
                }
            }
        };
        let blocks = index.samples().map(|it| read(it.extent.start)).collect();
        Self { index, blocks }
    }
}

/// The cells from cut `first` to cut `last`, from only the blocks that a worker would read.
fn span(
    runs: &[Run],
    cuts: &[Cut],
    first: usize,
    last: usize,
    (ties, reach): (Ties, Reach),
) -> Vec<Vec<Vec<u8>>> {
    let cuts = &cuts[first..cuts.len().min(last + 1 + reach.cuts as usize)];
    let streams = runs.iter().enumerate().map(|(source, run)| {
        let extent = cuts[0].straddles[source].start..cuts[cuts.len() - 1].straddles[source].end;
        let blocks = run
            .blocks
            .iter()
            .filter(move |(place, _)| extent.contains(place));
        blocks.map(|(place, records)| {
            Ok::<_, Infallible>(Block {
                place: *place,
                records,
            })
        })
    });
    let Ok(mut merger) = Merger::new(layout(), streams);
    let points = Vec::from_iter(
        cuts.iter()
            .skip(usize::from(first == 0))
            .map(|cut| cut.point),
    );
    let mut divider = Divider::new(ties, reach, layout(), &points);
    let mut cell = |_| {
        let mut rows = Vec::new();
        let take = |row: &[u8]| {
            rows.push(row.to_vec());
            Ok(())
        };
        let Ok(()) = divider.take_cell(&mut merger, |key| [first_column(key), key], take);
        rows
    };
    if first > 0 {
        let before = cell(0);
        assert!(
            ties.are_ignored() || !before.is_empty(),
            "the key before a span is unknown"
        );
    }
    (1..=last - first).map(cell).collect()
}

proptest! {
    #![proptest_config(seeded(300))]

    #[test]
    fn the_sorter_is_a_stable_sort(rows in rows()) {
        let chunk = rows.concat();
        let mut sorter = Sorter::new(layout());
        prop_assert!(sorter.sort(&chunk).collect::<Vec<_>>() == sorted(&rows));
    }

    #[test]
    fn a_summary_is_the_same_row_by_row_as_all_at_once(rows in rows(), sorted_count in 0..50_usize) {
        let (start, rest) = rows.split_at(sorted_count.min(rows.len()));
        let bytes = [sorted(start).concat(), rest.concat()].concat();
        let (mut at_once, mut by_row) = (Summary::default(), Summary::default());
        at_once.absorb(&layout(), &bytes);
        for row in Row::all(&bytes) {
            by_row.push(row.key, skysort_core::records::Totals::of(row.payload));
        }
        prop_assert_eq!(at_once, by_row);
    }

    #[test]
    fn cells_tile_the_order_whichever_span_makes_them(
        rows in rows(),
        run_count in 1..12_usize,
        block_bytes in 20..2000_usize,
        cells in 1..40_u64,
        span_cells in 1..5_usize,
        (unique, keep_together) in any::<(bool, bool)>(),
        reach_bytes in 0..20_000_u64,
        reach_cuts in 1..6_u32,
    ) {
        let reach = Reach { bytes: reach_bytes, file_bytes: None, cuts: reach_cuts };
        let ties = (Ties { unique, keep_together }, if keep_together { reach } else { Reach::default() });
        let longest_bytes = rows.iter().map(Vec::len).max().unwrap_or(0);
        let runs: Vec<_> = (0..run_count)
            .map(|run| &rows[rows.len() * run / run_count..rows.len() * (run + 1) / run_count])
            .map(|rows| Run::new(rows, block_bytes, longest_bytes))
            .collect();
        let bytes = rows.concat().len() as u64;
        let cells = cells.min(bytes / block_bytes.max(longest_bytes) as u64).max(1) as usize;
        let window = |run: &Run| Window { indexes: vec![run.index.clone()], ..Window::default() };
        let ranks = (0..=cells as u32).map(|cut| cuts::rank(bytes, cells as u32, cut));
        let cuts = cuts::place(&runs.iter().map(window).collect::<Vec<_>>(), ranks);

        let whole = span(&runs, &cuts, 0, cells, ties);
        prop_assert!(whole.concat() == sorted(&rows));
        let spans = (0..cells).step_by(span_cells);
        let spans = spans.flat_map(|first| span(&runs, &cuts, first, cells.min(first + span_cells), ties));
        prop_assert!(spans.collect::<Vec<_>>() == whole);

        // A group is divided only if what is kept of it is beyond the reach, or it has all the rows
        // between so many cuts.
        let planned = span(&runs, &cuts, 0, cells, Default::default());
        let group = |row: &Vec<u8>| first_column(key(row)).to_vec();
        let mut kept = sorted(&rows);
        kept.dedup_by(|a, b| unique && key(a) == key(b));
        let files: Vec<_> = whole.iter().filter(|rows| !rows.is_empty()).collect();
        for pair in files.windows(2).filter(|_| keep_together) {
            let last = group(pair[0].last().unwrap());
            let own = Vec::from_iter(kept.iter().filter(|row| first_column(key(row)) == last));
            let is_large = own.iter().map(|row| row.len() as u64).sum::<u64>() > reach_bytes;
            let fills = |cells: &[Vec<Vec<u8>>]| cells.iter().flatten().all(|row| group(row) == last);
            let is_long = planned.windows(reach_cuts as usize).any(fills);
            prop_assert!(last != group(&pair[1][0]) || own.len() == 1 || is_large || is_long);
        }
    }
}
