//! The types of the columns that [folders](crate::folders) give, and adding them to Parquet rows.
//!
//! The values of one column are taken as a file of CSV with one field, so they get the type, and
//! the datums, that any other text would.

use std::collections::BTreeSet;
use std::ops::Range;

use parquet::basic::{LogicalType, Repetition};
use parquet::schema::types::{Type, TypePtr};
use skysort_core::table::key::Timestamp;
use skysort_core::table::{
    ColumnType, Dialect, FolderColumn, Format, GivenType, KeyRequest, KeyType, Request, Table,
    is_same_name,
};
use skysort_core::word;

use super::cast::is_utc;
use super::datum::{ID_BYTES, Leaf};
use super::fault::{Fault, Result};
use super::guessed::has_no_strings;
use super::hints::{Hint, Hints};
use super::keys::natural_type;
use super::meaning::{Meaning, describe, logical};
use super::profile::{Seen, of_input};
use super::schema::{Schema, stored_bytes};
use super::target::columns_of;
use super::union::rebuild;
use super::{Converter, Profiler, from_text, notes};
use crate::folders::{Folder, Values, unpadded};
use crate::types::given::typed_twice;
use crate::types::{self, Types};
use crate::{Error, Listing};

/// The column called `name` that has these `values`. It has the type that files have it as, if that
/// is `known`, and the values fit it and stay distinct. So `month=01` joins the integers of an
/// earlier result, unless there is a `month=1` too. Values that no type keeps apart are text.
pub(crate) fn column(
    name: &str,
    values: &BTreeSet<String>,
    known: Option<ColumnType>,
) -> std::result::Result<FolderColumn, Error> {
    for given in [known, None] {
        if let Ok(column) = column_of_type(name, values, given)
            && keeps_apart(&column, values)?
        {
            return Ok(column);
        }
    }
    column_of_type(name, values, Some(ColumnType::Text))
}

/// Whether no two of `values` are the same in `column`.
fn keeps_apart(
    column: &FolderColumn,
    values: &BTreeSet<String>,
) -> std::result::Result<bool, Error> {
    let (mut typed, mut datums) = (Typed::new(column)?, BTreeSet::new());
    let is_float = matches!(Meaning::of(&typed.field), Meaning::Float { .. });
    for value in values {
        // As a key, -0 is 0.
        let is_zero = is_float && value.parse() == Ok(0.0);
        datums.insert(typed.datum(Some(if is_zero { "0" } else { value }))?);
    }
    Ok(datums.len() == values.len())
}

/// As [`column()`], but all the values must fit a `given` type.
pub(crate) fn column_of_type(
    name: &str,
    values: &BTreeSet<String>,
    given: Option<ColumnType>,
) -> std::result::Result<FolderColumn, Error> {
    let (name, mut table) = (name.to_owned(), one_field(name));
    table.types.extend(given.map(|column_type| GivenType {
        name: name.clone(),
        column_type,
    }));
    let mut profiler = Profiler::new(&table);
    for value in values {
        let outcome = profiler.add(&record(Some(value)));
        outcome.map_err(|what| Error::Input(format!("the folder {name}={value}: {what}")))?;
    }
    let profile = profiler.take();
    Ok(FolderColumn {
        name,
        profile,
        is_literal: false,
        is_early: values.iter().any(|value| is_early(value)),
        has_null_word: false,
        constant: None,

        is_field: false,
        has_implied_type: false,
    })
}

/// Whether `value` is a time before 1900.
fn is_early(value: &str) -> bool {
    ("0".."1900").contains(&value.trim_start()) && Timestamp::parse(value.as_bytes()).is_some()
}

