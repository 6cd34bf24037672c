//! The bill: what this command has spent, and what the job's other drivers have.
//!
//! An attempt is settled from its worker's reply, or failing that from the record that the worker
//! keeps in the store. Only the last moments of a worker that is killed are an [`estimate`].
//!
//! A *session* is one run of a driver on a job. An attempt is *settled* once its cost is booked.
//!
//! - [`Ledger`] keeps the session of this command and its [`attempts`].
//! - [`persistence`] keeps that in step with the store, through a [`writer`].
//! - [`history`] reads all the job's sessions, and [`account`] settles each from its records.

mod account;
mod attempts;
mod estimate;
mod history;
mod persistence;
mod writer;

use std::time::Duration;

pub(super) use account::Account;
use attempts::{Attempts, Running};
use estimate::Projection;
pub(super) use history::History;
use persistence::Persistence;
use skysort_core::cost::{Bill, Prices};
use skysort_core::formats::session::{AttemptEntry, Hold, Launch, Limit, Limits, Reason, Session};
use skysort_core::platform::Platform;
use skysort_core::report::Report;
use skysort_core::scheduler::{PassProgress, Reply, Ticket};
use skysort_core::step::{Span, Step};
use skysort_core::tuning::transfer_s;
use tokio::time::Instant;

use super::{Access, Check, Client, Progress};
use crate::error::{ErrorKind, Remedy, Result};
use crate::store::Stores;

/// How far a forecast may be under the true cost, with some to spare.
pub(super) const FORECAST_MARGIN: f64 = 1.5;

/// The most that a job may cost.
#[derive(Clone, Copy, Debug)]
pub(super) struct CostLimit {
    pub dollars: f64,
    /// What all of the job is expected to cost, if it is done once.
    pub forecast_dollars: f64,
}

pub(super) struct Ledger {
    /// Tells this session from the others of its job.
    id: u32,
    started: Instant,
    stores: Stores,
    platform: Platform,
    /// The parts of the session's record that do not follow from the attempts.
    session: Session,
    pub limit: Option<CostLimit>,
    /// What `verify` is reading.
    pub check: Option<Check>,
    next_ticket: u64,
    attempts: Attempts,
    /// The job's other sessions.
    others: Vec<Account>,
    /// Only a sort keeps records.
    job: Option<Persistence>,
}

impl Ledger {
    /// The ledger of a command that began at `started`.
    pub fn new(client: &Client, started: Instant, access: &Access, platform: &Platform) -> Self {
        let on_lambda = platform.billed_memory_bytes > 0;
        let prices = match access.location.is_s3() {
            true if on_lambda => Prices::lambda(platform.architecture),
            true => Prices::s3(),
            false => Prices::default(),
        };
        let limits = Limits {
            workers: client.most_workers(platform),
            link_bytes_per_s: platform.link_bytes_per_s,
            reads_per_s: platform.reads_per_s,
            writes_per_s: platform.writes_per_s,
            on_lambda,
        };
        Self {
            id: client.new_session_id(),
            started,
            stores: access.stores.clone(),
            platform: *platform,
            session: Session {
                started_at: client.unix_time() - started.elapsed().as_secs_f64(),
                limits: Some(limits),
                ..Session::default()
            },
            limit: None,
            check: None,
            next_ticket: 0,
            attempts: Attempts::new(prices, platform.timeout_s),
            others: Vec::new(),
            job: None,
        }
    }

    /// Takes in the job's other sessions.
    pub fn set_others(&mut self, others: Vec<Account>) {
        self.others = others;
    }

    pub fn prices(&self) -> Prices {
        self.attempts.prices
    }

    /// For all that follows. Nothing may have read the input yet.
    pub fn set_prices(&mut self, prices: Prices) {
        self.attempts.prices = prices;
    }

    /// The number of this session, if the command keeps records.
    pub fn session(&self) -> Option<u32> {
        self.job.as_ref().map(|_| self.id)
    }

    pub fn seconds(&self) -> f64 {
        self.started.elapsed().as_secs_f64()
    }

    /// The first ticket that this session has not used.
    pub fn next_ticket(&self) -> u64 {
        self.next_ticket
    }

    /// How many workers may be running that the present run did not start: those of other drivers,
    /// and this driver's stragglers.
    pub fn orphans(&self) -> u32 {
        let others: u32 = self.others.iter().map(|other| other.running).sum();
        self.attempts.stragglers() + others
    }

    /// Whether another worker can be started without waiting for stragglers or for other drivers'.
    pub fn has_free_slot(&self) -> bool {
        let limits = self.session.limits;
        self.orphans() < limits.map_or(1, |limits| limits.workers.max(1))
    }

    /// Notes that a run is over, though some of its workers may not be.
    pub fn end_run(&mut self) {
        self.advance().stop_listening();
    }

    /// Books an invocation, unless the job would then cost more than it may.
    pub fn start(
        &mut self,
        ticket: Ticket,
        step: &Step,
        span: &Span,
        reason: Reason,
        memory_bytes: u64,
        lease_period: Duration,
    ) -> Result<Launch> {
        self.advance();
        let cells = span.cells.len() as u32;
        let launch = Launch {
            ticket: ticket.0,
            kind: step.kind,
            pass: step.pass,
            step: span.step as u32,
            first_cell: span.cells.start,
            cells,
            reason,
            memory_bytes: self.platform.billed_bytes(memory_bytes),
            start_s: self.seconds() as f32,
            lease_s: lease_period.as_secs_f32(),
        };
        let planned = Projection {
            seconds: transfer_s(step, span, &self.platform),
            gets: step.opens.into(),
            puts: step.series.map_or(0.0, |_| cells.into()),
            read_bytes: f64::from(cells) * step.cell_bytes as f64,
        };
        let running = Running::new(launch, self.job.is_some(), planned);
        self.check_limit(&running)?;
        self.next_ticket = self.next_ticket.max(ticket.0 + 1);
        self.attempts.start(running);
        Ok(launch)
    }

