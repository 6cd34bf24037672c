//! Comparing a deployment with what is asked of it, and making the changes.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use aws_config::SdkConfig;
use skysort_core::names::Scratch;
use skysort_core::planner::SUGGESTED_SCRATCH_BUCKETS;
use skysort_core::platform::MemorySizes;
use skysort_engine::aws::{WholeXml, config_for};
use skysort_engine::invoker::offer::{DEFAULT_MEMORY_MIB, Offer, VPC_WITH_S3_ENDPOINT};

use crate::access::Grant;
use crate::buckets::{self, Buckets};
use crate::companions::Company;
use crate::function::{Existing, Function, Settings};
use crate::memo::Memo;
use crate::plan::Change;
use crate::role::Role;
use crate::template::Place;
use crate::updates::{Wanted, role_changes};
use crate::worker::WorkerOrigin;
use crate::{Access, Error, FunctionName, Note, Plan, Policy, Request, Step, Tags, Template};

/// One function's deployment in one account and region.
#[derive(Debug)]
pub struct Deployer {
    /// The first function, which jobs name.
    pub(crate) function: Function,
    pub(crate) role: Role,
    pub(crate) driver_role: Role,
    pub(crate) buckets: Buckets,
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
            role: Role::new(config, &name, "worker", &region),
            driver_role: Role::new(config, &name, "driver", &region),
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
            function: &self.function,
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
        plan.are_companions_optional = !request.names_companions();
        let had_tags = deployed.as_ref().map(|it| it.tags.clone());
        plan.new_tags = had_tags.unwrap_or_default().with(&request.tags);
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

        // Companions would lack the VPC that someone has put the function in.
        let vpc = deployed.as_ref().and_then(|it| it.vpc.as_ref());
        if vpc.is_some() {
            plan.notes.push(Note::InVpc);
        }
        let variables = deployed.as_ref().map(|it| &it.settings.other_variables);
        let is_vpc_in_doubt =
            vpc.is_some() && vpc != variables.and_then(|it| it.get(VPC_WITH_S3_ENDPOINT));
        if is_vpc_in_doubt && !request.vpc_has_s3_endpoint {
            plan.notes.push(Note::MayUseNat);
        }
        let is_alone = request.is_alone || vpc.is_some();
        let had_company = deployed
            .as_ref()
            .map(|it| Company::offered(&it.settings.offer))
            .unwrap_or_default();
        let loses_company = is_alone && had_company.size() > 0;
        let mut kept = deployed.as_ref().filter(|function| {
            function.settings.offer.scratch == scratch
                && plan.role_arn.as_ref() == Some(&function.role_arn)
                && only_adds_access(request, function)
                && !loses_company
                && !function.has_moved()
                && !(is_vpc_in_doubt && request.vpc_has_s3_endpoint)
        });
        if kept.is_some() {
            let is_whole = self.has_as_asked(&plan, request, had_company).await;
            if !is_whole.map_err(|error| plan.companion_error(error))? {
                kept = None;
            }
        }
        let mut has_driver = kept.map_or(!is_alone, |_| had_company.has_driver);
        if has_driver {
            let planned = self
                .plan_driver_role(&mut plan, request, &access, self.grant(&scratch))
                .await;
            has_driver = planned.map_err(|error| plan.companion_error(error))?;
        }
        if plan.steps.iter().any(|step| step.0.puts_policy()) {
            plan.add(Change::AwaitPolicies);
        }

