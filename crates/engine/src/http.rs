//! The HTTP client under every AWS client: hyper, with rustls for `https` endpoints.
//!
//! The SDK's own client cannot size socket buffers, and it parses the root certificates each time one is built.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::PathBuf;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use aws_smithy_runtime_api::box_error::BoxError;
use aws_smithy_runtime_api::client::http::{
    self as smithy, HttpConnectorFuture, HttpConnectorSettings,
};
use aws_smithy_runtime_api::client::orchestrator::{HttpRequest, HttpResponse};
use aws_smithy_runtime_api::client::result::ConnectorError;
use aws_smithy_runtime_api::client::runtime_components::RuntimeComponents;
use aws_smithy_types::body::SdkBody;
use http::uri::{Scheme, Uri};
use hyper::body::Incoming;
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::legacy::connect::{HttpConnector, capture_connection};
use hyper_util::client::legacy::{self, Builder};
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tower_service::Service;

/// S3 closes an idle connection after as little as 5 s, and a request sent into that close is lost.
const STORE_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// Covers TCP, the proxy and TLS together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);
/// A synchronous invocation is silent for minutes, and NAT devices forget silent connections.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
const KEEP_ALIVE_PROBES: u32 = 3;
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
pub(crate) struct Client {
    pool: legacy::Client<Connector, SdkBody>,
    /// Set when requests may share one HTTP/2 connection.
    turnstile: Option<Arc<Turnstile>>,
    /// How long a response's head may take. The SDK's credential providers set this.
    timeout: Option<Duration>,
}

impl Client {
    /// HTTP/1.1 with a connection for each open request, as S3 requires.
    pub(crate) fn http1(ca_bundle: Option<PathBuf>, tuning: Tuning) -> Self {
        let mut tcp = tcp_connector();
        tcp.set_recv_buffer_size(tuning.receive_buffer_bytes);
        let mut builder = pool_builder();
        builder.pool_idle_timeout(STORE_IDLE_TIMEOUT);
        if let Some(bytes) = tuning.read_buffer_bytes {
            builder.http1_max_buf_size(bytes.max(MIN_READ_BUFFER_BYTES));
        }
        let connector = Connector {
            tcp,
            tls: Tls {
                ca_bundle,
                offer_http2: false,
            },
        };
        Self {
            pool: builder.build(connector),
            turnstile: None,
            timeout: None,
        }
    }

    /// One HTTP/2 connection where the server offers it, kept alive through long silences.
    pub(crate) fn multiplexed(ca_bundle: Option<PathBuf>) -> Self {
        let mut tcp = tcp_connector();
        tcp.set_keepalive(Some(KEEP_ALIVE_INTERVAL));
        tcp.set_keepalive_interval(Some(KEEP_ALIVE_INTERVAL));
        tcp.set_keepalive_retries(Some(KEEP_ALIVE_PROBES));
        let pool = pool_builder()
            .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
            .http2_keep_alive_timeout(KEEP_ALIVE_INTERVAL * KEEP_ALIVE_PROBES)
            .build(Connector {
                tcp,
                tls: Tls {
                    ca_bundle,
                    offer_http2: true,
                },
            });
        Self {
            pool,
            turnstile: Some(Arc::default()),
            timeout: None,
        }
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
            return self.pool.request(request).await;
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

/// Lets requests pick their connection one at a time. Until a handshake has chosen HTTP/2, hyper opens a socket for
/// every waiting request, and a burst of invocations would use up a laptop's descriptors.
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
                client.send(request),
            )
            .await
            .map_err(|elapsed| ConnectorError::timeout(elapsed.into()))?
            .map_err(connector_error)?;
            HttpResponse::try_from(response.map(SdkBody::from_body_1_x))
                .map_err(|error| ConnectorError::other(error.into(), None))
        })
    }
}

/// Whether a request that failed in transit may have reached its server. It has not if no connection could be made.
pub(crate) fn was_sent(error: &(dyn Error + 'static)) -> bool {
    let mut causes = std::iter::successors(Some(error), |cause| (*cause).source());
    !causes.any(|cause| cause.downcast_ref().is_some_and(legacy::Error::is_connect))
}

/// Whether `host` is `localhost` or a name under it, all of which RFC 6761 keeps for this machine.
pub(crate) fn is_localhost(host: &str) -> bool {
    host.rsplit('.')
        .next()
        .is_some_and(|label| label.eq_ignore_ascii_case("localhost"))
}

/// Every failure in transit is worth a retry, except a certificate that this machine will never accept.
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

fn tcp_connector() -> HttpConnector {
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp
}

/// Opens connections: directly for `http`, and through the proxy that the environment names, if any, for `https`.
#[derive(Clone, Debug)]
struct Connector {
    tcp: HttpConnector,
    tls: Tls,
}

type Stream = MaybeHttpsStream<TokioIo<TcpStream>>;

impl Connector {
    async fn connect(mut self, uri: Uri) -> Result<Stream, BoxError> {
        static PROXIES: LazyLock<Matcher> = LazyLock::new(Matcher::from_env);

        if uri.scheme() != Some(&Scheme::HTTPS) {
            return Ok(MaybeHttpsStream::Http(self.tcp.call(uri).await?));
        }
        let tls = self.tls.config()?;
        let Some(proxy) = PROXIES.intercept(&uri) else {
            return HttpsConnector::from((self.tcp, tls)).call(uri).await;
        };
        let mut tunnel = Tunnel::new(proxy.uri().clone(), self.tcp);
        if let Some(credentials) = proxy.basic_auth() {
            tunnel = tunnel.with_auth(credentials.clone());
        }
        HttpsConnector::from((tunnel, tls)).call(uri).await
    }
}

impl Service<Uri> for Connector {
    type Response = Stream;
    type Error = BoxError;
    type Future = Pin<Box<dyn Future<Output = Result<Stream, BoxError>> + Send>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        self.tcp.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connecting = self.clone().connect(uri);
        Box::pin(async { tokio::time::timeout(CONNECT_TIMEOUT, connecting).await? })
    }
}

