//! Switching the store's faults while the cloud runs.

use std::{sync::Arc, time::SystemTime};

use s3s::{Body, S3ErrorCode, dto::StreamingBlob};

use super::exchange::{Exchange, Shared};
use crate::{
    messages::Order,
    options::{StoreFaults, from_arguments},
    refusal::{Refusal, Result},
};

const MAX_BODY_BYTES: usize = 4 << 10;

/// A PUT of this object switches the faults. No fault strikes it.
pub fn is_control(bucket: &str, key: &str) -> bool {
    bucket == "local-cloud-control" && key == "faults"
}

/// At the first invocation, starts the clock of `--dead-after` and `--dead-for` on every member.
pub fn start_clock(shared: &Arc<Shared>) {
    let faults = shared.state.faults();
    let is_timed = !faults.dead_after.is_zero() || faults.dead_for.is_some();
    if is_timed && faults.first_invocation.is_none() {
        let order = Order::SetFaults(Box::new(StoreFaults {
            first_invocation: Some(SystemTime::now()),
            ..StoreFaults::clone(&faults)
        }));
        shared.state.obey(order.clone());
        let shared = shared.clone();
        // The invocation does not wait for a member that is down.
        tokio::spawn(async move { shared.broadcast(order).await });
    }
}

/// Puts the fault options in `body` in force on every member. An empty body restores those of the
/// command line.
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
    exchange
        .shared
        .broadcast(Order::SetFaults(Box::new(faults)))
        .await
}
