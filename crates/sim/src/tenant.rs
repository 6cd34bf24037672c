//! One user of the cloud: an INPUT, an OUTPUT, a bill, and a log of what was done to them.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use skysort_core::cost::Usage;
use skysort_core::names::{MANIFEST, PART, Series, WORK};
use skysort_core::plan::Blocks;
use skysort_core::queue::QUEUE;
use tokio_util::task::TaskTracker;

use crate::data::Data;
use crate::figures::Timeline;
use crate::records::Marker;
use crate::store::{Content, Object, Objects, Uploads};
use crate::world::World;

/// The bucket of every INPUT and OUTPUT.
pub const BUCKET: &str = "bucket";

/// Tenants share the rate limits and the quota. Only their tickets meet, so each has its own
/// objects.
pub struct Tenant {
    pub world: Arc<World>,
    number: u32,
    pub data: Data,
    pub objects: Mutex<Objects>,
    pub uploads: Mutex<Uploads>,
    /// The true bill, which includes what dead workers never reported.
    pub bill: Mutex<Usage>,
    /// The GB-seconds of freezes that only their own functions could tell of, and when those woke.
    pub freezes: Mutex<Vec<(f64, Duration)>>,
    /// The same of the workers that wake, which a driver can estimate once it has seen one do so.
    pub thaws: Mutex<Vec<(f64, Duration)>>,
    pub timeline: Mutex<Timeline>,
    /// How each series of records was last stored. Real mergers learn it from cuts and frames.
    pub shapes: Mutex<BTreeMap<Series, SeriesShape>>,
    /// The splits that each shard of a band's cuts was placed among. Real mergers learn them from the cuts.
    pub bands: Mutex<BTreeMap<String, Vec<skysort_core::band::Split>>>,
    /// Its drivers in functions, and the events that are queued for them.
    pub drivers: TaskTracker,
    commands: AtomicUsize,
    /// Kept only for fault histories.
    log: Option<Mutex<Vec<Event>>>,
}

/// How the records of one source of a merge are stored.
#[derive(Clone, Copy, Debug)]
pub struct SeriesShape {
    /// How many objects the source has.
    pub objects: u32,
    pub blocks: Option<Blocks>,
}

/// Numbers the commands of one tenant. Each driver in a function counts as one.
pub type CommandId = usize;

/// An invocation, as its command knows it.
#[derive(Clone, Debug, PartialEq)]
pub struct WorkerId {
    pub command: CommandId,
    /// The name of its attempt record.
    pub record: String,
}

/// Something that the promises are about. Keys start with their bucket.
#[derive(Clone, Debug)]
pub enum Event {
    Stored {
        key: String,
        object: Object,
    },
    Deleted {
        key: String,
    },
    /// The store lost or corrupted an object that it had acknowledged.
    Damaged,
    /// A read of this key, or a listing of this prefix, failed because its home was dead.
    Unreachable {
        key: String,
    },
    /// A worker began that is to make the objects with these names.
    Started {
        worker: WorkerId,
        names: Vec<String>,
    },
    /// A worker's invocation ended, or it has been frozen for so long that it counts as dead.
    Stopped(WorkerId),
    CommandBegan(CommandId),
    /// A driver in a function looked for its workers, which it does once it has taken the duty.
    DutyBegan(CommandId),
    CommandEnded(CommandId),
}

impl Tenant {
    /// The tenant of the scenario's job with this `number`, with its input in place.
    pub fn new(world: &Arc<World>, number: u32, keeps_log: bool) -> Arc<Self> {
        let bytes = world.scenario.arrivals()[number as usize].bytes;
        let tenant = Self {
            world: world.clone(),
            number,
            data: Data::new(&world.scenario, bytes),
            objects: Mutex::default(),
            uploads: Mutex::default(),
            freezes: Mutex::default(),
            thaws: Mutex::default(),
            bill: Mutex::default(),
            timeline: Mutex::default(),
            shapes: Mutex::default(),
            bands: Mutex::default(),
            drivers: TaskTracker::new(),
            commands: AtomicUsize::new(0),
            log: keeps_log.then(Mutex::default),
        };
        tenant.write_input(0);
        let tenant = Arc::new(tenant);
        world.tenants.lock().push(Arc::downgrade(&tenant));
        tenant
    }

    /// The other tenant whose OUTPUT has this `url`, if there is one.
    pub fn neighbour_at(&self, url: &str) -> Option<Arc<Self>> {
        let tenants = self.world.tenants.lock();
        let mut others =
            (tenants.iter().filter_map(Weak::upgrade)).filter(|it| it.number != self.number);
        others.find(|it| url.strip_prefix("s3://") == Some(&it.output()))
    }

    /// What the keys of its input start with.
    pub fn input(&self) -> String {
        format!("{BUCKET}/input-{}/", self.number)
    }

    /// What the keys of its output start with.
    pub fn output(&self) -> String {
        format!("{BUCKET}/output-{}/", self.number)
    }

