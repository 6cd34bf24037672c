//! Which cells are stored, for a driver that takes up a job with too many to list.
//!
//! The table of attempts tells, and the store is asked only where that ends in doubt. The table is a hint. A cell that
//! it lacks is made again, and the write is refused. One that has been lost since is found when it is read.
//! The result's files are always listed, so no commit rests on the table.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::attempts::{AttemptTable, Handout};
use skysort_core::formats::job::Job;
use skysort_core::names::{JobId, Series};
use skysort_core::report::Report;
use skysort_core::shape::Shape;
use skysort_core::step::{Kind, Step, StepId};
use skysort_core::tuning::UPLOADS_AT_ONCE;

use super::output::with_joined_pieces;
use super::stages::Stages;
use super::workflow::Workflow;
use crate::commit::read_briefly;
use crate::error::Result;
use crate::store::{Store, Stores};

/// A relay's next driver lists the cells of a job that has no more, which takes one round trip.
const MOST_LISTED_BY_SUCCESSOR: u32 = 2000;
/// Any other driver lists this many, in 70 MB. Its job may have stood for long enough to lose them.
const MOST_LISTED: u32 = 200_000;
/// A driver in a function has one read in flight for so many workers, and so reads a record of each in a second or two.
const WORKERS_PER_READ: u32 = 16;
/// The fewest and the most such reads. A function has 1,024 descriptors.
const READS_IN_FLIGHT: (usize, usize) = (32, 256);

/// Lets a driver in a function follow all the workers of `job` by their records, as it must if another has invoked them.
pub(super) fn widen_reads(stores: &Stores, job: &Job) {
    stores.keep_reads_in_flight(reads_in_flight(job));
}

fn reads_in_flight(job: &Job) -> usize {
    ((job.plan.workers / WORKERS_PER_READ) as usize).clamp(READS_IN_FLIGHT.0, READS_IN_FLIGHT.1)
}

/// Whether the cells of `steps` are too many to list, for a driver that `is_successor` or is not.
pub(super) fn are_too_many(steps: &[Step], is_successor: bool) -> bool {
    let intermediates = (steps.iter()).filter(|it| it.series.is_some_and(Series::is_intermediate));
    let most = match is_successor {
        true => MOST_LISTED_BY_SUCCESSOR,
        false => MOST_LISTED,
    };
    intermediates.map(|it| it.cells).sum::<u32>() > most
}

/// The cells of `job` that are in `store`. It also tells `stages` what the workers in `table` have reported.
pub(super) async fn stored(
    store: &Store,
    job: &Job,
    stages: &mut Stages<'_>,
    table: &AttemptTable,
) -> Result<Vec<(StepId, u32)>> {
    let steps = stages.shape().steps();
    let by_series = BTreeMap::from_iter((steps.iter().zip(0..)).map(|(it, id)| (it.series, id)));
    let with_step = |it: Handout| Some((*by_series.get(&Some(it.series))?, it));
    let mut handouts: Vec<(StepId, Handout)> = table.handouts().filter_map(with_step).collect();
    handouts.retain(|(step, it)| it.cells.end <= steps[*step].cells);
    let (mut cells, doubtful) = known(stages.shape(), &handouts);

    let at_once = reads_in_flight(job);
    let peek = async |(step, doubtful): Stretch| {
        let series = steps[step].series.expect("it has been handed out");
        Result::<_>::Ok((step, peek(store, job.id, series, doubtful).await?))
    };
    let peeks = stream::iter(Vec::from_iter(doubtful.into_iter().map(peek)));
    let peeks = (peeks.buffer_unordered(at_once / UPLOADS_AT_ONCE)).try_collect::<Vec<_>>();
    let parts = async {
        let Some(&step) = by_series.get(&Some(Series::Parts)) else {
            return Ok(None);
        };
        let listed = store.thoroughly();
        let listed = listed.stored(job.id, Series::Parts, 0..steps[step].cells);
        Ok(Some((step, listed.await?)))
    };
    // A sorter's record has the facts about all its splits, which would otherwise take a request each.
    let has_facts = |(step, it): &&(StepId, Handout)| {
        stages.shape().awaits_stage(*step) && !it.is_open && !it.stored.is_empty()
    };
    let read = async |(step, it): &(StepId, Handout)| {
        let record = read_briefly::<Report>(store, &it.ticket.record(job.id)).await;
        record.map(|report| (*step, report))
    };
    let records = stream::iter(Vec::from_iter(handouts.iter().filter(has_facts).map(read)));
    let records = async { Ok(records.buffer_unordered(at_once / 2).collect().await) };
    let (peeked, parts, records): (_, _, Vec<_>) = tokio::try_join!(peeks, parts, records)?;

    for (step, found) in peeked.into_iter().chain(parts) {
        cells[step].extend(found);
    }
    let stored = with_joined_pieces(steps, cells);
    let repaired = Vec::from_iter(table.repairs().into_iter().map(|(step, _)| step));
    for (step, report) in records.into_iter().flatten() {
        if !repaired.contains(&step) {
            stages.handle_report(step, &report);
        }
    }
    for (step, handout) in handouts.into_iter().filter(|(_, it)| it.is_finished) {
        stages.note_span(step, handout.cells);
    }
    Ok(stored)
}

