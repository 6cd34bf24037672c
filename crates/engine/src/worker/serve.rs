//! The two ways that tasks reach a worker: Lambda's Runtime API, and lines on standard input.

use std::io::{self, BufRead, Write};
use std::time::{Duration, SystemTime};

use aws_credential_types::provider::SharedCredentialsProvider;
use lambda_runtime::LambdaEvent;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use skysort_core::ENGINE_VERSION;
use skysort_core::budget::Budget;
use skysort_core::records::Layout;
use skysort_core::report::Report;
use skysort_core::task::{Stop, Task, Work};
#[cfg(target_os = "linux")]
use skysort_core::tuning::VANISHED;
use skysort_units as units;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

use super::invocation::Invocation;
use super::outbox::Outbox;
use super::pace::{Process, Processor};
use super::split::RunTarget;
use super::{cut, digest, in_order, memory, merge, sort, table};
use crate::aws::loan::Borrower;
use crate::aws::{self, SdkConfig};
use crate::doctor::worker::{Findings, Order};
use crate::driver::Client;
use crate::error::{ErrorKind, Result, describe};
use crate::http::Tuning;
use crate::invoker::lines::{Greeting, PULSE, keys_line, keys_message};
use crate::store::{Location, READS_AT_ONCE, Stores};

/// Lambda gives a process this long to start.
const LONGEST_START: Duration = Duration::from_secs(10);

/// The pages of its program are most of the memory of a worker up to this size.
const SMALLEST_WORKER_BYTES: u64 = 64 << 20;

/// Serves Lambda's invocations until the process is ended. If this `is_deployed` program, a small worker unmaps it before
/// each. The stand-in's own is not, since it is charged for only a fixed part of its pages.
pub fn serve_lambda(is_deployed: bool) -> Result<()> {
    let worker = Worker::default();
    let handler = lambda_runtime::service_fn(|event: LambdaEvent<Box<RawValue>>| {
        let left = event
            .context
            .deadline()
            .duration_since(SystemTime::now())
            .unwrap_or_default();
        let limits = Limits {
            time_left: left,
            memory_bytes: (event.context.env_config.memory as u64) << 20,
            has_role: true,
        };
        if is_deployed && limits.memory_bytes <= SMALLEST_WORKER_BYTES {
            #[cfg(target_os = "linux")]
            super::program::release();
        }
        let worker = &worker;
        async move { worker.answer(event.payload.get(), limits).await }
    });
    runtime()?
        .block_on(lambda_runtime::run(handler))
        .map_err(|error| ErrorKind::Io.error(describe(&*error)))
}

/// Serves a driver on this machine. It sends a greeting and then tasks, a line each, and gets a line
/// back for each task. The process ends with its input, so that no worker outlives the driver.
pub fn serve_stdio() -> Result<()> {
    let (sender, lines) = std::sync::mpsc::channel();
    let (answer_sender, answers) = tokio::sync::mpsc::unbounded_channel();
    std::thread::spawn(move || {
        for line in io::stdin().lock().lines().map_while(io::Result::ok) {
            match keys_message(line.as_bytes()) {
                Some(answer) => drop(answer_sender.send(answer)),
                None => drop(sender.send(line)),
            }
        }
        std::process::exit(0);
    });
    let Greeting { aws, is_attended } =
        serde_json::from_str(&lines.recv().unwrap_or_default()).map_err(io::Error::from)?;
    if is_attended {
        std::thread::spawn(|| {
            while say("").is_ok() {
                std::thread::sleep(PULSE);
            }
        });
    }
    let borrower = Borrower::new(|request| say(&keys_line(request)), answers);
    let worker = Worker {
        settings: aws,
        lent: is_attended.then(|| SharedCredentialsProvider::new(borrower)),
        config: OnceCell::new(),
    };
    let runtime = runtime()?;
    for task in lines {
        let report = runtime.block_on(worker.handle(&task, Limits::NONE, Default::default()));
        say(&serde_json::to_string(&report).map_err(io::Error::from)?)?;
    }
    Ok(())
}

