//! One request on its way through the store: its admission, its latency, its faults and its line in
//! the log.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use http::{StatusCode, request::Parts};
use rand::{Rng, rngs::StdRng};
use rand_distr::StandardNormal;
use s3s::S3ErrorCode;
use tokio::time::sleep;

use super::{
    buckets::{Buckets, Settings, TRUST},
    log::{Record, RequestLog},
};
use crate::{
    clients::{Client, FrontState, HangUp, Line},
    fleet::Fleet,
    messages::{Access, Call, Order, UploadMoment},
    options::StoreFaults,
    refusal::{Refusal, Result},
    servers::{Server, Servers},
    store::{Partition, RateLimits, Store},
};

/// The spread of a log-normal latency whose 95th percentile is 2.5 medians: ln(2.5) / 1.645.
const LATENCY_SIGMA: f64 = 0.557;
const TAIL_SHARE: f64 = 1e-4;
/// 1 to 10 s when the median is 30 ms.
const TAIL_MEDIANS: std::ops::Range<f64> = 33.3..333.3;

/// What all of a front's requests use.
pub struct Shared {
    pub state: Arc<FrontState>,
    pub fleet: Arc<Fleet>,
    pub store: Arc<Store>,
    pub buckets: Buckets,
    pub limits: RateLimits,
    pub servers: Servers,
    pub log: Option<RequestLog>,
}

impl Shared {
    /// Gives an order to every front of the fleet.
    pub async fn broadcast(&self, order: Order) -> Result<()> {
        let call = Call::Tell(order);
        let members = 0..self.fleet.peers().len();
        join_all(members.map(|member| self.fleet.call::<()>(member, &call)))
            .await
            .into_iter()
            .collect()
    }

    /// Fails while a member may still go by the settings that were changed `ago`.
    pub async fn announce_bucket_change(&self, ago: Duration) -> Result<()> {
        // An annex may get its copy only after it has answered.
        self.state.obey(Order::ForgetBuckets);
        match self.broadcast(Order::ForgetBuckets).await {
            Err(cause) if ago < TRUST => Err(Refusal::unavailable(format_args!(
                "A member has not heard of the change, and may not know of it for {} s: {cause}",
                TRUST.as_secs()
            ))),
            _ => Ok(()),
        }
    }
}

pub struct Exchange {
    pub shared: Arc<Shared>,
    pub client: Arc<Client>,
    pub line: Arc<Line>,
    /// The faults in force when the request arrived.
    pub faults: Arc<StoreFaults>,
    /// Whether the client agrees to pay in a Requester Pays bucket.
    offers_to_pay: bool,
    dice: Mutex<StdRng>,
    record: Mutex<Record>,
    is_write: AtomicBool,
    worker_killed: AtomicBool,
}

impl Exchange {
    pub fn new(shared: Arc<Shared>, client: Arc<Client>, line: Arc<Line>, head: &Parts) -> Self {
        Self {
            faults: shared.state.faults(),
            dice: Mutex::new(shared.state.dice()),
            record: Mutex::new(Record::new(head, client.worker.clone())),
            offers_to_pay: head
                .headers
                .get("x-amz-request-payer")
                .is_some_and(|payer| payer == "requester"),
            is_write: false.into(),
            worker_killed: false.into(),
            shared,
            client,
            line,
        }
    }

    pub fn note(&self, edit: impl FnOnce(&mut Record)) {
        edit(&mut self.record.lock().unwrap());
    }

    /// The settings of a bucket whose objects the client may use. No client counts as the owner,
    /// who would always pay.
    pub async fn bucket(&self, bucket: &str) -> Result<Arc<Settings>> {
        let access = match self.is_write.load(Relaxed) {
            true => Access::Write,
            false => Access::Read,
        };
        let settings = self.shared.buckets.require(bucket, access).await?;
        let is_denied = settings.policy.as_ref().is_some_and(|it| it.denies_all);
        if is_denied || settings.requester_pays && !self.offers_to_pay {
            return Err(Refusal::new(S3ErrorCode::AccessDenied, "Access Denied"));
        }
        Ok(settings)
    }

