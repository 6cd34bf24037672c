//! The life of one invocation on its worker: hand over the event, enforce the limits, strike,
//! collect the result.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep_until};

use super::api::{Invoke, MAX_PAYLOAD_BYTES};
use super::faults::{Draw, Fault, Kind};
use super::pace::Pace;
use super::runtime_api::{Call, Event};
use super::worker::Worker;
use crate::options::{FunctionConditions, Strike};

/// The memory that comes with one processor on Lambda.
const PROCESSOR_BYTES: u64 = 1769 << 20;
/// How often a fault that waits for its moment is looked at.
const FAULT_POLL: Duration = Duration::from_millis(2);
/// A worker that has too little memory works this long before it hangs. One that has replied by then needed no more.
const AGE_AT_HANG: Duration = Duration::from_millis(300);

/// What an invocation needs from the launcher that runs it.
pub trait Host {
    fn conditions(&self) -> &FunctionConditions;

    fn guess_length(&self, kind: Kind) -> Option<Duration>;

    fn mass_kill_at(&self) -> Instant;

    /// The time between two readings of one worker's memory.
    fn measuring_period(&self) -> Duration;

    /// Runs a second copy of an invocation, as soon as the limits allow.
    fn invoke_again(&self, request_id: String, invoke: Invoke);
}

/// How an invocation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fate {
    Ok,
    /// The function reported an error, or its response was too large.
    Error,
    /// The process ended by itself, or could not start.
    Crashed,
    Killed,
    OutOfMemory,
    TimedOut,
    Vanished,
}

impl Fate {
    pub fn spares_the_worker(self) -> bool {
        matches!(self, Self::Ok | Self::Error)
    }
}

/// A fault that did strike.
#[derive(Serialize)]
pub struct Hit {
    pub fault: Fault,
    pub after_seconds: f64,
    /// The work was already done: the fault's moment would have come too late.
    pub at_reply: bool,
}

/// An invocation's fate, and its response or error document.
pub type Ending = (Fate, Bytes);

/// One invocation, from admission to its end.
pub struct Invocation {
    pub request_id: String,
    pub request: Invoke,
    pub kind: Kind,
    pub draw: Draw,
    pub started: Instant,
    pub hits: Vec<Hit>,
    pace: Pace,
    hangs_at: Option<Instant>,
    /// What the worker has posted. It counts once the worker asks for its next event.
    result: Option<Ending>,
}

impl Invocation {
    pub fn new(request_id: String, request: Invoke, draw: Draw) -> Self {
        let started = Instant::now();
        Self {
            request_id,
            kind: Kind::of(&request.payload),
            request,
            pace: Pace::new(draw.slow, started),
            draw,
            started,
            hits: vec![],
            hangs_at: None,
            result: None,
        }
    }

    /// Runs to the end. Unless the fate spares the worker, the caller must end it.
    pub async fn run(&mut self, worker: &mut Worker, host: &impl Host) -> Ending {
        let conditions = host.conditions();
        for (drawn, fault) in [
            (self.draw.slow, Fault::Slow),
            (worker.other_version, Fault::OtherVersion),
        ] {
            if drawn {
                self.note(fault);
            }
        }
        if worker.version.memory_bytes < conditions.hang_below_bytes {
            self.hangs_at = Some(self.started + AGE_AT_HANG);
        }
        worker.pass.handle.set_slowdown(if self.draw.slow {
            FunctionConditions::SLOWDOWN.into()
        } else {
            1.0
        });
        if conditions.limit_cpu {
            let share = worker.version.memory_bytes as f64 / PROCESSOR_BYTES as f64;
            let processors = share * conditions.cpu_speed;
            self.pace
                .limit_cpu(processors, worker.usage.cpu_time, Instant::now());
        }
        worker.process.thaw();
        let ending = self.supervise(worker, host).await;
        // As on Lambda, nothing runs between invocations.
        worker.process.freeze();
        if worker.is_over_memory() && ending.0.spares_the_worker() {
            return self.out_of_memory();
        }
        ending
    }

