//! A merge that has [ready runs](skysort_core::input::ReadyRun): where it starts to read each, and how it finds its
//! cells by [counting](skysort_core::cuts::place_ranked).

use std::sync::Arc;

use futures::future::try_join_all;
use skysort_core::cuts::{Cut, Seek, Stretch, stretches};
use skysort_core::formats::pins::Pins;
use skysort_core::records::{Block, Layout, Merger, Place, Point};
use skysort_core::task::{Group, Stop};
use tokio::task::JoinSet;

use super::old_files::{Excerpt, OldFile};
use super::source::{Blocks, Sources};
use crate::worker::invocation::Invocation;
use crate::worker::pool::{Page, Pool};
use crate::worker::stop::input_stop;

/// The merged records are handed on in blocks of this size, which stay in the cache.
const COUNTED_BLOCK_BYTES: u64 = 32 << 10;

/// Whether the merge of `group` proves each old file before it uses any of it. A first try does not, since its
/// span seldom has a whole file, and the commit's proof covers them all.
pub fn is_checked(invocation: &Invocation, group: &Group) -> bool {
    let task = &invocation.task;
    group.ready.is_doubted
        || task.replace
        || task.context.is_committed
        || !task.destinations.is_empty()
}

/// What one span reads of the ready runs.
pub(super) struct Reading {
    /// That of each run.
    excerpts: Vec<Vec<Excerpt>>,
    /// The size of the records that the merge gives before the span's first.
    pub lead_bytes: u64,
}

impl Reading {
    /// For the span of `group` that has these `cuts`.
    pub async fn plan(
        invocation: &Invocation,
        pins: Pins,
        group: &Group,
        cuts: &[Cut],
    ) -> Result<Self, Stop> {
        let (layout, own) = (invocation.layout, group.sources.count() as usize);
        let (first, last) = (&cuts[0], &cuts[cuts.len() - 1]);
        let lead = first.lead.expect("the cuts of ready runs are ranks");
        let pins = pins.between(first, last);
        let ends = first.straddles.iter().zip(&last.straddles).skip(own);
        let runs = Vec::from_iter(pins.runs.iter().zip(ends).map(
            |((number, files), (first, last))| {
                let is_read = |it: &Stretch<'_>| (first.start..last.end).contains(&it.extent.start);
                Vec::from_iter(stretches(files, *number).filter(is_read))
            },
        ));
        let straddles = runs
            .iter()
            .zip(&first.straddles[own..])
            .map(|(run, straddle)| {
                &run[..run.partition_point(|it| it.extent.start < straddle.end)]
            });
        let mut seek = Seek::new(layout, lead, straddles);
        let excerpts_from =
            |run: usize, offset| excerpts(invocation, &pins.folder, &runs[run], offset);
        // Nothing checks the key that a probe reads.
        let rounds = group.ready.probes * u8::from(!is_checked(invocation, group));
        for _ in 0..rounds {
            let probe = async |probe @ (run, offset): (usize, u64)| {
                let Excerpt { file, bytes, .. } = &excerpts_from(run, offset)?[0];
                let start = bytes.start + layout.key_offset() as u64;
                let key = file.read(start..start + layout.key_size() as u64).await;
                Ok::<_, Stop>((probe, key.map_err(input_stop)?))
            };
            for (probe, key) in try_join_all(seek.probes().into_iter().map(probe)).await? {
                seek.learn(probe, key);
            }
        }
        let starts = seek.starts();
        let excerpts = (starts.iter().enumerate()).map(|(run, &start)| excerpts_from(run, start));
        Ok(Self {
            excerpts: excerpts.collect::<Result<_, _>>()?,
            lead_bytes: lead.bytes - starts.iter().sum::<u64>(),
        })
    }

