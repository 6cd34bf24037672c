//! What a relay keeps in its job's OUTPUT. No result depends on any of it.
//!
//! Each record has the relay's name in its own, so no late write or deletion can harm the next relay.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skysort_core::ENGINE_VERSION;
use skysort_core::attempts::{DriverLine, Roster};
use skysort_core::commit::Tallied;
use skysort_core::cost::Usage;
use skysort_core::formats::sealed::seal;
use skysort_core::names::{CONTROL, Generation, JobId, RELAYS};
use skysort_core::relay::{
    Bounds, Call, Crowding, Endurance, LOST, Slowness, Stop, Terms, Version,
};
use skysort_core::spec::JobSpec;

use super::control::{Control, Standing, read_control};
use super::reading::Record;
use crate::commit::read_if_sound;
use crate::driver::ledger::cost_limit;
use crate::driver::output::StoredJob;
use crate::driver::request::Occupant;
use crate::driver::seat::{Seat, Signed};
use crate::driver::{Progress, Settings, SortOptions, SortRequest, Sorted};
use crate::error::{Error, ErrorKind, Result};
use crate::store::{Condition, Object, Store};

/// The payload that starts a driver.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Summons {
    pub engine: String,
    pub output: String,
    pub relay: u32,
    pub patience: Duration,
    pub log: Option<String>,
    /// How long the driver may wait for the store, until it knows what the job has cost.
    pub outage_wait: Option<Duration>,
    /// The watcher's invocation that this is, unless it is an event.
    pub call: Option<Call>,
    /// A bulletin that the watcher has found silent, and for how long.
    pub silent: Option<(Version, Duration)>,
}

/// Tells a [`Summons`] from a worker's task.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Payload<S> {
    Drive(S),
}

/// What a driver replies: its last bulletin if the relay has ended with it, or why it could not serve.
pub(super) type Answer = Result<Option<Bulletin>>;

/// The command that a relay carries out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::driver) struct Brief {
    pub spec: JobSpec,
    pub options: SortOptions,
    pub settings: Settings,
    /// The job to take up, unless the command is to find or begin one.
    pub(super) job: Option<JobName>,
    /// Whether the command has compared its input with that job's.
    pub has_compared: bool,
    /// What the command found in OUTPUT.
    pub found: Occupant,
    /// What that had cost, if the command has a cost limit and takes it up.
    pub found_dollars: f64,
    /// That job, if the command repeats its sort. It pays even for drivers that never join it.
    pub(super) payer: Option<JobName>,
    /// The limits that the control record had for a job when the relay was opened.
    pub(super) standing: Option<Standing>,
    /// What the laptop has used to open the relay.
    pub spent: Usage,
}

/// One job of an OUTPUT.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct JobName {
    pub generation: Generation,
    pub id: JobId,
}

/// What the driver on duty says. Whoever has last written it has the duty, and carries on from it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Bulletin {
    pub driver: u32,
    /// Rises with each write.
    pub beat: u64,
    /// The invocation that started the driver, unless an event did.
    pub call: Option<Call>,
    /// Whether this is the driver's first, which cannot tell how slow its writes are.
    pub is_first: bool,
    /// How slow the earlier writes of the bulletin were.
    pub slowness: Slowness,
    /// When the relay's first driver began, in Unix seconds.
    pub begun_at: f64,
    /// The time since then.
    pub seconds: f64,
    /// That time when the manifest was stored, since another driver may finish the clean-up.
    pub committed_s: Option<f64>,
    /// Whether the driver has given up the duty.
    pub is_vacant: bool,
    /// Whether it wants no standby, because of `crowding`, or because a laptop leads and a command watches.
    pub spares_standby: bool,
    /// Whether the relay needs no laptop any more.
    pub is_under_way: bool,
    /// The job, once it has been found or begun.
    pub job: Option<JobName>,
    /// Whether a driver has found the input to be that job's.
    pub has_compared: bool,
    /// The [joins](Terms::joins) that the driver has heard of.
    pub joins: u32,
    /// The [number](Terms::number) of the limits that its work keeps to.
    pub number: u32,
    /// Whether silent drivers would add a hundredth to the bill of the `end`, if they were only frozen.
    pub may_owe: bool,
    /// What a driver that hands over leaves of an unfinished tally.
    pub tallies: Tallies,
    pub progress: Option<Progress>,
    /// How many other events are stored. They are apart, since they are large and seldom change.
    pub events: usize,
    /// How many pages of the log are stored.
    pub log_pages: u32,
    pub endurance: Endurance,
    pub crowding: Crowding,
    /// How many drivers have died on duty since the last handover.
    pub deaths: u32,
    /// The lines of the relay's drivers that may be in none of the job's sessions.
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

/// The records of one relay.
#[derive(Clone)]
pub(in crate::driver) struct Relay {
    pub(super) store: Store,
    pub(super) id: u32,
}

impl Summons {
    /// The summons in `payload`, if that is one.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        let Payload::Drive(summons) = serde_json::from_slice(payload).ok()?;
        Some(summons)
    }

    pub fn payload(&self) -> Vec<u8> {
        serde_json::to_vec(&Payload::Drive(self)).expect("a summons serializes")
    }
}

impl Brief {
    /// The limits that the command has given.
    pub fn bounds(&self) -> Bounds {
        Bounds {
            dollars: self.options.max_dollars,
            workers: self.settings.workers,
            bad_rows: self.spec.transform.max_bad_rows,
        }
    }

    pub fn set_bounds(&mut self, bounds: Bounds) {
        (self.options.max_dollars, self.settings.workers) = (bounds.dollars, bounds.workers);
        self.spec.transform.max_bad_rows = bounds.bad_rows;
    }

