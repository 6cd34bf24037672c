//! Switching the store's faults while the cloud runs.

use futures::future::join_all;
use s3s::{Body, S3ErrorCode, dto::StreamingBlob};

use super::exchange::Exchange;
use crate::{
    StoreFaults, from_arguments,
    member::Call,
    refusal::{Refusal, Result},
};

const MAX_BODY_BYTES: usize = 4 << 10;

/// Puts the fault options in `body` in force on every member. An empty body restores those of the command line.
pub async fn set_faults(exchange: &Exchange, body: Option<StreamingBlob>) -> Result<()> {
    exchange.note(|record| record.op = "control".to_owned());
    if exchange.client.worker.is_some() {
        return Err(Refusal::new(
            S3ErrorCode::AccessDenied,
            "Workers cannot switch faults.",
        ));
    }
    let body = body
        .map_or_else(Body::empty, Body::from)
        .store_all_limited(MAX_BODY_BYTES)
        .await;
    let body = body.map_err(|error| Refusal::new(S3ErrorCode::InvalidArgument, error))?;
    let faults: StoreFaults = match String::from_utf8_lossy(&body).trim() {
        "" => exchange.shared.state.conditions.faults.clone(),
        options => from_arguments(options.split_whitespace())
            .map_err(|error| Refusal::new(S3ErrorCode::InvalidArgument, error))?,
    };
    let (fleet, call) = (&exchange.shared.fleet, Call::SetFaults(Box::new(faults)));
    join_all((0..fleet.peers().len()).map(|member| fleet.call::<()>(member, &call)))
        .await
        .into_iter()
        .collect()
}
