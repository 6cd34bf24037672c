//! What a relay keeps in its job's OUTPUT. No result depends on any of it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skysort_core::ENGINE_VERSION;
use skysort_core::attempts::{DriverLine, Roster};
use skysort_core::commit::Tallied;
use skysort_core::cost::Usage;
use skysort_core::formats::sealed::seal;
use skysort_core::names::{Generation, JobId, RELAYS};
use skysort_core::relay::{Call, Endurance, LOST, STANDBY_BEAT};
use skysort_core::spec::JobSpec;

use super::meter::Meter;
use crate::commit::{read_briefly, read_if_sound};
use crate::driver::sessions::Bundle;
use crate::driver::{Event, Progress, Settings, SortOptions, Sorted};
use crate::error::Result;
use crate::store::{Condition, Object, Store, Written};

/// The payload that starts a driver.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Summons {
    pub engine: String,
    pub output: String,
    pub relay: u32,
    pub patience: Duration,
    pub log: Option<String>,
    /// Unless it is an event.
    #[serde(default)]
    pub call: Option<Call>,
}

/// Tells a [`Summons`] from a worker's task.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Payload {
    Drive(Summons),
}

/// What a driver replies: its last bulletin if the relay has ended with it, or why it could not serve.
pub(super) type Answer = Result<Option<Bulletin>>;

/// The command that a relay carries out. Its drivers work only while this is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Brief {
    pub spec: JobSpec,
    pub options: SortOptions,
    pub settings: Settings,
    /// The job to take up, unless the command is to find or begin one.
    pub job: Option<JobName>,
    /// What the laptop has used to start the relay.
    pub spent: Usage,
    /// Whether the laptop means to leave before the end.
    #[serde(default)]
    pub is_detached: bool,
}

/// One job of an OUTPUT.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct JobName {
    pub generation: Generation,
    pub id: JobId,
}

/// What the driver on duty says. Its successor carries on from this.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Bulletin {
    pub driver: u32,
    /// What started that driver, unless an event did.
    #[serde(default)]
    pub call: Option<Call>,
    /// Rises with each write.
    pub beat: u64,
    /// When the relay's first driver began, in Unix seconds.
    pub begun_at: f64,
    /// The time since.
    pub seconds: f64,
    /// What that was when the manifest was stored, since another driver may finish the clean-up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committed_s: Option<f64>,
    /// Whether the driver has given up the duty.
    pub is_vacant: bool,
    pub has_standby: bool,
    /// Whether it wants none, because it only follows another driver while its laptop watches.
    #[serde(default)]
    pub spares_standby: bool,
    /// As in the brief.
    #[serde(default)]
    pub is_detached: bool,
    /// The job, once it has been found or begun.
    pub job: Option<JobName>,
    /// Whether one of its drivers has taken that job's lease.
    #[serde(default)]
    pub has_led: bool,
    /// The relay that does the same command, if this one has ended in its favour.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub twin: Option<u32>,
    /// Whether silent drivers would add a hundredth to the bill of its end, if they were only frozen.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_owe: bool,
    /// What a driver that hands over leaves of an unfinished tally.
    #[serde(default, skip_serializing_if = "Tallies::is_empty")]
    pub tallies: Tallies,
    /// Whether one of its drivers has stored copies of the job's records.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_copies: bool,
    pub progress: Option<Progress>,
    /// How many other events are stored. They are apart, since they are large and seldom change.
    pub events: usize,
    /// How many pages of the log are.
    pub log_pages: u32,
    pub endurance: Endurance,
    /// How many drivers have died on duty since the last handover, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deaths: Option<u32>,
    /// The lines of its drivers that may be in none of the job's sessions.
    #[serde(default)]
    pub drivers: Roster,
    /// How the command has ended. Its seconds count from `begun_at`.
    pub end: Option<Result<Sorted>>,
}

/// The ranges that have been found sound, by the fingerprints of their tasks.
pub(in crate::driver) type Tallies = BTreeMap<String, Tallied>;

/// What the standby says of itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Standby {
    pub driver: u32,
    /// Rises with each write.
    pub beat: u64,
    pub line: DriverLine,
    pub has_left: bool,
}

/// What has become of a job's drivers in functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum CloudDrivers {
    /// One is at work.
    Running,
    /// All have fallen silent, although nobody has stopped them.
    Lost,
}

/// The records of one relay.
#[derive(Clone)]
pub(in crate::driver) struct Relay {
    pub(super) store: Store,
    pub(super) id: u32,
}

