//! Settling what the `name=value` folders of a batch mean, before its job reads any.
//!
//! A folder's column has the table's type, or else the one that all the new folders call for, whether or not the
//! condition rules them out. Only folders that give rows their values must keep their spelling in it.
//!
//! One batch may be too little to guess that type from: `month=12/` would be a number, and `month=01/` text. Only then
//! is the job told it, as a type that is meant for the folders: the files' own values must still show it, and the
//! condition compares the column as a sort of all the folders would.

use iceberg::spec::PrimitiveType;
use skysort_core::input::taken::{Folder, List};
use skysort_core::input::{InputFile, Roster};
use skysort_core::table::{FolderColumn, KeyType, Source, Table, is_same_name};
use skysort_core::word;
use skysort_engine::spec::{ColumnType, GivenType, JobSpec, Transform};
use skysort_engine::{Error, ErrorKind, Result, SortOptions};
use skysort_tables::{Listing, Pruner, folder_type};

use crate::batch::Batch;
use crate::session::Session;

/// What a sort of all the new folders would make of a column that the table lacks.
struct Guess {
    given: GivenType,
    has_null_word: bool,
}

/// The batch of those `new` files that `job` would read, unless there are none. A probe comes first, if only their rows
/// can tell whether the condition rules some out.
pub async fn narrow(
    session: &Session<'_>,
    asked: &JobSpec,
    mut job: JobSpec,
    mut new: Roster,
) -> Result<Option<Batch>> {
    let all = listing(&job, &new)?;
    let of_table = types_in_table(session, &job, &all);
    if let Some(target) = &mut job.sink.target {
        let is_column = |name: &String| of_table.iter().any(|it| it.name == *name);
        target.root_folders = all.unused_folders().filter(is_column).collect();
    }
    let batch_of = |guessed: &[Guess], roster: &Roster| {
        let job = with_types(&job, &of_table, guessed, roster)?;
        Result::<_>::Ok(Batch::new(
            asked,
            job,
            roster.clone(),
            &session.version,
            session.restart,
        ))
    };
    let sample = async |batch: Batch| {
        let planned = session.preview(Some((batch, asked.clone())), SortOptions::default());
        Result::<_>::Ok(planned.await?.and_then(|(_, it)| it.form.table().cloned()))
    };
    // Files that the condition rules out by their folders stay new. The batch is narrowed until its very own
    // job rules out none, so its files are those that the job reads and those that are taken.
    let (mut guessed, mut doubted, mut refusal) = (Vec::new(), Vec::new(), None);
    while asked.transform.condition.is_some() && !new.files.is_empty() {
        let batch = batch_of(&guessed, &new)?;
        let listing = listing(&batch.spec, &new)?;
        let sampled = sample(batch).await;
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
        if let Ok(Some(sampled)) = &sampled {
            for column in &sampled.folders {
                let is_new =
                    |own: &GivenType| of_table.iter().all(|it| !is_same_name(&it.name, &own.name));
                let (own, has_null_word) =
                    (guessed_type(&job, sampled, column)?, column.has_null_word);
                guessed.extend(own.filter(is_new).map(|given| Guess {
                    given,
                    has_null_word,
                }));
            }
            refusal = refusal.or_else(|| overturned(&job, sampled, &guessed, (&new.folder, &left)));
        }
    }
    if session.probe_found_rows.is_none() && !doubted.is_empty() {
        new.files = doubted;
        return Ok(Some(batch_of(&guessed, &new)?.into_probe()));
    }
    if new.files.is_empty() {
        return Ok(None);
    }
    refusal.map_or(Ok(()), Err)?;
    let batch = batch_of(&guessed, &new)?;
    let all = listing(&batch.spec, &new)?;
    for GivenType { name, column_type } in &of_table {
        all.check_spellings(name, *column_type).map_err(of_input)?;
    }
    Ok(Some(batch))
}

/// `sampled`, as if it had shown that rows have all the columns of its folders themselves. The folders below INPUT still
/// rule files out then, as they do in any sort. Those in its own path do not.
fn with_own_columns(sampled: &Table) -> Table {
    let mut table = sampled.clone();
    table.folders.iter_mut().for_each(|it| it.is_field = true);
    table
}

/// The refusal of a `job` that has `sampled` so, and `left` some files under a root, if it would take one of those as soon
/// as the table has the `guessed` columns. A table's strings are compared by their bytes, and other text is not.
fn overturned(
    job: &JobSpec,
    sampled: &Table,
    guessed: &[Guess],
    (root, left): (&str, &[InputFile]),
) -> Option<Error> {
    let mut later = sampled.clone();
    let strings = (guessed.iter().map(|it| &it.given))
        .filter(|it| it.column_type == ColumnType::Text && is_kept(job, &it.name));
    for GivenType { name, .. } in strings {
        for pin in &mut later.schema.pins {
            if is_same_name(&pin.path.join("."), name) {
                (pin.column_type, pin.source) = (ColumnType::Text, Source::Table);
            }
        }
        for folder in &mut later.folders {
            folder.has_null_word &= !is_same_name(&folder.name, name);
        }
        let mut pruner = Pruner::exact(&later, root);
        if let Some(file) = left.iter().find(|it| !pruner.skips(&it.table_path())) {
            return Some(ErrorKind::Input.error(format!(
                "--where rules out {root}{} now, but the table is to have `{name}` as strings, and by their bytes it \
                 would pass. To compare those, pass --type {}. Otherwise give `{name}` another type, or leave \
                 such folders out with --exclude",
                file.path,
                word!("{name}=text")
            )));
        }
    }
    None
}

