//! This machine's workers: admits invocations, finds or starts a worker for each, and keeps
//! survivors warm.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::admission::{Admission, Throttle, share_of};
use super::api::{Invoke, Reply};
use super::faults::{Draw, Fault, Kind, Lengths};
use super::function::{Deployment, Version};
use super::invocation::{Ending, Fate, Host, Invocation};
use super::log::{self, Entry, InvocationLog, Trigger};
use super::process::Group;
use super::worker::{Blueprint, Worker};
use crate::{
    options::{Conditions, FunctionConditions},
    workers::Workers,
};

/// How often a duplicate asks for a slot, and idle workers are looked over.
const QUEUE_POLL: Duration = Duration::from_millis(100);

pub struct Launcher {
    pub conditions: FunctionConditions,
    pub deployment: Deployment,
    pub seed: u64,
    /// Its number in the fleet, which sets its workers' names and faults apart.
    member: usize,
    program: PathBuf,
    store: Arc<Workers>,
    group: Group,
    log: Option<InvocationLog>,
    state: Mutex<State>,
    workers_started: AtomicU64,
    first_invocation: OnceLock<Instant>,
    tasks: TaskTracker,
    stopping: CancellationToken,
}

struct State {
    admission: Admission<Worker>,
    workers_admitted: u64,
    drivers_admitted: u64,
    lengths: Lengths,
}

impl Launcher {
    pub fn start(
        cloud: &Conditions,
        program: PathBuf,
        store: Arc<Workers>,
    ) -> anyhow::Result<Arc<Self>> {
        let conditions = cloud.functions.clone();
        ensure!(
            conditions.other_version == 0.0 || conditions.other_worker.is_some(),
            "--other-version needs --other-worker, the program of that version"
        );
        if let Some(other) = &conditions.other_worker {
            ensure!(
                other.is_file(),
                "--other-worker {} is not a file",
                other.display()
            );
        }
        let member = store.fleet().me();
        let launchers = store.fleet().launchers();
        let index = launchers.iter().position(|&launcher| launcher == member);
        let share = |total| index.map_or(0, |index| share_of(total, index, launchers.len()));
        let admission = Admission::new(share(conditions.concurrency), share(conditions.scale_up));
        let launcher = Arc::new(Self {
            deployment: Deployment::new(cloud),
            seed: cloud.seed,
            member,
            program,
            store,
            group: Group::start().context("cannot start the workers' process group")?,
            log: conditions
                .invocation_log
                .as_deref()
                .map(InvocationLog::open)
                .transpose()?,
            state: Mutex::new(State {
                admission,
                workers_admitted: 0,
                drivers_admitted: 0,
                lengths: Lengths::default(),
            }),
            workers_started: AtomicU64::new(0),
            first_invocation: OnceLock::new(),
            tasks: TaskTracker::new(),
            stopping: CancellationToken::new(),
            conditions,
        });
        let this = launcher.clone();
        launcher.spawn(async move {
            loop {
                sleep(QUEUE_POLL).await;
                this.retire_idle(this.conditions.keep_warm).await;
            }
        });
        Ok(launcher)
    }

    /// Starts an invocation, which runs to its end whether or not anyone waits for the reply.
    /// If it vanishes, or the launcher stops, the channel closes without one.
    pub fn invoke(
        self: &Arc<Self>,
        invoke: Invoke,
        trigger: Trigger,
    ) -> Result<oneshot::Receiver<Reply>, Throttle> {
        self.admit(invoke, trigger, uuid::Uuid::new_v4().to_string())
    }

    /// Makes every task end. The workers die with their tasks, and at the latest with the group.
    pub fn halt(&self) {
        self.stopping.cancel();
    }

    /// Ends every worker.
    pub async fn stop(&self) {
        self.halt();
        self.tasks.close();
        self.tasks.wait().await;
        self.retire_idle(Duration::ZERO).await;
    }

