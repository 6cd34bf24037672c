//! What each kernel costs on one core, in CPU seconds a GB: `cargo bench -p skysort-core [-- FILTER]`.
//!
//! Each works through 400 MB of 100-byte records, far more than the caches hold. The best of five rounds is shown.

use std::convert::Infallible;
use std::hint::black_box;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use skysort_core::formats::frame::{self, Framer, Kind};
use skysort_core::records::{
    Block, Generator, Keys, Layout, Merger, Place, Sorter, Summary, Totals,
};

const BYTES: usize = 400_000_000;
/// The sizes of a chunk and of a block for a worker of 2 GiB.
const CHUNK_BYTES: usize = 2_000_000;
const BLOCK_BYTES: usize = 100_000;

fn main() {
    let default = Layout::default();
    let long_keys = Layout::new(100, 0, 32).unwrap();
    for (name, layout, keys) in [
        ("uniform", default, Keys::Uniform),
        ("zipf", default, Keys::Zipf),
        ("sorted", default, Keys::Sorted),
        ("clickstream", default, Keys::Clickstream),
        ("zipf, 32-byte keys", long_keys, Keys::Zipf),
    ] {
        kernels(
            name,
            layout,
            Generator {
                keys,
                seed: 0,
                records: layout.count(BYTES as u64),
            },
        );
    }
}

fn kernels(data: &str, layout: Layout, generator: Generator) {
    let filter = std::env::args()
        .skip(1)
        .find(|argument| !argument.starts_with('-'))
        .unwrap_or_default();
    let measure = |kernel: &str, work: &mut dyn FnMut()| {
        let name = format!("{data}: {kernel}");
        let mut round = |_| {
            let start = cpu_time();
            work();
            cpu_time() - start
        };
        if name.contains(&filter) {
            let best = (0..5).map(&mut round).min().unwrap();
            println!("{name:40}{:6.3}", best.as_secs_f64() * 1e9 / BYTES as f64);
        }
    };
    let (mut input, mut output) = (vec![0; BYTES], vec![0; BYTES]);
    generator.fill(&layout, 0, &mut input);
    measure("generate", &mut || generator.fill(&layout, 0, &mut output));
    measure("copy", &mut || {
        black_box(&mut output).copy_from_slice(&input)
    });
    measure("record checksums", &mut || {
        black_box(&mut Totals::default()).absorb(&layout, &input)
    });
    measure("sort", &mut || {
        sort(layout, &input, CHUNK_BYTES, &mut output)
    });
    let mut merged = vec![0; BYTES];
    for fan_in in [16, 160, 500] {
        let run_bytes = BYTES / fan_in;
        sort(layout, &input, run_bytes, &mut output);
        measure(&format!("merge {fan_in}"), &mut || {
            merge(layout, &output, run_bytes, &mut merged)
        });
    }
    merge(layout, &output, BYTES / 500, &mut merged);
    let blocks = || merged.chunks(BLOCK_BYTES);
    measure("summary", &mut || {
        let mut summary = Summary::default();
        blocks().for_each(|block| black_box(&mut summary).absorb(&layout, block));
    });
    let framer = Framer::new("run");
    measure("block checksums", &mut || {
        blocks().for_each(|block| _ = black_box(framer.header(Kind::Plain, block)))
    });

    let mut scratch = Vec::new();
    measure("compress", &mut || {
        blocks().for_each(|block| _ = black_box(frame::compress(block, &mut scratch)))
    });
    let payloads: Vec<_> = blocks()
        .filter_map(|block| frame::compress(block, &mut scratch).map(Vec::from))
        .collect();
    if payloads.len() == blocks().len() {
        let percent = 100 * payloads.iter().map(Vec::len).sum::<usize>() / BYTES;
        let mut expand = || {
            payloads
                .iter()
                .for_each(|payload| _ = black_box(frame::expand(payload, &mut output)))
        };
        measure(&format!("expand from {percent}%"), &mut expand);
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn sort(layout: Layout, input: &[u8], chunk_bytes: usize, output: &mut [u8]) {
    let mut sorter = Sorter::new(layout);
    for (chunk, sorted) in input
        .chunks(chunk_bytes)
        .zip(output.chunks_mut(chunk_bytes))
    {
        let slots = sorted.chunks_exact_mut(layout.record_size());
        slots
            .zip(sorter.sort(chunk))
            .for_each(|(slot, record)| slot.copy_from_slice(record));
    }
}

fn merge(layout: Layout, runs: &[u8], run_bytes: usize, output: &mut [u8]) {
    let block = |records| {
        Ok::<_, Infallible>(Block {
            place: Place::default(),
            records,
        })
    };
    let Ok(mut merger) = Merger::new(
        layout,
        runs.chunks(run_bytes)
            .map(|run| run.chunks(BLOCK_BYTES).map(block)),
    );
    assert_eq!(merger.fill(output, None), Ok(runs.len()));
}
