//! The part of a long text that is in memory.

use super::fault::{Stop, count_lines};
use super::scanner::MAX_REST_BYTES;
use super::source::StoredText;

/// The usual size. It leaves most of a core's second-level cache to the decompressor and the rows.
const USUAL_BYTES: usize = 128 << 10;
/// The largest size, which has room for the longest record and half as much again.
const MAX_BYTES: usize = MAX_REST_BYTES / 2 * 3;

/// A stretch of text, which grows as far as its longest record needs.
#[derive(Default)]
pub struct Window {
    buffer: Vec<u8>,
    filled: usize,
    /// Whether the text ends with it.
    pub is_last: bool,
    /// Whether the text goes on after it, but is lost.
    pub is_cut: bool,
    /// How many bytes of the text precede it.
    pub bytes_before: u64,
    /// How many lines end in those.
    pub lines_before: u64,
}

impl Window {
    /// Makes it empty, for another text.
    pub fn clear(&mut self) {
        let buffer = std::mem::take(&mut self.buffer);
        *self = Self {
            buffer,
            ..Self::default()
        };
    }

    pub fn text(&self) -> &[u8] {
        &self.buffer[..self.filled]
    }

    /// Where its byte `at` is, in a file whose text was read from `offset` on. Lines can only be
    /// counted from the file's start.
    pub fn place(&self, offset: u64, at: usize) -> String {
        match offset {
            0 => format!(
                "line {}",
                self.lines_before + count_lines(&self.text()[..at]) + 1
            ),
            _ => format!("byte {}", offset + self.bytes_before + at as u64),
        }
    }

    /// Lets go of the first `bytes`, which must leave at most [`MAX_REST_BYTES`], and reads on.
    pub fn advance(
        &mut self,
        bytes: usize,
        source: &mut StoredText<'_>,
        allows_cut: bool,
    ) -> Result<(), Stop> {
        self.bytes_before += bytes as u64;
        self.lines_before += count_lines(&self.buffer[..bytes]);
        self.buffer.copy_within(bytes..self.filled, 0);
        self.filled -= bytes;
        // What is left will be scanned again, so it should be a small part.
        let size = (4 * self.filled).clamp(USUAL_BYTES, MAX_BYTES);
        if size > self.buffer.len() {
            self.buffer.reserve_exact(size - self.buffer.len());
            self.buffer.resize(size, 0);
        }
        match source.fill(&mut self.buffer, &mut self.filled) {
            Err(Stop::Cut { .. }) if allows_cut => self.is_cut = true,
            has_ended => self.is_last = has_ended?,
        }
        Ok(())
    }
}
