//! The last step of a sort.

use futures::future::try_join_all;
use futures::try_join;
use skysort_core::names::Series;
use skysort_core::task::{Group, Stop};

use super::fetch::intake;
use super::invocation::Invocation;
use super::outbox::{Cell, Outbox};
use super::stop::store_stop;

/// Checks that all the `parts` are in the store now, and reports what the input added up to.
pub(super) async fn run(
    invocation: &Invocation,
    parts: u32,
    last: Option<&Group>,
    outbox: Outbox,
) -> Result<(), Stop> {
    let stored = async {
        invocation
            .output
            .stored(invocation.task.context.job, Series::Parts, 0..parts)
            .await
            .map_err(store_stop)
    };
    let (stored, read) = try_join!(
        stored,
        try_join_all(last.map(|group| intake(invocation, group)))
    )?;
    if let Some(cell) = (0..parts).find(|cell| stored.get(*cell as usize) != Some(cell)) {
        let error = format!(
            "{} does not exist",
            invocation.output.url(&invocation.name(Series::Parts, cell))
        );
        return Err(Stop::Repair {
            series: Series::Parts,
            cell,
            error,
        });
    }
    invocation.report().read = read.first().map(|intake| intake.totals);
    outbox.send(Cell {
        number: 0,
        object: None,
        summary: None,
    })
}
