//! A worker reading back a part that it has stored. The store's ETag and CRC say what it received,
//! and not what it has kept.

use tokio_util::sync::CancellationToken;

use super::Result;
use crate::store::{Condition, END, Head, Payload, Rereads, Store, StoreError, Written};

/// How often a part is written again before it is left to the driver. That is a last resort: another
/// worker may have read an earlier write, whose receipt fits this one too.
const MOST_REWRITES: u32 = 20;
/// How much is read at a time.
const READ_BYTES: u64 = 256 << 10;

/// Reads the part `name`, whose write of `payload` has ended as `written` says, and writes it again
/// if the store has not kept that write whole. Gives its ETag if it was read back whole.
/// Once `payload` is abandoned its first write is left unread, as that of a killed worker is.
/// A part that `is_mended` was written in place of another.
pub(crate) async fn read_back(
    store: &Store,
    name: &str,
    mut payload: Payload,
    mut written: Written,
    is_mended: bool,
) -> Result<Option<String>> {
    // The read is no part of the work that the driver times, and none of the input.
    let store = store.aside();
    let mut abandon = std::mem::replace(&mut payload.abandon, CancellationToken::new());
    for rewrites in 0..=MOST_REWRITES {
        // Two workers that both mended it would write over what the other has read.
        let is_own = matches!(written, Written::Stored { .. });
        let etag = match written {
            Written::Stored { etag } => etag,
            // The worker that came first may have been killed before it could look.
            _ => match store.head(name).await? {
                Some(head) if head.label.is_some() && head.label == payload.label => head.etag,
                _ => break,
            },
        };
        let read = is_kept(&store, name, &etag, payload.crc32);
        let Some(is_kept) = std::mem::take(&mut abandon).run_until_cancelled(read).await else {
            break;
        };
        let condition = match is_kept {
            Ok(true) => return Ok(Some(etag)),
            Ok(false) => Condition::Matches(etag),
            // The part that it replaced may have been committed, and then no driver looks again.
            Err(StoreError::Missing(_)) if is_mended || rewrites > 0 => Condition::Absent,
            Err(StoreError::Missing(_) | StoreError::Changed(_)) => break,
            Err(error) => return Err(error),
        };
        tracing::warn!(name, "the store has not kept a part as it was written");
        if !is_own || rewrites == MOST_REWRITES {
            break;
        }
        written = store.write(name, &payload, &condition).await?;
    }
    Ok(None)
}

/// Writes `payload` over the part `name`, which had `etag` when it was found damaged.
///
/// Another worker may have mended it since, and the job committed it. That leaves the ETag as it was
/// if the store had received the right bytes, so only reading the part can tell.
pub(crate) async fn mend(
    store: &Store,
    name: &str,
    payload: &Payload,
    etag: String,
) -> Result<Written> {
    let aside = store.aside();
    let is_alike = |head: Head| head.etag == etag && head.label == payload.label;
    if !store.is_local() && aside.head(name).await?.is_some_and(is_alike) {
        match read_crc(&aside, name, &etag).await {
            Ok(found) if found == payload.crc32 => return Ok(Written::Stored { etag }),
            Ok(_) | Err(StoreError::Missing(_) | StoreError::Changed(_)) => {}
            Err(error) => return Err(error),
        }
    }
    // A try whose reply is lost may have landed, so the write is never abandoned before it is read.
    let payload = Payload {
        abandon: CancellationToken::new(),
        ..payload.clone()
    };
    store.write(name, &payload, &Condition::Matches(etag)).await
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
        let etag = store.head("part").await.unwrap().unwrap().etag;
        sound.abandon.cancel();
        mend(&store, "part", &sound, etag).await.unwrap();
        assert_eq!(std::fs::read(folder.path().join("part")).unwrap(), [1]);
    }

    #[tokio::test]
    async fn a_lost_write_is_made_again_only_if_it_took_the_place_of_a_part() {
        for is_mended in [false, true] {
            let (folder, store, [_, sound]) = setting();
            let written = store.write("part", &sound, &Condition::Absent).await;
            std::fs::remove_file(folder.path().join("part")).unwrap();
            let etag = read_back(&store, "part", sound, written.unwrap(), is_mended).await;
            assert_eq!(etag.unwrap().is_some(), is_mended);
            assert_eq!(folder.path().join("part").exists(), is_mended);
        }
    }

    #[tokio::test]
    async fn only_the_worker_that_has_stored_a_part_writes_it_again() {
        let (folder, store, [damaged, sound]) = setting();
        let own = store.write("part", &damaged, &Condition::Absent).await;
        for (written, byte) in [(Written::Conflict, 0), (own.unwrap(), 1)] {
            let etag = read_back(&store, "part", sound.clone(), written, false).await;
            assert_eq!(etag.unwrap().is_some(), byte == 1);
            assert_eq!(std::fs::read(folder.path().join("part")).unwrap(), [byte]);
        }
    }
}
