//! `println!` and `eprintln!` for this program. Unlike the usual ones, they do not panic on a full
//! disk or a closed terminal.

use std::fmt::Arguments;
use std::io::{self, Write};
use std::sync::OnceLock;

use crate::events::{self, Event};

/// Prints a line of a command's result. See [`check`].
macro_rules! println {
    ($($words:tt)*) => { $crate::console::result(format_args!($($words)*)) };
}

/// Prints a line of progress or an error, if it can be printed.
macro_rules! eprintln {
    ($($words:tt)*) => { $crate::console::remark(format_args!($($words)*)) };
}

static FIRST_FAILURE: OnceLock<io::Error> = OnceLock::new();

pub fn result(line: Arguments) {
    // A reader that has closed its pipe wants no more.
    if let Err(error) = writeln!(anstream::stdout().lock(), "{line}")
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        FIRST_FAILURE.get_or_init(|| error);
    }
}

pub fn remark(line: Arguments) {
    if events::are_on() {
        let text = &line.to_string();
        return Event::Note { text }.send();
    }
    let _ = writeln!(anstream::stderr().lock(), "{line}");
}

/// Fails if any of the result could not be printed.
pub fn check() -> anyhow::Result<()> {
    match FIRST_FAILURE.get() {
        Some(error) => anyhow::bail!("cannot write to standard output: {error}"),
        None => Ok(()),
    }
}
