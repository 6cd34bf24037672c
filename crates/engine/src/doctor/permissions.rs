//! Making each kind of request that a sort makes, in each place where it would.

use std::fmt::Display;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use aws_sdk_s3::error::ProvideErrorMetadata;
use aws_sdk_s3::types::RequestPayer;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::aws::{self, SdkConfig};
use crate::error::{ErrorKind, Result, describe};
use crate::http::Tuning;
use crate::store::{Condition, END, Location, Query, Store, StoreError, Stores};

const LIST: &str = "s3:ListBucket";
const GET: &str = "s3:GetObject";
const PUT: &str = "s3:PutObject";
const DELETE: &str = "s3:DeleteObject";
const ATTRIBUTES: &str = "s3:GetObjectAttributes";
const UPLOAD: &str = "multipart upload";
const REVOKE: &str = "list and abort uploads";
const DELETE_FOR_GOOD: &str = "delete for good";
pub(super) const ABORT: &str = "s3:AbortMultipartUpload";
/// What must have passed in a place before large objects are stored there.
pub(super) const TO_MEASURE: [&str; 5] = [LIST, GET, PUT, DELETE, DELETE_FOR_GOOD];

/// One thing that was tried.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    /// Whose rights it took.
    pub who: Who,
    /// A permission, or a few words.
    pub action: String,
    /// A location, a function or a worker.
    pub on: String,
    /// Whether sorts fail without it.
    #[serde(rename = "needed")]
    pub is_needed: bool,
    /// Why it failed, if it did.
    pub problem: Option<String>,
}

/// Those who make a sort's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Who {
    /// The user, on this machine.
    You,
    /// The function's role.
    Workers,
    /// The role of the function that runs drivers.
    Drivers,
}

/// An object or a folder in S3, and what sorts do with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Place {
    pub url: String,
    pub role: Role,
    /// The account that must own its bucket.
    pub owner: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Role {
    Input,
    Output,
    Scratch,
}

impl Check {
    pub(super) fn new<T>(
        who: Who,
        action: &str,
        on: &str,
        outcome: Result<T, impl Display>,
    ) -> Self {
        Self {
            who,
            action: action.to_owned(),
            on: on.to_owned(),
            is_needed: true,
            problem: outcome.err().map(|error| error.to_string()),
        }
    }

    pub(super) fn optional(self) -> Self {
        Self {
            is_needed: false,
            ..self
        }
    }

    /// Whether it worked.
    pub fn has_passed(&self) -> bool {
        self.problem.is_none()
    }

    /// Whether it failed, and sorts cannot do without it.
    pub fn stops_sorts(&self) -> bool {
        self.is_needed && !self.has_passed()
    }
}

impl Place {
    pub(super) fn open(&self, stores: &Stores) -> Result<Store> {
        let store = stores.open(&self.location()?);
        if let Some(account) = &self.owner {
            store.backend().expect_owner(account);
        }
        Ok(store)
    }

    fn location(&self) -> Result<Location> {
        (self.url.parse()).map_err(|cause: String| ErrorKind::Usage.error(cause))
    }
}

/// Tries all `places` at once. Where it may write, it stores and deletes an empty object, `name`.
pub(super) async fn check(
    who: Who,
    config: &SdkConfig,
    stores: &Stores,
    places: &[Place],
    name: &str,
) -> Vec<Check> {
    let client = aws::s3_client(config, Tuning::default());
    let check = async |(number, place): (usize, &Place)| {
        let mut trial = Trial {
            who,
            place,
            checks: Vec::new(),
        };
        let tried = match place.role {
            Role::Input => trial.input(stores).await,
            Role::Output => {
                trial
                    .output(stores, &client, &format!("{name}-{number}"))
                    .await
            }
            Role::Scratch => trial.scratch(stores, name, number == 0).await,
        };
        if let Err(error) = tried {
            trial.need("find", Err::<(), _>(error));
        }
        trial.checks
    };
    join_all(places.iter().enumerate().map(check))
        .await
        .concat()
}

/// The checks of one place so far.
struct Trial<'a> {
    who: Who,
    place: &'a Place,
    checks: Vec<Check>,
}