    /// Puts `version` of every input file in place. All versions have the same names and sizes.
    pub fn write_input(&self, version: u8) {
        let data = &self.data;
        let mut objects = self.objects.lock();
        for file in 0..data.files() {
            let object = Object {
                bytes: data.file_bytes(file),
                version: version.into(),
                label: None,
                crc32: None,
                content: Content::Input {
                    marker: Marker::of_input(version),
                    file,
                },
                is_corrupt: false,
                written_at: self.world.elapsed(),
            };
            let key = self.input() + &data.path(file);
            objects.insert(&key, object);
        }
        for result in &data.results {
            let manifest = Bytes::from(result.manifest().encode());
            let object = Object {
                bytes: manifest.len() as u64,
                version: 0,
                label: None,
                crc32: None,
                content: Content::Bytes(manifest),
                is_corrupt: false,
                written_at: self.world.elapsed(),
            };
            objects.insert(&(self.input() + &result.folder + MANIFEST), object);
        }
    }

    /// The objects among which `key` is.
    pub fn objects_at(&self, key: &str) -> MutexGuard<'_, Objects> {
        match key
            .split_once('/')
            .is_some_and(|(_, name)| name.starts_with(QUEUE))
        {
            true => self.world.tickets.lock(),
            false => self.objects.lock(),
        }
    }

    /// The bytes of the object at `key`, if it has real ones. This is no request.
    pub fn read(&self, key: &str) -> Option<Bytes> {
        match &self.objects.lock().get(key)?.content {
            Content::Bytes(bytes) => Some(bytes.clone()),
            _ => None,
        }
    }

    /// The keys and sizes of the parts in its output.
    pub fn parts(&self) -> Vec<(String, u64)> {
        let (prefix, objects) = (self.output() + PART, self.objects.lock());
        let from = objects.starting_at(Bound::Included(&prefix));
        let parts = from.take_while(|(key, _)| key.starts_with(&prefix));
        (parts.map(|(key, part)| (key.to_owned(), part.bytes))).collect()
    }

    /// Deletes the first `count` of them, as a user might.
    pub fn lose_parts(&self, count: usize) {
        for (key, _) in self.parts().into_iter().take(count) {
            self.objects.lock().remove(&key);
            self.note(|| Event::Deleted { key });
        }
    }

    /// When its manifest was stored.
    pub fn committed_at(&self) -> Option<Duration> {
        Some(
            self.objects
                .lock()
                .get(&(self.output() + MANIFEST))?
                .written_at,
        )
    }

    pub fn bill_invocation(&self, memory_bytes: u64, length: Duration) {
        let mut bill = self.bill.lock();
        bill.invocations += 1;
        bill.add_time(memory_bytes, length.as_secs_f64());
    }

    /// Bills the time for which `object` has been kept, if it is an intermediate.
    pub fn bill_storage(&self, key: &str, object: &Object) {
        if key.contains(WORK) {
            let time = self.world.elapsed() - object.written_at;
            (self.bill.lock()).add_storage(object.bytes, time.as_secs_f64());
        }
    }

    /// Notes a freeze of some `length` that begins now, in a function that has so much `time_left`.
    pub fn note_freeze(&self, memory_bytes: u64, length: Duration, time_left: Duration) {
        let wakes_at = match length < time_left {
            true => self.world.elapsed() + length,
            false => Duration::MAX,
        };
        let mut frozen = Usage::default();
        frozen.add_time(memory_bytes, length.min(time_left).as_secs_f64());
        self.freezes.lock().push((frozen.gb_seconds, wakes_at));
    }

    /// Notes a worker's freeze that begins now, and from which it wakes after some `length`.
    pub fn note_thaw(&self, memory_bytes: u64, length: Duration) {
        let mut frozen = Usage::default();
        frozen.add_time(memory_bytes, length.as_secs_f64());
        (self.thaws.lock()).push((frozen.gb_seconds, self.world.elapsed() + length));
    }

    /// Waits until it has no driver in a function, and no event that could start one.
    pub async fn await_drivers(&self) {
        self.drivers.close();
        self.drivers.wait().await;
    }

    pub fn begin_command(&self) -> CommandId {
        let command = self.commands.fetch_add(1, Ordering::Relaxed);
        self.note(|| Event::CommandBegan(command));
        command
    }

    /// How many commands have begun.
    pub fn commands(&self) -> usize {
        self.commands.load(Ordering::Relaxed)
    }

    pub fn note(&self, event: impl FnOnce() -> Event) {
        if let Some(log) = &self.log {
            let event = event();
            tracing::trace!(tenant = self.number, ?event);
            log.lock().push(event);
        }
    }

    /// Everything noted so far, in order.
    pub fn log(&self) -> Vec<Event> {
        self.log
            .as_ref()
            .map_or_else(Vec::new, |log| log.lock().clone())
    }
}
