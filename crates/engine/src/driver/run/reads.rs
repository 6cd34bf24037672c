//! What the driver reads to follow its workers. No result depends on it, so a name that cannot be
//! read counts as missing: its worker seems silent, or its cell is made again.

use std::ops::Range;
use std::pin::pin;

use futures::future::join_all;
use skysort_core::names::JobId;
use skysort_core::report::Report;
use skysort_core::scheduler::Ticket;
use skysort_core::tuning::UPLOADS_AT_ONCE;
use tokio::time::timeout;

use crate::commit::{RECORD_PATIENCE, read_if_sound};
use crate::driver::lease::Term;
use crate::store::{Object, Query, Store};

/// If more workers than this raise their flags at once, the fault is not theirs.
const MOST_FLAGS: u32 = 200;

/// The store of one run.
#[derive(Clone)]
pub(super) struct Reads {
    pub output: Store,
    pub term: Option<Term>,
}

impl Reads {
    /// The record of a worker.
    pub async fn record(&self, name: &str) -> Option<Report> {
        let read = async { read_if_sound(&self.output, name).await.ok()? };
        self.briefly(read).await
    }

    /// The workers of `job` that have raised their flags, from the `first` on.
    pub async fn flags(&self, job: JobId, first: Ticket) -> Vec<Ticket> {
        let folder = job.flags_folder();
        let before = (first.number.checked_sub(1)).map(|number| Ticket { number, ..first });
        let query = Query {
            prefix: format!("{folder}{:08x}", first.session),
            after: before.map(|ticket| format!("{folder}{ticket}")),
            limit: Some(MOST_FLAGS),
            delimited: false,
        };
        let page = async { self.output.list_page(&query, None).await.ok() };
        let flags = self.briefly(page).await.unwrap_or_default().objects;
        let ticket = |flag: &Object| Ticket::parse(flag.path.strip_prefix(&folder)?);
        flags.iter().filter_map(ticket).collect()
    }

    /// Those of `cells` that a worker has stored, each under one of its `names`. It stores them in
    /// order but for the uploads that overlap, so the search ends at the first longer gap.
    pub async fn stored(&self, cells: Range<u32>, names: impl Fn(u32) -> Vec<String>) -> Vec<u32> {
        let exists = async |name: String| {
            let head = async { self.output.head(&name).await.ok()? };
            self.briefly(head).await.is_some()
        };
        let find = async |cell| {
            let found = join_all(Vec::from_iter(names(cell).into_iter().map(&exists))).await;
            found.contains(&true).then_some(cell)
        };
        let gap = UPLOADS_AT_ONCE as u32;
        let (mut stored, mut next) = (Vec::new(), cells.start);
        while next < cells.end && next < stored.last().map_or(cells.start, |last| last + 1) + gap {
            // Each round reaches as far again as all before it.
            let end = cells.end.min(next + (next - cells.start).max(2 * gap));
            stored.extend(
                join_all(Vec::from_iter((next..end).map(&find)))
                    .await
                    .into_iter()
                    .flatten(),
            );
            next = end;
        }
        stored
    }

    /// Gives up on a `read` that is slow while the store answers otherwise, as it does if the lease
    /// is being renewed. In an outage there is nothing better to do than wait.
    async fn briefly<T>(&self, read: impl Future<Output = Option<T>>) -> Option<T> {
        let mut read = pin!(read);
        loop {
            match timeout(RECORD_PATIENCE, &mut read).await {
                Ok(answer) => return answer,
                Err(_) if self.term.as_ref().is_some_and(Term::is_fresh) => return None,
                Err(_) => {}
            }
        }
    }
}
