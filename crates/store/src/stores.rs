//! Opening folders.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use skysort_core::cost::{Requests, Usage};
use skysort_core::report::Silence;

use super::files::Files;
use super::location::Address;
use super::policy::Policy;
use super::{Backend, Location, Notify, Store, Traffic, s3};
use crate::aws::SdkConfig;
use crate::http::Tuning;

/// Gives the backend of a folder.
type Backends = dyn Fn(&Location) -> Arc<dyn Backend> + Send + Sync;

/// Opens folders that share one client, one request policy and one count of requests.
#[derive(Clone)]
pub struct Stores {
    pub(super) backends: Arc<Backends>,
    pub(super) policy: Arc<Policy>,
    /// For the requests of [`Store::aside`].
    pub(super) side_policy: Arc<Policy>,
}

impl Stores {
    /// For folders in S3 and on this machine. A request is given up when it has failed for as long
    /// as `patience`.
    pub fn connect(config: &SdkConfig, tuning: Tuning, patience: Duration, notify: Notify) -> Self {
        let service = s3::Service::new(config, tuning);
        let link = service.link();
        let stores = Self::real(Some(service), patience, notify);
        stores.policy.meter.watch(link.clone());
        stores.side_policy.meter.watch(link);
        stores
    }

    /// For folders on this machine only.
    pub fn local(patience: Duration, notify: Notify) -> Self {
        Self::real(None, patience, notify)
    }

    fn real(service: Option<s3::Service>, patience: Duration, notify: Notify) -> Self {
        let backends = move |folder: &Location| -> Arc<dyn Backend> {
            match folder.0.clone() {
                Address::Path(root) => Arc::new(Files { root: root.into() }),
                Address::S3 { bucket, key } => {
                    let service = service.as_ref();
                    let service = service.expect("a job's locations are all in S3 or all local");
                    Arc::new(service.folder(bucket, key))
                }
            }
        };
        Self::with_backends(backends, patience, notify, rand::random())
    }

    /// Stores over any kind of storage. `backends` is given a folder, whose text ends with a slash.
    /// With the same `seed`, and tokio's clock paused, the same answers lead to the same requests.
    pub fn with_backends(
        backends: impl Fn(&Location) -> Arc<dyn Backend> + Send + Sync + 'static,
        patience: Duration,
        notify: Notify,
        seed: u64,
    ) -> Self {
        let policy = Policy::new(patience, notify, seed);
        Self {
            backends: Arc::new(backends),
            side_policy: Arc::new(policy.aside(!seed)),
            policy: Arc::new(policy),
        }
    }

    /// Lets so many reads be in flight however often the store refuses them, even more than usual.
    /// A driver needs this: it is one client among thousands, and what it reads is how it learns to
    /// slow the others.
    pub fn keep_reads_in_flight(&self, reads: usize) {
        self.policy.keep_reads_in_flight(reads);
    }

    /// Lets the next `reads` start together, where they would otherwise start a few at a time.
    /// Streams share a link evenly, so one that is opened late stays behind the others, and a merge
    /// goes no faster than its last stream.
    pub fn start_reads_together(&self, reads: u32) {
        self.policy.start_reads_together(reads as usize);
    }

    /// Repeats denied reads for up to a minute from now on. This is for workers on Lambda, whose role
    /// a deployment may just have changed. The user's own denied read needs a person at once.
    pub fn await_permissions(&self) {
        self.policy.awaits_permission.store(true, Relaxed);
        self.side_policy.awaits_permission.store(true, Relaxed);
    }

    /// Starts reads no faster than `reads_per_s`, after a small burst. A rate of zero sets no
    /// limit.
    pub fn pace_reads(&self, reads_per_s: f64) {
        self.policy.pacer.set_rate(reads_per_s);
    }

    /// Sends a request only if `affords` agrees. It is given all the client's requests, with that
    /// one and those under way, and the bytes that it has read.
    pub fn limit_spending(&self, affords: impl Fn(Requests, u64) -> bool + Send + Sync + 'static) {
        self.policy.meter.limit(Box::new(affords));
    }

    /// The requests made so far, and those under way.
    pub fn committed(&self) -> Requests {
        self.with_side(self.policy.meter.committed())
    }

    fn with_side(&self, mut requests: Requests) -> Requests {
        requests += self.side_policy.meter.committed();
        requests
    }

    /// Waits until those requests are enough.
    pub async fn until_committed(&self, is_enough: impl Fn(Requests) -> bool) {
        let is_enough = |requests| is_enough(self.with_side(requests));
        self.policy.meter.until_committed(is_enough).await;
    }

    /// The folder of this name.
    pub fn open(&self, folder: &Location) -> Store {
        Store::new(self, folder)
    }

    /// The requests made so far.
    pub fn usage(&self) -> Usage {
        let mut usage = self.policy.meter.usage();
        usage += self.side_policy.meter.usage();
        usage
    }

    /// The bytes moved so far, and the time lost to the store.
    pub fn traffic(&self) -> Traffic {
        self.policy.meter.traffic()
    }

    /// The bytes that have been read, and those that have arrived to be read. Where many streams share
    /// a slow link, a TLS record takes seconds to become whole, and only this shows the link's speed.
    pub fn downloaded_bytes(&self) -> u64 {
        let read_aside = self.side_policy.meter.traffic().read_bytes;
        let arrived = self.policy.meter.arrived_bytes().saturating_sub(read_aside);
        arrived.max(self.traffic().read_bytes)
    }

    /// From now on, downloads that stall share one patience, which is renewed by storing an object. That suits a
    /// client whose purpose is to store what it reads.
    pub fn add_up_stalls(&self) {
        self.policy.arrears.start_counting();
    }

    /// What this client has lately found the store's silences to be.
    pub fn finding(&self) -> Option<Silence> {
        self.policy.hedging.finding()
    }

    /// Takes in another client's [`finding`](Self::finding). A worker lives too briefly to profit by its own, so
    /// its driver gathers them from all.
    pub fn hear(&self, finding: Option<Silence>) {
        self.policy.hedging.hear(finding);
    }

    /// What many of those clients have found.
    pub fn rumour(&self) -> Option<Silence> {
        self.policy.hedging.rumour()
    }

    /// The object and the cause, if a request has been failing for some seconds and still is.
    pub fn trouble(&self) -> Option<String> {
        (self.policy.meter.trouble()).or_else(|| self.side_policy.meter.trouble())
    }
}
