//! The types of the columns that [folders](crate::folders) give, and adding them to Parquet rows.
//!
//! [`column`] settles a folder's type once, for files of every format. Rows then get its values spelt as that type.

use std::collections::BTreeSet;

use parquet::basic::{LogicalType, Repetition};
use parquet::schema::types::{Type, TypePtr};
use skysort_core::table::key::Timestamp;
use skysort_core::table::{
    ColumnType, Description, FolderColumn, KeyRequest, KeyType, Profile, Request, is_same_name,
};
use skysort_core::word;

use super::cast::Cast;
use super::datum::{Entry, Leaf, NULL_DATUM};
use super::fault::{Fault, Result};
use super::from_text::{Fields, Fixed, Scalar, Shape};
use super::hints::{Hint, Hints};
use super::keys::natural_type;
use super::meaning::{Meaning, column_type, logical};
use super::notes;
use super::profile::{Seen, of_input};
use super::schema::Schema;
use super::target::column_in;
use super::union::rebuild_as;
use crate::folders::{Folder, Values, is_digit, unpadded};
use crate::types::given::{self, typed_twice};
use crate::types::{Types, value};
use crate::{Error, Listing};

/// The column called `name` that `folder` gives. Its type is the first of:
///
/// 1. the `given` one, which takes any spelling;
/// 2. that of the Iceberg table in `request`, which the values must fit;
/// 3. the one that files have as their `own`, or that a result has left to its folders, if the values fit it;
/// 4. the one that the values show.
///
/// In the last two the values must stay distinct, and are otherwise text.
pub(crate) fn column(
    folder: &Folder,
    name: &str,
    request: &Request,
    given: Option<ColumnType>,
    own: Option<TypePtr>,
) -> std::result::Result<FolderColumn, Error> {
    let (values, in_table) = (&folder.values, column_in(request.target.as_deref(), name));
    let is_told = request.types.iter().any(|it| is_same_name(&it.name, name));
    let fixed = in_table
        .as_deref()
        .and_then(Fixed::of)
        .filter(|_| !is_told && request.edits.keeps(name));
    let profile = match (given, fixed.zip(in_table.as_deref())) {
        (Some(given), _) => {
            let mut shape = shape_of(name, values, Some(given))?;
            in_table.iter().for_each(|it| shape.take_zone(it));
            of_shape(name, shape)
        }
        (None, Some((fixed, field))) => {
            if let Some(value) = values.iter().find(|it| !fixed.fits_folder(it.as_bytes())) {
                return Err(Error::Input(format!(
                    "the table has `{name}` as {fixed}, so the folder {name}={value} would lose its spelling, or does \
                     not fit. Leave it out with --exclude, or if only its value matters, pass --type {}",
                    word!("{name}={}", fixed.column_type)
                )));
            }
            of_field(name, field)?
        }
        (None, None) => {
            // A result's partitions keep their values, so that its files and the others widen or disagree as any do.
            let left = folder.stored.filter(|_| !values.is_empty());
            let is_like = |own: &TypePtr| {
                left.is_none_or(|it| column_type(own).and_then(|own| own.widen(it)).is_some())
            };
            let known = own.filter(is_like).or(folder.stored.map(field_of));
            // `01` may be a month, unless `1` could be a value beside it.
            let is_code = |it: &String| unpadded(it) != it && values.iter().any(|it| is_digit(it));
            let fits = |fixed: Fixed| {
                fixed.column_type == ColumnType::Text
                    || values
                        .iter()
                        .all(|it| fixed.fits_field(unpadded(it).as_bytes()) && !is_code(it))
            };
            match known
                .filter(|it| Fixed::of(it).is_some_and(fits))
                .map(|it| of_field(name, &it))
                .transpose()?
            {
                Some(profile) if keeps_apart(&profile, values) => profile,
                _ => shown(name, values)?,
            }
        }
    };
    Ok(FolderColumn {
        name: name.to_owned(),
        profile,
        is_early: values.iter().any(|value| is_early(value)),
        has_null_word: folder.has_null_word,
        constant: folder.constant(),
        of_results: folder.of_results.clone(),
        ..FolderColumn::default()
    })
}

/// The profile of a column with these `values`, if nothing else gives it a type.
fn shown(name: &str, values: &BTreeSet<String>) -> std::result::Result<Profile, Error> {
    let profile = of_shape(name, shape_of(name, values, None)?);
    Ok(match keeps_apart(&profile, values) {
        true => profile,
        false => of_shape(name, Shape::given(ColumnType::Text)),
    })
}

/// Whether there are `values`, and by themselves they are all numbers, all times or all booleans. Codes such as `007`
/// are none of those.
pub(crate) fn are_typed(values: &BTreeSet<String>) -> std::result::Result<bool, Error> {
    Ok(!Typed::of(&shown("value", values)?)?.is_text())
}

