//! What a [`Profile`] holds, and the schema of the result that follows from it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;

use arrow_schema::DataType;
use parquet::basic::LogicalType;
use serde::{Deserialize, Serialize};
use skysort_core::table::{Column, Description, FileProfile, Format, Profile, Table};

use super::drift::Drift;
use super::fault::{self, Fault};
use super::from_text::{self, Causes, Fields};
use super::hints::Hints;
use super::keys::{check_unsampled_strings, check_widened};
use super::layouts::Layouts;
use super::meaning::logical;
use super::notes::{arrow_fields, for_file};
use super::presence;
use super::projection::arranged;
use super::schema::Schema;
use super::target::{check_doubles, fit};
use super::union::{self, Member, Union};
use crate::Error;
use crate::spellings::Spellings;
use crate::transform::Projection;

/// What some rows have shown.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Seen {
    /// The distinct schemas of Parquet files, [as text](Schema::to_text), in the order of the
    /// input.
    Schemas(Vec<String>),
    /// The same, with the hints of the rows that have each, if there are any.
    Hinted(Vec<(String, Hints)>),
    /// What Parquet files that differ add up to: the result's schema, their [`Layouts`], and the result's hints.
    Union {
        schema: String,
        layouts: String,
        #[serde(default)]
        hints: Hints,
    },
    /// The fields of text records.
    Fields(Fields),
    /// Those of records in which two names differ only in case, and the names of their columns.
    Renamed {
        fields: Fields,
        names: Vec<String>,
        /// Those names, in lower case, of which no record has had two spellings. If none of the whole input
        /// has, they become one column.
        #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
        alike: BTreeSet<String>,
    },
    /// What the text of an input has shown, and what that adds up to with its Parquet files.
    Mixed { text: Box<Seen>, all: Box<Seen> },
}

impl Seen {
    /// What `profile` holds. For no rows of `table`, that is the columns that it must have.
    pub fn of(table: &Description, profile: &Profile) -> Result<Self, Error> {
        Ok(Self::parse(profile)?
            .map(Self::without_hints)
            .unwrap_or_else(|| Self::Fields(from_text::least_fields(table))))
    }

    pub fn parse(profile: &Profile) -> io::Result<Option<Self>> {
        let text = Some(profile.lines().0).filter(|text| !text.is_empty());
        Ok(text.map(serde_json::from_str).transpose()?)
    }

    /// That of Parquet files with these distinct `schemas`.
    pub fn of_schemas(schemas: Vec<(String, Hints)>) -> Self {
        match schemas.iter().all(|(_, hints)| hints.0.is_empty()) {
            true => Self::Hinted(schemas).without_hints(),
            false => Self::Hinted(schemas),
        }
    }

    /// That of text with these `fields`, which keep their names unless others are given.
    pub fn of_text(fields: Fields, names: Option<Vec<String>>, alike: BTreeSet<String>) -> Self {
        match names.or_else(|| (!alike.is_empty()).then(|| fields.names())) {
            Some(names) => Self::Renamed {
                fields,
                names,
                alike,
            },
            None => Self::Fields(fields),
        }
    }

    /// The fields of the input's text, if it has any.
    pub fn fields(&self) -> Option<&Fields> {
        match self {
            Self::Fields(fields) | Self::Renamed { fields, .. } => Some(fields),
            Self::Mixed { text, .. } => text.fields(),
            Self::Schemas(_) | Self::Hinted(_) | Self::Union { .. } => None,
        }
    }

    fn fields_mut(&mut self) -> Option<&mut Fields> {
        match self {
            Self::Fields(fields) | Self::Renamed { fields, .. } => Some(fields),
            _ => None,
        }
    }

    /// Each schema with its hints, if this is the profile of Parquet files that have not been added up.
    pub fn hinted(self) -> Option<Vec<(String, Hints)>> {
        match self {
            Self::Hinted(schemas) => Some(schemas),
            Self::Schemas(all) => Some(all.into_iter().map(|it| (it, Hints::default())).collect()),
            _ => None,
        }
    }

