//! The bytes of one range of one object, some of which may be read ahead of need: in sips, so that
//! the store does not close the connection, and in stripes, where one connection is too slow.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use skysort_core::budget::{LANES, SIP_PERIOD};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::spare::{Spare, SparePage};
use crate::store::{Reader, Store, StoreError};

/// In the order of the object, its bytes lie in the backlog, then in the reader, then in the
/// stripes.
pub(super) struct Stream {
    store: Store,
    name: String,
    /// The version to read, if the object is not the job's own.
    etag: Option<String>,
    spare: Arc<Spare>,
    /// What is left to give.
    range: Range<u64>,
    /// Bytes that have been read ahead, still as they are stored, and so perhaps compressed.
    backlog: VecDeque<SparePage>,
    /// How much of the backlog's first page has been given.
    taken: usize,
    /// The offset of the first byte after the backlog.
    fetched: u64,
    /// It is closed when it comes to a stripe, and opened again after the last.
    reader: Option<Reader>,
    stripes: VecDeque<Stripe>,
    /// What `fetched` was when the store was last sure to see the reader move.
    moved_at: u64,
    /// When the next sip is due. After one has been missed the store may have closed the reader,
    /// and another sip would only open it again too early.
    sip_due: Option<Instant>,
}

/// A range that is being fetched on a connection of its own.
struct Stripe {
    range: Range<u64>,
    pages: AbortOnDropHandle<Result<Vec<SparePage>, StoreError>>,
}

impl Stream {
    /// Opens `range`, which may reach past the end, of the object called `name`.
    pub async fn open(
        store: Store,
        name: String,
        range: Range<u64>,
        spare: Arc<Spare>,
    ) -> Result<Self, StoreError> {
        Self::open_version(store, name, None, range, spare).await
    }

    /// The same, of the version that has `etag`.
    pub async fn open_version(
        store: Store,
        name: String,
        etag: Option<String>,
        range: Range<u64>,
        spare: Arc<Spare>,
    ) -> Result<Self, StoreError> {
        let reader = store.open(&name, range.clone(), etag.as_deref()).await?;
        Ok(Self {
            store,
            name,
            etag,
            spare,
            range: range.start..range.start + reader.remaining(),
            backlog: VecDeque::new(),
            taken: 0,
            fetched: range.start,
            reader: Some(reader),
            stripes: VecDeque::new(),
            moved_at: range.start,
            sip_due: Some(Instant::now() + SIP_PERIOD),
        })
    }

    /// The offset in the object of the next byte.
    pub fn position(&self) -> u64 {
        self.range.start
    }

