//! A driver's place in the [queue](skysort_core::queue) of its deployment.
//!
//! Entries lie in the first scratch bucket, so a deployment without one has no queue. In each
//! *round* a driver rewrites its entry and reads the others'. Nothing waits for a round, and one
//! that fails changes nothing: what was read before lapses, and the job goes on as if it were alone.
//! While the first bucket fails, drivers make their rounds in the second too.
//!
//! An entry stays until its job has ended, which is how `jobs` finds the abandoned ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::names::JobId;
use skysort_core::queue::{Need, QUEUE, QueueEntry, Turn};
use skysort_core::relay::{DRIVER_SLOTS, Room};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::clock::Clock;
use super::take_finished;
use crate::store::{Condition, END, Object, Store, StoreError, Written};

/// The time between the rounds of a job that is alone.
const QUIET_PERIOD: Duration = Duration::from_secs(2);
/// The same while it leaves half the quota free and is refused no worker. Its entry then lapses, but
/// it is in nobody's way, and rounds would be a large part of a tiny job's bill.
const RARE_PERIOD: Duration = Duration::from_secs(30);
/// The same beside other jobs, where freed slots idle until the next job hears of them.
const BUSY_PERIOD: Duration = Duration::from_millis(500);
/// Each other job adds this much, so that many jobs do not use up the bucket's requests.
const PERIOD_PER_JOB: Duration = Duration::from_millis(50);
/// A request that takes longer is given up, and left to the next round.
pub(super) const PATIENCE: Duration = Duration::from_secs(4);
/// A write that is given up so is still watched for this long, since it could yet take effect.
const WRITE_PATIENCE: Duration = Duration::from_secs(7);
/// How long a job that has ended waits for such writes, and then for the deletion of its entry.
const LEAVING_PATIENCE: Duration = Duration::from_secs(13);
/// A bucket whose round has taken this long is failing.
const LATE_ROUND: Duration = Duration::from_secs(1);
/// An entry of this age counts no more. That allows for one request that is given up.
pub(super) const LAPSE: Duration = Duration::from_secs(8);
/// An entry of this age has no driver, even one whose rounds are rare.
pub(super) const ABANDONED: Duration = RARE_PERIOD.saturating_add(LAPSE);

/// Jobs that start together have not seen each other, and a long job's workers take up to 10 s to stop. So
/// until its first round is over, such a job starts only one part in this many of the quota.
const FIRST_ROUND_PARTS: u32 = 64;
/// It waits no longer than this for that round.
const FIRST_ROUND_S: f64 = 1.0;
/// A job is long if its work would take the whole quota more than this.
const LONG_JOB_S: f64 = 30.0;

/// What the name of an entry ends with, if it is that of a [call](Need::is_call).
const CALL: &str = ".call.json";

pub(super) struct Queue {
    clock: Clock,
    /// When the turn was last worked out.
    now: Duration,
    /// This job's entry as it was last written, once the job has joined.
    own: Option<QueueEntry>,
    first: Bucket,
    standby: Option<Bucket>,
}

/// One bucket's copy of the queue.
struct Bucket {
    store: Store,
    view: View,
    round: Option<AbortOnDropHandle<View>>,
    /// When the latest round began.
    began: Duration,
    /// The writes of the entry that are under way.
    writes: Vec<AbortOnDropHandle<()>>,
    /// When the job last began a round with its entry.
    last_round: Option<Duration>,
}

/// What the rounds have found.
#[derive(Clone, Default)]
struct View {
    /// The ETag of this job's entry. Writes are conditional, so that one which arrives late cannot
    /// bring back an entry that has been deleted.
    etag: Option<String>,
    /// Whether a round has tried to write it.
    has_written: bool,
    /// Whether the last round could not list the entries.
    has_failed: bool,
    /// The other jobs' entries, by name.
    others: BTreeMap<String, Seen>,
}

#[derive(Clone)]
struct Seen {
    entry: QueueEntry,
    etag: String,
    abandoned_at: Duration,
}

impl Seen {
    fn lapses_at(&self) -> Duration {
        self.abandoned_at.saturating_sub(ABANDONED - LAPSE)
    }
}

impl Queue {
    /// Starts to read the queue in `store`, so that a job knows its turn by the time it can start.
    pub fn watch(store: Store, clock: Clock) -> Self {
        let store = store.aside();
        let standby = store.standby().map(Bucket::new);
        let mut first = Bucket::new(store);
        first.start_round(&clock, None);
        Self {
            now: clock.now(),
            clock,
            own: None,
            first,
            standby,
        }
    }

    /// Makes this the place of `job`.
    pub fn join(&mut self, job: JobId, output: String) {
        self.own = Some(QueueEntry {
            job,
            output,
            since: self.clock.now().as_secs_f64(),
            need: Need::default(),
        });
    }

