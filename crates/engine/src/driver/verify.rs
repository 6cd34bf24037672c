//! `verify`: reading a committed result or a table back, on the workers.

use std::collections::BTreeSet;
use std::ops::Range;

use skysort_core::budget::Budget;
use skysort_core::cost::Bill;
use skysort_core::dataset::{DataFile, Dataset};
use skysort_core::facts::Sifted;
use skysort_core::form::Form;
use skysort_core::formats::job::Job;
use skysort_core::formats::manifest::{KEY_BYTES, Manifest};
use skysort_core::input::Waivers;
use skysort_core::input::{Input, InputFile, Piece, Proof, Selection, is_part};
use skysort_core::names::split_partition;
use skysort_core::planner::{self, PlanError};
use skysort_core::platform::Platform;
use skysort_core::records::{Summary, Ties, Totals};
use skysort_core::step::{Kind, Span, Step};
use skysort_core::table::Profile;
use skysort_core::task::{ScanTask, Work};
use tokio::time::Instant;

use super::input::{Listing, result_files};
use super::ledger::Ledger;
use super::output::Output;
use super::run::{Run, RunResults};
use super::{Check, Client, Fleet};
use crate::commit::bad_rows;
use crate::error::{Error, ErrorKind, Result};
use crate::store::{Location, Store};
use crate::worker::list::Inputs;

/// A result that has been read and found sound.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Verified {
    /// Its manifest.
    pub manifest: Manifest,
    /// How long the check took.
    pub seconds: f64,
    /// What the check used.
    pub bill: Bill,
}

/// How often an input is read, at most, for each split to give one answer twice.
const MOST_SCANS: usize = 20;

/// Records to read and summarize.
#[derive(Clone)]
struct Scan<'a> {
    form: Form,
    /// Their columns, if they are Parquet or are converted to it.
    profile: Option<Profile>,
    /// What was done about equal keys, if they are a result.
    result: Option<Ties>,
    /// See [`ScanTask::key_bytes`].
    key_bytes: usize,
    cells: u32,
    /// Of all the cells.
    weight: u64,
    select: &'a (dyn Fn(Range<u32>) -> Selection + Sync),
}

/// What the check of a dataset took.
#[derive(Clone, Copy, Debug)]
pub struct Verification {
    /// Its time.
    pub seconds: f64,
    /// What it used.
    pub bill: Bill,
}

impl Client {
    /// Reads every record of a result on the workers, and compares with its manifest and, if given,
    /// with its `input`.
    pub async fn verify(&self, output: &Location, input: Option<&Inputs>) -> Result<Verified> {
        self.interruptible(async {
            let started = Instant::now();
            let locations = input.map_or(&[][..], |input| &input.locations);
            let access = self.access(output, locations).await?;
            let output = access.output();
            let (result, fleet) = tokio::join!(list_result(&output), self.fleet(&access));
            let (manifest, mut parts, unlisted) = result?;
            for name in unlisted {
                self.notice(format!(
                    "no manifest lists {}, so it is no part of the result; delete it before you \
                     read the folder by a pattern",
                    output.store.url(&name)
                ));
            }
            if output.lacking_index(&manifest).await?.is_some() {
                self.notice(format!(
                    "the manifest's index is missing or wrong, so a lookup by key reads the whole \
                     manifest; `skysort clean {}` stores it",
                    skysort_core::shell::quoted(output.url())
                ));
            }
            for (part, listed) in parts.iter_mut().zip(&manifest.files) {
                part.expand(&manifest, listed);
                // Only this tells damage from a misread in a file that is not read slot by slot.
                let crc32 = listed.crc32.filter(|_| part.zstd_bytes.is_some());
                part.proof = crc32.map(|it| Proof::Crc32(it).into());
            }
            let fleet = fleet?;
            let layout = manifest.form.layout();
            let mut ledger = Ledger::new(self, started, &access, &fleet.platform);
            let input = match input {
                Some(input) => {
                    // The job's list only saves listing from here, so a damaged record is no
                    // obstacle.
                    let latest = output.latest().await?;
                    let job = latest.as_ref().and_then(|it| it.job().ok());
                    output.refuse_earlier_input(&manifest, job)?;
                    let (input, pinned) = (
                        as_sorted(input, job, &output.store),
                        job.map(|it| &it.files),
                    );
                    let listing =
                        Listing::read(&access.stores, &input, layout, Waivers::ALL).await?;
                    let files =
                        self.files_to_scan(listing, &output.store, pinned, &fleet, &mut ledger);
                    Some(files.await?)
                }
                None => None,
            };
            ledger.check = Some(Check::Result);
            let dataset = Dataset::of_result(output.url(), &manifest).with_parts(&manifest, parts);
            self.check_runs((&fleet, &output.store), &dataset, &mut ledger)
                .await?;

            if let Some((folder, files)) = input {
                ledger.check = Some(Check::Input);
                ledger.reset_progress();
                ledger.set_prices(ledger.prices().with_input(files.class_bytes()));
                let input = Input::from(&files);
                let platform = Platform {
                    concurrency: self.most_workers(&fleet.platform),
                    ..fleet.platform
                };
                let splits = input.splits(
                    &layout,
                    planner::even_cells(&platform, input.weight(), 1 << 30),
                );
                let scan = Scan {
                    form: manifest.form.clone(),
                    profile: manifest.profile.clone(),
                    result: None,
                    key_bytes: 0,
                    cells: splits.count(),
                    weight: input.weight(),
                    select: &|cells| splits.select(&folder, cells),
                };
                self.check_input(&fleet, &output.store, &manifest, scan, &mut ledger)
                    .await?;
            }
            if let Some(rejected) = manifest.rejected {
                bad_rows::verify(&output.store, rejected).await?;
            }
            Ok(Verified {
                manifest,
                seconds: ledger.seconds(),
                bill: ledger.bill(),
            })
        })
        .await
    }

