//! Putting files of the result together from their [pieces](skysort_core::pieces).
//!
//! A worker reads only the pieces' labels and footers. It then stores and checks each file as any other part,
//! but its payload names the pieces in place of holding their bytes.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::commit::FileList;
use skysort_core::formats::Damage;
use skysort_core::formats::manifest::Hashed;
use skysort_core::names::Series;
use skysort_core::pieces::{Checksums, PieceLabel, add_up};
use skysort_core::records::Summary;
use skysort_core::table::Table;
use skysort_core::task::{Pieces, Stop};
use skysort_tables::Tail;

use super::cell::{checksummed, checksums, label, labelled};
use super::invocation::{Invocation, compute};
use super::outbox::{Outbox, PartFile};
use super::part::{BATCH_FILES, check_count};
use super::stop::{intermediate_stop, store_stop, table_stop};
use crate::commit::{label_beside, last_edition};
use crate::store::{Chunk, Extent, Payload, Rereads, StoreError};

/// How many labels or footers are read side by side.
const READS_AT_ONCE: usize = 16;

/// A piece that is in the store.
pub(super) struct Stored {
    name: String,
    etag: String,
    pub label: PieceLabel,
}

/// Joins the files that are the cells of `invocation`. Losses come together, so it goes on after one, and reports them all.
pub(super) async fn run(
    invocation: &Invocation,
    pieces: Pieces,
    outbox: Outbox,
) -> Result<(), Stop> {
    let mut lost = Ok(());
    for file in invocation.task.cells.clone() {
        match join(invocation, pieces, file, &outbox).await {
            repair @ Err(Stop::Repair { .. }) => lost = repair,
            joined => joined?,
        }
    }
    lost
}

/// Hands over the part `number`, or if the result is partitioned, its file in each folder.
async fn join(
    invocation: &Invocation,
    pieces: Pieces,
    number: u32,
    outbox: &Outbox,
) -> Result<(), Stop> {
    let is_repair = invocation.task.replace || invocation.task.context.is_committed;
    if pieces.are_joined_at_once
        && !is_repair
        && let Some(file) = streamed_file(invocation, number).await?
    {
        outbox.advance(file.label.body.bytes);
        let payload = payload_of(&[file.extent(true)], Vec::new(), file.label.body);
        return outbox.send(labelled(number, file.label.summary, payload));
    }
    let found = look_for(invocation, pieces.of(number..number + 1)).await;
    for stop in found.iter().filter_map(|it| it.as_ref().err()) {
        if let Stop::Repair { series, cell, .. } = *stop {
            invocation.report().lost.insert((series, cell));
        }
    }
    let found = found.into_iter().collect::<Result<Vec<_>, _>>()?;
    let stored = Vec::from_iter(found.into_iter().flatten());
    outbox.advance(stored.iter().map(|it| it.label.body.bytes).sum());

    let form = &invocation.task.context.form;
    let has_records = stored.iter().any(|it| it.label.has_records());
    let Some(table) = form.partitioned().filter(|_| has_records) else {
        let (summary, payload) = file_of(invocation, &stored).await?;
        return outbox.send(labelled(number, summary, payload));
    };
    let mut list = FileList { files: Vec::new() };
    for batch in by_partition(table, &stored).chunks(BATCH_FILES) {
        let made = Vec::from_iter(batch.iter().map(|it| file_of(invocation, it)));
        let made: Vec<_> = stream::iter(made)
            .buffered(READS_AT_ONCE)
            .try_collect()
            .await?;
        let mut files = Vec::new();
        for (summary, mut payload) in made {
            let folder = table.folder(&summary.first_key).map_err(Stop::Abort)?;
            check_count(list.files.len(), &folder)?;
            let name = folder + &invocation.name(Series::Parts, number);
            label(number, &summary, &mut payload);
            list.files.push((name.clone(), summary.clone()));
            files.push(PartFile {
                name,
                summary,
                payload,
            });
        }
        outbox.send_files(number, files)?;
    }
    outbox.send_file_list(number, list)
}

/// The file `number` as its own one piece, if its merger has streamed it, and may have died before it could check it.
async fn streamed_file(invocation: &Invocation, number: u32) -> Result<Option<Stored>, Stop> {
    let (store, first) = (&invocation.output, invocation.name(Series::Parts, number));
    let name = last_edition(store, &first).await.map_err(store_stop)?;
    let name = name.unwrap_or(first);
    let Some(head) = store.head(&name).await.map_err(store_stop)? else {
        return Ok(None);
    };
    let label = label_beside(store, invocation.task.context.job, number, &head).await;
    let etag = head.etag;
    Ok((label.map_err(store_stop)?).map(|label| Stored { name, etag, label }))
}

/// The file `number` and its summary, unless any of its pieces is not there.
pub(super) async fn whole_file(
    invocation: &Invocation,
    pieces: Pieces,
    number: u32,
) -> Result<(Summary, Payload), Stop> {
    let stored = stored(invocation, pieces.of(number..number + 1)).await?;
    let (summary, mut payload) = file_of(invocation, &stored).await?;
    label(number, &summary, &mut payload);
    Ok((summary, payload))
}

/// The pieces of `cells`, unless any is not there.
pub(super) async fn stored(
    invocation: &Invocation,
    cells: Range<u32>,
) -> Result<Vec<Stored>, Stop> {
    let found = look_for(invocation, cells).await.into_iter();
    Ok(Vec::from_iter(
        found.collect::<Result<Vec<_>, _>>()?.into_iter().flatten(),
    ))
}