    fn without_hints(self) -> Self {
        match self {
            Self::Hinted(schemas) => Self::Schemas(schemas.into_iter().map(|it| it.0).collect()),
            other => other,
        }
    }

    pub fn into_profile(self) -> Profile {
        match self {
            Self::Schemas(schemas) if schemas.is_empty() => Profile::default(),
            seen => Profile(serde_json::to_string(&seen).expect("a profile is plain data")),
        }
    }

    /// Its profile, with these `causes` as the examples.
    pub fn into_profile_with(self, causes: &Causes) -> Profile {
        let is_text = self.fields().is_some();
        let mut profile = self.into_profile();
        if is_text {
            profile.0.push('\n');
            profile.0 += &serde_json::to_string(causes).expect("causes are plain data");
        }
        profile
    }

    /// The schemas of the input's files, if they are Parquet.
    pub fn layouts(&self) -> Result<Layouts, Error> {
        let mut layouts = Layouts::default();
        match self {
            Self::Schemas(all) => {
                for text in all {
                    (Schema::from_text(text).and_then(|it| layouts.add(&it))).map_err(of_input)?;
                }
            }
            Self::Union { layouts, .. } => return Layouts::from_text(layouts).map_err(of_input),
            Self::Mixed { all, .. } => return all.layouts(),
            Self::Hinted(all) => return Self::Hinted(all.clone()).without_hints().layouts(),
            Self::Fields(_) | Self::Renamed { .. } => {}
        }
        Ok(layouts)
    }

    /// The schema of the result.
    pub fn schema(&self) -> Result<Schema, Error> {
        match self {
            Self::Schemas(all) if all.len() == 1 => Schema::from_text(&all[0]).map(for_file),
            Self::Schemas(all) => (all.iter().map(|text| Schema::from_text(text)))
                .collect::<fault::Result<Vec<_>>>()
                .and_then(|schemas| union::of_listed(&schemas)),
            Self::Hinted(all) => return Self::Hinted(all.clone()).without_hints().schema(),
            Self::Mixed { all, .. } => return all.schema(),
            Self::Union { schema, .. } => Schema::from_text(schema),
            Self::Fields(fields) => from_text::schema(fields),
            Self::Renamed { fields, names, .. } => from_text::schema(&fields.renamed(names)),
        }
        .map_err(of_input)
    }
}

/// Whether `profile` is of text records in which the column `name` has nothing but nulls and words for them.
pub(super) fn has_only_nulls(profile: &Profile, name: &str) -> bool {
    let Ok(Some(Seen::Fields(fields) | Seen::Renamed { fields, .. })) = Seen::parse(profile) else {
        return false;
    };
    fields.has_only_nulls(name)
}

/// The spellings of each column of the text in `profile`, by its name in lower case.
pub(crate) fn spellings_of_text(profile: &Profile) -> io::Result<BTreeMap<String, Spellings>> {
    let seen = Seen::parse(profile)?;
    Ok((seen
        .iter()
        .filter_map(Seen::fields)
        .flat_map(Fields::spellings))
    .collect())
}

/// The causes in `profile`. One of Parquet files has none.
pub(super) fn causes(profile: &Profile) -> io::Result<Causes> {
    match profile.lines().1 {
        "" => Ok(Causes::default()),
        text => Ok(serde_json::from_str(text)?),
    }
}

/// The error for a `fault` of the input as a whole.
pub(super) fn of_input(fault: Fault) -> Error {
    match fault {
        Fault::Io(error) => Error::Io(error),
        fault => Error::Input(fault.to_string()),
    }
}

/// Adds `schema`, whose rows have these `hints`, to the distinct `schemas`.
pub(super) fn add_schema(schemas: &mut Vec<(String, Hints)>, schema: &str, hints: Hints) {
    match schemas.iter_mut().rfind(|(known, _)| known == schema) {
        Some((_, known)) => known.merge(&hints),
        None => schemas.push((schema.to_owned(), hints)),
    }
}

