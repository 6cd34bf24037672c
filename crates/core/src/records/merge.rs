//! The merge kernel, and the total order that it follows.

use cmov::Cmov as _;
use serde::{Deserialize, Serialize};

use super::framing::{Form, Framing, RowFraming, prefetch, same_key_bits};
use super::short::copy_at_least;
use super::{Layout, Packed, code};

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
/// Records compare by key, then source, then position in the source. That is input order for equal
/// keys, so a point can divide the records of one key as well as any others. It needs no key: a
/// merge has come to it when that record is next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point {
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

/// How far ahead of a source's next record its bytes are loaded into the cache. Hundreds of streams are
/// too many for the processor to follow by itself.
const PREFETCH_RECORDS: usize = 3;

/// Merges sorted sources of blocks, stably, with a tree of losers.
///
/// Every node holds the tag of the record that lost there: its key, or if that is too long its
/// [`code`] against the record that beat it, and then its source. So a record costs one walk from a
/// leaf to the root over integers, and one copy.
pub struct Merger<S, B> {
    form: Form,
    heads: Vec<Head<S, B>>,
    /// The winner at 0 and the losers at `1..heads.len()`. The leaf of source `s` would be at
    /// `heads.len() + s`.
    tree: Vec<u128>,
    /// The key of the last record of a block that has been let go.
    last_key: Vec<u8>,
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

    /// The point at the start of its block, if it is the head of `source`.
    fn point(&self, source: usize) -> Option<Point> {
        Some(Point {
            source: source as u32,
            place: self.block.as_ref()?.place,
        })
    }

    fn next_block<E>(&mut self) -> Result<(), E>
    where
        S: Iterator<Item = Result<Block<B>, E>>,
    {
        // The source may be waiting for this block's memory.
        self.block = None;
        self.block = self.source.next().transpose()?;
        self.at = 0;
        Ok(())
    }
}

impl<S, B, E> Merger<S, B>
where
    S: Iterator<Item = Result<Block<B>, E>>,
    B: AsRef<[u8]>,
{
    /// Takes the first block of each source.
    pub fn new(layout: Layout, sources: impl IntoIterator<Item = S>) -> Result<Self, E> {
        Self::of(layout.into(), sources)
    }

    /// Like [`new`](Self::new), for sources of packed records, which stay packed.
    pub fn packed(packed: Packed, sources: impl IntoIterator<Item = S>) -> Result<Self, E> {
        Self::of(Form::Packed(packed), sources)
    }

    fn of(form: Form, sources: impl IntoIterator<Item = S>) -> Result<Self, E> {
        let heads: Vec<_> = sources
            .into_iter()
            .map(|source| Head {
                source,
                block: None,
                at: 0,
            })
            .collect();
        let mut merger = Self {
            form,
            tree: vec![SPENT; heads.len().max(1)],
            heads,
            last_key: Vec::new(),
        };
        match form {
            Form::Fixed(fixed) => merger.build(fixed)?,
            Form::Rows => merger.build(RowFraming)?,
            Form::Packed(packed) => merger.build(packed)?,
        }
        Ok(merger)
    }

    /// The number of the source that has the next record, unless all have run out.
    pub fn next_source(&self) -> Option<usize> {
        (self.tree[0] != SPENT).then_some(self.tree[0] as u32 as usize)
    }

    /// Copies the next records that come before `until` into `out`, and returns how many bytes that
    /// was. It stops only there, at the end, or at a record that does not fit. It may write over the rest of `out`.
    pub fn fill(&mut self, out: &mut [u8], until: Option<Point>) -> Result<usize, E> {
        self.fill_while(out, until, |_| true)
    }

    /// Like [`fill`](Self::fill), but it also stops at a record whose size `admit` declines.
    pub fn fill_while(
        &mut self,
        out: &mut [u8],
        until: Option<Point>,
        mut admit: impl FnMut(usize) -> bool,
    ) -> Result<usize, E> {
        let mut filled = 0;
        self.take_from_blocks(
            until,
            #[inline(always)]
            |bytes, len| {
                let fits = filled + len <= out.len() && admit(len);
                if fits {
                    copy_at_least(&mut out[filled..], bytes, len);
                    filled += len;
                }
                Ok(fits)
            },
        )?;
        Ok(filled)
    }

    /// Offers `take` the records that come before `until`, until it declines one, which stays next.
    /// The sources must include the block that `until` names.
    #[inline]
    pub fn take_while(
        &mut self,
        until: Option<Point>,
        mut take: impl FnMut(&[u8]) -> Result<bool, E>,
    ) -> Result<(), E> {
        self.take_from_blocks(until, |bytes, len| take(&bytes[..len]))
    }

    /// Like [`take_while`](Self::take_while), but `take` gets all that is left of the record's block, and
    /// the record's size. It can then move a fixed number of bytes, which is quicker.
    #[inline(always)]
    pub(crate) fn take_from_blocks(
        &mut self,
        until: Option<Point>,
        take: impl FnMut(&[u8], usize) -> Result<bool, E>,
    ) -> Result<(), E> {
        match self.form {
            Form::Fixed(fixed) => self.take_with(fixed, until, take),
            Form::Rows => self.take_with(RowFraming, until, take),
            Form::Packed(packed) => self.take_with(packed, until, take),
        }
    }

    fn build(&mut self, framing: impl Framing) -> Result<(), E> {
        let count = self.heads.len();
        let mut winners = vec![SPENT; 2 * count];
        for (source, head) in self.heads.iter_mut().enumerate() {
            head.next_block()?;
            winners[count + source] = tag(framing, head.rest(), None, source);
        }
        for node in (1..count).rev() {
            (winners[node], self.tree[node]) = play(
                framing,
                &self.heads,
                winners[2 * node],
                winners[2 * node + 1],
            );
        }
        self.tree[0] = winners.get(1).copied().unwrap_or(SPENT);
        Ok(())
    }

    #[inline(always)]
    fn take_with(
        &mut self,
        framing: impl Framing,
        until: Option<Point>,
        mut take: impl FnMut(&[u8], usize) -> Result<bool, E>,
    ) -> Result<(), E> {
        while self.tree[0] != SPENT {
            let last = self.tree[0];
            let source = last as u32 as usize;
            let head = &mut self.heads[source];
            if head.at == 0 && head.point(source) == until {
                break;
            }
            let mut rest = head.rest();
            let mut at = head.at;
            // A record that has the key of the one before it wins every match that that one did.
            let mut winner = loop {
                let record = framing.record(rest);
                if !take(rest, record.len())? {
                    head.at = at;
                    return Ok(());
                }
                rest = &rest[record.len()..];
                prefetch(rest, PREFETCH_RECORDS * record.len(), record.len());
                if rest.is_empty() {
                    head.at = at;
                    break self.leave_block(framing, source)?;
                }
                at += record.len();
                let next = tag(framing, rest, Some(framing.key(record)), source);
                if !framing.tags_decide() || next != last {
                    head.at = at;
                    break next;
                }
            };
            let (heads, tree) = (&self.heads[..], &mut self.tree[..]);
            let mut node = (tree.len() + source) / 2;
            if framing.tags_decide() {
                // A loop of its own, which tests nothing else.
                while let Some(loser) = tree.get_mut(node).filter(|_| node > 0) {
                    (winner, *loser) = by_tag(winner, *loser);
                    node /= 2;
                }
            }
            while node > 0 {
                (winner, tree[node]) = play(framing, heads, winner, tree[node]);
                node /= 2;
            }
            tree[0] = winner;
        }
        Ok(())
    }

    /// Moves `source` past the last record of its block, and returns its next tag.
    #[cold]
    fn leave_block(&mut self, framing: impl Framing, source: usize) -> Result<u128, E> {
        let head = &mut self.heads[source];
        framing.key(head.rest()).clone_into(&mut self.last_key);
        head.next_block()?;
        Ok(tag(framing, head.rest(), Some(&self.last_key), source))
    }
}

