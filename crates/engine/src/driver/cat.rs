//! `cat`: a committed result's records, in order, each file checked before a byte of it is written. Of a file that
//! lists its pieces, it reads and checks only those that can hold a wanted key.
//!
//! Tasks read and summarize chunks ahead. The chunks of one file are gathered and checked while the
//! file before it is being written.

mod bounds;
mod choosing;
mod download;
mod held;
mod merging;
mod wanted;

use std::io::{Read, Write};
use std::sync::Arc;

use skysort_core::cost::download_dollars;
use skysort_core::dataset::Dataset;
use skysort_core::form::Form;
use skysort_core::table::Column;
use tokio::sync::mpsc;

pub use self::bounds::KeyBounds;
use self::download::{gather, read_ahead};
use self::held::Held;
use self::wanted::Wanted;
use super::Client;
use crate::error::{ErrorKind, Result};
use crate::store::Location;

/// A download that costs at least this much is announced.
const NOTABLE_DOLLARS: f64 = 0.05;
/// How much of a compressed file of records is expanded at a time.
const EXPANDED_BYTES: u64 = 256 << 10;

impl Client {
    /// Writes the records of a result to `out`, in order, if their keys are within the bounds that
    /// `choose` gives. Files are decompressed, text has one header, and Parquet becomes JSON Lines.
    ///
    /// A file that differs from the manifest each time that it is read is an error, and none of it
    /// is written.
    pub async fn cat(
        &self,
        output: &Location,
        choose: impl FnOnce(&Dataset) -> Result<KeyBounds>,
        out: impl Write + Send + 'static,
    ) -> Result<()> {
        self.interruptible(async {
            let folder = self.access(output, &[]).await?.output();
            let (bounds, dataset) = folder.within(choose).await?;
            let files = dataset.runs.into_iter().flat_map(|it| it.files);
            let (form, columns) = (dataset.form, dataset.columns);
            let layout = form.is_plain().then(|| form.layout());
            let files = Vec::from_iter(files.map(|file| Wanted::within(file, &bounds)));
            let table = form.table().cloned();
            if output.is_s3() {
                self.announce_download(files.iter().map(|it| it.range.end - it.range.start).sum());
            }

            let (checked, to_write) = mpsc::channel(1);
            let read = async move {
                let mut chunks = read_ahead(&folder.store, layout, &files);
                for file in &files {
                    let held =
                        gather(&folder.store, (layout, table.as_ref()), file, &mut chunks).await;
                    // An error takes its turn too, so that all the sound files before it are
                    // written.
                    let _ = checked.send(held).await;
                }
                Ok(())
            };
            let printer = Printer {
                form,
                schema: columns,
                bounds,
                out,
            };
            let write = async {
                let written = tokio::task::spawn_blocking(|| printer.print_all(to_write)).await;
                written.map_err(|panic| ErrorKind::Io.error(panic))?
            };
            tokio::try_join!(read, write).map(drop)
        })
        .await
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

/// Writes files that have been checked.
struct Printer<W> {
    form: Form,
    schema: Vec<Column>,
    bounds: KeyBounds,
    out: W,
}

impl<W: Write> Printer<W> {
    fn print_all(mut self, mut files: mpsc::Receiver<Result<Held>>) -> Result<()> {
        let dialect = self.form.table().and_then(|table| table.dialect.as_ref());
        if let Some(header) = dialect.and_then(|dialect| dialect.header.as_ref()) {
            writeln!(self.out, "{header}")?;
            self.out.flush()?;
        }
        while let Some(held) = files.blocking_recv() {
            self.print(held?)?;
            self.out.flush()?;
        }
        Ok(())
    }

    fn print(&mut self, held: Held) -> Result<()> {
        let is_wanted = |key: &[u8]| self.bounds.contain(key);
        if let Some(table) = self.form.table() {
            let file: Arc<dyn skysort_tables::File> = Arc::new(held);
            return skysort_tables::print(table, &self.schema, &file, is_wanted, &mut self.out)
                .map_err(|error| match error {
                    skysort_tables::Error::Io(error) => error.into(),
                    skysort_tables::Error::Memory { error, .. } => ErrorKind::Limit.error(error),
                    skysort_tables::Error::Input(why) => ErrorKind::Output.error(why),
                });
        }
        let layout = self.form.layout();
        let mut write = |records: &[u8]| self.out.write_all(self.bounds.slice(&layout, records));
        if self.form.is_plain() {
            return Ok(held.chunks().try_for_each(|chunk| write(&chunk?))?);
        }
        let mut file =
            zstd::Decoder::with_buffer(skysort_tables::Reader::at(&(Arc::new(held) as _), 0))?;
        let mut records = Vec::new();
        while file
            .by_ref()
            .take(layout.fit(EXPANDED_BYTES))
            .read_to_end(&mut records)?
            > 0
        {
            write(&records)?;
            records.clear();
        }
        Ok(())
    }
}
