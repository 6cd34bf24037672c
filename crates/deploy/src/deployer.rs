//! Comparing a deployment with what is asked of it, and making the changes.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use aws_config::SdkConfig;
use skysort_core::names::Scratch;
use skysort_core::planner::SUGGESTED_SCRATCH_BUCKETS;
use skysort_core::platform::MemorySizes;
use skysort_engine::aws::{WholeXml, config_for};
use skysort_engine::invoker::offer::{DEFAULT_MEMORY_MIB, Offer};

use crate::access::Grant;
use crate::buckets::{self, Buckets};
use crate::function::{Existing, Function, Settings};
use crate::memo::Memo;
use crate::plan::Change;
use crate::role::{self, Role};
use crate::template::Place;
use crate::worker::WorkerOrigin;
use crate::{Access, Error, FunctionName, Note, Plan, Policy, Request, Step, Tags, Template};

/// IAM is eventually consistent and has no call that says when a change has spread.
const IAM_DELAY: Duration = Duration::from_secs(10);

/// One function's deployment in one account and region.
#[derive(Debug)]
pub struct Deployer {
    function: Function,
    role: Role,
    buckets: Buckets,
    account: String,
    /// `aws`, or its like in China and GovCloud.
    partition: String,
    region: String,
}

impl Deployer {
    /// Finds out whose account `config` leads to.
    pub async fn connect(config: &SdkConfig, name: FunctionName) -> Result<Self, Error> {
        let sts =
            aws_sdk_sts::config::Builder::from(&config_for(config, "STS")).interceptor(WholeXml);
        let caller = aws_sdk_sts::Client::from_conf(sts.build())
            .get_caller_identity()
            .send()
            .await;
        let caller = caller.map_err(Error::of("sts:GetCallerIdentity"))?;
        let account = caller.account().unwrap_or_default().to_owned();
        let partition = caller.arn().and_then(|arn| arn.split(':').nth(1));
        let region = config.region().map(ToString::to_string).unwrap_or_default();
        Ok(Self {
            role: Role::new(config, &name, &region),
            buckets: Buckets::new(config, &name, &account, &region),
            function: Function::new(config, name),
            account,
            partition: partition.unwrap_or("aws").to_owned(),
            region,
        })
    }

    /// Plans to create or update the deployment. It only reads.
    pub async fn plan_deploy(&self, request: &Request) -> Result<Plan, Error> {
        self.plan(request, Plan::default()).await
    }

    /// Plans a first deploy, and gives its resources as a template too. It reads only the settings of
    /// the buckets that `request` names.
    pub async fn plan_template(&self, request: &Request) -> Result<(Plan, Template), Error> {
        let empty = Plan {
            is_template: true,
            ..Plan::default()
        };
        let plan = self.plan(request, empty).await?;
        let place = Place {
            function: self.function.name(),
            account: &self.account,
            region: &self.region,
        };
        let template = Template::new(&plan, &place)?;
        Ok((plan, template))
    }

    /// Fills in `plan`, which has no steps yet.
    async fn plan(&self, request: &Request, mut plan: Plan) -> Result<Plan, Error> {
        for bucket in request.access.buckets() {
            Scratch::check_lasting(bucket).map_err(Error::InScratch)?;
            self.buckets.check_region(bucket).await?;
        }
        let deployed = plan.existing(self.function.describe()).await?;
        let had_scratch = deployed.as_ref().map(|it| it.settings.offer.scratch.count);
        let count = request.scratch_buckets.or(had_scratch);
        let scratch = self
            .buckets
            .scratch(count.unwrap_or(SUGGESTED_SCRATCH_BUCKETS));

        plan.is_scratch_optional = count.is_none();
        let had_tags = deployed.as_ref().map(|it| it.tags.clone());
        plan.new_tags = had_tags.clone().unwrap_or_default().with(&request.tags);
        let access = self
            .plan_role(&mut plan, request, deployed.as_ref(), &scratch)
            .await?;
        // A new function is made with its tags. The step that follows reports any refusal of them.
        let is_new = deployed.is_none();
        let is_early = |step: &mut Step| is_new && matches!(step.0, Change::Remember { .. });
        let tagging = plan.steps.pop_if(is_early);
        // The tags are the only record of a given role's locations while the function has that role.
        let has_given_role = (deployed.as_ref()).is_some_and(|it| !self.role.has_arn(&it.role_arn));
        let is_late = |step: &mut Step| has_given_role && matches!(step.0, Change::Forget { .. });
        let forgetting = plan.steps.pop_if(is_late);
        let mut surplus = Vec::new();
        if request.scratch_buckets.is_some() || scratch.count > 0 {
            let had = had_scratch.unwrap_or(0);
            let planned = self
                .plan_buckets(&mut plan, &scratch, had, &access, &request.tags)
                .await;
            surplus = planned.map_err(|error| plan.scratch_error(error))?;
        }
        self.plan_function(&mut plan, request, deployed, scratch, tagging)
            .await?;
        plan.steps.extend(forgetting);
        if had_tags.is_some_and(|it| !it.include(&request.tags)) {
            plan.add(Change::TagFunction(request.tags.clone()));
        }
        if is_new || !self.function.events_are_limited().await? {
            plan.add(Change::LimitEvents);
        }
        // Only once the function has stopped offering them.
        surplus.into_iter().for_each(|change| plan.add(change));
        Ok(plan)
    }

