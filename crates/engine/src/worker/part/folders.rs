//! The files of one cell of a partitioned result: one in the folder of each partition that it has rows of.

use skysort_core::commit::FileList;
use skysort_core::records::Summary;
use skysort_core::table::Table;
use skysort_core::task::Stop;

use super::described;
use crate::worker::cell::{PageWriter, label};
use crate::worker::outbox::{Outbox, PartFile};

/// Small files share pages, and are handed over together once they are this many, or this large.
pub(in crate::worker) const BATCH_FILES: usize = 64;
const BATCH_BYTES: usize = 1 << 20;
/// The receipt of a cell must fit in a worker's reply.
const MOST_FILES: usize = 20_000;

/// Fails if a cell that has so many `files` may have no more, such as one in `folder`.
pub(in crate::worker) fn check_count(files: usize, folder: &str) -> Result<(), Stop> {
    if files < MOST_FILES {
        return Ok(());
    }
    Err(Stop::Abort(format!(
        "{MOST_FILES} partitions, up to {folder}, together have no more rows than one file should. \
         Give --partition-by a column with fewer values, or pass a smaller --file-size"
    )))
}

pub(super) struct Folders<'a> {
    table: &'a Table,
    outbox: &'a Outbox,
    cell: u32,
    /// What the cell's file is called in every folder.
    name: String,
    /// What the keys of the open file start with.
    partition: Vec<u8>,
    /// The files that have been handed over.
    sent: Vec<(String, Summary)>,
    /// Those that have ended since, each with where its bytes end.
    batch: Vec<((String, Summary), usize)>,
}

impl<'a> Folders<'a> {
    pub fn new(table: &'a Table, outbox: &'a Outbox, cell: u32, name: String) -> Self {
        Self {
            table,
            outbox,
            cell,
            name,
            partition: Vec::new(),
            sent: Vec::new(),
            batch: Vec::new(),
        }
    }

    /// Whether the open file must end before the next row, which has `key`.
    #[inline]
    pub fn ends_file(&mut self, key: &[u8]) -> bool {
        let is_open = !self.partition.is_empty();
        if is_open && key.starts_with(&self.partition) {
            return false;
        }
        self.table
            .partition_key(key)
            .clone_into(&mut self.partition);
        is_open
    }

    /// The folder of the row that has `key`.
    pub fn name_of(&self, key: &[u8]) -> Result<String, Stop> {
        self.table.folder(key).map_err(Stop::Abort)
    }

    /// Takes the file that `pages` end with. Gives the pages for the next, unless it `is_last`.
    pub fn add(
        &mut self,
        summary: Summary,
        mut pages: PageWriter,
        is_last: bool,
    ) -> Result<PageWriter, Stop> {
        let folder = self.name_of(&summary.first_key)?;
        check_count(self.sent.len() + self.batch.len(), &folder)?;
        self.batch
            .push(((folder + &self.name, summary), pages.bytes()));
        if is_last || self.batch.len() == BATCH_FILES || pages.bytes() >= BATCH_BYTES {
            self.hand_over(&mut pages)?;
        }
        if is_last {
            let files = std::mem::take(&mut self.sent);
            self.outbox.send_file_list(self.cell, FileList { files })?;
        }
        Ok(pages)
    }

    fn hand_over(&mut self, pages: &mut PageWriter) -> Result<(), Stop> {
        let (files, ends): (Vec<_>, Vec<_>) = self.batch.drain(..).unzip();
        let files = files.into_iter().zip(pages.take_payloads(&ends));
        let files = files.map(|((name, summary), mut payload)| {
            let summary = described(summary, &payload);
            label(self.cell, &summary, &mut payload);
            self.sent.push((name.clone(), summary.clone()));
            PartFile {
                name,
                summary,
                payload,
            }
        });
        self.outbox.send_files(self.cell, files.collect())
    }
}
