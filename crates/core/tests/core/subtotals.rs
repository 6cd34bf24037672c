//! However the files of a result are divided into ranges, their subtotals prove what all of them do.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use skysort_core::formats::manifest::{
    Expected, Hashed, Manifest, ManifestIndex, Section, Subtotal,
};
use skysort_core::records::{Edges, Summary, Totals};

use crate::samples;

type Files = Vec<(String, Summary)>;

/// A job under `--unique`, and its files. Each has one record, unless it `is_blank`.
fn job(parts: u32, mut is_blank: impl FnMut() -> bool) -> (Expected, Files) {
    let mut expected = Expected::new(&samples::job(), parts, None);
    expected.ties.unique = true;
    let file = |cell: u32| {
        let mut records = cell.to_be_bytes().to_vec();
        records.resize(if is_blank() { 0 } else { 100 }, 0);
        let summary = samples::summary(&records).of_plain_file(records.len() as u64, cell);
        (expected.name(cell), summary)
    };
    let files = Files::from_iter((0..parts).map(file));
    let read: Totals = files.iter().map(|it| it.1.totals).sum();
    (expected.read, expected.bytes) = (Some(read), read.records * 100);
    (expected, files)
}

/// The manifest's bytes and its index, from ranges of so many `cells`.
fn in_ranges(expected: &Expected, files: &Files, cells: usize) -> Option<(Vec<u8>, ManifestIndex)> {
    let ranges = files
        .chunks(cells)
        .map(|it| expected.subtotal(it.to_vec()).ok());
    let (subtotals, mut texts): (Vec<_>, Vec<_>) = ranges.collect::<Option<_>>()?;
    let (overview, index) = expected.prove_subtotals(&Vec::from_iter(&subtotals)).ok()?;
    texts.retain(|it| !it.is_empty());
    let list = texts.join(Section::SEPARATOR);
    Some((
        [overview.encode_head(), list, index.encode_tail()].concat(),
        index,
    ))
}

#[test]
fn ranges_give_the_same_manifest_or_are_refused_too() {
    let mut dice = StdRng::seed_from_u64(1);
    let mut refused = 0;
    for _ in 0..500 {
        let (parts, blanks) = (dice.random_range(1..12), dice.random_range(0.0..1.0));
        let (expected, mut files) = job(parts, || dice.random_bool(blanks));
        let [a, b] = [(); 2].map(|()| dice.random_range(0..files.len()));
        match dice.random_range(0..5) {
            0 => drop(files.remove(a)),
            1 => files[a].1 = files[b].1.clone(),
            2 => (files[a].1, files[b].1) = (files[b].1.clone(), files[a].1.clone()),
            _ => {}
        }
        let whole = expected.prove(files.clone()).ok().map(|it| it.encode());
        let (joined, index) = in_ranges(&expected, &files, dice.random_range(1..5)).unzip();
        assert_eq!(joined, whole);
        assert_eq!(index.map(|it| it.whole()), whole.as_deref().map(Hashed::of));
        refused += u32::from(whole.is_none());
    }
    assert!((50..450).contains(&refused), "{refused}");
}

#[test]
fn ranges_find_the_same_group_divided_without_need() {
    let mut dice = StdRng::seed_from_u64(2);
    let mut found = 0;
    for _ in 0..2000 {
        let (mut expected, mut files) = job(dice.random_range(1..12), || false);
        expected.together_bytes = 3;
        let mut size = || dice.random_range(0..7u64).saturating_sub(3);
        let edges = Vec::from_iter(files.iter().map(|_| Edges {
            continued: size(),
            begun: size(),
        }));
        for ((_, summary), edges) in files.iter_mut().zip(&edges) {
            summary.encoded.as_mut().unwrap().edges = *edges;
        }
        let ranges = files.chunks(dice.random_range(1..6));
        let subtotals: Vec<Subtotal> = ranges
            .map(|it| expected.subtotal(it.to_vec()).unwrap().0)
            .collect();
        let is_divided = Edges::needless_division(edges, 3).is_some();
        let objection = expected.objection_to_subtotals(&Vec::from_iter(&subtotals));
        assert_eq!(objection.is_some(), is_divided);
        assert_eq!(expected.objection(&files).is_some(), is_divided);
        found += u32::from(is_divided);
    }
    assert!((200..1800).contains(&found), "{found}");
}

fn long_manifest(parts: u32) -> Manifest {
    let (expected, files) = job(parts, || false);
    expected.prove(files).unwrap()
}

#[test]
fn an_index_leads_to_the_overview_and_to_the_files_of_a_key() {
    let (expected, files) = job(2500, || false);
    let manifest = long_manifest(2500);
    let (bytes, divided) = in_ranges(&expected, &files, 1200).unwrap();
    let at = |range: std::ops::Range<u64>| &bytes[range.start as usize..range.end as usize];
    for index in [divided, ManifestIndex::of(&manifest).unwrap()] {
        let index = ManifestIndex::decode(&index.encode()).unwrap();
        assert!(index.describes(&manifest) && !index.describes(&long_manifest(2501)));
        index.tail().check(at(index.tail().range())).unwrap();
        let overview = index.overview(at(index.head())).unwrap();
        assert_eq!(overview, manifest.clone().into());
        for file in manifest.files.iter().step_by(200) {
            let key = &file.first_key[..];
            let [section] = index.sections(|first, last| (first..=last).contains(&key))[..] else {
                panic!("one section has {key:?}");
            };
            assert!(
                section
                    .files(&overview, at(section.range()))
                    .unwrap()
                    .contains(file)
            );
        }
    }
    assert_eq!(ManifestIndex::of(&long_manifest(1000)), None);
}

#[test]
fn no_flipped_bit_makes_another_index() {
    let sound = ManifestIndex::of(&long_manifest(1001)).unwrap().encode();
    for bit in 0..sound.len() * 8 {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(ManifestIndex::decode(&bytes).is_err(), "{bit}");
    }
}
