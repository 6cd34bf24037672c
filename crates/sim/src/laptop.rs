//! The engine's driver on a laptop, with its link between it and the cloud.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use parking_lot::Mutex;
use rand::Rng;
use skysort_core::functions::Spread;
use skysort_core::names::Scratch;
use skysort_core::plan::Plan;
use skysort_core::planner::Forecast;
use skysort_core::platform::{MemorySizes, Platform};
use skysort_core::records::Layout;
use skysort_core::scheduler::{Reply, Tuning};
use skysort_core::spec::JobSpec;
use skysort_core::task::Stop;
use skysort_engine::invoker::Invoker;
use skysort_engine::store::{Notify, Stores};
use skysort_engine::{
    Client, Environment, Fleet, Location, Result, Settings, SortOptions, Sorted, Status,
};
use skysort_local_cloud::Function;
use tokio_util::sync::CancellationToken;

use crate::functions::{self, Call, Version};
use crate::machine::Machine;
use crate::tenant::{CommandId, Event, Tenant};
use crate::time::{sleep, within};

const SCRATCH_PREFIX: &str = "skysort-scratch";
/// When every simulation begins, in Unix time.
const START: Duration = Duration::from_secs(1_800_000_000);
/// The headers of an Invoke request, and those of its reply. Assumed.
const INVOKE_HEADER_BYTES: (u64, u64) = (1500, 400);
/// How long after its function's timeout the engine's Lambda client gives up on a reply.
const REPLY_GRACE: Duration = Duration::from_secs(30);

/// One run of the program. Dropping it kills it.
pub struct Command {
    laptop: Laptop,
    client: Client,
    interrupt: CancellationToken,
    planned: Arc<Mutex<Option<(Plan, Forecast)>>>,
    /// Its `--max-cost`.
    pub max_dollars: Option<f64>,
}

#[derive(Clone)]
struct Laptop {
    machine: Arc<Machine>,
    command: CommandId,
    spread: Arc<Spread>,
}

impl Command {
    pub fn new(tenant: &Arc<Tenant>) -> Self {
        let scenario = &tenant.world.scenario;
        let laptop = Laptop {
            machine: Machine::laptop(tenant),
            command: tenant.begin_command(),
            spread: Spread::new(scenario.conditions.functions.worker_functions()).into(),
        };
        let settings = Settings {
            workers: scenario.workers,
            link_bytes_per_s: scenario.worker_link,
            ..Settings::default()
        };
        let planned = Arc::new(Mutex::new(None));
        let first_plan = planned.clone();
        let observer = move |event| {
            if let skysort_engine::Event::Planned { plan, forecast, .. } = event {
                first_plan.lock().get_or_insert((plan, forecast));
            }
        };
        let interrupt = CancellationToken::new();
        Self {
            client: Client::new(settings, observer, interrupt.clone())
                .with_environment(Arc::new(laptop.clone())),
            laptop,
            interrupt,
            planned,
            max_dollars: None,
        }
    }

    pub async fn sort(&self, restart: bool) -> Result<Sorted> {
        let tenant = self.tenant();
        let scenario = &tenant.world.scenario;
        let mut spec = JobSpec::new([location(&tenant.input())], self.output());
        match (scenario.table, scenario.layout) {
            (Some(clicks), _) => spec.set_table(clicks.request()),
            (None, Layout::Fixed(fixed)) => {
                spec.set_layout(fixed);
                spec.sink.compression = Some(scenario.compression);
            }
            (None, Layout::Rows { .. }) => unreachable!("only a table has rows"),
        }
        spec.sink.file_bytes = scenario.file_bytes;
        let options = SortOptions {
            passes: scenario.passes,
            prefer: scenario.prefer,
            restart,
            max_dollars: self.max_dollars,
        };
        Box::pin(self.client.sort(&spec, options)).await
    }

    pub async fn cancel(&self) -> Result<()> {
        self.client.job(&self.output()).cancel().await.map(drop)
    }

    pub async fn clean(&self) -> Result<()> {
        self.client.job(&self.output()).clean().await.map(drop)
    }

    pub async fn status(&self) -> Result<(Location, Status)> {
        let output = self.output();
        let status = self.client.job(&output).status_with_files().await?;
        Ok((output, status))
    }

