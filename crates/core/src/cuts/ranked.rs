//! Cutting a merge that has [ready runs](crate::input::ReadyRun) at exact ranks.
//!
//! The known keys of such a run lie a whole file apart, so no cut between blocks would be even. Instead a cell is
//! *defined* as the records between two ranks. A merger starts each source at a place that is surely not past its
//! rank, and knows how many bytes lie before those places. The next records that it merges are then exactly those
//! that are missing to the rank, whichever sources they are in. It drops them, and counts from there.
//!
//! So no byte of a cell depends on where a merger starts, and a cut only saves reading.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter::Peekable;
use std::ops::Range;

use super::{Cut, IndexedBlock, Window};
use crate::formats::frame::Fingerprint;
use crate::input::{InputFile, Mark};
use crate::records::{Layout, Place};

/// What each round of [probes](Seek::probes) leaves of the bytes that a merger reads before its rank. Measured by this
/// module's tests.
pub const PROBED_SHARE: f64 = 0.55;

/// How far the places of a [`Cut`] are from its rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lead {
    /// The size of the records from the starts of its straddles to the rank.
    pub bytes: u64,
    /// The most of those that can be in the job's own sources.
    pub own_bytes: u64,
}

/// What is known of the keys of one source.
#[derive(Clone, Copy, Debug)]
pub enum Known<'a> {
    /// The indexes of some of the job's own objects.
    Own(&'a Window),
    /// The files of a ready run. A place in that is the number of a file, and of a mark in it.
    Ready(&'a [InputFile]),
}

/// The records of a ready run from one mark to the next.
#[derive(Clone, Debug)]
pub struct Stretch<'a> {
    /// Its file.
    pub file: &'a InputFile,
    /// The mark that it starts at.
    pub mark: &'a Mark,
    /// The size of its records.
    pub bytes: u64,
    /// Where it ends among the file's stored bytes.
    pub stored_end: u64,
    /// Its mark's place in the run, and the next one's.
    pub extent: Range<Place>,
}

/// The stretches of consecutive `files` of a ready run, of which the first has this `number` in it.
pub fn stretches(files: &[InputFile], number: u32) -> impl Iterator<Item = Stretch<'_>> {
    files.iter().zip(number..).flat_map(|(file, object)| {
        file.marks.iter().zip(0..).map(move |(mark, offset)| {
            let next = file.marks.get(offset as usize + 1);
            let place = |object, offset| Place { object, offset };
            let end = next.map_or(place(object + 1, 0), |_| place(object, offset + 1));
            Stretch {
                file,
                mark,
                bytes: next.map_or(file.bytes, |it| it.record_offset) - mark.record_offset,
                stored_end: next.map_or(file.zstd_bytes.unwrap_or(file.bytes), |it| it.offset),
                extent: place(object, offset)..end,
            }
        })
    })
}

/// The cut for each of the ascending `ranks`, among `sources` that are in the order of equal keys. In each source, its
/// straddle holds the place of the rank, and the records that start up to `beyond` it.
pub fn place(sources: &[Known<'_>], ranks: impl Iterator<Item = u64>, beyond: u64) -> Vec<Cut> {
    let sweep = || Sweep::new(sources.iter().map(|it| it.track()));
    let (mut before, mut after) = (sweep(), sweep());
    let fingerprint = |source: &Known<'_>| match source {
        Known::Own(window) => window.fingerprint,
        Known::Ready(_) => Fingerprint::default(),
    };
    let cut = |rank| {
        before.advance_while(|_, most| most <= rank);
        after.advance_while(|least, _| least <= rank + beyond);
        let ends = before.tracks.iter().zip(&after.tracks);
        let own = (ends.clone().zip(sources)).filter(|(_, it)| matches!(it, Known::Own(_)));
        Cut {
            point: None,
            runs: Vec::new(),
            straddles: ends.map(|(a, b)| a.extent.start..b.extent.end).collect(),
            fingerprints: sources.iter().map(fingerprint).collect(),
            lead: Some(Lead {
                bytes: rank - before.least,
                own_bytes: own.map(|((a, b), _)| b.bytes.end - a.bytes.start).sum(),
            }),
        }
    };
    ranks.map(cut).collect()
}