        let mut surplus = Vec::new();
        if request.scratch_buckets.is_some() || scratch.count > 0 {
            let had = had_scratch.unwrap_or(0);
            let planned = self
                .plan_buckets(&mut plan, &scratch, had, &access, &request.tags)
                .await;
            surplus = planned.map_err(|error| plan.scratch_error(error))?;
        }
        let deletions = match kept {
            Some(function) => {
                self.plan_kept_functions(&mut plan, request, function)
                    .await?
            }
            None => {
                let had = deployed.as_ref().map(|_| had_company.extras);
                let offer = Offer {
                    scratch,
                    extra_functions: if is_alone {
                        0
                    } else {
                        self.extras(&mut plan, request, had).await?
                    },
                    driver: has_driver.then(|| self.driver_name()),
                    ..Offer::default()
                };
                self.plan_functions(&mut plan, request, deployed.as_ref(), offer, tagging)
                    .await?
            }
        };
        plan.steps.extend(forgetting);
        plan.extend(
            self.function
                .trimmings(deployed.as_ref(), &request.tags)
                .await?,
        );
        // Only once the function has stopped offering them.
        let stale_role = self.stale_driver_role(&plan, request, &access).await?;
        plan.extend(deletions.filter(|_| !request.is_alone || stale_role.is_some()));
        plan.extend(stale_role);
        plan.extend(surplus);
        Ok(plan)
    }

    fn grant<'a>(&'a self, scratch: &'a Scratch) -> Grant<'a> {
        Grant {
            partition: &self.partition,
            account: &self.account,
            scratch,
            drives: None,
        }
    }

    pub(crate) fn function_arn(&self) -> String {
        let Self {
            partition,
            region,
            account,
            ..
        } = self;
        format!(
            "arn:{partition}:lambda:{region}:{account}:function:{}",
            self.function.name()
        )
    }

    /// Returns all that the workers will reach, as far as that is known.
    async fn plan_role(
        &self,
        plan: &mut Plan,
        request: &Request,
        deployed: Option<&Existing>,
        scratch: &Scratch,
    ) -> Result<Access, Error> {
        let grant = self.grant(scratch);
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
        plan.withdraws = policy.is_some_and(|it| Access::from_policy(it).exceeds(&access));
        let document = access.policy(&grant)?;
        let had_boundary = existing.as_ref().and_then(|role| role.boundary.clone());
        plan.boundary = request
            .permissions_boundary
            .clone()
            .or(had_boundary.clone());
        plan.withdraws |= existing.is_some() && plan.boundary != had_boundary;
        let boundary = plan.boundary.clone();
        plan.extend(role_changes(
            &self.role,
            existing.as_ref(),
            request,
            &plan.new_tags,
            boundary,
        ));
        plan.extend(Change::put_policy(&access, policy, &document));
        if memo.access().is_some_and(|it| it != access) {
            plan.add(Change::Forget { earlier: memo });
        }
        plan.policy = Some(Policy::Kept(document));
        plan.role_arn = existing.map(|role| role.arn);
        Ok(access)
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
        let leaves_own_role = left.is_some_and(|it| self.role.has_arn(&it.role_arn));
        let has_driver = deployed.is_some_and(|it| it.settings.offer.driver.is_some());
        plan.has_driver_beside_given_role = has_driver && !leaves_own_role;
        // Companions that were left alone would keep roles that nobody looks after.
        let has_company = left.is_some_and(|it| Company::offered(&it.settings.offer).size() > 0);
        plan.are_companions_optional &= !(leaves_own_role && has_company);
        let mut earlier = memo.access();
        // Whoever gives a role may well have no right to look at the one that it follows.
        if leaves_own_role && let Some(own) = self.role.describe_if_own().await? {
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

    /// Plans for functions that keep their worker and their settings. Returns the deletion of any
    /// companions that the first `function` does not offer.
    async fn plan_kept_functions(
        &self,
        plan: &mut Plan,
        request: &Request,
        function: &Existing,
    ) -> Result<Option<Change>, Error> {
        let given = WorkerOrigin::given(request)?;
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
        let company = Company::offered(&function.settings.offer);
        let companions = self.companion_changes(plan, request, company, None).await;
        let (updates, deletions) = companions.map_err(|error| plan.companion_error(error))?;
        plan.extend(updates);
        Ok(deletions)
    }

    /// Plans the first function with this `offer` and its sizes, and the companions that it offers.
    /// Returns the deletion of any others.
    async fn plan_functions(
        &self,
        plan: &mut Plan,
        request: &Request,
        deployed: Option<&Existing>,
        offer: Offer,
        tagging: Option<Step>,
    ) -> Result<Option<Change>, Error> {
        let architecture = deployed.map(|function| function.architecture);
        let worker = Arc::new(match WorkerOrigin::given(request)? {
            Some(given) => given,
            None => WorkerOrigin::find(request.architecture.or(architecture))?,
        });
        let published = plan.existing(self.function.published_sizes()).await?;
        if plan.is_template {
            plan.notes.push(Note::OneSizeInTemplate);
        } else if published.is_none() {
            plan.notes.push(Note::OneSize);
        }

        let earlier = deployed.map(|function| &function.settings);
        let memory_mib = request
            .memory_mib
            .or(earlier.map(|it| it.memory_mib))
            .unwrap_or(DEFAULT_MEMORY_MIB);
        let sizes = match published {
            Some(_) => MemorySizes::below((memory_mib as u64) << 20),
            None => MemorySizes::default(),
        };
        let mut settings = Settings {
            memory_mib,
            offer: Offer {
                sizes,
                network: deployed.and_then(|it| it.network.clone()),
                ..offer
            },
            other_variables: earlier
                .map(|it| it.other_variables.clone())
                .unwrap_or_default(),
        };
        let vpc = deployed.and_then(|function| function.vpc.clone());
        if let Some(vpc) = vpc.filter(|_| request.vpc_has_s3_endpoint) {
            (settings.other_variables).insert(VPC_WITH_S3_ENDPOINT.to_owned(), vpc);
        }

        let memo = plan.remembered.as_ref();
        let wanted = Wanted {
            worker: &worker,
            settings: settings.clone(),
            role_arn: plan.role_arn.as_deref(),
            tags: &plan.new_tags,
            memo: memo.map_or_else(Memo::default, |it| Memo::default().holding(it)),
        };
        let mut changes = VecDeque::from(wanted.changes(deployed, &published.unwrap_or_default()));
        let company = Company::offered(&settings.offer);
        let companions = self
            .companion_changes(plan, request, company, Some(&wanted))
            .await;
        let (updates, deletions) = companions.map_err(|error| plan.companion_error(error))?;

        // The companions change between the beginning of the first function's update and its end, when
        // it does not offer them.
        let uploads = |it: &Change| {
            matches!(
                it,
                Change::CreateFunction { .. } | Change::UpdateCode { .. }
            )
        };
        if changes.front().is_some_and(uploads) {
            plan.extend(changes.pop_front());
            plan.worker = Some(worker);
        } else if updates.is_some() {
            plan.add(Change::BeginUpdate(settings.clone()));
            plan.worker = Some(worker);
            if !changes
                .iter()
                .any(|it| matches!(it, Change::UpdateSettings(_)))
            {
                changes.push_front(Change::UpdateSettings(settings));
            }
        }
        plan.steps.extend(tagging);
        plan.extend(updates.into_iter().chain(changes));
        Ok(deletions)
    }

    /// Plans to remove the functions, the scratch buckets and the roles that were made here. It only
    /// reads.
    pub async fn plan_undeploy(&self) -> Result<Plan, Error> {
        let deployed = self.function.describe().await?;
        let offered = deployed.as_ref().map(|it| it.settings.offer.scratch.count);
        let buckets = self.buckets.describe(offered.unwrap_or(0)).await?;

        let mut plan = Plan::default();
        let (_, companions) = self
            .companion_changes(&plan, &Request::default(), Company::default(), None)
            .await?;
        let found = companions.as_ref().map_or(0, |it| it.companions().len());
        let company = deployed
            .as_ref()
            .map(|it| Company::offered(&it.settings.offer));
        if company.is_some_and(|it| found < it.size()) {
            plan.notes.push(Note::CompanionsKept);
        }
        if deployed.is_some() {
            plan.add(Change::DeleteFunction);
        }
        plan.extend(companions.into_iter().chain(deletions(buckets)));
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
        if self.driver_role.describe_if_own().await?.is_some() {
            let name = self.driver_role.name().to_owned();
            plan.add(Change::OfDriverRole(Box::new(Change::DeleteRole { name })));
        }
        if role.is_some() {
            plan.add(Change::DeleteRole {
                name: self.role.name().to_owned(),
            });
        }
        Ok(plan)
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
