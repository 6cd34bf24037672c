//! Puts the worker on Lambda, and takes it off again.
//!
//! A deployment is one function and one role with one inline policy. Both carry a tag, and nothing without the tag is
//! changed or removed. [`Deployer`] first reads what exists and returns the [`Step`]s that remain, so a dry run is a
//! plan that is not applied, and an interrupted run is finished by running it again.

mod access;
mod error;
mod function;
mod package;
mod role;
mod worker;

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use aws_config::SdkConfig;

pub use crate::access::{Access, Location};
pub use crate::error::Error;
use crate::function::Function;
pub use crate::function::FunctionName;
pub use crate::package::Architecture;
use crate::package::Package;
use crate::role::Role;
use crate::worker::Source;

/// The key and value that mark a function or a role as made here.
const OWNER_TAG: (&str, &str) = ("managed-by", "skysort");
const DEFAULT_MEMORY_MIB: i32 = 2048;
/// IAM is eventually consistent and has no call that says when a change has spread.
const IAM_DELAY: Duration = Duration::from_secs(10);

/// What the user asks of a deployment. Whatever is left out stays as it is.
#[derive(Clone, Debug, Default)]
pub struct Request {
    /// What the workers may reach, on top of what they already may.
    pub access: Access,
    /// Withdraw earlier access instead of adding to it.
    pub replace_access: bool,
    /// A role that someone else looks after, to use instead of making one.
    pub role_arn: Option<String>,
    /// Each worker's memory.
    pub memory_mib: Option<i32>,
    /// The workers' processor.
    pub architecture: Option<Architecture>,
    /// The worker to upload, instead of finding or building one.
    pub worker_binary: Option<PathBuf>,
}

/// The changes that remain to be made, in order.
#[derive(Debug)]
pub struct Plan {
    /// Empty when everything is already as asked.
    pub steps: Vec<Step>,
    /// The workers' permissions.
    pub policy: Option<Policy>,
    /// The function's role, where it exists already.
    role_arn: Option<String>,
}

/// An IAM policy document for the workers' role.
#[derive(Debug)]
pub enum Policy {
    /// What the role that is kept here allows, once the plan is applied.
    Kept(String),
    /// What someone else's role must allow, for the locations in the request.
    Needed(String),
}

/// One change to the account.
#[derive(Debug)]
pub struct Step(Change);

#[derive(Debug)]
enum Change {
    CreateRole { name: String },
    PutPolicy { access: Access, document: String },
    CreateFunction { worker: Source, memory_mib: i32 },
    UpdateCode { worker: Source },
    UpdateSettings { memory_mib: i32 },
    LimitEvents,
    DeleteFunction,
    DeleteRole { name: String },
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Change::CreateRole { name } => write!(f, "create the role {name}"),
            Change::PutPolicy { access, .. } => write!(f, "let the role {access}"),
            Change::CreateFunction { worker, memory_mib } => {
                write!(f, "create the function, with {memory_mib} MiB and {worker}")
            }
            Change::UpdateCode { worker } => write!(f, "upload {worker}"),
            Change::UpdateSettings { memory_mib } => {
                write!(
                    f,
                    "set the function's role, runtime and time limit, and its memory to {memory_mib} MiB"
                )
            }
            Change::LimitEvents => write!(
                f,
                "turn off Lambda's own retries, and drop events older than a minute"
            ),
            Change::DeleteFunction => write!(f, "delete the function"),
            Change::DeleteRole { name } => write!(f, "delete the role {name}"),
        }
    }
}

/// One function's deployment in one account and region.
#[derive(Debug)]
pub struct Deployer {
    function: Function,
    role: Role,
    account: String,
    /// `aws`, or its like in China and GovCloud.
    partition: String,
    region: String,
}

impl Deployer {
    /// Finds out whose account `config` leads to.
    pub async fn connect(config: &SdkConfig, name: FunctionName) -> Result<Self, Error> {
        let caller = aws_sdk_sts::Client::new(config)
            .get_caller_identity()
            .send()
            .await;
        let caller = caller.map_err(Error::of("sts:GetCallerIdentity"))?;
        let region = config.region().map(ToString::to_string).unwrap_or_default();
        Ok(Self {
            role: Role::new(config, &name, &region),
            function: Function::new(config, name),
            account: caller.account().unwrap_or_default().to_owned(),
            partition: caller
                .arn()
                .and_then(|arn| arn.split(':').nth(1))
                .unwrap_or("aws")
                .to_owned(),
            region,
        })
    }

