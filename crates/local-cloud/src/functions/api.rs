//! The Lambda API as clients see it: which requests exist, their limits, and the shapes of answers
//! and errors.

use std::collections::BTreeMap;

use bytes::Bytes;
use http::{HeaderValue, Method, Request, Response, StatusCode};
use percent_encoding::percent_decode_str;
use serde_json::{Value, json};

use super::function::{self, Deployment, Version};

/// The limit on a synchronous request, and on any response.
pub const MAX_PAYLOAD_BYTES: usize = 6 << 20;
const MAX_EVENT_BYTES: usize = 1 << 20;
const MAX_VARIABLES_BYTES: usize = 4 << 10;
/// These variables put a proxy between the workers and the stand-in.
const ENDPOINTS: [&str; 2] = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL_LAMBDA"];

pub type Answer = Response<Bytes>;

/// What a caller wants run.
#[derive(Clone)]
pub struct Invoke {
    pub version: Version,
    pub payload: Bytes,
}

/// What the caller gets.
pub struct Reply {
    pub request_id: String,
    pub version: Version,
    /// Whether the payload is an error document.
    pub failed: bool,
    pub payload: Bytes,
}

/// A valid request.
pub enum Operation {
    /// Invoke, and wait for the result.
    Invoke(Invoke),
    /// Invoke asynchronously.
    Enqueue(Invoke),
    /// A request that starts nothing, and its answer.
    Answered(Answer),
}

pub fn parse(request: Request<Bytes>, deployment: &Deployment) -> Operation {
    let (head, payload) = request.into_parts();
    let path = percent_decode_str(head.uri.path()).decode_utf8_lossy();
    let route: Vec<_> = path.trim_matches('/').split('/').collect();
    let mut parameters = head.uri.query().unwrap_or_default().split('&');
    let qualifier = parameters
        .find_map(|parameter| parameter.strip_prefix("Qualifier="))
        .map(|qualifier| percent_decode_str(qualifier).decode_utf8_lossy());
    let name = match route[..] {
        [_, "functions", name, ..] => name,
        _ => function::NAME,
    };
    let Some(version) = deployment.find(name, qualifier.as_deref()) else {
        let qualifier = qualifier.map(|qualifier| format!(":{qualifier}"));
        let message = format!(
            "Function not found: {name}{}",
            qualifier.unwrap_or_default()
        );
        return Operation::Answered(error(
            StatusCode::NOT_FOUND,
            "ResourceNotFoundException",
            &message,
        ));
    };
    let found = |document| json_response(StatusCode::OK, &document);
    Operation::Answered(match (&head.method, route.as_slice()) {
        (&Method::POST, ["2015-03-31", "functions", _, "invocations"]) => {
            let kind = head
                .headers
                .get("x-amz-invocation-type")
                .map_or(&b"RequestResponse"[..], HeaderValue::as_bytes);
            return parse_invoke(kind, version, payload);
        }
        (&Method::GET, ["2015-03-31", "functions", _, "configuration"]) => {
            found(deployment.configuration(version))
        }
        (&Method::PUT, ["2015-03-31", "functions", _, "configuration"]) => {
            match new_variables(&payload) {
                Some(variables) => {
                    deployment.set_variables(version.function, variables);
                    found(deployment.configuration(version))
                }
                None => error(
                    StatusCode::BAD_REQUEST,
                    "InvalidParameterValueException",
                    "The stand-in cloud can change only the variables SKYSORT_*, AWS_ENDPOINT_URL_S3 and \
                     AWS_ENDPOINT_URL_LAMBDA, of which it takes 4 KB",
                ),
            }
        }
        (&Method::GET, ["2015-03-31", "functions", _]) => {
            found(json!({"Configuration": deployment.configuration(version)}))
        }
        // No concurrency is reserved for the function.
        (&Method::GET, ["2019-09-30", "functions", _, "concurrency"]) => found(json!({})),
        (&Method::GET, ["2016-08-19", "account-settings"]) => found(json!({
            "AccountLimit": {
                "ConcurrentExecutions": deployment.concurrency(),
                "UnreservedConcurrentExecutions": deployment.concurrency(),
            },
            "AccountUsage": {"FunctionCount": deployment.functions().count()},
        })),
        _ => {
            let message = format!("The stand-in cloud does not serve {} {path}", head.method);
            error(StatusCode::NOT_FOUND, "UnknownOperationException", &message)
        }
    })
}

/// The variables in an UpdateFunctionConfiguration, if it sets nothing else and they fit. Any but
/// skysort's own and the endpoints could choose code for a worker to run, as `LD_PRELOAD` does.
fn new_variables(payload: &[u8]) -> Option<BTreeMap<String, String>> {
    let mut settings: BTreeMap<String, Value> = serde_json::from_slice(payload).ok()?;
    let variables = settings.remove("Environment")?.get("Variables")?.clone();
    let fits = variables.to_string().len() <= MAX_VARIABLES_BYTES;
    let variables: BTreeMap<String, String> = serde_json::from_value(variables).ok()?;
    let is_own = |name: &String| {
        name.starts_with("SKYSORT_")
            && name
                .bytes()
                .all(|it| it.is_ascii_alphanumeric() || it == b'_')
    };
    let is_harmless = |name: &String| is_own(name) || ENDPOINTS.contains(&name.as_str());
    (fits && settings.is_empty() && variables.keys().all(is_harmless)).then_some(variables)
}

fn parse_invoke(kind: &[u8], version: Version, payload: Bytes) -> Operation {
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
        b"RequestResponse" => Operation::Invoke(Invoke { version, payload }),
        b"Event" => Operation::Enqueue(Invoke { version, payload }),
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

/// A function that failed still gives 200.
pub fn invoked(reply: Reply) -> Answer {
    let mut answer = Response::builder()
        .header("content-type", "application/json")
        .header("x-amzn-requestid", reply.request_id)
        .header("x-amz-executed-version", reply.version.name());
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