    /// Runs `task` until it ends or the launcher stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks
            .spawn(self.stopping.clone().run_until_cancelled_owned(task));
    }

    fn admit(
        self: &Arc<Self>,
        invoke: Invoke,
        trigger: Trigger,
        request_id: String,
    ) -> Result<oneshot::Receiver<Reply>, Throttle> {
        let (mut draw, warm) = self.take_slot(invoke.version)?;
        draw.timed
            .retain(|&(fault, _)| fault != Fault::InvokeTwice || trigger != Trigger::Duplicate);
        let this = self.clone();
        let (caller, reply) = oneshot::channel();
        self.spawn(async move {
            let mut invocation = Invocation::new(request_id, invoke, draw);
            let (fate, payload) = this.run(&mut invocation, warm, trigger).await;
            if fate != Fate::Vanished {
                let _ = caller.send(Reply {
                    request_id: invocation.request_id,
                    version: invocation.request.version,
                    failed: fate != Fate::Ok,
                    payload,
                });
            }
        });
        Ok(reply)
    }

    /// Gives the faults of an invocation that may start, and a warm worker for it if there is one.
    fn take_slot(&self, version: Version) -> Result<(Draw, Option<Worker>), Throttle> {
        let state = &mut *self.state.lock().unwrap();
        let (admitted, draw): (_, fn(_, _, _, _) -> _) = match version.runs_drivers() {
            true => (&mut state.drivers_admitted, Draw::for_driver),
            false => (&mut state.workers_admitted, Draw::new),
        };
        let draw = draw(&self.conditions, self.seed, self.member, *admitted);
        let fits = |it: &Worker| it.version == version && it.other_version == draw.other_version;
        let warm = (state.admission).admit(version.function, Instant::now(), fits)?;
        *admitted += 1;
        if !version.runs_drivers() {
            self.first_invocation.get_or_init(Instant::now);
        }
        Ok((draw, warm))
    }

    /// Runs an admitted invocation, logs it and frees its slot.
    async fn run(
        self: &Arc<Self>,
        invocation: &mut Invocation,
        warm: Option<Worker>,
        trigger: Trigger,
    ) -> Ending {
        let start = log::unix_seconds();
        let warm = warm.and_then(|mut worker| (!worker.process.has_exited()).then_some(worker));
        let cold = warm.is_none();
        let mut worker = match warm {
            Some(worker) => Ok(worker),
            None => {
                self.start_worker(invocation.request.version, &mut invocation.draw)
                    .await
            }
        };
        let (pid, before) = worker
            .as_ref()
            .map(|worker| (worker.process.id(), worker.usage))
            .unwrap_or_default();
        let (fate, response) = match &mut worker {
            Ok(worker) => invocation.run(worker, self).await,
            Err(error) => invocation.failure(
                Fate::Crashed,
                "Runtime.InvalidEntrypoint",
                &format!("{error:#}"),
            ),
        };
        let length = invocation.started.elapsed();
        let mut worker = worker.ok();
        if let Some(worker) = worker.as_mut().filter(|_| !fate.spares_the_worker()) {
            worker.process.end().await;
        }

        if let Some(log) = &self.log {
            let after = worker.as_ref().map_or(before, |worker| worker.usage);
            log.write(&Entry {
                request_id: &invocation.request_id,
                function: invocation.request.version.function.name(),
                trigger,
                worker: worker.as_ref().map(|worker| &*worker.name),
                pid,
                cold,
                start,
                end: log::unix_seconds(),
                fate,
                faults: &invocation.hits,
                memory_bytes: invocation.request.version.memory_bytes,
                peak_memory_bytes: after.peak_memory_bytes,
                cpu_seconds: after.cpu_time.saturating_sub(before.cpu_time).as_secs_f64(),
                request: log::readable(&invocation.request.payload),
                response: log::readable(&response),
            });
        }

        let survivor = worker.filter(|worker| worker.process.id().is_some());
        let mut state = self.state.lock().unwrap();
        state.admission.release(Instant::now(), survivor);
        // An invocation that was hit only as it replied has shown its full length too.
        match invocation
            .hits
            .iter()
            .find(|hit| !matches!(hit.fault, Fault::InvokeTwice | Fault::OtherVersion))
        {
            Some(hit) if hit.at_reply => state
                .lengths
                .record(invocation.kind, Duration::from_secs_f64(hit.after_seconds)),
            None if fate == Fate::Ok => state.lengths.record(invocation.kind, length),
            _ => {}
        }
        (fate, response)
    }

    async fn start_worker(&self, version: Version, draw: &mut Draw) -> anyhow::Result<Worker> {
        let name = format!(
            "{}{}-{}",
            if version.runs_drivers() { 'd' } else { 'w' },
            self.member,
            self.workers_started.fetch_add(1, Ordering::Relaxed)
        );
        let other = self
            .conditions
            .other_worker
            .as_ref()
            .filter(|_| draw.other_version);
        let blueprint = Blueprint {
            pass: match version.runs_drivers() {
                true => self.store.enrol_driver(&name)?,
                false => self.store.enrol(&name, version.memory_bytes).await?,
            },
            name,
            program: other.unwrap_or(&self.program),
            version,
            variables: self.deployment.variables(version.function),
            other_version: draw.other_version,
            process_group: self.group.id(),
            rng: StdRng::seed_from_u64(draw.rng.random()),
        };
        Worker::start(blueprint, &self.conditions).await
    }

    async fn retire_idle(&self, idle_for: Duration) {
        let expired = self
            .state
            .lock()
            .unwrap()
            .admission
            .expire(Instant::now(), idle_for);
        futures::future::join_all(
            expired
                .into_iter()
                .map(|mut worker| async move { worker.process.end().await }),
        )
        .await;
    }
}

impl Host for Arc<Launcher> {
    fn conditions(&self) -> &FunctionConditions {
        &self.conditions
    }

    fn guess_length(&self, kind: Kind) -> Option<Duration> {
        self.state.lock().unwrap().lengths.guess(kind)
    }

    fn mass_kill_at(&self) -> Instant {
        *self.first_invocation.get_or_init(Instant::now) + self.conditions.mass_kill_after
    }

    /// Keeps all readings together to 2,000 a second.
    fn measuring_period(&self) -> Duration {
        Duration::from_micros(500) * self.state.lock().unwrap().admission.running().max(40) as u32
    }

    fn invoke_again(&self, request_id: String, invoke: Invoke) {
        let this = self.clone();
        self.spawn(async move {
            while this
                .admit(invoke.clone(), Trigger::Duplicate, request_id.clone())
                .is_err()
            {
                sleep(QUEUE_POLL).await;
            }
        });
    }
}
