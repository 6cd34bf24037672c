//! The S3 protocol, on `s3s`, with the latency, limits and faults that each request meets.

mod address;
mod buckets;
mod checksums;
mod configuration;
mod control;
mod delete;
mod describe;
mod download;
mod exchange;
mod gate;
mod listing;
mod log;
mod multipart;
mod parts;
mod policy;
mod service;
mod upload;
mod versions;
mod write;

use std::{
    pin::Pin,
    sync::{Arc, Mutex},
};

use anyhow::Context;
use futures::{StreamExt, stream};
use http::{Request, Response, header};
use http_body::Body as _;
use http_body_util::StreamBody;
use hyper::body::Incoming;
use s3s::{
    Body,
    service::{S3Service, S3ServiceBuilder},
};

use self::{
    buckets::Buckets,
    exchange::{Exchange, Shared},
    log::{RequestLog, UnderWay},
    service::Service,
};
use crate::{
    clients::{Client, FrontState, HangUp, Line},
    fleet::Fleet,
    servers::Servers,
    setup::Setup,
    store::{RateLimits, Store},
};

pub struct S3Endpoint {
    service: S3Service,
    shared: Arc<Shared>,
}

impl S3Endpoint {
    pub fn new(
        setup: &Setup,
        state: Arc<FrontState>,
        fleet: Arc<Fleet>,
        store: Arc<Store>,
    ) -> anyhow::Result<Self> {
        let open = |path: &_| {
            RequestLog::open(path).with_context(|| format!("cannot write to {}", path.display()))
        };
        let log = setup.options.request_log.as_deref().map(open).transpose()?;
        let limits = RateLimits {
            fleet: fleet.clone(),
            conditions: state.conditions.clone(),
            started: setup.started,
        };
        let shared = Arc::new(Shared {
            buckets: Buckets::new(store.clone(), state.clone()),
            servers: Servers::new(state.conditions.seed),
            state,
            fleet,
            store,
            limits,
            log,
        });
        let mut service = S3ServiceBuilder::new(Service);
        service.set_auth(setup.secret.clone());
        service.set_access(gate::Gate);
        service.set_host(address::LocalHosts);
        Ok(Self {
            service: service.build(),
            shared,
        })
    }

    pub async fn create_bucket(&self, bucket: &str) -> crate::refusal::Result<()> {
        self.shared.buckets.create(bucket).await
    }

    /// Some of the store's faults are timed from the first invocation.
    pub fn note_invocation(&self) {
        control::start_clock(&self.shared);
    }

    /// Serves `request` after its `arrival`.
    pub async fn handle(
        &self,
        client: Arc<Client>,
        line: Arc<Line>,
        request: Request<Incoming>,
        arrival: impl Future<Output = ()>,
    ) -> Result<Response<Body>, HangUp> {
        let (mut head, body) = request.into_parts();
        let under_way = UnderWay::new(self.shared.log.as_ref(), &head, &client.worker);
        arrival.await;
        under_way.arrive();
        let exchange = Arc::new(Exchange::new(self.shared.clone(), client, line, &head));
        let (bucket, key) = address::bucket_and_key(&head);
        if exchange.faults.outage && !control::is_control(&bucket, &key) {
            exchange.note(|record| record.fault = Some("outage"));
            return Err(HangUp);
        }
        head.extensions.insert(exchange.clone());
        let asks_first = head.headers.contains_key(header::EXPECT);
        let is_empty = body.is_end_stream();
        let body = Arc::new(Mutex::new(body));
        let frames = move || {
            let body = body.clone();
            stream::poll_fn(move |cx| Pin::new(&mut *body.lock().unwrap()).poll_frame(cx))
        };
        let lent = if is_empty {
            Body::empty()
        } else {
            Body::http_body(StreamBody::new(frames()))
        };

        let mut response = self
            .service
            .call(Request::from_parts(head, lent))
            .await
            .map_err(|_| HangUp)?;
        exchange.finish(response.status()).await?;
        // A client that is still sending would see a broken connection in place of the refusal.
        if !response.status().is_success() && !asks_first {
            let idle_timeout = self.shared.state.conditions.idle_timeout;
            let mut rest = frames();
            while let Ok(Some(Ok(_))) = tokio::time::timeout(idle_timeout, rest.next()).await {}
        }
        if !response.status().is_success() && exchange.hides_failure() {
            *response.status_mut() = http::StatusCode::OK;
        }
        // hyper sends no 100 Continue for an empty body, and the AWS CLI then misreads the next reply
        // on the connection.
        if asks_first && is_empty {
            let close = header::HeaderValue::from_static("close");
            response.headers_mut().insert(header::CONNECTION, close);
        }
        Ok(response)
    }
}
