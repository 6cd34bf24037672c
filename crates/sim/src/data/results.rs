//! Earlier results in a scenario's input.

use std::ops::Range;

use skysort_core::cuts::rank;
use skysort_core::form::Form;
use skysort_core::formats::manifest::{Expected, Manifest};
use skysort_core::names::{JobId, Series};
use skysort_core::records::{Layout, Summary};

use crate::scenario::{Scenario, SortedInput};
use crate::worker::{result_ratio, totals};

/// One result, in a folder among the other input files. Its keys are spread evenly.
pub struct OldResult {
    /// The name of its folder, with the slash.
    pub folder: String,
    /// The numbers of its files among all the input's.
    pub files: Range<u32>,
    pub records: u64,
    job: JobId,
    form: Form,
    /// How many times smaller than their records its files are.
    ratio: f64,
}

impl OldResult {
    /// The result with this `number` in `scenario`. Its files are numbered from `first_file`, and its folder sorts just
    /// before the `next` file, or after all.
    pub fn new(scenario: &Scenario, number: usize, first_file: u32, next: Option<String>) -> Self {
        let SortedInput {
            bytes, file_bytes, ..
        } = scenario.sorted[number];
        let Layout::Fixed(fixed) = scenario.layout else {
            unreachable!("only a table has rows");
        };
        let records = scenario.layout.count(bytes);
        // The files of different results begin at different keys.
        let files = (bytes.div_ceil(file_bytes.max(1)) + number as u64).min(records) as u32;
        let stem = next.map_or("sorted".to_owned(), |it| it[..it.len() - 1].to_owned());
        let compression = scenario.compression;
        Self {
            folder: format!("{stem}-{number:04}/"),
            files: first_file..first_file + files,
            records,
            job: JobId([0xee, 0, 0, 0, (number >> 8) as u8, number as u8]),
            form: Form::Fixed { fixed, compression },
            ratio: result_ratio(scenario.keys, compression),
        }
    }

    /// The name of `file` in the input's folder.
    pub fn path(&self, file: u32) -> String {
        self.folder.clone() + &self.name(file)
    }

    pub fn is_compressed(&self) -> bool {
        !self.form.is_plain()
    }

    /// The size of `file` in the store.
    pub fn file_bytes(&self, file: u32) -> u64 {
        let records = self.records_before(file + 1) - self.records_before(file);
        ((records * self.form.layout().unit()) as f64 / self.ratio).ceil() as u64
    }

    pub fn manifest(&self) -> Manifest {
        let layout = self.form.layout();
        let key = |record: u64| {
            let place = u128::from(record) * u128::from(u64::MAX) / u128::from(self.records);
            let mut key = (place as u64).to_be_bytes().to_vec();
            key.resize(layout.key_size(), 0);
            key
        };
        let part = |file| {
            let records = self.records_before(file)..self.records_before(file + 1);
            let summary = Summary {
                totals: totals(records.end - records.start, false),
                first_key: key(records.start),
                last_key: key(records.end - 1),
                ..Summary::default()
            };
            (
                self.name(file),
                summary.of_plain_file(self.file_bytes(file), 0),
            )
        };
        let expected = Expected {
            job: self.job,
            form: self.form.clone(),
            schema: Vec::new(),
            key_columns: Vec::new(),
            profile: None,
            census: Vec::new(),
            ties: Default::default(),
            together_bytes: 0,
            parts: self.files.len() as u32,
            bytes: self.records * layout.unit(),
            read: None,
            sifted: Default::default(),
            skipped: Vec::new(),
        };
        let manifest = expected.prove(self.files.clone().map(part).collect());
        manifest.expect("its files are in order")
    }

    fn name(&self, file: u32) -> String {
        Series::Parts.file_name(self.job, file - self.files.start, &self.form)
    }

    fn records_before(&self, file: u32) -> u64 {
        rank(
            self.records,
            self.files.len() as u32,
            file - self.files.start,
        )
    }
}