/// What sets one TLS configuration apart from another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Tls {
    /// A PEM file of the roots to trust instead of the system's.
    ca_bundle: Option<PathBuf>,
    offer_http2: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("found no root certificates in {0}; set AWS_CA_BUNDLE to a PEM file that holds them")]
struct NoRoots(String);

#[allow(
    deprecated,
    reason = "rustls prefers aws-lc, which is much harder to cross-compile for the workers"
)]
fn crypto() -> Arc<rustls::crypto::CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    // The default offers P-384 first, which took a third of the CPU time of a merge that opens hundreds of streams.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    rustls::crypto::CryptoProvider {
        kx_groups,
        ..default_provider()
    }
    .into()
}

impl Tls {
    /// Built on first use and then shared by the whole process, along with its cache of TLS sessions.
    fn config(&self) -> Result<Arc<ClientConfig>, BoxError> {
        static BUILT: Mutex<BTreeMap<Tls, Arc<ClientConfig>>> = Mutex::new(BTreeMap::new());

        let mut built = BUILT.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(config) = built.get(self) {
            return Ok(config.clone());
        }
        let mut config = ClientConfig::builder_with_provider(crypto())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(self.roots()?)
            .with_no_client_auth();
        if self.offer_http2 {
            config.alpn_protocols.push(b"h2".to_vec());
        }
        config.alpn_protocols.push(b"http/1.1".to_vec());
        Ok(built.entry(self.clone()).or_insert(config.into()).clone())
    }

    fn roots(&self) -> Result<RootCertStore, NoRoots> {
        let (found, place) = match &self.ca_bundle {
            Some(file) => (
                rustls_native_certs::load_certs_from_paths(Some(file), None),
                file.display().to_string(),
            ),
            None => (
                rustls_native_certs::load_native_certs(),
                "the system's store".to_owned(),
            ),
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(found.certs);
        if roots.is_empty() {
            Err(NoRoots(place))
        } else {
            Ok(roots)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::atomic::AtomicUsize;

    use aws_smithy_runtime_api::client::http::HttpConnector as _;
    use http_body_util::Empty;
    use hyper_util::server::conn::auto;
    use tempfile::NamedTempFile;
    use tokio::sync::Barrier;

    use super::*;

    /// A TLS server that answers nothing until `together` requests are open at once.
    struct Server {
        url: String,
        certificate: NamedTempFile,
        connections: Arc<AtomicUsize>,
    }

    impl Server {
        async fn start(protocol: &str, together: usize) -> Self {
            let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
            let certificate = NamedTempFile::new().unwrap();
            std::fs::write(&certificate, identity.cert.pem()).unwrap();
            let key = identity.signing_key.serialize_der().try_into().unwrap();
            let mut tls = rustls::ServerConfig::builder_with_provider(crypto())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_no_client_auth()
                .with_single_cert(vec![identity.cert.der().clone()], key)
                .unwrap();
            tls.alpn_protocols = vec![protocol.into()];
            let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(tls));

            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("https://{}/", listener.local_addr().unwrap());
            let connections = Arc::new(AtomicUsize::new(0));
            let (count, barrier) = (connections.clone(), Arc::new(Barrier::new(together)));
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    count.fetch_add(1, Ordering::Relaxed);
                    let (handshake, barrier) = (acceptor.accept(socket), barrier.clone());
                    let service = hyper::service::service_fn(move |_| {
                        let barrier = barrier.clone();
                        async move {
                            barrier.wait().await;
                            Ok::<_, Infallible>(http::Response::new(Empty::<&[u8]>::new()))
                        }
                    });
                    tokio::spawn(async move {
                        let stream = TokioIo::new(handshake.await?);
                        auto::Builder::new(TokioExecutor::new())
                            .serve_connection(stream, service)
                            .await
                    });
                }
            });
            Self {
                url,
                certificate,
                connections,
            }
        }

        fn bundle(&self) -> Option<PathBuf> {
            Some(self.certificate.path().to_owned())
        }

        async fn burst(
            &self,
            client: &Client,
            requests: usize,
        ) -> Result<Vec<HttpResponse>, ConnectorError> {
            futures::future::try_join_all(
                (0..requests).map(|_| client.call(HttpRequest::get(&self.url).unwrap())),
            )
            .await
        }
    }

    #[tokio::test]
    async fn a_burst_shares_one_http2_connection() {
        let server = Server::start("h2", 100).await;
        server
            .burst(&Client::multiplexed(server.bundle()), 100)
            .await
            .unwrap();
        assert_eq!(server.connections.load(Ordering::Relaxed), 1);
    }

    #[tokio::test]
    async fn a_burst_to_an_http1_server_is_open_all_at_once() {
        let server = Server::start("http/1.1", 20).await;
        server
            .burst(&Client::multiplexed(server.bundle()), 20)
            .await
            .unwrap();
        assert_eq!(server.connections.load(Ordering::Relaxed), 20);
    }

    #[tokio::test]
    async fn an_untrusted_certificate_is_not_worth_a_retry() {
        let (server, other) = (
            Server::start("http/1.1", 1).await,
            Server::start("http/1.1", 1).await,
        );
        for bundle in [other.bundle(), Some("missing.pem".into())] {
            let error = server
                .burst(&Client::http1(bundle, Tuning::default()), 1)
                .await
                .unwrap_err();
            assert!(error.is_user(), "{error:?}");
        }
    }
}
