//! The merge kernel, and the total order that it follows.

use cmov::Cmov as _;
use serde::{Deserialize, Serialize};

use super::Layout;
use super::layout::{same_start, tag};

/// Where a block starts in a source, which is a sequence of objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The object's number within its source.
    pub object: u32,
    /// Bytes from the start of the object.
    pub offset: u32,
}

/// A point in the total order of a merge: just before the first record of one block.
///
/// Records compare by key, then source, then position in the source. That is input order for equal keys, so a
/// point can divide the records of one key as well as any others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point {
    /// The key of the block's first record.
    pub key: Vec<u8>,
    /// The number of the block's source.
    pub source: u32,
    /// Where the block lies in that source.
    pub place: Place,
}

/// One or more whole records, in order.
#[derive(Debug)]
pub struct Block<B> {
    /// Where they came from.
    pub place: Place,
    /// Their bytes.
    pub records: B,
}

/// The tag of a source that has run out. It loses to every record, since no source has this number.
const SPENT: u128 = u128::MAX;

/// How far ahead of a source's next record its bytes are loaded into the cache.
const PREFETCH_RECORDS: usize = 3;

/// Merges sorted sources of blocks, stably, with a tree of losers.
///
/// Every node holds the tag of the record that lost there: the start of its key, then its source. So a record
/// costs one walk from a leaf to the root over integers, and one copy.
pub struct Merger<S, B> {
    layout: Layout,
    heads: Vec<Head<S, B>>,
    /// The winner at 0 and the losers at `1..heads.len()`. The leaf of source `s` would be at `heads.len() + s`.
    tree: Vec<u128>,
}

struct Head<S, B> {
    source: S,
    block: Option<Block<B>>,
    at: usize,
}

impl<S, B: AsRef<[u8]>> Head<S, B> {
    #[inline]
    fn rest(&self) -> &[u8] {
        self.block
            .as_ref()
            .map_or(&[], |block| &block.records.as_ref()[self.at..])
    }
}

impl<S, B, E> Merger<S, B>
where
    S: Iterator<Item = Result<Block<B>, E>>,
    B: AsRef<[u8]>,
{
    /// Takes the first block of each of one or more sources.
    pub fn new(layout: Layout, sources: impl IntoIterator<Item = S>) -> Result<Self, E> {
        let heads: Vec<_> = sources
            .into_iter()
            .map(|source| Head {
                source,
                block: None,
                at: 0,
            })
            .collect();
        let count = heads.len();
        let mut merger = Self {
            layout,
            heads,
            tree: vec![SPENT; count],
        };
        let mut winners = vec![SPENT; 2 * count];
        for source in 0..count {
            winners[count + source] = merger.next_block(source)?;
        }
        for node in (1..count).rev() {
            let (a, b) = (winners[2 * node], winners[2 * node + 1]);
            (winners[node], merger.tree[node]) = if merger.precedes(a, b) {
                (a, b)
            } else {
                (b, a)
            };
        }
        merger.tree[0] = winners[1];
        Ok(merger)
    }

    /// Copies the next records that come before `until` into `out`, and returns how many bytes that was.
    /// It leaves room for another record only if there is none.
    pub fn fill(&mut self, out: &mut [u8], until: Option<&Point>) -> Result<usize, E> {
        // Tags below this are before `until` for certain. The few others get the full comparison.
        let surely_before = until.map_or(SPENT, |p| {
            tag(
                &p.key,
                if self.layout.tags_decide() {
                    p.source
                } else {
                    0
                },
            )
        });
        let mut filled = 0;
        for slot in out.chunks_exact_mut(self.layout.record_size()) {
            let winner = self.tree[0];
            let source = winner as u32 as usize;
            if winner >= surely_before
                && (winner == SPENT || !until.is_some_and(|p| self.is_before(source, p)))
            {
                break;
            }
            let head = &mut self.heads[source];
            let (record, rest) = head.rest().split_at(slot.len());
            slot.copy_from_slice(record);
            filled += slot.len();
            prefetch(rest, PREFETCH_RECORDS * slot.len());
            let next = (!rest.is_empty()).then(|| self.layout.tag(rest, source as u32));
            head.at += slot.len();
            let next = next.map_or_else(|| self.next_block(source), Ok)?;
            self.replay(source, next);
        }
        Ok(filled)
    }

    #[cold]
    fn next_block(&mut self, source: usize) -> Result<u128, E> {
        let head = &mut self.heads[source];
        // The source may be waiting for this block's memory.
        head.block = None;
        head.block = head.source.next().transpose()?;
        head.at = 0;
        Ok(if head.block.is_some() {
            self.layout.tag(head.rest(), source as u32)
        } else {
            SPENT
        })
    }

    #[inline(always)]
    fn replay(&mut self, source: usize, mut winner: u128) {
        let mut node = (self.heads.len() + source) / 2;
        while node > 0 {
            let rival = self.tree[node];
            // Who wins is a coin toss. LLVM compiles every plain way to choose between two `u128`s to a branch,
            // `select_unpredictable` included, and mispredicting that takes as long as all the rest.
            let rival_wins = self.precedes(rival, winner).into();
            self.tree[node].cmovnz(&winner, rival_wins);
            winner.cmovnz(&rival, rival_wins);
            node /= 2;
        }
        self.tree[0] = winner;
    }

    #[inline(always)]
    fn precedes(&self, a: u128, b: u128) -> bool {
        if !self.layout.tags_decide() && same_start(a, b) {
            self.precedes_by_key(a, b)
        } else {
            a < b
        }
    }

    #[inline(never)]
    fn precedes_by_key(&self, a: u128, b: u128) -> bool {
        let key = |tag: u128| self.layout.key(self.heads[tag as u32 as usize].rest());
        if a == SPENT || b == SPENT {
            a < b
        } else {
            (key(a), a) < (key(b), b)
        }
    }

    fn is_before(&self, source: usize, point: &Point) -> bool {
        let head = &self.heads[source];
        let place = head.block.as_ref().map(|block| block.place);
        (self.layout.key(head.rest()), source as u32, place)
            < (&point.key, point.source, Some(point.place))
    }
}

/// Starts to load the two cache lines from `bytes[at]` on: hundreds of streams are too many for the processor to
/// follow by itself.
#[inline]
fn prefetch(bytes: &[u8], at: usize) {
    prefetch_index::prefetch_index(bytes, at);
    prefetch_index::prefetch_index(bytes, at + 64);
}
