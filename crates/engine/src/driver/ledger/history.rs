//! Reading a job's sessions, their pages and their workers' records from the store.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use serde::de::DeserializeOwned;
use skysort_core::cost::{Architecture, Prices, Usage};
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::{AttemptPage, Session};
use skysort_core::names::{DUPLICATE_SUFFIX, Generation, JobId};
use skysort_core::report::Report;

use super::account::{Account, AttemptId, Purpose, WorkerRecord};
use crate::commit::read_if_sound;
use crate::store::{Condition, Object, Store, StoreError};

type Result<T> = std::result::Result<T, StoreError>;

/// Reads the sessions of one job. Each object is fetched again only when it has changed.
#[derive(Clone)]
pub(in crate::driver) struct History {
    store: Store,
    generation: Generation,
    job: JobId,
    sessions: Cache<Session>,
    pages: Cache<AttemptPage>,
    records: Cache<Report>,
}

/// What the store holds of one session.
#[derive(Default)]
struct Objects<'a> {
    session: Option<&'a Object>,
    pages: Vec<&'a Object>,
    records: Vec<(AttemptId, &'a Object)>,
}

impl History {
    pub fn new(store: &Store, generation: Generation, job: JobId) -> Self {
        Self {
            store: store.clone(),
            generation,
            job,
            sessions: Cache::default(),
            pages: Cache::default(),
            records: Cache::default(),
        }
    }

    /// Every session, as it stands.
    pub async fn look(&mut self) -> Result<Vec<Account>> {
        self.read(None, Purpose::Look).await
    }

    /// Keeps what the workers' records say, so that they can be deleted.
    pub async fn archive(&mut self, writer: u32) -> Result<()> {
        let accounts = self.read(None, Purpose::Archive).await?;
        self.save_amendments(&accounts, writer).await?;
        self.prune().await;
        Ok(())
    }

    /// A versioned bucket keeps every save of a session. This deletes all but the last, if the
    /// caller has the right to. They are small, so it is no failure if they stay.
    pub(super) async fn prune(&self) {
        let sessions = self.generation.sessions();
        if let Err(error) = self.store.delete_old_versions(&sessions).await {
            tracing::info!(%error, "old versions of the sessions stay");
        }
    }

    /// Every session. The caller's `own` stands in for what the store has of it.
    pub(super) async fn read(
        &mut self,
        mut own: Option<Account>,
        purpose: Purpose,
    ) -> Result<Vec<Account>> {
        let prefix = self.generation.sessions();
        let folder = self.job.attempts_folder();
        let (listed, records) =
            tokio::try_join!(self.store.objects(&prefix), self.store.objects(&folder))?;
        let own_id = own.as_ref().map(|own| own.id);
        let mut by_session = BTreeMap::<_, Objects>::from_iter(own_id.zip(Some(<_>::default())));
        for object in &listed {
            match split_id(&object.path, &prefix).filter(|(id, _)| Some(*id) != own_id) {
                Some((id, ".json")) => by_session.entry(id).or_default().session = Some(object),
                Some((id, _)) => by_session.entry(id).or_default().pages.push(object),
                None => {}
            }
        }
        for object in &records {
            if let Some((id, rest)) = split_id(&object.path, &folder) {
                let record = attempt_id(rest).map(|attempt| (attempt, object));
                by_session.entry(id).or_default().records.extend(record);
            }
        }
        let sessions = by_session.values().filter_map(|objects| objects.session);
        let pages = by_session
            .values()
            .flat_map(|objects| objects.pages.clone());
        tokio::try_join!(
            self.sessions.update(&self.store, sessions.collect()),
            self.pages.update(&self.store, pages.collect()),
        )?;

        let mut accounts = Vec::new();
        for (id, mut objects) in by_session {
            let own = own.take_if(|own| own.id == id);
            let Some(mut account) = own.or_else(|| self.account(id, &objects)) else {
                continue;
            };
            objects
                .records
                .retain(|(id, _)| account.wants(*id, purpose));
            let wanted = objects.records.iter().map(|(_, object)| *object).collect();
            self.records.update(&self.store, wanted).await?;
            let records = objects.records.iter().filter_map(|&(id, object)| {
                let report = self.records.get(object)?;
                let age = object.age.unwrap_or_default();
                Some(WorkerRecord { id, report, age })
            });
            account.settle(&records.collect::<Vec<_>>(), purpose);
            accounts.push(account);
        }
        Ok(accounts)
    }

