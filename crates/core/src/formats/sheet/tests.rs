use rand::prelude::*;

use super::*;
use crate::formats::compression::{Compressor, Expander};
use crate::formats::frame::{Codec, FrameKind};
use crate::records::{Row, TYPED};

fn push_row(key: &[u8], values: &[(u16, u8, Vec<u8>)], rows: &mut Vec<u8>) {
    let mut payload = vec![TYPED];
    for &(column, kind, ref onward) in values {
        let size = onward.len();
        Token {
            column,
            kind,
            size,
            onward,
        }
        .write(&mut payload);
    }
    Row {
        key,
        payload: &payload,
    }
    .write(rows);
}

/// Rows whose `columns` come and go, with values that repeat, start alike, and have any size.
fn rows(seed: u64, columns: u16, bytes: usize) -> Vec<u8> {
    let (rng, mut rows) = (&mut StdRng::seed_from_u64(seed), Vec::new());
    let value = |rng: &mut StdRng, column: u16| {
        let variety = [1, 3, 120, 135, 1 << 30][usize::from(column % 5)];
        let size = [0, 3, 4, 17, 64, 65, 254, 255, 300][usize::from(column % 9)];
        let number = rng.random_range(0..variety).to_string();
        let mut value = format!("{number:x>size$}").into_bytes();
        value.truncate(size + rng.random_range(0..20) / 19);
        (
            column * 7 % Token::COLUMNS,
            rng.random_range(0..31) / 30 * 15,
            value,
        )
    };
    while rows.len() < bytes {
        let mut values = Vec::new();
        for column in 0..columns {
            let count = *[0, 1, 1, 1, 1, 1, 1, 2].choose(rng).unwrap();
            values.extend((0..count).map(|_| value(rng, column)));
        }
        push_row(&value(rng, seed as u16).2, &values, &mut rows);
    }
    rows
}

/// How `rows` are stored, and in how many bytes. They must come back, and need all their room.
fn round_trip(compressor: &mut Compressor, rows: &[u8]) -> (FrameKind, usize) {
    let (kind, payload) = compressor.compress(rows).unwrap();
    assert_eq!(
        Compressor::new(Codec::Zstd).compress(rows),
        Some((kind, payload))
    );
    let expand = |room| {
        let mut buffer = payload.to_vec();
        buffer.resize(room, 0);
        let bytes = Expander::default().expand(kind, &mut buffer, payload.len());
        bytes.map(|bytes| buffer[..bytes].to_vec())
    };
    assert!(expand(rows.len()).unwrap() == rows);
    assert!(expand(rows.len() + 200).unwrap() == rows);
    assert!(expand(rows.len() - 1).is_err());
    (kind, payload.len())
}

#[test]
fn rows_come_back_from_one_sheet_or_several_whatever_was_compressed_before() {
    let compressor = &mut Compressor::new(Codec::Zstd);
    for seed in 0..45 {
        let rows = rows(
            seed,
            5 + seed as u16,
            [9000, 100_000, 600_000][seed as usize % 3],
        );
        assert_eq!(round_trip(compressor, &rows).0, FrameKind::Sheets, "{seed}");
    }
}

#[test]
fn rows_that_suit_no_sheet_are_compressed_as_they_are() {
    let compressor = &mut Compressor::new(Codec::Zstd);
    let wide = rows(0, MAX_COLUMNS as u16, 900_000);
    assert_eq!(round_trip(compressor, &wide).0, FrameKind::Zstd);
    let needlessly_long = [TYPED, 0, 0, 0xff, 1, 0, 0, 0, 7];
    let odd: [(&[u8], &[u8]); _] = [
        (b"key", b"text"),
        (b"key", &[TYPED, 0, 0, 1]),
        (b"key", &needlessly_long),
        (&[1; 70_000], &[TYPED]),
    ];
    for (key, payload) in odd {
        let mut rows = rows(0, 9, 300_000);
        Row { key, payload }.write(&mut rows);
        assert_eq!(round_trip(compressor, &rows).0, FrameKind::Zstd);
    }
}

#[test]
fn clicks_are_much_smaller_by_column_than_by_row() {
    let (rng, mut rows) = (&mut StdRng::seed_from_u64(0), Vec::new());
    for number in 0..1000u32 {
        let values = [
            format!("{:016x}", rng.random::<u64>()),
            ["page_view", "scroll", "click"]
                .choose(rng)
                .unwrap()
                .to_string(),
            format!("https://example.com/products/{}", rng.random::<u16>()),
        ];
        let values = (0..).zip(values).map(|(column, it)| (column, 1, it.into()));
        push_row(
            &(number / 9).to_be_bytes(),
            &Vec::from_iter(values),
            &mut rows,
        );
    }
    let (_, bytes) = round_trip(&mut Compressor::new(Codec::Zstd), &rows);
    assert!(bytes < zstd::bulk::compress(&rows, 1).unwrap().len() * 3 / 4);
}

#[test]
fn no_damage_makes_the_reader_panic() {
    let (rng, rows) = (&mut StdRng::seed_from_u64(0), rows(3, 8, 5000));
    let sheet = Writer::default()
        .take(&mut &rows[..], rows.len())
        .unwrap()
        .0
        .to_vec();
    let mut out = vec![0; rows.len()];
    let is_refused = |_: &u32| {
        let mut damaged = sheet.clone();
        for _ in 0..3 {
            let bytes = [0, JUMP, NEW_RECIPE, rng.random()];
            *damaged.choose_mut(rng).unwrap() = *bytes.choose(rng).unwrap();
        }
        Reader::new(&damaged)
            .and_then(|it| it.read(&mut out))
            .is_none()
    };
    assert!((0..20_000).filter(is_refused).count() > 1000);
}
