//! The driver. It keeps nothing of its own: all that a job is lies in the store, so any laptop can
//! take it up.
//!
//! - [`input`] finds and checks what is to be sorted, and [`opening`] finds or starts its job.
//! - [`committing`] sees that job to its end, through [`stages`] that [`run`] gives to workers.
//! - [`output`] holds the records that say what a job is and how it ended. [`observing`] reads them for
//!   the core's state machine, and [`ending`] and [`sweeping`] do what that decides.
//! - [`leading`] lets one driver at a time do that, by a [`lease`], and [`queue`] lets jobs take turns.
//! - [`ledger`] holds a command's table of attempts, and [`sessions`] replays other drivers' into it.
//! - [`relay`] has drivers in functions do all this, while the laptop watches.
//! - [`sort`], [`resume`], [`generate`], [`verify`], [`cat`], [`files`], [`jobs`] and [`manage`] are the commands.

mod assumed;
mod cat;
mod clock;
mod committing;
mod earlier;
mod ending;
mod environment;
mod files;
mod footers;
mod front_ends;
mod generate;
mod input;
mod jobs;
mod leading;
mod lease;
mod ledger;
mod limit;
mod manage;
mod observing;
mod opening;
mod output;
mod probe;
mod queue;
mod recall;
mod relay;
mod request;
mod resume;
mod run;
mod seat;
mod sessions;
mod sort;
mod stages;
mod sweeping;
mod upgrades;
mod verify;
mod workflow;

use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

pub use cat::KeyBounds;
use environment::Host;
pub use environment::{Environment, Fleet, S3Address};
pub use files::{FolderLevel, ResultFiles};
use futures::FutureExt;
pub use generate::{Content, GenerateRequest, Generated};
pub use jobs::{Listed, Standing};
pub use manage::{Cleaned, JobHandle, State, Status};
use output::Output;
use relay::Shift;
pub use relay::{CloudDrivers, Driver};
pub use request::SortOptions;
use request::SortRequest;
use serde::{Deserialize, Serialize};
use skysort_core::cost::Bill;
use skysort_core::form::Form;
use skysort_core::formats::session::Limit;
use skysort_core::input::Share;
use skysort_core::names::{JobId, Scratch};
use skysort_core::plan::Plan;
use skysort_core::planner::Forecast;
use skysort_core::platform::Platform;
use skysort_core::scheduler::PassProgress;
use skysort_units as units;
pub use sort::{Preview, Sorted};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
pub use upgrades::Upgrade;
pub use verify::{Verification, Verified};

use crate::aws;
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::{Location, Stores};

/// Long enough for a laptop to change networks, or for a brief outage to pass.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(300);

/// The driver's reads are few and everything waits for them, so throttling does not hold them below
/// this.
const LEAST_READS_IN_FLIGHT: usize = 32;

/// How to reach the store, and which workers to use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    /// Credentials, region and endpoint.
    #[serde(skip)]
    pub aws: aws::Settings,
    /// How long to keep trying a store or a function service that fails.
    pub patience: Duration,
    /// Whether a full quota is waited for beyond that, until its holders must have timed out.
    pub outwaits_quota: bool,
    /// The Lambda function.
    pub function: Option<String>,
    /// Whether to use processes on this machine even for data in S3.
    pub local: bool,
    /// Where a sort's driver is to run: by default in the cloud. It runs here
    /// wherever it cannot run there, and a notice says why if the cloud was asked for.
    pub driver: Option<Driver>,
    /// The most workers to run at once.
    pub workers: Option<u32>,
    /// The most memory for each.
    pub memory_bytes: Option<u64>,
    /// For the planner, in place of its own guess: the speed of a worker's link.
    pub link_bytes_per_s: Option<f64>,
    /// Likewise, the reads that the store serves.
    pub reads_per_s: Option<f64>,
    /// Likewise, the writes.
    pub writes_per_s: Option<f64>,
    /// What a driver in the cloud is to send as [`Event::Log`], such as `skysort=debug`.
    pub log: Option<String>,
    /// The program that serves [`serve_stdio`](crate::worker::serve_stdio) when given the argument
    /// `worker`.
    #[serde(skip)]
    pub program: PathBuf,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            aws: aws::Settings::default(),
            patience: DEFAULT_PATIENCE,
            outwaits_quota: true,
            function: None,
            local: false,
            driver: None,
            workers: None,
            memory_bytes: None,
            link_bytes_per_s: None,
            reads_per_s: None,
            writes_per_s: None,
            log: None,
            program: PathBuf::from("skysort"),
        }
    }
}

