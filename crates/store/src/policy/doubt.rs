//! Telling a home that is dead from a store that is down, busy or unlucky.
//!
//! After each failure at a home, another home of the same name is asked, as a *witness*. The case
//! against the home grows while one witness answers every time, and is dropped when it does not. In
//! an outage no witness answers. Where requests fail at random, each round has at most one chance in
//! four of going that way. And a store that says it is busy is believed.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use tokio::time::{Instant, sleep};

use super::{Op, Policy, within};
use crate::Fault;
use crate::stripes::{HOMES, Stripes};

/// How long a request whose answers have no body is refused, before that counts as a failure. Its
/// 503 may be a busy store's or a broken one's.
const TERSE_REFUSALS: Duration = Duration::from_secs(2);
/// How long a home may be silent before a witness is asked, and how long that may take to answer.
const SILENCE: Duration = Duration::from_secs(4);
/// A try that went unanswered for less time lost its connection, and was in no queue.
const LEAST_SILENCE: Duration = Duration::from_secs(1);

/// How strong the case against a home must be, which depends on what a mistake would cost. Each
/// round adds a point, and so does each second, so that slow failures take fewer rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Proof {
    /// The first error is enough, for a read that will come back.
    None = 0,
    /// About a fifth of a second, for a request that another home serves as well.
    Brief = 2,
    /// About two seconds, before an object is made again.
    Firm = 8,
    /// About six seconds, before an object is left behind, or all of a bucket's are made again.
    Lasting = 18,
}

/// The case against one home.
pub(crate) struct Doubt<'a> {
    stripes: &'a Stripes,
    name: &'a str,
    proof: Proof,
    is_terse: bool,
    /// The number of the home, if it is one of those of `name`.
    accused: usize,
    witness: usize,
    /// How many times in a row the witness has answered, and since when the home has failed with no
    /// sign of being busy.
    case: Option<(u32, Option<Instant>)>,
}

impl<'a> Doubt<'a> {
    /// Of the home of `name` that has this `number`.
    pub fn new(stripes: &'a Stripes, name: &'a str, number: usize, proof: Proof) -> Self {
        Self {
            stripes,
            name,
            proof,
            is_terse: false,
            accused: number,
            witness: (number + 1) % HOMES,
            case: None,
        }
    }

    /// Of a request for many names, of which `name` is one or is the prefix.
    pub fn of_many(stripes: &'a Stripes, name: &'a str, proof: Proof) -> Self {
        Self::new(stripes, name, HOMES, proof)
    }

    /// The same, for a request whose answers have no body if it `is_terse`.
    pub fn terse(self, is_terse: bool) -> Self {
        Self { is_terse, ..self }
    }

    /// Whether failures count against the home, so that each must be of a new try.
    pub(super) fn needs_tries(&self) -> bool {
        self.proof != Proof::None
    }

    /// How long the next try may be silent, after so many `failures`. Once a witness has been as slow
    /// there is no such limit, since the whole store may be. That is also the likelier the more homes have been
    /// given up, so each later one has longer.
    pub(super) fn silence(&self, failures: u32) -> Option<Duration> {
        (failures == 0 || self.case.is_some())
            .then_some(SILENCE * (1 + (self.accused % HOMES) as u32))
    }

    /// Whether the home is to be given up after this `fault`, of a try that `took` some time and a request
    /// that has `waited` so long before it. The time that witnesses take is added to that.
    pub(super) async fn is_proven(
        &mut self,
        policy: &Policy,
        fault: &Fault,
        took: Duration,
        waited: &mut Duration,
    ) -> bool {
        // The time for which a home may have been busy is not held against it, nor one slow try after that.
        let is_busy = matches!(fault, Fault::Throttled);
        let clock = |since: Option<Instant>| (!is_busy).then(|| since.unwrap_or_else(Instant::now));
        self.case = self.case.map(|(rounds, since)| (rounds, clock(since)));
        match fault {
            Fault::Missing | Fault::Condition | Fault::Range | Fault::Unaffordable => return false,
            Fault::Throttled if !self.is_terse || *waited < TERSE_REFUSALS => return false,
            Fault::NoBucket => return true,
            // A silent home may only have a queue, so a read keeps its place unless the object has moved.
            Fault::Unanswered(_)
                if self.proof == Proof::None
                    && took >= LEAST_SILENCE
                    && *waited < policy.longest_queue() =>
            {
                let has_moved = self.ask_witness(policy, waited).await;
                let is_news = has_moved == Some(false) && self.case.is_none();
                self.case = has_moved.map(|_| (0, None));
                return has_moved == Some(true)
                    || is_news && self.is_bucket_silent(policy, waited).await;
            }
            _ if self.proof == Proof::None => return true,
            // There will be no further try, so the only question is whether all homes fare so.
            Fault::Refused(_) => {
                for _ in 1..HOMES {
                    if self.hear_witness(policy, waited).await {
                        return true;
                    }
                }
                return false;
            }
            _ => {}
        }
        // A longer time was a sleep of the laptop.
        let seconds = |since: Instant| since.elapsed().min(policy.time_limit()).as_secs() as u32;
        let points = |(rounds, since): (u32, Option<Instant>)| rounds + since.map_or(0, seconds);
        if self.case.map_or(0, points) >= self.proof as u32 {
            return true;
        }
        let (rounds, since) = self.case.unwrap_or((0, clock(None)));
        self.case = (self.hear_witness(policy, waited).await).then_some((rounds + 1, since));
        false
    }

    /// Whether the home's bucket answers for no other name either. Its objects are then better made again than
    /// waited for, and nothing that has only one home shares its queue.
    async fn is_bucket_silent(&self, policy: &Policy, waited: &mut Duration) -> bool {
        let stripe = self.stripes.stripe(self.name, self.accused);
        if std::ptr::eq(stripe, self.stripes.stripe(self.name, self.witness)) {
            return false;
        }
        let answers = async |number: usize| {
            let name = self
                .stripes
                .home(self.name, (self.accused + number) % HOMES)
                .name;
            let _ = policy.counted(Op::Get, stripe.backend.head(&name)).await;
        };
        let more = async {
            sleep(policy.hedging.delay()).await;
            select(pin!(answers(2)), pin!(answers(3))).await;
        };
        let limit = policy.limit(Op::Get, 0).min(SILENCE);
        let answer = within(limit, select(pin!(answers(1)), pin!(more)))
            .await
            .map(|(_, took)| took);
        *waited += answer.unwrap_or(limit);
        answer.is_none()
    }

    /// Whether the witness answers.
    async fn hear_witness(&mut self, policy: &Policy, waited: &mut Duration) -> bool {
        self.ask_witness(policy, waited).await.is_some()
    }

    /// Whether the witness has the object. If it does not answer, the next home takes its place.
    async fn ask_witness(&mut self, policy: &Policy, waited: &mut Duration) -> Option<bool> {
        let home = self.stripes.home(self.name, self.witness);
        let head = policy.counted(Op::Get, home.stripe.backend.head(&home.name));
        let limit = (policy.limit(Op::Get, 0))
            .min(policy.patience.saturating_sub(*waited))
            .min(SILENCE);
        let (answer, took) = policy.timed(limit, head).await;
        *waited += took;
        let has_answered = matches!(answer, Ok(_) | Err(Fault::Missing));
        if !has_answered {
            self.witness = (self.witness + 1) % HOMES;
            if self.witness == self.accused {
                self.witness = (self.witness + 1) % HOMES;
            }
        }
        has_answered.then_some(answer.is_ok())
    }
}
