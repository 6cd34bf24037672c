//! Reading one piece of a file into the slots that it is given.

mod compressed;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::BytesMut;
use skysort_core::input::{HEAD_BYTES, Piece, Refusal, Waivers};
use skysort_core::records::Layout;
use skysort_core::task::Stop;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;
use tracing::warn;

use super::check::{Check, Checksums, USUAL_PART_BYTES};
use super::judge::{check_protected, judge};
use super::origin::Origin;
use super::progress::Progress;
use super::schedule::Stream;
use crate::store::{END, Reader, Rereads, StoreError};
use crate::worker::input_stop;

/// Progress is counted in steps of this size, since a slot can take seconds to fill.
const STEP_BYTES: usize = 128 << 10;

/// A first piece of this size asks for all of its file, which brings the checksum, and hangs up at
/// its own end. That saves the fleet a read, and wastes about 300 kB that were on their way.
const HANG_UP_BYTES: u64 = 4 << 20;

/// Two misreads of fewer bytes may well be alike, so it takes four readings to confirm them.
const SHORT_BYTES: usize = 16 << 10;

/// What all the streams of a download share.
pub(super) struct Shared {
    pub origin: Origin,
    layout: Layout,
    waivers: Waivers,
    /// Whether each slot is read until two readings agree.
    pub is_doubted: bool,
    /// The size of the parts of the last file that was found to have some. The next is likely to
    /// have the same.
    pub part_bytes: AtomicU64,
    pub progress: Progress,
    /// Cancelled when the store first answers.
    pub answered: CancellationToken,
    /// Cancelled when the download is over, for better or worse.
    pub ended: CancellationToken,
}

/// Memory for the next bytes of a stream.
pub(super) struct Slot {
    pub buffer: BytesMut,
    pub done: oneshot::Sender<Result<Filled, Stop>>,
}

pub(super) struct Filled {
    pub buffer: BytesMut,
    /// The stream's [residue](skysort_core::input::Evidence) if this is its last slot, and
    /// otherwise zero.
    pub residue: u64,
}

impl Shared {
    pub fn new(origin: Origin, layout: Layout, waivers: Waivers, is_doubted: bool) -> Self {
        Self {
            origin,
            layout,
            waivers,
            is_doubted,
            part_bytes: USUAL_PART_BYTES.into(),
            progress: Progress::new(),
            answered: CancellationToken::new(),
            ended: CancellationToken::new(),
        }
    }

    /// The same for another track, which counts its own progress.
    pub fn twin(&self) -> Self {
        Self::new(
            self.origin.clone(),
            self.layout,
            self.waivers,
            self.is_doubted,
        )
    }

    /// How to check `piece`, now that the store has answered a read of it with these `checksums`.
    fn check(&self, piece: &Piece, checksums: Checksums) -> Result<Option<Check>, Stop> {
        self.answered.cancel();
        if !checksums.cover(piece) {
            check_protected(&self.origin, self.waivers, &piece.path)
                .map_err(|refusal| Stop::Halt(refusal.to_string()))?;
        }
        Ok(Check::new(self, piece, checksums))
    }

    /// Reads the bytes at `offset` in the file of `piece`, which are in `buffer`, again until it
    /// holds what it has held before.
    async fn confirm(&self, piece: &Piece, offset: u64, buffer: &mut [u8]) -> Result<(), Stop> {
        let range = offset..offset + buffer.len() as u64;
        let enough = if buffer.len() < SHORT_BYTES { 3 } else { 1 };
        let mut rereads = Rereads::none();
        loop {
            let crc = crc32fast::hash(buffer);
            if rereads.times(&crc) >= enough {
                return Ok(());
            } else if !rereads.may_mend(crc) {
                return Err(self.misread(piece));
            }
            let reader = self.origin.open(piece, range.clone()).await;
            let mut reader = reader.map_err(input_stop)?;
            reader.read_exact(buffer).await.map_err(input_stop)?;
        }
    }

    /// What it means that `piece` has failed its check.
    pub fn mismatch(&self, piece: &Piece) -> Stop {
        if self.is_doubted && piece.zstd_bytes.is_none() {
            return Stop::Absent(format!(
                "{} is damaged: it does not match the store's checksum of it, although its reads agree",
                self.origin.url(&piece.path)
            ));
        }
        self.misread(piece)
    }

