//! What a job takes over from the manifests of earlier results, since their rows no longer show it.

use std::collections::BTreeMap;

use skysort_core::table::{Description, Format, Key, Source, Table, is_same_name};
use skysort_core::word;

use super::{Earlier, Listing};
use crate::Error;
use crate::transform::{Condition, Kind, Projection};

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
        let (schema, edits) = (&mut table.schema, &self.request.edits);
        (schema.filtered_results, schema.unfiltered_results) = self.filtered_and_other_jobs();
        let unused = self
            .shared_roots_of_results()
            .chain(self.folders.unused_in_root());
        let is_wanted = |name: &str| {
            !self.request.no_folder_columns && self.request.target.is_none() && edits.keeps(name)
        };
        let wanted = unused.filter_map(|(name, value)| is_wanted(&name).then_some((name, value?)));
        schema.root_folders = wanted.collect();
    }

    /// The jobs of the results that the condition has made, and those of the others. Without a condition there are none.
    pub(crate) fn filtered_and_other_jobs(&self) -> (Vec<String>, Vec<String>) {
        let has_condition = self.request.edits.condition.is_some();
        let results = self.results.iter().filter(|_| has_condition);
        let (filtered, others) = results.partition(|it| self.has_filtered(&it.table));
        let jobs = |results: Vec<&Earlier>| results.iter().map(|it| it.job.clone()).collect();
        (jobs(filtered), jobs(others))
    }

    /// Whether the folders called `name` agree with every row, since the input has only results that are partitioned so.
    pub fn has_only_partitions(&self, name: &str) -> bool {
        let has = |it: &Earlier| {
            it.table
                .partitions
                .iter()
                .any(|it| is_same_name(&it.name, name))
        };
        !self.has_new_files && self.results.iter().all(has)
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

    /// Whether the condition has had its say on the rows of the result `earlier`. That may have dropped or converted
    /// the columns since. It is asked again only if other options read values that are still there.
    fn has_filtered(&self, earlier: &Description) -> bool {
        let (request, kept) = (&self.request, Projection::of(earlier));
        let reads_alike = earlier.edits.nulls == request.edits.nulls
            && earlier.types.len() == request.types.len()
            && (earlier.types.iter().zip(&request.types))
                .all(|(a, b)| is_same_name(&a.name, &b.name) && a.column_type == b.column_type);
        let is_gone = |name: &String| {
            let mut path = earlier.path(name).iter();
            (path.try_fold(&kept, |outer, name| Some(outer.member(name.as_bytes())?.1))).is_none()
        };
        earlier.edits.condition == request.edits.condition
            && (reads_alike || earlier.schema.compared.iter().any(is_gone))
    }

    /// Gives each folder column the values that such folders had above the inputs of earlier results. Those jobs saw
    /// one value only, and so made no column of it.
    pub(super) fn add_roots_of_results(&mut self) {
        for folder in &mut self.folders.all {
            let own = self.results.iter().filter_map(|result| {
                let mut roots = result.table.schema.root_folders.iter();
                let (_, value) = roots.find(|it| is_same_name(it.0, &folder.name))?;
                Some((result.job.clone(), value.clone()))
            });
            folder.of_results = BTreeMap::from_iter(own);
            folder.values.extend(folder.of_results.values().cloned());
        }
    }
}
