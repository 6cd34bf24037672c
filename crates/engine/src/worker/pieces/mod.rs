//! Downloading splits of the input, as chunks of whole records.
//!
//! A [`schedule`] says which streams fill which chunk. Chunks are given memory in that order, and a
//! stream is opened only once it has memory to read into. So what is read ahead lies in memory, and
//! no stream stands unread for the store to close.
//!
//! A *track* reads one split after another. While a sorter's track leaves its [link idle](IdleLink), a second one
//! takes half of the memory and reads the next split.

mod check;
pub(super) mod confirm;
mod judge;
mod origin;
mod progress;
mod schedule;
mod stream;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::BytesMut;
pub(crate) use check::{has_checksum, is_read_twice};
use futures::stream::{BoxStream, StreamExt, iter};
pub(crate) use judge::{check_protected, judge};
pub(crate) use origin::Origin;
use schedule::{Limits, Schedule};
use skysort_core::input::{Evidence, Piece, Selection, Waivers};
use skysort_core::task::{Stop, Work};
use stream::{Filled, Shared, Slot};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use super::idle_link::IdleLink;
use super::invocation::Invocation;
use super::memory::own_mapping;
use super::outbox::Outbox;
use super::store_stop;
use crate::store::{READS_AT_ONCE, StoreError};

/// Small files are read about this many bytes at once, which at 75 MiB/s covers a wait of 0.3 s for
/// a first byte.
const BYTES_AT_ONCE: u64 = 24 << 20;
/// However large the files are, this many streams may run: one for each lane, and one to follow it.
const FEWEST_STREAMS: u64 = 2 * schedule::LANES;
/// A local file has no wait for a first byte to cover, and memory is slow the first time it is
/// used.
const LOCAL_CHUNKS_AHEAD: u64 = 5;

/// The pieces of one split after another.
type Splits = BoxStream<'static, Vec<Piece>>;

/// The computing thread's end of a download.
pub(super) struct Chunks {
    arrivals: mpsc::UnboundedReceiver<Result<(usize, Arrival), Stop>>,
    free: mpsc::UnboundedSender<BytesMut>,
    may_pair: Arc<AtomicBool>,
}

/// What the tracks of a download share.
struct Download {
    limits: Limits,
    /// Those that no track has asked for, with their numbers.
    splits: Mutex<BoxStream<'static, (usize, Vec<Piece>)>>,
    buffers: Mutex<mpsc::UnboundedReceiver<BytesMut>>,
    deliver: mpsc::UnboundedSender<Result<(usize, Arrival), Stop>>,
}

/// What comes next in a download.
pub(super) enum Arrival {
    /// The first `bytes` of a buffer, which must be [given back](Chunks::give_back).
    Chunk {
        offset: u64,
        buffer: BytesMut,
        bytes: usize,
    },
    /// The end of a split, with what it showed of the files that it shares.
    End(Evidence),
}

/// An [`Arrival`] that has been asked for.
enum Order {
    Chunk {
        offset: u64,
        /// Its parts, each with the number of its piece in the split.
        parts: Vec<(usize, oneshot::Receiver<Result<Filled, Stop>>)>,
        /// The rest of its buffer.
        unused: BytesMut,
        /// Counts that buffer against its track.
        _room: OwnedSemaphorePermit,
    },
    End(Vec<Piece>),
}

impl Chunks {
    /// Waits for what comes next. The chunks of a table come in order.
    pub fn wait(&mut self) -> Result<Arrival, Stop> {
        Ok(self.wait_for_any()?.1)
    }

    /// The same, with the number of its split among those of the download.
    pub fn wait_for_any(&mut self) -> Result<(usize, Arrival), Stop> {
        self.arrivals.blocking_recv().unwrap_or(Err(Stop::Yield))
    }

    /// Says whether the chunks of two splits may be mixed from now on.
    pub fn allow_pairs(&self, are_allowed: bool) {
        self.may_pair.store(are_allowed, Relaxed);
    }

