//! From the INPUTs that a user names to the files that they stand for.

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::formats::Damage;
use skysort_core::formats::manifest::Manifest;
use skysort_core::input::{
    Doubts, Filter, Inventory, KeyRange, Matcher, Obstacle, Refusal, Results, Roster, Share,
    StoredRoster, Stretch, TableLogs, Traces, Transactions, check_hive_targets, is_hidden, is_part,
    marker_witnesses,
};
use skysort_core::names::MANIFEST;
use skysort_core::names::split_partition;
use skysort_core::records::Layout;
use skysort_core::table;

use super::names::{Capacity, Listed, list_all};
use super::{SurveyError, links, named, neighbours, parents, stretch};
use crate::fate::trusted_manifest;
use crate::store::{END, Location, READS_AT_ONCE, Store, StoreError, Stores};

/// A manifest can take many megabytes, so only a few are held at once.
const MANIFESTS_AT_ONCE: usize = 8;

/// What to sort.
#[derive(Clone, Debug)]
pub struct Inputs {
    /// Files and folders. Equal keys keep their order, and then that of the paths in each.
    pub locations: Vec<Location>,
    /// Which of their files count.
    pub filter: Filter,
    /// What the user says of them, if they are a table and not fixed-width records.
    pub table: Option<table::Request>,
}

/// The files that count under some INPUTs.
pub(super) struct Chosen {
    /// Those of each.
    pub rosters: Vec<Roster>,
    pub doubts: Vec<Doubts>,
    pub matcher: Matcher,
    /// The results of the parts that are INPUTs themselves.
    pub results: Results,
}

impl From<Location> for Inputs {
    fn from(location: Location) -> Self {
        Self {
            locations: vec![location],
            filter: Filter::default(),
            table: None,
        }
    }
}

impl Inputs {
    /// The first of them that holds `folder`, by its name or behind a link that may lead to input.
    pub fn holder_of(&self, folder: &Location) -> Option<&Location> {
        // Patterns that cannot be used are refused when the input is listed.
        let matcher = self.filter.matcher().ok();
        self.locations.iter().find(|input| {
            input.contains(folder)
                || (matcher.as_ref()).is_some_and(|it| links::lead_to(input, it, folder))
        })
    }

    /// Refuses them if one that is no result lies in a table with a log. A worker's role may cover
    /// only the INPUTs, so the driver looks before it leaves a survey to one.
    pub(crate) async fn check_parents(&self, stores: &Stores) -> Result<(), SurveyError> {
        let is_named_part = |it: &&Location| it.as_file().is_some_and(|(_, name)| is_part(name));
        let others = self.locations.iter().filter(|it| !is_named_part(it));
        let others: Vec<_> = others.cloned().collect();
        match parents::check(stores, &others).await {
            Err(SurveyError::Refused(_)) => {}
            other => return other,
        }
        for location in &others {
            if stores.open(location).head(MANIFEST).await?.is_none() {
                parents::check(stores, std::slice::from_ref(location)).await?;
            }
        }
        Ok(())
    }

    /// The files that they stand for and the share of each, unless the files exceed the `capacity`.
    pub(crate) async fn roster(
        &self,
        stores: &Stores,
        layout: &Layout,
        capacity: Capacity,
    ) -> Result<Option<(Roster, Vec<Share>)>, SurveyError> {
        if let Some(stored) = &self.filter.roster {
            let roster = read(stores, stored).await?;
            let share = roster.share(roster.folder.clone());
            return Ok(Some((roster, vec![share])));
        }
        if self.locations.len() > capacity.files {
            return Ok(None);
        }
        let Some(mut chosen) = self.choose(stores, layout, capacity, None).await? else {
            return Ok(None);
        };
        let shares = (chosen.rosters.iter().zip(&self.locations))
            .map(|(roster, location)| roster.share(location.to_string()))
            .collect();
        let mut roster = Roster::join(chosen.rosters)?;
        roster.check_names()?;
        roster.results.append(&mut chosen.results);
        Ok(Some((roster, shares)))
    }

    /// The URL that the paths of their files are relative to.
    pub(super) async fn folder(&self, stores: &Stores) -> Result<String, SurveyError> {
        let of_folder = |location| Roster {
            folder: stores.open(location).url(""),
            ..Roster::default()
        };
        let files = self.look_up(stores, &self.locations).await?;
        let all = files.into_iter().zip(&self.locations);
        let rosters = all.map(|(file, location)| file.unwrap_or_else(|| of_folder(location)));
        Ok(Roster::folder_of(&Vec::from_iter(rosters)))
    }