    /// The job's turn at `quota`, if it has joined. If a round is due, it tells the others the job's
    /// `need`. So an entry is renewed only while its driver is at work.
    pub fn turn(&mut self, need: Need, quota: u32, is_refused: bool) -> Option<Turn> {
        let now = self.clock.now();
        self.now = now;
        self.first.update(now);
        if let Some(standby) = &mut self.standby {
            standby.update(now);
        }
        let jobs = self.others().count() as u32;
        let own = self.own.as_mut()?;
        let slots = (need.wanted).saturating_add(u32::from(need.has_relay) * DRIVER_SLOTS);
        // Its first round may have been too early to show the jobs that began with it.
        let is_first = |at: Duration| at.as_secs_f64() < own.since + FIRST_ROUND_S;
        let is_unsure = need.work_s > LONG_JOB_S && self.first.last_round.is_some_and(is_first);
        let period = match jobs {
            0 if slots <= quota / 2 && !is_refused && !is_unsure => RARE_PERIOD,
            0 => QUIET_PERIOD,
            jobs => BUSY_PERIOD + PERIOD_PER_JOB * jobs,
        };
        // Between rounds the job goes by the entry that the others see, so that all agree.
        if self.first.last_round.is_none() {
            own.need = need;
        }
        let standby = self.standby.as_mut().filter(|_| self.first.is_failing(now));
        for bucket in [&mut self.first].into_iter().chain(standby) {
            if bucket.round.is_none() && bucket.last_round.is_none_or(|at| now >= at + period) {
                tracing::debug!(job = %own.job, ?need, others = jobs, "renewing the entry");
                own.need = need;
                bucket.last_round = Some(now);
                bucket.start_round(&self.clock, Some(own));
            }
        }
        let own = self.own.as_ref()?;
        let mut turn = own.turn(self.others(), quota);
        let is_new = !self.first.view.has_written && now.as_secs_f64() < own.since + FIRST_ROUND_S;
        if is_new && own.need.work_s > LONG_JOB_S {
            turn.slots = (turn.slots).min(quota.div_ceil(FIRST_ROUND_PARTS).max(need.running));
        }
        Some(turn)
    }

    /// The newest entry of each other job, even if it has lapsed.
    fn newest(&self) -> impl Iterator<Item = &Seen> + Clone {
        let buckets = self.standby.iter().chain([&self.first]);
        let mut seen = Vec::from_iter(buckets.flat_map(|it| &it.view.others));
        seen.sort_by_key(|(name, it)| (*name, Reverse(it.abandoned_at)));
        seen.dedup_by_key(|(name, _)| *name);
        seen.into_iter().map(|(_, it)| it)
    }

    /// The entries that count.
    fn others(&self) -> impl Iterator<Item = &QueueEntry> + Clone {
        (self.newest().filter(|it| self.now < it.lapses_at())).map(|it| &it.entry)
    }

    /// What the queue leaves of `quota` for this job's drivers.
    pub fn room(&self, quota: u32) -> Room {
        (self.own.as_ref()).map_or(Room::Unknown, |own| own.room(self.others(), quota))
    }

    /// The OUTPUTs whose drivers this job's is to replace: if its relay is the last, those whose entries have lapsed.
    pub fn stranded(&self) -> Vec<String> {
        if !(self.own.as_ref()).is_some_and(|own| own.is_last_relay(self.others())) {
            return Vec::new();
        }
        let lapsed = self.newest().filter(|it| it.lapses_at() <= self.now);
        let stranded = lapsed.filter(|it| it.entry.need.is_relayed_job());
        stranded.map(|it| it.entry.output.clone()).collect()
    }

    /// Deletes the entry of the `job`, which has ended, once no write of it is under way.
    pub async fn leave(self, job: JobId) {
        let name = self.own.as_ref().map_or(QueueEntry::name(job), name_of);
        let buckets = [self.first].into_iter().chain(self.standby);
        join_all(Vec::from_iter(buckets.map(|it| it.leave(name.clone())))).await;
    }
}

impl Bucket {
    fn new(store: Store) -> Self {
        Self {
            store,
            view: View::default(),
            round: None,
            began: Duration::ZERO,
            writes: Vec::new(),
            last_round: None,
        }
    }

    fn update(&mut self, now: Duration) {
        if let Some(view) = take_finished(&mut self.round) {
            self.view = view;
        }
        self.view.others.retain(|_, it| now < it.abandoned_at);
    }

    fn is_failing(&self, now: Duration) -> bool {
        self.view.has_failed || self.round.is_some() && now >= self.began + LATE_ROUND
    }

    async fn leave(self, name: String) {
        drop(self.round);
        let leave = async {
            join_all(self.writes).await;
            self.store.delete(&[name]).await
        };
        let _ = timeout(LEAVING_PATIENCE, leave).await;
    }

