//! `append --replace`: the rows that satisfy a condition go, in the snapshot that adds the new ones.
//!
//! No old row is read, so the condition must hold of all of a file's rows or of none, as one on partitions does.

mod replacements;
mod scope;
mod unrecorded;

use std::collections::HashSet;

use iceberg::spec::TableMetadata;
use skysort_engine::spec::JobSpec;
use skysort_engine::{ErrorKind, Result};
use skysort_tables::Matching;

pub use self::replacements::REPLACING;
use self::replacements::{Choice, Replacement};
use crate::addition::Room;
use crate::batch::Batch;
use crate::layout::is_blank;
use crate::rewrite::Unread;
use crate::selection::Selector;
use crate::session::Session;
use crate::snapshot::{self, Draft};
use crate::taken::urls;

const OPTION: &str = "--replace";
/// How to replace with rows of files that have been taken.
const WAY_ON: &str = "copy each taken file whose rows are to stay to a new name, and choose only new files with --include";

/// The selector of each of the `replacements` in `table`, and the ids of the columns that those need. One has none if its
/// condition has been erased, or its columns renamed.
fn selectors<'a>(
    table: &'a TableMetadata,
    replacements: &[Replacement],
) -> (Vec<Option<Selector<'a>>>, Vec<i32>) {
    let selector = |it: &Replacement| Selector::new(table, OPTION, it.scope.condition()?).ok();
    let selectors = Vec::from_iter(replacements.iter().map(selector));
    let mut ids = Vec::from_iter(selectors.iter().flatten().flat_map(Selector::ids));
    ids.sort_unstable();
    ids.dedup();
    (selectors, ids)
}

