//! A whole job in memory, with every check that the engine makes of its guesses.

use std::sync::Arc;

use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde_json::Value;
use skysort_core::facts::Sifted;
use skysort_core::form::Form;
use skysort_core::formats::manifest::{self, Manifest};
use skysort_core::input::{InputFile, Results};
use skysort_core::records::{Row, RowEstimate};
use skysort_core::table::{FileProfile, GivenType, Profile, Request, Table};
use skysort_tables::{
    Converter, Decoder, Duplicates, Encoder, Error, File, Listing, Rows, Sample, align, columns,
    doubt_about, infer_in, merge_files,
};

const MEMORY_BYTES: u64 = 64 << 20;

/// A file of the input, and the manifest of the result that it is, if any.
#[derive(Clone)]
pub struct Input {
    pub path: String,
    pub bytes: Bytes,
    pub manifest: Option<Manifest>,
}

impl File for Input {
    fn name(&self) -> &str {
        &self.path
    }

    fn path(&self) -> &str {
        &self.path
    }

    fn bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    fn read(&self, range: std::ops::Range<u64>) -> std::io::Result<Bytes> {
        Ok(self.bytes.slice(range.start as usize..range.end as usize))
    }
}

/// What is asked, and how it is done.
#[derive(Clone, Default)]
pub struct Job {
    pub request: Request,
    pub is_unique: bool,
    /// The type to give if the job asks whether equal fractions are one key.
    pub told: Option<GivenType>,
    /// The one file that is sampled, unless all are.
    pub sampled: Option<usize>,
    /// How often files are divided, if at all.
    pub split_bytes: Option<usize>,
}

/// A result.
pub struct Sorted {
    pub table: Table,
    pub profile: Profile,
    pub bad_rows: u64,
    bytes: Bytes,
}

impl Job {
    /// The result of `files`, unless the job is refused.
    pub fn run(&self, files: &[Input]) -> Option<Sorted> {
        match self.table(files).and_then(|table| self.sort(table, files)) {
            Err(Error::Input(why))
                if self.told.is_some()
                    && why.contains("how a fraction")
                    && files.iter().any(|it| it.manifest.is_some()) =>
            {
                let mut again = self.clone();
                again.request.types.extend(again.told.take());
                again.run(files)
            }
            Err(Error::Input(why)) => {
                println!("refused: {why}");
                None
            }
            outcome => Some(outcome.unwrap()),
        }
    }

    fn table(&self, files: &[Input]) -> Result<Table, Error> {
        let mut results = Results::default();
        files
            .iter()
            .filter_map(|it| it.manifest.clone())
            .for_each(|it| results.add(it));
        let listed = Vec::from_iter(
            files
                .iter()
                .map(|it| InputFile::new(&it.path, it.bytes(), "")),
        );
        let listing = Listing::new("", &Vec::from_iter(&listed), &results, &self.request)?;
        let samples = self
            .sampled
            .map_or(files, |it| &files[it..=it])
            .iter()
            .map(|it| Sample {
                name: it.path.clone(),
                file_bytes: it.bytes(),
                head: it.bytes.clone(),
                tail: it.bytes.clone(),
            });
        Ok(infer_in(&self.request, &listing, &Vec::from_iter(samples))?.table)
    }

