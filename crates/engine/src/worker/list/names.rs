//! Listing a folder over many connections at once.

use std::collections::VecDeque;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use skysort_core::input::{Files, InputFile, KeyRange};
use tracing::debug;

use crate::store::{Query, READS_AT_ONCE, Store, StoreError};

/// A page as it arrives and as it is parsed, with its connection.
const PAGE_BYTES: u64 = 2 << 20;
/// What a file takes in memory besides its path and ETag: its place in a vector that may be half full, and what the
/// allocator adds to two strings.
const FILE_BYTES: u64 = 2 * size_of::<InputFile>() as u64 + 32;

/// How large a listing may grow.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Capacity {
    connections: usize,
    files: usize,
    bytes: u64,
}

impl Capacity {
    /// One page's worth.
    pub const FEW: Self = Self {
        connections: 1,
        files: Files::MOST_INLINE,
        bytes: u64::MAX,
    };

    /// Any number of files, over no more connections than a slow link can serve.
    pub const ANY: Self = Self {
        connections: 4,
        files: usize::MAX,
        bytes: u64::MAX,
    };

    /// What fits in `bytes` of memory: a quarter for pages, and half for files, which leaves room to encode them.
    pub fn of_memory(bytes: u64) -> Self {
        Self {
            connections: (bytes / 4 / PAGE_BYTES).clamp(1, READS_AT_ONCE as u64) as usize,
            files: usize::MAX,
            bytes: bytes / 2,
        }
    }
}

/// Every file in `store`, in bytewise order, unless they exceed the `capacity`.
pub(crate) async fn list_all(
    store: &Store,
    capacity: Capacity,
) -> Result<Option<Vec<InputFile>>, StoreError> {
    let mut waiting = VecDeque::from([KeyRange::default()]);
    let mut running = FuturesUnordered::new();
    let mut files = Vec::new();
    let mut bytes = 0;
    let mut pages = 0;
    loop {
        while running.len() < capacity.connections
            && let Some(range) = waiting.pop_front()
        {
            running.push(async move { (page(store, &range.after).await, range) });
        }
        let Some((page, range)) = running.next().await else {
            debug!(files = files.len(), pages, "listed the input");
            files.sort_unstable_by(|a: &InputFile, b| a.path.cmp(&b.path));
            return Ok(Some(files));
        };
        let (page, has_more) = page?;
        pages += 1;
        let own = page.partition_point(|file| range.includes(&file.path));
        if has_more {
            let busy = running.len() + waiting.len();
            waiting.extend(range.rest(&page, busy, capacity.connections));
        }
        for file in page.into_iter().take(own) {
            bytes += (file.path.len() + file.etag.len()) as u64 + FILE_BYTES;
            files.push(file);
        }
        if files.len() + usize::from(has_more) > capacity.files || bytes > capacity.bytes {
            return Ok(None);
        }
    }
}

/// Some of the files that follow the name `after`, and whether there are more. If there are, it has come further.
async fn page(store: &Store, after: &str) -> Result<(Vec<InputFile>, bool), StoreError> {
    let query = Query {
        after: (!after.is_empty()).then(|| after.to_owned()),
        ..Query::default()
    };
    let mut files = Vec::new();
    let mut token = None;
    loop {
        let page = store.list_page(&query, token.as_deref()).await?;
        // The folder's own marker has the empty name.
        let objects = page
            .objects
            .into_iter()
            .filter(|object| after.is_empty() || *object.path > *after);
        files.extend(objects.map(InputFile::from));
        token = page.next;
        if token.is_none() || files.last().is_some_and(|last| *last.path > *after) {
            return Ok((files, token.is_some()));
        }
    }
}
