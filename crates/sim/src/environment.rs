//! The simulated cloud as a driver sees it, from a laptop or from a function.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::future::BoxFuture;
use rand::Rng;
use skysort_core::functions::Spread;
use skysort_core::names::Scratch;
use skysort_core::platform::{MemorySizes, Platform};
use skysort_core::scheduler::{Reply, Tuning};
use skysort_core::task::Stop;
use skysort_engine::invoker::{Drivers, Invoker};
use skysort_engine::store::{Notify, Stores};
use skysort_engine::{Environment, Fleet, Location, Result, Settings};
use skysort_local_cloud::Function;
use tokio::task::JoinHandle;

use crate::functions::{self, Call, Version, drivers};
use crate::machine::{Kind, Machine};
use crate::tenant::{CommandId, Event};
use crate::time::{sleep, within};

const SCRATCH_PREFIX: &str = "skysort-scratch";
/// When every simulation begins, in Unix time.
const START: Duration = Duration::from_secs(1_800_000_000);
/// The headers of an Invoke request, and those of its reply. Assumed.
const INVOKE_HEADER_BYTES: (u64, u64) = (1500, 400);
/// How long after its function's timeout the engine's Lambda client gives up on a reply.
const REPLY_GRACE: Duration = Duration::from_secs(30);

/// All that one command, or one driver in a function, has around it.
#[derive(Clone)]
pub struct Surroundings {
    pub machine: Arc<Machine>,
    pub command: CommandId,
    spread: Arc<Spread>,
}

#[async_trait]
impl Environment for Surroundings {
    async fn stores(&self, _: &Location, patience: Duration, notify: Notify) -> Result<Stores> {
        Ok(self.machine.stores(patience, notify))
    }

    /// The driver learns the function's settings and the quota, and guesses the rest.
    async fn fleet(&self, _: &Location, _: &Settings) -> Result<Fleet> {
        if self.machine.kind == Kind::Driver {
            self.machine.tenant.note(|| Event::DutyBegan(self.command));
        }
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

    /// Computing takes no time here, and a task of its own would not be frozen with its driver.
    fn apart(&self, task: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        task
    }

    fn tuning(&self) -> Tuning {
        self.machine.world().scenario.tuning
    }
}

#[async_trait]
impl Invoker for Surroundings {
    async fn invoke_sized(&self, memory_bytes: u64, task: Vec<u8>) -> Result<Reply, Stop> {
        let pick = self.spread.pick(memory_bytes);
        let version = Version {
            function: Function::Workers(pick.function),
            memory_bytes,
        };
        let reply = self.patiently(self.run_worker(version, task)).await;
        reply.unwrap_or_else(Ok).inspect(|it| pick.settle(it))
    }

    fn drivers(&self) -> Option<Arc<dyn Drivers>> {
        let conditions = &self.machine.world().conditions().functions.drivers;
        (!conditions.no_driver_function).then(|| Arc::new(self.clone()) as _)
    }
}

#[async_trait]
impl Drivers for Surroundings {
    async fn call(&self, payload: Vec<u8>) -> Result<Result<Vec<u8>, Reply>, Stop> {
        let answer = self.patiently(self.run_driver(payload)).await;
        answer.unwrap_or_else(|silence| Ok(Err(silence)))
    }

    async fn send(&self, payload: Vec<u8>) -> Result<Result<(), Reply>, Stop> {
        self.pass_request(&payload).await?;
        let summons: serde_json::Value =
            serde_json::from_slice(&payload).expect("a summons parses");
        let (own, output) = (&self.machine.tenant, summons["drive"]["output"].as_str());
        let neighbour = output.and_then(|it| own.neighbour_at(it));
        drivers::enqueue(neighbour.as_ref().unwrap_or(own), &payload);
        self.pass_reply(0).await;
        Ok(Ok(()))
    }
}

impl Surroundings {
    /// Those of a command that begins on `machine`.
    pub fn new(machine: Arc<Machine>) -> Self {
        let functions = machine.world().conditions().functions.worker_functions();
        Self {
            command: machine.tenant.begin_command(),
            spread: Spread::new(functions).into(),
            machine,
        }
    }

    /// Waits for an `invocation` for as long as the engine's Lambda client does.
    async fn patiently<T>(&self, invocation: impl Future<Output = T>) -> Result<T, Reply> {
        let patience = self.machine.world().conditions().functions.timeout + REPLY_GRACE;
        let never = || Reply::Died("the worker never replied".to_owned());
        within(patience, invocation).await.ok_or_else(never)
    }

    /// Sends `task`, and waits for a reply that may never come.
    async fn run_worker(&self, version: Version, task: Vec<u8>) -> Result<Reply, Stop> {
        self.pass_request(&task).await?;
        if self.machine.world().faults().fails_invokes {
            self.pass_reply(0).await;
            return Ok(Reply::Lost("500 ServiceException".to_owned()));
        }
        let call = Call {
            tenant: self.machine.tenant.clone(),
            command: Some(self.command),
            task: serde_json::from_slice(&task).expect("the driver's tasks parse"),
            version,
        };
        let reply = match self.end_of(functions::start(call), Option::is_some).await {
            Ok(Some(reply)) | Err(reply) => reply,
            Ok(None) => std::future::pending().await,
        };
        let body_bytes = match &reply {
            Reply::Reported(report) => serde_json::to_vec(report).map_or(0, |body| body.len()),
            _ => 0,
        };
        self.pass_reply(body_bytes).await;
        Ok(reply)
    }

    async fn run_driver(&self, payload: Vec<u8>) -> Result<Result<Vec<u8>, Reply>, Stop> {
        self.pass_request(&payload).await?;
        let running = drivers::start(&self.machine.tenant, &payload);
        let killed = || Reply::Died("the driver was killed".to_owned());
        let answer = (self.end_of(running, |_| true).await).and_then(|it| it.ok_or_else(killed));
        self.pass_reply(answer.as_ref().map_or(0, Vec::len)).await;
        Ok(answer)
    }

    /// Waits for the end of an invocation, unless it was refused or its connection fails. The reply
    /// to an end that `has_reply` can be swallowed.
    async fn end_of<T>(
        &self,
        running: Option<JoinHandle<T>>,
        has_reply: fn(&T) -> bool,
    ) -> Result<T, Reply> {
        let (running, world) = (running.ok_or(Reply::Refused)?, self.machine.world());
        let faults = &world.faults().store;
        if world.chance(faults.cut_invoke) {
            within(faults.cut_invoke_after, running).await;
            return Err(Reply::Lost("the connection was closed".to_owned()));
        }
        let end = running.await.expect("a function does not panic");
        if has_reply(&end) && world.chance(faults.swallow_reply) {
            std::future::pending().await
        }
        Ok(end)
    }

    async fn pass_request(&self, payload: &[u8]) -> Result<(), Stop> {
        let machine = &self.machine;
        machine
            .up
            .pass(INVOKE_HEADER_BYTES.0 + payload.len() as u64)
            .await;
        sleep(machine.round_trip / 2).await;
        match machine.kind == Kind::Laptop && machine.world().faults().store.expired_credentials {
            true => Err(Stop::Halt("the AWS credentials have expired".to_owned())),
            false => Ok(()),
        }
    }

    async fn pass_reply(&self, body_bytes: usize) {
        sleep(self.machine.round_trip / 2).await;
        self.machine
            .down
            .pass(INVOKE_HEADER_BYTES.1 + body_bytes as u64)
            .await;
    }
}
