//! A function in Lambda.

use std::collections::HashMap;
use std::fmt;
use std::str::FromStr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use aws_config::SdkConfig;
use aws_sdk_lambda::operation::create_function::builders::CreateFunctionFluentBuilder;
use aws_sdk_lambda::operation::get_function::GetFunctionOutput;
use aws_sdk_lambda::primitives::Blob;
use aws_sdk_lambda::types::{
    self, Environment, FunctionCode, FunctionConfiguration, LastUpdateStatus, RecursiveLoop,
    Runtime, State,
};
use skysort_core::names::Scratch;
use skysort_engine::aws::config_for;
pub(crate) use skysort_engine::invoker::offer::TIMEOUT_SECONDS;
use skysort_engine::invoker::offer::{Offer, network, vpc_id};
use tokio::time::{Instant, sleep};

use crate::error::if_exists;
use crate::memo::Memo;
use crate::package::Package;
use crate::plan::Change;
use crate::retry::{PATIENCE, POLL_INTERVAL, patiently, repeat};
use crate::{Access, Architecture, Error, OWNER_TAG, Tags};

pub(crate) const RUNTIME: Runtime = Runtime::Providedal2023;
pub(crate) const HANDLER: &str = "bootstrap";
/// A later deploy tells by this whether the function has a worker of its own version.
pub(crate) const DESCRIPTION: &str = concat!(
    "Workers of skysort ",
    env!("CARGO_PKG_VERSION"),
    ". Remove with: skysort undeploy"
);
pub(crate) const MAX_RETRIES: i32 = 0;
/// The least that Lambda allows.
pub(crate) const MAX_EVENT_AGE_SECONDS: i32 = 60;
/// The variable that marks an update as begun. It holds the memory that the function is to end
/// with.
const UNFINISHED: &str = "SKYSORT_UPDATING_TO_MIB";
/// The variable that tells a companion from the first function of a deployment with a longer name. It
/// holds the name of the function that it belongs to.
const COMPANION_OF: &str = "SKYSORT_COMPANION_OF";

/// How long another deploy may take from reading the tags to writing them.
const TAGGING_TIME: Duration = Duration::from_secs(2);

const CLASH: Error = Error::Clash("the function");

/// A function's name, short enough that its role's name fits IAM's 64 characters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FunctionName(String);

impl FromStr for FunctionName {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        if (1..=40).contains(&name.len())
            && name
                .chars()
                .all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
        {
            Ok(Self(name.to_owned()))
        } else {
            Err("expected 1 to 40 letters, digits, hyphens and underscores")
        }
    }
}

impl fmt::Display for FunctionName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// What a deployment chooses of a function's configuration.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Settings {
    pub memory_mib: i32,
    pub offer: Offer,
    /// Environment variables that someone else has set.
    pub other_variables: HashMap<String, String>,
}

/// A function as it stands.
pub(crate) struct Existing {
    pub role_arn: String,
    pub settings: Settings,
    /// Whether this version of skysort made the last update, and finished it.
    pub is_current: bool,
    pub architecture: Architecture,
    pub code_sha256: String,
    pub memo: Memo,
    pub tags: Tags,
    /// The id of the VPC that someone has put it in.
    pub vpc: Option<String>,
    /// Its [`network`] there.
    pub network: Option<String>,
    companion_of: Option<String>,
    arn: String,
    /// Lambda changes it with every update, and again as that finishes.
    revision: Option<String>,
    has_runtime_and_timeout: bool,
}

/// What a deploy may leave as it finds it, and so must not write back once another has changed it.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Choices {
    role_arn: String,
    memory_mib: i32,
    scratch: Scratch,
}

impl Settings {
    fn choices(&self, role_arn: &str) -> Choices {
        Choices {
            role_arn: role_arn.to_owned(),
            memory_mib: self.memory_mib,
            scratch: self.offer.scratch.clone(),
        }
    }

