//! `gen`: make test data on the workers.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use skysort_core::ENGINE_VERSION;
use skysort_core::budget::Budget;
use skysort_core::commit::Label;
use skysort_core::cost::Bill;
use skysort_core::dataset::{self, Dataset};
use skysort_core::form::Form;
use skysort_core::formats::manifest::KEY_BYTES;
use skysort_core::input::InputFile;
use skysort_core::names::{JobId, Series};
use skysort_core::planner::{self, PlanError};
use skysort_core::platform::Platform;
use skysort_core::records::{Fixed, Generator, Keys, RowEstimate, Summary, Ties, Totals};
use skysort_core::step::{Kind, Span, Step};
use skysort_core::table::{Compression, Format};
use skysort_core::task::Work;
use tokio::time::Instant;

use super::ledger::Ledger;
use super::output::{is_harmless, not_empty};
use super::run::Run;
use super::{Client, check_disk, check_lasting};
use crate::error::{ErrorKind, Remedy, Result};
use crate::store::{Location, Store};

/// Names have eight digits.
const MOST_FILES: u32 = 100_000_000;

/// What data to make.
#[derive(Clone, Debug)]
pub struct GenerateRequest {
    /// An empty folder, or one that holds part of the same data.
    pub output: Location,
    /// What the records are.
    pub content: Content,
    /// Their size in all, which is rounded down to whole records. Of clicks it is about that of
    /// their text, and for Parquet that of CSV.
    pub bytes: u64,
    /// The distribution of their keys.
    pub keys: Keys,
    /// The same seed gives the same records.
    pub seed: u64,
    /// The size of each file, if the planner is not to choose.
    pub file_bytes: Option<u64>,
}

/// The kinds of test data.
#[derive(Clone, Copy, Debug)]
pub enum Content {
    /// Fixed-width records.
    Records(Fixed),
    /// A table of clicks.
    Clicks(Format, Compression),
}

impl Content {
    fn form(self) -> Form {
        match self {
            Self::Records(fixed) => Form::plain(fixed),
            Self::Clicks(format, compression) => Form::rows(
                RowEstimate::default(),
                skysort_tables::clicks_table(format, compression),
            ),
        }
    }

    fn record_bytes(self) -> u64 {
        match self {
            Self::Records(_) => self.form().layout().unit(),
            Self::Clicks(format, _) => Generator::click_bytes(format),
        }
    }

    /// Whether a file's size is the same whatever memory its writer had.
    fn has_one_size(self) -> bool {
        !matches!(self, Self::Clicks(Format::Parquet, _))
    }

    /// The size of the whole records in `bytes`.
    fn floor(self, bytes: u64) -> u64 {
        bytes - bytes % self.record_bytes()
    }
}

/// Data that has been made.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Generated {
    /// Its number of files.
    pub files: u32,
    /// Its size.
    pub bytes: u64,
    /// Its count and checksum.
    pub totals: Totals,
    /// How long it took.
    pub seconds: f64,
    /// What it used.
    pub bill: Bill,
}

impl Client {
    /// Makes test data. Running it again checks the files that are there, and adds the others.
    pub async fn generate(&self, request: &GenerateRequest) -> Result<Generated> {
        self.interruptible(self.generate_all(request)).await
    }