/// Those of the `profiles` of files that show something new, and what they all add up to. They are
/// in the order of the input. If the files disagree, the error names them.
pub fn merge_files(
    table: &Table,
    profiles: Vec<FileProfile>,
) -> Result<(Vec<FileProfile>, Profile), Error> {
    if table.format == Format::Parquet {
        let kinds = Kind::all(profiles)?;
        let sum = unite(table, &kinds).map_err(of_input)?.into_profile();
        return Ok((kinds.into_iter().map(Kind::into_profile).collect(), sum));
    }
    match table.has_parquet || table.target.is_some() {
        true => merge_mixed_files(table, profiles),
        false => merge_text_files(table, profiles),
    }
}

/// As [`merge_files`]. The text takes the types of any target and of the Parquet files where it fits those, and then counts
/// as one more file.
fn merge_mixed_files(
    table: &Table,
    profiles: Vec<FileProfile>,
) -> Result<(Vec<FileProfile>, Profile), Error> {
    let is_text = |it: &FileProfile| matches!(Seen::parse(&it.profile), Ok(Some(seen)) if seen.fields().is_some());
    let (of_text, of_parquet) = profiles.into_iter().partition(is_text);
    let (mut telling, sum) = merge_text_files(table, of_text)?;
    let (mut text, mut kinds) = (Seen::of(table, &sum)?, Kind::all(of_parquet)?);
    let (plain, _) = unmarked(table, &kinds).map_err(of_input)?;
    let union = (!plain.is_empty()).then(|| Union::of(plain.iter().map(Kind::member)));
    let union = union.transpose().map_err(of_input)?;
    if let Some(fields) = text.fields_mut() {
        fields.join_table(table).map_err(of_input)?;
        fields.settle(
            table,
            union.as_ref().map_or(&[], |it| it.needed.get_fields()),
        );
        union
            .iter()
            .for_each(|it| fields.widen_keys(table, &it.schema));
    }
    kinds.push(Kind {
        file: (telling.last()).map_or("the files of text".to_owned(), |it| it.file.clone()),
        schema: text.schema()?.to_text().map_err(of_input)?,
        hints: text.fields().map(Fields::hints).unwrap_or_default(),
        is_text: true,
    });
    let all = Box::new(unite(table, &kinds).map_err(of_input)?);
    kinds.pop();
    telling.extend(kinds.into_iter().map(Kind::into_profile));
    let mixed = Seen::Mixed {
        text: Box::new(text),
        all,
    };
    Ok((telling, mixed.into_profile_with(&causes(&sum)?)))
}

fn merge_text_files(
    table: &Table,
    profiles: Vec<FileProfile>,
) -> Result<(Vec<FileProfile>, Profile), Error> {
    let (mut telling, mut sum) = (Vec::new(), merge_profiles(table, &[])?);
    let first = profiles.first().map(|it| it.file.clone());
    for next in profiles {
        let merged = merge_profiles(table, &[&sum, &next.profile]).map_err(|error| {
            let file = &next.file;
            Error::Input(match first.as_ref() == Some(file) {
                true => format!("{file}: {error}"),
                false => format!("{file} disagrees with the files before it: {error}"),
            })
        })?;
        if merged != sum {
            sum = merged;
            telling.push(next);
        }
    }
    let (mut fields, alike) = match Seen::parse(&sum)? {
        Some(Seen::Renamed { fields, alike, .. }) => (fields, alike),
        Some(Seen::Fields(fields)) => (fields, BTreeSet::new()),
        _ => return Ok((telling, sum)),
    };
    let (apart, mut joined) = (fields.clone(), Vec::new());
    fields.join(alike, "", &mut joined);
    from_text::check_joined(table, &joined).map_err(of_input)?;
    if !table.has_parquet && table.target.is_none() {
        fields.settle(table, &[]);
    }
    if fields != apart {
        sum = merge_profiles(
            table,
            &[&Seen::Fields(fields).into_profile_with(&causes(&sum)?)],
        )?;
    }
    Ok((telling, sum))
}

