//! `cat` of a dataset that has several runs, as a table has. Each run is read a row group at a time.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io::{self, Write};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use futures::{StreamExt, stream};
use skysort_core::dataset::{DataFile, Dataset, Run};
use skysort_core::formats::manifest::Hashed;
use skysort_core::input::InputFile;
use skysort_core::table::Table;
use skysort_tables::{File, KeyedLine, keyed_lines, stretches};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::KeyBounds;
use crate::driver::Client;
use crate::error::{Error, ErrorKind, Result};
use crate::store::{Location, Store, StoreError};

/// So many runs look for their first wanted row at once, since each look takes several round trips.
const RUNS_AT_ONCE: usize = 8;

impl Client {
    /// Writes the rows of a table's `dataset` that are within `bounds` to `out`, as JSON Lines. The sorted runs of each
    /// partition are merged, and its other runs follow them.
    pub async fn cat_runs(
        &self,
        dataset: &Dataset,
        bounds: KeyBounds,
        out: impl Write + Send + 'static,
    ) -> Result<()> {
        self.interruptible(async {
            let table = dataset.form.table().filter(|it| it.target.is_some());
            let table =
                table.ok_or_else(|| ErrorKind::Usage.error("only a table's runs are merged"))?;
            if dataset.runs.is_empty() {
                return Ok(());
            }
            let folder: Location = (dataset.folder.parse())
                .map_err(|_| ErrorKind::Input.error("the table's files lie in several buckets"))?;
            let store = self.stores(&folder).await?.open(&folder);
            if folder.is_s3() && bounds == KeyBounds::default() {
                self.announce_download(dataset.files().map(|it| it.pin.bytes).sum());
            }
            let shared = Arc::new((table.clone(), bounds));
            let mut cursors = Vec::new();
            for runs in dataset.partitions() {
                let (sorted, others): (Vec<_>, Vec<_>) = runs.iter().partition(|it| it.is_sorted);
                for merged in [&sorted[..]].into_iter().chain(others.chunks(1)) {
                    let each = merged.iter().enumerate();
                    cursors.extend(each.map(|(at, run)| {
                        (Cursor::new(&store, run, &shared), at + 1 == merged.len())
                    }));
                }
            }
            let (ready, mut to_merge) = mpsc::channel(1);
            let read = async move {
                let start = |(mut cursor, is_last): (Cursor, bool)| {
                    spawn_blocking(move || cursor.fill().map(|()| (cursor, is_last)))
                };
                let mut started = stream::iter(cursors).map(start).buffered(RUNS_AT_ONCE);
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
                while let Some(started) = to_merge.blocking_recv() {
                    let (cursor, is_last) = started?;
                    runs.push(cursor);
                    if is_last {
                        merge(std::mem::take(&mut runs), &mut out)?;
                    }
                }
                Ok(())
            });
            let write = async { write.await.map_err(|panic| ErrorKind::Io.error(panic))? };
            tokio::try_join!(read, write).map(drop)
        })
        .await
    }
}

/// Writes the rows of all the `runs` by their keys. Equal keys keep the order of the runs.
fn merge(mut runs: Vec<Cursor>, out: &mut impl Write) -> Result<()> {
    let (mut heads, count) = (BinaryHeap::new(), runs.len());
    let mut next =
        |at: usize| Result::<_>::Ok(runs[at].next()?.map(|(key, line)| Reverse((key, at, line))));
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
    shared: Arc<(Table, KeyBounds)>,
    is_sorted: bool,
    lines: VecDeque<KeyedLine>,
    /// The unread stretches of the first of the `files`, once that has been opened.
    stretches: Option<VecDeque<Range<u64>>>,
    files: VecDeque<Arc<Remote>>,
}

impl Cursor {
    fn new(store: &Store, run: &Run, shared: &Arc<(Table, KeyBounds)>) -> Self {
        let open = |DataFile { pin, crc32, .. }: &DataFile| {
            Arc::new(Remote {
                url: store.url(&pin.path),
                store: store.clone(),
                pin: pin.clone(),
                runtime: Handle::current(),
                crc32: *crc32,
                start: Mutex::default(),
                tail: Mutex::default(),
            })
        };
        Self {
            shared: shared.clone(),
            is_sorted: run.is_sorted,
            lines: VecDeque::new(),
            stretches: None,
            files: run.files.iter().map(open).collect(),
        }
    }

    fn next(&mut self) -> Result<Option<KeyedLine>> {
        self.fill()?;
        Ok(self.lines.pop_front())
    }