/// A merger's search for later places to start its ready runs at, than those of its first cut.
#[derive(Debug)]
pub struct Seek {
    layout: Layout,
    /// At least so many bytes of the runs lie between the cut's places and its rank.
    bytes: u64,
    runs: Vec<Straddle>,
}

/// The part of one ready run that holds the place of a rank.
#[derive(Debug)]
struct Straddle {
    /// Whether it can be read from any record on, and not only from a mark.
    is_plain: bool,
    /// The first key and the size of each of its blocks.
    blocks: Vec<(Vec<u8>, u64)>,
}

impl Seek {
    /// The search from a cut with this `lead`, whose straddle in each ready run has these stretches.
    pub fn new<'a>(
        layout: Layout,
        lead: Lead,
        straddles: impl Iterator<Item = &'a [Stretch<'a>]>,
    ) -> Self {
        let straddle = |stretches: &[Stretch<'_>]| Straddle {
            is_plain: stretches.iter().all(|it| it.file.zstd_bytes.is_none()),
            blocks: Vec::from_iter(stretches.iter().map(|it| (it.mark.key.clone(), it.bytes))),
        };
        Self {
            layout,
            bytes: lead.bytes.saturating_sub(lead.own_bytes),
            runs: straddles.map(straddle).collect(),
        }
    }

    /// The records whose keys are most worth reading: a run's number, and an offset in its straddle.
    pub fn probes(&self) -> Vec<(usize, u64)> {
        let mut sweep = self.sweep();
        sweep.advance_while(|least, most| most - (most - least) / 4 <= self.bytes);
        let halves = sweep.tracks.iter().enumerate().map(|(run, track)| {
            let half = self.layout.floor((track.bytes.end - track.bytes.start) / 2);
            (half > 0 && self.runs[run].is_plain).then_some((run, track.bytes.start + half))
        });
        halves.flatten().collect()
    }

    /// Takes in the `key` that one of the [`probes`](Self::probes) has found.
    pub fn learn(&mut self, (run, mut offset): (usize, u64), key: Vec<u8>) {
        let blocks = &mut self.runs[run].blocks;
        let mut number = 0;
        while offset >= blocks[number].1 {
            offset -= blocks[number].1;
            number += 1;
        }
        let rest = std::mem::replace(&mut blocks[number].1, offset) - offset;
        blocks.insert(number + 1, (key, rest));
    }

    /// For each run, the latest offset in its straddle that is surely not past the rank.
    pub fn starts(&self) -> Vec<u64> {
        let (mut before, mut after) = (self.sweep(), self.sweep());
        before.advance_while(|_, most| most <= self.bytes);
        after.advance_while(|least, _| least < self.bytes);
        let start = |(run, straddle): (usize, &Straddle)| {
            // What the other runs cannot hold must be in this one.
            let others = after.most - after.tracks[run].bytes.end;
            let can_skip = straddle.is_plain || !self.layout.is_fixed();
            let counted = u64::from(can_skip) * self.bytes.saturating_sub(others);
            let counted = counted - counted % self.layout.record_size() as u64;
            before.tracks[run].bytes.start.max(counted)
        };
        self.runs.iter().enumerate().map(start).collect()
    }

    fn sweep(&self) -> Sweep<'_> {
        Sweep::new(self.runs.iter().map(|run| {
            let blocks = run.blocks.iter().map(|(key, bytes)| IndexedBlock {
                key,
                last_key: None,
                record_bytes: *bytes,
                extent: Place::default()..Place::default(),
            });
            Track::new(Place::default(), 0, blocks)
        }))
    }
}

