//! Downloading a range of one source of a merge, as checked blocks.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use skysort_core::budget::{MergeMemory, OPENED_AHEAD, Striping, should_open_next};
use skysort_core::formats::blocks::{BlockDecoder, Decoded};
use skysort_core::formats::compression::Expander;
use skysort_core::formats::frame::{Fingerprint, Framer};
use skysort_core::names::JobId;
use skysort_core::records::{Block, Layout, Place};
use skysort_core::task::{Group, Stop};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::spare::Spare;
use super::stream::Stream;
use crate::store::{END, READS_OF_DAMAGE, Store, StoreError};
use crate::worker::fetch::Intermediate;
use crate::worker::invocation::Invocation;
use crate::worker::outbox::Outbox;
use crate::worker::pool::{Page, Pool};

/// A block, or nothing at the end of the range.
pub(super) type Message = Result<Option<Block<Page>>, Stop>;

/// The computing thread's end of a download.
pub(super) struct Blocks(pub mpsc::Receiver<Message>);

impl Iterator for Blocks {
    type Item = Result<Block<Page>, Stop>;

    fn next(&mut self) -> Option<Self::Item> {
        // A download that was dropped must not look like one that is complete.
        self.0
            .blocking_recv()
            .unwrap_or(Err(Stop::Yield))
            .transpose()
    }
}

/// What the downloads of one merge share.
pub(super) struct Sources {
    store: Store,
    job: JobId,
    pub group: Group,
    pub layout: Layout,
    blocks: Pool,
    pub spare: Arc<Spare>,
    expander: Mutex<Expander>,
    striping: Mutex<Striping>,
    started: Instant,
    /// A permit for each object that may be opened before its stream reaches it.
    pub ahead: Arc<Semaphore>,
    /// How many sources have yet to answer.
    unopened: Arc<AtomicU32>,
    outbox: Outbox,
}

/// The download of one source.
struct Download {
    sources: Arc<Sources>,
    source: u32,
    fingerprint: Fingerprint,
    /// What is left of the range.
    range: Range<Place>,
    sender: mpsc::Sender<Message>,
    /// The stream at the start of `range`, if it is open.
    stream: Option<Stream>,
    /// The opening of the object after that.
    next: Option<(
        AbortOnDropHandle<Result<Stream, StoreError>>,
        OwnedSemaphorePermit,
    )>,
    /// When the first stream was opened.
    opened: Option<Instant>,
    read_bytes: u64,
}

impl Sources {
    /// The sources of `group`, which may read ahead into what the cells leave of `pool`.
    pub fn new(
        invocation: &Invocation,
        group: &Group,
        expander: Expander,
        pool: Pool,
        outbox: Outbox,
    ) -> Self {
        let memory = invocation.budget.merge(group);
        let unopened = Arc::new(AtomicU32::new(group.fan_in()));
        let sip_limit = sip_limit(invocation, memory, unopened.clone());
        Self {
            store: invocation.output.clone(),
            job: invocation.task.context.job,
            group: group.clone(),
            layout: invocation.layout,
            // For each source, a block that is being merged and one that is arriving.
            blocks: Pool::new(
                group.block_bytes,
                2 * u64::from(group.sources.count().max(1)),
            ),
            spare: Arc::new(Spare::new(
                pool,
                invocation.budget.page_bytes(),
                memory,
                sip_limit,
            )),
            expander: Mutex::new(expander),
            striping: Mutex::new(Striping::new(group.fan_in(), memory.spare_bytes)),
            started: Instant::now(),
            ahead: Arc::new(Semaphore::new(OPENED_AHEAD as usize)),
            unopened,
            outbox,
        }
    }

    /// The download of `range` of `source`, whose blocks must have `fingerprint`. It stays one block ahead of
    /// its reader, and asks for nothing beyond each of its `pauses` until it gets there.
    pub fn download(
        self: Arc<Self>,
        source: u32,
        fingerprint: Fingerprint,
        range: Range<Place>,
        pauses: Vec<Place>,
    ) -> (impl Future<Output = ()>, Blocks) {
        if range.is_empty() {
            self.count_opened();
        }
        let (sender, receiver) = mpsc::channel(1);
        let download = Download {
            sources: self,
            source,
            fingerprint,
            range,
            sender,
            stream: None,
            next: None,
            opened: None,
            read_bytes: 0,
        };
        (download.run(pauses), Blocks(receiver))
    }

    /// Takes in that one more source has answered, or needs no request.
    pub fn count_opened(&self) {
        if self.unopened.fetch_sub(1, Relaxed) == 1 {
            self.outbox.advance(0);
        }
    }

    /// See [`Striping::on_block`].
    pub fn on_block(&self, source: u32, stored_bytes: u64) -> Option<u64> {
        let mut striping = self.striping.lock().unwrap_or_else(PoisonError::into_inner);
        striping.on_block(source, stored_bytes, self.started.elapsed())
    }

    /// The records of the next block of the object of `framer`, or nothing at its end.
    async fn block(&self, framer: Framer, stream: &mut Stream) -> Result<Option<Page>, StoreError> {
        let mut page = self.blocks.page().await;
        let buffer = page.room();
        let mut decoder =
            BlockDecoder::new(self.layout, framer, stream.position() as u32, buffer.len());
        loop {
            stream.read_exact(&mut buffer[..decoder.wanted()]).await?;
            let mut expander = self.expander.lock().unwrap_or_else(PoisonError::into_inner);
            match decoder.decode(buffer, &mut expander) {
                Ok(Decoded::More) => {}
                Ok(Decoded::Block { record_bytes }) => {
                    page.advance(record_bytes);
                    return Ok(Some(page));
                }
                Ok(Decoded::End) => return Ok(None),
                Err(damage) => return Err(stream.damaged(damage)),
            }
        }
    }
}