    /// Returns all that the workers will reach, as far as that is known.
    async fn plan_role(
        &self,
        plan: &mut Plan,
        request: &Request,
        deployed: Option<&Existing>,
        scratch: &Scratch,
    ) -> Result<Access, Error> {
        let grant = Grant {
            partition: &self.partition,
            account: &self.account,
            scratch,
        };
        let earlier_role = deployed.map(|function| &function.role_arn);
        let other_role = earlier_role.filter(|arn| !self.role.has_arn(arn));
        let mut given = request.role_arn.as_ref().or(other_role);
        if let Some(arn) = given.filter(|arn| self.role.has_arn(arn))
            && (plan.existing(self.role.describe_if_own()).await?)
                .is_some_and(|own| own.arn == *arn)
        {
            given = None;
        }
        let described = match given {
            Some(_) => Ok(None),
            None => plan.existing(self.role.describe()).await,
        };
        // An administrator's role may have the name that one would get here.
        let is_namesake = matches!(described, Err(Error::NotOurs { .. }));
        if let (Err(Error::Denied { action, .. }), Some(arn)) = (&described, earlier_role) {
            let arn = arn.clone();
            return Err(Error::UnseenRole { action, arn });
        }
        if let Some(arn) = given.or(earlier_role.filter(|_| is_namesake)) {
            if request.permissions_boundary.is_some() {
                return Err(Error::BoundaryOfGivenRole(arn.clone()));
            }
            plan.role_arn = Some(arn.clone());
            return (self.plan_given_role(plan, request, deployed, &grant)).await;
        }

        let existing = described?;
        let policy = existing.as_ref().and_then(|role| role.policy.as_ref());
        let memo = deployed.map(|it| it.memo.clone()).unwrap_or_default();
        let mut earlier = Access::default();
        if !request.replace_access {
            earlier = policy.map(Access::from_policy).unwrap_or_default();
            if other_role.is_none() {
                memo.expect_inputs_in(&earlier, &request.access)?;
            }
        }
        let access = self.extend(plan, earlier, request, scratch).await?;
        if other_role.is_some() && !request.replace_access {
            // The policy has stood still under the given role, so the tags must lead to the same.
            let held = memo.access().ok_or(Error::StalePolicy(None))?;
            let unused = &mut Plan::default();
            if self.extend(unused, held.clone(), request, scratch).await? != access {
                return Err(Error::StalePolicy(Some(held)));
            }
        }
        if access.outputs.is_empty() {
            return Err(Error::NoOutput);
        }
        let document = access.policy(&grant)?;
        self.plan_role_settings(plan, request, existing.as_ref());
        if policy != serde_json::from_str(&document).ok().as_ref() {
            plan.add(Change::PutPolicy {
                access: access.clone(),
                earlier: policy.cloned(),
                document: document.clone(),
            });
        }
        if memo.access().is_some_and(|it| it != access) {
            plan.add(Change::Forget { earlier: memo });
        }
        plan.policy = Some(Policy::Kept(document));
        plan.role_arn = existing.map(|role| role.arn);
        Ok(access)
    }

    /// Plans all of the own role but its policy, which IAM may refuse until the role has its boundary.
    fn plan_role_settings(
        &self,
        plan: &mut Plan,
        request: &Request,
        role: Option<&role::Existing>,
    ) {
        let boundary = request.permissions_boundary.clone();
        let Some(role) = role else {
            return plan.add(Change::CreateRole {
                name: self.role.name().to_owned(),
                tags: plan.new_tags.clone(),
                boundary,
            });
        };
        if let Some(boundary) = boundary.filter(|it| role.boundary.as_ref() != Some(it)) {
            plan.add(Change::BoundRole { boundary });
        }
        if !role.tags.include(&request.tags) {
            plan.add(Change::TagRole(request.tags.clone()));
        }
    }

