//! What a [`Profile`] holds, and the schema of the result that follows from it.

use std::collections::HashSet;
use std::io;

use arrow_schema::DataType;
use parquet::basic::LogicalType;
use serde::{Deserialize, Serialize};
use skysort_core::table::{Column, FileProfile, Format, Profile, Table};

use super::fault::{self, Fault};
use super::from_text::{self, Breadth, Causes, Fields};
use super::layouts::Layouts;
use super::meaning::logical;
use super::notes::{arrow_fields, for_file};
use super::schema::Schema;
use super::union::{self, Union};
use crate::Error;

/// What some rows have shown.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Seen {
    /// The distinct schemas of Parquet files, [as text](Schema::to_text), in the order of the
    /// input.
    Schemas(Vec<String>),
    /// What Parquet files that differ add up to: the result's schema, and their [`Layouts`].
    Union { schema: String, layouts: String },
    /// The fields of text records.
    Fields(Fields),
    /// Those of records in which two names differ only in case, and the names of their columns.
    Renamed { fields: Fields, names: Vec<String> },
}

impl Seen {
    /// What `profile` holds. For no rows of `table`, that is the columns that it must have.
    pub fn of(table: &Table, profile: &Profile) -> Result<Self, Error> {
        Ok(Self::parse(profile)?.unwrap_or_else(|| Self::Fields(from_text::least_fields(table))))
    }

    fn parse(profile: &Profile) -> io::Result<Option<Self>> {
        let text = Some(profile.lines().0).filter(|text| !text.is_empty());
        Ok(text.map(serde_json::from_str).transpose()?)
    }

    pub fn into_profile(self) -> Profile {
        match self {
            Self::Schemas(schemas) if schemas.is_empty() => Profile::default(),
            seen => Profile(serde_json::to_string(&seen).expect("a profile is plain data")),
        }
    }

    /// Its profile, with these `causes` as the examples.
    pub fn into_profile_with(self, causes: &Causes) -> Profile {
        let is_text = matches!(self, Self::Fields(_) | Self::Renamed { .. });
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
            Self::Union { schema, .. } => Schema::from_text(schema),
            Self::Fields(fields) => from_text::schema(fields),
            Self::Renamed { fields, names } => from_text::schema(&fields.renamed(names)),
        }
        .map_err(of_input)
    }
}

/// Whether `profile` is of text records in which the column `name` has nothing but nulls.
pub(super) fn has_only_nulls(profile: &Profile, name: &str) -> bool {
    let Ok(Some(Seen::Fields(fields) | Seen::Renamed { fields, .. })) = Seen::parse(profile) else {
        return false;
    };
    fields.breadth_of(name) == Some(Breadth::Unknown)
}

/// The causes in `profile`. One of Parquet files has none.
fn causes(profile: &Profile) -> io::Result<Causes> {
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

/// Adds `schema` to the distinct `schemas`.
pub(super) fn add_schema(schemas: &mut Vec<String>, schema: &str) {
    if !schemas.iter().rev().any(|known| known == schema) {
        schemas.push(schema.to_owned());
    }
}

/// Those of the `profiles` of files that show something new, and what they all add up to. They are
/// in the order of the input. If the files disagree, the error names them.
pub fn merge_files(
    table: &Table,
    mut profiles: Vec<FileProfile>,
) -> Result<(Vec<FileProfile>, Profile), Error> {
    if table.format == Format::Parquet {
        let mut known = HashSet::from([""]);
        let are_new = Vec::from_iter(profiles.iter().map(|it| known.insert(&it.profile.0)));
        let mut are_new = are_new.into_iter();
        profiles.retain(|_| are_new.next() == Some(true));
        let sum = unite_files(&profiles).map_err(of_input)?;
        return Ok((profiles, sum));
    }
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
    Ok((telling, sum))
}

/// What Parquet files with these `profiles` add up to.
fn unite_files(profiles: &[FileProfile]) -> fault::Result<Profile> {
    let mut union = Union::default();
    for FileProfile { file, profile } in profiles {
        let Some(Seen::Schemas(schemas)) = Seen::parse(profile)? else {
            return Err(mixed().into());
        };
        for text in &schemas {
            union.add(file, &Schema::from_text(text)?)?;
        }
    }
    if !union.is_mixed() {
        return Ok(profiles
            .first()
            .map(|it| it.profile.clone())
            .unwrap_or_default());
    }
    let (schema, layouts) = (union.schema()?.to_text()?, union.layouts.to_text()?);
    Ok(Seen::Union { schema, layouts }.into_profile())
}

fn mixed() -> io::Error {
    io::Error::other("profiles of Parquet and of text are mixed")
}

/// What the text records behind all the `profiles` show, which are in the order of the input.
/// Merging in stages gives the same answer. Without any, it is the profile of no rows.
pub fn merge_profiles(table: &Table, profiles: &[&Profile]) -> Result<Profile, Error> {
    let (mut merged, mut all_causes) = (None, Causes::default());
    for profile in profiles {
        let seen = Seen::parse(profile)?.map(|seen| match seen {
            Seen::Renamed { fields, .. } => Seen::Fields(fields),
            other => other,
        });
        match (&mut merged, seen) {
            (_, None) => {}
            (None, seen) => (merged, all_causes) = (seen, causes(profile)?),
            (Some(Seen::Fields(all)), Some(Seen::Fields(more))) => {
                all_causes.merge(all, more, causes(profile)?);
            }
            _ => return Err(mixed().into()),
        }
    }
    if let Some(Seen::Fields(fields)) = &merged {
        from_text::check_doubles(table, fields).map_err(of_input)?;
    }
    let merged = merged.map(|seen| match seen {
        Seen::Fields(mut fields) => match fields.settle_twins(&table.keys) {
            Some(names) => Seen::Renamed { fields, names },
            None => Seen::Fields(fields),
        },
        other => other,
    });
    let merged = merged.map(|seen| seen.into_profile_with(&all_causes));
    let merged = merged.unwrap_or_default();
    // Files that disagree are reported now, and not when the last pass begins.
    Seen::of(table, &merged)?.schema()?;
    Ok(merged)
}

/// The columns of the Parquet result of `table`, whose rows have this `profile`.
pub fn columns(table: &Table, profile: &Profile) -> Result<Vec<Column>, Error> {
    let schema = Seen::of(table, profile)?.schema()?;
    let (fields, causes) = (arrow_fields(&schema).map_err(of_input)?, causes(profile)?);
    let columns = fields
        .iter()
        .zip(schema.columns())
        .map(|(field, stored)| Column {
            name: field.name().clone(),
            // Arrow reads an enum's words as bytes.
            column_type: match logical(stored) {
                Some(LogicalType::Enum) => DataType::Utf8.to_string(),
                _ => field.data_type().to_string(),
            },
            text_because: causes.notable(field.name()),
        });
    Ok(columns.collect())
}
