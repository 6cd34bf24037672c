//! Reading a table's own files by their field ids, since its columns may have been renamed or dropped.

use std::collections::HashMap;

use parquet::basic::{LogicalType, Repetition};
use parquet::schema::types::{Type, TypePtr};
use skysort_core::deletes::ROW_NUMBER_ID;
use skysort_core::table::{Table, Target};

use super::fault::{Fault, Result};
use super::field_ids::field_id;
use super::meaning::logical;
use super::old_lists::with_modern_lists;
use super::schema::{Found, Schema, repetition};
use super::target::{columns_of, json_ids};
use super::union::{Pairing, rebuild_as};

/// What the name of a field starts with once the table has dropped it. No option can name such a one.
const DROPPED: &str = "\0dropped ";

/// A file's `schema` as a job reads it: with modern lists, and with the names that its fields have now, if it is one of
/// the `target`'s own files. It ends with the column of the rows' numbers, if the target has that.
pub(super) fn renamed(schema: Schema, target: Option<&Target>) -> Result<Schema> {
    let schema = with_modern_lists(schema)?;
    let Some(target) = target.filter(|it| it.is_source) else {
        return Ok(schema);
    };
    let (columns, mut names) = (columns_of(target)?, HashMap::new());
    add_names(&columns, &mut names);
    for (old, new) in &target.new_ids {
        names.extend(names.get(new).map(|&name| (*old, name)));
    }
    let mut own = rename(schema.descriptor.root_schema(), (None, 0), target, &names)?;
    let is_number = |it: &&TypePtr| field_id(it) == Some(ROW_NUMBER_ID);
    if own.iter().find(is_number).is_none() {
        own.extend(columns.iter().find(is_number).cloned());
    }
    Schema::new(own, Vec::new())
}

/// Whether the input of `table` is an Iceberg table's own files.
pub(super) fn is_read_by_id(table: &Table) -> bool {
    table.target.iter().any(|it| it.is_source)
}

/// The field that `schema` has at `path`. A table's own files have the table's names, so a name in another case is
/// another column there.
pub(super) fn find<'a>(table: &Table, schema: &'a Schema, path: &[String]) -> Option<Found<'a>> {
    (schema.find(path)).filter(|it| it.is_exact || !is_read_by_id(table))
}

/// Whether the strings at `path` hold JSON, in the Iceberg table whose own files are the input of `table`.
pub(super) fn holds_json(table: &Table, path: &[String]) -> bool {
    let target = table.target.as_ref().filter(|it| it.is_source);
    let schema = target.and_then(|it| Schema::from_text(it.columns.as_deref()?).ok());
    schema.is_some_and(|schema| {
        let id = schema.find(path).and_then(|it| field_id(it.field));
        id.is_some_and(|id| json_ids(&schema).contains(&id))
    })
}

pub(super) fn is_dropped(field: &Type) -> bool {
    field.name().starts_with(DROPPED)
}

/// `column` of a table's own file, under a name that the result leaves out.
pub(super) fn as_dropped(column: &Type) -> Result<TypePtr> {
    let id = field_id(column);
    let name = format!("{DROPPED}{}", id.unwrap_or(0));
    let inner = column.is_group().then(|| column.get_fields().to_vec());
    rebuild_as(&name, column, repetition(column), inner, id)
}

fn add_names<'a>(fields: &'a [TypePtr], names: &mut HashMap<i32, &'a str>) {
    for field in fields {
        names.extend(field_id(field).map(|id| (id, field.name())));
        if field.is_group() {
            add_names(field.get_fields(), names);
        }
    }
}

/// The fields of `group` with their present `names`. The group lies in this `parent`, and has this `outer` id, or else the
/// list or the map around it has.
fn rename(
    group: &Type,
    (parent, outer): (Option<&Type>, i32),
    target: &Target,
    names: &HashMap<i32, &str>,
) -> Result<Vec<TypePtr>> {
    let renamed = group.get_fields().iter().enumerate().map(|(index, field)| {
        let mapped_name = match (Pairing::of(group, parent), parent.and_then(logical)) {
            (Pairing::ByName, _) => field.name(),
            (_, Some(LogicalType::List)) => "element",
            _ => ["key", "value"][index.min(1)],
        };
        let mapped = || target.mapped_ids.iter().find(|it| (it.0, &*it.1) == (outer, mapped_name)).map(|it| it.2);
        let is_wrapper = field.is_group() && repetition(field) == Repetition::REPEATED;
        let id = field_id(field).or_else(|| mapped().filter(|_| !is_wrapper));
        let name = match id {
            Some(id) => (names.get(&id)).map_or_else(|| format!("{DROPPED}{id}"), |&it| it.to_owned()),
            None if is_wrapper => field.name().to_owned(),
            None if !target.mapped_ids.is_empty() => format!("{DROPPED}`{}`", field.name()),
            None => {
                return Err(Fault::Refused(format!(
                    "its column `{}` has no field id, and the table has no name mapping. Have another engine rewrite \
                     the table's files",
                    field.name()
                )));
            }
        };
        let outer = if is_wrapper { outer } else { id.unwrap_or(-1) };
        let inner = field.is_group().then(|| rename(field, (Some(group), outer), target, names));
        rebuild_as(&name, field, repetition(field), inner.transpose()?, id)
    });
    renamed.collect()
}
