//! Examining a deployment: trying each permission, and measuring what the planner would guess.
//!
//! The [`permissions`] are tried from this machine, a worker and a driver. Then one worker of each size
//! measures its [`link`] and its [`processor`]. What [`worker`]s are asked is no task of a job, and
//! leaves no record.

mod link;
mod permissions;
mod processor;
pub(crate) mod worker;

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
pub use permissions::{Check, Who};
use permissions::{Place, Role};
use skysort_core::cost::{Bill, InputReads, Prices, Usage};
use skysort_core::functions::DRIVER_MEMORY_MIB;
pub use skysort_core::measured::{Link, Measured, Size};
use skysort_core::names::WORK;
use skysort_core::platform::Platform;
use skysort_core::report::Report;
use skysort_core::scheduler::Reply;
use skysort_units as units;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use worker::{Findings, Order};

use crate::aws::{self, SdkConfig};
use crate::error::{Error, ErrorKind, Result};
use crate::http::Tuning;
use crate::invoker::{Invoker, Lambda};
use crate::store::{Location, Stores};

/// What the name of an examination's folder starts with, among the intermediates.
pub(crate) const FOLDER_STEM: &str = "doctor-";
/// How long the function may be silent, or refuse to start a worker.
const FUNCTION_PATIENCE: Duration = Duration::from_secs(15);
const INVOKE_PAUSE: Duration = Duration::from_millis(500);
/// How long a request to the store may fail. It leaves time to find the encryption that a bucket
/// demands.
const STORE_PATIENCE: Duration = Duration::from_secs(3);

/// What to examine.
#[derive(Clone, Debug)]
pub struct Request {
    /// Credentials, region and endpoint.
    pub aws: aws::Settings,
    /// The Lambda function.
    pub function: String,
    /// Objects or folders in S3 that sorts must be able to read.
    pub inputs: Vec<Location>,
    /// Folders in S3 that they must be able to write to.
    pub outputs: Vec<Location>,
    /// How long each direction of a link is kept busy. The whole takes about five times as long.
    pub duration: Duration,
}

/// What was found.
#[derive(Clone, Debug)]
pub struct Diagnosis {
    /// All that was tried.
    pub checks: Vec<Check>,
    /// How many workers may run at once, as Lambda states it.
    pub quota: u32,
    /// The sizes that could be measured.
    pub measured: Measured,
    /// Whether the function now has those figures, for the planner.
    pub is_kept: bool,
    /// What finding out has cost.
    pub bill: Bill,
}

/// Examines a deployment, unless `interrupt` is cancelled first. It deletes what it has stored.
pub async fn examine(request: &Request, interrupt: &CancellationToken) -> Result<Diagnosis> {
    let mut locations = request.inputs.iter().chain(&request.outputs);
    if let Some(local) = locations.find(|it| !it.is_s3()) {
        let cause = format!("{local} is not in S3, and Lambda cannot reach local files");
        return Err(ErrorKind::Usage.error(cause));
    }
    let doctor = interrupt.run_until_cancelled(Doctor::open(request)).await;
    let doctor = doctor.ok_or_else(Error::interrupted)??;
    let diagnosis = interrupt.run_until_cancelled(doctor.examine()).await;
    let leftovers = doctor.sweep().await;
    let (mut diagnosis, mut usage) = diagnosis.ok_or_else(Error::interrupted)?;
    diagnosis.checks.extend(leftovers);
    usage += doctor.stores.usage();
    let prices = Prices::lambda(doctor.platform.architecture);
    diagnosis.bill = prices.bill(usage, InputReads::default());
    Ok(diagnosis)
}

/// What is invoked.
#[derive(Clone, Copy)]
enum Callee<'a> {
    /// Any worker with so much memory.
    Size(u64),
    /// One function, which has so much memory.
    Named(&'a str, u64),
}

struct Doctor<'a> {
    request: &'a Request,
    config: SdkConfig,
    lambda: Lambda,
    platform: Platform,
    stores: Stores,
    /// The scratch buckets come first.
    places: Vec<Place>,
    /// What the names of all that is stored start with, in each place.
    folder: String,
}

