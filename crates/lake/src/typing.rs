//! Giving a job the types of a table's columns, where it would otherwise guess them.
//!
//! One week is too little to guess from: the folder `month=12/` would be a number, and `month=01/` text.

use std::collections::BTreeSet;

use iceberg::spec::{PrimitiveType, Schema};
use percent_encoding::percent_decode_str;
use skysort_core::input::Roster;
use skysort_core::table::{Table, is_same_name};
use skysort_engine::spec::{ColumnType, GivenType, JobSpec, Transform};
use skysort_engine::{Result, SortOptions};
use skysort_tables::Pruner;

use crate::batch::Batch;
use crate::session::Session;

/// The batch of those `new` files that `job` would read, unless there are none.
pub async fn narrow(
    session: &Session<'_>,
    asked: &JobSpec,
    mut job: JobSpec,
    mut new: Roster,
) -> Result<Option<Batch>> {
    let table = &session.version.metadata;
    let batch_of = |mut job: JobSpec, roster: Roster| {
        type_folders(&mut job.transform, table.current_schema(), &roster);
        Batch::new(asked, job, roster, &session.version, session.restart)
    };
    // Files that the condition rules out by their folders stay new. The batch is narrowed until its very own
    // job rules out none, so its files are those that the job reads and those that are taken.
    let mut texts = Vec::new();
    while asked.transform.condition.is_some() && !new.files.is_empty() {
        let batch = Some((batch_of(job.clone(), new.clone()), asked.clone()));
        let planned = session.preview(batch, SortOptions::default()).await?;
        let Some(sampled) = planned.as_ref().and_then(|(_, it)| it.form.table()) else {
            break;
        };
        if type_compared(&mut job.transform, sampled, &texts) {
            continue;
        }
        texts = compared_text(sampled);
        let (mut pruner, count) = (Pruner::exact(sampled, &new.folder), new.files.len());
        new.files.retain(|it| !pruner.skips(&it.table_path()));
        if new.files.len() == count {
            break;
        }
    }
    Ok((!new.files.is_empty()).then(|| batch_of(job, new)))
}

/// Gives a type in `transform` to each column of `schema` that a folder of `roster` has, even above its INPUT.
pub fn type_folders(transform: &mut Transform, schema: &Schema, roster: &Roster) {
    let parents = (roster.files.iter()).filter_map(|it| Some(it.path.rsplit_once('/')?.0));
    let folders = parents
        .chain([&*roster.folder])
        .flat_map(|it| it.split('/'));
    let names = folders
        .filter_map(|it| Some(percent_decode_str(it.split_once('=')?.0).decode_utf8_lossy()));
    let names = BTreeSet::from_iter(names.filter(|_| !transform.no_folder_columns));
    for field in schema.as_struct().fields() {
        let is_it = |name: &String| is_same_name(name, &field.name);
        let Transform { select, drop, .. } = &*transform;
        let is_kept = (select.is_empty() || select.iter().any(is_it)) && !drop.iter().any(is_it);
        if let Some(name) = names.iter().map(|it| it.to_string()).find(is_it)
            && let Some(column_type) = field.field_type.as_primitive_type().and_then(column_type)
            && is_kept
        {
            give(transform, name, column_type);
        }
    }
}

/// The columns that the condition of `table` compares as text.
pub fn compared_text(table: &Table) -> Vec<String> {
    let texts = table
        .guesses
        .bindings
        .iter()
        .filter(|it| it.domain.is_text());
    texts.map(|it| it.name.clone()).collect()
}

/// Has the condition go on comparing the folders that were `texts` among more files as text, though the `sampled`
/// ones are all figures. Says whether it has given any a type.
pub fn type_compared(transform: &mut Transform, sampled: &Table, texts: &[String]) -> bool {
    let (count, still) = (transform.types.len(), compared_text(sampled));
    for name in texts.iter().filter(|it| !still.contains(it)) {
        if sampled
            .guesses
            .pruning
            .iter()
            .any(|it| is_same_name(it, name))
        {
            give(transform, name.clone(), ColumnType::Text);
        }
    }
    transform.types.len() > count
}

/// Gives the column `name` this type, unless it has one.
fn give(transform: &mut Transform, name: String, column_type: ColumnType) {
    let types = &mut transform.types;
    if !types.iter().any(|it| is_same_name(&it.name, &name)) {
        types.push(GivenType { name, column_type });
    }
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
