//! Looking above the INPUTs for the log of a table that they are in.

use std::collections::BTreeMap;
use std::iter::successors;

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::input::{LOG_FOLDERS, OWN_LOG_FOLDERS, Refusal, Results, Roster, TableLogs};
use tracing::info;

use super::{SurveyError, links};
use crate::store::{Location, Query, READS_AT_ONCE, Store, StoreError, Stores};

/// How many names of a folder show whether it is a log. Nearly every name in a log does.
const NAMES: u32 = 20;

/// Refuses `inputs` if a folder above any of them holds a table with a log.
pub(super) async fn check(stores: &Stores, inputs: &[Location]) -> Result<(), SurveyError> {
    check_logs(stores, inputs, &LOG_FOLDERS).await
}

/// The same for `inputs` that have a sort which was made for a table. Its manifest does not tell whether the table has
/// committed its rows, or has deleted them since. An export has a table's columns too, so only the sort of an append is refused
/// wherever it lies.
pub(super) async fn check_sorts(
    stores: &Stores,
    inputs: Vec<(&Location, &Roster, &Results)>,
) -> Result<(), SurveyError> {
    let (mut places, mut appended) = (Vec::new(), None);
    for (location, roster, results) in inputs {
        let targets = Vec::from_iter(
            results
                .iter()
                .filter_map(|it| it.1.form.table()?.target.as_ref()),
        );
        if targets.is_empty() {
            continue;
        }
        places.push(location.clone());
        if !location.is_s3() {
            places.extend(links::targets(roster, true));
        }
        appended = appended.or(targets.iter().any(|it| !it.is_source).then_some(location));
    }
    check_logs(stores, &places, &OWN_LOG_FOLDERS).await?;
    match appended {
        Some(location) => Err(Refusal::Table(format!(
            "{location} has files that were sorted for a table of Iceberg, and only that knows which of their rows are \
             current. Name the table itself as INPUT"
        ))
        .into()),
        None => Ok(()),
    }
}

async fn check_logs(
    stores: &Stores,
    inputs: &[Location],
    logs: &[(&str, &[&str])],
) -> Result<(), SurveyError> {
    let parents: BTreeMap<_, _> = inputs
        .iter()
        .flat_map(|input| successors(input.parent(), Location::parent))
        .map(|parent| (parent.to_string(), parent))
        .collect();
    let checks: Vec<_> = parents
        .values()
        .flat_map(|parent| {
            (logs.iter()).map(|(log, usual)| check_log(stores.open(parent), log, usual))
        })
        .collect();
    stream::iter(checks)
        .buffered(READS_AT_ONCE)
        .try_collect()
        .await
}

/// Looks into the folder `log`, or if that may not be listed, for the `usual` names in it.
async fn check_log(parent: Store, log: &str, usual: &[&str]) -> Result<(), SurveyError> {
    let query = Query {
        prefix: log.to_owned(),
        limit: Some(NAMES),
        delimited: true,
        ..Query::default()
    };
    let mut names = Vec::new();
    let mut token = None;
    loop {
        let page = match parent.list_page(&query, token.as_deref()).await {
            Err(StoreError::Refused(url, cause)) => {
                info!(url, cause, "could not look for the log of a table");
                names.extend(find_unlisted(&parent, log, usual).await?);
                break;
            }
            page => page?,
        };
        names.extend(page.objects.into_iter().map(|object| object.path));
        names.extend(page.folders);
        token = page.next;
        if token.is_none() || names.len() >= NAMES as usize {
            break;
        }
    }
    let logs = TableLogs::find(parent.url(""), names.iter().map(String::as_str));
    Ok(logs.check("")?)
}

/// A name in the folder `log`, which may not be listed.
async fn find_unlisted(
    parent: &Store,
    log: &str,
    usual: &[&str],
) -> Result<Option<String>, StoreError> {
    // A local folder that is not there refuses nothing.
    if parent.is_local() {
        return Ok(Some(format!("{log}*")));
    }
    for name in usual.iter().map(|name| format!("{log}{name}")) {
        match parent.head(&name).await {
            Ok(Some(_)) => return Ok(Some(name)),
            // The right to read an INPUT is all that a sort may ask for.
            Ok(None) | Err(StoreError::Refused(..)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}
