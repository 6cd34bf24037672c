//! Learning a model from a sample.
//!
//! Every byte is first rated as a column. Phrases are then learnt for all of them, and the stretches
//! in which phrases do better become text. Phrases are learnt again for those alone.

use std::cmp::Reverse;
use std::ops::Range;

use super::Packed;
use super::model::{Column, Model};
use super::packer::stretches;
use super::phrases::{ESCAPE, LONGEST_BYTES, Phrases};

/// A patch, or an escaped byte.
const MISFIT_BITS: f64 = 16.0;
/// What a stretch of text must save, to be worth the time that it takes to gather.
const STRETCH_BITS: f64 = 6.0;
/// A byte drifts if, in one third of the sample, this share of its values are in neither other.
const DRIFTING_SHARE: f64 = 0.1;
/// Each round joins phrases in pairs, so five reach the longest. The others settle.
const ROUNDS: usize = 8;
const HEX_DIGITS: [&[u8; 16]; 2] = [b"0123456789abcdef", b"0123456789ABCDEF"];

/// A byte of the records, as a column.
struct Rating {
    column: Column,
    /// What it would take of a packed record, with its patches.
    bits: f64,
    /// Whether the input has values that the sample lacks, as a clock's digits do. Phrases would
    /// learn those of the sample by heart.
    drifts: bool,
}

impl Model {
    /// The model for a sample of `records`, which are in the order of the input.
    pub fn learn(packed: Packed, records: &[&[u8]]) -> Self {
        let ratings: Vec<_> = packed.body().map(|it| rate(it, records)).collect();
        let columns = |is_text: &[bool]| -> Vec<_> {
            let others = ratings
                .iter()
                .zip(is_text)
                .filter(|(_, is_text)| !**is_text);
            others.map(|(rating, _)| rating.column.clone()).collect()
        };
        let may_be_text = |rating: &Rating| !rating.drifts;
        let mut model = Self {
            columns: columns(&Vec::from_iter(ratings.iter().map(may_be_text))),
            phrases: Vec::new(),
        };
        for _ in 0..2 {
            let text_bits = model.learn_phrases(packed, records);
            model.columns = columns(&choose_text(&ratings, &text_bits));
        }
        model.learn_phrases(packed, records);
        model
    }

    /// Learns the phrases for what is not a column, and returns the bits that each byte of a record
    /// then takes as text.
    fn learn_phrases(&mut self, packed: Packed, records: &[&[u8]]) -> Vec<f64> {
        let stretches = stretches(packed, &self.columns);
        let text = |record: &&[u8]| {
            let mut text = Vec::from_iter(stretches.iter().cloned().flatten().map(|at| record[at]));
            text.extend([text.last().copied().unwrap_or_default(); LONGEST_BYTES]);
            text
        };
        let texts: Vec<_> = records.iter().map(text).collect();
        let (mut phrases, mut chosen) = Phrases::new([]);
        for round in 1..=ROUNDS {
            (phrases, chosen) = Phrases::new(candidates(&phrases, &texts, round < ROUNDS));
        }
        self.phrases = chosen.into_iter().map(<[u8]>::to_vec).collect();

        let offsets: Vec<_> = stretches.into_iter().flatten().collect();
        let mut bits = vec![f64::INFINITY; packed.record_size()];
        offsets.iter().for_each(|&offset| bits[offset] = 0.0);
        for text in &texts {
            phrases.parse(text, |code, place| {
                let offsets = &offsets[place.start..place.end.min(offsets.len())];
                let code_bits = if code == ESCAPE { MISFIT_BITS } else { 8.0 };
                let share = code_bits / (offsets.len() * texts.len()) as f64;
                offsets.iter().for_each(|&offset| bits[offset] += share);
            });
        }
        bits
    }
}

