//! What each codec costs in three passes, without the transfers, on several kinds of data:
//! `cargo bench -p skysort-core --bench codecs [-- KIND]`.
//!
//! It prints how many times smaller the records are when stored and in a sorter's memory, and the
//! CPU seconds a GB of each pass, the best of three rounds.

mod data;

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;

use data::Data;
use rustix::time::{ClockId, clock_gettime};
use skysort_core::formats::blocks::{BlockDecoder, BlockEncoder, Decoded};
use skysort_core::formats::compression::{Expander, Unpacking};
use skysort_core::formats::frame::{Codec, Framer};
use skysort_core::formats::packed_block::PackedBlock;
use skysort_core::input::Sample;
use skysort_core::records::{Block, Layout, Merger, Model, Packed, Packer, Place, Sorter};

const BYTES: usize = 256_000_000;
const CHUNK_BYTES: u64 = 2_000_000;
const BLOCK_BYTES: u64 = 100_000;
const RUNS: usize = 8;

struct Outcome {
    stored_bytes: usize,
    held_bytes: usize,
    seconds: [f64; 3],
}

fn main() {
    let filter = std::env::args().skip(1).find(|it| !it.starts_with('-'));
    for kind in data::KINDS {
        if filter.as_ref().is_some_and(|filter| filter != kind) {
            continue;
        }
        let data = data::make(kind, BYTES);
        let (mut expected, mut out) = (data.records.clone(), data.records.clone());
        sort(&data, Codec::None, &mut expected);
        let mut report = |name: &str, sort: &mut dyn FnMut(&mut [u8]) -> Outcome| {
            let rounds = [(); 3].map(|()| sort(&mut out));
            assert!(out == expected, "{kind}, {name}");
            let best = |pass: usize| {
                rounds
                    .iter()
                    .map(|it| it.seconds[pass])
                    .fold(f64::MAX, f64::min)
            };
            let [first, middle, last] =
                [0, 1, 2].map(|pass| best(pass) * 1e9 / data.true_bytes as f64);
            let ratio = |bytes: usize| data.true_bytes as f64 / bytes as f64;
            let (stored, held) = (ratio(rounds[0].stored_bytes), ratio(rounds[0].held_bytes));
            println!(
                "{kind:13}{name:18} stored {stored:5.2}  held {held:5.2}  CPU {first:5.2} {middle:5.2} {last:5.2}"
            );
        };
        for codec in [Codec::None, Codec::Lz4, Codec::Zstd, Codec::Packed] {
            report(&format!("{codec:?}"), &mut |out| sort(&data, codec, out));
        }
    }
}

/// Sorts `data` into `out`, by way of runs and one merged cell.
fn sort(data: &Data, codec: Codec, out: &mut [u8]) -> Outcome {
    let layout = data.layout;
    let packed = Packed::new(&layout).unwrap();
    let model = learn(data, packed);
    let packer = || Packer::new(packed, &model).unwrap();
    let is_packed = codec == Codec::Packed;
    let run_bytes = layout.fit((data.records.len() / RUNS + layout.record_size()) as u64) as usize;
    // Memory is slow the first time that it is used, which is no cost of a codec.
    let used = |bytes: usize| {
        let mut memory = vec![1; bytes + bytes / 8];
        memory.clear();
        memory
    };
    let mut held = vec![1; run_bytes + run_bytes / 8];
    let mut runs = Vec::from_iter((0..RUNS).map(|_| used(run_bytes)));
    let mut cell = [used(data.records.len())];
    let mut held_bytes = 0;

    let first_s = timed(|| {
        for (input, run) in data.records.chunks(run_bytes).zip(&mut runs) {
            let (mut sorter, mut packer) = match is_packed {
                true => (Sorter::packed(packed), Some(packer())),
                false => (Sorter::new(layout), None),
            };
            let mut chunks = Vec::new();
            let mut filled = 0;
            for chunk in input.chunks(layout.fit(CHUNK_BYTES) as usize) {
                let chunk = packer.as_mut().map_or(chunk, |it| it.pack(chunk));
                let start = filled;
                filled += sorter.sort(chunk).fill(&mut held[start..]);
                chunks.push(start..filled);
            }
            held_bytes += filled;
            merge(
                layout,
                codec,
                chunks.into_iter().map(|it| once(&held[it])),
                run,
            );
        }
    });
    let middle_s = timed(|| {
        let expander = expander(is_packed.then_some(Unpacking::Later(packed)));
        merge(layout, codec, read(layout, &runs, &expander), &mut cell[0]);
    });
    let last_s = timed(|| {
        let expander = expander(is_packed.then(|| Unpacking::Now(packer().into())));
        let Ok(mut merger) = Merger::new(layout, read(layout, &cell, &expander));
        assert_eq!(merger.fill(out, None), Ok(data.records.len()));
    });
    Outcome {
        stored_bytes: runs.iter().map(Vec::len).sum(),
        held_bytes,
        seconds: [first_s, middle_s, last_s],
    }
}

