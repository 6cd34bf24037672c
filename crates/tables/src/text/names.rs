//! Finding the columns of text that options name.

use std::collections::HashSet;

use skysort_core::table::{
    ColumnType, Evidence, Format, GivenType, KeyRequest, KeyType, Request, Table, is_same_name,
};

use super::csv::Syntax;
use super::drift::add_column;
use super::editor::each_at;

use super::folders::rearrange;
use super::head::Head;

use super::scanner::Record;
use super::{guess, json, lines};
use crate::folders::ADVICE;
use crate::transform::Projection;
use crate::transform::names::{self, Known};

use crate::types::given::typed_twice;
use crate::{Error, Listing};

/// The columns of `table`. Of JSON, they are those in its `heads`, as far as is needed to find all that
/// the `request` names.
pub fn known_columns(
    table: &Table,
    request: &Request,
    listing: &Listing,
    heads: &[Head<'_>],
) -> Result<Known, Error> {
    let top_level = |names: Vec<String>| names.into_iter().map(|name| vec![name]).collect();
    let paths: Vec<_> = match (&table.dialect, table.format) {
        (Some(dialect), _) => top_level(dialect.names.clone()),
        (None, Format::Jsonl) => {
            member_paths(table, &names::all(request).map_err(Error::Input)?, heads)?
        }
        (None, _) => top_level(lines::names(table)),
    };
    let has_all_rows = guess::is_whole(listing, heads);
    let is_whole = match &table.dialect {
        _ if listing.is_mixed => false,
        Some(dialect) => dialect.header.is_none() || listing.files <= heads.len(),
        None if table.format == Format::Jsonl => has_all_rows && !paths.is_empty(),
        None => true,
    };
    let known = Known {
        is_whole,
        takes_types: request.target.is_some() && table.format == Format::Jsonl,
        trusts_keys: listing.is_mixed || paths.is_empty(),
        paths,
    };
    known.with_others(request, listing).map_err(Error::Input)
}

fn member_paths(
    table: &Table,
    wanted: &[String],
    heads: &[Head<'_>],
) -> Result<Vec<Vec<String>>, Error> {
    let folded = Vec::from_iter(wanted.iter().map(|name| name.to_lowercase()));
    let (mut paths, mut seen) = (Vec::new(), HashSet::<Vec<String>>::new());
    for head in heads {
        head.scan(table, |record: Record<'_>| {
            let has_all = (wanted.iter()).all(|name| seen.contains(std::slice::from_ref(name)));
            let mut objects = Vec::from_iter((!has_all).then(|| (Vec::new(), record.bytes())));
            while let Some((mut path, object)) = objects.pop() {
                for (name, value) in json::members(object) {
                    path.push(String::from_utf8_lossy(&name).into_owned());
                    if !seen.contains(&path) {
                        seen.insert(path.clone());
                        paths.push(path.clone());
                    }
                    if value.starts_with(b"{") {
                        let prefix = path.join(".").to_lowercase() + ".";
                        objects.extend(
                            folded
                                .iter()
                                .any(|it| it.starts_with(&prefix))
                                .then(|| (path.clone(), value)),
                        );
                    }
                    path.pop();
                }
            }
            Ok(())
        })?;
    }
    Ok(paths)
}

/// The name of the column that is `wanted`, which may be its number in a `table` without a header.
pub fn unnumbered(table: &Table, wanted: &str) -> Result<String, String> {
    let is_line = |name: &String| is_same_name(name, wanted);
    if table.format == Format::Lines && !lines::names(table).iter().any(is_line) {
        return Err(format!(
            "lines have no column `{wanted}`. Their one column is named `line`"
        ));
    }
    let dialect = table
        .dialect
        .as_ref()
        .filter(|it| !it.names.iter().any(|name| name == wanted));
    Ok(dialect
        .and_then(|it| it.numbered(wanted))
        .map_or(wanted, |it| it)
        .to_owned())
}

/// Gives `table`, which has its keys and these `known` columns, the edits of `request`.
pub fn name_edits(
    table: &mut Table,
    request: &Request,
    known: &Known,
    heads: &[Head<'_>],
) -> Result<(), Error> {
    let edits = &request.edits;
    let is_numbered =
        (table.dialect.as_ref()).is_some_and(|it| it.header.is_none() && request.names.is_empty());
    if is_numbered && edits.projects() {
        return Err(Error::Input(
            "--select and --drop would change the numbers of the columns. Name them with --names"
                .to_owned(),
        ));
    }
    let edits_fields = edits.projects() || !edits.nulls.is_empty();
    if table.format == Format::Lines && edits_fields {
        return Err(Error::Input(
            "--select, --drop and --null are for fields, and lines have none. Leave them out"
                .to_owned(),
        ));
    }
    if edits.condition.is_some() {
        pin_nested_types(table, heads)?;
    }
    let file = heads.first().map_or("the input", Head::name);
    (known.name_edits(table, request)).map_err(|what| Error::Input(format!("{file}: {what}")))?;
    let keys = table.keys.iter().map(|it| it.name.clone());
    for name in Vec::from_iter(keys.chain(names::edited(request).map_err(Error::Input)?)) {
        // A header that has not been read may have it.
        if let Some(dialect) = table.dialect.as_ref().filter(|it| it.header.is_some())
            && let [column] = &table.path(&name).to_vec()[..]
            && !dialect.names.contains(column)
        {
            add_column(table, column)?;
            table.schema.sparse_columns.push(column.clone());
        }
    }
    project_dialect(table);
    Ok(())
}

/// Pins each nested field with a given type that some record of `heads` has. Its name is then known to be spelt right,
/// even if the condition keeps no record that has it.
fn pin_nested_types(table: &mut Table, heads: &[Head<'_>]) -> Result<(), Error> {
    let bare = Table::new(table.format).with(|it| it.edits.sets_aside = true);
    for name in table.schema.nested_types.clone() {
        let path = Vec::from_iter(
            name.replace(".list.element", "")
                .split('.')
                .map(str::to_owned),
        );
        let is_found = std::cell::Cell::new(false);
        for head in heads.iter().take_while(|_| !is_found.get()) {
            head.scan(&bare, |record: Record<'_>| {
                let note = |_: &[u8]| {
                    is_found.set(true);
                    Ok(())
                };
                _ = each_at(record.bytes(), &path, 0, &note);
                Ok(())
            })?;
        }
        let evidence = Evidence {
            given: table.given_type(&name).filter(|_| is_found.get()),
            ..Evidence::default()
        };
        if let Some(pin) = evidence.resolve(&Vec::from_iter(name.split('.').map(str::to_owned))) {
            table.schema.insert(pin);
        }
    }
    Ok(())
}

/// Leaves in the dialect of `table` the fields that it keeps.
pub fn project_dialect(table: &mut Table) {
    let projection = Projection::of(table);
    if let Some((syntax, dialect)) = Syntax::of(table)
        .filter(|_| table.edits.projects())
        .zip(table.dialect.as_mut())
    {
        let all = Box::new(dialect.clone());
        let order = projection.arrange(all.names.iter().map(String::as_str));
        let order = Vec::from_iter(order.into_iter().map(|(index, _)| index));
        dialect.names = order
            .iter()
            .map(|&index| all.names[index].clone())
            .collect();
        dialect.header = all.header.as_ref().map(|header| {
            let mut text = Vec::new();
            rearrange(
                syntax,
                syntax.written_fields(header.as_bytes()),
                &order,
                &mut text,
            );
            String::from_utf8_lossy(&text).into_owned()
        });
        dialect.directive.clear();
        table.input_dialect = Some(all);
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

/// The types of `request`, with their columns spelt as the `known` ones are.
pub fn name_types(
    table: &Table,
    request: &Request,
    known: &Known,
) -> Result<Vec<GivenType>, String> {
    let mut types: Vec<GivenType> = Vec::new();
    for given in &request.types {
        // A member of JSON may be too rare for a sample, or missing from this input altogether.
        // Where a table keeps two spellings apart, a week may have only one.
        let is_twin = |it: &GivenType| it.name != given.name && is_same_name(&it.name, &given.name);
        let is_exact = request.target.is_some() && request.types.iter().any(is_twin);
        let found = known.find(&unnumbered(table, &given.name)?)?;
        let name = match found.filter(|it| !is_exact || it.join(".") == given.name) {
            Some(path) => path.join("."),
            None if table.format == Format::Jsonl => given.name.clone(),
            None if request
                .target
                .iter()
                .any(|it| it.typed.contains(&given.name)) =>
            {
                continue;
            }
            None => return Err(known.missing(&given.name)),
        };
        if types.iter().any(|earlier| earlier.name == name) {
            return Err(typed_twice(&name));
        }
        types.push(GivenType { name, ..*given });
    }
    Ok(types)
}

/// The names of the given types of `table` that are paths, such as `cart.price`. The name of a
/// `known` top-level column is no path.
pub fn nested_types(table: &Table, known: &Known) -> Vec<String> {
    let given = table
        .types
        .iter()
        .map(|given| &given.name)
        .filter(|_| table.format == Format::Jsonl);
    let paths =
        given.filter(|name| name.contains('.') && !known.paths.contains(&vec![name.to_string()]));
    paths.cloned().collect()
}

/// The type that the user gave `key`, in its `option` or as the `given` type of its column.
pub fn key_type(
    key: &KeyRequest,
    option: &str,
    given: Option<ColumnType>,
) -> Result<Option<KeyType>, String> {
    let name = &key.name;
    match (key.key_type, given.map(|given| (given, given.key_type()))) {
        // Strings can be sorted as anything.
        (asked, None) | (asked @ Some(_), Some((ColumnType::Text, _))) => Ok(asked),
        (_, Some((given, None))) => Err(format!(
            "`{name}` is a key, so it cannot be {given}. Leave out --type {name}={given}"
        )),
        (Some(asked), Some((given, Some(implied)))) if asked != implied => Err(format!(
            "{option} sorts `{name}` as {asked}, but --type makes it {given}. Leave one of the two types out"
        )),
        (_, Some((_, implied))) => Ok(implied),
    }
}
