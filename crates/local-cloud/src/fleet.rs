//! The fleet's membership and the transport between members. One machine is a fleet of one.
//!
//! Small calls share one HTTP/2 connection to each member, and downloads share another. A download
//! that nobody reads is held back by its HTTP/2 window, so no socket ever fills: the kernel may
//! drop what it has already offered to take from a full one, and the stream then waits out a
//! retransmission timer that doubled all the while. Uploads are always being read, and take an
//! HTTP/1.1 connection each.

use std::{
    error::Error,
    io,
    net::{SocketAddr, ToSocketAddrs},
    path::Path,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::future::BoxFuture;
use http::{HeaderMap, HeaderValue, Request, Response};
use http_body_util::BodyExt;
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use s3s::Body;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use subtle::ConstantTimeEq;

use crate::{
    batch::Batcher,
    lookout::Lookout,
    messages::{Call, Errand},
    refusal::{Refusal, Result},
};

const TOKEN_HEADER: &str = "x-fleet-token";
const ERRAND_HEADER: &str = "x-fleet-errand";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const PING_INTERVAL: Duration = Duration::from_secs(3);
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection is idle before the kernel probes it. A member has two to each of the
/// others, so in a fleet of 1,000 this is 80 probes a second, and as many to answer.
const KEEPALIVE: Duration = Duration::from_secs(25);
const UPLOAD_POOL_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds what a shard sends ahead on a stream that the worker is not reading.
const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// The most that HTTP/2 allows, so that unread streams do not hold up the others on their
/// connection.
const CONNECTION_WINDOW_BYTES: u32 = u32::MAX >> 1;

/// One line of the fleet's list.
#[derive(Clone, Deserialize, Serialize)]
pub struct Peer {
    pub address: SocketAddr,
    pub store: bool,
    pub launcher: bool,
}

impl Peer {
    pub fn read_list(path: &Path) -> anyhow::Result<Vec<Self>> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let lines = text
            .lines()
            .map(str::trim)
            .filter(|line| !line.is_empty() && !line.starts_with('#'));
        let parse = |line| {
            Self::parse(line).with_context(|| format!("{}: bad line `{line}`", path.display()))
        };
        let peers = lines.map(parse).collect::<anyhow::Result<Vec<_>>>()?;
        ensure!(
            peers.iter().any(|peer| peer.store),
            "{} lists no store",
            path.display()
        );
        Ok(peers)
    }

    fn parse(line: &str) -> anyhow::Result<Self> {
        let (address, role) = line
            .split_once(char::is_whitespace)
            .unwrap_or((line, "both"));
        let (store, launcher) = match role.trim() {
            "store" => (true, false),
            "launcher" => (false, true),
            "both" => (true, true),
            other => bail!("`{other}` is not store, launcher or both"),
        };
        let address = address
            .to_socket_addrs()?
            .next()
            .context("the name has no address")?;
        Ok(Self {
            address,
            store,
            launcher,
        })
    }
}

/// This process's own member, which runs errands without the network.
pub trait Local: Send + Sync {
    fn serve(&self, errand: Errand, request: Request<Body>) -> BoxFuture<'_, Response<Body>>;
}

/// The members of the fleet, known by their place in the list, and the way to reach them.
pub struct Fleet {
    peers: Vec<Peer>,
    me: usize,
    stores: Vec<usize>,
    launchers: Vec<usize>,
    /// What a request to each member must show. It names a store's place, so that members whose lists
    /// differ in their stores do not understand each other.
    tokens: Vec<HeaderValue>,
    /// One for each member if the fleet keeps copies. Otherwise there is nobody else to ask, and
    /// waiting is best.
    lookouts: Vec<Lookout>,
    calls: Client<HttpConnector, Body>,
    downloads: Client<HttpConnector, Body>,
    uploads: Client<HttpConnector, Body>,
    /// Empty in an annex, which reaches its own member over the network like any other.
    local: OnceLock<Weak<dyn Local>>,
    /// For an annex's calls to its own member.
    batcher: OnceLock<Batcher>,
}