    /// The file at each of some of their `locations` that is not a folder.
    async fn look_up(
        &self,
        stores: &Stores,
        locations: &[Location],
    ) -> Result<Vec<Option<Roster>>, SurveyError> {
        let is_alone = self.locations.len() == 1;
        let lookups = Vec::from_iter(locations.iter().map(|it| named::file(stores, it, is_alone)));
        stream::iter(lookups)
            .buffered(READS_AT_ONCE)
            .try_collect()
            .await
    }

    /// The files that count in a `stretch` of them or in all, unless the files exceed the `capacity`.
    /// The rules about a whole input are not applied to a stretch.
    pub(super) async fn choose(
        &self,
        stores: &Stores,
        layout: &Layout,
        capacity: Capacity,
        stretch: Option<&Stretch>,
    ) -> Result<Option<Chosen>, SurveyError> {
        let whole = Stretch::of(0..self.locations.len());
        let Stretch { inputs, names } = stretch.unwrap_or(&whole);
        let locations = &self.locations[inputs.clone()];
        let mut matcher = self.filter.matcher()?;
        let files = self.look_up(stores, locations).await?;
        let folders: Vec<_> = locations
            .iter()
            .zip(&files)
            .filter(|(_, file)| file.is_none())
            .map(|(location, _)| stores.open(location))
            .collect();
        let Some(listings) = list_all(&folders, names, capacity).await? else {
            return Ok(None);
        };
        let mut listings = folders.iter().zip(listings);
        let are_files: Vec<_> = files.iter().map(Option::is_some).collect();
        let (mut rosters, mut doubts, mut are_results) = (Vec::new(), Vec::new(), Vec::new());
        for (location, file) in locations.iter().zip(files) {
            let (roster, doubted, is_result) = match file {
                Some(file) if matcher.offer(&file.files[0].path) => {
                    (file, Doubts::default(), false)
                }
                Some(_) => return Err(Refusal::Emptied(location.to_string()).into()),
                None => {
                    let (store, all) = listings.next().expect("each folder was listed");
                    folder(stores, store, all, names, &mut matcher, layout).await?
                }
            };
            if stretch.is_none() {
                doubted.settle(&roster, &matcher)?;
            }
            rosters.push(roster);
            doubts.push(doubted);
            are_results.push(is_result);
        }
        if stretch.is_none() {
            matcher.finish()?;
        }
        let all = (rosters.iter_mut().enumerate())
            .map(|(at, roster)| (&locations[at], are_files[at], roster));
        let results = named::check_parts(stores, all.collect(), (names, &matcher), layout).await?;
        let (mut non_results, mut targets, mut apart) = (Vec::new(), Vec::new(), Vec::new());
        for (at, (location, roster)) in locations.iter().zip(&rosters).enumerate() {
            // A result's own manifest says which files are current, wherever it lies, unless it is a table's.
            let is_result = are_results[at] || are_files[at] && roster.files[0].proof.is_some();
            if !is_result && !layout.is_fixed() {
                non_results.push(location.clone());
                if are_files[at] {
                    apart.push(location.clone());
                }
                if !location.is_s3() {
                    targets.extend(links::targets(roster, false));
                }
            }
        }
        check_hive_targets(&Vec::from_iter(targets.iter().map(Location::to_string)))?;
        non_results.extend(targets.iter().cloned());
        parents::check(stores, &non_results).await?;
        let inputs =
            (locations.iter().zip(&rosters).zip(&are_files)).map(|((at, roster), is_file)| {
                (
                    at,
                    roster,
                    if *is_file { &results } else { &roster.results },
                )
            });
        parents::check_sorts(stores, inputs.collect()).await?;
        let firsts = (rosters.iter().filter(|_| !layout.is_fixed()))
            .filter_map(|it| Some((&it.folder, it.files.iter().find(|it| it.proof.is_none())?)))
            .map(|(folder, file)| format!("{folder}{}", file.path));
        let urls = firsts.chain(targets.iter().map(Location::to_string));
        neighbours::check_hive(stores, urls.collect()).await?;
        apart.extend(targets);
        neighbours::check_markers(stores, &apart).await?;
        // A job that filters merges nothing, and its records must not keep the key of a row that it leaves out.
        if (self.table.as_ref()).is_some_and(|it| it.edits.condition.is_some()) {
            let files = rosters.iter_mut().flat_map(|it| &mut it.files);
            files.for_each(|it| it.marks = Box::default());
        }
        Ok(Some(Chosen {
            rosters,
            doubts,
            matcher,
            results,
        }))
    }
}