    /// Reads every row of `dataset` on the workers, and checks each file's count and each sorted run's order.
    pub async fn verify_dataset(&self, dataset: &Dataset) -> Result<Verification> {
        self.interruptible(async {
            let started = Instant::now();
            let first = dataset.files().next().map(|it| dataset.url(it));
            let Some(folder) = first.and_then(|it| it.parse::<Location>().ok()?.parent()) else {
                return Ok(Verification {
                    seconds: 0.0,
                    bill: Bill::default(),
                });
            };
            let access = self.access(&folder, &[]).await?;
            let fleet = self.fleet(&access).await?;
            let mut ledger = Ledger::new(self, started, &access, &fleet.platform);
            self.check_runs((&fleet, &access.output().store), dataset, &mut ledger)
                .await?;
            Ok(Verification {
                seconds: ledger.seconds(),
                bill: ledger.bill(),
            })
        })
        .await
    }

    /// Fails unless each file of `dataset` holds what is listed of it, and the files of each sorted run follow each other.
    async fn check_runs(
        &self,
        place: (&Fleet, &Store),
        dataset: &Dataset,
        ledger: &mut Ledger,
    ) -> Result<()> {
        let classes = dataset.files().map(|it| (it.pin.class, it.pin.bytes));
        ledger.set_prices(ledger.prices().with_input(classes));
        let found = self.read_back(place, dataset, ledger).await?;
        compare_all(dataset, &found)?;
        let mut rest = &found[..];
        for run in &dataset.runs {
            let found = rest
                .split_off(..run.files.len())
                .expect("each file has a summary");
            if run.is_sorted {
                self.check_seams(place, (dataset, &run.files), found, ledger)
                    .await?;
            }
        }
        Ok(())
    }

    /// The summary of what each file of `dataset` now holds. The workers' run belongs to the store of its `place`.
    pub(super) async fn read_back(
        &self,
        place: (&Fleet, &Store),
        dataset: &Dataset,
        ledger: &mut Ledger,
    ) -> Result<Vec<Summary>> {
        let files = Vec::from_iter(dataset.files().map(|it| it.pin.clone()));
        self.summarize(place, (dataset, &files), ScanTask::KEY_BYTES, ledger)
            .await
    }

