//! Reading splits to summarize them, for `verify`.
//!
//! A misread here can only make a comparison fail, and then the driver scans again. So the
//! evidence of a split is not needed.

use std::collections::BTreeMap;

use skysort_core::facts::{Rejected, Sifted};
use skysort_core::records::{Encoded, Layout, Row, Summary, Totals};
use skysort_core::table::{Profile, Table};
use skysort_core::task::{ScanTask, Stop};
use skysort_tables::Converter;

use crate::worker::invocation::{Invocation, compute};
use crate::worker::outbox::Outbox;
use crate::worker::pieces::{self, Chunks};
use crate::worker::stop::table_stop;
use crate::worker::table::read::TableReader;

/// In a result that was to have each key once, a repeated key counts as out of order.
pub(in crate::worker) async fn scan(
    invocation: &Invocation,
    task: &ScanTask,
    outbox: Outbox,
) -> Result<(), Stop> {
    match &invocation.task.context.form.table() {
        Some(table) => scan_table(invocation, table, task, outbox).await,
        None => scan_fixed(invocation, task, outbox).await,
    }
}

async fn scan_fixed(invocation: &Invocation, task: &ScanTask, outbox: Outbox) -> Result<(), Stop> {
    let (_download, mut chunks) = pieces::read(invocation, &outbox, &task.splits, u64::MAX).await?;
    let layout = invocation.layout;
    let unique = task.is_unique();
    send_each(invocation, outbox.clone(), move || {
        summarize_records(&layout, unique, &mut chunks, &outbox).map(|it| (it, Sifted::default()))
    })
    .await
}

async fn scan_table(
    invocation: &Invocation,
    table: &Table,
    task: &ScanTask,
    outbox: Outbox,
) -> Result<(), Stop> {
    let (_download, mut reader) = TableReader::open(invocation, &outbox, &task.splits).await?;
    let mut converter = Converter::new(table, task.profile.as_ref()).map_err(table_stop)?;
    let unique = task.is_unique();
    let table = table.clone();
    let sorted = task.profile.clone().filter(|_| task.result.is_none());
    let key_bytes = task.key_bytes;
    send_each(invocation, outbox, move || {
        let (mut summary, sifted) =
            summarize_rows(&table, sorted.as_ref(), unique, &mut reader, &mut converter)?;
        summary.clip(key_bytes);
        Ok((summary, sifted))
    })
    .await
}

/// Sends for each cell of the task the summary of the `next` split, and what that leaves out.
async fn send_each(
    invocation: &Invocation,
    outbox: Outbox,
    mut next: impl FnMut() -> Result<(Summary, Sifted), Stop> + Send + 'static,
) -> Result<(), Stop> {
    let mut cells = invocation.task.cells.clone();
    compute(move || {
        cells.try_for_each(|number| {
            let (summary, sifted) = next()?;
            outbox.send_summary(number, summary, sifted)
        })
    })
    .await
}

fn summarize_records(
    layout: &Layout,
    unique: bool,
    chunks: &mut Chunks,
    outbox: &Outbox,
) -> Result<Summary, Stop> {
    let mut summaries = BTreeMap::<u64, (Summary, crc32fast::Hasher)>::new();
    chunks.split(|offset, chunk| {
        let (summary, crc) = summaries.entry(offset).or_default();
        crc.update(chunk);
        if unique {
            for record in layout.records(chunk) {
                note_repeat(summary, layout.key(record));
                summary.push(layout.key(record), Totals::of(record));
            }
        } else {
            summary.absorb(layout, chunk);
        }
        outbox.advance(chunk.len() as u64);
        Ok(())
    })?;
    let mut summary = Summary::default();
    let mut crc = crc32fast::Hasher::new();
    for (next, next_crc) in summaries.values() {
        crc.combine(next_crc);
        if unique {
            note_repeat(&mut summary, &next.first_key);
        }
        summary.append(next);
    }
    let bytes = summary.file_bytes(layout);
    Ok(summary.of_plain_file(bytes, crc.finalize()))
}

/// Rows of an input must also mean what they do in a Parquet result that has been `sorted` from it.
fn summarize_rows(
    table: &Table,
    sorted: Option<&Profile>,
    unique: bool,
    reader: &mut TableReader,
    converter: &mut Converter,
) -> Result<(Summary, Sifted), Stop> {
    let mut summary = Summary::default();
    reader.begin_crc();
    let reading = reader.split(|chunk| {
        for Row { key, payload } in Row::all(chunk) {
            let converted = converter.convert(payload).map_err(table_stop)?;
            if unique {
                note_repeat(&mut summary, table.identity(key));
            }
            summary.push(key, Totals::of(converted.unwrap_or(payload)));
        }
        Ok(())
    })?;
    if let Some(profile) = sorted {
        Converter::check_notes(table, profile, &reading.profiles).map_err(table_stop)?;
    }
    summary.encoded = Some(Box::new(Encoded {
        crc32: reader.end_crc(),
        ..Encoded::default()
    }));
    let Sifted {
        filtered,
        deleted,
        rejected,
        ..
    } = reading.sifted.0;
    let rejected = Rejected {
        records: rejected.records,
        cut_files: rejected.cut_files,
        ..Rejected::default()
    };
    Ok((
        summary,
        Sifted {
            filtered,
            deleted,
            rejected,
            ..Sifted::default()
        },
    ))
}

/// Marks the record after those of `summary` as out of order, if the last one's key starts with its `identity`.
fn note_repeat(summary: &mut Summary, identity: &[u8]) {
    if summary.totals.records > 0 && !identity.is_empty() && summary.last_key.starts_with(identity)
    {
        summary.disorder.get_or_insert(summary.totals.records);
    }
}