    async fn supervise(&mut self, worker: &mut Worker, host: &impl Host) -> Ending {
        let conditions = host.conditions();
        let deadline = self.started + conditions.timeout;
        let mut event = Some(Event {
            request_id: self.request_id.clone(),
            function_arn: self.request.version.arn(),
            deadline: SystemTime::now() + deadline.saturating_duration_since(Instant::now()),
            payload: self.request.payload.clone(),
        });
        let mut measure_at = Instant::now() + host.measuring_period();
        let mut frozen = false;
        loop {
            let now = Instant::now();
            if let Some(next) = worker.waiting.take_if(|_| event.is_some()) {
                // If the worker has given up on that request, it will ask again.
                event = event.and_then(|event| next.send(event).err());
            }
            if now >= deadline {
                let cause = format!(
                    "Task timed out after {:.2} seconds",
                    conditions.timeout.as_secs_f64()
                );
                return self.failure(Fate::TimedOut, "Sandbox.Timedout", &cause);
            }
            if now >= measure_at {
                if worker.is_over_memory() {
                    return self.out_of_memory();
                }
                measure_at = now + host.measuring_period();
            }
            if let Some(ending) = self.strike_what_is_due(host) {
                return ending;
            }
            self.pace.advance(now, || worker.process.cpu_time());
            if !self.pace.is_held()
                && let Some(result) = self.result.take_if(|_| worker.waiting.is_some())
            {
                return result;
            }

            if frozen != self.pace.is_frozen() {
                frozen = !frozen;
                if frozen {
                    worker.process.freeze()
                } else {
                    worker.process.thaw()
                }
            }

            let wake_at = [
                self.pace.next_change(),
                (!self.draw.timed.is_empty())
                    .then_some(now + FAULT_POLL.max(self.started.elapsed() / 200)),
                self.mass_kill_at(host),
                self.hangs_at,
                self.draw.strike.map(|(_, after)| self.started + after),
            ];
            let wake_at = wake_at
                .into_iter()
                .flatten()
                .fold(deadline.min(measure_at), Instant::min);
            tokio::select! {
                biased;
                Some(fault) = worker.upload_faults.recv() => {
                    self.note(fault);
                    return self.killed();
                }
                Some(call) = worker.runtime.calls.recv() => match call {
                    Call::Next(next) => worker.waiting = Some(next),
                    Call::InitError(document) => return (Fate::Crashed, document),
                    Call::Finished { request_id, failed, payload, accepted } => {
                        let expected = request_id == self.request_id && self.result.is_none();
                        if expected {
                            self.result = Some(self.checked(failed, payload));
                        }
                        let _ = accepted.send(expected);
                    }
                },
                status = worker.process.exited() => {
                    let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
                    return self.result.take().unwrap_or_else(|| self.exit_error(Fate::Crashed, &status));
                }
                () = sleep_until(wake_at) => {}
            }
        }
    }

    fn checked(&self, failed: bool, payload: Bytes) -> Ending {
        if payload.len() > MAX_PAYLOAD_BYTES {
            let cause = format!(
                "Response payload size exceeded maximum allowed payload size ({MAX_PAYLOAD_BYTES} bytes)."
            );
            return self.failure(Fate::Error, "Function.ResponseSizeTooLarge", &cause);
        }
        (if failed { Fate::Error } else { Fate::Ok }, payload)
    }

    fn mass_kill_at(&self, host: &impl Host) -> Option<Instant> {
        self.draw
            .mass_kill
            .then(|| host.mass_kill_at())
            .filter(|moment| *moment >= self.started)
    }

    /// Applies every fault whose moment has come. Gives the ending if one of them is fatal.
    fn strike_what_is_due(&mut self, host: &impl Host) -> Option<Ending> {
        if self
            .mass_kill_at(host)
            .is_some_and(|moment| moment <= Instant::now())
        {
            self.note(Fault::MassKill);
            return Some(self.killed());
        }
        let is_due = self.hangs_at.take_if(|at| *at <= Instant::now()).is_some();
        if is_due && self.result.is_none() {
            self.note(Fault::HangBelow);
            (self.pace).pause_until(Instant::now() + host.conditions().timeout);
        }
        let age = self.started.elapsed();
        match self.draw.strike.take_if(|(_, after)| *after <= age) {
            Some((Strike::Kill, _)) => {
                self.note(Fault::KillDriver);
                return Some(self.killed());
            }
            Some((Strike::Pause, _)) => {
                self.note(Fault::PauseDriver);
                self.pause(host);
            }
            None => {}
        }
        if self.draw.timed.is_empty() {
            return None;
        }
        let lived = match host.guess_length(self.kind) {
            _ if self.result.is_some() => 1.0,
            Some(usual) if self.draw.slow => self
                .started
                .elapsed()
                .div_duration_f64(usual * FunctionConditions::SLOWDOWN),
            Some(usual) => self.started.elapsed().div_duration_f64(usual),
            None => return None,
        };
        let due: Vec<_> = self
            .draw
            .timed
            .extract_if(.., |&mut (_, fraction)| fraction <= lived)
            .collect();
        for (fault, _) in due {
            self.note(fault);
            match fault {
                Fault::InvokeTwice => {
                    host.invoke_again(self.request_id.clone(), self.request.clone())
                }
                Fault::Pause => self.pause(host),
                Fault::OutOfMemory => return Some(self.out_of_memory()),
                Fault::Vanish => return Some((Fate::Vanished, Bytes::new())),
                _ => return Some(self.killed()),
            }
        }
        None
    }

    fn pause(&mut self, host: &impl Host) {
        (self.pace).pause_until(Instant::now() + host.conditions().pause_for);
    }

    fn note(&mut self, fault: Fault) {
        let after_seconds = self.started.elapsed().as_secs_f64();
        self.hits.push(Hit {
            fault,
            after_seconds,
            at_reply: self.result.is_some(),
        });
    }

    fn killed(&self) -> Ending {
        self.exit_error(Fate::Killed, "signal: killed")
    }

    fn out_of_memory(&self) -> Ending {
        self.failure(
            Fate::OutOfMemory,
            "Runtime.OutOfMemory",
            "Runtime exited with error: signal: killed",
        )
    }

    fn exit_error(&self, fate: Fate, status: &str) -> Ending {
        self.failure(
            fate,
            "Runtime.ExitError",
            &format!("Runtime exited with error: {status}"),
        )
    }

    pub fn failure(&self, fate: Fate, error_type: &str, cause: &str) -> Ending {
        let message = format!("RequestId: {} Error: {cause}", self.request_id);
        (
            fate,
            json!({"errorType": error_type, "errorMessage": message})
                .to_string()
                .into(),
        )
    }
}