impl Trial<'_> {
    /// Notes the `outcome` of something that sorts need, and passes on its value.
    fn need<T>(&mut self, action: &str, outcome: Result<T, impl Display>) -> Option<T> {
        let check = Check::new(self.who, action, &self.place.url, outcome.as_ref());
        self.checks.push(check);
        outcome.ok()
    }

    /// Notes the `outcome` of something that most sorts can do without.
    fn want<T>(&mut self, action: &str, outcome: Result<T, impl Display>) {
        let check = Check::new(self.who, action, &self.place.url, outcome);
        self.checks.push(check.optional());
    }

    /// Reads one byte of the object that the place names, or of the first in it that has any.
    async fn input(&mut self, stores: &Stores) -> Result<()> {
        let location = self.place.location()?;
        if let Some((folder, name)) = location.as_file() {
            let store = stores.open(&folder);
            if let Ok(Some(head)) = store.head(name).await {
                self.read(&store, name, &head.etag, head.bytes).await;
                return Ok(());
            }
        }
        let store = stores.open(&location);
        let first_with_bytes = async {
            let mut token = None;
            loop {
                let page = store.list_page(&Query::default(), token.as_deref()).await?;
                let object = page.objects.into_iter().find(|it| it.bytes > 0);
                token = page.next;
                if object.is_some() || token.is_none() {
                    return Ok::<_, StoreError>(object);
                }
            }
        };
        let Some(object) = self.need(LIST, first_with_bytes.await) else {
            return Ok(());
        };
        let object = object.ok_or_else(|| ErrorKind::Input.error("it holds no file to read"))?;
        self.read(&store, &object.path, &object.etag, object.bytes)
            .await;
        Ok(())
    }

    async fn read(&mut self, store: &Store, name: &str, etag: &str, bytes: u64) {
        let range = if bytes > 0 { 0..1 } else { 0..END };
        let read = async { store.open(name, range, None).await?.read_to_end().await };
        self.need(GET, read.await);
        // The role is not given this on scratch buckets.
        if self.place.role != Role::Scratch {
            self.want(ATTRIBUTES, store.parts(name, etag).await);
        }
    }

    async fn scratch(&mut self, stores: &Stores, name: &str, is_first: bool) -> Result<()> {
        let store = self.place.open(stores)?;
        let may_write = self.write(&store, name).await;
        // An upload with no parts costs nothing, if it has to stay.
        if may_write && is_first && self.who == Who::Workers {
            let abort = async { store.open_copies(name).await?.abort().await };
            self.want(ABORT, abort.await);
        }
        Ok(())
    }

    async fn output(&mut self, stores: &Stores, s3: &aws_sdk_s3::Client, name: &str) -> Result<()> {
        let store = self.place.open(stores)?;
        if self.write(&store, name).await {
            self.upload(&store, &format!("{name}-upload")).await;
        }
        let location = self.place.location()?;
        let bucket = location.bucket_name().unwrap_or_default();
        let versions = s3.list_object_versions().bucket(bucket).max_keys(1);
        let (versions, encryption, policy) = tokio::join!(
            versions.request_payer(RequestPayer::Requester).send(),
            s3.get_bucket_encryption().bucket(bucket).send(),
            s3.get_bucket_policy().bucket(bucket).send(),
        );
        self.want("s3:ListBucketVersions", allowed(versions));
        self.want("s3:GetEncryptionConfiguration", allowed(encryption));
        self.want("s3:GetBucketPolicy", allowed(policy));
        Ok(())
    }

    /// Stores an object as a file of a result is stored. Its first upload is revoked, so only a second may land.
    async fn upload(&mut self, store: &Store, name: &str) {
        // Otherwise an upload would stay open.
        if self.need(REVOKE, store.check_uploads(name).await).is_none() {
            return;
        }
        let (payload, uploads) = (vec![0].into(), AtomicU32::new(0));
        let is_wanted = || async {
            if uploads.fetch_add(1, Relaxed) == 0 {
                store.fence(name).await?;
            }
            Ok(true)
        };
        let payload = &payload;
        let written = store
            .create_revocably(name, payload, None, is_wanted, |it| async move {
                it.send(payload).await
            })
            .await;
        let stored =
            written
                .map_err(|it| it.to_string())
                .and_then(|_| match uploads.load(Relaxed) {
                    1 => Err(
                        "an upload became an object after all of its name were aborted".to_owned(),
                    ),
                    _ => Ok(()),
                });
        self.need(UPLOAD, stored);
        // The trial of a plain object has shown whether this is allowed.
        let _ = store.delete(&[name.to_owned()]).await;
    }

    /// Takes an empty object through its life. Returns whether it could be stored.
    async fn write(&mut self, store: &Store, name: &str) -> bool {
        self.need(LIST, store.objects(name).await);
        let put = store
            .put(name, &Vec::new().into(), &Condition::Absent)
            .await;
        if self.need(PUT, put).is_none() {
            return false;
        }
        let head = store.head(name).await;
        let head = head.and_then(|it| it.ok_or_else(|| StoreError::Missing(store.url(name))));
        match &head {
            Ok(head) => self.read(store, name, &head.etag, 0).await,
            Err(error) => drop(self.need(GET, Err::<(), _>(error))),
        }
        self.need(DELETE, store.delete(&[name.to_owned()]).await);
        let stays = match head {
            Ok(head) if head.is_locked => Err("Object Lock keeps what is stored there"),
            Ok(head) if head.is_replicated => Err("what is stored there is replicated"),
            _ if store.leaves_versions() => Err("it keeps versions, which may not be deleted"),
            _ => Ok(()),
        };
        self.want(DELETE_FOR_GOOD, stays);
        true
    }
}

/// A bucket that lacks a setting says so only to those who may read it.
fn allowed<T, E>(answer: Result<T, E>) -> Result<(), String>
where
    E: ProvideErrorMetadata + std::error::Error + 'static,
{
    const UNSET: [&str; 2] = [
        "NoSuchBucketPolicy",
        "ServerSideEncryptionConfigurationNotFoundError",
    ];
    let Err(error) = answer else { return Ok(()) };
    match error.code() {
        Some(code) if UNSET.contains(&code) => Ok(()),
        Some(code) => Err(format!("{code} {}", error.message().unwrap_or_default())),
        None => Err(describe(&error)),
    }
}