    async fn generate_all(&self, request: &GenerateRequest) -> Result<Generated> {
        let started = Instant::now();
        let content = request.content;
        let form = content.form();
        let layout = form.layout();
        let bytes = content.floor(request.bytes);
        if bytes == 0 {
            return Err(ErrorKind::Usage.error(format!(
                "a size of {} is less than one record of {} bytes",
                request.bytes,
                content.record_bytes()
            )));
        }
        check_lasting(&request.output)?;
        let access = self.access(&request.output, &[]).await?;
        let fleet = self.fleet(&access).await?;
        let workers = self.most_workers(&fleet.platform);
        let files = file_count(
            request,
            &Platform {
                concurrency: workers,
                ..fleet.platform
            },
        )?;
        let generator = Generator {
            keys: request.keys,
            seed: request.seed,
            records: bytes / content.record_bytes(),
        };
        let data = name_of(&(generator, &form));

        let output = access.output();
        // The quota may have changed since an interrupted run chose its number of files.
        let files_of = |file: &InputFile| file_count_in(&file.path, data);
        let earlier = output.store.find(|file| files_of(file).is_some()).await?;
        let earlier = earlier.as_ref().and_then(files_of);
        let files = earlier
            .filter(|_| request.file_bytes.is_none())
            .unwrap_or(files);
        let job = job_of(data, files);
        let prefix = Series::Generated.prefix(job);
        let is_foreign = |file: &_| {
            !is_harmless(file) && !file.path.trim_start_matches('.').starts_with(&prefix)
        };
        if let Some(file) = output.store.find(is_foreign).await? {
            return Err(not_empty(&output, &file));
        }
        let stored = output.store.list(&prefix).await?;
        let stored_bytes = stored.iter().map(|file| file.bytes).sum();
        check_disk(&request.output, bytes.saturating_sub(stored_bytes))?;

        let step = Step {
            series: Some(Series::Generated),
            ..Step::new(Kind::Generate, files, bytes / u64::from(files))
        };
        let budget = Budget::new(layout, fleet.platform.memory_bytes);
        let step = step.spanning(budget.span_cells(budget.summary_bytes(KEY_BYTES), 0));
        let mut ledger = Ledger::new(self, started, &access, &fleet.platform);
        let mut make = async |step, stored| {
            let (steps, mut workflow) = ([step], |_: &Span| Work::Generate { generator, files });
            let run = Run {
                job,
                workers,
                stored,
                ..self.new_run(&fleet, &output.store, form.clone(), &steps, &mut workflow)
            };
            self.run_once(&fleet, run, &mut ledger).await
        };
        let name = |cell| Series::Generated.file_name(job, cell, &form);
        let mut known = make(step.clone(), Vec::new()).await?.summaries;
        // No reply sums up a file that the driver found in the store.
        let found = Vec::from_iter((0..files).filter(|cell| !known.contains_key(cell)));
        let read = async |&cell: &u32| labelled(&output.store, &name(cell)).await;
        let labels = try_join_all(found.iter().map(read)).await?;
        known.extend((found.into_iter().zip(labels)).filter_map(|(cell, it)| Some((cell, it?))));
        // Local labels are deleted once all the files are there, so those are worked out again. With
        // no series, only a reply counts.
        if known.len() < files as usize && output.store.is_local() {
            let step = Step {
                series: None,
                ..step.spanning(1)
            };
            let stored = known.keys().map(|&cell| (0, cell)).collect();
            known.extend(make(step, stored).await?.summaries);
        }
        let sizes = BTreeMap::from_iter(stored.iter().map(|file| (&file.path, file.bytes)));
        let damaged = |name: &str| {
            let url = output.store.url(name);
            ErrorKind::Damaged.error(format!(
                "{url} is not as it was written; delete it, and the same command makes it again"
            ))
        };
        let is_whole = |cell: &u32| match (known.get(cell), sizes.get(&name(*cell))) {
            (None, _) | (_, Some(0)) => false,
            (Some(it), Some(&size)) if content.has_one_size() => size == it.file_bytes(&layout),
            _ => true,
        };
        if let Some(cell) = (0..files).find(|cell| !is_whole(cell)) {
            return Err(damaged(&name(cell)));
        }
        // Only a reading shows that the files of an earlier run still hold their records.
        let summary_of = |file: &InputFile| known.get(&Series::Generated.cell(job, &file.path)?);
        let (kept, expected): (Vec<_>, Vec<_>) = (stored.iter())
            .filter_map(|file| Some((file.clone(), summary_of(file)?)))
            .unzip();
        if !kept.is_empty() {
            let written = Dataset {
                deletes: Default::default(),
                folder: output.url(),
                form: form.of_result(),
                columns: Vec::new(),
                profile: form.table().and_then(skysort_tables::clicks_profile),
                ties: Ties::default(),
                runs: vec![dataset::Run::of_listing(kept.clone())],
            };
            ledger.reset_progress();
            let found = self
                .read_back((&fleet, &output.store), &written, &mut ledger)
                .await?;
            let differs = |&at: &usize| {
                let crc32 = |summary: &Summary| Some(summary.encoded.as_ref()?.crc32);
                // Parquet that a worker of another size has made has other bytes.
                let is_comparable = kept[at].bytes == expected[at].file_bytes(&layout);
                let crcs = crc32(&found[at]).zip(crc32(expected[at]));
                found[at].totals != expected[at].totals
                    || is_comparable && crcs.is_some_and(|(a, b)| a != b)
            };
            if let Some(at) = (0..kept.len()).find(differs) {
                return Err(damaged(&kept[at].path));
            }
        }
        let totals = known.values().map(|summary| summary.totals).sum();
        let size = |(&cell, summary): (&u32, &Summary)| {
            (sizes.get(&name(cell)).copied()).unwrap_or_else(|| summary.file_bytes(&layout))
        };
        output.store.tidy(&prefix).await?;
        Ok(Generated {
            files,
            bytes: known.iter().map(size).sum(),
            totals,
            seconds: ledger.seconds(),
            bill: ledger.bill(),
        })
    }
}

