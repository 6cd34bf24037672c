//! What one member of the fleet does for the others, and for its own front.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use http::{Request, Response, StatusCode};
use http_body_util::BodyExt;
use s3s::Body;
use serde::{Deserialize, Serialize};

use crate::{
    UploadMoment, Workers,
    front::Order,
    functions::Functions,
    refusal::{Refusal, Result},
    store::{self, BlobId, Change, Charge, Index, Limiter, Put, Query, Report, Shard, Store},
};

/// Why a member is addressed. It travels in a header, which leaves the body free for bytes.
#[derive(Clone, Deserialize, Serialize)]
pub enum Errand {
    /// The body is a [`Call`].
    Call,
    /// The request is for the function service.
    Functions,
    Read(BlobId, Range<u64>),
    Put(Box<Put>),
}

impl Errand {
    pub fn carries_objects(&self) -> bool {
        matches!(self, Self::Read(..) | Self::Put(_))
    }
}

#[derive(Deserialize, Serialize)]
pub enum Call {
    Stat {
        name: String,
        version: Option<String>,
    },
    Change(Vec<Change>),
    Report(Report),
    List(Query),
    Charge(Charge),
    /// An order for all of the member's fronts.
    Tell(Order),
    Upload {
        worker: String,
        moment: UploadMoment,
    },
}

pub struct Member {
    pub store: Arc<Store>,
    /// Present on members that hold objects.
    pub storage: Option<(Arc<Shard>, Index)>,
    pub limiter: Limiter,
    pub workers: Arc<Workers>,
    pub functions: Arc<Functions>,
}

impl Member {
    /// Boxed, since an errand may run further errands on this same member.
    pub fn serve(&self, errand: Errand, request: Request<Body>) -> BoxFuture<'_, Response<Body>> {
        self.run(errand, request)
            .map(|outcome| outcome.unwrap_or_else(|refusal| refuse(&refusal)))
            .boxed()
    }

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
            Errand::Read(blob, range) => store::into_body(self.store.read_here(blob, range).await?),
            Errand::Put(put) => json(
                self.store
                    .put_here(
                        *put,
                        Box::pin(TryStreamExt::map_err(body, Refusal::unavailable)),
                    )
                    .await?,
            ),
            Errand::Call => {
                self.answer(
                    serde_json::from_slice(&collect(body).await?).map_err(Refusal::unavailable)?,
                )
                .await?
            }
        };
        Ok(Response::new(answer))
    }

    async fn answer(&self, call: Call) -> Result<Body> {
        let storage = || {
            self.storage
                .as_ref()
                .ok_or_else(|| Refusal::unavailable("The members' lists differ."))
        };
        Ok(match call {
            Call::Stat { name, version } => {
                json(storage()?.0.stat(&name, version.as_deref()).await?)
            }
            Call::Change(changes) => json(storage()?.0.change(changes).await?),
            Call::Report(report) => json(storage()?.1.receive(report).await?),
            Call::List(query) => json(storage()?.1.list(&query)?),
            Call::Charge(charge) => json(self.limiter.charge(charge)),
            Call::Tell(order) => {
                self.workers.tell_all(&order);
                json(())
            }
            Call::Upload { worker, moment } => json(self.workers.upload_reached(&worker, moment)),
        })
    }
}

pub fn refuse(refusal: &Refusal) -> Response<Body> {
    let mut response = Response::new(json(refusal));
    *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
    response
}

async fn collect(body: Body) -> Result<Bytes> {
    Ok(body
        .collect()
        .await
        .map_err(Refusal::unavailable)?
        .to_bytes())
}

fn json(value: impl Serialize) -> Body {
    serde_json::to_vec(&value)
        .expect("answers are plain data")
        .into()
}