    fn misread(&self, piece: &Piece) -> Stop {
        let url = self.origin.url(&piece.path);
        Stop::Retry(format!(
            "{url} does not match the store's checksum of it, or a second read"
        ))
    }
}

/// Fills `slots`, which add up to the stream's piece. A failure is reported in one of them.
pub(super) async fn serve(
    source: Arc<Shared>,
    stream: Stream,
    slots: mpsc::UnboundedReceiver<Slot>,
) {
    if stream.fits_in_memory {
        serve_at_once(&source, &stream.piece, slots).await;
    } else {
        serve_in_turn(&source, &stream.piece, slots).await;
    }
}

/// Waits for all its slots before it opens, and hands none on before the piece is checked.
async fn serve_at_once(
    source: &Shared,
    piece: &Piece,
    mut incoming: mpsc::UnboundedReceiver<Slot>,
) {
    let mut slots = Vec::new();
    while let Some(slot) = incoming.recv().await {
        slots.push(slot);
    }
    let mut result = read_until_right(source, piece, &mut slots).await;
    for Slot { buffer, done } in slots.into_iter().rev() {
        let filled = result.as_mut().map(|residue| Filled {
            buffer,
            residue: std::mem::take(residue),
        });
        let _ = done.send(filled.map_err(|stop| stop.clone()));
    }
}

async fn read_until_right(source: &Shared, piece: &Piece, slots: &mut [Slot]) -> Result<u64, Stop> {
    let mut rereads = Rereads::none();
    loop {
        let mut reading = Reading::open(source, piece).await?;
        for slot in &mut *slots {
            reading.fill(&mut slot.buffer).await?;
        }
        if let Some(residue) = reading.finish().await? {
            return Ok(residue);
        }
        let crcs = slots.iter().map(|slot| crc32fast::hash(&slot.buffer));
        if !rereads.may_mend(Vec::from_iter(crcs)) {
            return Err(match rereads.mostly_agree() {
                true => source.mismatch(piece),
                false => source.misread(piece),
            });
        }
        warn!(
            file = source.origin.url(&piece.path),
            "misread; reading it again"
        );
    }
}

/// Opens at its first slot, and hands each on as soon as it is full.
async fn serve_in_turn(source: &Shared, piece: &Piece, mut slots: mpsc::UnboundedReceiver<Slot>) {
    let mut open = None;
    let mut bytes_left = piece.bytes();
    while let Some(Slot { mut buffer, done }) = slots.recv().await {
        bytes_left -= buffer.len() as u64;
        let fill = async {
            let mut reading = match open.take() {
                Some(reading) => reading,
                None => Reading::open(source, piece).await?,
            };
            reading.fill(&mut buffer).await?;
            if bytes_left == 0 {
                return reading
                    .finish()
                    .await?
                    .ok_or_else(|| source.mismatch(piece));
            }
            open = Some(reading);
            Ok(0)
        };
        let result = fill.await;
        let _ = done.send(result.map(|residue| Filled { buffer, residue }));
        if open.is_none() {
            return;
        }
    }
}

/// One read of a piece.
enum Reading<'a> {
    Plain(PlainReading<'a>),
    Compressed(compressed::Reading<'a>),
}

impl<'a> Reading<'a> {
    async fn open(source: &'a Shared, piece: &'a Piece) -> Result<Self, Stop> {
        Ok(match piece.compressed_file() {
            Some(file) => Self::Compressed(compressed::Reading::open(source, piece, file).await?),
            None => Self::Plain(PlainReading::open(source, piece).await?),
        })
    }

    async fn fill(&mut self, buffer: &mut [u8]) -> Result<(), Stop> {
        match self {
            Self::Plain(reading) => reading.fill(buffer).await,
            Self::Compressed(reading) => reading.fill(buffer).await,
        }
    }

    /// The piece's residue, or nothing if it is known to have been misread.
    async fn finish(self) -> Result<Option<u64>, Stop> {
        match self {
            Self::Plain(reading) => reading.finish().await,
            Self::Compressed(reading) => reading.finish().await,
        }
    }
}

/// One read of a piece of a file that is stored as it is.
struct PlainReading<'a> {
    source: &'a Shared,
    piece: &'a Piece,
    reader: Reader,
    /// What is left of the bytes that were read first, to judge the file by.
    head: BytesMut,
    /// Where in the file the next slot starts.
    offset: u64,
    check: Option<Check>,
}