    /// Adds the download of each run to `downloads`, and gives their other ends.
    pub fn start(
        self,
        invocation: &Invocation,
        sources: &Arc<Sources>,
        downloads: &mut JoinSet<()>,
    ) -> Vec<Blocks> {
        let group = &sources.group;
        let is_checked = is_checked(invocation, group);
        let block_bytes = group.ready.block_bytes;
        let pool = Pool::new(block_bytes, 2 * self.excerpts.len() as u64);
        let start = |(excerpts, source)| {
            let run = super::old_files::download(
                sources.clone(),
                source,
                excerpts,
                (pool.clone(), block_bytes),
                is_checked,
            );
            downloads.spawn(run.0);
            run.1
        };
        (self.excerpts.into_iter().zip(group.sources.count()..))
            .map(start)
            .collect()
    }
}

/// What to read of each file, for the consecutive `stretches` without their first `skipped_bytes` of records.
fn excerpts(
    invocation: &Invocation,
    folder: &str,
    stretches: &[Stretch<'_>],
    mut skipped_bytes: u64,
) -> Result<Vec<Excerpt>, Stop> {
    let mut excerpts = Vec::<Excerpt>::new();
    for stretch in stretches {
        // Only a plain run is started between two marks.
        let skipped = skipped_bytes.min(stretch.bytes);
        skipped_bytes -= skipped;
        match excerpts
            .last_mut()
            .filter(|it| it.file.pin.path == stretch.file.path)
        {
            _ if skipped == stretch.bytes => {}
            Some(last) => {
                last.bytes.end = stretch.stored_end;
                last.record_bytes += stretch.bytes;
            }
            None => excerpts.push(Excerpt {
                file: OldFile::new(&invocation.stores, folder, stretch.file)?,
                bytes: stretch.mark.offset + skipped..stretch.stored_end,
                record_bytes: stretch.bytes - skipped,
            }),
        }
    }
    Ok(excerpts)
}

/// The records of a merge from a span's first rank on, as one source in which a block starts at each of its ranks.
pub(super) struct Counted {
    merger: Merger<Blocks, Page>,
    pool: Pool,
    /// The rank of the next record.
    rank: u64,
    /// The span's ranks, and where the source ends.
    ranks: Vec<u64>,
    end: u64,
}

impl Counted {
    /// From `streams` that start `lead_bytes` before the first of the `ranks`, in a merge of `all_bytes`.
    pub fn new(
        layout: Layout,
        streams: Vec<Blocks>,
        lead_bytes: u64,
        ranks: Vec<u64>,
        all_bytes: u64,
    ) -> Result<Self, Stop> {
        let mut merger = Merger::new(layout, streams)?;
        let mut left_bytes = lead_bytes;
        merger.take_while(None, |record| {
            let rest = left_bytes.checked_sub(record.len() as u64);
            Ok(rest.inspect(|&rest| left_bytes = rest).is_some())
        })?;
        Ok(Self {
            merger,
            pool: Pool::new(layout.fit(COUNTED_BLOCK_BYTES), 1),
            rank: ranks[0],
            // A cell that looks at equal keys also takes the first record after its cut.
            end: all_bytes.min(ranks[ranks.len() - 1] + layout.unit()),
            ranks,
        })
    }

    /// The point at each of its ranks. The end of the whole merge has none.
    pub fn points(&self) -> Vec<Option<Point>> {
        let point = |(&rank, object): (&u64, u32)| {
            let place = Place { object, offset: 0 };
            (rank < self.end).then_some(Point { source: 0, place })
        };
        self.ranks.iter().zip(0..).map(point).collect()
    }
}

impl Iterator for Counted {
    type Item = Result<Block<Page>, Stop>;

    fn next(&mut self) -> Option<Self::Item> {
        let passed = self.ranks.partition_point(|&it| it <= self.rank);
        let left_bytes = self.ranks.get(passed).unwrap_or(&self.end) - self.rank;
        if left_bytes == 0 {
            return None;
        }
        let place = Place {
            object: passed as u32 - 1,
            offset: (self.rank - self.ranks[passed - 1]) as u32,
        };
        let mut records = self.pool.blocking_page();
        let room = records.room();
        let bytes = left_bytes.min(room.len() as u64) as usize;
        Some(self.merger.fill(&mut room[..bytes], None).map(|filled| {
            assert_eq!(filled, bytes, "the straddles of a cut hold its rank");
            records.advance(bytes);
            self.rank += bytes as u64;
            Block { place, records }
        }))
    }
}