    /// Returns all that the workers will reach with the plan's role, which someone else looks after.
    async fn plan_given_role(
        &self,
        plan: &mut Plan,
        request: &Request,
        deployed: Option<&Existing>,
        grant: &Grant<'_>,
    ) -> Result<Access, Error> {
        let memo = deployed.map(|it| it.memo.clone()).unwrap_or_default();
        let left = deployed.filter(|it| Some(&it.role_arn) != plan.role_arn.as_ref());
        let mut earlier = memo.access();
        // Whoever gives a role may well have no right to look at the one that it follows.
        if left.is_some_and(|it| self.role.has_arn(&it.role_arn))
            && let Some(own) = self.role.describe_if_own().await?
        {
            earlier = own.policy.as_ref().map(Access::from_policy);
            if let Some(own) = earlier.as_ref().filter(|_| !request.replace_access) {
                memo.expect_inputs_in(own, &request.access)?;
            }
        }
        let earlier = match earlier {
            _ if request.replace_access => Access::default(),
            Some(earlier) => earlier,
            None if deployed.is_none() => Access::default(),
            None => {
                if !request.access.is_empty() {
                    plan.notes.push(Note::UnknownLocations);
                }
                return Ok(request.access.clone());
            }
        };
        let mut access = self.extend(plan, earlier, request, grant.scratch).await?;
        if access.outputs.is_empty() {
            return (request.access.is_empty().then_some(access)).ok_or(Error::NoOutput);
        }
        if memo.access().as_ref() != Some(&access) {
            plan.add(Change::Remember {
                access: access.clone(),
                earlier: memo,
            });
        }
        plan.remembered = Some(access.clone());
        let scratch_key = async { Ok(self.scratch_key(grant.scratch).await) };
        let scratch_key = plan.existing(scratch_key).await?;
        access.kms_keys.extend(scratch_key);
        plan.policy = Some(Policy::Needed(access.policy(grant)?));
        Ok(access)
    }

    /// Adds the request's access to what is left of the `earlier`, with the KMS keys of the buckets
    /// that it names, and of those that `scratch` takes its encryption from.
    async fn extend(
        &self,
        plan: &mut Plan,
        mut earlier: Access,
        request: &Request,
        scratch: &Scratch,
    ) -> Result<Access, Error> {
        for bucket in earlier.clone().buckets() {
            // Anyone may take the name of a deleted bucket.
            if let Err(Error::NoBucket(gone)) = self.buckets.check_region(bucket).await {
                earlier.withdraw(bucket);
                plan.notes.push(Note::BucketGone(gone));
            }
        }
        let mut access = earlier.with(&request.access);
        let mut buckets = request.access.buckets();
        if scratch.count > 0 {
            buckets.extend(earlier.output_buckets());
        }
        for bucket in buckets {
            let was_given = !request.access.kms_keys.is_empty()
                || !earlier.kms_keys.is_empty() && earlier.buckets().contains(bucket);
            match self.key_arn(bucket).await {
                Err(Error::Denied { .. } | Error::KeyAlias { .. }) if was_given => {}
                Err(Error::Denied { .. }) => plan.notes.push(Note::UnknownKey(bucket.to_owned())),
                arn => access.kms_keys.extend(arn?),
            }
        }
        Ok(access)
    }

    /// The key that the buckets of `scratch` have now, and keep under a given role. What keeps it from
    /// being seen is reported when they are planned.
    async fn scratch_key(&self, scratch: &Scratch) -> Option<String> {
        if scratch.count == 0 {
            return None;
        }
        let existing = self.buckets.describe(scratch.count).await.ok()?;
        let in_use = existing.iter().find(|bucket| bucket.is_tagged)?;
        self.key_arn(&in_use.name).await.ok()?
    }