    fn sort(&self, table: Table, files: &[Input]) -> Result<Sorted, Error> {
        let (mut stored, mut profiles, mut sifted) = (Vec::new(), Vec::new(), Vec::new());
        let mut deliver = |chunk: &mut Vec<u8>| {
            stored.append(chunk);
            Ok(())
        };
        let (mut rows, mut decoder) = (
            Rows::new(1 << 10, &mut deliver),
            Decoder::new(&table, MEMORY_BYTES),
        );
        for input in files {
            let (file, mut start): (Arc<dyn File>, _) = (Arc::new(input.clone()), 0);
            let offsets = (0..file.bytes())
                .step_by(self.split_bytes.unwrap_or(usize::MAX))
                .skip(1);
            for end in offsets
                .map(|it| align(&table, &file, it))
                .chain([Ok(file.bytes())])
            {
                let end = end?;
                let mut body = &input.bytes[start as usize..end as usize];
                if !body.is_empty() {
                    decoder.decode(&file, start..end, &mut body, &mut rows)?;
                    let file = input.path.clone();
                    profiles.extend(
                        decoder
                            .take_profile()
                            .map(|profile| FileProfile { file, profile }),
                    );
                    sifted.push(decoder.take_sifted().0);
                }
                start = end;
            }
        }
        rows.flush()?;
        let sifted: Sifted = sifted.into_iter().sum();
        table.schema.check_unseen(&sifted).map_err(Error::Input)?;
        (sifted.presence.check(&table, self.is_unique)).map_err(Error::Input)?;
        doubt_about(&table, &decoder.take_census(), "")
            .map_or(Ok(()), |it| Err(Error::Input(it)))?;
        let (_, profile) = merge_files(&table, profiles)?;
        let mut rows = Vec::from_iter(Row::all(&stored));
        rows.sort_by_key(|row| row.key);
        Ok(Sorted {
            bytes: self.write(&table, &profile, &rows)?,
            bad_rows: sifted.rejected.records,
            table,
            profile,
        })
    }

    fn write(&self, table: &Table, profile: &Profile, rows: &[Row<'_>]) -> Result<Bytes, Error> {
        let mut converter = Converter::new(table, Some(profile))?;
        let mut duplicates = Duplicates::new(table, Some(profile))?;
        let mut encoder = Encoder::new(table, Some(profile), MEMORY_BYTES, Vec::new())?;
        for equal in rows.chunk_by(|a, b| self.is_unique && a.key == b.key) {
            let Row { key, payload } = equal[0];
            if let Some(duplicates) = &mut duplicates {
                duplicates.keep(payload);
                equal[1..]
                    .iter()
                    .try_for_each(|it| duplicates.check(it.key, it.payload))?;
            }
            encoder.push(converter.convert_sorted(key, payload)?.unwrap_or(payload))?;
        }
        Ok(encoder.finish()?.into())
    }
}

impl Sorted {
    /// The `id` of each row, in order.
    pub fn ids(&self) -> Vec<Value> {
        let builder = ParquetRecordBatchReaderBuilder::try_new(self.bytes.clone()).unwrap();
        let mask = parquet::arrow::ProjectionMask::columns(builder.parquet_schema(), ["id"]);
        let mut writer = arrow_json::ArrayWriter::new(Vec::new());
        builder
            .with_projection(mask)
            .build()
            .unwrap()
            .for_each(|batch| writer.write(&batch.unwrap()).unwrap());
        writer.finish().unwrap();
        let rows: Vec<Value> = serde_json::from_slice(&writer.into_inner()).unwrap();
        rows.iter().map(|row| row["id"].clone()).collect()
    }

    /// It as the input of another job, in which it is the result with this `number`.
    pub fn into_input(self, number: usize) -> Input {
        let path = format!("part-{number:012}-00000000.parquet");
        let file = manifest::File {
            pieces: Vec::new(),
            path: path.clone(),
            partition: Vec::new(),
            bytes: 0,
            records: 0,
            checksum: Default::default(),
            first_key: Vec::new(),
            last_key: Vec::new(),
            first_values: Vec::new(),
            last_values: Vec::new(),
            crc32: None,
        };
        let manifest = Manifest {
            format: 2,
            records: 0,
            bytes: 0,
            checksum: Default::default(),
            schema: columns(&self.table, &self.profile).unwrap(),
            form: Form::rows(RowEstimate::default(), self.table),
            profile: Some(self.profile),
            census: Vec::new(),
            ties: Default::default(),
            dropped: None,
            dropped_nulls: None,
            filtered: None,
            deleted: None,
            rejected: None,
            new_records: None,
            skipped: Vec::new(),
            job: None,
            files: vec![file],
        };
        Input {
            path,
            bytes: self.bytes,
            manifest: Some(manifest),
        }
    }
}
