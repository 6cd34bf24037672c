//! What shows the size of a file's records, when nobody has given it.
//!
//! Binary records have no framing, so any size that divides a file reads it without a fault.

use super::file::split_name;
use super::{Piece, Proof};
use crate::names::generated_record_size;

/// Random bytes end this many records in a row with a line feed less than once in 10^14 times.
const FEWEST_BINARY_LINES: usize = 6;
/// The size of the Sort Benchmark's records, which `gensort` writes.
const GENSORT_BYTES: usize = 100;
/// What each binary record of an early `gensort` has from byte 44.
const GENSORT_MIDDLE: [u8; 4] = [0x88, 0x99, 0xaa, 0xbb];
/// What each binary record of an early `gensort` ends with.
const GENSORT_ENDING: [u8; 4] = [0xcc, 0xdd, 0xee, 0xff];
/// In a later `gensort`, bytes 20 to 27 of each record are bytes 10 to 17 of the next under this mask.
const GENSORT_MASK: u64 = 0xf0e8_e4e2_e1d8_d4d2 ^ 0xcac9_c6c5_c3b8_b4b2;

/// The size of the records in the file of `piece`, which starts with `head`, if its name or those
/// bytes show it. Its manifest, if it has one, has been found to agree with the `assumed` size.
pub fn shown_record_size(piece: &Piece, head: &[u8], assumed: usize) -> Option<usize> {
    let is_part = !matches!(piece.proof.as_deref(), None | Some(Proof::Surveyed(_)));
    (is_part.then_some(assumed))
        .or_else(|| generated_record_size(split_name(&piece.path).1))
        .or_else(|| is_gensort(head).then_some(GENSORT_BYTES))
        .or_else(|| line_size(head, assumed))
}

/// The size of the shortest records that all end with a line feed, if it divides the `assumed` one.
fn line_size(head: &[u8], assumed: usize) -> Option<usize> {
    let is_text = str::from_utf8(head).is_ok() && !head.contains(&0);
    let fewest = if is_text { 1 } else { FEWEST_BINARY_LINES };
    let mut divisors = (1..=assumed).filter(|size| assumed.is_multiple_of(*size));
    divisors.find(|&size| {
        let mut records = head.chunks_exact(size);
        records.len() >= fewest && records.all(|record| record.ends_with(b"\n"))
    })
}

fn is_gensort(head: &[u8]) -> bool {
    let (records, _) = head.as_chunks::<GENSORT_BYTES>();
    let word = |bytes: &[u8]| bytes.first_chunk().copied().map_or(0, u64::from_be_bytes);
    let is_chained = |pair: &[[u8; _]]| word(&pair[0][20..]) ^ word(&pair[1][10..]) == GENSORT_MASK;
    let is_marked = |record: &[u8; _]| {
        record.ends_with(&GENSORT_ENDING) && record[44..].starts_with(&GENSORT_MIDDLE)
    };
    records.len() > 1 && (records.windows(2).all(is_chained) || records.iter().all(is_marked))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngCore, SeedableRng};

    use super::*;
    use crate::input::InputFile;

    fn shown(name: &str, head: &[u8]) -> Option<usize> {
        let file = InputFile::new(name, head.len() as u64, "e");
        shown_record_size(&Piece::new(&file, 0..file.bytes), head, 100)
    }

    /// 8,000 random bytes, once `change` has seen each record of `size`.
    fn records(size: usize, change: impl FnMut(&mut [u8])) -> Vec<u8> {
        let mut bytes = vec![0; 8000];
        StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
        bytes.chunks_mut(size).for_each(change);
        bytes
    }

    #[test]
    fn random_or_constant_bytes_show_nothing() {
        assert_eq!(shown("a.dat", &records(100, |_| {})), None);
        assert_eq!(shown("a.dat", &[0; 8000]), None);
        assert_eq!(shown("a.dat", &[b'x'; 8000]), None);
    }

    #[test]
    fn line_feeds_show_the_shortest_records_that_they_end() {
        let lines = |size| records(size, |record| record[size - 1] = b'\n');
        assert_eq!(shown("a", &lines(100)), Some(100));
        assert_eq!(shown("a", &lines(50)), Some(50));
        assert_eq!(shown("a", &lines(200)), None);
        assert_eq!(shown("a", &lines(100)[..500]), None);
        assert_eq!(shown("a", format!("{:99}\n", "é").as_bytes()), None);
        assert_eq!(shown("a", format!("{:99}\n", "e").as_bytes()), Some(100));
    }

    #[test]
    fn both_binary_forms_of_gensort_show_their_size() {
        let mut next = [7; 8];
        let chained = records(100, |record| {
            record[10..18].copy_from_slice(&next);
            let own = u64::from_be_bytes(record[20..28].try_into().unwrap());
            next = (own ^ 0x3a21_2227_2260_6060).to_be_bytes();
        });
        assert_eq!(shown("a", &chained), Some(100));
        let marked = records(100, |record| {
            record[44..48].copy_from_slice(b"\x88\x99\xaa\xbb");
            record[96..].copy_from_slice(b"\xcc\xdd\xee\xff");
        });
        assert_eq!(shown("a", &marked), Some(100));
    }

    #[test]
    fn a_generated_name_shows_it_only_if_it_has_the_size() {
        let head = records(100, |_| {});
        assert_eq!(
            shown("d/data-0123456789ab-00000000.64B.dat", &head),
            Some(64)
        );
        assert_eq!(shown("d/data-0123456789ab-00000000.dat", &head), None);
        assert_eq!(shown("d/volume.100B.dat", &head), None);
    }
}
