//! Reading a piece of a file of fixed-width records that is stored in zstd.
//!
//! Such a file can be entered only at its start, and checked only as a whole. So all of it is read
//! for each of its pieces. It is a file of a result, which once fitted in a worker's memory.

use std::ops::Range;

use skysort_core::input::Piece;
use skysort_core::task::Stop;
use zstd::stream::raw::{Decoder, Operation};

use super::{Check, Checksums, STEP_BYTES, Shared};
use crate::store::{END, Reader};
use crate::worker::input_stop;
use crate::worker::stop::io_stop;

/// One read of a piece of a compressed file.
pub(super) struct Reading<'a> {
    source: &'a Shared,
    piece: &'a Piece,
    /// All of its file, as the store has it.
    stored: Piece,
    reader: Reader,
    /// A second read of the same bytes, if they are in doubt.
    twin: Option<Box<Reader>>,
    check: Option<Check>,
    /// Stored bytes, of which those in `unread` have not been expanded.
    buffer: Vec<u8>,
    unread: Range<usize>,
    decoder: Decoder<'static>,
    /// Whether what has been expanded ends with a frame.
    is_between_frames: bool,
    /// Why the stored bytes are not the records. That may be a misread, which only their end shows.
    fault: Option<String>,
}

impl<'a> Reading<'a> {
    /// Reads as far as the start of `piece`, which is of the `stored` file.
    pub async fn open(source: &'a Shared, piece: &'a Piece, stored: Piece) -> Result<Self, Stop> {
        let reader = source.origin.open(&stored, 0..END).await;
        let reader = reader.map_err(input_stop)?;
        let twin = match source.is_doubted {
            true => Some(source.origin.open(&stored, 0..END).await),
            false => None,
        };
        let mut reading = Self {
            twin: twin.transpose().map_err(input_stop)?.map(Box::new),
            check: source.check(&stored, Checksums::of_reader(&reader))?,
            source,
            piece,
            stored,
            reader,
            buffer: vec![0; STEP_BYTES],
            unread: 0..0,
            decoder: Decoder::new().map_err(io_stop)?,
            is_between_frames: true,
            fault: None,
        };
        reading.skip(piece.range.start).await?;
        Ok(reading)
    }

    pub async fn fill(&mut self, buffer: &mut [u8]) -> Result<(), Stop> {
        for step in buffer.chunks_mut(STEP_BYTES) {
            self.expand_exactly(step).await?;
            self.source.progress.add(step.len() as u64);
        }
        Ok(())
    }

    /// The piece's residue, which is zero, or nothing if its file is known to have been misread.
    pub async fn finish(mut self) -> Result<Option<u64>, Stop> {
        self.skip(self.piece.file_bytes - self.piece.range.end)
            .await?;
        if self.expand(&mut [0]).await? > 0 || !self.is_between_frames {
            self.blame("it does not end after the records that its manifest lists");
        }
        while self.download().await? {}
        if let Some(check) = self.check {
            let residue = check.finish(self.source, &self.stored).await;
            if residue.map_err(input_stop)?.is_none() {
                return Ok(None);
            }
        }
        let url = self.source.origin.url(&self.piece.path);
        match self.fault {
            Some(fault) => Err(Stop::Abort(format!("{url} is damaged: {fault}"))),
            None => Ok(Some(0)),
        }
    }

    async fn skip(&mut self, mut bytes: u64) -> Result<(), Stop> {
        let mut unwanted = vec![0; bytes.min(STEP_BYTES as u64) as usize];
        while let step @ 1.. = bytes.min(STEP_BYTES as u64) {
            self.expand_exactly(&mut unwanted[..step as usize]).await?;
            bytes -= step;
        }
        Ok(())
    }

    async fn expand_exactly(&mut self, out: &mut [u8]) -> Result<(), Stop> {
        if self.expand(out).await? < out.len() {
            self.blame("it has fewer records than its manifest lists");
        }
        // The thread's other streams get a turn, though this one may not have had to wait.
        tokio::task::yield_now().await;
        Ok(())
    }

    /// Fills `out` as far as the file goes and is sound, and returns how far that is.
    async fn expand(&mut self, out: &mut [u8]) -> Result<usize, Stop> {
        let mut filled = 0;
        while filled < out.len() && self.fault.is_none() {
            let stored = &self.buffer[self.unread.clone()];
            match self.decoder.run_on_buffers(stored, &mut out[filled..]) {
                Ok(status) if status.bytes_read + status.bytes_written > 0 => {
                    self.unread.start += status.bytes_read;
                    filled += status.bytes_written;
                    self.is_between_frames = status.remaining == 0;
                }
                Ok(_) => {
                    if !self.download().await? {
                        break;
                    }
                }
                Err(error) => self.blame(&format!("zstd cannot expand it ({error})")),
            }
        }
        Ok(filled)
    }

    /// Puts the next stored bytes in the buffer, and says whether there were any.
    async fn download(&mut self) -> Result<bool, Stop> {
        let left = self.reader.remaining();
        self.unread = 0..left.min(STEP_BYTES as u64) as usize;
        let bytes = &mut self.buffer[self.unread.clone()];
        self.reader.read_exact(bytes).await.map_err(input_stop)?;
        if let Some(twin) = &mut self.twin {
            let first = crc32fast::hash(bytes);
            twin.read_exact(bytes).await.map_err(input_stop)?;
            if first != crc32fast::hash(bytes) {
                let offset = self.stored.file_bytes.saturating_sub(left);
                self.source.confirm(&self.stored, offset, bytes).await?;
            }
        }
        if let Some(check) = &mut self.check {
            check.update(bytes);
        }
        Ok(!bytes.is_empty())
    }

    fn blame(&mut self, fault: &str) {
        self.fault.get_or_insert_with(|| fault.to_owned());
    }
}
