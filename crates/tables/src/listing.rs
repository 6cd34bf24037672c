//! What the names of an input's files tell, and the manifests of the results among them.

mod history;

use std::collections::BTreeSet;

pub(crate) use skysort_core::input::job_of;
use skysort_core::input::{InputFile, Results};

use skysort_core::table::{
    Column, ColumnType, Description, FolderColumn, Format, KeyType, Profile, Request, Table,
    is_same_name,
};

use skysort_core::word;

use crate::folders::{Values, parent};
use crate::parquet::folders::{has_stored_values, has_values};

use crate::transform::names;

use crate::{Error, Folders, Sample};

/// What is known of all the files of an input, without reading any.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    pub(crate) folders: Folders,
    /// How many files there are.
    pub(crate) files: usize,
    /// Whether any is no part of a result.
    pub(crate) has_new_files: bool,
    /// Whether any of those is named as Parquet.
    pub(crate) has_new_parquet: bool,
    /// The jobs of the files that are named as parts, whether or not they have a manifest.
    pub(crate) jobs: BTreeSet<String>,
    /// The results that are tables.
    pub(crate) results: Vec<Earlier>,
    /// What the manifest says of a result that has no rows, if there is one.
    pub(crate) empty: Option<Description>,
    /// The names of the folders that tell more than their rows do, in lower case. That is all but the partitions of a
    /// result of text, by a column of its input's own.
    pub(crate) telling_folders: BTreeSet<String>,
    /// What the user says of them.
    pub(crate) request: Request,
    /// Whether some are Parquet and some are text.
    pub(crate) is_mixed: bool,
    /// The table of the files of the other kind, if that is known.
    pub(crate) beside: Option<Box<Table>>,
    /// The columns of those files, and the fields of their structs.
    pub(crate) stored_paths: Vec<Vec<String>>,
    /// The first bytes of some files besides the samples, for their headers.
    pub starts: Vec<Sample>,
}

/// A result among the input.
#[derive(Clone, Debug)]
pub(crate) struct Earlier {
    /// The job in its parts' names.
    pub job: String,
    /// What to call it in a message.
    pub name: String,
    /// What its manifest says was sorted.
    pub table: Description,
    /// What its input showed of its columns, if it is Parquet.
    pub profile: Profile,
}

impl Listing {
    /// That of `files`, whose paths are relative to `root`, and among which are the parts of these
    /// `results`.
    pub fn new(
        root: &str,
        files: &[&InputFile],
        results: &Results,
        request: &Request,
    ) -> Result<Self, Error> {
        let paths = files.iter().map(|file| file.path.as_str());
        let in_folders = paths.filter(|_| !request.no_folder_columns);
        let mut listing = Self {
            folders: Folders::of(root, in_folders)?,
            request: request.clone(),
            empty: (results.empty.as_ref())
                .and_then(|it| Some(it.form.table()?.description.clone())),
            ..Self::default()
        };
        for folder in &mut listing.folders.all {
            // A search keeps no row for the sake of its folder, so that need not fit the column.
            if request.target.iter().any(|it| it.is_search) {
                folder.values.clear();
            }
            let others = request
                .target
                .as_ref()
                .and_then(|it| it.other_folders.get(&folder.name));
            folder.values.extend(others.into_iter().flatten().cloned());
        }
        let left_to_folders = listing.take_partitions(results);
        if let Some(name) = left_to_folders
            .first()
            .filter(|_| request.no_folder_columns)
        {
            return Err(Error::Input(format!(
                "a result in the input has left its column `{name}` to its folders, so --no-folder-columns \
                 would lose it. Leave that out, and name the unwanted columns in --drop"
            )));
        }
        if !request.no_folder_columns {
            let mut named = names::all(request).map_err(Error::Input)?;
            named.extend(left_to_folders);
            named.extend(request.target.iter().flat_map(|it| it.root_folders.clone()));
            listing.folders.add_from_root(&named);
            // The result's folders of a period take the place of the input's.
            for new in request.partitions.iter().filter(|it| it.period.is_some()) {
                let is_same = |name: &String| is_same_name(name, &new.name);
                if !named.iter().any(is_same) {
                    listing.folders.all.retain(|it| !is_same(&it.name));
                }
            }
        }
        let mut last_parent = None;
        for file in files {
            let path = file.table_path();
            if path != file.path {
                (listing.folders.links).insert(file.path.clone(), path.to_string());
            }
            let manifest = results.of(file);
            let table = manifest.and_then(|it| it.form.table());
            let parent = parent(&file.path);
            if last_parent.replace((parent, table.is_some())) != Some((parent, table.is_some())) {
                listing.note_folders(&file.path, table);
            }
            listing.files += 1;
            listing.has_new_files |= table.is_none();
            listing.has_new_parquet |= table.is_none() && path.ends_with(".parquet");
            if let Some(job) = job_of(&path)
                && listing.jobs.insert(job.to_owned())
                && let Some(table) = table
            {
                let profile = manifest
                    .and_then(|it| it.profile.clone())
                    .unwrap_or_default();
                listing.keep_types(table, manifest.map_or(&[], |it| &it.schema), &profile)?;
                listing.results.push(Earlier {
                    job: job.to_owned(),
                    name: format!("{root}{}", file.path),
                    table: table.description.clone(),
                    profile,
                });
            }
        }
        listing.add_roots_of_results();
        (listing.folders).settle_null_words(&listing.results, request)?;
        Ok(listing)
    }

