//! Blocks that stay closed through the middle pass, which only orders them by their first keys. The
//! last pass expands them, and merges the records of every run.

use std::convert::Infallible;

use skysort_core::formats::compression::{Compressor, Expander};
use skysort_core::formats::frame::{Codec, FrameKind, Framer};
use skysort_core::records::{Block, Merger, Place};

use super::data::Data;
use super::{Outcome, in_blocks, sort_run, timed};

/// How many workers share the last pass, for each run. At 10 TB there are 2,000 and 14,000.
const SPANS_PER_RUN: f64 = 1.0 / 7.0;

struct Closed {
    run: usize,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
    kind: FrameKind,
    payload: Vec<u8>,
}

/// Sorts `data` in `runs` runs, of blocks of `block_bytes`.
pub fn sort(data: &Data, runs: usize, block_bytes: usize, out: &mut [u8]) -> (Outcome, String) {
    let layout = data.layout;
    let block_bytes = layout.fit(block_bytes as u64) as usize;
    let run_bytes = layout.fit((data.records.len() / runs) as u64) as usize;
    let mut held = vec![1; run_bytes];
    let mut compressor = Compressor::new(Codec::Zstd);
    let mut blocks = Vec::new();
    let first_s = timed(|| {
        for (run, input) in data.records.chunks(run_bytes).enumerate() {
            in_blocks(sort_run(layout, input, &mut held), block_bytes, |records| {
                let (kind, payload) =
                    (compressor.compress(records)).unwrap_or((FrameKind::Plain, records));
                blocks.push(Closed {
                    run,
                    first_key: layout.key(records).to_vec(),
                    last_key: layout
                        .key(&records[records.len() - layout.record_size()..])
                        .to_vec(),
                    kind,
                    payload: payload.to_vec(),
                });
            });
        }
    });
    let stored_bytes = blocks.iter().map(|it| it.payload.len() + 10).sum();

    let middle_s = timed(|| {
        blocks.sort_by(|a, b| a.first_key.cmp(&b.first_key));
        let mut at = 0;
        for block in &blocks {
            std::hint::black_box(Framer::new("cell").header(block.kind, &block.payload));
            out[at..][..block.payload.len()].copy_from_slice(&block.payload);
            at += block.payload.len();
        }
    });

    let mut of_runs = vec![Vec::new(); runs + 1];
    blocks
        .iter()
        .for_each(|block| of_runs[block.run].push(block));
    let expander = std::cell::RefCell::new(Expander::default());
    let last_s = timed(|| {
        let open = |block: &&Closed| {
            let mut records = block.payload.clone();
            records.resize(block_bytes, 0);
            let bytes = expander
                .borrow_mut()
                .expand(block.kind, &mut records, block.payload.len());
            records.truncate(bytes.unwrap());
            Ok::<_, Infallible>(Block {
                place: Place::default(),
                records,
            })
        };
        let Ok(mut merger) = Merger::new(layout, of_runs.iter().map(|run| run.iter().map(open)));
        assert_eq!(merger.fill(out, None), Ok(data.records.len()));
    });

    // A span reads its sources from the first block that is still open at its start.
    let spans = ((runs as f64 * SPANS_PER_RUN) as usize).max(2);
    let (mut most_open, mut open_blocks, mut passed_blocks) = (0, 0, 0);
    for start in (1..spans).map(|span| span * blocks.len() / spans) {
        let cut = (&blocks[start].first_key, blocks[start].run);
        let is_open = |block: &&Closed| (&block.last_key, block.run) >= cut;
        let open = blocks[..start].iter().filter(is_open).count();
        most_open = most_open.max(open);
        open_blocks += open;
        passed_blocks += start - blocks.iter().position(|it| is_open(&it)).unwrap();
    }
    let per_cut = |blocks: usize| blocks as f64 / (spans - 1) as f64 / runs as f64;
    let note = format!(
        "for each run, a cut has {:.2} blocks open (at most {:.2}), among the {:.1} before it",
        per_cut(open_blocks),
        most_open as f64 / runs as f64,
        per_cut(passed_blocks),
    );
    let outcome = Outcome {
        stored_bytes,
        held_bytes: data.records.len(),
        seconds: [first_s, middle_s, last_s],
    };
    (outcome, note)
}
