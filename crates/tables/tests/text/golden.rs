//! Bytes that must not change. A resumed job mixes keys and files from before and after an upgrade,
//! and two attempts at one file must agree, so these also pin the codecs' versions.

use skysort_core::table::{Compression, Format, key};

use crate::reading::{encode, table};

#[test]
fn keys_keep_their_bytes() {
    for (by, value, expected) in [
        ("a:text", None, &[0xff][..]),
        ("a:text", Some("a\0"), &[0x61, 0x02, 0x02, 0x01]),
        ("a:text:desc", Some("a"), &[0x9e, 0xfe]),
        ("a:number", Some("0"), &[0x80]),
        ("a:number", Some("12345"), &[0xc1, 3, 47, 90]),
        ("a:number", Some("-0.5"), &[!0xbe, !100]),
        ("a:number", Some("1e200"), &[0xfb, 0, 0, 0, 101, 2]),
        ("a:number:desc", Some("NaN"), &[0x02]),
        // 1 79 78 11 20 seconds, and 0 00 00 00 00 nanoseconds.
        (
            "a:timestamp",
            Some("2026-12-21"),
            &[0xc8, 3, 159, 157, 23, 40],
        ),
    ] {
        assert_eq!(
            key::encode(&table(Format::Csv, by).keys, &[value]).unwrap(),
            expected
        );
    }
}

#[test]
fn files_keep_their_bytes() {
    let row = |row: u64| {
        format!(
            "{},{},page_{}",
            row / 3,
            row.wrapping_mul(0x9e37_79b9_7f4a_7c15),
            row % 11
        )
    };
    let rows: Vec<String> = (0..20_000).map(row).collect();
    let rows: Vec<&[u8]> = rows.iter().map(String::as_bytes).collect();
    let found = [Compression::None, Compression::Gzip, Compression::Zstd].map(|compression| {
        let stored = encode(
            &table(Format::Csv, "").with(|it| it.compression = compression),
            &rows,
        );
        (stored.len(), crc32fast::hash(&stored))
    });
    assert_eq!(
        found,
        [
            (646_429, 3_136_707_362),
            (273_347, 4_272_704_377),
            (241_933, 3_382_868_653)
        ]
    );
}