    /// Lets the download fill `buffer` again.
    pub fn give_back(&self, buffer: BytesMut) {
        // Nobody takes it back once the last chunk has been asked for.
        let _ = self.free.send(buffer);
    }

    /// Gives each chunk of the next split to `take`, with its offset in the split, and returns the
    /// split's evidence. Within one window of the split, chunks come in any order.
    pub fn split<E: From<Stop>>(
        &mut self,
        mut take: impl FnMut(u64, &[u8]) -> Result<(), E>,
    ) -> Result<Evidence, E> {
        loop {
            match self.wait()? {
                Arrival::Chunk {
                    offset,
                    buffer,
                    bytes,
                } => {
                    take(offset, &buffer[..bytes])?;
                    self.give_back(buffer);
                }
                Arrival::End(evidence) => return Ok(evidence),
            }
        }
    }
}

/// The pieces of each split of `selection`.
pub async fn resolve(
    invocation: &Invocation,
    selection: &Selection,
) -> Result<Vec<Vec<Piece>>, Stop> {
    let mut reads = Vec::new();
    for excerpt in selection.excerpts() {
        let decode = |bytes: &[u8]| excerpt.decode(bytes);
        reads.push((invocation.output).fetch(&excerpt.name, excerpt.bytes.clone(), decode));
    }
    let listed = futures::future::try_join_all(reads).await;
    let listed = listed.map_err(|error| match error {
        StoreError::Missing(_) | StoreError::Damaged(..) => Stop::Halt(format!(
            "{error}; it is the list of input files, which resuming the job makes again"
        )),
        _ => store_stop(error),
    })?;
    let splits = selection.pieces(&invocation.layout, listed.into_iter().flatten().collect());
    invocation.note_splits(&selection.folder, &splits);
    Ok(splits)
}

/// Starts to download `selection`, and goes on until the handle is dropped. It returns once the
/// store has answered.
///
/// Each split is divided into windows of `window_bytes`, which must be whole records. All the
/// chunks of one window come before any of the next.
pub(super) async fn read(
    invocation: &Invocation,
    outbox: &Outbox,
    selection: &Selection,
    window_bytes: u64,
) -> Result<(AbortOnDropHandle<()>, Chunks), Stop> {
    let splits = resolve(invocation, selection).await?;
    read_splits(invocation, outbox, &selection.folder, splits, window_bytes).await
}

/// Like [`read`], for `splits` that have been [resolved](resolve).
pub(super) async fn read_splits(
    invocation: &Invocation,
    outbox: &Outbox,
    folder: &str,
    splits: Vec<Vec<Piece>>,
    window_bytes: u64,
) -> Result<(AbortOnDropHandle<()>, Chunks), Stop> {
    read_in_turn(
        invocation,
        outbox,
        folder,
        iter(splits).boxed(),
        window_bytes,
    )
    .await
}

/// Like [`read_splits`]. Each split is asked for once the one before has memory for all its chunks.
pub(super) async fn read_in_turn(
    invocation: &Invocation,
    outbox: &Outbox,
    folder: &str,
    splits: Splits,
    window_bytes: u64,
) -> Result<(AbortOnDropHandle<()>, Chunks), Stop> {
    let source = source(invocation, folder)?;
    let (task, chunks) = start(invocation, source.clone(), splits, window_bytes);
    tokio::select! {
        biased;
        () = source.answered.cancelled() => outbox.advance(0),
        () = source.ended.cancelled() => {}
    }
    Ok((task, chunks))
}

fn source(invocation: &Invocation, folder: &str) -> Result<Arc<Shared>, Stop> {
    let waived = invocation.task.context.waivers;
    let waivers = match invocation.task.work {
        Work::Scan(_) => Waivers::ALL,
        _ => Waivers {
            // A table's decoder judges each file itself.
            fixed_format: waived.fixed_format || !invocation.layout.is_fixed(),
            ..waived
        },
    };
    let origin = Origin::new(&invocation.stores, folder).map_err(store_stop)?;
    let is_doubted = invocation.task.work.is_doubted();
    Ok(Arc::new(Shared::new(
        origin,
        invocation.layout,
        waivers,
        is_doubted,
    )))
}