/// The shape of a column with these `values`, all of which must fit any `given` type.
fn shape_of(
    name: &str,
    values: &BTreeSet<String>,
    given: Option<ColumnType>,
) -> std::result::Result<Shape, Error> {
    let mut shape = given.map_or(Shape::Null, Shape::given);
    for value in values.iter().filter(|it| !it.is_empty()) {
        let Some(given) = given else {
            shape.add_field(value.as_bytes());
            continue;
        };
        shape.narrow(|types| types & given::fitting(given, value.as_bytes(), false));
        if shape == Shape::Given(given, Types::NONE) {
            let what = given::misfit(name, given, value.as_bytes());
            return Err(Error::Input(format!("the folder {name}={value}: {what}")));
        }
    }
    Ok(shape)
}

fn of_shape(name: &str, shape: Shape) -> Profile {
    Seen::Fields(Fields::from_iter([(name.to_owned(), shape)])).into_profile()
}

fn of_field(name: &str, field: &Type) -> std::result::Result<Profile, Error> {
    if matches!(
        column_type(field),
        Some(ColumnType::Text | ColumnType::Json)
    ) {
        return Ok(of_shape(name, Shape::given(ColumnType::Text)));
    }
    let field = rebuild_as(name, field, Repetition::OPTIONAL, None, None);
    let schema = field.and_then(|field| Schema::new(vec![field], Vec::new())?.to_text());
    Ok(Seen::Schemas(vec![schema.map_err(of_input)?]).into_profile())
}

/// A field of this `column_type`.
pub(crate) fn field_of(column_type: ColumnType) -> TypePtr {
    Typed::given(column_type, "value", false).field
}

/// Whether all the `values` fit a column with this `profile`, and no two are the same there.
fn keeps_apart(profile: &Profile, values: &BTreeSet<String>) -> bool {
    let Ok(typed) = Typed::of(profile) else {
        return false;
    };
    // As a key, -0 is 0.
    let is_zero = |it: &str| {
        matches!(Meaning::of(&typed.field), Meaning::Float { .. }) && it.parse() == Ok(0.0)
    };
    let datums = values
        .iter()
        .map(|it| typed.datum(Some(if is_zero(it) { "0" } else { it })));
    (datums.collect::<Option<BTreeSet<_>>>()).is_some_and(|it| it.len() == values.len())
}

/// Whether `value` is a time before 1900.
fn is_early(value: &str) -> bool {
    ("0".."1900").contains(&value.trim_start()) && Timestamp::parse(value.as_bytes()).is_some()
}

/// Whether `request` sorts the column `name` as text, so that Parquet must store it so.
pub(crate) fn is_text_key(request: &Request, name: &str) -> bool {
    let is_it =
        |key: &KeyRequest| key.key_type == Some(KeyType::Text) && is_same_name(&key.name, name);
    request.keys.iter().any(is_it)
}

/// The columns that the folders of `listing` give to Parquet `files` with these schemas and hints, as `request` asks.
pub(super) fn columns<'a>(
    listing: &Listing,
    files: impl Iterator<Item = (&'a Schema, &'a Hints)> + Clone,
    request: &Request,
) -> std::result::Result<Vec<FolderColumn>, Error> {
    let columns = listing.folders.all.iter().map(|folder| {
        let own = files.clone().find_map(|(schema, hints)| {
            let found = schema.find(std::slice::from_ref(&folder.name))?;
            // Nulls are stored as strings for want of a type, and give the folders none.
            let is_stopgap = logical(found.field) == Some(LogicalType::String)
                && hints.0.get(&found.leaf) == Some(&Hint::NoValues);
            find(schema, &folder.name).filter(|_| !is_stopgap).cloned()
        });
        let name = own
            .as_ref()
            .map_or(folder.name.clone(), |it| it.name().to_owned());
        let mut types = request
            .types
            .iter()
            .filter(|it| is_same_name(&it.name, &name));
        let given = types.next().map(|it| it.column_type);
        if types.next().is_some() {
            return Err(Error::Input(typed_twice(&name)));
        }
        let is_field = files.clone().any(|it| find(it.0, &name).is_some());
        let earlier = listing
            .results
            .iter()
            .filter(|_| is_field)
            .find_map(|it| it.folder_column(&name));
        let own = (own.or(earlier.map(Typed::new).transpose()?.map(|it| it.field)))
            .or(is_text_key(request, &name).then(|| field_of(ColumnType::Text)));
        Ok(FolderColumn {
            is_field,
            ..column(folder, &name, request, given, own)?
        })
    });
    columns.collect()
}

/// The shape that the values of its folders have given to `column`, unless it has the type of other files or of a table.
pub(super) fn shape(column: &FolderColumn) -> Option<Shape> {
    let seen = Seen::parse(&column.profile).ok()??;
    Some(seen.fields()?.0.first()?.1.clone())
}

/// Whether any of the folders that gave `column` had a value.
pub(crate) fn has_values(column: &FolderColumn) -> bool {
    shape(column) != Some(Shape::Null)
}