/// The Parquet files that have one schema.
#[derive(Clone)]
struct Kind {
    /// The first of them.
    file: String,
    /// That schema, [as text](Schema::to_text).
    schema: String,
    hints: Hints,
    /// Whether it stands for the text beside them.
    is_text: bool,
}

impl Kind {
    /// Those of the files with these `profiles`, in order.
    fn all(profiles: Vec<FileProfile>) -> io::Result<Vec<Self>> {
        let mut kinds: HashMap<String, (usize, String, Hints)> = HashMap::new();
        for FileProfile { file, profile } in profiles {
            let schemas = match Seen::parse(&profile)? {
                None => Vec::new(),
                Some(seen) => seen.hinted().ok_or_else(mixed)?,
            };
            for (schema, hints) in schemas {
                let number = kinds.len();
                (kinds.entry(schema))
                    .and_modify(|(.., known)| known.merge(&hints))
                    .or_insert_with(|| (number, file.clone(), hints));
            }
        }
        let mut kinds = Vec::from_iter(kinds);
        kinds.sort_by_key(|&(_, (number, ..))| number);
        let kind = |(schema, (_, file, hints))| Self {
            file,
            schema,
            hints,
            is_text: false,
        };
        Ok(kinds.into_iter().map(kind).collect())
    }

    /// It without its [marks](super::presence), and its schema with them, if it has any.
    fn unmarked(&self) -> fault::Result<(Self, Option<Schema>)> {
        let marked = Schema::from_text(&self.schema)?;
        if !presence::is_marked(&marked) {
            return Ok((self.clone(), None));
        }
        let (schema, hints) = presence::unmarked(&marked, &self.hints)?;
        Ok((
            Self {
                schema: schema.to_text()?,
                hints,
                ..self.clone()
            },
            Some(marked),
        ))
    }

    fn member(&self) -> fault::Result<Member<'_>> {
        Ok(Member {
            file: &self.file,
            schema: Schema::from_text(&self.schema)?,
            hints: &self.hints,
        })
    }

    /// Its [hollow](Hints::hollow) schema.
    fn hollow(&self) -> fault::Result<Schema> {
        let root = self.hints.hollow(&self.member()?.schema)?;
        Schema::new(root.get_fields().to_vec(), Vec::new())
    }

    fn into_profile(self) -> FileProfile {
        let profile = Seen::of_schemas(vec![(self.schema, self.hints)]).into_profile();
        FileProfile {
            file: self.file,
            profile,
        }
    }
}

/// [`Kind::unmarked`] of each of the `kinds` of `table`.
fn unmarked(table: &Table, kinds: &[Kind]) -> fault::Result<(Vec<Kind>, Vec<Option<Schema>>)> {
    match table.edits.projects() {
        true => kinds.iter().map(Kind::unmarked).collect(),
        false => Ok((kinds.to_vec(), Vec::new())),
    }
}

