//! A TCP connection that is paced by its client's link, and closed when the client stops reading.
//!
//! Pacing sits below HTTP and TLS, so that a link is charged for what the socket moves, and not for
//! what waits in a buffer above it.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use super::{link::Direction, path::Path, window};

/// What the requests on a connection share with its socket. The path is known only once a request
/// names its client.
#[derive(Default)]
pub struct Line {
    path: OnceLock<Mutex<Path>>,
    /// Round trips that opening the connection took.
    handshakes: u32,
    /// When the bytes read so far have passed the link.
    arrival: Mutex<Option<Instant>>,
    /// Closes the connection, with every HTTP/2 stream on it.
    pub cut: CancellationToken,
}

impl Line {
    pub fn new(is_tls: bool) -> Self {
        Self {
            handshakes: 1 + u32::from(is_tls),
            ..Self::default()
        }
    }

    /// Puts the connection on its client's path. Returns the round trips that this request spent on
    /// opening it.
    pub fn attach(&self, path: Path) -> u32 {
        let is_first = self.path.set(Mutex::new(path)).is_ok();
        if is_first { self.handshakes } else { 0 }
    }

    /// Waits until the bytes read so far have passed the link.
    pub async fn arrived(&self) {
        let arrival = *self.arrival.lock().unwrap();
        if let Some(arrival) = arrival.filter(|&arrival| arrival > Instant::now()) {
            sleep_until(arrival).await;
        }
    }

    fn limit(&self) -> Option<MutexGuard<'_, Path>> {
        let path = self.path.get()?.lock().unwrap();
        path.is_limited().then_some(path)
    }
}

pub struct Socket {
    stream: TcpStream,
    line: Arc<Line>,
    idle_timeout: Duration,
    /// Bytes that were read before the link was known.
    unbooked_bytes: usize,
    /// Bytes that are booked and not yet written.
    credit_bytes: usize,
    read_turn: Alarm,
    write_turn: Alarm,
    idle: Alarm,
}

impl Socket {
    pub fn new(stream: TcpStream, line: Arc<Line>, idle_timeout: Duration) -> Self {
        let (read_turn, write_turn, idle) = Default::default();
        Self {
            stream,
            line,
            idle_timeout,
            unbooked_bytes: 0,
            credit_bytes: 0,
            read_turn,
            write_turn,
            idle,
        }
    }

    /// Books the next turn to write, if the connection is limited.
    fn book_turn(&mut self, slices: &[IoSlice<'_>]) -> bool {
        let Some(mut path) = self.line.limit() else {
            return false;
        };
        if path.heeds_windows() {
            path.note_window(window::advertised_bytes(&self.stream));
        }
        let waiting_bytes: usize = slices.iter().map(|slice| slice.len()).sum();
        self.credit_bytes = waiting_bytes.min(path.quantum_bytes());
        let now = Instant::now();
        self.write_turn
            .set(path.book(Direction::ToClient, self.credit_bytes, now), now);
        true
    }

    fn poll_send(
        &mut self,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let sent = Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        if sent.is_ready() {
            self.idle.0 = None;
        } else if self.line.path.get().is_some() {
            // Only clients have links. A fellow member's stream lasts for as long as its own
            // client's does.
            self.idle
                .0
                .get_or_insert_with(|| Box::pin(sleep(self.idle_timeout)));
            ready!(self.idle.poll(cx));
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        sent
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        ready!(this.read_turn.poll(cx));
        let before = buffer.filled().len();
        ready!(Pin::new(&mut this.stream).poll_read(cx, buffer))?;
        this.unbooked_bytes += buffer.filled().len() - before;
        if let Some(mut path) = this.line.limit() {
            // The size of a read is known only afterwards, so it is the next read, or the reply,
            // that waits.
            let now = Instant::now();
            let arrival = path.book(
                Direction::FromClient,
                std::mem::take(&mut this.unbooked_bytes),
                now,
            );
            *this.line.arrival.lock().unwrap() = Some(arrival);
            this.read_turn.set(arrival, now);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        if this.credit_bytes == 0 && !this.book_turn(slices) {
            return this.poll_send(cx, slices);
        }
        ready!(this.write_turn.poll(cx));
        let within_credit = slices.iter().scan(this.credit_bytes, |left, slice| {
            let bytes = slice.len().min(*left);
            *left -= bytes;
            Some(IoSlice::new(&slice[..bytes]))
        });
        let sent = ready!(this.poll_send(cx, &within_credit.collect::<Vec<_>>()))?;
        this.credit_bytes -= sent;
        Poll::Ready(Ok(sent))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

/// A timer that is ready when it is not set.
#[derive(Default)]
struct Alarm(Option<Pin<Box<Sleep>>>);

impl Alarm {
    fn set(&mut self, at: Instant, now: Instant) {
        self.0 = (at > now).then(|| Box::pin(sleep_until(at)));
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if let Some(timer) = &mut self.0 {
            ready!(timer.as_mut().poll(cx));
            self.0 = None;
        }
        Poll::Ready(())
    }
}
