//! Gathering the statistics of a Parquet result's files. The footers of a large one would take a laptop's
//! link many times as long as the sort did, so workers read them (`journal/iceberg-tables.md`).

use std::sync::OnceLock;
use std::time::Duration;

use futures::FutureExt;
use skysort_core::cost::Bill;
use skysort_core::form::Form;
use skysort_core::formats::manifest::File;
use skysort_core::report::Report;
use skysort_core::step::{Kind, Span, Step, StepId};
use skysort_core::task::Work;
use skysort_tables::FileStatistics;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::Client;
use super::ledger::Ledger;
use super::run::Run;
use super::workflow::Workflow;
use crate::error::Result;
use crate::footers::{decode, read_statistics};
use crate::store::{Location, READS_AT_ONCE, Store, Stores};

/// The leaves of all one worker's files. Even with the longest bounds, they fit the smallest worker and its reply.
const LEAVES_OF_A_SHARE: usize = 4000;
/// The replies of so many fill a laptop's link, and still cross it in a few seconds.
const MOST_WORKERS: u32 = 32;
/// Once no worker has replied for so long, the driver reads too, until one does.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);

impl Client {
    /// The statistics of these `files` of the Parquet result at `output`, and the bill of any workers that
    /// have read them. What those have not is read from here, through `stores`.
    pub async fn statistics(
        &self,
        output: &Location,
        files: &[File],
        stores: &Stores,
    ) -> Result<(Vec<FileStatistics>, Bill)> {
        let store = stores.open(output);
        let files = Vec::from_iter(files.iter().map(|it| (it.path.clone(), it.bytes)));
        if files.len() <= READS_AT_ONCE || !output.is_s3() || self.settings.local {
            return Ok((read_statistics(&store, &files).await?, Bill::default()));
        }
        let mut all = read_statistics(&store, &files[..1]).await?;
        let each = LEAVES_OF_A_SHARE.div_ceil(all[0].leaves.len().max(1));
        let shares = files[1..].chunks(each.min(2 * READS_AT_ONCE));
        let reading = Reading {
            shares: shares.map(|it| (it, OnceLock::new())).collect(),
            news: Notify::new(),
        };
        let bill = self.read_on_workers(output, &store, &reading).await?;
        while reading.read_one(&store).await? {}
        let found = reading
            .shares
            .into_iter()
            .filter_map(|it| it.1.into_inner());
        all.extend(found.flatten());
        Ok((all, bill))
    }

    /// Has workers do the `reading` of the result at `output`, as far as they can.
    async fn read_on_workers(
        &self,
        output: &Location,
        store: &Store,
        reading: &Reading<'_>,
    ) -> Result<Bill> {
        let access = self.access(output, &[]).await?;
        let fleet = self.fleet(&access).await?;
        let mut ledger = Ledger::new(self, Instant::now(), &access, &fleet.platform);
        let (steps, mut workflow) = (
            [Step::new(Kind::List, reading.shares.len() as u32, 1)],
            reading,
        );
        let run = Run {
            workers: self.most_workers(&fleet.platform).min(MOST_WORKERS),
            ..self.new_run(&fleet, store, Form::default(), &steps, &mut workflow)
        };
        tokio::select! {
            biased;
            ran = self.run_once(&fleet, run, &mut ledger) => if let Err(error) = ran {
                self.notice(format!("no worker could read the new files' footers, so they are read from here: {error}"));
            },
            read = reading.fill_silences(store) => {
                ledger.end_run();
                read?;
            }
        }
        Ok(ledger.bill())
    }
}

/// Some files by name and size, and their statistics once anyone has read them.
type Share<'a> = (&'a [(String, u64)], OnceLock<Vec<FileStatistics>>);

/// One step, with a cell for each share.
struct Reading<'a> {
    shares: Vec<Share<'a>>,
    /// Told of each reply.
    news: Notify,
}

impl Reading<'_> {
    /// Reads from here the first share that nobody has read. Says whether there was one.
    async fn read_one(&self, store: &Store) -> Result<bool> {
        let Some((files, slot)) = self.shares.iter().find(|it| it.1.get().is_none()) else {
            return Ok(false);
        };
        let _ = slot.set(read_statistics(store, files).await?);
        Ok(true)
    }

    /// Reads from here whenever the workers are silent, until all is read.
    async fn fill_silences(&self, store: &Store) -> Result<()> {
        loop {
            while timeout(LONGEST_SILENCE, self.news.notified()).await.is_ok() {}
            while self.news.notified().now_or_never().is_none() {
                if !self.read_one(store).await? {
                    return Ok(());
                }
            }
        }
    }
}

impl Workflow for &Reading<'_> {
    fn work(&self, span: &Span) -> Work {
        Work::Footers(self.shares[span.cells.start as usize].0.to_vec())
    }

    fn handle_report(&mut self, _: StepId, report: &Report) {
        if let [cell] = report.done[..]
            && let Some((files, slot)) = self.shares.get(cell as usize)
            && let Some(found) = report.statistics.as_deref().and_then(decode)
            && found.len() == files.len()
        {
            let _ = slot.set(found);
            self.news.notify_one();
        }
    }
}
