//! What is asked of a deployment, and the changes that bring it about.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

use aws_sdk_s3::types::ServerSideEncryptionRule;

use crate::function::{Function, Settings};
use crate::memo::Memo;
use crate::worker::WorkerOrigin;
use crate::{Access, Architecture, Error, Tags};

/// What the user asks of a deployment. Whatever is left out stays as it is.
#[derive(Clone, Debug, Default)]
pub struct Request {
    /// What the workers may reach, on top of what they already may.
    pub access: Access,
    /// Withdraw earlier access instead of adding to it.
    pub replace_access: bool,
    /// A role that someone else looks after, to use instead of making one.
    pub role_arn: Option<String>,
    /// Likewise for the drivers. With only the workers' role given, there is no function for drivers.
    pub driver_role_arn: Option<String>,
    /// The ARN of the policy that is to bound what the roles may do.
    pub permissions_boundary: Option<String>,
    /// Tags for the functions, the roles and the scratch buckets, on top of those that they have.
    pub tags: Tags,
    /// The largest worker's memory.
    pub memory_mib: Option<i32>,
    /// How many buckets to keep for intermediates. A new deployment gets some unasked.
    pub scratch_buckets: Option<u32>,
    /// How many functions run workers, instead of as many as the quota needs.
    pub functions: Option<u32>,
    /// Offer no companions, and leave any alone.
    pub is_alone: bool,
    /// Whether the VPC that the function is in reaches S3 by a gateway endpoint. Jobs are refused until
    /// a deploy has said so.
    pub vpc_has_s3_endpoint: bool,
    /// The workers' processor.
    pub architecture: Option<Architecture>,
    /// The worker to upload, instead of finding or building one.
    pub worker_binary: Option<PathBuf>,
}

impl Request {
    pub(crate) fn names_companions(&self) -> bool {
        self.functions.is_some() || self.driver_role_arn.is_some()
    }
}

/// The changes that remain to be made, in order.
#[derive(Debug, Default)]
pub struct Plan {
    /// Empty when everything is already as asked.
    pub steps: Vec<Step>,
    /// The workers' permissions.
    pub policy: Option<Policy>,
    /// The drivers' permissions.
    pub driver_policy: Option<Policy>,
    /// Whether the workers' own role loses a right.
    pub(crate) withdraws: bool,
    /// Whether the workers have a given role, and beside it the driver function is on offer.
    pub(crate) has_driver_beside_given_role: bool,
    /// What the plan leaves undone.
    pub notes: Vec<Note>,
    /// Whether it is for a template, and so takes nothing of the deployment to exist.
    pub(crate) is_template: bool,
    /// The tags of what it creates: those of the function, and those that are asked for.
    pub(crate) new_tags: Tags,
    /// Whether its scratch buckets are only the default.
    pub(crate) is_scratch_optional: bool,
    /// The locations of a given role, which the function is to remember.
    pub(crate) remembered: Option<Access>,
    /// A scratch bucket that is to have no KMS key, if neither a policy nor tags record the locations.
    pub(crate) keyless_bucket: Option<String>,
    /// The function's role, where it exists already.
    pub(crate) role_arn: Option<String>,
    /// The driver function's role, where it exists already.
    pub(crate) driver_role_arn: Option<String>,
    /// The permissions boundary of the workers' own role, which the drivers' gets too if it has none.
    pub(crate) boundary: Option<String>,
    /// Whether its companions are only the default.
    pub(crate) are_companions_optional: bool,
    /// The worker, if a step may upload it.
    pub(crate) worker: Option<Arc<WorkerOrigin>>,
}

