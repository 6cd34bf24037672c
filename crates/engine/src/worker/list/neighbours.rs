//! Looking beside the input for signs that Databricks, Hudi or Hive has replaced some of it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::input::{
    Changes, HUDI_PARTITION, InputFile, Piece, Roster, TableLogs, Transactions,
    check_hive_neighbours, may_be_hudis, sure_hive_folder,
};
use tracing::info;

use super::{Inputs, SurveyError};
use crate::store::{Location, Page, Query, READS_AT_ONCE, Store, StoreError, Stores};
use crate::worker::pieces::Origin;

impl Inputs {
    /// Refuses tables by all that lies above or beside them, which a role that covers only the INPUTs
    /// cannot see. It lists none of them.
    pub(crate) async fn check_surroundings(&self, stores: &Stores) -> Result<(), SurveyError> {
        if self.filter.roster.is_some() {
            return Ok(());
        }
        let as_folders = self.locations.iter().map(|it| stores.open(it).url("*"));
        let urls = self
            .locations
            .iter()
            .map(Location::to_string)
            .chain(as_folders);
        let checks = tokio::try_join!(
            self.check_parents(stores),
            check_hive(stores, urls.collect()),
            check_markers(stores, &self.locations),
        );
        checks.map(drop)
    }
}

/// Refuses the files of `roster` if one of Databricks's `transactions` shows one not to be current.
pub(super) async fn check_transactions(
    stores: &Stores,
    transactions: Transactions,
    roster: &Roster,
) -> Result<(), SurveyError> {
    let origin = &Origin::new(stores, &roster.folder)?;
    let transactions = transactions.beside(&roster.files);
    let checks: Vec<_> = (transactions.iter())
        .map(|transaction| async move {
            let mut changes = Changes::default();
            if transaction.has_changes() {
                let piece = Piece::new(&transaction.marker, 0..transaction.marker.bytes);
                changes = Changes::parse(&origin.read_twice(&piece, piece.range.clone()).await?);
            }
            Ok(transaction.check(&changes, &roster.folder, &roster.files)?)
        })
        .collect();
    let checks = stream::iter(checks).buffered(READS_AT_ONCE / 2);
    checks.try_collect().await
}

/// The same for `files` whose own folders have not been listed, which are also refused in a
/// partition of Hudi.
pub(super) async fn check_markers(stores: &Stores, files: &[Location]) -> Result<(), SurveyError> {
    let mut folders = BTreeMap::<_, (Store, BTreeSet<_>)>::new();
    for (folder, name) in files.iter().filter_map(Location::as_file) {
        let entry = folders.entry(folder.to_string());
        let (_, names) = entry.or_insert_with(|| (stores.open(&folder), BTreeSet::new()));
        names.insert(name);
    }
    let checks: Vec<_> = (folders.into_values())
        .map(|(store, names)| async move {
            // A local listing with a prefix fails for any link that leads nowhere.
            let prefix = if store.is_local() { "" } else { "_" };
            let mut hidden = entries(&store, prefix).await?.objects;
            if names.iter().any(|it| may_be_hudis(it)) {
                if !store.is_local() {
                    hidden.extend(entries(&store, HUDI_PARTITION).await?.objects);
                }
                TableLogs::find(store.url(""), hidden.iter().map(|it| &*it.path)).check("")?;
            }
            let hidden: Vec<_> = hidden.into_iter().map(InputFile::from).collect();
            let roster = Roster {
                folder: store.url(""),
                files: names.iter().map(|&it| InputFile::new(it, 0, "")).collect(),
                ..Roster::default()
            };
            match check_transactions(stores, Transactions::find(&hidden), &roster).await {
                // The right to read an INPUT is all that a sort may ask for.
                Err(SurveyError::Store(StoreError::Refused(..))) => Ok(()),
                other => other,
            }
        })
        .collect();
    let checks = stream::iter(checks).buffered(READS_AT_ONCE / 2);
    checks.try_collect().await
}

/// Refuses the files at `urls` if one is in a folder of Hive's transactions that has later ones
/// beside it.
pub(super) async fn check_hive(stores: &Stores, urls: Vec<String>) -> Result<(), SurveyError> {
    let folders: BTreeSet<_> = urls
        .iter()
        .filter_map(|url| sure_hive_folder(url))
        .collect();
    for folder in folders {
        if let Some(table) = folder.parse().ok().as_ref().and_then(Location::parent) {
            let beside = entries(&stores.open(&table), "").await?.folders;
            check_hive_neighbours(folder, &beside)?;
        }
    }
    Ok(())
}

/// The files and folders right in `folder` whose names start with `prefix`, if it may be listed.
async fn entries(folder: &Store, prefix: &str) -> Result<Page, StoreError> {
    let query = Query {
        prefix: prefix.to_owned(),
        delimited: true,
        ..Query::default()
    };
    let mut all = Page::default();
    loop {
        let page = match folder.list_page(&query, all.next.as_deref()).await {
            Err(StoreError::Refused(url, cause)) => {
                info!(url, cause, "could not look beside the input");
                Page::default()
            }
            page => page?,
        };
        all.objects.extend(page.objects);
        all.folders.extend(page.folders);
        all.next = page.next;
        if all.next.is_none() {
            return Ok(all);
        }
    }
}
