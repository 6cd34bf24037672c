//! What a job's drivers have stored of its attempts, and replaying that into a [`AttemptTable`].
//!
//! A *session* is one run of a driver. It rewrites its own record every few seconds, through a
//! [`writer`]. What its workers have done since is in their records, and nowhere else.

mod ahead;
pub(super) mod overall;
mod writer;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub(super) use ahead::ReadAhead;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use skysort_core::attempts::{AttemptTable, Event, Roster, Ticket};
use skysort_core::cost::{Architecture, Prices};
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::{
    AttemptEntry, AttemptPage, Leader, PageWithDrivers, Request, Session,
};
use skysort_core::names::{Generation, JobId};
use skysort_core::report::Report;
use skysort_core::scheduler::PassProgress;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
pub(super) use writer::{ATTEMPTS_PER_PAGE, CLOSING_PATIENCE, Draft, Writer};

use super::lease::{LAPSE, PERIOD};
use crate::commit::{RECORD_PATIENCE, read_briefly, read_if_sound, receipts};
use crate::store::{Condition, Object, Store, StoreError};

type Result<T> = std::result::Result<T, StoreError>;

/// Few enough that none of the reads waits its turn within the store's client.
pub(super) const RECORDS_AT_ONCE: usize = 32;
/// Thousands of records take at most so many round trips, if the client has the room.
const RECORD_ROUNDS: usize = 8;
const MOST_RECORDS_AT_ONCE: usize = 192;

/// How many of so many `records` to read at once.
pub(super) fn records_at_once(records: usize) -> usize {
    (records / RECORD_ROUNDS).clamp(RECORDS_AT_ONCE, MOST_RECORDS_AT_ONCE)
}

/// A record that can be [read ahead](ReadAhead).
trait Record: DeserializeOwned + Clone + Send + 'static {}

impl<T: DeserializeOwned + Clone + Send + 'static> Record for T {}

/// Reads the sessions of one job. Each object is fetched again only when it has changed.
#[derive(Clone)]
pub(super) struct Sessions {
    store: Store,
    generation: Generation,
    job: JobId,
    ahead: ReadAhead,
    /// The attempts that other drivers have closed with an estimate.
    lost: BTreeSet<Ticket>,
    /// Those whose records have been found to hold receipts.
    with_receipts: BTreeSet<Ticket>,
    /// By name, of all that has been read.
    etags: BTreeMap<String, String>,
    /// The other drivers' sessions, each with the time since it was saved.
    stored: BTreeMap<u32, (Session, Duration)>,
    /// The lines of drivers in functions that they and the pages hold.
    pub drivers: Roster,
    /// The sessions of other jobs that have had this generation's number.
    foreign: BTreeSet<u32>,
    /// The names of the workers' records, as they were last listed.
    pub records: Vec<String>,
    /// The lease as it was listed.
    pub lease: Option<Object>,
    /// What it says, if another driver holds it and it can be read.
    leader: Option<Leader>,
}

/// What the store is read for, which decides which workers' records are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// To find the workers that the scheduler is not following.
    Run,
    /// To show the leader's progress. Its word is taken, which saves listing every scratch bucket.
    Follow,
    /// To know the job as it stands.
    Look,
    /// To keep what they say, since they are about to be deleted.
    Archive,
}

/// The records that a reading of the store can do without.
pub(super) struct Known {
    purpose: Purpose,
    session: u32,
    /// The attempts whose figures are final.
    settled: BTreeSet<Ticket>,
    /// This session's rows that are closed with an estimate.
    estimated: BTreeSet<Ticket>,
}

/// What has changed in the store since it was last read.
pub(super) struct News {
    purpose: Purpose,
    /// Each with the session that stored it.
    entries: Vec<(u32, AttemptEntry)>,
    /// Each with its age.
    records: Vec<(Ticket, Report, Duration)>,
    /// Those that are listed and cannot be read, likewise.
    unreadable: Vec<(Ticket, Duration)>,
}

impl Known {
    pub fn new(table: &AttemptTable, purpose: Purpose) -> Self {
        let is_followed = |ticket: &Ticket| table.is_open(*ticket);
        let estimated = table.tickets(|it| it.estimated).into_iter();
        Self {
            purpose,
            session: table.session(),
            settled: table.tickets(|it| !it.estimated).into_iter().collect(),
            estimated: estimated.filter(|it| !is_followed(it)).collect(),
        }
    }

