//! Reading a column chunk's pages one at a time, within the decoder's memory.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{CompressionCodec, Encoding};
use parquet::column::page::{Page, PageReader};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;
use skysort_core::records::Pen;

use super::footer::Chunk;
use super::inflate::{self, inflate};
use super::source::GroupBytes;
use super::values::{BATCH_ENTRIES, Pieces, Spelt, Values};
use super::window::Window;
use crate::parquet::datum::{Leaf, MAX_LEVEL, take_varint};
use crate::parquet::fault::{Fault, Result, guarded};
use crate::parquet::hybrid;

/// The entry for a null of each level, and enough after those for any to be copied as a block.
const NULLS: [u8; MAX_LEVEL as usize + Pen::SLACK_BYTES] = {
    let (mut nulls, mut level) = ([0; _], 0);
    while level < nulls.len() {
        nulls[level] = level as u8;
        level += 1;
    }
    nulls
};

/// What is too large, if an [`Allowance`] runs out.
pub(super) const PAGES: &str = "its pages are";

/// The memory that the pages of a row group's columns share.
pub(super) struct Allowance {
    limit: u64,
    used: Cell<u64>,
}

impl Allowance {
    pub fn new(limit: u64) -> Self {
        Self {
            limit,
            used: Cell::new(0),
        }
    }

    pub fn take(&self, bytes: u64) -> Result<()> {
        if self.used.get() + bytes > self.limit {
            return Err(Fault::Memory(PAGES, bytes));
        }
        self.used.set(self.used.get() + bytes);
        Ok(())
    }

    pub fn give_back(&self, bytes: u64) {
        self.used.set(self.used.get() - bytes);
    }
}

/// What is left of a page of data.
pub(super) struct DataPage {
    /// How many entries.
    pub left: u32,
    pub repetitions: hybrid::Reader,
    pub definitions: hybrid::Reader,
    pub values: Values,
}

/// A column chunk, and how to get its bytes.
#[derive(Clone)]
pub(super) struct ChunkSource<'a> {
    pub column: ColumnDescPtr,
    pub chunk: &'a Chunk,
    pub bytes: GroupBytes,
    pub request_bytes: u64,
}

/// The pages of one column chunk.
pub(super) struct Pages<'a> {
    source: ChunkSource<'a>,
    /// Whether it began after the chunk's first page, and has not yet looked for a dictionary there.
    has_skipped: bool,
    /// Where the last page lies in the file.
    pub last: Range<u64>,
    window: Window,
    reader: SerializedPageReader<Window>,
    /// The pages' codec, if the reader leaves them compressed.
    codec: Option<CompressionCodec>,
    allowance: &'a Allowance,
    /// What the last page of data took of the allowance.
    page_bytes: u64,
    dictionary_bytes: u64,
    /// Its entries are followed by [`NULLS`].
    pub dictionary: Pieces,
}

impl<'a> Pages<'a> {
    /// Those that start at `offset` in the file.
    pub fn new(source: ChunkSource<'a>, offset: u64, allowance: &'a Allowance) -> Result<Self> {
        let ChunkSource { column, chunk, .. } = &source;
        let window = Window::new(
            source.bytes.clone(),
            offset..chunk.range.end,
            source.request_bytes,
        );
        let codec = Some(chunk.codec).filter(|&codec| inflate::is_ours(codec));
        let metadata = ColumnChunkMetaData::builder(column.clone())
            .set_compression_codec(codec.map_or(chunk.codec, |_| CompressionCodec::UNCOMPRESSED))
            .set_data_page_offset(offset as i64)
            .set_total_compressed_size((chunk.range.end - offset) as i64)
            .build()?;
        Ok(Self {
            reader: SerializedPageReader::new(Arc::new(window.clone()), &metadata, 0, None)?,
            has_skipped: offset > chunk.range.start,
            last: offset..offset,
            source,
            dictionary_bytes: 0,
            window,
            codec,
            allowance,
            page_bytes: 0,
            dictionary: Pieces {
                bytes: NULLS.into(),
                ..Pieces::default()
            },
        })
    }

    /// The next page of data, after any that lie wholly within a `gap` of so many entries, which loses theirs. The caller
    /// must have dropped the one before.
    pub fn next(&mut self, gap: &mut u64) -> Result<Option<DataPage>> {
        loop {
            self.allowance
                .give_back(std::mem::take(&mut self.page_bytes));
            let Some([plain_bytes, stored_bytes]) = self.next_sizes()? else {
                return Ok(None);
            };
            if *gap > 0
                && let Some(next) = guarded(|| self.reader.peek_next_page())?
                && let Some(entries) = next
                    .num_levels
                    .filter(|&it| !next.is_dict && it as u64 <= *gap)
            {
                *gap -= entries as u64;
                self.allowance.take(stored_bytes)?;
                guarded(|| self.reader.skip_next_page())?;
                self.window.advance(stored_bytes as usize)?;
                self.allowance.give_back(stored_bytes);
                continue;
            }
            self.hold(plain_bytes)?;
            self.allowance.take(stored_bytes)?;
            let mut page = guarded(|| self.reader.get_next_page())?;
            if let Some((codec, page)) = self.codec.zip(page.as_mut()) {
                inflate(codec, page, plain_bytes)?;
            }
            self.allowance.give_back(stored_bytes);
            self.last = self.last.end..self.window.position();
            match page {
                Some(Page::DictionaryPage {
                    buf, num_values, ..
                }) => self.load_dictionary(buf, num_values)?,
                page => return page.map(|page| self.open(&page)).transpose(),
            }
        }
    }

