//! Surveying one stretch of a large input.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use skysort_core::input::taken::List;
use skysort_core::input::{
    COMMITTED, Finding, FoundResults, InputFile, KeyRange, Matcher, Portion, Refusal, Roster,
    STARTED, StoredList, Stretch, StretchTask, Testimony, check_readable, difference, is_hidden,
    is_part, witnesses,
};
use skysort_core::names::{MANIFEST, PART, RECORDS, split_partition};

use super::names::first_names;
use super::{
    Capacity, SurveyError, Surveyor, check_unloads, keep_list, read_pinned, sample, scout,
};
use crate::store::{Location, Query, Store, StoreError};
use crate::taken::{read, sift};
use crate::worker::pieces::Origin;

/// Into how many stretches an input is divided at most, and a stretch that is too large.
const MOST_STRETCHES: usize = 64;
const MOST_PARTS: usize = 8;
/// A stretch may have this many times the files of an input that is not divided.
const STRETCH_FACTOR: usize = 4;
/// A stretch of taken files has this many times fewer, and is listed over so many connections. Each further
/// one costs requests, every week.
const TAKEN_DIVISOR: usize = 4;
const TAKEN_CONNECTIONS: usize = 4;
/// Lambda takes a reply of 6 MB.
const MOST_TESTIMONY_BYTES: usize = 4 << 20;
/// So many names show what the parts of a result are called.
const PARTS_SEEN: u32 = 20;