    fn wants(&self, ticket: Ticket) -> bool {
        let is_followed = self.purpose == Purpose::Run
            && ticket.session == self.session
            && !self.estimated.contains(&ticket);
        // Nobody knows of a worker that was run twice, but by its record.
        let is_told = ticket.copy == 0 && is_followed;
        !is_told && !self.settled.contains(&ticket)
    }
}

impl Sessions {
    pub fn new(store: &Store, generation: Generation, job: JobId) -> Self {
        Self {
            store: store.clone(),
            generation,
            job,
            ahead: ReadAhead::current(),
            lost: BTreeSet::new(),
            with_receipts: BTreeSet::new(),
            etags: BTreeMap::new(),
            stored: BTreeMap::new(),
            drivers: Roster::default(),
            foreign: BTreeSet::new(),
            records: Vec::new(),
            lease: None,
            leader: None,
        }
    }

    /// The table of a command that starts no workers, and has the name `session`.
    pub async fn table(&mut self, session: u32, purpose: Purpose) -> Result<AttemptTable> {
        // These are the prices of sessions that do not say what they paid.
        let prices = match self.store.is_local() {
            true => Prices::default(),
            false => Prices::lambda(Architecture::X86_64),
        };
        // The store tells only ages, so any time will do that is later than they reach back.
        let now = Duration::from_secs(u32::MAX.into());
        let mut table = AttemptTable::new(session, now, prices, Duration::MAX);
        let known = Known::new(&table, purpose);
        let news = match purpose {
            Purpose::Look | Purpose::Archive => Box::pin(self.read_within_patience(known)).await?,
            Purpose::Run | Purpose::Follow => self.read(known).await?,
        };
        let mut sessions = self.stored.values();
        table.set_prices(sessions.find_map(|(it, _)| it.prices).unwrap_or(prices));
        self.replay(news, &mut table);
        Ok(table)
    }

    /// Keeps what the workers' records say, in a page of `session`, so that they can be deleted.
    pub async fn archive(&mut self, session: u32) -> Result<()> {
        let mut table = self.table(session, Purpose::Archive).await?;
        table.end_job();
        let page = table.take_unsaved();
        if !page.is_empty() {
            let name = self.generation.page(session, 1);
            let payload = seal(&AttemptPage { page }).into();
            self.store.put(&name, &payload, &Condition::Any).await?;
        }
        Ok(())
    }

    /// Stores the lines of `drivers`, for the `writer` that has no session to keep them in.
    pub async fn leave(&self, writer: u32, drivers: Roster) -> Result<()> {
        let page = PageWithDrivers {
            page: Vec::new(),
            drivers,
        };
        let (name, payload) = (self.generation.page(writer, 1), seal(&page).into());
        self.store.put(&name, &payload, &Condition::Any).await?;
        Ok(())
    }

    /// A versioned bucket keeps every save of a session. This deletes all but the last, if the
    /// caller has the right to. They are small, so it is no failure if they stay.
    pub async fn prune(&self) {
        let sessions = self.generation.sessions();
        if let Err(error) = self.store.delete_old_versions(&sessions).await {
            tracing::info!(%error, "old versions of the sessions stay");
        }
    }

    /// Whether any other driver's session has been found.
    pub fn are_stored(&self) -> bool {
        !self.stored.is_empty()
    }

    /// Whether another driver has seen the job's commit through to its last check.
    pub fn have_committed(&self) -> bool {
        (self.stored.values()).any(|(session, _)| session.committed_s.is_some())
    }

    /// Whether every other driver that has saved a session has stopped.
    pub fn have_all_ended(&self) -> bool {
        (self.stored.values()).all(|(session, _)| session.ended)
    }

    /// Whether another driver has cleaned up after the job.
    pub fn have_cleaned(&self) -> bool {
        (self.stored.values()).any(|(session, _)| session.has_cleaned)
    }

    /// How long ago a driver that has not stopped was last heard from.
    pub fn silence(&self) -> Option<Duration> {
        let going = self.stored.values().filter(|(session, _)| !session.ended);
        // A leader renews its lease even while it saves no session.
        let is_leading = self.leader().is_none_or(|leader| !leader.ended);
        let lease = self
            .lease
            .as_ref()
            .filter(|_| self.leader.is_some() && is_leading);
        let ages = going.map(|(_, age)| *age);
        ages.chain(lease.and_then(|lease| lease.age)).min()
    }

    /// The session of the lease's holder, if that is another driver.
    pub fn leader(&self) -> Option<&Session> {
        let (session, _) = self.stored.get(&self.leader?.session)?;
        Some(session)
    }

