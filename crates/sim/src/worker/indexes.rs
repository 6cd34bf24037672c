//! The brief steps between passes, which read indexes and never records.

use futures::future::try_join;
use skysort_core::formats::index::Index;
use skysort_core::formats::rows::Rows;
use skysort_core::group::Group;
use skysort_core::names::Series;
use skysort_core::task::Stop;
use skysort_engine::worker::{Cell, store_stop};

use super::Worker;
use super::costs::Cost;
use crate::records::{self, Flaws};
use crate::time::sleep;

/// Placing cuts takes as long as merging this many times the bytes of the indexes, since samples go
/// through a heap as records do, and are much smaller. Assumed.
const INDEX_WORK_FACTOR: u64 = 5;

impl Worker<'_> {
    pub(super) async fn cut(&self, group: &Group) -> Result<(), Stop> {
        let layout = &self.invocation.layout;
        let source = |source| match group.source_group(source) {
            Some(earlier) => self.object(Series::Digest(earlier), 0),
            None => self.source(group, source, 0),
        };
        let sources: Vec<_> = (0..group.fan_in()).map(source).collect();
        for shard in self.invocation.task.cells.clone() {
            self.read_all(sources.clone()).await?;
            let heads_bytes = u64::from(group.fan_in()) * group.source_index_bytes;
            self.machine.down.pass(heads_bytes).await;
            let mut index_bytes = Index::size_hint(layout, group.bytes, group.block_bytes);
            // A digest's head is only a directory, which says where this shard's indexes lie.
            if group.id.pass > 1 {
                index_bytes /= u64::from(group.shards());
                self.read_all(sources.clone()).await?;
                self.machine.down.pass(index_bytes).await;
            }
            if group.target.series == Series::Parts && self.flaws().has(Flaws::MISREAD) {
                return Err(Stop::Abort("the input was misread".to_owned()));
            }
            let cost = Cost::of_merge(self.scenario().keys, None, None);
            sleep(cost.cpu_time(INDEX_WORK_FACTOR * index_bytes, self.vcpus)).await;
            let row_bytes = Rows::new(layout, group.fan_in()).row_bytes();
            self.send_index(shard, group.cuts_in(shard).len() as u64 * row_bytes)?;
        }
        Ok(())
    }

    pub(super) async fn digest(&self, group: &Group) -> Result<(), Stop> {
        let cells = (0..group.cells).map(|cell| self.object(group.target.series, cell));
        self.read_all(
            cells
                .chain([self.object(Series::Cuts(group.id), 0)])
                .collect(),
        )
        .await?;
        let blocks = group
            .target
            .blocks
            .expect("only intermediates have digests");
        let bytes = Index::size_hint(&self.invocation.layout, group.bytes, blocks.bytes);
        self.machine.down.pass(bytes).await;
        self.send_index(0, bytes)
    }

    pub(super) async fn tally(&self, parts: u32, last: Option<&Group>) -> Result<(), Stop> {
        let invocation = self.invocation;
        let job = invocation.task.context.job;
        let stored = async {
            let stored = invocation.output.stored(job, Series::Parts, 0..parts).await;
            stored.map_err(store_stop)
        };
        let cuts = Vec::from_iter(last.map(|group| self.object(Series::Cuts(group.id), 0)));
        let (stored, ()) = try_join(stored, self.read_all(cuts)).await?;
        if let Some(cell) = (0..parts).find(|cell| stored.get(*cell as usize) != Some(cell)) {
            return Err(Stop::Repair {
                series: Series::Parts,
                cell,
                error: "a part does not exist".to_owned(),
            });
        }
        invocation.report().read = last.map(|group| self.totals(group.bytes, Flaws::NONE));
        self.outbox.send(Cell {
            number: 0,
            object: None,
            summary: None,
        })
    }

    fn send_index(&self, number: u32, bytes: u64) -> Result<(), Stop> {
        self.outbox.send(Cell {
            number,
            object: Some(records::payload(bytes, self.flaws(), ())),
            summary: None,
        })
    }
}
