//! Opening connections.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use aws_smithy_runtime_api::box_error::BoxError;
use http::uri::{Scheme, Uri};
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::rt::TokioIo;
use tower_service::Service;

use super::arrivals::{Socket, Sockets};
use super::dns::Resolver;
use super::proxy;
use super::tls::Tls;

/// Covers the lookup, TCP, the proxy and TLS together.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);
/// Shared evenly by the addresses that a lookup gives, so each of three has time to send its SYN
/// twice.
const TCP_TIMEOUT: Duration = Duration::from_millis(7500);

pub(super) fn tcp_connector(resolver: Resolver) -> HttpConnector<Resolver> {
    let mut tcp = HttpConnector::new_with_resolver(resolver);
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(TCP_TIMEOUT));
    tcp
}

/// Opens connections: directly for `http`, and through the proxy that the environment names, if
/// any, for `https`.
#[derive(Clone, Debug)]
pub(super) struct Connector {
    pub tcp: Sockets,
    pub tls: Tls,
}

type Stream = MaybeHttpsStream<TokioIo<Socket>>;

impl Connector {
    async fn connect(mut self, uri: Uri) -> Result<Stream, BoxError> {
        if uri.scheme() != Some(&Scheme::HTTPS) {
            return Ok(MaybeHttpsStream::Http(self.tcp.call(uri).await?));
        }
        let tls = self.tls.config()?;
        let Some(proxy) = proxy::choose(&uri, |name| std::env::var(name).ok())? else {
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
        Box::pin(async {
            let stream = tokio::time::timeout(CONNECT_TIMEOUT, connecting).await??;
            // Some sandboxes lack the option, and a connection works without it.
            let _ = limit_unsent_bytes(&stream);
            Ok(stream)
        })
    }
}

/// Linux would take megabytes of an upload that it cannot send yet. They would count against the
/// memory of all sockets, and hide the upload's progress.
#[cfg(target_os = "linux")]
fn limit_unsent_bytes(stream: &Stream) -> io::Result<()> {
    const UNSENT_BYTES: u32 = 256 << 10;

    let socket = match stream {
        MaybeHttpsStream::Http(plain) => plain.inner(),
        MaybeHttpsStream::Https(tls) => tls.inner().get_ref().0.inner().inner(),
    };
    socket2::SockRef::from(&socket.tcp).set_tcp_notsent_lowat(UNSENT_BYTES)
}

#[cfg(not(target_os = "linux"))]
fn limit_unsent_bytes(_: &Stream) -> io::Result<()> {
    Ok(())
}
