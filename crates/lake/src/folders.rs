//! Leaving out of a batch the files that the condition rules out by their `name=value` folders, so that they stay new.
//!
//! A row's own value wins over its folder, so a probe first searches those that may have such values.

use skysort_core::input::taken::{Folder, List};
use skysort_core::input::{InputFile, Roster};
use skysort_core::table::{Table, is_same_name};
use skysort_engine::spec::JobSpec;
use skysort_engine::{ErrorKind, Result, SortOptions};
use skysort_tables::{Listing, Pruner};

use crate::batch::Batch;
use crate::session::{Session, search};
use crate::taken::urls;

/// The batch of those `new` files that `job` would read, unless there are none. A probe comes first, if only their rows
/// can tell whether the condition rules some out.
pub async fn narrow(
    session: &Session<'_>,
    asked: &JobSpec,
    mut job: JobSpec,
    mut new: Roster,
) -> Result<Option<Batch>> {
    let all = listing(&job, &new)?;
    let fields = session
        .version
        .metadata
        .current_schema()
        .as_struct()
        .fields();
    let has_column = |name: &String| fields.iter().any(|it| is_same_name(&it.name, name));
    let request = job.table_request().unwrap_or_default();
    let is_open = |name: &String| request.types.iter().all(|it| !is_same_name(&it.name, name));
    if let Some(target) = &mut job.sink.target {
        // A folder above INPUT gives its column, unless the table has only ever passed over such folders.
        let List {
            folders,
            unused_folders,
            ..
        } = &session.taken.list;
        let may_give = |name: &String| {
            folders
                .iter()
                .flatten()
                .any(|it| is_same_name(&it.name, name))
                || !unused_folders.iter().any(|it| is_same_name(it, name))
        };
        target.root_folders = all
            .unused_folders()
            .filter(|it| has_column(it) && is_open(it) && request.edits.keeps(it) && may_give(it))
            .collect();
        let names = all
            .folder_names()
            .filter(|it| request.edits.condition.is_some() && !has_column(it) && is_open(it));
        target.other_folders = names
            .map(|it| (it.clone(), all.folder_values(&it).cloned().collect()))
            .collect();
    }
    let batch_for = |job: &JobSpec, roster: &Roster| {
        Batch::new(
            asked,
            job.clone(),
            roster.clone(),
            &session.version,
            session.restart,
        )
    };
    let batch_of = |roster: &Roster| batch_for(&job, roster);
    let sample = async |batch: Batch| {
        let planned = session.preview(Some((batch, asked.clone())), SortOptions::default());
        Result::<_>::Ok(
            planned
                .await?
                .sort
                .and_then(|(_, it)| it.form.table().cloned()),
        )
    };
    // Files that the condition rules out by their folders stay new. The batch is narrowed until its very own
    // job rules out none, so its files are those that the job reads and those that are taken.
    let mut by_path = Pruner::before_sampling(&all);
    let is_skipped = |it: &mut InputFile| by_path.skips(&it.table_path());
    let mut skipped = Vec::from_iter(new.files.extract_if(.., is_skipped));
    let mut doubted = Vec::new();
    while asked.transform.condition.is_some() && !new.files.is_empty() {
        let listing = listing(&job, &new)?;
        let sampled = sample(batch_of(&new)).await;
        let (mut pruner, mut sure) = match &sampled {
            Ok(Some(sampled)) => (
                Pruner::exact(sampled, &new.folder),
                Pruner::exact(&with_own_columns(sampled), &new.folder),
            ),
            // The folder or the file that is refused may be one that is ruled out in any type.
            Err(error) if error.kind() == ErrorKind::Input => (
                Pruner::before_sampling(&listing),
                Pruner::before_sampling(&listing),
            ),
            Err(error) => return Err(error.clone()),
            Ok(None) => break,
        };
        let is_left = |file: &mut InputFile| {
            let path = file.table_path();
            let is_skipped = pruner.skips(&path);
            if !is_skipped || sure.skips(&path) {
                skipped.extend(is_skipped.then(|| file.clone()));
                return is_skipped;
            }
            doubted.push(file.clone());
            session.probe_found_rows != Some(true)
        };
        let left = Vec::from_iter(new.files.extract_if(.., is_left));
        if left.is_empty() {
            sampled?;
            break;
        }
    }
    let mut searched = Roster {
        files: skipped,
        ..new.clone()
    };
    if session.probe_found_rows == Some(false) {
        searched.files.clear();
    }
    let columns = |it: &InputFile| by_path.columns_in_doubt(&it.table_path());
    let stores = &session.objects.stores;
    (session
        .client
        .keep_files_in_doubt(&job, &mut searched, columns, stores))
    .await?;
    if session.probe_found_rows.is_none() && !(searched.files.is_empty() && doubted.is_empty()) {
        let search = match searched.files.first().filter(|_| doubted.is_empty()) {
            Some(first) => {
                let key = by_path.columns_in_doubt(&first.table_path()).pop();
                search::job(
                    &session.version.metadata,
                    (asked, &job),
                    key,
                    &by_path.compared(),
                )?
            }
            None => job.clone(),
        };
        searched.files.append(&mut doubted);
        return Ok(Some(batch_for(&search, &searched).into_probe()));
    }
    if let Some((first, _)) = urls(&searched).next() {
        return Err(ErrorKind::Input.error(format!(
            "--where rules out files such as {first} by their folders, but a row among them satisfies it with a value of \
             its own, and a file is taken only once. To judge every row by its own values and take all the files, pass \
             --no-folder-columns. To leave those files for a later run, choose the others with --include"
        )));
    }
    Ok((!new.files.is_empty()).then(|| batch_of(&new)))
}

/// `sampled`, as if it had shown that rows have all the columns of its folders themselves. The folders below INPUT still
/// rule files out then, as they do in any sort. Those in its own path do not.
fn with_own_columns(sampled: &Table) -> Table {
    let mut table = sampled.clone();
    table.folders.iter_mut().for_each(|it| it.is_field = true);
    table
}

/// Adds the folders of `batch` to those that its table's `list` remembers.
pub fn remember(list: &mut List, batch: &Batch) -> Result<()> {
    if !batch.is_rewrite() {
        let listing = listing(&batch.spec, &batch.roster)?;
        list.lacks_folders |=
            list.folders.is_none() && list.batches.iter().any(|it| *it != batch.id);
        let folders = listing.folder_names().map(|name| Folder { name });
        list.folders.get_or_insert_default().extend(folders);
        list.unused_folders.extend(listing.unused_folders());
    }
    Ok(())
}

/// What `job` makes of the names in `roster`.
fn listing(job: &JobSpec, roster: &Roster) -> Result<Listing> {
    let files = Vec::from_iter(roster.files.iter().filter(|it| it.bytes > 0));
    let request = job.table_request().unwrap_or_default();
    Listing::new(&roster.folder, &files, &roster.results, &request)
        .map_err(|it| ErrorKind::Input.error(it))
}
