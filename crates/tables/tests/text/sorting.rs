//! Rows that other libraries wrote, sorted by their keys, against a plain stable sort.

use std::cmp::Ordering;
use std::io::{Read, Write};

use chrono::{DateTime, FixedOffset};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use skysort_core::table::{Compression, Format, Quote, Request};

use crate::reading::{decode, encode, infer_from, payloads, request};
use crate::seeded;

#[derive(Clone, Debug)]
struct Click {
    quarters: Option<i32>,
    name: Option<String>,
    /// Hours since 1970, and the zone that they are written in.
    time: Option<(i64, i32)>,
}

impl Click {
    fn any() -> impl Strategy<Value = Self> {
        let name = "[a-b\",;|\n\\\\é😀]{0,3}z";
        (
            option::of(-9..9),
            option::of(name),
            option::of((-3..3i64, -5..5)),
        )
            .prop_map(|(quarters, name, time)| Self {
                quarters,
                name,
                time,
            })
    }

    fn number(&self) -> Option<f64> {
        self.quarters.map(|quarters| f64::from(quarters) * 2.25)
    }

    fn timestamp(&self) -> Option<String> {
        let (hours, zone) = self.time?;
        let instant = DateTime::from_timestamp(hours * 3600, 0)?;
        Some(
            instant
                .with_timezone(&FixedOffset::east_opt(zone * 3600)?)
                .to_rfc3339(),
        )
    }

    fn compare(&self, other: &Self, column: &str, descending: bool) -> Ordering {
        fn nulls_last<T: Ord>(a: Option<T>, b: Option<T>, descending: bool) -> Ordering {
            let order = if descending { b.cmp(&a) } else { a.cmp(&b) };
            a.is_none().cmp(&b.is_none()).then(order)
        }
        match column {
            "amount" => nulls_last(self.quarters, other.quarters, descending),
            "name" => nulls_last(self.name.as_ref(), other.name.as_ref(), descending),
            _ => nulls_last(self.time.map(|t| t.0), other.time.map(|t| t.0), descending),
        }
    }
}

/// A file of numbered `clicks`: CSV with this separator, or else JSON Lines.
fn write(clicks: &[(usize, Click)], separator: Option<u8>) -> Vec<u8> {
    let Some(separator) = separator else {
        let line = |(row, click): &(usize, Click)| {
            let mut record = serde_json::json!({
                "row": row, "amount": click.number(), "name": click.name, "time": click.timestamp(),
                "more": {"amount": 1, "name": "\"time\":"},
            });
            record
                .as_object_mut()
                .unwrap()
                .retain(|_, value| row % 2 == 0 || !value.is_null());
            format!("{record}\n").into_bytes()
        };
        return clicks.iter().flat_map(line).collect();
    };
    let mut writer = csv::WriterBuilder::new()
        .delimiter(separator)
        .from_writer(Vec::new());
    writer
        .write_record(["row", "amount", "name", "time"])
        .unwrap();
    for (row, click) in clicks {
        writer
            .serialize((row, click.number(), &click.name, click.timestamp()))
            .unwrap();
    }
    writer.into_inner().unwrap()
}

/// `text` as two members or frames, divided at any byte, with empty ones around them.
pub fn compress(text: &[u8], compression: Compression, cut: usize) -> Vec<u8> {
    let member = |part: &[u8]| match compression {
        Compression::None => part.to_vec(),
        Compression::Zstd => zstd::encode_all(part, 1).unwrap(),
        Compression::Gzip => {
            let mut encoder =
                flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(part).unwrap();
            encoder.finish().unwrap()
        }
    };
    [&[], &text[..cut], &[], &text[cut..], &[]]
        .map(member)
        .concat()
}

fn decompress(stored: &[u8], compression: Compression) -> Vec<u8> {
    let mut text = Vec::new();
    match compression {
        Compression::None => text.extend(stored),
        Compression::Zstd => text = zstd::decode_all(stored).unwrap(),
        // This decoder stops after one member, as some readers do.
        Compression::Gzip => drop(
            flate2::read::GzDecoder::new(stored)
                .read_to_end(&mut text)
                .unwrap(),
        ),
    }
    text
}

proptest! {
    #![proptest_config(seeded(400))]

    #[test]
    fn a_result_is_what_a_stable_sort_gives(
        clicks in vec(Click::any(), 1..40),
        columns in Just(["amount", "name", "time"]).prop_shuffle(),
        directions in vec(any::<bool>(), 1..=3),
        separator in select(&[None, None, Some(b','), Some(b';'), Some(b'|'), Some(b'\t')]),
        compression in select(&[Compression::None, Compression::None, Compression::Gzip, Compression::Zstd]),
        cuts in vec(any::<Index>(), 1..5),
    ) {
        let mut clicks: Vec<(usize, Click)> = clicks.into_iter().enumerate().collect();
        let text = write(&clicks, separator);
        let stored = compress(&text, compression, cuts[0].index(text.len()));
        let mut offsets: Vec<usize> = cuts.iter().map(|cut| 1 + cut.index(stored.len() - 1)).collect();
        offsets.sort();
        let keys = || columns.iter().zip(&directions);
        let by: Vec<String> = keys().map(|(c, &d)| format!("{c}:{}", if d { "desc" } else { "asc" })).collect();
        let name = if separator == Some(b'\t') { "f.csv" } else { "f" };
        let infer = |quote| infer_from(&Request { quote, ..request(&by.join(",")) }, &[(name, &stored)]);
        // Only a file that Spark could have written, with other values, needs an option.
        let is_unpaired = |name: &str| name.replace(r"\\", "").contains(['\\', '"']);
        let is_quoted = |name: &&str| separator.is_some_and(|it| name.contains([char::from(it), '"', '\n']));
        let mut quoted = clicks.iter().filter_map(|(_, click)| click.name.as_deref()).filter(is_quoted);
        let is_like_sparks = keys().any(|(&column, _)| column == "name")
            && !quoted.clone().any(is_unpaired)
            && quoted.any(|name| name.contains('\\'));
        prop_assert_eq!(infer(None).is_err(), is_like_sparks);
        let table = infer(is_like_sparks.then_some(Quote::Standard)).unwrap().table;

        let mut rows = decode(&table, &stored, &offsets).unwrap();
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        let result = encode(&table, &payloads(&rows));

        clicks.sort_by(|(_, a), (_, b)| {
            keys().fold(Ordering::Equal, |order, (column, &descending)| order.then(a.compare(b, column, descending)))
        });
        prop_assert_eq!(decompress(&result, compression), write(&clicks, separator));
        prop_assert_eq!(decode(&table.of_result(), &result, &[]), Ok(rows));
    }

    #[test]
    fn lines_are_all_kept_and_read_back_as_they_are(
        mut lines in vec(select(&["", " ", "a", "a\tb", "\"", "\0", "\u{feff}x", "PK\x03\x04", "\0~\0"]), 0..6),
    ) {
        let table = crate::reading::table(Format::Lines, "line:text");
        let written = encode(&table, &lines.iter().map(|line| line.as_bytes()).collect::<Vec<_>>());
        let mut rows = crate::oracles::decode_everywhere(&table.of_result(), &written).unwrap();
        rows.sort();
        lines.sort();
        prop_assert!(payloads(&rows).into_iter().eq(lines.iter().map(|line| line.as_bytes())));
    }
}