    /// How many bytes of the range are left.
    pub fn remaining(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// Fills `buffer` with the next bytes. After an error the stream is of no more use.
    pub async fn read_exact(&mut self, mut buffer: &mut [u8]) -> Result<(), StoreError> {
        if buffer.len() as u64 > self.remaining() {
            return Err(self.damaged("it is too short"));
        }
        self.range.start += buffer.len() as u64;
        while !buffer.is_empty() {
            let bytes = if !self.backlog.is_empty() {
                self.read_backlog(buffer)
            } else if self.reader_bytes() > 0 {
                self.read_directly(buffer).await?
            } else {
                self.await_stripe().await?;
                0
            };
            buffer = &mut buffer[bytes..];
        }
        Ok(())
    }

    /// Waits for `event`, and meanwhile takes each sip that falls due.
    pub async fn keep_open_until<T>(
        &mut self,
        event: impl Future<Output = T>,
    ) -> Result<T, StoreError> {
        let mut event = std::pin::pin!(event);
        while let Some(due) = self.sip_due.filter(|_| self.reader_bytes() > 0) {
            tokio::select! {
                biased;
                value = &mut event => return Ok(value),
                () = sleep_until(due) => self.sip().await?,
            }
        }
        Ok(event.await)
    }

    /// Starts to fetch stripes of about `stripe_bytes`, on every lane that is free, as far as there
    /// is memory.
    pub fn stripe(&mut self, stripe_bytes: u64) {
        // Until it comes to the first stripe, the reader is one of the lanes.
        while self.stripes.len() + usize::from(self.reader.is_some()) < LANES as usize {
            let start = match self.stripes.back() {
                Some(last) => last.range.end,
                None if self.reader.is_some() => self.fetched + stripe_bytes,
                None => self.fetched,
            };
            if start >= self.range.end {
                return;
            }
            let Some(pages) = self.spare.stripe_pages(stripe_bytes) else {
                return;
            };
            let room = pages.len() as u64 * self.spare.page_bytes();
            let range = start..self.range.end.min(start + room);
            let fetch = fetch(
                self.store.clone(),
                self.name.clone(),
                self.etag.clone(),
                range.clone(),
                pages,
            );
            let pages = AbortOnDropHandle::new(tokio::spawn(fetch));
            self.stripes.push_back(Stripe { range, pages });
        }
    }

    /// How many bytes after the backlog are for the reader to fetch.
    fn reader_bytes(&self) -> u64 {
        let next_stripe = self.stripes.front().map(|stripe| stripe.range.start);
        next_stripe.unwrap_or(self.range.end) - self.fetched
    }

    fn read_backlog(&mut self, buffer: &mut [u8]) -> usize {
        let held = &self.backlog[0].page.as_ref()[self.taken..];
        let bytes = held.len().min(buffer.len());
        buffer[..bytes].copy_from_slice(&held[..bytes]);
        self.taken += bytes;
        if bytes == held.len() {
            self.backlog.pop_front();
            self.taken = 0;
        }
        bytes
    }

    async fn read_directly(&mut self, buffer: &mut [u8]) -> Result<usize, StoreError> {
        let bytes = self.reader_bytes().min(buffer.len() as u64) as usize;
        let reader = match &mut self.reader {
            Some(reader) => reader,
            None => {
                let rest = self.fetched..self.range.end;
                let reader = self
                    .store
                    .open(&self.name, rest, self.etag.as_deref())
                    .await?;
                self.reader.insert(reader)
            }
        };
        reader.read_exact(&mut buffer[..bytes]).await?;
        self.note_fetched(bytes as u64);
        Ok(bytes)
    }

    /// Moves the first stripe to the backlog.
    async fn await_stripe(&mut self) -> Result<(), StoreError> {
        self.reader = None;
        let stripe = self
            .stripes
            .pop_front()
            .expect("the bytes that are left lie in stripes");
        let pages = stripe.pages.await.expect("a download does not panic");
        self.backlog.extend(pages?);
        self.fetched = stripe.range.end;
        Ok(())
    }

    /// Reads a page. The sip stays due until it has read enough.
    async fn sip(&mut self) -> Result<(), StoreError> {
        let limit = self.reader_bytes();
        let Some((reader, mut page)) = self.reader.as_mut().zip(self.spare.sip_page()) else {
            self.sip_due = None;
            return Ok(());
        };
        let bytes = page.fill(reader, limit).await?;
        self.backlog.push_back(page);
        self.note_fetched(bytes);
        Ok(())
    }

    fn note_fetched(&mut self, bytes: u64) {
        self.fetched += bytes;
        if self.fetched - self.moved_at >= self.spare.sip_bytes {
            self.moved_at = self.fetched;
            self.sip_due = Some(Instant::now() + SIP_PERIOD);
        }
    }

    /// The error that the object is damaged, as `symptom` shows.
    pub fn damaged(&self, symptom: impl ToString) -> StoreError {
        StoreError::Damaged(self.store.url(&self.name), symptom.to_string())
    }
}

/// Reads `range` into `pages`, and returns those that it took.
async fn fetch(
    store: Store,
    name: String,
    etag: Option<String>,
    mut range: Range<u64>,
    pages: Vec<SparePage>,
) -> Result<Vec<SparePage>, StoreError> {
    let mut reader = store.open(&name, range.clone(), etag.as_deref()).await?;
    let mut filled = Vec::new();
    for mut page in pages {
        if range.is_empty() {
            break;
        }
        range.start += page.fill(&mut reader, range.end - range.start).await?;
        filled.push(page);
    }
    Ok(filled)
}