async fn labelled(store: &Store, name: &str) -> Result<Option<Summary>> {
    let label = store
        .head(name)
        .await?
        .and_then(|head| head.label?.parse::<Label>().ok());
    Ok(label.map(|label| label.summary))
}

fn file_count(request: &GenerateRequest, platform: &Platform) -> Result<u32> {
    let content = request.content;
    let record_bytes = content.record_bytes();
    let bytes = content.floor(request.bytes);
    let budget = Budget::new(content.form().layout(), platform.memory_bytes);
    let timely_bytes = (planner::longest_file_s(platform) * platform.link_bytes_per_s) as u64;
    let most_bytes = |at_once| content.floor(budget.run_bytes(at_once).min(timely_bytes));
    let files = match request
        .file_bytes
        .map(|file_bytes| content.floor(file_bytes).clamp(record_bytes, bytes))
    {
        _ if platform.memory_bytes < Budget::MIN_MEMORY_BYTES || most_bytes(2) == 0 => {
            Err(PlanError::Memory {
                given: platform.memory_bytes,
                enough: Some(2 * platform.memory_bytes.max(Budget::MIN_MEMORY_BYTES)),
            })
        }
        Some(file_bytes) if file_bytes > most_bytes(1) => Err(PlanError::FileSize {
            forced: file_bytes,
            largest: most_bytes(1),
        }),
        Some(file_bytes) => Ok(bytes.div_ceil(file_bytes)),
        None => Ok(planner::even_cells(platform, bytes, most_bytes(2)).into()),
    };
    let files = files?.min(bytes / record_bytes);
    let too_many = || {
        ErrorKind::Usage
            .error(format!("that would make {files} files"))
            .with_remedy(Remedy::FileSizeAtLeast(
                bytes / u64::from(MOST_FILES) + record_bytes,
            ))
    };
    u32::try_from(files)
        .ok()
        .filter(|files| *files < MOST_FILES)
        .ok_or_else(too_many)
}

/// The same data gets the same names, and other data gets others. Another version may make other
/// records of the same request.
fn name_of(data: &impl serde::Serialize) -> u64 {
    let text = serde_json::to_vec(&(ENGINE_VERSION, data)).expect("a generator serializes");
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &text) >> u16::BITS
}

/// The id in the names of so many `files` of `data`. It gives their number away.
fn job_of(data: u64, files: u32) -> JobId {
    let [_, _, id @ ..] = (data ^ u64::from(files)).to_be_bytes();
    JobId(id)
}

/// How many files `name` is one of, if they hold `data`.
fn file_count_in(name: &str, data: u64) -> Option<u32> {
    let id = u64::from_str_radix(name.split('-').nth(1)?, 16).ok()?;
    let files = u32::try_from(id ^ data).ok()?;
    (1..MOST_FILES).contains(&files).then_some(files)
}