impl<'a> PlainReading<'a> {
    async fn open(source: &'a Shared, piece: &'a Piece) -> Result<Self, Stop> {
        let is_judged = piece.range.start == 0 && source.waivers.judges_heads();
        let head_bytes = if is_judged {
            piece.file_bytes.min(HEAD_BYTES as u64)
        } else {
            0
        };
        let (mut reader, checksums) = request(&source.origin, piece, head_bytes)
            .await
            .map_err(input_stop)?;
        let check = source.check(piece, checksums)?;
        let mut head = BytesMut::zeroed(head_bytes as usize);
        reader.read_exact(&mut head).await.map_err(input_stop)?;
        if is_judged
            && let Some(refusal) =
                judge(&source.origin, &source.layout, source.waivers, piece, &head)
                    .await
                    .map_err(input_stop)?
        {
            // A worker's error carries no remedies.
            return Err(Stop::Abort(match refusal {
                Refusal::Foreign { .. } => {
                    format!(
                        "{refusal}. If it does hold fixed-width records, it needs --format fixed"
                    )
                }
                _ => refusal.to_string(),
            }));
        }
        Ok(Self {
            source,
            piece,
            reader,
            head,
            offset: piece.range.start,
            check,
        })
    }

    async fn fill(&mut self, buffer: &mut [u8]) -> Result<(), Stop> {
        let (from_head, rest) = buffer.split_at_mut(self.head.len().min(buffer.len()));
        from_head.copy_from_slice(&self.head.split_to(from_head.len()));
        self.source.progress.add(from_head.len() as u64);
        // Each step is checked while it is in the cache, unless another reading may replace it.
        let mut early = self.check.as_mut().filter(|_| !self.source.is_doubted);
        early.iter_mut().for_each(|check| check.update(from_head));
        for step in rest.chunks_mut(STEP_BYTES) {
            self.reader.read_exact(step).await.map_err(input_stop)?;
            early.iter_mut().for_each(|check| check.update(step));
            self.source.progress.add(step.len() as u64);
        }
        if self.source.is_doubted && !buffer.is_empty() {
            self.source.confirm(self.piece, self.offset, buffer).await?;
            self.check.iter_mut().for_each(|check| check.update(buffer));
        }
        self.offset += buffer.len() as u64;
        Ok(())
    }

    async fn finish(self) -> Result<Option<u64>, Stop> {
        drop(self.reader);
        match self.check {
            Some(check) => check
                .finish(self.source, self.piece)
                .await
                .map_err(input_stop),
            None => Ok(Some(0)),
        }
    }
}

/// Opens `piece`, and at least the first `head_bytes` of its file. S3 gives checksums only with a
/// whole object, so the rest takes a second request, unless the listing has said enough.
async fn request(
    origin: &Origin,
    piece: &Piece,
    head_bytes: u64,
) -> Result<(Reader, Checksums), StoreError> {
    let open = |range| origin.open(piece, range);
    let is_first = piece.range.start == 0;
    let open_whole = || async {
        let reader = open(0..END).await?;
        let checksums = Checksums::of_reader(&reader);
        Ok((reader, checksums))
    };
    if piece.is_whole() || is_first && piece.crc.is_some() && piece.bytes() >= HANG_UP_BYTES {
        return open_whole().await;
    }
    let range = piece.range.start..piece.range.end.max(head_bytes);
    if piece.crc.is_some() && !is_first {
        return Ok((open(range).await?, Checksums::default()));
    }
    let (reader, head) = futures::future::try_join(open(range), origin.head(&piece.path)).await?;
    match head.filter(|head| head.etag == piece.etag) {
        // Only the first piece uses the CRC's value, and the reply to a GET says what it is of.
        Some(head) if is_first && head.may_be_composite => {
            drop(reader);
            open_whole().await
        }
        Some(head) => {
            let checksums = Checksums::of_head(&head).read_by(&reader);
            Ok((reader, checksums))
        }
        None => Err(StoreError::Changed(origin.url(&piece.path))),
    }
}
