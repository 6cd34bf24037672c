//! A download that stays open while the merge has no use for it, by taking sips into spare memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use skysort_core::budget::SIP_PERIOD;
use tokio::time::{Instant, sleep_until};

use crate::store::{Reader, StoreError};
use crate::worker::pool::{Page, Pool};

/// The share of a merge's pool that its streams may fill ahead of need.
pub(super) struct Spare {
    pool: Pool,
    page_bytes: u64,
    sip_bytes: u64,
    lent_pages: AtomicU64,
    most_pages: AtomicU64,
}

/// A page that counts as lent until it is dropped.
struct SparePage {
    page: Page,
    spare: Arc<Spare>,
}

impl Spare {
    /// It lends nothing until it is given a [`limit`](Self::limit).
    pub fn new(pool: Pool, page_bytes: u64, sip_bytes: u64) -> Self {
        Self {
            pool,
            page_bytes,
            sip_bytes,
            lent_pages: AtomicU64::new(0),
            most_pages: AtomicU64::new(0),
        }
    }

    /// From now on, lends a page only while less than `bytes` are lent.
    pub fn limit(&self, bytes: u64) {
        self.most_pages.store(bytes / self.page_bytes, Relaxed);
    }

    /// Only the I/O thread takes pages, so nothing comes between the check and the count.
    fn page(self: &Arc<Self>) -> Option<SparePage> {
        if self.lent_pages.load(Relaxed) >= self.most_pages.load(Relaxed) {
            return None;
        }
        let page = self.pool.try_page()?;
        self.lent_pages.fetch_add(1, Relaxed);
        let spare = self.clone();
        Some(SparePage { page, spare })
    }
}

impl Drop for SparePage {
    fn drop(&mut self) {
        self.spare.lent_pages.fetch_sub(1, Relaxed);
    }
}

/// One range of one object, of which the start may already be in memory.
pub(super) struct Stream {
    reader: Reader,
    spare: Arc<Spare>,
    /// Bytes that have been sipped, still as they are stored, and so perhaps compressed.
    backlog: VecDeque<SparePage>,
    /// How much of the backlog's first page has been read.
    taken: usize,
    position: u64,
    /// The reader's position when the store was last sure to see it move.
    moved_at: u64,
    /// When the next sip is due. After one has been missed the store may have closed the stream, and another sip
    /// would only open it again too early.
    sip_due: Option<Instant>,
}

impl Stream {
    pub fn new(reader: Reader, spare: Arc<Spare>) -> Self {
        Self {
            position: reader.position(),
            moved_at: reader.position(),
            sip_due: Some(Instant::now() + SIP_PERIOD),
            reader,
            spare,
            backlog: VecDeque::new(),
            taken: 0,
        }
    }

    /// The offset in the object of the next byte.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// How many bytes of the range are left.
    pub fn remaining(&self) -> u64 {
        self.reader.position() - self.position + self.reader.remaining()
    }

    /// Fills `buffer` with the next bytes.
    pub async fn read_exact(&mut self, mut buffer: &mut [u8]) -> Result<(), StoreError> {
        self.position += buffer.len() as u64;
        while let Some(first) = self.backlog.front() {
            let held = &first.page.as_ref()[self.taken..];
            if buffer.len() < held.len() {
                buffer.copy_from_slice(&held[..buffer.len()]);
                self.taken += buffer.len();
                return Ok(());
            }
            let (start, rest) = buffer.split_at_mut(held.len());
            start.copy_from_slice(held);
            buffer = rest;
            self.backlog.pop_front();
            self.taken = 0;
        }
        self.reader.read_exact(buffer).await?;
        self.note_progress();
        Ok(())
    }

    /// Waits for `event`, and meanwhile takes each sip that falls due.
    pub async fn keep_open_until<T>(
        &mut self,
        event: impl Future<Output = T>,
    ) -> Result<T, StoreError> {
        let mut event = std::pin::pin!(event);
        while let Some(due) = self.sip_due.filter(|_| self.reader.remaining() > 0) {
            tokio::select! {
                biased;
                value = &mut event => return Ok(value),
                () = sleep_until(due) => self.sip().await?,
            }
        }
        Ok(event.await)
    }

