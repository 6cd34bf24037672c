//! The requests that read the input, and when each is made.
//!
//! The engine opens a stream once it has memory to read into. Small files overlap by themselves.
//! A run of large files is read in a few lanes side by side, since one connection may be slow.

use std::collections::VecDeque;
use std::ops::Range;

use futures::future::try_join_all;
use skysort_core::input::{Lanes, Piece};
use skysort_engine::store::{READS_OF_DAMAGE, Store, StoreError};
use tokio_util::task::AbortOnDropHandle;

use crate::records::{Marker, PROBE};

/// As in the engine: the lanes of a run, and the fewest chunks that make one worth its request.
const LANES: u64 = Lanes::ALL.get() as u64;
const FEWEST_CHUNKS_IN_LANE: u64 = 8;
/// However tiny the files. The engine's `Store` lets far fewer requests out at once.
const MOST_BATCHES_AHEAD: usize = 256;

/// The sizes that decide how a split is read.
#[derive(Clone, Copy)]
pub struct Limits {
    pub chunk_bytes: u64,
    /// The memory that downloads have ahead of the sort.
    pub ahead_bytes: u64,
    pub run_bytes: u64,
    pub lanes: u64,
}

/// Streams that are opened together and read side by side.
#[derive(Debug, Default)]
pub struct Batch {
    pub bytes: u64,
    /// For each stream, the number of its piece in the split.
    pub streams: Vec<usize>,
    pub ends_run: bool,
}

/// What each stream of a batch gave: nothing if it was misread.
type Markers = Result<Vec<Option<Marker>>, StoreError>;

/// Opens batches ahead of their turns.
pub struct Reads {
    input: Store,
    ahead_bytes: u64,
    waiting: VecDeque<(u64, Vec<Piece>)>,
    opened: VecDeque<(u64, AbortOnDropHandle<Markers>)>,
    opened_bytes: u64,
}

/// The batches that read a split, in order. Its pieces have records of these `sizes`.
pub fn batches(sizes: &[u64], limits: Limits) -> Vec<Batch> {
    let mut starts = vec![0];
    for size in sizes {
        starts.push(starts[starts.len() - 1] + size);
    }
    let bytes = starts[sizes.len()];
    if bytes == 0 {
        return vec![Batch {
            ends_run: true,
            ..Batch::default()
        }];
    }
    let within = |range: &Range<u64>| {
        let first = starts.partition_point(|&start| start <= range.start) - 1;
        first..starts.partition_point(|&start| start < range.end)
    };
    let are_small = bytes / sizes.len() as u64 * LANES <= limits.ahead_bytes;
    let mut batches = Vec::new();
    for run in cut(0..bytes, limits.run_bytes) {
        if are_small {
            batches.extend(within(&run).map(|piece| Batch {
                bytes: starts[piece + 1].min(run.end) - starts[piece].max(run.start),
                streams: vec![piece],
                ends_run: starts[piece + 1] >= run.end,
            }));
            continue;
        }
        let bytes = run.end - run.start;
        let lanes =
            (bytes.div_ceil(limits.chunk_bytes) / FEWEST_CHUNKS_IN_LANE).clamp(1, limits.lanes);
        let streams = Vec::from_iter(cut(run, bytes.div_ceil(lanes)).flat_map(|it| within(&it)));
        // Each lane opens its next file only as it nears the end of the one before.
        let count = (streams.len() as u64 / lanes).max(1);
        let share = |whole: u64, number: u64| whole * number / count;
        let stream_at = |number| share(streams.len() as u64, number) as usize;
        batches.extend((0..count).map(|number| Batch {
            bytes: share(bytes, number + 1) - share(bytes, number),
            streams: streams[stream_at(number)..stream_at(number + 1)].to_vec(),
            ends_run: number + 1 == count,
        }));
    }
    batches
}

/// `range`, in parts of `bytes`.
fn cut(range: Range<u64>, bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range
        .step_by(bytes as usize)
        .map(move |start| start..end.min(start.saturating_add(bytes)))
}

impl Reads {
    pub fn new(input: Store, ahead_bytes: u64) -> Self {
        Self {
            input,
            ahead_bytes,
            waiting: VecDeque::new(),
            opened: VecDeque::new(),
            opened_bytes: 0,
        }
    }

    /// Queues `batch`, of the split with these `pieces`.
    pub fn push(&mut self, batch: &Batch, pieces: &[Piece]) {
        let streams = batch.streams.iter().map(|&piece| pieces[piece].clone());
        self.waiting.push_back((batch.bytes, streams.collect()));
    }

    /// Opens the batches that have memory, while the present one still takes `held_bytes` of it.
    pub fn open_ahead(&mut self, held_bytes: u64) {
        while held_bytes + self.opened_bytes <= self.ahead_bytes
            && self.opened.len() < MOST_BATCHES_AHEAD
            && let Some((bytes, pieces)) = self.waiting.pop_front()
        {
            // A misread can be put right on the spot if the whole piece is still in memory.
            let tries = if bytes <= self.ahead_bytes / LANES {
                READS_OF_DAMAGE
            } else {
                1
            };
            let input = self.input.clone();
            let reads = pieces
                .into_iter()
                .map(|piece| read(input.clone(), piece, tries));
            let task = tokio::spawn(try_join_all(reads));
            self.opened.push_back((bytes, AbortOnDropHandle::new(task)));
            self.opened_bytes += bytes;
        }
    }

    /// How much of the batches that have been opened ahead has memory to arrive in.
    pub fn bytes_ahead(&self) -> u64 {
        self.opened_bytes.min(self.ahead_bytes)
    }

    /// Waits for the next batch's streams.
    pub async fn next(&mut self) -> Markers {
        self.open_ahead(0);
        let (bytes, task) = self.opened.pop_front().expect("the batch was queued");
        self.opened_bytes -= bytes;
        task.await.expect("reading does not panic")
    }
}

async fn read(input: Store, piece: Piece, tries: u32) -> Result<Option<Marker>, StoreError> {
    // Only the reader of a whole file can tell that it has misread.
    for _ in 0..if piece.is_whole() { tries } else { 1 } {
        let reader = input.open(&piece.path, PROBE, Some(&piece.etag)).await?;
        if let Some(marker) = Marker::decode(&reader.read_to_end().await?) {
            return Ok(Some(marker));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn streams(file_bytes: u64, files: usize) -> Vec<(u64, Vec<usize>)> {
        let limits = Limits {
            chunk_bytes: 1,
            ahead_bytes: 120,
            run_bytes: 600,
            lanes: LANES,
        };
        let batches = batches(&vec![file_bytes; files], limits).into_iter();
        batches.map(|batch| (batch.bytes, batch.streams)).collect()
    }

    #[test]
    fn small_files_take_a_request_each_and_large_ones_one_for_each_lane() {
        assert_eq!(streams(40, 2), [(40, vec![0]), (40, vec![1])]);
        assert_eq!(
            streams(450, 2),
            [(600, vec![0, 0, 0, 1]), (300, vec![1, 1, 1])]
        );
        assert_eq!(
            streams(100, 6),
            [(300, vec![0, 1, 2]), (300, vec![3, 4, 5])]
        );
    }
}
