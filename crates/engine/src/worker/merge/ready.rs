//! A merge that has [ready runs](skysort_core::input::ReadyRun): where it starts to read each.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use skysort_core::cuts::{Cut, Seek, Stretch, stretches};
use skysort_core::formats::pins::Pins;
use skysort_core::records::Block;
use skysort_core::task::{Group, Stop};
use tokio::task::JoinSet;

use super::chunks::{Excerpt, OldFile};
use super::old_files::download;
use super::old_rows::Decoding;
use super::source::{Blocks, Sources};
use crate::worker::invocation::Invocation;
use crate::worker::pool::Pool;
use crate::worker::stop::input_stop;

/// Whether the merge of `group` is a second try, which [proves](super::chunks) old bytes before it uses them.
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

    /// Adds the download of each run to `downloads`, and gives their records.
    pub fn start(
        self,
        invocation: &Invocation,
        sources: &Arc<Sources>,
        downloads: &mut JoinSet<()>,
    ) -> Vec<Records> {
        let group = &sources.group;
        let (is_checked, block_bytes) = (is_checked(invocation, group), group.ready.block_bytes);
        let pool = Pool::new(block_bytes, 2 * self.excerpts.len() as u64);
        let start = |(excerpts, source): (Vec<Excerpt>, u32)| -> Records {
            let pages = (pool.clone(), block_bytes);
            let (run, blocks) =
                download(sources.clone(), source, excerpts.clone(), pages, is_checked);
            downloads.spawn(run);
            let Some(table) = invocation.task.context.form.table() else {
                return shared(blocks);
            };
            let decoding = Decoding {
                table: table.clone(),
                budget: invocation.budget,
                layout: invocation.layout,
                places: group.ready.clone(),
                is_checked,
            };
            Box::new(decoding.start(excerpts, blocks))
        };
        let numbered = self.excerpts.into_iter().zip(group.sources.count()..);
        numbered.map(start).collect()
    }
}

/// The blocks of a source of any kind.
pub(super) type Records = Box<dyn Iterator<Item = Result<Block<Bytes>, Stop>> + Send>;

pub(super) fn shared(blocks: Blocks) -> Records {
    Box::new(blocks.map(|block| {
        block.map(|Block { place, records }| {
            let records = Bytes::from_owner(records);
            Block { place, records }
        })
    }))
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
        let skipped = skipped_bytes.min(stretch.bytes);
        skipped_bytes -= skipped;
        // Plain records are read from the first that is wanted, and rows from a mark.
        let (unread, skipped_rows) = match invocation.layout {
            layout if layout.is_fixed() => (skipped, 0),
            layout => (0, layout.count(skipped)),
        };
        let listed = (stretch.mark.offset..stretch.stored_end, stretch.mark.crc32);
        match excerpts
            .last_mut()
            .filter(|it| it.file.pin.path == stretch.file.path)
        {
            _ if skipped == stretch.bytes => {}
            Some(last) => {
                last.bytes.end = stretch.stored_end;
                last.record_bytes += stretch.bytes;
                last.stretches.push_back(listed);
            }
            None => excerpts.push(Excerpt {
                file: OldFile::new(&invocation.stores, folder, stretch.file)?,
                bytes: stretch.mark.offset + unread..stretch.stored_end,
                record_bytes: stretch.bytes - unread,
                skipped_rows,
                stretches: [listed].into(),
            }),
        }
    }
    Ok(excerpts)
}
