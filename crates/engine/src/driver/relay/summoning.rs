//! Starting a relay's drivers, and asking the queue for their slots.

use std::sync::Arc;

use skysort_core::names::JobId;
use skysort_core::queue::Need;
use skysort_core::relay::SILENT;
use skysort_core::scheduler::Reply;
use tokio::time::timeout;

use super::records::{Answer, Brief, Relay, Summons};
use crate::driver::clock::Clock;
use crate::driver::queue::Queue;
use crate::driver::{Client, Fleet, Settings};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::invoker::Drivers;
use crate::store::Store;

/// Starts the drivers of one relay.
pub(super) struct Summoner<'a> {
    client: &'a Client,
    /// The relay's OUTPUT.
    store: Store,
    /// The settings of the command that has opened the relay, which name its function.
    settings: Settings,
    /// Looked up on first use.
    pub fleet: Option<Arc<Fleet>>,
    /// Its entry in the queue, and the name of that, while it waits for a slot.
    place: Option<(Queue, JobId)>,
}

impl<'a> Summoner<'a> {
    pub fn new(client: &'a Client, relay: &Relay, brief: &Brief) -> Self {
        Self {
            client,
            store: relay.store.clone(),
            settings: brief.settings.clone(),
            fleet: None,
            place: None,
        }
    }

    /// Sends an event, which may or may not bring a driver. It fails if none can until a person acts.
    pub async fn send(&mut self, summons: &Summons) -> Result<()> {
        let send = async { Result::<_>::Ok(self.drivers().await?.send(summons.payload()).await?) };
        match timeout(SILENT, send).await {
            Ok(Err(error)) if error.kind() != ErrorKind::Outage => Err(error),
            _ => Ok(()),
        }
    }

    /// The invocation of a driver, which gives its answer or else what became of it.
    pub async fn call(
        &mut self,
        summons: &Summons,
    ) -> Result<impl Future<Output = Result<Answer, Reply>> + Send + use<>> {
        let (drivers, summons) = (self.drivers().await?, summons.payload());
        Ok(async move {
            match drivers.call(summons).await {
                Ok(answer) => serde_json::from_slice(&answer?).or_else(|_| Ok(Err(undeployed()))),
                Err(stop) => Ok(Err(stop.into())),
            }
        })
    }

    /// Keeps an entry in the queue, so that the jobs which fill the quota make way for a driver.
    pub fn ask_for_slots(&mut self) {
        let Some(fleet) = &self.fleet else { return };
        let Some(entries) = self.store.first_of(&fleet.scratch) else {
            return;
        };
        let (queue, _) = self.place.get_or_insert_with(|| {
            let (mut queue, name) = (
                Queue::watch(entries, Clock::new(self.client)),
                self.client.new_job_id(),
            );
            queue.join(name, self.store.url(""));
            (queue, name)
        });
        let need = Need {
            has_relay: true,
            is_call: true,
            ..Need::default()
        };
        queue.turn(need, fleet.platform.quota(), true);
    }

    pub fn is_queued(&self) -> bool {
        self.place.is_some()
    }

    /// Deletes that entry, if there is one.
    pub async fn leave_queue(&mut self) {
        if let Some((queue, name)) = self.place.take() {
            queue.leave(name).await;
        }
    }

    async fn drivers(&mut self) -> Result<Arc<dyn Drivers>> {
        if self.fleet.is_none() {
            let output = self.store.url("").parse();
            let output = output.map_err(|why: String| ErrorKind::Usage.error(why))?;
            let fleet = self.client.environment.fleet(&output, &self.settings);
            self.fleet = Some(Arc::new(fleet.await?));
        }
        (self.fleet.as_ref().and_then(|it| it.invoker.drivers())).ok_or_else(undeployed)
    }
}

pub(super) fn undeployed() -> Error {
    let cause = "the deployment has no driver function of this version";
    ErrorKind::Setup.error(cause).with_remedy(Remedy::Deploy)
}