    /// Takes in a worker's record.
    pub fn record(&mut self, ticket: Ticket, report: &Report) {
        self.advance().record(ticket.0, report);
        self.save_if_behind();
    }

    /// Takes in the answer to an invocation.
    pub fn reply(&mut self, ticket: Ticket, reply: &Reply) {
        self.advance().reply(ticket.0, reply);
    }

    /// Takes in that a worker has stopped renewing its record, and is taken to be dead.
    pub fn expire(&mut self, ticket: Ticket) {
        self.advance().expire(ticket.0);
    }

    /// Takes in that of the cells in `span`, only those are in the store that are `stored`, in
    /// order.
    pub fn survey(&mut self, span: Span, stored: &[u32]) {
        let missing = span
            .cells
            .filter(|cell| stored.binary_search(cell).is_err());
        self.advance()
            .correct_for_missing(span.step as u32, &missing.collect::<Vec<_>>());
    }

    /// Notes how far the work has come and what holds it back, and gives that with the bill.
    pub fn progress(&mut self, mut passes: Vec<PassProgress>, limit: Option<Limit>) -> Progress {
        // Running workers' progress is an estimate, and a correction must not take back what was
        // shown.
        for (pass, (shown, _)) in passes.iter_mut().zip(&self.session.progress) {
            pass.done_bytes = pass.done_bytes.max(*shown).min(pass.total_bytes);
        }
        self.session.progress = passes
            .iter()
            .map(|it| (it.done_bytes, it.total_bytes))
            .collect();
        let last_s = self.session.seconds as f32;
        self.session.seconds = self.seconds();
        let end_s = self.session.seconds as f32;
        match (limit, self.session.held_back.last_mut()) {
            (None, _) => {}
            (Some(limit), Some(hold)) if hold.limit == limit && hold.end_s == last_s => {
                hold.end_s = end_s;
            }
            (Some(limit), _) => self.session.held_back.push(Hold {
                limit,
                start_s: last_s,
                end_s,
            }),
        }
        self.advance();
        self.save_if_behind();
        let bill = self.bill();
        Progress {
            passes,
            running: self.attempts.running_count() as u32,
            seconds: self.session.seconds,
            bill,
            limit,
            phase: self.check,
        }
    }

    /// Notes that the manifest was stored after so many `seconds`. What follows is clean-up.
    pub fn note_commit(&mut self, seconds: f64) {
        self.session.committed_s = Some(seconds as f32);
    }

    /// Forgets the progress of one run, before another with other passes.
    pub fn reset_progress(&mut self) {
        self.session.progress.clear();
    }

    /// What the whole job has cost so far.
    pub fn bill(&self) -> Bill {
        let mut bill = self.own_bill();
        bill += self.others.iter().map(Account::bill).sum();
        bill
    }

    /// The names of the records of the job's attempts that are `wanted`, within their folder.
    pub fn record_names(&self, wanted: impl Fn(&AttemptEntry) -> bool) -> Vec<String> {
        let own = [self.account(usize::MAX)];
        let accounts = own.iter().chain(&self.others);
        accounts.flat_map(|it| it.record_names(&wanted)).collect()
    }

    fn advance(&mut self) -> &mut Attempts {
        self.attempts.advance(self.seconds());
        &mut self.attempts
    }

    /// Running workers cannot be called back, so they count in full.
    fn check_limit(&self, next: &Running) -> Result<()> {
        let Some(limit) = self.limit else {
            return Ok(());
        };
        let others_pending: f64 = self.others.iter().map(|it| it.pending_dollars).sum();
        let pending = self.attempts.pending_dollars() + others_pending;
        let committed = self.bill().dollars() + pending;
        // What is still to be spent is only a forecast, and workers cannot be called back.
        let reserve = (pending + self.attempts.expected_dollars(next)) * FORECAST_MARGIN;
        if self.bill().dollars() + reserve <= limit.dollars {
            return Ok(());
        }
        tracing::warn!(
            committed,
            limit = limit.dollars,
            "stopping at the cost limit"
        );
        let enough = committed.max(limit.dollars) + limit.forecast_dollars * FORECAST_MARGIN;
        Err(ErrorKind::CostLimit
            .error(format!(
                "the job was stopped at a cost of ${committed:.4}, because more work could pass its limit of ${}",
                limit.dollars
            ))
            .with_remedy(Remedy::CostLimit(enough)))
    }

    fn own_bill(&self) -> Bill {
        let mut bill = self.prices().bill(self.stores.usage(), Default::default());
        bill += self.attempts.bill();
        bill
    }

    /// The session without its settled attempts. It lists the running ones if they are `most` or
    /// fewer.
    fn snapshot(&self, ended: bool, most: usize) -> Session {
        let bill = self.own_bill();
        let is_listed = self.attempts.running_count() <= most;
        Session {
            seconds: self.seconds(),
            ended,
            prices: Some(self.prices()),
            usage: bill.usage,
            input: bill.input,
            driver_usage: Some(self.stores.usage()),
            attempts: self.attempts.running().filter(|_| is_listed).collect(),
            unlisted: if is_listed {
                0
            } else {
                self.attempts.running_count() as u32
            },
            ..self.session.clone()
        }
    }

    fn account(&self, most_running: usize) -> Account {
        let session = self.snapshot(false, most_running);
        Account::new(self.id, session, Duration::ZERO, self.attempts.settled())
    }
}
