//! Whether a key without a type is text, judged by all its values.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use skysort_core::facts::Census;
use skysort_core::table::{ColumnType, Evidence, Format};
use skysort_tables::{Decoder, Rows, doubt_about};

use crate::corpus::{MISLEADING, TEXT, draw};
use crate::reading::{MEMORY_BYTES, file, table};

/// Why a key with the values of these `splits` needs a type, if it does.
fn doubt<'a>(splits: impl IntoIterator<Item = &'a [String]>) -> Option<String> {
    let mut table = table(Format::Jsonl, "a:text");
    let evidence = Evidence {
        sampled: Some(ColumnType::Text),
        ..Evidence::default()
    };
    table
        .schema
        .pins
        .extend(evidence.resolve(&["a".to_owned()]));
    let (mut decoder, mut sum) = (Decoder::new(&table, MEMORY_BYTES), Vec::new());
    let mut discard = |_: &mut Vec<u8>| Ok(());
    for values in splits {
        let row = |value| format!("{}\n", serde_json::json!({ "a": value }));
        let text = String::from_iter(values.iter().map(row));
        let (file, mut rows) = (file(text.as_bytes()), Rows::new(1 << 20, &mut discard));
        (decoder.decode(&file, 0..file.bytes(), &mut text.as_bytes(), &mut rows)).unwrap();
        Census::merge(&mut sum, decoder.take_census());
    }
    doubt_about(&table, &sum, "")
}

fn values(count: usize, templates: &[&str], random: &mut StdRng) -> Vec<String> {
    (0..count).map(|_| draw(templates, random)).collect()
}

#[test]
fn ids_and_names_are_text_and_figures_that_text_would_disorder_are_not() {
    let mut random = StdRng::seed_from_u64(1);
    let mut wrong = Vec::new();
    for (corpus, is_text) in [(TEXT, true), (MISLEADING, false)] {
        for (kind, templates) in corpus {
            let values = values(500, templates, &mut random);
            let doubt = doubt([&values[..]]);
            if doubt.is_none() != is_text {
                wrong.push(format!("{kind}: {:?}: {doubt:?}", &values[..3]));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn the_verdict_depends_neither_on_the_order_of_rows_nor_on_their_splits() {
    let mut random = StdRng::seed_from_u64(1);
    let kinds = [TEXT, MISLEADING].concat();
    let mut verdicts = [0, 0];
    for _ in 0..1000 {
        // A few values of a few kinds come near to each of the rule's limits.
        let mut all = Vec::new();
        for _ in 0..random.random_range(1..4) {
            let (_, templates) = kinds[random.random_range(0..kinds.len())];
            all.extend(values(random.random_range(1..12), templates, &mut random));
        }
        let is_text = doubt([&all[..]]).is_none();
        verdicts[usize::from(is_text)] += 1;
        all.shuffle(&mut random);
        let splits = all.chunks(random.random_range(1..8));
        assert_eq!(doubt(splits).is_none(), is_text, "{all:?}");
    }
    assert!(verdicts.iter().all(|&it| it > 200), "{verdicts:?}");
}

#[test]
fn a_few_words_count_once_each_however_often_they_recur() {
    let with = |words: usize| {
        let word = |n: usize| format!("word{}", char::from(b'a' + (n % words) as u8));
        let figures = (1..=30).map(|n| format!("{n} kg"));
        doubt([&Vec::from_iter((0..1000).map(word).chain(figures))[..]])
    };
    assert!(with(3).is_some_and(|it| it.contains("`10 kg`") && it.contains("`1 kg`")));
    assert_eq!(with(26), None);
}