/// What each of `cells` has stored.
async fn look_for(invocation: &Invocation, cells: Range<u32>) -> Vec<Result<Vec<Stored>, Stop>> {
    let looks = Vec::from_iter(cells.map(|cell| pieces_of(invocation, cell)));
    stream::iter(looks).buffered(READS_AT_ONCE).collect().await
}

/// The runs of `pieces` that are of one partition. A piece with no records goes with a neighbour.
fn by_partition<'a>(table: &Table, pieces: &'a [Stored]) -> Vec<&'a [Stored]> {
    let (mut files, mut start, mut open) = (Vec::new(), 0, None);
    for (at, piece) in pieces
        .iter()
        .enumerate()
        .filter(|(_, it)| it.label.has_records())
    {
        let partition = table.partition_key(&piece.label.summary.first_key);
        if open.replace(partition).is_some_and(|it| it != partition) {
            files.push(&pieces[start..at]);
            start = at;
        }
    }
    files.push(&pieces[start..]);
    files
}

/// The pieces that `cell` has stored, in order.
async fn pieces_of(invocation: &Invocation, cell: u32) -> Result<Vec<Stored>, Stop> {
    let job = invocation.task.context.job;
    let last = look_up(invocation, cell, Series::Pieces.name(job, cell)).await?;
    let spill = |spill| {
        look_up(
            invocation,
            cell,
            Series::Pieces.spill_name(job, cell, spill),
        )
    };
    let spills = stream::iter(Vec::from_iter((0..last.label.spills).map(spill)));
    let mut pieces: Vec<_> = spills.buffered(READS_AT_ONCE).try_collect().await?;
    pieces.push(last);
    Ok(pieces)
}

async fn look_up(invocation: &Invocation, cell: u32, name: String) -> Result<Stored, Stop> {
    let (store, stop) = (&invocation.output, intermediate_stop(Series::Pieces, cell));
    let mut rereads = Rereads::none();
    loop {
        let head = store.head(&name).await.map_err(&stop)?;
        let head = head.ok_or_else(|| stop(StoreError::Missing(store.url(&name))))?;
        let text = head.label.unwrap_or_default();
        match PieceLabel::decode(&text, cell, head.bytes) {
            Ok(label) => {
                let etag = head.etag;
                return Ok(Stored { name, etag, label });
            }
            Err(_) if rereads.may_mend_soon((text, head.bytes)) => {}
            Err(damage) => {
                return Err(stop(StoreError::Damaged(
                    store.url(&name),
                    damage.to_string(),
                )));
            }
        }
    }
}

impl Stored {
    /// What it adds to its file, of which it `is_first` or not.
    pub fn extent(&self, is_first: bool) -> Extent {
        let (range, share) = self.label.share(is_first);
        Extent {
            name: self.name.clone(),
            etag: self.etag.clone(),
            range,
            crc32: share.crc32,
        }
    }
}

/// The file that is made of `pieces`, and its summary.
async fn file_of(invocation: &Invocation, pieces: &[Stored]) -> Result<(Summary, Payload), Stop> {
    let used = Vec::from_iter(pieces.iter().filter(|it| it.label.has_records()));
    let footer = footer_of(invocation, Vec::new(), &used).await?;
    let (summary, whole) = add_up(pieces.iter().map(|it| &it.label), checksums(&footer));
    let extents = Vec::from_iter(used.iter().enumerate().map(|(at, it)| it.extent(at == 0)));
    Ok((summary, payload_of(&extents, footer.chunks, whole)))
}

/// A file that ends with `extents` and a `footer`, and has these checksums as a `whole`.
pub(super) fn payload_of(extents: &[Extent], footer: Vec<Chunk>, whole: Checksums) -> Payload {
    Payload {
        extents: extents.to_vec(),
        crc64: Some(whole.crc64),
        ..Payload::of(footer, whole.crc32)
    }
}

/// What follows the bodies of a file whose first pieces have these `tails`, and whose others are `stored`. Only
/// Parquet has anything there.
pub(super) async fn footer_of(
    invocation: &Invocation,
    mut tails: Vec<Tail>,
    stored: &[&Stored],
) -> Result<Payload, Stop> {
    let stored = stored.iter().filter(|it| it.label.tail.bytes > 0);
    let reads = Vec::from_iter(stored.map(|it| tail_of(invocation, it)));
    let read: Vec<_> = (stream::iter(reads).buffered(READS_AT_ONCE).try_collect()).await?;
    tails.extend(read);
    Ok(checksummed(match tails.is_empty() {
        true => Vec::new(),
        false => compute(move || skysort_tables::joined_footer(tails).map_err(table_stop)).await?,
    }))
}

async fn tail_of(
    invocation: &Invocation,
    Stored { name, label, .. }: &Stored,
) -> Result<Tail, Stop> {
    let parse = |bytes: &[u8]| {
        Hashed::from(label.tail).check(bytes)?;
        Ok::<_, Damage>(Tail {
            bytes: Bytes::copy_from_slice(bytes),
            file_bytes: label.tail_range().end,
        })
    };
    let tail = invocation.output.fetch(name, label.tail_range(), parse);
    tail.await
        .map_err(intermediate_stop(Series::Pieces, label.cell))
}