/// Something that a deploy goes on without.
#[derive(Debug, thiserror::Error)]
#[allow(
    missing_docs,
    reason = "each message says what its variant and fields mean"
)]
pub enum Note {
    #[error(
        "These credentials lack lambda:ListAliases, so the function gets one memory size. Jobs cost less with several."
    )]
    OneSize,
    #[error(
        "CloudFormation cannot publish a function at several memory sizes, so the template has one. Jobs cost less with several: `skysort deploy` adds them to the finished stack."
    )]
    OneSizeInTemplate,
    #[error(
        "These credentials may not see how the bucket {0} is encrypted. If it has a KMS key of its own, pass --kms-key."
    )]
    UnknownKey(String),
    #[error(
        "The function keeps its worker, which is of this version. To replace it, deploy with no --input or --output."
    )]
    WorkerKept,
    #[error("The bucket {0} no longer exists, so the role loses its locations there.")]
    BucketGone(String),
    #[error(
        "The role {0}, if there is one, is left alone: skysort did not make it, or these credentials may not look at it."
    )]
    RoleKept(String),
    #[error(
        "The scratch bucket {0} stays versioned, so intermediates are billed for a day or two after their deletion: {1}"
    )]
    StaysVersioned(String, Error),
    #[error(
        "The role's earlier locations are not known, and a policy for these alone could let the workers change an input, so none is printed. For the whole policy, name every location once, with --replace."
    )]
    UnknownLocations,
    #[error(
        "The function cannot remember its locations, so to add one you will have to name them all, with --replace: {0}"
    )]
    NotRemembered(Error),
    #[error(
        "The quota cannot be read (lambda:GetAccountSettings), so one function runs the workers. On a quota of 1,000 or more, jobs start faster with several: pass --functions, with one for each 500."
    )]
    UnknownQuota,
    #[error(
        "With --role and no --driver-role there is no function for drivers, so a job needs its `sort` to keep running."
    )]
    NoDriverRole,
    #[error(
        "The function is in a VPC, which others would lack, so it gets no extra functions and no function for drivers."
    )]
    InVpc,
    #[error(
        "It runs no job for now, since a NAT gateway would add $140 or more for each TB that is sorted. Give its subnets a gateway endpoint for S3, which is free, and deploy with --vpc-has-s3-endpoint."
    )]
    MayUseNat,
    #[error(
        "Some of the deployment's other functions, if they still exist, are left alone: these credentials may not look at them."
    )]
    CompanionsKept,
}

/// An IAM policy document for a role.
#[derive(Debug)]
pub enum Policy {
    /// What the role that is kept here allows, once the plan is applied.
    Kept(String),
    /// All that someone else's role must allow.
    Needed(String),
}

/// One change to the account.
#[derive(Debug)]
pub struct Step(pub(crate) Change);

/// A companion of the first function, and the changes to it.
#[derive(Debug)]
pub(crate) struct Companion {
    pub function: Function,
    pub runs_drivers: bool,
    pub changes: Vec<Change>,
}

/// Unless it says otherwise, a change is to the first function or to the workers' role.
#[derive(Debug)]
pub(crate) enum Change {
    OfDriverRole(Box<Change>),
    /// The companions are changed side by side.
    OfCompanions(Vec<Companion>),
    CreateRole {
        name: String,
        tags: Tags,
        boundary: Option<String>,
    },
    BoundRole {
        boundary: String,
    },
    TagRole(Tags),
    PutPolicy {
        access: Access,
        /// The policy that the plan was made from.
        earlier: Option<serde_json::Value>,
        document: String,
    },
    AwaitPolicies,
    Remember {
        access: Access,
        /// The tags that the plan was made from.
        earlier: Memo,
    },
    /// Empties tags that the policy of skysort's own role has left behind.
    Forget {
        earlier: Memo,
    },
    SetUpBucket {
        name: String,
        exists: bool,
        encryption: Option<ServerSideEncryptionRule>,
        tags: Tags,
    },
    SuspendVersioning {
        name: String,
    },
    CreateFunction {
        worker: Arc<WorkerOrigin>,
        /// The locations of a given role.
        memo: Memo,
        settings: Settings,
        tags: Tags,
    },
    TagFunction(Tags),
    UpdateCode {
        worker: Arc<WorkerOrigin>,
        settings: Settings,
    },
    /// Leaves the function at another size, until its settings are updated.
    PublishSizes {
        sizes_mib: Vec<i32>,
        settings: Settings,
    },
    /// Withdraws the offer of sizes and companions, until the settings are updated.
    BeginUpdate(Settings),
    UpdateSettings(Settings),
    WithdrawSize {
        mib: i32,
    },
    LimitEvents,
    AllowRecursion,
    DeleteFunction,
    DeleteBucket {
        name: String,
    },
    DeleteRole {
        name: String,
    },
}

impl Change {
    /// The change from the `earlier` policy to the `document` for `access`, if they differ.
    pub fn put_policy(
        access: &Access,
        earlier: Option<&serde_json::Value>,
        document: &str,
    ) -> Option<Self> {
        (earlier != serde_json::from_str(document).ok().as_ref()).then(|| Self::PutPolicy {
            access: access.clone(),
            earlier: earlier.cloned(),
            document: document.to_owned(),
        })
    }

    /// The changes to `companions`, if there are any.
    pub fn of_companions(mut companions: Vec<Companion>) -> Option<Self> {
        companions.retain(|it| !it.changes.is_empty());
        (!companions.is_empty()).then_some(Self::OfCompanions(companions))
    }

    pub fn companions(&self) -> &[Companion] {
        match self {
            Self::OfCompanions(companions) => companions,
            _ => &[],
        }
    }

