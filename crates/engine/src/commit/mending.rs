//! Making a part again after the commit, when its name can no longer change. Nothing else ever writes
//! over a part.

use skysort_core::commit::Destination;
use tokio_util::sync::CancellationToken;

use super::Result;
use super::read_back::{Kept, holds, read_back};
use crate::store::{Condition, Head, Payload, Store, Written};

/// How often a part is written again before it is left to the driver. That is a last resort: another
/// worker may have read an earlier write, whose receipt fits this one too.
const MOST_REWRITES: u32 = 20;

/// Stores `payload` at `destination`. Gives how its first write ended, and what the store has kept.
pub(crate) async fn mend(
    store: &Store,
    destination: &Destination,
    payload: Payload,
) -> Result<(Written, Kept)> {
    // A try whose reply is lost may have landed, so no write is abandoned before it is read.
    let payload = Payload {
        abandon: CancellationToken::new(),
        ..payload
    };
    let Destination { name, occupant } = destination;
    let written = match occupant {
        Some(etag) => write_over(store, name, &payload, etag.clone()).await?,
        None => store.write(name, &payload, &Condition::Absent).await?,
    };
    let kept = match store.is_local() {
        true => Kept::locally(&written),
        false => rewrite_until_kept(store, name, &payload, written.clone()).await?,
    };
    Ok((written, kept))
}

/// Writes `payload` over the part `name`, which had `etag` when it was found damaged.
///
/// Another worker may have mended it since. That leaves the ETag as it was if the store had received
/// the right bytes, so only reading the part can tell.
async fn write_over(store: &Store, name: &str, payload: &Payload, etag: String) -> Result<Written> {
    let is_alike = |head: Head| head.etag == etag && head.label == payload.label;
    if !store.is_local()
        && store.aside().head(name).await?.is_some_and(is_alike)
        && holds(store, name, &etag, payload).await?
    {
        return Ok(Written::Stored { etag });
    }
    store.write(name, payload, &Condition::Matches(etag)).await
}

/// Writes the part `name` again until the store has kept it whole. No driver may be left to look at it.
async fn rewrite_until_kept(
    store: &Store,
    name: &str,
    payload: &Payload,
    mut written: Written,
) -> Result<Kept> {
    for rewrites in 0..=MOST_REWRITES {
        let condition = match read_back(store, name, payload, &written).await? {
            whole @ Kept::Whole(_) => return Ok(whole),
            Kept::Damaged(etag) => Condition::Matches(etag),
            Kept::Lost => Condition::Absent,
            Kept::Unknown => break,
        };
        // Two workers that both mended it would write over what the other has read.
        let is_own = matches!(written, Written::Stored { .. });
        if !is_own || rewrites == MOST_REWRITES {
            break;
        }
        written = store.aside().write(name, payload, &condition).await?;
    }
    Ok(Kept::Unknown)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tempfile::TempDir;

    use super::*;
    use crate::store::Stores;

    /// A folder, and a part as it is when damaged and when sound.
    fn setting() -> (TempDir, Store, [Payload; 2]) {
        let folder = tempfile::tempdir().unwrap();
        let location = folder.path().to_str().unwrap().parse().unwrap();
        let store = Stores::local(Duration::from_secs(60), Box::new(drop)).open(&location);
        let payloads = [0, 1].map(|byte| Payload {
            label: Some("label".to_owned()),
            ..vec![byte].into()
        });
        (folder, store, payloads)
    }

    #[tokio::test]
    async fn a_worker_that_is_told_to_stop_sees_its_repair_through() {
        let (folder, store, [damaged, sound]) = setting();
        store
            .put("part", &damaged, &Condition::Absent)
            .await
            .unwrap();
        let destination = Destination {
            name: "part".to_owned(),
            occupant: store.head("part").await.unwrap().map(|it| it.etag),
        };
        sound.abandon.cancel();
        mend(&store, &destination, sound).await.unwrap();
        assert_eq!(std::fs::read(folder.path().join("part")).unwrap(), [1]);
    }

    #[tokio::test]
    async fn a_lost_write_is_made_again() {
        let (folder, store, [_, sound]) = setting();
        let written = store.write("part", &sound, &Condition::Absent).await;
        std::fs::remove_file(folder.path().join("part")).unwrap();
        let kept = rewrite_until_kept(&store, "part", &sound, written.unwrap()).await;
        assert!(matches!(kept.unwrap(), Kept::Whole(_)));
        assert!(folder.path().join("part").exists());
    }

    #[tokio::test]
    async fn only_the_worker_that_has_stored_a_part_writes_it_again() {
        let (folder, store, [damaged, sound]) = setting();
        let own = store.write("part", &damaged, &Condition::Absent).await;
        for (written, byte) in [(Written::Conflict, 0), (own.unwrap(), 1)] {
            let kept = rewrite_until_kept(&store, "part", &sound, written).await;
            assert_eq!(matches!(kept.unwrap(), Kept::Whole(_)), byte == 1);
            assert_eq!(std::fs::read(folder.path().join("part")).unwrap(), [byte]);
        }
    }
}
