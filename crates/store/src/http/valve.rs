//! Reading a socket only while somebody waits for its response's body.
//!
//! hyper reads a chunk ahead, and for that TLS takes in a whole record. So each of a merge's streams
//! would take 32 KiB of a slow link before the merge has what it needs for its first upload
//! (`journal/crowded-links.md`).

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};

use async_trait::async_trait;

use crate::Body;

/// What lets bytes out of one socket. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Valve(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// How many writes the socket has seen, which tells one response from the next.
    writes: u64,
    is_shut: bool,
    connection: Option<Waker>,
}

impl State {
    fn set_shut(&mut self, is_shut: bool) {
        self.is_shut = is_shut;
        if let Some(connection) = self.connection.take_if(|_| !is_shut) {
            connection.wake();
        }
    }
}

impl Valve {
    /// Is ready when the socket may be read.
    pub(super) fn poll_open(&self, context: &Context<'_>) -> Poll<()> {
        let mut state = self.state();
        if !state.is_shut {
            return Poll::Ready(());
        }
        state.connection = Some(context.waker().clone());
        Poll::Pending
    }

    /// Takes in that a request is being sent. The body before it has arrived, and has no more say.
    pub(super) fn on_write(&self) {
        let mut state = self.state();
        state.writes += 1;
        state.set_shut(false);
    }

    /// Has `body`, whose head has just come, take its `bytes` from the socket only as they are read.
    pub fn regulate(self, body: impl Body + 'static, bytes: u64) -> Box<dyn Body> {
        // hyper may hold all of a smaller one, and have given its connection to another request.
        if bytes <= 2 * super::MIN_READ_BUFFER_BYTES as u64 {
            return Box::new(body);
        }
        let writes = self.state().writes;
        Box::new(Regulated {
            body,
            valve: self,
            writes,
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A body that keeps its valve shut between two reads.
struct Regulated<B> {
    body: B,
    valve: Valve,
    writes: u64,
}

impl<B> Regulated<B> {
    fn set_shut(&self, is_shut: bool) {
        let mut state = self.valve.state();
        if state.writes == self.writes {
            state.set_shut(is_shut);
        }
    }
}

#[async_trait]
impl<B: Body> Body for Regulated<B> {
    async fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.set_shut(false);
        let read = self.body.read(buffer).await;
        self.set_shut(true);
        read
    }
}

impl<B> Drop for Regulated<B> {
    fn drop(&mut self) {
        self.set_shut(false);
    }
}
