//! The scanners against other parsers, on text that is well formed or nearly so.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use skysort_core::table::Format;
use skysort_tables::align;

use crate::reading::{decode, file, payloads, table};
use crate::{oracles, seeded};

/// Up to `most` of the `pieces`, in any order.
fn soup(pieces: &'static [&'static str], most: usize) -> impl Strategy<Value = String> {
    vec(select(pieces), 0..=most).prop_map(|pieces| pieces.concat())
}

/// Half the time, `text` with a byte replaced by one of `bytes`, or removed.
fn damaged(
    text: impl Strategy<Value = String>,
    bytes: &'static [u8],
) -> impl Strategy<Value = Vec<u8>> {
    let damage = any::<Option<Index>>();
    (text, damage, vec(select(bytes), 0..=1)).prop_map(|(text, at, replacement)| {
        let mut text = text.into_bytes();
        if let Some(at) = at
            .filter(|_| !text.is_empty())
            .map(|at| at.index(text.len()))
        {
            text.splice(at..=at, replacement);
        }
        text
    })
}

/// Records of three fields, whose quoted fields are full of what looks like more of them.
fn csv() -> impl Strategy<Value = String> {
    let quoted = soup(
        &[
            "\"\"",
            ",",
            "\n",
            "\r\n",
            "1,2,3\n",
            ",,",
            "é",
            "a longer stretch",
        ],
        6,
    );
    let field = prop_oneof![
        soup(&["x", " ", "12345"], 3),
        quoted.prop_map(|inner| format!("\"{inner}\""))
    ];
    let ending = select(&["\n", "\n", "\r\n", "\n\n", "\r\r\n", "\n \n"]);
    let record = (vec(field, 3), ending).prop_map(|(fields, ending)| fields.join(",") + ending);
    (vec(record, 0..6), any::<bool>()).prop_map(|(records, is_ended)| {
        let text = records.concat();
        if is_ended {
            text
        } else {
            text.trim_end().to_owned()
        }
    })
}

/// Objects, whose strings are full of what looks like boundaries and keys.
fn json() -> impl Strategy<Value = String> {
    const IN_STRING: &[&str] = &[
        "}{",
        "} {",
        "\\\"",
        "\\\\",
        ":",
        ",",
        "a",
        "1",
        "\\n",
        "é",
        "\\ud83d\\ude00",
        "\\ud83d",
        "{\\\"a\\\":1}",
        "a longer stretch",
    ];
    const NAMES: &[&str] = &[
        "a",
        "\\u0061",
        "b",
        "c",
        "",
        "}{",
        ":",
        "a name that is too long to be remembered",
    ];
    const SCALARS: &[&str] = &[
        "null",
        "true",
        "false",
        "0",
        "-0.5",
        "1E+30",
        "12345678901234567890123",
    ];
    let space = || select(&["", "", "", " ", "\n", "\r\n\t"]);
    let object = move |value: BoxedStrategy<String>| {
        let member = (select(NAMES), space(), value, space())
            .prop_map(|(name, a, value, b)| format!("\"{name}\"{b}:{a}{value}{b}"));
        (vec(member, 0..4), space()).prop_map(|(members, space)| {
            format!("{{{space}{}}}", members.join(&format!(",{space}")))
        })
    };
    let string = soup(IN_STRING, 4).prop_map(|inner| format!("\"{inner}\""));
    let scalar = prop_oneof![select(SCALARS).prop_map(String::from), string];
    let value = scalar.prop_recursive(3, 6, 2, move |value| {
        let array = vec(value.clone(), 0..3).prop_map(|values| format!("[{}]", values.join(", ")));
        prop_oneof![array, object(value)]
    });
    let record = (object(value.boxed()), space()).prop_map(|(record, space)| record + space);
    vec(record, 0..5).prop_map(|records| records.concat())
}

proptest! {
    #![proptest_config(seeded(500))]

    #[test]
    fn csv_is_read_as_the_rfc_has_it(text in damaged(csv(), b"\",\n\rx\xff")) {
        oracles::csv(&text);
    }

    #[test]
    fn json_is_read_as_the_rfc_has_it(text in damaged(json(), b"\"\\{}[],: \n0e.-u\xff\0")) {
        oracles::json(&text);
    }

    #[test]
    fn what_is_inferred_can_be_read(
        text in soup(&["a", "b", "a,b\n", "1,2\n", "1", ",", ";", "\t", "\n", "\r", "\"", "\u{feff}", "{\"a\":1}"], 12),
    ) {
        oracles::inference(text.as_bytes());
    }
}

#[test]
fn json_may_be_nested_to_any_depth() {
    for depth in [21, 22, 43, 64, 1000] {
        let (open, close) = ("{\"b\":[[".repeat(depth), "]]}".repeat(depth));
        oracles::json(format!("{open}1{close}").as_bytes());
        oracles::json(format!("{open}1{}]}}]}}", &close[..close.len() - 4]).as_bytes());
    }
}

/// The decoder first takes 128 KiB. Each byte of a record in turn is the last of those.
#[test]
fn a_record_may_straddle_the_end_of_a_buffer() {
    let csv = "\"é\"\"\r\n\",,\"\"";
    let json = "{\"a\" : \"\\u00e9é\", \"b\":[-1.5e+3,true,{}],\"c\":12}";
    for (format, before, after, record) in [
        (Format::Csv, "a,b,c\n,,", "\n", csv),
        (Format::Jsonl, "{\"b\":\"", "\"}", json),
        (Format::Lines, "", "\n", "é"),
    ] {
        for cut in 0..record.len() + 3 {
            let filler = "x".repeat((128 << 10) - before.len() - after.len() - cut);
            let text = format!("{before}{filler}{after}{record}\r\n{record}");
            let rows = decode(&table(format, "a:text"), text.as_bytes(), &[]).unwrap();
            assert_eq!(payloads(&rows)[1..], [record.as_bytes(); 2]);
            assert_eq!(rows[1].0, rows[2].0);
        }
    }
}

/// From inside the string, the rest is one well-formed object. No `}` is sure to end one, so it is not divided.
#[test]
fn a_fault_is_found_even_if_a_false_boundary_hides_it() {
    let (table, text) = (table(Format::Jsonl, ""), br#"{"b":["11} {"]}{": {}} "#);
    let ends = [1, 9].map(|offset| align(&table, &file(text), offset).unwrap());
    assert_eq!(ends, [23, 23]);
    assert!(decode(&table, text, &[1, 9]).is_err());
}
