//! What a client has asked of the store, and what is holding it up.

use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use skysort_core::cost::{Requests, Usage};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{Op, lock};
use crate::Fault;
use crate::http::{Departure, Link};

/// So many tries in a row whose connections broke show that the store was down, and served none.
const OUTAGE_TRIES: usize = 8;

/// A client's traffic so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes of objects that were read.
    pub read_bytes: u64,
    /// Bytes of objects that were stored.
    pub written_bytes: u64,
    /// Writes that were refused with 503. A limit on reads causes none.
    pub refused_writes: u64,
    /// The time during which the store held up at least one request: by refusing it, failing it or
    /// falling silent.
    pub held_up: Duration,
    /// The part of that in which a request was in trouble, up to the end of the last such time.
    pub troubled: Duration,
    /// How many requests now wait at a place that has left a second request unanswered too.
    pub jammed: u32,
}

/// Whether a client can afford these requests and so many downloaded bytes, in all.
type Affords = dyn Fn(Requests, u64) -> bool + Send + Sync;

#[derive(Default)]
pub(crate) struct Meter {
    counts: Mutex<Counts>,
    affords: OnceLock<Box<Affords>>,
    /// Set if the requests go over a network.
    link: OnceLock<Link>,
    /// Told of each try as it starts.
    started: Notify,
}

#[derive(Debug, Default)]
struct Counts {
    usage: Usage,
    /// The requests of `usage` and `doubtful`, and the tries that are under way.
    committed: Requests,
    /// How many tries have broken since the store last answered one.
    broken: usize,
    /// Those of them that are billed at its next answer, unless an outage is shown first.
    doubtful: Vec<Op>,
    traffic: Traffic,
    /// How many requests are held up, and since when there have been any.
    holdups: u32,
    held_up_since: Option<Instant>,
    /// The last failure of each request that has been failing for a while, by its number.
    troubles: BTreeMap<u64, String>,
    troubled_since: Option<Instant>,
}

/// A try that is under way. One that is dropped unanswered is billed, since the store most likely
/// served it, unless it was still waiting for a connection.
pub(super) struct Try<'a> {
    meter: &'a Meter,
    op: Op,
    is_billed: bool,
    pub departure: Departure,
}

/// A request that the store is holding up, until this is dropped.
pub(crate) struct Holdup<'a> {
    meter: &'a Meter,
    request: u64,
    is_jammed: bool,
}

impl Meter {
    pub fn usage(&self) -> Usage {
        lock(&self.counts).usage
    }

    pub fn traffic(&self) -> Traffic {
        let counts = lock(&self.counts);
        let ongoing = counts.held_up_since.map(|since| since.elapsed());
        Traffic {
            held_up: counts.traffic.held_up + ongoing.unwrap_or_default(),
            ..counts.traffic
        }
    }

    /// The last failure of the oldest request that is in trouble.
    pub fn trouble(&self) -> Option<String> {
        lock(&self.counts).troubles.values().next().cloned()
    }

    pub fn watch(&self, link: Link) {
        assert!(self.link.set(link).is_ok(), "a client has one link");
    }

    /// What has arrived on the client's sockets, whether or not it can be read yet.
    pub fn arrived_bytes(&self) -> u64 {
        self.link.get().map_or(0, Link::arrived_bytes)
    }

    pub fn add_read(&self, bytes: u64) {
        lock(&self.counts).traffic.read_bytes += bytes;
    }

    pub fn add_written(&self, bytes: u64) {
        lock(&self.counts).traffic.written_bytes += bytes;
    }

    /// The requests that will have been billed if every try that is under way is served.
    pub fn committed(&self) -> Requests {
        lock(&self.counts).committed
    }

    pub async fn until_committed(&self, is_enough: impl Fn(Requests) -> bool) {
        loop {
            let started = self.started.notified();
            if is_enough(self.committed()) {
                return;
            }
            started.await;
        }
    }

    pub fn limit(&self, affords: Box<Affords>) {
        assert!(self.affords.set(affords).is_ok(), "a client has one limit");
    }

