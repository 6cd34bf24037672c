use std::convert::Infallible;
use std::sync::atomic::AtomicUsize;

use aws_smithy_runtime_api::client::http::HttpConnector as _;
use http_body_util::Empty;
use hyper_util::server::conn::auto;
use rcgen::CertificateParams;
use tempfile::NamedTempFile;
use tokio::sync::Barrier;

use super::tls::crypto;
use super::*;
use hyper_util::rt::TokioIo;

/// A TLS server that answers nothing until `together` requests are open at once.
struct Server {
    url: String,
    certificate: NamedTempFile,
    connections: Arc<AtomicUsize>,
    resumed: Arc<AtomicUsize>,
}

impl Server {
    async fn start(protocol: &str, together: usize) -> Self {
        let claims = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        Self::claiming(claims, protocol, together).await
    }

    async fn claiming(claims: CertificateParams, protocol: &str, together: usize) -> Self {
        let signing_key = rcgen::KeyPair::generate().unwrap();
        let cert = claims.self_signed(&signing_key).unwrap();
        let identity = rcgen::CertifiedKey { cert, signing_key };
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
        let resumed = Arc::new(AtomicUsize::new(0));
        let count = connections.clone();
        let resumptions = resumed.clone();
        let barrier = Arc::new(Barrier::new(together));
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                count.fetch_add(1, Ordering::Relaxed);
                let handshake = acceptor.accept(socket);
                let barrier = barrier.clone();
                let resumptions = resumptions.clone();
                let service = hyper::service::service_fn(move |_| {
                    let barrier = barrier.clone();
                    async move {
                        barrier.wait().await;
                        Ok::<_, Infallible>(http::Response::new(Empty::<&[u8]>::new()))
                    }
                });
                tokio::spawn(async move {
                    let stream = handshake.await?;
                    if stream.get_ref().1.handshake_kind() == Some(rustls::HandshakeKind::Resumed) {
                        resumptions.fetch_add(1, Ordering::Relaxed);
                    }
                    let stream = TokioIo::new(stream);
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
            resumed,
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
async fn a_request_is_given_the_bytes_that_arrive_below_tls() {
    let server = Server::start("http/1.1", 2).await;
    let client = Client::http1(server.bundle(), Tuning::default());
    let request = async || {
        let request = http::Request::get(&server.url).body(SdkBody::empty());
        let mut response = client.request(request.unwrap()).await.unwrap();
        response.extensions_mut().remove::<Arrivals>().unwrap()
    };
    let (first, second) = tokio::join!(request(), request());
    // The reply has under 100 bytes, and the handshake a certificate.
    assert!(first.on_connection() > 400, "{first:?}");
    let both = first.on_connection() + second.on_connection();
    assert_eq!(first.on_client(), both);
}

#[tokio::test]
async fn a_watched_request_shows_that_its_answer_has_begun_to_arrive() {
    let server = Server::start("http/1.1", 1).await;
    let client = Client::http1(server.bundle(), Tuning::default());
    let awaited = Awaited::default();
    server.burst(&client, 1).await.unwrap();
    assert!(!awaited.has_moved());
    awaited.watch(server.burst(&client, 1)).await.unwrap();
    assert!(awaited.has_moved() && !awaited.has_moved());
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
    let server = Server::start("http/1.1", 1).await;
    let other = Server::start("http/1.1", 1).await;
    for bundle in [other.bundle(), Some("missing.pem".into())] {
        let error = server
            .burst(&Client::http1(bundle, Tuning::default()), 1)
            .await
            .unwrap_err();
        assert!(error.is_user(), "{error:?}");
    }
}

#[tokio::test]
async fn a_server_may_show_an_authority_of_the_bundle_that_has_its_name_and_is_in_date() {
    let authority = async |name: &str, until| {
        let mut claims = CertificateParams::new([name.to_owned()]).unwrap();
        claims.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        claims.not_after = rcgen::date_time_ymd(until, 1, 1);
        Server::claiming(claims, "http/1.1", 1).await
    };
    let is_trusted = async |server: &Server, bundle| {
        let client = Client::http1(bundle, Tuning::default());
        server.burst(&client, 1).await.is_ok()
    };
    let sound = authority("127.0.0.1", 3000).await;
    assert!(is_trusted(&sound, sound.bundle()).await);
    for unsound in [("localhost", 3000), ("127.0.0.1", 2000)] {
        let unsound = authority(unsound.0, unsound.1).await;
        assert!(!is_trusted(&unsound, unsound.bundle()).await);
        assert!(!is_trusted(&sound, unsound.bundle()).await);
    }
}

#[tokio::test]
async fn a_second_burst_resumes_all_its_sessions() {
    let server = Server::start("http/1.1", 64).await;
    for _ in 0..2 {
        let client = Client::http1(server.bundle(), Tuning::default());
        server.burst(&client, 64).await.unwrap();
    }
    assert_eq!(server.connections.load(Ordering::Relaxed), 128);
    assert!(server.resumed.load(Ordering::Relaxed) >= 64);
}

/// Linux drops the SYNs to a listener whose queue is full, as a dead server would.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_silent_address_is_left_for_the_next() {
    use tower_service::Service;

    let live = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = live.local_addr().unwrap().port();
    let silent = tokio::net::TcpSocket::new_v4().unwrap();
    silent.bind(([127, 0, 0, 2], port).into()).unwrap();
    let silent = silent.listen(0).unwrap();
    let _queued = tokio::net::TcpStream::connect(silent.local_addr().unwrap())
        .await
        .unwrap();

    let addresses = [[127, 0, 0, 2], [127, 0, 0, 1], [127, 0, 0, 1]].map(Into::into);
    let resolver = Resolver::new(move |_| Box::pin(async move { Ok(addresses.to_vec()) }));
    let url = format!("http://store:{port}").parse().unwrap();
    let stream = tcp_connector(resolver).call(url).await.unwrap();
    assert_eq!(
        stream.inner().peer_addr().unwrap(),
        live.local_addr().unwrap()
    );
}

#[tokio::test]
async fn a_request_that_found_no_server_was_not_sent() {
    let bound = tokio::net::TcpSocket::new_v4().unwrap();
    bound.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}/", bound.local_addr().unwrap());
    let client = Client::http1(None, Tuning::default());
    let call = || client.call(HttpRequest::get(&url).unwrap());
    assert!(!was_sent(&call().await.unwrap_err()));

    let listener = bound.listen(1).unwrap();
    let hang_up = async {
        let (socket, _) = listener.accept().await.unwrap();
        socket.readable().await.unwrap();
    };
    let (reply, ()) = tokio::join!(call(), hang_up);
    assert!(was_sent(&reply.unwrap_err()));
}

/// Whether a request counts as sent, if its server answers with this HTTP/2 frame and hangs up.
async fn is_sent_despite(kind: u8, stream: u8, payload: &[u8]) -> bool {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let serve = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.read_exact(&mut [0; 24]).await.unwrap();
        let mut head = [0; 9];
        while head[3] != HEADERS {
            socket.read_exact(&mut head).await.unwrap();
            let mut body = vec![0; head[2].into()];
            socket.read_exact(&mut body).await.unwrap();
        }
        let settings = [0, 0, 0, SETTINGS, 0, 0, 0, 0, 0];
        let head = [0, 0, payload.len() as u8, kind, 0, 0, 0, 0, stream];
        let frames = [&settings, &head, payload].concat();
        socket.write_all(&frames).await.unwrap();
        socket.shutdown().await.unwrap();
        socket
    };
    let mut client = Client::multiplexed(None);
    client.pool = pool_builder().http2_only(true).build(Connector {
        tcp: Sockets::new(tcp_connector(Resolver::system()), Link::default()),
        tls: Tls {
            ca_bundle: None,
            offer_http2: true,
        },
    });
    let (reply, _socket) = tokio::join!(client.call(HttpRequest::get(&url).unwrap()), serve);
    was_sent(&reply.unwrap_err())
}

#[tokio::test]
async fn only_a_stream_that_the_server_turned_away_was_not_sent() {
    let go_away =
        async |last_id, code| is_sent_despite(7, 0, &[0, 0, 0, last_id, 0, 0, 0, code]).await;
    let reset = async |code| is_sent_despite(3, 1, &[0, 0, 0, code]).await;
    let (no_error, internal_error, refused_stream) = (0, 2, 7);
    for code in [no_error, internal_error] {
        assert!(!go_away(0, code).await);
        assert!(go_away(1, code).await);
    }
    assert!(!reset(refused_stream).await);
    assert!(reset(internal_error).await);
}
