//! Storing the manifest that a job has committed to, and reading it back.

use skysort_core::commit::Finding;
use skysort_core::formats::Damage;
use skysort_core::formats::manifest::{Manifest, ManifestIndex};
use skysort_core::names::{MANIFEST, Series};
use tokio::time::Instant;

use super::{Draft, Parts, Result, Tally, store_index};
use crate::store::{Condition, END, Payload, Store, StoreError};

/// What is wrong with sound parts whose manifest is not the one in the job's outcome.
pub(crate) const NOT_AS_COMMITTED: &str = "its files are not those that it committed to";

impl Parts {
    /// Stores the manifest that has `crc32`, and reads it back. The parts are checked before,
    /// unless a tally has just given their `fresh` manifest, and again after: the write may have
    /// been held up for any length of time. If they are sound, their other editions are deleted.
    pub async fn publish(&mut self, crc32: u32, fresh: Option<Manifest>) -> Result<Tally> {
        let manifest = match fresh {
            Some(manifest) => manifest,
            None => {
                let tally = self.tally().await?;
                match tally.manifest {
                    Some(Draft::AtHand(manifest)) => manifest,
                    _ => return Ok(tally),
                }
            }
        };
        let renamed = manifest.renamed();
        let index = ManifestIndex::of(&manifest).filter(|it| it.whole().crc32 == crc32);
        let bytes = manifest.encode();
        if crc32fast::hash(&bytes) != crc32 {
            return Ok(Finding::Disproved(NOT_AS_COMMITTED.to_owned()).into());
        }
        self.fix_editions(renamed);
        let store = self.store.clone();
        let prefix = Series::Parts.prefix(self.expected.job);
        let payload = bytes.into();
        store.put(MANIFEST, &payload, &Condition::Absent).await?;
        let published_at = Some(Instant::now());
        let check = async {
            let listed = self.list(self.cells()).await?;
            Ok((self.tally_listed(&listed).await?, listed))
        };
        let ((), (tally, listed)) =
            tokio::try_join!(read_manifest_back(&store, &payload, &prefix), check)?;
        if let Some(index) = &index {
            store_index(&store, index).await?;
        }
        if let Some(Draft::AtHand(manifest)) = &tally.manifest {
            store.delete(&manifest.superseded(listed.keys())).await?;
        }
        Ok(Tally {
            published_at,
            ..tally
        })
    }
}

/// Fails unless `bytes` are the manifest whose `crc32` a job has committed to.
pub(crate) fn check_manifest(bytes: &[u8], crc32: u32) -> std::result::Result<(), Damage> {
    if crc32fast::hash(bytes) == crc32 {
        return Ok(());
    }
    Err(Damage::new(match is_whole(bytes) {
        true => {
            "it is not the manifest that the job committed, but another job's; once it is \
             deleted, the same sort stores the right one"
        }
        false => "it is not the manifest that the job committed",
    }))
}

/// Whether `bytes` are a manifest that passes its own checksum.
fn is_whole(bytes: &[u8]) -> bool {
    Manifest::is_sealed(bytes) && Manifest::decode(bytes).is_ok()
}

/// Whether `bytes` differ from `payload` in fewer places than the ids of two jobs do.
fn is_nearly(bytes: &[u8], payload: &Payload) -> bool {
    const MOST_DIFFERENCES: usize = 2;
    let pairs = bytes.iter().zip(payload.to_vec());
    bytes.len() as u64 == payload.bytes()
        && pairs.filter(|(a, b)| *a != b).count() <= MOST_DIFFERENCES
}

/// Fails unless the stored manifest is `payload`. It is written once more if the store has lost
/// it, or holds a damaged one that lists parts with the job's `prefix`, or is nearly `payload`.
pub(super) async fn read_manifest_back(
    store: &Store,
    payload: &Payload,
    prefix: &str,
) -> Result<()> {
    let compare = |bytes: &[u8]| check_manifest(bytes, payload.crc32);
    let error = match store.fetch(MANIFEST, 0..END, compare).await {
        Err(error @ (StoreError::Missing(_) | StoreError::Damaged(..))) => error,
        result => return result,
    };
    // A whole one may list other editions, if the outcome that chose them has been lost.
    let is_own = |bytes: &[u8]| {
        let names_job = String::from_utf8_lossy(bytes).contains(prefix);
        Ok((names_job || is_nearly(bytes, payload)) && !is_whole(bytes))
    };
    let condition = match store.head(MANIFEST).await? {
        None => Condition::Absent,
        Some(head) if store.fetch(MANIFEST, 0..END, is_own).await? => Condition::Matches(head.etag),
        Some(_) => return Err(error),
    };
    tracing::warn!(%error, "writing the manifest again");
    store.put(MANIFEST, payload, &condition).await?;
    store.fetch(MANIFEST, 0..END, compare).await
}
