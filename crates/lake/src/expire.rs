//! `expire`: removing a table's old snapshots, and then deleting the files that only they listed.
//!
//! Once a snapshot has left the table, nothing leads to its files. So its list of manifests is named in a record before
//! that commit, and the record is deleted last. A record condemns nothing: each file is judged against a version that was
//! loaded after the record was read, and a snapshot that is still there keeps all its files.

mod folders;
mod garbage;
mod origin;
mod retention;
mod unborn;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use iceberg::spec::TableMetadata;
use serde::{Deserialize, Serialize};
use skysort_core::formats::sealed::{seal, unseal};
use skysort_engine::cost::Bill;
use skysort_engine::store::{END, Store, StoreError};
use skysort_engine::taken::fingerprint;
use skysort_engine::{Error, ErrorKind, Result};
use uuid::Uuid;

use self::folders::{Folders, Listing, in_sort};
use self::garbage::{Evidence, Garbage, Kind};
use self::retention::Retention;
use crate::backfill::REPLACING;
use crate::batch::{LostMark, RECORDS, is_id};
use crate::catalog::Version;
use crate::checksums::Checksums;
use crate::objects::create;
use crate::session::{LateOffers, Session};
use crate::snapshot::Reach;
use crate::taken::Taken;
use crate::{Lake, commits};

const OPEN: &str = "_skysort/open-";
const EXPIRING: &str = "_skysort/expiring-";
/// A table that shares its files with another has this property as `false`.
const MAY_COLLECT: &str = "gc.enabled";
const SORTS_AT_ONCE: usize = 8;

/// What is to expire.
#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    /// The snapshots and the sorts' records from up to this time.
    pub cutoff: SystemTime,
    /// Whether the bad rows of those sorts go too.
    pub takes_rejected: bool,
    /// Whether nothing is to be changed.
    pub is_preview: bool,
}

/// What has expired, or in a preview would.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Expired {
    /// Where the table lies.
    pub location: String,
    /// The file that has its current metadata.
    pub metadata: Option<String>,
    /// How many snapshots.
    pub snapshots: usize,
    /// How many data files and delete files.
    pub files: usize,
    /// How many files of bad rows.
    pub rejected_files: usize,
    /// How many manifests and records.
    pub other_files: usize,
    /// The size of all those.
    pub bytes: u64,
    /// What may still hold rows that the current snapshot lacks.
    pub kept: Kept,
    /// The cost of its requests.
    #[serde(skip)]
    pub bill: Bill,
}

/// What an expiry has left.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Kept {
    /// The branches and tags that hold a snapshot which is old enough.
    pub references: Vec<String>,
    /// How many snapshots are too young to expire, apart from the current one.
    pub young_snapshots: u64,
    /// How many files of bad rows.
    pub rejected_files: u64,
    /// How many files outside the table's folders that no kept snapshot lists, and that may be its own.
    pub outside_files: u64,
    /// The OUTPUT of each sort that may yet be committed.
    pub open_jobs: Vec<String>,
    /// The OUTPUT of each sort in the table's folders that nothing in the table accounts for.
    pub unknown_sorts: Vec<String>,
    /// The former folders of the table that could not be listed, each with the record that names it.
    pub unlisted_folders: BTreeMap<String, String>,
    /// Whether the bucket keeps old versions of deleted files.
    pub old_versions: bool,
}

/// The snapshots that a command is about to remove from a table.
#[derive(Serialize, Deserialize)]
struct Expiring {
    table: Uuid,
    /// The URL of each one's list of manifests, and then those of its statistics, by its id.
    snapshots: BTreeMap<i64, Vec<String>>,
}

impl Expiring {
    fn of(table: &TableMetadata, ids: impl IntoIterator<Item = i64>) -> Self {
        let files = |id| {
            let statistics = table
                .statistics_for_snapshot(id)
                .map(|it| it.statistics_path.clone());
            let of_partitions = table
                .partition_statistics_for_snapshot(id)
                .map(|it| it.statistics_path.clone());
            let list = table.snapshot_by_id(id)?.manifest_list().to_owned();
            Some((
                id,
                Vec::from_iter(
                    [Some(list), statistics, of_partitions]
                        .into_iter()
                        .flatten(),
                ),
            ))
        };
        Self {
            table: table.uuid(),
            snapshots: ids.into_iter().filter_map(files).collect(),
        }
    }
}

/// What the snapshots of a table lead to.
struct Survey {
    kept: Reach,
    expired: Reach,
    /// How many of the expired snapshots still have their lists.
    snapshots: usize,
    /// The names of the records whose snapshots have all expired.
    finished: Vec<String>,
}