/// What the files of `table` add up to, if they are of these `kinds`.
fn unite(table: &Table, kinds: &[Kind]) -> fault::Result<Seen> {
    let (kinds, marked) = unmarked(table, kinds)?;
    let Some(first) = kinds.first() else {
        return Ok(Seen::Schemas(Vec::new()));
    };
    let mut union = Union::of(kinds.iter().map(Kind::member))?;
    for kind in kinds.iter().filter(|it| !it.is_text) {
        check_unsampled_strings(table, &kind.hollow()?).map_err(|fault| fault.at(&kind.file))?;
    }
    if let Some(target) = &table.target {
        union.schema = fit(table, target, &union)?;
    } else if !union.is_mixed && marked.iter().all(Option::is_none) {
        let hints = Hints::of_union(&union.schema, &union.needed, &union.far);
        return Ok(Seen::of_schemas(vec![(first.schema.clone(), hints)]));
    } else if !table.edits.select.is_empty() {
        union.schema = union
            .schema
            .with_columns(arranged(union.schema.columns(), &Projection::of(table))?)?;
    }
    for schema in marked.iter().flatten() {
        let columns = presence::with_room(union.schema.columns(), schema.columns())?;
        if table.target.is_none() {
            union.schema = union.schema.with_columns(columns)?;
        } else if columns != union.schema.columns() {
            return Err(Fault::Refused(
                "the table requires a field that some files lack".to_owned(),
            ));
        }
        union.layouts.add(schema)?;
    }
    union.layouts.has(&union.schema)?;
    for kind in kinds {
        let own = kind.hollow()?;
        check_widened(table, &own, &union.schema).map_err(|fault| fault.at(&kind.file))?;
        if table.target.is_some() && !kind.is_text {
            check_doubles(&own, &union.schema).map_err(|fault| fault.at(&kind.file))?;
        }
    }
    let (schema, layouts) = (union.schema.to_text()?, union.layouts.to_text()?);
    let hints = Hints::of_union(&union.schema, &union.needed, &union.far);
    Ok(Seen::Union {
        schema,
        layouts,
        hints,
    })
}

fn mixed() -> io::Error {
    io::Error::other("profiles of Parquet and of text are mixed")
}

/// What the text records behind all the `profiles` show, which are in the order of the input.
/// Merging in stages gives the same answer. Without any, it is the profile of no rows.
pub fn merge_profiles(table: &Table, profiles: &[&Profile]) -> Result<Profile, Error> {
    let (mut merged, mut all_causes) = (None, Causes::default());
    let mut apart = BTreeSet::new();
    for profile in profiles {
        let (seen, alike) = match Seen::parse(profile)? {
            Some(Seen::Renamed { fields, alike, .. }) => (Some(Seen::Fields(fields)), alike),
            other => (other, BTreeSet::new()),
        };
        if let Some(Seen::Fields(fields)) = &seen {
            apart.extend(&fields.twins() - &alike);
        }
        match (&mut merged, seen) {
            (_, None) => {}
            (None, seen) => (merged, all_causes) = (seen, causes(profile)?),
            (Some(Seen::Fields(all)), Some(Seen::Fields(more))) => {
                all_causes.merge(all, more, causes(profile)?);
            }
            _ => return Err(mixed().into()),
        }
    }
    let mut merged = merged.map(|seen| match seen {
        Seen::Fields(fields) => {
            let (names, alike) = (fields.distinct_names(&table.keys), &fields.twins() - &apart);
            Seen::of_text(fields, names, alike)
        }
        other => other,
    });
    if let Some(fields) = merged.as_mut().and_then(Seen::fields_mut) {
        from_text::check_keys(table, fields).map_err(of_input)?;
    }
    let merged = merged.map(|seen| seen.into_profile_with(&all_causes));
    let merged = merged.unwrap_or_default();
    // Files that disagree are reported now, and not when the last pass begins.
    Seen::of(table, &merged)?.schema()?;
    Ok(merged)
}

/// The columns of the Parquet result of `table`, whose rows have this `profile`.
pub fn columns(table: &Table, profile: &Profile) -> Result<Vec<Column>, Error> {
    let seen = Seen::of(table, profile)?;
    let schema = seen.schema()?;
    let layouts = seen.layouts()?;
    let drift = Drift::new(table, &layouts, &schema).map_err(of_input)?;
    let (fields, causes) = (arrow_fields(&schema).map_err(of_input)?, causes(profile)?);
    let columns = fields
        .iter()
        .zip(schema.columns())
        .zip(drift)
        .map(|((field, stored), drift)| Column {
            name: field.name().clone(),
            // Arrow reads an enum's words as bytes.
            column_type: match logical(stored) {
                Some(LogicalType::Enum) => DataType::Utf8.to_string(),
                _ => field.data_type().to_string(),
            },
            text_because: causes.notable(field.name()),
            drift: drift.0.into_iter().collect(),
        });
    Ok(columns.collect())
}
