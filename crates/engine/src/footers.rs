//! Reading the statistics of Parquet files from their footers, and carrying them in a worker's reply.

use std::io::{self, Write};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::task::Stop;
use skysort_tables::FileStatistics;

use crate::store::{READS_AT_ONCE, Store, StoreError};
use crate::worker::{Cell, Invocation, Outbox, store_stop};

/// How much of the first file is read at first.
const FIRST_BYTES: u64 = 8 << 10;

type Result<T, E = StoreError> = std::result::Result<T, E>;

/// The statistics of the Parquet `files` in `store`, which are given by name and size.
pub async fn read_statistics(
    store: &Store,
    files: &[(String, u64)],
) -> Result<Vec<FileStatistics>> {
    read_all(store, files, |_| READS_AT_ONCE).await
}

/// The same, where `at_once` tells how many footers of some size can be read side by side.
async fn read_all(
    store: &Store,
    files: &[(String, u64)],
    at_once: impl Fn(u64) -> usize,
) -> Result<Vec<FileStatistics>> {
    let likely_bytes = AtomicU64::new(FIRST_BYTES);
    let mut reads =
        Vec::from_iter(files.iter().map(|it| read(store, it, &likely_bytes))).into_iter();
    // The first shows how much to read of the others.
    let Some(first) = reads.next() else {
        return Ok(Vec::new());
    };
    let mut all = vec![first.await?];
    let others = stream::iter(reads).buffered(at_once(likely_bytes.load(Relaxed)));
    all.extend(others.try_collect::<Vec<_>>().await?);
    Ok(all)
}

/// Leaves in `likely_bytes` a little more than the longest footer so far, so that most take one read.
async fn read(
    store: &Store,
    (name, size): &(String, u64),
    likely_bytes: &AtomicU64,
) -> Result<FileStatistics> {
    let damaged = |cause| StoreError::Damaged(store.url(name), cause);
    loop {
        let start = size.saturating_sub(likely_bytes.load(Relaxed));
        let end = Box::pin(store.fetch_unsealed(name, start..*size)).await?;
        let wanted = FileStatistics::wanted_bytes(&end).map_err(damaged)?;
        likely_bytes.fetch_max(wanted + wanted / 8, Relaxed);
        if wanted <= end.len() as u64 || start == 0 {
            let footer = &end[end.len().saturating_sub(wanted as usize)..];
            return FileStatistics::of(footer).map_err(damaged);
        }
    }
}

/// Reads the statistics of these `files` as the work of an invocation.
pub(crate) async fn serve(
    invocation: &Invocation,
    files: &[(String, u64)],
    outbox: Outbox,
) -> Result<(), Stop> {
    let at_once = |bytes| invocation.budget.reads_at_once(READS_AT_ONCE, bytes);
    let found = read_all(&invocation.output, files, at_once).await;
    let text = encode(&found.map_err(store_stop)?).map_err(|it| Stop::Retry(it.to_string()))?;
    invocation.report().statistics = Some(text);
    outbox.send(Cell {
        number: invocation.task.cells.start,
        object: None,
        summary: None,
    })
}

/// JSON in zstd with a checksum, in base64. Neighbouring files are so alike that this is a tenth of the JSON.
fn encode(statistics: &[FileStatistics]) -> io::Result<String> {
    let mut encoder = zstd::Encoder::new(Vec::new(), 0)?;
    encoder.include_checksum(true)?;
    encoder.write_all(&serde_json::to_vec(statistics)?)?;
    Ok(BASE64_STANDARD.encode(encoder.finish()?))
}

/// The statistics in the `text` of a reply, unless it is damaged.
pub(crate) fn decode(text: &str) -> Option<Vec<FileStatistics>> {
    let json = zstd::decode_all(&BASE64_STANDARD.decode(text).ok()?[..]);
    serde_json::from_slice(&json.ok()?).ok()
}
