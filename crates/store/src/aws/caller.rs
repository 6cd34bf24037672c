//! Single requests to a service for which the SDK has no client.

use std::time::{Duration, SystemTime};

use aws_sigv4::http_request::{SignableBody, SignableRequest, SigningSettings, sign};
use aws_sigv4::sign::v4::SigningParams;
use aws_smithy_runtime_api::box_error::BoxError;
use aws_smithy_types::body::SdkBody;
use bytes::Bytes;
use http::{Request, Response};
use http_body_util::BodyExt;

use super::{CachedCredentials, SdkConfig, s3_pool};
use crate::http::{Client, Tuning};
use crate::{StoreError, describe};

/// How long one request and its whole answer may take.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Sends requests with the proxies and certificates that the store's have.
pub struct Caller {
    http: Client,
    signer: Option<Signer>,
}

struct Signer {
    credentials: CachedCredentials,
    service: String,
    region: String,
}

impl Caller {
    /// One that needs no AWS credentials.
    pub fn unsigned() -> Self {
        let ca_bundle = std::env::var_os("AWS_CA_BUNDLE").map(Into::into);
        Self {
            http: Client::http1(ca_bundle, Tuning::default()),
            signer: None,
        }
    }

    /// One that signs each request for `service`.
    pub fn signing(config: &SdkConfig, service: &str) -> Self {
        let signer = Signer {
            credentials: CachedCredentials::new(config),
            service: service.to_owned(),
            region: config.region().map(ToString::to_string).unwrap_or_default(),
        };
        Self {
            http: s3_pool(config, Tuning::default()),
            signer: Some(signer),
        }
    }

    /// Sends `request` once.
    pub async fn call(&self, mut request: Request<String>) -> Result<Response<Bytes>, StoreError> {
        let url = request.uri().to_string();
        let unavailable = |cause| StoreError::Unavailable(format!("{url}: {cause}"));
        if let Some(signer) = &self.signer {
            let signed = signer.sign(&mut request).await;
            signed.map_err(|error| StoreError::Refused(url.clone(), describe(&*error)))?;
        }
        let exchange = async {
            let response = self.http.request(request.map(SdkBody::from)).await;
            let response = response.map_err(|error| match error.is_user() {
                true => StoreError::Refused(url.clone(), describe(&error)),
                false => unavailable(describe(&error)),
            });
            let (head, body) = response?.into_parts();
            let body = body
                .collect()
                .await
                .map_err(|it| unavailable(describe(&it)))?;
            Ok(Response::from_parts(head, body.to_bytes()))
        };
        let answer = tokio::time::timeout(TIMEOUT, exchange).await;
        answer.unwrap_or_else(|_| Err(unavailable("it did not answer in time".to_owned())))
    }
}

impl Signer {
    async fn sign(&self, request: &mut Request<String>) -> Result<(), BoxError> {
        let identity = self.credentials.get().await?;
        let params = SigningParams::builder()
            .identity(&identity)
            .name(&self.service)
            .region(&self.region)
            .time(SystemTime::now())
            .settings(SigningSettings::default());
        let headers = request.headers().iter();
        let headers =
            headers.filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?)));
        let body = SignableBody::Bytes(request.body().as_bytes());
        let signable = SignableRequest::new(
            request.method().as_str(),
            request.uri().to_string(),
            headers,
            body,
        )?;
        let (signature, _) = sign(signable, &params.build()?.into())?.into_parts();
        signature.apply_to_request_http1x(request);
        Ok(())
    }
}