/// A relay, as one look at OUTPUT finds it.
pub(super) struct Found {
    pub relay: Relay,
    pub has_brief: bool,
    pub bulletin: Option<Bulletin>,
    /// The time since its brief or its bulletin was last written, by the store's clock.
    pub age: Duration,
}

/// A record that one driver at a time rewrites.
pub(super) struct Seat {
    store: Store,
    name: String,
    driver: u32,
    condition: Condition,
}

impl Summons {
    /// The summons in `payload`, if that is one.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        let Payload::Drive(summons) = serde_json::from_slice(payload).ok()?;
        Some(summons)
    }
}

impl Brief {
    /// Whether a relay with the `other` brief does all for a job that one with this would.
    fn is_like(&self, other: &Self) -> bool {
        let gist = |it: &Self| {
            serde_json::json!([it.spec, it.settings, it.options.max_dollars, it.is_detached])
        };
        gist(self) == gist(other)
    }
}

impl Bulletin {
    /// Whether its driver is dead, for all that one knows which was started by `call`.
    pub fn is_orphaned(&self, call: Option<Call>) -> bool {
        call.is_some_and(|it| it.outlives(self.call))
    }

    pub fn write(&self) -> (u32, u64) {
        (self.driver, self.beat)
    }
}

impl Found {
    /// Whether its command is still to be carried out.
    pub fn is_open(&self) -> bool {
        self.has_brief && self.bulletin.as_ref().is_none_or(|it| it.end.is_none())
    }

    pub fn is_silent(&self) -> bool {
        self.age >= LOST
    }

    pub fn job(&self) -> Option<JobId> {
        Some(self.bulletin.as_ref()?.job?.id)
    }
}

impl Relay {
    const BRIEF: &str = "brief";
    const BULLETIN: &str = "bulletin";
    const COPIES: &str = "copies";
    const EVENTS: &str = "events";
    const STANDBY: &str = "standby";

    /// Every relay that has a record in `store`, the one that was last heard from first.
    pub(super) async fn all(store: &Store) -> Result<Vec<Found>> {
        Self::under(store, RELAYS).await
    }

    /// This relay as the store has it, unless its records are gone.
    pub(super) async fn find(&self) -> Result<Option<Found>> {
        Ok(Self::under(&self.store, &self.prefix()).await?.pop())
    }

    async fn under(store: &Store, prefix: &str) -> Result<Vec<Found>> {
        let mut listed = BTreeMap::<u32, Vec<Object>>::new();
        for object in store.objects(prefix).await? {
            let digits = object.path[RELAYS.len()..].split('.').next();
            if let Some(id) = digits.and_then(|it| u32::from_str_radix(it, 16).ok()) {
                listed.entry(id).or_default().push(object);
            }
        }
        let look = |(id, objects): (u32, Vec<Object>)| {
            let store = store.clone();
            Self { store, id }.found(objects)
        };
        let mut found = join_all(Vec::from_iter(listed.into_iter().map(look))).await;
        found.sort_by_key(|it| it.age);
        Ok(found)
    }

    async fn found(self, objects: Vec<Object>) -> Found {
        let [brief_age, bulletin_age] = [Self::BRIEF, Self::BULLETIN].map(|record| {
            let object = objects.iter().find(|it| it.path == self.name(record));
            object.map(|it| it.age.unwrap_or_default())
        });
        Found {
            has_brief: brief_age.is_some(),
            bulletin: match bulletin_age {
                Some(_) => read_briefly(&self.store, &self.name(Self::BULLETIN)).await,
                None => None,
            },
            age: bulletin_age.or(brief_age).unwrap_or(LOST),
            relay: self,
        }
    }

    /// What has become of the drivers in functions of `job`, if it is to have any.
    pub async fn drivers_of(store: &Store, job: JobId) -> Result<Option<CloudDrivers>> {
        let mut relays = Self::all(store).await?.into_iter();
        let latest = relays.find(|it| it.is_open() && it.job() == Some(job));
        Ok(latest.map(|it| match it.is_silent() {
            true => CloudDrivers::Lost,
            false => CloudDrivers::Running,
        }))
    }

