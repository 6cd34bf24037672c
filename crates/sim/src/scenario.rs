//! A sort to simulate, and the figures that come out.

use std::rc::Rc;

use futures::future::try_join_all;
use skysort_core::ENGINE_VERSION;
use skysort_core::cost::Usage;
use skysort_core::cuts::rank;
use skysort_core::formats::job::{self, Outcome};
use skysort_core::input::{Input, InputFile};
use skysort_core::names::JobId;
use skysort_core::plan::Plan;
use skysort_core::planner::{self, Forecast, PlanError, Problem};
use skysort_core::platform::Platform;
use skysort_core::records::{Keys, Layout};
use skysort_core::shape::Shape;
use skysort_local_cloud::Conditions;

use crate::driver::{Driver, Exit};
use crate::objects::{Job, Output};
use crate::time;
use crate::world::World;

/// What is sorted, how, and on what cloud.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The size of each job's input.
    pub bytes: u64,
    /// The size of its files.
    pub input_file_bytes: u64,
    /// How it divides into records.
    pub layout: Layout,
    /// How its keys are distributed.
    pub keys: Keys,
    /// How many such jobs start together, on one bucket and one quota.
    pub jobs: u32,
    /// As `--workers`.
    pub workers: Option<u32>,
    /// As `--passes`.
    pub passes: Option<u8>,
    /// As `--file-size`.
    pub file_bytes: Option<u64>,
    /// As `--worker-link`. The planner is never told the true one.
    pub worker_link: Option<f64>,
    /// A plan to use in place of the planner's.
    pub plan: Option<Plan>,
    /// Whether each worker has a core of its own, as on the stand-in, and not Lambda's share for its memory.
    pub whole_cores: bool,
    /// The cloud.
    pub conditions: Conditions,
}

/// What a scenario took.
#[derive(Clone, Debug)]
pub struct Figures {
    /// The plan of each job.
    pub plan: Plan,
    /// What the planner expected of one job.
    pub forecast: Forecast,
    /// From the commands to the last manifest.
    pub seconds: f64,
    /// The whole bill, up to the end of the clean-up and of the last worker.
    pub usage: Usage,
    /// The length of the longest invocation.
    pub longest_invocation_s: f64,
    /// The first job's passes.
    pub passes: Vec<PassFigures>,
}

/// The invocations that moved one pass's records.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PassFigures {
    /// When each was sent.
    pub starts_s: Vec<f64>,
    /// When each reply came that reported all its cells.
    pub ends_s: Vec<f64>,
    /// How many of the invocations had cells that had been handed out before.
    pub repeats: u64,
}

/// Why a scenario gives no figures.
#[derive(Debug, thiserror::Error)]
pub enum SimulationError {
    /// There is nothing to sort.
    #[error("the input must hold at least one record")]
    Empty,
    /// There is no plan.
    #[error(transparent)]
    Plan(#[from] PlanError),
    /// The job stopped, as the product would.
    #[error("the job stopped after {0:.0} simulated seconds: {1}")]
    Stopped(f64, String),
}

impl PassFigures {
    pub(crate) fn note_start(&mut self, now_s: f64, repeat: bool) {
        self.starts_s.push(now_s);
        self.repeats += u64::from(repeat);
    }
}

impl Scenario {
    /// One job of `bytes` of uniform keys in files of 1 GB, with all choices left to the planner.
    pub fn new(bytes: u64, conditions: Conditions) -> Self {
        Self {
            bytes,
            input_file_bytes: 1_000_000_000,
            layout: Layout::default(),
            keys: Keys::Uniform,
            jobs: 1,
            workers: None,
            passes: None,
            file_bytes: None,
            worker_link: None,
            plan: None,
            whole_cores: false,
            conditions,
        }
    }

    /// What the driver believes: the function's settings and the quota, which it can ask for, and guesses.
    pub(crate) fn platform(&self) -> Platform {
        let function = &self.conditions.functions;
        let guess = Platform::lambda(
            function.concurrency,
            function.memory_bytes,
            function.timeout.as_secs_f64(),
        );
        Platform {
            link_bytes_per_s: self.worker_link.unwrap_or(guess.link_bytes_per_s),
            ..guess
        }
    }

    pub(crate) fn input_files(&self) -> u64 {
        self.bytes
            .div_ceil(self.input_file_bytes.max(1))
            .min(self.layout.count(self.bytes))
            .min(u32::MAX.into())
    }

    fn files(&self) -> Vec<InputFile> {
        let (records, count) = (self.layout.count(self.bytes), self.input_files() as u32);
        let file = |number| {
            InputFile::new(
                format!("data-0123456789ab-{number:08}.dat"),
                (rank(records, count, number + 1) - rank(records, count, number))
                    * self.layout.record_size() as u64,
                format!("\"{number:032x}\""),
            )
        };
        (0..count).map(file).collect()
    }

    fn problem(&self, input: &Input) -> Problem {
        let Self {
            workers,
            passes,
            file_bytes,
            ..
        } = *self;
        Problem {
            workers,
            passes,
            file_bytes,
            ..Problem::new(self.layout, input)
        }
    }

    /// The plan that a job would follow.
    pub fn planned(&self) -> Result<Plan, PlanError> {
        let chosen = || planner::plan(&self.problem(&Input::new(&self.files())), &self.platform());
        self.plan.clone().map_or_else(chosen, Ok)
    }

    pub(crate) fn job(&self, input_version: u32, number: u64) -> Result<Job, PlanError> {
        let record = job::Job {
            scratch: Default::default(),
            id: JobId([0; 6]),
            engine: ENGINE_VERSION.into(),
            started_at: 0.0,
            input: "s3://bucket/input/".into(),
            files: self.files(),
            skipped: Vec::new(),
            layout: self.layout,
            plan: self.planned()?,
        };
        let shape = Shape::new(self.layout, Input::new(&record.files), &record.plan);
        Ok(Job::new(record, shape, input_version, number))
    }
}

/// Runs `scenario` from its commands to the end of its last worker.
pub fn simulate(scenario: &Scenario) -> Result<Figures, SimulationError> {
    if scenario.layout.count(scenario.bytes) == 0 {
        return Err(SimulationError::Empty);
    }
    let plan = scenario.planned()?;
    let forecast = Forecast::new(
        &scenario.problem(&Input::new(&scenario.files())),
        &scenario.platform(),
        &plan,
    );
    time::run(async {
        let world = World::new(
            Scenario {
                plan: Some(plan.clone()),
                ..scenario.clone()
            },
            None,
        );
        let sort = async |number| {
            let driver = Driver::new(
                &world,
                &Rc::new(Output {
                    number,
                    ..Output::default()
                }),
            );
            let job = driver.sort(false).await?;
            let seconds = world.now_s();
            driver
                .clean_up(&job, &Outcome::Committed { manifest_crc32: 0 })
                .await?;
            Ok((seconds, driver.passes.take()))
        };
        let jobs = try_join_all((0..u64::from(scenario.jobs.max(1))).map(sort)).await;
        let mut jobs = jobs.map_err(|(Exit::Halted(error) | Exit::Over(error))| {
            SimulationError::Stopped(world.now_s(), error)
        })?;
        world.launcher.drain().await;
        let seconds = jobs.iter().map(|(seconds, _)| *seconds).fold(0.0, f64::max);
        let (usage, longest_invocation_s) = (*world.bill.borrow(), world.launcher.longest_s());
        Ok(Figures {
            plan,
            forecast,
            seconds,
            usage,
            longest_invocation_s,
            passes: jobs.swap_remove(0).1,
        })
    })
}
