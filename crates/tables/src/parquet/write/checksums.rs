//! The checksums by which a look-up checks a few pages of a file, without reading the rest.
//!
//! They lie just before the footer, where other readers do not look. `docs/internals/formats.md` has the layout. A *block* is a page
//! with its header, the magic, or a stretch of the page indexes, and the blocks cover all that comes before the list.
//! So the CRC-32 that a manifest has of the whole file proves the list and the footer, and the list proves each block.

use std::ops::Range;

use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::FooterTail;
use skysort_core::formats::Damage;
use skysort_core::formats::manifest::Hashed;

/// What the list ends with. Another layout must have another mark.
const MARK: [u8; 8] = *b"SKYCRC01";
/// The CRC-32 of all the blocks, their number, and the mark.
const TRAILER_BYTES: usize = 16;
/// A block's size and its CRC-32.
const ENTRY_BYTES: usize = 8;

/// The blocks of one file.
pub struct BlockChecksums {
    /// Where each block ends, and its CRC-32.
    blocks: Vec<(u64, u32)>,
}

/// What the end of a Parquet file shows of its [`BlockChecksums`].
pub enum Sought {
    /// It has none: another program wrote it, or a release before 0.10.0.
    Absent,
    /// At least so many of its last bytes are needed.
    Within(u64),
    /// It has these.
    Found(BlockChecksums),
}

/// Where the footer starts in a file's `end`, counted from the last byte.
pub(super) fn footer_bytes(end: &[u8]) -> Option<usize> {
    let tail = FooterTail::try_new(end.last_chunk()?).ok()?;
    Some(tail.metadata_length() + FOOTER_SIZE)
}

/// The list of these `blocks`, as it is stored.
pub(super) fn encode(blocks: &[Hashed]) -> Vec<u8> {
    let all = blocks.iter().copied().fold(Hashed::default(), Hashed::then);
    let entries = blocks.iter().flat_map(|it| [it.bytes as u32, it.crc32]);
    let numbers = entries.chain([all.crc32, blocks.len() as u32]);
    numbers.flat_map(u32::to_le_bytes).chain(MARK).collect()
}

impl BlockChecksums {
    /// Looks in the `end` of a file of `file_bytes`. If the whole file's `crc32` is known, what is found has been
    /// proved by it, and so has all that follows the last block.
    pub fn seek(end: &[u8], file_bytes: u64, crc32: Option<u32>) -> Result<Sought, Damage> {
        let more = |bytes: usize| match bytes as u64 <= file_bytes {
            true => Ok(Sought::Within(bytes as u64)),
            false => Ok(Sought::Absent),
        };
        let Some(after_entries) = footer_bytes(end).map(|it| it + TRAILER_BYTES) else {
            return Ok(Sought::Absent);
        };
        let Some(trailer_start) = end.len().checked_sub(after_entries) else {
            return more(after_entries);
        };
        let (numbers, mark) =
            end[trailer_start..][..TRAILER_BYTES].split_at(TRAILER_BYTES - MARK.len());
        if mark != MARK {
            return Ok(Sought::Absent);
        }
        let (crc_of_blocks, count) = pair(numbers);
        let list_bytes = count as usize * ENTRY_BYTES;
        let Some(start) = trailer_start.checked_sub(list_bytes) else {
            return more(list_bytes + after_entries);
        };
        let mut bytes = 0;
        let entries = end[start..trailer_start].chunks(ENTRY_BYTES).map(pair);
        let blocks = Vec::from_iter(entries.map(|(size, crc32)| {
            bytes += u64::from(size);
            (bytes, crc32)
        }));
        let whole = Hashed {
            bytes,
            crc32: crc_of_blocks,
        }
        .then(Hashed::of(&end[start..]));
        let is_sound = whole.bytes == file_bytes && crc32.is_none_or(|it| it == whole.crc32);
        Damage::unless(is_sound, "its footer fails its checksum")?;
        Ok(Sought::Found(Self { blocks }))
    }

    /// How many last bytes are sound of the `end` that they were found in: all after the blocks, and the blocks before
    /// that, back to one that is cut or damaged.
    pub fn sound_bytes(&self, end: &[u8], file_bytes: u64) -> usize {
        let stored = |range: Range<u64>| {
            let [from, to] = [range.start, range.end]
                .map(|it| end.len().checked_sub((file_bytes - it) as usize));
            end.get(from?..to?)
        };
        let mut unsound = &self.blocks[..];
        while let [.., (start, _), (stop, crc32)] = *unsound
            && stored(start..stop).map(crc32fast::hash) == Some(crc32)
        {
            unsound.split_off_last();
        }
        (file_bytes - unsound.last().map_or(0, |it| it.0)) as usize
    }

    /// The whole blocks that `range` lies in. It must not be empty, nor pass the last block.
    pub fn around(&self, range: &Range<u64>) -> Range<u64> {
        let before = self.blocks.partition_point(|it| it.0 <= range.start);
        let last = self.blocks.partition_point(|it| it.0 < range.end);
        before.checked_sub(1).map_or(0, |it| self.blocks[it].0)..self.blocks[last].0
    }

    /// Fails unless `bytes` are the whole blocks in `range`.
    pub fn check(&self, range: &Range<u64>, mut bytes: &[u8]) -> Result<(), Damage> {
        self.within(range.clone()).try_for_each(|block| {
            block.check(bytes.split_off(..block.bytes as usize).unwrap_or_default())
        })
    }

    /// The blocks in `range`, which starts with one.
    pub(super) fn within(&self, range: Range<u64>) -> impl Iterator<Item = Hashed> {
        let first = self.blocks.partition_point(|it| it.0 <= range.start);
        let mut start = range.start;
        let blocks = self.blocks[first..]
            .iter()
            .take_while(move |it| it.0 <= range.end);
        blocks.map(move |&(end, crc32)| Hashed {
            bytes: end - std::mem::replace(&mut start, end),
            crc32,
        })
    }
}

/// The two numbers in eight `bytes`.
fn pair(bytes: &[u8]) -> (u32, u32) {
    let number = |at: usize| u32::from_le_bytes(bytes.as_chunks().0[at]);
    (number(0), number(1))
}