/// The `phrases` that `texts` use and their first bytes, and with `pairs`, each two that follow
/// each other. Those that would cover the most bytes come first.
fn candidates<'a>(phrases: &Phrases, texts: &'a [Vec<u8>], pairs: bool) -> Vec<&'a [u8]> {
    #[expect(clippy::disallowed_types, reason = "it is sorted before it is used")]
    let mut counts = std::collections::HashMap::<&[u8], usize>::new();
    for text in texts {
        let mut count = |place: Range<usize>| *counts.entry(&text[place]).or_default() += 1;
        let mut before: Option<usize> = None;
        phrases.parse(text, |_, place| {
            if place.len() > 1 {
                count(place.start..place.start + 1);
            }
            if let Some(start) = before.filter(|start| pairs && place.start - start < LONGEST_BYTES)
            {
                count(start..place.end.min(start + LONGEST_BYTES));
            }
            before = Some(place.start);
            count(place);
        });
    }
    // What is rare in the sample is chance. A single byte also saves its escape.
    let is_common =
        |(bytes, count): &(&[u8], usize)| bytes.len() == 1 || *count > texts.len() / 400;
    let mut counts: Vec<_> = counts.into_iter().filter(is_common).collect();
    let gain = |bytes: &[u8], count| count * if bytes.len() == 1 { 8 } else { bytes.len() };
    counts.sort_unstable_by_key(|&(bytes, count)| (Reverse(gain(bytes, count)), bytes));
    counts.into_iter().map(|(bytes, _)| bytes).collect()
}

/// The best column for the byte at `offset`.
fn rate(offset: u8, records: &[&[u8]]) -> Rating {
    let mut thirds = [[0_usize; 256]; 3];
    for (number, record) in records.iter().enumerate() {
        thirds[number * 3 / records.len()][usize::from(record[usize::from(offset)])] += 1;
    }
    let count = |value: u8| -> usize { thirds.iter().map(|it| it[usize::from(value)]).sum() };
    let share = |count: usize| count as f64 / records.len().max(1) as f64;
    let mut values: Vec<u8> = (0..=u8::MAX).filter(|&value| count(value) > 0).collect();
    values.sort_by_key(|&value| Reverse(count(value)));

    let drifts = thirds.iter().any(|third| {
        let own = values
            .iter()
            .filter(|&&it| third[usize::from(it)] == count(it));
        3.0 * share(own.map(|&value| count(value)).sum()) > DRIFTING_SHARE
    });
    let choices: Vec<&[u8]> = match drifts {
        true => HEX_DIGITS.map(|digits| &digits[..]).to_vec(),
        false => Vec::from_iter((0..u8::BITS).map(|bits| &values[..values.len().min(1 << bits)])),
    };
    let rating = |symbols: &[u8]| {
        let misfits = values
            .iter()
            .filter(|it| !symbols.is_empty() && !symbols.contains(it));
        let misfit_share = share(misfits.map(|&value| count(value)).sum());
        let column = Column {
            offset,
            symbols: symbols.to_vec(),
        };
        Rating {
            bits: f64::from(column.bits()) + misfit_share * MISFIT_BITS,
            column,
            drifts,
        }
    };
    let ratings = [&[][..]].into_iter().chain(choices).map(rating);
    ratings
        .min_by(|a, b| a.bits.total_cmp(&b.bits))
        .expect("there is one")
}

/// Which bytes to code as text, so that a record takes the fewest bits.
fn choose_text(ratings: &[Rating], text_bits: &[f64]) -> Vec<bool> {
    // The best choices so far that end in a column, and in text.
    let mut best = [(0.0, Vec::new()), (STRETCH_BITS, Vec::new())];
    for rating in ratings {
        let extend = |is_text: bool, bits: f64| {
            let after_column = best[0].0 + if is_text { STRETCH_BITS } else { 0.0 };
            let before = &best[usize::from(best[1].0 < after_column)].1;
            let choices = [&before[..], &[is_text]].concat();
            (after_column.min(best[1].0) + bits, choices)
        };
        let text_bits = text_bits[usize::from(rating.column.offset)];
        best = [extend(false, rating.bits), extend(true, text_bits)];
    }
    let [column, text] = best;
    if text.0 < column.0 { text.1 } else { column.1 }
}
