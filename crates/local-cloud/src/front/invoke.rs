//! A Lambda request on its way to the function service and back: its credentials, and the faults of
//! its connection.

use std::{future::pending, sync::Arc};

use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use rand::Rng;
use s3s::Body;
use tokio::time::{Instant, sleep_until};

use super::Front;
use crate::{
    clients::{Client, FrontState, HangUp, Line},
    functions::{self, Functions},
};

/// Above Lambda's own limits on payloads, which the function service enforces.
const MAX_REQUEST_BYTES: usize = 8 << 20;

pub async fn handle(
    front: &Front,
    functions: &Arc<Functions>,
    client: &Client,
    line: &Line,
    request: Request<Incoming>,
) -> Result<Response<Body>, HangUp> {
    let Front { state, secret, .. } = front;
    let refuse =
        |status, kind, message| Ok(functions::error(status, kind, message).map(Body::from));
    let (head, body) = request.into_parts();
    let Ok(body) = Limited::new(body, MAX_REQUEST_BYTES).collect().await else {
        return refuse(
            StatusCode::PAYLOAD_TOO_LARGE,
            "RequestTooLargeException",
            "The payload is too large.",
        );
    };
    line.arrived().await;
    let request = Request::from_parts(head, body.to_bytes());
    let is_invoke = request.uri().path().ends_with("/invocations");
    if !secret.has_signed(&request) {
        return refuse(
            StatusCode::FORBIDDEN,
            "InvalidSignatureException",
            "The signature is wrong.",
        );
    }
    if !client.may_invoke {
        return refuse(
            StatusCode::FORBIDDEN,
            "AccessDeniedException",
            "The workers' role has no right to use Lambda.",
        );
    }
    if client.worker.is_none() && state.faults().expired_credentials {
        return refuse(
            StatusCode::FORBIDDEN,
            "ExpiredTokenException",
            "The security token has expired.",
        );
    }
    if is_invoke && state.role_is_too_new() {
        return refuse(
            StatusCode::FORBIDDEN,
            "AccessDeniedException",
            "The role defined for the function cannot be assumed by Lambda.",
        );
    }

    if is_invoke {
        front.s3.note_invocation();
    }

    // An invocation runs on when its caller disconnects.
    let functions = functions.clone();
    let running = tokio::spawn(async move { functions.handle(request).await });
    let reply = async { Ok(running.await.map_err(|_| HangUp)?.map(Body::http_body)) };
    if is_invoke {
        deliver(reply, state, line).await
    } else {
        reply.await
    }
}

/// Passes an invocation's reply on, unless a fault takes it.
///
/// The dice are rolled once, and held against whichever shares are in force. So a fault that is
/// switched on also strikes the invocations that are running by then.
async fn deliver(
    reply: impl Future<Output = Result<Response<Body>, HangUp>>,
    state: &FrontState,
    line: &Line,
) -> Result<Response<Body>, HangUp> {
    let (cut_roll, swallow_roll): (f64, f64) = state.invoke_dice().random();
    let began = Instant::now();
    let cut_is_due = async {
        let mut faults = state.watch_faults();
        let after = faults
            .wait_for(|faults| cut_roll < faults.cut_invoke)
            .await
            .expect("the front outlives its requests")
            .cut_invoke_after;
        sleep_until(began + after).await;
    };
    let passed_on = async {
        let reply = reply.await?;
        let faults = state.faults();
        match reply.status() {
            StatusCode::OK if cut_roll < faults.cut_invoke => Err(HangUp),
            StatusCode::OK if swallow_roll < faults.swallow_reply => pending().await,
            _ => Ok(reply),
        }
    };
    let outcome = tokio::select! {
        outcome = passed_on => outcome,
        () = cut_is_due => Err(HangUp),
    };
    outcome.inspect_err(|HangUp| line.cut.cancel())
}
