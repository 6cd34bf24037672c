//! `--events`: standard error as one JSON object a line, for programs that run this one.

use std::io::Write;
use std::sync::LazyLock;

use serde::Serialize;
use skysort_engine::ErrorKind;
use skysort_engine::job::Limit;

/// The flag is looked for before the command line is parsed, because that can fail.
static IS_ASKED_FOR: LazyLock<bool> = LazyLock::new(|| {
    let mut options = std::env::args_os().take_while(|argument| argument != "--");
    options.any(|option| option == "--events")
});

/// One line of standard error.
#[derive(Serialize)]
#[serde(tag = "event", rename_all = "lowercase")]
pub enum Event<'a> {
    /// What would otherwise have been printed as it is.
    Note {
        text: &'a str,
    },
    Progress(Progress<'a>),
    /// Why the command fails.
    Error {
        kind: ErrorKind,
        message: &'a str,
        resumable: bool,
    },
}

/// How far the work has come.
#[derive(Serialize)]
pub struct Progress<'a> {
    /// The share of all passes' work that is done.
    pub done: f64,
    pub passes: Vec<Pass>,
    pub workers: u32,
    pub seconds: f64,
    pub seconds_left: Option<f64>,
    pub dollars: f64,
    pub limit: Option<Limit>,
    pub waits_for: &'a [String],
    /// The same in words, as often as a log should have it.
    pub line: Option<&'a str>,
}

#[derive(Serialize)]
pub struct Pass {
    pub name: String,
    /// From 0 to 1.
    pub done: f64,
}

/// Whether the command line has `--events`.
pub fn are_on() -> bool {
    *IS_ASKED_FOR
}

impl Event<'_> {
    /// Writes the event, if it can be written.
    pub fn send(&self) {
        let line = serde_json::to_string(self).expect("events serialize") + "\n";
        let _ = std::io::stderr().write_all(line.as_bytes());
    }
}