    /// What it asks of a driver.
    pub fn request(&self) -> Result<SortRequest> {
        Ok(SortRequest {
            found: Some(self.found),
            ..SortRequest::new(&self.spec, self.options)?
        })
    }
}

impl JobName {
    pub fn of(stored: &StoredJob) -> Option<Self> {
        let generation = stored.generation;
        stored.id().map(|id| Self { generation, id })
    }
}

impl Bulletin {
    /// Whether its driver is dead, for all that one knows which was started by `call`.
    pub fn is_orphaned(&self, call: Option<Call>) -> bool {
        call.is_some_and(|it| it.outlives(self.call))
    }
}

impl Signed for Bulletin {
    fn version(&self) -> Version {
        (self.driver, self.beat)
    }
}

impl Signed for Standby {
    fn version(&self) -> Version {
        (self.driver, self.beat)
    }
}

impl Relay {
    pub(super) const BULLETIN: &str = "bulletin";
    pub(super) const EVENTS: &str = "events";
    pub(super) const STANDBY: &str = "standby";

    /// The event that starts a driver of this relay, which has these `terms`.
    pub(super) fn summons(&self, brief: &Brief, terms: &Terms) -> Summons {
        Summons {
            engine: ENGINE_VERSION.to_owned(),
            output: self.store.url(""),
            relay: self.id,
            patience: brief.settings.patience,
            outage_wait: Endurance::having_cost(brief.found_dollars).outage_wait(terms),
            log: brief.settings.log.clone(),
            call: None,
            silent: None,
        }
    }

    /// The terms of this relay, unless it has been stopped.
    pub(super) async fn terms(&self) -> Result<Option<Terms>> {
        let control = read_control(&self.store).await?;
        Ok(control.runs(self.id).then_some(control.terms))
    }

    /// Fails if this relay has been stopped, with what that means for its commands.
    pub(super) async fn check_runs(&self) -> Result<()> {
        let url = self.store.url("");
        let control: Control = match Record::read(&self.store, CONTROL).await? {
            Record::Damaged(damage) => return Err(damage.resumable()),
            record => record.sound().unwrap_or_default(),
        };
        if control.cancelled.contains(&self.id) {
            let facts = format!("the sort into {url} was cancelled before its job began");
            return Err(ErrorKind::Cancelled.error(facts));
        }
        match control
            .relay
            .filter(|it| it.id == self.id)
            .map(|it| it.stop)
        {
            Some(None) => Ok(()),
            Some(Some(Stop::Spent(spent, limit))) => {
                Err(cost_limit((spent, 0.0), limit, limit).resumable())
            }
            _ => Err(Error::interrupted()),
        }
    }

    /// A bulletin that is damaged says nothing, as that of a dead driver does.
    pub(super) async fn bulletin(&self) -> Result<Option<Bulletin>> {
        Ok(Record::read(&self.store, &self.name(Self::BULLETIN))
            .await?
            .sound())
    }

    /// The bulletin for an interrupted command, which cannot wait out misreads, and so takes them for damage.
    pub(super) async fn glimpse(&self) -> Result<Option<Bulletin>> {
        self.read(Self::BULLETIN).await
    }

    pub(super) async fn bulletins_etag(&self) -> Result<Option<String>> {
        Ok((self.store.head(&self.name(Self::BULLETIN)).await?).map(|it| it.etag))
    }

    /// The claim to the `record` that has this `etag`.
    pub(super) fn seat(&self, record: &str, etag: Option<String>) -> Seat {
        // A standby's spare try to create its record could land after it has left.
        let store = match record == Self::STANDBY && etag.is_none() {
            true => self.store.aside(),
            false => self.store.clone(),
        };
        Seat::new(store, self.name(record), etag)
    }

    /// Deletes the record that only drivers need.
    pub(super) async fn tidy(&self) -> Result<()> {
        Ok(self.store.delete(&[self.name(Self::STANDBY)]).await?)
    }

    /// Deletes the records of earlier relays that nobody writes any more.
    pub(super) async fn remove_earlier(&self) -> Result<()> {
        let is_other = |it: &Object| it.path != CONTROL && !it.path.starts_with(&self.prefix());
        let mut objects = self.store.objects(RELAYS).await?;
        objects.retain(|it| is_other(it) && it.age.is_some_and(|age| age >= LOST));
        self.delete(objects).await
    }

    /// Deletes the records of this relay, every earlier one's and the control record, unless its own have gone.
    pub(super) async fn remove_all(&self, has_bulletin: bool) -> Result<()> {
        let objects = self.store.objects(RELAYS).await?;
        match !has_bulletin || objects.iter().any(|it| it.path.starts_with(&self.prefix())) {
            true => self.delete(objects).await,
            false => Ok(()),
        }
    }

    async fn delete(&self, objects: Vec<Object>) -> Result<()> {
        let names = Vec::from_iter(objects.into_iter().map(|it| it.path));
        Ok(self.store.delete(&names).await?)
    }

    pub(super) async fn read<T: DeserializeOwned>(&self, record: &str) -> Result<Option<T>> {
        Ok(read_if_sound(&self.store, &self.name(record)).await?)
    }

    pub(super) async fn put(&self, record: &str, value: &impl Serialize) -> Result<()> {
        let (name, payload) = (self.name(record), seal(value).into());
        self.store.put(&name, &payload, &Condition::Any).await?;
        Ok(())
    }

    pub(super) fn prefix(&self) -> String {
        format!("{RELAYS}{:08x}.", self.id)
    }

    pub(super) fn name(&self, record: &str) -> String {
        format!("{}{record}.json", self.prefix())
    }
}

/// The name of the record that has this page of the log.
pub(super) fn log_page(number: u32) -> String {
    format!("log-{number}")
}