/// A walk over the first records of all the sources' blocks, in the order of the merge.
struct Sweep<'a> {
    tracks: Vec<Track<'a>>,
    next: BinaryHeap<Reverse<(&'a [u8], usize)>>,
    /// The size of the blocks that have surely ended, and of those that have begun.
    least: u64,
    most: u64,
}

/// One source of a [`Sweep`], and the latest of its blocks to have begun.
struct Track<'a> {
    blocks: Peekable<Box<dyn Iterator<Item = IndexedBlock<'a>> + 'a>>,
    extent: Range<Place>,
    /// Where that block lies among the source's records.
    bytes: Range<u64>,
}

impl<'a> Known<'a> {
    fn track(self) -> Track<'a> {
        match self {
            Self::Own(window) => {
                let start = Place {
                    object: window.first_object,
                    offset: 0,
                };
                Track::new(start, window.bytes_before, super::blocks(window))
            }
            Self::Ready(files) => {
                let blocks = stretches(files, 0).map(|it| IndexedBlock {
                    key: &it.mark.key,
                    last_key: None,
                    record_bytes: it.bytes,
                    extent: it.extent,
                });
                Track::new(Place::default(), 0, blocks)
            }
        }
    }
}

impl<'a> Track<'a> {
    /// The `blocks` from `start` on, before which the source has so many `bytes`.
    fn new(start: Place, bytes: u64, blocks: impl Iterator<Item = IndexedBlock<'a>> + 'a) -> Self {
        Self {
            blocks: (Box::new(blocks) as Box<dyn Iterator<Item = _>>).peekable(),
            extent: start..start,
            bytes: bytes..bytes,
        }
    }
}

impl<'a> Sweep<'a> {
    fn new(tracks: impl Iterator<Item = Track<'a>>) -> Self {
        let mut tracks = Vec::from_iter(tracks);
        let firsts = (tracks.iter_mut().enumerate())
            .filter_map(|(source, track)| Some(Reverse((track.blocks.peek()?.key, source))));
        let next = firsts.collect();
        let bytes = tracks.iter().map(|it| it.bytes.start).sum();
        Self {
            tracks,
            next,
            least: bytes,
            most: bytes,
        }
    }