/// Something to show the user.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// A fact that they should know.
    Notice(String),
    /// A sort is about to start or resume.
    Planned {
        /// Its plan.
        plan: Box<Plan>,
        /// What the whole of it is expected to take.
        forecast: Forecast,
        /// What that is expected to cost.
        bill: Bill,
        /// The files and bytes of each INPUT.
        shares: Vec<Share>,
        /// How its records are read and written.
        form: Form,
        /// The keys of a few of them, by which to tell whether that is right.
        keys: Vec<Vec<u8>>,
    },
    /// A preview can use no function, and goes on with the default deployment.
    #[serde(skip)]
    Assumed {
        /// Why it can use none.
        cause: Error,
        /// The workers that it assumes.
        platform: Box<Platform>,
    },
    /// Another driver leads the same job. This one shows its progress, and takes over if it stops.
    OtherDriver,
    /// The job has ended, but this kept its intermediates from being deleted.
    Leftovers(Error),
    /// The sort has been stopped, and its job keeps so many bytes in the store. There is no number
    /// if they could not be counted in a moment.
    Holds(Option<u64>),
    /// Whole lines of the log of a driver in the cloud.
    Log(String),
    /// Sent a few times a second while workers run.
    Progress(Progress),
}

/// How far the work has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// Each pass.
    pub passes: Vec<PassProgress>,
    /// Invocations under way.
    pub running: u32,
    /// Since the command began.
    pub seconds: f64,
    /// Of the whole job, across resumes.
    pub bill: Bill,
    /// What keeps more workers from being started, if anything does.
    pub limit: Option<Limit>,
    /// The OUTPUTs of the jobs that it waits for, in the order of the queue.
    pub waits_for: Vec<String>,
    /// What is being read, if the command is `verify`.
    pub phase: Option<Check>,
}

/// What `verify` reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Check {
    /// The files of the result.
    Result,
    /// The input, to compare with.
    Input,
}

/// Runs commands.
#[derive(Clone)]
pub struct Client {
    settings: Settings,
    environment: Arc<dyn Environment>,
    observer: Arc<dyn Fn(Event) + Send + Sync>,
    interrupt: CancellationToken,
    /// The memory of the function that it last looked up. Zero if its workers are processes.
    function_bytes: Arc<AtomicU64>,
    /// Whether the default deployment stands in for a function that cannot be used.
    assumes_deployment: bool,
    /// The shift that it works, if it runs in a function.
    shift: Option<Arc<Shift>>,
    /// The way to the store, if all that it does is to be in one count of requests.
    stores: Option<Stores>,
    /// The job that its `sort` or `resume` has found or begun.
    own_job: Arc<OnceLock<JobId>>,
    /// The name of that command in the control record.
    own_id: Arc<OnceLock<u32>>,
}

/// The way to the store of one command.
struct Access {
    stores: Stores,
    /// The command's OUTPUT.
    location: Location,
}

impl Access {
    fn output(&self) -> Output {
        Output {
            store: self.stores.open(&self.location),
        }
    }
}

impl Client {
    /// A client that tells `observer` what happens, and stops with [`ErrorKind::Interrupted`] once
    /// `interrupt` is cancelled.
    pub fn new(
        settings: Settings,
        observer: impl Fn(Event) + Send + Sync + 'static,
        interrupt: CancellationToken,
    ) -> Self {
        Self {
            environment: Arc::new(Host::new(settings.clone())),
            settings,
            observer: Arc::new(observer),
            interrupt,
            function_bytes: Arc::default(),
            assumes_deployment: false,
            shift: None,
            stores: None,
            own_job: Arc::default(),
            own_id: Arc::default(),
        }
    }

    /// The same client, with `environment` in place of this machine and its AWS account.
    pub fn with_environment(self, environment: Arc<dyn Environment>) -> Self {
        Self {
            environment,
            ..self
        }
    }

    /// The time of day, in Unix seconds.
    fn unix_time(&self) -> f64 {
        let since_epoch = self
            .environment
            .now()
            .duration_since(SystemTime::UNIX_EPOCH);
        since_epoch.unwrap_or_default().as_secs_f64()
    }

    fn new_session_id(&self) -> u32 {
        self.environment.random() as u32
    }

    fn new_job_id(&self) -> JobId {
        let [id @ .., _, _] = self.environment.random().to_le_bytes();
        JobId(id)
    }

    /// Tells its observer a fact that the user should know.
    pub fn notice(&self, text: String) {
        (self.observer)(Event::Notice(text));
    }

