//! Giving a result the columns of the Iceberg table that it is to join.
//!
//! A column that the table has keeps its name, id and type. Any other gets the next id, and the nearest
//! type that Iceberg's format 2 has.

use std::sync::Arc;

use arrow_schema::{DataType, Field};
use parquet::basic::{LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::file::metadata::KeyValue;
use parquet::schema::types::{Type, TypePtr};
use skysort_core::table::{
    ColumnType, KeyType, Partition, Period, Profile, Table, Target, is_same_name,
};
use skysort_core::word;

use super::by_id::is_dropped;
use super::cast::{Cast, is_time_of_day, is_utc};
use super::fault::{Fault, Result};
use super::field_ids::field_id;
use super::folders::Typed;
use super::from_text::Fixed;
use super::keys::natural_type;
use super::meaning::{Meaning, column_type, describe, logical};
use super::notes::{arrow_fields, has_legacy_calendar, interval, is_rebased};
use super::profile::{Seen, of_input};
use super::projection::project;
use super::schema::{Schema, members, paths_in, physical, repetition, stored_bytes};
use super::union::{Pairing, Union, rebuild, rebuild_as};
use crate::Error;
use crate::transform::Projection;
use crate::types::DECIMAL_DIGITS;

/// The note that has [`Fitted::json_ids`].
const JSON_IDS: &str = "skysort.json-ids";
/// That which has [`Fitted::legacy_times`], if there are any.
const LEGACY_TIMES: &str = "skysort.legacy-times";
/// Parsers of JSON refuse the metadata of a table with deeper structs.
const MAX_DEPTH: usize = 40;
/// The columns that Iceberg's readers add to any table.
const METADATA_COLUMNS: [&str; 7] = [
    "_file",
    "_pos",
    "_deleted",
    "_spec_id",
    "_partition",
    "_row_id",
    "_last_updated_sequence_number",
];

const NO_COLUMNS: &str =
    "no column has a value, so the table would have none. Give one a type with --type";
/// Why a table can have no field whose name is empty.
pub(super) const EMPTY_NAME: &str =
    "a member has an empty name, and DuckDB could not read the table with such a field";

/// The target that has these `columns`, and has given out the ids up to `last_id`. Strings that hold
/// JSON are to have that type.
pub fn target(
    columns: Vec<TypePtr>,
    last_id: i32,
    is_source: bool,
) -> std::result::Result<Target, Error> {
    let schema = |columns: Vec<TypePtr>| match is_source {
        // Its own files have strings for JSON.
        true => {
            let mut json_ids = Vec::new();
            let columns = columns.iter().map(|it| stored(it, &mut json_ids));
            let columns = columns.collect::<Result<_>>()?;
            let note = (!json_ids.is_empty()).then(|| json_note(&json_ids));
            Schema::new(columns, Vec::from_iter(note))
        }
        false => Schema::new(columns, Vec::new()),
    };
    let columns = (!columns.is_empty()).then(|| schema(columns)?.to_text());
    let columns = columns.transpose().map_err(of_input)?;
    Ok(Target {
        columns,
        last_id,
        is_source,
        ..Target::default()
    })
}

/// The columns of a result that has a target.
pub struct Fitted {
    /// Each field in them has its id.
    pub columns: Vec<TypePtr>,
    /// The ids of the strings that hold JSON, for which Iceberg has no type.
    pub json_ids: Vec<i32>,
    /// The columns whose times were INT96 in Spark's legacy calendar, which is Iceberg's only from 1900.
    pub legacy_times: Vec<String>,
}

impl Fitted {
    /// Those of the result of `table`, whose rows have this `profile`.
    pub fn of(table: &Table, profile: &Profile) -> std::result::Result<Self, Error> {
        let schema = Seen::of(table, profile)?.schema()?;
        let note = schema.notes.iter().find(|it| it.key == LEGACY_TIMES);
        Ok(Self {
            legacy_times: note
                .and_then(|it| serde_json::from_str(it.value.as_deref()?).ok())
                .unwrap_or_default(),
            columns: schema.columns().to_vec(),
            json_ids: json_ids(&schema),
        })
    }
}

/// `field` as it is stored, with strings in place of any JSON in it. Their ids are added to `json_ids`.
fn stored(field: &Type, json_ids: &mut Vec<i32>) -> Result<TypePtr> {
    if field.is_group() {
        let fields = field.get_fields().iter().map(|it| stored(it, json_ids));
        return rebuild(
            field,
            repetition(field),
            Some(fields.collect::<Result<_>>()?),
        );
    }
    if logical(field) != Some(LogicalType::Json) {
        return Ok(Arc::new(field.clone()));
    }
    json_ids.extend(field_id(field));
    let string = Type::primitive_type_builder("", Physical::BYTE_ARRAY);
    let string = string
        .with_logical_type(Some(LogicalType::String))
        .build()?;
    rebuild_as(
        field.name(),
        &string,
        repetition(field),
        None,
        field_id(field),
    )
}

fn json_note(json_ids: &[i32]) -> KeyValue {
    KeyValue::new(JSON_IDS.to_owned(), format!("{json_ids:?}"))
}

/// The ids of the strings that hold JSON, if `schema` has been fitted to a table.
pub(super) fn json_ids(schema: &Schema) -> Vec<i32> {
    let note = schema.notes.iter().find(|it| it.key == JSON_IDS);
    note.and_then(|it| serde_json::from_str(it.value.as_deref()?).ok())
        .unwrap_or_default()
}

/// Refuses a Parquet file with this `own` schema if it has doubles where the table's `fitted` one has floats. Only
/// text may, since its digits are all that it has.
pub(super) fn check_doubles(own: &Schema, fitted: &Schema) -> Result<()> {
    fn narrowed(own: &Type, fitted: &Type, pairing: Pairing) -> Option<String> {
        let (ours, theirs) = (own.get_fields(), fitted.get_fields());
        ours.iter().enumerate().find_map(|(index, field)| {
            let partner = &theirs[pairing.partner(index, ours, theirs)?];
            if let Some(pairing) = Pairing::shared(field, partner, [Some(own), Some(fitted)]) {
                return Some(format!(
                    "{}.{}",
                    field.name(),
                    narrowed(field, partner, pairing)?
                ));
            }
            let is_narrowed = [field, partner].map(|it| Meaning::of(it))
                == [8, 4].map(|bytes| Meaning::Float { bytes });
            is_narrowed.then(|| field.name().to_owned())
        })
    }
    let [own, fitted] = [own, fitted].map(|it| it.descriptor.root_schema());
    narrowed(own, fitted, Pairing::ByName).map_or(Ok(()), |path| {
        Err(Fault::Refused(format!(
            "column `{path}` is a float in the table, which cannot hold the input's doubles. Change the \
             table's column to double, or leave this one out with --drop"
        )))
    })
}

/// How Iceberg stores decimals of this `precision`, with the length of a value if they are bytes.
pub fn decimal_storage(precision: i32) -> (Physical, i32) {
    let bits = 10u128.saturating_pow(precision as u32).ilog2() + 2;
    match precision {
        ..=9 => (Physical::INT32, -1),
        10..=18 => (Physical::INT64, -1),
        _ => (Physical::FIXED_LEN_BYTE_ARRAY, bits.div_ceil(8) as i32),
    }
}

/// The columns that `target` has already.
pub(super) fn columns_of(target: &Target) -> Result<Vec<TypePtr>> {
    let schema = target.columns.as_deref().map(Schema::from_text);
    Ok((schema.transpose()?).map_or(Vec::new(), |it| it.columns().to_vec()))
}

/// The paths of those of `target`, if there is one, and of the fields of their structs.
pub(crate) fn paths_in_target(
    target: Option<&Target>,
) -> std::result::Result<Vec<Vec<String>>, Error> {
    let columns = target.map(columns_of).transpose().map_err(of_input)?;
    Ok(paths_in(&columns.unwrap_or_default()))
}

/// The type that the table which `table` joins has at `path`, if any.
pub(crate) fn type_in_target(
    table: &Table,
    path: &[String],
) -> std::result::Result<Option<ColumnType>, Error> {
    let columns = table.target.as_ref().and_then(|it| it.columns.as_deref());
    let schema = columns
        .map(Schema::from_text)
        .transpose()
        .map_err(of_input)?;
    let of = |field| match logical(field) {
        Some(LogicalType::Uuid) => Some(ColumnType::Uuid),
        _ => column_type(field),
    };
    Ok(schema.as_ref().and_then(|it| of(it.find(path)?.field)))
}

/// The column of `target` that is called `name`, if there is such a table and it has one.
pub(crate) fn column_in(target: Option<&Target>, name: &str) -> Option<TypePtr> {
    let mut columns = columns_of(target?).into_iter().flatten();
    columns.find(|it| is_same_name(it.name(), name))
}

/// Refuses a column of the input called `name`, if it would be new to `target` and lock its readers out.
pub(crate) fn check_new_name(target: &Target, name: &str) -> std::result::Result<(), String> {
    let why = if METADATA_COLUMNS.contains(&name) {
        format!(
            "Spark could not read a table with a column `{name}`, since Iceberg has one of that name. \
             Leave it out with --drop, or rename it in the input"
        )
    } else if target.partition_names.iter().any(|it| it == name) {
        named_as_partition(name)
    } else {
        return Ok(());
    };
    column_in(Some(target), name).map(drop).ok_or(why)
}

/// The schema in which the rows of `union`, which are those of `table`, join `target`.
pub(super) fn fit(table: &Table, target: &Target, union: &Union) -> Result<Schema> {
    let notes = &union.schema.notes;
    let legacy = (union.schema.descriptor.columns().iter())
        .filter(|it| is_rebased(notes, Meaning::of(it.self_type())));
    // All of Spark 3.0's INT96 is legacy, so that is judged by the new files' bounds. Lists have none.
    if let Some(leaf) = legacy
        .clone()
        .find(|it| has_legacy_calendar(notes) || it.max_rep_level() > 0)
    {
        return Err(Fault::Refused(format!(
            "column `{}` is in Spark's legacy calendar, which Iceberg lacks. Write the files again \
             with Spark 3.1 or later",
            leaf.path().string()
        )));
    }
    let of_arrow = arrow_fields(&union.schema)?
        .iter()
        .find(|it| has_unit(it))
        .map(|it| it.name().clone());
    if let Some(name) = of_arrow.or_else(|| interval(&union.schema.notes).map(|it| it.to_string()))
    {
        return Err(Fault::Refused(format!(
            "column `{name}` has durations or periods, and Iceberg would lose their unit. Leave it out with \
             --drop, or write it again as numbers"
        )));
    }
    let mut columns = columns_of(target)?;
    if target.is_source {
        columns = project(&columns, 0, &Projection::of(table), false, &mut Vec::new())?;
    }
    let mut spellings = union.spellings.clone();
    spellings.add_of_table(&columns, target.last_id)?;
    let root = Type::group_type_builder("schema").with_fields(columns);
    let input = Input {
        field: union.schema.descriptor.root_schema(),
        needed: Some(&union.needed),
        parent: None,
        path: String::new(),
    };
    let mut fitter = Fitter {
        last_id: target.last_id,
        target,
    };
    let columns = fitter.fit_fields(&root.build()?, &input, Pairing::ByName)?;
    if columns.is_empty() {
        return Err(Fault::Refused(NO_COLUMNS.to_owned()));
    }
    for new in columns
        .iter()
        .filter(|it| field_id(it) > Some(target.last_id))
    {
        check_new_name(target, new.name()).map_err(Fault::Refused)?;
    }
    if let Some(column) = columns.iter().find(|it| struct_depth(it) > MAX_DEPTH) {
        return Err(Fault::Refused(format!(
            "column `{}` is nested over {MAX_DEPTH} deep, so the table's metadata could not be read again. Leave it out with --drop",
            column.name()
        )));
    }
    let mut json_ids = Vec::new();
    let columns = (columns.iter().map(|it| stored(it, &mut json_ids))).collect::<Result<_>>()?;
    let note = json_note(&json_ids);
    let legacy = Vec::from_iter(legacy.map(|it| &it.path().parts()[0]));
    let legacy = (!legacy.is_empty()).then(|| {
        KeyValue::new(
            LEGACY_TIMES.to_owned(),
            serde_json::json!(legacy).to_string(),
        )
    });
    let schema = Schema::new(columns, [note].into_iter().chain(legacy).collect())?;
    union.layouts.has(&schema)?;
    check_partitions(
        table,
        &schema,
        &Schema::new(union.needed.get_fields().to_vec(), Vec::new())?,
    )?;
    Ok(schema)
}

/// Why `target` does not get the column `name`, which is [withheld](Target::withheld).
fn withheld(target: &Target, name: &str) -> String {
    let drop = word!("{}", name.replace(".element.", "."));
    let way = match &*target.unremembered {
        "" => format!("To leave it out from now on, pass --drop {drop} --remember"),
        others => format!(
            "To leave it out, pass --drop {drop}. With --remember, later runs would inherit that, but also {others}"
        ),
    };
    format!(
        "`{name}` was dropped from this table, and the input has it. {way}. To add it, pass --keep {}",
        word!("{name}")
    )
}

/// Why a table can have no new column with the `name` of one of its partitions.
pub fn named_as_partition(name: &str) -> String {
    format!(
        "Spark could not read the table with a new column `{name}`, since a present or former partition has that \
         name. Leave it out with --drop, or rename it in the input"
    )
}

/// How many structs lie within each other in `field`.
fn struct_depth(field: &Type) -> usize {
    if field.is_primitive() {
        return 0;
    }
    let inner = field.get_fields().iter().map(|it| struct_depth(it)).max();
    inner.unwrap_or(0) + usize::from(members(field).is_some())
}

/// Refuses the partitions of `table` unless Iceberg would divide rows of this `schema` in the same way.
fn check_partitions(table: &Table, schema: &Schema, needed: &Schema) -> Result<()> {
    let is_new = table.target.iter().all(|it| it.columns.is_none());
    for (Partition { name, period, .. }, key) in table.partitions.iter().zip(&table.keys) {
        // Other rows may yet give a type to a column that has only nulls in these.
        let has_values = needed
            .find(table.path(&key.name))
            .is_some_and(|it| has_values(it.field));
        let Some(field) = schema
            .find(table.path(&key.name))
            .filter(|_| has_values)
            .map(|it| it.field)
        else {
            continue;
        };
        let meaning = Meaning::of(field);
        let why = if period.is_some() && schema.find(std::slice::from_ref(name)).is_some() {
            "a column has that name".to_owned()
        } else if is_new
            && physical(field) == Some(Physical::FIXED_LEN_BYTE_ARRAY)
            && logical(field).is_none()
        {
            "it has bytes of a fixed length, which Spark and other engines store differently"
                .to_owned()
        } else if meaning == Meaning::Bytes && key.key_type != KeyType::Text && period.is_none() {
            format!(
                "its column needs strings, and it was divided by {}s. Pass --partition-by {value}",
                key.key_type,
                value = word!("{name}:text")
            )
        } else if natural_type(meaning) != Some(key.key_type)
            && physical(field) != Some(Physical::BOOLEAN)
            || matches!(
                (meaning, period),
                (Meaning::Float { .. }, _) | (Meaning::Date, Some(Period::Hour))
            )
        {
            format!(
                "its column is `{}`. Give it another type, as in --type {}",
                describe(field),
                word!("{}=text", key.name)
            )
        } else {
            continue;
        };
        return Err(Fault::Refused(format!(
            "an Iceberg table cannot have the partition `{name}`, since {why}"
        )));
    }
    Ok(())
}

/// Whether `field` has integers whose unit only Arrow's note gives.
pub(super) fn has_unit(field: &Field) -> bool {
    use DataType::{Duration, FixedSizeList, LargeList, List, Map, Struct};
    match field.data_type() {
        Duration(_) => true,
        Struct(fields) => fields.iter().any(|it| has_unit(it)),
        List(inner) | LargeList(inner) | FixedSizeList(inner, _) | Map(inner, _) => has_unit(inner),
        _ => field.extension_type_name() == Some("pandas.period"),
    }
}

/// Whether all the leaves of `field` have the null type.
fn is_untyped(field: &Type) -> bool {
    match field {
        Type::GroupType { fields, .. } => fields.iter().all(|it| is_untyped(it)),
        Type::PrimitiveType { .. } => Meaning::of(field) == Meaning::Null,
    }
}

fn has_values(needed: &Type) -> bool {
    Meaning::of(needed) != Meaning::Null
}

/// A field of the input.
struct Input<'a> {
    field: &'a Type,
    /// What its values call for, unless it has none.
    needed: Option<&'a Type>,
    parent: Option<&'a Type>,
    path: String,
}

