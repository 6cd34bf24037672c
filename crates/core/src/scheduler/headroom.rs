//! Larger workers for the cells at which one has run out of memory, and for a kind of work that has
//! asked for more.
//!
//! The task's own memory stays as it was, so its cells keep their bytes, and all that is added is
//! spare.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Reason, Ticket, Tuning};
use crate::formats::session::Launch;
use crate::platform::Platform;
use crate::step::Kind;

#[derive(Debug, Default)]
pub(super) struct Headroom {
    /// The memory that a kind of work has been granted, and when. Its other cells are likely to
    /// need as much.
    grants: BTreeMap<Kind, (u64, Duration)>,
}

impl Headroom {
    /// The memory that work of `kind` may use, if it was planned with `memory_bytes`.
    pub fn granted(&self, kind: Kind, memory_bytes: u64) -> u64 {
        (self.grants.get(&kind)).map_or(memory_bytes, |&(bytes, _)| bytes.max(memory_bytes))
    }

    /// Whether a worker of `kind` that `started` then had less than the next will have.
    pub fn has_grown_since(&self, kind: Kind, started: Duration) -> bool {
        (self.grants.get(&kind)).is_some_and(|&(_, at)| started < at)
    }

    /// Grants work of `kind` the memory that it `wants`, or as much as the platform allows.
    pub fn grant(&mut self, kind: Kind, wants: u64, now: Duration, platform: &Platform) {
        let bytes = wants.max(platform.billed_bytes(wants));
        (self.grants).insert(kind, (bytes.min(platform.memory_bytes), now));
    }
}

/// The signs that workers of one command have had too little memory.
///
/// Lambda may kill such a worker and say why. But it may also let it hang, and then only its silence
/// shows, until the kernel or the function's timeout ends it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Shortages {
    killed: Vec<Launch>,
    /// The workers that were replaced for their silence.
    silent: BTreeMap<Ticket, Launch>,
    /// How many workers of each size have hung.
    hangs: BTreeMap<u64, u32>,
}

impl Shortages {
    /// Takes in that the worker of `launch` was killed for the memory that it took.
    pub fn on_kill(&mut self, launch: Launch) {
        self.killed.push(launch);
    }

    /// Takes in that the worker of `ticket` is replaced for its silence.
    pub fn on_silence(&mut self, ticket: Ticket, launch: Launch) {
        self.silent.insert(ticket, launch);
    }

    /// Takes in that the worker of `launch` has hung until it was killed.
    pub fn on_hang(&mut self, launch: Launch) {
        self.killed.push(launch);
        *self.hangs.entry(launch.memory_bytes).or_default() += 1;
    }

    /// The smallest size of worker for `launch` that has not proved too small, or else the largest.
    pub fn size(&self, launch: &Launch, platform: &Platform, tuning: &Tuning) -> u64 {
        let overlaps = |other: &&Launch| {
            (other.kind, other.pass, other.series) == (launch.kind, launch.pass, launch.series)
                && other.first_cell < launch.first_cell + launch.cells
                && launch.first_cell < other.first_cell + other.cells
        };
        let is_too_small = |size: u64| {
            let has_size = |other: &&Launch| other.memory_bytes >= size;
            let silent = self.silent.values();
            let hangs = self.hangs.get(&size);
            hangs.is_some_and(|&count| count >= tuning.most_hangs)
                || self.killed.iter().filter(has_size).any(|it| overlaps(&it))
                || launch.reason != Reason::First
                    && silent.filter(has_size).filter(overlaps).count() >= tuning.most_silences
        };
        let mut size = platform.billed_bytes(launch.memory_bytes);
        while platform.billed_bytes(size + 1) > size && is_too_small(size) {
            // Sizes that lie closer than this are for the processor's sake, and would only cost another try.
            size = platform.billed_bytes(size + size / 5);
        }
        size
    }
}
