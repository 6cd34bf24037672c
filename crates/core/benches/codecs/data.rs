//! Kinds of records that no codec was designed on, beside the clicks that they were.

use std::io::Write;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use skysort_core::records::{Generator, Keys, Layout};
use skysort_core::table::Format;

/// Records, in the order of an input.
pub struct Data {
    pub layout: Layout,
    pub records: Vec<u8>,
    /// What the sample is drawn from: all of them, unless they drift.
    pub sampled_bytes: usize,
    /// Their size without the padding that makes a table's lines fixed-width.
    pub true_bytes: usize,
}

pub const KINDS: [&str; 8] = [
    "clicks",
    "orders",
    "sensors",
    "logs",
    "csv",
    "drift",
    "turns random",
    "random",
];

/// About `bytes` of records of this `kind`.
pub fn make(kind: &str, bytes: usize) -> Data {
    let (size, key_offset, key_size) = match kind {
        "orders" => (160, 12, 9),
        "sensors" => (64, 0, 12),
        "logs" => (200, 25, 16),
        "csv" => (160, 0, 10),
        _ => (100, 0, 10),
    };
    let layout = Layout::new(size, key_offset, key_size).unwrap();
    let count = (bytes / size) as u64;
    let generator = |keys| Generator {
        keys,
        seed: 1,
        records: count,
    };
    let mut dice = StdRng::seed_from_u64(1);
    let mut records = vec![b' '; count as usize * size];
    let mut true_bytes = records.len();
    for (record, number) in records.chunks_mut(size).zip(0..) {
        let is_late = number >= count / 10;
        match kind {
            "orders" => order(number, &mut dice, record),
            "sensors" => reading(number, &mut dice, record),
            "logs" => log_line(number, &mut dice, record),
            "csv" => {
                let mut line = Vec::new();
                generator(Keys::Clickstream).write_click(Format::Csv, number, &mut line);
                record[..line.len()].copy_from_slice(&line);
                true_bytes -= size - line.len() - 1;
            }
            "random" => dice.fill(record),
            "turns random" if is_late => dice.fill(record),
            _ => generator(Keys::Clickstream).fill(&layout, number, record),
        }
        // A new release of the shop writes the start of its ids in capitals, and has a new name for an event.
        if kind == "drift" && is_late {
            record[25..33].make_ascii_uppercase();
            if record[54..].starts_with(b"page_view") {
                record[54..63].copy_from_slice(b"pageShown");
            }
        }
    }
    let drifts = matches!(kind, "drift" | "turns random");
    Data {
        layout,
        sampled_bytes: records.len() / if drifts { 10 } else { 1 },
        records,
        true_bytes,
    }
}

/// A number below `limit`, of which small ones are the more common.
fn skewed(dice: &mut StdRng, limit: u32) -> u32 {
    f64::from(limit).powf(dice.random()) as u32 - 1
}

/// One of `count` made-up words.
fn word(dice: &mut StdRng, count: u32) -> String {
    const SYLLABLES: [&str; 13] = [
        "an", "ber", "co", "del", "e", "fin", "gor", "ha", "is", "ton", "ly", "mar", "ov",
    ];
    let number = skewed(dice, count) as usize * 7 + 14;
    let digits = std::iter::successors(Some(number), |it| Some(it / 13).filter(|&it| it > 0));
    digits.map(|digit| SYLLABLES[digit % 13]).collect()
}

/// A mainframe's record: fields of text, padded with blanks or zeros, and keyed by the customer.
fn order(number: u64, dice: &mut StdRng, mut record: &mut [u8]) {
    let modes = ["AIR", "RAIL", "TRUCK", "SHIP", "COURIER", "PICKUP"];
    let states = ["OPEN", "SHIPPED", "RETURNED", "ON HOLD"];
    let _ = write!(
        record,
        "{number:012}{:09}2026{:02}{:02}{:<20}{:<16}{:05}{:011}{:04}{:<10}{:<10}EUR{:<44}",
        dice.random_range(0..5_000_000),
        dice.random_range(1..13),
        dice.random_range(1..29),
        word(dice, 20_000).to_uppercase(),
        word(dice, 500).to_uppercase(),
        dice.random_range(0..100_000),
        skewed(dice, 10_000_000),
        skewed(dice, 200) + 1,
        modes.choose(dice).unwrap(),
        states.choose(dice).unwrap(),
        Vec::from_iter((0..skewed(dice, 5)).map(|_| word(dice, 200))).join(" "),
    );
}

/// A C structure of integers and floats, keyed by the device and the time.
fn reading(number: u64, dice: &mut StdRng, record: &mut [u8]) {
    let device: u32 = dice.random_range(0..100_000);
    let fields: [&[u8]; 9] = [
        &device.to_be_bytes(),
        &(1_798_761_600_000_000 + number * 50).to_be_bytes(),
        &(device % 7).to_le_bytes(),
        &dice.random_range(15.0..30.0_f32).to_le_bytes(),
        &(f64::from(dice.random_range(9_500..10_500)) / 8.0).to_le_bytes(),
        &u64::from(skewed(dice, 1_000_000)).to_le_bytes(),
        &dice.random_range(-90..-30_i32).to_le_bytes(),
        &u64::from(dice.random_bool(0.01)).to_le_bytes(),
        &[0; 16],
    ];
    record.copy_from_slice(&fields.concat());
}

/// A web server's log, keyed by the client. Little after the key lines up.
fn log_line(number: u64, dice: &mut StdRng, mut record: &mut [u8]) {
    let agents = [
        "Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0",
        "Mozilla/5.0 (iPhone; CPU iPhone OS 18_5 like Mac OS X) Mobile/15E148",
        "curl/8.14.1",
    ];
    let [a, b, c, d] = (skewed(dice, 1_000_000).wrapping_mul(0x9e37_79b9)).to_le_bytes();
    let _ = write!(
        record,
        "2026-12-21T{:02}:{:02}:{:02}.{:03}Z {:<16}\"{} /{}/{}?page={} HTTP/1.1\" {} {} \"{}\"",
        number / 3_600_000,
        number / 60_000 % 60,
        number / 1000 % 60,
        number % 1000,
        format!("{a}.{b}.{c}.{d}"),
        ["GET", "GET", "GET", "POST"].choose(dice).unwrap(),
        word(dice, 20),
        word(dice, 5000),
        skewed(dice, 100),
        [200, 200, 200, 304, 404].choose(dice).unwrap(),
        skewed(dice, 1_000_000),
        agents.choose(dice).unwrap(),
    );
}
