//! What all the tasks of one simulation share.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use skysort_local_cloud::{Conditions, Servers};
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

use crate::functions::Launcher;
use crate::scenario::Scenario;
use crate::store::{Objects, RateLimits};
use crate::tenant::Tenant;
use crate::time::sleep;

/// Latency is log-normal, with the 95th percentile at 2.5 medians, and a rare tail far beyond that.
/// As on the stand-in.
const LATENCY_SIGMA: f64 = 0.557;
const TAIL_SHARE: f64 = 1e-4;
const TAIL_MEDIANS: Range<f64> = 33.3..333.3;

/// One account, with its buckets and one function.
pub struct World {
    /// What is sorted, and the limits of the cloud. They never change.
    pub scenario: Scenario,
    /// The only objects that tenants share.
    pub tickets: Mutex<Objects>,
    pub tenants: Mutex<Vec<Weak<Tenant>>>,
    pub limits: RateLimits,
    pub servers: Servers,
    pub launcher: Launcher,
    /// The writes that have been sent whole, and have yet to take effect.
    pub writes: TaskTracker,
    faults: Mutex<Arc<Faults>>,
    dice: Mutex<SmallRng>,
    origin: Instant,
}

/// What goes wrong at the moment. A fault history changes it as it goes.
#[derive(Clone, Debug)]
pub struct Faults {
    pub store: skysort_local_cloud::StoreFaults,
    pub functions: skysort_local_cloud::FunctionConditions,
    /// The share of merged cells whose records a worker changes in its own memory, where no
    /// block's checksum sees it.
    pub garble: f64,
    pub defect: Option<Defect>,
    /// Whether Lambda answers each Invoke of a worker with 500, and starts none.
    pub fails_invokes: bool,
    /// Whether deletions take only the usual latency, whatever holds up other requests.
    pub spares_deletions: bool,
}

/// A way in which a store can break its contract. No promise survives one, so they show that a
/// history's checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// A write that is to create an object replaces one.
    IgnoresIfNoneMatch,
    /// A read that is pinned to one version of an object gets another.
    IgnoresIfMatch,
}

impl From<&Conditions> for Faults {
    fn from(conditions: &Conditions) -> Self {
        Self {
            store: conditions.faults.clone(),
            functions: conditions.functions.clone(),
            garble: 0.0,
            defect: None,
            fails_invokes: false,
            spares_deletions: false,
        }
    }
}

impl World {
    pub fn new(scenario: Scenario) -> Arc<Self> {
        let conditions = &scenario.conditions;
        Arc::new(Self {
            tickets: Mutex::default(),
            tenants: Mutex::default(),
            limits: RateLimits::new(conditions),
            servers: Servers::new(conditions.seed),
            launcher: Launcher::new(&conditions.functions),
            writes: TaskTracker::new(),
            faults: Mutex::new(Arc::new(conditions.into())),
            dice: Mutex::new(SmallRng::seed_from_u64(conditions.seed)),
            origin: Instant::now(),
            scenario,
        })
    }

    pub fn conditions(&self) -> &Conditions {
        &self.scenario.conditions
    }

    pub fn faults(&self) -> Arc<Faults> {
        self.faults.lock().clone()
    }

    pub fn set_faults(&self, faults: Faults) {
        *self.faults.lock() = Arc::new(faults);
    }

    /// The time since the simulation began.
    pub fn elapsed(&self) -> Duration {
        self.origin.elapsed()
    }

    /// Waits until the last worker has stopped, and the last write has taken effect.
    pub async fn settle(&self) {
        while self.launcher.running() > 0 || !self.writes.is_empty() {
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// The source of every random draw.
    pub fn dice(&self) -> MutexGuard<'_, SmallRng> {
        self.dice.lock()
    }

    /// Draws whether something happens that does so in this `share` of cases.
    pub fn chance(&self, share: f64) -> bool {
        share > 0.0 && self.dice().random_bool(share)
    }

    /// Draws whether a fault strikes, and where in `places`.
    pub fn chance_at(&self, share: f64, places: Range<usize>) -> Option<usize> {
        (!places.is_empty() && self.chance(share)).then(|| self.dice().random_range(places))
    }

    /// Draws the time to the store's first byte.
    pub fn latency(&self) -> Duration {
        let mut dice = self.dice();
        let medians = if dice.random_bool(TAIL_SHARE) {
            dice.random_range(TAIL_MEDIANS)
        } else {
            (LATENCY_SIGMA * dice.sample::<f64, _>(StandardNormal)).exp()
        };
        self.conditions().latency.mul_f64(medians)
    }

    /// A uniform draw from nothing to `longest`.
    pub fn up_to(&self, longest: Duration) -> Duration {
        longest.mul_f64(self.dice().random())
    }
}