/// Sends the driver a whole `line`, from any thread.
fn say(line: &str) -> io::Result<()> {
    writeln!(io::stdout().lock(), "{line}")
}

fn runtime() -> io::Result<tokio::runtime::Runtime> {
    // One thread to compute, and the others for writing files and looking up hosts.
    tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(5)
        .enable_all()
        .build()
}

/// What the platform grants one invocation.
#[derive(Clone, Copy)]
struct Limits {
    time_left: Duration,
    memory_bytes: u64,
    /// Whether its rights are those of the function's role, and not the user's.
    has_role: bool,
}

impl Limits {
    const NONE: Self = Self {
        time_left: Duration::MAX,
        memory_bytes: u64::MAX,
        has_role: false,
    };
}

/// What a process keeps between invocations. Connections are not kept: they die while it is frozen.
#[derive(Default)]
struct Worker {
    settings: aws::Settings,
    /// The keys of a driver on this machine.
    lent: Option<SharedCredentialsProvider>,
    config: OnceCell<SdkConfig>,
}

/// What a worker on Lambda replies.
#[derive(Serialize)]
#[serde(untagged)]
enum Answer {
    Report(Box<Report>),
    Findings(Findings),
    Driver(Box<RawValue>),
}

impl Worker {
    async fn answer(&self, payload: &str, limits: Limits) -> Result<Answer, lambda_runtime::Error> {
        Ok(match Order::parse(payload) {
            Some(order) => {
                let config = self.config(LONGEST_START).await?;
                Answer::Findings(Box::pin(order.obey(config, limits.memory_bytes)).await)
            }
            None if Client::is_summons(payload) => Answer::Driver(Client::host(
                payload,
                limits.time_left,
                limits.memory_bytes,
            )?),
            None => {
                let standstill = watch::Sender::new(VANISHED);
                let work = self.handle(payload, limits, standstill.clone());
                #[cfg(target_os = "linux")]
                let report = super::watchdog::watched(&standstill, work).await?;
                #[cfg(not(target_os = "linux"))]
                let report = work.await;
                Answer::Report(report.into())
            }
        })
    }

    /// Loaded on first use.
    async fn config(&self, patience: Duration) -> Result<&SdkConfig, String> {
        let load = || aws::load_with(&self.settings, patience, self.lent.clone());
        let config = self.config.get_or_try_init(load).await;
        config.map_err(|error| describe(&error))
    }

    async fn handle(
        &self,
        payload: &str,
        limits: Limits,
        standstill: watch::Sender<Duration>,
    ) -> Report {
        let time_left = limits.time_left;
        let received = Instant::now();
        let cpu_before = Process.used();
        let mut report = match self.prepare(payload, limits).await {
            Ok(invocation) => {
                // The deadline tells when the platform began to count, unless the function's
                // timeout has been lowered since the driver asked for it.
                let timeout = invocation.task.context.timeout.unwrap_or_default();
                let waited =
                    Some(timeout.saturating_sub(time_left)).filter(|&it| it < LONGEST_START);
                let started = waited.and_then(|waited| received.checked_sub(waited));
                let invocation = invocation.started_at(started.unwrap_or(received));
                memory::keep_at_most(pool_bytes(&invocation));
                let paced =
                    async |it: &Invocation, outbox| it.at_pace(&Process, produce(it, outbox)).await;
                invocation
                    .watched_by(standstill)
                    .run(time_left, paced)
                    .await
            }
            Err(error) => Report {
                stop: Some(Stop::Retry(error)),
                ..Report::default()
            },
        };
        report.cpu = Process.used() - cpu_before;
        report
    }

