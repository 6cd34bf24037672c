//! Starting a relay's drivers, and asking the queue for their slots.

use std::sync::Arc;

use skysort_core::names::JobId;
use skysort_core::queue::Need;
use skysort_core::relay::{Call, SILENT};
use skysort_core::scheduler::Reply;
use tokio::time::timeout;

use super::records::{Answer, Brief, Relay};
use crate::driver::clock::Clock;
use crate::driver::queue::Queue;
use crate::driver::{Client, Fleet};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::invoker::Drivers;

/// Starts the drivers of one relay.
pub(super) struct Summoner<'a> {
    client: &'a Client,
    relay: &'a Relay,
    brief: &'a Brief,
    /// Looked up on first use.
    pub fleet: Option<Arc<Fleet>>,
    /// Its entry in the queue, and the name of that, while it waits for a slot.
    place: Option<(Queue, JobId)>,
}

impl Client {
    pub(super) fn summoner<'a>(&'a self, relay: &'a Relay, brief: &'a Brief) -> Summoner<'a> {
        Summoner {
            client: self,
            relay,
            brief,
            fleet: None,
            place: None,
        }
    }
}

impl Summoner<'_> {
    /// Sends an event, which may or may not bring a driver. It fails if none can until a person acts.
    pub async fn send(&mut self) -> Result<()> {
        let send = async {
            let (drivers, summons) = self.prepare(None).await?;
            Result::<_>::Ok(drivers.send(summons).await?)
        };
        match timeout(SILENT, send).await {
            Ok(Err(error)) if error.kind() != ErrorKind::Outage => Err(error),
            _ => Ok(()),
        }
    }

    /// The invocation of a driver, which gives its answer or else what became of it.
    pub async fn call(
        &mut self,
        call: Call,
    ) -> Result<impl Future<Output = Result<Answer, Reply>> + Send + use<>> {
        let (drivers, summons) = self.prepare(Some(call)).await?;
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
        let Some(entries) = self.relay.store.first_of(&fleet.scratch) else {
            return;
        };
        let (queue, _) = self.place.get_or_insert_with(|| {
            let (mut queue, name) = (
                Queue::watch(entries, Clock::new(self.client)),
                self.client.new_job_id(),
            );
            queue.join(name, self.relay.store.url(""));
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

    async fn prepare(&mut self, call: Option<Call>) -> Result<(Arc<dyn Drivers>, Vec<u8>)> {
        if self.fleet.is_none() {
            let output = self.relay.store.url("").parse();
            let output = output.map_err(|why: String| ErrorKind::Usage.error(why))?;
            let fleet = self
                .client
                .environment
                .fleet(&output, &self.brief.settings)
                .await?;
            self.fleet = Some(Arc::new(fleet));
        }
        let drivers = self
            .fleet
            .as_ref()
            .and_then(|it| it.invoker.drivers())
            .ok_or_else(undeployed)?;
        Ok((drivers, self.relay.summons(self.brief, call)))
    }
}

pub(super) fn undeployed() -> Error {
    let cause = "the deployment has no driver function of this version";
    ErrorKind::Setup.error(cause).with_remedy(Remedy::Deploy)
}
