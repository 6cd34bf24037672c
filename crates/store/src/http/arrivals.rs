//! Counting bytes as they leave a socket, below TLS.
//!
//! Nothing of a TLS record can be read until all 16 KiB of it have come. Where many streams share a
//! slow link that takes seconds, in which only this count tells a stream that moves from a stalled
//! one.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use http::Uri;
use hyper_util::client::legacy::connect::{
    CaptureConnection, Connected, Connection, HttpConnector,
};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tower_service::Service;

use super::dns::Resolver;

/// The bytes that have arrived for one connection, and for its client. Clones share the counts.
#[derive(Clone, Debug, Default)]
pub struct Arrivals {
    connection: Arc<AtomicU64>,
    client: Link,
}

/// The bytes that have arrived for all the connections of one client. Clones share the count.
#[derive(Clone, Debug, Default)]
pub(crate) struct Link(Arc<AtomicU64>);

impl Link {
    pub fn add(&self, bytes: u64) {
        self.0.fetch_add(bytes, Relaxed);
    }

    pub fn arrived_bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Arrivals {
    /// So many more bytes have arrived.
    pub fn add(&self, bytes: u64) {
        self.connection.fetch_add(bytes, Relaxed);
        self.client.add(bytes);
    }

    /// The bytes of this connection.
    pub fn on_connection(&self) -> u64 {
        self.connection.load(Relaxed)
    }

    /// The bytes of all its client's connections.
    pub fn on_client(&self) -> u64 {
        self.client.arrived_bytes()
    }
}

/// The connections of requests that wait for the head of their answer, which lies in a record too.
#[derive(Clone, Debug, Default)]
pub(crate) struct Awaited(Arc<Mutex<Vec<(Arrivals, u64)>>>);

tokio::task_local! {
    static AWAITED: Awaited;
}

impl Awaited {
    /// Runs `requests`, and takes in each connection that they use.
    pub fn watch<F: Future>(&self, requests: F) -> impl Future<Output = F::Output> + use<F> {
        AWAITED.scope(self.clone(), requests)
    }

    /// Whether bytes have arrived on any of them since it was taken in, or since the last call.
    pub fn has_moved(&self) -> bool {
        let mut connections = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let moved = connections.iter_mut().map(|(arrivals, seen)| {
            let bytes = arrivals.on_connection();
            bytes - std::mem::replace(seen, bytes)
        });
        moved.sum::<u64>() > 0
    }

    /// Takes in the `connection` of a request once it has one, if the request is being watched.
    pub(super) async fn note(mut connection: CaptureConnection) {
        let mut extras = http::Extensions::new();
        if let Some(connected) = connection.wait_for_connection_metadata().await.as_ref() {
            connected.get_extras(&mut extras);
        }
        if let Some((awaited, arrivals)) = AWAITED.try_get().ok().zip(extras.remove::<Arrivals>()) {
            let seen = arrivals.on_connection();
            let mut connections = awaited.0.lock().unwrap_or_else(PoisonError::into_inner);
            connections.push((arrivals, seen));
        }
    }
}

/// Opens sockets that count their arrivals.
#[derive(Clone, Debug)]
pub(super) struct Sockets {
    tcp: HttpConnector<Resolver>,
    client: Link,
}

/// A socket that counts its arrivals.
#[derive(Debug)]
pub(super) struct Socket {
    pub tcp: TcpStream,
    arrivals: Arrivals,
}

impl Sockets {
    pub fn new(tcp: HttpConnector<Resolver>, client: Link) -> Self {
        Self { tcp, client }
    }
}

impl Service<Uri> for Sockets {
    type Response = TokioIo<Socket>;
    type Error = <HttpConnector<Resolver> as Service<Uri>>::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.tcp.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connecting = self.tcp.call(uri);
        let arrivals = Arrivals {
            connection: Arc::default(),
            client: self.client.clone(),
        };
        Box::pin(async {
            let tcp = connecting.await?.into_inner();
            Ok(TokioIo::new(Socket { tcp, arrivals }))
        })
    }
}

impl Connection for Socket {
    /// hyper copies the extra into the extensions of every response.
    fn connected(&self) -> Connected {
        self.tcp.connected().extra(self.arrivals.clone())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let result = Pin::new(&mut self.tcp).poll_read(context, buffer);
        self.arrivals.add((buffer.filled().len() - before) as u64);
        result
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.tcp.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}
