//! What one member of the fleet does for the others, and for its own front.

use std::sync::Arc;

use bytes::Bytes;
use futures::{
    FutureExt, TryStreamExt,
    future::{BoxFuture, join_all},
};
use http::{Request, Response, StatusCode};
use http_body_util::BodyExt;
use s3s::Body;

use crate::{
    batch::Json,
    fleet::{Local, json},
    functions::Functions,
    messages::{Call, Errand},
    refusal::{Refusal, Result},
    store::{self, Limiter, Storage, Store},
    workers::Workers,
};

const LARGE_CALL_BYTES: usize = 1 << 20;

pub struct Member {
    pub store: Arc<Store>,
    /// Present on members that hold objects.
    pub storage: Option<Storage>,
    pub limiter: Limiter,
    pub workers: Arc<Workers>,
    pub functions: Arc<Functions>,
}

impl Local for Member {
    /// Boxed, since an errand may run further errands on this same member.
    fn serve(&self, errand: Errand, request: Request<Body>) -> BoxFuture<'_, Response<Body>> {
        self.run(errand, request)
            .map(|outcome| outcome.unwrap_or_else(|refusal| refuse(&refusal)))
            .boxed()
    }
}

impl Member {
    async fn run(&self, errand: Errand, request: Request<Body>) -> Result<Response<Body>> {
        let (head, body) = request.into_parts();
        let answer = match errand {
            Errand::Functions => {
                let response = self
                    .functions
                    .handle_peer(Request::from_parts(head, collect(body).await?))
                    .await;
                return Ok(response.map(Body::http_body));
            }
            Errand::Read(blob, range, reader) => {
                store::into_body(self.store.read_here(blob, range, reader).await?)
            }
            Errand::Put(put) => json(
                self.store
                    .put_here(
                        *put,
                        Box::pin(TryStreamExt::map_err(body, Refusal::unavailable)),
                    )
                    .await?,
            ),
            Errand::Copy(put) => {
                let recipe =
                    serde_json::from_slice(&collect(body).await?).map_err(Refusal::unavailable)?;
                json(self.store.copy_here(*put, recipe).await?)
            }
            Errand::Batch => {
                let calls: Vec<Call> =
                    serde_json::from_slice(&collect(body).await?).map_err(Refusal::unavailable)?;
                let answers = calls.into_iter().map(async |call| -> Result<Json> {
                    let answer = collect(self.answer(call).await?).await?;
                    serde_json::from_slice(&answer).map_err(Refusal::unavailable)
                });
                json(join_all(answers).await)
            }
            Errand::Call => self.answer(parse(collect(body).await?).await?).await?,
        };
        Ok(Response::new(answer))
    }

    async fn answer(&self, call: Call) -> Result<Body> {
        Ok(match call {
            Call::Ping => json(()),
            Call::Serves => json(self.store.is_caught_up()),
            Call::Charge(charge) => json(self.limiter.charge(charge)),
            Call::Tell(order) => {
                self.workers.tell_all(&order);
                json(())
            }
            Call::Upload { worker, moment } => json(self.workers.upload_reached(&worker, moment)),
            call => match &self.storage {
                Some(storage) => storage.answer(call).await?,
                None => return Err(Refusal::unavailable("The members' lists differ.")),
            },
        })
    }
}

pub fn refuse(refusal: &Refusal) -> Response<Body> {
    let mut response = Response::new(json(refusal));
    *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
    response
}

/// A call that holds a whole table would keep this thread from answering for a lease.
async fn parse(json: Bytes) -> Result<Call> {
    let is_large = json.len() > LARGE_CALL_BYTES;
    let parse = move || serde_json::from_slice(&json).map_err(Refusal::unavailable);
    match is_large {
        true => (tokio::task::spawn_blocking(parse).await).map_err(Refusal::unavailable)?,
        false => parse(),
    }
}

async fn collect(body: Body) -> Result<Bytes> {
    Ok(body
        .collect()
        .await
        .map_err(Refusal::unavailable)?
        .to_bytes())
}