impl Input<'_> {
    fn path_of(&self, name: &str) -> String {
        [&self.path, name].join(if self.path.is_empty() { "" } else { "." })
    }

    fn inner(&self, index: usize, pairing: Pairing) -> Self {
        let fields = self.field.get_fields();
        let needed = self.needed.filter(|it| it.is_group()).and_then(|group| {
            let all = group.get_fields();
            Some(&*all[pairing.partner(index, fields, all)?])
        });
        Self {
            field: &fields[index],
            needed: needed.filter(|it| has_values(it)),
            parent: Some(self.field),
            path: self.path_of(fields[index].name()),
        }
    }

    /// The fault of a new object or array that has no value inside. Left out, its rows would read as null.
    fn untyped(&self) -> Fault {
        let path = &self.path;
        let (what, inner) = match (logical(self.field), self.field.get_fields()) {
            (Some(LogicalType::List), _) => ("`[]` or arrays", "list.element"),
            (_, [first, ..]) if !first.name().is_empty() => ("objects", first.name()),
            _ => ("`{}`", ""),
        };
        let typed = match inner {
            "" => String::new(),
            _ => format!(
                "name the type inside, as in --type {}, or ",
                word!("{path}.{inner}=text")
            ),
        };
        Fault::Refused(format!(
            "the new column `{path}` has only {what} with no value inside, so its type is unknown. For text, {typed}pass \
         --type {} to keep it as JSON. To have these rows read as null, pass --drop {name} --keep {name}, \
         which leaves it out of this run alone",
            word!("{path}=json"),
            name = word!("{}", path.replace(".list.element", ""))
        ))
    }

    fn unsupported(&self) -> Fault {
        Fault::Refused(format!(
            "column `{}` is `{}`, which an Iceberg table of format 2 cannot hold. Leave it out with \
             --drop, or write it again in another type",
            self.path,
            describe(self.field)
        ))
    }
}

