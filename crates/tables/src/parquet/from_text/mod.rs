//! Making Parquet rows of text records.
//!
//! In the first pass a [`Profiler`] makes a [typed row](crate::typed) of every record, and narrows down
//! the types that each column could have. In the last, a [`Shredder`] gives each value the type that
//! was left.

mod causes;
mod fixed;
mod gate;
mod joining;
mod mixing;
mod names;
mod pinning;
mod profiler;
mod scalar;
mod settled;
mod shape;
mod shredder;
mod signs;

use skysort_core::table::{
    ColumnType, Description, Format, GivenType, Key, KeyType, Pin, Table, is_same_name,
};
use skysort_core::word;

pub(super) use self::causes::Causes;
pub(super) use self::fixed::Fixed;
pub(super) use self::names::check_joined;
pub(crate) use self::pinning::pin_new_columns;
pub use self::profiler::Profiler;
pub(super) use self::scalar::Scalar;
pub(super) use self::shape::{Fields, Shape};
pub(super) use self::shredder::Shredder;
use super::fault::{Fault, Result};
use super::schema::Schema;
use super::target::paths_in_target;
use crate::text::lines;
use crate::transform::Projection;
use crate::types::Types;

/// Each leaf costs a writer memory whether or not it has values.
const MAX_LEAVES: usize = 10_000;

/// What a key has, if it is not known which of its values doubles do not keep.
const OTHER_NUMBERS: &str = "other numbers";

/// The columns that the result of `table` has before any record is seen.
pub(super) fn least_fields(table: &Description) -> Fields {
    let names = match &table.dialect {
        Some(dialect) => names::distinct(&dialect.names, &table.keys),
        None if table.format == Format::Lines => lines::names(table),
        None => Vec::new(),
    };
    let mut fields = Fields::from_iter(names.into_iter().map(|name| (name, Shape::Null)));
    // A column may have been renamed.
    let written = table.dialect.iter().flat_map(|dialect| &dialect.names);
    for ((_, shape), name) in fields.0.iter_mut().zip(written) {
        *shape = table.given_type(name).map_or(Shape::Null, Shape::given);
    }
    add_named(table, &mut fields);
    fields
}

/// The keys that the text of `table` can have. Delimited text may lack one that other files or a table have.
fn own_keys(table: &Description) -> impl Iterator<Item = &Key> {
    let is_own = |key: &&Key| table.dialect.iter().all(|it| it.names.contains(&key.name));
    table.keys.iter().filter(is_own)
}

/// How `table` sorts or filters the column at `path`, if it does. A typed comparison counts before one of text.
fn usage(table: &Table, path: &str) -> Option<KeyType> {
    let keys = table.keys.iter().map(|it| (&it.name, it.key_type));
    let compared = table.compared().map(|(name, pin)| (name, pin.key_type()));
    let own = keys.chain(compared).filter(|it| is_at(table, it.0, path));
    own.map(|it| it.1).min_by_key(|&it| it == KeyType::Text)
}

fn is_at(table: &Table, name: &String, path: &str) -> bool {
    is_same_name(&table.path(name).join("."), path)
}

/// Whether the column at `path` is a key whose type the user has given.
fn is_declared_key(table: &Table, path: &str) -> bool {
    let is_told = |it: &&Key| !table.is_guessed(&it.name);
    (table.keys.iter().filter(is_told)).any(|it| is_at(table, &it.name, path))
}

/// Whether all the words for null are nulls in the column at `path`, since the user has called it numbers or times, or the
/// condition has read it so.
fn takes_null_words(table: &Table, path: &str) -> bool {
    let is_text = |it: &Pin| matches!(it.column_type, ColumnType::Text | ColumnType::Json);
    table
        .compared()
        .any(|(name, pin)| !is_text(pin) && is_at(table, name, path))
        || is_declared_key(table, path) && usage(table, path) != Some(KeyType::Text)
}