    /// Another relay that leads `job`, for the same command as that of `brief`.
    pub(super) async fn twin(&self, job: JobId, brief: &Brief) -> Result<Option<u32>> {
        for found in Self::all(&self.store).await? {
            let has_led = found.bulletin.as_ref().is_some_and(|it| it.has_led);
            let is_at_work = found.is_open() && !found.is_silent() && found.job() == Some(job);
            let Found { relay, .. } = found;
            if has_led
                && is_at_work
                && relay.id != self.id
                && relay.brief().await?.is_some_and(|it| brief.is_like(&it))
            {
                return Ok(Some(relay.id));
            }
        }
        Ok(None)
    }

    /// Stops the open relays that `are_meant`. Gives those, and the other open ones.
    pub(super) async fn stop_all(
        store: &Store,
        are_meant: impl Fn(&Found) -> bool,
    ) -> Result<(Vec<Found>, Vec<Found>)> {
        let open = Self::all(store).await?.into_iter().filter(Found::is_open);
        let (meant, others): (Vec<_>, _) = open.partition(are_meant);
        try_join_all(Vec::from_iter(meant.iter().map(|it| it.relay.stop()))).await?;
        Ok((meant, others))
    }

    /// Deletes the records of the other relays whose drivers have ended or are lost. The `meter` gets the
    /// lines of those that worked on `job`.
    pub(super) async fn remove_silent_others(&self, job: JobId, meter: &Meter) -> Result<()> {
        let mut relays = Self::all(&self.store).await?;
        relays.retain(|it| it.is_silent() && it.relay.id != self.id);
        for found in relays {
            if let Some(last) = found.bulletin.as_ref().filter(|_| found.job() == Some(job)) {
                found.relay.inherit(last, meter).await?;
            }
            found.relay.remove().await?;
        }
        Ok(())
    }

    /// Gives the `meter` the lines of its drivers, from their `last` bulletin on.
    pub(super) async fn inherit(&self, last: &Bulletin, meter: &Meter) -> Result<()> {
        meter.merge(&last.drivers);
        if last.is_orphaned(meter.tenure.call) {
            meter.note_death(last.driver);
            return Ok(());
        }
        let is_lost = !last.is_vacant && last.end.is_none();
        if let Some(leader) = last.drivers.line(last.driver).filter(|_| is_lost)
            && let Some(Standby { driver, line, .. }) = self.standby().await?
            && ![last.driver, meter.tenure.driver].contains(&driver)
        {
            meter.hear(driver, line);
            // Two that fall silent at one moment have more likely been cut off than killed.
            if leader.is_fresh(line.at) && line.is_fresh(leader.at) {
                meter.note_outage(leader.at.max(line.at));
            }
        }
        Ok(())
    }

    /// The payload that starts one of its drivers.
    pub(super) fn summons(&self, settings: &Settings, call: Option<Call>) -> Vec<u8> {
        let summons = Summons {
            engine: ENGINE_VERSION.to_owned(),
            output: self.store.url(""),
            relay: self.id,
            patience: settings.patience,
            log: settings.log.clone(),
            call,
        };
        serde_json::to_vec(&Payload::Drive(summons)).expect("a summons serializes")
    }

    pub(super) async fn open(&self, brief: &Brief) -> Result<()> {
        self.put(Self::BRIEF, brief).await
    }

    pub(super) async fn brief(&self) -> Result<Option<Brief>> {
        self.read(Self::BRIEF).await
    }

    pub(super) async fn has_brief(&self) -> Result<bool> {
        Ok(self.store.head(&self.name(Self::BRIEF)).await?.is_some())
    }

    pub(super) async fn bulletin(&self) -> Result<Option<Bulletin>> {
        self.read(Self::BULLETIN).await
    }

    pub(super) async fn events(&self) -> Result<Vec<Event>> {
        Ok(self.read(Self::EVENTS).await?.unwrap_or_default())
    }

    pub(super) async fn set_events(&self, events: &[Event]) -> Result<()> {
        self.put(Self::EVENTS, &events).await
    }

    pub(super) async fn copies(&self) -> Result<Option<Bundle>> {
        self.read(Self::COPIES).await
    }

    pub(super) async fn set_copies(&self, bundle: &Bundle) -> Result<()> {
        self.put(Self::COPIES, bundle).await
    }

    pub(super) async fn log_page(&self, number: u32) -> Result<String> {
        Ok(self
            .read(&format!("log-{number}"))
            .await?
            .unwrap_or_default())
    }

    pub(super) async fn set_log_page(&self, number: u32, lines: &str) -> Result<()> {
        self.put(&format!("log-{number}"), &lines).await
    }

