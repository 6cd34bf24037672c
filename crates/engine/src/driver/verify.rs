//! `verify` and `cat`: reading a committed result back.

use skysort_core::budget::Budget;
use skysort_core::cost::{Usage, download_dollars};
use skysort_core::formats::manifest::{File, Manifest};
use skysort_core::input::Waivers;
use skysort_core::input::{Input, InputFile, Piece};
use skysort_core::planner::{self, PlanError};
use skysort_core::platform::Platform;
use skysort_core::records::{Layout, Summary, Totals};
use skysort_core::step::{Kind, Span, Step};
use skysort_core::task::{Stretches, Work};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::Instant;

use super::input::Listing;
use super::ledger::Ledger;
use super::output::Output;
use super::run::Run;
use super::{Access, Client, Fleet};
use crate::error::{ErrorKind, Result};
use crate::store::{END, Location, Store};

/// A download that costs at least this much is announced.
const NOTABLE_DOLLARS: f64 = 0.05;
/// How much `cat` reads at a time.
const CAT_BYTES: u64 = 1 << 20;

/// A result that has been read and found sound.
#[derive(Clone, Debug)]
pub struct Verified {
    /// Its manifest.
    pub manifest: Manifest,
    /// How long the check took.
    pub seconds: f64,
    /// What the check used.
    pub usage: Usage,
}

impl Client {
    /// Reads every record of a result on the workers, and compares with its manifest and, if given, with its `input`.
    pub async fn verify(&self, output: &Location, input: Option<&Location>) -> Result<Verified> {
        self.interruptible(async {
            let started = Instant::now();
            let access = self.access(output, input).await?;
            let (result, fleet) = tokio::join!(committed(&access, output), self.fleet(&access));
            let ((manifest, result), fleet) = (result?, fleet?);
            let layout = manifest.layout;
            let input = match input {
                Some(input) => Some(Listing::read(&access.stores, input, &layout).await?),
                None => None,
            };
            let mut ledger = Ledger::new(self, started, &access.stores, &fleet.platform);

            let whole = |file: &InputFile| vec![Piece::new(file, 0..file.bytes)];
            let (cells, weight) = (
                result.files.iter().map(whole).collect(),
                Input::new(&result.files).weight(),
            );
            let found = self
                .scan(&fleet, &result.store, layout, cells, weight, &mut ledger)
                .await?;
            manifest
                .files
                .iter()
                .zip(&found)
                .try_for_each(|(file, found)| compare(&result.store, file, found))?;

            if let Some(Listing { store, files, .. }) = input {
                let input = Input::new(&files);
                let platform = Platform {
                    concurrency: self.most_workers(&fleet.platform),
                    ..fleet.platform
                };
                let stretches =
                    input.stretches(&layout, planner::sweep(&platform, input.weight(), 1 << 30));
                let cells = stretches
                    .iter()
                    .map(|stretch| input.pieces(stretch))
                    .collect();
                let found = self
                    .scan(&fleet, &store, layout, cells, input.weight(), &mut ledger)
                    .await?;
                let read: Totals = found.iter().map(|summary| summary.totals).sum();
                if read != manifest.totals() {
                    return Err(ErrorKind::Damaged.error(format!(
                        "the result has {}, but the input has {read}",
                        manifest.totals()
                    )));
                }
            }
            Ok(Verified {
                manifest,
                seconds: ledger.seconds(),
                usage: ledger.usage(),
            })
        })
        .await
    }

    /// Writes the records of a result to `out`, in order. A file that differs from the manifest is an error, which can
    /// show only once it has been written.
    pub async fn cat(&self, output: &Location, mut out: impl AsyncWrite + Unpin) -> Result<()> {
        self.interruptible(async {
            let (manifest, Listing { store, .. }) = committed(&self.access(output, None).await?, output).await?;
            let dollars = download_dollars(manifest.bytes);
            if output.is_s3() && dollars >= NOTABLE_DOLLARS {
                let gigabytes = manifest.bytes as f64 / 1e9;
                self.notice(format!(
                    "downloading all {gigabytes:.1} GB from AWS to the internet costs about ${dollars:.2}"
                ));
            }
            let mut buffer = vec![0; manifest.layout.fit(CAT_BYTES) as usize];
            for file in &manifest.files {
                let (mut reader, mut found) = (store.open(&file.path, 0..END, None).await?, Summary::default());
                while let bytes @ 1.. = reader.remaining().min(buffer.len() as u64) as usize {
                    reader.read_exact(&mut buffer[..bytes]).await?;
                    found.absorb(&manifest.layout, &buffer[..bytes]);
                    out.write_all(&buffer[..bytes]).await?;
                }
                compare(&store, file, &found)?;
            }
            Ok(out.flush().await?)
        })
        .await
    }

    /// The summary of each of the `cells`, which weigh `weight` in all.
    async fn scan(
        &self,
        fleet: &Fleet,
        store: &Store,
        layout: Layout,
        cells: Vec<Vec<Piece>>,
        weight: u64,
        ledger: &mut Ledger,
    ) -> Result<Vec<Summary>> {
        let memory_bytes = fleet.platform.memory_bytes;
        if memory_bytes < Budget::MIN_MEMORY_BYTES {
            return Err(PlanError::Memory {
                given: memory_bytes,
                enough: Some(Budget::MIN_MEMORY_BYTES),
            }
            .into());
        }
        let step = Step::new(
            Kind::Scan,
            cells.len() as u32,
            weight / (cells.len() as u64).max(1),
        )
        .naming_input();
        let work = |span: &Span| {
            let pieces = cells[span.cells.start as usize..span.cells.end as usize].to_vec();
            Work::Scan(Stretches {
                folder: store.url(""),
                pieces,
            })
        };
        let workers = self.most_workers(&fleet.platform);
        let (job, steps, stored) = (self.new_job_id(), &[step], Vec::new());
        let run = Run {
            waivers: Waivers::default(),
            output: store,
            job,
            generation: None,
            layout,
            memory_bytes,
            workers,
            steps,
            stored,
            workflow: &mut &work,
        };
        let summaries = self.run_once(fleet, run, ledger).await?.summaries;
        if summaries.len() != cells.len() {
            return Err(
                ErrorKind::Worker.error("the workers did not report on all that they were given")
            );
        }
        Ok(summaries.into_values().collect())
    }
}

/// The manifest at `output` and its files, all of which exist and have their sizes.
async fn committed(access: &Access, output: &Location) -> Result<(Manifest, Listing)> {
    let store = access.stores.open(output);
    let manifest = Output {
        store: store.clone(),
    }
    .manifest()
    .await?;
    let manifest = manifest.ok_or_else(|| {
        ErrorKind::Output.error(format!(
            "{output} has no manifest, so no job has committed there"
        ))
    })?;
    let all = store.list("").await?;
    Listing::result(store, &manifest, all, &manifest.layout).map(|listing| (manifest, listing))
}

fn compare(store: &Store, file: &File, found: &Summary) -> Result<()> {
    let listed = file.summary();
    let fault = match found.disorder {
        Some(record) => format!("record {record} is out of order"),
        None if found.totals != listed.totals => {
            format!(
                "it holds {}, but the manifest says {}",
                found.totals, listed.totals
            )
        }
        None if *found != listed => {
            "its first and last keys are not those in the manifest".to_owned()
        }
        None => return Ok(()),
    };
    Err(ErrorKind::Damaged.error(format!("{}: {fault}", store.url(&file.path))))
}
