//! The brief steps between passes, which read indexes and never records.

use skysort_core::formats::cut_table::CutTable;
use skysort_core::formats::index::Index;
use skysort_core::formats::sealed::unseal;
use skysort_core::group::{Group, Sources};
use skysort_core::names::{Series, StageId};
use skysort_core::stage::Stage;
use skysort_core::task::Stop;
use skysort_engine::store::END;
use skysort_engine::worker::{Cell, store_stop};

use super::Worker;
use super::costs::Cost;
use crate::records::{self, Flaws};
use crate::time::sleep;

impl Worker<'_> {
    pub(super) async fn cut(&self, group: &Group) -> Result<(), Stop> {
        let layout = &self.invocation.layout;
        let source = |source| match group.source_group(source) {
            Some(earlier) => self.object(Series::Digest(earlier), 0),
            None => self.source(group, source, 0),
        };
        let sources: Vec<_> = (0..group.fan_in()).map(source).collect();
        for shard in self.invocation.task.cells.clone() {
            let flaws = self.read_all(sources.clone()).await?;
            let heads_bytes = u64::from(group.fan_in()) * group.source_index_bytes;
            self.download(heads_bytes, sources.len()).await;
            let mut index_bytes = Index::size_hint(layout, group.bytes, group.block_bytes);
            // A digest's head is only a directory, which says where this shard's indexes lie.
            if group.id.pass > 1 {
                index_bytes /= u64::from(group.shards());
                self.read_all(sources.clone()).await?;
                self.download(index_bytes, sources.len()).await;
            }
            self.prove(group, flaws).await?;
            let cost = Cost::OF_INDEXES;
            sleep(cost.cpu_time(index_bytes, self.vcpus)).await;
            let row_bytes = CutTable::new(group.fan_in()).row_bytes();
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
        self.download(bytes, group.cells as usize).await;
        self.send_index(0, bytes)
    }

    /// A misread run is made again if its stage was made from a right reading. Otherwise the
    /// misread ends the job.
    async fn prove(&self, group: &Group, sources: Vec<(u32, Flaws)>) -> Result<(), Stop> {
        let context = &self.invocation.task.context;
        let misread = sources.iter().find(|(_, flaws)| flaws.has(Flaws::MISREAD));
        if let (&Sources::Runs { batch, .. }, Some(&(cell, _)), Some(generation)) =
            (&group.sources, misread, context.generation)
        {
            let name = generation.stage(context.job, StageId::of_batch(batch));
            let stage = self.invocation.output.fetch(&name, 0..END, unseal).await;
            let stage: Stage = stage.map_err(store_stop)?;
            let facts = &stage.splits[cell as usize];
            if facts.totals == self.totals(facts.bytes, Flaws::NONE) {
                return Err(Stop::Repair {
                    series: Series::Runs(batch),
                    cell,
                    error: "a run was stored by a worker that misread the input".to_owned(),
                });
            }
        }
        if self.flaws().has(Flaws::MISREAD) {
            return Err(Stop::Abort(
                "the proof failed: the input was misread".to_owned(),
            ));
        }
        Ok(())
    }

    fn send_index(&self, number: u32, bytes: u64) -> Result<(), Stop> {
        self.outbox.send(Cell {
            number,
            object: Some(records::payload(bytes, self.flaws(), ())),
            summary: None,
        })
    }
}
