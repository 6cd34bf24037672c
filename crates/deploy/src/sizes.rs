//! A function's smaller memory sizes. Each is a published version behind an alias.
//!
//! A version is a snapshot of the function, so the function itself must pass through each size.

use std::collections::BTreeSet;

use skysort_core::platform::MemorySizes;
use skysort_engine::invoker::offer;

use crate::Error;
use crate::error::if_exists;
use crate::function::{Function, Settings};
use crate::retry::{patiently, repeat};

impl Function {
    /// The sizes that have an alias, in MiB. Nothing if these credentials may not see aliases.
    pub async fn published_sizes(&self) -> Result<Option<BTreeSet<i32>>, Error> {
        let request = self.lambda.list_aliases().function_name(self.name());
        let list = || {
            request
                .clone()
                .into_paginator()
                .items()
                .send()
                .try_collect()
        };
        let aliases = match if_exists(patiently("lambda:ListAliases", list).await) {
            Err(Error::Denied { .. }) => return Ok(None),
            aliases => aliases?.unwrap_or_default(),
        };
        let exists = |mib: &i32| aliases.iter().any(|it| it.name() == Some(&alias(*mib)));
        let sizes_mib = MemorySizes::below(u64::MAX)
            .bytes()
            .map(|bytes| (bytes >> 20) as i32);
        Ok(Some(sizes_mib.filter(exists).collect()))
    }

    pub async fn publish_sizes(
        &self,
        role_arn: &str,
        settings: &Settings,
        sizes_mib: &[i32],
    ) -> Result<(), Error> {
        let mut replaced = Vec::new();
        for &mib in sizes_mib {
            self.begin_update(role_arn, settings, mib).await?;
            match self.publish(mib).await {
                Ok(earlier) => replaced.extend(earlier),
                Err(error) => {
                    // The function can still work with its own size alone, and the first error is
                    // the one to tell.
                    let _ = self
                        .begin_update(role_arn, settings, settings.memory_mib)
                        .await;
                    return Err(error);
                }
            }
        }
        for version in replaced {
            self.delete_version(&version).await?;
        }
        Ok(())
    }

    pub async fn withdraw_size(&self, mib: i32) -> Result<(), Error> {
        let Some(version) = self.version_of(mib).await? else {
            return Ok(());
        };
        let request = self
            .lambda
            .delete_alias()
            .function_name(self.name())
            .name(alias(mib));
        if_exists(patiently("lambda:DeleteAlias", || request.clone().send()).await)?;
        self.delete_version(&version).await
    }

    /// Publishes the function as it stands, as the version with `mib`. Returns the one that it
    /// replaces.
    async fn publish(&self, mib: i32) -> Result<Option<String>, Error> {
        let request = self.lambda.publish_version().function_name(self.name());
        let published = patiently("lambda:PublishVersion", || request.clone().send()).await?;
        // Another deploy may have taken the function to another size before the request arrived.
        if published.memory_size.is_some_and(|it| it != mib) {
            return Err(Error::Clash("the function's memory"));
        }
        let version = published.version.unwrap_or_default();
        let Some(earlier) = self.version_of(mib).await? else {
            let request = self
                .lambda
                .create_alias()
                .function_name(self.name())
                .name(alias(mib));
            let request = request.function_version(&version);
            return match patiently("lambda:CreateAlias", || request.clone().send()).await {
                // An earlier try may have made it.
                Err(Error::Refused { .. })
                    if self.version_of(mib).await?.as_ref() == Some(&version) =>
                {
                    Ok(None)
                }
                created => created.map(|_| None),
            };
        };
        if earlier == version {
            return Ok(None);
        }
        let request = self
            .lambda
            .update_alias()
            .function_name(self.name())
            .name(alias(mib));
        let request = request.function_version(version);
        patiently("lambda:UpdateAlias", || request.clone().send()).await?;
        Ok(Some(earlier))
    }

    async fn version_of(&self, mib: i32) -> Result<Option<String>, Error> {
        let request = self
            .lambda
            .get_alias()
            .function_name(self.name())
            .name(alias(mib));
        let found = if_exists(patiently("lambda:GetAlias", || request.clone().send()).await)?;
        Ok(found.and_then(|alias| alias.function_version))
    }

    /// Old versions count against the account's quota for code. One that another alias names is
    /// left.
    async fn delete_version(&self, version: &str) -> Result<(), Error> {
        if version.parse::<u64>().is_err() {
            // It is the function itself.
            return Ok(());
        }
        let request = self.lambda.delete_function().function_name(self.name());
        let delete = async || {
            let deleted = request.clone().qualifier(version).send().await;
            match if_exists(deleted.map_err(Error::of("lambda:DeleteFunction"))) {
                Err(error) if error.code() == Some("ResourceConflictException") => Ok(()),
                deleted => deleted.map(drop),
            }
        };
        repeat(delete).await
    }
}

fn alias(mib: i32) -> String {
    offer::alias((mib as u64) << 20)
}
