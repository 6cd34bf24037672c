//! A worker reading back a part that it has stored. The store's ETag and CRC say what it received,
//! and not what it has kept.

use super::Result;
use crate::store::{END, Payload, Rereads, Store, StoreError, Written};

/// How much is read at a time.
const READ_BYTES: u64 = 256 << 10;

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
    let read = is_kept(&store, name, &etag, payload.crc32);
    match payload.abandon.run_until_cancelled(read).await {
        Some(Ok(true)) => Ok(Kept::Whole(etag)),
        Some(Ok(false)) => {
            tracing::warn!(name, "the store has not kept a part as it was written");
            Ok(Kept::Damaged(etag))
        }
        Some(Err(StoreError::Missing(_))) => Ok(Kept::Lost),
        None | Some(Err(StoreError::Changed(_))) => Ok(Kept::Unknown),
        Some(Err(error)) => Err(error),
    }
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

async fn is_kept(store: &Store, name: &str, etag: &str, crc32: u32) -> Result<bool> {
    let mut rereads = Rereads::none();
    loop {
        match read_crc(store, name, etag).await? {
            found if found == crc32 => return Ok(true),
            found if !rereads.may_mend(found) => return Ok(false),
            _ => {}
        }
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