    fn start_round(&mut self, clock: &Clock, own: Option<&QueueEntry>) {
        let own = own.map(|it| (name_of(it), self.start_write(it)));
        let round = round(self.store.clone(), clock.clone(), own, self.view.clone());
        self.round = Some(AbortOnDropHandle::new(tokio::spawn(round)));
        self.began = clock.now();
    }

    /// Gives the ETag of `entry`, if it is stored.
    fn start_write(&mut self, entry: &QueueEntry) -> oneshot::Receiver<String> {
        let (store, name) = (self.store.clone(), name_of(entry));
        let payload = seal(entry).into();
        let condition = (self.view.etag.clone()).map_or(Condition::Absent, Condition::Matches);
        let (stored, etag) = oneshot::channel();
        let write = async move {
            let written = timeout(WRITE_PATIENCE, store.write(&name, &payload, &condition)).await;
            if let Ok(Ok(Written::Stored { etag })) = written {
                let _ = stored.send(etag);
            }
        };
        self.writes.retain(|write| !write.is_finished());
        (self.writes).push(AbortOnDropHandle::new(tokio::spawn(write)));
        etag
    }
}

/// Waits for the write of the job's `own` entry, and brings `view` up to date.
async fn round(
    store: Store,
    clock: Clock,
    own: Option<(String, oneshot::Receiver<String>)>,
    mut view: View,
) -> View {
    let name = own.as_ref().map(|(name, _)| name.clone());
    let write = async { briefly(own?.1).await };
    let look = async {
        let now = clock.now();
        let listed = briefly(store.objects(QUEUE)).await?;
        let (own, others): (Vec<_>, Vec<_>) =
            (listed.into_iter()).partition(|it| Some(&it.path) == name.as_ref());
        // No job's end deletes the entry of a command that was killed while it waited for its driver.
        let is_litter =
            |it: &&Object| it.path.ends_with(CALL) && it.age.is_some_and(|age| age > LAPSE);
        let litter = Vec::from_iter(others.iter().filter(is_litter).map(|it| it.path.clone()));
        if !litter.is_empty() {
            briefly(store.delete(&litter)).await;
        }
        let see = async |object: Object| {
            let left = ABANDONED.checked_sub(object.age?)?;
            let entry = match view.others.get(&object.path) {
                Some(known) if known.etag == object.etag => known.entry.clone(),
                known => match briefly(read(&store, &object.path)).await {
                    Some(entry) => entry,
                    None => return Some((object.path, known?.clone())),
                },
            };
            let seen = Seen {
                entry,
                etag: object.etag,
                abandoned_at: now + left,
            };
            Some((object.path, seen))
        };
        let others = join_all(Vec::from_iter(others.into_iter().map(see))).await;
        let etag = own.into_iter().next().map(|it| it.etag);
        Some((etag, others.into_iter().flatten().collect()))
    };
    // In this order, of two jobs that join at once, at least one sees the other.
    let written = write.await;
    let found = look.await;
    view.has_failed = found.is_none();
    if let Some(found) = found {
        (view.etag, view.others) = found;
    }
    view.etag = written.or(view.etag);
    view.has_written = name.is_some();
    view
}

fn name_of(entry: &QueueEntry) -> String {
    match entry.need.is_call {
        true => format!("{QUEUE}{}{CALL}", entry.job),
        false => QueueEntry::name(entry.job),
    }
}

/// The entry called `name`.
pub(super) async fn read(store: &Store, name: &str) -> Result<QueueEntry, StoreError> {
    store.fetch(name, 0..END, unseal).await
}

/// How many jobs have drivers at work, or 0 if that cannot be seen.
pub(super) async fn count(store: &Store) -> u32 {
    let entries = briefly(store.aside().objects(QUEUE)).await;
    let ages = entries.into_iter().flatten().filter_map(|it| it.age);
    ages.filter(|age| *age < ABANDONED).count() as u32
}

/// The OUTPUT on the entry of `job`, if that can be read.
pub(super) async fn output_of(store: &Store, job: JobId) -> Option<String> {
    let entry = briefly(read(store, &QueueEntry::name(job))).await?;
    Some(entry.output)
}

/// Deletes the entry of a `job` that has ended. One that stays holds up nobody, and expires.
pub(super) async fn delete(store: &Store, job: JobId) {
    let (store, names) = (store.aside(), [QueueEntry::name(job)]);
    let standby = async { briefly(store.standby()?.delete(&names)).await };
    tokio::join!(briefly(store.delete(&names)), standby);
}

async fn briefly<T, E>(request: impl Future<Output = Result<T, E>>) -> Option<T> {
    timeout(PATIENCE, request).await.ok()?.ok()
}
