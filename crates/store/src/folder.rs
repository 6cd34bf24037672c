//! Reading and writing the objects of one folder.

use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use skysort_core::formats::Damage;
use skysort_core::names::{JobId, Scratch};
use skysort_core::safeguard::{self, Safeguard};
use tokio::time::{Instant, sleep};

use super::homes::Reach;
use super::policy::{Op, Policy, Proof, Upload};
use super::stripes::{Stripe, Stripes};
use super::{
    Backend, Condition, Download, END, Head, Location, Part, Payload, READS_OF_DAMAGE, Reader,
    Rereads, Result, StoreError, Stores, Written, optional,
};

/// The pause after a series of readings that disagree.
const MISREAD_PAUSE: Duration = Duration::from_secs(1);

/// One folder. Names are relative to it.
#[derive(Clone)]
pub struct Store {
    pub(super) stores: Stores,
    pub(super) stripes: Arc<Stripes>,
    pub(super) reach: Reach,
}

impl Store {
    pub(super) fn new(stores: &Stores, folder: &Location) -> Self {
        let stripes = Stripes {
            own: Stripe::open(stores, folder),
            scratch: Vec::new(),
            work: None,
            moved: Mutex::default(),
            has_searched: tokio::sync::Mutex::default(),
            standby: OnceLock::new(),
        };
        Self {
            stores: stores.clone(),
            stripes: Arc::new(stripes),
            reach: Reach::All,
        }
    }

    /// Whether it is in the file system.
    pub fn is_local(&self) -> bool {
        !self.url("").starts_with("s3://")
    }

    /// The same folder, with the intermediates of `job` spread over the `scratch` buckets, if there
    /// are any. A local folder has none, even if it is a copy of a job that had.
    #[must_use]
    pub fn with_scratch(&self, job: JobId, scratch: &Scratch) -> Self {
        let scratch = match self.is_local() {
            true => &Scratch::default(),
            false => scratch,
        };
        let open = |bucket: String| Stripe::scratch(&self.stores, scratch, &bucket);
        let own = self.stripes.own.clone();
        let spare = (scratch.count == 1).then(|| own.clone());
        let stripes = Stripes {
            own,
            scratch: scratch.buckets().map(open).chain(spare).collect(),
            work: (!self.is_local()).then(|| job.work_folder()),
            moved: Mutex::default(),
            has_searched: tokio::sync::Mutex::default(),
            standby: OnceLock::new(),
        };
        Self {
            stripes: Arc::new(stripes),
            ..self.clone()
        }
    }

    /// The root of the first of the `scratch` buckets, by the same client. The second is its [standby](Self::standby).
    pub fn first_of(&self, scratch: &Scratch) -> Option<Self> {
        let buckets = scratch.buckets().filter(|_| !self.is_local());
        let mut roots = buckets.map(|bucket| {
            let root = self.other(&Location::bucket(&bucket));
            root.stripes.own.expect_owner_of(scratch);
            root
        });
        let first = roots.next()?;
        if let Some(second) = roots.next() {
            first.stripes.standby.get_or_init(|| second.stripes);
        }
        Some(first)
    }

    /// The folder that stands in for this one while it fails, if any does.
    pub fn standby(&self) -> Option<Self> {
        Some(Self {
            stripes: self.stripes.standby.get()?.clone(),
            ..self.clone()
        })
    }

    /// Another `folder`, by the same client.
    #[must_use]
    pub fn other(&self, folder: &Location) -> Self {
        self.stores.open(folder)
    }

    /// The same folder, for requests that no work depends on. They are in the client's bill, but
    /// neither wait behind its other requests nor slow them, and the user hears nothing of them.
    #[must_use]
    pub fn aside(&self) -> Self {
        let mut store = self.clone();
        store.stores.policy = self.stores.side_policy.clone();
        store
    }

    /// The client that has opened it.
    pub fn client(&self) -> &Stores {
        &self.stores
    }

    /// The full name of an object, or with no name, of the folder.
    pub fn url(&self, name: &str) -> String {
        self.stripes.home(name, 0).url()
    }

    /// Whether bytes that are damaged on their way from the store are noticed even without a
    /// checksum: they come over TLS, or do not leave this machine.
    pub fn is_protected(&self) -> bool {
        self.stripes.own.backend.is_protected()
    }

