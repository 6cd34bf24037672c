//! Sending a file's pieces straight into its upload, so that each costs one write at most.
//!
//! The upload is this worker's alone, and its pieces count for nothing until it is complete. So whoever takes over
//! from a worker that failed stores the cells of that file one by one, and a job goes on however often its workers fail.
//! Whoever goes on from one that yielded streams nothing.
//!
//! A file's first send is a [trial](super::trials) of its name.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::Reason;
use skysort_core::names::{Series, next_edition};
use skysort_core::pieces::{
    Checksums, LEAST_PIECE_BYTES, MOST_STREAMED_PIECES, PieceLabel, add_up,
};
use skysort_core::task::{Pieces, Stop, Work};
use skysort_core::tuning::UPLOADS_AT_ONCE;
use skysort_tables::Tail;
use tokio::sync::{Mutex, MutexGuard, Semaphore, SemaphorePermit, mpsc};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::Invocation;
use super::checks::{Check, Checks, Unchecked};
use super::trials::Trials;
use crate::commit::stream_into;
use crate::store::{Chunk, Payload, Pending, SentPiece, StoreError, Stores, Written};
use crate::worker::cell::checksums;
use crate::worker::join::{self, Stored};
use crate::worker::store_stop;

/// A send has the link to itself for this share of its expected time. The next then fills its wait for an answer.
const TURN_SHARE: f64 = 0.9;
/// S3 takes no piece over 5 GiB, and cells vary.
const MOST_SEND_BYTES: u64 = 2 << 30;
/// A worker that has had so many writes refused fills its sends. If thousands did not, their cells would ask more writes of
/// OUTPUT than it serves, and nine in ten would be refused, the driver's too.
const REFUSALS_TO_FILL: u64 = 3;
/// It waits for no longer than so many cells take, since the next may need the memory of those that it holds.
const MOST_AWAITED_CELLS: u32 = 4;
/// A send that is too small for a piece waits at least this long, since without another cell the file is merged again.
const NEEDED_CELL_WAIT: Duration = Duration::from_secs(15);

/// A worker's cells of one file, as they are made.
pub(super) type Made = mpsc::UnboundedReceiver<(u32, Payload)>;

/// Decides when the next *send* starts, which is one write of all the cells that are ready by then. A worker that
/// merges faster than it uploads so makes ever fewer writes. It waits to fill one only if the store refuses them,
/// or would refuse so small a piece.
pub(super) struct Uplink {
    places: Semaphore,
    turn: Mutex<()>,
    /// How long the turn lasts for each cell.
    cell_time: Duration,
    most_cells: usize,
    /// The memory that a send may hold. That is half the pool, and leaves the other half for the next.
    room_bytes: u64,
    stores: Stores,
    pub trials: Trials,
}

/// A merger's cells of one file, and what it knows of those that it has taken for sends.
struct Cells {
    made: Made,
    count: usize,
    /// Whether no other worker's cells follow them.
    are_last: bool,
    labels: Vec<PieceLabel>,
    tails: Vec<Tail>,
    sends: usize,
    bytes: u64,
    /// The sends that went to a slow name, and are to be made again.
    recalled: VecDeque<Batch>,
}

/// Why a file's upload is given up.
enum Unfilled {
    /// The merge has stopped, and says why itself.
    Unmade,
    Aborted,
    /// Its name has failed its trial, and its sends have been recalled.
    SlowName,
    Stopped(Stop),
}

impl From<StoreError> for Unfilled {
    fn from(error: StoreError) -> Self {
        Self::Stopped(store_stop(error))
    }
}

/// One write of some cells.
#[derive(Clone)]
struct Batch {
    /// How many sends and bytes precede it.
    start: (usize, u64),
    cells: usize,
    payload: Payload,
}

/// The cells that have been taken for the next send.
#[derive(Default)]
struct Filling {
    /// There is none until a cell has records.
    payload: Option<Payload>,
    sums: Checksums,
    /// The memory that they take.
    held_bytes: u64,
    /// The last one's part of that.
    last_bytes: u64,
}

impl Filling {
    /// Whether another cell like the last would fit.
    fn has_room(&self, uplink: &Uplink) -> bool {
        self.held_bytes + self.last_bytes <= uplink.room_bytes
    }
}

/// A send's turn on the link, and its place among the uploads.
type Turn<'a> = (MutexGuard<'a, ()>, SemaphorePermit<'a>);

