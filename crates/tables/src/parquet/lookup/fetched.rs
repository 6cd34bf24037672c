//! The parts of a file that have been read.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::buf::Reader;
use bytes::{Buf, Bytes};
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{ChunkReader, Length};

use crate::File;
use crate::parquet::fault::{self, Fault};

/// A file to print.
pub trait Source: File {
    /// The bytes in each of `ranges`. A store is asked for them all at once.
    fn read_each(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        ranges.iter().map(|it| self.read(it.clone())).collect()
    }
}

impl Source for (String, Bytes) {}

/// Some ranges of a file, as the Parquet library takes a file.
#[derive(Clone)]
pub(crate) struct Fetched {
    file: Arc<dyn Source>,
    /// Each range's start and bytes.
    ranges: Vec<(u64, Bytes)>,
}

impl Fetched {
    pub(super) fn new(file: &Arc<dyn Source>) -> Self {
        Self {
            file: Arc::clone(file),
            ranges: Vec::new(),
        }
    }

    /// Reads those of `ranges` that it lacks.
    pub(super) fn add(
        &mut self,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> fault::Result<()> {
        let lacks = |it: &Range<u64>| !it.is_empty() && self.holding(it).is_none();
        let ranges = Vec::from_iter(ranges.into_iter().filter(lacks));
        if ranges.iter().any(|it| it.end > self.file.bytes()) {
            return Err(Fault::damaged("a page lies outside it"));
        }
        let bytes = self.file.read_each(&ranges)?;
        self.ranges
            .extend(ranges.iter().map(|it| it.start).zip(bytes));
        Ok(())
    }

    pub(super) fn get(&self, range: Range<u64>) -> Result<Bytes> {
        Ok(self
            .rest(&range)?
            .slice(..(range.end - range.start) as usize))
    }

    /// The bytes in `range`, and any that were read with them and follow them.
    fn rest(&self, range: &Range<u64>) -> Result<Bytes> {
        let (start, bytes) = (self.holding(range))
            .ok_or_else(|| ParquetError::EOF("a page lies outside its column".to_owned()))?;
        Ok(bytes.slice((range.start - start) as usize..))
    }

    fn holding(&self, range: &Range<u64>) -> Option<&(u64, Bytes)> {
        let mut latest_first = self.ranges.iter().rev();
        latest_first
            .find(|(start, bytes)| *start <= range.start && range.end <= start + bytes.len() as u64)
    }
}

impl Length for Fetched {
    fn len(&self) -> u64 {
        self.file.bytes()
    }
}

impl ChunkReader for Fetched {
    type T = Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        Ok(self.rest(&(start..start + 1))?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        self.get(start..start + length as u64)
    }
}