    pub(super) fn start(&self, op: Op) -> Result<Try<'_>, Fault> {
        let mut counts = lock(&self.counts);
        let mut committed = counts.committed;
        tally(&mut committed, op, u64::saturating_add);
        let read_bytes = counts.traffic.read_bytes;
        if (self.affords.get()).is_some_and(|affords| !affords(committed, read_bytes)) {
            return Err(Fault::Unaffordable);
        }
        counts.committed = committed;
        self.started.notify_waiters();
        Ok(Try {
            meter: self,
            op,
            is_billed: true,
            departure: Departure::default(),
        })
    }

    pub(super) fn hold_up(&self, request: u64) -> Holdup<'_> {
        let mut counts = lock(&self.counts);
        counts.holdups += 1;
        counts.held_up_since.get_or_insert_with(Instant::now);
        Holdup {
            meter: self,
            request,
            is_jammed: false,
        }
    }
}

impl Try<'_> {
    /// S3 bills every answer but its own errors, a 404 and a 412 too.
    pub fn end(mut self, fault: Option<&Fault>) {
        match fault {
            Some(Fault::Throttled) => {
                let mut counts = lock(&self.meter.counts);
                counts.usage.throttled += 1;
                counts.traffic.refused_writes += u64::from(matches!(
                    self.op,
                    Op::Put | Op::Post { .. } | Op::Copy { .. }
                ));
                self.is_billed = false;
            }
            Some(Fault::Transient(_)) => self.is_billed = false,
            Some(Fault::Unanswered(_)) => {
                lock(&self.meter.counts).on_broken(self.op);
                self.is_billed = false;
            }
            _ => lock(&self.meter.counts).on_answer(),
        }
    }
}

impl Counts {
    fn on_broken(&mut self, op: Op) {
        self.broken += 1;
        self.doubtful.push(op);
        tally(&mut self.committed, op, u64::saturating_add);
        if self.broken >= OUTAGE_TRIES {
            for op in self.doubtful.drain(..) {
                tally(&mut self.committed, op, u64::saturating_sub);
            }
        }
    }

    fn on_answer(&mut self) {
        self.broken = 0;
        for op in self.doubtful.drain(..) {
            tally(&mut self.usage.requests, op, u64::saturating_add);
        }
    }
}

impl Drop for Try<'_> {
    fn drop(&mut self) {
        let mut counts = lock(&self.meter.counts);
        match self.is_billed && !self.departure.is_pending() {
            true => tally(&mut counts.usage.requests, self.op, u64::saturating_add),
            false => tally(&mut counts.committed, self.op, u64::saturating_sub),
        }
    }
}

/// Applies `change` to the count that `op` is billed in.
fn tally(requests: &mut Requests, op: Op, change: fn(u64, u64) -> u64) {
    let (count, units) = match op {
        Op::Get => (&mut requests.get, 1),
        Op::List => (&mut requests.list, 1),
        Op::Put | Op::Post { .. } | Op::Copy { .. } => (&mut requests.put, 1),
        Op::Delete { keys } => (&mut requests.delete, keys),
        Op::Chore => return,
    };
    *count = change(*count, units);
}

impl Holdup<'_> {
    /// Says whether it counts among the [`jammed`](Traffic::jammed).
    pub fn set_jammed(&mut self, is_jammed: bool) {
        let was_jammed = std::mem::replace(&mut self.is_jammed, is_jammed);
        let jammed = &mut lock(&self.meter.counts).traffic.jammed;
        *jammed = *jammed + u32::from(is_jammed) - u32::from(was_jammed);
    }

    pub(super) fn report(&self, trouble: String) {
        let mut counts = lock(&self.meter.counts);
        counts.troubles.insert(self.request, trouble);
        counts.troubled_since.get_or_insert_with(Instant::now);
    }
}

impl Drop for Holdup<'_> {
    fn drop(&mut self) {
        let mut counts = lock(&self.meter.counts);
        counts.troubles.remove(&self.request);
        if counts.troubles.is_empty()
            && let Some(since) = counts.troubled_since.take()
        {
            counts.traffic.troubled += since.elapsed();
        }
        counts.traffic.jammed -= u32::from(self.is_jammed);
        counts.holdups -= 1;
        if counts.holdups == 0
            && let Some(since) = counts.held_up_since.take()
        {
            counts.traffic.held_up += since.elapsed();
        }
    }
}
