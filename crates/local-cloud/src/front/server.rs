//! Accepts connections and speaks HTTP on them.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures::FutureExt;
use hyper::service::service_fn;
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
};
use s3s::StdError;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
};
use tokio_rustls::TlsAcceptor;

use super::Front;
use crate::clients::{self, Line, Socket};

const BACKLOG: u32 = 65_535;
/// What Lambda's endpoint allows on one HTTP/2 connection.
const INVOKE_STREAMS: u32 = 128;
const TLS_HANDSHAKE_BYTE: u8 = 0x16;
/// Finds clients and members that lost power.
const KEEPALIVE: Duration = Duration::from_secs(60);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Serves until it is dropped, which closes every connection.
pub async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, front: Arc<Front>) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept() => match accepted {
                Ok((stream, _)) => drop(connections.spawn(connection(stream, tls.clone(), front.clone()))),
                Err(error) => {
                    eprintln!("cannot accept a connection: {error}");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
}

async fn connection(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    front: Arc<Front>,
) -> Result<(), StdError> {
    let conditions = &front.state.conditions;
    let idle_timeout = conditions.idle_timeout;
    let buffer_bytes = clients::buffer_bytes(conditions);
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    // Otherwise the kernel takes megabytes for a stream that nobody reads, and the link is charged
    // for them.
    #[cfg(target_os = "linux")]
    SockRef::from(&stream).set_tcp_notsent_lowat(buffer_bytes as u32 / 4)?;
    // Members speak plain HTTP to each other on the same port.
    let mut first = [0];
    tokio::time::timeout(KEEPALIVE, stream.peek(&mut first)).await??;
    let tls = tls.filter(|_| first[0] == TLS_HANDSHAKE_BYTE);

    let mut http = Builder::new(TokioExecutor::new());
    http.http1()
        .timer(TokioTimer::new())
        .header_read_timeout(idle_timeout)
        .max_buf_size(buffer_bytes);
    http.http2()
        .max_concurrent_streams(tls.as_ref().map(|_| INVOKE_STREAMS));
    // A member that gives up on many calls at once is not flooding.
    http.http2().max_pending_accept_reset_streams(usize::MAX);

    let line = Arc::new(Line::new(tls.is_some()));
    let socket = Socket::new(stream, line.clone(), idle_timeout);
    let service = service_fn(|request| {
        // hyper drops a request unpolled if its client has left already, and the log would lack it.
        let mut handling = Box::pin(front.clone().handle(line.clone(), request));
        let early = (&mut handling).now_or_never();
        async move {
            match early {
                Some(response) => response,
                None => handling.await,
            }
        }
    });
    let serving = async {
        match tls {
            Some(tls) => {
                let secured = Box::pin(tls.accept(socket)).await?;
                http.serve_connection(TokioIo::new(secured), service).await
            }
            None => http.serve_connection(TokioIo::new(socket), service).await,
        }
    };
    tokio::select! {
        biased;
        () = line.cut.cancelled() => Ok(()),
        outcome = serving => outcome,
    }
}
