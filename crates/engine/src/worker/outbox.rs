//! How the computing part of an invocation hands over its cells, and says how far it has come.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use skysort_core::commit::FileList;
use skysort_core::facts::{Sifted, SplitFacts};
use skysort_core::records::Summary;
use skysort_core::report::MAX_NOTICES;
use skysort_core::task::Stop;
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;

use crate::store::Payload;

/// A finished cell.
#[derive(Debug)]
pub struct Cell {
    /// Its number within its step.
    pub number: u32,
    /// What to store, if its step stores anything.
    pub object: Option<Payload>,
    /// What its records add up to, if they are plain records.
    pub summary: Option<Summary>,
}

/// One of the files of a cell of a partitioned result.
pub(super) struct PartFile {
    /// That of its first edition.
    pub name: String,
    pub summary: Summary,
    pub payload: Payload,
}

/// Something to store.
pub(super) enum Upload {
    /// A cell, and what was found in it if it is a split of the input.
    Cell(Cell, Option<Box<SplitFacts>>),
    /// An object that the cell's own vouches for, such as a run of a split other than its last.
    Spill {
        cell: u32,
        name: String,
        object: Payload,
    },
    /// Some files of a cell of a partitioned result.
    Files(u32, Vec<PartFile>),
    /// The list of all of them, which is that cell's own object.
    List(u32, FileList),
}

/// Where finished cells go. It can be used from any thread.
#[derive(Clone)]
pub struct Outbox {
    pub(super) uploads: mpsc::UnboundedSender<Upload>,
    pub(super) halted: CancellationToken,
    pub(super) meter: Arc<Meter>,
}

/// The progress of the computing part.
#[derive(Default)]
pub(super) struct Meter {
    record_bytes: AtomicU64,
    has_opened: OnceLock<()>,
    opened: Notify,
    /// The file that is being decoded, if no other worker could take a part of what is left.
    undivided: Mutex<Option<String>>,
    /// The file of each search for a split's end that has gone far, and goes on.
    far_searches: Mutex<Vec<String>>,
    notices: Mutex<BTreeSet<String>>,
}

impl Outbox {
    /// Queues `cell` for upload. Fails if the invocation is stopping.
    pub fn send(&self, cell: Cell) -> Result<(), Stop> {
        self.queue(Upload::Cell(cell, None))
    }

    /// Queues an object of the split `cell` that is not its last run.
    pub fn send_spill(&self, cell: u32, name: String, object: Payload) -> Result<(), Stop> {
        self.queue(Upload::Spill { cell, name, object })
    }

    /// Queues the last run of the split `cell`. It is stored only after the spills sent before it.
    pub fn send_split(&self, cell: u32, object: Payload, facts: SplitFacts) -> Result<(), Stop> {
        let cell = Cell {
            number: cell,
            object: Some(object),
            summary: None,
        };
        self.queue(Upload::Cell(cell, Some(Box::new(facts))))
    }

    /// Queues the `summary` of the split `cell`, which stores nothing, and what that leaves out.
    pub(super) fn send_summary(
        &self,
        cell: u32,
        summary: Summary,
        sifted: Sifted,
    ) -> Result<(), Stop> {
        let cell = Cell {
            number: cell,
            object: None,
            summary: Some(summary),
        };
        let facts = || {
            Box::new(SplitFacts {
                sifted,
                ..SplitFacts::default()
            })
        };
        self.queue(Upload::Cell(cell, (!sifted.is_empty()).then(facts)))
    }

    /// Queues some `files` of `cell`.
    pub(super) fn send_files(&self, cell: u32, files: Vec<PartFile>) -> Result<(), Stop> {
        self.queue(Upload::Files(cell, files))
    }

    /// Queues the `list` of all of them. It is stored only after the files.
    pub(super) fn send_file_list(&self, cell: u32, list: FileList) -> Result<(), Stop> {
        self.queue(Upload::List(cell, list))
    }

    /// Counts `bytes` of records as taken in. The first call says that the sources are open.
    pub fn advance(&self, bytes: u64) {
        self.meter.record_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.meter
            .has_opened
            .get_or_init(|| self.meter.opened.notify_one());
    }

    /// Says which `file` is being decoded that cannot be divided, if any is.
    pub fn decode_undivided(&self, file: Option<&str>) {
        let undivided = self.meter.undivided.lock();
        *undivided.unwrap_or_else(PoisonError::into_inner) = file.map(str::to_owned);
    }

    /// Has the driver show `notice` to the user, unless there are too many.
    pub fn notify(&self, notice: String) {
        let mut notices = self.meter.notices();
        if notices.len() <= MAX_NOTICES {
            notices.insert(notice);
        }
    }

    fn queue(&self, upload: Upload) -> Result<(), Stop> {
        if self.halted.is_cancelled() {
            return Err(Stop::Yield);
        }
        self.uploads.send(upload).map_err(|_| Stop::Yield)
    }
}

impl Meter {
    pub fn record_bytes(&self) -> u64 {
        self.record_bytes.load(Ordering::Relaxed)
    }

    pub fn undivided(&self) -> Option<String> {
        let undivided = self.undivided.lock();
        undivided.unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn far_searches(&self) -> MutexGuard<'_, Vec<String>> {
        let searches = self.far_searches.lock();
        searches.unwrap_or_else(PoisonError::into_inner)
    }

    pub fn notices(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.notices.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns once, when the sources are open.
    pub async fn opened(&self) {
        self.opened.notified().await;
    }
}
