//! `cat`: a committed result's records, in order. No byte is written before it has been checked.
//!
//! A file that is wanted whole is [downloaded](download) ahead, and held until it has been printed. Of the files at the
//! ends of a range, only the [pages](remote) or the [pieces](wanted) that can hold a wanted key are read. Row groups
//! and files are printed on many threads, and written [in turn](in_turn).

mod choosing;
mod download;
mod held;
mod in_turn;
mod merging;
mod opening;
mod remote;
mod wanted;

use std::io::{Read, Write};
use std::sync::Arc;

use futures::future::join_all;
use skysort_core::cost::download_dollars;
pub use skysort_core::dataset::KeyBounds;
use skysort_core::dataset::{DataFile, Dataset};
use skysort_core::table::Format;
use skysort_tables::{File, Printer, Source};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use self::download::{gather, read_ahead};
use self::held::{Held, MEMORY_BYTES};
use self::in_turn::Turns;
use self::remote::Remote;
use self::wanted::Wanted;
use super::Client;
use crate::error::{Error, ErrorKind, Result};
use crate::store::{Location, Store, StoreError};

/// A download that costs at least this much is announced.
const NOTABLE_DOLLARS: f64 = 0.05;
/// How much of a compressed file of records is expanded at a time.
const EXPANDED_BYTES: u64 = 256 << 10;
/// The memory of all the files that are held. Three fit, however large they are.
const HELD_BYTES: u64 = 3 * MEMORY_BYTES;

impl Client {
    /// Writes the records of a result to `out`, in order, if their keys are within the bounds that
    /// `choose` gives. Files are decompressed, text has one header, and Parquet becomes JSON Lines.
    ///
    /// Bytes that differ from their checksum each time that they are read are an error, and none of them is written.
    pub async fn cat(
        &self,
        output: &Location,
        choose: impl FnOnce(&Dataset) -> Result<KeyBounds>,
        out: impl Write + Send + 'static,
    ) -> Result<()> {
        self.interruptible(async {
            let folder = self.access(output, &[]).await?.output();
            let (bounds, dataset) = folder.within(choose).await?;
            let (turns, writer) = Turns::new();
            let print = async {
                let is_remote = output.is_s3();
                if let Err(error) = self
                    .print(&folder.store, is_remote, dataset, bounds, &turns)
                    .await
                {
                    // An error takes its turn too, so that all the sound files before it are written.
                    turns.start(|_| Err(error)).await;
                }
                drop(turns);
                Ok(())
            };
            let write = async { joined(spawn_blocking(|| writer.write_all(out)).await) };
            tokio::try_join!(print, write).map(drop)
        })
        .await
    }