    /// The same for some of its `files`, with so many `key_bytes` of each one's first and last key.
    async fn summarize(
        &self,
        (fleet, store): (&Fleet, &Store),
        (dataset, files): (&Dataset, &[InputFile]),
        key_bytes: usize,
        ledger: &mut Ledger,
    ) -> Result<Vec<Summary>> {
        let whole = |file: &InputFile| vec![Piece::new(file, 0..file.bytes)];
        let scan = Scan {
            form: dataset.form.clone(),
            profile: dataset.profile.clone(),
            result: Some(dataset.ties),
            key_bytes,
            cells: files.len() as u32,
            weight: Input::new(files).weight(),
            select: &|cells| {
                let files = &files[cells.start as usize..cells.end as usize];
                Selection::new(dataset.folder.clone(), files.iter().map(whole).collect())
            },
        };
        let found = self.scan(fleet, store, scan, ledger).await;
        let found = found.map(|all| all.into_iter().map(|(it, _)| it).collect());
        found.map_err(|error| match error.kind() {
            // To the workers, a file that they cannot decode is bad input.
            ErrorKind::Input => ErrorKind::Damaged.error(error),
            _ => error,
        })
    }

    /// Fails unless each of these `files` of `dataset` follows the one before. Files whose keys are too long for what was
    /// `found` in them to show that are read again.
    async fn check_seams(
        &self,
        place: (&Fleet, &Store),
        (dataset, mut files): (&Dataset, &[DataFile]),
        found: &[Summary],
        ledger: &mut Ledger,
    ) -> Result<()> {
        check_order((dataset, files), found, ScanTask::KEY_BYTES)?;
        let is_open = |before: &Summary, next: &Summary| {
            dataset.form.table().is_some()
                && next.first_key.len() >= ScanTask::KEY_BYTES
                && before.last_key == next.first_key
        };
        for alike in Vec::from_iter(found.chunk_by(is_open).map(<[_]>::len)) {
            let files = files.split_off(..alike).expect("each file has a summary");
            if alike > 1 {
                ledger.reset_progress();
                let pins = Vec::from_iter(files.iter().map(|it| it.pin.clone()));
                let key_bytes = ScanTask::LONG_KEY_BYTES;
                let found = self
                    .summarize(place, (dataset, &pins), key_bytes, ledger)
                    .await?;
                check_order((dataset, files), &found, key_bytes)?;
            }
        }
        Ok(())
    }

    /// Fails unless `scan` of the input finds what the `manifest` says. Nothing proves the reading
    /// of a piece of a file, so a difference is believed only once each split has given its answer
    /// twice.
    async fn check_input(
        &self,
        fleet: &Fleet,
        store: &Store,
        manifest: &Manifest,
        scan: Scan<'_>,
        ledger: &mut Ledger,
    ) -> Result<()> {
        let mut answers = vec![Vec::<(Totals, Sifted)>::new(); scan.cells as usize];
        let mut repeated = vec![None; answers.len()];
        for _ in 0..MOST_SCANS {
            let found = self.scan(fleet, store, scan.clone(), ledger);
            let mut read = Vec::new();
            for (cell, (summary, sifted)) in found.await?.into_iter().enumerate() {
                let totals = (summary.totals, sifted);
                if answers[cell].contains(&totals) {
                    repeated[cell].get_or_insert(totals);
                }
                answers[cell].push(totals);
                read.push(repeated[cell].unwrap_or(totals));
            }
            let outcome = compare_input(manifest, read.iter().map(|it| it.0).sum())
                .and_then(|()| compare_sifted(manifest, read.iter().map(|it| it.1).sum()));
            if outcome.is_ok() || repeated.iter().all(Option::is_some) {
                return outcome;
            }
            ledger.reset_progress();
        }
        Err(ErrorKind::Outage.error(format!(
            "a piece of the input was different in each of {MOST_SCANS} readings, so it is damaged \
             on its way from the store"
        )))
    }

