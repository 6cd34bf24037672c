//! A circuit breaker for Invoke.
//!
//! An invocation that fails may have started its worker, so it holds its cells and its slot until its
//! record is overdue. While Lambda fails them all, one at a time is tried, and the other slots stay free.

use std::time::Duration;

use super::Tuning;

#[derive(Debug, Default)]
pub(super) enum Breaker {
    /// Invocations start freely.
    #[default]
    Closed,
    /// One starts at `trial`, which is a `pause` after the last failure.
    Open { trial: Duration, pause: Duration },
    /// That one was `sent`, and the others follow unless it fails at once.
    Trying { sent: Duration, pause: Duration },
    /// Invocations start freely, since those that fail have been seen to start their workers.
    Bypassed,
}

impl Breaker {
    /// Whether a worker may be invoked `now`.
    pub fn admits(&self, now: Duration, tuning: &Tuning) -> bool {
        match *self {
            Self::Closed | Self::Bypassed => true,
            Self::Open { trial, .. } => now >= trial,
            Self::Trying { sent, .. } => now >= sent + tuning.probe_period,
        }
    }

    /// Takes in that a worker is invoked `now`.
    pub fn on_invoke(&mut self, now: Duration) {
        match *self {
            Self::Open { pause, .. } => *self = Self::Trying { sent: now, pause },
            Self::Trying { .. } => *self = Self::Closed,
            Self::Closed | Self::Bypassed => {}
        }
    }

    /// Takes in that an invocation which `started` then has failed, with no sign of its worker.
    pub fn on_failure(&mut self, now: Duration, started: Duration, tuning: &Tuning) {
        let pause = match *self {
            Self::Closed => tuning.probe_period,
            Self::Trying { sent, pause } if started >= sent => 2 * pause,
            _ => return,
        };
        let pause = pause.min(tuning.longest_invoke_pause);
        let trial = now + pause;
        *self = Self::Open { trial, pause };
    }

    /// Takes in whether such an invocation turns out to have `started_worker`.
    pub fn on_verdict(&mut self, started_worker: bool) {
        match self {
            _ if started_worker => *self = Self::Bypassed,
            Self::Bypassed => *self = Self::Closed,
            _ => {}
        }
    }
}