    /// Reads on until it has a line, or the run has no more.
    fn fill(&mut self) -> Result<()> {
        while self.lines.is_empty()
            && let Some(file) = self.files.front()
        {
            let (table, bounds) = &*self.shared;
            let file: &Arc<dyn File> = &(file.clone() as _);
            let unread = match &mut self.stretches {
                Some(unread) => unread,
                unopened => {
                    let mut all = stretches(table, file).map_err(of_table)?;
                    if self.is_sorted && !bounds.from.is_empty() {
                        all.drain(..first_wanted(table, file, &all, &bounds.from)?);
                    }
                    unopened.insert(all.into())
                }
            };
            let Some(stretch) = unread.pop_front() else {
                self.stretches = None;
                self.files.pop_front();
                continue;
            };
            let mut is_past = false;
            let wanted = |key: &[u8]| {
                is_past = self.is_sorted && !bounds.overlap(key, &[]);
                bounds.contain(key)
            };
            self.lines = (keyed_lines(table, (file, stretch), wanted).map_err(of_table)?).into();
            if is_past {
                self.files.clear();
            }
        }
        Ok(())
    }
}

/// The place of the first of the `stretches` of a sorted `file` that can have a key from `from` on.
fn first_wanted(
    table: &Table,
    file: &Arc<dyn File>,
    stretches: &[Range<u64>],
    from: &[u8],
) -> Result<usize> {
    let (mut low, mut high) = (0, stretches.len().saturating_sub(1));
    while low < high {
        let (middle, mut has_earlier, mut has_later) = (low.midpoint(high), false, false);
        let look = |key: &[u8]| {
            has_earlier |= key < from;
            has_later |= key >= from;
            false
        };
        keyed_lines(table, (file, stretches[middle].clone()), look).map_err(of_table)?;
        match (has_earlier, has_later) {
            (true, true) => return Ok(middle),
            (true, false) => low = middle + 1,
            (false, _) => high = middle,
        }
    }
    Ok(low)
}

fn of_table(error: skysort_tables::Error) -> Error {
    match error {
        skysort_tables::Error::Io(error) => {
            (error.downcast::<StoreError>()).map_or_else(Error::from, Error::from)
        }
        skysort_tables::Error::Memory { error, .. } => ErrorKind::Limit.error(error),
        skysort_tables::Error::Input(why) => ErrorKind::Input.error(why),
    }
}

/// A stored file, for a thread that may block. It keeps its end, since each stretch needs the footer.
struct Remote {
    url: String,
    store: Store,
    pin: InputFile,
    runtime: Handle,
    crc32: Option<u32>,
    /// As much of it as has been read in order from its start.
    start: Mutex<Hashed>,
    tail: Mutex<Bytes>,
}

impl Remote {
    /// More than this of a file's end is a row group, and is not kept.
    const MOST_KEPT: usize = 1 << 20;

    fn fetch(&self, range: Range<u64>) -> io::Result<Bytes> {
        let (store, path) = (self.store.clone(), self.pin.path.clone());
        let read = (self.runtime).spawn(async move { store.fetch_unsealed(&path, range).await });
        futures::executor::block_on(read)?
            .map(Bytes::from)
            .map_err(io::Error::other)
    }

    /// The bytes in `range`, from the kept end if that has them.
    fn recall(&self, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = (range.end - range.start) as usize;
        if range.end < self.bytes() || bytes > Self::MOST_KEPT {
            return self.fetch(range);
        }
        let mut tail = self.tail.lock().unwrap_or_else(PoisonError::into_inner);
        if tail.len() < bytes {
            *tail = self.fetch(range)?;
        }
        Ok(tail.slice(tail.len() - bytes..))
    }
}

impl File for Remote {
    fn name(&self) -> &str {
        &self.url
    }

    fn bytes(&self) -> u64 {
        self.pin.bytes
    }

    /// The read that completes the file fails, unless that has its CRC.
    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.recall(range.clone())?;
        let mut start = self.start.lock().unwrap_or_else(PoisonError::into_inner);
        if range.start == start.bytes {
            *start = start.then(Hashed::of(&bytes));
        } else if range.start == 0 && range.end > start.bytes {
            *start = Hashed::of(&bytes);
        }
        if start.bytes == self.bytes() && self.crc32.is_some_and(|it| it != start.crc32) {
            let cause = "its CRC-32 is not that in its sort's manifest".to_owned();
            return Err(io::Error::other(StoreError::Damaged(
                self.url.clone(),
                cause,
            )));
        }
        Ok(bytes)
    }
}
