//! What a job takes over from the manifests of earlier results, since their rows no longer show it.

use std::collections::{BTreeMap, BTreeSet};

use skysort_core::table::{Description, Format, Key, NULL_FOLDER, Source, Table, is_same_name};
use skysort_core::word;

use super::{Earlier, Listing};
use crate::Error;
use crate::folders::Folder;
use crate::transform::{Condition, Kind, Projection, Pruner};

impl Listing {
    /// Tells `table` which results its condition has already been applied to, which may lack its keys, and which
    /// folders above its input it leaves unused.
    pub(crate) fn note_history(&self, table: &mut Table) {
        let is_rekeyed = |it: &&Earlier| {
            let has = |key: &Key| it.table.keys.iter().any(|own| own.name == key.name);
            it.table.output == Format::Jsonl && !table.keys.iter().all(has)
        };
        let rekeyed = self.results.iter().filter(is_rekeyed);
        table.schema.rekeyed_results = rekeyed.map(|it| it.job.clone()).collect();
        let pruning = table.pruning.clone();
        let schema = &mut table.schema;
        schema.is_filtered_exactly = self.request.edits.condition.is_some();
        (schema.filtered_results, schema.unfiltered_results) = self.filtered_and_other_jobs();
        schema.partition_folders = self.partition_folders();
        (schema.partition_folders).retain(|it| pruning.contains(it));
        let unused = self
            .shared_roots_of_results()
            .chain(self.folders.unused_in_root());
        schema.root_folders = (unused.filter(|it| self.wants_root(&it.0)))
            .map(|(name, value)| (name, value.unwrap_or_else(|| NULL_FOLDER.to_owned())))
            .collect();
    }

    /// Whether the folders called `name` above an input are to be remembered, or to give a column in the end.
    fn wants_root(&self, name: &str) -> bool {
        let request = &self.request;
        !request.no_folder_columns && request.target.is_none() && request.edits.keeps(name)
    }

    /// Whether the job names the folders of a period `name`. Those take the place of the input's.
    fn is_period(&self, name: &str) -> bool {
        (self.request.partitions.iter())
            .any(|it| it.period.is_some() && is_same_name(&it.name, name))
    }

    /// The jobs of the results that the condition has made, and those of the others. Without a condition there are none.
    /// Results of JSON come first, since only their rows can differ in their columns, and the first are judged as a whole.
    pub(crate) fn filtered_and_other_jobs(&self) -> (Vec<String>, Vec<String>) {
        let has_condition = self.request.edits.condition.is_some();
        let mut results = Vec::from_iter(self.results.iter().filter(|_| has_condition));
        results.sort_by_key(|it| it.table.output != Format::Jsonl);
        let (filtered, others) = results
            .into_iter()
            .partition(|it| self.has_filtered(&it.table));
        let jobs = |results: Vec<&Earlier>| results.iter().map(|it| it.job.clone()).collect();
        (jobs(filtered), jobs(others))
    }

    /// The names of the folders that agree with every row of a part below them, since all the results are partitioned so.
    pub(crate) fn partition_folders(&self) -> Vec<String> {
        let are_known = !self.results.is_empty() && self.results.len() == self.jobs.len();
        let is_level = |name: &String| self.results.iter().all(|it| has_level(&it.table, name));
        Vec::from_iter(self.folder_names().filter(|it| are_known && is_level(it)))
    }

    /// The root folders that hold for every row and still give no column, if the input has only results.
    fn shared_roots_of_results(&self) -> impl Iterator<Item = (String, Option<String>)> {
        let roots = || self.results.iter().map(|it| &it.table.schema.root_folders);
        let first = roots().next().filter(|_| !self.has_new_files);
        (first.into_iter().flatten())
            .filter(move |&(name, value)| {
                !self.folders.has(name) && roots().all(|it| it.get(name) == Some(value))
            })
            .map(|(name, value)| (name.clone(), Some(value.clone())))
    }

    /// Refuses a `table` whose condition takes a column for another type than it guessed when it made an earlier result. The
    /// rows that it left out then cannot be judged again.
    pub(crate) fn check_earlier_guesses(&self, table: &Table) -> Result<(), Error> {
        let Some(condition) = Condition::of(table).map_err(Error::Input)? else {
            return Ok(());
        };
        let all = self.results.iter().map(|it| &it.table).chain(&self.empty);
        for earlier in all.filter(|it| it.edits.condition == table.edits.condition) {
            for (name, usage) in condition.usages().filter(|it| it.1.needs_type()) {
                let Some((then, now)) = earlier.pin(name).zip(table.pin(name)) else {
                    continue;
                };
                let [was, is] = [then, now].map(|it| Kind::of(it.column_type).family());
                // Figures such as `4.9` and `4.10` are stored as strings, which are equal as they were, but in another order.
                let is_open = match now.source {
                    Source::Stored | Source::Converted => usage.is_ordered,
                    source => source == Source::Sample,
                };
                if then.source == Source::Sample && is_open && was != is {
                    return Err(Error::Input(format!(
                        "--where took `{name}` for {was} in an earlier result, and would take it for {is} now. Pass \
                         --type {} to go on as before. For --type {}, sort all the raw files again",
                        word!("{name}={}", then.column_type),
                        word!("{name}={}", now.column_type)
                    )));
                }
            }
        }
        Ok(())
    }