/// The columns that the folders of `listing` give to Parquet `files` with these schemas, as `request` asks. The parts of
/// results come with their hints.
pub(super) fn columns<'a>(
    listing: &Listing,
    files: impl Iterator<Item = (&'a Schema, Option<&'a Hints>)> + Clone,
    request: &Request,
) -> std::result::Result<Vec<FolderColumn>, Error> {
    let of_table = request
        .target
        .as_deref()
        .map(columns_of)
        .transpose()
        .map_err(of_input)?
        .unwrap_or_default();
    let columns = listing.folders.all.iter().map(|folder| {
        let Folder { name, values, .. } = folder;
        let is_open = has_no_strings(listing, name)?;
        let own = files.clone().find_map(|(schema, hints)| {
            let is_stopgap = |field: &Type| {
                let leaf = schema.find(std::slice::from_ref(name)).map(|it| it.leaf);
                logical(field) == Some(LogicalType::String)
                    && hints.zip(leaf).and_then(|(hints, leaf)| hints.0.get(&leaf))
                        == Some(&Hint::NoValues)
            };
            // Nulls are stored as strings for want of a type, and give the folders none.
            find(schema, name).filter(|it| !(is_open && is_stopgap(it)))
        });
        let mut types = request
            .types
            .iter()
            .filter(|it| is_same_name(&it.name, name));
        let given = types.next();
        if types.next().is_some() {
            return Err(Error::Input(typed_twice(name)));
        }
        let is_text_key =
            |key: &KeyRequest| key.key_type == Some(KeyType::Text) && is_same_name(&key.name, name);
        // A table gives its own types to folders, and the files' columns are fitted to those later.
        let is_fitted = !of_table.is_empty();
        let in_table = of_table.iter().find(|it| is_same_name(it.name(), name));
        let column = match (own, given.filter(|_| own.is_none() || !is_fitted)) {
            (Some(own), None) => column_beside(own, folder),
            (Some(own), Some(given))
                if request.target.is_some() && column_type(own) == Some(given.column_type) =>
            {
                column_beside(own, folder)
            }
            (Some(_), Some(_)) => Err(Error::Input(format!(
                "the files have a column `{name}`, which keeps its type. Leave out its --type"
            ))),
            // No given type is that of a float of 32 bits.
            (None, _)
                if let Some(field) =
                    in_table.filter(|it| Meaning::of(it) == Meaning::Float { bytes: 4 }) =>
            {
                column_beside(field, folder)
            }
            (None, Some(given)) => {
                // Beside a time in UTC, those without an offset are in UTC too.
                let is_time = matches!(
                    given.column_type,
                    ColumnType::Timestamp | ColumnType::TimestampMicros
                );
                let zoned = in_table
                    .filter(|it| is_time && is_utc(it))
                    .map(|_| "2000-01-01T00:00:00Z".to_owned());
                column_of_type(
                    name,
                    &values.iter().cloned().chain(zoned).collect(),
                    Some(given.column_type),
                )
            }
            (None, None) => {
                let is_text = folder.is_text || request.keys.iter().any(is_text_key);
                column(name, values, is_text.then_some(ColumnType::Text))
            }
        };
        Ok(FolderColumn {
            has_null_word: folder.has_null_word,
            constant: folder.constant(),
            is_field: files.clone().any(|it| find(it.0, name).is_some()),
            ..column?
        })
    });
    columns.collect()
}

/// The column that `folder` gives, beside files that have it as their `own`.
fn column_beside(own: &TypePtr, folder: &Folder) -> std::result::Result<FolderColumn, Error> {
    let (name, values) = (own.name(), &folder.values);
    // A result's partitions keep their values, so that its files and the others widen or disagree as any do.
    let is_like = |stored: &ColumnType| match column_type(own) {
        Some(ColumnType::Boolean) => *stored == ColumnType::Boolean,
        _ => *stored != ColumnType::Boolean && stored.key_type() == natural_type(Meaning::of(own)),
    };
    if let Some(stored) = folder
        .stored
        .filter(|it| !values.is_empty() && !is_like(it))
    {
        return column(name, values, Some(stored));
    }
    let is_single = Meaning::of(own) == Meaning::Float { bytes: 4 };
    if integers(own).is_some() && folder.may_be(ColumnType::Int64)
        || is_single && folder.may_be(ColumnType::Double)
    {
        let field = rebuild(own, Repetition::OPTIONAL, None);
        let schema = field.and_then(|field| Schema::new(vec![field], Vec::new())?.to_text());
        let column = FolderColumn {
            name: name.to_owned(),
            profile: Seen::Schemas(vec![schema.map_err(of_input)?]).into_profile(),
            is_literal: false,
            is_early: false,
            has_null_word: false,
            constant: None,

            is_field: false,
            has_implied_type: false,
        };
        if keeps_apart(&column, values).unwrap_or(false) {
            return Ok(column);
        }
    }
    // `12E3` and `+44` may be codes, and a double must not round.
    let is_plain = |value: &String| {
        let types = Types::OF_COLUMN.fitting(unpadded(value).as_bytes());
        value.is_empty() || types.has(types::Type::Double)
    };
    let is_digits = |value: &String| {
        value
            .bytes()
            .all(|it| matches!(it, b'0'..=b'9' | b'.' | b'-'))
    };
    let keeps_values = |known: &ColumnType| match known {
        ColumnType::Double => folder.may_be(ColumnType::Double) && values.iter().all(is_plain),
        ColumnType::Decimal { .. } => {
            folder.may_be(ColumnType::Double) && values.iter().all(is_digits)
        }
        // A date has no room for an offset.
        ColumnType::Date => values.iter().all(|value| {
            Timestamp::parse(value.as_bytes()).is_none_or(|it| it.offset_seconds.unwrap_or(0) == 0)
        }),
        _ => true,
    };
    column(name, values, column_type(own).filter(keeps_values))
}

