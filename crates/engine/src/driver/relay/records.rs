//! What a relay keeps in its job's OUTPUT. No result depends on any of it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skysort_core::ENGINE_VERSION;
use skysort_core::attempts::{DriverLine, Roster};
use skysort_core::bounds::Bounds;
use skysort_core::commit::Tallied;
use skysort_core::cost::Usage;
use skysort_core::formats::sealed::seal;
use skysort_core::names::{Generation, JobId, RELAYS};
use skysort_core::relay::{Call, Crowding, Endurance, STANDBY_BEAT, Slowness};
use skysort_core::spec::JobSpec;

use super::meter::Meter;
use crate::commit::read_if_sound;
use crate::driver::input::Comparison;
use crate::driver::request::Occupant;
use crate::driver::sessions::Bundle;
use crate::driver::{Client, Event, Progress, Settings, SortOptions, SortRequest, Sorted};
use crate::error::{Error, ErrorKind, Result};
use crate::store::{Condition, Store, StoreError, Written};

/// The payload that starts a driver.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Summons {
    pub engine: String,
    pub output: String,
    pub relay: u32,
    pub patience: Duration,
    pub log: Option<String>,
    /// How long it may wait for the store, until it knows what the job has cost.
    #[serde(default)]
    pub outage_wait: Option<Duration>,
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
    /// What the command found in OUTPUT.
    #[serde(default)]
    pub found: Occupant,
    /// What that had cost, if the command has a cost limit and takes it up.
    #[serde(default)]
    pub found_dollars: f64,
    /// That job, if the command repeats its sort. It pays even for drivers that never join it.
    #[serde(default)]
    pub payer: Option<JobName>,
    /// Whether an earlier relay of the command has compared the input with that job's.
    #[serde(default)]
    pub has_compared: bool,
    /// The command's number at that job, if such a relay has joined it.
    #[serde(default)]
    pub number: Option<u32>,
    /// What later commands have asked.
    #[serde(default)]
    pub later: Bounds,
    /// What the laptop has used to start the relay.
    pub spent: Usage,
    /// Whether the laptop means to leave before the end.
    #[serde(default)]
    pub is_detached: bool,
    /// Whether another command has detached by leaving its job to this relay.
    #[serde(default)]
    pub is_shared: bool,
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
    /// Whether this is its driver's first.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_first: bool,
    /// That of the writes before it.
    #[serde(default)]
    pub slowness: Slowness,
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
    /// Whether it wants none, because of `crowding`, or because it only follows another driver while its laptop watches.
    #[serde(default)]
    pub spares_standby: bool,
    /// The job, once it has been found or begun.
    pub job: Option<JobName>,
    /// Whether one of its drivers has found the input to be that job's.
    #[serde(default)]
    pub has_compared: bool,
    /// The command's number at that job, once it has told the others its bounds.
    #[serde(default)]
    pub number: Option<u32>,
    /// Those bounds, which a later command may have lowered.
    #[serde(default)]
    pub bounds: Bounds,
    /// Whether its drivers have only followed another command's so far.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_following: bool,
    /// Whether it needs its laptop no more.
    #[serde(default)]
    pub is_under_way: bool,
    /// Whether one of its drivers has taken that job's lease.
    #[serde(default)]
    pub has_led: bool,
    /// The relay that can do its work, if this one has ended in its favour.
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
    #[serde(default, skip_serializing_if = "Crowding::is_clear")]
    pub crowding: Crowding,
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

/// Who has kept a relay from beginning a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Canceller {
    /// Its own command, at Ctrl-C.
    Own,
    /// A `cancel`.
    Other,
}

/// The records of one relay.
#[derive(Clone)]
pub(in crate::driver) struct Relay {
    pub(super) store: Store,
    pub(super) id: u32,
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
    pub fn is_like(&self, other: &Self) -> bool {
        let gist = |it: &Self| serde_json::json!([it.spec, it.settings, it.bounds()]);
        gist(self) == gist(other) && (other.is_detached || !self.is_detached)
    }

    /// How long its drivers stay while they can store nothing, if it has a cost limit.
    pub fn outage_wait(&self, endurance: &Endurance) -> Option<Duration> {
        (self.bounds().dollars).map(|it| endurance.outage_wait(it, self.is_detached))
    }

    /// The limits that its drivers keep to.
    pub fn bounds(&self) -> Bounds {
        let own = Bounds {
            dollars: self.options.max_dollars,
            workers: self.settings.workers,
            bad_rows: self.spec.transform.max_bad_rows,
        };
        own.within(self.later)
    }

    /// Takes on the bounds of a `later` command.
    pub fn keep_to(&mut self, later: Bounds) {
        self.later = self.later.and(later);
    }

