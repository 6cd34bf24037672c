//! Invocations, against a server that answers as each test says.

use std::convert::Infallible;

use aws_config::{BehaviorVersion, Region};
use aws_credential_types::Credentials;
use aws_sdk_lambda::error::ErrorMetadata;
use http::{Request, Response};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::*;
use crate::http::Tuning;

/// What Lambda's log holds after a panic.
const LOG: &str = "START RequestId: 1 Version: $LATEST\nthread 'main' panicked at src/a.rs:1:1:\n\
                   no room\nEND RequestId: 1\nREPORT RequestId: 1\tDuration: 3 ms\n";

/// A function with this `environment`, whose workers all end with the exit status in their task.
async fn open(environment: Value) -> Result<Lambda> {
    let answer = move |request: Request<Incoming>| {
        let environment = environment.clone();
        async move {
            let mut response = Response::builder();
            if request.headers().contains_key("x-amz-log-type") {
                response = response.header("x-amz-log-result", BASE64_STANDARD.encode(LOG));
            }
            let body = match request.uri().path().rsplit('/').next() {
                Some("invocations") => {
                    response = response.header("x-amz-function-error", "Unhandled");
                    let task = http_body_util::BodyExt::collect(request).await.unwrap();
                    let status = String::from_utf8(task.to_bytes().into()).unwrap();
                    json!({"errorType": "Runtime.ExitError", "errorMessage": status})
                }
                _ => json!({
                    "MemorySize": 1024, "Timeout": 60, "Environment": environment,
                    "ReservedConcurrentExecutions": 10,
                }),
            };
            Ok::<_, Infallible>(response.body(body.to_string()).unwrap())
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = aws_config::defaults(BehaviorVersion::latest())
        .http_client(crate::http::Client::http1(None, Tuning::default()))
        .endpoint_url(format!("http://{}", listener.local_addr().unwrap()))
        .region(Region::new("eu-west-1"))
        .credentials_provider(Credentials::new("key", "secret", None, None, "test"));
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let service = hyper::service::service_fn(answer.clone());
            tokio::spawn(async move {
                let server = auto::Builder::new(TokioExecutor::new());
                server.serve_connection(TokioIo::new(socket), service).await
            });
        }
    });
    let opened = Lambda::open(&config.load().await, "f", Duration::ZERO).await;
    opened.map(|(lambda, _)| lambda)
}

#[tokio::test]
async fn once_a_worker_has_crashed_the_next_crash_comes_with_its_output() {
    let lambda = open(json!({})).await.unwrap();
    let death = async |status: &str| match lambda.invoke_sized(1 << 30, status.into()).await {
        Ok(Reply::Died(cause)) => cause,
        other => panic!("{other:?}"),
    };
    for status in ["signal: killed", "signal: killed", "exit status 101"] {
        assert!(death(status).await.ends_with(status));
    }
    let output = "101; its last output: thread 'main' panicked at src/a.rs:1:1: no room";
    let cause = death("exit status 101").await;
    assert!(cause.ends_with(output), "{cause}");
}

#[tokio::test]
async fn variables_that_cannot_be_read_are_not_taken_for_none() {
    let error = json!({"ErrorCode": "KMSAccessDeniedException", "Message": "No decrypting."});
    let Err(error) = open(json!({"Error": error})).await else {
        panic!("the function was taken to have no sizes and no scratch buckets");
    };
    assert_eq!(error.kind(), ErrorKind::Setup);
    let text = error.to_string();
    assert!(text.contains("No decrypting.") && text.contains("kms:Decrypt"));
}

#[tokio::test]
async fn invocations_that_trickle_out_share_a_bounded_number_of_connections() {
    let lambda = open(json!({})).await.unwrap();
    tokio::time::pause();
    let mut held = Vec::new();
    for _ in 0..500 {
        held.push(lambda.caller.connections.take());
        tokio::time::advance(Duration::from_secs(3)).await;
    }
    held.sort_by_key(std::sync::Arc::as_ptr);
    let shares = held.chunk_by(std::sync::Arc::ptr_eq).map(<[_]>::len);
    let shares = Vec::from_iter(shares);
    assert!((5..=64).contains(&shares.len()), "{shares:?}");
    assert!(shares.iter().all(|&it| it <= 100), "{shares:?}");
}

#[tokio::test]
async fn a_burst_of_invocations_does_not_hold_up_a_later_task() {
    let lambda = Arc::new(open(json!({})).await.unwrap());
    let mut burst = tokio::task::JoinSet::new();
    for lambda in std::iter::repeat_n(lambda.clone(), 90) {
        burst.spawn(async move { lambda.invoke_sized(1 << 30, Vec::new()).await });
    }
    // Each invocation that has started holds the one connection.
    let started = tokio::spawn(async move { Arc::strong_count(&lambda.caller.connections.take()) });
    let started = started.await.unwrap();
    assert!(started <= 2 * STARTS_PER_TURN, "{started}");
    let replies = burst.join_all().await;
    assert!(replies.iter().all(|it| matches!(it, Ok(Reply::Died(_)))));
}

fn answer(status: u16, code: Option<&str>) -> Result<Reply, Stop> {
    answer_to(1000, status, code)
}

fn answer_to(task_bytes: usize, status: u16, code: Option<&str>) -> Result<Reply, Stop> {
    let mut metadata = ErrorMetadata::builder();
    if let Some(code) = code {
        metadata = metadata.code(code);
    }
    let response = HttpResponse::new(status.try_into().unwrap(), "".into());
    let error = SdkError::service_error(InvokeError::generic(metadata.build()), response);
    unserved(&error, "f", task_bytes)
}

#[test]
fn only_an_answer_that_may_hide_a_worker_counts_as_a_lost_reply() {
    for (status, code) in [
        (502, "ResourceNotReadyException"),
        (409, "CodeArtifactUserPendingException"),
    ] {
        let reply = answer(status, Some(code));
        assert!(matches!(reply, Ok(Reply::NotStarted(_))), "{code}");
    }
    for (status, code) in [(500, Some("ServiceException")), (502, None)] {
        assert!(matches!(answer(status, code), Ok(Reply::Lost(_))));
    }
}

#[test]
fn a_task_that_is_refused_as_too_large_does_not_end_its_job() {
    for code in [None, Some("RequestTooLargeException")] {
        assert!(matches!(answer(413, code), Ok(Reply::NotStarted(_))));
        let reply = answer_to(MOST_TASK_BYTES + 1, 413, code);
        assert!(matches!(reply, Err(Stop::Halt(_))));
    }
}
