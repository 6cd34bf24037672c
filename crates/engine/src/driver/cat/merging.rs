//! `cat` of a dataset that has several runs, as a table has. Each run is read a few row groups at a time.

mod sorting;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io::Write;
use std::sync::Arc;

use futures::executor::block_on;
use futures::{StreamExt, stream};
use skysort_core::dataset::{DataFile, Dataset, Run};
use skysort_core::table::Table;
use skysort_tables::{KeyedLine, Share, TableFile};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use self::sorting::{Lines, STRETCH_BYTES, Stretches};
use super::opening::Opener;
use super::{KeyBounds, in_turn, joined, of_printing};
use crate::driver::Client;
use crate::error::{ErrorKind, Result};

/// So many runs look for their first wanted row at once, since each look takes several round trips.
const RUNS_AT_ONCE: usize = 8;
/// The same for one key, of which a run holds few rows.
const RUNS_AT_ONCE_FOR_A_KEY: usize = 64;

impl Client {
    /// Writes the rows of a table's `dataset` that are within `bounds` to `out`, as JSON Lines. The runs of each
    /// partition are merged, and those that are not sorted are sorted first.
    pub async fn cat_runs(
        &self,
        dataset: &Dataset,
        bounds: KeyBounds,
        out: impl Write + Send + 'static,
    ) -> Result<()> {
        self.interruptible(async {
            let Some((store, table)) = self.store_of(dataset).await? else {
                return Ok(());
            };
            if !store.is_local() && bounds.are_open() {
                self.announce_download(dataset.files().map(|it| it.pin.bytes).sum());
            }
            let at_once = match !bounds.are_open() && bounds.from == bounds.through {
                true => RUNS_AT_ONCE_FOR_A_KEY,
                false => RUNS_AT_ONCE,
            };
            let table = Arc::new(table.clone());
            let mut cursors = Vec::new();
            for runs in dataset.partitions() {
                // With no order, the files simply follow each other.
                for merged in runs.chunks(if table.keys.is_empty() { 1 } else { runs.len() }) {
                    let shares_at_once = in_turn::threads().div_ceil(merged.len());
                    let each = merged.iter().enumerate();
                    cursors.extend(each.map(|(at, run)| {
                        let cursor = Cursor {
                            shares_at_once,
                            ..Cursor::new(
                                Opener::new(&store, &table, dataset),
                                run,
                                &table,
                                &bounds,
                            )
                        };
                        (cursor, at + 1 == merged.len())
                    }));
                }
            }
            let (ready, mut to_merge) = mpsc::channel(1);
            let read = async move {
                let start = |(mut cursor, is_last): (Cursor, bool)| {
                    spawn_blocking(move || cursor.fill(1).map(|()| (cursor, is_last)))
                };
                let mut started = stream::iter(cursors).map(start).buffered(at_once);
                while let Some(cursor) = started.next().await {
                    // An error takes its turn too, so that the partitions before it are written.
                    let _ = ready
                        .send(cursor.map_err(|panic| ErrorKind::Io.error(panic))?)
                        .await;
                }
                Ok(())
            };
            let write = spawn_blocking(move || {
                let (mut out, mut runs) = (out, Vec::new());
                let mut stretches = Stretches::new(STRETCH_BYTES);
                while let Some(started) = to_merge.blocking_recv() {
                    let (mut cursor, is_last) = started?;
                    if cursor.is_sorted {
                        runs.push(Box::new(cursor) as Lines);
                    } else {
                        cursor.shares_at_once = in_turn::threads();
                        runs.extend(stretches.sort(cursor)?);
                    }
                    if is_last {
                        stretches = Stretches::new(STRETCH_BYTES);
                        merge(std::mem::take(&mut runs), &mut out)?;
                    }
                }
                Ok(())
            });
            let write = async { joined(write.await) };
            tokio::try_join!(read, write).map(drop)
        })
        .await
    }
}

/// Writes the rows of all the `runs` by their keys. Equal keys keep the order of the runs.
fn merge(mut runs: Vec<Lines>, out: &mut impl Write) -> Result<()> {
    let (mut heads, count) = (BinaryHeap::new(), runs.len());
    let mut next = |at: usize| {
        let line = runs[at].next().transpose()?;
        Result::<_>::Ok(line.map(|(key, line)| Reverse((key, at, line))))
    };
    for at in 0..count {
        heads.extend(next(at)?);
    }
    while let Some(Reverse((_, at, line))) = heads.pop() {
        out.write_all(&line)?;
        heads.extend(next(at)?);
    }
    Ok(out.flush()?)
}

/// The wanted rows of one run that have yet to be written.
struct Cursor {
    opener: Opener,
    table: Arc<Table>,
    bounds: KeyBounds,
    is_sorted: bool,
    shares_at_once: usize,
    lines: std::vec::IntoIter<KeyedLine>,
    /// The shares that are being read, and the others of the same file.
    begun: VecDeque<JoinHandle<Result<Vec<KeyedLine>, skysort_tables::Error>>>,
    shares: VecDeque<(Arc<TableFile>, Share)>,
    files: VecDeque<DataFile>,
}

impl Iterator for Cursor {
    type Item = Result<KeyedLine>;

    fn next(&mut self) -> Option<Self::Item> {
        let filled = self.fill(self.shares_at_once);
        filled.map(|()| self.lines.next()).transpose()
    }
}

impl Cursor {
    fn new(opener: Opener, run: &Run, table: &Arc<Table>, bounds: &KeyBounds) -> Self {
        Self {
            opener,
            is_sorted: run.is_sorted || table.keys.is_empty(),
            shares_at_once: 1,
            table: table.clone(),
            bounds: bounds.clone(),
            lines: Default::default(),
            begun: VecDeque::new(),
            shares: VecDeque::new(),
            files: run.files.iter().cloned().collect(),
        }
    }

    /// Reads on until it has a line, or the run has no more.
    fn fill(&mut self, shares_at_once: usize) -> Result<()> {
        while self.lines.len() == 0 {
            while self.begun.len() < shares_at_once
                && let Some((file, share)) = self.shares.pop_front()
            {
                self.begun
                    .push_back(spawn_blocking(move || file.lines(share)));
            }
            if let Some(share) = self.begun.pop_front() {
                let lines = block_on(share).map_err(|panic| ErrorKind::Io.error(panic))?;
                self.lines = lines
                    .map_err(|it| of_printing(it, ErrorKind::Input))?
                    .into_iter();
            } else if let Some(file) = self.files.pop_front() {
                self.open(file)?;
            } else {
                break;
            }
        }
        Ok(())
    }

    fn open(&mut self, file: DataFile) -> Result<()> {
        let (remote, deleted) = self.opener.open(file)?;
        let file = TableFile::open(
            self.table.clone(),
            Arc::new(remote),
            self.bounds.clone(),
            deleted,
        );
        let file = Arc::new(file.map_err(|it| of_printing(it, ErrorKind::Input))?);
        self.shares = (file.shares().into_iter().map(|it| (file.clone(), it))).collect();
        Ok(())
    }
}
