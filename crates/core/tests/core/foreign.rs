//! Sound records are never taken for text, and text is never taken for records.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use skysort_core::input::Foreign;
use skysort_core::records::Layout;

use crate::data::seeded;

const SIZE: usize = 100;

/// Binary keys of the worst kind: they have line feeds, and no other control character.
fn key(size: usize) -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![1 => Just(b'\n'), 8 => b' '..=b'~', 4 => 0x80..=0xffu8];
    vec(byte, size)
}

/// A record of padded text, with `field` at `offset`.
fn record(number: usize, field: &[u8], offset: usize, ending: &str) -> Vec<u8> {
    let text = format!("{:>40}{ending:>60}", format!("view /item/{number}"));
    let mut record = text.into_bytes();
    record[offset..][..field.len()].copy_from_slice(field);
    record
}

/// The length of the lines of `file`, if its line feeds come at even distances to its end.
fn even_line(file: &[u8]) -> Option<usize> {
    let line = file.iter().position(|&byte| byte == b'\n')? + 1;
    let is_in_step = |(&byte, count): (&u8, usize)| (byte == b'\n') == (count % line == 0);
    (file.len() >= 2 * line && file.iter().zip(1..).all(is_in_step)).then_some(line)
}

proptest! {
    #![proptest_config(seeded(5000))]

    #[test]
    fn records_with_repeated_binary_keys_always_pass(
        keys in (2..=16usize).prop_flat_map(|size| vec(key(size), 1..4)),
        runs in vec((any::<Index>(), 1..60usize), 1..6),
        offset in select(vec![0, 7, 80]),
        ending in select(vec!["", "\n", "\r\n"]),
        is_bare: bool,
    ) {
        let size = keys[0].len();
        let keys = runs.iter().flat_map(|(key, count)| vec![key.get(&keys); *count]);
        let (layout, file): (_, Vec<_>) = if is_bare {
            (Layout::new(size, 0, size), keys.flatten().copied().collect())
        } else {
            let records = keys.enumerate().flat_map(|(at, key)| record(at, key, offset, ending));
            (Layout::new(SIZE, offset, size), records.collect())
        };
        let layout = layout.unwrap();
        // Nothing but lines of one other length is the sign of a wrong record size.
        prop_assume!(even_line(&file).is_none_or(|line| line == layout.record_size()));
        prop_assert_eq!(Foreign::find(&layout, "clicks.dat", &file, &[]), None);
    }

    #[test]
    fn lines_with_a_repeated_binary_field_beside_the_key_pass(
        id in key(8).prop_filter("it is text", |id| str::from_utf8(id).is_err()),
        count in 6..200usize,
    ) {
        let file: Vec<_> = (0..count).flat_map(|at| record(at, &id, 1, "\n")).collect();
        let layout = Layout::new(SIZE, 30, 10).unwrap();
        prop_assert_eq!(Foreign::find(&layout, "clicks.dat", &file, &[]), None);
    }
}

proptest! {
    #![proptest_config(seeded(300))]

    #[test]
    fn text_is_refused_wherever_the_key_lies(
        lines in vec("[a-z0-9 ,é]{12,150}\n", 100..120),
        (size, offset, key_size) in select(vec![(100, 0, 10), (100, 90, 10), (100, 0, 100), (10, 0, 10)]),
        is_latin1: bool,
    ) {
        let text = lines.concat();
        let file = match is_latin1 {
            true => text.chars().map(|letter| letter as u8).collect(),
            false => text.into_bytes(),
        };
        let layout = Layout::new(size, offset, key_size).unwrap();
        prop_assert!(Foreign::find(&layout, "no-extension", &file, &[]).is_some());
    }
}

#[test]
fn lines_of_another_length_are_refused_although_records_end_with_them() {
    for (line, key_offset) in [(50, 0), (50, 45), (200, 90)] {
        for letter in [b'e', 0xe9] {
            let file = [vec![letter; line - 1], vec![b'\n']].concat().repeat(200);
            let layout = Layout::new(SIZE, key_offset, 10).unwrap();
            let foreign = Foreign::find(&layout, "no-extension", &file, &[]).unwrap();
            assert_eq!(foreign.likely_record_size, Some(line));
        }
    }
}
