//! The one way in which files leave a table: a batch reads some and has others go unread, and one snapshot swaps them all
//! for its job's files.
//!
//! The commit holds only if the table still lists each of those files, and the delete files of those that were read are
//! just the ones that the job applied. So no row comes back that another writer has deleted, and none goes that a rollback
//! has restored.

use std::collections::{BTreeSet, HashMap, HashSet};

use iceberg::spec::{Operation, TableMetadata, TableMetadataBuilder};
use serde::{Deserialize, Serialize};
use skysort_core::dataset::Dataset;
use skysort_core::deletes::Deletes;
use skysort_core::input::Roster;
use skysort_core::table::Compression;
use skysort_engine::spec::{JobSpec, KeyRequest};
use skysort_engine::{Error, ErrorKind, Result, SortOptions};

use crate::addition::Room;
use crate::ages::{Aged, Replacement};
use crate::batch::Batch;
use crate::commits::REWRITE;
use crate::layout::{self, job_for};
use crate::manifest::Entry;
use crate::objects::METADATA;
use crate::runs::{DeleteIndex, Scan};
use crate::session::Session;
use crate::snapshot::{self, Draft, Listed};
use crate::taken::urls;
use crate::{source, splicing};

/// How the files are written that take the place of a table's own.
#[derive(Clone, Debug, Default)]
pub struct Rewriting {
    /// The columns to sort by, if not the table's sort order.
    pub by: Vec<KeyRequest>,
    /// The files' compression, if it is not the usual one.
    pub compression: Option<Compression>,
    /// Their size, if neither the table nor the planner is to choose.
    pub file_bytes: Option<u64>,
}

/// The files that a batch takes out of the table without reading them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unread {
    /// The condition that all their rows satisfy.
    pub condition: String,
    /// Their URLs, as a roster spells them.
    pub files: BTreeSet<String>,
    /// Their rows. Those that delete files have taken away count until [`Session::without_deleted`] has left them out.
    pub rows: u64,
}

impl Rewriting {
    /// A sort that writes such files, and has no keys yet.
    pub(crate) fn written(&self) -> JobSpec {
        let mut asked = JobSpec::default();
        (asked.sink.compression, asked.sink.file_bytes) = (self.compression, self.file_bytes);
        asked
    }

    /// The sort that it asks for of the files of `table`.
    pub(crate) fn asked(&self, table: &TableMetadata) -> Result<JobSpec> {
        let mut asked = self.written();
        asked.order.by = match self.by.is_empty() {
            true => layout::keys_of(table)?,
            false => self.by.clone(),
        };
        layout::order_id_of(table, &asked.order.by)?;
        Ok(asked)
    }
}

/// The command whose job has this `spec`, if that reads a table in order to replace its files.
pub fn rewriting_command(spec: &JobSpec) -> Option<&'static str> {
    let mut inputs = spec.source.inputs.iter();
    let is_rewrite = inputs.any(|it| it.split_inclusive('/').next_back() == Some(METADATA));
    is_rewrite.then_some(match spec.transform.condition {
        Some(_) => "delete",
        None => "compact",
    })
}

