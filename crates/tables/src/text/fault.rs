//! What is wrong with some text, and where.

use std::io;

use skysort_core::table::Compression;

use crate::transform::SET_ASIDE;
use crate::{Error, MAX_RECORD_BYTES};

/// Why reading stopped early.
#[derive(Debug)]
pub enum Stop {
    /// The text is at fault.
    Fault {
        /// Where, in the text that was being scanned.
        at: usize,
        /// What is wrong, and what to do.
        what: String,
    },
    /// One record is at fault, and the others can be read without it.
    Row {
        /// As of a [`Fault`](Self::Fault).
        at: usize,
        what: String,
        /// The same of the later records in that text that are at fault too.
        later: Vec<(usize, String)>,
    },
    /// The compressed stream ends too soon, after so many bytes of the text that was being filled.
    Cut { at: usize, codec: Compression },
    /// The text is compressed with a window of this many bytes, which does not fit.
    Window(u64),
    /// Something failed that has no one place in the text.
    Failed(Box<Error>),
    /// The caller's reader or writer failed.
    Io(io::Error),
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl Stop {
    #[cold]
    pub fn fault(at: usize, what: impl Into<String>) -> Self {
        let what = what.into();
        Self::Fault { at, what }
    }

    #[cold]
    pub fn row(at: usize, what: impl Into<String>) -> Self {
        Self::Row {
            at,
            what: what.into(),
            later: Vec::new(),
        }
    }

    /// The fault of the record that starts at `at` in `text`, and is too long.
    #[cold]
    pub fn too_long(text: &[u8], at: usize) -> Self {
        let (limit, start) = (MAX_RECORD_BYTES >> 20, excerpt(&text[at..]));
        let what = format!(
            "a record is longer than the limit of {limit} MiB, or lacks a closing quote or a line \
             ending. It starts {start}"
        );
        Self::row(at, what)
    }

    /// The fault of text from `at` whose lines end as they did on old Macs.
    pub fn lone_return(at: usize) -> Self {
        let what = "lines end with CR alone. Convert that to LF, for example with `tr '\\r' '\\n'`";
        Self::fault(at, what)
    }

    /// The error, if `text` was being scanned, and `lines_before` lines of `file` precede that.
    pub fn in_file(self, file: &str, lines_before: u64, text: &[u8]) -> Error {
        const LISTED: usize = 4;
        let line = |at| lines_before + count_lines(&text[..at]) + 1;
        let error = |at, what| Error::Input(format!("{file}, line {}: {what}", line(at)));
        match self {
            Self::Io(error) => Error::Io(error),
            Self::Failed(error) => *error,
            Self::Window(bytes) => Error::Memory {
                error: format!(
                    "{file}: its zstd window of {} MiB, from --long or --ultra, is too large for a \
                     worker's memory",
                    bytes >> 20
                ),
                bytes: 2 * bytes,
            },
            Self::Fault { at, what } => error(at, what),
            Self::Cut { at, codec } => error(
                at,
                format!(
                    "the {codec} stream is cut short. Replace the file, or leave it out. To take the rows \
                 before the cut, and lose an unknown number after it, pass --allow-cut-files"
                ),
            ),
            Self::Row {
                at,
                mut what,
                later,
            } => {
                for (at, next) in later.iter().take(LISTED) {
                    let first_sentence = next.rsplit_once(". ").map_or(&next[..], |it| it.0);
                    what += &format!("\n  line {}: {first_sentence}", line(*at));
                }
                if let Some((last, _)) = later.last().filter(|_| later.len() > LISTED) {
                    what += &format!(
                        "\n  and {} more up to line {}",
                        later.len() - LISTED,
                        line(*last)
                    );
                }
                error(at, format!("{what}\n{SET_ASIDE}"))
            }
        }
    }
}

/// How many lines end in `text`.
pub fn count_lines(text: &[u8]) -> u64 {
    memchr::memchr_iter(b'\n', text).count() as u64
}

/// The start of the first line of `text`, in backticks, and safe to print.
pub fn excerpt(text: &[u8]) -> String {
    const BYTES: usize = 160;
    let line = text.split(|&byte| byte == b'\n').next().unwrap_or(text);
    let line = super::lines::without_ending(line);
    let mut shown = String::new();
    for c in String::from_utf8_lossy(&line[..line.len().min(BYTES)]).chars() {
        if c.is_control() || c == '\u{feff}' {
            shown.extend(c.escape_default());
        } else {
            shown.push(c);
        }
    }
    let more = if line.len() > BYTES { "..." } else { "" };
    format!("`{shown}{more}`")
}

/// The first of `names`, in backticks, with commas between them.
pub fn list(names: &[String]) -> String {
    const SHOWN: usize = 40;
    let shown = names.iter().take(SHOWN);
    let mut shown: Vec<String> = shown.map(|name| excerpt(name.as_bytes())).collect();
    if names.len() > SHOWN {
        shown.push(format!("and {} more", names.len() - SHOWN));
    }
    shown.join(", ")
}