    /// The next page's size when decompressed, and as stored. The library would allocate both
    /// without asking. They are the second and third fields of the header, in Thrift's compact
    /// form.
    fn next_sizes(&self) -> Result<Option<[u64; 2]>> {
        const NEXT_FIELD_IS_I32: u8 = 0x15;
        const THREE_FIELDS_BYTES: usize = 18;
        let header = self.window.peek(THREE_FIELDS_BYTES)?;
        let mut rest = &header[..];
        let mut field = || {
            rest = rest.strip_prefix(&[NEXT_FIELD_IS_I32])?;
            take_varint(&mut rest)
                .filter(|zigzag| zigzag % 2 == 0)
                .map(|zigzag| zigzag / 2)
        };
        match [field(), field(), field()] {
            [Some(_), Some(plain), Some(stored)] => Ok(Some([plain, stored])),
            _ if header.is_empty() => Ok(None),
            _ => Err(Fault::damaged("a page has no header")),
        }
    }

    /// Takes `bytes` of the allowance until the next page.
    fn hold(&mut self, bytes: u64) -> Result<()> {
        self.allowance
            .take(bytes)
            .map(|()| self.page_bytes += bytes)
    }

    fn load_dictionary(&mut self, bytes: Bytes, count: u32) -> Result<()> {
        if self.dictionary.count() > 0 {
            return Err(Fault::damaged("it has two dictionaries"));
        }
        // An entry is at most a byte longer than a plain value, and has a bound of four.
        let room = bytes.len() + count as usize;
        let held_bytes = room as u64 + 4 * u64::from(count);
        self.allowance.take(held_bytes)?;
        self.dictionary_bytes += held_bytes;
        let (leaf, dictionary) = (Leaf::of(&self.source.column), &mut self.dictionary);
        dictionary.bytes.clear();
        dictionary.bytes.reserve_exact(room + NULLS.len());
        dictionary.bounds.reserve_exact(count as usize);
        let mut values = Spelt::new(&self.source.column, Encoding::PLAIN, bytes, || Ok(count))?;
        let levels = [leaf.defined.into(); BATCH_ENTRIES];
        while let left @ 1.. = count as usize - dictionary.count() {
            values.fill(leaf, &levels[..left.min(BATCH_ENTRIES)], dictionary)?;
        }
        dictionary.bytes.extend_from_slice(&NULLS);
        Ok(())
    }

    fn open(&mut self, page: &Page) -> Result<DataPage> {
        let (leaf, mut bytes) = (Leaf::of(&self.source.column), page.buffer().clone());
        let [repetitions, definitions] = match *page {
            Page::DataPage {
                rep_level_encoding,
                def_level_encoding,
                ..
            } => [
                take_sized_levels(&mut bytes, rep_level_encoding, leaf.depth)?,
                take_sized_levels(&mut bytes, def_level_encoding, leaf.defined)?,
            ],
            Page::DataPageV2 {
                rep_levels_byte_len,
                def_levels_byte_len,
                ..
            } => [
                take_levels(&mut bytes, rep_levels_byte_len, leaf.depth)?,
                take_levels(&mut bytes, def_levels_byte_len, leaf.defined)?,
            ],
            Page::DictionaryPage { .. } => unreachable!("the caller loads dictionaries"),
        };
        let (left, encoding) = (page.num_values(), page.encoding());
        if matches!(
            encoding,
            Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY
        ) && std::mem::take(&mut self.has_skipped)
        {
            let mut first = Self::new(
                self.source.clone(),
                self.source.chunk.range.start,
                self.allowance,
            )?;
            first.next(&mut 0)?;
            std::mem::swap(&mut self.dictionary, &mut first.dictionary);
            std::mem::swap(&mut self.dictionary_bytes, &mut first.dictionary_bytes);
        }
        if let Encoding::DELTA_BYTE_ARRAY | Encoding::DELTA_LENGTH_BYTE_ARRAY = encoding {
            // The library decodes the sizes of all the prefixes and suffixes at once.
            self.hold(8 * u64::from(left))?;
        }
        let count_values = || {
            let mut levels = definitions.clone();
            (0..left)
                .map(|_| Ok(u32::from(levels.next()? == u32::from(leaf.defined))))
                .sum()
        };
        Ok(DataPage {
            left,
            values: Values::new(&self.source.column, encoding, bytes, count_values)?,
            repetitions,
            definitions,
        })
    }
}

impl Drop for Pages<'_> {
    fn drop(&mut self) {
        self.allowance
            .give_back(self.page_bytes + self.dictionary_bytes);
    }
}

/// Takes levels up to `max` that follow their size, as in the first version of pages.
fn take_sized_levels(bytes: &mut Bytes, encoding: Encoding, max: u8) -> Result<hybrid::Reader> {
    if max == 0 {
        return Ok(hybrid::Reader::zeros());
    }
    if encoding != Encoding::RLE {
        return Err(Fault::Refused(format!(
            "its levels have the obsolete encoding {encoding}. Rewrite the file with a newer tool"
        )));
    }
    let size = bytes::Buf::try_get_u32_le(bytes).unwrap_or(u32::MAX);
    take_levels(bytes, size, max)
}

fn take_levels(bytes: &mut Bytes, size: u32, max: u8) -> Result<hybrid::Reader> {
    if size as usize > bytes.len() {
        return Err(Fault::damaged("a page ends within its levels"));
    }
    let levels = bytes.split_to(size as usize);
    Ok(match max {
        0 => hybrid::Reader::zeros(),
        _ => hybrid::Reader::new(levels, hybrid::bit_width(max.into())),
    })
}