    /// Refuses a result that the condition has made, if a folder above it fails that condition in a column that the result
    /// has dropped. Its rows have passed, and yet the user may mean that folder to leave them out.
    pub(crate) fn check_folders_above_results(&self) -> Result<(), Error> {
        let has_condition = self.request.edits.condition.is_some();
        for earlier in
            (self.results.iter()).filter(|it| has_condition && self.has_filtered(&it.table))
        {
            let is_above = |name: &String| {
                is_dropped(&earlier.table, name) && !has_level(&earlier.table, name)
            };
            let names = Vec::from_iter(self.folder_names().filter(is_above));
            if Pruner::by_folders(&self.request, names).skips(&earlier.name) {
                return Err(Error::Input(format!(
                    "{} is of a result that this very --where has made, but a folder above that result fails it. To leave \
                     its rows out, pass --exclude. To keep them, sort any new files alone with these options, and merge \
                     the results without them",
                    earlier.name
                )));
            }
        }
        Ok(())
    }

    /// Whether the condition has had its say on the rows of the result `earlier`. That may have dropped or converted
    /// the columns since. It is asked again only if the values are still there, and other options read them or an earlier
    /// release may have misjudged them.
    fn has_filtered(&self, earlier: &Description) -> bool {
        let (request, compared) = (&self.request, &earlier.schema.compared);
        let reads_alike = earlier.edits.nulls == request.edits.nulls
            && earlier.types.len() == request.types.len()
            && (earlier.types.iter().zip(&request.types))
                .all(|(a, b)| is_same_name(&a.name, &b.name) && a.column_type == b.column_type);
        let is_period = |name: &String| {
            (earlier.partitions.iter())
                .any(|it| it.period.is_some() && is_same_name(&it.name, name))
        };
        let has_changed_values = earlier.format != earlier.output
            || !earlier.types.is_empty()
            || compared.iter().any(is_period);
        earlier.edits.condition == request.edits.condition
            && (reads_alike && (earlier.schema.is_filtered_exactly || has_changed_values)
                || compared.iter().any(|it| is_dropped(earlier, it)))
    }

    /// Gives each folder column the values that such folders had above the inputs of earlier results. Those jobs saw
    /// one value only, and so made no column of it. Values that differ make one now, as they would in one job.
    pub(super) fn add_roots_of_results(&mut self) {
        let roots = || {
            self.results
                .iter()
                .flat_map(|it| &it.table.schema.root_folders)
        };
        let is_taken = |name: &str| {
            self.unused_folders().any(|it| is_same_name(&it, name)) || self.is_period(name)
        };
        let differs = |name: &&String| {
            let values = roots().filter(|it| is_same_name(it.0, name)).map(|it| it.1);
            BTreeSet::from_iter(values).len() > 1 && self.wants_root(name) && !is_taken(name)
        };
        let names = BTreeSet::from_iter(roots().map(|it| it.0));
        for name in Vec::from_iter(names.into_iter().filter(differs).cloned()) {
            if !self.folders.has(&name) {
                let mut folder = Folder::new(name);
                folder.has_null = true;
                self.folders.all.push(folder);
            }
        }
        for folder in &mut self.folders.all {
            let own = self.results.iter().filter_map(|result| {
                let mut roots = result.table.schema.root_folders.iter();
                let (_, value) = roots.find(|it| is_same_name(it.0, &folder.name))?;
                (value != NULL_FOLDER).then(|| (result.job.clone(), value.clone()))
            });
            folder.of_results = BTreeMap::from_iter(own);
            folder.values.extend(folder.of_results.values().cloned());
        }
    }
}

/// Whether the result `earlier` has left out the column `name` of its input.
fn is_dropped(earlier: &Description, name: &String) -> bool {
    let (kept, mut path) = (Projection::of(earlier), earlier.path(name).iter());
    (path.try_fold(&kept, |outer, name| Some(outer.member(name.as_bytes())?.1))).is_none()
}

/// Whether the result `earlier` has partitions called `name`.
fn has_level(earlier: &Description, name: &str) -> bool {
    (earlier.partitions.iter()).any(|it| is_same_name(&it.name, name))
}