    /// Presses Ctrl-C.
    pub fn interrupt(&self) {
        self.interrupt.cancel();
    }

    /// The plan that it showed, and its forecast.
    pub fn plan(&self) -> Option<(Plan, Forecast)> {
        self.planned.lock().clone()
    }

    fn tenant(&self) -> &Tenant {
        &self.laptop.machine.tenant
    }

    fn output(&self) -> Location {
        location(&self.tenant().output())
    }
}

impl Drop for Command {
    fn drop(&mut self) {
        self.tenant()
            .note(|| Event::CommandEnded(self.laptop.command));
    }
}

fn location(key: &str) -> Location {
    format!("s3://{key}")
        .parse()
        .expect("a key with its bucket is a location")
}

#[async_trait]
impl Environment for Laptop {
    async fn stores(&self, _: &Location, patience: Duration, notify: Notify) -> Result<Stores> {
        Ok(self.machine.stores(patience, notify))
    }

    /// The driver learns the function's settings and the quota, and guesses the rest.
    async fn fleet(&self, _: &Location, _: &Settings) -> Result<Fleet> {
        sleep(self.machine.round_trip).await;
        let conditions = self.machine.world().conditions();
        let function = &conditions.functions;
        let timeout_s = function.timeout.as_secs_f64();
        Ok(Fleet {
            invoker: Arc::new(self.clone()),
            platform: Platform {
                smaller_sizes: MemorySizes::below(function.memory_bytes),
                architecture: function.arch.unwrap_or_default(),
                scratch_buckets: conditions.scratch_buckets,
                ..Platform::lambda(function.concurrency, function.memory_bytes, timeout_s)
                    .on_functions(function.worker_functions())
            },
            scratch: Scratch {
                prefix: SCRATCH_PREFIX.to_owned(),
                count: conditions.scratch_buckets,
                owner: None,
            },
        })
    }

    fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + START + self.machine.world().elapsed()
    }

    fn uptime(&self) -> Duration {
        self.machine.world().elapsed()
    }

    fn random(&self) -> u64 {
        self.machine.world().dice().random()
    }

    fn tuning(&self) -> Tuning {
        self.machine.world().scenario.tuning
    }
}

#[async_trait]
impl Invoker for Laptop {
    async fn invoke_sized(&self, memory_bytes: u64, task: Vec<u8>) -> Result<Reply, Stop> {
        let patience = self.machine.world().conditions().functions.timeout + REPLY_GRACE;
        let never = || Ok(Reply::Died("the worker never replied".to_owned()));
        let pick = self.spread.pick(memory_bytes);
        let version = Version {
            function: Function::Workers(pick.function),
            memory_bytes,
        };
        let reply = within(patience, self.exchange(version, task)).await;
        reply.unwrap_or_else(never).inspect(|it| pick.settle(it))
    }
}

impl Laptop {
    /// Sends `task`, and waits for a reply that may never come.
    async fn exchange(&self, version: Version, task: Vec<u8>) -> Result<Reply, Stop> {
        let machine = &self.machine;
        let world = machine.world();
        let (request_bytes, reply_bytes) = INVOKE_HEADER_BYTES;
        machine.up.pass(request_bytes + task.len() as u64).await;
        sleep(machine.round_trip / 2).await;
        let faults = world.faults();
        if faults.store.expired_credentials {
            return Err(Stop::Halt("the AWS credentials have expired".to_owned()));
        }
        let call = Call {
            tenant: machine.tenant.clone(),
            command: Some(self.command),
            task: serde_json::from_slice(&task).expect("the driver's tasks parse"),
            version,
        };
        let reply = match functions::start(call) {
            None => Reply::Refused,
            Some(running) if world.chance(faults.store.cut_invoke) => {
                within(faults.store.cut_invoke_after, running).await;
                Reply::Lost("the connection was closed".to_owned())
            }
            Some(running) => match running.await.expect("a worker does not panic") {
                Some(reply) if !world.chance(faults.store.swallow_reply) => reply,
                _ => std::future::pending().await,
            },
        };
        let body_bytes = match &reply {
            Reply::Reported(report) => serde_json::to_vec(report).map_or(0, |body| body.len()),
            _ => 0,
        };
        sleep(machine.round_trip / 2).await;
        machine.down.pass(reply_bytes + body_bytes as u64).await;
        Ok(reply)
    }
}
