//! Packed records come back as they were, whatever the model was learnt from.

use std::convert::Infallible;

use proptest::collection::vec;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{Rng as _, SeedableRng as _};
use skysort_core::formats::compression::{Expander, Unpacking};
use skysort_core::formats::frame::FrameKind;
use skysort_core::formats::packed_block::PackedBlock;
use skysort_core::input::Sample;
use skysort_core::records::{
    Block, Generator, Keys, Layout, Merger, Model, Packed, Packer, Place, Sorter,
};

use crate::data::{Data, seeded};

const BLOCK_BYTES: usize = 1024;

/// Records of `data` whose other bytes are fields of many kinds. The `style` decides which.
fn records(data: &Data, style: u64, count: usize) -> Vec<u8> {
    let mut dice = StdRng::seed_from_u64(data.seed);
    let mut records = data.records(count);
    for (number, record) in records.chunks_mut(data.record_size).enumerate() {
        let mut kinds = StdRng::seed_from_u64(style);
        let mut body = Vec::new();
        while body.len() < record.len() {
            let word = [
                "a",
                "north",
                "north-east",
                "\u{ff}\0",
                "unknown to this office",
            ];
            let word = word.choose(&mut dice).unwrap();
            body.extend(match kinds.random_range(0..6) {
                0 => format!("{word:24}").into_bytes(),
                1 => format!("{word},").into_bytes(),
                2 => format!("{:06x}", dice.random_range(0..1 << 20)).into_bytes(),
                3 => format!("{number:08}").into_bytes(),
                4 => dice.random_range(0..70_000_u64).to_le_bytes().to_vec(),
                _ => vec![kinds.random(); kinds.random_range(1..50)],
            });
        }
        body[data.key_offset..][..data.key_size].copy_from_slice(data.key(record));
        record.copy_from_slice(&body[..data.record_size]);
    }
    records
}

fn layout(data: &Data) -> Layout {
    Layout::new(data.record_size, data.key_offset, data.key_size).unwrap()
}

fn packable() -> impl Strategy<Value = Data> {
    Data::any().prop_filter("its size", |data| {
        Packed::RECORD_SIZES.contains(&data.record_size)
    })
}

fn packer(layout: &Layout, sample: &[u8]) -> Packer {
    let packed = Packed::new(layout).unwrap();
    let model = Model::learn(packed, &Vec::from_iter(layout.records(sample)));
    Packer::new(packed, &Model::try_from(String::from(model)).unwrap()).unwrap()
}

/// The payloads of the blocks that `sources` of packed records merge into.
fn merge(packed: Packed, sources: Vec<Vec<Vec<u8>>>) -> Vec<Vec<u8>> {
    let place = Place::default();
    let block = |records| Ok::<_, Infallible>(Block { place, records });
    let Ok(mut merger) = Merger::packed(
        packed,
        sources.into_iter().map(|it| it.into_iter().map(block)),
    );
    let payloads = std::iter::from_fn(|| {
        let mut block = PackedBlock::new(packed, BLOCK_BYTES);
        let Ok(()) = block.fill(&mut merger, None);
        let most_bytes = block.record_bytes() + block.records() * Packed::GROWTH_BYTES;
        assert!(block.payload().len() <= most_bytes);
        (block.records() > 0).then(|| block.payload().to_vec())
    });
    payloads.collect()
}

fn expand(expander: &mut Expander, payload: &[u8]) -> Option<Vec<u8>> {
    let mut buffer = payload.to_vec();
    buffer.resize(BLOCK_BYTES, 0);
    let bytes = (expander.expand(FrameKind::Packed, &mut buffer, payload.len())).ok()?;
    Some(buffer[..bytes].to_vec())
}

