//! Ctrl-C and SIGTERM.

use std::io;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::exit::INTERRUPTED;

/// Wrappers such as `timeout` signal both their child and its group, so two signals this close
/// together count as one.
const ECHO: Duration = Duration::from_millis(250);

/// A token that the first signal cancels, so that work can stop in good order. A second signal
/// ends the process.
pub fn listen() -> io::Result<CancellationToken> {
    let first = next_signal()?;
    let token = CancellationToken::new();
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
    let mut sigint = signal(SignalKind::interrupt())?;
    let mut sigterm = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = sigint.recv() => {}
            _ = sigterm.recv() => {}
        }
    })
}