/// The type that gives text the values of `field`, if there is one and they are not integers.
fn column_type(field: &Type) -> Option<ColumnType> {
    match (Meaning::of(field), logical(field)) {
        (_, Some(LogicalType::Decimal(it))) => format!("decimal({},{})", it.precision, it.scale)
            .parse()
            .ok(),
        (Meaning::Bytes, _) => Some(ColumnType::Text),
        (Meaning::Unsigned, None) => Some(ColumnType::Boolean),
        (Meaning::Float { bytes: 8 }, _) => Some(ColumnType::Double),
        (Meaning::Date, _) => Some(ColumnType::Date),
        (Meaning::Timestamp { .. } | Meaning::Int96, _) => Some(ColumnType::Timestamp),
        _ => None,
    }
}

/// The type that its values have given to `column`, if `--type` has a name for that.
pub fn folder_type(column: &FolderColumn) -> std::result::Result<Option<ColumnType>, Error> {
    let typed = Typed::new(column)?;
    Ok(column_type(&typed.field).or(typed.is_integer().then_some(ColumnType::Int64)))
}

/// Whether any of the folders that gave `column` had a value.
pub(crate) fn has_values(column: &FolderColumn) -> bool {
    let seen = Seen::parse(&column.profile).ok().flatten();
    let is_in = |fields| from_text::has_values(fields, std::slice::from_ref(&column.name));
    seen.as_ref()
        .is_some_and(|it| it.fields().is_none_or(is_in))
}

/// The values that `field` can have, if they are integers.
fn integers(field: &Type) -> Option<Range<i128>> {
    let (bits, is_signed) = match (logical(field), Meaning::of(field)) {
        (Some(LogicalType::Integer(it)), _) => (it.bit_width as usize, it.is_signed),
        (None, Meaning::Signed { bytes, .. }) => (8 * bytes, true),
        _ => return None,
    };
    let count = 1 << bits;
    Some(if is_signed {
        -count / 2..count / 2
    } else {
        0..count
    })
}

/// The float of 32 bits that prints as `value`, but for zeros at the end of its fraction.
fn single(value: &str) -> Option<f32> {
    let float: f32 = value.parse().ok()?;
    let trimmed = match value.contains('.') {
        true => value.trim_end_matches('0').trim_end_matches('.'),
        false => value,
    };
    (float.is_finite() && trimmed == float.to_string()).then_some(float)
}

fn find<'a>(schema: &'a Schema, name: &str) -> Option<&'a TypePtr> {
    (schema.columns().iter()).find(|own| is_same_name(own.name(), name))
}

fn one_field(name: &str) -> Table {
    Table {
        dialect: Some(Dialect {
            separator: ',',
            names: vec![name.to_owned()],
            ..Dialect::default()
        }),
        output: Format::Parquet,
        ..Table::new(Format::Csv)
    }
}

fn record(value: Option<&str>) -> Vec<u8> {
    let quoted = |value: &str| format!("\"{}\"", value.replace('"', "\"\""));
    value.map(quoted).unwrap_or_default().into_bytes()
}

/// A folder column as Parquet has it.
pub(crate) struct Typed {
    pub(super) field: TypePtr,
    /// Nothing if `field` is the files' own, which has integers of some size or floats of 32 bits.
    converter: Option<Converter>,
}

