//! What the driver reads to follow its workers. No result depends on it, so a name that cannot be
//! read counts as missing: its worker seems silent, or its cell is made again.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use skysort_core::names::{Generation, JobId, Series};
use skysort_core::report::{Phase, Report};
use skysort_core::scheduler::Ticket;
use skysort_core::task::Pieces;
use skysort_core::tuning::{UPLOADS_AT_ONCE, renewal_pause};
use tokio::time::{sleep, timeout};

use crate::commit::{RECORD_PATIENCE, read_if_sound};
use crate::driver::lease::Term;
use crate::fate;
use crate::store::{Object, Query, Store};

/// If more workers than this raise their flags at once, the fault is not theirs.
const MOST_FLAGS: u32 = 200;
/// How often a worker that is about to end is waited for, and for how long at most each time.
const ENDING_WAITS: u32 = 3;
const LONGEST_ENDING_WAIT: Duration = Duration::from_secs(3);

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

    /// The same, but a worker that is about to end is given a moment to. It would not hear in time that
    /// it is stopped, and its last record could be deleted unread.
    pub async fn record_unless_ending(&self, name: &str) -> Option<Report> {
        let mut record = self.record(name).await;
        for _ in 0..ENDING_WAITS {
            let Some(pause) = record.as_ref().and_then(pause_if_ending) else {
                break;
            };
            sleep(pause.min(LONGEST_ENDING_WAIT)).await;
            record = self.record(name).await.or(record);
        }
        record
    }

    /// Stops the worker whose `record` this is. A last record stays, since it may be all that shows its cost.
    pub async fn delete_unless_ended(&self, name: String, record: Option<&Report>) {
        if record.is_none_or(|it| it.phase != Phase::Ended) {
            drop(self.output.delete(&[name]).await);
        }
    }

    /// Whether the `job` of `generation` has an outcome.
    pub async fn has_ended(&self, generation: Generation, job: JobId) -> bool {
        let read = async {
            fate::own_decision(&self.output, generation, job)
                .await
                .ok()?
        };
        self.briefly(read).await.is_some()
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

    /// Those of `cells` of `series` that a worker has stored. When a thousand workers die together,
    /// these requests fill the driver's link. So files, which lie in one bucket, are listed. Blanks
    /// come in stretches, so they are sought only if the first cell that has no file is one.
    pub async fn stored(&self, job: JobId, series: Series, cells: Range<u32>) -> Vec<u32> {
        if series.is_intermediate() {
            return up_to_a_gap(cells, |cells| self.find(cells, |it| series.name(job, it))).await;
        }
        let list = |cells: Range<u32>| async move {
            let list = async { self.output.cells_of(job, series, cells.clone()).await.ok() };
            let found = self.briefly(list).await.unwrap_or_default();
            let mut found = Vec::from_iter(found.into_iter().map(|(cell, _)| cell));
            found.dedup();
            let blank = |cell| Series::Blanks.name(job, cell);
            let gap = cells.clone().find(|cell| !found.contains(cell));
            if let Some(gap) = gap.filter(|_| series == Series::Parts)
                && !self.find(gap..gap + 1, blank).await.is_empty()
            {
                found.push(gap);
                found.extend(self.find(gap + 1..cells.end, blank).await);
                found.sort_unstable();
            }
            found
        };
        up_to_a_gap(cells, list).await
    }

    /// Those of `cells` that a worker has stored: by themselves, which it does at the ends of its span, or in their files.
    pub async fn stored_pieces(&self, job: JobId, pieces: Pieces, cells: Range<u32>) -> Vec<u32> {
        let files = self
            .output
            .cells_of(job, Series::Parts, pieces.files_of(cells.clone()));
        let files = self.briefly(async { files.await.ok() });
        let (files, first) = futures::join!(files, self.stored(job, Series::Pieces, cells.clone()));
        let in_files =
            (files.into_iter().flatten()).flat_map(|(file, _)| pieces.of(file..file + 1));
        let mut found = BTreeSet::from_iter(in_files.filter(|it| cells.contains(it)));
        if let Some(last) = found.last() {
            found.extend(self.stored(job, Series::Pieces, last + 1..cells.end).await);
        }
        found.extend(first);
        found.into_iter().collect()
    }

    /// The spills of the split `cell` that are stored.
    pub async fn spills(&self, job: JobId, series: Series, cell: u32) -> Vec<u32> {
        let name = move |spill| series.spill_name(job, cell, spill);
        up_to_a_gap(0..u32::MAX, |spills| self.find(spills, name)).await
    }

    /// Those of `numbers` whose `name` exists.
    async fn find(&self, numbers: Range<u32>, name: impl Fn(u32) -> String) -> Vec<u32> {
        let find = async |(number, name): (u32, String)| {
            let head = async { self.output.head(&name).await.ok()? };
            self.briefly(head).await.map(|_| number)
        };
        let finds = Vec::from_iter(numbers.map(|it| (it, name(it))).map(find));
        join_all(finds).await.into_iter().flatten().collect()
    }

    /// Gives up on a `read` that is slow while the store answers otherwise, as it does if the lease
    /// is being renewed. In an outage there is nothing better to do than wait, but a command that has no
    /// lease cannot tell, and its patience would begin only afterwards.
    async fn briefly<T>(&self, read: impl Future<Output = Option<T>>) -> Option<T> {
        let mut read = pin!(read);
        loop {
            match timeout(RECORD_PATIENCE, &mut read).await {
                Ok(answer) => return answer,
                Err(_) if self.term.as_ref().is_none_or(Term::is_fresh) => return None,
                Err(_) => {}
            }
        }
    }
}

/// The time between the records of a worker that, at its pace so far, will end within two of them.
fn pause_if_ending(record: &Report) -> Option<Duration> {
    let launch = record.launch.filter(|_| record.phase == Phase::Working)?;
    let period = Duration::try_from_secs_f32(launch.lease_s).ok()?;
    let pause = renewal_pause(period, record.elapsed);
    // The last upload counts as one cell more.
    let all_bytes = (f64::from(launch.cells) + 1.0) * launch.cell_bytes as f64;
    let left_s = record.elapsed.as_secs_f64() * (all_bytes / record.record_bytes as f64 - 1.0);
    (left_s < 2.0 * pause.as_secs_f64()).then_some(pause)
}

/// Those of `numbers` that `look` finds. A worker stores its objects in order but for the uploads
/// that overlap, so the search ends at the first longer gap.
async fn up_to_a_gap<F: Future<Output = Vec<u32>>>(
    numbers: Range<u32>,
    look: impl Fn(Range<u32>) -> F,
) -> Vec<u32> {
    let gap = UPLOADS_AT_ONCE as u32;
    let (mut found, mut next) = (Vec::new(), numbers.start);
    while next < numbers.end && next < found.last().map_or(numbers.start, |last| last + 1) + gap {
        // Each round reaches as far again as all before it.
        let end = numbers.end.min(next + (next - numbers.start).max(2 * gap));
        found.extend(look(next..end).await);
        next = end;
    }
    found
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;
    use crate::store::scripted::{Fate, PATIENCE, Scripted};

    #[tokio::test(start_paused = true)]
    async fn a_command_without_a_lease_does_not_spend_its_patience_on_a_peek() {
        let (_, output) = Scripted::new([], Fate::AnswersAfter(PATIENCE)).client(0);
        let (reads, started) = (Reads { output, term: None }, Instant::now());
        assert!(reads.find(0..1, |it| it.to_string()).await.is_empty());
        assert_eq!(started.elapsed(), RECORD_PATIENCE);
    }
}