impl Download {
    async fn run(mut self, pauses: Vec<Place>) {
        let end = self.send_legs(pauses).await;
        // The connection is not needed while the merge comes to the last block.
        self.stream = None;
        let _ = self.sender.send(end.map(|()| None)).await;
    }

    async fn send_legs(&mut self, pauses: Vec<Place>) -> Result<(), Stop> {
        for pause in pauses {
            if !self.range.contains(&pause) {
                continue;
            }
            let end = std::mem::replace(&mut self.range.end, pause);
            self.send_blocks().await?;
            (self.range.end, self.stream, self.next) = (end, None, None);
            // There is room once the merge has taken the leg's last block.
            let _ = self.sender.reserve().await;
        }
        self.send_blocks().await
    }

    async fn send_blocks(&mut self) -> Result<(), Stop> {
        let mut failed_reads = 0;
        while !self.range.is_empty() && !self.sender.is_closed() {
            let object = self.object(self.range.start.object);
            match self.advance(&object.name).await {
                Ok(()) => failed_reads = 0,
                // The damage may have been done on the way.
                Err(StoreError::Damaged(..)) if failed_reads + 1 < READS_OF_DAMAGE => {
                    failed_reads += 1
                }
                Err(error) => return Err(object.stop(error)),
            }
        }
        Ok(())
    }

    /// Sends the next block of the object called `name`, or moves on to the next object. After an
    /// error, the stream is closed and the range is as it was.
    async fn advance(&mut self, name: &str) -> Result<(), StoreError> {
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => self.open().await?,
        };
        let Ok(slot) = stream.keep_open_until(self.sender.reserve()).await? else {
            return Ok(());
        };
        let place = self.range.start;
        let framer = Framer::new(name).fingerprinted(self.fingerprint);
        let Some(records) = self.sources.block(framer, &mut stream).await? else {
            self.range.start = start_of(place.object + 1);
            drop(slot);
            if let Some((opening, _permit)) = self.next.take() {
                // If that failed, the next step tries again, and so blames the right object.
                self.stream = opening.await.ok().and_then(Result::ok);
            }
            return Ok(());
        };
        slot.send(Ok(Some(Block { place, records })));
        let stored_bytes = stream.position() - u64::from(place.offset);
        self.read_bytes += stored_bytes;
        if let Some(stripe_bytes) = self.sources.on_block(self.source, stored_bytes) {
            stream.stripe(stripe_bytes);
        }
        self.range.start.offset = stream.position() as u32;
        self.open_ahead(stream.remaining());
        self.stream = Some(stream);
        Ok(())
    }

    async fn open(&mut self) -> Result<Stream, StoreError> {
        let stream = self.opening(self.range.start).await?;
        if self.opened.is_none() {
            self.opened = Some(Instant::now());
            self.sources.count_opened();
        }
        Ok(stream)
    }

    /// Starts to open the next object, if the `remaining` bytes of this one will soon have been
    /// read.
    fn open_ahead(&mut self, remaining: u64) {
        let next = start_of(self.range.start.object + 1);
        let age = self
            .opened
            .map(|opened| opened.elapsed())
            .unwrap_or_default();
        if self.next.is_none()
            && next < self.range.end
            && should_open_next(remaining, self.read_bytes, age)
            && let Ok(permit) = self.sources.ahead.clone().try_acquire_owned()
        {
            let opening = AbortOnDropHandle::new(tokio::spawn(self.opening(next)));
            self.next = Some((opening, permit));
        }
    }

    /// Opens the part of the range that lies in the object of `place`, from there on.
    fn opening(&self, place: Place) -> impl Future<Output = Result<Stream, StoreError>> + use<> {
        let store = self.sources.store.clone();
        let name = self.object(place.object).name;
        let end = if place.object == self.range.end.object {
            self.range.end.offset.into()
        } else {
            END
        };
        Stream::open(
            store,
            name,
            place.offset.into()..end,
            self.sources.spare.clone(),
        )
    }

    fn object(&self, number: u32) -> Intermediate {
        Intermediate::of_source(self.sources.job, &self.sources.group, self.source, number)
    }
}

/// The most that sips may hold. They cost nothing while the store keeps `unopened` sources waiting.
/// But where those only wait for their share of a slow link, sips would take that share.
fn sip_limit(
    invocation: &Invocation,
    memory: MergeMemory,
    unopened: Arc<AtomicU32>,
) -> impl Fn() -> u64 + Send + Sync + use<> {
    let usual_bytes = memory.sipped_bytes(invocation.task.cells.len() as u32);
    let is_paced = invocation.task.reads_per_s.is_some();
    let stores = invocation.stores.clone();
    move || match unopened.load(Relaxed) > 0 && (is_paced || stores.usage().throttled > 0) {
        true => memory.spare_bytes_while_opening,
        false => usual_bytes,
    }
}

fn start_of(object: u32) -> Place {
    Place { object, offset: 0 }
}