impl Surveyor<'_> {
    /// Divides the input, which has too many files for one worker, unless there are `known` stretches.
    pub(super) async fn divide_input(
        &self,
        known: Option<&[Stretch]>,
    ) -> Result<Finding, SurveyError> {
        let all = Stretch::of(0..self.inputs.locations.len());
        let stretches = match known {
            Some(known) => known.to_vec(),
            None => self.divide(&all, MOST_STRETCHES).await?,
        };
        let folder = self.inputs.folder(self.stores).await?;
        Ok(Finding::Divided { folder, stretches })
    }

    /// Takes the whole input as one stretch, or divides it if it is too large.
    pub(super) async fn sift_input(&self) -> Result<Finding, SurveyError> {
        let folder = self.inputs.folder(self.stores).await?;
        let stretches = self.divide_as_taken().await?;
        if stretches.len() > 1 {
            return Ok(Finding::Divided { folder, stretches });
        }
        let whole = StretchTask {
            stretch: Stretch::of(0..self.inputs.locations.len()),
            folder,
            pinned_lists: None,
            compared: None,
            keeps_a_file: false,
        };
        match self.testify(&whole, self.capacity.files).await? {
            Some(testimony) => Ok(Finding::Testimony(testimony.into())),
            None => self.divide_input(None).await,
        }
    }

    /// The URL of the list of taken files, if it has volumes.
    fn taken(&self) -> Option<&str> {
        self.task.sieve.as_ref()?.list.as_deref()
    }

    /// Divides a lone INPUT by the names that have been taken from it, which takes no listing.
    async fn divide_as_taken(&self) -> Result<Vec<Stretch>, SurveyError> {
        let (Some(url), [input]) = (self.taken(), &self.inputs.locations[..]) else {
            return Ok(Vec::new());
        };
        let list: List = read(self.stores, url).await?;
        let folder = self.stores.open(input).url("");
        let ranges = list.divide(&folder, self.capacity.files / TAKEN_DIVISOR);
        let of = |names| Stretch {
            inputs: 0..1,
            names,
        };
        Ok(ranges.into_iter().map(of).collect())
    }

    /// Surveys the stretch of `task`, or divides it if it is too large.
    pub(super) async fn survey_stretch(&self, task: &StretchTask) -> Result<Finding, SurveyError> {
        let most_files = self.capacity.files.saturating_mul(STRETCH_FACTOR);
        if let Some(testimony) = self.testify(task, most_files).await? {
            return Ok(Finding::Testimony(testimony.into()));
        }
        let stretches = self.divide(&task.stretch, MOST_PARTS).await?;
        let folder = task.folder.clone();
        if stretches.len() > 1 {
            return Ok(Finding::Divided { folder, stretches });
        }
        let testimony = self.testify(task, usize::MAX).await?;
        let testimony = testimony.ok_or(Refusal::Indivisible(folder))?;
        Ok(Finding::Testimony(testimony.into()))
    }

    async fn divide(&self, stretch: &Stretch, most: usize) -> Result<Vec<Stretch>, StoreError> {
        let Stretch { inputs, names } = stretch;
        if inputs.len() > 1 {
            let each = inputs.len().div_ceil(most);
            let from = |first: usize| Stretch::of(first..inputs.end.min(first + each));
            return Ok(inputs.clone().step_by(each).map(from).collect());
        }
        let folder = self.stores.open(&self.inputs.locations[inputs.start]);
        let of = |names| Stretch {
            inputs: inputs.clone(),
            names,
        };
        let ranges = scout::divide(&folder, names, most).await?;
        Ok(ranges.into_iter().map(of).collect())
    }

    /// Nothing if the stretch has more than so many `files`, or more witnesses than a reply holds.
    async fn testify(
        &self,
        task: &StretchTask,
        files: usize,
    ) -> Result<Option<Testimony>, SurveyError> {
        let (layout, capacity) = (
            &self.task.layout,
            Capacity {
                files,
                connections: match self.taken() {
                    Some(_) => self.capacity.connections.min(TAKEN_CONNECTIONS),
                    None => self.capacity.connections,
                },
                ..self.capacity
            },
        );
        let chosen = (self.inputs).choose(self.stores, layout, capacity, Some(&task.stretch));
        let Some(mut chosen) = chosen.await? else {
            return Ok(None);
        };
        let request = self.task.table.as_ref();
        let are_columns = request.is_some_and(|it| !it.no_folder_columns);
        let mut portions = Vec::new();
        let numbered = task.stretch.inputs.clone().zip(&mut chosen.rosters);
        for ((input, roster), doubts) in numbered.zip(chosen.doubts) {
            self.check_overlaps(input, roster, &chosen.matcher)?;
            portions.push(Portion {
                input,
                share: roster.share(self.inputs.locations[input].to_string()),
                roster: Roster {
                    folder: roster.folder.clone(),
                    files: witnesses(&roster.files, layout, are_columns),
                    skipped: roster.skipped.clone(),
                    results: roster.results.clone(),
                },
                doubts,
            });
        }
        let mut roster = Roster::join_in(task.folder.clone(), chosen.rosters)?;
        roster.check_names()?;
        if let Some(sieve) = &self.task.sieve {
            sift(self.stores, sieve, &mut roster, self.capacity.connections).await?;
            let testimony = Testimony {
                list: StoredList::encode_stretch(&[]).0,
                portions,
                uses: chosen.matcher.uses(),
                results: chosen.results,
                found: FoundResults::default(),
                reread_share: 0.0,
                difference: None,
                new_files: Some(roster.files),
            };
            return Ok(Some(testimony).filter(fits_reply));
        }
        check_readable(&roster.folder, &roster.files)?;
        let origin = Origin::new(self.stores, &roster.folder)?;
        let ruled_out = Box::pin(super::RuledOut::among(&origin, &roster, request)).await?;
        ruled_out.prune(&mut roster.files, task.keeps_a_file);
        check_unloads(&origin, &roster).await?;
        let (list, bytes) = StoredList::encode_stretch(&roster.files);
        roster.results.append(&mut chosen.results.clone());
        let testimony = Testimony {
            list,
            portions,
            uses: chosen.matcher.uses(),
            results: chosen.results,
            found: FoundResults::among(&roster, layout),
            reread_share: sample::reread_share(&origin, &roster.files).await,
            difference: self.compare(task, &roster.files).await?,
            new_files: None,
        };
        if !fits_reply(&testimony) {
            return Ok(None);
        }
        let list = &testimony.list;
        let is_wanted = (task.pinned_lists.as_ref()).is_none_or(|it| it.contains(&list.name));
        if self.task.keep && is_wanted && list.count() > 0 {
            keep_list(self.output, list, bytes).await?;
        }
        Ok(Some(testimony))
    }

    /// Refuses the `roster` of the INPUT with this `number` if an INPUT inside it takes one of its
    /// files too. A hidden file that such an INPUT takes is not skipped.
    fn check_overlaps(
        &self,
        number: usize,
        roster: &mut Roster,
        matcher: &Matcher,
    ) -> Result<(), Refusal> {
        let others = (self.inputs.locations.iter().enumerate()).filter(|&(at, _)| at != number);
        for (_, other) in others {
            let url = self.stores.open(other).url("");
            let Some(inner) = url.strip_prefix(&roster.folder) else {
                continue;
            };
            let name = inner.trim_end_matches('/');
            let takes = |path: &str| match path.strip_prefix(inner) {
                Some(path) => {
                    !is_hidden(path) && (matcher.selects(path) || is_part(split_partition(path).1))
                }
                None => path == name && other.as_file().is_some(),
            };
            let from = &roster.files[roster.files.partition_point(|it| *it.path < *name)..];
            let mut near = from.iter().take_while(|it| it.path.starts_with(name));
            // An empty object with the name of a folder only marks it.
            let is_taken = |it: &&InputFile| takes(&it.path) && (it.bytes > 0 || it.path != name);
            if let Some(twice) = near.find(is_taken) {
                return Err(Refusal::NamedTwice(format!(
                    "{}{}",
                    roster.folder, twice.path
                )));
            }
            roster.skipped.remove(takes);
        }
        Ok(())
    }

    /// The first way in which the stretch's `files` are not those that `task` is to compare with.
    async fn compare(
        &self,
        task: &StretchTask,
        files: &[InputFile],
    ) -> Result<Option<String>, StoreError> {
        let Some(window) = &task.compared else {
            return Ok(None);
        };
        let pinned = read_pinned(self.output, "", window).await?;
        let Stretch { inputs, names } = &task.stretch;
        let folder = |input: &Location| self.stores.open(input).url("");
        let own = folder(&self.inputs.locations[inputs.end - 1]);
        let later = Vec::from_iter(self.inputs.locations[inputs.end..].iter().map(folder));
        let is_later = |file: &InputFile| {
            let url = format!("{}{}", task.folder, file.path);
            let as_folder = format!("{url}/");
            (url.strip_prefix(&own)).is_some_and(|name| !names.includes(name))
                || later.iter().any(|input| as_folder.starts_with(input))
        };
        // A file of a later stretch is not missing from this one.
        let pairs = pinned.iter().zip(files);
        let same = pairs
            .take_while(|(then, now)| then.path == now.path)
            .count();
        let due = pinned[same..].iter().take_while(|it| !is_later(it)).count();
        Ok(difference(&task.folder, &pinned[..same + due], files))
    }
}

fn fits_reply(testimony: &Testimony) -> bool {
    serde_json::to_vec(testimony).is_ok_and(|it| it.len() <= MOST_TESTIMONY_BYTES)
}

/// The files of `store` beyond the range of `names` that bear on those within it: the signs of a
/// result and the markers of Databricks, in the folders that reach across its ends.
pub(super) async fn signs_beyond(
    store: &Store,
    names: &KeyRange,
) -> Result<Vec<InputFile>, StoreError> {
    let signs = [
        (MANIFEST, None),
        (RECORDS, None),
        (PART, Some(PARTS_SEEN)),
        (STARTED, None),
        (COMMITTED, None),
    ];
    let mut queries = Vec::new();
    for folder in BTreeSet::from_iter(names.cut_folders()) {
        queries.extend(signs.map(|(start, limit)| Query {
            prefix: format!("{folder}{start}"),
            limit,
            delimited: true,
            ..Query::default()
        }));
    }
    let pages = try_join_all(Vec::from_iter(
        queries.iter().map(|it| first_names(store, it)),
    ));
    let objects = pages.await?.into_iter().flat_map(|page| page.objects);
    let beyond = objects.filter(|it| !names.covers(&it.path));
    Ok(beyond.map(InputFile::from).collect())
}