/// Whether the result `table`, which has this `profile`, may have a value in its column `name`. If not, that column's
/// type is only a stopgap.
pub(crate) fn has_stored_values(table: &Description, profile: &Profile, name: &str) -> bool {
    let is_hollow = || {
        let schema = Seen::of(table, profile).ok()?.schema().ok()?;
        let hints = Seen::parse(profile).ok()??.hints_of_result();
        Some(hints.0.get(&schema.find(&[name.to_owned()])?.leaf) == Some(&Hint::NoValues))
    };
    is_hollow() != Some(true)
}

fn find<'a>(schema: &'a Schema, name: &str) -> Option<&'a TypePtr> {
    (schema.columns().iter()).find(|own| is_same_name(own.name(), name))
}

/// A column whose values are written as text, as Parquet has it.
pub(crate) struct Typed {
    pub field: TypePtr,
    /// What reads a value.
    scalar: Scalar,
    /// What then gives it the type of `field`, if that is other files' or a table's.
    cast: Option<Cast>,
}

impl Typed {
    pub fn new(column: &FolderColumn) -> std::result::Result<Self, Error> {
        Self::of(&column.profile)
    }

    fn of(profile: &Profile) -> std::result::Result<Self, Error> {
        let unfit = || Error::Input("a folder's column has no type for text".to_owned());
        let seen = Seen::parse(profile)?.ok_or_else(unfit)?;
        let field = seen.schema()?.columns()[0].clone();
        if let Some(scalar) = seen.fields().and_then(|it| it.0[0].1.scalar()) {
            return Ok(Self {
                field,
                scalar,
                cast: None,
            });
        }
        let wide = match Fixed::of(&field).ok_or_else(unfit)? {
            fixed if fixed.column_type == ColumnType::Int64 => {
                Self::given(ColumnType::widest_decimal(0), "value", false)
            }
            fixed => Self::given(fixed.column_type, "value", fixed.is_utc),
        };
        let cast = Some(Cast::new(&wide.field, &field).ok_or_else(unfit)?);
        Ok(Self {
            field,
            cast,
            ..wide
        })
    }

    /// The column called `name` that has the `given` type. Any times have a zone if it `is_utc`.
    pub(super) fn given(given: ColumnType, name: &str, is_utc: bool) -> Self {
        let scalar = Scalar::new(given::types(given).with_zone(is_utc), Some(given));
        let field = scalar.field(name).expect("every type has a field").into();
        Self {
            field,
            scalar,
            cast: None,
        }
    }

    pub fn is_integer(&self) -> bool {
        column_type(&self.field) == Some(ColumnType::Int64)
            && Meaning::of(&self.field) != Meaning::Unsigned
    }

    pub fn is_text(&self) -> bool {
        matches!(Meaning::of(&self.field), Meaning::Bytes | Meaning::Null)
    }

    /// The type of the figures that it has from other files or from a table, if it has such.
    pub fn declared(&self) -> Option<ColumnType> {
        self.cast.as_ref().and_then(|_| column_type(&self.field))
    }

    /// The datum of `value`, unless that does not fit.
    pub(super) fn datum(&self, value: Option<&str>) -> Option<Vec<u8>> {
        let is_null =
            |it: &&str| !self.is_text() && (it.is_empty() || value::is_null_word(it.as_bytes()));
        let Some(value) = value.filter(|it| !is_null(it)) else {
            return Some(NULL_DATUM.to_vec());
        };
        let (mut wide, mut datum) = (Vec::new(), Vec::new());
        self.scalar
            .put(value.as_bytes(), Leaf::TOP_LEVEL, &mut wide)?;
        match (&self.cast, Leaf::TOP_LEVEL.take_entry(&mut &wide[..])) {
            (Some(cast), Entry::Value(value)) => cast
                .put(value, Leaf::TOP_LEVEL, &mut datum)
                .ok()
                .map(|()| datum),
            _ => Some(wide),
        }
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
        if !missing.is_empty() {
            let fields = missing.iter().map(|typed| typed.field.clone());
            own = own.with_columns(own.columns().iter().cloned().chain(fields).collect())?;
        }
        own.notes.extend(modern);
        Ok((
            Self {
                missing,
                columns,
                is_legacy,
            },
            own,
        ))
    }

    /// The datum that each has in every row of the file at `path`.
    pub fn datums(&self, path: &str) -> Result<Vec<Vec<u8>>> {
        let datums = self.missing.iter().map(|typed| {
            let values = Values::in_path(path)?
                .with_outside(&self.columns, path)
                .with_nulls(&self.columns);
            let (name, value) = (typed.field.name(), values.get(typed.field.name()));
            let is_time = natural_type(Meaning::of(&typed.field)) == Some(KeyType::Timestamp);
            if let Some(early) = value.filter(|it| self.is_legacy && is_time && is_early(it)) {
                return Err(Fault::Refused(format!(
                    "the file is in Spark's legacy calendar, in which the folder {name}={early} \
                     would be another time. Pass --type {}",
                    word!("{name}=text")
                )));
            }
            let unfit = || {
                format!(
                    "the folder {name}={} does not fit its column's type",
                    value.unwrap_or_default()
                )
            };
            typed.datum(value).ok_or_else(|| Fault::Refused(unfit()))
        });
        datums.collect()
    }
}
