//! What one invocation may cost. Nothing can cancel a worker, so it keeps to this by itself.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cost::{InputReads, Prices, Requests, Usage};
use crate::formats::session::Launch;
use crate::tuning::VANISHED;

/// A worker stops its work this long before its allowance would end.
const CLOSING_TIME: Duration = Duration::from_secs(2);
/// Its last record and its last look at the outcome, each with a second try.
const CLOSING_REQUESTS: Requests = Requests {
    get: 4,
    put: 2,
    list: 0,
    delete: 0,
};
/// The input that can arrive between two looks at what has been spent.
const CLOSING_INPUT_BYTES: u64 = 16 << 20;
/// A worker that can store no record goes on for so long, and so many pauses between records. That is far
/// beyond the time at which its driver hands its cells to another.
const SILENCE: (Duration, u32) = (Duration::from_secs(20), 5);

/// The most that an invocation may cost, from its fee to its last record.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Allowance {
    /// The limit. Only a worker whose whole machine is frozen can pass it.
    pub dollars: f64,
    /// The prices that it is reckoned in.
    pub prices: Prices,
    /// The memory that the worker is billed for.
    pub billed_bytes: u64,
    /// Whether its reads are of the input, and so may carry a retrieval fee.
    pub reads_input: bool,
}

impl Allowance {
    /// The cost of an invocation that has run for `time`, made `requests` and read `read_bytes`.
    pub fn cost(&self, time: Duration, requests: Requests, read_bytes: u64) -> f64 {
        let mut usage = Usage {
            requests,
            invocations: 1,
            ..Usage::default()
        };
        usage.add_time(self.billed_bytes, time.as_secs_f64());
        let input = match self.reads_input {
            true => InputReads {
                bytes: read_bytes,
                requests: requests.get,
            },
            false => InputReads::default(),
        };
        self.prices.bill(usage, input).dollars()
    }

    /// For how long so many `dollars` pay for a worker that makes no request.
    pub fn idle_time(&self, dollars: f64) -> Duration {
        let idle_dollars = |time| self.cost(time, Requests::default(), 0);
        let per_s = idle_dollars(Duration::from_secs(1)) - idle_dollars(Duration::ZERO);
        Duration::try_from_secs_f64(dollars.max(0.0) / per_s).unwrap_or(Duration::MAX)
    }

    /// How soon after its last stored record the worker of `launch` has ended, if the next was due after `pause`.
    /// Waiting for the store would otherwise use up its allowance, and with its peers' the job's limit.
    pub fn longest_silence(&self, launch: &Launch, pause: Duration) -> Duration {
        let idle_dollars = |time| self.cost(time, Requests::default(), 0);
        match idle_dollars(VANISHED) > idle_dollars(Duration::ZERO) && !launch.has_short_patience {
            true => (SILENCE.0 + SILENCE.1 * pause).min(VANISHED),
            false => VANISHED,
        }
    }

    /// The part that a worker keeps back from its work, so as to end in good order.
    pub fn closing_dollars(&self) -> f64 {
        self.cost(CLOSING_TIME, CLOSING_REQUESTS, CLOSING_INPUT_BYTES)
    }
}