/// Consecutive cells of a step.
type Stretch = (StepId, Range<u32>);

/// The cells of each step of `shape` that `handouts` show to be stored, and the stretches that they leave in doubt.
fn known(shape: &Shape, handouts: &[(StepId, Handout)]) -> (Vec<Vec<u32>>, Vec<Stretch>) {
    #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
    enum State {
        Untouched,
        Doubtful,
        /// The scheduler adopts its worker, and finds out what that stores.
        Running,
        Stored,
    }
    let steps = shape.steps();
    let untouched = |it: &Step| vec![State::Untouched; it.cells as usize];
    let mut states = Vec::from_iter(steps.iter().map(untouched));
    let mut is_begun = vec![false; steps.len()];
    for (step, handout) in handouts {
        is_begun[*step] = true;
        for cell in handout.cells.clone() {
            let state = match handout.is_open {
                _ if handout.stored.contains(&cell) => State::Stored,
                true => State::Running,
                false => State::Doubtful,
            };
            let known = &mut states[*step][cell as usize];
            *known = state.max(*known);
        }
    }
    // A batch has a stage only once it is sorted, and a step begins only once all that it needs is stored.
    let is_sorted = |id: &StepId| shape.batch(*id).is_some() && !shape.awaits_stage(*id);
    let mut is_complete = Vec::from_iter((0..steps.len()).map(|id| is_sorted(&id)));
    for (step, _) in (steps.iter().zip(is_begun)).filter(|(it, is)| *is && it.kind != Kind::Join) {
        step.needs.iter().for_each(|&it| is_complete[it] = true);
    }
    let (mut stored, mut doubtful) = (vec![Vec::new(); steps.len()], Vec::new());
    for (id, states) in states.iter_mut().enumerate() {
        if !steps[id].series.is_some_and(Series::is_intermediate) {
            continue;
        }
        if is_complete[id] {
            states.fill(State::Stored);
        }
        let mut end = 0;
        for alike in states.chunk_by(PartialEq::eq) {
            let cells = end..end + alike.len() as u32;
            end = cells.end;
            match alike[0] {
                State::Stored => stored[id].extend(cells),
                State::Doubtful => doubtful.push((id, cells)),
                State::Untouched | State::Running => {}
            }
        }
    }
    (stored, doubtful)
}

/// Those of `cells` that are stored. A worker stores them in order but for the uploads that overlap, so the search ends
/// at the first longer gap.
async fn peek(store: &Store, job: JobId, series: Series, cells: Range<u32>) -> Result<Vec<u32>> {
    let (store, mut found) = (store.at_a_glance(), Vec::new());
    let find =
        async |cell| Result::<_>::Ok(store.head(&series.name(job, cell)).await?.map(|_| cell));
    for start in cells.clone().step_by(UPLOADS_AT_ONCE) {
        let next = start..cells.end.min(start + UPLOADS_AT_ONCE as u32);
        let heads = futures::future::try_join_all(Vec::from_iter(next.map(find))).await?;
        if heads.iter().all(Option::is_none) {
            break;
        }
        found.extend(heads.into_iter().flatten());
    }
    Ok(found)
}