impl Fleet {
    pub fn new(peers: Vec<Peer>, me: usize, token: String, keeps_copies: bool) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        // A member that loses power closes nothing.
        connector.set_keepalive(Some(KEEPALIVE));
        connector.set_keepalive_interval(Some(PING_INTERVAL));
        connector.set_keepalive_retries(Some(3));
        let mut builder = Client::builder(TokioExecutor::new());
        builder
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(UPLOAD_POOL_TIMEOUT);
        let uploads = builder.build(connector.clone());
        builder
            .http2_only(true)
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(PING_TIMEOUT)
            // A merging worker that dies drops hundreds of streams at once, with bytes still on
            // their way.
            .http2_max_concurrent_reset_streams(usize::MAX)
            .pool_idle_timeout(None);
        let calls = builder.build(connector.clone());
        let downloads = builder
            .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
            .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .http2_max_frame_size(STREAM_WINDOW_BYTES)
            .build(connector);
        let stores = Vec::from_iter((0..peers.len()).filter(|&member| peers[member].store));
        let token_of = |member| {
            let place = stores.binary_search(&member).map_or(0, |number| number + 1);
            let token = format!("{token}-{place}-{}", stores.len());
            HeaderValue::try_from(token).expect("hex is a valid header value")
        };
        Self {
            tokens: (0..peers.len()).map(token_of).collect(),
            stores,
            launchers: (0..peers.len())
                .filter(|&member| peers[member].launcher)
                .collect(),
            lookouts: (peers.iter().filter(|_| keeps_copies))
                .map(|_| Lookout::default())
                .collect(),
            local: OnceLock::new(),
            batcher: OnceLock::new(),
            peers,
            me,
            calls,
            downloads,
            uploads,
        }
    }

    /// This member's place in the list.
    pub fn me(&self) -> usize {
        self.me
    }

    /// The members that run workers.
    pub fn launchers(&self) -> &[usize] {
        &self.launchers
    }

    /// Delivers `request` to the function service of `member`. After `NotConnected` it was
    /// certainly not delivered.
    pub async fn send(
        &self,
        member: usize,
        request: Request<Bytes>,
    ) -> io::Result<Response<Bytes>> {
        let (head, body) = self
            .deliver(member, &Errand::Functions, request.map(Body::from))
            .await?
            .into_parts();
        Ok(Response::from_parts(
            head,
            body.collect().await.map_err(io::Error::other)?.to_bytes(),
        ))
    }

    pub fn peers(&self) -> &[Peer] {
        &self.peers
    }

    pub fn stores(&self) -> &[usize] {
        &self.stores
    }

    /// This member's place among the stores.
    pub fn store_number(&self) -> usize {
        self.stores.partition_point(|&member| member < self.me)
    }

    pub fn set_local(&self, member: &Arc<impl Local + 'static>) {
        self.local.get_or_init(|| Arc::downgrade(member) as _);
    }

    pub async fn call<R: DeserializeOwned>(
        self: &Arc<Self>,
        member: usize,
        call: &Call,
    ) -> Result<R> {
        let is_frequent = matches!(call, Call::Stat { .. } | Call::Charge(_));
        if !is_frequent || member != self.me || self.local.get().is_some() {
            return self.ask(member, &Errand::Call, json(call)).await;
        }
        let batcher = self.batcher.get_or_init(|| {
            let fleet = self.clone();
            Batcher::new(move |calls| {
                let fleet = fleet.clone();
                async move { fleet.ask(fleet.me, &Errand::Batch, json(calls)).await }
            })
        });
        let call = serde_json::value::to_raw_value(call).expect("calls are plain data");
        serde_json::from_str(batcher.call(call).await?.get()).map_err(Refusal::unavailable)
    }

    /// Runs an errand whose answer is JSON.
    pub async fn ask<R: DeserializeOwned>(
        self: &Arc<Self>,
        member: usize,
        errand: &Errand,
        body: Body,
    ) -> Result<R> {
        let asking = async {
            let answer = self.run(member, errand, body).await?;
            answer.collect().await.map_err(Refusal::unavailable)
        };
        let answer = self.unless_silent(member, asking).await?;
        serde_json::from_slice(&answer.to_bytes()).map_err(Refusal::unavailable)
    }

    /// Runs an errand whose answer is a stream.
    pub async fn open(
        self: &Arc<Self>,
        member: usize,
        errand: &Errand,
        body: Body,
    ) -> Result<Body> {
        self.unless_silent(member, self.run(member, errand, body))
            .await
    }

    pub fn is_silent(&self, member: usize) -> bool {
        self.lookouts.get(member).is_some_and(Lookout::is_silent)
    }

    /// Runs work that depends on `member`. A fleet that keeps copies gives it up if that member
    /// falls silent.
    pub async fn unless_silent<T>(
        self: &Arc<Self>,
        member: usize,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some(lookout) = self.lookouts.get(member).filter(|_| member != self.me) else {
            return work.await;
        };
        let fleet = Arc::downgrade(self);
        let ping = move || {
            let fleet = fleet.upgrade();
            async move {
                // The pings end with the fleet.
                let Some(fleet) = fleet else { return true };
                let answer = fleet.run(member, &Errand::Call, json(Call::Ping));
                answer.await.is_ok()
            }
        };
        Box::pin(lookout.guard(work, ping)).await
    }

    async fn run(&self, member: usize, errand: &Errand, body: Body) -> Result<Body> {
        let request = Request::post("/")
            .body(body)
            .expect("the request is well formed");
        let response = self
            .deliver(member, errand, request)
            .await
            .map_err(|error| {
                // An upload that this side broke off keeps its own cause.
                let mut causes =
                    std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
                let own = causes.find_map(|cause| cause.downcast_ref::<Refusal>().cloned());
                own.unwrap_or_else(|| {
                    let cause = format!("{}: {error}", self.peers[member].address);
                    match error.kind() {
                        io::ErrorKind::NotConnected => Refusal::misdirected(cause),
                        _ => Refusal::unavailable(cause),
                    }
                })
            })?;
        if response.status().is_success() {
            return Ok(response.into_body());
        }
        let refusal = response
            .into_body()
            .collect()
            .await
            .map_err(Refusal::unavailable)?;
        Err(serde_json::from_slice(&refusal.to_bytes()).unwrap_or_else(Refusal::unavailable))
    }

    async fn deliver(
        &self,
        member: usize,
        errand: &Errand,
        mut request: Request<Body>,
    ) -> io::Result<Response<Body>> {
        if member == self.me
            && let Some(local) = self.local.get().and_then(Weak::upgrade)
        {
            return Ok(local.serve(errand.clone(), request).await);
        }
        let path = request
            .uri()
            .path_and_query()
            .map_or("/", |path| path.as_str());
        *request.uri_mut() = format!("http://{}{path}", self.peers[member].address)
            .parse()
            .map_err(io::Error::other)?;
        *request.version_mut() = http::Version::HTTP_11;
        let encoded = HeaderValue::try_from(hex::encode(serde_json::to_vec(errand)?))
            .map_err(io::Error::other)?;
        request.headers_mut().insert(ERRAND_HEADER, encoded);
        request
            .headers_mut()
            .insert(TOKEN_HEADER, self.tokens[member].clone());
        let client = match errand {
            Errand::Read(..) => &self.downloads,
            Errand::Put(_) => &self.uploads,
            Errand::Call | Errand::Batch | Errand::Copy(..) | Errand::Functions => &self.calls,
        };
        match client.request(request).await {
            Ok(response) => Ok(response.map(Body::from)),
            Err(error) if error.is_connect() => {
                Err(io::Error::new(io::ErrorKind::NotConnected, error))
            }
            Err(error) => Err(io::Error::other(error)),
        }
    }

    /// The errand of a request that claims to come from a member; `None` for any other request.
    pub fn errand(&self, headers: &HeaderMap) -> Option<Result<Errand>> {
        let token = headers.get(TOKEN_HEADER)?;
        let errand = bool::from(token.as_bytes().ct_eq(self.tokens[self.me].as_bytes()))
            .then(|| serde_json::from_slice(&hex::decode(headers.get(ERRAND_HEADER)?).ok()?).ok());
        Some(errand.flatten().ok_or_else(|| {
            Refusal::unavailable(
                "The members differ in their secret, version, list of stores, --copies or --stores-per-index.",
            )
        }))
    }
}

pub fn json(message: impl Serialize) -> Body {
    serde_json::to_vec(&message)
        .expect("messages are plain data")
        .into()
}