fn start(
    invocation: &Invocation,
    source: Arc<Shared>,
    splits: Splits,
    window_bytes: u64,
) -> (AbortOnDropHandle<()>, Chunks) {
    let most_ahead = if source.origin.is_local() {
        LOCAL_CHUNKS_AHEAD
    } else {
        u64::MAX
    };
    let limits = Limits {
        chunk_bytes: invocation.budget.chunk_bytes(),
        buffers: invocation.budget.chunks_ahead().min(most_ahead) + 1,
        window_bytes,
        splits_overlap: matches!(invocation.task.work, Work::Scan(_)),
        lanes: match &invocation.task.work {
            _ if !invocation.layout.is_fixed() => 1,
            Work::Sort { splits, .. } => splits.lanes.get().into(),
            _ => schedule::LANES,
        },
    };
    let (free, buffers) = mpsc::unbounded_channel();
    let mut memory = own_mapping((limits.chunk_bytes * limits.buffers) as usize);
    for _ in 0..limits.buffers {
        let _ = free.send(memory.split_to(limits.chunk_bytes as usize));
    }
    let (deliver, arrivals) = mpsc::unbounded_channel();
    let download = Download {
        limits,
        splits: Mutex::new(splits.enumerate().fuse().boxed()),
        buffers: Mutex::new(buffers),
        deliver,
    };
    let chunks = Chunks {
        arrivals,
        free,
        may_pair: Arc::default(),
    };
    let may_pair = chunks.may_pair.clone();
    let is_sort = matches!(invocation.task.work, Work::Sort { .. }) && invocation.layout.is_fixed();
    let link = IdleLink::new(invocation).filter(|_| is_sort && !source.origin.is_local());
    let task = tokio::spawn(async move {
        let room = Arc::new(Semaphore::new(limits.buffers as usize));
        let first = async {
            let _ended = source.ended.clone().drop_guard();
            download.track(&source, &room, usize::MAX).await
        };
        let second = async {
            match link {
                Some(link) => download.second_track(&source, &room, link, &may_pair).await,
                None => Ok(()),
            }
        };
        if let Err(stop) = futures::try_join!(first, second) {
            let _ = download.deliver.send(Err(stop));
        }
    });
    (AbortOnDropHandle::new(task), chunks)
}

impl Download {
    /// Reads so many splits at `most`, with as many buffers at once as it has `room` for. Tells how many there were.
    async fn track(
        &self,
        source: &Arc<Shared>,
        room: &Arc<Semaphore>,
        most: usize,
    ) -> Result<usize, Stop> {
        let (place, orders) = mpsc::unbounded_channel();
        let dispatch = async {
            // Its streams run until this is dropped.
            let _streams = dispatch(source, self, room, most, place).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = collect(source, orders, &self.deliver) => result,
            never = dispatch => never,
        }
    }

    /// Reads one split whenever the `first` track, which has this `room`, waits for the store and leaves the `link` idle.
    async fn second_track(
        &self,
        first: &Shared,
        room: &Semaphore,
        mut link: IdleLink,
        may_pair: &AtomicBool,
    ) -> Result<(), Stop> {
        let half = self.limits.buffers as usize / 2;
        // A track that waits for the processor or for memory has buffers to spare.
        let can_be_helped = || may_pair.load(Relaxed) && room.available_permits() <= 1;
        loop {
            link.wait(|| first.progress.bytes(), can_be_helped).await;
            let _taken = room.acquire_many(half as u32).await;
            let (source, room) = (Arc::new(first.twin()), Arc::new(Semaphore::new(half)));
            if self.track(&source, &room, 1).await? == 0 {
                return Ok(());
            }
        }
    }
}

