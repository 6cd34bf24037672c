//! Reading the [`Pins`] of ready runs.

use std::ops::RangeInclusive;

use futures::future::try_join_all;
use skysort_core::formats::Damage;
use skysort_core::formats::cut_table::CutTable;
use skysort_core::formats::frame::Framer;
use skysort_core::formats::job::Job;
use skysort_core::formats::pins::Pins;
use skysort_core::formats::sealed::unseal;
use skysort_core::input::{Intake, ReadyRun};
use skysort_core::names::Series;
use skysort_core::records::Totals;
use skysort_core::task::{Group, Stop};

use crate::store::END;
use crate::worker::fetch::Intermediate;
use crate::worker::invocation::Invocation;
use crate::worker::list::read_pinned;
use crate::worker::stop::store_stop;

/// All the pins of the ready runs of `group`, from the job's record and its list, and what the runs add up to.
pub async fn pins_of_job(invocation: &Invocation, group: &Group) -> Result<(Pins, Totals), Stop> {
    let (context, store) = (&invocation.task.context, &invocation.output);
    let Some(generation) = context.generation.filter(|_| group.has_ready_runs()) else {
        return Ok(Default::default());
    };
    let parse = |bytes: &[u8]| {
        let job: Job = unseal(bytes)?;
        Damage::unless(job.id == context.job, "it is another job's").map(|()| job)
    };
    let job = (store.fetch(&generation.job(), 0..END, parse).await).map_err(store_stop)?;
    let files = async |run: &ReadyRun| {
        let files = read_pinned(store, "", &job.files.window(run.files.clone())).await;
        let mut files = files.map_err(store_stop)?;
        files
            .iter_mut()
            .for_each(|it| it.weigh_rows(&invocation.layout));
        // The names of partitions need not be in the order of their keys.
        files.sort_by(|a, b| a.marks[0].key.cmp(&b.marks[0].key));
        Ok::<_, Stop>((0, files))
    };
    let runs = try_join_all(job.plan.ready.runs.iter().map(files)).await?;
    let folder = job.input;
    Ok((Pins { folder, runs }, job.plan.ready.totals()))
}

/// The pins that follow the cuts of `group` with these `numbers`. There are none unless it has ready runs.
pub(super) async fn pins_of_cuts(
    invocation: &Invocation,
    group: &Group,
    numbers: RangeInclusive<u32>,
) -> Result<Option<Pins>, Stop> {
    let shards = numbers.start() / group.cuts_per_shard..=numbers.end() / group.cuts_per_shard;
    let read = async |shard| {
        let start = group.cuts_in(shard).len() as u64 * CutTable::of(group).row_bytes();
        let parse = |framer: Framer, mut bytes: &[u8]| {
            framer.take::<Intake>(&mut bytes)?;
            Pins::take(framer, &mut bytes)
        };
        let object = Intermediate::of_cell(invocation, Series::Cuts(group.id), shard);
        object.fetch(invocation, start..END, parse).await
    };
    let pins = try_join_all(shards.filter(|_| group.has_ready_runs()).map(read)).await?;
    Ok(pins.into_iter().reduce(Pins::then))
}
