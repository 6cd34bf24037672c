//! What a command has spent, and on which invocations.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::OptionFuture;
use skysort_core::conduct::transfer_s;
use skysort_core::cost::Usage;
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::{Attempt, Fate, Session};
use skysort_core::names::Generation;
use skysort_core::platform::Platform;
use skysort_core::scheduler::{Reply, Ticket};
use skysort_core::step::{Span, Step};
use skysort_core::task::Stop;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::Client;
use crate::store::{Condition, Store, Stores};

/// How long a driver that is leaving waits to save its session, which no result depends on.
const FAREWELL: Duration = Duration::from_secs(5);

pub(super) struct Ledger {
    /// Tells this session from the others of its job.
    id: u32,
    started: Instant,
    started_at: f64,
    stores: Stores,
    platform: Platform,
    /// Of earlier sessions of the job.
    pub earlier: Usage,
    /// The most that the whole job may cost.
    pub max_dollars: Option<f64>,
    /// Where this session's record goes, if the command keeps one.
    record: Option<(Store, String)>,
    saving: Option<AbortOnDropHandle<()>>,
    /// Of the invocations that have ended.
    settled: Usage,
    ended: Vec<Attempt>,
    running: BTreeMap<Ticket, Running>,
}

struct Running {
    attempt: Attempt,
    /// What it will have used if it goes as planned.
    expected: Usage,
}

impl Ledger {
    /// The ledger of a command that began at `started`, and makes its own requests through `stores`.
    pub fn new(client: &Client, started: Instant, stores: &Stores, platform: &Platform) -> Self {
        Self {
            started,
            id: client.environment.random() as u32,
            started_at: client.unix_time() - started.elapsed().as_secs_f64(),
            stores: stores.clone(),
            platform: *platform,
            earlier: Usage::default(),
            max_dollars: None,
            record: None,
            saving: None,
            settled: Usage::default(),
            ended: Vec::new(),
            running: BTreeMap::new(),
        }
    }

    /// Makes this a session of `generation`.
    pub fn join(&mut self, output: &Store, generation: Generation) {
        self.record = Some((
            output.clone(),
            format!("{}{:08x}.json", generation.sessions(), self.id),
        ));
    }

    /// The number of this session, if the command keeps records.
    pub fn session(&self) -> Option<u32> {
        self.record.as_ref().map(|_| self.id)
    }

    pub fn has_joined(&self) -> bool {
        self.record.is_some()
    }

    pub fn seconds(&self) -> f64 {
        self.started.elapsed().as_secs_f64()
    }

    pub fn running(&self) -> u32 {
        self.running.len() as u32
    }

    pub fn handle_start(&mut self, ticket: Ticket, step: &Step, span: &Span, repeat: bool) {
        let (start_s, cells) = (self.seconds() as f32, span.cells.len() as u32);
        let (kind, pass, fate) = (step.kind, step.pass, Fate::Outlived);
        let attempt = Attempt {
            kind,
            pass,
            start_s,
            end_s: start_s,
            cells,
            done: 0,
            repeat,
            fate,
            requests: 0,
            throttled: 0,
        };
        let mut expected = Usage::default();
        (expected.requests.get, expected.requests.put) =
            (step.opens.into(), step.series.map_or(0, |_| cells.into()));
        expected.add_time(
            self.platform.billed_memory_bytes,
            transfer_s(step, span, &self.platform),
        );
        self.running.insert(ticket, Running { attempt, expected });
    }

    pub fn handle_reply(&mut self, ticket: Ticket, reply: &Reply) {
        let Some(running) = self
            .running
            .remove(&ticket)
            .filter(|_| *reply != Reply::Refused)
        else {
            return;
        };
        let mut usage = self.so_far(&running);
        let mut attempt = Attempt {
            end_s: self.seconds() as f32,
            fate: Fate::Lost,
            ..running.attempt
        };
        if let Reply::Reported(report) = reply {
            (usage.requests, usage.throttled) = (report.usage.requests, report.usage.throttled);
            attempt.done = report.done.len() as u32;
            (attempt.requests, attempt.throttled) =
                (usage.requests.total() as u32, usage.throttled as u32);
            attempt.fate = match report.stop {
                None => Fate::Finished,
                Some(Stop::Yield | Stop::Ended) => Fate::Yielded,
                Some(_) => Fate::Failed,
            };
        }
        self.settled += usage;
        self.ended.push(attempt);
    }

    /// What the whole job has used so far.
    pub fn usage(&self) -> Usage {
        let mut usage = self.session_usage(false);
        usage += self.earlier;
        usage
    }

    /// Fails if the job would cost more than it may, counting the rest of invocations that cannot be called back.
    pub fn check_limit(&self) -> Result<(), Stop> {
        let Some(max_dollars) = self.max_dollars else {
            return Ok(());
        };
        match self.earlier.dollars() + self.session_usage(true).dollars() {
            dollars if dollars > max_dollars => Err(Stop::Halt(format!(
                "the job was stopped at a cost of ${dollars:.4}, because --max-cost is ${max_dollars}; raise it to go on"
            ))),
            _ => Ok(()),
        }
    }

    /// Starts to save the session, unless the last save is still under way and could then land after this one.
    pub fn checkpoint(&mut self) {
        if self
            .saving
            .as_ref()
            .is_none_or(AbortOnDropHandle::is_finished)
        {
            self.saving = self
                .save(false)
                .map(|save| AbortOnDropHandle::new(tokio::spawn(save)));
        }
    }

    /// Saves the session for the last time.
    pub async fn close(&mut self) {
        let saves = async {
            OptionFuture::from(self.saving.take()).await;
            OptionFuture::from(self.save(true)).await;
        };
        let _ = tokio::time::timeout(FAREWELL, saves).await;
    }

    /// Stores the record as it stands now, if it can. It counts all of the running invocations, since they run on if
    /// the driver dies.
    fn save(&self, ended: bool) -> Option<impl Future<Output = ()> + use<>> {
        let (output, name) = self.record.clone()?;
        let seconds = self.seconds();
        let outlived = self.running.values().map(|running| Attempt {
            end_s: seconds as f32,
            ..running.attempt
        });
        let attempts = if ended {
            self.ended.iter().cloned().chain(outlived).collect()
        } else {
            Vec::new()
        };
        let session = Session {
            started_at: self.started_at,
            seconds,
            ended,
            usage: self.session_usage(true),
            attempts,
        };
        Some(async move {
            drop(
                output
                    .put(&name, &seal(&session).into(), &Condition::Any)
                    .await,
            )
        })
    }

    fn session_usage(&self, projected: bool) -> Usage {
        let mut usage = self.settled;
        usage += self.stores.usage();
        for running in self.running.values() {
            let so_far = self.so_far(running);
            let rest = Usage {
                gb_seconds: so_far.gb_seconds.max(running.expected.gb_seconds),
                ..so_far
            };
            usage += if projected {
                Usage {
                    requests: running.expected.requests,
                    ..rest
                }
            } else {
                so_far
            };
        }
        usage
    }

    /// An invocation's time, and a guess at its requests for as long as it has not reported them.
    fn so_far(&self, running: &Running) -> Usage {
        let mut usage = Usage {
            invocations: 1,
            ..Usage::default()
        };
        usage.requests.get = running.expected.requests.get;
        let seconds = (self.seconds() - f64::from(running.attempt.start_s))
            .clamp(0.0, self.platform.timeout_s);
        usage.add_time(self.platform.billed_memory_bytes, seconds);
        usage
    }
}
