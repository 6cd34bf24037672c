//! The Lambda API as clients see it: which requests exist, their limits, and the shapes of answers and errors.

use bytes::Bytes;
use http::{HeaderValue, Method, Request, Response, StatusCode};
use serde_json::{Value, json};

use super::FunctionConditions;
use super::invocation::Reply;

pub const FUNCTION_NAME: &str = "skysort";
pub const FUNCTION_ARN: &str = "arn:aws:lambda:us-east-1:000000000000:function:skysort";
pub const VERSION: &str = "$LATEST";
/// The limit on a synchronous request, and on any response.
pub const MAX_PAYLOAD_BYTES: usize = 6 << 20;
const MAX_EVENT_BYTES: usize = 1 << 20;

pub type Answer = Response<Bytes>;

/// A valid request.
pub enum Operation {
    /// Invoke, and wait for the result.
    Invoke(Bytes),
    /// Invoke asynchronously.
    Enqueue(Bytes),
    /// A request that starts nothing, and its answer.
    Answered(Answer),
}

pub fn parse(request: Request<Bytes>, conditions: &FunctionConditions) -> Operation {
    let (head, payload) = request.into_parts();
    let path = percent_encoding::percent_decode_str(head.uri.path()).decode_utf8_lossy();
    let route: Vec<_> = path.trim_matches('/').split('/').collect();
    let found = |document| json_response(StatusCode::OK, &document);
    Operation::Answered(match (&head.method, route.as_slice()) {
        (_, [_, "functions", name, ..]) if !names_the_function(name) => error(
            StatusCode::NOT_FOUND,
            "ResourceNotFoundException",
            &format!("Function not found: {name}"),
        ),
        (&Method::POST, ["2015-03-31", "functions", _, "invocations"]) => {
            let kind = head
                .headers
                .get("x-amz-invocation-type")
                .map_or(&b"RequestResponse"[..], HeaderValue::as_bytes);
            return parse_invoke(kind, payload);
        }
        (&Method::GET, ["2015-03-31", "functions", _, "configuration"]) => {
            found(configuration(conditions))
        }
        (&Method::GET, ["2015-03-31", "functions", _]) => {
            found(json!({"Configuration": configuration(conditions)}))
        }
        // No concurrency is reserved for the function.
        (&Method::GET, ["2019-09-30", "functions", _, "concurrency"]) => found(json!({})),
        (&Method::GET, ["2016-08-19", "account-settings"]) => found(json!({
            "AccountLimit": {
                "ConcurrentExecutions": conditions.concurrency,
                "UnreservedConcurrentExecutions": conditions.concurrency,
            },
            "AccountUsage": {"FunctionCount": 1},
        })),
        _ => {
            let message = format!("The stand-in cloud does not serve {} {path}", head.method);
            error(StatusCode::NOT_FOUND, "UnknownOperationException", &message)
        }
    })
}

/// Accepts the name, the ARN or the ARN's tail, each with or without the version.
fn names_the_function(name: &str) -> bool {
    let name = name.strip_suffix(":$LATEST").unwrap_or(name);
    name.rsplit_once(":function:")
        .map_or(name, |(_, name)| name)
        == FUNCTION_NAME
}

fn parse_invoke(kind: &[u8], payload: Bytes) -> Operation {
    let limit = if kind == b"Event" {
        MAX_EVENT_BYTES
    } else {
        MAX_PAYLOAD_BYTES
    };
    if payload.len() > limit {
        let message =
            format!("Request must be smaller than {limit} bytes for the InvokeFunction operation");
        return Operation::Answered(error(
            StatusCode::PAYLOAD_TOO_LARGE,
            "RequestTooLargeException",
            &message,
        ));
    }
    let payload = if payload.is_empty() {
        Bytes::from_static(b"{}")
    } else {
        payload
    };
    if let Err(cause) = serde_json::from_slice::<serde::de::IgnoredAny>(&payload) {
        let message = format!("Could not parse request body into json: {cause}");
        return Operation::Answered(error(
            StatusCode::BAD_REQUEST,
            "InvalidRequestContentException",
            &message,
        ));
    }
    match kind {
        b"RequestResponse" => Operation::Invoke(payload),
        b"Event" => Operation::Enqueue(payload),
        b"DryRun" => Operation::Answered(empty(StatusCode::NO_CONTENT)),
        _ => {
            let message = "The invocation type must be RequestResponse, Event or DryRun";
            Operation::Answered(error(
                StatusCode::BAD_REQUEST,
                "InvalidParameterValueException",
                message,
            ))
        }
    }
}

fn configuration(conditions: &FunctionConditions) -> Value {
    json!({
        "FunctionName": FUNCTION_NAME,
        "FunctionArn": FUNCTION_ARN,
        "Version": VERSION,
        "Runtime": "provided.al2023",
        "Handler": "bootstrap",
        "PackageType": "Zip",
        "Architectures": [if cfg!(target_arch = "aarch64") { "arm64" } else { "x86_64" }],
        "MemorySize": conditions.memory_mib(),
        "Timeout": conditions.timeout.as_secs_f64().ceil() as u64,
        "State": "Active",
        "LastUpdateStatus": "Successful",
    })
}

/// A function that failed still gives 200.
pub fn invoked(reply: Reply) -> Answer {
    let mut answer = Response::builder()
        .header("content-type", "application/json")
        .header("x-amzn-requestid", reply.request_id)
        .header("x-amz-executed-version", VERSION);
    if reply.failed {
        answer = answer.header("x-amz-function-error", "Unhandled");
    }
    answer.body(reply.payload).expect("the headers are valid")
}

/// Lambda gives the same reason for its scaling rate as for the account's quota.
pub fn throttled() -> Answer {
    let document = json!({"Reason": "ConcurrentInvocationLimitExceeded", "Type": "User", "message": "Rate Exceeded."});
    with_error_type(
        json_response(StatusCode::TOO_MANY_REQUESTS, &document),
        "TooManyRequestsException",
    )
}

pub fn service_error(message: &str) -> Answer {
    error(
        StatusCode::INTERNAL_SERVER_ERROR,
        "ServiceException",
        message,
    )
}

pub fn error(status: StatusCode, kind: &'static str, message: &str) -> Answer {
    let blame = if status.is_server_error() {
        "Service"
    } else {
        "User"
    };
    with_error_type(
        json_response(status, &json!({"Type": blame, "message": message})),
        kind,
    )
}

fn with_error_type(mut answer: Answer, kind: &'static str) -> Answer {
    answer
        .headers_mut()
        .insert("x-amzn-errortype", HeaderValue::from_static(kind));
    answer
}

pub fn empty(status: StatusCode) -> Answer {
    let mut answer = Answer::default();
    *answer.status_mut() = status;
    answer
}

pub fn json_response(status: StatusCode, document: &Value) -> Answer {
    let mut answer = empty(status).map(|_| Bytes::from(document.to_string()));
    answer
        .headers_mut()
        .insert("content-type", HeaderValue::from_static("application/json"));
    answer
}
