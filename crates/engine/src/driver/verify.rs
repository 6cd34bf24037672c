//! `verify`: reading a committed result back, on the workers.

use skysort_core::budget::Budget;
use skysort_core::cost::Bill;
use skysort_core::formats::manifest::{File, Manifest};
use skysort_core::input::Waivers;
use skysort_core::input::{Input, InputFile, Piece, Selection};
use skysort_core::planner::{self, PlanError};
use skysort_core::platform::Platform;
use skysort_core::records::{Layout, Summary, Totals};
use skysort_core::step::{Kind, Span, Step};
use skysort_core::task::Work;
use tokio::time::Instant;

use super::input::Listing;
use super::ledger::Ledger;
use super::output::Output;
use super::run::Run;
use super::{Check, Client, Fleet};
use crate::error::{ErrorKind, Result};
use crate::store::{Location, Store};

/// A result that has been read and found sound.
#[derive(Clone, Debug)]
pub struct Verified {
    /// Its manifest.
    pub manifest: Manifest,
    /// How long the check took.
    pub seconds: f64,
    /// What the check used.
    pub bill: Bill,
}

impl Client {
    /// Reads every record of a result on the workers, and compares with its manifest and, if given, with its `input`.
    pub async fn verify(&self, output: &Location, input: Option<&Location>) -> Result<Verified> {
        self.interruptible(async {
            let started = Instant::now();
            let access = self.access(output, input).await?;
            let output = access.output();
            let (result, fleet) = tokio::join!(committed(&output), self.fleet(&access));
            let (manifest, parts) = result?;
            let fleet = fleet?;
            let layout = manifest.layout;
            let input = match input {
                Some(input) => {
                    // What is read is only compared, so nothing wrong in it can go unnoticed.
                    let waivers = Waivers {
                        fixed_format: true,
                        unchecked_input: true,
                    };
                    let listing = Listing::read(&access.stores, input, layout, waivers).await?;
                    Some((listing.store.clone(), listing.files_here().await?))
                }
                None => None,
            };
            let mut ledger = Ledger::new(self, started, &access, &fleet.platform);
            ledger.check = Some(Check::Result);

            let whole = |file: &InputFile| vec![Piece::new(file, 0..file.bytes)];
            let (cells, weight) = (
                parts.iter().map(whole).collect(),
                Input::new(&parts).weight(),
            );
            let found = self
                .scan(&fleet, &output.store, layout, cells, weight, &mut ledger)
                .await?;
            manifest
                .files
                .iter()
                .zip(&found)
                .try_for_each(|(file, found)| compare(&output.store, file, found))?;

            if let Some((store, files)) = input {
                ledger.check = Some(Check::Input);
                ledger.reset_progress();
                ledger.set_prices(
                    ledger
                        .prices()
                        .with_input(files.iter().map(|it| (it.class, it.bytes))),
                );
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
                bill: ledger.bill(),
            })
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
            Work::Scan(Selection::new(store.url(""), pieces))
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
            damaged: Vec::new(),
            scratch: Default::default(),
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

/// The manifest in `output` and its files, all of which exist and have their sizes.
pub(super) async fn committed(output: &Output) -> Result<(Manifest, Vec<InputFile>)> {
    let (manifest, all) = tokio::join!(output.manifest(), output.store.list(""));
    let Some(manifest) = manifest? else {
        let url = output.url();
        return Err(ErrorKind::Output.error(format!(
            "{url} has no manifest, so no job has committed there"
        )));
    };
    // A job may have committed since the listing began.
    let files = match output.files(&manifest, all?) {
        Ok(files) => files,
        Err(_) => output.check_files(&manifest).await?,
    };
    Ok((manifest, files))
}

/// Fails unless what was `found` in a file is what the manifest says.
pub(super) fn compare(store: &Store, file: &File, found: &Summary) -> Result<()> {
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