    /// Does `work` until the client is interrupted. Every write of the driver's is atomic and can be
    /// repeated, so it may be dropped at any point.
    pub fn interruptible<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        // Unboxed, each level of these calls holds three copies of its work, and a few levels overflow a stack.
        let work = Box::pin(work);
        async move {
            self.interrupt
                .run_until_cancelled(work)
                .await
                .unwrap_or(Err(Error::interrupted()))
                .map_err(|error| match self.function_bytes.load(Relaxed) {
                    0 => error,
                    bytes => error.on_function(bytes),
                })
        }
    }

    async fn access(&self, output: &Location, inputs: &[Location]) -> Result<Access> {
        if let Some(input) = inputs.iter().find(|input| input.is_s3() != output.is_s3()) {
            return Err(mixed_locations(input, output));
        }
        let observer = self.observer.clone();
        let notify = Box::new(move |text| observer(Event::Notice(text)));
        let patience = self.settings.patience;
        let stores = match &self.stores {
            Some(stores) => stores.clone(),
            None => self.environment.stores(output, patience, notify).await?,
        };
        stores.keep_reads_in_flight(LEAST_READS_IN_FLIGHT);
        Ok(Access {
            stores,
            location: output.clone(),
        })
    }

    /// The environment's workers, with the settings' limits and guesses in place of their own.
    async fn fleet(&self, access: &Access) -> Result<Fleet> {
        let settings = &self.settings;
        let may_assume = self.assumes_deployment && access.location.is_s3() && !settings.local;
        let mut fleet = match self.environment.fleet(&access.location, settings).await {
            Err(cause) if may_assume && cause.kind() == ErrorKind::Setup => {
                let fleet = assumed::fleet(settings.workers);
                let platform = Box::new(fleet.platform);
                (self.observer)(Event::Assumed { cause, platform });
                fleet
            }
            fleet => fleet?,
        };
        let previews_relay = may_assume && self.drivers(&fleet).is_ok();
        if previews_relay || self.shift.is_some() {
            fleet.platform = fleet.platform.with_cloud_driver();
        }
        let platform = &mut fleet.platform;
        (self.function_bytes).store(platform.billed_memory_bytes, Relaxed);
        if let Some(memory_bytes) = settings.memory_bytes {
            if memory_bytes > platform.memory_bytes {
                let has = units::memory(platform.memory_bytes);
                let wanted = units::memory(memory_bytes);
                return Err(ErrorKind::Limit
                    .error(format!("the function has {has} of memory, not {wanted}"))
                    .with_remedy(Remedy::MemoryAtLeast(memory_bytes))
                    .with_remedy(Remedy::MemoryAtMost(platform.memory_bytes)));
            }
            platform.memory_bytes = memory_bytes;
        }
        platform.link_bytes_per_s = settings
            .link_bytes_per_s
            .unwrap_or(platform.link_bytes_per_s);
        platform.reads_per_s = settings.reads_per_s.unwrap_or(platform.reads_per_s);
        platform.writes_per_s = settings.writes_per_s.unwrap_or(platform.writes_per_s);
        Ok(fleet)
    }

    /// The most workers to run at once, where nothing else limits them.
    fn most_workers(&self, platform: &Platform) -> u32 {
        self.settings
            .workers
            .unwrap_or(u32::MAX)
            .min(platform.concurrency)
    }
}

/// The result of a background task that has finished, which is then forgotten.
fn take_finished<T>(task: &mut Option<AbortOnDropHandle<T>>) -> Option<T> {
    task.take_if(|task| task.is_finished())?
        .now_or_never()?
        .ok()
}

fn mixed_locations(input: &Location, output: &Location) -> Error {
    let source = skysort_core::shell::quoted(input);
    let copy = match input.path() {
        Some(path) if path.is_file() => format!("aws s3 cp {source} s3://BUCKET/PREFIX/"),
        Some(_) => format!("aws s3 cp --recursive {source} s3://BUCKET/PREFIX/"),
        None if input.as_file().is_some() => format!("aws s3 cp {source} FOLDER/"),
        None => format!("aws s3 cp --recursive {source} FOLDER/"),
    };
    ErrorKind::Usage.error(format!(
        "{input} and {output} must both be local or both be in S3; copy the input first: {copy}"
    ))
}

/// Fails if what is written to `output` would be deleted as intermediates are.
fn check_lasting(output: &Location) -> Result<()> {
    (output.bucket_name().map_or(Ok(()), Scratch::check_lasting))
        .map_err(|cause| ErrorKind::Usage.error(cause))
}

/// Fails unless a local `folder`, which need not exist yet, has room for `bytes`.
fn check_disk(folder: &Location, bytes: u64) -> Result<()> {
    let Some(existing) = folder
        .path()
        .and_then(|path| path.ancestors().find(|path| path.exists()))
    else {
        return Ok(());
    };
    match fs4::available_space(existing)? {
        free if free < bytes => {
            let (bytes, free) = (units::bytes(bytes), units::bytes(free));
            Err(ErrorKind::Setup.error(format!(
                "{folder} needs {bytes} of free disk space for this job, but has {free}"
            )))
        }
        _ => Ok(()),
    }
}
