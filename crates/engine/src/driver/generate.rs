//! `gen`: make test data on the workers.

use futures::future::try_join_all;
use skysort_core::budget::Budget;
use skysort_core::commit::Label;
use skysort_core::cost::Bill;
use skysort_core::input::Waivers;
use skysort_core::names::{JobId, Series};
use skysort_core::planner::{self, PlanError};
use skysort_core::platform::Platform;
use skysort_core::records::{Generator, Keys, Layout, Summary, Totals};
use skysort_core::step::{Kind, Span, Step};
use skysort_core::task::Work;
use tokio::time::Instant;

use super::ledger::Ledger;
use super::output::{is_harmless, not_empty};
use super::run::Run;

use super::{Client, check_disk};
use crate::error::{ErrorKind, Remedy, Result};
use crate::store::{Location, Store};

/// Names have eight digits.
const MOST_FILES: u32 = 100_000_000;

/// What data to make.
#[derive(Clone, Debug)]
pub struct GenerateRequest {
    /// An empty folder, or one that holds part of the same data.
    pub output: Location,
    /// The records' layout.
    pub layout: Layout,
    /// Their size in all, which is rounded down to whole records.
    pub bytes: u64,
    /// The distribution of their keys.
    pub keys: Keys,
    /// The same seed gives the same records.
    pub seed: u64,
    /// The size of each file, if the planner is not to choose.
    pub file_bytes: Option<u64>,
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
    /// Makes test data. Running it again completes what an interrupted run left.
    pub async fn generate(&self, request: &GenerateRequest) -> Result<Generated> {
        self.interruptible(self.generate_all(request)).await
    }

    async fn generate_all(&self, request: &GenerateRequest) -> Result<Generated> {
        let started = Instant::now();
        let (layout, bytes) = (request.layout, request.layout.floor(request.bytes));
        if bytes == 0 {
            return Err(ErrorKind::Usage.error(format!(
                "a size of {} is less than one record of {} bytes",
                request.bytes,
                layout.record_size()
            )));
        }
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
            records: layout.count(bytes),
        };
        let job = name_of(&(generator, layout, files));

        let output = access.output();
        let prefix = Series::Generated.prefix(job);
        let is_foreign = |file: &_| {
            !is_harmless(file) && !file.path.trim_start_matches('.').starts_with(&prefix)
        };
        if let Some(file) = output.store.find(is_foreign).await? {
            return Err(not_empty(&output, &file));
        }
        check_disk(&request.output, bytes)?;

        let step = Step {
            series: Some(Series::Generated),
            ..Step::new(Kind::Generate, files, bytes / u64::from(files))
        };
        let run = Run {
            waivers: Waivers::default(),
            output: &output.store,
            job,
            generation: None,
            layout,
            table: None,
            memory_bytes: fleet.platform.memory_bytes,
            workers,
            steps: &[step],
            stored: Vec::new(),
            damaged: Vec::new(),
            damaged_etags: Default::default(),
            scratch: Default::default(),
            workflow: &mut |_: &Span| Work::Generate { generator, files },
        };
        let mut ledger = Ledger::new(self, started, &access, &fleet.platform);
        let known = self.run_once(&fleet, run, &mut ledger).await?.summaries;
        // A summary that is not known, because a worker's reply was lost, is in the file's label.
        let summary = async |cell| match known.get(&cell) {
            Some(summary) => Ok(summary.clone()),
            None => labelled(&output.store, &Series::Generated.name(job, cell)).await,
        };
        let summaries = try_join_all((0..files).map(summary)).await?;
        let totals = summaries.iter().map(|summary| summary.totals).sum();
        output.store.tidy(&prefix).await?;
        Ok(Generated {
            files,
            bytes,
            totals,
            seconds: ledger.seconds(),
            bill: ledger.bill(),
        })
    }
}

async fn labelled(store: &Store, name: &str) -> Result<Summary> {
    let label = store
        .head(name)
        .await?
        .and_then(|head| head.label?.parse::<Label>().ok());
    let lost = || ErrorKind::Damaged.error(format!("{} is not as it was written", store.url(name)));
    label.map(|label| label.summary).ok_or_else(lost)
}

fn file_count(request: &GenerateRequest, platform: &Platform) -> Result<u32> {
    let (layout, bytes) = (request.layout, request.layout.floor(request.bytes));
    let budget = Budget::new(layout, platform.memory_bytes);
    let most_bytes = |at_once| layout.floor(budget.run_bytes(at_once));
    let files = match request
        .file_bytes
        .map(|file_bytes| layout.fit(file_bytes).min(bytes))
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
        None => Ok(planner::sweep(platform, bytes, most_bytes(2)).into()),
    };
    let files = files?.min(layout.count(bytes));
    let too_many = || {
        ErrorKind::Usage
            .error(format!("that would make {files} files"))
            .with_remedy(Remedy::FileSizeAtLeast(
                bytes / u64::from(MOST_FILES) + layout.record_size() as u64,
            ))
    };
    u32::try_from(files)
        .ok()
        .filter(|files| *files < MOST_FILES)
        .ok_or_else(too_many)
}

/// The same data gets the same names, and other data gets others.
fn name_of(data: &impl serde::Serialize) -> JobId {
    let mut text = serde_json::to_vec(data).expect("a generator serializes");
    let [a, b, c, d] = crc32fast::hash(&text).to_be_bytes();
    text.reverse();
    let [e, f, ..] = crc32fast::hash(&text).to_be_bytes();
    JobId([a, b, c, d, e, f])
}