impl Survey {
    /// That of the table of `session`, with these `records` of expiries, once the `due` snapshots have gone too.
    async fn of(
        session: &Session<'_>,
        records: &BTreeMap<String, Expiring>,
        due: &BTreeSet<i64>,
    ) -> Result<Self> {
        let table = &session.version.metadata;
        let ids = table.snapshots().map(|it| it.snapshot_id());
        let staying = Expiring::of(table, ids.filter(|it| !due.contains(it))).snapshots;
        let (mut gone, mut finished) = (
            Expiring::of(table, due.iter().copied()).snapshots,
            Vec::new(),
        );
        for (name, record) in records.iter().filter(|it| it.1.table == table.uuid()) {
            let mut snapshots = record.snapshots.clone();
            snapshots.retain(|id, _| !staying.contains_key(id));
            finished.extend((snapshots.len() == record.snapshots.len()).then(|| name.clone()));
            gone.extend(snapshots);
        }
        let (kept, expired) = tokio::try_join!(
            Reach::of(&session.objects, staying.values(), false),
            Reach::of(&session.objects, gone.values(), true).map_err(of_expired)
        )?;
        let snapshots = gone.values().filter(|it| expired.lists.contains(&it[0]));
        Ok(Self {
            snapshots: snapshots.count(),
            kept,
            expired,
            finished,
        })
    }
}

impl Lake<'_> {
    /// Removes the old snapshots that no branch or tag holds, and deletes what only they and the old sorts need.
    pub async fn expire(&self, how: Expiry) -> Result<Expired> {
        self.client
            .interruptible(Box::pin(self.expire_now(how)))
            .await
    }

    async fn expire_now(&self, how: Expiry) -> Result<Expired> {
        let mut session = Session::open(self, self.current(how.is_preview).await?).await?;
        let (objects, version) = (&session.objects, &session.version);
        if (version.metadata.properties().get(MAY_COLLECT))
            .is_some_and(|it| !it.trim().eq_ignore_ascii_case("true"))
        {
            return Err(ErrorKind::Output.error(format!(
                "the table has {MAY_COLLECT}=false, so other tables may share its files, and none may be deleted"
            )));
        }
        if Taken::in_place_of_lost(objects, version).await?.is_none() {
            session.taken = Taken::of(objects, version).await?;
        }
        let now = SystemTime::now();
        let [cutoff_ms, now_ms] = [how.cutoff, now].map(|it| {
            it.duration_since(UNIX_EPOCH)
                .map_or(0, |it| it.as_millis() as i64)
        });
        // S3 tells ages in whole seconds.
        let least_age = (now.duration_since(how.cutoff).unwrap_or_default())
            .saturating_sub(Duration::from_secs(1));
        let retention = |table: &TableMetadata| Retention::of(table, cutoff_ms, now_ms);
        let store = session.batches.table.clone();
        let mut folders = Folders::of(&session, how.is_preview).await?;
        if !how.is_preview {
            let list = session.taken.list.clone();
            let remove = async |version: &Version| {
                let ids = Vec::from_iter(retention(&version.metadata)?.expired);
                if ids.is_empty() {
                    return Ok(None);
                }
                let record = seal(&Expiring::of(&version.metadata, ids.iter().copied()));
                let name = format!("{EXPIRING}{}.json", fingerprint(&record));
                create(&store, &name, record.clone(), |it| it == record).await?;
                let next = commits::keep_replacements(version.change(), &version.metadata, &list)?;
                let next = (ids.iter()).fold(next, |next, &id| {
                    next.remove_statistics(id).remove_partition_statistics(id)
                });
                // Iceberg's Java library up to 1.8 takes only one snapshot in each update.
                Ok(Some(
                    (ids.iter()).fold(next, |next, &id| next.remove_snapshots(&[id])),
                ))
            };
            session.abandon_ended().await?;
            session.clear_away(LateOffers::Outrun).await?;
            session.amend(remove).await?;
            (session.on_current(async |it| it.erase_conditions(least_age).await)).await?;
        }

        let mut records = read_records(&store).await?;
        // The listings must have the files of every record, and the version must lack no snapshot that has none.
        let (listings, unlisted_folders, open, survey) = loop {
            let (listings, unlisted) = folders.list(&session).await?;
            let open = session.batches.open_ids().await?;
            if !how.is_preview {
                session.refresh().await?;
            }
            let earlier = std::mem::replace(&mut records, read_records(&store).await?);
            if records.keys().all(|it| earlier.contains_key(it)) {
                let due = retention(&session.version.metadata)?.expired;
                let due = if how.is_preview { due } else { BTreeSet::new() };
                let survey = Survey::of(&session, &records, &due).await?;
                let reaches = [&survey.kept, &survey.expired].into_iter();
                let files = reaches.flat_map(|it| it.files.iter().chain(&it.removed));
                if !folders.trace(&session, files).await? {
                    break (listings, unlisted, open, survey);
                }
            }
        };
        let Survey {
            kept,
            expired,
            snapshots,
            finished,
        } = survey;
        let table = &session.version.metadata;
        let Retention { held_by, young, .. } = retention(table)?;
        let unsettled = open.iter().filter(|id| !session.has_won(id));
        let open_jobs =
            BTreeSet::from_iter(unsettled.map(|id| session.batches.data.url(&format!("{id}/"))));
        let evidence = Evidence {
            listings: &listings,
            ended: ended_sorts(&session, &listings).await?,
            unborn: unborn::uuids(&session, &listings).await?,
            open,
            table,
            records: store.url(RECORDS),
            kept,
            expired,
        };
        let garbage = evidence.garbage(least_age, how.takes_rejected);
        for folder in &garbage.outside_folders {
            self.client.notice(format!(
                "{folder} has files that this table no longer lists or never did, and they may hold deleted rows. If the \
                 table is a copy or has one, they may be the other's live files, so delete only what no table lists"
            ));
        }
        if !how.is_preview {
            // These records have had conditions, and their old versions may have been refused before.
            let (open, replacing) =
                tokio::try_join!(store.hidden_objects(OPEN), store.hidden_objects(REPLACING))?;
            let closed = Vec::from_iter(open.into_iter().chain(replacing).map(|it| it.path));
            store.delete_hidden(&closed, |_| true).await?;
            collect(&session, &listings, &garbage).await?;
            store.delete(&finished).await?;
        }
        let of_kind = |is_meant: fn(Kind) -> bool| {
            garbage
                .objects
                .iter()
                .filter(move |it| is_meant(it.0.0))
                .flat_map(|it| it.1)
        };
        let summary = session.summary();
        Ok(Expired {
            location: summary.location,
            metadata: summary.metadata,
            snapshots,
            files: of_kind(|it| it == Kind::Rows).count(),
            rejected_files: of_kind(|it| it == Kind::BadRows).count(),
            other_files: of_kind(|it| it > Kind::BadRows).count(),
            bytes: of_kind(|_| true).map(|it| it.1).sum(),
            kept: Kept {
                references: held_by,
                young_snapshots: young,
                rejected_files: garbage.rejected_files,
                outside_files: garbage.outside_files,
                open_jobs: open_jobs.into_iter().collect(),
                old_versions: garbage.leaves_hidden
                    || store.leaves_versions()
                    || listings.iter().any(|it| it.store.leaves_versions()),
                unknown_sorts: garbage.unknown_sorts,
                unlisted_folders,
            },
            bill: summary.bill,
        })
    }
}

