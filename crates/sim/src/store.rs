//! The store as one client meets it: links, latency, rate limits and faults, and the engine's retries on top.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::rc::Rc;

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::conduct::{BACK_OFF_S, PAGES_AT_ONCE, WORKER_PATIENCE_S};
use skysort_core::cost::Usage;
use skysort_core::step::StepId;
use skysort_core::task::Stop;
use skysort_local_cloud::Partitions;

use crate::objects::Job;
use crate::time::{Lane, sleep};
use crate::world::World;

/// The headers of a signed request, and those of its reply.
pub const REQUEST_BYTES: u64 = 1500;
pub const REPLY_BYTES: u64 = 400;
/// The most keys in a page of a listing, or in a bulk delete.
pub const PAGE_KEYS: usize = 1000;
const LISTED_KEY_BYTES: u64 = 350;
const DELETED_KEY_BYTES: u64 = 80;

/// A rested partition serves this much of its rate at once.
const BURST_S: f64 = 0.25;
/// Latency is log-normal, with the 95th percentile at 2.5 medians, and a rare tail far beyond that.
const LATENCY_SIGMA: f64 = 0.557;
const TAIL_SHARE: f64 = 1e-4;
const TAIL_MEDIANS: (f64, f64) = (33.0, 333.0);

/// How long the driver keeps trying a store that fails.
pub const PATIENCE_S: f64 = 300.0;

/// A folder, which decides the partition of its keys.
#[derive(Clone, Copy, Hash)]
pub struct Folder(pub u64);

/// A request.
#[derive(Clone, Copy, PartialEq)]
pub enum Op {
    /// A GET or a HEAD, up to its first byte.
    Get,
    List,
    /// A conditional PUT of this many bytes.
    Put(u64),
    /// A bulk delete of this many keys.
    Delete(usize),
}

/// The token buckets of each partition, for reads and for writes: the tokens, and when they were counted.
#[derive(Default)]
pub struct Limits(RefCell<BTreeMap<(u64, bool), (f64, f64)>>);

/// A worker or a laptop, with its link.
pub struct Client {
    pub world: Rc<World>,
    pub down: Rc<Lane>,
    pub up: Rc<Lane>,
    pub round_trip_s: f64,
    /// Its own requests.
    pub usage: Cell<Usage>,
    is_worker: bool,
}

impl Op {
    fn is_write(self) -> bool {
        matches!(self, Self::Put(_) | Self::Delete(_))
    }
}

impl Client {
    /// A worker that runs at `speed` times the usual.
    pub fn worker(world: &Rc<World>, speed: f64) -> Self {
        let conditions = &world.scenario.conditions;
        let down = Rc::new(Lane::new(conditions.link * speed));
        let up = if conditions.shared_link {
            down.clone()
        } else {
            Rc::new(Lane::new(conditions.link * speed))
        };
        Self {
            world: world.clone(),
            down,
            up,
            round_trip_s: 0.0,
            usage: Cell::default(),
            is_worker: true,
        }
    }

    pub fn laptop(world: &Rc<World>) -> Self {
        let conditions = &world.scenario.conditions;
        let [down, up] = [(); 2].map(|()| Rc::new(Lane::new(conditions.client_link)));
        let round_trip_s = conditions.client_round_trip.as_secs_f64();
        Self {
            world: world.clone(),
            down,
            up,
            round_trip_s,
            usage: Cell::default(),
            is_worker: false,
        }
    }

    /// Makes a request, and calls `effect` at the moment that the store carries it out. If the reply to a write is
    /// lost, the request is made again, and so `effect` is called again.
    pub async fn request<T>(
        &self,
        op: Op,
        folder: Folder,
        mut effect: impl FnMut() -> T,
    ) -> Result<T, Stop> {
        let world = &*self.world;
        let (mut failing_s, mut back_off_s) = (0.0, BACK_OFF_S.0);
        loop {
            if !self.is_worker && world.conditions.borrow().faults.expired_credentials {
                return Err(Stop::Halt("the credentials have expired".into()));
            }
            let admitted = self.is_admitted(op, folder);
            let latency_s = self.latency_s(op, folder);
            // A refusal comes before the body has got far.
            sleep(self.send_s(if admitted { op } else { Op::Get }) + self.round_trip_s + latency_s)
                .await;
            if admitted {
                let result = effect();
                if !op.is_write() || self.is_acknowledged().await {
                    return Ok(result);
                }
            }
            let wait_s = back_off_s * world.between(0.25, 1.0);
            failing_s += latency_s + wait_s;
            if failing_s
                > if self.is_worker {
                    WORKER_PATIENCE_S
                } else {
                    PATIENCE_S
                }
            {
                return Err(Stop::Wait("the store does not answer".into()));
            }
            sleep(wait_s).await;
            back_off_s = (2.0 * back_off_s).min(BACK_OFF_S.1);
        }
    }

    /// Lists those of `keys` that `exist`, a page at a time.
    pub async fn list<K>(
        &self,
        folder: Folder,
        keys: impl Iterator<Item = K>,
        exist: impl Fn(&K) -> bool,
    ) -> Result<Vec<K>, Stop> {
        let (mut keys, mut found) = (keys.filter(exist), Vec::new());
        loop {
            let short = self.world.strikes(|now| now.faults.short_page);
            let most = if short {
                self.world.between(0.0, 20.0) as usize
            } else {
                PAGE_KEYS
            };
            let before = found.len();
            let page = || {
                found.extend(keys.by_ref().take(most));
                keys.size_hint().1 == Some(0)
            };
            let is_last = self.request(Op::List, folder, page).await?;
            self.down
                .pass(REPLY_BYTES + LISTED_KEY_BYTES * (found.len() - before) as u64)
                .await;
            if is_last {
                return Ok(found);
            }
        }
    }

