//! What the scheduler asks of its caller, and what it is told.

use std::time::Duration;

use crate::attempts::Ticket;
use crate::formats::session::{Launch, Reason};
use crate::report::Report;
use crate::step::{Span, StepId};
use crate::task::{Stop, Trial};

/// Something for the caller to do.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Invoke a worker, and answer with [`handle_reply`](super::Scheduler::handle_reply).
    Invoke(Assignment),
    /// The same, but the worker is to do no more than a probe. Its span and its report mean nothing.
    Probe(Assignment),
    /// Read an attempt's record, and answer with
    /// [`handle_record`](super::Scheduler::handle_record).
    Check(Ticket),
    /// Delete an attempt's record, which stops its worker.
    Revoke(Ticket),
    /// An attempt's worker has ended, or has long been silent. A reply would only correct the bill.
    Forget(Ticket),
    /// Look for the cells that a worker has stored since its last record, which are at the start of
    /// `span`, and answer with [`handle_listing`](super::Scheduler::handle_listing).
    Peek {
        /// What to answer with.
        ticket: Ticket,
        /// The cells.
        span: Span,
    },
    /// List the flags from this ticket's on, and answer with
    /// [`handle_flags`](super::Scheduler::handle_flags).
    ListFlags(Ticket),
    /// All the cells of a step are stored, so what follows it can be planned.
    Complete(StepId),
    /// Delete the objects of a step. It does no harm if some stay.
    Release(StepId),
    /// Stop, since the work that is left cannot be done within the cost limit.
    Overspent,
    /// Stop: every step is complete, or the job cannot go on.
    Finish(Result<(), Stop>),
}

/// The work of one invocation.
#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    /// Names the attempt.
    pub ticket: Ticket,
    /// Its cells.
    pub span: Span,
    /// What its worker is to repeat in its record.
    pub launch: Launch,
    /// Why the first of them is handed out.
    pub reason: Reason,
    /// Whether it may write over them.
    pub replace: bool,
    /// How often its worker should rewrite its record.
    pub lease_period: Duration,
    /// What its worker must achieve, or else raise its flag.
    pub trial: Option<Trial>,
    /// The time that its cells are planned to take, if its worker should yield to a larger one.
    pub pace: Option<Duration>,
    /// How fast it may start reads, if one worker alone could be too much for the store.
    pub reads_per_s: Option<f64>,
}

/// What became of an invocation.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// The worker answered.
    Reported(Box<Report>),
    /// The worker died: it was killed, or ran out of memory or time.
    Died(String),
    /// No worker started, because the quota is used up.
    Refused,
    /// No worker started, for a reason that should pass.
    NotStarted(String),
    /// There was no answer, and the worker may or may not be running.
    Lost(String),
}

impl Reply {
    /// What this says of the worker that has the invocation's record. A twin's answer says nothing.
    #[must_use]
    pub fn of_record_holder(self) -> Self {
        match self {
            Self::Reported(report) if report.is_twin => {
                Self::Lost("Lambda ran it twice, and only the spare copy replied".to_owned())
            }
            reply => reply,
        }
    }
}