    /// The latest time that the store has told in an answer about an object, in seconds since 1970.
    pub fn clock_s(&self) -> Option<u64> {
        self.stripes.own.backend.clock_s()
    }

    /// Starts to read `range`, which may reach past the end, of an object that must have `etag`
    /// throughout.
    pub async fn open(&self, name: &str, range: Range<u64>, etag: Option<&str>) -> Result<Reader> {
        Reader::open(
            self.clone(),
            name.to_owned(),
            range,
            etag.map(str::to_owned),
        )
        .await
    }

    /// Reads and parses `range`. Bytes that do not parse may have been damaged on the way, so they
    /// are read again.
    pub async fn fetch<T>(
        &self,
        name: &str,
        range: Range<u64>,
        parse: impl Fn(&[u8]) -> Result<T, Damage>,
    ) -> Result<T> {
        (self.reread(name, range, parse, &mut Rereads::none())).await
    }

    /// The same for a whole object, whose damage ends a job or blames a result. It is damaged only if the
    /// readings agree, and is otherwise unavailable.
    pub async fn fetch_surely<T>(
        &self,
        name: &str,
        parse: impl Fn(&[u8]) -> Result<T, Damage>,
    ) -> Result<T> {
        let mut rereads = Rereads::none();
        match self.reread(name, 0..END, parse, &mut rereads).await {
            Err(damage @ StoreError::Damaged(..)) => Err(rereads.blame(&self.url(name), damage)),
            fetched => fetched,
        }
    }

    /// The same for a record that tells a process what to do. Readings that disagree are an outage like any other, and
    /// are waited out.
    pub async fn fetch_patiently<T>(
        &self,
        name: &str,
        parse: impl Fn(&[u8]) -> Result<T, Damage>,
    ) -> Result<T> {
        let deadline = Instant::now() + self.policy().patience();
        loop {
            let mut rereads = Rereads::none();
            let fetched = self.reread(name, 0..END, &parse, &mut rereads).await;
            let agreement = match fetched {
                Err(StoreError::Damaged(..)) => rereads.check_agreement(&self.url(name)),
                _ => Ok(()),
            };
            if agreement.is_ok() || Instant::now() >= deadline {
                return agreement.and(fetched);
            }
            sleep(MISREAD_PAUSE).await;
        }
    }

    async fn reread<T>(
        &self,
        name: &str,
        range: Range<u64>,
        parse: impl Fn(&[u8]) -> Result<T, Damage>,
        rereads: &mut Rereads<u32>,
    ) -> Result<T> {
        loop {
            let reader = self.open(name, range.clone(), None).await?;
            let bytes = reader.read_to_end().await?;
            match parse(&bytes) {
                Ok(value) => return Ok(value),
                Err(damage) if !rereads.may_mend(crc32fast::hash(&bytes)) => {
                    return Err(StoreError::Damaged(self.url(name), damage.to_string()));
                }
                Err(damage) => tracing::debug!(name, %damage, "reading an object again"),
            }
        }
    }

    /// Reads a `range` that no checksum covers. Without TLS, it is read until two readings agree.
    pub async fn fetch_unsealed(&self, name: &str, range: Range<u64>) -> Result<Vec<u8>> {
        let mut readings = Vec::new();
        for _ in 0..READS_OF_DAMAGE {
            let reader = self.open(name, range.clone(), None).await?;
            let is_protected = self.is_local() || reader.is_over_tls();
            let bytes = reader.read_to_end().await?;
            if is_protected || readings.contains(&bytes) {
                return Ok(bytes);
            }
            readings.push(bytes);
        }
        let cause = "no two readings of it agree".to_owned();
        Err(StoreError::Damaged(self.url(name), cause))
    }

    /// Describes an object whose size nothing else will check. Without TLS, two readings must agree on that.
    pub async fn head_surely(&self, name: &str) -> Result<Option<Head>> {
        let mut sizes = Vec::new();
        for _ in 0..READS_OF_DAMAGE {
            match self.head(name).await? {
                Some(head) if self.backend().is_plain_http() && !sizes.contains(&head.bytes) => {
                    sizes.push(head.bytes)
                }
                head => return Ok(head),
            }
        }
        let cause = "no two readings of its size agree".to_owned();
        Err(StoreError::Damaged(self.url(name), cause))
    }