/// The tags of the winner and of the loser.
#[inline(always)]
fn play<S, B: AsRef<[u8]>>(
    framing: impl Framing,
    heads: &[Head<S, B>],
    a: u128,
    b: u128,
) -> (u128, u128) {
    if !framing.tags_decide() && same_key_bits(a, b) && a != SPENT && !code::is_duplicate(a) {
        return by_key(framing, heads, a, b);
    }
    by_tag(a, b)
}

/// Who wins is a coin toss. LLVM compiles every plain way to choose between two `u128`s to a branch,
/// `select_unpredictable` included, and mispredicting that takes as long as all the rest.
#[inline(always)]
fn by_tag(a: u128, b: u128) -> (u128, u128) {
    let (mut winner, mut loser) = (a, b);
    let b_wins = (b < a).into();
    winner.cmovnz(&b, b_wins);
    loser.cmovnz(&a, b_wins);
    (winner, loser)
}

#[inline(never)]
fn by_key<S, B: AsRef<[u8]>>(
    framing: impl Framing,
    heads: &[Head<S, B>],
    a: u128,
    b: u128,
) -> (u128, u128) {
    let key = |tag: u128| framing.key(heads[tag as u32 as usize].rest());
    let (order, code) = code::break_tie(a, key(a), key(b));
    let (winner, loser) = if order.then(a.cmp(&b)).is_lt() {
        (a, b)
    } else {
        (b, a)
    };
    (winner, code | u128::from(loser as u32))
}

/// The tag of the record that `bytes` starts with, if any. It follows the key `before` in `source`.
#[inline(always)]
fn tag(framing: impl Framing, bytes: &[u8], before: Option<&[u8]>, source: usize) -> u128 {
    if bytes.is_empty() {
        return SPENT;
    }
    if framing.tags_decide() {
        return framing.tag(bytes, 0, source as u32);
    }
    let key = framing.key(bytes);
    // `map_or_else` is not inlined here.
    let code = match before {
        Some(base) => code::against(base, key),
        None => code::first(key),
    };
    code | source as u128
}
