//! Reading gzip of any number of members.

use std::io::{self, BufRead, Read};

use sirocco::Format;
use sirocco::inflate::Reader;

/// The text of all the members in some stored bytes.
pub struct Members<R>(Option<Reader<Watched<R>>>);

impl<R: BufRead> Members<R> {
    pub fn new(stored: R) -> Self {
        Self(Some(Reader::new(Format::Gzip, Watched::new(stored, 0))))
    }
}

impl<R: BufRead> Read for Members<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let bytes = member
                .read(buffer)
                .map_err(|error| member.get_mut().explain(error))?;
            if bytes > 0 || buffer.is_empty() || member.get_mut().fill_buf()?.is_empty() {
                return Ok(bytes);
            }
            self.0 = (self.0.take()).map(|ended| {
                let Watched { stored, end, .. } = ended.into_inner();
                Reader::new(Format::Gzip, Watched::new(stored, end))
            });
        }
        Ok(0)
    }
}

/// The size of a member's header without its optional fields (RFC 1952, section 2.3).
const HEADER_BYTES: usize = 10;
/// So many zeros in a row are hardly ever compressed text.
const ODD_ZEROS: u64 = 4;

/// The stored bytes of one member. A writer that crashes can leave zeros after them, or start another member
/// there, and either inflates to text that was never written.
struct Watched<R> {
    stored: R,
    /// Where the member starts in the file, and how far it has been read.
    start: u64,
    end: u64,
    /// The last bytes of that, and how many zeros it ends with.
    tail: Vec<u8>,
    zeros: u64,
    /// Where it first has what looks like another header.
    header: Option<u64>,
}

impl<R> Watched<R> {
    fn new(stored: R, start: u64) -> Self {
        Self {
            stored,
            start,
            end: start,
            tail: Vec::new(),
            zeros: 0,
            header: None,
        }
    }

    /// The inflater's `error`, unless that takes for a cut what has other bytes after it.
    fn explain(&self, error: io::Error) -> io::Error {
        let body_bytes = (self.end - self.start).saturating_sub(HEADER_BYTES as u64);
        let zeros = (self.zeros.min(body_bytes) >= ODD_ZEROS)
            .then(|| (self.end - self.zeros, "zeros follow"));
        match self
            .header
            .map(|at| (at, "another member follows"))
            .or(zeros)
        {
            Some((at, what)) if error.kind() == io::ErrorKind::UnexpectedEof => {
                io::Error::other(format!("it is cut short after {at} bytes, and {what}"))
            }
            _ => error,
        }
    }
}

/// Where `bytes` have what looks like a header.
fn headers(bytes: &[u8]) -> impl Iterator<Item = u64> {
    let is_header = |&at: &usize| {
        matches!(
            bytes[at..],
            [_, _, _, ..0x20, _, _, _, _, 0 | 2 | 4, ..=13 | 0xff, ..]
        )
    };
    memchr::memmem::find_iter(bytes, b"\x1f\x8b\x08")
        .filter(is_header)
        .map(|at| at as u64)
}

impl<R: BufRead> Read for Watched<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(buffer)?;
        self.consume(bytes);
        Ok(bytes)
    }
}

impl<R: BufRead> BufRead for Watched<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.stored.fill_buf()
    }

    fn consume(&mut self, count: usize) {
        // The bytes are in the buffer already.
        if count > 0
            && let Ok(buffered) = self.stored.fill_buf()
        {
            let (bytes, tail_start) = (&buffered[..count], self.end - self.tail.len() as u64);
            self.tail.extend(bytes.iter().take(HEADER_BYTES));
            let found = headers(&self.tail)
                .map(|at| tail_start + at)
                .chain(headers(bytes).map(|at| self.end + at))
                .find(|&at| at > self.start);
            self.header = self.header.or(found);
            if count > HEADER_BYTES {
                bytes[count - HEADER_BYTES..].clone_into(&mut self.tail);
            }
            self.tail
                .drain(..self.tail.len().saturating_sub(HEADER_BYTES));
            let zeros = bytes.iter().rev().take_while(|&&byte| byte == 0).count();
            self.zeros = zeros as u64 + if zeros == count { self.zeros } else { 0 };
            self.end += count as u64;
        }
        self.stored.consume(count);
    }
}