impl Session<'_> {
    /// The `fresh` batch of a command that has `asked` so, as one whose rows take the place of those that satisfy the
    /// command's condition, if it has one. Fails if there is no batch, unless an earlier run has made the replacement.
    pub async fn replacing(&self, fresh: Option<Batch>, asked: &JobSpec) -> Result<Option<Batch>> {
        let is_probe = fresh.as_ref().is_some_and(|it| it.is_probe);
        let Some(condition) = self.replaced.as_ref().filter(|_| !is_probe) else {
            return Ok(fresh);
        };
        let choice = Choice::of(asked)?;
        let records = self.replacements().await?;
        let earlier = self.chosen(&records, &choice);
        let Some(batch) = fresh else {
            for replacement in earlier.iter().filter(|it| it.scope.is_of(condition)) {
                if self.still_answers(replacement, &choice).await? {
                    return Ok(None);
                }
            }
            return Err(ErrorKind::Input.error(format!(
                "no file in INPUT is new, so nothing was replaced. If another writer has taken the corrected files, {WAY_ON}"
            )));
        };
        let unread = self.replaced(&self.version.metadata, condition).await?;
        for replacement in self.reaching(&earlier, &unread).await? {
            let taken = (self.taken).first_of(&self.objects, &replacement.roster, false);
            let Some(url) = taken.await? else {
                continue;
            };
            let taker = match self.taken.list.batches.contains(&replacement.batch) {
                true => "an earlier --replace",
                false => "another writer",
            };
            return Err(ErrorKind::Input.error(format!(
                "{taker} has taken some of the corrected files, such as {url}, and their rows would go too, so nothing \
                 was replaced. To add the new files' rows beside them, leave out {OPTION}. To replace, {WAY_ON}"
            )));
        }
        if let Some(url) = (self.unrecorded_correction(&choice, &unread, &records)).await? {
            return Err(ErrorKind::Input.error(format!(
                "INPUT has files that the table has taken, such as {url}. They may be corrected ones whose rows would go \
                 too, so nothing was replaced. To replace, {WAY_ON}"
            )));
        }
        Ok(Some(batch.removing(self.without_deleted(unread).await?)))
    }

    /// Whether `replacement` has been committed and not rolled back, and no other file of this `choice` has been taken
    /// since. Such a file may be a later correction.
    async fn still_answers(&self, replacement: &Replacement, choice: &Choice<'_>) -> Result<bool> {
        if !self.taken.list.batches.contains(&replacement.batch) {
            return Ok(false);
        }
        let mut later = self.taken.since(&self.objects, &replacement.moment).await?;
        for (url, _) in urls(&replacement.roster) {
            later.remove(&url);
        }
        Ok(!later.iter().any(|it| choice.has(it))
            && !self.lists_any(|it| replacement.takes_out(it)).await?)
    }

    /// Those of the `earlier` replacements whose rows may lie in the `unread` files.
    async fn reaching<'a>(
        &self,
        earlier: &'a [Replacement],
        unread: &Unread,
    ) -> Result<Vec<&'a Replacement>> {
        let table = &self.version.metadata;
        if earlier.is_empty() || unread.files.is_empty() {
            return Ok(Vec::new());
        }
        let (selectors, ids) = selectors(table, earlier);
        let contents = snapshot::contents_with(&self.objects, table, &ids).await?;
        let files = Vec::from_iter(snapshot::entries(&contents).filter_map(|file| {
            let url = self.objects.locate(&file.path).ok()?.to_string();
            unread.files.contains(&url).then_some((url, file))
        }));
        let appends = HashSet::<_>::from_iter(self.taken.list.batches.iter().map(String::as_str));
        let reaches = |replacement: &Replacement, selector: Option<Selector<'_>>| {
            // The files that an uncommitted one found are older than any commit that has taken its own.
            let is_committed = self.taken.list.batches.contains(&replacement.batch);
            let mut files =
                (files.iter()).filter(|it| is_committed || !replacement.takes_out(&it.0));
            match selector {
                Some(mut selector) => files.any(|it| selector.matching(it.1) != Matching::None),
                None => files.any(|(_, file)| {
                    // The files of any other append have only that one's rows.
                    let is_anothers = |id: &str| id != replacement.batch && appends.contains(id);
                    !(is_committed && file.path.split('/').any(is_anothers))
                        && replacement.scope.may_reach(table, file)
                }),
            }
        };
        let pairs = earlier.iter().zip(selectors);
        Ok(Vec::from_iter(pairs.filter_map(|(it, selector)| {
            reaches(it, selector).then_some(it)
        })))
    }

    /// A file that has come to satisfy the condition of `batch` since that was made, if it is a replacement.
    pub async fn unforeseen_file(&self, batch: &Batch) -> Result<Option<String>> {
        let Some(unread) = batch.unread.as_ref().filter(|_| !batch.is_rewrite()) else {
            return Ok(None);
        };
        match self
            .replaced(&self.version.metadata, &unread.condition)
            .await
        {
            Err(error) if error.kind() == ErrorKind::Usage => {
                Ok(Some(format!("something that {OPTION} cannot judge")))
            }
            now => Ok(now?.files.difference(&unread.files).next().cloned()),
        }
    }

    /// The files of `table` whose rows satisfy `condition`.
    async fn replaced(&self, table: &TableMetadata, condition: &str) -> Result<Unread> {
        let mut unread = Unread {
            condition: condition.to_owned(),
            ..Unread::default()
        };
        if is_blank(table) {
            return Ok(unread);
        }
        let mut selector = Selector::new(table, OPTION, condition)?;
        let contents = snapshot::contents_with(&self.objects, table, &selector.ids()).await?;
        for file in snapshot::entries(&contents).filter(|it| it.is_data) {
            match selector.matching(file) {
                Matching::None => {}
                Matching::All => {
                    unread
                        .files
                        .insert(self.objects.locate(&file.path)?.to_string());
                    unread.rows += file.rows;
                }
                Matching::Unknown => {
                    return Err(ErrorKind::Usage.error(format!(
                        "{OPTION} takes whole partitions, and may hold of only some rows of {}. Name partitions \
                         in it. If that file is from before the table had them, run `skysort compact` first",
                        file.path
                    )));
                }
            }
        }
        Ok(unread)
    }

    /// Has `draft` keep all of the table but the `unread` files of `batch`. Fails unless the new files in `room` lie
    /// where those did.
    pub async fn keep_unreplaced(
        &self,
        draft: &mut Draft<'_>,
        (batch, unread): (&Batch, &Unread),
        room: &Room,
    ) -> Result<()> {
        if room.files.is_empty() {
            return Err(ErrorKind::Input.error(format!(
                "the new files have no rows to put in the place of the old ones. To remove those, run `skysort delete` and leave out {OPTION}"
            )));
        }
        let mut selector = Selector::new(&room.table, OPTION, &unread.condition)?;
        let mut strays = (room.files.iter())
            .filter(|it| selector.matching_new(room.spec_id, it) != Matching::All);
        if let Some(stray) = strays.next() {
            return Err(ErrorKind::Input.error(format!(
                "some new rows lie outside {OPTION}, such as in {}, so nothing was replaced. Choose only the corrected \
                 files, as INPUT or with --include",
                stray.file_path()
            )));
        }
        let contents = snapshot::contents(&self.objects, &room.table).await?;
        let outgoing = self.outgoing(batch, &room.table, &contents)?;
        draft.keep_all_but(&contents, &outgoing).await
    }
}
