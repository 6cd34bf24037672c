//! Which streams fill which chunks of a split, and in what order.
//!
//! One connection may be slower than the link. Small files overlap by themselves, since several fit
//! in memory at once. A stretch of large files is divided into *lanes*, which take turns chunk by
//! chunk. That costs a request a lane, where reading ahead in order would cost one for each few
//! megabytes.

use std::ops::Range;

use skysort_core::input::{Lanes, Piece};

pub(super) const LANES: u64 = Lanes::ALL.get() as u64;
/// A shorter lane is not worth its request.
const FEWEST_CHUNKS_IN_LANE: u64 = 2;

/// What a schedule must keep to.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    pub chunk_bytes: u64,
    /// How many chunks can have memory at once.
    pub buffers: u64,
    /// Chunks are out of order only within a window of this size.
    pub window_bytes: u64,
    /// Whether several splits may share the link. A sort wants each as early as it can be had, to
    /// upload its run while the next arrives.
    pub splits_overlap: bool,
    /// The most lanes. With one, chunks come in order, as a decoder needs them.
    pub lanes: u64,
}

/// How one split is read.
#[derive(Debug, Default)]
pub(super) struct Schedule {
    pub streams: Vec<Stream>,
    pub chunks: Vec<Chunk>,
}

/// One request.
#[derive(Clone, Debug)]
pub(super) struct Stream {
    /// What it reads: all or part of the split's piece number `of_piece`.
    pub piece: Piece,
    pub of_piece: usize,
    first_chunk: usize,
    /// The position of the last chunk that it fills.
    pub last_chunk: usize,
    /// Whether all its chunks can wait until it has ended, and leave memory for other streams. Then
    /// a misread can be put right where it lies.
    pub fits_in_memory: bool,
}

#[derive(Debug)]
pub(super) struct Chunk {
    /// Where it starts in the split.
    pub offset: u64,
    /// Its streams, and how many bytes each gives.
    pub parts: Vec<(usize, usize)>,
}

impl Schedule {
    pub fn new(pieces: &[Piece], limits: Limits) -> Self {
        let mut starts = vec![0];
        for piece in pieces {
            starts.push(starts[starts.len() - 1] + piece.bytes());
        }
        let bytes = starts[pieces.len()];
        let memory_bytes = limits.buffers * limits.chunk_bytes;
        let are_small = bytes / (pieces.len() as u64).max(1) * LANES <= memory_bytes;
        let overlaps = are_small && (limits.splits_overlap || pieces.len() as u64 >= LANES);
        // Each lane would read all of a compressed file.
        let is_compressed = pieces.iter().any(|piece| piece.zstd_bytes.is_some());
        let mut schedule = Self::default();
        for window in cut(0..bytes, limits.window_bytes) {
            let chunks = (window.end - window.start).div_ceil(limits.chunk_bytes);
            let lanes = if overlaps || is_compressed {
                1
            } else {
                (chunks / FEWEST_CHUNKS_IN_LANE).clamp(1, limits.lanes)
            };
            let mut lanes: Vec<_> = cut(window, chunks.div_ceil(lanes) * limits.chunk_bytes)
                .map(|lane| schedule.add_lane(pieces, &starts, lane, limits).into_iter())
                .collect();
            for _ in 0..lanes[0].len() {
                schedule
                    .chunks
                    .extend(lanes.iter_mut().filter_map(Iterator::next));
            }
        }
        for (position, chunk) in schedule.chunks.iter().enumerate() {
            for &(at, _) in &chunk.parts {
                let stream = &mut schedule.streams[at];
                stream.first_chunk = stream.first_chunk.min(position);
                stream.last_chunk = position;
                stream.fits_in_memory =
                    ((position - stream.first_chunk) as u64) < (limits.buffers / 3).max(1);
            }
        }
        schedule
    }

