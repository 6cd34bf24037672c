//! Reading what an Iceberg table has [taken](skysort_core::input::taken), and leaving that out of a listing.

mod etags;

use std::collections::HashMap;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use skysort_core::formats::Damage;
use skysort_core::input::taken::{List, Marks, Sieve, Volume, decode};
use skysort_core::input::{Refusal, Roster};

pub use self::etags::{Etags, stored_crc};
use crate::error::Error;
use crate::store::StoreError::{Damaged, Missing};
use crate::store::Stores;
use crate::worker::list::{SurveyError, fetch_url};

/// So many volumes fill a laptop's link.
pub(crate) const VOLUMES_AT_ONCE: usize = 16;

/// A name that only these `bytes` have.
pub fn fingerprint(bytes: &[u8]) -> String {
    hex::encode(&Sha256::digest(bytes)[..12])
}

/// The name of the list or the volume with these `bytes`.
pub fn name_of(bytes: &[u8]) -> String {
    format!("taken-{}.json.zst", fingerprint(bytes))
}

/// A table's `url`, which may have another writer's scheme, as this program spells it.
pub fn plain_url(url: &str) -> String {
    match url.split_once(':') {
        Some(("s3a" | "s3n", rest)) => format!("s3:{rest}"),
        Some(("file", rest)) => rest.strip_prefix("//").unwrap_or(rest).to_owned(),
        _ => url.to_owned(),
    }
}

/// The list at `url`.
pub async fn read_list(stores: &Stores, url: &str) -> Result<List, Error> {
    Ok(read(stores, url).await?)
}

/// Whether the list at `url`, or any of its volumes, is missing or damaged.
pub async fn is_lost(stores: &Stores, url: &str) -> Result<bool, Error> {
    let read_all = async {
        let List { volumes, .. } = read(stores, url).await?;
        let reads = read_each(stores, &volumes, VOLUMES_AT_ONCE);
        reads.try_for_each(async |_| Ok(())).await
    };
    match read_all.await {
        Err(SurveyError::Refused(Refusal::TakenUnknown(_))) => Ok(true),
        read => Ok(read.map(|()| false)?),
    }
}

/// The files of each of these `volumes`, in order.
pub fn read_volumes<'a>(
    stores: &'a Stores,
    volumes: &'a [Volume],
) -> impl Stream<Item = Result<Marks, Error>> + Unpin {
    read_each(stores, volumes, VOLUMES_AT_ONCE).err_into()
}

fn read_each<'a>(
    stores: &'a Stores,
    volumes: &'a [Volume],
    at_once: usize,
) -> impl Stream<Item = Result<Marks, SurveyError>> + Unpin {
    let reads = Vec::from_iter(volumes.iter().map(|it| read(stores, &it.url)));
    stream::iter(reads).buffered(at_once)
}

/// The list or the volume at `url`.
pub(crate) async fn read<T: DeserializeOwned>(
    stores: &Stores,
    url: &str,
) -> Result<T, SurveyError> {
    let decode = |bytes: &[u8]| match url.ends_with(&name_of(bytes)) {
        true => Ok(decode(bytes)),
        false => Err(Damage::new("it is not what was stored under that name")),
    };
    fetch_url(stores, &plain_url(url), decode)
        .await
        .map_err(|error| match error {
            Missing(_) | Damaged(..) => Refusal::TakenUnknown(error.to_string()).into(),
            _ => SurveyError::from(error),
        })?
        .map_err(|why| Refusal::TakenTooNew(format!("{url}: {why}")).into())
}

/// Leaves in `roster` the files that are in no volume of `sieve`, and refuses one that is not as it was there.
pub(crate) async fn sift(
    stores: &Stores,
    sieve: &Sieve,
    roster: &mut Roster,
    at_once: usize,
) -> Result<(), SurveyError> {
    let Some(url) = &sieve.list else {
        return Ok(());
    };
    let Roster { folder, files, .. } = roster;
    let List { mut volumes, .. } = read(stores, url).await?;
    let mut paths = Vec::from_iter(files.iter().map(|it| &*it.path));
    paths.sort_unstable();
    volumes.retain(|it| it.may_hold(folder, &paths));
    drop(paths);
    let mut new: HashMap<_, _> = files.iter().map(|it| (it.path.as_str(), it)).collect();
    let (mut reads, mut etags) = (read_each(stores, &volumes, at_once), Etags::default());
    while let Some(marks) = reads.try_next().await? {
        for (url, mark) in marks {
            let file = url.strip_prefix(&**folder).and_then(|it| new.remove(it));
            if let Some(file) = file
                && !etags.is_of(stores, &mark, (&url, file)).await?
            {
                return Err(Refusal::ChangedSinceTaken(url).into());
            }
        }
    }
    let mut are_new =
        Vec::from_iter(files.iter().map(|it| new.contains_key(&*it.path))).into_iter();
    files.retain(|_| are_new.next() == Some(true));
    Ok(())
}