proptest! {
    #![proptest_config(seeded(60))]

    #[test]
    fn three_passes_give_the_stable_sort(data in packable(), style: u64, sampled in 0..200usize) {
        let layout = layout(&data);
        let like = records(&data, style, 300);
        let mut packer = packer(&layout, &like[..sampled * data.record_size]);
        let packed = packer.packed();
        let mut changed = like.clone();
        changed.iter_mut().step_by(61).for_each(|byte| *byte ^= 0x55);
        let input = [like, changed, records(&data, !style, 100), data.records(100)].concat();

        let mut later = Expander::of_packed(Unpacking::Later(packed));
        let mut run = |input: &[u8]| {
            let chunks = input.chunks(70 * data.record_size).map(|chunk| {
                let chunk = packer.pack(chunk);
                let mut sorted = vec![0; chunk.len()];
                assert_eq!(Sorter::packed(packed).sort(chunk).fill(&mut sorted), chunk.len());
                vec![sorted]
            });
            let payloads = merge(packed, chunks.collect());
            payloads.iter().map(|it| expand(&mut later, it).unwrap()).collect()
        };
        let cell = merge(packed, input.chunks(250 * data.record_size).map(&mut run).collect());
        let mut now = Expander::of_packed(Unpacking::Now(packer.into()));
        let result = cell.iter().flat_map(|it| expand(&mut now, it).unwrap());
        prop_assert!(result.eq(data.sorted(&input)));
    }

    /// A worker that takes over has packed other records before, and beside them.
    #[test]
    fn a_packed_record_does_not_depend_on_the_others(data in packable(), style: u64) {
        let layout = layout(&data);
        let like = records(&data, style, 100);
        let mut changed = like.clone();
        changed.iter_mut().step_by(61).for_each(|byte| *byte ^= 0x55);
        let fresh = packer(&layout, &like);
        let input = [like, changed, data.records(30)].concat();
        let alone = layout.records(&input).flat_map(|it| fresh.clone().pack(it).to_vec());
        let mut used = fresh.clone();
        used.pack(&data.records(100));
        prop_assert!(alone.eq(used.pack(&input).iter().copied()));
    }

    #[test]
    fn a_changed_payload_gives_whole_records_or_an_error(
        data in packable(),
        style: u64,
        changes in vec(any::<(usize, u8)>(), 200),
    ) {
        let layout = layout(&data);
        let input = records(&data, style, 100);
        let mut packer = packer(&layout, &input);
        let packed = packer.packed();
        let mut block = PackedBlock::new(packed, BLOCK_BYTES);
        layout.records(&input).all(|record| block.push(packer.pack(record)));
        let mut later = Expander::of_packed(Unpacking::Later(packed));
        let mut now = Expander::of_packed(Unpacking::Now(packer.into()));
        for (at, byte) in changes {
            let mut payload = block.payload().to_vec();
            let at = at % payload.len();
            payload[at] = byte;
            if let Some(records) = expand(&mut later, &payload) {
                merge(packed, vec![vec![records]]);
            }
            prop_assert!(expand(&mut now, &payload).is_none_or(|it| layout.are_whole(&it)));
        }
    }
}

/// A stretch of the clicks of a 10 TB job.
fn clicks(first: u64) -> Vec<u8> {
    let generator = Generator {
        keys: Keys::Clickstream,
        seed: 1,
        records: 100_000_000_000,
    };
    let mut block = vec![0; Sample::BLOCK_BYTES as usize];
    generator.fill(&Layout::default(), first, &mut block);
    block
}

/// The clock in the last clicks has digits that no sampled one had.
#[test]
fn clicks_far_from_the_sample_pack_nearly_as_well_as_it_does() {
    let layout = Layout::default();
    let blocks = [0, 33_333_333_334, 66_666_666_667].map(clicks);
    let packing = Sample::new(&layout, &blocks).packing.unwrap();
    assert!(packing.held_ratio > 2.6, "{}", packing.held_ratio);
    let mut packer = Packer::new(Packed::new(&layout).unwrap(), &packing.model).unwrap();
    for first in (1..100).map(|percent| percent * 1_000_000_007) {
        let records = clicks(first);
        let bytes: usize = layout
            .records(&records)
            .map(|it| packer.pack(it).len())
            .sum();
        let ratio = records.len() as f64 / bytes as f64;
        assert!(
            ratio > packing.held_ratio / 1.05,
            "{ratio} at {first}, not {}",
            packing.held_ratio
        );
    }
}

/// The columns of clicks are constants, decimal and hexadecimal digits, and others.
#[test]
fn a_click_may_have_any_byte_in_any_place() {
    let sample = clicks(0);
    let mut packer = packer(&Layout::default(), &sample);
    for at in 0..100 {
        let mut records = sample[..256 * 100].to_vec();
        for (record, byte) in records.chunks_mut(100).zip(0..=u8::MAX) {
            record[at] = byte;
        }
        let (packed, mut plain) = (packer.pack(&records).to_vec(), Vec::new());
        assert!(packed.len() < records.len(), "{} bytes", packed.len());
        packer
            .unpack(&packed, |it| plain.extend_from_slice(it))
            .unwrap();
        assert!(plain == records, "at {at}");
    }
}

#[test]
fn a_model_of_other_records_is_refused() {
    let model = Sample::new(&Layout::default(), &[clicks(0)])
        .packing
        .unwrap()
        .model;
    for (size, key_offset) in [(50, 0), (100, 30)] {
        let packed = Packed::new(&Layout::new(size, key_offset, 10).unwrap()).unwrap();
        assert!(Packer::new(packed, &model).is_err());
    }
}
