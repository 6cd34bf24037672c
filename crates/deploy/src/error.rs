//! Why a deployment failed, in words that say what to do next.

use std::path::PathBuf;

use aws_sdk_iam::error::{ProvideErrorMetadata, SdkError};

use crate::{Access, Location, OWNER_TAG};

/// Why a deployment failed. Whatever was done before the failure is kept, and running again carries
/// on from there.
#[derive(Debug, thiserror::Error)]
#[allow(
    missing_docs,
    reason = "each message says what its variant and fields mean"
)]
pub enum Error {
    #[error("these credentials lack a permission needed for {action}: {message}")]
    Denied {
        action: &'static str,
        message: String,
    },
    #[error("{action} failed: {message} ({code})")]
    Refused {
        action: &'static str,
        code: String,
        message: String,
    },
    #[error(
        "{action} failed: the endpoint answered with HTTP status {status}, and not as AWS does; check that it offers this service"
    )]
    Unsupported { action: &'static str, status: u16 },
    #[error("{action} failed")]
    Unreachable {
        action: &'static str,
        source: Box<dyn std::error::Error + Send + Sync>,
    },
    #[error(
        "the {kind} {name} was not made by skysort under this name (with the tag {key}={value}), so it is left alone; \
         choose another name with --function",
        key = OWNER_TAG.0,
        value = OWNER_TAG.1
    )]
    NotOurs { kind: &'static str, name: String },
    #[error("another deploy is changing {0}; run this one again once it has ended")]
    Clash(&'static str),
    #[error(
        "these credentials lack {action}, so the role cannot be brought up to date; use some that have it, \
         or if the role is your administrator's, pass --role {arn}"
    )]
    UnseenRole { action: &'static str, arn: String },
    #[error(
        "the policy of skysort's own role has not followed the given role, {}; \
         to return to it, name every location, with --replace",
        .0.as_ref().map_or("whose locations are not known".into(), |it| format!("which is to {it}"))
    )]
    StalePolicy(Option<Access>),
    #[error(
        "a deploy with --role asked to {0}, and the policy of skysort's own role does not keep that read-only; \
         name it again with --input, or to give it up, name every location, with --replace"
    )]
    UnkeptInputs(Access),
    #[error(
        "the role {0} is not skysort's to change, so its permissions boundary is for your administrator to set"
    )]
    BoundaryOfGivenRole(String),
    #[error(
        "a name holds `{0}`, which CloudFormation would replace; name a prefix that ends before it"
    )]
    NotLiteral(&'static str),
    #[error("Lambda did not get the function ready: {0}")]
    NotReady(String),
    #[error("the bucket {0} does not exist")]
    NoBucket(String),
    #[error("{0}")]
    InScratch(String),
    #[error(
        "the bucket {bucket} is in {bucket_region} and the function would be in {function_region}: each pass over the \
         data would cost about $20 a TB in transfer, and more outside North America and Europe; \
         use --region {bucket_region}"
    )]
    OtherRegion {
        bucket: String,
        bucket_region: String,
        function_region: String,
    },
    #[error(
        "name where the workers may write, and what else they may read, as in: \
         skysort deploy --input s3://bucket/raw/ --output s3://bucket/sorted/"
    )]
    NoOutput,
    #[error("the output {output} cannot be written while the input {input} is kept read-only")]
    OutputInInput { output: Location, input: Location },
    #[error(
        "the locations need a policy of {characters} characters and IAM allows {limit}; \
         name a prefix that they share, with --replace"
    )]
    PolicyTooLong { characters: usize, limit: usize },
    #[error(
        "the buckets {0} and {1} are encrypted with different KMS keys, and scratch buckets can have only one; \
         use a --function for each, or deploy with --scratch-buckets 0 first to give up the key that they have"
    )]
    MixedEncryption(String, String),
    #[error(
        "the bucket {bucket} encrypts with the KMS key {alias}, and a policy cannot name a key by its alias; \
         pass --kms-key with the ARN that `aws kms describe-key --key-id {alias}` gives"
    )]
    KeyAlias { bucket: String, alias: String },
    /// The scratch buckets that a new deployment gets unasked cannot be had. The same request for
    /// none can still succeed.
    #[error("scratch buckets cannot be made: {0}")]
    NoScratch(Box<Error>),
    /// The extra functions and the driver function, which a deployment gets unasked, cannot be had. The
    /// same request for the first function alone can still succeed.
    #[error("the other functions cannot be made: {0}")]
    NoCompanions(Box<Error>),
    #[error("{} cannot be the worker: {reason}", path.display())]
    BadWorker { path: PathBuf, reason: String },
    #[error(
        "{0}; install a released wheel or archive, which hold the workers, or pass --worker-binary"
    )]
    NoWorker(String),
}

impl Error {
    /// The service's own name for a refusal.
    pub(crate) fn code(&self) -> Option<&str> {
        match self {
            Self::Refused { code, .. } => Some(code),
            _ => None,
        }
    }

    /// Converts the SDK's error for a call, which is named by the permission that it needs.
    pub(crate) fn of<E>(action: &'static str) -> impl Fn(SdkError<E>) -> Self
    where
        E: ProvideErrorMetadata + std::error::Error + Send + Sync + 'static,
    {
        move |error| {
            let message = error.message().unwrap_or("no reason given").to_owned();
            match error.code() {
                Some("AccessDenied" | "AccessDeniedException") => Self::Denied { action, message },
                Some(code) => Self::Refused {
                    action,
                    code: code.to_owned(),
                    message,
                },
                None => match error.raw_response().map(|reply| reply.status().as_u16()) {
                    Some(403) => Self::Denied { action, message },
                    Some(status) => Self::Unsupported { action, status },
                    None => Self::Unreachable {
                        action,
                        source: error.into(),
                    },
                },
            }
        }
    }
}

/// Turns a service's "there is no such thing" into `None`.
pub(crate) fn if_exists<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    const ABSENT: [&str; 3] = [
        "NoSuchEntity",
        "ResourceNotFoundException",
        "ServerSideEncryptionConfigurationNotFoundError",
    ];
    match result {
        Err(error) if error.code().is_some_and(|code| ABSENT.contains(&code)) => Ok(None),
        result => result.map(Some),
    }
}
