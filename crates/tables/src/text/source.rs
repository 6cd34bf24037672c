//! The text in a file: telling what its first bytes mean, and decompressing it.

use std::io::{self, BufRead, Read, Write};

use skysort_core::table::Compression;

use super::fault::Stop;
use super::gzip::Members;
use crate::listing::job_of;

/// The byte order mark, which some programs start UTF-8 with.
pub const BOM: &[u8] = "\u{feff}".as_bytes();

/// How many first bytes tell a file's compression, and zstd's window.
const MAGIC_BYTES: u64 = 18;

/// How many tell whether it is text.
const JUDGED_BYTES: usize = 4 << 10;
/// Text has fewer kinds of control character, and a few hundred compressed bytes have more.
const MOST_CONTROLS: usize = 16;
/// Most text has no more than this many, and all but the shortest compressed files have.
const USUAL_CONTROLS: usize = 4;

const RECOMPRESS: &str = "Decompress it, or use gzip or zstd";
const LEAVE_OUT: &str = "Leave it out, or convert it";

/// How a file that starts with `head` is compressed.
pub fn compression(head: &[u8]) -> Compression {
    match head {
        [0x1f, 0x8b, ..] => Compression::Gzip,
        // The second is a frame to skip, which parallel compressors start with.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Compression::Zstd,
        _ => Compression::None,
    }
}

/// Why what starts with `head` cannot be read as text, if its first bytes show that.
pub fn refusal(head: &[u8]) -> Option<String> {
    const UNPACK: &str = "Unpack it, or save it as CSV";
    const CONVERT: &str = "Convert it to UTF-8, for example with `iconv -f UTF-16 -t UTF-8`";
    let (kind, advice) = match head {
        [0xff, 0xfe, 0, 0, ..] | [0, 0, 0xfe, 0xff, ..] => ("UTF-32", "Convert it to UTF-8"),
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => ("UTF-16", CONVERT),
        [b' '..=b'~', 0, b'\t'..=b'~', 0, ..] | [0, b' '..=b'~', 0, b'\t'..=b'~', ..] => {
            ("UTF-16", CONVERT)
        }
        [b'B', b'Z', b'h', _, b'1', b'A', b'Y', b'&', ..] => ("compressed with bzip2", RECOMPRESS),
        [0xfd, b'7', b'z', b'X', b'Z', ..] => ("compressed with xz", RECOMPRESS),
        [0x04, 0x22, 0x4d, 0x18, ..] => ("compressed with LZ4", RECOMPRESS),
        [0xff, 0x06, 0, 0, b's', b'N', ..] => ("compressed with Snappy", RECOMPRESS),
        [b'P', b'K', 3, 4, ..] => ("a ZIP archive or an Excel workbook", UNPACK),
        [0xd0, 0xcf, 0x11, 0xe0, ..] => ("an Excel workbook", "Save it as CSV"),
        [b'P', b'A', b'R', b'1', 0x15, ..] => ("Parquet, where text was expected", LEAVE_OUT),
        [b'O', b'b', b'j', 1, ..] => ("Avro", LEAVE_OUT),
        _ if head.get(257..262) == Some(b"ustar") && head[99] == 0 => {
            ("a tar archive", "Unpack it")
        }
        _ if compression(head) != Compression::None => ("compressed twice", "Decompress it once"),
        _ => return None,
    };
    Some(format!("the file is {kind}. {advice}"))
}

/// Why the file at `path`, which starts with `head`, is not text, if it is of a kind that no
/// [`refusal`] names. A result is text whatever its first rows look like.
pub fn foreign(path: &str, head: &[u8]) -> Option<String> {
    let head = &head[..head.len().min(JUDGED_BYTES)];
    if let Some(kind) = stored_table(head).filter(|_| job_of(path).is_none()) {
        return Some(format!("the file is {kind}. {LEAVE_OUT}"));
    }
    let is_utf8 = str::from_utf8(head).map_or_else(|error| error.error_len().is_none(), |_| true);
    if is_utf8 && !head.contains(&0) || job_of(path).is_some() {
        return None;
    }
    let is_control = |byte: &u8| !byte.is_ascii_whitespace() && head.contains(byte);
    let controls = (0..b' ').filter(is_control).count();
    // Text in an encoding such as Latin-1 may have a separator or a colour's escape.
    let may_be_text = controls <= USUAL_CONTROLS && !head.contains(&0);
    let (kind, advice) = match (head, path.rsplit('.').next()?) {
        (_, "br") if controls > 0 && !may_be_text || is_brotli(head) => {
            ("compressed with Brotli", RECOMPRESS)
        }
        _ if controls == 0 => return None,
        ([b'x', 0x01 | 0x5e | 0x9c | 0xda, ..], _)
            if !is_utf8 && (!may_be_text || inflates(head)) =>
        {
            ("compressed with zlib", RECOMPRESS)
        }
        (_, "deflate" | "zz") => ("compressed with zlib", RECOMPRESS),
        (_, "snappy" | "sz") => ("compressed with Snappy", RECOMPRESS),
        (_, "lz4" | "lzo" | "lzo_deflate" | "lzma" | "Z") => ("compressed", RECOMPRESS),
        ([b'O', b'R', b'C', ..], _) if !may_be_text => ("ORC", LEAVE_OUT),
        _ if controls > MOST_CONTROLS && !is_utf8 => ("not text", LEAVE_OUT),
        _ => return None,
    };
    Some(format!("the file is {kind}. {advice}"))
}

