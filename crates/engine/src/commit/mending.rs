//! Making a file again whose name can no longer change, as a part's after the commit. Nothing else ever
//! writes over a part, and this does so only under a [`Claim`](crate::store::Claim).

use std::time::Duration;

use skysort_core::commit::Destination;
use skysort_core::names::JobId;
use skysort_core::task::Context;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::Result;
use super::read_back::{Kept, examine};
use crate::fate;
use crate::store::{Condition, Payload, Pending, SentPiece, Store, Written};

/// How often a file is written again before it is left to the driver.
const MOST_REWRITES: u32 = 20;
/// The longest that a worker leaves a file to another that has claimed it.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Creates the file `name` of a result, by a write that the end of its job revokes. Gives nothing if the job
/// has ended.
pub(crate) async fn create<'a>(
    store: &'a Store,
    context: &Context,
    name: &'a str,
    payload: &Payload,
) -> Result<Option<Written>> {
    let send = |upload: Pending<'a>| async move { upload.send(payload).await };
    create_by(store, context, name, payload, send).await
}

/// The same, for a writer that watches the `send` of its bytes.
pub(crate) async fn create_by<'a, S: Future<Output = Result<Option<Vec<SentPiece>>>>>(
    store: &'a Store,
    context: &Context,
    name: &'a str,
    payload: &Payload,
    send: impl Fn(Pending<'a>) -> S,
) -> Result<Option<Written>> {
    let is_wanted = || fate::wants_files(store, context);
    let notes = context.notes_uploads.then(|| context.job.uploads_folder());
    match context.generation {
        Some(_) => (store.create_revocably(name, payload, notes.as_deref(), is_wanted, send)).await,
        None => (store.write(name, payload, &Condition::Absent).await).map(Some),
    }
}

/// The same in one try, for a file whose pieces `fill` sends as they are made, until the write is `abandoned`.
pub(crate) async fn stream_into<'a, F>(
    store: &'a Store,
    context: &Context,
    name: &'a str,
    abandoned: CancellationToken,
    fill: impl FnOnce(Pending<'a>) -> F,
) -> Result<Option<Written>>
where
    F: Future<Output = Result<Option<(Vec<SentPiece>, Payload)>>>,
{
    let is_wanted = || fate::wants_files(store, context);
    let notes = context.notes_uploads.then(|| context.job.uploads_folder());
    let like = Payload {
        abandon: abandoned,
        ..Payload::new(Vec::new(), 0)
    };
    (store.upload_revocably(name, &like, notes.as_deref(), is_wanted, fill)).await
}

/// Stores `payload` at `destination`, unless the job has ended. Gives whether another worker had filled its
/// free place first, and what the store has kept.
pub(crate) async fn mend(
    store: &Store,
    context: &Context,
    destination: &Destination,
    payload: Payload,
) -> Result<Option<(bool, Kept)>> {
    // A try whose reply is lost may have landed, so no write is abandoned before it is read.
    let payload = Payload {
        abandon: CancellationToken::new(),
        ..payload
    };
    let Destination { name, occupant } = destination;
    // A partitioned cell is made again whole, though most of its files are there.
    let looks = JobId::of_part(name).is_some() && name.contains('/') && !store.is_local();
    let written = match occupant {
        Some(etag) if store.is_local() => {
            Box::pin(store.replace_file(name, &payload, etag)).await?
        }
        Some(_) => {
            let kept = rewrite_until_kept(store, context, name, &payload, false).await?;
            return Ok(kept.map(|kept| (false, kept)));
        }
        None if looks && store.aside().head(name).await?.is_some() => Written::Conflict,
        None => match Box::pin(create(store, context, name, &payload)).await? {
            Some(written) => written,
            None => return Ok(None),
        },
    };
    let is_own = matches!(written, Written::Stored { .. });
    if store.is_local() {
        return Ok(Some((!is_own, Kept::locally(&written))));
    }
    store.aside().fence(name).await?;
    let kept = match examine(store, name, &payload).await? {
        whole @ Kept::Whole(_) => Some(whole),
        _ => rewrite_until_kept(&store.aside(), context, name, &payload, is_own).await?,
    };
    Ok(kept.map(|kept| (!is_own, kept)))
}

/// Writes the file `name` until the store has kept it whole. If it is gone, only a worker that
/// `has_stored` it does so, since OUTPUT may have been emptied.
async fn rewrite_until_kept(
    store: &Store,
    context: &Context,
    name: &str,
    payload: &Payload,
    mut has_stored: bool,
) -> Result<Option<Kept>> {
    // A turn that another worker has taken is no sign that the store cannot keep the file.
    let (mut rewrites, mut clashes) = (0, 0);
    while rewrites.max(clashes) <= MOST_REWRITES {
        let started = Instant::now();
        let claim = store.claim(name, payload).await?;
        let written = match examine(store, name, payload).await {
            Ok(Kept::Damaged(etag)) => claim.replace(&etag).await?,
            kept => match claim.release().await.and(kept)? {
                Kept::Lost if has_stored => {
                    match Box::pin(create(store, context, name, payload)).await? {
                        Some(written) => written,
                        None => return Ok(None),
                    }
                }
                kept => return Ok(Some(kept)),
            },
        };
        if let Written::Stored { .. } = written {
            (has_stored, rewrites) = (true, rewrites + 1);
        } else {
            // Two workers that took turns would end each other's claims for ever.
            clashes += 1;
            let turns = rand::random_range(1.0..=f64::from(2 * clashes));
            sleep(started.elapsed().mul_f64(turns).min(LONGEST_PAUSE)).await;
        }
    }
    Ok(Some(Kept::Unknown))
}