    /// The summary of each cell of `scan`, and the rows that it leaves out.
    async fn scan(
        &self,
        fleet: &Fleet,
        store: &Store,
        scan: Scan<'_>,
        ledger: &mut Ledger,
    ) -> Result<Vec<(Summary, Sifted)>> {
        let memory_bytes = fleet.platform.memory_bytes;
        if memory_bytes < Budget::MIN_MEMORY_BYTES {
            return Err(PlanError::Memory {
                given: memory_bytes,
                enough: Some(Budget::MIN_MEMORY_BYTES),
            }
            .into());
        }
        let Scan {
            form,
            profile,
            result,
            key_bytes,
            cells,
            weight,
            select,
        } = scan;
        let step = Step::new(Kind::Scan, cells, weight / u64::from(cells.max(1))).naming_input();
        let budget = Budget::new(form.layout(), memory_bytes);
        let summary_bytes = budget.summary_bytes(key_bytes);
        let step = step.spanning(budget.span_cells(summary_bytes, 0));
        let work = |span: &Span| {
            Work::Scan(ScanTask {
                splits: select(span.cells.clone()),
                profile: profile.clone(),
                result,
                key_bytes,
            })
            .lightened()
        };
        let steps = [step];
        let mut workflow = &work;
        let run = Run {
            memory_bytes,
            ..self.new_run(fleet, store, form, &steps, &mut workflow)
        };
        let RunResults {
            summaries, sifted, ..
        } = self.run_once(fleet, run, ledger).await?;
        if summaries.len() != cells as usize {
            return Err(
                ErrorKind::Worker.error("the workers did not report on all that they were given")
            );
        }
        let with_sifted = |(cell, it)| (it, sifted.get(&cell).copied().unwrap_or_default());
        Ok(summaries.into_iter().map(with_sifted).collect())
    }
}

/// The manifest in `output` and its files, all of which exist and have their sizes.
pub(super) async fn committed(output: &Output) -> Result<(Manifest, Vec<InputFile>)> {
    let (manifest, files, _) = list_result(output).await?;
    Ok((manifest, files))
}

/// What [`committed`] gives, and the other files in `output` that are named as parts.
async fn list_result(output: &Output) -> Result<(Manifest, Vec<InputFile>, Vec<String>)> {
    let manifest = async {
        output.manifest().await?.ok_or_else(|| {
            let url = output.url();
            ErrorKind::Output.error(format!(
                "{url} has no manifest, so no job has committed there"
            ))
        })
    };
    // A folder with no manifest may be a table's, and take minutes to list.
    let (manifest, all) =
        tokio::try_join!(manifest, async { Ok(output.store.list_surely("").await) })?;
    let all = all?;
    let listed = BTreeSet::from_iter(manifest.files.iter().map(|file| &file.path));
    let names = all.iter().map(|file| &file.path);
    let unlisted = names.filter(|name| is_part(split_partition(name).1) && !listed.contains(name));
    let unlisted = unlisted.cloned().collect();
    // A job may have committed since the listing began.
    let files = match result_files(&output.store, &manifest, &all) {
        Ok(files) => files,
        Err(_) => output.check_files(&manifest).await?,
    };
    Ok((manifest, files, unlisted))
}

/// Fails unless what was `found` in each file of `dataset` is what its manifest says.
fn compare_all(dataset: &Dataset, found: &[Summary]) -> Result<()> {
    // What a scan reads of compressed fixed-width records has been expanded.
    let is_as_stored = dataset.form.compression().is_none();
    let files =
        (dataset.runs.iter()).flat_map(|run| run.files.iter().map(|it| (it, run.is_sorted)));
    for ((file, is_sorted), found) in files.zip(found) {
        let (url, disorder) = (dataset.url(file), found.disorder.filter(|_| is_sorted));
        compare(
            &url,
            file,
            &Summary {
                disorder,
                ..found.clone()
            },
        )?;
        if let Some(encoded) = found.encoded.as_ref().filter(|_| is_as_stored) {
            compare_bytes(&url, file, encoded.crc32)?;
        }
    }
    Ok(())
}

/// Fails if the `key_bytes` that were `found` in these `files` of `dataset` show that one does not follow the one before.
fn check_order(
    (dataset, files): (&Dataset, &[DataFile]),
    found: &[Summary],
    key_bytes: usize,
) -> Result<()> {
    for (file, pair) in files.iter().skip(1).zip(found.windows(2)) {
        let (before, first) = (&pair[0].last_key, &pair[1].first_key);
        let identity = dataset.form.identity(first);
        let repeats = dataset.form.identity(before) == identity && identity.len() < key_bytes;
        if before > first || (repeats && dataset.ties.unique) {
            return Err(damaged(&dataset.url(file), "record 0 is out of order"));
        }
    }
    Ok(())
}

