//! What a scenario sorts: the files of its input, and the records that they stand for.

mod clicks;
mod footer;
mod keys;
mod results;

use std::ops::Range;

use bytes::Bytes;
use skysort_core::band::KeyBounds;
use skysort_core::cuts::rank;
use skysort_core::input::{Piece, Sample};
use skysort_core::records::{Generator, Keys, Layout};
use skysort_core::table::Compression;
use skysort_tables::Compressor;

pub use self::clicks::{ClickFile, Clicks};
pub use self::keys::Position;
pub use self::results::OldResult;
use crate::scenario::Scenario;

/// The input of a job. Its bytes are made only when someone asks for them.
pub struct Data {
    generator: Generator,
    layout: Layout,
    /// How many files it has beside those of the earlier `results`, which are numbered after them.
    files: u32,
    pub results: Vec<OldResult>,
    hourly_folders: bool,
    /// What each file is, if the input is a table.
    pub table: Option<ClickFile>,
}

impl Data {
    /// The input of a job of `bytes` in `scenario`, which must have a record.
    pub fn new(scenario: &Scenario, bytes: u64) -> Self {
        // Only the jobs of the scenario's own size have its earlier results.
        let sorted =
            &scenario.sorted[..scenario.sorted.len() * usize::from(bytes == scenario.bytes)];
        let bytes = bytes - sorted.iter().map(|it| it.bytes).sum::<u64>();
        let records = scenario.records(bytes);
        let files = bytes.div_ceil(scenario.input_file_bytes.max(1));
        let files = u32::try_from(files.min(records)).unwrap_or(u32::MAX);
        let generator = Generator {
            keys: scenario.keys,
            seed: scenario.conditions.seed,
            records,
        };
        let table = |clicks| ClickFile::new(clicks, generator, records / u64::from(files));
        let mut data = Self {
            generator,
            results: Vec::new(),
            layout: scenario.layout,
            files,
            hourly_folders: scenario.hourly_folders,
            table: scenario.table.map(table),
        };
        for (number, sorted) in sorted.iter().enumerate() {
            let next = (sorted.after_files < files).then(|| data.path(sorted.after_files));
            (data.results).push(OldResult::new(scenario, number, data.files(), next));
        }
        data
    }

    pub fn files(&self) -> u32 {
        self.results.last().map_or(self.files, |it| it.files.end)
    }

    fn result_of(&self, file: u32) -> Option<&OldResult> {
        self.results.iter().find(|it| it.files.contains(&file))
    }

    /// The name of `file` in the input's folder.
    pub fn path(&self, file: u32) -> String {
        if let Some(result) = self.result_of(file) {
            return result.path(file);
        } else if !self.hourly_folders {
            return format!("data-0123456789ab-{file:08}.dat");
        }
        let at = rank(7 * 86_400, self.files, file);
        let (day, hour, minute, second) = (1 + at / 86_400, at / 3600 % 24, at / 60 % 60, at % 60);
        let id = u128::from(file).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        let time = format!("2027-01-{day:02}-{hour:02}-{minute:02}-{second:02}");
        format!("2027/01/{day:02}/{hour:02}/clicks-1-{time}-{id:032x}")
    }

    pub fn records(&self) -> u64 {
        match &self.table {
            Some(file) => file.rows * u64::from(self.files),
            None => self.generator.records + self.results.iter().map(|it| it.records).sum::<u64>(),
        }
    }

    /// The size of a record in runs and merges. Rows are all taken to have the mean size.
    pub fn record_bytes(&self) -> u64 {
        match &self.table {
            Some(file) => file.row_bytes,
            None => self.layout.unit(),
        }
    }

    /// The largest size up to `bytes` that whole records have.
    pub fn floor(&self, bytes: u64) -> u64 {
        bytes - bytes % self.record_bytes()
    }

    /// The size of all its files.
    pub fn bytes(&self) -> u64 {
        (0..self.files()).map(|file| self.file_bytes(file)).sum()
    }

    pub fn file_bytes(&self, file: u32) -> u64 {
        if let Some(result) = self.result_of(file) {
            return result.file_bytes(file);
        }
        match &self.table {
            Some(file) => file.bytes(),
            None => (self.first_record(file + 1) - self.first_record(file)) * self.layout.unit(),
        }
    }

    /// The bytes in `range` of `file`.
    pub fn read(&self, file: u32, range: Range<u64>) -> Bytes {
        if let Some(file) = &self.table {
            return file.read(range);
        }
        if !self.result_of(file).is_some_and(OldResult::is_compressed) {
            return self.records_in(file, range);
        }
        // Only the start of such a file is ever read, for a sample.
        let mut head = Compressor::new(Compression::Zstd, Vec::new()).expect("zstd starts");
        let records = self.records_in(file, 0..self.layout.fit(Sample::BLOCK_BYTES));
        let mut head =
            (head.write(&records).and_then(|()| head.finish())).expect("it is in memory");
        head.resize(range.end as usize, 0);
        Bytes::from(head).slice(range.start as usize..)
    }

    fn records_in(&self, file: u32, range: Range<u64>) -> Bytes {
        let layout = &self.layout;
        let start = layout.floor(range.start);
        let end = range.end.next_multiple_of(layout.unit());
        let mut records = vec![0; (end - start) as usize];
        let before = (file < self.files).then(|| self.first_record(file));
        let first_record = before.unwrap_or(0) + layout.count(start);
        let generator = Generator {
            records: before.map_or(self.records(), |_| self.generator.records),
            ..self.generator
        };
        generator.fill(layout, first_record, &mut records);
        Bytes::from(records).slice((range.start - start) as usize..(range.end - start) as usize)
    }

    /// Bounds on the keys of a split with these `pieces`. Sorted keys stand in the order of their places in the input, and
    /// any others are taken to be shuffled.
    pub fn key_bounds(&self, pieces: &[Piece]) -> Option<KeyBounds> {
        if self.generator.keys != Keys::Sorted || self.hourly_folders || self.table.is_some() {
            return Some(KeyBounds::new(&[0; 10], &[u8::MAX; 10]));
        }
        let key = |piece: &Piece, offset: u64| {
            let number = &piece.path.as_bytes()[piece.path.len() - "00000000.dat".len()..];
            [number, &offset.to_be_bytes()].concat()
        };
        let (first, last) = pieces.first().zip(pieces.last())?;
        Some(KeyBounds::new(
            &key(first, first.range.start),
            &key(last, last.range.end),
        ))
    }

    /// The size of the records that the reader of `piece` gets.
    pub fn record_bytes_in(&self, piece: &Piece) -> u64 {
        match &self.table {
            Some(file) => {
                let rows = file.rows_before(piece.range.end) - file.rows_before(piece.range.start);
                rows * file.row_bytes
            }
            None => piece.bytes(),
        }
    }

    fn first_record(&self, file: u32) -> u64 {
        rank(self.generator.records, self.files, file)
    }
}