    pub fn variables(&self) -> HashMap<String, String> {
        let others = self.other_variables.clone().into_iter();
        others.chain(self.offer.variables()).collect()
    }

    /// The variables during an update. They offer no smaller sizes and no companions, since those may
    /// hold other code.
    fn unfinished_variables(&self) -> HashMap<String, String> {
        let mut settings = self.clone();
        settings.offer = Offer {
            scratch: settings.offer.scratch,
            ..Offer::default()
        };
        let mut variables = settings.variables();
        variables.insert(UNFINISHED.to_owned(), self.memory_mib.to_string());
        variables
    }
}

impl Existing {
    fn new(function: FunctionConfiguration, tags: &HashMap<String, String>) -> Self {
        let variables = function.environment().and_then(|it| it.variables());
        let mut variables = variables.cloned().unwrap_or_default();
        let meant_mib = variables
            .remove(UNFINISHED)
            .and_then(|mib| mib.parse().ok());
        let companion_of = variables.remove(COMPANION_OF);
        let offer = Offer::from_variables(&variables);
        let own = offer.variables();
        variables.retain(|name, _| !own.contains_key(name));
        Self {
            settings: Settings {
                memory_mib: meant_mib.or(function.memory_size).unwrap_or_default(),
                offer,
                other_variables: variables,
            },
            companion_of,
            vpc: vpc_id(function.vpc_config()).map(str::to_owned),
            network: network(function.vpc_config()),
            is_current: meant_mib.is_none() && function.description() == Some(DESCRIPTION),
            has_runtime_and_timeout: function.runtime == Some(RUNTIME)
                && function.timeout == Some(TIMEOUT_SECONDS),
            architecture: match function.architectures() {
                [types::Architecture::Arm64] => Architecture::Arm64,
                _ => Architecture::X86_64,
            },
            role_arn: function.role.unwrap_or_default(),
            code_sha256: function.code_sha256.unwrap_or_default(),
            arn: function.function_arn.unwrap_or_default(),
            revision: function.revision_id,
            memo: Memo::from_tags(tags),
            tags: Tags::among(tags.iter().map(|(key, it)| (key.as_str(), it.as_str()))),
        }
    }

    /// Whether its network is no longer that of its sizes.
    pub fn has_moved(&self) -> bool {
        self.network != self.settings.offer.network
    }

    /// Whether it has this role, and the runtime and time limit that every deployment has.
    pub fn runs_as(&self, role_arn: Option<&str>) -> bool {
        self.has_runtime_and_timeout && role_arn == Some(&self.role_arn)
    }
}

#[derive(Debug)]
pub(crate) struct Function {
    pub lambda: aws_sdk_lambda::Client,
    name: String,
    /// For a companion, the name of the first function.
    companion_of: Option<String>,
    /// What was last read or written, if the function then existed.
    known: Mutex<Option<Choices>>,
}

impl Function {
    pub fn new(config: &SdkConfig, name: FunctionName) -> Self {
        Self {
            lambda: aws_sdk_lambda::Client::new(&config_for(config, "Lambda")),
            name: name.0,
            companion_of: None,
            known: Mutex::default(),
        }
    }

    /// Its companion with this `name`.
    pub fn companion(&self, name: String) -> Self {
        Self {
            lambda: self.lambda.clone(),
            name,
            companion_of: Some(self.name.clone()),
            known: Mutex::default(),
        }
    }

    /// `variables`, and the one that marks a companion.
    pub fn marked(&self, mut variables: HashMap<String, String>) -> HashMap<String, String> {
        variables.extend((self.companion_of.clone()).map(|first| (COMPANION_OF.to_owned(), first)));
        variables
    }

