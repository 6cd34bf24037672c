//! The HTTP client under every AWS client: hyper, with rustls for `https` endpoints.
//!
//! The SDK's own client cannot size socket buffers, and it parses the root certificates each time
//! one is built.

mod arrivals;
mod connector;
mod departure;
mod dns;
mod proxy;
#[cfg(test)]
mod tests;
mod tls;
mod verifier;

use std::error::Error;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub use arrivals::Arrivals;
use arrivals::Sockets;
pub(crate) use arrivals::{Awaited, Link};
use aws_smithy_runtime_api::client::http::{
    self as smithy, HttpConnectorFuture, HttpConnectorSettings,
};
use aws_smithy_runtime_api::client::orchestrator::{HttpRequest, HttpResponse};
use aws_smithy_runtime_api::client::result::ConnectorError;
use aws_smithy_runtime_api::client::runtime_components::RuntimeComponents;
use aws_smithy_types::body::SdkBody;
use connector::{CONNECT_TIMEOUT, Connector, tcp_connector};
pub(crate) use departure::Departure;
use dns::Resolver;
pub(crate) use dns::is_localhost;
use http::uri::Scheme;
use hyper::body::Incoming;
use hyper_util::client::legacy::connect::capture_connection;
use hyper_util::client::legacy::{self, Builder};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tls::{NoRoots, Tls};

/// S3 closes an idle connection after as little as 5 s, and a request sent into that close is lost.
const STORE_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// A synchronous invocation is silent for minutes, and NAT devices forget silent connections.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
const KEEP_ALIVE_PROBES: u32 = 3;
/// An HTTP/2 connection is pinged after this much silence, and given up after twice as much more.
const PING_INTERVAL: Duration = Duration::from_secs(10);
/// hyper panics when given a smaller buffer.
const MIN_READ_BUFFER_BYTES: usize = 8192;

/// Bounds on the memory of one open connection to the store. `None` lets a buffer grow as it likes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tuning {
    /// The socket's `SO_RCVBUF`. Linux doubles the figure, after capping it at `net.core.rmem_max`.
    pub receive_buffer_bytes: Option<usize>,
    /// The most that hyper buffers for a connection, each way; at least 8 KiB.
    pub read_buffer_bytes: Option<usize>,
}

/// A pool of connections. Clones share the pool.
#[derive(Clone, Debug)]
pub struct Client {
    pool: legacy::Client<Connector, SdkBody>,
    link: Link,
    /// Set when requests may share one HTTP/2 connection.
    turnstile: Option<Arc<Turnstile>>,
    /// How long a response's head may take. The SDK's credential providers set this.
    timeout: Option<Duration>,
}

impl Client {
    /// HTTP/1.1 with a connection for each open request, as S3 requires.
    pub fn http1(ca_bundle: Option<PathBuf>, tuning: Tuning) -> Self {
        let mut tcp = tcp_connector(Resolver::system());
        tcp.set_recv_buffer_size(tuning.receive_buffer_bytes);
        let mut builder = pool_builder();
        builder.pool_idle_timeout(STORE_IDLE_TIMEOUT);
        if let Some(bytes) = tuning.read_buffer_bytes {
            builder.http1_max_buf_size(bytes.max(MIN_READ_BUFFER_BYTES));
        }
        let link = Link::default();
        let connector = Connector {
            tcp: Sockets::new(tcp, link.clone()),
            tls: Tls {
                ca_bundle,
                offer_http2: false,
            },
        };
        Self {
            pool: builder.build(connector),
            link,
            turnstile: None,
            timeout: None,
        }
    }

    /// One HTTP/2 connection where the server offers it, kept alive through long silences.
    pub(crate) fn multiplexed(ca_bundle: Option<PathBuf>) -> Self {
        let mut tcp = tcp_connector(Resolver::system());
        tcp.set_keepalive(Some(KEEP_ALIVE_INTERVAL));
        tcp.set_keepalive_interval(Some(KEEP_ALIVE_INTERVAL));
        tcp.set_keepalive_retries(Some(KEEP_ALIVE_PROBES));
        let link = Link::default();
        let pool = pool_builder()
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(2 * PING_INTERVAL)
            .build(Connector {
                tcp: Sockets::new(tcp, link.clone()),
                tls: Tls {
                    ca_bundle,
                    offer_http2: true,
                },
            });
        Self {
            pool,
            link,
            turnstile: Some(Arc::default()),
            timeout: None,
        }
    }

    /// The count of what arrives on its connections.
    pub(crate) fn link(&self) -> Link {
        self.link.clone()
    }

    /// Sends `request`. The response has the [`Arrivals`] of its connection as an extension.
    pub(crate) async fn request(
        &self,
        request: http::Request<SdkBody>,
    ) -> Result<http::Response<Incoming>, ConnectorError> {
        self.send(request).await.map_err(connector_error)
    }