/// The binary format of tables whose signature `head` starts with. A small one has too few bytes to
/// be told by those.
fn stored_table(head: &[u8]) -> Option<&'static str> {
    Some(match head {
        [b'A', b'R', b'R', b'O', b'W', b'1', 0, 0, ..]
        | [b'F', b'E', b'A', b'1', 0, ..]
        | [0xff, 0xff, 0xff, 0xff, _, _, _, 0, ..] => "in Arrow's format",
        [0x80, 4 | 5, 0x95, ..] => "a pickle",
        _ if head.starts_with(b"SEQ\x06") => "a SequenceFile",
        _ if head.starts_with(b"SQLite format 3\0") => "a database of SQLite",
        _ if head.starts_with(b"\x93NUMPY") => "an array of NumPy",
        _ => return None,
    })
}

/// Whether `head` is one whole stream of Brotli. Text can be the start of one.
fn is_brotli(head: &[u8]) -> bool {
    /// Starts a stream outside RFC 7932, whose window may take a gigabyte.
    const LARGE_WINDOW: u8 = 0x11;
    let mut decoder = brotli::DecompressorWriter::new(io::sink(), JUDGED_BYTES);
    !head.starts_with(&[LARGE_WINDOW]) && decoder.write_all(head).is_ok() && decoder.close().is_ok()
}

/// Whether `head` is a stream of zlib, or the start of one.
fn inflates(head: &[u8]) -> bool {
    match io::copy(
        &mut flate2::bufread::ZlibDecoder::new(head),
        &mut io::sink(),
    ) {
        Ok(_) => true,
        Err(error) => error.kind() == io::ErrorKind::UnexpectedEof,
    }
}

/// The text in some stored bytes.
pub struct StoredText<'a> {
    reader: Box<dyn Read + 'a>,
    compression: Compression,
    /// The window that a frame of zstd is taken to have, if it is refused for that.
    refused_window_bytes: u64,
}

impl<'a> StoredText<'a> {
    /// The text of a whole file. Half of `memory_bytes` may go to decompressing it.
    pub fn open(mut stored: impl BufRead + 'a, memory_bytes: u64) -> io::Result<Self> {
        let mut magic = Vec::new();
        stored.by_ref().take(MAGIC_BYTES).read_to_end(&mut magic)?;
        let compression = compression(&magic);
        let first_window_bytes = window_bytes(&magic).next_power_of_two();
        let stored = Stored(io::Cursor::new(magic).chain(stored));
        // Every level of zstd up to 19 has a window of at most 2^23 bytes, and none passes 2^31.
        let window_log = (memory_bytes / 2).clamp(1 << 23, 1 << 31).ilog2();
        let reader: Box<dyn Read> = match compression {
            Compression::None => Box::new(stored),
            Compression::Gzip => Box::new(Members::new(stored)),
            Compression::Zstd => {
                let mut decoder = zstd::Decoder::with_buffer(stored)?;
                decoder.window_log_max(window_log)?;
                Box::new(decoder)
            }
        };
        Ok(Self {
            reader,
            compression,
            refused_window_bytes: first_window_bytes.max(2 << window_log),
        })
    }

    /// Text that is stored as it is.
    pub fn plain(stored: impl BufRead + 'a) -> Self {
        Self {
            reader: Box::new(Stored(stored)),
            compression: Compression::None,
            refused_window_bytes: 0,
        }
    }

    /// Reads into `buffer` after the bytes that are `filled`, until it is full, and says whether
    /// the text ended first.
    pub fn fill(&mut self, buffer: &mut [u8], filled: &mut usize) -> Result<bool, Stop> {
        while *filled < buffer.len() {
            match self.reader.read(&mut buffer[*filled..]) {
                Ok(0) => return Ok(true),
                Ok(bytes) => *filled += bytes,
                Err(error) => {
                    return Err(match error.downcast::<StoreFailed>() {
                        Ok(StoreFailed(error)) => Stop::Io(error),
                        Err(error)
                            if error.to_string().contains("too much memory")
                                && self.refused_window_bytes <= 1 << 31 =>
                        {
                            Stop::Window(self.refused_window_bytes)
                        }
                        Err(error) => self.explain(*filled, &error),
                    });
                }
            }
        }
        Ok(false)
    }

    /// What the decompressor's `error` means, which came `at` this byte.
    fn explain(&self, at: usize, error: &io::Error) -> Stop {
        let codec = self.compression;
        if error.kind() == io::ErrorKind::UnexpectedEof {
            return Stop::Cut { at, codec };
        }
        Stop::fault(
            at,
            format!("the {codec} stream is damaged ({error}). Replace the file, or leave it out"),
        )
    }
}

/// The window of the zstd frame that begins with `head` (RFC 8878, section 3.1.1.1.2), or less than
/// twice that.
fn window_bytes(head: &[u8]) -> u64 {
    const SINGLE_SEGMENT: u8 = 1 << 5;
    match *head {
        [_, _, _, _, flags, window, ..] if flags & SINGLE_SEGMENT == 0 => {
            1 << (10 + window.div_ceil(8))
        }
        _ => (zstd::zstd_safe::get_frame_content_size(head).ok().flatten())
            .map_or(0, |bytes| bytes.min(1 << 32)),
    }
}

/// An error of the stored bytes' reader, marked to tell it from a decompressor's own.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct StoreFailed(io::Error);

fn marked(error: io::Error) -> io::Error {
    io::Error::other(StoreFailed(error))
}

/// A reader whose errors are [marked](StoreFailed).
struct Stored<R>(R);

impl<R: Read> Read for Stored<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(marked)
    }
}

impl<R: BufRead> BufRead for Stored<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.0.fill_buf().map_err(marked)
    }

    fn consume(&mut self, bytes: usize) {
        self.0.consume(bytes);
    }
}