    /// Notes the folders in the `path` of a file, which may be a part of the result `table`.
    fn note_folders(&mut self, path: &str, table: Option<&Table>) {
        let values = Values::in_path(path).unwrap_or_default();
        for name in self.folders.all.iter().map(|it| &it.name) {
            let is_it = |own: &String| is_same_name(own, name);
            let repeats_rows = table.is_some_and(|table| {
                table.output != Format::Parquet
                    && (table.partitions.iter()).any(|it| it.period.is_none() && is_it(&it.name))
                    && !table.folders.iter().any(|it| is_it(&it.name))
            });
            if values.has(name) && !repeats_rows {
                self.telling_folders.insert(name.to_lowercase());
            }
        }
    }

    /// Whether all the folders called `name` are partitions of results of text, whose rows are whole without them.
    pub(crate) fn only_repeats_rows(&self, name: &str) -> bool {
        let is_own = |it: &Earlier| it.partition_types(name).next().is_some();
        !self.telling_folders.contains(&name.to_lowercase())
            && (self.folders.get(name)).is_some_and(|it| it.constant().is_none())
            && (self.results.iter()).any(|it| is_own(it) && it.table.output != Format::Parquet)
            && !(self.results.iter().flat_map(|it| &it.table.folders))
                .any(|it| is_same_name(&it.name, name))
    }

    /// The result that the file at `path` is a part of.
    pub(crate) fn result_of(&self, path: &str) -> Option<&Earlier> {
        let job = job_of(path)?;
        self.results.iter().find(|it| it.job == job)
    }

    /// The columns that its folders give.
    pub fn folder_names(&self) -> impl Iterator<Item = String> {
        self.folders.all.iter().map(|it| it.name.clone())
    }

    /// The values of those that are called `name`.
    pub fn folder_values(&self, name: &str) -> impl Iterator<Item = &String> {
        self.folders.get(name).into_iter().flat_map(|it| &it.values)
    }

    /// The names of the folders above its files that would give columns, if an option named them.
    pub fn unused_folders(&self) -> impl Iterator<Item = String> {
        self.folders
            .unused_in_root()
            .into_keys()
            .filter(|_| !self.request.no_folder_columns)
    }

    /// The columns that `results` may have left to their folders. The folders of a nested field give no column,
    /// since the files have that field.
    fn take_partitions(&mut self, results: &Results) -> Vec<String> {
        let mut left = Vec::new();
        for table in results.iter().filter_map(|(_, it)| it.form.table()) {
            for level in table.partitions.iter().filter(|it| it.period.is_none()) {
                if table.path(&level.name).len() > 1 {
                    self.folders.all.retain(|it| it.name != level.name);
                } else if table.trims_files() {
                    left.push(level.name.clone());
                }
            }
        }
        left
    }

    /// Has the folders of the result `table` give the types that its `schema` has, if its `profile` shows any value.
    fn keep_types(
        &mut self,
        table: &Table,
        schema: &[Column],
        profile: &Profile,
    ) -> Result<(), Error> {
        for folder in &mut self.folders.all {
            let name = &folder.name;
            let own = schema.iter().find(|it| it.name == *name);
            let Some(own) = own.filter(|_| table.partitions.iter().any(|it| it.name == *name))
            else {
                continue;
            };
            let twin = schema
                .iter()
                .find(|it| it.name != *name && is_same_name(&it.name, name));
            if let Some(twin) = twin.filter(|_| table.trims_files()) {
                return Err(Error::Input(format!(
                    "a result in the input has left `{name}` to its folders, and its column `{}` would hide those. \
                 Print it with `skysort cat`, and sort that",
                    twin.name
                )));
            }
            let types = [
                ("Utf8", ColumnType::Text),
                ("Boolean", ColumnType::Boolean),
                ("Date", ColumnType::Date),
                ("Int", ColumnType::Int64),
            ];
            let found = types.iter().find(|it| own.column_type.contains(it.0));
            let stored = found
                .map(|it| it.1)
                .filter(|_| has_stored_values(table, profile, name));
            let is_told = self
                .request
                .types
                .iter()
                .any(|it| is_same_name(&it.name, name));
            if let Some((one, other)) = folder.stored.zip(stored)
                && one != other
                && !is_told
            {
                return Err(Error::Input(format!(
                    "one result in the input has its partitions `{name}` as {one}, and another as {other}. To make \
                     strings of them all, pass --type {}",
                    word!("{name}=text")
                )));
            }
            folder.stored = stored
                .filter(|&it| it == ColumnType::Text)
                .or(folder.stored)
                .or(stored);
        }
        Ok(())
    }
}

impl Earlier {
    /// The type of key by which it has spelt its folders, if it is partitioned by the column `name`.
    pub fn partition_types(&self, name: &str) -> impl Iterator<Item = KeyType> {
        let levels = self.table.partitions.iter().zip(&self.table.keys);
        let own = levels
            .filter(move |(level, _)| level.period.is_none() && is_same_name(&level.name, name));
        own.map(|(_, key)| key.key_type)
    }

    /// The column that folders called `name` have given its input, if any of them had a value.
    pub fn folder_column(&self, name: &str) -> Option<&FolderColumn> {
        let mut all = self.table.folders.iter();
        all.find(|it| is_same_name(&it.name, name) && has_values(it))
    }
}
