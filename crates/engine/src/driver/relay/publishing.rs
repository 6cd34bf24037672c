//! Storing what the driver on duty has to tell. Its bulletin is its sign of life, so that waits for
//! nothing: not for its other records, and not for its work.

use std::sync::Arc;

use skysort_core::relay::{BEAT, SILENT, STANDBY_BEAT};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::log::Log;
use super::records::{Bulletin, Relay, log_page};
use super::shift::Shift;
use crate::driver::seat::Seat;
use crate::error::Result;

pub(super) struct Publisher {
    pub shift: Arc<Shift>,
    pub seat: Mutex<Seat>,
    pub log: Arc<Log>,
}

impl Publisher {
    /// Ends when the duty is lost. Whether an outage ends the command is for the work to say.
    pub async fn keep_on(self: Arc<Self>) {
        let shift = &self.shift;
        let logging = async {
            loop {
                sleep(BEAT).await;
                let _ = self.store_log().await;
            }
        };
        let telling = async {
            loop {
                let _ = timeout(BEAT, shift.new_event.notified()).await;
                let _ = self.store_events().await;
            }
        };
        let beating = async {
            loop {
                let pause = shift.pause_after(&shift.state().bulletin);
                let _ = timeout(pause, shift.news.notified()).await;
                if let Ok(None) = self.beat().await {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            () = beating => {}
            () = telling => {}
            () = logging => {}
        }
    }

    /// Stores the rest of the log and the events, and then makes a [`beat`](Self::beat).
    pub async fn publish(&self) -> Result<Option<Bulletin>> {
        // A standby that heard of no end would do the command again.
        let time = self
            .shift
            .state()
            .bulletin
            .slowness
            .stretch(SILENT - STANDBY_BEAT);
        let _ = timeout(time, async {
            tokio::join!(self.store_log(), self.store_events())
        })
        .await;
        self.beat().await
    }

    /// Stores the next bulletin and gives it, unless the duty is lost.
    async fn beat(&self) -> Result<Option<Bulletin>> {
        let bulletin = self.shift.next_bulletin();
        Ok(self.store(&bulletin).await?.then_some(bulletin))
    }

    /// Stores `bulletin`, unless the duty is lost.
    pub async fn store(&self, bulletin: &Bulletin) -> Result<bool> {
        let sent = Instant::now();
        if !self.seat.lock().await.hold(bulletin).await? {
            return Ok(false);
        }
        self.shift.note_write(bulletin, sent);
        if let Some(line) = bulletin.drivers.line(bulletin.driver) {
            self.shift.meter.note_told(line);
        }
        Ok(true)
    }

    async fn store_events(&self) -> Result<()> {
        if let Some(events) = self.shift.unstored_events() {
            self.shift.relay.put(Relay::EVENTS, &events).await?;
            self.shift.state().bulletin.events = events.len();
            self.shift.news.notify_one();
        }
        Ok(())
    }

    /// Stores what has been logged so far, in pages that the next bulletin counts.
    async fn store_log(&self) -> Result<()> {
        let shift = &self.shift;
        shift.state().log_pages.extend(self.log.take());
        let next_page = || {
            let state = shift.state();
            Some((state.bulletin.log_pages, state.log_pages.front()?.clone()))
        };
        while let Some((number, lines)) = next_page() {
            shift.relay.put(&log_page(number), &lines).await?;
            let mut state = shift.state();
            if state.bulletin.log_pages == number {
                state.bulletin.log_pages += 1;
                state.log_pages.pop_front();
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::path::PathBuf;
    use std::time::{Duration, SystemTime};

    use async_trait::async_trait;

    use skysort_core::relay::Order;

    use super::super::control::Found;
    use super::super::records::{Answer, Brief};
    use super::*;
    use crate::driver::{Client, Environment, Fleet, Settings};
    use crate::error::ErrorKind;
    use crate::spec::JobSpec;
    use crate::store::{Location, Notify, Stores};

    const LONG: Duration = Duration::from_secs(60);

    /// Holds the thread of a driver's work until the bulletin at this path has been rewritten.
    struct Busy(PathBuf);

    #[async_trait]
    impl Environment for Busy {
        async fn stores(&self, _: &Location, patience: Duration, notify: Notify) -> Result<Stores> {
            Ok(Stores::local(patience, notify))
        }

        async fn fleet(&self, _: &Location, _: &Settings) -> Result<Fleet> {
            let (mut seen, began) = (BTreeSet::new(), Instant::now());
            while seen.len() < 4 {
                assert!(began.elapsed() < LONG, "a busy driver is silent");
                seen.extend(std::fs::read(&self.0));
                std::thread::sleep(BEAT / 10);
            }
            Err(ErrorKind::Setup.error("there are no workers"))
        }

        fn now(&self) -> SystemTime {
            SystemTime::now()
        }

        fn uptime(&self) -> Duration {
            Duration::ZERO
        }

        fn random(&self) -> u64 {
            0
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_driver_that_is_computing_keeps_rewriting_its_bulletin() {
        let folder = tempfile::tempdir().unwrap();
        let [input, output] = ["in", "out"].map(|it| {
            folder
                .path()
                .join(it)
                .to_str()
                .unwrap()
                .parse::<Location>()
                .unwrap()
        });
        let store = Stores::local(LONG, Box::new(drop)).open(&output);
        let relay = Relay { store, id: 1 };
        let brief = Brief {
            spec: JobSpec::new([input], output),
            options: Default::default(),
            settings: Settings::default(),
            job: None,
            has_compared: false,
            standing: None,
            spent: Default::default(),
            found_dollars: 0.0,
            payer: None,
            found: Default::default(),
        };
        let order = Order {
            id: relay.id,
            command: 1,
            brief: brief.clone(),
            stop: None,
        };
        let found = Found::at(&relay.store).await.unwrap();
        let open = found.amend(|it| it.open(order.clone(), None, brief.bounds(), false));
        let summons = relay.summons(&brief, &open.await.unwrap().terms);
        let busy = Busy(folder.path().join("out").join(relay.name(Relay::BULLETIN)));
        let client = Client::new(Settings::default(), drop, Default::default())
            .with_environment(Arc::new(busy));
        let answer = client.drive(&summons.payload(), 15 * LONG, 0).await;
        let answer: Answer = serde_json::from_slice(&answer).unwrap();
        assert!(answer.unwrap().unwrap().beat >= 4);
    }
}