    /// Whether a driver has been heard from too lately for another to lead.
    pub fn are_heard(&self) -> bool {
        self.silence().is_some_and(|it| it < self.lapse())
    }

    /// Whether a driver is waiting for the lease that has found the input to be the job's.
    pub fn have_checked_follower(&self) -> bool {
        self.stored.iter().any(|(&id, (session, age))| {
            let is_checked = session.request.as_ref().is_some_and(|it| !it.is_unchecked);
            let follows = self.leader.is_none_or(|it| it.session != id);
            is_checked && follows && !session.ended && *age <= 2 * PERIOD
        })
    }

    /// What the commands of the other sessions have asked.
    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        (self.stored.values()).filter_map(|(it, _)| it.request.as_ref())
    }

    /// The relay of that leader, if it has one.
    pub fn leaders_relay(&self) -> Option<u32> {
        self.leader?.relay
    }

    /// How far that leader has saved each pass to be, if it has, and how many workers run.
    pub fn leaders_passes(&self, table: &AttemptTable) -> Option<(Vec<PassProgress>, u32)> {
        let leader = self.leader().filter(|it| !it.progress.is_empty())?;
        let pass = |(pass, &(done_bytes, total_bytes))| PassProgress {
            done_bytes,
            total_bytes,
            running: table.running_in(pass),
        };
        let passes = leader.progress.iter().enumerate().map(pass).collect();
        let unlisted = leader.unlisted.usage.invocations as u32;
        Some((passes, table.running().max(unlisted)))
    }

    /// The age at which the lease may be taken.
    pub fn lapse(&self) -> Duration {
        LAPSE.saturating_add(self.leader.map_or(Duration::ZERO, |it| it.extra))
    }

    /// Every session, oldest first, with its rows of `table`. That has a session of its `own` if it is a driver's.
    fn with_rows(&self, table: &AttemptTable, own: Option<&Session>) -> Vec<Session> {
        let starts = self.stored.values().map(|(it, _)| it.started_at);
        // This stands in for a session that is damaged, or whose driver died before it saved it.
        let unsaved = Session {
            started_at: starts.reduce(f64::min).unwrap_or_default(),
            ended: true,
            ..Session::default()
        };
        let mut ids = table.sessions();
        ids.extend(self.stored.keys());
        ids.extend(own.map(|_| table.session()));
        let saved = |id| match id == table.session() {
            true => own,
            false => self.stored.get(&id).map(|(it, _)| it),
        };
        let whole = |id| Session {
            attempts: table.entries_of(id),
            running: Vec::new(),
            ..saved(id).unwrap_or(&unsaved).clone()
        };
        let mut sessions: Vec<_> = ids.into_iter().map(whole).collect();
        sessions.sort_by(|a, b| a.started_at.total_cmp(&b.started_at));
        sessions
    }

    /// Whether the worker of `ticket` has died and left no receipt, going by a look at every record.
    pub fn is_barren(&self, ticket: Ticket) -> bool {
        self.lost.contains(&ticket) && !self.with_receipts.contains(&ticket)
    }

    /// Reads what is new, beyond what is `known`.
    pub async fn read(&mut self, mut known: Known) -> Result<News> {
        let folder = self.job.attempts_folder();
        let prefix = self.generation.sessions();
        let records = async {
            match known.purpose {
                Purpose::Follow => Ok(Vec::new()),
                _ => self.store.objects(&folder).await,
            }
        };
        let (listed, records) = tokio::try_join!(self.store.objects(&prefix), records)?;
        self.records = records.iter().map(|it| it.path.clone()).collect();
        let entries = self.read_sessions(&listed, &known).await?;
        let settled = entries.iter().filter(|(_, entry)| !entry.estimated);
        known
            .settled
            .extend(settled.map(|(writer, entry)| Ticket::of(*writer, entry)));
        (self.lost).extend(entries.iter().map(|(writer, it)| Ticket::of(*writer, it)));
        self.lost.retain(|it| !known.settled.contains(it));

        let wanted = records.into_iter().filter_map(|object| {
            let ticket = Ticket::parse(object.path.strip_prefix(&folder)?)?;
            let is_new = known.purpose == Purpose::Archive || self.has_changed(&object);
            (is_new && known.wants(ticket)).then_some((ticket, object))
        });
        let read = |(ticket, object): (Ticket, Object)| {
            let this = &*self;
            async move { (ticket, this.read_briefly(&object).await, object) }
        };
        let reads = Vec::from_iter(wanted.map(read));
        let at_once = records_at_once(reads.len());
        let found: Vec<_> = stream::iter(reads)
            .buffer_unordered(at_once)
            .collect()
            .await;
        let (mut records, mut unreadable) = (Vec::new(), Vec::new());
        for (ticket, report, object) in found {
            let Some(report) = report else {
                unreadable.push((ticket, object.age.unwrap_or_default()));
                continue;
            };
            if receipts(&report).next().is_some() {
                self.with_receipts.insert(ticket);
            }
            records.push((ticket, report, object.age.unwrap_or_default()));
            self.etags.insert(object.path, object.etag);
        }
        Ok(News {
            purpose: known.purpose,
            entries,
            records,
            unreadable,
        })
    }

    /// Reads what is new, only for the copies that this leaves. It keeps note of the attempts that are `settled`.
    pub async fn read_ahead(&mut self, settled: &mut BTreeSet<Ticket>) -> Result<()> {
        let known = Known {
            purpose: Purpose::Look,
            session: 0,
            settled: settled.clone(),
            estimated: BTreeSet::new(),
        };
        let entries = self.read(known).await?.entries;
        let exact = entries.iter().filter(|(_, entry)| !entry.estimated);
        settled.extend(exact.map(|(writer, entry)| Ticket::of(*writer, entry)));
        Ok(())
    }

    /// [`read`](Self::read), for a command that someone waits for. Each record that does not answer is passed over after
    /// a while, so only a request beside them can count an outage against the patience.
    async fn read_within_patience(&mut self, known: Known) -> Result<News> {
        let (store, record) = (self.store.clone(), self.generation.job());
        let done = CancellationToken::new();
        let read = async {
            let news = self.read(known).await;
            done.cancel();
            news
        };
        let ask = async {
            while timeout(PERIOD, done.cancelled()).await.is_err() {
                store.head(&record).await?;
            }
            Ok(())
        };
        Ok(tokio::try_join!(read, ask)?.0)
    }

    /// Takes `news` into `table`.
    pub fn replay(&self, news: News, table: &mut AttemptTable) {
        let mut followed = BTreeSet::new();
        if news.purpose == Purpose::Run {
            followed.extend(table.open_tickets());
        }
        table.replay_drivers(&self.drivers);
        let leader = self.leader.map(|it| it.session);
        if let Some(id) = leader.filter(|id| !self.foreign.contains(id)) {
            table.replay_name(id);
        }
        let trusted = leader.filter(|_| news.purpose == Purpose::Follow && !self.have_cleaned());
        // The first that lists a row dates it, and each later one would make its silence seem shorter.
        let mut oldest_first = Vec::from_iter(&self.stored);
        oldest_first.sort_by_key(|(_, (_, age))| Reverse(*age));
        for (&id, (session, age)) in oldest_first {
            table.replay_session(id, session, *age, trusted == Some(id));
            if news.purpose != Purpose::Run {
                table.drop_unlisted(id, session);
            }
        }
        for (writer, entry) in &news.entries {
            if !followed.contains(&Ticket::of(*writer, entry)) {
                table.replay_entry(*writer, entry);
            }
        }
        for (ticket, report, age) in &news.records {
            if !followed.contains(ticket) {
                table.replay_record(*ticket, report, *age);
            }
        }
        for &(ticket, age) in &news.unreadable {
            table.replay_unreadable(ticket, age);
        }
        for (ticket, report, _) in &news.records {
            free_slots_of_dead(table, ticket.session, report);
        }
        if news.purpose != Purpose::Follow {
            table.end_replay(&followed);
        }
        if news.purpose != Purpose::Run {
            self.end_local_workers(table, |session, age| session.ended || age >= LAPSE);
        }
    }

    /// Closes the rows of each session that ran its workers on its own machine and `is_over`, going
    /// by its record and that record's age. Such workers end with their driver.
    pub fn end_local_workers(
        &self,
        table: &mut AttemptTable,
        is_over: impl Fn(&Session, Duration) -> bool,
    ) {
        for (&id, (session, age)) in &self.stored {
            if session.limits.is_some_and(|limits| !limits.on_lambda) && is_over(session, *age) {
                table.end_workers_of(id);
            }
        }
    }

    /// Reads the lease, and the sessions and pages of other drivers. Gives their entries.
    async fn read_sessions(
        &mut self,
        listed: &[Object],
        known: &Known,
    ) -> Result<Vec<(u32, AttemptEntry)>> {
        let (prefix, own) = (self.generation.sessions(), known.session);
        let (mut sessions, mut pages) = (Vec::new(), Vec::new());
        for object in listed {
            match split_id(&object.path, &prefix).filter(|(id, _)| *id != own) {
                Some((id, ".json")) => sessions.push((id, object)),
                Some((id, _)) => pages.push((id, object)),
                None => {}
            }
        }
        let lease = self.generation.lease();
        let lease = listed.iter().find(|object| object.path == lease);
        let leader = async {
            Ok(match lease {
                Some(lease) if self.has_changed(lease) => {
                    read_briefly(&self.store, &lease.path).await
                }
                Some(_) => self.leader,
                None => None,
            })
        };
        let (leader, read, pages) = tokio::try_join!(
            leader,
            self.read_changed::<Session>(&sessions, known.purpose),
            self.read_changed::<PageWithDrivers>(&pages, known.purpose),
        )?;
        self.leader = leader.filter(|it| it.session != own);
        self.lease = lease.cloned();
        let mut entries = Vec::new();
        for (id, mut session) in read {
            if session.files.as_ref().is_some_and(|it| it.job != self.job) {
                self.foreign.insert(id);
                continue;
            }
            entries.extend(session.attempts.drain(..).map(|entry| (id, entry)));
            self.drivers.merge(&std::mem::take(&mut session.drivers));
            self.stored.insert(id, (session, Duration::ZERO));
        }
        for (id, page) in pages {
            if !self.foreign.contains(&id) {
                self.drivers.merge(&page.drivers);
                entries.extend(page.page.into_iter().map(|entry| (id, entry)));
            }
        }
        // A session that has been deleted would keep its last age, and pass for a live driver's.
        self.stored
            .retain(|id, _| sessions.iter().any(|it| it.0 == *id));
        let names = BTreeSet::from_iter(listed.iter().map(|it| &it.path));
        (self.etags).retain(|name, _| !name.starts_with(&prefix) || names.contains(name));
        for (id, object) in sessions {
            if let Some((_, age)) = self.stored.get_mut(&id) {
                *age = object.age.unwrap_or_default();
            }
        }
        let etags = listed.iter().map(|it| (it.path.clone(), it.etag.clone()));
        self.etags.extend(etags);
        Ok(entries)
    }

    /// No result depends on these `objects`, so one that is damaged or gone is left out. The bill
    /// waits for one that does not answer, but the end of a job does not.
    async fn read_changed<T: Record>(
        &self,
        objects: &[(u32, &Object)],
        purpose: Purpose,
    ) -> Result<Vec<(u32, T)>> {
        let mut changed = objects.to_vec();
        changed.retain(|(_, object)| self.has_changed(object));
        let read = async |object| match purpose {
            Purpose::Archive => Ok(self.read_briefly(object).await),
            _ => self.read_record(object).await,
        };
        let reads = changed.iter().map(|(_, it)| read(*it));
        let values = try_join_all(Vec::from_iter(reads)).await?;
        let with_ids = changed.iter().zip(values);
        Ok(with_ids
            .filter_map(|((id, _), value)| Some((*id, value?)))
            .collect())
    }

    async fn read_briefly<T: Record>(&self, object: &Object) -> Option<T> {
        let read = timeout(RECORD_PATIENCE, self.read_record(object));
        read.await.ok()?.ok()?
    }

    async fn read_record<T: Record>(&self, object: &Object) -> Result<Option<T>> {
        let read = read_if_sound(&self.store, &object.path);
        self.ahead.read(object, read).await
    }

    fn has_changed(&self, object: &Object) -> bool {
        self.etags.get(&object.path) != Some(&object.etag)
    }
}

/// Frees the slots of the workers that `session` had heard die, when it started the one of this `record`.
fn free_slots_of_dead(table: &mut AttemptTable, session: u32, record: &Report) {
    for number in record.launch.into_iter().flat_map(|it| it.dead()) {
        let ticket = Ticket {
            session,
            ..number.into()
        };
        if table.is_open(ticket) {
            table.apply(ticket, Event::Overdue);
        }
    }
}

/// The session's id that follows `prefix` in `name`, and the rest.
fn split_id<'a>(name: &'a str, prefix: &str) -> Option<(u32, &'a str)> {
    let (id, rest) = name.strip_prefix(prefix)?.split_at_checked(8)?;
    Some((u32::from_str_radix(id, 16).ok()?, rest))
}