    /// Each writer has a page of its own, so no driver overwrites another's.
    pub(super) async fn save_amendments(&self, accounts: &[Account], writer: u32) -> Result<()> {
        let save = async |account: &Account| {
            let name = page_name(self.generation, account.id, &format!("late-{writer:08x}"));
            let page = account.amended.clone();
            let payload = seal(&AttemptPage { page }).into();
            self.store.put(&name, &payload, &Condition::Any).await
        };
        let amended = accounts.iter().filter(|it| !it.amended.is_empty());
        try_join_all(amended.map(save)).await.map(drop)
    }

    fn account(&self, id: u32, objects: &Objects) -> Option<Account> {
        let stored = objects.session.and_then(|object| {
            let session = self.sessions.get(object)?.clone();
            Some((session, object.age.unwrap_or_default()))
        });
        let has_workers = !objects.pages.is_empty() || !objects.records.is_empty();
        let (mut session, age) = stored.or_else(|| has_workers.then(|| self.unsaved()))?;
        session.prices.get_or_insert_with(|| self.usual_prices());
        let pages = objects.pages.iter().filter_map(|it| self.pages.get(it));
        Some(Account::new(
            id,
            session,
            age,
            pages.flat_map(|it| &it.page),
        ))
    }

    /// Stands in for a session that is damaged, or whose driver died before it saved it.
    fn unsaved(&self) -> (Session, Duration) {
        let starts = self.sessions.values().map(|session| session.started_at);
        let session = Session {
            started_at: starts.reduce(f64::min).unwrap_or_default(),
            ended: true,
            driver_usage: Some(Usage::default()),
            ..Session::default()
        };
        (session, Duration::MAX)
    }

    /// For a session that does not say what it paid.
    fn usual_prices(&self) -> Prices {
        match self.sessions.values().find_map(|session| session.prices) {
            Some(prices) => prices,
            None if !self.store.is_local() => Prices::lambda(Architecture::X86_64),
            None => Prices::default(),
        }
    }
}

pub(super) fn session_name(generation: Generation, id: u32) -> String {
    format!("{}{id:08x}.json", generation.sessions())
}

pub(super) fn page_name(generation: Generation, id: u32, tag: &str) -> String {
    format!("{}{id:08x}.{tag}.json", generation.sessions())
}

/// The session's id that follows `prefix` in `name`, and the rest.
fn split_id<'a>(name: &'a str, prefix: &str) -> Option<(u32, &'a str)> {
    let (id, rest) = name.strip_prefix(prefix)?.split_at_checked(8)?;
    Some((u32::from_str_radix(id, 16).ok()?, rest))
}

/// From what follows the session's id in the name of a record.
fn attempt_id(name: &str) -> Option<AttemptId> {
    let ticket = name.trim_end_matches(DUPLICATE_SUFFIX).strip_prefix('-')?;
    let copy = name.matches(DUPLICATE_SUFFIX).count();
    Some((ticket.parse().ok()?, copy.try_into().ok()?))
}

/// Sealed records by name, with their ETags. No result depends on them, so one that is damaged
/// or gone is left out.
#[derive(Clone)]
struct Cache<T>(BTreeMap<String, (String, Option<T>)>);

impl<T> Default for Cache<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: DeserializeOwned> Cache<T> {
    async fn update(&mut self, store: &Store, mut objects: Vec<&Object>) -> Result<()> {
        objects.retain(|it| {
            self.0
                .get(&it.path)
                .is_none_or(|(etag, _)| *etag != it.etag)
        });
        let reads = objects.iter().map(|it| read_if_sound(store, &it.path));
        let values = try_join_all(reads).await?;
        for (object, value) in objects.into_iter().zip(values) {
            self.0
                .insert(object.path.clone(), (object.etag.clone(), value));
        }
        Ok(())
    }

    fn get(&self, object: &Object) -> Option<&T> {
        self.0.get(&object.path)?.1.as_ref()
    }

    fn values(&self) -> impl Iterator<Item = &T> {
        self.0.values().filter_map(|(_, value)| value.as_ref())
    }
}
