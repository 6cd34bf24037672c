//! The stored form of a merge's cuts.
//!
//! A *shard* holds consecutive cuts as frames of one size, so a worker reads just its own with one
//! request. The intake of the merge's sources follows the last of them.

use std::ops::Range;

use super::Damage;
use super::frame::{Fingerprint, Framer, HEADER_BYTES};
use crate::band::Run;
use crate::cuts::{Cut, Lead};
use crate::group::Group;
use crate::input::Intake;
use crate::records::{Place, Point};

/// Encodes and decodes the rows of one merge.
#[derive(Clone, Copy, Debug)]
pub struct CutTable {
    sources: usize,
    /// Whether each row ends with a [`Lead`].
    has_leads: bool,
    /// Whether it ends with the [runs](Cut::runs) instead, and their number. It may then have fewer sources than it has room for.
    has_runs: bool,
}

/// What a row has of each source: two places and a fingerprint.
const SOURCE_WORDS: usize = 5;
const RUN_WORDS: usize = 3;
/// In place of a source's number: the cut has no point.
const NO_POINT: u32 = u32::MAX;

impl CutTable {
    /// The codec for a merge of `sources` sources.
    pub fn new(sources: u32) -> Self {
        Self {
            sources: sources as usize,
            has_leads: false,
            has_runs: false,
        }
    }

    /// The codec for the merge of `group`.
    pub fn of(group: &Group) -> Self {
        Self {
            has_leads: group.has_ready_runs(),
            has_runs: group.band().is_some(),
            ..Self::new(group.band().map_or(group.fan_in(), |it| it.width))
        }
    }

    /// Bytes in each row.
    pub fn row_bytes(self) -> u64 {
        let lead_words = 4 * usize::from(self.has_leads);
        let run_words = (1 + RUN_WORDS * self.sources) * usize::from(self.has_runs);
        (HEADER_BYTES + 4 * (1 + SOURCE_WORDS * self.sources + lead_words + run_words)) as u64
    }

    /// A whole shard.
    pub fn encode(self, framer: Framer, cuts: &[Cut], intake: Intake) -> Vec<u8> {
        let mut shard = Vec::new();
        for cut in cuts {
            let source = cut.point.map_or(NO_POINT, |point| point.source);
            let mut row = source.to_le_bytes().to_vec();
            for (Range { start, end }, fingerprint) in cut.straddles.iter().zip(&cut.fingerprints) {
                let words = [
                    start.object,
                    start.offset,
                    end.object,
                    end.offset,
                    fingerprint.0,
                ];
                row.extend(words.into_iter().flat_map(u32::to_le_bytes));
            }
            let lead = cut.lead.iter().flat_map(|it| [it.bytes, it.own_bytes]);
            row.extend(lead.flat_map(u64::to_le_bytes));
            if self.has_runs {
                assert!(
                    cut.runs.len() <= self.sources,
                    "a band is as wide as its cuts"
                );
                row.resize(4 * (1 + SOURCE_WORDS * self.sources), 0);
                let runs = cut.runs.iter().flat_map(|it| [it.batch, it.cell, it.spill]);
                row.extend(
                    [cut.runs.len() as u32]
                        .into_iter()
                        .chain(runs)
                        .flat_map(u32::to_le_bytes),
                );
                row.resize(self.row_bytes() as usize - HEADER_BYTES, 0);
            }
            framer.put_bytes(&row, &mut shard);
        }
        framer.put(&intake, &mut shard);
        shard
    }

    /// Takes one row off the front of `bytes`.
    pub fn take(self, framer: Framer, bytes: &mut &[u8]) -> Result<Cut, Damage> {
        let row = framer.take_bytes(bytes)?;
        Damage::unless(
            (HEADER_BYTES + row.len()) as u64 == self.row_bytes(),
            "a cut has the wrong size",
        )?;
        let words: Vec<u32> = row
            .as_chunks()
            .0
            .iter()
            .map(|word| u32::from_le_bytes(*word))
            .collect();
        let place = |object, offset| Place { object, offset };
        let (of_sources, rest) = words[1..].split_at(SOURCE_WORDS * self.sources);
        let (mut of_sources, mut runs) = (of_sources.as_chunks::<SOURCE_WORDS>().0, Vec::new());
        if self.has_runs {
            let listed = rest[1..].as_chunks().0.iter().take(rest[0] as usize);
            runs.extend(listed.map(|&[batch, cell, spill]| Run { batch, cell, spill }));
            of_sources = &of_sources[..runs.len()];
        }
        let long = |low: u32, high: u32| u64::from(low) | u64::from(high) << 32;
        let lead = rest
            .first_chunk()
            .filter(|_| self.has_leads)
            .map(|&[a, b, c, d]| Lead {
                bytes: long(a, b),
                own_bytes: long(c, d),
            });
        let (straddles, fingerprints): (Vec<_>, _) = (of_sources.iter())
            .map(|&[a, b, c, d, fingerprint]| (place(a, b)..place(c, d), Fingerprint(fingerprint)))
            .unzip();
        let point = match words[0] {
            NO_POINT => None,
            source => {
                let own = straddles
                    .get(source as usize)
                    .ok_or_else(|| Damage::new("a cut names no source"))?;
                Some(Point {
                    source,
                    place: own.start,
                })
            }
        };
        Ok(Cut {
            point,
            straddles,
            fingerprints,
            lead,
            runs,
        })
    }
}