    /// The ARN of the key that `bucket` encrypts with, if workers need a permission for it.
    async fn key_arn(&self, bucket: &str) -> Result<Option<String>, Error> {
        let Self {
            partition,
            region,
            account,
            ..
        } = self;
        match self.buckets.kms_key(bucket).await? {
            None => Ok(None),
            // The key that AWS manages for S3 admits the whole account.
            Some(key) if key.ends_with("alias/aws/s3") => Ok(None),
            Some(alias) if alias.contains("alias/") => Err(Error::KeyAlias {
                bucket: bucket.to_owned(),
                alias,
            }),
            Some(arn) if arn.starts_with("arn:") => Ok(Some(arn)),
            Some(id) => Ok(Some(format!(
                "arn:{partition}:kms:{region}:{account}:key/{id}"
            ))),
        }
    }

    /// Plans the buckets of `scratch`, in place of the number that the function `had`, and returns
    /// the deletions of any others.
    async fn plan_buckets(
        &self,
        plan: &mut Plan,
        scratch: &Scratch,
        had: u32,
        access: &Access,
        tags: &Tags,
    ) -> Result<Vec<Change>, Error> {
        let existing = self.buckets.describe(scratch.count.max(had));
        let mut existing = plan.existing(existing).await?;
        let mut models = access.output_buckets();
        // A given role may have outputs that are not known. The scratch buckets stand for them.
        let in_use = existing.iter().find(|bucket| bucket.is_tagged);
        let in_use = in_use.map(|bucket| bucket.name.clone());
        if !matches!(plan.policy, Some(Policy::Kept(_))) {
            models.extend(in_use.as_deref());
        }
        let mut encryption = None;
        if scratch.count > 0 {
            encryption = self.buckets.encryption_for(&models).await?;
        }
        if plan.policy.is_none() && !encryption.as_ref().is_some_and(buckets::uses_kms) {
            plan.keyless_bucket = scratch.buckets().next();
        }
        for name in scratch.buckets() {
            let bucket = existing.extract_if(.., |it| it.name == name).next();
            let is_ready = bucket.as_ref().is_some_and(|bucket| {
                let is_encrypted = encryption.is_none() || bucket.encryption == encryption;
                bucket.is_guarded && is_encrypted && bucket.tags.include(tags)
            });
            if !is_ready {
                if models.is_empty() {
                    return Err(Error::NoOutput);
                }
                let is_new = bucket.as_ref().is_none_or(|it| !it.is_tagged);
                plan.add(Change::SetUpBucket {
                    name: name.clone(),
                    exists: bucket.is_some(),
                    encryption: encryption.clone(),
                    tags: if is_new { &plan.new_tags } else { tags }.clone(),
                });
            }
            if bucket.is_some_and(|bucket| bucket.is_versioned) {
                plan.add(Change::SuspendVersioning { name });
            }
        }
        Ok(deletions(existing).collect())
    }

    async fn plan_function(
        &self,
        plan: &mut Plan,
        request: &Request,
        deployed: Option<Existing>,
        scratch: Scratch,
        tagging: Option<Step>,
    ) -> Result<(), Error> {
        let architecture = deployed.as_ref().map(|function| function.architecture);
        let given = WorkerOrigin::given(request)?;
        let unchanged = deployed.as_ref().filter(|function| {
            function.settings.offer.scratch == scratch
                && plan.role_arn.as_ref() == Some(&function.role_arn)
                && only_adds_access(request, function)
        });
        if let Some(function) = unchanged {
            if given.is_some_and(|worker| !worker.has_sha256(&function.code_sha256)) {
                plan.notes.push(Note::WorkerKept);
            }
            // The deploy that set this memory may have stopped before its last step.
            if let Some(memory_mib) = request.memory_mib {
                let published = self.function.published_sizes().await?;
                for &mib in published.unwrap_or_default().range(memory_mib..) {
                    plan.add(Change::WithdrawSize { mib });
                }
            }
            return Ok(());
        }
        let worker = match given {
            Some(given) => given,
            None => WorkerOrigin::find(request.architecture.or(architecture))?,
        };
        let published = plan.existing(self.function.published_sizes()).await?;
        if plan.is_template {
            plan.notes.push(Note::OneSizeInTemplate);
        } else if published.is_none() {
            plan.notes.push(Note::OneSize);
        }

        let earlier = deployed.as_ref().map(|function| &function.settings);
        let memory_mib = request
            .memory_mib
            .or(earlier.map(|it| it.memory_mib))
            .unwrap_or(DEFAULT_MEMORY_MIB);
        let sizes = match published {
            Some(_) => MemorySizes::below((memory_mib as u64) << 20),
            None => MemorySizes::default(),
        };
        let settings = Settings {
            memory_mib,
            offer: Offer {
                sizes,
                scratch,
                ..Offer::default()
            },
            other_variables: earlier
                .map(|it| it.other_variables.clone())
                .unwrap_or_default(),
        };

        let published = published.unwrap_or_default();
        let mut up_to_date = BTreeSet::new();
        let mut has_settings = false;
        match &deployed {
            None => {
                let settings = settings.clone();
                let memo = plan.remembered.as_ref();
                let memo = memo.map_or_else(Memo::default, |it| Memo::default().holding(it));
                plan.add(Change::CreateFunction {
                    worker,
                    memo,
                    settings,
                    tags: plan.new_tags.clone(),
                });
                plan.steps.extend(tagging);
            }
            Some(function) if !worker.has_sha256(&function.code_sha256) => {
                plan.add(Change::UpdateCode {
                    worker,
                    settings: settings.clone(),
                });
            }
            Some(function) if function.runs_as(plan.role_arn.as_deref()) => {
                // A size is offered only while its version is as the function is.
                up_to_date = &mib(function.settings.offer.sizes) & &published;
                has_settings = function.is_current && function.settings == settings;
            }
            Some(_) => {}
        }
        let sizes_mib: Vec<_> = mib(sizes).difference(&up_to_date).copied().collect();
        if !sizes_mib.is_empty() {
            has_settings = false;
            plan.add(Change::PublishSizes {
                sizes_mib,
                settings: settings.clone(),
            });
        }
        if !has_settings {
            plan.add(Change::UpdateSettings(settings));
        }
        for &mib in published.difference(&mib(sizes)) {
            plan.add(Change::WithdrawSize { mib });
        }
        Ok(())
    }

