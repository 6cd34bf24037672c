//! Stretches cover the input exactly, in whole records.

use proptest::collection::vec;
use proptest::prelude::*;
use skysort_core::input::{Input, InputFile};
use skysort_core::records::Layout;

use crate::data::seeded;

fn file(number: usize, bytes: u64) -> InputFile {
    InputFile::new(format!("{number:05}"), bytes, format!("e{number}"))
}

proptest! {
    #![proptest_config(seeded(1000))]

    #[test]
    fn stretches_are_even_and_their_pieces_spell_the_files(
        record_size in prop_oneof![1..300u64, Just(1 << 20)],
        counts in vec(prop_oneof![Just(0), 0..10u64, 0..10_000u64, 0..1_000_000_000u64], 0..40),
        count in 1..300u32,
    ) {
        let layout = Layout::new(record_size as usize, 0, 1).unwrap();
        let file = |(number, records)| file(number, records * record_size);
        let files: Vec<_> = counts.iter().enumerate().map(file).collect();
        let input = Input::new(&files);
        let stretches = input.stretches(&layout, count);
        prop_assert!(stretches.len() <= count as usize);

        let most_bytes = input.weight().div_ceil(count.into()) + record_size;
        let mut spelled: Vec<InputFile> = Vec::new();
        for stretch in &stretches {
            prop_assert!((1..=most_bytes).contains(&(stretch.end - stretch.start)));
            for piece in input.pieces(stretch) {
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
    let input = Input::new(&files);
    let most = input
        .stretches(&Layout::default(), 10)
        .iter()
        .map(|stretch| input.pieces(stretch).len())
        .max();
    assert!(most < Some(120), "{most:?}");
}