struct Fitter<'a> {
    target: &'a Target,
    /// The last id that has been given out.
    last_id: i32,
}

impl Fitter<'_> {
    /// The fields of the table's group `own`, and then those that only `input` has.
    fn fit_fields(&mut self, own: &Type, input: &Input, pairing: Pairing) -> Result<Vec<TypePtr>> {
        let (ours, theirs) = (own.get_fields(), input.field.get_fields());
        let mut fields = Vec::new();
        for (index, field) in ours.iter().enumerate() {
            fields.push(match pairing.partner(index, ours, theirs) {
                Some(partner) => self.fit(field, own, &input.inner(partner, pairing))?,
                None if repetition(field) == Repetition::OPTIONAL => field.clone(),
                None => {
                    let path = input.path_of(field.name());
                    let what =
                        format!("the table requires column `{path}`, and the input lacks it");
                    return Err(Fault::Refused(what));
                }
            });
        }
        for index in (0..theirs.len()).filter(|&it| pairing.partner(it, theirs, ours).is_none()) {
            self.add(&input.inner(index, pairing), &mut fields)?;
        }
        Ok(fields)
    }

    fn fit(&mut self, own: &TypePtr, parent: &Type, input: &Input) -> Result<TypePtr> {
        if let Some(pairing) = Pairing::shared(own, input.field, [Some(parent), input.parent]) {
            let fields = self.fit_fields(own, input, pairing)?;
            return rebuild(own, repetition(own), Some(fields));
        }
        let is_single = |it: &Type| it.is_primitive() && repetition(it) != Repetition::REPEATED;
        // JSON's strings would keep their quotes, among others that have none.
        let is_json = |it: &Type| logical(it) == Some(LogicalType::Json);
        // Text may spell bytes in hexadecimal or base 64.
        let is_text = |it: &Type| logical(it) == Some(LogicalType::String);
        let fits = is_json(own) == is_json(input.field)
            && (is_text(own) || is_time_of_day(own) || !is_text(input.field))
            && is_single(own)
            && is_single(input.field)
            && Cast::new(input.field, own).is_some();
        if fits || input.needed.is_none() && repetition(own) == Repetition::OPTIONAL {
            return Ok(own.clone());
        }
        if is_json(own) && is_text(input.field) {
            return Err(Fault::Refused(format!(
                "column `{}` holds JSON in the table, and the input has strings, which may or may not. If they do, as \
                 in an export of the table, write the files again with that column cast to JSON, as DuckDB can",
                input.path
            )));
        }
        if own.is_group() && is_json(input.field) {
            return Err(Fault::Refused(format!(
                "column `{0}` has fields of its own in the table, but the input's values are of mixed kinds, or have \
         over 200 names in all. Name the fields to keep in --select, or leave `{0}` out with --drop",
                input.path
            )));
        }
        // `--type` reaches only the single values at the top level of Parquet, and gives no bytes or times of day.
        let way = Fixed::of(own).map(|it| it.column_type).filter(|&it| {
            let is_cast = Cast::new(&Typed::given(it, "value", is_utc(own)).field, own).is_some();
            is_cast
                && !is_json(own)
                && is_single(own)
                && is_single(input.field)
                && input.path == input.field.name()
        });
        let way = way.map(|it| {
            format!(
                "To read each value as that type, pass --type {}. ",
                word!("{}={it}", input.path)
            )
        });
        Err(Fault::Refused(format!(
            "column `{}` is `{}` in the table, which cannot hold the input's `{}`. {}Otherwise change the table's \
     column, or leave this one out with --drop",
            input.path,
            describe(own),
            describe(input.field),
            way.unwrap_or_default()
        )))
    }

    /// Adds the table's new field for `input` to its `siblings`.
    fn add(&mut self, input: &Input, siblings: &mut Vec<TypePtr>) -> Result<()> {
        let name = input.field.name();
        if is_dropped(input.field) || Meaning::of(input.field) == Meaning::Null {
            return Ok(());
        }
        // An option names no elements on its way, and Iceberg names them without their `list` or `key_value`.
        let plain = |path: &str| {
            path.to_lowercase()
                .replace(".list.element", "")
                .replace(".list.item", "")
                .replace(".element", "")
                .replace(".key_value.", ".")
        };
        if let Some(name) = self
            .target
            .withheld
            .iter()
            .find(|it| plain(it) == plain(&input.path))
        {
            return Err(Fault::Refused(withheld(self.target, name)));
        }
        if is_untyped(input.field) {
            return Err(input.untyped());
        }
        if name.is_empty() {
            let outer = input.path.trim_end_matches('.');
            return Err(Fault::Refused(match outer {
                "" => format!("{EMPTY_NAME}. Rename it, or name the others in --select"),
                _ => format!(
                    "in `{outer}`, {EMPTY_NAME}. Rename it, or name the others in --select. For text, {} keeps them all",
                    format_args!("--type {}", word!("{outer}=json"))
                ),
            }));
        }
        if siblings.iter().any(|it| is_same_name(it.name(), name)) {
            return Err(Fault::Refused(format!(
                "two columns are called `{}`, if case is ignored as most engines do. Rename one",
                input.path
            )));
        }
        siblings.push(self.new_field(name, Repetition::OPTIONAL, input)?);
        Ok(())
    }

    fn new_field(&mut self, name: &str, presence: Repetition, input: &Input) -> Result<TypePtr> {
        if repetition(input.field) == Repetition::REPEATED {
            return Err(input.unsupported());
        }
        self.last_id += 1;
        let id = Some(self.last_id);
        if input.field.is_primitive() {
            let leaf = nearest_leaf(input.field).ok_or_else(|| input.unsupported())?;
            return rebuild_as(name, &leaf, presence, None, id);
        }
        let mut fields = Vec::new();
        match logical(input.field) {
            None => (0..input.field.get_fields().len())
                .try_for_each(|at| self.add(&input.inner(at, Pairing::ByName), &mut fields))?,
            Some(LogicalType::List) => {
                fields.push(self.new_entries("list", &["element"], input)?)
            }
            Some(LogicalType::Map) => {
                fields.push(self.new_entries("key_value", &["key", "value"], input)?);
            }
            Some(_) => return Err(input.unsupported()),
        }
        // Some writers have only the older kind of annotation.
        let group = Type::group_type_builder(name).with_logical_type(logical(input.field));
        rebuild_as(name, &group.build()?, presence, Some(fields), id)
    }

    /// The repeated group inside the list or map `input`, with the `names` that Iceberg gives its fields.
    fn new_entries(&mut self, name: &str, names: &[&str], input: &Input) -> Result<TypePtr> {
        let is_standard = matches!(input.field.get_fields(), [only] if only.is_group()
            && Pairing::of(only, Some(input.field)) == Pairing::ByPosition
            && only.get_fields().len() == names.len());
        if !is_standard {
            return Err(input.unsupported());
        }
        let entries = input.inner(0, Pairing::ByPosition);
        let fields = names.iter().enumerate().map(|(at, &name)| {
            let presence = match name {
                "key" => Repetition::REQUIRED,
                _ => Repetition::OPTIONAL,
            };
            self.new_field(name, presence, &entries.inner(at, Pairing::ByPosition))
        });
        let group = Type::group_type_builder(name).with_repetition(Repetition::REPEATED);
        let group = group.with_fields(fields.collect::<Result<_>>()?);
        Ok(Arc::new(group.build()?))
    }
}

