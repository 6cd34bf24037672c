//! Finding a taken file that a `--replace` names, and that may have corrected rows though no record says so.
//!
//! A command that names all that the table has taken is the feed's own, so the taken files are the faulty ones. One that
//! leaves some out may name the corrected files alone. So may one that leaves out the files of a replacement whose
//! rows are to go. And a replacement whose record is gone may have taken any.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::input::taken::Mark;
use skysort_engine::Result;
use skysort_engine::store::READS_AT_ONCE;

use super::replacements::{Choice, Replacement};
use crate::rewrite::Unread;
use crate::session::Session;
use crate::taken::urls;
use crate::{commits, snapshot};

/// So many taken files are looked for. Any more count as still there.
const MOST_LOOKUPS: usize = 1000;

impl Session<'_> {
    /// The URL of such a file of this `choice`, if the `unread` files are to go, and the table has these `records`.
    pub(super) async fn unrecorded_correction(
        &self,
        choice: &Choice<'_>,
        unread: &Unread,
        records: &[Replacement],
    ) -> Result<Option<String>> {
        if unread.files.is_empty() {
            return Ok(None);
        }
        let mut taken = self.taken.all(&self.objects).await?;
        let committed = (records.iter()).filter(|it| self.taken.list.batches.contains(&it.batch));
        for (url, _) in committed.clone().flat_map(|it| urls(&it.roster)) {
            taken.remove(&url);
        }
        let (mut named, others): (Vec<_>, Vec<_>) =
            taken.into_iter().partition(|it| choice.has(&it.0));
        // A local file is also listed by each other path that a link has given it.
        let content = |mark: &Mark| Some((mark.bytes, mark.crc64?));
        let contents = HashSet::<_>::from_iter(named.iter().filter_map(|it| content(&it.1)));
        let names_all =
            (others.iter()).all(|it| content(&it.1).is_some_and(|it| contents.contains(&it)));
        if !named.is_empty() && names_all && !self.may_undo_unrecorded(unread, records).await? {
            let apart = committed.filter(|it| urls(&it.roster).any(|it| !choice.has(&it.0)));
            let (apart, mut later) = (Vec::from_iter(apart.cloned()), HashSet::new());
            for replacement in self.reaching(&apart, unread).await? {
                later.extend(self.taken.since(&self.objects, &replacement.moment).await?);
            }
            named.retain(|it| later.contains(&it.0));
        }
        // Files are deleted from a feed by age, so the last names are the likeliest to be there.
        let find = async |(at, (url, _)): (usize, (String, Mark))| {
            let is_there = at >= MOST_LOOKUPS || self.objects.has(&url).await?;
            Result::<_>::Ok(is_there.then_some(url))
        };
        let mut lookups = stream::iter(named.into_iter().rev().enumerate())
            .map(find)
            .buffered(READS_AT_ONCE);
        while let Some(found) = lookups.try_next().await? {
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// Whether the `unread` files may have rows of a committed replacement that is not among the `records`.
    async fn may_undo_unrecorded(&self, unread: &Unread, records: &[Replacement]) -> Result<bool> {
        let (table, list) = (&self.version.metadata, &self.taken.list);
        let mut unrecorded = commits::replacements(table, list);
        unrecorded.retain(|_, batch| records.iter().all(|it| it.batch != *batch));
        let Some(&first) = unrecorded.keys().next() else {
            return Ok(false);
        };
        let appends = HashSet::<_>::from_iter(list.batches.iter().map(String::as_str));
        let contents = snapshot::contents(&self.objects, table).await?;
        for file in snapshot::entries(&contents) {
            // A file of a later append has only that append's rows. Any other may be a rewrite of older ones.
            let may_have_rows = match file.path.split('/').any(|it| appends.contains(it)) {
                true => unrecorded.contains_key(&file.sequence_number),
                false => file.sequence_number >= first,
            };
            if may_have_rows
                && (unread.files).contains(&self.objects.locate(&file.path)?.to_string())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
