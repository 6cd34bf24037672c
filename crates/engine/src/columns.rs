//! The columns of a table's result. For Parquet they come from all the rows, as the first pass saw them.

use skysort_core::table::{Column, Format, Profile, Table, Witness};

/// What some rows showed of their columns.
pub(crate) struct Columns {
    /// Those of their files that showed something new.
    pub witnesses: Vec<Witness>,
    /// What those add up to.
    pub profile: Profile,
}

impl Columns {
    /// What `witnesses` add up to, if the result of `table` is Parquet. The error names the first
    /// file that disagrees with those before it.
    pub fn of(table: &Table, witnesses: Vec<Witness>) -> Result<Option<Self>, String> {
        if table.output != Format::Parquet {
            return Ok(None);
        }
        let merge = |profiles: &[&Profile]| skysort_tables::merge_profiles(table, profiles);
        let mut columns = Self {
            witnesses: Vec::new(),
            profile: merge(&[]).map_err(|error| error.to_string())?,
        };
        for witness in witnesses {
            let merged = merge(&[&columns.profile, &witness.profile]).map_err(|error| {
                format!(
                    "{} disagrees with the files before it: {error}",
                    witness.file
                )
            })?;
            if merged != columns.profile {
                columns.profile = merged;
                columns.witnesses.push(witness);
            }
        }
        Ok(Some(columns))
    }
}

/// The columns that the manifest of `table` lists, given its rows' `profile` if it has one.
pub(crate) fn schema(table: &Table, profile: Option<&Profile>) -> Result<Vec<Column>, String> {
    if let Some(profile) = profile {
        return skysort_tables::columns(table, profile).map_err(|error| error.to_string());
    }
    let names = table.dialect.iter().flat_map(|dialect| &dialect.names);
    let column = |name: &String| Column {
        name: name.clone(),
        column_type: "text".to_owned(),
    };
    Ok(names.map(column).collect())
}