/// The type of Iceberg's that holds the values of the leaf `field`, if there is one.
pub(super) fn nearest_leaf(field: &Type) -> Option<Type> {
    use LogicalType::{Bson, Date, Decimal, Enum, Float16, Integer, Json, Time, Timestamp};
    use LogicalType::{Unknown, Uuid};
    let of = |physical| Type::primitive_type_builder("", physical);
    let annotated = |physical, logical| of(physical).with_logical_type(Some(logical));
    let micros = |is_utc| LogicalType::timestamp(is_utc, TimeUnit::MICROS);
    let decimal = |precision, scale| {
        let (physical, length) = decimal_storage(precision);
        let field = annotated(physical, LogicalType::decimal(scale, precision));
        field
            .with_length(length)
            .with_precision(precision)
            .with_scale(scale)
    };
    let nearest = match logical(field) {
        None if physical(field) == Some(Physical::INT96) => {
            annotated(Physical::INT64, micros(true))
        }
        None if Meaning::of(field) == Meaning::Unordered => return None,
        own @ (None | Some(Date | Json | Uuid)) => {
            let is_fixed = physical(field) == Some(Physical::FIXED_LEN_BYTE_ARRAY);
            let length = stored_bytes(field).filter(|_| is_fixed);
            of(physical(field)?)
                .with_logical_type(own)
                .with_length(length.map_or(-1, |it| it as i32))
        }
        Some(LogicalType::String | Enum | Unknown) => {
            annotated(Physical::BYTE_ARRAY, LogicalType::String)
        }
        Some(Bson) => of(Physical::BYTE_ARRAY),
        Some(Integer(it)) if it.bit_width < 32 => of(Physical::INT32),
        Some(Integer(it)) if it.bit_width == 32 => of(Physical::INT64),
        Some(Integer(_)) => decimal(20, 0),
        Some(Decimal(it)) if it.precision <= DECIMAL_DIGITS.into() => {
            decimal(it.precision, it.scale)
        }
        Some(Float16) => of(Physical::DOUBLE),
        Some(Time(it)) if it.unit == TimeUnit::MICROS => {
            annotated(Physical::INT64, LogicalType::time(false, TimeUnit::MICROS))
        }
        Some(Timestamp(_)) => annotated(Physical::INT64, micros(is_utc(field))),
        Some(_) => return None,
    };
    nearest.build().ok()
}