    fn environment(&self, variables: HashMap<String, String>) -> Environment {
        Environment::builder()
            .set_variables(Some(self.marked(variables)))
            .build()
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Fails if the function is someone else's.
    pub async fn describe(&self) -> Result<Option<Existing>, Error> {
        let function = self.read().await?;
        *self.known() = (function.as_ref()).map(|it| it.settings.choices(&it.role_arn));
        Ok(function)
    }

    /// Fails if another deploy has changed the function since it was last described or changed here.
    pub async fn expect_unchanged(&self) -> Result<(), Error> {
        self.unchanged_revision().await.map(drop)
    }

    /// The same, and gives the revision that it saw.
    async fn unchanged_revision(&self) -> Result<Option<String>, Error> {
        let Some(known) = self.known().clone() else {
            return Ok(None);
        };
        let function = self.read().await?;
        let function = function.filter(|it| it.settings.choices(&it.role_arn) == known);
        Ok(function.ok_or(CLASH)?.revision)
    }

    fn known(&self) -> MutexGuard<'_, Option<Choices>> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn read(&self) -> Result<Option<Existing>, Error> {
        let Some(function) = if_exists(self.get().await)? else {
            return Ok(None);
        };
        let not_ours = || Error::NotOurs {
            kind: "function",
            name: self.name.clone(),
        };
        // Lambda answers even when it may not show the tags.
        if let Some(error) = function.tags_error {
            return Err(Error::Denied {
                action: "lambda:ListTags",
                message: error.message,
            });
        }
        if function
            .tags()
            .and_then(|tags| tags.get(OWNER_TAG.0))
            .is_none_or(|owner| owner != OWNER_TAG.1)
        {
            return Err(not_ours());
        }
        // Likewise when it cannot decrypt the variables, which name the scratch buckets.
        let environment = function.configuration().and_then(|it| it.environment());
        if let Some(error) = environment.and_then(|it| it.error()) {
            return Err(Error::Refused {
                action: "reading the function's variables",
                code: error.error_code().unwrap_or_default().to_owned(),
                message: error.message().unwrap_or_default().to_owned(),
            });
        }
        let tags = function.tags.unwrap_or_default();
        match function.configuration.map(|it| Existing::new(it, &tags)) {
            Some(function) if function.companion_of != self.companion_of => Err(not_ours()),
            function => Ok(function),
        }
    }

    pub async fn tag(&self, tags: &Tags) -> Result<(), Error> {
        let arn = self.read().await?.ok_or(CLASH)?.arn;
        let request = self.lambda.tag_resource().resource(arn);
        let request = request.set_tags(Some(tag_map(tags)));
        patiently("lambda:TagResource", || request.clone().send()).await?;
        Ok(())
    }

    /// Fails unless it remembers `access`.
    pub async fn expect_access(&self, access: &Access) -> Result<(), Error> {
        let remembered = self.read().await?.and_then(|it| it.memo.access());
        (remembered.as_ref() == Some(access))
            .then_some(())
            .ok_or(CLASH)
    }

    /// Puts `memo` in place of the `earlier`. Tags have no conditional write, so they are read before
    /// and after.
    pub async fn remember(&self, earlier: &Memo, memo: &Memo) -> Result<(), Error> {
        let expect = async |memo: &Memo| {
            let function = self.read().await?;
            function.filter(|it| it.memo == *memo).ok_or(CLASH)
        };
        if self.read().await?.is_some_and(|it| it.memo == *memo) {
            return Ok(());
        }
        let write = async || {
            let request = self.lambda.tag_resource().set_tags(Some(memo.tags()));
            let reply = request.resource(expect(earlier).await?.arn).send().await;
            reply.map_err(Error::of("lambda:TagResource"))
        };
        repeat(write).await?;
        sleep(TAGGING_TIME).await;
        expect(memo).await.map(drop)
    }