/// Makes sure that `fields` has the columns that the user named, with the types that were given.
/// Keys that sort as text stay text, unless they are booleans.
fn add_named(table: &Description, fields: &mut Fields) {
    let kept = Projection::of(table);
    let is_column = |given: &&GivenType| {
        !table.schema.nested_types.contains(&given.name)
            && kept.member(given.name.as_bytes()).is_some()
    };
    for given in (table.types.iter().filter(is_column)).filter(|_| table.dialect.is_none()) {
        let index = fields.find_or_add(&given.name, 0);
        if fields.0[index].1 == Shape::Null {
            fields.0[index].1 = Shape::given(given.column_type);
        }
    }
    for key in own_keys(table) {
        let Some(shape) = fields.reach(table.path(&key.name)) else {
            continue;
        };
        let has_type = table.given_type(&key.name).is_some() || table.is_boolean_key(&key.name);
        if key.key_type == KeyType::Text && !has_type {
            *shape = Shape::Scalar(Types::TEXT);
        }
    }
}

/// Whether records with these `fields` have anything but nulls at `path`.
pub(super) fn has_values(fields: &Fields, path: &[String]) -> bool {
    !matches!(fields.clone().reach(path), Some(Shape::Null | Shape::Word))
}

/// The schema of a result with these `fields`.
pub(super) fn schema(fields: &Fields) -> Result<Schema> {
    let is_torn = |(_, shape): &&(_, Shape)| matches!(shape, Shape::Given(_, Types::NONE));
    if let Some((name, _)) = fields.0.iter().find(is_torn) {
        return Err(Fault::Refused(no_common_unit(name)));
    }
    let schema = Schema::new(fields.to_parquet()?, Vec::new())?;
    if schema.descriptor.num_columns() > MAX_LEAVES {
        return Err(Fault::Refused(too_many_columns()));
    }
    Ok(schema)
}

/// Refuses `fields` if a key of `table` would not read back as it was sorted: it is sorted as doubles and
/// cannot be stored as those, or lies in an object that stays JSON.
pub(super) fn check_keys(table: &Table, fields: &mut Fields) -> Result<()> {
    for name in own_keys(table).map(|key| &key.name) {
        match fields.reach(table.path(name)) {
            Some(shape) if shape.is_wrongly_rounded() => {
                return Err(Fault::Refused(no_doubles(table, name, OTHER_NUMBERS)));
            }
            Some(_) => {}
            None => {
                return Err(Fault::Refused(format!(
                    "the key `{name}` lies in a column that Parquet would keep as JSON, since its values are \
                     of mixed kinds or have too many names, or as a map. Name the fields to keep in --select, or sort \
                     without --to parquet"
                )));
            }
        }
    }
    Ok(())
}

/// Refuses `fields`, which are those of all the records of `table`, if a nested `--type` names none.
pub(super) fn check_nested_types(table: &Table, fields: &Fields) -> Result<()> {
    let mut paths = table.schema.nested_types.iter();
    let known = Vec::from_iter(
        paths_in_target(table.target.as_deref())?
            .iter()
            .map(|it| it.join(".")),
    );
    match paths.find(|path| {
        let outer = path.split(&format!(".{}", shape::ELEMENT)).next();
        let is_sampled = (table.schema.pins.iter()).any(|it| it.path.join(".") == **path);
        let is_filtered_out = is_sampled && fields.lacks(path);
        !fields.has_given(path)
            && !known.iter().any(|it| Some(&**it) == outer)
            && !table.schema.compared.contains(path)
            && !is_filtered_out
            && !(table.target.iter().flat_map(|it| &it.typed)).any(|it| is_same_name(it, path))
    }) {
        Some(path) => Err(Fault::Refused(format!(
            "--type names `{path}`, but no record has that field among those that are kept, or the object that has it is kept \
             as JSON. Spell it as the records do, or leave that --type out"
        ))),
        None => Ok(()),
    }
}

/// The fault of the key `name`, which is sorted as doubles and has `what`.
#[cold]
fn no_doubles(table: &Table, name: &str, what: &str) -> String {
    let index = table.keys.iter().position(|key| key.name == name);
    let by = table.option_with(index.expect("it is a key"), KeyType::Number);
    format!(
        "`{name}` was taken for doubles, but it has {what}, which doubles would not keep as written. \
         To keep every digit, pass {by}. For doubles, pass --type {value}",
        value = word!("{name}=double")
    )
}

fn no_common_unit(name: &str) -> String {
    format!(
        "`{name}` has both nanoseconds and a year outside 1677 to 2262, and no timestamp holds \
         both. To drop the nanoseconds, pass --type {value}",
        value = word!("{name}=timestamp[us]")
    )
}

fn too_many_columns() -> String {
    format!(
        "the records have more than {MAX_LEAVES} different fields, which is too many columns for \
         Parquet. Sort them without --to parquet"
    )
}