impl Typed {
    pub fn new(column: &FolderColumn) -> std::result::Result<Self, Error> {
        let table = one_field(&column.name);
        let seen = Seen::of(&table, &column.profile)?;
        let is_text = !matches!(seen, Seen::Schemas(_));
        let converter = is_text.then(|| Converter::new(&table, &column.profile));
        Ok(Self {
            field: seen.schema()?.columns()[0].clone(),
            converter: converter.transpose()?,
        })
    }

    pub fn is_integer(&self) -> bool {
        integers(&self.field).is_some_and(|it| it.start < 0)
    }

    pub fn is_text(&self) -> bool {
        matches!(Meaning::of(&self.field), Meaning::Bytes | Meaning::Null)
    }

    pub(super) fn datum(&mut self, value: Option<&str>) -> std::result::Result<Vec<u8>, Error> {
        if let Some(converter) = &mut self.converter {
            let row = converter.convert(&record(value))?;
            return Ok(row.expect("text is converted")[ID_BYTES..].to_vec());
        }
        let Some(value) = value.filter(|value| !value.is_empty()) else {
            return Ok(vec![0]);
        };
        let fits = |number: &i128| integers(&self.field).is_some_and(|all| all.contains(number));
        let unfit = || Error::Input(format!("{value} is not `{}`", describe(&self.field)));
        let number = match Meaning::of(&self.field) {
            Meaning::Float { .. } => single(value).map(|it| it.to_bits().into()),
            _ => value.parse().ok().filter(fits),
        };
        let number = number.ok_or_else(unfit)?;
        let unused = 64 - 8 * stored_bytes(&self.field).expect("numbers have a size");
        let mut datum = Vec::new();
        Leaf::TOP_LEVEL.put_number((number as u64) << unused >> unused, &mut datum);
        Ok(datum)
    }
}

/// The columns that the files with one schema lack, and get from their folders.
pub(super) struct Missing {
    missing: Vec<Typed>,
    /// All the columns that folders give.
    columns: Vec<FolderColumn>,
    /// Whether Spark would move the early dates of the files' rows.
    is_legacy: bool,
}

impl Missing {
    /// Those of the `columns` that `own` lacks, and the schema in which they follow its own. The
    /// values of its `modern` columns are right in either of Spark's calendars.
    pub fn new(
        columns: &[FolderColumn],
        mut own: Schema,
        modern: &[String],
    ) -> Result<(Self, Schema)> {
        let missing = columns.iter().filter(|it| find(&own, &it.name).is_none());
        let added = missing.clone().filter(|it| !it.is_early).map(|it| &it.name);
        let modern = notes::of_either_calendar(modern.iter().chain(added).map(String::as_str));
        let missing = missing.map(|column| Typed::new(column).map_err(Fault::from));
        let missing: Vec<Typed> = missing.collect::<Result<_>>()?;
        let is_legacy = notes::has_legacy_calendar(&own.notes);
        let columns = columns.to_vec();
        if missing.is_empty() {
            own.notes.extend(modern);
            return Ok((
                Self {
                    missing,
                    columns,
                    is_legacy,
                },
                own,
            ));
        }
        let fields = missing.iter().map(|typed| typed.field.clone());
        let all = own.columns().iter().cloned().chain(fields).collect();
        let mut schema = own.with_columns(all)?;
        schema.notes.extend(modern);
        Ok((
            Self {
                missing,
                columns,
                is_legacy,
            },
            schema,
        ))
    }

    /// The datum that each has in every row of the file at `path`.
    pub fn datums(&mut self, path: &str) -> Result<Vec<Vec<u8>>> {
        let datums = self.missing.iter_mut().map(|typed| {
            let values = Values::in_path(path)?.with_nulls(&self.columns);
            let (name, value) = (typed.field.name(), values.get(typed.field.name()));
            let is_time = natural_type(Meaning::of(&typed.field)) == Some(KeyType::Timestamp);
            if let Some(early) = value.filter(|it| self.is_legacy && is_time && is_early(it)) {
                return Err(Fault::Refused(format!(
                    "the file is in Spark's legacy calendar, in which the folder {name}={early} \
                     would be another time. Pass --type {}",
                    word!("{name}=text")
                )));
            }
            Ok(typed.datum(value)?)
        });
        datums.collect()
    }
}
