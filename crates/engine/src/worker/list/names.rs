//! Listing folders over many connections at once.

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
    pub(super) files: usize,
    bytes: u64,
}

impl Capacity {
    /// One page's worth, which may be in several small folders.
    pub const FEW: Self = Self {
        connections: 4,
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

/// Files of one folder, in bytewise order.
#[derive(Clone, Default)]
pub(super) struct Listed {
    pub files: Vec<InputFile>,
    /// The paths of those local files that this user may not read.
    pub unreadable: Vec<String>,
}

/// Every file in each of the `folders`, unless they exceed the `capacity`.
pub(super) async fn list_all(
    folders: &[Store],
    capacity: Capacity,
) -> Result<Option<Vec<Listed>>, StoreError> {
    let mut waiting: VecDeque<_> = (0..folders.len())
        .map(|folder| (folder, KeyRange::default()))
        .collect();
    let mut running = FuturesUnordered::new();
    let mut listings = vec![Listed::default(); folders.len()];
    let mut files = 0;
    let mut bytes = 0;
    let mut pages = 0;
    loop {
        while running.len() < capacity.connections
            && let Some((folder, range)) = waiting.pop_front()
        {
            running
                .push(async move { (page(&folders[folder], &range.after).await, folder, range) });
        }
        let Some((page, folder, range)) = running.next().await else {
            debug!(files, pages, "listed the input");
            for listing in &mut listings {
                listing.files.sort_unstable_by(|a, b| a.path.cmp(&b.path));
            }
            return Ok(Some(listings));
        };
        let (
            Listed {
                files: page,
                unreadable,
            },
            has_more,
        ) = page?;
        listings[folder].unreadable.extend(unreadable);
        pages += 1;
        let own = page.partition_point(|file| range.includes(&file.path));
        if has_more {
            let busy = running.len() + waiting.len();
            let rest = range.rest(&page, busy, capacity.connections);
            waiting.extend(rest.into_iter().map(|range| (folder, range)));
        }
        for file in page.into_iter().take(own) {
            bytes += (file.path.len() + file.etag.len()) as u64 + FILE_BYTES;
            listings[folder].files.push(file);
        }
        files += own;
        if files + usize::from(has_more) > capacity.files || bytes > capacity.bytes {
            return Ok(None);
        }
    }
}

/// Some of the files that follow the name `after`, and whether there are more. If there are, it has come further.
async fn page(store: &Store, after: &str) -> Result<(Listed, bool), StoreError> {
    let query = Query {
        after: (!after.is_empty()).then(|| after.to_owned()),
        ..Query::default()
    };
    let mut listed = Listed::default();
    let mut token = None;
    loop {
        let page = store.list_page(&query, token.as_deref()).await?;
        // The folder's own marker has the empty name.
        let objects = page
            .objects
            .into_iter()
            .filter(|object| after.is_empty() || *object.path > *after);
        for object in objects {
            if object.unreadable {
                listed.unreadable.push(object.path.clone());
            }
            listed.files.push(object.into());
        }
        token = page.next;
        if token.is_none() || listed.files.last().is_some_and(|last| *last.path > *after) {
            return Ok((listed, token.is_some()));
        }
    }
}
