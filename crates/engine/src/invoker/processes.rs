//! Workers in child processes, which are reused like warm functions.

use std::io;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::{Mutex, MutexGuard, PoisonError};

use async_trait::async_trait;
use skysort_core::platform::Platform;
use skysort_core::scheduler::Reply;
use skysort_core::task::Stop;
use skysort_units as units;
use sysinfo::{MemoryRefreshKind, RefreshKind, System};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use super::{Invoker, reported};
use crate::Settings;
use crate::error::{ErrorKind, Remedy, Result};

/// Unless the settings say otherwise, a worker gets its share of half the machine's memory, within
/// these bounds. More than this would only make runs that are slower to start on.
const DEFAULT_MEMORY_BYTES: (u64, u64) = (64 << 20, 1 << 30);

pub(crate) struct Processes {
    program: PathBuf,
    /// The first line that each is sent.
    greeting: Vec<u8>,
    idle: Mutex<Vec<Pipes>>,
    children: Mutex<Vec<Child>>,
}

struct Pipes {
    tasks: ChildStdin,
    reports: BufReader<ChildStdout>,
}

impl Processes {
    /// Sizes the workers to this machine, for data that is in S3 or in local files.
    pub fn new(settings: &Settings, s3: bool) -> Result<(Self, Platform)> {
        let system = System::new_with_specifics(
            RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram()),
        );
        let machine_bytes = system
            .cgroup_limits()
            .map_or(system.total_memory(), |limits| limits.total_memory);
        let cores = std::thread::available_parallelism()?.get() as u64;
        let fair_share = machine_bytes / 2 / settings.workers.map_or(cores, u64::from).max(1);
        let memory_bytes = settings
            .memory_bytes
            .unwrap_or(fair_share.clamp(DEFAULT_MEMORY_BYTES.0, DEFAULT_MEMORY_BYTES.1));
        let that_fit = machine_bytes / memory_bytes.max(1);
        let count = settings
            .workers
            .map_or(cores.min(that_fit / 2).max(1), u64::from)
            .min(that_fit) as u32;
        if count == 0 {
            let error = ErrorKind::Limit.error(format!(
                "a worker would have {}, but this machine has only {}",
                units::memory(memory_bytes),
                units::memory(machine_bytes)
            ));
            return Err(error.with_remedy(Remedy::MemoryAtMost(machine_bytes / 2)));
        }
        let greeting = serde_json::to_vec(&settings.aws).map_err(io::Error::from)?;
        let processes = Self {
            program: settings.program.clone(),
            greeting,
            idle: Mutex::default(),
            children: Mutex::default(),
        };
        Ok((
            processes,
            if s3 {
                Platform::processes(count, memory_bytes)
            } else {
                Platform::files(count, memory_bytes)
            },
        ))
    }

    async fn spawn(&self) -> io::Result<Pipes> {
        let mut command = Command::new(&self.program);
        // In a group of their own, workers do not get the terminal's Ctrl-C, which is the driver's
        // to act on.
        let mut child = command
            .arg("worker")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .process_group(0)
            .kill_on_drop(true)
            .spawn()?;
        let (tasks, reports) = child
            .stdin
            .take()
            .zip(child.stdout.take())
            .expect("both are piped");
        lock(&self.children).push(child);
        let mut pipes = Pipes {
            tasks,
            reports: BufReader::new(reports),
        };
        // If it has died already, sending its task will show that.
        let _ = pipes.send(&self.greeting).await;
        Ok(pipes)
    }
}

impl Pipes {
    async fn send(&mut self, line: &[u8]) -> io::Result<()> {
        self.tasks.write_all(&[line, b"\n"].concat()).await
    }

    async fn exchange(&mut self, task: &[u8]) -> Option<Vec<u8>> {
        let mut report = Vec::new();
        self.send(task).await.ok()?;
        self.reports.read_until(b'\n', &mut report).await.ok()?;
        report.ends_with(b"\n").then_some(report)
    }
}

#[async_trait]
impl Invoker for Processes {
    async fn invoke_sized(&self, _: u64, task: Vec<u8>) -> Result<Reply, Stop> {
        let idle = lock(&self.idle).pop();
        let mut pipes = match idle {
            Some(pipes) => pipes,
            None => self.spawn().await.map_err(|error| {
                Stop::Halt(format!("a worker process cannot be started: {error}"))
            })?,
        };
        let Some(report) = pipes.exchange(&task).await else {
            return Ok(Reply::Died(
                "a worker process was killed, perhaps for lack of memory".to_owned(),
            ));
        };
        lock(&self.idle).push(pipes);
        Ok(reported(&report))
    }

    async fn stop(&self) {
        lock(&self.idle).clear();
        let mut children = std::mem::take(&mut *lock(&self.children));
        // One that cannot be killed has gone already.
        futures::future::join_all(children.iter_mut().map(Child::kill)).await;
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
