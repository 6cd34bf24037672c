//! What a worker is asked in an examination, and what it answers.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::json;
use skysort_core::ENGINE_VERSION;
use skysort_core::cost::Usage;
use skysort_core::measured::Size;
use skysort_units as units;
use tokio::time::timeout;

use super::link::Gauge;
use super::permissions::{self, Check, Place, Who};
use super::{STORE_PATIENCE, connect, processor};
use crate::aws::SdkConfig;
use crate::error::{ErrorKind, Result};
use crate::store::{Store, Stores};

/// How long a measurement may take, beyond twice what it should.
const SLACK: Duration = Duration::from_secs(10);

/// The work of one invocation.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Order {
    /// Try each permission, with an empty object called `name`.
    Check {
        who: Who,
        places: Vec<Place>,
        name: String,
    },
    /// Measure the link with objects in `folder`, the processor, and perhaps the store's copies.
    Measure {
        place: Place,
        folder: String,
        duration: Duration,
        copies: bool,
    },
}

/// The reply to any number of orders.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    pub(super) checks: Vec<Check>,
    pub(super) sizes: Vec<Size>,
    pub(super) copy_bytes_per_s: Option<f64>,
    pub(super) usage: Usage,
}

impl Order {
    pub(super) fn payload(&self) -> Vec<u8> {
        let payload = json!({"engine": ENGINE_VERSION, "examination": self});
        payload.to_string().into()
    }

    /// The order in `payload`, if it is one and is of this version.
    pub fn parse(payload: &str) -> Option<Self> {
        // So a task, which may be large, is given up at its second field.
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Payload {
            engine: String,
            examination: Order,
        }
        let payload: Payload = serde_json::from_str(payload).ok()?;
        (payload.engine == ENGINE_VERSION).then_some(payload.examination)
    }

    /// How long a worker may take for it.
    pub(super) fn longest(&self) -> Duration {
        match self {
            Self::Check { .. } => SLACK,
            Self::Measure { duration, .. } => 10 * *duration + SLACK,
        }
    }

    /// Carries it out, on a worker with `memory_bytes`.
    pub async fn obey(&self, config: &SdkConfig, memory_bytes: u64) -> Findings {
        let patience = match self {
            Self::Check { .. } => STORE_PATIENCE,
            // Uploads that were cut off go on filling the link, and can stall the next for seconds.
            Self::Measure { .. } => self.longest(),
        };
        let stores = connect(config, patience);
        let mut findings = Findings::default();
        match self {
            Self::Check { who, places, name } => {
                findings.checks = permissions::check(*who, config, &stores, places, name).await;
            }
            Self::Measure {
                place,
                folder,
                duration,
                copies,
            } => {
                let measurement = Measurement {
                    place,
                    folder,
                    duration: *duration,
                    copies: *copies,
                    memory_bytes,
                };
                let outcome = measurement
                    .run(&stores, self.longest(), &mut findings)
                    .await;
                let size = format!("a worker with {}", units::memory(memory_bytes));
                (findings.checks).push(Check::new(Who::Workers, "measure", &size, outcome));
            }
        }
        findings.usage += stores.usage();
        findings
    }
}

struct Measurement<'a> {
    place: &'a Place,
    folder: &'a str,
    duration: Duration,
    copies: bool,
    memory_bytes: u64,
}

impl Measurement<'_> {
    async fn run(&self, stores: &Stores, limit: Duration, findings: &mut Findings) -> Result<()> {
        let store = self.place.open(stores)?;
        let gauge = Gauge::new(&store, self.folder, self.duration);
        let link = timeout(limit, gauge.measure()).await;
        let too_slow = || ErrorKind::Outage.error("the store is too slow to be measured");
        let link = link.unwrap_or_else(|_| Err(too_slow()));
        findings.usage.requests += gauge.requests();
        if self.copies && link.is_ok() {
            self.copy(&store, &gauge, findings).await;
        }
        // Meanwhile an upload that was cut off at its last byte lands, and so is deleted too.
        let processor = processor::measure(self.memory_bytes, self.duration / 3).await;
        store.delete_all(self.folder).await?;
        findings.sizes.push(Size {
            memory_bytes: self.memory_bytes,
            link_bytes_per_s: link?,
            processors: processor.share,
            processor_speed: processor.speed,
        });
        Ok(())
    }

    async fn copy(&self, store: &Store, gauge: &Gauge<'_>, findings: &mut Findings) {
        let speed = gauge.measure_copy().await;
        findings.copy_bytes_per_s = speed.as_ref().ok().copied();
        let check = Check::new(Who::Workers, "copy with a checksum", &store.url(""), speed);
        findings.checks.push(check.optional());
    }
}

impl Findings {
    pub(super) fn add(&mut self, other: Self) {
        self.checks.extend(other.checks);
        self.sizes.extend(other.sizes);
        self.copy_bytes_per_s = self.copy_bytes_per_s.or(other.copy_bytes_per_s);
        self.usage += other.usage;
    }
}

impl From<Check> for Findings {
    fn from(check: Check) -> Self {
        Self {
            checks: vec![check],
            ..Self::default()
        }
    }
}
