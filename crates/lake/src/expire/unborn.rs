//! Finding the manifests that a first `append` wrote before it died or lost. Each such command gives the table a UUID of its
//! own, so their names have one that the table does not.

use std::collections::HashSet;

use skysort_engine::{ErrorKind, Result};
use uuid::Uuid;

use super::folders::Listing;
use crate::batch::is_id;
use crate::manifest;
use crate::session::Session;
use crate::snapshot::DraftName;

/// The UUIDs under which a first commit has offered the files of a sort that the table of `session` has since committed or
/// marked as lost. That sort was this table's, so the commit never took place.
pub async fn uuids(session: &Session<'_>, listings: &[Listing]) -> Result<HashSet<Uuid>> {
    let (own, mut uuids) = (session.version.metadata.uuid(), HashSet::new());
    for listing in listings {
        for name in listing.objects.iter().map(|it| &it.path) {
            let is_first = |it: &DraftName| it.table != own && it.number == 1 && !it.is_list;
            let Some(draft) = DraftName::of(name).filter(is_first) else {
                continue;
            };
            let paths = match session.objects.read(&listing.store.url(name)).await {
                Err(error) if error.kind() == ErrorKind::Damaged => continue,
                bytes => manifest::paths_in(&bytes?).unwrap_or_default(),
            };
            let id = (paths.first()).and_then(|it| it.0.rsplit('/').find(|it| is_id(it)));
            if let Some(id) = id
                && super::has_ended(session, &id.to_owned()).await?
            {
                uuids.insert(draft.table);
            }
        }
    }
    Ok(uuids)
}