    /// What it asks of a driver.
    pub fn request(&self) -> Result<SortRequest> {
        Ok(SortRequest {
            number: self.number,
            later: self.later,
            found: Some(self.found),
            ..SortRequest::new(&self.spec, self.options)?
        })
    }
}

impl Bulletin {
    /// Whether its driver is dead, for all that one knows which was started by `call`.
    pub fn is_orphaned(&self, call: Option<Call>) -> bool {
        call.is_some_and(|it| it.outlives(self.call))
    }

    /// Whether its command has ended because its input is not the job's.
    pub fn is_refused(&self) -> bool {
        !self.has_compared && matches!(&self.end, Some(Err(error)) if Comparison::is_refusal(error))
    }

    pub fn write(&self) -> (u32, u64) {
        (self.driver, self.beat)
    }
}

impl Relay {
    pub(super) const BRIEF: &str = "brief";
    pub(super) const BULLETIN: &str = "bulletin";
    const COPIES: &str = "copies";
    const EVENTS: &str = "events";
    const STANDBY: &str = "standby";

    /// Gives the `meter` the lines of its drivers, from their `last` bulletin on.
    pub(super) async fn inherit(&self, last: &Bulletin, meter: &Meter) -> Result<()> {
        meter.merge(&last.drivers);
        if last.is_orphaned(meter.tenure.call) {
            meter.note_death(last.driver);
            return Ok(());
        }
        // A driver that has stored a line since its first has been the standby itself.
        let is_lost = !last.is_vacant && last.end.is_none();
        if let Some(leader) = last.drivers.line(last.driver).filter(|_| is_lost)
            && meter.moment().writes == 1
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

    pub fn is_that_of(&self, client: &Client) -> bool {
        client.relay_id() == Some(self.id)
    }

    /// The payload that starts one of its drivers.
    pub(super) fn summons(&self, brief: &Brief, call: Option<Call>) -> Vec<u8> {
        let summons = Summons {
            engine: ENGINE_VERSION.to_owned(),
            output: self.store.url(""),
            relay: self.id,
            patience: brief.settings.patience,
            outage_wait: brief.outage_wait(&Endurance::having_cost(brief.found_dollars)),
            log: brief.settings.log.clone(),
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
        Ok(self.briefs_etag().await?.is_some())
    }

    pub(super) async fn briefs_etag(&self) -> Result<Option<String>> {
        Ok((self.store.head(&self.name(Self::BRIEF)).await?).map(|it| it.etag))
    }

    /// Puts `bounds` in its brief, unless that is gone or has lower ones.
    pub async fn keep_to(&self, bounds: Bounds) -> Result<()> {
        let exceeds = |it: &Brief| it.bounds().exceed(bounds);
        self.amend(exceeds, |it| it.keep_to(bounds)).await.map(drop)
    }

    /// Keeps its own command's Ctrl-C from stopping it, unless that was first. Says whether it will go on.
    pub(super) async fn share(&self) -> Result<bool> {
        let brief = self.amend(
            |it| it.is_detached && !it.is_shared,
            |it| it.is_shared = true,
        );
        Ok(brief.await?.is_some_and(|it| it.is_shared))
    }

    /// Takes back its command's wish to detach, unless it is [shared](Self::share). Says whether it may be stopped.
    pub(super) async fn attach(&self) -> Result<bool> {
        let brief = self.amend(
            |it| it.is_detached && !it.is_shared,
            |it| it.is_detached = false,
        );
        Ok(brief.await?.is_none_or(|it| !it.is_shared))
    }

    /// Makes a `change` to its brief if it `needs` that, and gives what stands.
    async fn amend(
        &self,
        needs: impl Fn(&Brief) -> bool,
        change: impl Fn(&mut Brief),
    ) -> Result<Option<Brief>> {
        while let Some(etag) = self.briefs_etag().await? {
            let mut brief = match self.brief().await? {
                Some(brief) if needs(&brief) => brief,
                standing => return Ok(standing),
            };
            change(&mut brief);
            let (name, payload) = (self.name(Self::BRIEF), seal(&brief).into());
            let condition = Condition::Matches(etag);
            if let Written::Stored { .. } = self.store.write(&name, &payload, &condition).await? {
                return Ok(Some(brief));
            }
        }
        Ok(None)
    }

    /// Waits until the store answers a write of the bulletin, which is on a condition that cannot hold. A
    /// driver that was started before then could only wait, unseen by any bill.
    pub(super) async fn await_writes(&self) -> Result<()> {
        let (name, never) = (
            self.name(Self::BULLETIN),
            Condition::Matches("\"0\"".to_owned()),
        );
        match self.store.write(&name, &seal(&()).into(), &never).await {
            Err(error @ (StoreError::Unavailable(_) | StoreError::Dead(..))) => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub(super) async fn bulletin(&self) -> Result<Option<Bulletin>> {
        self.read(Self::BULLETIN).await
    }

    pub(super) async fn bulletins_etag(&self) -> Result<Option<String>> {
        Ok((self.store.head(&self.name(Self::BULLETIN)).await?).map(|it| it.etag))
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
        etag: Option<String>,
    ) -> Result<Option<Seat>> {
        if let Some(etag) = etag {
            return Ok(Some(self.seat(
                Self::BULLETIN,
                driver,
                Condition::Matches(etag),
            )));
        }
        let Some(head) = self.store.head(&self.name(Self::BULLETIN)).await? else {
            return Ok(Some(self.seat(Self::BULLETIN, driver, Condition::Absent)));
        };
        let is_same = (self.bulletin().await?).is_none_or(|it| Some(it.write()) == write);
        Ok(is_same.then(|| self.seat(Self::BULLETIN, driver, Condition::Matches(head.etag))))
    }

    /// The claim of `driver` to be the standby of the one `on_duty`, unless that has a live one.
    pub(super) async fn bench(&self, driver: u32, on_duty: Option<u32>) -> Result<Option<Seat>> {
        let Some(object) = self.store.objects(&self.name(Self::STANDBY)).await?.pop() else {
            // A second try of its first write could land after it has left.
            let mut seat = self.seat(Self::STANDBY, driver, Condition::Absent);
            seat.store = seat.store.aside();
            return Ok(Some(seat));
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

    /// Keeps it from beginning a job, for good. A driver may wake at any later time, so that mark is not
    /// [removed](Self::remove) with its other records.
    pub(super) async fn cancel(&self, canceller: Canceller) -> Result<()> {
        let (name, payload) = (self.cancel_mark(), seal(&canceller).into());
        // Only that of a `cancel` ends a job, so it takes the other's place.
        let condition = match canceller {
            Canceller::Own => Condition::Absent,
            Canceller::Other => Condition::Any,
        };
        self.store.put(&name, &payload, &condition).await?;
        self.stop().await
    }

    pub(super) async fn is_cancelled(&self) -> Result<bool> {
        Ok(self.store.head(&self.cancel_mark()).await?.is_some())
    }

    /// Who has left that mark, if it is there. One that does not say counts as a `cancel`'s.
    pub(super) async fn canceller(&self) -> Result<Option<Canceller>> {
        if !self.is_cancelled().await? {
            return Ok(None);
        }
        let said = read_if_sound(&self.store, &self.cancel_mark()).await?;
        Ok(said.or(Some(Canceller::Other)))
    }

    pub(super) async fn check_not_cancelled(&self) -> Result<()> {
        let url = self.store.url("");
        match self.canceller().await? {
            None => Ok(()),
            Some(Canceller::Own) => Err(Error::interrupted()),
            Some(Canceller::Other) => Err(ErrorKind::Cancelled.error(format!(
                "the sort into {url} was cancelled before its job began"
            ))),
        }
    }

    pub(super) fn cancel_mark(&self) -> String {
        format!("{}-cancelled.json", self.stem())
    }

    /// What the names of its records and of that mark begin with.
    pub(super) fn stem(&self) -> String {
        format!("{RELAYS}{:08x}", self.id)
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

    pub(super) fn prefix(&self) -> String {
        format!("{}.", self.stem())
    }

    pub(super) fn name(&self, record: &str) -> String {
        format!("{}{record}.json", self.prefix())
    }
}

impl Seat {
    /// Stores the `record` of this `beat`, unless another driver has taken the seat or it has been deleted.
    pub async fn hold(&mut self, record: &impl Serialize, beat: u64) -> Result<bool> {
        let payload = seal(record).into();
        loop {
            let written = self.store.write(&self.name, &payload, &self.condition);
            let own = match written.await? {
                Written::Stored { etag } => Some((etag, beat)),
                Written::Conflict => self.own_write().await?,
                Written::Missing => None,
            };
            let Some((etag, stored_beat)) = own else {
                return Ok(false);
            };
            self.condition = Condition::Matches(etag);
            if stored_beat == beat {
                return Ok(true);
            }
        }
    }

    /// The record's ETag and beat if it is this driver's after all, because a write whose reply was lost
    /// took effect.
    async fn own_write(&self) -> Result<Option<(String, u64)>> {
        #[derive(Deserialize)]
        struct Signed {
            driver: u32,
            beat: u64,
        }
        let head = self.store.head(&self.name).await?;
        let signed = read_if_sound::<Signed>(&self.store, &self.name).await?;
        let own = signed.filter(|it| it.driver == self.driver);
        Ok(head.zip(own).map(|(head, own)| (head.etag, own.beat)))
    }
}
