//! A stored Parquet file that is read a few pages at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::dataset::DataFile;
use skysort_core::formats::Damage;
use skysort_core::formats::manifest::Hashed;
use skysort_tables::{BlockChecksums, File, Sought, Source};
use tokio::runtime::Handle;

use crate::error::Result;
use crate::store::{READS_AT_ONCE, Rereads, Store, StoreError};

/// How much of a file's end is read in the hope that it holds the page indexes, the checksums and the footer.
const FIRST_TAIL_BYTES: u64 = 128 << 10;
/// A file of up to this size is read at once, which is quicker than a second round of requests.
const SMALL_BYTES: u64 = 1 << 20;
/// Ranges that are no further apart than this take one request.
const GAP_BYTES: u64 = 8 << 10;
/// A file that is checked whole is read in steps of this size.
const STEP_BYTES: u64 = 8 << 20;

/// The file, for a thread that may block.
pub(super) struct Remote {
    url: String,
    bytes: u64,
    runtime: Handle,
    /// The file's last bytes, which have been checked.
    tail: Bytes,
    rest: Arc<Rest>,
}

/// How to read what comes before the tail.
struct Rest {
    store: Store,
    path: String,
    checksums: Option<BlockChecksums>,
}

impl Remote {
    /// Reads the end of `file`.
    pub async fn open(store: &Store, file: &DataFile) -> Result<Self> {
        let (url, mut rereads) = (store.url(&file.pin.path), Rereads::none());
        let (tail, checksums) = loop {
            match read_tail(store, file).await? {
                (end, Ok((bytes, checksums))) => break (end.slice(end.len() - bytes..), checksums),
                (end, Err(_)) if rereads.may_mend(Hashed::of(&end)) => {}
                (_, Err(damage)) => return Err(StoreError::Damaged(url, damage.to_string()).into()),
            }
        };
        Ok(Self {
            url,
            bytes: file.pin.bytes,
            runtime: Handle::current(),
            tail,
            rest: Arc::new(Rest {
                store: store.clone(),
                path: file.pin.path.clone(),
                checksums,
            }),
        })
    }

    /// Whether a checksum covers each read. None does for other writers' files, and those from before 0.10.0.
    pub fn is_checked(&self) -> bool {
        self.rest.checksums.is_some() || self.tail_start() == 0
    }

    /// Reads all of the `file` that it is, if that has a CRC, and fails unless it agrees.
    pub async fn check_whole(&self, file: &DataFile) -> Result<()> {
        let Some(listed) = file.crc32 else {
            return Ok(());
        };
        let mut whole = Hashed::default();
        while whole.bytes < self.bytes {
            let range = whole.bytes..self.bytes.min(whole.bytes + STEP_BYTES);
            whole = whole.then(Hashed::of(&self.rest.fetch(range).await?));
        }
        let checked = Damage::unless(whole.crc32 == listed, NOT_AS_LISTED);
        Ok(checked.map_err(|it| StoreError::Damaged(self.url.clone(), it.to_string()))?)
    }

    fn tail_start(&self) -> u64 {
        self.bytes - self.tail.len() as u64
    }

    /// The requests that it takes to read `ranges`, in order.
    fn requests(&self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        let unread = ranges
            .iter()
            .map(|it| it.start..it.end.min(self.tail_start()));
        let checksums = self.rest.checksums.as_ref();
        let checkable = |range| checksums.map_or(Range::clone(&range), |it| it.around(&range));
        let mut requests = Vec::from_iter(unread.filter(|it| !it.is_empty()).map(checkable));
        requests.sort_by_key(|it| it.start);
        requests.dedup_by(|next, kept| {
            let is_near = next.start <= kept.end + GAP_BYTES;
            kept.end = if is_near {
                kept.end.max(next.end)
            } else {
                kept.end
            };
            is_near
        });
        requests
    }
}

const NOT_AS_LISTED: &str = "its CRC-32 is not that in the manifest";

/// Some last bytes of `file`, and how many of them are proved, with the checksums of all before those.
async fn read_tail(
    store: &Store,
    file: &DataFile,
) -> Result<(Bytes, Result<(usize, Option<BlockChecksums>), Damage>)> {
    let (size, mut end) = (file.pin.bytes, Vec::new());
    let mut wanted = if size <= SMALL_BYTES {
        size
    } else {
        FIRST_TAIL_BYTES
    };
    let outcome = loop {
        let range = size.saturating_sub(wanted)..size - end.len() as u64;
        let more = store
            .open(&file.pin.path, range, None)
            .await?
            .read_to_end()
            .await?;
        end = [more, end].concat();
        if let Some(listed) = file.crc32.filter(|_| end.len() as u64 == size) {
            break Damage::unless(Hashed::of(&end).crc32 == listed, NOT_AS_LISTED)
                .map(|()| (end.len(), None));
        }
        match BlockChecksums::seek(&end, size, file.crc32) {
            // The checksums lie before the footer, and usually take less than half as much.
            Ok(Sought::Within(bytes)) => wanted = bytes + bytes / 2,
            Ok(Sought::Absent) => break Ok((0, None)),
            Ok(Sought::Found(checksums)) => {
                break Ok((checksums.sound_bytes(&end, size), Some(checksums)));
            }
            Err(damage) => break Err(damage),
        }
    };
    Ok((end.into(), outcome))
}

impl Rest {
    async fn fetch(&self, range: Range<u64>) -> Result<Bytes, StoreError> {
        let Some(checksums) = &self.checksums else {
            return Ok(self.store.fetch_unsealed(&self.path, range).await?.into());
        };
        let check = |bytes: &[u8]| {
            checksums
                .check(&range, bytes)
                .map(|()| Bytes::copy_from_slice(bytes))
        };
        self.store.fetch(&self.path, range.clone(), check).await
    }
}

impl File for Remote {
    fn name(&self) -> &str {
        &self.url
    }

    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.read_each(&[range])?.remove(0))
    }
}

impl Source for Remote {
    fn read_each(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        let (requests, rest) = (self.requests(ranges), self.rest.clone());
        let fetch = move |range: Range<u64>| {
            let rest = rest.clone();
            async move { Ok::<_, StoreError>((range.start, rest.fetch(range).await?)) }
        };
        let fetched = stream::iter(requests)
            .map(fetch)
            .buffered(READS_AT_ONCE)
            .try_collect();
        let mut parts: Vec<_> =
            futures::executor::block_on(self.runtime.spawn(fetched))?.map_err(io::Error::other)?;
        parts.push((self.tail_start(), self.tail.clone()));
        let gather = |range: &Range<u64>| {
            let shared = parts.iter().filter_map(|(start, bytes)| {
                let [from, to] = [range.start, range.end]
                    .map(|it| bytes.len().min(it.saturating_sub(*start) as usize));
                (from < to).then(|| bytes.slice(from..to))
            });
            match &Vec::from_iter(shared)[..] {
                [whole] => whole.clone(),
                parts => parts.concat().into(),
            }
        };
        Ok(ranges.iter().map(gather).collect())
    }
}