    /// Rolls for whether a new object is stored with its checksum.
    pub fn keeps_checksum(&self) -> bool {
        !self.strikes("drop-checksum", self.faults.drop_checksum)
    }

    /// Rolls for a fault, and logs it if it strikes.
    pub fn strikes(&self, fault: &'static str, share: f64) -> bool {
        let mut record = self.record.lock().unwrap();
        let strikes = share > 0.0
            && record.key.contains(&self.faults.fault_keys)
            && self.dice.lock().unwrap().random_bool(share);
        if strikes {
            record.fault = Some(fault);
        }
        strikes
    }

    /// The option that makes this bucket or this key dead just now, if any does.
    pub fn death(&self, bucket: &str, key: Option<&str>) -> Option<&'static str> {
        let elapsed = || {
            let first = self.faults.first_invocation;
            first.and_then(|at| at.elapsed().ok()).unwrap_or_default()
        };
        (self.faults).death(&self.shared.state.conditions, bucket, key, elapsed)
    }

    /// Rolls for a fault that strikes one of `count` places, and returns the place.
    pub fn strikes_at(&self, fault: &'static str, share: f64, count: u64) -> Option<u64> {
        (count > 0 && self.strikes(fault, share))
            .then(|| self.dice.lock().unwrap().random_range(0..count))
    }

    /// Admits a request that has no large body, and waits out its latency.
    pub async fn begin(&self, op: &str, access: Access) -> Result<()> {
        tokio::join!(self.admit(op, access), self.delay()).0
    }

    /// Admits one request to its key's partition.
    pub async fn admit(&self, op: &str, access: Access) -> Result<()> {
        self.screen(op, access)?;
        let partition = {
            let record = self.record.lock().unwrap();
            self.shared.limits.partition(&record.bucket, &record.key)
        };
        self.charge(partition, access, 1).await
    }

    /// Names the operation, and applies the faults that refuse a request whatever the rate.
    pub fn screen(&self, op: &str, access: Access) -> Result<()> {
        self.is_write.store(access == Access::Write, Relaxed);
        let mut is_conditional = false;
        let mut death = None;
        self.note(|record| {
            record.op = op.to_owned();
            is_conditional = record.if_match.is_some() || record.if_none_match.is_some();
            // A listing's key is a prefix, and the keys of a bulk delete fail one by one.
            let is_for_one_object = !record.key.is_empty()
                && record.keys.is_none()
                && !matches!(op, "list" | "list-versions" | "list-multipart");
            death = self.death(&record.bucket, is_for_one_object.then_some(&record.key));
            record.fault = death.or(record.fault);
        });
        if self.faults.expired_credentials && self.client.worker.is_none() {
            self.note(|record| record.fault = Some("expired-credentials"));
            Err(Refusal::new(
                S3ErrorCode::ExpiredToken,
                "The security token has expired.",
            ))
        } else if death.is_some() {
            Err(internal_error())
        } else if self.strikes("slow-down", self.faults.slow_down) {
            Err(slow_down())
        } else if self.strikes("internal-error", self.faults.internal_error) {
            Err(internal_error())
        } else if access == Access::Write
            && is_conditional
            && self.strikes("conflict", self.faults.conflict)
        {
            Err(Refusal::new(
                S3ErrorCode::ConditionalRequestConflict,
                "Another write to this key is under way.",
            ))
        } else {
            Ok(())
        }
    }

    pub async fn charge(
        &self,
        partition: Partition,
        access: Access,
        requests: usize,
    ) -> Result<()> {
        self.shared.store.caught_up().await?;
        let admitted = self
            .shared
            .limits
            .admit(partition, access, requests, self.faults.rate_left)
            .await;
        admitted.then_some(()).ok_or_else(slow_down)
    }

    /// Waits out the time to the first byte, and any stall.
    pub async fn delay(&self) {
        self.latency().await;
        if self.strikes("stall", self.faults.stall) {
            sleep(self.faults.stall_time).await;
        }
    }

    pub async fn latency(&self) {
        let turn = {
            let record = self.record.lock().unwrap();
            (self.shared.servers).queue(&self.faults, &record.key, record.bytes)
        };
        if !turn.is_zero() {
            sleep(turn).await;
        }
        let median = self.shared.state.conditions.latency;
        if !median.is_zero() {
            let latency = draw_latency(median, &mut self.dice.lock().unwrap());
            sleep(latency).await;
        }
    }

    /// The one of the `--servers` that has the request's object.
    pub fn server(&self) -> Option<Server> {
        (self.shared.servers).of(&self.faults, &self.record.lock().unwrap().key)
    }

    /// Waits for the server of `key` to work through `bytes`.
    pub async fn serve(&self, key: &str, bytes: u64) {
        if let Some(server) = self.shared.servers.of(&self.faults, key) {
            server.transfer(bytes).finish().await;
        }
    }

    /// Tells the launcher how far a watched worker's upload is. Fails if the launcher kills the
    /// worker there.
    pub async fn upload_reached(&self, moment: UploadMoment) -> Result<()> {
        let may_strike = (self.record.lock().unwrap().key).contains(&self.faults.kill_keys);
        if let Some(worker) = self
            .client
            .worker
            .clone()
            .filter(|_| may_strike && self.client.watched.load(Relaxed))
        {
            let fleet = &self.shared.fleet;
            if fleet
                .call(fleet.me(), &Call::Upload { worker, moment })
                .await?
            {
                self.worker_killed.store(true, Relaxed);
                self.note(|record| record.fault = Some("worker-killed"));
                return Err(Refusal::new(
                    S3ErrorCode::IncompleteBody,
                    "The worker was killed.",
                ));
            }
        }
        Ok(())
    }

    /// Rolls for whether a failure is sent as a success. S3 can send the status of these operations before it
    /// knows their outcome.
    pub fn hides_failure(&self) -> bool {
        let op = self.record.lock().unwrap().op.clone();
        matches!(&*op, "complete-multipart" | "copy" | "copy-part")
            && self.strikes("error-in-200", self.faults.error_in_200)
    }

    /// Logs the outcome, and applies the faults that strike the reply to a write that has landed.
    pub async fn finish(&self, status: StatusCode) -> std::result::Result<(), HangUp> {
        self.note(|record| record.status = status.as_u16());
        let has_landed = status.is_success() && self.is_write.load(Relaxed);
        if self.worker_killed.load(Relaxed)
            || has_landed && self.strikes("lost-reply", self.faults.lost_reply)
        {
            return Err(HangUp);
        }
        if has_landed && self.strikes("slow-ack", self.faults.slow_ack) {
            sleep(self.faults.stall_time).await;
        }
        Ok(())
    }
}