    async fn send(
        &self,
        mut request: http::Request<SdkBody>,
    ) -> Result<http::Response<Incoming>, legacy::Error> {
        let turnstile = self
            .turnstile
            .as_ref()
            .filter(|_| request.uri().scheme() == Some(&Scheme::HTTPS));
        let Some(turnstile) = turnstile else {
            let connection = capture_connection(&mut request);
            Departure::note(&connection);
            let mut response = pin!(self.pool.request(request));
            return tokio::select! {
                biased;
                early = &mut response => early,
                () = Awaited::note(connection) => response.await,
            };
        };

        let turn = turnstile.queue.lock().await;
        let turn = (!turnstile.server_is_http1.load(Ordering::Relaxed)).then_some(turn);
        let mut connection = capture_connection(&mut request);
        let mut response = pin!(self.pool.request(request));
        let connected = async {
            connection
                .wait_for_connection_metadata()
                .await
                .as_ref()
                .map(|c| c.is_negotiated_h2())
        };
        tokio::select! {
            early = &mut response => return early,
            Some(is_http2) = connected => turnstile.server_is_http1.store(!is_http2, Ordering::Relaxed),
        }
        drop(turn);
        response.await
    }
}

/// Lets requests pick their connection one at a time. Until a handshake has chosen HTTP/2, hyper
/// opens a socket for every waiting request, and a burst of invocations would use up a laptop's
/// descriptors.
#[derive(Debug, Default)]
struct Turnstile {
    queue: tokio::sync::Mutex<()>,
    /// Each request needs a socket of its own after all, so they need not wait for each other.
    server_is_http1: AtomicBool,
}

impl smithy::HttpClient for Client {
    fn http_connector(
        &self,
        settings: &HttpConnectorSettings,
        _: &RuntimeComponents,
    ) -> smithy::SharedHttpConnector {
        let timeout = settings
            .read_timeout()
            .map(|read| read + settings.connect_timeout().unwrap_or(CONNECT_TIMEOUT));
        smithy::SharedHttpConnector::new(Self {
            timeout,
            ..self.clone()
        })
    }
}

impl smithy::HttpConnector for Client {
    fn call(&self, request: HttpRequest) -> HttpConnectorFuture {
        let client = self.clone();
        HttpConnectorFuture::new(async move {
            let request = request
                .try_into_http1x()
                .map_err(|error| ConnectorError::user(error.into()))?;
            let response = tokio::time::timeout(
                client.timeout.unwrap_or(Duration::MAX),
                client.request(request),
            )
            .await
            .map_err(|elapsed| ConnectorError::timeout(elapsed.into()))??;
            HttpResponse::try_from(response.map(SdkBody::from_body_1_x))
                .map_err(|error| ConnectorError::other(error.into(), None))
        })
    }
}

/// Whether a request that failed in transit may have reached its server. It has not if no
/// connection could be made, or if the server turned its HTTP/2 stream away.
pub fn was_sent(error: &(dyn Error + 'static)) -> bool {
    let mut causes = std::iter::successors(Some(error), |cause| (*cause).source());
    !causes.any(|cause| {
        cause.downcast_ref().is_some_and(legacy::Error::is_connect)
            || cause.downcast_ref().is_some_and(was_turned_away)
    })
}

/// RFC 9113, section 8.7, promises that such a stream was not processed. h2 gives a GOAWAY as the
/// error of only those streams that are above its last id.
fn was_turned_away(error: &h2::Error) -> bool {
    let is_refused = error.reason() == Some(h2::Reason::REFUSED_STREAM);
    error.is_remote() && (error.is_go_away() || is_refused)
}

/// Every failure in transit is worth a retry, except a certificate or a proxy that this machine will
/// never accept.
fn connector_error(error: legacy::Error) -> ConnectorError {
    let untrusted = std::iter::successors(error.source(), |cause| {
        match cause.downcast_ref::<std::io::Error>() {
            // `source` on an I/O error skips the error that it wraps.
            Some(io) => io.get_ref().map(|inner| inner as &dyn Error),
            None => (*cause).source(),
        }
    })
    .any(|cause| {
        cause.is::<NoRoots>()
            || cause.is::<proxy::Unusable>()
            || matches!(
                cause.downcast_ref(),
                Some(rustls::Error::InvalidCertificate(_))
            )
    });
    if untrusted {
        ConnectorError::user(error.into())
    } else {
        ConnectorError::io(error.into())
    }
}

fn pool_builder() -> Builder {
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .timer(TokioTimer::new())
        .pool_timer(TokioTimer::new());
    builder
}