/// Gives each chunk of the next splits a buffer as soon as one is free, and each stream its slots in that buffer.
async fn dispatch(
    source: &Arc<Shared>,
    download: &Download,
    room: &Arc<Semaphore>,
    most_splits: usize,
    place: mpsc::UnboundedSender<(usize, Order)>,
) -> JoinSet<()> {
    let (mut tasks, limits) = (JoinSet::new(), download.limits);
    let in_flight = Arc::new(Semaphore::new(BYTES_AT_ONCE as usize));
    let mut asked_for = 0;
    for _ in 0..most_splits {
        let Some((split, pieces)) = download.splits.lock().await.next().await else {
            break;
        };
        if !limits.splits_overlap {
            source.progress.nearly(asked_for).await;
        }
        asked_for += pieces.iter().map(Piece::bytes).sum::<u64>();
        let Schedule { streams, chunks } = Schedule::new(&pieces, limits);
        let mut senders: Vec<Option<mpsc::UnboundedSender<Slot>>> = vec![None; streams.len()];
        for (number, chunk) in chunks.into_iter().enumerate() {
            let room = (room.clone().acquire_owned().await).expect("it is never closed");
            let Some(mut buffer) = download.buffers.lock().await.recv().await else {
                return tasks;
            };
            let mut parts = Vec::new();
            for (at, bytes) in chunk.parts {
                let stream = &streams[at];
                let sender = match senders[at].take() {
                    Some(sender) => sender,
                    None => {
                        let share = stream.piece.bytes().clamp(
                            BYTES_AT_ONCE / READS_AT_ONCE as u64,
                            BYTES_AT_ONCE / FEWEST_STREAMS,
                        );
                        let permit = in_flight.clone().acquire_many_owned(share as u32).await;
                        let (sender, slots) = mpsc::unbounded_channel();
                        let serve = stream::serve(source.clone(), stream.clone(), slots);
                        tasks.spawn(async move {
                            serve.await;
                            drop(permit);
                        });
                        sender
                    }
                };
                let (done, filled) = oneshot::channel();
                // A stream that has failed has said why in an earlier slot.
                let _ = sender.send(Slot {
                    buffer: buffer.split_to(bytes),
                    done,
                });
                senders[at] = (number < stream.last_chunk).then_some(sender);
                parts.push((stream.of_piece, filled));
            }
            let order = Order::Chunk {
                offset: chunk.offset,
                parts,
                unused: buffer,
                _room: room,
            };
            let _ = place.send((split, order));
            while tasks.try_join_next().is_some() {}
        }
        let _ = place.send((split, Order::End(pieces)));
    }
    tasks
}

/// Waits for each order in turn, and passes it on to the computing thread. Tells how many splits there were.
async fn collect(
    source: &Shared,
    mut orders: mpsc::UnboundedReceiver<(usize, Order)>,
    deliver: &mpsc::UnboundedSender<Result<(usize, Arrival), Stop>>,
) -> Result<usize, Stop> {
    let (mut residues, mut splits) = (Vec::new(), 0);
    while let Some((split, order)) = orders.recv().await {
        let arrival = match order {
            Order::Chunk {
                offset,
                parts,
                unused,
                _room,
            } => {
                // The parts are neighbours in one buffer, so joining them copies nothing.
                let mut buffer = BytesMut::new();
                for (piece, filled) in parts {
                    let lost = |_| Stop::Retry("a download ended without a word".to_owned());
                    let filled = filled.await.map_err(lost)??;
                    buffer.unsplit(filled.buffer);
                    residues.resize(residues.len().max(piece + 1), 0);
                    residues[piece] ^= filled.residue;
                }
                let bytes = buffer.len();
                buffer.unsplit(unused);
                Arrival::Chunk {
                    offset,
                    buffer,
                    bytes,
                }
            }
            Order::End(pieces) => {
                let mut evidence = Evidence::default();
                // A piece of a table can be empty, and still link its neighbours.
                residues.resize(pieces.len(), 0);
                for (piece, residue) in pieces.iter().zip(residues.drain(..)) {
                    if piece.is_whole() && residue != 0 {
                        return Err(source.mismatch(piece));
                    }
                    evidence.add(piece, residue);
                }
                splits += 1;
                Arrival::End(evidence)
            }
        };
        (deliver.send(Ok((split, arrival)))).map_err(|_| Stop::Yield)?;
    }
    Ok(splits)
}