    /// Plans to create or update the deployment. It only reads.
    pub async fn plan_deploy(
        &self,
        request: &Request,
        store: &aws_sdk_s3::Client,
    ) -> Result<Plan, Error> {
        for bucket in request.access.buckets() {
            self.check_bucket(store, bucket).await?;
        }
        let deployed = self.function.describe().await?;
        let earlier_role = deployed
            .as_ref()
            .map(|function| &function.role_arn)
            .filter(|arn| !self.role.has_arn(arn));
        let mut plan = match request.role_arn.as_ref().or(earlier_role) {
            Some(arn) => {
                let policy = (!request.access.is_empty())
                    .then(|| request.access.policy(&self.partition))
                    .transpose()?;
                Plan {
                    steps: Vec::new(),
                    policy: policy.map(Policy::Needed),
                    role_arn: Some(arn.clone()),
                }
            }
            None => self.plan_role(request).await?,
        };

        let architecture = request
            .architecture
            .or(deployed.as_ref().map(|function| function.architecture));
        let worker = match &request.worker_binary {
            Some(path) => Source::Ready(Package::read(path, request.architecture)?),
            None => Source::find(architecture)?,
        };
        let mut add = |change| plan.steps.push(Step(change));
        let Some(deployed) = deployed else {
            add(Change::CreateFunction {
                worker,
                memory_mib: request.memory_mib.unwrap_or(DEFAULT_MEMORY_MIB),
            });
            add(Change::LimitEvents);
            return Ok(plan);
        };
        let memory_mib = request.memory_mib.unwrap_or(deployed.memory_mib);
        if !deployed.has_settings(plan.role_arn.as_deref(), memory_mib) {
            add(Change::UpdateSettings { memory_mib });
        }
        if !matches!(&worker, Source::Ready(package) if package.sha256() == deployed.code_sha256) {
            add(Change::UpdateCode { worker });
        }
        if !self.function.events_are_limited().await? {
            add(Change::LimitEvents);
        }
        Ok(plan)
    }

    async fn plan_role(&self, request: &Request) -> Result<Plan, Error> {
        let existing = self.role.describe().await?;
        let policy = existing.as_ref().and_then(|role| role.policy.as_ref());
        let earlier = policy
            .filter(|_| !request.replace_access)
            .map(Access::from_policy)
            .unwrap_or_default();
        let access = earlier.with(&request.access);
        let document = access.policy(&self.partition)?;

        let mut steps = Vec::new();
        if existing.is_none() {
            steps.push(Step(Change::CreateRole {
                name: self.role.name().to_owned(),
            }));
        }
        if policy != serde_json::from_str(&document).ok().as_ref() {
            steps.push(Step(Change::PutPolicy {
                access,
                document: document.clone(),
            }));
        }
        Ok(Plan {
            steps,
            policy: Some(Policy::Kept(document)),
            role_arn: existing.map(|role| role.arn),
        })
    }

    /// Plans to remove the function and the role that were made here. It only reads.
    pub async fn plan_undeploy(&self) -> Result<Plan, Error> {
        let deployed = self.function.describe().await?;
        let role = match self.role.describe().await {
            // Whoever deploys with someone else's role may well have no right to look at roles.
            Err(Error::Denied { .. })
                if deployed
                    .as_ref()
                    .is_some_and(|it| !self.role.has_arn(&it.role_arn)) =>
            {
                None
            }
            role => role?,
        };
        let changes = [
            deployed.map(|_| Change::DeleteFunction),
            role.map(|_| Change::DeleteRole {
                name: self.role.name().to_owned(),
            }),
        ];
        Ok(Plan {
            steps: changes.into_iter().flatten().map(Step).collect(),
            policy: None,
            role_arn: None,
        })
    }

    /// Makes the changes, telling `starting` of each.
    pub async fn apply(
        &self,
        mut plan: Plan,
        mut starting: impl FnMut(&Step),
    ) -> Result<(), Error> {
        // A build is the likeliest thing to fail, so it comes before any change.
        for Step(change) in &mut plan.steps {
            if let Change::CreateFunction { worker, .. } | Change::UpdateCode { worker } = change {
                *worker = Source::Ready(worker.package().await?);
            }
        }
        let mut role_arn = plan.role_arn.unwrap_or_default();
        for step in &plan.steps {
            starting(step);
            match &step.0 {
                Change::CreateRole { .. } => role_arn = self.role.create().await?,
                Change::PutPolicy { document, .. } => {
                    self.role.put_policy(document).await?;
                    tokio::time::sleep(IAM_DELAY).await;
                }
                Change::CreateFunction { worker, memory_mib } => {
                    self.function
                        .create(&worker.package().await?, &role_arn, *memory_mib)
                        .await?;
                }
                Change::UpdateCode { worker } => {
                    self.function.update_code(&worker.package().await?).await?
                }
                Change::UpdateSettings { memory_mib } => {
                    self.function
                        .update_settings(&role_arn, *memory_mib)
                        .await?
                }
                Change::LimitEvents => self.function.limit_events().await?,
                Change::DeleteFunction => self.function.delete().await?,
                Change::DeleteRole { .. } => self.role.delete().await?,
            }
        }
        Ok(())
    }

    async fn check_bucket(&self, store: &aws_sdk_s3::Client, bucket: &str) -> Result<(), Error> {
        let region = match store.head_bucket().bucket(bucket).send().await {
            Ok(head) => head.bucket_region,
            Err(error) => match error
                .raw_response()
                .map(|response| (response.status().as_u16(), response.headers()))
            {
                Some((404, _)) => return Err(Error::NoBucket(bucket.to_owned())),
                // S3 names the region even when it redirects or refuses, and whoever deploys need not be able to list.
                Some((301 | 400 | 403, headers)) => {
                    headers.get("x-amz-bucket-region").map(str::to_owned)
                }
                _ => return Err(Error::of("s3:ListBucket")(error)),
            },
        };
        match region.filter(|region| *region != self.region) {
            Some(bucket_region) => Err(Error::OtherRegion {
                bucket: bucket.to_owned(),
                bucket_region,
                function_region: self.region.clone(),
            }),
            None => Ok(()),
        }
    }
}

impl fmt::Display for Deployer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} in {} (account {})",
            self.function.name(),
            self.region,
            self.account
        )
    }
}
