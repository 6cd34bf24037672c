//! What S3's errors mean for a request.

use aws_sdk_s3::config::http::HttpResponse;
use aws_sdk_s3::error::{ProvideErrorMetadata, SdkError};

use crate::error::describe;
use crate::http::was_sent;
use crate::store::Fault;

/// Classifies the failure of a request that needs `permission`.
pub(super) fn fault<E>(permission: &'static str) -> impl Fn(SdkError<E, HttpResponse>) -> Fault
where
    E: ProvideErrorMetadata + std::error::Error + 'static,
{
    move |error| {
        let response = match &error {
            SdkError::ServiceError(service) => service.raw(),
            SdkError::DispatchFailure(failure) if failure.is_user() => {
                return Fault::Refused(describe(&error));
            }
            // Credentials that cannot be refreshed end up here.
            SdkError::DispatchFailure(failure) if failure.is_other() => {
                return Fault::Doubtful(describe(&error));
            }
            SdkError::ConstructionFailure(_) => return Fault::Refused(describe(&error)),
            _ if was_sent(&error) => return Fault::Unanswered(describe(&error)),
            _ => return Fault::Transient(describe(&error)),
        };
        let (status, code) = (response.status().as_u16(), error.code().unwrap_or_default());
        let text = format!("{status} {code} {}", error.message().unwrap_or_default())
            .trim_end()
            .to_owned();
        match (status, code, response.headers().get("x-amz-bucket-region")) {
            (301 | 307, _, Some(region)) | (400, "AuthorizationHeaderMalformed", Some(region)) => {
                elsewhere(region)
            }
            (404, "NoSuchBucket", _) => Fault::NoBucket,
            (404, ..) => Fault::Missing,
            (412, ..) => Fault::Condition,
            (416, ..) => Fault::Range,
            (429 | 503, ..) => Fault::Throttled,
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
            (403, "AccessDenied" | "", _) => denied(permission, &text),
            (403, "InvalidObjectState", _) => {
                Fault::Refused("it is archived; restore it first".to_owned())
            }
            (403, ..) => Fault::Refused(format!("the AWS credentials were refused ({text})")),
            _ => Fault::Refused(text),
        }
    }
}

pub(super) fn denied(permission: &str, answer: &str) -> Fault {
    Fault::Refused(format!(
        "access is denied ({answer}): the credentials are wrong, or lack the permission {permission}. Workers on Lambda \
         have it only for the inputs and outputs that their function was deployed with"
    ))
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