impl Uplink {
    pub fn new(invocation: &Invocation) -> Self {
        let Work::Merge(group) = &invocation.task.work else {
            unreachable!("only mergers make pieces");
        };
        let budget = invocation.budget;
        let room = budget.send_bytes(group.fan_in(), group.block_bytes);
        let most_cells = MOST_SEND_BYTES / budget.merge(group).cell_bytes.max(1);
        Self {
            places: Semaphore::new(UPLOADS_AT_ONCE),
            turn: Mutex::default(),
            cell_time: invocation.cell_time().mul_f64(TURN_SHARE),
            most_cells: most_cells.max(1) as usize,
            room_bytes: room,
            stores: invocation.stores.clone(),
            trials: Trials::new(invocation),
        }
    }

    /// Until when a send that starts now waits for more cells, if the store is short of writes.
    fn filling_deadline(&self) -> Option<Instant> {
        let is_refused = self.stores.traffic().refused_writes >= REFUSALS_TO_FILL;
        is_refused.then(|| Instant::now() + self.cell_time * MOST_AWAITED_CELLS)
    }

    /// How long a send that is too small for a piece waits for the next cell.
    fn needed_cell_wait(&self) -> Duration {
        (self.cell_time * MOST_AWAITED_CELLS).max(NEEDED_CELL_WAIT)
    }

    async fn turn(&self) -> Turn<'_> {
        (self.turn.lock().await, self.place().await)
    }

    /// Waits until one more upload may run.
    pub async fn place(&self) -> SemaphorePermit<'_> {
        self.places.acquire().await.expect("it is never closed")
    }
}

impl Cells {
    /// The next send, unless all have been taken or the upload has `failed`.
    async fn next<'a>(
        &mut self,
        uplink: &'a Uplink,
        failed: &CancellationToken,
    ) -> Result<Option<(Batch, Turn<'a>)>, Unfilled> {
        if let Some(batch) = self.recalled.pop_front() {
            return Ok(Some((batch, uplink.turn().await)));
        }
        let before = self.labels.len();
        if before == self.count {
            return Ok(None);
        }
        let Some(first) = failed.run_until_cancelled(self.made.recv()).await else {
            return Ok(None);
        };
        // The copies of others' cells start at once, so the number of sends before those must be known.
        let most_cells = if self.are_last { uplink.most_cells } else { 1 };
        let end = self.count.min(before + most_cells);
        let mut send = Filling::default();
        self.add(first.ok_or(Unfilled::Unmade)?, &mut send);
        // This comes before the turn, for which an earlier file may wait with memory that the next cell needs.
        while send.sums.bytes < LEAST_PIECE_BYTES
            && self.labels.len() < end
            && send.has_room(uplink)
            && let Ok(cell) = timeout(uplink.needed_cell_wait(), self.made.recv()).await
        {
            self.add(cell.ok_or(Unfilled::Unmade)?, &mut send);
        }
        let (turn, deadline) = (uplink.turn().await, uplink.filling_deadline());
        while self.labels.len() < end
            && send.has_room(uplink)
            && let Some(cell) = self.ready(deadline).await
        {
            self.add(cell, &mut send);
        }
        let ends_file = self.are_last && self.labels.len() == self.count && self.tails.is_empty();
        // A smaller piece has to be an intermediate, as it will be for the next worker.
        let Filling { payload, sums, .. } = send;
        let payload = payload.filter(|_| ends_file || sums.bytes >= LEAST_PIECE_BYTES);
        let payload = payload.ok_or(Unfilled::Stopped(Stop::Yield))?;
        let start = (self.sends, self.bytes);
        (self.sends, self.bytes) = (self.sends + 1, self.bytes + sums.bytes);
        let batch = Batch {
            start,
            cells: self.labels.len() - before,
            payload,
        };
        Ok(Some((batch, turn)))
    }

    /// The next cell, if it has been made, or is by the `deadline`.
    async fn ready(&mut self, deadline: Option<Instant>) -> Option<(u32, Payload)> {
        match deadline {
            Some(deadline) => timeout_at(deadline, self.made.recv()).await.ok()?,
            None => self.made.try_recv().ok(),
        }
    }

    /// Takes in the `piece` of `cell`, and adds what that gives the file to `send`.
    fn add(&mut self, (cell, piece): (u32, Payload), send: &mut Filling) {
        send.last_bytes = piece.held_bytes();
        send.held_bytes += send.last_bytes;
        let text = piece.label.as_deref().unwrap_or_default();
        let label = PieceLabel::decode(text, cell, piece.bytes()).expect("it was just made");
        if label.has_records() {
            let (range, share) = label.share(!self.labels.iter().any(PieceLabel::has_records));
            if label.tail.bytes > 0 {
                self.tails.push(Tail {
                    bytes: slice(&piece.chunks, label.tail_range()).concat().into(),
                    file_bytes: piece.bytes(),
                });
            }
            let chunks = match share.bytes == piece.bytes() {
                true => piece.chunks.clone(),
                false => Vec::from_iter(slice(&piece.chunks, range).into_iter().map(Chunk::from)),
            };
            let payload = send.payload.get_or_insert_with(|| Payload {
                chunks: Vec::new(),
                label: None,
                ..piece
            });
            payload.chunks.extend(chunks);
            send.sums = send.sums.then(share);
            payload.crc32 = send.sums.crc32;
        }
        self.labels.push(label);
    }
}

