//! The spills that earlier attempts at a split have stored.
//!
//! A large row group or a gzip file can be decoded only from its start. A later attempt does that
//! again, but it need not merge, compress and upload the runs that are there. So it gets further
//! than the last one did, however often workers die.

use skysort_core::facts::SplitFacts;
use skysort_core::records::Totals;
use skysort_core::task::Stop;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::store_stop;
use crate::store::Store;

/// Looks for stored spills, on behalf of a computing thread.
#[derive(Clone)]
pub(super) struct StoredSpills {
    output: Store,
    runtime: Handle,
    halted: CancellationToken,
    /// The last split that lacked a spill. Its later ones are unlikely to be there.
    lacking: Option<u32>,
}

impl StoredSpills {
    /// It must be made on the I/O thread, which then serves its requests.
    pub fn new(output: Store, halted: CancellationToken) -> Self {
        Self {
            output: output.at_a_glance(),
            runtime: Handle::current(),
            halted,
            lacking: None,
        }
    }

    /// The facts about the spill `name` of the split `cell`, if it is stored and was made of
    /// records with these `totals`.
    pub fn find(
        &mut self,
        cell: u32,
        name: &str,
        totals: Totals,
    ) -> Result<Option<SplitFacts>, Stop> {
        if self.lacking == Some(cell) {
            return Ok(None);
        }
        let (output, halted, owned) = (self.output.clone(), self.halted.clone(), name.to_owned());
        let head = async move { halted.run_until_cancelled(output.head(&owned)).await };
        let head = futures::executor::block_on(self.runtime.spawn(head));
        let head = head.ok().flatten().ok_or(Stop::Yield)?;
        let facts = (head.map_err(store_stop)?)
            .and_then(|head| SplitFacts::from_label(name, &head.label?).ok())
            .filter(|facts| facts.totals == totals);
        if facts.is_none() {
            self.lacking = Some(cell);
        }
        Ok(facts)
    }
}
