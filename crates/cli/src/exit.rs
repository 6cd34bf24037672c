//! How the program ends: signals, error messages and exit codes.

use std::io;
use std::process::ExitCode;
use std::time::Duration;

use anstream::eprintln;
use skysort_engine::Error;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::human;

const FAILURE: u8 = 1;
const WRONG_USAGE: u8 = 2;
const INTERRUPTED: u8 = 130;
/// Wrappers such as `timeout` signal both their child and its group, so two signals this close together are one.
const ECHO: Duration = Duration::from_millis(250);

/// Says what went wrong, if anything, and gives the exit code.
pub fn conclude(result: anyhow::Result<()>) -> ExitCode {
    let Err(error) = result else {
        return ExitCode::SUCCESS;
    };
    tracing::error!("{error:#}");
    let code = match error.downcast_ref() {
        Some(Error::Interrupted) => return INTERRUPTED.into(),
        Some(Error::Usage(_)) => WRONG_USAGE,
        _ => FAILURE,
    };
    let style = *clap::builder::Styles::styled().get_error();
    eprintln!(
        "{style}error:{style:#} {}",
        human::printable(&format!("{error:#}"))
    );
    code.into()
}

/// A token that Ctrl-C or SIGTERM cancels, so that work can stop in good order. A second signal ends the process.
pub fn interrupt() -> io::Result<CancellationToken> {
    let (first, token) = (next_signal()?, CancellationToken::new());
    let interrupt = token.clone();
    tokio::spawn(async move {
        first.await;
        interrupt.cancel();
        tokio::time::sleep(ECHO).await;
        if let Ok(second) = next_signal() {
            second.await;
            std::process::exit(INTERRUPTED.into());
        }
    });
    Ok(token)
}

/// Listens from now on, not from the first poll.
fn next_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut sigint, mut sigterm) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    Ok(async move {
        tokio::select! {
            _ = sigint.recv() => {}
            _ = sigterm.recv() => {}
        }
    })
}