    pub fn puts_policy(&self) -> bool {
        match self {
            Self::OfDriverRole(change) => change.puts_policy(),
            change => matches!(change, Self::PutPolicy { .. }),
        }
    }
}

impl Plan {
    pub(crate) fn extend(&mut self, changes: impl IntoIterator<Item = Change>) {
        self.steps.extend(changes.into_iter().map(Step));
    }

    pub(crate) fn add(&mut self, change: Change) {
        self.steps.push(Step(change));
    }

    /// What `look` finds of the deployment. A template's plan does not look, and finds nothing.
    pub(crate) async fn existing<T: Default>(
        &self,
        look: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        match self.is_template {
            true => Ok(T::default()),
            false => look.await,
        }
    }

    /// What `error`, met in making the scratch buckets, means for the deploy.
    pub(crate) fn scratch_error(&self, error: Error) -> Error {
        let is_lasting = error.code() == Some("TooManyBuckets")
            || matches!(
                error,
                Error::Denied { .. } | Error::MixedEncryption(..) | Error::NoOutput
            );
        match self.is_scratch_optional && is_lasting {
            true => Error::NoScratch(Box::new(error)),
            false => error,
        }
    }

    /// What `error`, met with a companion or the drivers' role, means for the deploy.
    pub(crate) fn companion_error(&self, error: Error) -> Error {
        let is_lasting = matches!(
            error,
            Error::Denied { .. } | Error::NotOurs { .. } | Error::PolicyTooLong { .. }
        );
        match self.are_companions_optional && is_lasting {
            true => Error::NoCompanions(Box::new(error)),
            false => error,
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Change::OfDriverRole(change) if change.puts_policy() => {
                write!(f, "for drivers, {change}, and invoke the functions")
            }
            Change::OfDriverRole(change) => write!(f, "for drivers, {change}"),
            Change::OfCompanions(companions) => {
                let clause = |companion: &Companion| {
                    let verb = match companion.changes[0] {
                        Change::CreateFunction { .. } => "create",
                        Change::DeleteFunction => "delete",
                        _ => "update",
                    };
                    format!("{verb} {}", companion.function.name())
                };
                let clauses = Vec::from_iter(companions.iter().map(clause));
                write!(f, "of the other functions, {}", clauses.join(", "))
            }
            Change::AwaitPolicies => write!(f, "wait for IAM to spread that"),
            Change::BeginUpdate(_) => write!(
                f,
                "keep new jobs from the other functions while those change"
            ),
            Change::AllowRecursion => write!(f, "let the function invoke itself"),
            Change::CreateRole { name, boundary, .. } => match boundary {
                Some(boundary) => write!(f, "create the role {name}, bounded by {boundary}"),
                None => write!(f, "create the role {name}"),
            },
            Change::BoundRole { boundary } => write!(f, "bound the role by {boundary}"),
            Change::TagRole(tags) => write!(f, "tag the role with {tags}"),
            Change::TagFunction(tags) => write!(f, "tag the function with {tags}"),
            Change::PutPolicy { access, .. } => write!(f, "let the role {access}"),
            Change::Remember { access, .. } => {
                write!(
                    f,
                    "note in the function's tags that the role is to {access}"
                )
            }
            Change::Forget { .. } => {
                write!(f, "clear a given role's locations from the function's tags")
            }
            Change::SetUpBucket { name, exists, .. } => {
                let verb = if *exists { "update" } else { "create" };
                write!(f, "{verb} the scratch bucket {name}")
            }
            Change::SuspendVersioning { name } => {
                write!(f, "suspend versioning in the scratch bucket {name}")
            }
            Change::CreateFunction {
                worker, settings, ..
            } => {
                let mib = settings.memory_mib;
                write!(f, "create the function, with {mib} MiB and {worker}")
            }
            Change::UpdateCode { worker, .. } => write!(f, "upload {worker}"),
            Change::PublishSizes { sizes_mib, .. } => {
                let sizes: Vec<_> = sizes_mib.iter().map(ToString::to_string).collect();
                write!(f, "publish versions with {} MiB", sizes.join(", "))
            }
            Change::UpdateSettings(Settings { memory_mib, .. }) => write!(
                f,
                "set the function's role, runtime, time limit and variables, and its memory to {memory_mib} MiB"
            ),
            Change::WithdrawSize { mib } => write!(f, "delete the version with {mib} MiB"),
            Change::LimitEvents => write!(
                f,
                "turn off Lambda's own retries, and drop events older than a minute"
            ),
            Change::DeleteFunction => write!(f, "delete the function"),
            Change::DeleteBucket { name } => write!(
                f,
                "delete the scratch bucket {name}, and the intermediates in it"
            ),
            Change::DeleteRole { name } => write!(f, "delete the role {name}"),
        }
    }
}