impl Invocation {
    /// Makes the file that has its `own` cells, if it may stream that. Otherwise it gives the `cells` back.
    pub(super) async fn stream_file(
        &self,
        pieces: Pieces,
        own: Range<u32>,
        cells: Made,
        uplink: &Uplink,
        checks: &Checks,
    ) -> Result<Option<Made>, Stop> {
        let launch = self.task.heartbeat.as_ref().and_then(|it| it.launch);
        let may_stream = match launch.map(|it| it.reason) {
            Some(Reason::First) => true,
            Some(Reason::Retry | Reason::Speculation) => own.start > self.task.cells.start,
            Some(Reason::Continuation | Reason::Repair) | None => false,
        };
        let may_stream = may_stream
            && pieces.per_file <= MOST_STREAMED_PIECES
            && own.start.is_multiple_of(pieces.per_file)
            && !self.had_ended().await;
        if !may_stream {
            return Ok(Some(cells));
        }
        let others = join::stored(self, own.end..own.start + pieces.per_file);
        let Some(Ok(others)) = self.halted.run_until_cancelled(others).await else {
            return Ok(Some(cells));
        };

        let number = own.start / pieces.per_file;
        let mut cells = Cells {
            made: cells,
            count: own.len(),
            are_last: !others.iter().any(|it| it.label.has_records()),
            labels: Vec::new(),
            tails: Vec::new(),
            sends: 0,
            bytes: 0,
            recalled: VecDeque::new(),
        };
        let mut name = self.name(Series::Parts, number);
        let (written, filled) = loop {
            self.note_written(name.clone());
            let abandoned = self.halted.child_token();
            let trial = (&name[..], &abandoned);
            let mut filled = Err(Unfilled::Aborted);
            let (cells, others, outcome) = (&mut cells, &others, &mut filled);
            let fill = move |upload| async move {
                *outcome = Box::pin(self.fill(upload, number, cells, others, uplink, trial)).await;
                let file = outcome.as_ref().ok();
                Ok(file.map(|(_, sent, end)| (sent.clone(), end.clone())))
            };
            let context = &self.task.context;
            let written = stream_into(&self.output, context, &name, abandoned.clone(), fill);
            let written = (Box::pin(written).await.map_err(store_stop)?).ok_or(Stop::Ended)?;
            if !matches!(filled, Err(Unfilled::SlowName)) {
                break (written, filled);
            }
            name = next_edition(&name);
        };
        let url = self.output.url(&name);
        let aborted = || Stop::Retry(format!("the upload of {url} was aborted"));
        let (label, _, mut payload) = match filled {
            Ok(file) => file,
            Err(Unfilled::Unmade) => return Ok(None),
            Err(Unfilled::Aborted | Unfilled::SlowName) => return Err(aborted()),
            Err(Unfilled::Stopped(stop)) => return Err(stop),
        };
        let written = match written {
            stored @ Written::Stored { .. } => stored,
            // The reply to the completion was lost, or another worker came first.
            _ => (self.stored_file(&name, label.body.bytes, None).await?).ok_or_else(aborted)?,
        };
        payload.chunks.clear();
        {
            let mut report = self.report();
            report.done.extend(own.start..own.end - 1);
            report.streamed -= own.len() as u64 - 1;
        }
        let file = Unchecked {
            cell: number,
            summary: label.summary,
            name,
            payload,
            written,
        };
        (checks.add(Check::File(pieces, own.end - 1, Some(Box::new(file))))).await;
        Ok(None)
    }