    /// Lists which of `cells` are stored, with the pages side by side. A page that has room runs on into later cells.
    pub async fn stored(
        &self,
        job: &Job,
        step: StepId,
        cells: Range<u32>,
    ) -> Result<Vec<u32>, Stop> {
        let page = async |start: u32| {
            let end = cells.end.min(start + PAGE_KEYS as u32);
            let keys = (start..job.step(step).cells).filter(|&cell| job.get(step, cell).is_some());
            let listed = self
                .list(job.folder(step), keys.take((end - start) as usize), |_| {
                    true
                })
                .await?;
            Ok(listed
                .into_iter()
                .filter(|&cell| cell < end)
                .collect::<Vec<_>>())
        };
        stream::iter(cells.clone().step_by(PAGE_KEYS).map(page))
            .buffered(PAGES_AT_ONCE)
            .try_concat()
            .await
    }

    /// Books the link for sending `op`. A worker's headers are too small to matter.
    fn send_s(&self, op: Op) -> f64 {
        let header_bytes = if self.is_worker { 0 } else { REQUEST_BYTES };
        match op {
            Op::Put(bytes) => self.up.book(header_bytes + bytes),
            Op::Delete(keys) if !self.is_worker => {
                self.up.book(header_bytes + DELETED_KEY_BYTES * keys as u64)
            }
            Op::Get | Op::List if !self.is_worker => self.up.book(header_bytes),
            _ => 0.0,
        }
    }

    /// Decides whether the store takes a request, and bills it.
    fn is_admitted(&self, op: Op, folder: Folder) -> bool {
        let world = &*self.world;
        let faults = &world.conditions.borrow().faults;
        let refused_upload =
            || world.chance(faults.conflict) || world.chance(faults.request_timeout);
        if faults.outage
            || world.chance(faults.internal_error)
            || matches!(op, Op::Put(_)) && refused_upload()
        {
            return false;
        }
        let admitted =
            !world.chance(faults.slow_down) && self.take_tokens(op, folder, faults.rate_left);
        let mut used = Usage::default();
        match op {
            _ if !admitted => used.throttled = 1,
            Op::Get => used.requests.get = 1,
            Op::List => used.requests.list = 1,
            Op::Put(_) => used.requests.put = 1,
            Op::Delete(keys) => used.requests.delete = keys as u64,
        }
        *world.bill.borrow_mut() += used;
        used += self.usage.get();
        self.usage.set(used);
        admitted
    }

    fn take_tokens(&self, op: Op, folder: Folder, rate_left: f64) -> bool {
        let conditions = &self.world.scenario.conditions;
        let partition = match conditions.partitions {
            Partitions::Hashed(count) if count.get() == 1 => 0,
            Partitions::Hashed(count) => {
                let mut hasher = DefaultHasher::new();
                (conditions.seed, folder).hash(&mut hasher);
                hasher.finish() % u64::from(count.get())
            }
            Partitions::PerPrefix => folder.0,
        };
        let per_s = if op.is_write() {
            conditions.writes_per_second
        } else {
            conditions.reads_per_second
        };
        let (per_s, now_s) = (f64::from(per_s) * rate_left, self.world.now_s());
        let burst = (per_s * BURST_S).ceil();
        let mut buckets = self.world.limits.0.borrow_mut();
        let (tokens, counted_s) = buckets
            .entry((partition, op.is_write()))
            .or_insert((burst, now_s));
        *tokens = burst.min(*tokens + (now_s - std::mem::replace(counted_s, now_s)) * per_s);
        let admitted = *tokens >= 1.0;
        if admitted {
            // A bulk delete is admitted on one token, and leaves a debt for the rest.
            *tokens -= if let Op::Delete(keys) = op {
                keys as f64
            } else {
                1.0
            };
        }
        admitted
    }

    /// The time to the first byte. A read that is late is sent a second time, and the first answer wins.
    fn latency_s(&self, op: Op, folder: Folder) -> f64 {
        let world = &*self.world;
        let median_s = world.scenario.conditions.latency.as_secs_f64();
        let draw_s = || {
            let faults = &world.conditions.borrow().faults;
            let medians = match world.chance(TAIL_SHARE) {
                true => world.between(TAIL_MEDIANS.0, TAIL_MEDIANS.1),
                false => (LATENCY_SIGMA * world.normal()).exp(),
            };
            median_s * medians
                + if world.chance(faults.stall) {
                    faults.stall_time.as_secs_f64()
                } else {
                    0.0
                }
        };
        let (first_s, hedge_s) = (draw_s(), (5.0 * median_s).max(0.2));
        let hedged = !op.is_write() && first_s > hedge_s && self.is_admitted(op, folder);
        if hedged {
            first_s.min(hedge_s + draw_s())
        } else {
            first_s
        }
    }

    async fn is_acknowledged(&self) -> bool {
        if self.world.strikes(|now| now.faults.slow_ack) {
            let stall_s = self
                .world
                .conditions
                .borrow()
                .faults
                .stall_time
                .as_secs_f64();
            sleep(stall_s).await;
        }
        !self.world.strikes(|now| now.faults.lost_reply)
    }
}
