//! Dividing a merge into cells of even size.
//!
//! The first key of every block is a regular sample of its source. The *rank* of a sample is the
//! size of all the blocks that start before it in the total order, and each cut is the first sample
//! to reach its share of the whole. A rank is off by less than a block for each source, so whatever
//! the keys are, no cell is larger than its share plus one block more than the merge has sources.

mod ranked;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

pub use self::ranked::{
    Known, Lead, PROBED_SHARE, Seek, Stretch, place as place_ranked, stretches,
};
use crate::band::Run;
use crate::formats::digest::Digest;
use crate::formats::frame::Fingerprint;
use crate::formats::index::Index;
use crate::records::{Place, Point};

/// A boundary between two cells, or the start or end of a merge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    /// Where it lies in the order. The end has no point.
    pub point: Option<Point>,
    /// For each source, the block that may have records on both sides, or an empty range between
    /// two blocks. In the point's own source it is the block that the point names.
    pub straddles: Vec<Range<Place>>,
    /// For each source, that of the blocks that it was placed among.
    pub fingerprints: Vec<Fingerprint>,
    /// If the merge has ready runs, the cut is [a rank](place_ranked) and has no point. Its straddles may then have
    /// several blocks.
    pub lead: Option<Lead>,
    /// If the merge is of a [band](crate::band), the runs that are this cut's sources.
    pub runs: Vec<Run>,
}

/// The indexes of consecutive objects of one source.
#[derive(Clone, Debug, Default)]
pub struct Window {
    /// The number of the first of them.
    pub first_object: u32,
    /// The size of the records in the objects before that.
    pub bytes_before: u64,
    /// Their indexes.
    pub indexes: Vec<Index>,
    /// That of their blocks.
    pub fingerprint: Fingerprint,
}

/// The rank at which `cell` of `cells` starts, in a merge of `bytes`.
pub fn rank(bytes: u64, cells: u32, cell: u32) -> u64 {
    (u128::from(bytes) * u128::from(cell) / u128::from(cells)) as u64
}

/// Which objects of each source must be in the [`Window`]s to place cuts from rank `first` to rank
/// `last`.
///
/// This lets several workers each place some of the cuts, from some of the indexes, and agree.
pub fn objects_needed(sources: &[Digest], first: u64, last: u64) -> Vec<Range<u32>> {
    objects_among(
        &Vec::from_iter(sources.iter().map(Digest::outline)),
        first,
        last,
    )
}

/// The same, from the first key and the size of each object of each source.
pub fn objects_among(sources: &[Vec<(&[u8], u64)>], first: u64, last: u64) -> Vec<Range<u32>> {
    let objects = sources.iter().enumerate().flat_map(|(source, objects)| {
        let objects = objects.iter().enumerate();
        objects.map(move |(object, &(key, _))| (key, source, object))
    });
    let mut objects: Vec<_> = objects.collect();
    objects.sort_unstable();
    let size = |source: usize, object: usize| sources[source][object].1;
    let mut needed = vec![0..0; sources.len()];
    // The rank of an object's start is at least the size of the objects that have ended before it,
    // and at most the size of those that have begun.
    let (mut begun, mut ended) = (0, 0);
    for (_, source, object) in objects {
        if begun <= first {
            needed[source].start = object as u32;
        }
        needed[source].end = object as u32 + 1;
        begun += size(source, object);
        ended += object
            .checked_sub(1)
            .map_or(0, |previous| size(source, previous));
        if ended >= last && begun > first {
            break;
        }
    }
    needed
}

/// The cut for each of the ascending `ranks`. A rank that no sample reaches gives the end.
pub fn place(windows: &[Window], ranks: impl Iterator<Item = u64>) -> Vec<Cut> {
    let mut blocks: Vec<_> = windows
        .iter()
        .map(|window| blocks(window).peekable())
        .collect();
    let mut latest: Vec<Option<IndexedBlock<'_>>> = vec![None; windows.len()];
    let mut heap: BinaryHeap<_> = blocks
        .iter_mut()
        .enumerate()
        .filter_map(|(source, blocks)| Some(Reverse((blocks.peek()?.key, source))))
        .collect();
    let mut reached: u64 = windows.iter().map(|window| window.bytes_before).sum();
    let mut cuts = Vec::new();
    for rank in ranks {
        while reached < rank
            && let Some(Reverse((_, source))) = heap.pop()
        {
            latest[source] = blocks[source].next();
            reached += latest[source]
                .as_ref()
                .map_or(0, |block| block.record_bytes);
            heap.extend(
                blocks[source]
                    .peek()
                    .map(|next| Reverse((next.key, source))),
            );
        }
        let next = heap.peek().map(|Reverse(next)| *next);
        let straddle = |(source, block): (usize, &Option<IndexedBlock<'_>>)| match block {
            None => {
                let start = Place {
                    object: windows[source].first_object,
                    offset: 0,
                };
                start..start
            }
            Some(block) if next.is_some_and(|next| block.may_reach(source, next)) => {
                block.extent.clone()
            }
            Some(block) => block.extent.end..block.extent.end,
        };
        let mut straddles: Vec<_> = latest.iter().enumerate().map(straddle).collect();
        let point = next.and_then(|(_, source)| {
            straddles[source] = blocks[source].peek()?.extent.clone();
            Some(Point {
                source: source as u32,
                place: straddles[source].start,
            })
        });
        let fingerprints = windows.iter().map(|window| window.fingerprint).collect();
        cuts.push(Cut {
            point,
            straddles,
            fingerprints,
            lead: None,
            runs: Vec::new(),
        });
    }
    cuts
}

/// What a source's indexes say of one of its blocks.
#[derive(Clone)]
struct IndexedBlock<'a> {
    key: &'a [u8],
    /// Known at most for the last block of an object.
    last_key: Option<&'a [u8]>,
    record_bytes: u64,
    extent: Range<Place>,
}

impl IndexedBlock<'_> {
    /// Whether this block of `source`, which starts before the sample `next`, may have records
    /// after it.
    fn may_reach(&self, source: usize, next: (&[u8], usize)) -> bool {
        self.last_key
            .is_none_or(|last_key| (last_key, source) > next)
    }
}

fn blocks(window: &Window) -> impl Iterator<Item = IndexedBlock<'_>> {
    window
        .indexes
        .iter()
        .zip(window.first_object..)
        .flat_map(|(index, object)| {
            let mut samples = index.samples().peekable();
            std::iter::from_fn(move || {
                let sample = samples.next()?;
                let is_last = samples.peek().is_none();
                let last_key = index.last_key().filter(|_| is_last);
                let end = match is_last {
                    true => Place {
                        object: object + 1,
                        offset: 0,
                    },
                    false => Place {
                        object,
                        offset: sample.extent.end,
                    },
                };
                let extent = Place {
                    object,
                    offset: sample.extent.start,
                }..end;
                Some(IndexedBlock {
                    key: sample.key,
                    last_key,
                    record_bytes: sample.record_bytes,
                    extent,
                })
            })
        })
}
