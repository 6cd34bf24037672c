//! The one endpoint: it puts each client on its link, and hands its requests to S3, Lambda, the
//! catalog or the fleet.

mod invoke;
pub mod server;
pub mod tls;

use std::{sync::Arc, time::Duration};

use http::{Request, Response};
use hyper::body::Incoming;
use s3s::Body;

use crate::{
    catalog::{self, Catalog},
    clients::{FrontState, HangUp, Line},
    credentials::{Authorization, Secret, WORKER_KEY_PREFIX},
    fleet::{Fleet, Local},
    member::{self, Member},
    s3::S3Endpoint,
};

pub struct Front {
    pub state: Arc<FrontState>,
    pub secret: Secret,
    pub fleet: Arc<Fleet>,
    pub s3: S3Endpoint,
    pub catalog: Arc<Catalog>,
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
        let arrival = async {
            travel(round_trip * handshakes + round_trip / 2).await;
            line.arrived().await;
        };
        let response = match for_lambda {
            true => {
                arrival.await;
                Box::pin(invoke::handle(
                    &self,
                    &self.member.as_ref().ok_or(HangUp)?.functions,
                    &client,
                    &line,
                    request,
                ))
                .await?
            }
            false if request.uri().path().starts_with(catalog::ROOT) => {
                arrival.await;
                Box::pin(self.catalog.clone().handle(request)).await?
            }
            false => Box::pin(self.s3.handle(client, line.clone(), request, arrival)).await?,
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