    pub(super) async fn standby(&self) -> Result<Option<Standby>> {
        self.read(Self::STANDBY).await
    }

    /// The claim of `driver` to the bulletin, unless that has changed since this `write`.
    pub(super) async fn duty(
        &self,
        driver: u32,
        write: Option<(u32, u64)>,
    ) -> Result<Option<Seat>> {
        let Some(head) = self.store.head(&self.name(Self::BULLETIN)).await? else {
            return Ok(Some(self.seat(Self::BULLETIN, driver, Condition::Absent)));
        };
        let is_same = (self.bulletin().await?).is_none_or(|it| Some(it.write()) == write);
        Ok(is_same.then(|| self.seat(Self::BULLETIN, driver, Condition::Matches(head.etag))))
    }

    /// The claim of `driver` to be the standby of the one `on_duty`, unless that has a live one.
    pub(super) async fn bench(&self, driver: u32, on_duty: Option<u32>) -> Result<Option<Seat>> {
        let Some(object) = self.store.objects(&self.name(Self::STANDBY)).await?.pop() else {
            return Ok(Some(self.seat(Self::STANDBY, driver, Condition::Absent)));
        };
        let is_fresh = object.age.is_some_and(|age| age <= 2 * STANDBY_BEAT);
        let stands_by =
            |it: Standby| !it.has_left && Some(it.driver) != on_duty && it.driver != driver;
        let is_taken = is_fresh && self.standby().await?.is_some_and(stands_by);
        Ok((!is_taken).then(|| self.seat(Self::STANDBY, driver, Condition::Matches(object.etag))))
    }

    /// Has its drivers stop.
    pub(super) async fn stop(&self) -> Result<()> {
        self.delete(&[Self::BRIEF, Self::STANDBY, Self::COPIES])
            .await
    }

    /// Deletes the old versions of its records, if the bucket keeps any and allows that.
    pub(super) async fn prune(&self) {
        if let Err(error) = self.store.delete_old_versions(&self.prefix()).await {
            tracing::info!(%error, "old versions of a relay's records stay");
        }
    }

    /// Deletes all its records, which also stops any driver that is left.
    pub(super) async fn remove(&self) -> Result<()> {
        self.store.delete_all(&self.prefix()).await?;
        Ok(())
    }

    fn seat(&self, record: &str, driver: u32, condition: Condition) -> Seat {
        Seat {
            store: self.store.clone(),
            name: self.name(record),
            driver,
            condition,
        }
    }

    async fn read<T: DeserializeOwned>(&self, record: &str) -> Result<Option<T>> {
        Ok(read_if_sound(&self.store, &self.name(record)).await?)
    }

    async fn put(&self, record: &str, value: &impl Serialize) -> Result<()> {
        let (name, payload) = (self.name(record), seal(value).into());
        self.store.put(&name, &payload, &Condition::Any).await?;
        Ok(())
    }

    async fn delete(&self, records: &[&str]) -> Result<()> {
        let names = Vec::from_iter(records.iter().map(|it| self.name(it)));
        Ok(self.store.delete(&names).await?)
    }

    fn prefix(&self) -> String {
        format!("{RELAYS}{:08x}.", self.id)
    }

    fn name(&self, record: &str) -> String {
        format!("{}{record}.json", self.prefix())
    }
}

impl Seat {
    /// Stores `record`, unless another driver has taken the seat or it has been deleted.
    pub async fn hold(&mut self, record: &impl Serialize) -> Result<bool> {
        let payload = seal(record).into();
        loop {
            let written = self.store.write(&self.name, &payload, &self.condition);
            let (etag, is_stored) = match written.await? {
                Written::Stored { etag } => (Some(etag), true),
                Written::Conflict => (self.own_etag().await?, false),
                Written::Missing => (None, false),
            };
            let Some(etag) = etag else {
                return Ok(false);
            };
            self.condition = Condition::Matches(etag);
            if is_stored {
                return Ok(true);
            }
        }
    }

    /// The record's ETag if it is this driver's after all, because a write whose reply was lost took
    /// effect.
    async fn own_etag(&self) -> Result<Option<String>> {
        #[derive(Deserialize)]
        struct Signed {
            driver: u32,
        }
        let head = self.store.head(&self.name).await?;
        let signed = read_if_sound::<Signed>(&self.store, &self.name).await?;
        let is_own = signed.is_some_and(|it| it.driver == self.driver);
        Ok(head.filter(|_| is_own).map(|head| head.etag))
    }
}
