//! A worker as the operating system sees it: started, signalled, measured, and sure to die with the
//! stand-in.

use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, getpriority_process, setpriority_process};
use tokio::process::{Child, ChildStdin, Command};

/// How far a worker's priority is below the stand-in's own.
const NICENESS: i32 = 10;
/// Fields of `/proc/PID/stat`, numbered as in proc(5). Times are in hundredths of a second.
const FLAGS: usize = 9;
const USER_TIME: usize = 14;
const SYSTEM_TIME: usize = 15;
/// The flag of a process that has not yet replaced its parent's program: the kernel's
/// `PF_FORKNOEXEC`.
const BEFORE_EXEC: u64 = 0x40;

/// The most of its program's files that a worker is charged for, which is what `skysort-worker`
/// keeps resident. Here the worker is usually all of `skysort`, or a debug build, and the kernel
/// maps the code that lies around each page that is used.
const CHARGED_PROGRAM_BYTES: u64 = 17 << 20;

/// The process group that every worker joins.
///
/// Its leader is a shell that kills the group when its standard input closes. Only the stand-in
/// holds the other end, so that happens however the stand-in ends, SIGKILL included. A parent-death
/// signal would need code between `fork` and `exec`, and forking a process that serves gigabytes a
/// second stalls it.
pub struct Group {
    id: i32,
    _lifeline: ChildStdin,
}

impl Group {
    pub fn start() -> io::Result<Self> {
        // The kernel sends SIGHUP to an orphaned group that has frozen members; the leader must
        // outlive it.
        let mut leader = Command::new("/bin/sh")
            .args(["-c", "trap '' HUP INT TERM; read line; kill -s KILL 0"])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        let id = pid_of(&leader)
            .expect("a child that was never awaited has an id")
            .as_raw_nonzero()
            .get();
        Ok(Self {
            id,
            _lifeline: leader.stdin.take().expect("standard input is piped"),
        })
    }

    pub fn id(&self) -> i32 {
        self.id
    }
}

/// What a process has used since it started.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub peak_memory_bytes: u64,
    pub cpu_time: Duration,
}

/// What holds a process back.
#[derive(Clone, Copy)]
pub struct Limits {
    /// Whether it has Lambda's 1,024 descriptors.
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))]
    pub caps_descriptors: bool,
    /// Whether it runs at a lower priority than the stand-in.
    pub yields_to_store: bool,
}

/// A running worker program. Dropping it kills it.
pub struct Process(Child);

impl Process {
    /// Starts `program` in `group`, with no arguments and no environment but `env`.
    pub fn spawn(
        program: &Path,
        env: Vec<(OsString, OsString)>,
        group: i32,
        limits: Limits,
    ) -> io::Result<Self> {
        let child = Command::new(program)
            .env_clear()
            .envs(env)
            .process_group(group)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()?;
        #[cfg(target_os = "linux")]
        if limits.caps_descriptors {
            use rustix::process::{Resource, Rlimit, prlimit};
            const DESCRIPTORS: Option<u64> = Some(1024);
            prlimit(
                pid_of(&child),
                Resource::Nofile,
                Rlimit {
                    current: DESCRIPTORS,
                    maximum: DESCRIPTORS,
                },
            )?;
        }
        // A real store has machines of its own. Here thousands of busy workers would starve it of
        // CPU.
        if limits.yields_to_store {
            setpriority_process(pid_of(&child), getpriority_process(None)? + NICENESS)?;
        }
        Ok(Self(child))
    }

    pub fn id(&self) -> Option<u32> {
        self.0.id()
    }

    pub fn freeze(&self) {
        self.signal(Signal::STOP);
    }

    pub fn thaw(&self) {
        self.signal(Signal::CONT);
    }

    /// Kills the process and waits until it is gone.
    pub async fn end(&mut self) {
        // The only error is that it has gone already.
        let _ = self.0.kill().await;
    }

    fn signal(&self, signal: Signal) {
        if let Some(pid) = pid_of(&self.0) {
            // A process that has just died is noticed by `exited`.
            let _ = rustix::process::kill_process(pid, signal);
        }
    }

    pub async fn exited(&mut self) -> io::Result<ExitStatus> {
        self.0.wait().await
    }

    pub fn has_exited(&mut self) -> bool {
        !matches!(self.0.try_wait(), Ok(None))
    }

    /// Reads the kernel's own high-water mark, so a peak between two readings is not missed.
    /// Gives `None` for a process that is dead or has not begun, and where there is no `/proc`.
    pub fn usage(&self) -> Option<Usage> {
        // `spawn` can return a moment before the child lets go of the stand-in's memory.
        let [flags, user, system] = self.stat([FLAGS, USER_TIME, SYSTEM_TIME])?;
        if flags & BEFORE_EXEC != 0 {
            return None;
        }
        let status = self.read("status")?;
        let bytes = |field: &str| {
            let kib = status.split_once(field)?.1.split_whitespace().next()?;
            Some(kib.parse::<u64>().ok()? * 1024)
        };
        // The pages of a program that lies in tmpfs count as shared memory.
        let program = bytes("RssFile:")? + bytes("RssShmem:")?;
        let uncharged = program.saturating_sub(CHARGED_PROGRAM_BYTES);
        Some(Usage {
            peak_memory_bytes: bytes("VmHWM:")?.saturating_sub(uncharged),
            cpu_time: Duration::from_millis((user + system) * 10),
        })
    }

    pub fn cpu_time(&self) -> Option<Duration> {
        let [user, system] = self.stat([USER_TIME, SYSTEM_TIME])?;
        Some(Duration::from_millis((user + system) * 10))
    }

    fn stat<const N: usize>(&self, fields: [usize; N]) -> Option<[u64; N]> {
        let stat = self.read("stat")?;
        // The second field is the name, in parentheses. It may contain anything.
        let rest: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let values = fields.iter().map(|field| rest.get(field - 3)?.parse().ok());
        values.collect::<Option<Vec<_>>>()?.try_into().ok()
    }

    fn read(&self, file: &str) -> Option<String> {
        std::fs::read_to_string(format!("/proc/{}/{file}", self.id()?)).ok()
    }
}

fn pid_of(child: &Child) -> Option<Pid> {
    Pid::from_raw(child.id()?.try_into().ok()?)
}
