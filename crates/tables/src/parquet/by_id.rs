//! Reading a table's own files by their field ids, since its columns may have been renamed or dropped.

use std::collections::HashMap;

use parquet::basic::Repetition;
use parquet::schema::types::{Type, TypePtr};
use skysort_core::table::Target;

use super::fault::{Fault, Result};
use super::field_ids::field_id;
use super::schema::{Schema, repetition};
use super::target::columns_of;
use super::union::rebuild_as;

/// What the name of a field starts with once the table has dropped it. No option can name such a one.
const DROPPED: &str = "\0dropped ";

/// A file's `schema` with the names that its fields have now, if it is one of the `target`'s own files.
pub(super) fn renamed(schema: Schema, target: Option<&Target>) -> Result<Schema> {
    let Some(target) = target.filter(|it| it.is_source) else {
        return Ok(schema);
    };
    let (columns, mut names) = (columns_of(target)?, HashMap::new());
    add_names(&columns, &mut names);
    Schema::new(rename(schema.columns(), &names)?, Vec::new())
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

fn rename(fields: &[TypePtr], names: &HashMap<i32, &str>) -> Result<Vec<TypePtr>> {
    let renamed = fields.iter().map(|field| {
        let name = match field_id(field) {
            Some(id) => (names.get(&id)).map_or_else(|| format!("{DROPPED}{id}"), |&it| it.to_owned()),
            None if field.is_group() && repetition(field) == Repetition::REPEATED => field.name().to_owned(),
            None => {
                return Err(Fault::Refused(format!(
                    "its column `{}` has no field id, and Iceberg's name mapping is not supported. Have \
                     another engine rewrite the table's files",
                    field.name()
                )));
            }
        };
        let inner = field.is_group().then(|| rename(field.get_fields(), names));
        rebuild_as(&name, field, repetition(field), inner.transpose()?, field_id(field))
    });
    renamed.collect()
}
