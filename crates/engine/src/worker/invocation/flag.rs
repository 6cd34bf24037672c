//! Telling the driver that this worker seems slow. The driver decides what follows.

use std::time::Duration;

use skysort_core::task::Trial;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Invocation;
use crate::store::{Condition, Payload};

/// A flag that takes longer than this to store is no quicker than the worker's records.
const FLAG_PATIENCE: Duration = Duration::from_secs(2);

impl Invocation {
    /// Stores the worker's flag, if it fails its trial before its work has `finished`.
    pub(super) async fn stand_trial(&self, finished: &CancellationToken) {
        let heartbeat = self.task.heartbeat.as_ref();
        let Some((heartbeat, trial)) =
            heartbeat.and_then(|heartbeat| Some((heartbeat, heartbeat.trial?)))
        else {
            return;
        };
        if finished.run_until_cancelled(self.fails(trial)).await != Some(true) {
            return;
        }
        let name = self.task.context.job.flag_of(&heartbeat.name);
        self.note_written(name.clone());
        let flag = Payload {
            durable: false,
            ..Vec::new().into()
        };
        let raise = self.output.put(&name, &flag, &Condition::Absent);
        let _ = timeout(FLAG_PATIENCE, raise).await;
    }

    async fn fails(&self, trial: Trial) -> bool {
        let has_opened = timeout(trial.opening, self.opened.cancelled())
            .await
            .is_ok();
        // Refusals that came before its sources were open hold it up no longer.
        let refusals = if has_opened {
            self.stores.usage().throttled
        } else {
            0
        };
        sleep(trial.length).await;
        let report = self.snapshot(false);
        // Another worker would be refused just as much.
        !trial.is_passed_by(&report) && report.usage.throttled == refusals
    }
}
