//! Finding the files that an Iceberg table has yet to take. If an input is long, workers list it and leave
//! out the taken ones, so that the driver's traffic does not grow with the table's age.

use skysort_core::cost::Bill;
use skysort_core::input::taken::Sieve;
use skysort_core::input::{Files, InputFile, Roster, SurveyTask};
use skysort_core::spec::JobSpec;
use tokio::time::Instant;

use super::Listing;
use crate::driver::ledger::Ledger;
use crate::driver::{Client, SortOptions, SortRequest};
use crate::error::Result;
use crate::store::Stores;
use crate::taken::{VOLUMES_AT_ONCE, sift};
use crate::worker::list::{Capacity, RuledOut};

impl Client {
    /// Those files that `spec` would sort which pass `sieve`, and the bill of any workers that have found
    /// them. What is read from here goes through `stores`. No worker starts if the command `is_busy`:
    /// an earlier run's job may be using all its slots.
    pub async fn new_files(
        &self,
        spec: &JobSpec,
        sieve: &Sieve,
        stores: &Stores,
        is_busy: bool,
    ) -> Result<(Roster, Bill)> {
        let request = SortRequest::new(spec, SortOptions::default())?;
        let mut bill = Bill::default();
        let mut found = None;
        if request.output.is_s3() && !self.settings.local && !is_busy {
            found = match sift_here(&request, sieve, stores, Capacity::FEW).await? {
                None => Box::pin(self.sift_on_workers(&request, sieve, stores, &mut bill)).await?,
                few => few,
            };
        }
        if found.is_none() {
            found = sift_here(&request, sieve, stores, Capacity::ANY).await?;
        }
        let roster = found.expect("there is no limit to exceed");
        // Even a file that is an INPUT itself would be taken again under its final name.
        roster.check_endings(&spec.source.filter.matcher()?)?;
        Ok((roster, bill))
    }

    /// Leaves only those of the `ruled_out` files of `spec` whose rows may contradict their folders in these `columns`. If
    /// they are too many to look at from here, all stay, since the survey of a job on them looks too.
    pub async fn keep_files_in_doubt(
        &self,
        spec: &JobSpec,
        ruled_out: &mut Roster,
        columns: impl Fn(&InputFile) -> Vec<String>,
        stores: &Stores,
    ) -> Result<()> {
        if ruled_out.files.len() <= Files::MOST_INLINE {
            let request = spec.table_request().unwrap_or_default();
            let found = RuledOut::all(stores, ruled_out, columns, &request).await?;
            ruled_out.files.retain(|it| found.is_read(it));
        }
        Ok(())
    }

    async fn sift_on_workers(
        &self,
        request: &SortRequest,
        sieve: &Sieve,
        stores: &Stores,
        bill: &mut Bill,
    ) -> Result<Option<Roster>> {
        let access = self
            .access(&request.output, &request.inputs.locations)
            .await?;
        // Neither a dry run nor a week with no new files needs any. A sort will say why there are none.
        let Ok(fleet) = self.fleet(&access).await else {
            return Ok(None);
        };
        let listing = Listing::unread(stores, request);
        let task = SurveyTask {
            table: None,
            sieve: Some(sieve.clone().into()),
            ..listing.task(None, false)
        };
        let mut ledger = Ledger::new(self, Instant::now(), &access, &fleet.platform);
        let output = stores.open(&request.output);
        let inquiry = self
            .delegate(&listing, task, &output, &fleet, &mut ledger)
            .await?;
        *bill = ledger.bill();
        Ok(inquiry.into_new_files()?)
    }
}

/// Nothing if the files exceed the `capacity`.
async fn sift_here(
    request: &SortRequest,
    sieve: &Sieve,
    stores: &Stores,
    capacity: Capacity,
) -> Result<Option<Roster>> {
    let Some((mut roster, _)) = request
        .inputs
        .roster(stores, &request.layout, capacity)
        .await?
    else {
        return Ok(None);
    };
    sift(stores, sieve, &mut roster, VOLUMES_AT_ONCE).await?;
    Ok(Some(roster))
}
