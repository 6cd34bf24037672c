//! The columns of a table's result. For Parquet they come from all the rows, as the first pass saw
//! them.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use skysort_core::facts::SplitFacts;
use skysort_core::formats::Damage;
use skysort_core::formats::sealed::unseal;
use skysort_core::names::{JobId, Series};
use skysort_core::table::{Column, FileProfile, Format, Profile, Table};

use crate::store::{END, Store, StoreError};

/// What some rows showed of their columns.
pub(crate) struct Columns {
    /// The profiles of those of their files that showed something new.
    pub profiles: Vec<FileProfile>,
    /// What those add up to.
    pub profile: Profile,
}

impl Columns {
    /// What `profiles` add up to, if the result of `table` is Parquet. The error names the files
    /// that disagree.
    pub fn of(table: &Table, profiles: Vec<FileProfile>) -> Result<Option<Self>, String> {
        if table.output != Format::Parquet {
            return Ok(None);
        }
        let merged = skysort_tables::merge_files(table, profiles);
        let (profiles, profile) = merged.map_err(|error| error.to_string())?;
        Ok(Some(Self { profiles, profile }))
    }

    /// The same, without holding up the caller's thread, since many profiles take seconds.
    pub async fn of_many(table: Table, profiles: Vec<FileProfile>) -> Result<Option<Self>, String> {
        const FEW: usize = 8;
        if profiles.len() <= FEW {
            return Self::of(&table, profiles);
        }
        let work = tokio::task::spawn_blocking(move || Self::of(&table, profiles));
        work.await.map_err(|error| error.to_string())?
    }
}

/// The columns that the manifest of `table` lists, given its rows' `profile` if it has one.
pub(crate) fn schema(table: &Table, profile: Option<&Profile>) -> Result<Vec<Column>, String> {
    if !table.columns_of_no_rows.is_empty() {
        return Ok(table.columns_of_no_rows.clone());
    }
    let no_rows = Profile::default();
    let is_converted = table.output == Format::Parquet && table.dialect.is_some();
    if let Some(profile) = profile.or(is_converted.then_some(&no_rows)) {
        return skysort_tables::columns(table, profile).map_err(|error| error.to_string());
    }
    let names = table.dialect.iter().flat_map(|dialect| &dialect.names);
    let column = |name: &String| Column {
        name: name.clone(),
        column_type: "text".to_owned(),
        text_because: None,
        drift: Vec::from_iter(
            (table.schema.sparse_columns.contains(name)).then(|| Column::missing(name)),
        ),
    };
    Ok(names.map(column).collect())
}

/// Why the profiles or the census of some splits could not be read.
pub(crate) enum Unread {
    /// Those that the split with this place among them names are missing or damaged.
    Lost {
        cell: u32,
    },
    Store(StoreError),
}

impl Unread {
    /// That of the split `cell`, whose object could not be read for this `error`.
    pub fn of(cell: u32, error: StoreError) -> Self {
        match error {
            StoreError::Missing(_) | StoreError::Damaged(..) => Self::Lost { cell },
            _ => Self::Store(error),
        }
    }
}

/// The profiles of the `splits` of `batch`, in order. Of those with one id, the first is read.
pub(crate) async fn read(
    store: &Store,
    job: JobId,
    batch: u32,
    splits: &[SplitFacts],
) -> Result<Vec<FileProfile>, Unread> {
    let mut seen = BTreeSet::new();
    let named = (0..)
        .zip(splits)
        .filter_map(|(cell, facts)| Some((cell, facts.rows.profiles?)));
    let distinct: Vec<_> = named.filter(|&(_, id)| seen.insert(id)).collect();
    let read = async |(cell, id): (u32, u64)| {
        let name = job.profiles(Series::Runs(batch), cell, id);
        let parse = |bytes: &[u8]| {
            let list: Vec<FileProfile> = unseal(bytes)?;
            Damage::unless(FileProfile::id(&list) == id, "it is another split's").map(|()| list)
        };
        let list = store.fetch(&name, 0..END, parse).await;
        list.map_err(|error| Unread::of(cell, error))
    };
    Ok(try_join_all(distinct.into_iter().map(read)).await?.concat())
}
