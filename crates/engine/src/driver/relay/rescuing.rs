//! Standing by for the relays that the [queue](skysort_core::queue) has left no standby.

use std::convert::Infallible;

use futures::future::join_all;
use skysort_core::relay::{BEAT, SILENT, TERM};
use tokio::time::{sleep, timeout};

use super::control::Found;
use super::records::{Brief, Summons};
use super::shift::Shift;
use super::standby::Member;
use super::summoning::Summoner;
use crate::store::Location;

impl Member<'_> {
    /// Summons a driver for each job that the `shift` has heard to be stranded. That driver judges the silence
    /// as any standby does, so a false alarm costs a moment.
    pub(super) async fn stand_by_for_others(&self, brief: &Brief, shift: &Shift) -> Infallible {
        let mut summoner = Summoner::new(self.client, &self.relay, brief);
        loop {
            let stranded = shift.state().stranded.clone();
            let looks = (stranded.iter()).map(|it| timeout(SILENT, self.summons_for(it)));
            for summons in join_all(Vec::from_iter(looks))
                .await
                .into_iter()
                .flatten()
                .flatten()
            {
                tracing::info!(summons.output, "summoning a driver for another job");
                // This relay's own summonses report a lack of rights.
                let _ = summoner.send(&summons).await;
            }
            sleep(if stranded.is_empty() { BEAT } else { SILENT }).await;
        }
    }

    /// The summons for the relay in `output`, if that is still to work and its bulletin has stood for a while.
    async fn summons_for(&self, output: &str) -> Option<Summons> {
        let output = output.parse().ok().filter(Location::is_s3)?;
        let found = Found::at(&self.meter.tenure.stores.open(&output))
            .await
            .ok();
        let found = found.filter(|it| it.age >= TERM)?;
        Some(
            found
                .relay()?
                .summons(&found.order()?.brief, &found.control.terms),
        )
    }
}
