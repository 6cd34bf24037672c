//! Finding a misread of a file that several splits share.
//!
//! No reader of a part of a file can check it against the store's CRC of the whole. But a CRC is
//! linear: the file's is the exclusive or of its pieces', each moved up by the bytes that follow
//! it. That figure is a piece's *residue*, and the first piece adds the store's CRC to its own. So
//! the residues of a file cancel if all its pieces were read right.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Piece;
use crate::safeguard::Safeguard;

/// What the reader of one split knows about the files that it shares with its neighbours: two at
/// most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The residue of a file that began in an earlier split.
    continued: Option<u64>,
    /// Whether that file also goes on in the next split.
    spans: bool,
    /// The residue of a file that begins here, and goes on in the next split.
    begun: Option<u64>,
}

/// Whether some splits were read right.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// They were.
    Settled,
    /// It takes the evidence of these splits to tell, and perhaps then that of their neighbours.
    Waiting(Vec<u32>),
    /// Some of these splits misread a file that they share. They may lie outside the range that was
    /// asked about. One that has been [settled](Self::Settled) before was read right, and must be
    /// left as it is.
    ReadAgain(Vec<u32>),
}

impl Evidence {
    /// Takes in the `residue` of the next piece of the split.
    pub fn add(&mut self, piece: &Piece, residue: u64) {
        let goes_on = piece.range.end < piece.file_bytes;
        if piece.range.start > 0 {
            self.continued = Some(residue);
            self.spans = goes_on;
        } else if goes_on {
            self.begun = Some(residue);
        }
    }

    /// The split's share of [`Intake::residue`](super::Intake::residue).
    pub fn residue(&self) -> u64 {
        self.continued.unwrap_or(0) ^ self.begun.unwrap_or(0)
    }

    /// Judges `splits` by the evidence that is `known` so far, by the number of its split in the
    /// whole input, which has `count` of them. Whatever the evidence says, no other number is asked
    /// for.
    pub fn verdict(known: impl Fn(u32) -> Option<Self>, splits: Range<u32>, count: u32) -> Verdict {
        let mut waiting: BTreeSet<_> = splits.clone().filter(|&at| known(at).is_none()).collect();
        let mut suspects = BTreeSet::new();
        let first = match first_sharer(&known, splits.start) {
            Ok(first) => first,
            Err(unknown) if !splits.is_empty() => {
                waiting.insert(unknown);
                splits.start
            }
            Err(_) => splits.start,
        };
        for split in first..splits.end {
            let Some(residue) = known(split).and_then(|evidence| evidence.begun) else {
                continue;
            };
            match sum_to_end(&known, split..count, residue) {
                Ok((_, Some(0))) => {}
                Ok((last, _)) => suspects.extend(split..=last),
                Err(unknown) => drop(waiting.insert(unknown)),
            }
        }
        if !suspects.is_empty() && !Safeguard::InputChecksum.is_removed() {
            Verdict::ReadAgain(suspects.into_iter().collect())
        } else if !waiting.is_empty() {
            Verdict::Waiting(waiting.into_iter().collect())
        } else {
            Verdict::Settled
        }
    }
}

/// The split in which the first file of `split` begins, or as an error, the one whose evidence is
/// missing.
fn first_sharer(known: &impl Fn(u32) -> Option<Evidence>, split: u32) -> Result<u32, u32> {
    if known(split).ok_or(split)?.continued.is_none() {
        return Ok(split);
    }
    for earlier in (0..split).rev() {
        if !known(earlier).ok_or(earlier)?.spans {
            return Ok(earlier);
        }
    }
    Ok(0)
}

/// The last split of the file that begins in the first of `splits` with `residue`, and the sum of
/// all its residues; or as an error, the split whose evidence is missing. A file that is said to go
/// on after the last split has no sum.
fn sum_to_end(
    known: &impl Fn(u32) -> Option<Evidence>,
    splits: Range<u32>,
    mut residue: u64,
) -> Result<(u32, Option<u64>), u32> {
    for split in splits.start + 1..splits.end {
        let evidence = known(split).ok_or(split)?;
        residue ^= evidence.continued.unwrap_or(0);
        if !evidence.spans {
            return Ok((split, Some(residue)));
        }
    }
    Ok((splits.end - 1, None))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::input::InputFile;

    /// One file in splits 0 and 1, one in splits 1 to 4, and a whole one in split 5.
    fn read_right() -> Vec<Option<Evidence>> {
        let file = InputFile::new("f", 100, "e");
        let split = |pieces: &[(Range<u64>, u64)]| {
            let mut evidence = Evidence::default();
            for (range, residue) in pieces {
                evidence.add(&Piece::new(&file, range.clone()), *residue);
            }
            Some(evidence)
        };
        vec![
            split(&[(0..100, 0), (0..40, 9)]),
            split(&[(40..100, 9), (0..100, 0), (0..10, 1)]),
            split(&[(10..50, 2)]),
            split(&[(50..90, 4)]),
            split(&[(90..100, 7)]),
            split(&[(0..100, 0)]),
        ]
    }

    fn verdict(all: &[Option<Evidence>], splits: Range<u32>) -> Verdict {
        Evidence::verdict(|split| all[split as usize], splits, all.len() as u32)
    }

    #[test]
    fn every_range_of_a_sound_input_is_settled() {
        for start in 0..6 {
            for end in start + 1..=6 {
                assert_eq!(verdict(&read_right(), start..end), Verdict::Settled);
            }
        }
    }

    #[test]
    fn a_range_waits_only_for_the_splits_that_share_its_files() {
        let mut all = read_right();
        all[3] = None;
        assert_eq!(verdict(&all, 0..1), Verdict::Settled);
        assert_eq!(verdict(&all, 5..6), Verdict::Settled);
        for splits in [0..2, 2..3, 3..4, 4..6] {
            assert_eq!(verdict(&all, splits), Verdict::Waiting(vec![3]));
        }
    }

    #[test]
    fn a_misread_names_the_splits_of_its_file_and_no_others() {
        let mut all = read_right();
        all[3].as_mut().unwrap().continued = Some(5);
        assert_eq!(verdict(&all, 0..1), Verdict::Settled);
        assert_eq!(verdict(&all, 5..6), Verdict::Settled);
        for splits in [0..2, 2..3, 4..6, 0..6] {
            assert_eq!(verdict(&all, splits), Verdict::ReadAgain(vec![1, 2, 3, 4]));
        }
    }

    #[test]
    fn a_file_that_is_said_to_go_on_after_the_last_split_is_read_again() {
        let mut all = read_right();
        all[5] = all[0];
        assert_eq!(verdict(&all, 5..6), Verdict::ReadAgain(vec![5]));
        all[4..].fill(read_right()[3]);
        assert_eq!(verdict(&all, 2..3), Verdict::ReadAgain(vec![1, 2, 3, 4, 5]));
    }
}
