//! Reading and changing the [control record](skysort_core::relay::Control), and what it shows of a relay.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skysort_core::formats::sealed::seal;
use skysort_core::names::{CONTROL, JobId, RELAYS};
use skysort_core::relay::{Bounds, Incumbent, LOST, Order};
use tokio::time::timeout;

use super::reading::Record;
use super::records::{Brief, Bulletin, Relay};
use crate::commit::RECORD_PATIENCE;
use crate::driver::output::StoredJob;
use crate::error::Result;
use crate::store::{Condition, Location, Store};

pub(in crate::driver) type Control = skysort_core::relay::Control<Brief>;

/// What has become of a job's drivers in functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum CloudDrivers {
    /// One is at work.
    Running,
    /// All have fallen silent, although nobody has stopped them.
    Lost,
}

/// The control record of an OUTPUT and the bulletin of its relay, as one look finds them.
pub(in crate::driver) struct Found {
    pub(super) store: Store,
    pub control: Control,
    /// The control record's, if there is one.
    etag: Option<String>,
    pub(super) bulletin: Option<Bulletin>,
    /// The time since the bulletin was last written, or else the control record, by the store's clock.
    pub(super) age: Duration,
}

/// The limits that a command has last given a job. They outlast the relays that are opened afterwards.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::driver) struct Standing {
    job: JobId,
    pub number: u32,
    pub bounds: Bounds,
}

impl Standing {
    /// The limits that `control` has for `job`, if it has any.
    pub fn of(control: &Control, job: JobId) -> Option<Self> {
        let number = control.terms.number;
        match control.terms.bounds_of(job) {
            Some(bounds) => Some(Self {
                job,
                number,
                bounds,
            }),
            None => control
                .relay
                .as_ref()?
                .brief
                .standing
                .filter(|it| it.job == job),
        }
    }
}

/// The control record in `store`. One that is missing or damaged tells nobody to run, and the next command replaces it.
pub(in crate::driver) async fn read_control(store: &Store) -> Result<Control> {
    Ok(Record::read(store, CONTROL)
        .await?
        .sound()
        .unwrap_or_default())
}

impl Found {
    pub async fn at(store: &Store) -> Result<Self> {
        Self::look(store, false).await
    }

    /// What a command finds, which takes only a [glimpse](Relay::glimpse) of the bulletin if it `is_interrupted`.
    pub(super) async fn look(store: &Store, is_interrupted: bool) -> Result<Self> {
        let objects = store.objects(RELAYS).await?;
        let listed = |name: &str| objects.iter().find(|it| it.path == name);
        let mut found = Self::with(store, listed(CONTROL).map(|it| it.etag.clone())).await?;
        let bulletin =
            (found.relay()).and_then(|it| listed(&it.name(Relay::BULLETIN)).zip(Some(it)));
        if let Some((_, relay)) = &bulletin {
            found.bulletin = match is_interrupted {
                true => relay.glimpse().await?,
                false => relay.bulletin().await?,
            };
        }
        let latest = bulletin.map(|it| it.0).or(listed(CONTROL));
        found.age = latest.and_then(|it| it.age).unwrap_or_default();
        Ok(found)
    }

    /// The control record alone.
    pub(super) async fn control_at(store: &Store) -> Result<Self> {
        Self::with(store, store.head(CONTROL).await?.map(|it| it.etag)).await
    }

    /// The record is read after its `etag`, so a write on that condition replaces nothing that was not seen.
    async fn with(store: &Store, etag: Option<String>) -> Result<Self> {
        let mut control = match etag {
            Some(_) => read_control(store).await?,
            None => Control::default(),
        };
        // A copy of another OUTPUT has that one's relay.
        let place = |url: &str| url.trim_end_matches('/').parse::<Location>();
        (control.relay).take_if(|it| place(&it.brief.spec.sink.output) != place(&store.url("")));
        Ok(Self {
            store: store.clone(),
            control,
            etag,
            bulletin: None,
            age: Duration::ZERO,
        })
    }

    /// Stores the control record with a `change`, if that says that it has made one. Gives what stands then.
    pub async fn amend(&self, mut change: impl FnMut(&mut Control) -> bool) -> Result<Control> {
        let (mut control, mut etag) = (self.control.clone(), self.etag.clone());
        while change(&mut control) {
            control.revision += 1;
            let (store, condition) = match etag {
                Some(etag) => (self.store.clone(), Condition::Matches(etag)),
                // A spare try could land after the record's deletion, and tell a relay to run again.
                None => (self.store.aside(), Condition::Absent),
            };
            if store
                .put(CONTROL, &seal(&control).into(), &condition)
                .await?
            {
                break;
            }
            Self { control, etag, .. } = Self::control_at(&self.store).await?;
        }
        Ok(control)
    }

    /// The latest relay, even if it has ended.
    pub(super) fn relay(&self) -> Option<Relay> {
        let (store, id) = (self.store.clone(), self.control.relay.as_ref()?.id);
        Some(Relay { store, id })
    }

    /// The order of that relay, if it is still to be carried out.
    pub(super) fn order(&self) -> Option<&Order<Brief>> {
        let has_ended = self.bulletin.as_ref().is_some_and(|it| it.end.is_some());
        self.control.running().filter(|_| !has_ended)
    }

    pub(super) fn is_silent(&self) -> bool {
        self.age >= (self.bulletin.as_ref()).map_or(LOST, |it| it.slowness.stretch(LOST))
    }

    /// The job that the relay has found or begun.
    pub(super) fn job(&self) -> Option<JobId> {
        let told = self.bulletin.as_ref().and_then(|it| it.job);
        Some(told.or_else(|| self.control.relay.as_ref()?.brief.job)?.id)
    }

    /// The relay, if it is still to work.
    pub fn incumbent(&self) -> Option<Incumbent> {
        let brief = &self.order()?.brief;
        Some(Incumbent {
            job: self
                .job()
                .or(brief.found.id.filter(|_| !brief.options.restart)),
            is_silent: self.is_silent(),
        })
    }

    /// The relay, if it has yet to find or begin its job.
    pub fn unbegun(&self) -> Option<u32> {
        Some(self.order().filter(|_| self.job().is_none())?.id)
    }
}

impl Relay {
    /// What has become of the drivers in functions of `job`, if it is to have any and their records answer.
    pub async fn drivers_of(store: &Store, job: JobId) -> Result<Option<CloudDrivers>> {
        let Ok(found) = timeout(2 * RECORD_PATIENCE, Found::at(store)).await else {
            return Ok(None);
        };
        let found = found?;
        let is_its = found.order().is_some() && found.job() == Some(job);
        Ok(is_its.then(|| match found.is_silent() {
            true => CloudDrivers::Lost,
            false => CloudDrivers::Running,
        }))
    }

    /// Cancels this `relay`, if it is still [unbegun](Found::unbegun). Says whether it was.
    pub async fn cancel_unbegun(store: &Store, relay: u32) -> Result<bool> {
        let found = Found::at(store).await?;
        let is_unbegun = found.unbegun() == Some(relay);
        let control = found.amend(|it| is_unbegun && it.cancel(relay)).await?;
        Ok(control.cancelled.contains(&relay))
    }

    /// Whether the `stored` job is that of a relay that was cancelled as it began it.
    pub async fn was_forestalled(store: &Store, stored: &StoredJob) -> Result<bool> {
        Ok(match stored.job().ok().and_then(|it| it.relay) {
            Some(relay) if !stored.is_committed() => {
                read_control(store).await?.cancelled.contains(&relay)
            }
            _ => false,
        })
    }
}
