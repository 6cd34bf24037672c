//! The one endpoint: it puts each client on its link, and hands its requests to S3, Lambda or the fleet.

mod invoke;
mod link;
mod path;
pub mod server;
mod socket;
mod state;
pub mod tls;
mod window;

use std::{error::Error, fmt, sync::Arc, time::Duration};

use http::{Request, Response};
use hyper::body::Incoming;
use s3s::Body;

pub use self::{
    socket::Line,
    state::{Client, FrontState, Order},
};
use crate::{
    Conditions, Fleet,
    credentials::{Authorization, Secret, WORKER_KEY_PREFIX},
    member::{self, Member},
    s3::S3Endpoint,
};

/// Room for S3's largest request head.
const MIN_BUFFER_BYTES: usize = 16 << 10;

/// Closes the connection, or resets the HTTP/2 stream, with no reply.
#[derive(Clone, Copy, Debug)]
pub struct HangUp;

impl fmt::Display for HangUp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("hung up on purpose")
    }
}

impl Error for HangUp {}

/// The size of a connection's buffers. Slow links come with many streams, so they get small ones.
pub fn buffer_bytes(conditions: &Conditions) -> usize {
    link::quantum_bytes(conditions.link).max(MIN_BUFFER_BYTES)
}

pub struct Front {
    pub state: Arc<FrontState>,
    pub secret: Secret,
    pub fleet: Arc<Fleet>,
    pub s3: S3Endpoint,
    /// `None` in an annex, which serves only S3.
    pub member: Option<Arc<Member>>,
}

impl Front {
    async fn handle(
        self: Arc<Self>,
        line: Arc<Line>,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, HangUp> {
        if let Some(errand) = self.fleet.errand(request.headers()) {
            return Ok(match errand {
                Ok(errand) => {
                    self.member
                        .as_ref()
                        .ok_or(HangUp)?
                        .serve(errand, request.map(Body::from))
                        .await
                }
                Err(refusal) => member::refuse(&refusal),
            });
        }
        let claim = Authorization::parse(request.headers());
        let for_lambda = claim
            .as_ref()
            .is_some_and(|claim| claim.service == "lambda");
        let client = self
            .state
            .client(claim.and_then(|claim| claim.access_key.strip_prefix(WORKER_KEY_PREFIX)));
        let handshakes = line.attach(self.state.path(&client));
        let round_trip = self.state.round_trip(&client);
        travel(round_trip * handshakes + round_trip / 2).await;
        line.arrived().await;
        let response = match for_lambda {
            true => {
                Box::pin(invoke::handle(
                    &self.state,
                    &self.secret,
                    &self.member.as_ref().ok_or(HangUp)?.functions,
                    &client,
                    &line,
                    request,
                ))
                .await?
            }
            false => Box::pin(self.s3.handle(client, line, request)).await?,
        };
        travel(round_trip / 2).await;
        Ok(response)
    }
}

/// Even a timer of zero waits for the next millisecond.
async fn travel(time: Duration) {
    if !time.is_zero() {
        tokio::time::sleep(time).await;
    }
}
