//! Giving a job the types of a table's columns, where it would otherwise guess them.
//!
//! One week is too little to guess from: the folder `month=12/` would be a number, and `month=01/` text.

use iceberg::spec::PrimitiveType;
use skysort_core::input::Roster;
use skysort_core::input::taken::List;
use skysort_core::table::{KeyType, is_same_name};
use skysort_engine::spec::{ColumnType, GivenType, JobSpec, Transform};
use skysort_engine::{ErrorKind, Result, SortOptions};
use skysort_tables::{Listing, Pruner, check_numbered_folders, remember_folders};

use crate::batch::Batch;
use crate::session::Session;

/// The batch of those `new` files that `job` would read, unless there are none.
pub async fn narrow(
    session: &Session<'_>,
    asked: &JobSpec,
    mut job: JobSpec,
    mut new: Roster,
) -> Result<Option<Batch>> {
    let batch_of = |job: &JobSpec, roster: Roster| {
        let job = with_folder_types(session, job, &roster)?;
        Result::Ok(Batch::new(
            asked,
            job,
            roster,
            &session.version,
            session.restart,
        ))
    };
    // Files that the condition rules out by their folders stay new. The batch is narrowed until its very own
    // job rules out none, so its files are those that the job reads and those that are taken.
    while asked.transform.condition.is_some() && !new.files.is_empty() {
        let batch = Some((batch_of(&job, new.clone())?, asked.clone()));
        let planned = session.preview(batch, SortOptions::default()).await?;
        let Some(sampled) = planned.as_ref().and_then(|(_, it)| it.form.table()) else {
            break;
        };
        let mut values = listing(&job, &new)?.folder_values();
        values.retain(|it| {
            sampled
                .guesses
                .bindings
                .iter()
                .any(|own| is_same_name(&own.name, &it.name))
                && !asked
                    .transform
                    .types
                    .iter()
                    .any(|own| is_same_name(&own.name, &it.name))
        });
        let (mut pruner, count) = (Pruner::exact(sampled, &new.folder), new.files.len());
        new.files.retain(|it| !pruner.skips(&it.table_path()));
        if new.files.len() == count {
            break;
        }
        if let Some(target) = &mut job.sink.target {
            target.other_folders = values;
        }
    }
    (!new.files.is_empty())
        .then(|| batch_of(&job, new))
        .transpose()
}

/// Adds the folders of `batch` to those that its table's `list` remembers.
pub fn remember(list: &mut List, batch: &Batch) -> Result<()> {
    if !batch.is_rewrite() {
        let listing = listing(&batch.spec, &batch.roster)?;
        list.lacks_folders |=
            list.folders.is_none() && list.batches.iter().any(|it| *it != batch.id);
        remember_folders(list.folders.get_or_insert_default(), &listing);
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

/// `job` with the table's type for each column that a folder of `roster` gives. One above its INPUT does, unless the
/// table has only ever passed over such folders.
fn with_folder_types(session: &Session<'_>, job: &JobSpec, roster: &Roster) -> Result<JobSpec> {
    let (listing, remembered) = (listing(job, roster)?, session.taken.list.folders.as_deref());
    let may_give = |name: &String| {
        let mut unused = session.taken.list.unused_folders.iter();
        remembered
            .into_iter()
            .flatten()
            .any(|it| is_same_name(&it.name, name))
            || !unused.any(|it| is_same_name(it, name))
    };
    let used = listing.folder_values().into_iter().map(|it| it.name);
    let names = Vec::from_iter(used.chain(listing.unused_folders().filter(may_give)));
    let (
        Transform {
            select,
            drop,
            types,
            ..
        },
        mut typed,
    ) = (&job.transform, job.clone());
    for field in session
        .version
        .metadata
        .current_schema()
        .as_struct()
        .fields()
    {
        let is_it = |name: &String| is_same_name(name, &field.name);
        let is_kept = (select.is_empty() || select.iter().any(is_it)) && !drop.iter().any(is_it);
        if let Some(name) = names.iter().find(|it| is_it(it)).cloned()
            && let Some(column_type) = field.field_type.as_primitive_type().and_then(column_type)
            && is_kept
            && !types.iter().any(|it| is_it(&it.name))
        {
            if column_type.key_type() == Some(KeyType::Number) {
                check_numbered_folders(
                    remembered.unwrap_or_default(),
                    &listing,
                    &name,
                    column_type,
                )
                .map_err(|it| ErrorKind::Input.error(it))?;
            }
            if let Some(target) =
                typed.sink.target.as_mut().filter(|_| {
                    column_type == ColumnType::Text && !session.taken.list.lacks_folders
                })
            {
                // These tell whether `NULL` is a word.
                target.other_folders.extend(
                    remembered
                        .into_iter()
                        .flatten()
                        .filter(|it| is_it(&it.name))
                        .cloned(),
                );
            }
            typed.transform.types.push(GivenType { name, column_type });
        }
    }
    Ok(typed)
}

fn column_type(primitive: &PrimitiveType) -> Option<ColumnType> {
    Some(match *primitive {
        PrimitiveType::String => ColumnType::Text,
        PrimitiveType::Int | PrimitiveType::Long => ColumnType::Int64,
        PrimitiveType::Double => ColumnType::Double,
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
