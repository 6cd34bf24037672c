//! Finding the columns that `--by` and `--type` name.

use std::collections::HashSet;

use skysort_core::table::{
    ColumnType, Format, GivenType, KeyRequest, KeyType, Request, Table, find_columns, is_same_name,
};

use super::fault::list;
use super::head::Head;
use super::scanner::Record;
use super::{json, lines};
use crate::Error;
use crate::folders::ADVICE;
use crate::types::given::typed_twice;

/// The names of the columns of `table`. Of JSON, they are those in its `heads`, as far as is needed
/// to find all that the `request` names.
pub fn column_names(
    table: &Table,
    request: &Request,
    heads: &[Head<'_>],
) -> Result<Vec<String>, Error> {
    match (&table.dialect, table.format) {
        (Some(dialect), _) => Ok(dialect.names.clone()),
        (None, Format::Jsonl) => member_names(table, request, heads),
        (None, _) => Ok(lines::names(table)),
    }
}

fn member_names(
    table: &Table,
    request: &Request,
    heads: &[Head<'_>],
) -> Result<Vec<String>, Error> {
    let keys = request.keys.iter().map(|key| &key.name);
    let wanted: Vec<_> = keys
        .chain(request.types.iter().map(|given| &given.name))
        .collect();
    let (mut names, mut seen) = (Vec::new(), HashSet::new());
    for head in heads {
        head.scan(table, |record: Record<'_>| {
            if !wanted.iter().all(|name| seen.contains(name.as_bytes())) {
                for (name, _) in json::members(record.bytes()) {
                    if !seen.contains(name.as_ref()) {
                        names.push(String::from_utf8_lossy(&name).into_owned());
                        seen.insert(name.into_owned());
                    }
                }
            }
            Ok(())
        })?;
    }
    Ok(names)
}

/// The one of the `names` of the columns of `table` that is `wanted`.
pub fn name_column(table: &Table, wanted: &str, names: &[String]) -> Result<String, String> {
    match find_columns(names, wanted)[..] {
        [column] => Ok(names[column].clone()),
        [] if let Some(name) = table.dialect.as_ref().and_then(|it| it.numbered(wanted)) => {
            Ok(name.clone())
        }
        // Without a whole record to look at, the user's word stands.
        [] if names.is_empty() => Ok(wanted.to_owned()),
        [] if table.format == Format::Lines => Err(format!(
            "lines have no column `{wanted}`. Their one column is named `line`"
        )),
        [] if table.format == Format::Jsonl => Err(format!(
            "no column is named `{wanted}`. The records that were sampled have {}. A key must be \
             at their top level",
            list(names)
        )),
        [] => Err(format!(
            "no column is named `{wanted}`. The columns are {}",
            list(names)
        )),
        ref columns => {
            let same: Vec<String> = columns.iter().map(|&i| names[i].clone()).collect();
            let advice = match same.iter().all(|name| *name == same[0]) {
                true => "Rename one: spaces around a name do not count",
                false => "Spell it exactly, or rename one",
            };
            let same = list(&same);
            Err(format!(
                "`{wanted}` could be any of the columns {same}. {advice}"
            ))
        }
    }
}

/// Refuses a key of `table` that is a folder's column but for case. JSON records can have both.
pub fn check_spellings(table: &Table) -> Result<(), String> {
    let is_key = |name: &String| table.keys.iter().any(|key| key.name == *name);
    let folders = table.folders.iter().map(|folder| &folder.name);
    for folder in folders.filter(|&name| table.format == Format::Jsonl && !is_key(name)) {
        if let Some(key) = (table.keys.iter()).find(|key| is_same_name(&key.name, folder)) {
            return Err(format!(
                "records have both `{}` and `{folder}`, and a folder could give either. Rename one, \
                 or {ADVICE}",
                key.name
            ));
        }
    }
    Ok(())
}

/// The `asked` types, with their columns spelt as in `names`.
pub fn name_types(
    table: &Table,
    asked: &[GivenType],
    names: &[String],
) -> Result<Vec<GivenType>, String> {
    let mut types: Vec<GivenType> = Vec::new();
    for given in asked {
        // A member of JSON may be too rare for a sample, or missing from this input altogether.
        let name = match table.format {
            Format::Jsonl if find_columns(names, &given.name).is_empty() => given.name.clone(),
            _ => name_column(table, &given.name, names)?,
        };
        if types.iter().any(|earlier| earlier.name == name) {
            return Err(typed_twice(&name));
        }
        types.push(GivenType { name, ..*given });
    }
    Ok(types)
}

/// The names of the given types of `table` that are paths, such as `cart.price`. One of the `names`
/// of its columns is no path.
pub fn nested_types(table: &Table, names: &[String]) -> Vec<String> {
    let given = table.types.iter().map(|given| &given.name);
    let paths = given.filter(|name| name.contains('.') && !names.contains(name));
    paths.cloned().collect()
}

/// The type that the user gave `key`, directly or as the `given` type of its column.
pub fn key_type(key: &KeyRequest, given: Option<ColumnType>) -> Result<Option<KeyType>, String> {
    let name = &key.name;
    match (key.key_type, given.map(|given| (given, given.key_type()))) {
        // Strings can be sorted as anything.
        (asked, None) | (asked @ Some(_), Some((ColumnType::Text, _))) => Ok(asked),
        (_, Some((given, None))) => Err(format!(
            "`{name}` is a key, so it cannot be {given}. Leave out --type {name}={given}"
        )),
        (Some(asked), Some((given, Some(implied)))) if asked != implied => Err(format!(
            "--by sorts `{name}` as {asked}, but --type makes it {given}. Leave one of the two types out"
        )),
        (_, Some((_, implied))) => Ok(implied),
    }
}