    /// Creates it as [`begin_update`](Self::begin_update) would leave it.
    pub async fn create(
        &self,
        package: &Package,
        role_arn: &str,
        settings: &Settings,
        memo: &Memo,
        tags: &Tags,
    ) -> Result<(), Error> {
        let code = FunctionCode::builder().zip_file(Blob::new(package.zip.clone()));
        let request = self
            .lambda
            .create_function()
            .function_name(&self.name)
            .description(DESCRIPTION)
            .set_tags(Some(tag_map(tags)))
            .runtime(RUNTIME)
            .handler(HANDLER)
            .role(role_arn)
            .memory_size(settings.memory_mib)
            .timeout(TIMEOUT_SECONDS)
            .environment(self.environment(settings.unfinished_variables()))
            .architectures(package.architecture.lambda_name().into())
            .code(code.build());
        let create = async |tags: HashMap<String, String>| {
            let add = |request: CreateFunctionFluentBuilder, (key, value)| request.tags(key, value);
            let request = tags.into_iter().fold(request.clone(), add);
            patiently("lambda:CreateFunction", || request.clone().send()).await
        };
        let created = match create(memo.tags()).await {
            // An organisation may limit tags.
            Err(Error::Denied { .. } | Error::Refused { .. }) if *memo != Memo::default() => {
                create(HashMap::new()).await
            }
            created => created,
        };
        match created {
            Err(error) if error.code() == Some("ResourceConflictException") => return Err(CLASH),
            created => created?,
        };
        *self.known() = Some(settings.choices(role_arn));
        self.wait_until_ready().await
    }

    pub async fn update_code(&self, package: &Package) -> Result<(), Error> {
        let request = self
            .lambda
            .update_function_code()
            .function_name(&self.name)
            .architectures(package.architecture.lambda_name().into())
            .zip_file(Blob::new(package.zip.clone()));
        patiently("lambda:UpdateFunctionCode", || request.clone().send()).await?;
        self.wait_until_ready().await
    }

    /// Stops offering smaller sizes, and gives the function `memory_mib` for the time being.
    pub async fn begin_update(
        &self,
        role_arn: &str,
        settings: &Settings,
        memory_mib: i32,
    ) -> Result<(), Error> {
        self.configure(
            role_arn,
            settings,
            memory_mib,
            settings.unfinished_variables(),
        )
        .await
    }

    pub async fn finish_update(&self, role_arn: &str, settings: &Settings) -> Result<(), Error> {
        self.configure(
            role_arn,
            settings,
            settings.memory_mib,
            settings.variables(),
        )
        .await
    }

    async fn configure(
        &self,
        role_arn: &str,
        settings: &Settings,
        memory_mib: i32,
        variables: HashMap<String, String>,
    ) -> Result<(), Error> {
        let request = self
            .lambda
            .update_function_configuration()
            .function_name(&self.name)
            .description(DESCRIPTION)
            .runtime(RUNTIME)
            .role(role_arn)
            .memory_size(memory_mib)
            .timeout(TIMEOUT_SECONDS)
            .environment(self.environment(variables));
        // The update that this one has to wait for may be another deploy's.
        let update = async || {
            let revision = self.unchanged_revision().await?;
            let reply = request.clone().set_revision_id(revision).send().await;
            reply.map_err(Error::of("lambda:UpdateFunctionConfiguration"))
        };
        repeat(update).await?;
        *self.known() = Some(settings.choices(role_arn));
        self.wait_until_ready().await
    }

    /// The changes to its tags and its events, which disturb no job.
    pub async fn trimmings(
        &self,
        existing: Option<&Existing>,
        tags: &Tags,
    ) -> Result<Vec<Change>, Error> {
        let mut changes = Vec::new();
        if existing.is_some_and(|it| !it.tags.include(tags)) {
            changes.push(Change::TagFunction(tags.clone()));
        }
        if existing.is_none() || !self.events_are_limited().await? {
            changes.push(Change::LimitEvents);
        }
        Ok(changes)
    }

    /// How many invocations the account may run at once, if these credentials can find out.
    pub async fn quota(&self) -> Result<Option<u32>, Error> {
        let request = self.lambda.get_account_settings();
        match patiently("lambda:GetAccountSettings", || request.clone().send()).await {
            Err(Error::Denied { .. } | Error::Unsupported { .. }) => Ok(None),
            settings => Ok(settings?
                .account_limit
                .map(|it| it.concurrent_executions as u32)),
        }
    }