async fn read(
    stores: &Stores,
    StoredRoster { url, known }: &StoredRoster,
) -> Result<Roster, StoreError> {
    if let Some(known) = known {
        return Ok(Roster::clone(known));
    }
    fetch_url(stores, url, StoredRoster::decode).await
}

/// What the object at `url` holds.
pub(crate) async fn fetch_url<T>(
    stores: &Stores,
    url: &str,
    decode: impl Fn(&[u8]) -> Result<T, Damage>,
) -> Result<T, StoreError> {
    let location: Option<Location> = url.parse().ok();
    let place = location.as_ref().and_then(Location::as_file);
    let (folder, name) = place.ok_or_else(|| StoreError::Missing(url.to_owned()))?;
    stores.open(&folder).fetch(name, 0..END, decode).await
}

/// Picks the input out of `all` the files with these `names` in a folder, and says
/// whether that folder is a result.
async fn folder(
    stores: &Stores,
    store: &Store,
    mut all: Listed,
    names: &KeyRange,
    matcher: &mut Matcher,
    layout: &Layout,
) -> Result<(Roster, Doubts, bool), SurveyError> {
    check_obstacles(store, &all.unreadable, matcher)?;
    let markers = match store.hides_below_objects() {
        true => marker_witnesses(&all.files, matcher),
        false => Vec::new(),
    };
    // A log shows its table although it cannot be opened.
    let closed = Vec::from_iter(all.unreadable.iter().map(|(path, _)| format!("{path}/*")));
    let paths = all.files.iter().map(|file| &file.path).chain(&closed);
    let logs = TableLogs::find(store.url(""), paths.map(String::as_str));
    all.files.extend(stretch::signs_beyond(store, names).await?);
    all.files.sort_by(|a, b| a.path.cmp(&b.path));
    let transactions = Transactions::find(&all.files);
    let mut inventory = Inventory::new(store.url(""), all.files, names, matcher);
    let reads: Vec<_> = inventory
        .possible_results()
        .into_iter()
        .map(|(folder, traces)| async move { (manifest(store, &folder, traces).await, folder) })
        .collect();
    let mut manifests = stream::iter(reads).buffered(MANIFESTS_AT_ONCE);
    while let Some((manifest, folder)) = manifests.next().await {
        if let Some(manifest) = manifest? {
            inventory.add_result(&folder, manifest, layout)?;
        }
    }
    let is_result = inventory.is_result();
    let (roster, lack) = inventory.divide();
    logs.check_files(&roster.files)?;
    roster.check_endings(matcher)?;
    neighbours::check_transactions(stores, transactions, &roster).await?;
    let logs = logs.into_paths();
    Ok((
        roster,
        Doubts {
            lack,
            logs,
            markers,
        },
        is_result,
    ))
}

/// Refuses the folder `store` if any of its `unreadable` entries is input, or may hide some.
fn check_obstacles(
    store: &Store,
    unreadable: &[(String, Obstacle)],
    matcher: &Matcher,
) -> Result<(), Refusal> {
    let counts = |(path, obstacle): &&(String, Obstacle)| {
        // The patterns do not apply to the parts of an INPUT that is a result.
        let is_chosen = matcher.selects(path) || is_part(split_partition(path).1);
        let may_hide_files = obstacle.may_be_folder && !is_hidden(&format!("{path}/"));
        is_chosen && !is_hidden(path) || may_hide_files && matcher.may_miss(path)
    };
    match unreadable
        .iter()
        .filter(counts)
        .min_by_key(|(path, _)| path)
    {
        Some((path, obstacle)) => Err(Refusal::Unreadable {
            file: store.url(path),
            cause: obstacle.cause.clone(),
        }),
        None => Ok(()),
    }
}

/// The manifest of the result in `folder`, if it holds one.
async fn manifest(
    store: &Store,
    folder: &str,
    traces: Traces,
) -> Result<Option<Manifest>, SurveyError> {
    if !traces.manifest {
        return Err(Refusal::Unfinished(store.url(folder)).into());
    }
    match trusted_manifest(store, folder).await {
        // Other tools write manifests too.
        Err(StoreError::Damaged(..)) if !traces.job && !traces.part => Ok(None),
        other => Ok(Some(other?)),
    }
}