    /// Gives a turn to all that must be written of a result's `dataset`.
    async fn print(
        &self,
        store: &Store,
        is_remote: bool,
        dataset: Dataset,
        bounds: KeyBounds,
        turns: &Turns,
    ) -> Result<()> {
        let dataset = Arc::new(dataset);
        let (form, table) = (&dataset.form, dataset.form.table());
        let layout = form.is_plain().then(|| form.layout());
        let bounds_in = |file: &DataFile| bounds.among(&file.first_key, &file.last_key);
        let is_parquet = table.is_some_and(|it| it.format == Format::Parquet);
        let by_pages = join_all(dataset.files().map(async |file| {
            if !is_parquet || bounds_in(file).are_open() {
                return Ok(None);
            }
            let remote = Box::pin(Remote::open(store, file)).await?;
            Result::<_>::Ok(remote.is_checked().then(|| Arc::new(remote)))
        }));
        let files = Vec::from_iter(dataset.files().zip(by_pages.await));
        let others = files.iter().filter(|it| matches!(it.1, Ok(None)));
        let downloads = Vec::from_iter(others.map(|it| Wanted::within(it.0.clone(), &bounds)));
        if is_remote {
            self.announce_download(
                downloads
                    .iter()
                    .map(|it| it.range.end - it.range.start)
                    .sum(),
            );
        }

        if let Some(header) = table.and_then(|it| it.dialect.as_ref()?.header.clone()) {
            turns.start(move |out| Ok(writeln!(out, "{header}")?)).await;
        }
        let (mut chunks, mut downloads) = (read_ahead(store, layout, &downloads), downloads.iter());
        let memory = Arc::new(Semaphore::new(HELD_BYTES as usize));
        for (file, remote) in files {
            let (dataset, bounds) = (dataset.clone(), bounds_in(file));
            let (printers, room) = match remote? {
                Some(remote) => (
                    spawn_blocking(move || of_table(&dataset, remote, bounds)),
                    None,
                ),
                None => {
                    let wanted = downloads.next().expect("each other file is downloaded");
                    let bytes = (wanted.range.end - wanted.range.start).min(MEMORY_BYTES);
                    let room = memory.clone().acquire_many_owned(bytes as u32).await;
                    let held = gather(store, (layout, table), wanted, &mut chunks).await?;
                    let printers = spawn_blocking(move || match dataset.form.table() {
                        Some(_) => of_table(&dataset, Arc::new(held), bounds),
                        None => Ok(vec![of_records(&dataset, held, bounds)]),
                    });
                    (printers, Some(Arc::new(room.expect("it is never closed"))))
                }
            };
            for printer in joined(printers.await)? {
                let room = room.clone();
                let print = move |out: &mut dyn Write| {
                    let _held_until_printed = room;
                    printer(out).map_err(|it| of_printing(it, ErrorKind::Output))
                };
                turns.start(print).await;
            }
        }
        Ok(())
    }

    fn announce_download(&self, bytes: u64) {
        let dollars = download_dollars(bytes);
        if dollars >= NOTABLE_DOLLARS {
            let size = skysort_units::bytes(bytes);
            self.notice(format!(
                "downloading all {size} from AWS to the internet costs about ${dollars:.2}"
            ));
        }
    }
}

fn of_table(dataset: &Dataset, file: Arc<dyn Source>, bounds: KeyBounds) -> Result<Vec<Printer>> {
    let table = dataset.form.table().expect("only a table has columns");
    skysort_tables::printers(table, &dataset.columns, file, bounds)
        .map_err(|it| of_printing(it, ErrorKind::Output))
}

fn of_records(dataset: &Dataset, held: Held, bounds: KeyBounds) -> Printer {
    let (layout, is_plain) = (dataset.form.layout(), dataset.form.is_plain());
    Box::new(move |out| {
        let mut write = |records: &[u8]| out.write_all(bounds.slice(&layout, records));
        if is_plain {
            return Ok(held.chunks().try_for_each(|chunk| write(&chunk?))?);
        }
        let file: Arc<dyn File> = Arc::new(held);
        let mut file = zstd::Decoder::with_buffer(skysort_tables::Reader::at(&file, 0))?;
        let mut records = Vec::new();
        loop {
            records.clear();
            (&mut file)
                .take(layout.fit(EXPANDED_BYTES))
                .read_to_end(&mut records)?;
            if records.is_empty() || bounds.end_before(layout.key(&records)) {
                return Ok(());
            }
            write(&records)?;
        }
    })
}

/// An `error` in printing a file, which is of the `kind` if the file is at fault.
fn of_printing(error: skysort_tables::Error, kind: ErrorKind) -> Error {
    match error {
        skysort_tables::Error::Io(error) => {
            (error.downcast::<StoreError>()).map_or_else(Error::from, Error::from)
        }
        skysort_tables::Error::Memory { error, .. } => ErrorKind::Limit.error(error),
        skysort_tables::Error::Input(why) => kind.error(why),
    }
}

/// What a task has given, or its panic as an error.
fn joined<T>(outcome: Result<Result<T>, tokio::task::JoinError>) -> Result<T> {
    outcome.map_err(|panic| ErrorKind::Io.error(panic))?
}