/// Whether the result of `job` has the column `name`, if its input has.
fn is_kept(job: &JobSpec, name: &str) -> bool {
    let Transform { select, drop, .. } = &job.transform;
    let is_it = |other: &String| is_same_name(other, name);
    (select.is_empty() || select.iter().any(is_it)) && !drop.iter().any(is_it)
}

/// `job` with those of the types `of_table` that the folders in `roster` do not show, and with the `guessed` ones.
fn with_types(
    job: &JobSpec,
    of_table: &[GivenType],
    guessed: &[Guess],
    roster: &Roster,
) -> Result<JobSpec> {
    let (listing, mut job) = (listing(job, roster)?, job.clone());
    for name in listing.folder_names() {
        let is_it = |it: &GivenType| is_same_name(&it.name, &name);
        let guess = guessed.iter().find(|it| is_it(&it.given));
        let told = match of_table
            .iter()
            .find(|it| is_it(it))
            .map(|it| it.column_type)
        {
            Some(own) => (!listing.folders_show(&name, own).map_err(of_input)?).then_some(own),
            None => guess.map(|it| it.given.column_type),
        };
        if let Some((column_type, target)) = told.zip(job.sink.target.as_mut()) {
            if guess.is_some_and(|it| it.has_null_word) {
                target.null_folders.push(name.clone());
            }
            target.typed_folders.push(name.clone());
            job.transform.types.push(GivenType { name, column_type });
        }
    }
    Ok(job)
}

/// The type that the job which has `sampled` so would give to the `column` of its folders, if that is only a guess.
fn guessed_type(
    job: &JobSpec,
    sampled: &Table,
    column: &FolderColumn,
) -> Result<Option<GivenType>> {
    let is_it = |name: &String| is_same_name(name, &column.name);
    let is_compared = sampled.schema.compared.iter().any(is_it);
    if !is_compared || column.is_field || sampled.types.iter().any(|it| is_it(&it.name)) {
        return Ok(None);
    }
    let mut asked = job
        .sink
        .partition_by
        .iter()
        .map(|it| &it.key)
        .chain(&job.order.by);
    let told = asked.find_map(|it| it.key_type.filter(|_| is_it(&it.name)));
    let sorted_as = sampled
        .keys
        .iter()
        .find(|it| is_it(&it.name))
        .map(|it| it.key_type);
    let column_type = match (folder_type(column).map_err(of_input)?, told, sorted_as) {
        (own @ Some(ColumnType::Boolean), None, _) => own,
        (Some(_), _, Some(KeyType::Text)) => Some(ColumnType::Text),
        (own, ..) => own.filter(|it| told.is_none() || it.key_type() == told),
    };
    // Parquet files beside the text may have the column themselves, in any width.
    let column_type = column_type.filter(|&it| it == ColumnType::Text || !sampled.has_parquet);
    let name = column.name.clone();
    Ok(column_type.map(|column_type| GivenType { name, column_type }))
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
    Listing::new(&roster.folder, &files, &roster.results, &request).map_err(of_input)
}

fn of_input(error: skysort_tables::Error) -> Error {
    ErrorKind::Input.error(error)
}

/// The table's type for each column that a folder of `listing` gives, unless `job` has one. A folder above its INPUT
/// gives one, unless the table has only ever passed over such folders.
fn types_in_table(session: &Session<'_>, job: &JobSpec, listing: &Listing) -> Vec<GivenType> {
    let list = &session.taken.list;
    let may_give = |name: &String| {
        list.folders
            .iter()
            .flatten()
            .any(|it| is_same_name(&it.name, name))
            || !list.unused_folders.iter().any(|it| is_same_name(it, name))
    };
    let fields = session
        .version
        .metadata
        .current_schema()
        .as_struct()
        .fields();
    let typed = |name: String| {
        let is_it = |other: &String| is_same_name(other, &name);
        let field = fields.iter().find(|it| is_it(&it.name))?;
        let column_type = column_type(field.field_type.as_primitive_type()?)?;
        (is_kept(job, &name) && !job.transform.types.iter().any(|it| is_it(&it.name)))
            .then_some(GivenType { name, column_type })
    };
    let names = listing
        .folder_names()
        .chain(listing.unused_folders().filter(may_give));
    names.filter_map(typed).collect()
}

fn column_type(primitive: &PrimitiveType) -> Option<ColumnType> {
    Some(match *primitive {
        PrimitiveType::String => ColumnType::Text,
        PrimitiveType::Int | PrimitiveType::Long => ColumnType::Int64,
        PrimitiveType::Float | PrimitiveType::Double => ColumnType::Double,
        PrimitiveType::Boolean => ColumnType::Boolean,
        PrimitiveType::Date => ColumnType::Date,
        PrimitiveType::Timestamp | PrimitiveType::Timestamptz => ColumnType::Timestamp,
        PrimitiveType::Decimal { precision, scale } => ColumnType::Decimal {
            precision: precision.try_into().ok()?,
            scale: scale.try_into().ok()?,
        },
        _ => return None,
    })
}