impl<'a> Doctor<'a> {
    async fn open(request: &'a Request) -> Result<Self> {
        let config = aws::load(&request.aws, FUNCTION_PATIENCE).await?;
        let (lambda, platform) =
            Lambda::open(&config, &request.function, FUNCTION_PATIENCE).await?;
        let scratch = lambda.scratch();
        let buckets = scratch.buckets().map(|bucket| Place {
            url: format!("s3://{bucket}/"),
            role: Role::Scratch,
            owner: scratch.owner.clone(),
        });
        let named = |role| {
            move |location: &Location| Place {
                url: location.to_string(),
                role,
                owner: None,
            }
        };
        let places = buckets
            .chain(request.outputs.iter().map(named(Role::Output)))
            .chain(request.inputs.iter().map(named(Role::Input)));
        Ok(Self {
            request,
            places: places.collect(),
            folder: format!("{WORK}{FOLDER_STEM}{:08x}/", rand::random::<u32>()),
            stores: connect(&config, STORE_PATIENCE),
            config,
            lambda,
            platform,
        })
    }

    /// Also returns what the workers have used.
    async fn examine(&self) -> (Diagnosis, Usage) {
        let name = format!("{}you", self.folder);
        let worker = Callee::Size(self.platform.memory_bytes);
        let (own, mut found) = tokio::join!(
            permissions::check(Who::You, &self.config, &self.stores, &self.places, &name),
            self.try_rights(worker, Who::Workers, &self.places),
        );
        if found.checks.iter().any(|it| it.who == Who::Workers) || self.places.is_empty() {
            let measurements = self.measure(&found.checks).await;
            measurements.into_iter().for_each(|it| found.add(it));
        }
        // They have the first one's role.
        let try_extra = async |name: String| {
            let callee = Callee::Named(&name, self.platform.memory_bytes);
            self.try_rights(callee, Who::Workers, &[]).await
        };
        let extras = stream::iter(self.lambda.extra_functions()).map(try_extra);
        let extras: Vec<_> = extras
            .buffered(self.platform.concurrency as usize)
            .collect()
            .await;
        extras.into_iter().for_each(|it| found.add(it));
        if let Some(name) = self.lambda.driver_function() {
            let callee = Callee::Named(name, DRIVER_MEMORY_MIB << 20);
            found.add(self.try_rights(callee, Who::Drivers, &self.places).await);
        }
        let measured = Measured {
            architecture: self.platform.architecture,
            sizes: found.sizes,
            copy_bytes_per_s: found.copy_bytes_per_s,
        };
        let mut checks = [own, found.checks].concat();
        let mut is_kept = false;
        if measured.sizes.len() == self.platform.memory_choices().count() {
            let kept = self.lambda.keep(&self.config, &measured).await;
            is_kept = kept.is_ok();
            let function = &self.request.function;
            checks.push(Check::new(Who::You, "keep the figures", function, kept).optional());
        }
        let diagnosis = Diagnosis {
            checks,
            quota: self.platform.concurrency,
            measured,
            is_kept,
            bill: Bill::default(),
        };
        (diagnosis, found.usage)
    }

    /// Has `callee` try the rights of `who` in `places`.
    async fn try_rights(&self, callee: Callee<'_>, who: Who, places: &[Place]) -> Findings {
        let order = Order::Check {
            who,
            places: places.to_vec(),
            name: format!("{}{who:?}", self.folder),
        };
        self.ask(callee, &order).await
    }