    /// Plans to remove the function, the scratch buckets and the role that were made here. It only
    /// reads.
    pub async fn plan_undeploy(&self) -> Result<Plan, Error> {
        let deployed = self.function.describe().await?;
        let offered = deployed.as_ref().map(|it| it.settings.offer.scratch.count);
        let buckets = self.buckets.describe(offered.unwrap_or(0)).await?;

        let mut plan = Plan::default();
        if deployed.is_some() {
            plan.add(Change::DeleteFunction);
        }
        deletions(buckets).for_each(|change| plan.add(change));
        let has_other_role = deployed.is_some_and(|it| !self.role.has_arn(&it.role_arn));
        let role = match self.role.describe().await {
            // Whoever deploys with someone else's role may well have no right to look at roles.
            Err(Error::Denied { .. } | Error::NotOurs { .. }) if !plan.steps.is_empty() => {
                if !has_other_role {
                    plan.notes.push(Note::RoleKept(self.role.name().to_owned()));
                }
                None
            }
            role => role?,
        };
        if role.is_some() {
            plan.add(Change::DeleteRole {
                name: self.role.name().to_owned(),
            });
        }
        Ok(plan)
    }

    /// Makes the changes, telling `starting` of each. Returns what it has had to leave undone.
    pub async fn apply(
        &self,
        mut plan: Plan,
        mut starting: impl FnMut(&Step),
    ) -> Result<Vec<Note>, Error> {
        // A build is the likeliest thing to fail, so it comes before any change.
        for Step(change) in &mut plan.steps {
            if let Change::CreateFunction { worker, .. } | Change::UpdateCode { worker, .. } =
                change
            {
                *worker = WorkerOrigin::Ready(worker.package().await?);
            }
        }
        let mut role_arn = plan.role_arn.take().unwrap_or_default();
        let mut notes = Vec::new();
        for step in &plan.steps {
            starting(step);
            match (&step.0, self.make(&step.0, &mut role_arn).await) {
                (Change::SetUpBucket { .. }, Err(error)) => return Err(plan.scratch_error(error)),
                // An organisation may insist on versioning, and jobs work with it.
                (
                    Change::SuspendVersioning { name },
                    Err(error @ (Error::Denied { .. } | Error::Refused { .. })),
                ) => notes.push(Note::StaysVersioned(name.clone(), error)),
                // An organisation may limit tags. With none, no later policy can be incomplete.
                (
                    Change::Remember { earlier, .. },
                    Err(error @ (Error::Denied { .. } | Error::Refused { .. })),
                ) if earlier.access().is_none() => notes.push(Note::NotRemembered(error)),
                (_, made) => made?,
            }
        }
        if notes.iter().any(|it| matches!(it, Note::NotRemembered(_))) {
            plan.remembered = None;
        }
        if !plan.steps.is_empty() {
            self.expect_no_other(&plan).await?;
        }
        Ok(notes)
    }

