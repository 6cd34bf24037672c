//! Encoding the pages of one column chunk, and holding them until the row group is written.

use std::collections::VecDeque;
use std::io::{self, Read, Write};

use bytes::{Buf, Bytes};
use parquet::basic::{Encoding, EncodingMask, PageType, Type as Physical};
use parquet::column::page::{CompressedPage, Page as StoredPage, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, OffsetIndexBuilder, PageEncodingStats};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::writer::{SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;
use skysort_core::formats::manifest::Hashed;

use super::codec::{Codec, Search};
use super::dictionary::Dictionary;
use super::page::{Page, with_values};
use super::statistics::Bounds;

/// What the columns of a file use in turn.
pub(super) struct Tools {
    pub codec: Codec,
    pub allows_deltas: bool,
    /// What each column's dictionary may take.
    pub dictionary_bytes: usize,
    /// What is left for those that need more.
    pub spare_dictionary_bytes: usize,
    /// The page in hand, before compression.
    pub encoded: Vec<u8>,
    pub indices: Vec<u16>,
}

/// A page as it will be in the file.
struct Finished {
    /// With its header.
    bytes: Bytes,
    hashed: Hashed,
    plain_bytes: usize,
    kind: (PageType, Encoding),
    rows: usize,
}

pub(super) struct Chunk {
    column: ColumnDescPtr,
    /// Once a page has done without it, so do the rest.
    dictionary: Option<Dictionary>,
    /// What the dictionary has of the spare bytes.
    borrowed_bytes: usize,
    pages: VecDeque<Finished>,
    bounds: Bounds,
    entry_count: usize,
    /// The size of the finished pages.
    pub bytes: usize,
}

impl Chunk {
    pub fn new(column: ColumnDescPtr) -> Self {
        Self {
            dictionary: (column.physical_type() != Physical::BOOLEAN).then(Dictionary::default),
            borrowed_bytes: 0,
            pages: VecDeque::new(),
            bounds: Bounds::new(&column),
            entry_count: 0,
            bytes: 0,
            column,
        }
    }

    pub fn add(&mut self, page: &mut Page, tools: &mut Tools) -> Result<()> {
        self.entry_count += page.entry_count();
        let encoding = self.encode(page, tools)?;
        let search = match (&self.dictionary, encoding) {
            (Some(dictionary), Encoding::RLE_DICTIONARY) => {
                let distinct = dictionary.distinct(&tools.indices);
                self.bounds.add(page, distinct);
                &mut Search::thorough()
            }
            _ => {
                with_values!(page, values => self.bounds.add(page, values));
                &mut page.search
            }
        };
        let stored = StoredPage::DataPage {
            buf: tools.codec.compress(&tools.encoded, search)?,
            num_values: page.entry_count() as u32,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let finished = self.finish_page(stored, tools.encoded.len(), page.rows)?;
        self.pages.push_back(finished);
        Ok(())
    }

    /// Puts the levels and values of `page` in `tools`, and says how the values are encoded.
    fn encode(&mut self, page: &mut Page, tools: &mut Tools) -> Result<Encoding> {
        let (physical, is_first) = (self.column.physical_type(), self.pages.is_empty());
        let is_trial = is_first && page.choice.begin_chunk(page.value_count);
        if is_trial && tools.allows_deltas {
            page.choice = page.choice.try_deltas(page, physical, &mut tools.codec)?;
        }
        self.dictionary.take_if(|_| page.choice.shuns_dictionary);
        tools.encoded.clear();
        page.write_levels(&mut tools.encoded);
        if let Some(dictionary) = self.dictionary.as_mut().filter(|_| page.value_count > 0) {
            let (own_bytes, indices) = (tools.dictionary_bytes, &mut tools.indices);
            let spare_bytes = tools.spare_dictionary_bytes + self.borrowed_bytes;
            let fits = with_values!(page, values => dictionary.encode(values, own_bytes + spare_bytes, indices));
            if fits
                && is_trial
                && !page.choice.dictionary_pays(
                    (page, physical),
                    (dictionary, indices),
                    &mut tools.codec,
                )?
            {
                (page.choice.shuns_dictionary, self.dictionary) = (true, None);
            } else if fits {
                self.borrowed_bytes = dictionary.bytes().saturating_sub(own_bytes);
                tools.spare_dictionary_bytes = spare_bytes - self.borrowed_bytes;
                dictionary.write_indices(indices, &mut tools.encoded);
                return Ok(Encoding::RLE_DICTIONARY);
            }
            self.end_dictionary(tools)?;
        }
        Ok(page.choice.write(page, physical, &mut tools.encoded))
    }

    /// Makes the dictionary the first page, if any page uses it.
    fn end_dictionary(&mut self, tools: &mut Tools) -> Result<()> {
        tools.spare_dictionary_bytes += std::mem::take(&mut self.borrowed_bytes);
        let Some(dictionary) = self.dictionary.take().filter(|d| d.len() > 0) else {
            return Ok(());
        };
        let stored = StoredPage::DictionaryPage {
            buf: tools
                .codec
                .compress(dictionary.plain(), &mut Search::thorough())?,
            num_values: dictionary.len() as u32,
            encoding: Encoding::PLAIN,
            is_sorted: false,
        };
        let finished = self.finish_page(stored, dictionary.plain().len(), 0)?;
        self.pages.push_front(finished);
        Ok(())
    }

    fn finish_page(
        &mut self,
        page: StoredPage,
        plain_bytes: usize,
        rows: usize,
    ) -> Result<Finished> {
        const MAX_HEADER_BYTES: usize = 40;
        let kind = (page.page_type(), page.encoding());
        let mut sink =
            TrackedWrite::new(Vec::with_capacity(MAX_HEADER_BYTES + page.buffer().len()));
        let written = SerializedPageWriter::new(&mut sink)
            .write_page(CompressedPage::new(page, plain_bytes))?;
        self.bytes += written.compressed_size;
        let bytes = sink.into_inner()?;
        Ok(Finished {
            hashed: Hashed::of(&bytes),
            bytes: bytes.into(),
            plain_bytes: written.uncompressed_size,
            kind,
            rows,
        })
    }

    /// Writes the chunk, which has `rows`, as the next of `group`. Gives the checksum of each page.
    pub fn write<W: Write + Send>(
        mut self,
        rows: usize,
        tools: &mut Tools,
        group: &mut SerializedRowGroupWriter<'_, W>,
    ) -> Result<Vec<Hashed>> {
        self.end_dictionary(tools)?;
        let (mut offsets, mut offset) = (OffsetIndexBuilder::new(), 0);
        for page in &self.pages {
            if page.kind.0 == PageType::DATA_PAGE {
                offsets.append_offset_and_size(offset, page.bytes.len() as i32);
                offsets.append_row_count(page.rows as i64);
            }
            offset += page.bytes.len() as i64;
        }
        let summary = ColumnCloseResult {
            bytes_written: self.bytes as u64,
            rows_written: rows as u64,
            metadata: self.metadata(&tools.codec)?,
            bloom_filter: None,
            column_index: self.bounds.column_index()?,
            offset_index: Some(offsets.build()),
        };
        let hashed = self.pages.iter().map(|page| page.hashed).collect();
        group.append_column(
            &Joined(self.pages.into_iter().map(|page| page.bytes).collect()),
            summary,
        )?;
        Ok(hashed)
    }

    /// Its offsets are from the start of the chunk.
    fn metadata(&self, codec: &Codec) -> Result<ColumnChunkMetaData> {
        let mut counts: Vec<PageEncodingStats> = Vec::new();
        for &Finished { kind, .. } in &self.pages {
            match counts
                .iter_mut()
                .find(|c| (c.page_type, c.encoding) == kind)
            {
                Some(counted) => counted.count += 1,
                None => counts.push(PageEncodingStats {
                    page_type: kind.0,
                    encoding: kind.1,
                    count: 1,
                }),
            }
        }
        let encodings = counts
            .iter()
            .map(|counted| &counted.encoding)
            .chain([&Encoding::RLE]);
        let dictionary = self
            .pages
            .front()
            .filter(|page| page.kind.0 == PageType::DICTIONARY_PAGE);
        ColumnChunkMetaData::builder(self.column.clone())
            .set_compression_codec(codec.name())
            .set_encodings_mask(EncodingMask::new_from_encodings(encodings))
            .set_page_encoding_stats(counts)
            .set_num_values(self.entry_count as i64)
            .set_total_compressed_size(self.bytes as i64)
            .set_total_uncompressed_size(
                self.pages.iter().map(|page| page.plain_bytes as i64).sum(),
            )
            .set_dictionary_page_offset(dictionary.map(|_| 0))
            .set_data_page_offset(dictionary.map_or(0, |page| page.bytes.len() as i64))
            .set_statistics(self.bounds.statistics())
            .build()
    }
}

/// A chunk's pages, which the library reads once from the start. Joining them would hold them
/// twice.
#[derive(Clone)]
struct Joined(VecDeque<Bytes>);

impl Read for Joined {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.pop_front_if(|page| page.is_empty());
        self.0
            .front_mut()
            .map_or(Ok(0), |page| page.reader().read(buffer))
    }
}

impl Length for Joined {
    fn len(&self) -> u64 {
        self.0.iter().map(|page| page.len() as u64).sum()
    }
}

impl ChunkReader for Joined {
    type T = Self;

    fn get_read(&self, start: u64) -> Result<Self> {
        let mut reader = self.clone();
        io::copy(&mut reader.by_ref().take(start), &mut io::sink())?;
        Ok(reader)
    }

    fn get_bytes(&self, start: u64, size: usize) -> Result<Bytes> {
        let mut bytes = vec![0; size];
        self.get_read(start)?.read_exact(&mut bytes)?;
        Ok(bytes.into())
    }
}