impl Session<'_> {
    /// The batch that sorts the `files` of `scan` as `asked`, into files with the columns of `table`.
    pub async fn rewrite_of(
        &self,
        (scan, files): (&Scan<'_>, Dataset),
        table: &TableMetadata,
        asked: &JobSpec,
        complete: impl FnOnce(&mut JobSpec),
    ) -> Result<Batch> {
        self.batch_of(scan.roster(files).await?, table, asked, complete)
    }

    /// The same of the files of a `roster`, which have these `deletes`.
    pub fn batch_of(
        &self,
        (roster, deletes): (Roster, Deletes),
        table: &TableMetadata,
        asked: &JobSpec,
        complete: impl FnOnce(&mut JobSpec),
    ) -> Result<Batch> {
        // With no file to read it writes none, so the table may have partitions that no job can write.
        let mut job = match roster.files.is_empty() {
            true => asked.clone(),
            false => job_for(table, asked)?,
        };
        source::read_by_id(&mut job, &self.objects, table, &deletes)?;
        // A job may not write inside its INPUT.
        job.source.inputs[0] += METADATA;
        complete(&mut job);
        let mut batch = Batch::new(asked, job, roster, &self.version, self.restart);
        batch.deletes = deletes;
        Ok(batch)
    }

    /// The `unread` files, with only those of their rows counted that no delete file has taken away.
    pub async fn without_deleted(&self, mut unread: Unread) -> Result<Unread> {
        if unread.files.is_empty() {
            return Ok(unread);
        }
        let table = &self.version.metadata;
        let contents = snapshot::contents(&self.objects, table).await?;
        let scan = Scan::new(&self.objects, table, &contents)?;
        let mut files = scan.dataset(Some(&[]), i64::MAX)?;
        let folder = files.folder.clone();
        files.retain(|file| {
            let url = format!("{folder}{}", file.pin.path);
            unread.files.contains(&url) && scan.has_deletes(scan.entries[&url])
        });
        let count = async {
            scan.pin(&mut files).await?;
            Box::pin(self.client.count_deleted(&files)).await
        };
        match count.await {
            Ok(deleted) => unread.rows -= deleted,
            // A file that cannot be read can still be removed.
            Err(error) if matches!(error.kind(), ErrorKind::Input | ErrorKind::Damaged) => self.client.notice(format!(
                "the count of removed rows includes those that delete files have taken away, since {error}"
            )),
            Err(error) => return Err(error),
        }
        Ok(unread)
    }

    /// `batch` with other `deletes`, for a command that has `asked` so.
    pub fn with_deletes(&self, mut batch: Batch, asked: &JobSpec, deletes: Deletes) -> Batch {
        for target in batch.spec.sink.target.iter_mut() {
            target.deletes = deletes.record().map(|(name, _)| name);
        }
        let roster = Roster::clone(&batch.roster);
        let mut batch = Batch::new(asked, batch.spec, roster, &self.version, self.restart);
        batch.deletes = deletes;
        batch
    }

    /// Sorts what `batch` reads, and commits the replacement unless another writer leaves no need or no room for that.
    /// `check` may refuse the sort's result.
    pub async fn rewrite(
        &mut self,
        batch: &Batch,
        (asked, options): (&JobSpec, SortOptions),
        check: impl Fn(&Room) -> Result<()>,
    ) -> Result<()> {
        let write = async |session: &Session<'_>, room, id| {
            check(&room)?;
            session.replace(batch, room, id).await
        };
        let client = self.client;
        let done = if batch.roster.files.is_empty() {
            client
                .interruptible(self.commit(batch, None, write))
                .await
                .map(drop)
        } else {
            client.interruptible(self.batches.store(batch)).await?;
            self.see_through(batch, (asked, options), write).await
        };
        if done.as_ref().is_err_and(|it| it.kind() == ErrorKind::Input) {
            self.tidy().await;
        }
        done.map_err(without_options)
    }

    /// Adds the snapshot in which the files of `room` take the place of those of `batch`.
    async fn replace(&self, batch: &Batch, room: Room, id: i64) -> Result<TableMetadataBuilder> {
        let (table, contents) = (
            &room.table,
            snapshot::contents(&self.objects, &room.table).await?,
        );
        let outgoing = self.outgoing(batch, table, &contents)?;
        let before: u64 = outgoing[..batch.roster.files.len()]
            .iter()
            .map(|it| it.rows)
            .sum();
        let written: u64 = room.files.iter().map(|it| it.record_count()).sum();
        let after = written + room.left_out.all();
        if before != after {
            return Err(ErrorKind::Damaged.error(format!(
                "the table says that the files to replace have {before} rows, but they have {after}"
            )));
        }
        if let Some(originals) = (batch.deletes.originals.as_ref()).filter(|it| it.count != written)
        {
            return Err(ErrorKind::Damaged.error(format!(
                "{} rows are no duplicates, but {written} were written",
                originals.count
            )));
        }
        let operation = match (batch.changes_rows(), room.files.is_empty()) {
            (false, _) => Operation::Replace,
            (true, false) => Operation::Overwrite,
            (true, true) => Operation::Delete,
        };
        let mut draft = Draft::new(&self.objects, table, id);
        // A rollback keeps the present schema, in which older files would have nulls for a column with a new field id.
        draft.parent = draft.parent.filter(|_| !batch.retypes());
        let replacement = Replacement {
            table,
            files: &Aged::all(&self.objects, table, &contents)?,
            outgoing: &outgoing,
            read: &outgoing[..batch.roster.files.len()],
            target: (batch.spec.sink.target.as_ref()).expect("a rewrite has a target"),
            written: &room.files,
            spec_id: room.spec_id,
        };
        draft.labels = replacement.labels()?.into();
        draft.add(room.spec_id, room.files).await?;
        draft.keep_all_but(&contents, &outgoing).await?;
        draft.note(REWRITE, &batch.id);
        draft.finish(operation, room.next, None).await
    }

    /// The files among the `contents` of `table` that `batch` takes out, and first those that it has read. Fails if
    /// another writer has changed any.
    pub fn outgoing<'a>(
        &self,
        batch: &Batch,
        table: &TableMetadata,
        contents: &'a [Listed],
    ) -> Result<Vec<&'a Entry>> {
        let url_of = |it: &Entry| Result::<_>::Ok(self.objects.locate(&it.path)?.to_string());
        let listed = snapshot::entries(contents).map(|it| Ok((url_of(it)?, it)));
        let listed: HashMap<_, _> = listed.collect::<Result<_>>()?;
        let find = |url: &String| {
            (listed.get(url).copied())
                .ok_or_else(|| changed(format!("has removed {url} from the table")))
        };
        let (index, mut outgoing) = (DeleteIndex::of(table, contents), Vec::new());
        for (url, file) in urls(&batch.roster).filter(|_| batch.is_rewrite()) {
            let entry = find(&url)?;
            let deletes: BTreeSet<_> = index.for_file(entry).map(url_of).collect::<Result<_>>()?;
            if deletes != batch.deletes.of(&file.path).map(|it| it.url()).collect() {
                return Err(changed(format!("has changed the delete files of {url}")));
            }
            outgoing.push(entry);
        }
        for url in batch.unread.iter().flat_map(|it| &it.files) {
            let entry = find(url)?;
            // An update is a delete from this file, and a row in a new one.
            if (index.for_file(entry)).any(|it| it.sequence_number > batch.sequence_number) {
                return Err(changed(format!("has changed the delete files of {url}")));
            }
            outgoing.push(entry);
        }
        if batch.retypes() {
            let paths = HashSet::<_>::from_iter(outgoing.iter().map(|it| &it.path));
            let mut files = snapshot::entries(contents).filter(|it| it.is_data);
            if let Some(late) = files.find(|it| !paths.contains(&it.path)) {
                return Err(changed(format!("has added {} in the old type", late.path)));
            }
        }
        if let Some(seen) = &batch.neighbours
            && *seen != splicing::neighbours(&Aged::all(&self.objects, table, contents)?, &outgoing)
        {
            return Err(changed(
                "has changed the files that were to stay".to_owned(),
            ));
        }
        Ok(outgoing)
    }
}

/// `error`, without a sort's advice to pass options that a rewrite lacks. No row of a table may be set aside.
fn without_options(error: Error) -> Error {
    const OF_SORTS: [&str; 3] = ["--max-bad-rows", "--to parquet", "pass --type"];
    let message = error.to_string();
    let sentences = Vec::from_iter(message.split(". "));
    match sentences
        .iter()
        .position(|it| OF_SORTS.iter().any(|option| it.contains(option)))
    {
        Some(advice @ 1..) => error
            .kind()
            .error(sentences[..advice].join(". ") + ". Nothing was replaced"),
        _ => error,
    }
}

/// The error of a replacement that has lost to what another writer has `done`.
pub fn changed(done: String) -> Error {
    ErrorKind::Input.error(format!(
        "another writer {done}, so nothing was replaced; run the command again"
    ))
}
