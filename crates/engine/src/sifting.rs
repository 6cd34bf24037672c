//! Holding a job to account for the rows that its first pass has left out.

use std::collections::BTreeMap;

use skysort_core::facts::{REJECTED, Rejected, Sifted};
use skysort_core::names::JobId;
use skysort_core::stage::Stage;
use skysort_core::table::BadRowLimit;
use skysort_core::task::Stop;

use crate::columns::Unread;
use crate::store::Store;

/// Makes sure that `output` has the file of bad rows of each split of `stage`, and none of an attempt that
/// misread one, if attempts `may_reject` rows.
pub(crate) async fn settle_files(
    output: &Store,
    job: JobId,
    may_reject: bool,
    stage: &Stage,
) -> Result<(), Unread> {
    let has_files = stage.splits.iter().any(|it| it.sifted.rejected.files > 0);
    if !(may_reject || has_files) || stage.splits.is_empty() {
        return Ok(());
    }
    let listed = output
        .list(&Rejected::batch_prefix(job, stage.id.batch))
        .await;
    let mut sizes = BTreeMap::from_iter(
        listed
            .map_err(Unread::Store)?
            .into_iter()
            .map(|it| (it.path, it.bytes)),
    );
    let splits = (0..).zip(stage.splits.iter().map(|it| it.sifted.rejected));
    for (cell, rejected) in splits.filter(|(_, it)| it.files > 0) {
        let name = rejected.name(job, stage.id.batch, cell);
        if sizes.remove(&name) != Some(rejected.bytes) {
            output.delete(&[name]).await.map_err(Unread::Store)?;
            return Err(Unread::Lost { cell });
        }
    }
    output
        .delete(&Vec::from_iter(sizes.into_keys()))
        .await
        .map_err(Unread::Store)
}

/// Stops the job if its input, of which so many rows were `kept` and the others `sifted`, has more bad rows
/// than the `limit`. A share is of the rows in its new files, if it has any.
pub(crate) fn judge(
    output: &Store,
    (kept, sifted): (u64, Sifted),
    limit: Option<BadRowLimit>,
) -> Result<(), Stop> {
    let (bad, all) = match sifted.presence.new_records {
        0 => (sifted.rejected.records, kept + sifted.records()),
        new => (sifted.rejected.records, new.max(sifted.rejected.records)),
    };
    let limit = limit.unwrap_or(BadRowLimit::Count(0));
    if !limit.allows(bad, all) {
        return Err(Stop::BadRows(format!(
            "{bad} of {all} rows are bad, and --max-bad-rows is {limit}. They are in {}, each with its reason",
            output.url(REJECTED)
        )));
    }
    Ok(())
}