    /// Fails if another deploy has changed what `plan` was made from. The scratch buckets follow both the
    /// function's settings and the locations, and each of two deploys may change only one of those.
    async fn expect_no_other(&self, plan: &Plan) -> Result<(), Error> {
        if let Some(Policy::Kept(document)) = &plan.policy {
            let kept = serde_json::from_str(document).ok();
            self.role.expect_policy(kept.as_ref()).await?;
        }
        if let Some(access) = &plan.remembered {
            self.function.expect_access(access).await?;
        }
        if let Some(bucket) = &plan.keyless_bucket {
            self.buckets.expect_no_kms(bucket).await?;
        }
        self.function.expect_unchanged().await
    }

    async fn make(&self, change: &Change, role_arn: &mut String) -> Result<(), Error> {
        let function = &self.function;
        match change {
            Change::CreateRole { tags, boundary, .. } => {
                *role_arn = self.role.create(tags, boundary.clone()).await?
            }
            Change::BoundRole { boundary } => self.role.bound(boundary).await?,
            Change::TagRole(tags) => self.role.tag(tags).await?,
            Change::TagFunction(tags) => function.tag(tags).await?,
            // IAM has no conditional write, so the policy is read before and after.
            Change::PutPolicy {
                earlier, document, ..
            } => {
                self.role.expect_policy(earlier.as_ref()).await?;
                self.role.put_policy(document).await?;
                tokio::time::sleep(IAM_DELAY).await;
                let written = serde_json::from_str(document).ok();
                self.role.expect_policy(written.as_ref()).await?;
            }
            Change::Remember { access, earlier } => {
                function.remember(earlier, &earlier.holding(access)).await?
            }
            Change::Forget { earlier } => {
                // Another deploy may have given a role again.
                function.expect_unchanged().await?;
                function.remember(earlier, &earlier.blank()).await?
            }
            Change::SetUpBucket {
                name,
                exists,
                encryption,
                tags,
            } => {
                if !exists {
                    self.buckets.create(name).await?;
                }
                self.buckets
                    .configure(name, *exists, encryption.clone(), tags)
                    .await?;
            }
            Change::SuspendVersioning { name } => self.buckets.suspend_versioning(name).await?,
            Change::CreateFunction {
                worker,
                memo,
                settings,
                tags,
            } => {
                function
                    .create(&worker.package().await?, role_arn, settings, memo, tags)
                    .await?;
            }
            Change::UpdateCode { worker, settings } => {
                function
                    .begin_update(role_arn, settings, settings.memory_mib)
                    .await?;
                function.update_code(&worker.package().await?).await?;
            }
            Change::PublishSizes {
                sizes_mib,
                settings,
            } => {
                function
                    .publish_sizes(role_arn, settings, sizes_mib)
                    .await?
            }
            Change::UpdateSettings(settings) => function.finish_update(role_arn, settings).await?,
            Change::WithdrawSize { mib } => {
                // Another deploy may have begun to offer it.
                function.expect_unchanged().await?;
                function.withdraw_size(*mib).await?
            }
            Change::LimitEvents => function.limit_events().await?,
            Change::DeleteFunction => function.delete().await?,
            Change::DeleteBucket { name } => {
                // Another deploy may have begun to offer it.
                function.expect_unchanged().await?;
                self.buckets.delete(name).await?
            }
            Change::DeleteRole { .. } => self.role.delete().await?,
        }
        Ok(())
    }
}

/// Whether `request` names locations or keys, and asks nothing of `function` that it lacks. Such a
/// request leaves the worker alone: two builds of one version differ, and replacing one with the
/// other would change the function under running jobs.
fn only_adds_access(request: &Request, function: &Existing) -> bool {
    !request.access.is_empty()
        && function.is_current
        && (request.memory_mib).is_none_or(|mib| mib == function.settings.memory_mib)
        && (request.architecture).is_none_or(|it| it == function.architecture)
}

fn deletions(buckets: Vec<buckets::Existing>) -> impl Iterator<Item = Change> {
    let own = buckets.into_iter().rev().filter(|bucket| bucket.is_tagged);
    own.map(|bucket| Change::DeleteBucket { name: bucket.name })
}

fn mib(sizes: MemorySizes) -> BTreeSet<i32> {
    sizes.bytes().map(|bytes| (bytes >> 20) as i32).collect()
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