/// The model of three blocks, as a survey reads them.
fn learn(data: &Data, packed: Packed) -> Model {
    let block = |third: usize| {
        let start = data.layout.floor((third * data.sampled_bytes / 3) as u64) as usize;
        (data.layout).records(&data.records[start..][..Sample::BLOCK_BYTES as usize])
    };
    Model::learn(packed, &Vec::from_iter((0..3).flat_map(block)))
}

fn expander(unpacking: Option<Unpacking>) -> RefCell<Expander> {
    RefCell::new(unpacking.map(Expander::of_packed).unwrap_or_default())
}

fn block<B>(records: B) -> Result<Block<B>, Infallible> {
    let place = Place::default();
    Ok(Block { place, records })
}

fn once(records: &[u8]) -> std::iter::Once<Result<Block<&[u8]>, Infallible>> {
    std::iter::once(block(records))
}

/// Makes `object` of the merged `sources`.
fn merge<S, B>(layout: Layout, codec: Codec, sources: impl Iterator<Item = S>, object: &mut Vec<u8>)
where
    S: Iterator<Item = Result<Block<B>, Infallible>>,
    B: AsRef<[u8]>,
{
    let mut encoder = BlockEncoder::new(layout, layout.fit(BLOCK_BYTES) as usize, codec);
    let write = |bytes: &[u8]| {
        object.extend_from_slice(bytes);
        Ok(())
    };
    let Ok(body) = match Packed::new(&layout).filter(|_| codec == Codec::Packed) {
        Some(packed) => {
            let Ok(mut merger) = Merger::packed(packed, sources);
            let fill = |block: &mut PackedBlock| block.fill(&mut merger, None);
            encoder.encode_packed(packed, "", fill, write)
        }
        None => {
            let Ok(mut merger) = Merger::new(layout, sources);
            encoder.encode("", |out| merger.fill(out, None), write)
        }
    };
    let head = body.finish(None, &mut [&mut *object]);
    object.splice(..0, head.index_frame);
}

/// The blocks of each of `objects`.
fn read(
    layout: Layout,
    objects: &[Vec<u8>],
    expander: &RefCell<Expander>,
) -> impl Iterator<Item = impl Iterator<Item = Result<Block<Vec<u8>>, Infallible>>> {
    objects.iter().map(move |object| {
        let mut rest = &object[..];
        let mut decoder = BlockDecoder::new(layout, Framer::new(""), 0, BLOCK_BYTES as usize);
        std::iter::from_fn(move || {
            let mut buffer = vec![0; BLOCK_BYTES as usize];
            loop {
                let bytes = rest.split_off(..decoder.wanted()).unwrap();
                buffer[..bytes.len()].copy_from_slice(bytes);
                match decoder
                    .decode(&mut buffer, &mut expander.borrow_mut())
                    .unwrap()
                {
                    Decoded::More => {}
                    Decoded::Block { record_bytes } => break buffer.truncate(record_bytes),
                    Decoded::End => return None,
                }
            }
            Some(block(buffer))
        })
    })
}

/// The CPU seconds that `work` takes.
fn timed(work: impl FnOnce()) -> f64 {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = now();
    work();
    (now() - start).as_secs_f64()
}