/// `input`, with the files that `job` was given for it if those were not listed, as a table's snapshot is not.
fn as_sorted(input: &Inputs, job: Option<&Job>, output: &Store) -> Inputs {
    let mut input = input.clone();
    let bare = |url: &dyn ToString| url.to_string().trim_end_matches('/').to_owned();
    if let Some(source) = job.and_then(|it| Some(&it.request.as_ref()?.asked.spec()?.source))
        && (source.inputs.iter().map(|it| bare(it))).eq(input.locations.iter().map(|it| bare(it)))
    {
        input.filter.roster.clone_from(&source.filter.roster);
        // Their list is among the job's records, and moves with those.
        if let Some(roster) = &mut input.filter.roster
            && let Some(start) = roster.url.rfind(skysort_core::names::RECORDS)
        {
            roster.url = output.url(&roster.url[start..]);
        }
    }
    input
}

/// Fails unless the records that the job kept and dropped add up to those `read` from the input.
fn compare_input(manifest: &Manifest, read: Totals) -> Result<()> {
    let sorted: Totals = manifest
        .dropped
        .into_iter()
        .chain([manifest.totals()])
        .sum();
    if sorted == read {
        return Ok(());
    }
    let what = match manifest.dropped {
        Some(_) => "the result and what it left out have",
        None => "the result has",
    };
    Err(ErrorKind::Damaged.error(format!("{what} {sorted}, but the input has {read}")))
}

/// Fails unless the job filtered and set aside as many rows as a reading of the input has `sifted`.
fn compare_sifted(manifest: &Manifest, sifted: Sifted) -> Result<()> {
    let rejected = manifest.rejected.unwrap_or_default();
    let counts = [
        (
            "filtered rows",
            manifest.filtered.unwrap_or(0),
            sifted.filtered,
        ),
        (
            "deleted rows",
            manifest.deleted.unwrap_or(0),
            sifted.deleted,
        ),
        ("bad rows", rejected.records, sifted.rejected.records),
        (
            "files that are cut short",
            rejected.cut_files,
            sifted.rejected.cut_files,
        ),
    ];
    match counts
        .into_iter()
        .find(|(_, listed, found)| listed != found)
    {
        None => Ok(()),
        Some((what, listed, found)) => Err(ErrorKind::Damaged.error(format!(
            "the job counted {listed} {what}, but the input has {found}"
        ))),
    }
}

/// Fails unless `crc32` is the one that the manifest has for the bytes of the `file` at `url`, if it has one.
pub(super) fn compare_bytes(url: &str, file: &DataFile, crc32: u32) -> Result<()> {
    match file.crc32.is_none_or(|listed| listed == crc32) {
        true => Ok(()),
        false => Err(damaged(url, "its CRC-32 is not that in the manifest")),
    }
}

/// Fails unless what was `found` in the `file` at `url` is in order, and is all that its manifest says.
pub(super) fn compare(url: &str, file: &DataFile, found: &Summary) -> Result<()> {
    let mut found = found.clone();
    found.clip(KEY_BYTES);
    let has_its_keys = (&found.first_key, &found.last_key) == (&file.first_key, &file.last_key);
    let (totals, records) = (found.totals, file.records.unwrap_or(found.totals.records));
    let fault = match (
        found.disorder,
        file.checksum.map(|checksum| Totals { records, checksum }),
    ) {
        (Some(record), _) => format!("record {record} is out of order"),
        (_, Some(listed)) if totals != listed => {
            format!("it holds {totals}, but the manifest says {listed}")
        }
        (_, Some(_)) if !has_its_keys => {
            "its first and last keys are not those in the manifest".to_owned()
        }
        _ if totals.records != records => format!(
            "it has {} rows, but the manifest says {records}",
            totals.records
        ),
        _ => return Ok(()),
    };
    Err(damaged(url, &fault))
}

fn damaged(url: &str, fault: &str) -> Error {
    ErrorKind::Damaged.error(format!("{url}: {fault}"))
}
