//! Keeping the files of a result off a slow store.
//!
//! All of a file hangs on the store that its name lies on. So its first send, which may be all of it, is a *trial* of
//! that name. If that is far slower than the worker's other uploads, the file begins again as its next edition, which
//! lies elsewhere. The upload that it leaves is never completed, so it adds no file (`journal/leaving-a-slow-name.md`).

use std::future::pending;
use std::time::Duration;

use skysort_core::formats::session::Reason;
use skysort_core::names::edition_of;
use skysort_core::pieces::LEAST_PIECE_BYTES;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::Invocation;
use crate::store::Stores;

/// A name fails its trial once its first send has taken this many times the worker's best time, and a little more.
const SLOW_FACTOR: f64 = 3.0;
const SLACK: Duration = Duration::from_secs(1);
/// If so many names are slow, the worker or the whole store is.
const MOST_TRIALS: u32 = 2;

/// What a worker has seen of its own uploads.
pub(super) struct Trials {
    stores: Stores,
    /// A local folder has all its names on one disk.
    is_local: bool,
    link: watch::Sender<Link>,
    /// The time and the size of a cell, as the driver has seen them. Only a worker that takes over goes by that, until
    /// it has an upload of its own: it may have one cell, which is the slow one, and others have done the same work.
    usual_cell: Option<(Duration, u64)>,
}

#[derive(Default)]
struct Link {
    /// The least time that any upload has taken for each byte, in seconds.
    best_byte_s: Option<f64>,
    /// The name and the size of each upload that is under way.
    sending: Vec<(String, u64)>,
}

/// An upload that is under way, until this is dropped.
struct Sending<'a>(&'a watch::Sender<Link>, (String, u64));

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|Link { sending, .. }| {
            let place = sending.iter().position(|it| *it == self.1);
            sending.swap_remove(place.expect("it was added"));
        });
    }
}

impl Trials {
    pub fn new(invocation: &Invocation) -> Self {
        let launch = invocation.task.heartbeat.as_ref().and_then(|it| it.launch);
        let later = launch.filter(|it| it.reason != Reason::First);
        Self {
            stores: invocation.stores.clone(),
            is_local: invocation.output.is_local(),
            link: watch::Sender::default(),
            usual_cell: later.map(|it| (invocation.cell_time(), it.cell_bytes)),
        }
    }

    /// Runs an `upload` of so many `bytes` to `name`, and learns from its time.
    pub async fn timed<T, E>(
        &self,
        name: &str,
        bytes: u64,
        upload: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (started, sending) = (Instant::now(), Sending(&self.link, (name.into(), bytes)));
        (self.link).send_modify(|it| it.sending.push(sending.1.clone()));
        let stored = upload.await?;
        let byte_s = started.elapsed().as_secs_f64() / bytes.max(1) as f64;
        (self.link).send_modify(|it| {
            it.best_byte_s = Some(it.best_byte_s.map_or(byte_s, |best| best.min(byte_s)));
        });
        Ok(stored)
    }

    /// Whether a file may leave `name`.
    pub fn may_leave(&self, name: &str) -> bool {
        edition_of(name) < MOST_TRIALS && !self.is_local
    }

    /// Returns once a first send of so many `bytes` that starts now has shown `name` to be slow. It shows nothing
    /// while there is no time to compare it with, nor if the store refuses writes meanwhile.
    /// Nor does a small one, whose time is mostly the wait for an answer.
    pub async fn until_slow(&self, name: &str, bytes: u64) {
        if !self.may_leave(name) || bytes < LEAST_PIECE_BYTES {
            return pending().await;
        }
        let (started, refusals) = (Instant::now(), self.stores.traffic().refused_writes);
        let usual_byte_s = (self.usual_cell)
            .map(|(time, size)| time.as_secs_f64() / bytes.min(size).max(1) as f64);
        // The most that other names have had on the link beside it, which can be many times its size.
        let (mut link, mut crowd_bytes) = (self.link.subscribe(), 0);
        loop {
            let allowed = {
                let link = link.borrow_and_update();
                let others = link.sending.iter().filter(|it| it.0 != name);
                crowd_bytes = others.map(|it| it.1).sum::<u64>().max(crowd_bytes);
                let allowed_bytes = SLOW_FACTOR * bytes as f64 + crowd_bytes as f64;
                let byte_s = link.best_byte_s.or(usual_byte_s);
                byte_s.map(|it| Duration::from_secs_f64(it * allowed_bytes) + SLACK)
            };
            tokio::select! {
                biased;
                _ = link.changed() => {}
                () = sleep_until(started + allowed.unwrap_or_default()), if allowed.is_some() => break,
            }
        }
        if self.stores.traffic().refused_writes > refusals {
            return pending().await;
        }
        tracing::debug!(name, "a file leaves a slow name");
    }
}