    /// Begins block after block, while the least and the most that the rank of its first record can be `suit`.
    fn advance_while(&mut self, suit: impl Fn(u64, u64) -> bool) {
        while let Some(&Reverse((_, source))) = self.next.peek() {
            let track = &mut self.tracks[source];
            let least = self.least + (track.bytes.end - track.bytes.start);
            if !suit(least, self.most) {
                return;
            }
            let block = track.blocks.next().expect("its key was in the heap");
            (self.least, self.most) = (least, self.most + block.record_bytes);
            track.bytes = track.bytes.end..track.bytes.end + block.record_bytes;
            track.extent = block.extent;
            self.next.pop();
            (self.next).extend(track.blocks.peek().map(|it| Reverse((it.key, source))));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout() -> Layout {
        Layout::new(8, 0, 8).unwrap()
    }

    /// Sorted runs of keys that have so many `values`, and their files of about `per_file` records.
    fn runs(sizes: &[usize], values: u64, per_file: usize) -> Vec<(Vec<u64>, Vec<InputFile>)> {
        let mut state = 1u64;
        let mut draw = move || {
            state = state
                .wrapping_mul(6364136223846793005)
                .wrapping_add(1442695040888963407);
            (state >> 24) % values
        };
        let run = |(number, &size): (usize, &usize)| {
            let mut keys = Vec::from_iter((0..size).map(|_| draw()));
            keys.sort_unstable();
            let file = |keys: &[u64]| InputFile {
                marks: Box::new([Mark {
                    key: keys[0].to_be_bytes().to_vec(),
                    record_offset: 0,
                    offset: 0,
                    crc32: 0,
                }]),
                ..InputFile::new("", 8 * keys.len() as u64, "")
            };
            let files = keys
                .chunks(per_file + number * per_file / 37)
                .map(file)
                .collect();
            (keys, files)
        };
        sizes.iter().enumerate().map(run).collect()
    }

    /// Checks the starts for many ranks after so many `rounds` of probes, and gives the mean bytes from them to the rank.
    fn mean_lead(runs: &[(Vec<u64>, Vec<InputFile>)], rounds: u32) -> u64 {
        let all = runs.iter().enumerate();
        let mut merged =
            Vec::from_iter(all.flat_map(|(run, it)| it.0.iter().map(move |&key| (key, run))));
        merged.sort_unstable();
        let sources = Vec::from_iter(runs.iter().map(|it| Known::Ready(&it.1)));
        let counts = Vec::from_iter((0..=100).map(|step| merged.len() * step / 100));
        let cuts = place(&sources, counts.iter().map(|&it| 8 * it as u64), 0);
        let mut sum = 0;
        for (&count, cut) in counts.iter().zip(cuts) {
            let offset = |run: usize, place: Place| -> u64 {
                let before = &runs[run].1[..place.object as usize];
                before.iter().map(|it| it.bytes).sum()
            };
            let from = |run: usize| offset(run, cut.straddles[run].start);
            let straddles = Vec::from_iter(runs.iter().zip(&cut.straddles).map(|(run, range)| {
                Vec::from_iter(stretches(&run.1, 0).filter(|it| range.contains(&it.extent.start)))
            }));
            let lead = cut.lead.unwrap();
            assert_eq!(
                (0..runs.len()).map(from).sum::<u64>() + lead.bytes,
                8 * count as u64
            );
            let mut seek = Seek::new(layout(), lead, straddles.iter().map(|it| &it[..]));
            for _ in 0..rounds {
                for (run, at) in seek.probes() {
                    let key = runs[run].0[(from(run) + at) as usize / 8];
                    seek.learn((run, at), key.to_be_bytes().to_vec());
                }
            }
            for (run, start) in seek.starts().into_iter().enumerate() {
                let bytes_in = |records: &[(u64, usize)]| {
                    8 * records.iter().filter(|it| it.1 == run).count() as u64
                };
                let with_next = bytes_in(&merged[..merged.len().min(count + 1)]);
                assert!(
                    from(run) + start <= bytes_in(&merged[..count]),
                    "run {run}, rank {count}"
                );
                assert!(
                    offset(run, cut.straddles[run].end) >= with_next,
                    "run {run}, rank {count}"
                );
            }
            sum += lead.bytes - seek.starts().iter().sum::<u64>();
        }
        sum / counts.len() as u64
    }

    #[test]
    fn no_start_is_past_its_rank_whatever_the_keys() {
        for values in [1, 3, 50, 1 << 30] {
            for sizes in [&[700][..], &[1, 900, 40], &[300; 7]] {
                for rounds in [0, 1, 9] {
                    mean_lead(&runs(sizes, values, 23), rounds);
                }
            }
        }
    }

    #[test]
    fn a_lone_plain_run_is_started_at_the_rank_itself() {
        assert_eq!(mean_lead(&runs(&[5000], 1 << 30, 300), 0), 0);
    }

    #[test]
    fn probes_shorten_the_lead_as_the_planner_expects() {
        let runs = runs(&[20_000; 10], 1 << 30, 512);
        let leads = Vec::from_iter((0..5).map(|rounds| mean_lead(&runs, rounds) as f64));
        let spacings: u64 = runs.iter().map(|it| it.1[0].bytes).sum();
        for (lead, rounds) in leads.iter().zip(0..) {
            let expected = spacings as f64 * PROBED_SHARE.powi(rounds);
            assert!(
                (0.8..1.2).contains(&(lead / expected)),
                "{leads:?} of {spacings}"
            );
        }
    }
}