    /// Sends the `cells` of the file `number` that are made here, has the `others` copied, and stores the label.
    /// Gives that label, the upload's pieces and the file's end. The name on `trial` comes with what abandons its upload.
    async fn fill(
        &self,
        upload: Pending<'_>,
        number: u32,
        cells: &mut Cells,
        others: &[Stored],
        uplink: &Uplink,
        trial: (&str, &CancellationToken),
    ) -> Result<(PieceLabel, Vec<SentPiece>, Payload), Unfilled> {
        let used = Vec::from_iter(others.iter().filter(|it| it.label.has_records()));
        let extents = Vec::from_iter(used.iter().map(|it| it.extent(false)));
        let has_footer = used.iter().any(|it| it.label.tail.bytes > 0);
        let count = cells.count;
        let (sent, copied) = futures::join!(
            self.send_all(&upload, uplink, cells, trial),
            upload.copy_all(count, &extents, 1, has_footer)
        );
        let (sent, copied) = (sent?, copied?);

        let footer = join::footer_of(self, std::mem::take(&mut cells.tails), &used).await;
        let footer = footer.map_err(Unfilled::Stopped)?;
        let labels = cells.labels.iter().chain(others.iter().map(|it| &it.label));
        let (summary, whole) = add_up(labels, checksums(&footer));
        let label = PieceLabel {
            cell: number,
            spills: 0,
            summary,
            head: Checksums::default(),
            body: whole,
            tail: Checksums::default(),
        };
        let end = join::payload_of(&extents, footer.chunks, whole);
        let name = self.task.context.job.label_of(number);
        let (sent, labelled) = futures::join!(
            upload.send_rest((sent, cells.bytes), &end, copied),
            self.write(&name, seal(&label).into())
        );
        labelled.map_err(Unfilled::Stopped)?;
        Ok((label, sent?.ok_or(Unfilled::Aborted)?, end))
    }

    /// Sends all of `cells`. Each send is seen to its end, since S3 may keep one that is under way during an abort.
    async fn send_all(
        &self,
        upload: &Pending<'_>,
        uplink: &Uplink,
        cells: &mut Cells,
        (name, abandoned): (&str, &CancellationToken),
    ) -> Result<Vec<SentPiece>, Unfilled> {
        let failed = &CancellationToken::new();
        // The sends so far, which keep their memory until the first has passed its trial.
        let kept = &Mutex::new(uplink.trials.may_leave(name).then(VecDeque::new));
        let send = async |batch: Batch, turn| {
            let (bytes, is_first) = (batch.payload.bytes(), batch.start.0 == 0);
            let mut sent = std::pin::pin!(self.send(upload, name, uplink, batch, turn));
            if !is_first {
                return sent.await;
            }
            tokio::select! {
                biased;
                sent = &mut sent => {
                    kept.lock().await.take();
                    sent
                }
                () = uplink.trials.until_slow(name, bytes) => {
                    abandoned.cancel();
                    failed.cancel();
                    let _ = sent.await;
                    Err(Unfilled::SlowName)
                }
            }
        };
        let (queue, mut queued) = mpsc::unbounded_channel();
        let take = async {
            let queue = queue;
            while let Some((batch, turn)) = cells.next(uplink, failed).await? {
                if let Some(kept) = &mut *kept.lock().await {
                    kept.push_back(batch.clone());
                }
                let _ = queue.send(send(batch, turn).inspect_err(|_| failed.cancel()).boxed());
            }
            Ok::<_, Unfilled>(())
        };
        let sends = stream::poll_fn(|cx| queued.poll_recv(cx));
        let (taken, sent): (_, Vec<_>) = futures::join!(take, sends.buffered(usize::MAX).collect());
        if let Some(kept) = kept.lock().await.take() {
            self.report().streamed -= kept.iter().map(|it| it.cells as u64).sum::<u64>();
            cells.recalled = kept;
        }
        taken.and(sent.into_iter().collect())
    }

    async fn send(
        &self,
        upload: &Pending<'_>,
        name: &str,
        uplink: &Uplink,
        batch: Batch,
        (turn, _place): Turn<'_>,
    ) -> Result<SentPiece, Unfilled> {
        let Batch {
            start,
            cells,
            payload,
        } = batch;
        // On average half of a send that is under way has gone.
        self.report().streamed += cells as u64 / 2;
        let end_turn = async {
            sleep(uplink.cell_time * cells as u32).await;
            drop(turn);
            std::future::pending().await
        };
        let sent = upload.send_piece(start.0, start.1, &payload);
        let sent = tokio::select! {
            biased;
            sent = uplink.trials.timed(name, payload.bytes(), sent) => sent,
            never = end_turn => never,
        };
        self.report().streamed += (cells as u64).div_ceil(2);
        sent?.ok_or(Unfilled::Aborted)
    }
}

/// The bytes in `range` of those that `chunks` have together.
fn slice(chunks: &[Chunk], range: Range<u64>) -> Vec<Bytes> {
    let mut start = 0;
    let within = |chunk: Bytes| {
        let [from, to] =
            [range.start, range.end].map(|it| (it.saturating_sub(start) as usize).min(chunk.len()));
        start += chunk.len() as u64;
        (from < to).then(|| chunk.slice(from..to))
    };
    chunks
        .iter()
        .map(Chunk::contents)
        .filter_map(within)
        .collect()
}
