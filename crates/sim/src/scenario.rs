//! A sort to simulate.

use std::sync::Arc;

use futures::future::try_join_all;
use skysort_core::cost::Usage;
use skysort_core::planner::Prefer;
use skysort_core::records::{Generator, Keys, Layout};
use skysort_core::scheduler::Tuning;
use skysort_core::table::Compression;
use skysort_engine::Sorted;
use skysort_local_cloud::Conditions;

use crate::data::Clicks;
use crate::figures::Figures;
use crate::laptop::Command;
use crate::tenant::Tenant;
use crate::time;
use crate::world::World;

/// What is sorted, how, and on what cloud.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The size of each job's input. A table's is that of its plain text, and Parquet counts as
    /// CSV.
    pub bytes: u64,
    /// The size of its files, likewise.
    pub input_file_bytes: u64,
    /// How it divides into records, unless it is a table.
    pub layout: Layout,
    /// The table that it is, if it is one.
    pub table: Option<Clicks>,
    /// How the result is compressed, unless it is a table.
    pub compression: Compression,
    /// How its keys are distributed.
    pub keys: Keys,
    /// How many such jobs start together, on one bucket and one quota.
    pub jobs: u32,
    /// The most workers that a job may run at once.
    pub workers: Option<u32>,
    /// The number of passes, if the planner is not to choose.
    pub passes: Option<u8>,
    /// The size of the result's files, if the planner is not to choose.
    pub file_bytes: Option<u64>,
    /// What the planner puts first.
    pub prefer: Prefer,
    /// What the planner is told of a worker's link. It is never told the true one.
    pub worker_link: Option<f64>,
    /// Whether each worker has a core of its own, as on the stand-in, and not Lambda's share for
    /// its memory.
    pub whole_cores: bool,
    /// Whether to ask for the first job's status afterwards.
    pub asks_status: bool,
    /// The scheduler's settings.
    pub tuning: Tuning,
    /// The cloud.
    pub conditions: Conditions,
}

/// Why a scenario gives no figures.
#[derive(Debug, thiserror::Error)]
pub enum SimulationError {
    /// There is nothing to sort.
    #[error("the input must hold at least one record")]
    Empty,
    /// The driver refused the job.
    #[error(transparent)]
    Refused(skysort_engine::Error),
    /// The job stopped, as the product would.
    #[error("the job stopped after {0:.0} simulated seconds: {1}")]
    Stopped(f64, skysort_engine::Error),
}

impl Scenario {
    /// One job of `bytes` of uniform keys in files of 1 GB, with all choices left to the planner.
    pub fn new(bytes: u64, conditions: Conditions) -> Self {
        Self {
            bytes,
            input_file_bytes: 1_000_000_000,
            layout: Layout::default(),
            table: None,
            compression: Compression::None,
            keys: Keys::Uniform,
            jobs: 1,
            workers: None,
            passes: None,
            file_bytes: None,
            prefer: Prefer::default(),
            worker_link: None,
            whole_cores: false,
            asks_status: false,
            tuning: Tuning::DEFAULT,
            conditions,
        }
    }

    /// How many records the input has. A table may have a few less, so that its files are equal.
    pub fn records(&self) -> u64 {
        match self.table {
            Some(clicks) => self.bytes / Generator::click_bytes(clicks.format),
            None => self.layout.count(self.bytes),
        }
    }
}

/// Runs `scenario` from its commands to the end of its last worker.
pub fn simulate(scenario: &Scenario) -> Result<Figures, SimulationError> {
    if scenario.records() == 0 {
        return Err(SimulationError::Empty);
    }
    time::run(async {
        let world = World::new(scenario.clone());
        let tenants: Vec<_> = (0..scenario.jobs.max(1))
            .map(|number| Tenant::new(&world, number, false))
            .collect();
        let commands: Vec<_> = tenants.iter().map(Command::new).collect();
        let results = try_join_all(commands.iter().map(|command| sort(&world, command))).await?;
        world.settle().await;

        let (plan, forecast) = commands[0].plan().expect("a new job is planned");
        let mut figures = Figures {
            plan,
            forecast,
            records: world.data.records(),
            input_bytes: world.data.bytes(),
            record_bytes: world.data.records() * world.data.record_bytes(),
            seconds: 0.0,
            usage: Usage::default(),
            reported_usage: Usage::default(),
            longest_invocation_s: world.launcher.longest().as_secs_f64(),
            passes: tenants[0].timeline.lock().passes.clone(),
            status: None,
        };
        for (tenant, sorted) in tenants.iter().zip(results) {
            figures.seconds = figures.seconds.max(sorted.seconds);
            figures.usage += *tenant.bill.lock();
            figures.reported_usage += sorted.bill.usage;
        }
        if scenario.asks_status {
            let status = Command::new(&tenants[0]).status().await;
            let stopped = |error| SimulationError::Stopped(figures.seconds, error);
            figures.status = Some(status.map_err(stopped)?);
        }
        Ok(figures)
    })
}

async fn sort(world: &Arc<World>, command: &Command) -> Result<Sorted, SimulationError> {
    command.sort(false).await.map_err(|error| {
        if command.plan().is_none() && !error.is_resumable() {
            SimulationError::Refused(error)
        } else {
            SimulationError::Stopped(world.elapsed().as_secs_f64(), error)
        }
    })
}