    /// Has a worker of each size measure, in the first place where its `checks` show that it can
    /// store objects and be rid of them.
    async fn measure(&self, checks: &[Check]) -> Vec<Findings> {
        let passed = |place: &Place, action| {
            let is_it = |it: &&Check| it.on == place.url && it.action == action;
            checks.iter().find(is_it).is_some_and(Check::has_passed)
        };
        let is_fit = |place: &&Place| permissions::TO_MEASURE.iter().all(|it| passed(place, *it));
        let Some(place) = self.places.iter().find(is_fit) else {
            let cause = "it takes a scratch bucket or an output where workers may store objects, \
                         and delete them for good";
            let function = &self.request.function;
            return vec![Check::new(Who::Workers, "measure", function, Err::<(), _>(cause)).into()];
        };
        let may_copy = passed(place, permissions::ABORT);
        let measure = async |memory_bytes: u64| {
            let order = Order::Measure {
                place: place.clone(),
                folder: format!("{}{}/", self.folder, memory_bytes >> 20),
                duration: self.request.duration,
                copies: may_copy && memory_bytes == self.platform.memory_bytes,
            };
            self.ask(Callee::Size(memory_bytes), &order).await
        };
        let measurements = stream::iter(self.platform.memory_choices()).map(measure);
        let at_once = self.platform.concurrency as usize;
        measurements.buffered(at_once).collect().await
    }

    /// What `callee` finds, or else a failed check that says why it could not.
    async fn ask(&self, callee: Callee<'_>, order: &Order) -> Findings {
        let started = Instant::now();
        let longest = 2 * FUNCTION_PATIENCE + order.longest();
        let answer = timeout(longest, self.invoke(callee, order)).await;
        let answer = answer.unwrap_or_else(|_| Err(("it never replied".to_owned(), true)));
        let (mut findings, outcome, has_run) = match answer {
            Ok(findings) => (findings, Ok(()), true),
            Err((cause, has_run)) => (Findings::default(), Err(cause), has_run),
        };
        let (function, memory_bytes) = match callee {
            Callee::Size(bytes) => (self.request.function.as_str(), bytes),
            Callee::Named(name, bytes) => (name, bytes),
        };
        if has_run {
            findings.usage.invocations += 1;
            (findings.usage).add_time(memory_bytes, started.elapsed().as_secs_f64());
        }
        let size = format!("{function} with {}", units::memory(memory_bytes));
        (findings.checks).push(Check::new(Who::You, "run a worker", &size, outcome));
        findings
    }

    /// A failure comes with whether a worker may have run.
    async fn invoke(&self, callee: Callee<'_>, order: &Order) -> Result<Findings, (String, bool)> {
        let started = Instant::now();
        loop {
            let answer = match callee {
                Callee::Size(bytes) => self.lambda.call(bytes, order.payload()).await,
                Callee::Named(name, _) => self.lambda.call_named(name, order.payload()).await,
            };
            let cause = match answer.map_err(|stop| (stop.to_string(), false))? {
                Ok(reply) => return read_findings(&reply).map_err(|cause| (cause, true)),
                Err(Reply::Died(cause) | Reply::Lost(cause)) => return Err((cause, true)),
                Err(Reply::NotStarted(cause)) => cause,
                Err(_) => "the concurrency quota is used up".to_owned(),
            };
            if started.elapsed() >= FUNCTION_PATIENCE {
                return Err((cause, false));
            }
            sleep(INVOKE_PAUSE).await;
        }
    }

    /// Deletes what a worker that died has left, and returns the checks that failed at it.
    async fn sweep(&self) -> Vec<Check> {
        let sweep = async |place: &Place| {
            let swept = async { Ok(place.open(&self.stores)?.delete_all(&self.folder).await?) };
            let swept: Result<u64> = swept.await;
            let folder = format!("{}/{}", place.url.trim_end_matches('/'), self.folder);
            Check::new(Who::You, "clean up", &folder, swept).optional()
        };
        let written = self.places.iter().filter(|it| it.role != Role::Input);
        let mut checks = join_all(written.map(sweep)).await;
        checks.retain(|it| !it.has_passed());
        checks
    }
}

fn connect(config: &SdkConfig, patience: Duration) -> Stores {
    Stores::connect(config, Tuning::default(), patience, Box::new(drop))
}

/// A worker of another version takes an order for a task, and reports why it cannot do that.
fn read_findings(reply: &[u8]) -> Result<Findings, String> {
    serde_json::from_slice(reply).map_err(|_| {
        let report = serde_json::from_slice::<Report>(reply).ok();
        let stop = report.and_then(|it| it.stop).map(|it| format!(" ({it})"));
        let stop = stop.unwrap_or_default();
        format!("it does not hold this version's worker{stop}; run `skysort deploy`")
    })
}
