//! Making the changes of a plan.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};

use crate::companions::AT_ONCE;
use crate::function::Function;
use crate::package::Package;
use crate::plan::{Change, Companion};
use crate::role::Role;
use crate::{Deployer, Error, Note, Plan, Policy, Step};

/// IAM is eventually consistent and has no call that says when a change has spread.
const IAM_DELAY: Duration = Duration::from_secs(10);

/// The function and the role that a change is made to.
#[derive(Clone, Copy)]
struct Subject<'a> {
    function: &'a Function,
    role: &'a Role,
    /// The function's role, unless the plan makes it.
    role_arn: Option<&'a str>,
}

impl Deployer {
    /// Makes the changes, telling `starting` of each. Returns what it has had to leave undone.
    pub async fn apply(
        &self,
        mut plan: Plan,
        mut starting: impl FnMut(&Step),
    ) -> Result<Vec<Note>, Error> {
        // A build is the likeliest thing to fail, so it comes before any change.
        let package = match &plan.worker {
            Some(worker) => Some(worker.package().await?),
            None => None,
        };
        let first = self.subject(&plan, &self.function, false);
        let mut notes = Vec::new();
        for step in &plan.steps {
            starting(step);
            match (
                &step.0,
                self.make(&plan, package.as_ref(), first, &step.0).await,
            ) {
                (Change::OfDriverRole(_) | Change::OfCompanions(_), Err(error)) => {
                    return Err(plan.companion_error(error));
                }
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
        self.expect_policies(plan).await?;
        for companion in plan.steps.iter().flat_map(|step| step.0.companions()) {
            companion.function.expect_unchanged().await?;
        }
        if let Some(access) = &plan.remembered {
            self.function.expect_access(access).await?;
        }
        if let Some(bucket) = &plan.keyless_bucket {
            self.buckets.expect_no_kms(bucket).await?;
        }
        self.function.expect_unchanged().await
    }

    /// Fails unless the own roles have the policies that `plan` gives them.
    async fn expect_policies(&self, plan: &Plan) -> Result<(), Error> {
        for (role, policy) in [
            (&self.role, &plan.policy),
            (&self.driver_role, &plan.driver_policy),
        ] {
            if let Some(Policy::Kept(document)) = policy {
                role.expect_policy(serde_json::from_str(document).ok().as_ref())
                    .await?;
            }
        }
        Ok(())
    }

    fn subject<'a>(
        &'a self,
        plan: &'a Plan,
        function: &'a Function,
        runs_drivers: bool,
    ) -> Subject<'a> {
        let (role, role_arn) = match runs_drivers {
            true => (&self.driver_role, plan.driver_role_arn.as_deref()),
            false => (&self.role, plan.role_arn.as_deref()),
        };
        Subject {
            function,
            role,
            role_arn,
        }
    }

    /// Makes one change of `plan`, whose worker is in `package`.
    async fn make(
        &self,
        plan: &Plan,
        package: Option<&Package>,
        subject: Subject<'_>,
        change: &Change,
    ) -> Result<(), Error> {
        let Subject {
            function,
            role,
            role_arn,
        } = subject;
        let role_arn = role_arn.unwrap_or(role.created_arn());
        let worker = || package.expect("a plan that uploads a worker has one");
        match change {
            Change::OfDriverRole(change) => {
                Box::pin(self.make(plan, package, self.subject(plan, function, true), change))
                    .await?
            }
            Change::OfCompanions(companions) => {
                let make_all = async |companion: &Companion| {
                    let subject = self.subject(plan, &companion.function, companion.runs_drivers);
                    for change in &companion.changes {
                        Box::pin(self.make(plan, package, subject, change)).await?;
                    }
                    Ok::<_, Error>(())
                };
                stream::iter(companions)
                    .map(Ok)
                    .try_for_each_concurrent(AT_ONCE, make_all)
                    .await?
            }
            Change::CreateRole { tags, boundary, .. } => {
                role.create(tags, boundary.clone()).await?
            }
            Change::BoundRole { boundary } => role.bound(boundary).await?,
            Change::TagRole(tags) => role.tag(tags).await?,
            Change::TagFunction(tags) => function.tag(tags).await?,
            // IAM has no conditional write, so the policy is read before, and again after the wait.
            Change::PutPolicy {
                earlier, document, ..
            } => {
                role.expect_policy(earlier.as_ref()).await?;
                role.put_policy(document).await?;
            }
            Change::AwaitPolicies => {
                tokio::time::sleep(IAM_DELAY).await;
                self.expect_policies(plan).await?;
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
                memo,
                settings,
                tags,
                ..
            } => {
                function
                    .create(worker(), role_arn, settings, memo, tags)
                    .await?;
            }
            Change::UpdateCode { settings, .. } => {
                function
                    .begin_update(role_arn, settings, settings.memory_mib)
                    .await?;
                function.update_code(worker()).await?;
            }
            Change::PublishSizes {
                sizes_mib,
                settings,
            } => {
                function
                    .publish_sizes(role_arn, settings, sizes_mib)
                    .await?
            }
            Change::BeginUpdate(settings) => {
                function
                    .begin_update(role_arn, settings, settings.memory_mib)
                    .await?
            }
            Change::UpdateSettings(settings) => function.finish_update(role_arn, settings).await?,
            Change::WithdrawSize { mib } => {
                // Another deploy may have begun to offer it.
                function.expect_unchanged().await?;
                function.withdraw_size(*mib).await?
            }
            Change::LimitEvents => function.limit_events().await?,
            Change::AllowRecursion => function.allow_recursion().await?,
            Change::DeleteFunction => function.delete().await?,
            Change::DeleteBucket { name } => {
                // Another deploy may have begun to offer it.
                function.expect_unchanged().await?;
                self.buckets.delete(name).await?
            }
            Change::DeleteRole { .. } => role.delete().await?,
        }
        Ok(())
    }
}