    /// An endpoint that has no such setting stops no chain.
    pub async fn allows_recursion(&self) -> Result<bool, Error> {
        let request = self
            .lambda
            .get_function_recursion_config()
            .function_name(&self.name);
        match patiently("lambda:GetFunctionRecursionConfig", || {
            request.clone().send()
        })
        .await
        {
            Err(Error::Unsupported { status: 404, .. }) => Ok(true),
            config => Ok(config?.recursive_loop == Some(RecursiveLoop::Allow)),
        }
    }

    /// Each driver invokes the next, and by default Lambda stops such a chain at about 16.
    pub async fn allow_recursion(&self) -> Result<(), Error> {
        if self.allows_recursion().await? {
            return Ok(());
        }
        let request = self
            .lambda
            .put_function_recursion_config()
            .function_name(&self.name);
        let request = request.recursive_loop(RecursiveLoop::Allow);
        patiently("lambda:PutFunctionRecursionConfig", || {
            request.clone().send()
        })
        .await
        .map(drop)
    }

    async fn events_are_limited(&self) -> Result<bool, Error> {
        let request = self
            .lambda
            .get_function_event_invoke_config()
            .function_name(&self.name);
        let config = patiently("lambda:GetFunctionEventInvokeConfig", || {
            request.clone().send()
        })
        .await;
        Ok(if_exists(config)?.is_some_and(|config| {
            config.maximum_retry_attempts == Some(MAX_RETRIES)
                && config.maximum_event_age_in_seconds == Some(MAX_EVENT_AGE_SECONDS)
        }))
    }

    /// By default Lambda tries an event three times, up to six hours later.
    pub async fn limit_events(&self) -> Result<(), Error> {
        let request = self
            .lambda
            .put_function_event_invoke_config()
            .function_name(&self.name)
            .maximum_retry_attempts(MAX_RETRIES)
            .maximum_event_age_in_seconds(MAX_EVENT_AGE_SECONDS);
        let action = "lambda:PutFunctionEventInvokeConfig";
        patiently(action, || request.clone().send()).await.map(drop)
    }

    /// Its versions and aliases go with it.
    pub async fn delete(&self) -> Result<(), Error> {
        *self.known() = None;
        let request = self.lambda.delete_function().function_name(&self.name);
        if_exists(patiently("lambda:DeleteFunction", || request.clone().send()).await).map(drop)
    }

    async fn get(&self) -> Result<GetFunctionOutput, Error> {
        self.lambda
            .get_function()
            .function_name(&self.name)
            .send()
            .await
            .map_err(Error::of("lambda:GetFunction"))
    }

    /// Lambda acknowledges a change before making it, and can still fail at it afterwards.
    async fn wait_until_ready(&self) -> Result<(), Error> {
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            let Some(function) = self.get().await?.configuration else {
                break;
            };
            match (function.state, function.last_update_status) {
                (Some(State::Failed), _) => {
                    return Err(Error::NotReady(function.state_reason.unwrap_or_default()));
                }
                (_, Some(LastUpdateStatus::Failed)) => {
                    return Err(Error::NotReady(
                        function.last_update_status_reason.unwrap_or_default(),
                    ));
                }
                (Some(State::Pending), _) | (_, Some(LastUpdateStatus::InProgress)) => {
                    sleep(POLL_INTERVAL).await
                }
                _ => return Ok(()),
            }
        }
        Err(Error::NotReady(format!(
            "it is still busy after {} s",
            PATIENCE.as_secs()
        )))
    }
}

fn tag_map(tags: &Tags) -> HashMap<String, String> {
    let own = |(key, value): (&str, &str)| (key.to_owned(), value.to_owned());
    tags.and_owner().map(own).collect()
}
