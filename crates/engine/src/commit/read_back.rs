//! A worker reading back a part that it has stored. The store's ETag and CRC say what it received,
//! and not what it has kept.

use std::time::Duration;

use tokio::time::Instant;

use super::Result;
use crate::store::{END, Payload, Rereads, Store, StoreError, Written};

/// How much is read at a time.
const READ_BYTES: u64 = 256 << 10;

/// A read is timed by one part in so many of its object.
const SAMPLE_SHARE: u32 = 32;
/// A copy that gets the same share of a slow store as that read may end this many times later.
const SAMPLE_MARGIN: f64 = 1.3;

/// What the store holds under the name of a part.
pub(crate) enum Kept {
    /// The part, which has this ETag.
    Whole(String),
    /// Other bytes, which have this ETag.
    Damaged(String),
    /// Nothing.
    Lost,
    /// The reading was given up, or the object is none that a worker has stored for this part.
    Unknown,
}

impl Kept {
    /// What a local folder holds after a write. Reading a file back from memory would show nothing.
    pub fn locally(written: &Written) -> Self {
        match written {
            Written::Stored { etag } => Self::Whole(etag.clone()),
            _ => Self::Unknown,
        }
    }
}

/// Reads the part `name`, whose write of `payload` has ended as `written` says. Once `payload` is
/// abandoned the part is left unread, as that of a killed worker is.
pub(crate) async fn read_back(
    store: &Store,
    name: &str,
    payload: &Payload,
    written: &Written,
) -> Result<Kept> {
    // The read is no part of the work that the driver times, and none of the input.
    let store = store.aside();
    let etag = match written {
        Written::Stored { etag } => etag.clone(),
        // The worker that came first may have been killed before it could look.
        _ => match store.head(name).await? {
            Some(head) if head.label.is_some() && head.label == payload.label => head.etag,
            _ => return Ok(Kept::Unknown),
        },
    };
    let mut rereads = Rereads::none();
    let read = judge(&store, name, etag, payload.crc32, |it| {
        rereads.may_mend_soon(it)
    });
    let kept = payload.abandon.run_until_cancelled(read).await;
    kept.unwrap_or(Ok(Kept::Unknown))
}

/// The most time that reading the object `name` is likely to take just now, judged by reading a little of it. That is
/// none if the read fails, since only [`read_back`] can tell why.
pub(crate) async fn time_to_read(store: &Store, name: &str, etag: &str) -> Duration {
    let started = Instant::now();
    let sample = async {
        let mut reader = store.aside().open(name, 0..END, Some(etag)).await?;
        let opening = started.elapsed();
        reader
            .skip(reader.remaining().div_ceil(SAMPLE_SHARE.into()))
            .await?;
        Ok::<_, StoreError>(opening + (started.elapsed() - opening) * SAMPLE_SHARE)
    };
    sample.await.unwrap_or_default().mul_f64(SAMPLE_MARGIN)
}

/// Whether the object `name` is `payload`, whoever has stored it. It may be written over if it is called
/// damaged, so only readings that agree show that.
pub(super) async fn examine(store: &Store, name: &str, payload: &Payload) -> Result<Kept> {
    let store = store.aside();
    let Some(head) = store.head(name).await? else {
        return Ok(Kept::Lost);
    };
    if (head.bytes, &head.label) != (payload.bytes(), &payload.label) {
        return Ok(Kept::Damaged(head.etag));
    }
    let mut rereads = Rereads::none();
    let kept = judge(&store, name, head.etag, payload.crc32, |it| {
        rereads.may_mend(it)
    })
    .await?;
    if let Kept::Damaged(_) = kept {
        rereads.check_agreement(&store.url(name))?;
    }
    Ok(kept)
}

/// Whether the object `name` still has `etag`, and holds the bytes of `payload`.
pub(crate) async fn holds(
    store: &Store,
    name: &str,
    etag: &str,
    payload: &Payload,
) -> Result<bool> {
    match read_crc(&store.aside(), name, etag).await {
        Err(StoreError::Missing(_) | StoreError::Changed(_)) => Ok(false),
        found => Ok(found? == payload.crc32),
    }
}

/// Reads the object with this `name` and `etag` until it has `crc32`, or no further reading `may_mend` it.
async fn judge(
    store: &Store,
    name: &str,
    etag: String,
    crc32: u32,
    mut may_mend: impl FnMut(u32) -> bool,
) -> Result<Kept> {
    loop {
        return match read_crc(store, name, &etag).await {
            Ok(found) if found == crc32 => Ok(Kept::Whole(etag)),
            Ok(found) if may_mend(found) => continue,
            Ok(_) => {
                tracing::warn!(name, "the store has not kept a part as it was written");
                Ok(Kept::Damaged(etag))
            }
            Err(StoreError::Missing(_)) => Ok(Kept::Lost),
            Err(StoreError::Changed(_)) => Ok(Kept::Unknown),
            Err(error) => Err(error),
        };
    }
}

async fn read_crc(store: &Store, name: &str, etag: &str) -> Result<u32> {
    let mut reader = store.open(name, 0..END, Some(etag)).await?;
    let mut buffer = vec![0; reader.remaining().min(READ_BYTES) as usize];
    let mut crc = crc32fast::Hasher::new();
    while let bytes @ 1.. = reader.remaining().min(READ_BYTES) as usize {
        reader.read_exact(&mut buffer[..bytes]).await?;
        crc.update(&buffer[..bytes]);
    }
    Ok(crc.finalize())
}
