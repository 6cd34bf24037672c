//! Jobs drawn at random, on clouds that differ widely from what the planner assumes.
//!
//! Each must finish within [`SLACK`] times its floor, plus [`GRACE_S`]. The floor is the time that
//! the links need, or the time that the store needs for the requests that the same job makes on
//! the usual store, whichever is longer.

use std::fmt;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use skysort_core::records::Keys;
use skysort_local_cloud::{Conditions, from_arguments};

use crate::scenario::{Scenario, SimulationError, simulate};

/// How many times its floor a job may take.
pub const SLACK: f64 = 1.5;
/// How many seconds it may take on top.
pub const GRACE_S: f64 = 30.0;

/// A job that the lottery draws.
#[derive(Clone, Debug)]
pub struct Case {
    bytes: u64,
    file_bytes: u64,
    keys: (&'static str, Keys),
    /// The options that describe its workers and their faults.
    workers: String,
    /// Those that describe its store.
    store: String,
}

/// How a [`Case`] went.
#[derive(Clone, Copy, Debug)]
pub struct Verdict {
    /// From the command to the manifest.
    pub seconds: f64,
    /// The time that the links need for its passes.
    pub link_floor_s: f64,
    /// The time that its store needs for the requests.
    pub request_floor_s: f64,
}

impl Case {
    /// Draws each quantity evenly on a logarithmic scale.
    pub fn draw(seed: u64) -> Self {
        let mut dice = SmallRng::seed_from_u64(seed);
        let keys = *Keys::ALL.choose(&mut dice).expect("there are keys");
        let mut draw =
            |range: Range<f64>| dice.random_range(range.start.ln()..range.end.ln()).exp() as u64;
        let bytes = draw(1e4..2e6) * 1_000_000;
        Self {
            bytes,
            file_bytes: bytes / draw(10.0..100_000.0),
            keys,
            workers: format!(
                "--link {}MiB --concurrency {} --kill 1% --slow 1% --seed {seed} {ONE_BUCKET}",
                draw(10.0..101.0),
                draw(100.0..2001.0),
            ),
            store: format!(
                "--latency {}ms --reads-per-second {} --writes-per-second {} --idle-timeout {}s",
                draw(10.0..101.0),
                draw(550.0..11_000.0),
                draw(350.0..7000.0),
                draw(3.0..31.0),
            ),
        }
    }

    /// The size of its input.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Simulates it, and again on the usual store to count its requests.
    pub fn run(&self) -> Result<Verdict, SimulationError> {
        let scenario = self.scenario(&self.store);
        let figures = simulate(&scenario)?;
        let requests = simulate(&self.scenario(""))?.usage.requests;
        let cloud = &scenario.conditions;
        let fleet_bytes_per_s = f64::from(cloud.functions.concurrency) * cloud.link;
        let reads_s = (requests.get + requests.list) as f64 / f64::from(cloud.reads_per_second);
        Ok(Verdict {
            seconds: figures.seconds,
            link_floor_s: figures.passes.len() as f64 * self.bytes as f64 / fleet_bytes_per_s,
            request_floor_s: reads_s.max(requests.put as f64 / f64::from(cloud.writes_per_second)),
        })
    }

    fn scenario(&self, store: &str) -> Scenario {
        let options = format!("{} {store} {LAPTOP}", self.workers);
        let conditions: Conditions =
            from_arguments(options.split_whitespace()).expect("the options are valid");
        Scenario {
            input_file_bytes: self.file_bytes,
            keys: self.keys.1,
            ..Scenario::new(self.bytes, conditions)
        }
    }
}

/// The floor for requests is that of one bucket.
const ONE_BUCKET: &str = "--scratch-buckets 0";
/// The client that `skysort simulate` assumes.
const LAPTOP: &str = "--client-link 20Mbit --client-round-trip 80ms";

/// The options of `skysort simulate` that repeat it.
impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "--size {} --input-file-size {} --keys {} {} {}",
            self.bytes, self.file_bytes, self.keys.0, self.workers, self.store
        )
    }
}

impl Verdict {
    /// Its time, over the most that it may take.
    pub fn share_of_limit(&self) -> f64 {
        self.seconds / (SLACK * self.link_floor_s.max(self.request_floor_s) + GRACE_S)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:.2} of its limit: {:.0} s, against floors of {:.0} s for links and {:.0} s for requests",
            self.share_of_limit(),
            self.seconds,
            self.link_floor_s,
            self.request_floor_s
        )
    }
}
