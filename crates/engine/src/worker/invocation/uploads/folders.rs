//! Storing a cell of a partitioned result. It has a file in each of some folders, and is done once the list
//! of those is stored in the place of its blank.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use futures::{StreamExt, stream};
use skysort_core::commit::{CheckedFile, FileList, Receipt};
use skysort_core::formats::sealed::seal;
use skysort_core::names::Series;
use skysort_core::task::Stop;

use super::Invocation;
use super::trials::Trials;
use crate::worker::outbox::PartFile;

/// How many files of one batch are stored side by side. They are small, so each takes only round trips.
const FILES_AT_ONCE: usize = 16;

/// The files that the store is known to hold, until their cell is done, by their first editions' names.
#[derive(Default)]
pub(super) struct Held(Mutex<BTreeMap<String, CheckedFile>>);

impl Held {
    fn files(&self) -> MutexGuard<'_, BTreeMap<String, CheckedFile>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Invocation {
    /// Stores some `files` of `cell`, or halts. Each upload that has begun is seen to its end.
    ///
    /// Those that an earlier worker has stored are only read. It began no later file before it had stored one
    /// of the first few, so if none of those is there, the others are not looked for.
    pub(super) async fn store_files(
        &self,
        cell: u32,
        files: Vec<PartFile>,
        held: &Held,
        trials: &Trials,
    ) {
        let absent = &AtomicUsize::new(0);
        let store = |place: usize, file: PartFile| async move {
            let PartFile {
                name: first,
                summary,
                mut payload,
            } = file;
            let is_local = self.output.is_local();
            let looks = !is_local && absent.load(Relaxed) < FILES_AT_ONCE;
            let is_there = looks && self.is_there(&first).await?;
            absent.fetch_add(usize::from(!is_there && place < FILES_AT_ONCE), Relaxed);
            if self.halted.is_cancelled() {
                return Ok(());
            }
            // In a local folder a label is one more file, and the list says the same.
            payload.label.take_if(|_| is_local);
            let stored = self.store_part(cell, first.clone(), &summary, payload, is_there, trials);
            if let Some((name, etag)) = stored.await?.checked {
                let file = CheckedFile {
                    name,
                    summary,
                    etag,
                    at_s: self.output.clock_s(),
                };
                held.files().insert(first, file);
            }
            Ok(())
        };
        let store_or_halt = |(place, file)| async move {
            if let Err(stop) = store(place, file).await {
                self.halt(stop);
            }
        };
        let files = stream::iter(files).enumerate();
        files
            .for_each_concurrent(FILES_AT_ONCE, store_or_halt)
            .await;
    }

    /// Stores the `list` of the files of `cell`, whose uploads have ended.
    pub(super) async fn store_list(
        &self,
        cell: u32,
        list: FileList,
        held: &Held,
    ) -> Result<(), Stop> {
        let files = Vec::from_iter(
            list.files
                .iter()
                .filter_map(|it| held.files().remove(&it.0)),
        );
        let name = self.name(Series::Blanks, cell);
        let stored = self.store_unread(name, seal(&list).into()).await?;
        {
            let mut report = self.report();
            report.done.push(cell);
            if files.len() == list.files.len() {
                report.receipts.push((cell, Receipt { files }));
            }
        }
        match stored.is_beaten {
            true => self.yield_if_behind(Series::Blanks, cell + 1).await,
            false => Ok(()),
        }
    }
}
