//! How the program ends: the error's message, its JSON and the exit code.

use std::process::ExitCode;

use serde_json::json;
use skysort_engine::aws::ConfigError;
use skysort_engine::{Error, ErrorKind};

use crate::advice::Adviser;
use crate::events::{self, Event};
use crate::{deploy, figures, human};

const FAILURE: u8 = 1;
const WRONG_USAGE: u8 = 2;
pub const INTERRUPTED: u8 = 130;

/// An error that stopped a sort after its job had begun, and left that job to be resumed.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct Unfinished(pub Error);

/// An error of a command that has printed its JSON all the same.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct AfterFigures(pub Error);

/// Says what went wrong and what to do about it, and gives the exit code.
pub fn fail(failure: anyhow::Error, adviser: &Adviser) -> ExitCode {
    let unfinished = failure.is::<Unfinished>();
    let wants_json = adviser.is_set("json") && !failure.is::<AfterFigures>();
    let error = typed(failure);
    let message = adviser.explain(&error);
    tracing::error!(kind = ?error.kind(), "{message}");
    // The same command would discard what this one has stored.
    let would_restart = unfinished && adviser.is_set("restart");
    let resumable = error.is_resumable() && !would_restart;
    if events::are_on() {
        send_event(error.kind(), &message, resumable);
    } else {
        print_words(&error, &message, unfinished, adviser);
    }
    if wants_json {
        print_json(error.kind(), &message, resumable);
    }
    match error.kind() {
        ErrorKind::Interrupted => INTERRUPTED.into(),
        ErrorKind::Usage => WRONG_USAGE.into(),
        _ => FAILURE.into(),
    }
}

fn print_words(error: &Error, message: &str, unfinished: bool, adviser: &Adviser) {
    if error.kind() == ErrorKind::Interrupted {
        eprintln!("Interrupted.");
    } else {
        let style = *clap::builder::Styles::styled().get_error();
        eprintln!("{style}error:{style:#} {}", human::printable(message));
    }
    if unfinished {
        eprintln!("{}", human::printable(&adviser.resumption(error)));
    } else if error.kind() == ErrorKind::Outage {
        eprintln!("To try again, run the same command.");
    }
}

/// Ends a command line that could not be parsed, or that asked for help.
pub fn refuse(error: &clap::Error) -> ! {
    if !error.use_stderr() {
        error.exit()
    }
    let text = error.to_string();
    let first_paragraph = text.split("\n\n").next().unwrap_or_default();
    let message = first_paragraph.trim_start_matches("error: ");
    if std::env::args_os().any(|argument| argument == "--json") {
        print_json(ErrorKind::Usage, message, false);
    }
    if events::are_on() {
        send_event(ErrorKind::Usage, message, false);
        std::process::exit(WRONG_USAGE.into())
    }
    error.exit()
}

/// What is not the engine's error is this machine's, such as a report that cannot be written.
fn typed(failure: anyhow::Error) -> Error {
    failure
        .downcast()
        .map(|Unfinished(error)| error)
        .or_else(|other| other.downcast().map(|AfterFigures(error)| error))
        .or_else(anyhow::Error::downcast)
        .or_else(|other| other.downcast::<ConfigError>().map(Error::from))
        .or_else(|other| other.downcast().map(deploy::typed))
        .unwrap_or_else(|other| ErrorKind::Io.error(format!("{other:#}")))
}

fn send_event(kind: ErrorKind, message: &str, resumable: bool) {
    let error = Event::Error {
        kind,
        message,
        resumable,
    };
    error.send();
}

fn print_json(kind: ErrorKind, message: &str, resumable: bool) {
    figures::print_json(&json!({
        "error": { "kind": kind, "message": message, "resumable": resumable }
    }));
}
