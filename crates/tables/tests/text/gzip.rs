//! The gzip that users get, inflated by zlib-rs, which shares no code with the library that wrote
//! it. No job inflates its result before the commit, so run this with many `PROPTEST_CASES` before
//! that library's version changes.

use std::io::Read;

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngCore, SeedableRng};
use sirocco::deflate::Level;
use skysort_core::table::{Compression, Format};

use crate::reading::{encode, table};
use crate::seeded;

/// Deflate's longest match, its window, its longest stored block, and what the encoder gathers.
const LIMITS: [usize; 4] = [258, 32 << 10, 64 << 10, 128 << 10];

/// The contents of `stored`, which must be one member with the right checksum and length.
fn inflate(mut stored: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut member = flate2::bufread::GzDecoder::new(&mut stored);
    member.read_to_end(&mut bytes).unwrap();
    assert!(stored.is_empty(), "bytes follow the member");
    bytes
}

/// Compresses `bytes` as a file of text, in rows of `row_bytes`, and as a page of Parquet.
fn assert_round_trips(bytes: &[u8], row_bytes: usize) {
    let rows: Vec<_> = bytes.chunks(row_bytes).collect();
    let mut lines = table(Format::Lines, "");
    let text = encode(&lines, &rows);
    lines.compression = Compression::Gzip;
    assert!(inflate(&encode(&lines, &rows)) == text, "the text differs");

    let page = sirocco::compress(sirocco::Format::Gzip, Level::DEFAULT, bytes);
    assert!(inflate(&page) == bytes, "the page differs");
}

fn noise(random: &mut StdRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

/// Stretches of noise, of few symbols, of one byte, and of what came before.
fn mixture(random: &mut StdRng) -> Vec<u8> {
    let mut bytes = noise(random, 1);
    for _ in 0..random.random_range(1..30) {
        let longest = 1 << random.random_range(1..17);
        let length = random.random_range(1..longest);
        match random.random_range(0..4) {
            0 => bytes.extend(noise(random, length)),
            1 => {
                let last = random.random_range(1..40);
                bytes.extend((0..length).map(|_| random.random_range(0..=last)));
            }
            2 => bytes.extend(vec![random.random::<u8>(); length]),
            _ => {
                let distance = random.random_range(1..=bytes.len().min(40_000));
                (0..length).for_each(|_| bytes.push(bytes[bytes.len() - distance]));
            }
        }
    }
    bytes
}

proptest! {
    #![proptest_config(seeded(200))]

    #[test]
    fn random_mixtures_inflate_to_what_was_written(seed: u64, row_bits in 3..20) {
        assert_round_trips(&mixture(&mut StdRng::seed_from_u64(seed)), 1_usize << row_bits);
    }
}

#[test]
fn runs_noise_and_repeats_around_each_limit_inflate() {
    let mut random = StdRng::seed_from_u64(1);
    let near_limits = LIMITS.into_iter().flat_map(|limit| limit - 3..=limit + 3);
    for length in (0..40).chain(near_limits) {
        let noise = noise(&mut random, length);
        for bytes in [vec![0; length], vec![0xff; length], noise.repeat(3), noise] {
            assert_round_trips(&bytes, usize::MAX);
        }
    }
    assert_round_trips(&vec![b'x'; 20 << 20], 1 << 20);
}

/// Counts that grow like Fibonacci numbers give the deepest Huffman tree, which must be cut to 15
/// bits.
#[test]
fn the_most_uneven_symbols_inflate() {
    let mut random = StdRng::seed_from_u64(2);
    let mut bytes = Vec::new();
    let (mut count, mut next) = (1, 2);
    for symbol in 0..25 {
        bytes.extend(vec![symbol; count]);
        (count, next) = (next, count + next);
        bytes.shuffle(&mut random);
        assert_round_trips(&bytes, usize::MAX);
    }
}
