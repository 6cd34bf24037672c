//! Finding all the lost sources of an invocation that has met one.
//!
//! Losses come together, as when a bucket dies. If each worker told only of its first, they would be
//! found and made again one after another.

use std::sync::PoisonError;

use futures::{StreamExt, stream};

use super::Invocation;
use crate::store::{READS_AT_ONCE, StoreError};
use crate::worker::fetch::Intermediate;

impl Invocation {
    /// Takes in that the work needs these `objects`.
    pub fn will_read(&self, objects: impl IntoIterator<Item = Intermediate>) {
        let mut sources = self.sources.lock().unwrap_or_else(PoisonError::into_inner);
        sources.extend(objects);
    }

    /// Reports those of the objects that cannot be found.
    pub(super) async fn find_losses(&self) {
        let sources = {
            let mut sources = self.sources.lock().unwrap_or_else(PoisonError::into_inner);
            std::mem::take(&mut *sources)
        };
        // One loss is certain, so the others need little proof.
        let output = &self.output.at_a_glance();
        let look = |Intermediate { name, series, cell }| async move {
            // A store can describe an object whose bytes it has lost, so one of them is read.
            let read = output.fetch(&name, 0..1, |_| Ok(())).await;
            if matches!(read, Err(StoreError::Missing(_))) {
                self.report().lost.insert((series, cell));
            }
        };
        let sources = stream::iter(sources);
        sources.for_each_concurrent(READS_AT_ONCE, look).await;
    }
}