    /// Reads a page. The sip stays due until it has read enough.
    async fn sip(&mut self) -> Result<(), StoreError> {
        let Some(mut spare) = self.spare.page() else {
            tracing::debug!("no spare memory to keep a stream open");
            self.sip_due = None;
            return Ok(());
        };
        let room = spare.page.room();
        let bytes = self.reader.remaining().min(room.len() as u64) as usize;
        self.reader.read_exact(&mut room[..bytes]).await?;
        spare.page.advance(bytes);
        self.backlog.push_back(spare);
        self.note_progress();
        Ok(())
    }

    fn note_progress(&mut self) {
        if self.reader.position() - self.moved_at >= self.spare.sip_bytes {
            self.moved_at = self.reader.position();
            self.sip_due = Some(Instant::now() + SIP_PERIOD);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::ops::Range;
    use std::time::Duration;

    use async_trait::async_trait;
    use tokio::time::sleep;

    use super::*;
    use crate::store::{
        self, Backend, Body, Condition, Download, END, Fault, Head, Payload, Query, Stores,
    };

    const OBJECT_BYTES: u64 = 10_000;
    const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

    /// Every object's bytes count upwards. A stream that sits unread is closed.
    struct Impatient;

    struct Counting {
        position: u64,
        last_read: Instant,
    }

    #[async_trait]
    impl Body for Counting {
        async fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            if self.last_read.elapsed() >= IDLE_TIMEOUT {
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            self.last_read = Instant::now();
            for byte in &mut *buffer {
                *byte = (self.position % 251) as u8;
                self.position += 1;
            }
            Ok(buffer.len())
        }
    }

    #[async_trait]
    impl Backend for Impatient {
        async fn get(
            &self,
            _: &str,
            range: Range<u64>,
            _: Option<&str>,
        ) -> Result<Download, Fault> {
            let body = Counting {
                position: range.start,
                last_read: Instant::now(),
            };
            Ok(Download::new(OBJECT_BYTES, body))
        }

        async fn head(&self, _: &str) -> Result<Head, Fault> {
            Err(Fault::Missing)
        }

        async fn put(&self, _: &str, _: &Payload, _: &Condition) -> Result<String, Fault> {
            Err(Fault::NoBucket)
        }

        async fn list(&self, _: &Query, _: Option<&str>) -> Result<store::Page, Fault> {
            Err(Fault::NoBucket)
        }

        async fn delete(&self, _: &[String]) -> Result<Vec<String>, Fault> {
            Err(Fault::NoBucket)
        }
    }

    /// Reads an object in four parts with a `pause` before each, and returns how many requests that took.
    async fn requests(pause: Duration, spare_bytes: u64) -> u64 {
        let patience = Duration::from_secs(60);
        let stores = Stores::with_backends(|_| Arc::new(Impatient), patience, Box::new(drop), 0);
        let folder = stores.open(&"s3://bucket/".parse().unwrap());
        let spare = Arc::new(Spare::new(Pool::new(64, 1000), 64, 128));
        spare.limit(spare_bytes);
        let reader = folder.open("run", 0..END, None).await.unwrap();
        let mut stream = Stream::new(reader, spare.clone());

        let mut bytes = vec![0; OBJECT_BYTES as usize];
        for part in bytes.chunks_mut(2500) {
            stream.keep_open_until(sleep(pause)).await.unwrap();
            assert!(spare.lent_pages.load(Relaxed) * 64 <= spare_bytes);
            for piece in part.chunks_mut(100) {
                stream.read_exact(piece).await.unwrap();
            }
        }
        assert!(
            bytes
                .iter()
                .zip(0..)
                .all(|(&byte, at)| u64::from(byte) == at % 251)
        );
        assert_eq!(stream.remaining(), 0);
        assert_eq!(spare.lent_pages.load(Relaxed), 0);
        stores.usage().requests.get
    }

    #[tokio::test(start_paused = true)]
    async fn sips_keep_a_waiting_stream_open() {
        assert_eq!(requests(Duration::from_secs(13), 1000).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_may_be_drained_to_its_end() {
        assert_eq!(requests(Duration::from_secs(600), 20_000).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn without_enough_memory_each_wait_costs_one_request() {
        for spare_bytes in [0, 300] {
            assert_eq!(requests(Duration::from_secs(60), spare_bytes).await, 5);
        }
    }
}
