//! What a client has asked of the store, and what is holding it up.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use skysort_core::cost::Usage;
use tokio::time::Instant;

use super::{Op, lock};
use crate::store::Fault;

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
}

#[derive(Debug, Default)]
pub(in crate::store) struct Meter(Mutex<Counts>);

#[derive(Debug, Default)]
struct Counts {
    usage: Usage,
    traffic: Traffic,
    /// How many requests are held up, and since when there have been any.
    holdups: u32,
    held_up_since: Option<Instant>,
    /// The last failure of each request that has been failing for a while, by its number.
    troubles: BTreeMap<u64, String>,
}

/// A try that is under way. One that is dropped unanswered is billed, since the store most likely
/// served it.
pub(super) struct Try<'a> {
    meter: &'a Meter,
    op: Option<Op>,
}

/// A request that the store is holding up, until this is dropped.
pub(in crate::store) struct Holdup<'a> {
    meter: &'a Meter,
    request: u64,
}

impl Meter {
    pub fn usage(&self) -> Usage {
        lock(&self.0).usage
    }

    pub fn traffic(&self) -> Traffic {
        let counts = lock(&self.0);
        let ongoing = counts.held_up_since.map(|since| since.elapsed());
        Traffic {
            held_up: counts.traffic.held_up + ongoing.unwrap_or_default(),
            ..counts.traffic
        }
    }

    /// The last failure of the oldest request that is in trouble.
    pub fn trouble(&self) -> Option<String> {
        lock(&self.0).troubles.values().next().cloned()
    }

    pub fn add_read(&self, bytes: u64) {
        lock(&self.0).traffic.read_bytes += bytes;
    }

    pub fn add_written(&self, bytes: u64) {
        lock(&self.0).traffic.written_bytes += bytes;
    }

    pub(super) fn start(&self, op: Op) -> Try<'_> {
        Try {
            meter: self,
            op: Some(op),
        }
    }

    pub(super) fn hold_up(&self, request: u64) -> Holdup<'_> {
        let mut counts = lock(&self.0);
        counts.holdups += 1;
        counts.held_up_since.get_or_insert_with(Instant::now);
        Holdup {
            meter: self,
            request,
        }
    }
}

impl Try<'_> {
    /// S3 bills every answer but its own errors, a 404 and a 412 too.
    pub fn end(mut self, fault: Option<&Fault>) {
        match fault {
            Some(Fault::Throttled) => {
                let mut counts = lock(&self.meter.0);
                counts.usage.throttled += 1;
                counts.traffic.refused_writes += u64::from(self.op == Some(Op::Put));
                self.op = None;
            }
            Some(Fault::Transient(_)) => self.op = None,
            _ => {}
        }
    }
}

impl Drop for Try<'_> {
    fn drop(&mut self) {
        let requests = &mut lock(&self.meter.0).usage.requests;
        match self.op {
            Some(Op::Get) => requests.get += 1,
            Some(Op::List) => requests.list += 1,
            Some(Op::Put) => requests.put += 1,
            Some(Op::Delete { keys }) => requests.delete += keys,
            Some(Op::Chore) | None => {}
        }
    }
}

impl Holdup<'_> {
    pub(super) fn report(&self, trouble: String) {
        lock(&self.meter.0).troubles.insert(self.request, trouble);
    }
}

impl Drop for Holdup<'_> {
    fn drop(&mut self) {
        let mut counts = lock(&self.meter.0);
        counts.troubles.remove(&self.request);
        counts.holdups -= 1;
        if counts.holdups == 0
            && let Some(since) = counts.held_up_since.take()
        {
            counts.traffic.held_up += since.elapsed();
        }
    }
}