/// `error`, which the manifests of an expired snapshot have given, with the way on.
fn of_expired(error: Error) -> Error {
    match error.kind() {
        ErrorKind::Damaged => ErrorKind::Damaged.error(format!(
            "{error}. Its snapshot has expired. Restore the file, or delete it and expire again, which leaves any \
             files of other writers that only it lists"
        )),
        _ => error,
    }
}

/// The ids of those sorts in the `listings` that the table of `session` has committed or marked as lost.
async fn ended_sorts(session: &Session<'_>, listings: &[Listing]) -> Result<HashSet<String>> {
    let objects = (listings.iter()).flat_map(|it| it.objects.iter().chain(&it.spared));
    let ids = objects.filter_map(|it| Some(in_sort(it)?.0));
    let (ids, mut ended) = (HashSet::<_>::from_iter(ids), HashSet::new());
    for id in ids.into_iter().map(str::to_owned) {
        if has_ended(session, &id).await? {
            ended.insert(id);
        }
    }
    Ok(ended)
}

/// Whether the table of `session` has committed the sort with this `id`, or marked it as lost.
async fn has_ended(session: &Session<'_>, id: &String) -> Result<bool> {
    let is_own = |mark: LostMark| {
        mark.table
            .is_none_or(|it| it == session.version.metadata.uuid())
    };
    Ok(session.has_won(id) || session.batches.lost_mark(id).await?.is_some_and(is_own))
}

/// The records of the expiries that have not deleted all their files, by their names.
async fn read_records(store: &Store) -> Result<BTreeMap<String, Expiring>> {
    let mut records = BTreeMap::new();
    for object in store.objects(EXPIRING).await? {
        match store.fetch(&object.path, 0..END, unseal).await {
            Err(StoreError::Missing(_) | StoreError::Damaged(..)) => {}
            record => records.extend([(object.path, record?)]),
        }
    }
    Ok(records)
}

async fn collect(session: &Session<'_>, listings: &[Listing], garbage: &Garbage) -> Result<()> {
    let preserve = async |(listing, id): &(usize, String)| {
        Checksums::preserve(&session.objects.folder(&listings[*listing].store.url(id))?).await
    };
    let preserved = stream::iter(&garbage.to_preserve).map(preserve);
    preserved
        .buffer_unordered(SORTS_AT_ONCE)
        .try_collect::<()>()
        .await?;
    for (listing, names) in &garbage.hidden {
        let store = &listings[*listing].store;
        store
            .delete_hidden(&[String::new()], |it| names.contains(it))
            .await?;
    }
    for ((_, listing), objects) in &garbage.objects {
        let names = Vec::from_iter(objects.iter().map(|it| it.0.clone()));
        let store = &listings[*listing].store;
        store.delete(&names).await?;
        // A folder's name has the values of its partition. Nobody writes in that of a sort that has ended.
        let of_sorts = names
            .iter()
            .filter(|it| store.is_local() && it.split('/').next().is_some_and(is_id));
        for folder in of_sorts.flat_map(|it| it.rmatch_indices('/').map(|(slash, _)| &it[..slash]))
        {
            let _ = std::fs::remove_dir(store.url(folder));
        }
    }
    Ok(())
}