    /// Describes an object, if it exists.
    pub async fn head(&self, name: &str) -> Result<Option<Head>> {
        let head = self.look_up(name, true, |home| home.stripe.backend.head(&home.name));
        optional(head.await)
    }

    /// Each part's size and CRC, of an object that must have `etag`. Empty if the store keeps none.
    pub async fn parts(&self, name: &str, etag: &str) -> Result<Vec<Part>> {
        let stripe = self.stripes.home(name, 0).stripe;
        let mut parts = Vec::new();
        loop {
            let request = || stripe.backend.parts(name, etag, parts.len());
            let (page, more) = self
                .policy()
                .run(Op::Get, || stripe.url(name), request)
                .await?;
            parts.extend(page);
            if !more {
                return Ok(parts);
            }
        }
    }

    /// Writes an object if `condition` holds.
    pub async fn write(
        &self,
        name: &str,
        payload: &Payload,
        condition: &Condition,
    ) -> Result<Written> {
        let write = |home: Self| async move { home.write_here(name, payload, condition).await };
        self.at_first_home(name, write).await
    }

    /// Writes an object in place of any that a reader would find first, unless that changes meanwhile.
    pub async fn replace(&self, name: &str, payload: &Payload) -> Result<Written> {
        let replace = |home: Self| async move {
            // A home can take writes and describe its objects, and yet serve none.
            if self.stripes.has_homes(name) {
                optional(home.get(name, 0..END, None).await)?;
            }
            let etag = home.head(name).await?.map(|head| head.etag);
            let condition = etag.map_or(Condition::Absent, Condition::Matches);
            home.write_here(name, payload, &condition).await
        };
        self.at_first_home(name, replace).await
    }

    async fn write_here(
        &self,
        name: &str,
        payload: &Payload,
        condition: &Condition,
    ) -> Result<Written> {
        let (home, doubt) = self.home(name, Proof::Brief);
        let condition = condition.unless_removed(name);
        let upload = Upload {
            backend: &*home.stripe.backend,
            name: &home.name,
            payload,
            condition,
        };
        match self.policy().upload(&upload, doubt, || home.url()).await {
            Ok(etag) => Ok(Written::Stored { etag }),
            Err(StoreError::Changed(_)) => Ok(Written::Conflict),
            Err(StoreError::Missing(_)) if matches!(condition, Condition::Matches(_)) => {
                Ok(Written::Missing)
            }
            Err(error) => Err(error),
        }
    }

    /// Like [`write`](Self::write), for a caller that needs to know only whether the object was
    /// stored.
    pub async fn put(&self, name: &str, payload: &Payload, condition: &Condition) -> Result<bool> {
        let written = self.write(name, payload, condition).await?;
        Ok(matches!(written, Written::Stored { .. }))
    }

    /// Makes all that is in the folder durable, even if its writer died before it could.
    pub async fn flush(&self) -> Result<()> {
        let own = &self.stripes.own;
        self.policy()
            .run(Op::Chore, || own.url(""), || own.backend.flush())
            .await
    }

    /// Removes what was needed only while objects that start with `prefix` were being written.
    pub async fn tidy(&self, prefix: &str) -> Result<()> {
        let own = &self.stripes.own;
        self.policy()
            .run(Op::Chore, || own.url(prefix), || own.backend.tidy(prefix))
            .await
    }

    pub(super) async fn get(
        &self,
        name: &str,
        range: Range<u64>,
        etag: Option<&str>,
    ) -> Result<Download> {
        let etag = etag.filter(|_| !Safeguard::IfMatch.is_removed());
        let found = self.look_up(name, false, |home| {
            home.stripe.backend.get(&home.name, range.clone(), etag)
        });
        found.await
    }

    /// The folder's storage, for single tries that are neither repeated nor counted.
    pub fn backend(&self) -> &dyn Backend {
        &*self.stripes.own.backend
    }

    pub(super) fn policy(&self) -> &Policy {
        &self.stores.policy
    }
}

impl Condition {
    /// This one, unless a test has removed it for the object `name`.
    pub(super) fn unless_removed(&self, name: &str) -> &Self {
        match (self, safeguard::removed()) {
            (Self::Absent, Some(Safeguard::CreateIfAbsent(text))) if name.contains(text) => {
                &Self::Any
            }
            _ => self,
        }
    }
}
