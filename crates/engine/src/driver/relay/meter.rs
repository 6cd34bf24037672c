//! What a relay's drivers use. Only the one on duty has a session, which bills its standbys too.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skysort_core::cost::Usage;
use skysort_core::relay::{BEAT, STANDBY_BEAT, UNSAVED};
use tokio::time::Instant;

use super::records::Standby;
use crate::store::Stores;

/// One invocation of the driver's function.
#[derive(Clone)]
pub(super) struct Tenure {
    pub driver: u32,
    pub started: Instant,
    pub memory_bytes: u64,
    /// Its way to the relay's records. The job's requests go another.
    pub stores: Stores,
}

/// What a successor must know so that all is billed once.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Carried {
    /// The last standby, and what it has been billed.
    billed: Option<(u32, Usage)>,
    /// What drivers have used that is in no session.
    unbilled: Usage,
}

/// The sum for one shift.
pub(super) struct Meter {
    tenure: Tenure,
    carried: Carried,
    /// Each standby's last record, and when that was first seen.
    standbys: BTreeMap<u32, (Standby, Instant)>,
    latest: Option<u32>,
}

impl Tenure {
    pub fn age(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn usage(&self) -> Usage {
        let mut usage = self.stores.usage();
        usage.invocations += 1;
        usage.add_time(self.memory_bytes, self.age().as_secs_f64());
        usage
    }
}

impl Carried {
    pub fn unbilled(usage: Usage) -> Self {
        Self {
            billed: None,
            unbilled: usage,
        }
    }
}

impl Meter {
    pub fn new(tenure: Tenure, carried: Carried) -> Self {
        Self {
            tenure,
            carried,
            standbys: BTreeMap::new(),
            latest: None,
        }
    }

    /// Takes in the record of another driver.
    pub fn see(&mut self, standby: Standby) {
        let known = self.standbys.get(&standby.driver);
        if known.is_none_or(|(known, _)| known.beat < standby.beat) {
            (self.standbys).insert(standby.driver, (standby, Instant::now()));
        }
        self.latest = Some(standby.driver);
    }

    /// What this shift's session must bill, besides the job's own requests.
    pub fn usage(&self) -> Usage {
        let mut usage = self.carried.unbilled;
        let standbys = self.standbys.keys().map(|&it| (it, self.used_by(it)));
        for (driver, used) in standbys.chain([(self.tenure.driver, self.tenure.usage())]) {
            let billed = self.carried.billed.filter(|(it, _)| *it == driver);
            usage += billed.map_or(used, |(_, billed)| used.without(billed));
        }
        usage
    }

    /// What to tell a successor, if this driver `has_session` or has none.
    pub fn carried(&self, has_session: bool) -> Carried {
        let latest = self.latest.map(|it| (it, self.used_by(it)));
        let mut unbilled = match has_session {
            true => Usage::default(),
            false => self.usage(),
        };
        unbilled.add_time(self.tenure.memory_bytes, UNSAVED.as_secs_f64());
        Carried {
            billed: latest.or(self.carried.billed),
            unbilled,
        }
    }

    /// A standby that has not left has run on since its record, at most until the next was due.
    fn used_by(&self, driver: u32) -> Usage {
        let (
            Standby {
                mut usage,
                has_left,
                ..
            },
            seen,
        ) = self.standbys[&driver];
        if !has_left {
            let since = (seen.elapsed() + BEAT / 2).min(STANDBY_BEAT);
            usage.requests.get += (2.0 * since.div_duration_f64(BEAT)) as u64;
            usage.add_time(self.tenure.memory_bytes, since.as_secs_f64());
        }
        usage
    }
}
