//! What S3's errors mean for a request.

use aws_sdk_s3::config::http::HttpResponse;
use aws_sdk_s3::error::{ConnectorError, ProvideErrorMetadata, SdkError};

use crate::describe;
use crate::http::was_sent;
use crate::{DENIED, Fault};

/// An answer that is an error.
#[derive(Debug, Default)]
pub(super) struct Refusal {
    pub status: u16,
    pub code: String,
    pub message: String,
    /// The bucket's region, if the answer names it.
    pub region: Option<String>,
}

/// Classifies the failure of a request that needs `permission`.
pub(super) fn fault<E>(permission: &'static str) -> impl Fn(SdkError<E, HttpResponse>) -> Fault
where
    E: ProvideErrorMetadata + std::error::Error + 'static,
{
    move |error| match &error {
        SdkError::ServiceError(service) => Refusal {
            status: service.raw().status().as_u16(),
            code: error.code().unwrap_or_default().to_owned(),
            message: error.message().unwrap_or_default().to_owned(),
            region: (service.raw().headers().get("x-amz-bucket-region")).map(str::to_owned),
        }
        .fault(permission),
        // Credentials that cannot be refreshed end up here.
        SdkError::DispatchFailure(failure) if failure.is_other() => {
            Fault::Doubtful(describe(&error))
        }
        SdkError::DispatchFailure(failure) if let Some(cause) = failure.as_connector_error() => {
            in_transit(cause)
        }
        SdkError::ConstructionFailure(_) => Fault::Refused(describe(&error)),
        _ => Fault::Unanswered(describe(&error)),
    }
}

/// Classifies the failure of a request that got no answer.
pub(super) fn in_transit(error: &ConnectorError) -> Fault {
    if error.is_user() {
        Fault::Refused(describe(error))
    } else if was_sent(error) {
        Fault::Unanswered(describe(error))
    } else {
        Fault::Transient(describe(error))
    }
}

impl Refusal {
    /// What it means for a request that needs `permission`.
    pub fn fault(&self, permission: &str) -> Fault {
        let (status, code) = match (self.status, self.code.as_str()) {
            // The answer to a HEAD has no code, but S3 has only this one for that status.
            (500, "") => (500, "InternalError"),
            answer => answer,
        };
        let text = format!("{status} {code} {}", self.message)
            .trim_end()
            .to_owned();
        match (status, code, &self.region) {
            (301 | 307, _, Some(region)) | (400, "AuthorizationHeaderMalformed", Some(region)) => {
                elsewhere(region)
            }
            (404, "NoSuchBucket", _) => Fault::NoBucket,
            (404, ..) => Fault::Missing,
            (412, ..) => Fault::Condition,
            (416, ..) => Fault::Range,
            // Only `SlowDown` asks for fewer requests. This says that part of the store is broken.
            (503, "ServiceUnavailable", _) => Fault::Transient(text),
            // KMS, which S3 asks for the key of an object, has its own way to say so.
            (429 | 503, ..) | (400, "ThrottlingException" | "KMS.ThrottlingException", _) => {
                Fault::Throttled
            }
            // A 200 can have an error in its body, or a body that is cut short.
            (200, ..) => Fault::Unanswered(text),
            // 409 is a clash of conditional writes.
            (408 | 409 | 500.., ..) if status != 501 && status != 507 => Fault::Transient(text),
            (
                400,
                "RequestTimeout" | "IncompleteBody" | "BadDigest" | "XAmzContentChecksumMismatch",
                _,
            ) => Fault::Transient(text),
            // The answer to a HEAD has no body, and so no code.
            (400, "ExpiredToken" | "TokenRefreshRequired" | "", _) => Fault::Doubtful(format!(
                "the AWS credentials have expired or are not valid ({text})"
            )),
            // A request that was signed before the laptop slept arrives stale.
            (403, "RequestTimeTooSkewed", _) => Fault::Doubtful(text),
            (403, "AccessDenied" | "", _) => Fault::Denied(denial(permission, &text)),
            (403, "InvalidObjectState", _) => {
                Fault::Refused("it is archived; restore it first".to_owned())
            }
            (403, ..) => Fault::Refused(format!("the AWS credentials were refused ({text})")),
            _ => Fault::Refused(text),
        }
    }
}

pub(super) fn denial(permission: &str, answer: &str) -> String {
    format!(
        "{DENIED} ({answer}): the credentials are wrong, or lack the permission {permission}. Workers on Lambda \
         have it only for the inputs and outputs that their function was deployed with"
    )
}

fn elsewhere(region: &str) -> Fault {
    Fault::Refused(format!(
        "the bucket is in another region, {region}. Data that crosses regions costs about $20 a TB each time it is read \
         or written, many times the price of sorting it; deploy and sort in the region {region}"
    ))
}

pub(super) fn incomplete() -> Fault {
    Fault::Doubtful("the store's answer lacks a field that S3 always sends".to_owned())
}
