//! Splits cover the input exactly, in whole records, whether its list is inline or stored.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use skysort_core::input::{
    Excerpt, Files, Input, InputFile, Piece, Splits, StoredList, difference,
};
use skysort_core::records::Layout;

use crate::data::seeded;

fn file(number: usize, bytes: u64) -> InputFile {
    InputFile::new(format!("{number:07}"), bytes, format!("e{number}"))
}

/// The pieces of each split, as the workers get them in tasks of `span` splits.
fn pieces(
    splits: &Splits,
    layout: &Layout,
    lists: &BTreeMap<String, Vec<u8>>,
    span: u32,
) -> Vec<Vec<Piece>> {
    let tasks = (0..splits.count()).step_by(span as usize).map(|first| {
        let selection = splits.select("folder", first..splits.count().min(first + span));
        let read = |it: &Excerpt| {
            let bytes = &lists[&it.name][it.bytes.start as usize..it.bytes.end as usize];
            it.decode(bytes).unwrap()
        };
        selection.pieces(layout, selection.excerpts().iter().flat_map(read).collect())
    });
    tasks.flatten().collect()
}

proptest! {
    #![proptest_config(seeded(500))]

    #[test]
    fn splits_are_even_and_their_pieces_spell_the_files(
        record_size in prop_oneof![1..300u64, Just(1 << 20)],
        counts in prop_oneof![
            vec(prop_oneof![Just(0), 0..10u64, 0..10_000u64, 0..1_000_000_000u64], 0..40),
            vec(0..3u64, 0..700),
        ],
        count in 1..300u32,
        span in 1..5u32,
        is_stored: bool,
        stretch_files in proptest::option::of(1..30usize),
    ) {
        let layout = Layout::new(record_size as usize, 0, 1).unwrap();
        let file = |(number, records)| file(number, records * record_size);
        let files: Vec<_> = counts.iter().enumerate().map(file).collect();
        let (list, list_bytes) = StoredList::encode(&files);
        prop_assert_eq!(&list.decode(&list_bytes).unwrap(), &files);
        let mut objects = BTreeMap::from([(list.name.clone(), list_bytes)]);
        let store = |files| {
            let (list, bytes) = StoredList::encode_stretch(files);
            objects.entry(list.name.clone()).insert_entry(bytes);
            list
        };
        let pinned = match stretch_files {
            _ if !is_stored => Files::Inline(files.clone()),
            None => Files::Stored(list),
            Some(each) => Files::Divided { stretches: Vec::new(), lists: files.chunks(each).map(store).collect() },
        };
        let input = Input::from(&pinned);
        let splits = input.splits(&layout, count);
        prop_assert!(splits.count() <= count);
        prop_assert_eq!(splits.bytes(0..splits.count()), pinned.bytes());

        let shares = if is_stored { splits.count().max(1) } else { count };
        let most_bytes = input.weight().div_ceil(shares.into()) + record_size;
        let mut spelled: Vec<InputFile> = Vec::new();
        for (split, number) in pieces(&splits, &layout, &objects, span).into_iter().zip(0..) {
            let bytes: u64 = split.iter().map(Piece::bytes).sum();
            prop_assert!((1..=most_bytes).contains(&bytes));
            prop_assert!(is_stored || bytes == splits.bytes(number..number + 1));
            for piece in split {
                prop_assert!(!piece.range.is_empty() && piece.range.end % record_size == 0);
                let so_far = spelled.pop_if(|file| file.path == piece.path).map_or(0, |file| file.bytes);
                prop_assert_eq!(piece.range.start, so_far);
                spelled.push(InputFile::new(piece.path, piece.range.end, piece.etag));
            }
        }
        prop_assert_eq!(spelled, files.into_iter().filter(|file| file.bytes > 0).collect::<Vec<_>>());
    }
}

#[test]
fn tiny_files_are_spread_by_their_number() {
    let files: Vec<_> = (0..1000)
        .map(|number| file(number, 100))
        .chain([file(1000, 10_000_000)])
        .collect();
    let layout = Layout::default();
    let splits = Input::new(&files).splits(&layout, 10);
    let most = pieces(&splits, &layout, &BTreeMap::new(), 1)
        .iter()
        .map(Vec::len)
        .max();
    assert!(most < Some(120), "{most:?}");
}

#[test]
fn neither_the_record_nor_a_task_grows_with_the_files() {
    for count in [2000, 200_000] {
        let (files, _) = Files::pin(&Vec::from_iter(
            (0..count).map(|number| file(number, 10_000_000)),
        ));
        let record = serde_json::to_vec(&files).unwrap();
        assert!(record.len() < 7000, "{}", record.len());
        assert_eq!(serde_json::from_slice::<Files>(&record).unwrap(), files);
        let selection = Input::from(&files)
            .splits(&Layout::default(), 4)
            .select("in/", 1..3);
        assert!(serde_json::to_vec(&selection).unwrap().len() < 250);
    }
}

#[test]
fn any_damage_to_a_stored_list_is_noticed() {
    let (list, bytes) = StoredList::encode(&[file(0, 100), file(1, 200), file(2, 300)]);
    for at in 0..bytes.len() {
        assert!(list.decode(&bytes[..at]).is_err());
        let mut flipped = bytes.clone();
        flipped[at] ^= 1;
        assert!(list.decode(&flipped).is_err());
    }
}

#[test]
fn a_difference_names_its_file() {
    let pinned = [file(1, 100), file(3, 100)];
    for (now, expected) in [
        (&pinned[..], None),
        (
            &[file(3, 100), file(1, 100)],
            Some("in/0000003 comes later in its input"),
        ),
        (&pinned[..1], Some("its input also has in/0000003")),
        (&pinned[1..], Some("its input also has in/0000001")),
        (
            &[file(1, 100), file(2, 100), file(3, 100)],
            Some(
                "in/0000002 is not part of its input (to go on without it, leave it out with --exclude)",
            ),
        ),
        (
            &[file(1, 100), file(3, 200)],
            Some("in/0000003 has changed since it began"),
        ),
    ] {
        assert_eq!(difference("in/", &pinned, now).as_deref(), expected);
    }
}
