//! Making a file again whose name can no longer change, as a part's after the commit. Nothing else ever
//! writes over a part, and this does so only under a [`Claim`](crate::store::Claim).

use std::time::Duration;

use skysort_core::commit::Destination;
use skysort_core::names::JobId;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::Result;
use super::read_back::{Kept, examine};
use crate::store::{Condition, Payload, Store, Written};

/// How often a file is written again before it is left to the driver.
const MOST_REWRITES: u32 = 20;
/// The longest that a worker leaves a file to another that has claimed it.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Stores `payload` at `destination`. Gives whether another worker had filled its free place first, and
/// what the store has kept.
pub(crate) async fn mend(
    store: &Store,
    destination: &Destination,
    payload: Payload,
) -> Result<(bool, Kept)> {
    // A try whose reply is lost may have landed, so no write is abandoned before it is read.
    let payload = Payload {
        abandon: CancellationToken::new(),
        ..payload
    };
    let Destination { name, occupant } = destination;
    let condition = match occupant {
        None => Condition::Absent,
        // A local file's ETag is never that of another.
        Some(etag) if store.is_local() => Condition::Matches(etag.clone()),
        Some(_) => {
            return Ok((
                false,
                rewrite_until_kept(store, name, &payload, false).await?,
            ));
        }
    };
    // A partitioned cell is made again whole, though most of its files are there.
    let looks = JobId::of_part(name).is_some() && name.contains('/') && !store.is_local();
    let written = match looks && store.aside().head(name).await?.is_some() {
        true => Written::Conflict,
        false => store.write(name, &payload, &condition).await?,
    };
    let is_own = matches!(written, Written::Stored { .. });
    if store.is_local() {
        return Ok((!is_own, Kept::locally(&written)));
    }
    store.aside().fence(name).await?;
    let kept = match examine(store, name, &payload).await? {
        whole @ Kept::Whole(_) => whole,
        _ => rewrite_until_kept(&store.aside(), name, &payload, is_own).await?,
    };
    Ok((!is_own, kept))
}

/// Writes the file `name` until the store has kept it whole. If it is gone, only a worker that
/// `has_stored` it does so, since OUTPUT may have been emptied.
async fn rewrite_until_kept(
    store: &Store,
    name: &str,
    payload: &Payload,
    mut has_stored: bool,
) -> Result<Kept> {
    let mut clashes = 0;
    for _ in 0..=MOST_REWRITES {
        let started = Instant::now();
        let claim = store.claim(name, payload).await?;
        let written = match examine(store, name, payload).await {
            Ok(Kept::Damaged(etag)) => claim.replace(&etag).await?,
            kept => match claim.release().await.and(kept)? {
                Kept::Lost if has_stored => store.write(name, payload, &Condition::Absent).await?,
                kept => return Ok(kept),
            },
        };
        if let Written::Stored { .. } = written {
            has_stored = true;
        } else {
            // Two workers that took turns would end each other's claims for ever.
            clashes += 1;
            let turns = rand::random_range(1.0..=f64::from(2 * clashes));
            sleep(started.elapsed().mul_f64(turns).min(LONGEST_PAUSE)).await;
        }
    }
    Ok(Kept::Unknown)
}

#[cfg(test)]
mod tests {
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
}