    async fn prepare(&self, payload: &str, limits: Limits) -> Result<Invocation, String> {
        #[derive(Deserialize)]
        struct Pinned {
            engine: String,
        }
        let unreadable = |error| format!("the task cannot be read: {error}");
        let Pinned { engine } = serde_json::from_str(payload).map_err(unreadable)?;
        if engine != ENGINE_VERSION {
            return Err(format!(
                "the worker is of version {ENGINE_VERSION}, but the job needs version {engine}; deploy that version"
            ));
        }
        let task: Task = serde_json::from_str(payload).map_err(unreadable)?;
        // The function may have been deployed again since the driver looked it up.
        let memory_bytes = task.context.memory_bytes + task.context.spare_bytes;
        if limits.memory_bytes < memory_bytes {
            return Err(format!(
                "the worker has {} of memory, but its task needs {}; deploy the function with that much",
                units::memory(limits.memory_bytes),
                units::memory(memory_bytes)
            ));
        }
        let output: Location = task.context.output.parse()?;
        let patience = Duration::from_secs_f64(task.context.patience_s);
        let stores = if output.is_s3() {
            let config = self.config(patience).await?;
            Stores::connect(config, tuning(&task), patience, Box::new(drop))
        } else {
            Stores::local(patience, Box::new(drop))
        };
        // A survey also looks where it may have no right to, and so decides for itself.
        if limits.has_role && !matches!(task.work, Work::List(_)) {
            stores.await_permissions();
        }
        Ok(Invocation::new(task, stores, &output))
    }
}

/// Makes the cells of `invocation`'s task.
pub async fn produce(invocation: &Invocation, outbox: Outbox) -> Result<(), Stop> {
    match &*super::profile::whole_work(invocation).await? {
        Work::Sort {
            splits,
            target,
            run_bytes,
            expected,
        } => {
            let runs = RunTarget::new(invocation, *target, expected, &outbox);
            match invocation.layout {
                Layout::Fixed(_) => sort::run(invocation, splits, *run_bytes, runs, outbox).await,
                Layout::Rows { .. } => {
                    table::sort(invocation, splits, *run_bytes, runs, outbox).await
                }
            }
        }
        Work::List(task) => super::list::run(invocation, task, outbox).await,
        Work::Probe => super::probe::run(outbox).await,
        Work::Cut { group, spans } => cut::run(invocation, group, spans, outbox).await,
        Work::Merge(group) => merge::run(invocation, group, outbox).await,
        Work::Digest { group, spans } => digest::run(invocation, group, spans, outbox).await,
        Work::Join(pieces) => super::join::run(invocation, *pieces, outbox).await,
        Work::Audit {
            group,
            series,
            merged,
        } => super::audit::run(invocation, group, series, merged, outbox).await,
        Work::Commit(task) => crate::commit::serve(invocation, task, outbox).await,
        Work::Inspect(task) => crate::commit::inspect(invocation, task, outbox).await,
        Work::Footers(files) => crate::footers::serve(invocation, files, outbox).await,
        Work::Generate { generator, files } => {
            in_order::generate(invocation, *generator, *files, outbox).await
        }
        Work::Scan(task) => in_order::scan(invocation, task, outbox).await,
    }
}

/// The memory that `invocation` has for pages. It needs the rest for other things.
fn pool_bytes(invocation: &Invocation) -> u64 {
    let budget = invocation.budget;
    match &invocation.task.work {
        Work::Sort { .. } | Work::Generate { .. } | Work::Scan(_) => budget.sort_pool_bytes(),
        Work::Merge(group) => budget.merge(group).pool_bytes,
        _ => 0,
    }
}

/// The sizes of the buffers of `task`'s connections.
fn tuning(task: &Task) -> Tuning {
    let budget = Budget::new(task.context.form.layout(), task.context.memory_bytes);
    let buffers = match &task.work {
        Work::Merge(group) => budget.group_buffers(group),
        _ => budget.buffers(READS_AT_ONCE as u32),
    };
    Tuning {
        receive_buffer_bytes: Some(buffers.socket_bytes as usize),
        read_buffer_bytes: Some(buffers.read_bytes as usize),
    }
}
