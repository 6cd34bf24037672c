//! Downloading splits of the input, as chunks of whole records.
//!
//! A [`schedule`] says which streams fill which chunk. Chunks are given memory in that order, and a
//! stream is opened only once it has memory to read into. So what is read ahead lies in memory, and
//! no stream stands unread for the store to close.

mod check;
pub(super) mod confirm;
mod judge;
mod origin;
mod progress;
mod schedule;
mod stream;

use std::sync::Arc;

use bytes::BytesMut;
pub(crate) use check::{has_checksum, is_read_twice};
use futures::stream::{BoxStream, StreamExt, iter};
pub(crate) use judge::{check_protected, judge};
pub(crate) use origin::Origin;
use schedule::{Limits, Schedule};
use skysort_core::input::{Evidence, Piece, Selection, Waivers};
use skysort_core::task::{Stop, Work};
use stream::{Filled, Shared, Slot};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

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
    arrivals: mpsc::UnboundedReceiver<Result<Arrival, Stop>>,
    free: mpsc::UnboundedSender<BytesMut>,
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
    },
    End(Vec<Piece>),
}

impl Chunks {
    /// Waits for what comes next. The chunks of a table come in order.
    pub fn wait(&mut self) -> Result<Arrival, Stop> {
        self.arrivals.blocking_recv().unwrap_or(Err(Stop::Yield))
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
    let task = tokio::spawn(async move {
        let _ended = source.ended.clone().drop_guard();
        let (place, orders) = mpsc::unbounded_channel();
        let dispatch = async {
            // Its streams run until this is dropped.
            let _streams = dispatch(&source, splits, limits, buffers, place).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = collect(&source, orders, &deliver) => {
                if let Err(stop) = result {
                    let _ = deliver.send(Err(stop));
                }
            }
            () = dispatch => {}
        }
    });
    (AbortOnDropHandle::new(task), Chunks { arrivals, free })
}

/// Gives each chunk a buffer as soon as one is free, and each stream its slots in that buffer.
async fn dispatch(
    source: &Arc<Shared>,
    mut splits: Splits,
    limits: Limits,
    mut buffers: mpsc::UnboundedReceiver<BytesMut>,
    place: mpsc::UnboundedSender<Order>,
) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    let in_flight = Arc::new(Semaphore::new(BYTES_AT_ONCE as usize));
    let mut asked_for = 0;
    while let Some(pieces) = splits.next().await {
        if !limits.splits_overlap {
            source.progress.nearly(asked_for).await;
        }
        asked_for += pieces.iter().map(Piece::bytes).sum::<u64>();
        let Schedule { streams, chunks } = Schedule::new(&pieces, limits);
        let mut senders: Vec<Option<mpsc::UnboundedSender<Slot>>> = vec![None; streams.len()];
        for (number, chunk) in chunks.into_iter().enumerate() {
            let Some(mut buffer) = buffers.recv().await else {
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
            let _ = place.send(Order::Chunk {
                offset: chunk.offset,
                parts,
                unused: buffer,
            });
            while tasks.try_join_next().is_some() {}
        }
        let _ = place.send(Order::End(pieces));
    }
    tasks
}

/// Waits for each order in turn, and passes it on to the computing thread.
async fn collect(
    source: &Shared,
    mut orders: mpsc::UnboundedReceiver<Order>,
    deliver: &mpsc::UnboundedSender<Result<Arrival, Stop>>,
) -> Result<(), Stop> {
    let mut residues = Vec::new();
    while let Some(order) = orders.recv().await {
        let arrival = match order {
            Order::Chunk {
                offset,
                parts,
                unused,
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
                Arrival::End(evidence)
            }
        };
        deliver.send(Ok(arrival)).map_err(|_| Stop::Yield)?;
    }
    Ok(())
}
