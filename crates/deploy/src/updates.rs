//! The changes that bring one function, or one role, to what is wanted of it. No requests.

use std::collections::BTreeSet;
use std::sync::Arc;

use skysort_core::platform::MemorySizes;

use crate::function::{Existing, Settings};
use crate::memo::Memo;
use crate::plan::Change;
use crate::role::{self, Role};
use crate::worker::WorkerOrigin;
use crate::{Request, Tags};

/// What a function is to be.
pub(crate) struct Wanted<'a> {
    pub worker: &'a Arc<WorkerOrigin>,
    pub settings: Settings,
    /// Its role, unless that is yet to be made.
    pub role_arn: Option<&'a str>,
    /// The tags that it gets if it is new.
    pub tags: &'a Tags,
    /// The locations of a given role, which it remembers if it is new.
    pub memo: Memo,
}

impl Wanted<'_> {
    /// The changes to the `deployed` function, whose sizes in MiB are `published`.
    pub fn changes(&self, deployed: Option<&Existing>, published: &BTreeSet<i32>) -> Vec<Change> {
        let settings = &self.settings;
        let mut changes = Vec::new();
        let mut up_to_date = BTreeSet::new();
        let mut has_settings = false;
        match deployed {
            None => changes.push(Change::CreateFunction {
                worker: self.worker.clone(),
                memo: self.memo.clone(),
                settings: settings.clone(),
                tags: self.tags.clone(),
            }),
            Some(function) if !self.worker.has_sha256(&function.code_sha256) => {
                changes.push(Change::UpdateCode {
                    worker: self.worker.clone(),
                    settings: settings.clone(),
                });
            }
            Some(function) if function.runs_as(self.role_arn) && !function.has_moved() => {
                // A size is offered only while its version is as the function is.
                up_to_date = &mib(function.settings.offer.sizes) & published;
                has_settings = function.is_current && function.settings == *settings;
            }
            Some(_) => {}
        }
        let sizes = mib(settings.offer.sizes);
        let sizes_mib: Vec<_> = sizes.difference(&up_to_date).copied().collect();
        if !sizes_mib.is_empty() {
            has_settings = false;
            changes.push(Change::PublishSizes {
                sizes_mib,
                settings: settings.clone(),
            });
        }
        if !has_settings {
            changes.push(Change::UpdateSettings(settings.clone()));
        }
        changes.extend((published.difference(&sizes)).map(|&mib| Change::WithdrawSize { mib }));
        changes
    }
}

/// The changes to all of an own `role` but its policy, which IAM may refuse until the role has its
/// boundary. A new role gets `new_tags`.
pub(crate) fn role_changes(
    role: &Role,
    existing: Option<&role::Existing>,
    request: &Request,
    new_tags: &Tags,
    boundary: Option<String>,
) -> Vec<Change> {
    let Some(existing) = existing else {
        return vec![Change::CreateRole {
            name: role.name().to_owned(),
            tags: new_tags.clone(),
            boundary,
        }];
    };
    let boundary = boundary.filter(|it| existing.boundary.as_ref() != Some(it));
    let tagging = (!existing.tags.include(&request.tags)).then(|| request.tags.clone());
    let bounding = boundary.map(|boundary| Change::BoundRole { boundary });
    bounding
        .into_iter()
        .chain(tagging.map(Change::TagRole))
        .collect()
}

fn mib(sizes: MemorySizes) -> BTreeSet<i32> {
    sizes.bytes().map(|bytes| (bytes >> 20) as i32).collect()
}