/// A request ends when nothing refers to it any more, however that came about.
impl Drop for Exchange {
    fn drop(&mut self) {
        if let (Some(log), Ok(record)) = (&self.shared.log, self.record.get_mut()) {
            log.write(record);
        }
    }
}

fn internal_error() -> Refusal {
    Refusal::new(S3ErrorCode::InternalError, "The store failed. Try again.")
}

fn slow_down() -> Refusal {
    Refusal::new(S3ErrorCode::SlowDown, "Please reduce your request rate.")
}

fn draw_latency(median: Duration, dice: &mut StdRng) -> Duration {
    median.mul_f64(match dice.random_bool(TAIL_SHARE) {
        true => dice.random_range(TAIL_MEDIANS),
        false => (LATENCY_SIGMA * dice.sample::<f64, _>(StandardNormal)).exp(),
    })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn latency_has_the_documented_median_and_tail() {
        let mut dice = StdRng::seed_from_u64(1);
        let mut ms: Vec<_> = (0..500_000)
            .map(|_| draw_latency(Duration::from_millis(30), &mut dice).as_millis())
            .collect();
        ms.sort_unstable();
        assert!((29..=30).contains(&ms[250_000]));
        assert!((74..=76).contains(&ms[475_000]));
        assert!((30..=70).contains(&ms.iter().filter(|&&ms| ms >= 1000).count()));
        assert!(ms[499_999] <= 10_000);
    }
}