    /// Adds the streams of `lane`, and returns its chunks. `starts` has the offset of each piece,
    /// and then of their end.
    fn add_lane(
        &mut self,
        pieces: &[Piece],
        starts: &[u64],
        lane: Range<u64>,
        limits: Limits,
    ) -> Vec<Chunk> {
        let mut chunks: Vec<_> = cut(lane.clone(), limits.chunk_bytes)
            .map(|chunk| Chunk {
                offset: chunk.start,
                parts: Vec::new(),
            })
            .collect();
        let first = starts.partition_point(|&start| start <= lane.start) - 1;
        for number in (first..pieces.len()).take_while(|&number| starts[number] < lane.end) {
            let mut span = starts[number].max(lane.start)..starts[number + 1].min(lane.end);
            let in_file = |offset| pieces[number].range.start + offset - starts[number];
            let piece = Piece {
                range: in_file(span.start)..in_file(span.end),
                ..pieces[number].clone()
            };
            while !span.is_empty() {
                let chunk = &mut chunks[((span.start - lane.start) / limits.chunk_bytes) as usize];
                let end = span.end.min(chunk.offset + limits.chunk_bytes);
                chunk
                    .parts
                    .push((self.streams.len(), (end - span.start) as usize));
                span.start = end;
            }
            self.streams.push(Stream {
                piece,
                of_piece: number,
                first_chunk: usize::MAX,
                last_chunk: 0,
                fits_in_memory: false,
            });
        }
        chunks
    }
}

/// `range`, in parts of `bytes`.
fn cut(range: Range<u64>, bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range
        .step_by(bytes as usize)
        .map(move |start| start..end.min(start.saturating_add(bytes)))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use skysort_core::input::InputFile;

    use super::*;

    const LIMITS: Limits = Limits {
        chunk_bytes: 10,
        buffers: 12,
        window_bytes: u64::MAX,
        splits_overlap: false,
        lanes: LANES,
    };

    fn pieces(sizes: &[u64]) -> Vec<Piece> {
        let piece = |&bytes: &u64| Piece::new(&InputFile::new("f", bytes + 7, "e"), 7..bytes + 7);
        sizes.iter().map(piece).collect()
    }

    #[test]
    fn small_files_take_a_request_each_and_a_large_one_a_request_a_lane() {
        let small = Schedule::new(&pieces(&[25; 100]), LIMITS);
        assert_eq!(small.streams.len(), 100);
        assert!(small.streams.iter().all(|stream| stream.fits_in_memory));
        let large = Schedule::new(&pieces(&[3000]), LIMITS);
        assert_eq!(large.streams.len(), 3);
        assert!(large.streams.iter().all(|stream| !stream.fits_in_memory));
        let offsets: Vec<_> = large.chunks[..4].iter().map(|chunk| chunk.offset).collect();
        assert_eq!(offsets, [0, 1000, 2000, 10]);
        let thrifty = Schedule::new(&pieces(&[3000]), Limits { lanes: 1, ..LIMITS });
        assert_eq!(thrifty.streams.len(), 1);
    }

    #[test]
    fn every_byte_lands_once_at_its_offset_and_windows_keep_their_order() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..300 {
            let largest = [5, 60, 900][random.random_range(0..3)];
            let sizes: Vec<_> = (0..random.random_range(1..12))
                .map(|_| random.random_range(1..largest))
                .collect();
            let pieces = pieces(&sizes);
            let window_bytes = random.random_range(1..2000);
            let Schedule {
                mut streams,
                chunks,
            } = Schedule::new(
                &pieces,
                Limits {
                    window_bytes,
                    lanes: random.random_range(1..=LANES),
                    ..LIMITS
                },
            );

            let mut landed = Vec::new();
            for chunk in &chunks {
                let mut offsets = chunk.offset..;
                for &(at, bytes) in &chunk.parts {
                    let stream = &mut streams[at];
                    for in_file in stream.piece.range.by_ref().take(bytes) {
                        landed.push((offsets.next().unwrap(), stream.of_piece, in_file));
                    }
                }
                assert_eq!(
                    chunk.offset / window_bytes,
                    (offsets.start - 1) / window_bytes
                );
            }
            assert!(chunks.is_sorted_by_key(|chunk| chunk.offset / window_bytes));
            landed.sort_unstable();
            let wanted = pieces.iter().enumerate().flat_map(|(number, piece)| {
                piece.range.clone().map(move |in_file| (number, in_file))
            });
            assert!(
                landed.into_iter().eq((0..)
                    .zip(wanted)
                    .map(|(offset, (number, in_file))| (offset, number, in_file)))
            );
        }
    }
}
