//! The Lambda Runtime API: the private endpoint from which one worker takes events and to which it
//! posts results.

use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::api::{Answer, json_response};

/// What a worker is given to do.
pub struct Event {
    pub request_id: String,
    pub function_arn: String,
    pub deadline: SystemTime,
    pub payload: Bytes,
}

/// What a worker asks of its launcher.
pub enum Call {
    /// It is idle, and waits for an event.
    Next(oneshot::Sender<Event>),
    /// It has a result, or with `failed` an error document. The sender says whether that request
    /// was its own.
    Finished {
        request_id: String,
        failed: bool,
        payload: Bytes,
        accepted: oneshot::Sender<bool>,
    },
    /// It could not start.
    InitError(Bytes),
}

/// One worker's endpoint. Dropping it closes the port and its connections.
pub struct RuntimeApi {
    pub address: SocketAddr,
    pub calls: mpsc::Receiver<Call>,
    _server: JoinSet<()>,
}

impl RuntimeApi {
    pub async fn start() -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        let (sender, calls) = mpsc::channel(1);
        let mut server = JoinSet::new();
        server.spawn(serve(listener, sender));
        Ok(Self {
            address,
            calls,
            _server: server,
        })
    }
}

async fn serve(listener: TcpListener, calls: mpsc::Sender<Call>) {
    let mut connections = JoinSet::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // Out of descriptors: the connection stays queued until one is free.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let _ = stream.set_nodelay(true);
        let calls = calls.clone();
        let service = service_fn(move |request| {
            let calls = calls.clone();
            async move {
                let gone = || error(StatusCode::INTERNAL_SERVER_ERROR, "InternalServerError");
                Ok::<_, Infallible>(
                    answer(request, &calls)
                        .await
                        .unwrap_or_else(gone)
                        .map(Full::new),
                )
            }
        });
        connections.spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        while connections.try_join_next().is_some() {}
    }
}

/// Gives `None` if the worker is being retired.
async fn answer(request: Request<Incoming>, calls: &mpsc::Sender<Call>) -> Option<Answer> {
    let (head, body) = request.into_parts();
    let payload = body.collect().await.ok()?.to_bytes();
    let route: Vec<_> = head
        .uri
        .path()
        .strip_prefix("/2018-06-01/runtime/")
        .unwrap_or("")
        .split('/')
        .collect();
    let ok = || json_response(StatusCode::ACCEPTED, &json!({"status": "OK"}));
    match (&head.method, route.as_slice()) {
        (&Method::GET, ["invocation", "next"]) => {
            let (sender, event) = oneshot::channel();
            calls.send(Call::Next(sender)).await.ok()?;
            let event = event.await.ok()?;
            Response::builder()
                .header("Content-Type", "application/json")
                .header("Lambda-Runtime-Aws-Request-Id", event.request_id)
                .header(
                    "Lambda-Runtime-Deadline-Ms",
                    event.deadline.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64,
                )
                .header("Lambda-Runtime-Invoked-Function-Arn", event.function_arn)
                .body(event.payload)
                .ok()
        }
        (&Method::POST, ["invocation", request_id, kind @ ("response" | "error")]) => {
            let (accepted, verdict) = oneshot::channel();
            let call = Call::Finished {
                request_id: request_id.to_string(),
                failed: *kind == "error",
                payload,
                accepted,
            };
            calls.send(call).await.ok()?;
            Some(if verdict.await.ok()? {
                ok()
            } else {
                error(StatusCode::BAD_REQUEST, "InvalidRequestID")
            })
        }
        (&Method::POST, ["init", "error"]) => {
            calls.send(Call::InitError(payload)).await.ok()?;
            Some(ok())
        }
        _ => Some(error(StatusCode::NOT_FOUND, "NotFound")),
    }
}

fn error(status: StatusCode, kind: &str) -> Answer {
    json_response(
        status,
        &json!({"errorType": kind, "errorMessage": status.canonical_reason()}),
    )
}
